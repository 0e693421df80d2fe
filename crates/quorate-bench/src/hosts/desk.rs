//! One round at the risk desk.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::ensure;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate::dataset::Dataset;
use tokio::task::block_in_place;

use super::books::Book;
use super::{Host, LAST_JOB_ID};
use crate::hourly::WAIT;
use crate::jobs::CALL_TIMEOUT;
use crate::measurement::Measurement;
use crate::scenarios::BURST_JOB_COUNT;
use crate::workload::TOP_COUNT;

/// Creates the jobs of `round`, checks and times their results, and prints their trace.
pub(super) async fn run_round(host: &Host<'_>, round: u64) -> anyhow::Result<Measurement> {
    let (cluster, ids) = (&host.cluster, host.list_job_ids(round));
    let expected_rows = block_in_place(|| compute_top_rows(host, round, ids.len()));
    let list_path = write_list(host, host.options.counterparties)?;
    if round == 0 {
        cluster.wait_for_quorum(CALL_TIMEOUT).await?;
    }
    (stream::iter(&ids).map(|id| cluster.create_job(id, &list_path, None, TOP_COUNT.into(), None)))
        .buffer_unordered(BURST_JOB_COUNT)
        .try_collect::<()>()
        .await?;
    let start_at = host.wait_for_start_time(&ids).await?;
    let outcomes = join_all(ids.iter().map(|id| cluster.wait_for_report(id, None))).await;

    let mut measurement = Measurement::default();
    for ((id, outcome), expected) in ids.iter().zip(outcomes).zip(expected_rows) {
        let check_report = || {
            let (report, finished_at) = outcome?;
            measurement.add_duration(WAIT, finished_at - start_at);
            measurement
                .job_seconds
                .push((finished_at - start_at).as_secs_f64());
            let rows =
                (report.rows.into_iter()).map(|row| (row.counterparty_id, row.total_exposure));
            let is_right = rows.eq(expected.into_iter().map(|(id, total)| (id, Some(total))));
            measurement.wrong_count += usize::from(!is_right);
            ensure!(is_right, "the report differs from the cleartext result");
            anyhow::Ok(())
        };
        if let Err(error) = check_report() {
            measurement.violations.push(format!("{id}: {error:#}"));
        }
    }
    let trace = cluster.read_trace(ids.iter().map(String::as_str)).await?;
    let mut waits = measurement.job_seconds.clone();
    waits.sort_by(f64::total_cmp);
    let get_wait = |index: usize| waits.get(index).copied().unwrap_or(f64::NAN);
    eprintln!(
        "round {}: the longest wait was {:.2} s, the median {:.2} s and the shortest {:.2} s\n{trace}",
        round + 1,
        get_wait(waits.len().saturating_sub(1)),
        get_wait(waits.len() / 2),
        get_wait(0),
    );
    Ok(measurement)
}

/// Tells the other hosts that they can stop their parties.
pub(super) async fn create_last_job(host: &Host<'_>) -> anyhow::Result<()> {
    (host
        .cluster
        .create_job(LAST_JOB_ID, &write_list(host, 1)?, None, 1.into(), None))
    .await
}

fn write_list(host: &Host, row_count: usize) -> anyhow::Result<PathBuf> {
    let path = host.cluster.get_directory().join("counterparties.csv");
    std::fs::write(
        &path,
        Dataset::from_fn(1, row_count, |_, _| 0).format_counterparties(),
    )?;
    Ok(path)
}

/// Returns the expected rows of each job. Books that several jobs share are generated once.
fn compute_top_rows(host: &Host, round: u64, job_count: usize) -> Vec<Vec<(String, i128)>> {
    let roster = host.cluster.get_roster();
    let (large_banks, small_banks): (Vec<_>, Vec<_>) =
        (roster.get_banks().iter()).partition(|&bank| roster.get_bank_party(bank).is_some());
    let add_book = |mut totals: Vec<i64>, book: Book| {
        let amounts = &book.generate_amounts(host).amounts[0];
        (totals.iter_mut().zip(amounts)).for_each(|(total, amount)| *total += amount);
        totals
    };
    let small_totals = (small_banks
        .iter()
        .map(|&bank| Book::new(host, bank, round, 0)))
    .fold(vec![0; host.options.counterparties], add_book);
    let mut rows_by_books = BTreeMap::new();
    Vec::from_iter((0..job_count).map(|index| {
        let books = Vec::from_iter(
            large_banks
                .iter()
                .map(|&bank| Book::new(host, bank, round, index)),
        );
        let compute_rows = |books: &Vec<Book>| {
            let amounts = vec![books.iter().copied().fold(small_totals.clone(), add_book)];
            Dataset { amounts }.compute_top_rows(&[0], TOP_COUNT)
        };
        rows_by_books
            .entry(books)
            .or_insert_with_key(compute_rows)
            .clone()
    }))
}
