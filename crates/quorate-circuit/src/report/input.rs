//! The bank's side: amounts and fresh randomness become input parts.

use rand::seq::SliceRandom;
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::layout::{Layout, ShuffleLayout};
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters};
use crate::{InputPart, ProgramError};

impl ReportParameters {
    /// Returns the parts of every bank's input. The parameters must have passed [`Self::validate`].
    pub fn get_input_layout(&self) -> Vec<InputPart> {
        Layout::new(self).get_parts()
    }

    /// Returns the packed cleartext parts for one net amount per counterparty.
    ///
    /// Part 0 depends only on the amounts. Part 1, if the layout has it, holds a uniform permutation
    /// from `rng`, which only one plan may use.
    pub fn encode_input(
        &self,
        amounts_hundredths: &[i64],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Zeroizing<Vec<u8>>>, ProgramError> {
        self.validate()?;
        if amounts_hundredths.len() != self.counterparty_count {
            return Err(ProgramError::InvalidInput(format!(
                "{} amounts, expected {}",
                amounts_hundredths.len(),
                self.counterparty_count
            )));
        }
        let is_too_large =
            |amount: &i64| amount.unsigned_abs() >= AMOUNT_LIMIT_HUNDREDTHS.unsigned_abs();
        if let Some(index) = amounts_hundredths.iter().position(is_too_large) {
            return Err(ProgramError::InvalidInput(format!(
                "the amount at index {index} is not below {AMOUNT_LIMIT_HUNDREDTHS} hundredths in \
                 absolute value"
            )));
        }
        let layout = Layout::new(self);
        let mut parts = vec![encode_amounts(&layout, amounts_hundredths)];
        parts.extend(layout.shuffle.map(|shuffle| encode_shuffle(&shuffle, rng)));
        Ok(parts)
    }
}

fn encode_amounts(layout: &Layout, amounts: &[i64]) -> Zeroizing<Vec<u8>> {
    let stride_bytes = layout.plane_stride_bits / 8;
    let mut part = Zeroizing::new(vec![0; layout.amount_bit_count * stride_bytes]);
    for (byte_index, chunk) in amounts.chunks(8).enumerate() {
        let mut encoded = [0; 8];
        for (encoded, &amount) in encoded.iter_mut().zip(chunk) {
            // A floored layout has the offset zero, so negative amounts saturate.
            *encoded = layout.amount_offset.saturating_add_signed(amount);
        }
        for bit in 0..layout.amount_bit_count {
            let append_bit = |byte: u8, value: &u64| byte << 1 | (value >> bit) as u8 & 1;
            part[bit * stride_bytes + byte_index] = encoded.iter().rev().fold(0, append_bit);
        }
    }
    part
}

fn encode_shuffle(layout: &ShuffleLayout, rng: &mut impl CryptoRng) -> Zeroizing<Vec<u8>> {
    let mut part = Zeroizing::new(vec![0; layout.bit_count / 8]);
    let mut set_bit = |index: usize| part[index / 8] |= 1 << (index % 8);
    let network = &layout.network;
    let mut destinations = Zeroizing::new(Vec::from_iter(0..network.get_row_count() as u32));
    destinations.shuffle(rng);
    network.route_permutation(&destinations, &mut |stage, block, from, to| {
        let size = network.get_block_size(stage);
        set_bit(layout.matrix_offsets[stage] + (block * size + from) * size + to);
    });
    if let Some(sample) = &layout.sample {
        for (radix, offset) in sample.radices.into_iter().zip(sample.offsets) {
            for draw in 0..sample.plan.sample_size {
                set_bit(offset + draw * radix + rng.random_range(0..radix));
            }
        }
    }
    part
}
