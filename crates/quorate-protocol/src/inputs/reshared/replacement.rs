//! The registers that decide which sharing replaces each part of an inherited input.
//!
//! A party's receipt for a [`Replacement`] says that it has stored its share. A register that no receipts will
//! complete is ended without one. The part then continues in its next register, so that is safe at any time.

use bytes::Bytes;
use quorate_agreement::register::{RegisterIndex, RegisterKey, Registers};
use quorate_api::dealt_bundle::DealtPart;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_math::Field;
use quorate_types::ids::{Digest, encode_value};
use serde::{Deserialize, Serialize};

use crate::directory::build_input_key;
use crate::inputs::PartId;
use crate::resharing::{ResharedVector, compute_twice};

/// The stored value of [`RegisterIndex::kind`].
const REPLACEMENT: u8 = 1;

/// What the old parties tell the new ones about a part, whose header those never get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartDescriptor {
    pub field: Field,
    /// The number of field elements.
    pub length: usize,
    /// The number of parts of its input.
    pub part_count: usize,
}

/// One sharing of a part among the parties of this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// Covers the part, the dealers and their dealings.
    pub(crate) id: Digest,
    pub(super) descriptor: PartDescriptor,
}

impl Replacement {
    pub(crate) fn from_vector(vector: &ResharedVector) -> Option<Self> {
        let descriptor = postcard::from_bytes(&vector.descriptor).ok()?;
        Some(Self {
            id: vector.id,
            descriptor,
        })
    }

    /// Returns the digest and the content of the blob with the share in `vector`, unless that is corrupted.
    pub(crate) fn encrypt_share(
        self,
        keys: &PairwiseKeys,
        vector: &ResharedVector,
    ) -> Option<(Digest, Bytes)> {
        compute_twice(|| {
            self.to_part(None)
                .encrypt_reshared(keys, &vector.assemble_share()?)
        })
    }

    /// Returns the part whose encrypted share is `blob`. Without one, it names a blob that no party has.
    pub(crate) fn to_part(self, blob: Option<Digest>) -> DealtPart {
        let PartDescriptor { field, length, .. } = self.descriptor;
        DealtPart::from_resharing(self.id, (field, length), blob.unwrap_or(self.id))
    }
}

pub(super) fn encode_decision(replacement: Option<Replacement>) -> Bytes {
    encode_value(&replacement).into()
}

/// Returns the decided replacement of `part`, or else the register that decides it.
pub(super) fn read_replacement(
    registers: &Registers,
    part: PartId,
) -> Result<Replacement, RegisterKey> {
    let (kind, fields) = (REPLACEMENT, [part.index as u32, 0, 0]);
    let mut key = build_input_key(part.header, RegisterIndex { kind, fields });
    while let Some(value) = registers.get_decision(&key) {
        if let Ok(Some(replacement)) = postcard::from_bytes(value) {
            return Ok(replacement);
        }
        key.index.fields[1] += 1;
    }
    Err(key)
}

/// Yields [`read_replacement`] of each part of the input with `header`. The first decision tells their number.
pub(super) fn iter_replacements(
    registers: &Registers,
    header: Digest,
) -> impl Iterator<Item = (PartId, Result<Replacement, RegisterKey>)> {
    let read_part = move |index| {
        let part = PartId { header, index };
        (part, read_replacement(registers, part))
    };
    let first = read_part(0);
    let part_count = (first.1.as_ref()).map_or(1, |first| first.descriptor.part_count);
    let indices = 1..part_count.min(quorate_api::limits::MAX_BUNDLE_PART_COUNT);
    std::iter::once(first).chain(indices.map(read_part))
}
