//! The bundles of a packed preparation. `docs/design/packed-preparation.md` describes the protocol.
//!
//! Besides a dealer's integers, a bundle has its dealing of all the randomness of the preparation's stage.
//! So the claim that names the bundles determines every opened value, and the stage needs no segment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::input_shares::InputShares;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::PackedMask;
use quorate_circuit::machine::{Buffer, WireVector};
use quorate_circuit::stage::InputId;
use quorate_math::{
    Dealing, Field, SharingKind, SharingParameters, extract_sharings, split_lanes, unpack_bits,
};
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use rand::{CryptoRng, Rng};

use crate::dealing::Segment;
use crate::evaluation::{Checkpoint, JobRandomness, SegmentLayout};

/// Each blob of a bundle starts with the same nonce, which selects its keystreams.
pub const NONCE_BYTES: usize = 32;

/// One party's shares of parts of bundles.
type Inputs = BTreeMap<InputId, Arc<InputShares>>;

/// The sharings of a bundle, in the order of their corrections. The index is also that of the stream.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Section {
    Integers,
    BitPlanes,
    PackedUnpackingMasks,
    /// The same bits with degree t, one lane after another.
    UnpackingMasks,
    GateMasks,
    Elements,
    Zeros,
}

const SECTIONS: [Section; 7] = [
    Section::Integers,
    Section::BitPlanes,
    Section::PackedUnpackingMasks,
    Section::UnpackingMasks,
    Section::GateMasks,
    Section::Elements,
    Section::Zeros,
];

/// What the bundles of one generation contain.
pub struct PackedLayout {
    parameters: SharingParameters,
    /// The digest of the generation.
    binding: Digest,
    mask: PackedMask,
    segment_layout: SegmentLayout,
}

/// Everything that one dealer has drawn.
pub struct PackedSecrets {
    nonce: [u8; NONCE_BYTES],
    /// The secrets of the sections that have chosen ones, which are the first.
    sections: [Buffer; 5],
}

/// What one party evaluates the stage with.
pub struct PackedShares {
    /// The parts that the stage reads.
    pub inputs: Inputs,
    party: PartyId,
    layout: Arc<PackedLayout>,
    segment: Arc<Segment>,
}

/// One party's shares of degree t, which outlive the stage.
pub struct UnpackingShares {
    layout: Arc<PackedLayout>,
    integers: Inputs,
    /// The array `[lane][index]`.
    masks: Buffer,
}

impl PackedLayout {
    /// Builds the stage for a mask of `mask_length` integers and the lanes of `parameters`, to find its demand.
    pub fn new(mask_length: usize, parameters: SharingParameters, binding: Digest) -> Self {
        let mask = PackedMask::new(mask_length, parameters);
        Self {
            parameters,
            binding,
            mask,
            segment_layout: SegmentLayout::from_packed_stage(&mask.build_stage()),
        }
    }

    /// Returns the size of the blob that `dealer` sends to `receiver`.
    pub fn get_blob_size_bytes(&self, dealer: PartyId, receiver: PartyId) -> usize {
        let ranges = self
            .locate_corrections(dealer, receiver)
            .into_iter()
            .flatten();
        ranges.last().map_or(NONCE_BYTES, |range| range.end)
    }

    /// Draws the secrets of one bundle.
    pub fn draw_secrets(&self, rng: &mut impl CryptoRng) -> PackedSecrets {
        let [integers, bit_planes] = self.mask.draw_parts(rng);
        let [unpacking_masks, gate_masks] = [Section::PackedUnpackingMasks, Section::GateMasks]
            .map(|section| {
                let mut bits =
                    Buffer::new(self.parameters.lane_count * self.get_size_bytes(section));
                let mut bytes = Buffer::new(bits.len() / 8);
                rng.fill_bytes(&mut bytes);
                unpack_bits(&mut bits, &bytes);
                bits
            });
        let lanes = split_lanes(Field::Binary, self.parameters.lane_count, &unpacking_masks);
        PackedSecrets {
            nonce: rng.random(),
            sections: [
                integers,
                bit_planes,
                unpacking_masks,
                lanes.into(),
                gate_masks,
            ],
        }
    }

