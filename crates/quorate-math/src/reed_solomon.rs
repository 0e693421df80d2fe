//! The systematic Reed-Solomon code of coded openings.

use std::borrow::Cow;
use std::ops::Range;

use crate::ShareIndex;
use crate::shamir::{compute_interpolation_matrix, validate_shares};
use crate::{Field, SharingError, SharingParameters};

/// Encodes a payload as n symbols, any 2t+1 of which decode it.
///
/// The payload is padded with zeros and cut into 2t+1 stripes, which are symbols `0..2t+1`. The
/// code is linear over the field, so a symbol of shares is a share of the symbol.
#[derive(Clone, Debug)]
pub struct ReedSolomon {
    field: Field,
    stripe_count: usize,
    symbol_count: usize,
    /// The size of a symbol is a multiple of this.
    alignment_bytes: usize,
    /// One row of `stripe_count` coefficients for each symbol that is not a stripe.
    parity_matrix: Vec<u64>,
}

impl ReedSolomon {
    /// Creates the code with one symbol per party.
    pub fn new(field: Field, parameters: SharingParameters) -> Self {
        Self::with_counts(field, parameters.get_quorum_size(), parameters.party_count)
    }

    /// Creates a code of fewer than 256 symbols, any `stripe_count` of which decode the payload.
    pub fn with_counts(field: Field, stripe_count: usize, symbol_count: usize) -> Self {
        let stripes = Vec::from_iter((0..stripe_count).map(ShareIndex));
        let targets =
            (stripe_count..symbol_count).map(|party| field.get_evaluation_point(ShareIndex(party)));
        let parity_matrix = compute_interpolation_matrix(field, &stripes, targets);
        Self {
            field,
            stripe_count,
            symbol_count,
            alignment_bytes: field.get_element_size_bytes(),
            parity_matrix,
        }
    }

    /// Returns the code for the interleaved secrets of packed shares that this code encodes.
    pub fn with_interleaved_lanes(self, lane_count: usize) -> Self {
        Self {
            alignment_bytes: lane_count * self.alignment_bytes,
            ..self
        }
    }

    /// Returns the size of each symbol of a payload of `payload_bytes`.
    pub fn get_symbol_size_bytes(&self, payload_bytes: usize) -> usize {
        payload_bytes
            .div_ceil(self.stripe_count)
            .next_multiple_of(self.alignment_bytes)
    }

    /// Returns the range of the payload that equals symbol `index`, unless that symbol is parity
    /// or contains padding.
    pub fn get_stripe_range(&self, payload_bytes: usize, index: usize) -> Option<Range<usize>> {
        let symbol_bytes = self.get_symbol_size_bytes(payload_bytes);
        let range = index * symbol_bytes..(index + 1) * symbol_bytes;
        (index < self.stripe_count && range.end <= payload_bytes).then_some(range)
    }

    /// Returns symbol `index` of `payload`.
    pub fn encode_symbol<'a>(&self, payload: &'a [u8], index: usize) -> Cow<'a, [u8]> {
        match index.checked_sub(self.stripe_count) {
            None => self.get_stripe(payload, index),
            Some(row) => self
                .encode_parity(payload, row..row + 1)
                .swap_remove(self.stripe_count),
        }
    }

    /// Returns all n symbols of `payload`, computed in one pass.
    pub fn encode_symbols<'a>(&self, payload: &'a [u8]) -> Vec<Cow<'a, [u8]>> {
        self.encode_parity(payload, 0..self.symbol_count - self.stripe_count)
    }

    /// Decodes a payload of `payload_bytes` from at least 2t+1 `(index, symbol)` pairs.
    pub fn decode_symbols(
        &self,
        symbols: &[(usize, &[u8])],
        payload_bytes: usize,
    ) -> Result<Vec<u8>, SharingError> {
        let mut sorted = Vec::from_iter(
            symbols
                .iter()
                .map(|&(index, symbol)| (ShareIndex(index), symbol)),
        );
        let actual_bytes = validate_shares(self.field, self.stripe_count, &sorted)?;
        let symbol_bytes = self.get_symbol_size_bytes(payload_bytes);
        if actual_bytes != symbol_bytes {
            return Err(SharingError::WrongSize {
                party: symbols[0].0,
                expected_bytes: symbol_bytes,
                actual_bytes,
            });
        }

        sorted.sort_unstable_by_key(|&(index, _)| index);
        if let Some(&(ShareIndex(index), _)) = sorted
            .last()
            .filter(|(index, _)| index.0 >= self.symbol_count)
        {
            return Err(SharingError::InvalidParty(index));
        }
        let (indices, inputs): (Vec<_>, Vec<_>) =
            sorted[..self.stripe_count].iter().copied().unzip();
        let mut payload = vec![0; symbol_bytes * self.stripe_count];
        let (mut targets, mut outputs) = (Vec::new(), Vec::new());
        for (index, stripe) in payload.chunks_exact_mut(symbol_bytes.max(1)).enumerate() {
            if let Ok(position) = indices.binary_search(&ShareIndex(index)) {
                stripe.copy_from_slice(inputs[position]);
            } else {
                targets.push(self.field.get_evaluation_point(ShareIndex(index)));
                outputs.push(stripe);
            }
        }
        let matrix = compute_interpolation_matrix(self.field, &indices, targets);
        self.field
            .write_combinations(&mut outputs, &matrix, &inputs);
        payload.truncate(payload_bytes);
        Ok(payload)
    }

    fn get_stripe<'a>(&self, payload: &'a [u8], index: usize) -> Cow<'a, [u8]> {
        if let Some(range) = self.get_stripe_range(payload.len(), index) {
            return Cow::Borrowed(&payload[range]);
        }
        let symbol_bytes = self.get_symbol_size_bytes(payload.len());
        let mut padded = Vec::with_capacity(symbol_bytes);
        padded.extend_from_slice(payload.get(index * symbol_bytes..).unwrap_or_default());
        padded.resize(symbol_bytes, 0);
        Cow::Owned(padded)
    }

    /// Returns the stripes, followed by the symbols of `rows` of the parity matrix.
    fn encode_parity<'a>(&self, payload: &'a [u8], rows: Range<usize>) -> Vec<Cow<'a, [u8]>> {
        let mut symbols: Vec<_> = (0..self.stripe_count)
            .map(|index| self.get_stripe(payload, index))
            .collect();
        let matrix =
            &self.parity_matrix[rows.start * self.stripe_count..rows.end * self.stripe_count];
        let mut parity: Vec<_> = rows.map(|_| vec![0; symbols[0].len()]).collect();
        let inputs: Vec<&[u8]> = symbols.iter().map(AsRef::as_ref).collect();
        let mut outputs: Vec<_> = parity.iter_mut().map(Vec::as_mut_slice).collect();
        self.field.write_combinations(&mut outputs, matrix, &inputs);
        symbols.extend(parity.into_iter().map(Cow::Owned));
        symbols
    }
}
