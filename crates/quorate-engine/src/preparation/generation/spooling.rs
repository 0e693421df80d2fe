//! Writes a complete generation to the spool, and loads it again.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::input_shares::InputShares;
use quorate_circuit::machine::WireVector;
use quorate_circuit::stage::InputId;
use quorate_component::spool::SpoolKey;
use quorate_transfer::content::Content;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{BundleState, Computed, Generation, name_parts};
use crate::preparation::bundle::{BundleCodec, HeldBundle};
use crate::preparation::claim::{DealerInputs, Offer};
use crate::preparation::context::Context;
use crate::preparation::demand::Demand;
use crate::preparation::packed_stage::PackedState;
use crate::spool::{Spool, SpoolFile};

/// The content of a preparation's file.
#[derive(Serialize, Deserialize)]
struct Record<Data = Bytes> {
    /// By dealer, the blobs that this party can send. With PRSS it derives its shares from them.
    blobs: BTreeMap<PartyId, Vec<(ContentId, Data)>>,
    /// With dealt randomness, this party's shares.
    shares: Vec<(InputId, WireVector)>,
    /// The certified result of the preparation's stage, if it has one.
    result: Option<Data>,
}

impl Record {
    /// Decodes `encoding`. With PRSS, the record consists of slices of it, and so takes no further memory.
    fn decode_slices(encoding: &Bytes, has_private_blobs: bool) -> Option<Self> {
        let record: Record<&[u8]> = postcard::from_bytes(encoding).ok()?;
        // A slice would keep the encoded shares in memory.
        let get_bytes = |data| match has_private_blobs {
            true => Bytes::copy_from_slice(data),
            false => encoding.slice_ref(data),
        };
        let blobs = record.blobs.into_iter().map(|(dealer, blobs)| {
            let blobs = blobs.into_iter().map(|(id, data)| (id, get_bytes(data)));
            (dealer, blobs.collect())
        });
        Some(Self {
            blobs: blobs.collect(),
            shares: record.shares,
            result: record.result.map(get_bytes),
        })
    }
}

/// A [`Record`], and the inputs of the due job that follow from it.
pub(super) struct Restored(Record, DealerInputs);

/// A read in progress, and the claim that names its file.
#[derive(Clone)]
pub(super) struct Load {
    key: SpoolKey,
    offers: Vec<Offer>,
    dealers: PartySet,
}

impl Generation {
    pub(in crate::preparation) fn is_loading(&self) -> bool {
        self.load.is_some()
    }

    /// Records that this party has `inputs` and any result of `demand`, and spools them unless the job is due.
    pub(in crate::preparation) fn finish_generation(
        &mut self,
        now: Timestamp,
        (content, spool): (&Content, &mut Spool),
        (key, demand): (SpoolKey, &Demand),
        inputs: &DealerInputs,
    ) {
        spool.mark_verified(key);
        let (has_private_blobs, size_bytes) = (
            self.codec.scheme.has_private_blobs(),
            demand.program.size_bytes,
        );
        let has_stage =
            self.codec.packing.is_some() || (!has_private_blobs && self.codec.program.has_phases());
        if has_stage && demand.result.is_none() {
            return;
        }
        self.completed_at.get_or_insert(now);
        if demand.position.priority.is_due()
            || spool.has_file(key)
            || spool.is_writing(key)
            || !spool.make_room(now, key, demand.deadline, size_bytes)
        {
            return;
        }
        let find_blob = |id: &ContentId| Some((*id, content.get_volatile_blob(id.digest)?.clone()));
        let blobs = (self.blobs.iter())
            .filter_map(|(&dealer, ids)| {
                Some((dealer, ids.iter().map(find_blob).collect::<Option<_>>()?))
            })
            .collect();
        let shares = (inputs.iter().filter(|_| has_private_blobs))
            .map(|(&id, shares)| (id, shares.get_masked().clone()))
            .collect();
        let encode_result = demand.result.clone();
        spool.write_file(key, demand.deadline, size_bytes, move || Record {
            blobs,
            shares,
            result: encode_result.map(|encode| encode()),
        });
    }

    /// Starts to load the file `key` of a new claim of `offers`, and gives up once that file is gone.
    pub(in crate::preparation) fn update_load(
        &mut self,
        context: &mut Context,
        (content, spool): (&mut Content, &mut Spool),
        key: SpoolKey,
        (offers, dealers): (&[Offer], PartySet),
    ) {
        if !spool.has_file(key) {
            self.load = None;
        } else if !self.is_claimed {
            self.drop_bundles(context, content, |_| true);
            self.load = Some(Load {
                key,
                offers: offers.to_vec(),
                dealers,
            });
            spool.read_file(key);
        }
    }

    pub(in crate::preparation) fn is_reading(&self, key: SpoolKey) -> bool {
        self.load.as_ref().is_some_and(|load| load.key == key)
    }

    pub(in crate::preparation) fn open_file(&self, context: &mut Context, file: SpoolFile) {
        if let Some(load) = self.load.clone() {
            self.spawn_task(context, move |codec| {
                Ok(Computed::Restored(load.decode_file(codec, file)))
            });
        }
    }

    pub(super) fn finish_load(
        &mut self,
        content: &mut Content,
        spool: &mut Spool,
        restored: Option<Restored>,
    ) {
        let Some(load) = self.load.take() else {
            return;
        };
        let Some(Restored(record, inputs)) = restored else {
            tracing::warn!(job = ?load.key.job, "a spool file is damaged, so its preparation is fetched or repeated");
            return spool.delete_file(load.key);
        };

        for offer in load.offers {
            let state = BundleState::Held(HeldBundle::Parts(Vec::new()));
            self.bundles.insert(offer.dealer, (offer, state));
        }
        for (dealer, blobs) in record.blobs {
            self.blobs
                .insert(dealer, blobs.iter().map(|(id, _)| *id).collect());
            for (id, data) in blobs {
                content.hold_volatile_blob(id.digest, data);
            }
        }
        self.packed_state = PackedState::Finished(inputs);
        (self.spooled_result, self.completed_at) = (record.result, Some(Timestamp::default()));
    }
}

impl Load {
    fn decode_file(&self, codec: &BundleCodec, file: SpoolFile) -> Option<Restored> {
        let has_private_blobs = codec.scheme.has_private_blobs();
        let mut record = Record::decode_slices(&file.decrypt_value()?, has_private_blobs)?;
        let inputs = match has_private_blobs {
            true => (record.shares.drain(..))
                .map(|(id, shares)| (id, Arc::new(InputShares::from_explicit(shares))))
                .collect(),
            false => {
                let open_bundle = |offer: &Offer| {
                    let (_, blob) = record.blobs.get(&offer.dealer)?.first()?;
                    codec.open_bundle(offer, blob.clone()).ok()
                };
                let bundles = Vec::from_iter(self.offers.iter().map(open_bundle));
                name_parts(self.dealers, bundles.iter().map(Option::as_ref))?
            }
        };
        Some(Restored(record, inputs))
    }
}
