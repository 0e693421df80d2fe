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

/// The keystream of a long part is divided among threads, each of which expands this much at least.
const MIN_SLICE_BYTES: usize = 2 << 20;
const MAX_THREAD_COUNT: usize = 8;

/// Passes consecutive slices of `data` and their offsets to `visit`, in parallel. A client may be a forked
/// process, so this uses no pool of threads.
fn visit_slices(data: &mut [u8], visit: impl Fn(usize, &mut [u8]) + Sync) {
    let thread_count = (data.len() / MIN_SLICE_BYTES).min(MAX_THREAD_COUNT);
    if thread_count < 2 {
        return visit(0, data);
    }
    let slice_bytes = (data.len().div_ceil(thread_count)).next_multiple_of(MASK_BLOCK_BYTES);
    std::thread::scope(|scope| {
        for (offset, slice) in (0..).step_by(slice_bytes).zip(data.chunks_mut(slice_bytes)) {
            let visit = &visit;
            scope.spawn(move || visit(offset, slice));
        }
    });
}

/// Shares of an input part, expanded on demand.
#[derive(Clone, Debug)]
pub struct InputShares {
    masked: WireVector,
    /// The keys and the stream of the mask. Without them, `masked` holds the shares.
    mask: Option<(Arc<PrssKeys>, u64)>,
    /// See [`Self::with_tail`].
    tail: Bytes,
    /// The fingerprint that the part had before [`Self::expand_integers`].
    masked_fingerprint: Option<u64>,
}

/// Returns the packed input `part` minus the secrets that `dealer` shares in `stream`.
///
/// No other part may use the same `stream` of `dealer`.
pub fn mask_input(kind: InputKind, part: &[u8], dealer: &PrssDealer, stream: u64) -> Vec<u8> {
    let field = WireVector::from_input(kind, Bytes::new()).field;
    let mut masked = part.to_vec();
    visit_slices(&mut masked, |start, slice| {
        let mut mask = Buffer::new(slice.len().min(MASK_BLOCK_BYTES));
        for (index, block) in slice.chunks_mut(MASK_BLOCK_BYTES).enumerate() {
            let mask = &mut mask[..block.len()];
            mask.fill(0);
            let offset = (start + index * MASK_BLOCK_BYTES) / field.get_element_size_bytes();
            dealer.add_secret_elements(field, stream, offset, mask);
            field.subtract_vector(block, mask);
        }
    });
    masked
}

impl InputShares {
    /// Combines the result of [`mask_input`] with one party's `keys` from the same dealer.
    pub fn new(kind: InputKind, masked: Bytes, keys: Arc<PrssKeys>, stream: u64) -> Self {
        Self {
            masked: WireVector::from_input(kind, masked),
            mask: Some((keys, stream)),
            tail: Bytes::new(),
            masked_fingerprint: None,
        }
    }

    /// Wraps explicit `shares`, which are not packed.
    pub fn from_explicit(shares: WireVector) -> Self {
        Self {
            masked: shares,
            mask: None,
            tail: Bytes::new(),
            masked_fingerprint: None,
        }
    }

    /// Replaces the last masked integers by `tail`. Parts whose other integers are zero can thus share one buffer.
    pub fn with_tail(self, tail: Bytes) -> Self {
        Self { tail, ..self }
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
            tail: Bytes::new(),
        }
    }

    /// Returns a hash that identifies the part, for the detection of reused labels.
    pub fn compute_fingerprint(&self) -> u64 {
        self.masked_fingerprint.unwrap_or_else(|| {
            let mut hasher = DefaultHasher::new();
            (&self.masked.data, &self.tail).hash(&mut hasher);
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
            let start = offset * masked.field.get_element_size_bytes();
            let tail_start = masked.data.len() - self.tail.len();
            let outputs = output.iter_mut().skip(tail_start.saturating_sub(start));
            (outputs.zip(self.tail.iter().skip(start.saturating_sub(tail_start))))
                .for_each(|(output, &byte)| *output = byte);
            visit_slices(output, |slice_start, slice| {
                let offset = (start + slice_start) / masked.field.get_element_size_bytes();
                keys.add_random_elements(masked.field, *stream, offset, slice);
            });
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

#[cfg(test)]
mod tests {
    use quorate_math::{Field, SharingParameters, index_shares, reconstruct_vector};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn shares_of_a_part_that_several_threads_expand_open_to_its_integers() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let dealer =
            PrssDealer::generate_seeds(SharingParameters::new(3, 1).unwrap(), rng).unwrap();
        let part = Field::Prime.sample_vector(3 * MIN_SLICE_BYTES / 8 + 5, rng);
        let masked = Bytes::from(mask_input(InputKind::Integers, &part, &dealer, 0));
        // The slices of the shares start at other elements than those of the mask.
        let shares = [0, 1].map(|party| {
            let keys = Arc::new(dealer.build_party_keys(party).unwrap());
            let mut shares = vec![0; part.len() - 8000];
            InputShares::new(InputKind::Integers, masked.clone(), keys, 0)
                .write_shares(1000, &mut shares);
            shares
        });
        assert!(
            reconstruct_vector(Field::Prime, 1, &index_shares(&shares)).unwrap() == part[8000..]
        );
    }

    #[test]
    fn tail_replaces_the_last_integers_in_every_range() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let dealer = PrssDealer::generate_seeds(SharingParameters::new(3, 1).unwrap(), rng);
        let keys = Arc::new(dealer.unwrap().build_party_keys(0).unwrap());
        let masked = Bytes::from_iter([0, 0, 0, 7, 9].into_iter().flat_map(u64::to_le_bytes));
        let open_part = |masked| InputShares::new(InputKind::Integers, masked, keys.clone(), 0);
        let lazy = open_part(vec![0; masked.len()].into()).with_tail(masked.slice(24..));
        let parts = [open_part(masked), lazy.clone().expand_integers(), lazy];
        for (start, end) in (0..5).flat_map(|start| (start + 1..=5).map(move |end| (start, end))) {
            let [expected, expanded, lazy] = parts.each_ref().map(|part| {
                let mut shares = vec![0; 8 * (end - start)];
                part.write_shares(start, &mut shares);
                shares
            });
            assert!(expanded == expected && lazy == expected, "{start}..{end}");
        }
    }
}