    /// Returns each party's blob of the bundle with `secrets`, which the owner of `keys` deals.
    pub fn deal_blobs(&self, keys: &PairwiseKeys, secrets: &PackedSecrets) -> Vec<Bytes> {
        let (dealer, parties) = (keys.party, PartySet::with_all(self.parameters.party_count));
        let keystreams = keys.derive_keystreams(self.compute_label(dealer, &secrets.nonce));
        let mut blobs = Vec::from_iter(parties.iter().map(|party| {
            let mut blob = vec![0; self.get_blob_size_bytes(dealer, party)];
            blob[..NONCE_BYTES].copy_from_slice(&secrets.nonce);
            blob
        }));
        for (index, section) in SECTIONS.into_iter().enumerate() {
            let outputs = parties.iter().zip(&mut blobs).filter_map(|(party, blob)| {
                let range = self.locate_corrections(dealer, party)[index].clone()?;
                Some((party.to_share_index(), &mut blob[range]))
            });
            self.build_dealing(dealer, section).write_corrections(
                &keystreams,
                |offset, tile| {
                    tile.copy_from_slice(&secrets.sections[index][offset..][..tile.len()])
                },
                &mut Vec::from_iter(outputs),
            );
        }
        blobs.into_iter().map(Bytes::from).collect()
    }

    /// Returns the shares of the owner of `keys`. `blobs` has its blob from each dealer of a packed quorum, with the
    /// size of [`Self::get_blob_size_bytes`].
    pub fn extract_shares(
        self: Arc<Self>,
        keys: &PairwiseKeys,
        blobs: &BTreeMap<PartyId, Bytes>,
    ) -> (PackedShares, UnpackingShares) {
        assert_eq!(
            blobs.len(),
            self.parameters.get_quorum_size(),
            "dealer count"
        );
        let bundles = Vec::from_iter(blobs.iter().map(|(&dealer, blob)| {
            let label = self.compute_label(dealer, &blob[..NONCE_BYTES]);
            let ranges = self.locate_corrections(dealer, keys.party);
            (
                keys.derive_keystream(dealer, label),
                ranges.map(|range| Some(&blob[range?])),
            )
        }));
        let extract_section = |section: Section| {
            let dealings = (bundles.iter())
                .map(|(keystream, corrections)| (keystream, corrections[section as usize]));
            let mut rows = vec![Buffer::new(self.get_size_bytes(section)); self.count_outputs()];
            extract_sharings(
                Field::Binary,
                self.build_dealing(keys.party, section).kind == SharingKind::Chosen,
                section as u64,
                &Vec::from_iter(dealings),
                &mut Vec::from_iter(rows.iter_mut().map(|row| &mut row[..])),
            );
            rows
        };
        let [mut integers, mut inputs] = [Inputs::new(), Inputs::new()];
        for ([integer_part, bit_part], (keystream, corrections)) in
            self.mask.iter_dealer_parts().zip(&bundles)
        {
            let decrypt_section = |section: Section, field| {
                let mut shares = Buffer::new(self.get_size_bytes(section));
                keystream.write_share(
                    section as u64,
                    0,
                    corrections[section as usize],
                    &mut shares,
                );
                to_input(field, shares)
            };
            integers.insert(
                integer_part,
                decrypt_section(Section::Integers, Field::Prime),
            );
            inputs.insert(bit_part, decrypt_section(Section::BitPlanes, Field::Binary));
        }
        let packed_masks = self.join_mask_rows(&extract_section(Section::PackedUnpackingMasks));
        inputs.insert(
            PackedMask::SHARED_PART,
            to_input(Field::Binary, packed_masks),
        );
        let masks = self.join_mask_rows(&extract_section(Section::UnpackingMasks));
        let segment = Arc::new(Segment {
            elements: extract_section(Section::Elements).into(),
            bits: extract_section(Section::GateMasks).into(),
            zeros: extract_section(Section::Zeros).into(),
        });
        let (party, layout) = (keys.party, self.clone());
        (
            PackedShares {
                inputs,
                party,
                layout,
                segment,
            },
            UnpackingShares {
                layout: self,
                integers,
                masks,
            },
        )
    }

