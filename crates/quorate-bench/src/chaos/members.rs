//! While the faults last, one bank after another joins, submits, rotates its key and leaves.
//! With `--change-parties` it also starts a party, and one of the first parties changes its key with each such start.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorate::cluster::MemberChanges;
use quorate_client::NetworkClient;
use quorate_sim::history::{Epoch, EventKind};
use quorate_sim::members::change_roster;
use quorate_types::ids::BankId;
use quorate_types::roster::Roster;
use rand::Rng;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Run;
use super::load::{CALL_TIMEOUT, CreatedJob, draw_duration};
use super::submissions::Submitter;
use crate::members::{build_client_addition, build_removal};

/// The longest time between two changes.
const MAX_CHANGE_INTERVAL: Duration = Duration::from_secs(16);
/// Above the streams of the jobs and of the series.
const RANDOM_STREAM: u64 = 1 << 50;

/// The state of the changes.
#[derive(Default)]
pub struct MembershipState {
    /// Cancelled before the first fault. The jobs without faults all have the first roster.
    pub start: CancellationToken,
    /// Cancelled after the last fault.
    pub stop: CancellationToken,
    added_bank: Mutex<Option<(BankId, NetworkClient)>>,
}

/// Lets the added bank, if there is one, submit to the new `job`.
pub fn submit_as_added_bank(run: &Arc<Run>, job: &CreatedJob, seed: u64) {
    if let Some((bank, client)) = run.members.added_bank.lock().clone()
        && job.job.counterparties.is_some()
    {
        let submitter = Submitter::new(run.clone(), job.clone(), bank, seed);
        run.tasks.spawn(submitter.submit_as_added_bank(client));
    }
}

/// Changes the members between the two events of [`MembershipState`], and ends with the first banks.
pub async fn change_members(run: Arc<Run>) {
    let random = &mut run.create_random(RANDOM_STREAM);
    let members = &run.members;
    members
        .stop
        .run_until_cancelled(members.start.cancelled())
        .await;
    while !members.stop.is_cancelled() {
        if let Err(error) = add_and_remove_bank(&run, random).await {
            return run
                .recorder
                .report_anomaly(format!("changing the members: {error:#}"));
        }
    }
}

async fn add_and_remove_bank(run: &Run, random: &mut impl Rng) -> anyhow::Result<()> {
    let (members, desk, operators) = (
        &run.members,
        &run.testbed.desk,
        run.testbed.list_operators()?,
    );
    let bank = BankId::from_index(desk.get_chain().get_bank_count());
    let (addition, config_path) = run.testbed.create_bank_files(bank)?;
    let record_change = |roster: Roster| {
        let banks = roster.get_banks().iter().collect();
        run.recorder
            .record_event(EventKind::RosterChanged { banks });
    };
    let change_parties = async |changes: MemberChanges| {
        let roster = run.testbed.change_members(&changes, CALL_TIMEOUT).await?;
        // No client sees the retirement, so the previous epoch counts as live until the next change.
        let epochs = (roster.iter_epochs().take(2)).map(|epoch| Epoch::from_roster(&epoch));
        (run.recorder).record_event(EventKind::LiveEpochsChanged(epochs.collect()));
        eprintln!(
            "roster version {} has {} parties",
            roster.get_version(),
            roster.get_parties().len()
        );
        anyhow::Ok(roster)
    };
    let rekeyed_bank = BankId::from_index(random.random_range(0..operators.len()));
    // The changes of a short run must still meet its faults.
    let max_interval = match run.options.chaos.change_parties {
        true => MAX_CHANGE_INTERVAL.min(run.options.chaos.duration / 4),
        false => MAX_CHANGE_INTERVAL,
    };
    let mut wait_for_interval = || {
        members
            .stop
            .run_until_cancelled(sleep(draw_duration(max_interval, random)))
    };
    let rival = build_client_addition(&format!("client-{}", bank.0));
    let clients = (desk, &operators[..]);

    record_change(
        change_roster(
            clients,
            &addition,
            Some(&rival),
            desk.compute_deadline(CALL_TIMEOUT),
        )
        .await?,
    );
    *members.added_bank.lock() = Some((bank, NetworkClient::connect_from_file(&config_path)?));
    wait_for_interval().await;
    record_change(NetworkClient::rotate_key(&config_path, CALL_TIMEOUT).await?);
    *members.added_bank.lock() = Some((bank, NetworkClient::connect_from_file(&config_path)?));
    wait_for_interval().await;
    let (names, changes_parties) = (vec![bank.to_string()], run.options.chaos.change_parties);
    if changes_parties {
        change_parties(MemberChanges {
            add_party: names.clone(),
            rekey: vec![rekeyed_bank.to_string()],
            ..MemberChanges::default()
        })
        .await?;
        wait_for_interval().await;
    }
    run.recorder
        .record_event(EventKind::RemovalStarted { bank });
    record_change(if changes_parties {
        change_parties(MemberChanges {
            remove: names,
            threshold: Some(run.testbed.cluster.get_roster().get_parameters().threshold),
            ..MemberChanges::default()
        })
        .await?
    } else {
        let removal = build_removal(&bank.to_string());
        change_roster(clients, &removal, None, desk.compute_deadline(CALL_TIMEOUT)).await?
    });
    *members.added_bank.lock() = None;
    wait_for_interval().await;
    Ok(())
}
