//! Generated inputs for the concentration report, and their result computed in cleartext.

use std::fmt::Write;
use std::io;
use std::path::{Path, PathBuf};

use quorate_circuit::report::compute_amount_limit;
use quorate_files::{Report, format_amount};
use quorate_types::ids::BankId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The smallest counterparty size: 10,000.00.
const MIN_SIZE_HUNDREDTHS: f64 = 1e6;
/// Sizes follow a Pareto distribution with this shape, whose variance is infinite.
const PARETO_SHAPE: f64 = 1.1;
const NEGATIVE_PROBABILITY: f64 = 0.15;

/// The net exposures of all banks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dataset {
    /// In hundredths, by bank index and then by counterparty index.
    pub amounts: Vec<Vec<i64>>,
}

/// The paths that [`Dataset::write_files`] created.
#[derive(Clone, Debug)]
pub struct DatasetFiles {
    /// The counterparty list.
    pub counterparties: PathBuf,
    /// The input of each bank.
    pub inputs: Vec<PathBuf>,
}

/// Which rows a report has. A number is a `top_count` without a minimum of holders.
#[derive(Clone, Copy, Debug)]
pub struct RowSelection {
    /// The most rows.
    pub top_count: usize,
    /// The fewest banks with a nonzero amount in a row.
    pub min_holder_count: usize,
}

impl From<usize> for RowSelection {
    fn from(top_count: usize) -> Self {
        Self {
            top_count,
            min_holder_count: 0,
        }
    }
}

/// A report differs from the cleartext result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the report differs from the cleartext result: {0}")]
pub struct WrongReport(String);

impl Dataset {
    /// Generates heavy-tailed exposures. Each bank deals with 30% to 90% of the counterparties.
    pub fn generate_exposures(bank_count: usize, counterparty_count: usize, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let sizes: Vec<f64> = (0..counterparty_count)
            .map(|_| MIN_SIZE_HUNDREDTHS * (1.0 - random.random::<f64>()).powf(-1.0 / PARETO_SHAPE))
            .collect();
        let densities: Vec<f64> = (0..bank_count)
            .map(|_| random.random_range(0.3..0.9))
            .collect();
        let amount_limit = compute_amount_limit(bank_count, true);
        Self::from_fn(
            bank_count,
            counterparty_count,
            |bank_index, counterparty_index| {
                if !random.random_bool(densities[bank_index]) {
                    return 0;
                }
                let magnitude = sizes[counterparty_index] * random.random_range(-2.0f64..2.0).exp();
                let sign = if random.random_bool(NEGATIVE_PROBABILITY) {
                    -1
                } else {
                    1
                };
                sign * (magnitude as i64).min(amount_limit - 1)
            },
        )
    }

    /// Takes each amount from `get_amount(bank_index, counterparty_index)`.
    pub fn from_fn(
        bank_count: usize,
        counterparty_count: usize,
        mut get_amount: impl FnMut(usize, usize) -> i64,
    ) -> Self {
        let amounts = (0..bank_count)
            .map(|bank_index| {
                (0..counterparty_count)
                    .map(|index| get_amount(bank_index, index))
                    .collect()
            })
            .collect();
        Self { amounts }
    }

    /// Returns the number of counterparties.
    pub fn get_counterparty_count(&self) -> usize {
        self.amounts.first().map_or(0, Vec::len)
    }

    /// Returns the counterparty list as CSV.
    pub fn format_counterparties(&self) -> String {
        (0..self.get_counterparty_count()).fold(
            "counterparty_id,name\n".to_owned(),
            |mut text, index| {
                let _ = writeln!(
                    text,
                    "{},Counterparty {}",
                    format_counterparty_id(index),
                    index + 1
                );
                text
            },
        )
    }

    /// Returns the input of one bank as CSV, without its zero amounts.
    pub fn format_input(&self, bank_index: usize) -> String {
        let rows = self.amounts[bank_index]
            .iter()
            .enumerate()
            .filter(|(_, amount)| **amount != 0);
        rows.fold(
            "counterparty_id,exposure\n".to_owned(),
            |mut text, (index, &amount)| {
                let _ = writeln!(
                    text,
                    "{},{}",
                    format_counterparty_id(index),
                    format_amount(amount.into())
                );
                text
            },
        )
    }

