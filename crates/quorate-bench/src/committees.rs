//! Measures whether the committees of `handoff-storm` keep their healthy members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::request::JobState;
use quorate_client::JobStatus;

use crate::jobs::CALL_TIMEOUT;
use crate::measurement::Measurement;
use crate::testbed::Testbed;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The banks that each job's status has named as committee members while the job ran.
#[derive(Default)]
struct CommitteeHistory(BTreeMap<JobId, BTreeSet<String>>);

impl CommitteeHistory {
    fn record_members(&mut self, job: JobId, members: Vec<String>) {
        self.0.entry(job).or_default().extend(members);
    }

    /// Counts the earlier members of `job` that are healthy and not among `final_members`.
    fn count_dropped_members(
        &self,
        job: &JobId,
        final_members: &[String],
        healthy_banks: &[String],
    ) -> usize {
        (self.0.get(job).into_iter().flatten())
            .filter(|bank| healthy_banks.contains(bank) && !final_members.contains(bank))
            .count()
    }
}

/// Polls the committees during `round`, and adds the dropped members to its measurement. A party
/// is healthy if its process still runs after the round.
pub async fn measure_committees(
    testbed: &Testbed,
    round: impl Future<Output = anyhow::Result<Measurement>>,
) -> anyhow::Result<Measurement> {
    let mut history = CommitteeHistory::default();
    let mut measurement = tokio::select! {
        measurement = round => measurement?,
        Err(error) = poll_committees(testbed, &mut history) => return Err(error),
    };
    let mut healthy_banks = Vec::new();
    for party in testbed.cluster.get_parties().iter() {
        if testbed.cluster.find_process_id(party)?.is_some() {
            healthy_banks.push(party.to_string());
        }
    }
    let statuses = list_jobs(testbed).await?;
    let dropped_count: usize = (statuses.iter())
        .map(|status| history.count_dropped_members(&status.id, &status.committee, &healthy_banks))
        .sum();
    measurement.add_to_maximum("dropped_member_count", [dropped_count as f64]);
    Ok(measurement)
}

/// Returns only if a request fails.
async fn poll_committees(testbed: &Testbed, history: &mut CommitteeHistory) -> anyhow::Result<()> {
    loop {
        for status in list_jobs(testbed).await? {
            if status.state == JobState::Running {
                history.record_members(status.id, status.committee);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn list_jobs(testbed: &Testbed) -> anyhow::Result<Vec<JobStatus>> {
    let deadline = testbed.desk.compute_deadline(CALL_TIMEOUT);
    Ok(testbed.desk.list_jobs(deadline).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_names(names: &str) -> Vec<String> {
        names.split(' ').map(str::to_owned).collect()
    }

    #[test]
    fn only_a_healthy_earlier_member_counts_as_dropped() {
        let job: JobId = "job".parse().unwrap();
        let mut history = CommitteeHistory::default();
        history.record_members(job.clone(), to_names("kept killed"));
        history.record_members(job.clone(), to_names("kept dropped"));
        let healthy_banks = to_names("kept dropped added standby");
        let count_dropped =
            |members| history.count_dropped_members(&job, &to_names(members), &healthy_banks);
        assert_eq!(count_dropped("kept added"), 1);
        assert_eq!(count_dropped("kept dropped"), 0);
    }
}