    /// Returns the array `[lane][index]` of the unpacking masks in the extracted `rows`, each of which has a part of every lane.
    fn join_mask_rows(&self, rows: &[Buffer]) -> Buffer {
        let (length, part_length) = (
            self.mask.count_unpacking_masks(),
            self.get_size_bytes(Section::PackedUnpackingMasks),
        );
        let mut masks = Buffer::new(rows[0].len() / part_length * length);
        for (lane, masks) in masks.chunks_mut(length).enumerate() {
            for (part, row) in masks.chunks_mut(part_length).zip(rows) {
                part.copy_from_slice(&row[lane * part_length..][..part.len()]);
            }
        }
        masks
    }

    /// Returns the number of uniform vectors that the dealings of all dealers yield.
    fn count_outputs(&self) -> usize {
        self.parameters.get_quorum_size() - self.parameters.threshold
    }

    /// Returns the size of one party's shares of `section` of one bundle.
    fn get_size_bytes(&self, section: Section) -> usize {
        let ([integer_count, bit_count], demand) =
            (self.mask.get_part_lengths(), self.segment_layout.demand);
        let divide_size = |size_bytes: usize| {
            size_bytes
                .div_ceil(self.count_outputs())
                .next_multiple_of(8)
        };
        let lane_count = self.parameters.lane_count;
        match section {
            Section::Integers => lane_count * integer_count * Field::Prime.get_element_size_bytes(),
            Section::BitPlanes => bit_count,
            Section::PackedUnpackingMasks => divide_size(self.mask.count_unpacking_masks()),
            Section::UnpackingMasks => lane_count * divide_size(self.mask.count_unpacking_masks()),
            Section::GateMasks => divide_size(demand.bit_bytes),
            Section::Elements => divide_size(demand.element_bytes),
            Section::Zeros => divide_size(demand.zero_bytes),
        }
    }

    fn build_dealing(&self, dealer: PartyId, section: Section) -> Dealing {
        let mut parameters = self.parameters;
        if matches!(section, Section::Integers | Section::UnpackingMasks) {
            parameters.lane_count = 1;
        }
        Dealing {
            absent_parties: 0,
            field: match section {
                Section::Integers => Field::Prime,
                _ => Field::Binary,
            },
            parameters,
            kind: match section {
                Section::Elements => SharingKind::Random,
                Section::Zeros => SharingKind::Zero,
                _ => SharingKind::Chosen,
            },
            dealer: dealer.to_index(),
            stream: section as u64,
        }
    }

    /// Returns the range of each section's correction in a blob.
    fn locate_corrections(
        &self,
        dealer: PartyId,
        receiver: PartyId,
    ) -> [Option<Range<usize>>; SECTIONS.len()] {
        let mut end = NONCE_BYTES;
        SECTIONS.map(|section| {
            let start = end;
            self.build_dealing(dealer, section)
                .has_correction(receiver.to_share_index())
                .then(|| {
                    end += self.get_size_bytes(section);
                    start..end
                })
        })
    }

    fn compute_label(&self, dealer: PartyId, nonce: &[u8]) -> Digest {
        Digest::from_value("quorate v4 packed bundle", &(self.binding, dealer, nonce))
    }
}

impl PackedShares {
    /// Returns the randomness of the stage of the `preparation` whose claim names the bundles.
    pub fn create_randomness(&self, preparation: PlanDigest) -> JobRandomness {
        let segment = (self.layout.segment_layout.clone(), self.segment.clone());
        JobRandomness::with_packed_shares(
            preparation,
            self.party,
            self.layout.parameters.lane_count,
            segment,
        )
    }
}

impl UnpackingShares {
    /// Returns the parts that the due job reads, from the certified `result` of the stage.
    pub fn unpack_result(&self, result: &Checkpoint) -> Inputs {
        let published = Vec::from_iter(
            result
                .variables
                .values()
                .map(|variable| variable.get_opened_bytes()),
        );
        let published = split_lanes(
            Field::Binary,
            self.layout.parameters.lane_count,
            &published.concat(),
        );
        let planes = self.layout.mask.unpack_planes(&published, &self.masks);
        let mut inputs = self.integers.clone();
        inputs.insert(PackedMask::SHARED_PART, to_input(Field::Binary, planes));
        inputs
    }
}

fn to_input(field: Field, shares: Buffer) -> Arc<InputShares> {
    Arc::new(InputShares::from_explicit(WireVector {
        field,
        is_packed: false,
        length: shares.len() / field.get_element_size_bytes(),
        data: Bytes::from_owner(shares),
    }))
}