    /// Writes the list and all inputs to `output_directory`, which is created if necessary.
    pub fn write_files(&self, output_directory: &Path) -> io::Result<DatasetFiles> {
        std::fs::create_dir_all(output_directory)?;
        let write_file = |name: String, text: String| {
            let path = output_directory.join(name);
            std::fs::write(&path, text).map(|()| path)
        };
        Ok(DatasetFiles {
            counterparties: write_file(
                "counterparties.csv".to_owned(),
                self.format_counterparties(),
            )?,
            inputs: (0..self.amounts.len())
                .map(|index| {
                    write_file(
                        format!("{}.csv", BankId::from_index(index)),
                        self.format_input(index),
                    )
                })
                .collect::<Result<_, _>>()?,
        })
    }

    /// Returns the ID and the total in hundredths of the selected largest combined exposures of
    /// the banks with `bank_indices`, by descending total and then in list order.
    pub fn compute_top_rows(
        &self,
        bank_indices: &[usize],
        selection: impl Into<RowSelection>,
    ) -> Vec<(String, i128)> {
        let selection = selection.into();
        let count_holders = |index: usize| {
            (bank_indices
                .iter()
                .filter(|&&bank| self.amounts[bank][index] != 0))
            .count()
        };
        let mut totals: Vec<(usize, i128)> = (0..self.get_counterparty_count())
            .filter(|&index| count_holders(index) >= selection.min_holder_count)
            .map(|index| {
                (
                    index,
                    bank_indices
                        .iter()
                        .map(|&bank| i128::from(self.amounts[bank][index]))
                        .sum(),
                )
            })
            .collect();
        totals.sort_by_key(|&(index, total)| (-total, index));
        totals
            .into_iter()
            .take(selection.top_count)
            .map(|(index, total)| (format_counterparty_id(index), total))
            .collect()
    }

    /// Checks that `report` includes exactly the banks with `bank_indices`, in ascending order, and
    /// has the rows of [`Self::compute_top_rows`].
    pub fn verify_report(
        &self,
        report: &Report,
        bank_indices: &[usize],
        selection: impl Into<RowSelection>,
    ) -> Result<(), WrongReport> {
        let expected_banks: Vec<String> = bank_indices
            .iter()
            .map(|&index| BankId::from_index(index).to_string())
            .collect();
        if report.included_banks != expected_banks {
            return Err(WrongReport(format!(
                "it includes {:?}; expected {expected_banks:?}",
                report.included_banks
            )));
        }
        let expected_rows = self.compute_top_rows(bank_indices, selection);
        if report.rows.len() != expected_rows.len() {
            return Err(WrongReport(format!(
                "it has {} rows; expected {}",
                report.rows.len(),
                expected_rows.len()
            )));
        }
        for (rank, (row, (id, total))) in (1..).zip(report.rows.iter().zip(expected_rows)) {
            if (row.rank, &row.counterparty_id, row.total_exposure) != (rank, &id, Some(total)) {
                return Err(WrongReport(format!(
                    "rank {rank} is {row:?}; expected {id} with {total} hundredths"
                )));
            }
        }
        Ok(())
    }
}

/// Returns the ID of the counterparty at `index` in a generated list.
pub fn format_counterparty_id(index: usize) -> String {
    format!("CP{:07}", index + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reference_sums_the_chosen_banks_and_breaks_ties_in_list_order() {
        let dataset = Dataset {
            amounts: vec![vec![1, 5, -2, 3], vec![900, 0, 0, 0], vec![0, -1, 0, 1]],
        };
        let expected = [("CP0000002", 4), ("CP0000004", 4), ("CP0000001", 1)]
            .map(|(id, total)| (id.to_owned(), total));
        assert_eq!(dataset.compute_top_rows(&[0, 2], 3), expected);
        assert_eq!(
            dataset.format_input(2),
            "counterparty_id,exposure\nCP0000002,-0.01\nCP0000004,0.01\n"
        );
    }

    #[test]
    fn generated_totals_are_reproducible_and_heavy_tailed() {
        let dataset = Dataset::generate_exposures(3, 10_000, 1);
        assert_eq!(dataset, Dataset::generate_exposures(3, 10_000, 1));
        let rows = dataset.compute_top_rows(&[0, 1, 2], 10_000);
        assert!(rows[0].1 > 500 * rows[5000].1 && rows[5000].1 > 0 && rows[9999].1 < 0);
    }
}
