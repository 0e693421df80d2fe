//! One party's shares of one input part: explicit shares, or the public masked part plus a
//! pseudorandom sharing.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::InputKind;
use quorate_circuit::machine::{BitInput, Buffer, WireVector};
use quorate_math::{PrssDealer, PrssKeys};

/// A bank expands this much of a mask at a time.
const MASK_BLOCK_BYTES: usize = 64 << 10;

/// Shares of an input part, expanded on demand.
#[derive(Clone, Debug)]
pub struct InputShares {
    masked: WireVector,
    /// The keys and the stream of the mask. Without them, `masked` holds the shares.
    mask: Option<(Arc<PrssKeys>, u64)>,
    /// The fingerprint that the part had before [`Self::expand_integers`].
    masked_fingerprint: Option<u64>,
}

/// Returns the packed input `part` minus the secrets that `dealer` shares in `stream`.
///
/// No other part may use the same `stream` of `dealer`.
pub fn mask_input(kind: InputKind, part: &[u8], dealer: &PrssDealer, stream: u64) -> Vec<u8> {
    let field = WireVector::from_input(kind, Bytes::new()).field;
    let mut masked = part.to_vec();
    let mut mask = zeroize::Zeroizing::new(vec![0; part.len().min(MASK_BLOCK_BYTES)]);
    for (index, block) in masked.chunks_mut(MASK_BLOCK_BYTES).enumerate() {
        let mask = &mut mask[..block.len()];
        mask.fill(0);
        let offset = index * MASK_BLOCK_BYTES / field.get_element_size_bytes();
        dealer.add_secret_elements(field, stream, offset, mask);
        field.subtract_vector(block, mask);
    }
    masked
}

impl InputShares {
    /// Combines the result of [`mask_input`] with one party's `keys` from the same dealer.
    pub fn new(kind: InputKind, masked: Bytes, keys: Arc<PrssKeys>, stream: u64) -> Self {
        Self {
            masked: WireVector::from_input(kind, masked),
            mask: Some((keys, stream)),
            masked_fingerprint: None,
        }
    }

    /// Wraps explicit `shares`, which are not packed.
    pub fn from_explicit(shares: WireVector) -> Self {
        Self {
            masked: shares,
            mask: None,
            masked_fingerprint: None,
        }
    }

    /// Replaces masked integers by their shares, which take the same memory and need no keystream when
    /// a stage reads them. Bits stay masked, because their shares are larger.
    pub fn expand_integers(self) -> Self {
        if self.mask.is_none() || self.masked.is_packed {
            return self;
        }
        let mut shares = Buffer::new(self.masked.data.len());
        self.write_shares(0, &mut shares);
        Self {
            masked_fingerprint: Some(self.compute_fingerprint()),
            masked: WireVector {
                data: Bytes::from_owner(shares),
                ..self.masked
            },
            mask: None,
        }
    }

    /// Returns a hash that identifies the part, for the detection of reused labels.
    pub fn compute_fingerprint(&self) -> u64 {
        self.masked_fingerprint.unwrap_or_else(|| {
            let mut hasher = DefaultHasher::new();
            self.masked.data.hash(&mut hasher);
            hasher.finish()
        })
    }

    /// Returns the public masked part, or the explicit shares.
    pub fn get_masked(&self) -> &WireVector {
        &self.masked
    }

    /// Overwrites `output` with the shares from element `offset` on, one element per bit.
    ///
    /// Panics if the range exceeds the part.
    pub fn write_shares(&self, offset: usize, output: &mut [u8]) {
        let masked = &self.masked;
        let Some((keys, stream)) = &self.mask else {
            return masked.write_elements(offset, output);
        };
        if masked.is_packed {
            keys.fill_unmasked_bits(*stream, offset, &masked.data, output);
        } else {
            masked.write_elements(offset, output);
            keys.add_random_elements(masked.field, *stream, offset, output);
        }
    }
}

impl BitInput for InputShares {
    fn write_nibbles(&self, offset: usize, nibbles: &mut [u8]) {
        match &self.mask {
            Some((keys, stream)) => {
                keys.fill_bit_nibbles(*stream, offset, Some(&self.masked.data), nibbles)
            }
            None => self.masked.write_nibbles(offset, nibbles),
        }
    }
}
