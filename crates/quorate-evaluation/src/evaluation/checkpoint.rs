//! The public state of a job between two stages.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use quorate_circuit::machine::WireVector;
use quorate_circuit::stage::VariableId;
use quorate_math::Field;
use quorate_types::ids::Digest;
use serde::{Deserialize, Serialize};

use super::label::Label;

/// The live state in masked form. Any party derives its shares from it, and it reveals nothing
/// beyond `revealed`. The default is the state before the first stage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The secret vectors that later stages read.
    pub variables: BTreeMap<VariableId, Arc<MaskedVariable>>,
    /// The public output of each finished stage.
    pub revealed: Vec<Bytes>,
}

/// A secret vector plus a random mask, with the label of that mask.
#[derive(Debug, Serialize, Deserialize)]
pub struct MaskedVariable {
    pub(super) label: Label,
    pub(super) masked: WireVector,
    /// Not serialized, so that a copy from a peer or from disk is hashed again.
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

impl MaskedVariable {
    pub(super) fn new(label: Label, masked: WireVector) -> Self {
        Self {
            label,
            masked,
            digest: OnceLock::new(),
        }
    }

    /// Decodes a list of variables from the start of `encoding` without a copy. Also returns the bytes after it.
    pub fn decode_slices(encoding: Bytes) -> Option<(Vec<Arc<Self>>, Bytes)> {
        type Fields<'a> = (Label, Field, bool, usize, &'a [u8]);
        let (variables, rest) = postcard::take_from_bytes::<Vec<Fields>>(&encoding).ok()?;
        let variables = variables
            .into_iter()
            .map(|(label, field, is_packed, length, data)| {
                let masked = WireVector {
                    field,
                    is_packed,
                    length,
                    data: encoding.slice_ref(data),
                };
                Arc::new(Self::new(label, masked))
            });
        Some((variables.collect(), encoding.slice_ref(rest)))
    }

    /// Returns the wire form of the opened value.
    pub(crate) fn get_opened_bytes(&self) -> &[u8] {
        &self.masked.data
    }

    fn get_digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let WireVector {
                field,
                is_packed,
                length,
                data,
            } = &self.masked;
            let content = (
                self.label,
                field,
                is_packed,
                length,
                Digest::from_bytes(data),
            );
            Digest::from_value("quorate checkpoint variable v1", &content)
        })
    }
}

impl Checkpoint {
    /// Returns the hash of the whole content. Each variable is hashed once, however many
    /// checkpoints retain it.
    pub fn get_digest(&self) -> Digest {
        let variables = self.variables.iter();
        let variables: Vec<_> = variables
            .map(|(id, variable)| (id, variable.get_digest()))
            .collect();
        Digest::from_value("quorate checkpoint v1", &(variables, &self.revealed))
    }

    /// Returns the digest of the variable that the mask with `label` covers. A mask without a variable
    /// covers a hash of all secret variables, and has their digest.
    pub fn get_masked_digest(&self, label: Label) -> Digest {
        (self.variables.values())
            .find(|variable| variable.label == label)
            .map_or_else(
                || self.compute_secret_digest(),
                |variable| variable.get_digest(),
            )
    }

    /// Yields the variables that are not published.
    pub(super) fn iter_secret_variables(&self) -> impl Iterator<Item = &Arc<MaskedVariable>> {
        (self.variables.values())
            .filter(|variable| variable.label.opening_index != Label::PUBLISHED_INDEX)
    }

    pub(super) fn compute_secret_digest(&self) -> Digest {
        let digests = Vec::from_iter(
            self.iter_secret_variables()
                .map(|variable| variable.get_digest()),
        );
        match digests.is_empty() {
            true => self.get_digest(),
            false => Digest::from_value("quorate v4 secret variables", &digests),
        }
    }

    /// Returns the field of the dealt masks, after a stage of `stage_field`.
    pub fn get_mask_field(&self, stage_field: Field) -> Field {
        (self.iter_secret_variables().next()).map_or(stage_field, |variable| variable.masked.field)
    }

    /// Returns the label of the latest secret variable, if the last stage has only published values of the other field.
    pub(super) fn find_carried_label(&self) -> Option<Label> {
        let secret =
            (self.iter_secret_variables()).max_by_key(|variable| variable.label.stage_index)?;
        let is_foreign = |variable: &Arc<MaskedVariable>| {
            variable.label.stage_index as usize + 1 == self.revealed.len()
                && variable.masked.field != secret.masked.field
        };
        self.variables
            .values()
            .any(is_foreign)
            .then_some(secret.label)
    }

    /// Converts the result of a preparation to the state before the first stage of its plan.
    pub fn to_prepared_state(&self) -> Self {
        let variables = self.variables.iter().map(|(&id, variable)| {
            let label = variable.label.to_prepared_label();
            (
                id,
                Arc::new(MaskedVariable::new(label, variable.masked.clone())),
            )
        });
        Self {
            variables: variables.collect(),
            revealed: Vec::new(),
        }
    }

    /// Removes and returns the variables that come unchanged from the preparation.
    pub fn take_prepared_variables(&mut self) -> BTreeMap<VariableId, Arc<MaskedVariable>> {
        (self.variables)
            .extract_if(.., |_, variable| {
                variable.label.attempt == Label::PREPARATION_ATTEMPT
            })
            .collect()
    }

    /// Returns the total size of the variables and of the revealed outputs.
    pub fn get_size_bytes(&self) -> usize {
        let variables = self
            .variables
            .values()
            .map(|variable| &variable.masked.data);
        variables.chain(&self.revealed).map(Bytes::len).sum()
    }
}

impl PartialEq for Checkpoint {
    fn eq(&self, other: &Self) -> bool {
        self.get_digest() == other.get_digest()
    }
}

impl Eq for Checkpoint {}
