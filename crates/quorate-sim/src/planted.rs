//! Recognizable amounts, and a search for them in the encodings that the product uses.

use aho_corasick::AhoCorasick;
use quorate_circuit::report::AMOUNT_LIMIT_HUNDREDTHS;
use quorate_files::format_amount;
use quorate_types::ids::encode_value;

/// An amount in hundredths. If every bank submits it, its multiples are the partial sums.
pub const PLANTED_AMOUNT: i64 = 731_942_658_103_577;
/// A bit plane of the first 128 amounts.
pub const PLANTED_BITS: [u8; 16] = *b"quorate-planted!";

/// The offset that makes an amount non-negative in the binary field.
const BINARY_OFFSET: i64 = 1 << 50;
/// The offset of a selected total in the result of a radix select.
const SELECTED_BIAS: i64 = 1 << 59;

/// Returns [`PLANTED_AMOUNT`] for each counterparty, except zero where [`PLANTED_BITS`] has a zero.
///
/// If all banks submit these amounts, each bit plane of the sum is constant, [`PLANTED_BITS`] or its
/// complement, and each byte plane has long runs of one value, also after a shuffle.
pub fn generate_planted_amounts(counterparty_count: usize) -> Vec<i64> {
    let bits = iter_planted_bits().chain(std::iter::repeat(1));
    bits.take(counterparty_count)
        .map(|bit| i64::from(bit) * PLANTED_AMOUNT)
        .collect()
}

/// Finds planted amounts and their sums in arbitrary bytes.
#[derive(Clone, Debug)]
pub struct CleartextSearcher(AhoCorasick);

impl CleartextSearcher {
    /// Builds the patterns for the sums of up to `bank_count` inputs.
    pub fn new(bank_count: usize) -> Self {
        let bank_count = bank_count as i64;
        let mut patterns = list_plane_patterns();
        for count in 1..=bank_count {
            patterns.extend(list_sum_patterns(count));
        }
        // The total in a key, which follows a row index of any width.
        let offset_total = (bank_count * (PLANTED_AMOUNT + BINARY_OFFSET)) as u64;
        patterns.extend((0..8).map(|shift| (offset_total >> shift).to_le_bytes()[..6].to_vec()));
        Self(AhoCorasick::new(patterns).expect("the patterns are within the size limits"))
    }

    /// Returns the offset of the first match in `data`.
    pub fn find_cleartext(&self, data: &[u8]) -> Option<usize> {
        self.0.find(data).map(|found| found.start())
    }
}

fn iter_planted_bits() -> impl Iterator<Item = u8> {
    (0..8 * PLANTED_BITS.len()).map(|index| PLANTED_BITS[index / 8] >> (index % 8) & 1)
}

/// Returns the bit plane, packed and with one element of either field per bit, and the byte planes.
fn list_plane_patterns() -> Vec<Vec<u8>> {
    let mut patterns = Vec::new();
    for complement in [0, u8::MAX] {
        let iter_bits = || iter_planted_bits().map(|bit| bit ^ complement & 1);
        patterns.extend([
            PLANTED_BITS.map(|byte| byte ^ complement).to_vec(),
            iter_bits().collect(),
            (iter_bits().flat_map(|bit| u64::from(bit).to_le_bytes())).collect(),
        ]);
    }
    // Text, padding and revealed comparisons have runs of the other values.
    patterns.extend((0x80..u8::MAX).map(|byte| vec![byte; 12]));
    patterns
}

/// Returns the text and binary forms of the sum of `count` planted amounts.
fn list_sum_patterns(count: i64) -> Vec<Vec<u8>> {
    let sum = count * PLANTED_AMOUNT;
    let mut patterns = vec![
        format_amount(sum.into()).into_bytes(),
        (sum as f64 / 100.0).to_le_bytes().to_vec(),
    ];
    let integer_offset = count * (AMOUNT_LIMIT_HUNDREDTHS - 1);
    for value in
        [0, count * BINARY_OFFSET, integer_offset, SELECTED_BIAS].map(|offset| sum + offset)
    {
        let bytes = value.to_le_bytes();
        patterns.extend([
            value.to_string().into_bytes(),
            format!("{value:x}").into_bytes(),
            format!("{:x}", value.swap_bytes()).into_bytes(),
            format!("{bytes:?}").trim_matches(['[', ']']).into(),
            bytes.to_vec(),
            value.to_be_bytes().to_vec(),
            encode_value(&value),
            encode_value(&value.unsigned_abs()),
        ]);
    }
    patterns
}
