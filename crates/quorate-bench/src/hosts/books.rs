//! The banks' amounts. Each host derives its own, and the risk desk all.

use quorate::dataset::Dataset;
use quorate_circuit::report::compute_amount_limit;
use quorate_types::ids::{BankId, Digest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Host;

/// Later jobs of a round repeat the amounts of the first ones.
const DISTINCT_BOOK_COUNT: usize = 30;
/// A bank without a party has amounts in about this many rows, and the same ones in all jobs of a round.
const SMALL_BOOK_ROW_COUNT: usize = 2000;

/// Names the amounts of one bank in one or more jobs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Book {
    bank: BankId,
    round: u64,
    index: usize,
}

impl Book {
    pub(super) fn new(host: &Host, bank: BankId, round: u64, job_index: usize) -> Self {
        let has_party = host.cluster.get_roster().get_bank_party(bank).is_some();
        let index = if has_party {
            job_index % DISTINCT_BOOK_COUNT
        } else {
            0
        };
        Self { bank, round, index }
    }

    pub(super) fn get_file_name(self) -> String {
        format!("{}-{}.csv", self.bank, self.index)
    }

    /// Returns the amounts as the only bank of a dataset.
    pub(super) fn generate_amounts(self, host: &Host) -> Dataset {
        let (roster, row_count) = (host.cluster.get_roster(), host.options.counterparties);
        let key = (
            host.options.seed,
            self.bank.to_index(),
            self.round,
            self.index,
        );
        let seed: u64 =
            ChaCha8Rng::from_seed(Digest::from_value("benchmark book", &key).0).random();
        let stride = match roster.get_bank_party(self.bank) {
            Some(_) => 1,
            // A bank deals with 60% of a dataset's rows on average.
            None => (row_count * 3 / 5 / SMALL_BOOK_ROW_COUNT).max(1),
        };
        let amounts = &Dataset::generate_exposures(1, row_count.div_ceil(stride), seed).amounts[0];
        let max_amount = compute_amount_limit(roster.get_bank_count(), true) - 1;
        Dataset::from_fn(1, row_count, |_, row| {
            match row % stride == seed as usize % stride {
                true => amounts[row / stride].clamp(-max_amount, max_amount),
                false => 0,
            }
        })
    }
}
