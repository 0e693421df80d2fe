//! The last snapshot of a job in the formats 1 to 4, and the labels of its masks.

use std::collections::BTreeMap;

use bytes::Bytes;

use quorate_circuit::machine::{Secret, SecretSource, WireVector, evaluate_view};
use quorate_circuit::stage::{InputId, OutputFormat, Release, VariableId};
use quorate_math::{Field, PrssKeys, unpack_bits};
use quorate_types::identity::Signature;
use quorate_types::ids::{Digest, MemberId, PlanDigest, encode_value};
use quorate_types::roster::Roster;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::views::Variables;

/// Stands for the attempt in the label of a variable that comes from the preparation.
const PREPARATION_ATTEMPT: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Label {
    attempt: u32,
    stage_index: u32,
    opening_index: u32,
}

#[derive(Deserialize)]
struct MaskedVariable {
    label: Label,
    field: Field,
    is_packed: bool,
    length: usize,
    data: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Position {
    pub attempt: u32,
    pub layer: u32,
    is_result: bool,
}

/// The two shares of the integrity check, the share of the hash of dealt masks, and the signature.
type Vote = ([[u8; 8]; 2], Option<[u8; 8]>, Signature);

/// A masked result.
pub(super) struct ResultSnapshot {
    /// The digest that its certificate names.
    pub digest: Digest,
    pub position: Position,
    pub revealed: Vec<Bytes>,
    pub has_overflow_check: bool,
    /// The layer, the digest and the field that the votes sign.
    claim: (u32, Digest, Field),
    votes: BTreeMap<u8, Vote>,
    /// The digest and the dealers of the preparation.
    preparation: Option<(PlanDigest, u128)>,
    variables: BTreeMap<u32, MaskedVariable>,
    dealt_masks: BTreeMap<Label, Bytes>,
}

fn take_value<T: DeserializeOwned>(data: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(data).ok()?;
    *data = rest;
    Some(value)
}

impl ResultSnapshot {
    /// Returns `None` unless `data` is a result of `plan` under `keys` that matches its certified digest.
    /// Dealt randomness has no keys.
    pub(super) fn decode_file(
        mut data: &[u8],
        plan: PlanDigest,
        keys: Option<&PrssKeys>,
    ) -> Option<Self> {
        let data = &mut data;
        let (has_overflow_check, version) = match take_value(data)? {
            4u8 => (true, take_value(data)?),
            version => (false, version),
        };
        let (preparation, needs_dealers) = match version {
            1 => (None, false),
            2 | 3 => take_value(data)?,
            _ => return None,
        };
        let (claim, votes): ((u32, Digest, Field), BTreeMap<u8, Vote>) = take_value(data)?;
        let (position, mut variables, revealed, prepared_ids): (
            Position,
            BTreeMap<u32, MaskedVariable>,
            Vec<Bytes>,
            Vec<u32>,
        ) = take_value(data)?;
        if !prepared_ids.is_empty() {
            variables.extend(prepared_ids.into_iter().zip(take_value::<Vec<_>>(data)?));
        }
        let hashes = Vec::from_iter(variables.iter().map(|(id, variable)| {
            let shape = (
                variable.label,
                variable.field,
                variable.is_packed,
                variable.length,
            );
            let content = (shape, Digest::from_bytes(&variable.data));
            (
                id,
                Digest::from_value("quorate checkpoint variable v1", &content),
            )
        }));
        let checkpoint = Digest::from_value("quorate checkpoint v1", &(hashes, &revealed));
        let content = (plan, position, checkpoint);
        let mut digest = match preparation {
            None => Digest::from_value("quorate v1 snapshot", &content),
            Some(id) => Digest::from_value("quorate v2 snapshot", &(content, id, needs_dealers)),
        };
        if version == 3 {
            let key_digest = Digest(keys?.get_setup_digest());
            digest = Digest::from_value("quorate v3 snapshot", &(digest, key_digest));
        }
        if has_overflow_check {
            digest = Digest::from_value("quorate v4 snapshot", &digest);
        }
        let dealt_masks = keys.map_or_else(|| take_value(data), |_| Some(BTreeMap::new()))?;
        (position.is_result && digest == claim.1).then_some(Self {
            digest,
            position,
            revealed,
            has_overflow_check,
            claim,
            votes,
            preparation,
            variables,
            dealt_masks,
        })
    }

