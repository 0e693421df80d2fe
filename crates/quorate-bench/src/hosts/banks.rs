//! One round at a host of banks.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Instant;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quorate_types::ids::BankId;
use tokio::task::block_in_place;

use super::books::Book;
use super::{Host, faults};
use crate::hourly::{SUBMISSION, spawn_task};
use crate::measurement::Measurement;

/// Submits the inputs of this host's banks at the start of `round`, under its party's faults.
pub(super) async fn run_round(host: &Host<'_>, round: u64) -> anyhow::Result<Measurement> {
    let ids = host.list_job_ids(round);
    let inputs = block_in_place(|| {
        (host
            .banks
            .iter()
            .map(|&bank| write_inputs(host, bank, round, &ids)))
        .collect::<anyhow::Result<Vec<_>>>()
    })?;
    let start_at = host.wait_for_start_time(&ids).await?;
    let submissions = async {
        tokio::time::sleep_until(start_at.into()).await;
        join_all(
            (host.banks.iter().zip(inputs))
                .map(|(&bank, inputs)| submit_inputs(host, bank, inputs)),
        )
        .await
    };
    let (of_banks, injection) =
        tokio::join!(submissions, faults::inject_faults(host, round, start_at));
    let mut measurement = Measurement::default();
    (of_banks.into_iter()).for_each(|of_bank| measurement.merge_round(of_bank));
    injection.map(|()| measurement)
}

/// Returns each of the jobs `ids` with the file of `bank`.
fn write_inputs(
    host: &Host,
    bank: BankId,
    round: u64,
    ids: &[String],
) -> anyhow::Result<Vec<(String, PathBuf)>> {
    let books = (0..ids.len()).map(|index| Book::new(host, bank, round, index));
    let get_path = |book: Book| host.cluster.get_directory().join(book.get_file_name());
    for book in BTreeSet::from_iter(books.clone()) {
        std::fs::write(get_path(book), book.generate_amounts(host).format_input(0))?;
    }
    Ok(ids.iter().cloned().zip(books.map(get_path)).collect())
}

async fn submit_inputs(
    host: &Host<'_>,
    bank: BankId,
    inputs: Vec<(String, PathBuf)>,
) -> Measurement {
    let group_size = if host.options.hourly.manifest {
        inputs.len()
    } else {
        1
    };
    // Each process has a task of its own, so that they are spawned in parallel.
    let start_process = |group: &[(String, PathBuf)]| {
        let (cluster, group) = (host.cluster.clone(), group.to_vec());
        spawn_task(async move {
            let started_at = Instant::now();
            match &group[..] {
                [(id, path)] => cluster.submit_input(bank, id, path).await.map(drop)?,
                _ => cluster.submit_manifest(bank, &group).await.map(drop)?,
            }
            anyhow::Ok(started_at.elapsed())
        })
    };
    let mut outcomes = (stream::iter(inputs.chunks(group_size)).map(start_process))
        .buffer_unordered(host.options.hosts.concurrency.get());
    let mut measurement = Measurement::default();
    while let Some(outcome) = outcomes.next().await {
        match outcome.map_err(Into::into).flatten() {
            Ok(duration) => measurement.add_duration(SUBMISSION, duration),
            Err(error) => measurement.violations.push(error.to_string()),
        }
    }
    measurement
}
