//! The bank's side: amounts and fresh randomness become input parts.

use rand::seq::SliceRandom;
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::layout::{Layout, SampleLayout, ShuffleLayout};
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters, TopKAlgorithm};
use super::radix;
use crate::{InputPart, ProgramError};

impl ReportParameters {
    /// Returns the parts of every bank's input. The parameters must have passed [`Self::validate_limits`].
    pub fn get_input_layout(&self) -> Vec<InputPart> {
        match self.algorithm {
            TopKAlgorithm::Shuffle => Layout::new(self).get_parts(),
            TopKAlgorithm::RadixSelect => radix::get_input_layout(self),
        }
    }

    /// Returns the packed cleartext parts for one net amount per counterparty.
    ///
    /// Part 0 depends only on the amounts. The others, if the layout has them, hold a uniform
    /// permutation and sample from `rng`, which only one plan may use.
    pub fn encode_input(
        &self,
        amounts_hundredths: &[i64],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Zeroizing<Vec<u8>>>, ProgramError> {
        self.validate_limits()?;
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
        if self.algorithm == TopKAlgorithm::RadixSelect {
            return Ok(vec![radix::encode_amounts(self, amounts_hundredths)]);
        }
        let layout = Layout::new(self);
        let mut parts = vec![encode_amounts(&layout, amounts_hundredths)];
        if let Some(shuffle) = &layout.shuffle {
            parts.push(encode_shuffle(shuffle, rng));
            parts.extend((shuffle.sample.as_ref()).map(|sample| encode_sample(sample, rng)));
        }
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
    let network = &layout.network;
    let mut destinations = Zeroizing::new(Vec::from_iter(0..network.get_row_count() as u32));
    destinations.shuffle(rng);
    network.route_permutation(&destinations, &mut |stage, block, from, to| {
        let size = network.get_block_size(stage);
        set_bit(
            &mut part,
            layout.matrix_offsets[stage] + (block * size + from) * size + to,
        );
    });
    part
}

fn encode_sample(layout: &SampleLayout, rng: &mut impl CryptoRng) -> Zeroizing<Vec<u8>> {
    let mut part = Zeroizing::new(vec![0; layout.bit_count / 8]);
    for (radix, offset) in layout.radices.into_iter().zip(layout.offsets) {
        for draw in 0..layout.plan.sample_size {
            set_bit(
                &mut part,
                offset + draw * radix + rng.random_range(0..radix),
            );
        }
    }
    part
}

fn set_bit(part: &mut [u8], index: usize) {
    part[index / 8] |= 1 << (index % 8);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use quorate_math::Field;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::report::layout::{SAMPLE_PART, SHUFFLE_PART};
    use crate::report::permuters::Permuters;
    use crate::report::shuffle::Shuffle;
    use crate::report::tuning::FilterPlan;
    use crate::stage::{InputId, NodeId};
    use crate::testing::evaluate_value;
    use crate::{Builder, InputKind};

    /// Evaluates `build` on fresh parts of banks 0 and 1, of which only `honest_bank` changes, and
    /// asserts that the outcomes are `outcome_count` different ones with equal frequencies.
    fn assert_uniform(
        part: usize,
        encode_part: impl Fn(&mut ChaCha8Rng) -> Zeroizing<Vec<u8>>,
        outcome_count: usize,
        build: impl Fn(&mut Builder) -> NodeId,
    ) {
        for honest_bank in 0..2 {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            let mut parts = [(); 2].map(|()| encode_part(&mut rng));
            let mut counts = BTreeMap::new();
            for _ in 0..100 * outcome_count {
                parts[honest_bank] = encode_part(&mut rng);
                let inputs =
                    [0, 1].map(|bank| (InputId { bank, part }, InputKind::Bits, &parts[bank][..]));
                let mut builder = Builder::new(Field::Binary);
                let value = build(&mut builder);
                *counts
                    .entry(evaluate_value(builder, value, &inputs).0)
                    .or_insert(0) += 1;
            }
            assert_eq!(counts.len(), outcome_count);
            // The bounds are four standard deviations from the mean.
            assert!(
                counts.values().all(|count| (60..140).contains(count)),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn one_honest_bank_makes_the_shuffle_uniform() {
        let parameters = ReportParameters {
            shuffle_stage_count: Some(3),
            ..ReportParameters::new(4, 1)
        };
        let layout = Layout::new(&parameters).shuffle.unwrap();
        let permuters = Permuters {
            subset: None,
            banks: vec![0, 1],
        };
        let shuffle = Shuffle::new(&layout, &permuters);
        assert_uniform(
            SHUFFLE_PART,
            |rng| encode_shuffle(&layout, rng),
            24,
            |builder| {
                let keys = builder.create_literal(vec![2, 3, 4, 5].into());
                shuffle.apply_layers(builder, keys, 0..shuffle.get_layer_count())
            },
        );
    }

    #[test]
    fn one_honest_bank_makes_each_draw_uniform() {
        let plan = FilterPlan {
            sample_size: 1,
            pivot_rank: 1,
        };
        let sample = SampleLayout {
            plan,
            radices: [3, 3, 2],
            offsets: [128, 256, 384],
            bit_count: 512,
        };
        // One of the 18 indices is past the last row.
        assert_uniform(
            SAMPLE_PART,
            |rng| encode_sample(&sample, rng),
            18,
            |builder| {
                let keys = builder.create_literal((1..=17).collect());
                let selectors = sample.compute_selectors(builder, &[0, 1]);
                sample.draw_keys(builder, &[keys], selectors)
            },
        );
    }

    struct ScriptedWords(std::vec::IntoIter<u32>);

    impl rand::RngCore for ScriptedWords {
        fn next_u32(&mut self) -> u32 {
            self.0.next().unwrap()
        }

        fn next_u64(&mut self) -> u64 {
            rand::rand_core::impls::next_u64_via_u32(self)
        }

        fn fill_bytes(&mut self, output: &mut [u8]) {
            rand::rand_core::impls::fill_bytes_via_next(self, output);
        }
    }

    /// As a binary fraction the words exceed 1/3, which only the third one shows. Without its
    /// feature `unbiased`, `rand` stops after two words and returns 0.
    #[test]
    fn a_range_is_sampled_without_bias() {
        let mut words = ScriptedWords(vec![0x5555_5555, 0x5555_5555, u32::MAX].into_iter());
        assert_eq!(rand::Rng::random_range(&mut words, 0..3u32), 1);
    }
}