    /// Returns whether 2t+1 parties of the first `roster` have signed this snapshot of `plan`.
    pub(super) fn is_certified(&self, roster: &Roster, plan: PlanDigest) -> bool {
        let is_signed = |&(&party, (share, state_share, signature)): &(&u8, &Vote)| {
            let value = (plan, self.position.attempt, self.claim, share, state_share);
            let signer = MemberId(party.into());
            roster.get_party(signer).is_some()
                && (roster.verify_stored_value(signer, "quorate v1 check vote", &value, signature))
                    .is_ok()
        };
        self.votes.iter().filter(is_signed).count() >= roster.get_parameters().get_quorum_size()
    }

    /// Returns this party's shares of all variables. A snapshot of 0.1.0 does not name its `early_preparation`.
    pub(super) fn unmask_variables(
        &self,
        plan: PlanDigest,
        early_preparation: Option<PlanDigest>,
        keys: Option<&PrssKeys>,
    ) -> Option<Variables> {
        let (plan_label, preparation) = match self.preparation {
            Some((digest, _)) => (
                Digest::from_value("quorate v2 prepared plan", &(plan, digest)),
                Some(digest),
            ),
            None if self.has_overflow_check => (
                Digest::from_value("quorate v3 plan with overflow check", &plan),
                None,
            ),
            None => (plan.0, early_preparation),
        };
        let derive_mask = |keys: &PrssKeys, variable: &MaskedVariable, size_bytes| {
            let label = variable.label;
            let (job_label, attempt) = match label.attempt {
                PREPARATION_ATTEMPT => (preparation?.0, 0),
                attempt => (plan_label, attempt),
            };
            let keys = (keys.derive_keys(&encode_value(&("quorate job randomness v1", job_label))))
                .derive_keys(&attempt.to_le_bytes());
            let stream = u64::from(label.stage_index) << 32 | u64::from(label.opening_index);
            let mut mask = vec![0; size_bytes];
            match variable.is_packed {
                true => keys.fill_random_bits(stream, 0, &mut mask),
                false => keys.fill_random_elements(variable.field, stream, 0, &mut mask),
            }
            Some(Bytes::from(mask))
        };
        let unmask_variable = |(&id, variable): (&u32, &MaskedVariable)| {
            let mut shares = variable.data.to_vec();
            if variable.is_packed {
                shares = vec![0; 8 * variable.data.len()];
                unpack_bits(&mut shares, &variable.data);
                shares.truncate(variable.length);
            }
            let mask = match keys {
                Some(keys) => derive_mask(keys, variable, shares.len())?,
                None => self.dealt_masks.get(&variable.label)?.clone(),
            };
            (mask.len() == shares.len()).then(|| {
                variable.field.subtract_vector(&mut shares, &mask);
                (id, shares)
            })
        };
        self.variables.iter().map(unmask_variable).collect()
    }

    /// Returns the views of a user's program, from the `shares` of [`Self::unmask_variables`].
    pub(super) fn evaluate_release(
        &self,
        release: &Release,
        shares: &Variables,
    ) -> Option<(OutputFormat, Vec<Vec<u8>>)> {
        let masked = self.variables.iter().map(|(&id, variable)| {
            let MaskedVariable {
                field,
                is_packed,
                length,
                ..
            } = *variable;
            (
                id,
                WireVector {
                    field,
                    is_packed,
                    length,
                    data: variable.data.clone(),
                },
            )
        });
        let mut source = VariableSource(masked.collect(), shares);
        let views =
            (0..release.views.len()).map(|view| evaluate_view(release, view, &mut source).ok());
        Some((release.format, views.collect::<Option<_>>()?))
    }
}

/// The masked variables, and the shares of their values.
struct VariableSource<'a>(BTreeMap<u32, WireVector>, &'a Variables);

impl SecretSource for VariableSource<'_> {
    fn get_input(&self, _: InputId) -> Option<&WireVector> {
        None
    }

    fn get_variable(&self, id: VariableId) -> Option<&WireVector> {
        self.0.get(&id.0)
    }

    fn write_secret(&mut self, secret: Secret, output: &mut [u8]) {
        if let Secret::Variable { id, .. } = secret {
            output.copy_from_slice(&self.1[&id.0]);
        }
    }
}
