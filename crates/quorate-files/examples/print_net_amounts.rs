//! Prints the net amounts of an exposure file: `print_net_amounts COUNTERPARTIES EXPOSURES`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use quorate_files::{CounterpartyList, Exposures, FileError, format_amount};

fn main() -> ExitCode {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [list_path, exposures_path] = &paths[..] else {
        eprintln!("usage: print_net_amounts COUNTERPARTIES EXPOSURES");
        return ExitCode::from(2);
    };
    match print_amounts(list_path, exposures_path) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error}");
            ExitCode::from(2)
        }
    }
}

fn print_amounts(list_path: &Path, exposures_path: &Path) -> Result<(), FileError> {
    let list = CounterpartyList::read_file(list_path)?;
    let started_at = Instant::now();
    let exposures = Exposures::read_file(exposures_path)?;
    let amounts = exposures.compute_net_amounts(&list)?;
    eprintln!(
        "read {} rows in {:.1?}",
        exposures.get_row_count(),
        started_at.elapsed()
    );
    for (counterparty, amount) in list.get_counterparties().iter().zip(amounts) {
        println!(
            "{}\t{}\t{}",
            counterparty.id,
            counterparty.name,
            format_amount(amount.into())
        );
    }
    Ok(())
}
