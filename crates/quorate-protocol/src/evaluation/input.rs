//! One party's shares of one input part: the public masked part plus a pseudorandom sharing.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::InputKind;
use quorate_circuit::machine::WireVector;
use quorate_math::{PrssDealer, PrssKeys};

/// Shares of an input part, expanded on demand.
#[derive(Debug)]
pub struct InputShares {
    masked: WireVector,
    keys: Arc<PrssKeys>,
    stream: u64,
}

/// Returns the packed input `part` minus the secrets that `dealer` shares in `stream`.
///
/// No other part may use the same `stream` of `dealer`.
pub fn mask_input(kind: InputKind, part: &[u8], dealer: &PrssDealer, stream: u64) -> Vec<u8> {
    let field = WireVector::from_input(kind, Bytes::new()).field;
    let mut mask = zeroize::Zeroizing::new(vec![0; part.len()]);
    dealer.add_secret_elements(field, stream, 0, &mut mask);
    let mut masked = part.to_vec();
    field.subtract_vector(&mut masked, &mask);
    masked
}

impl InputShares {
    /// Combines the result of [`mask_input`] with one party's `keys` from the same dealer.
    pub fn new(kind: InputKind, masked: Bytes, keys: Arc<PrssKeys>, stream: u64) -> Self {
        Self {
            masked: WireVector::from_input(kind, masked),
            keys,
            stream,
        }
    }

    /// Returns the public masked part.
    pub fn get_masked(&self) -> &WireVector {
        &self.masked
    }

    /// Overwrites `output` with the shares from element `offset` on, one element per bit.
    ///
    /// Panics if the range exceeds the part.
    pub fn write_shares(&self, offset: usize, output: &mut [u8]) {
        let masked = &self.masked;
        if masked.is_packed {
            self.keys
                .fill_unmasked_bits(self.stream, offset, &masked.data, output);
        } else {
            masked.write_elements(offset, output);
            self.keys
                .add_random_elements(masked.field, self.stream, offset, output);
        }
    }
}
