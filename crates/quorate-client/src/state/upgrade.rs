//! The releases of the parties. They answer whatever their release and that of the client, and without a quorum.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_api::names::get_party_name;
use quorate_release::{ActivationRequest, Decision, Release, Report, Request};
use quorate_transport::ReleaseDialer;
use quorate_transport::membership::Membership;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use crate::error::ClientError;
use crate::state::status::GRACE_PERIOD;

/// Which release is active, and which one each party has.
#[derive(Clone, Debug, Serialize)]
pub struct UpgradeStatus {
    /// The release that the parties should run, unless no party that answers knows it.
    pub active_release: Option<Release>,
    /// The release to which the parties can still return, or the active one once that is final.
    pub final_release: Option<Release>,
    /// The release from which they have returned.
    pub failed_release: Option<Release>,
    /// The number of parties that a job needs: 2t+1.
    pub quorum_size: usize,
    /// All parties, in roster order.
    pub parties: Vec<PartyRelease>,
    /// The number that the next activation gets.
    #[serde(skip)]
    pub next_trial_number: u32,
    /// How many further members must make the request that was passed, according to more than t parties.
    #[serde(skip)]
    pub missing_request_count: usize,
}

/// The releases of one party. They are `None` if it has not answered.
#[derive(Clone, Debug, Serialize)]
pub struct PartyRelease {
    /// The name of its bank.
    pub name: String,
    /// The release of its process.
    pub running_release: Option<Release>,
    /// The latest release that its bank has installed, and that has passed its check.
    pub installed_release: Option<Release>,
    /// Whether it serves clients, in contact with a quorum.
    pub is_ready: bool,
    /// Why it has not answered, or why its installed executable has failed its check.
    pub error: Option<String>,
}

impl UpgradeStatus {
    /// Asks the parties of `membership`, and passes `activation` to them. Slow ones are left out once a quorum has answered.
    pub async fn fetch_status(
        membership: &Membership,
        activation: Option<ActivationRequest>,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let roster = &membership.roster;
        let dialer = &ReleaseDialer::new(membership.transport.clone(), roster, None)?;
        let request = &Request {
            report: None,
            activation,
        };
        let (parties, quorum_size) = (
            roster.get_parties(),
            roster.get_parameters().get_quorum_size(),
        );
        let mut exchanges =
            FuturesUnordered::from_iter((parties.iter()).map(|party| async move {
                (party, dialer.exchange_reports(party, request).await)
            }));
        let mut answers: Vec<Result<Report, String>> =
            vec![Err("timeout".to_owned()); parties.len()];
        let started_at = Instant::now();
        let mut deadline = started_at + timeout.min(Duration::from_hours(1));
        while let Ok(Some((party, answer))) = timeout_at(deadline, exchanges.next()).await {
            answers[party.to_index()] = answer;
            if answers.iter().flatten().count() == quorum_size {
                deadline = deadline.min(Instant::now() + started_at.elapsed() + GRACE_PERIOD);
            }
        }
        let reports = || answers.iter().flatten();
        let mut missing_counts =
            Vec::from_iter(reports().map(|report| report.missing_request_count));
        missing_counts.sort_unstable();
        let missing_count = missing_counts
            .iter()
            .rev()
            .nth(roster.get_parameters().threshold);
        let certificates = reports().filter_map(|report| report.certificate.as_ref());
        let mut certificates = Vec::from_iter(certificates);
        certificates.sort_by_key(|certificate| &certificate.decision);
        let certified =
            (certificates.iter().rev()).find(|certificate| certificate.is_valid(roster));
        // Before its first upgrade, a cluster runs the release of its ready parties.
        let decision = (certified.map(|certificate| certificate.decision.clone()))
            .or_else(|| {
                let report = reports().find(|report| report.is_ready)?;
                Some(Decision::new(report.running_release.clone()))
            })
            .or_else(|| reports().find_map(|report| report.decision.clone()));
        let parties = parties.iter().zip(answers).map(|(party, answer)| {
            let report = answer.as_ref().ok();
            PartyRelease {
                name: get_party_name(roster, party),
                running_release: report.map(|report| report.running_release.clone()),
                installed_release: report.map(|report| report.installed_release.clone()),
                is_ready: report.is_some_and(|report| report.is_ready),
                error: answer.map_or_else(Some, |report| report.installation_error),
            }
        });
        let decision = decision.as_ref();
        Ok(Self {
            active_release: decision.map(|decision| decision.get_active_release().clone()),
            final_release: decision.map(|decision| decision.final_release.clone()),
            failed_release: decision.and_then(Decision::get_failed_release).cloned(),
            next_trial_number: decision.map_or(1, Decision::get_next_trial_number),
            missing_request_count: missing_count.copied().unwrap_or(0),
            quorum_size,
            parties: parties.collect(),
        })
    }

    /// Returns the number of ready parties that have installed `release`.
    pub fn count_installations(&self, release: &Release) -> usize {
        (self.parties.iter())
            .filter(|party| party.is_ready && party.installed_release.as_ref() == Some(release))
            .count()
    }

    /// Returns the release after the active one that most ready parties have installed.
    pub fn find_next_release(&self) -> Option<&Release> {
        (self
            .parties
            .iter()
            .filter_map(|party| party.installed_release.as_ref()))
        .filter(|release| Some(*release) > self.active_release.as_ref())
        .max_by_key(|release| (self.count_installations(release), *release))
    }

    /// Returns whether 2t+1 parties are ready with `release`.
    pub fn has_quorum(&self, release: &Release) -> bool {
        let is_counted = |party: &&PartyRelease| {
            party.is_ready && party.running_release.as_ref() == Some(release)
        };
        self.parties.iter().filter(is_counted).count() >= self.quorum_size
    }
}
