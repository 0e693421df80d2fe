//! Four coordinators that exchange their reports at once, under a fake clock.

use std::sync::Arc;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_release::{
    ActivationRequest, Certificate, Coordinator, Decision, FormatVersions, PartyCondition, Release,
    Report, Trial,
};
use quorate_types::identity::Identity;
use quorate_types::ids::{MemberId, PartyId};
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::time::Timestamp;
use serde_json::json;

const FIRST: Release = Release::new(1, 0, 0);
const NEXT: Release = Release::new(2, 0, 0);
const TICK_INTERVAL: Duration = Duration::from_millis(500);

struct Cluster {
    roster: Roster,
    identities: Vec<Arc<Identity>>,
    parties: Vec<Coordinator>,
    installed: Vec<Vec<Release>>,
    condition: PartyCondition,
    now: Timestamp,
    exchange_count: usize,
    stopped_index: Option<usize>,
}

impl Cluster {
    fn new() -> Self {
        let parameters = SharingParameters::new(4, 1).expect("the parameters are valid");
        let (roster, identities) = Roster::generate_local(parameters, &mut rand::rng());
        let mut cluster = Self {
            roster,
            identities: identities.into_iter().map(Into::into).collect(),
            parties: Vec::new(),
            installed: vec![vec![FIRST]; 4],
            condition: PartyCondition {
                is_ready: true,
                is_complete: true,
                ..PartyCondition::default()
            },
            now: Timestamp::default() + Duration::from_hours(1),
            exchange_count: 0,
            stopped_index: None,
        };
        cluster.parties = (0..4)
            .map(|index| cluster.start_party(index, FIRST))
            .collect();
        cluster.run_for_seconds(5);
        cluster
    }

    /// The storage format is the major version.
    fn start_party(&self, index: usize, release: Release) -> Coordinator {
        let record = self
            .parties
            .get(index)
            .and_then(|party| party.get_record().cloned());
        let available = Vec::from_iter(
            self.installed[index]
                .iter()
                .filter(|other| **other <= release)
                .cloned(),
        );
        let is_launched = available != self.installed[index];
        let (own, written) = (release.major as u32, FIRST.major as u32);
        let versions = (release.clone(), FormatVersions { own, written });
        let mut party = Coordinator::new(
            self.roster.clone(),
            record,
            versions,
            available,
            is_launched,
        );
        party.set_roster(
            self.roster.clone(),
            Some((PartyId(index as u8), self.identities[index].clone())),
        );
        party
    }

    /// Applies a `change` that keeps the parties.
    fn change_roster(&mut self, change: RosterChange) {
        self.roster = (self.roster.apply_change(change)).expect("the change is valid");
        for ((index, party), identity) in (0..).zip(&mut self.parties).zip(&self.identities) {
            let signer = (PartyId(index), identity.clone());
            party.set_roster(self.roster.clone(), Some(signer));
        }
    }

    fn install_releases(&mut self, indices: std::ops::Range<usize>, releases: &[Release]) {
        for index in indices {
            self.installed[index] = releases.to_vec();
            self.parties[index] = self.start_party(index, FIRST);
        }
    }

    fn run_for_seconds(&mut self, seconds: u64) {
        for index in (0..2 * seconds).flat_map(|_| 0..4) {
            self.now = self.now + TICK_INTERVAL / 4;
            if self.stopped_index == Some(index) {
                continue;
            }
            let party = &mut self.parties[index];
            if party.poll_check(self.now) {
                party.handle_check(self.now, self.installed[index].clone(), None);
            }
            party.handle_tick(self.now, self.condition);
            for peer in party.poll_receivers(self.now).iter() {
                self.exchange_count += 1;
                if self.stopped_index == Some(peer.to_index()) {
                    self.parties[index].handle_report(peer, None);
                    continue;
                }
                for (sender, receiver) in [(index, peer.to_index()), (peer.to_index(), index)] {
                    let report = self.parties[sender].get_report().clone();
                    self.parties[receiver].handle_report(PartyId(sender as u8), Some(report));
                }
            }
            let release = self.parties[index].select_release().clone();
            if release != self.parties[index].get_report().running_release {
                self.parties[index] = self.start_party(index, release);
            }
        }
    }

    fn request_activation(&mut self, member: u16, trial_number: u32) {
        for party in &mut self.parties {
            let request = ActivationRequest {
                release: NEXT,
                trial_number,
                min_slack: 0,
            };
            party.handle_activation(self.now, MemberId(member), request);
        }
    }

    fn list_running_releases(&self) -> Vec<Release> {
        (self.parties.iter())
            .map(|party| party.get_report().running_release.clone())
            .collect()
    }

    fn count_votes(&self) -> usize {
        (self.parties.iter())
            .filter(|party| party.get_report().proposal.is_some())
            .count()
    }

    fn sign_decision(&self, decision: &Decision, signers: &[u8]) -> Certificate {
        let sign = |&party: &u8| {
            let identity = &self.identities[usize::from(party)];
            Certificate::sign_decision(decision.clone(), &self.roster, PartyId(party), identity)
        };
        Certificate {
            votes: signers.iter().flat_map(|party| sign(party).votes).collect(),
            ..sign(&0)
        }
    }
}

#[test]
fn a_cluster_exchanges_nothing_between_upgrades() {
    let mut cluster = Cluster::new();
    cluster.exchange_count = 0;
    cluster.run_for_seconds(100);
    assert_eq!(cluster.exchange_count, 0);
}

#[test]
fn the_storage_format_rises_only_after_the_release_has_finished_a_job() {
    let mut cluster = Cluster::new();
    let get_format = |cluster: &Cluster| {
        cluster.parties[0]
            .get_record()
            .map(|record| record.format_version)
    };
    cluster.install_releases(0..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(100);
    assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
    assert_eq!(get_format(&cluster), Some(1));
    cluster.condition.has_finished_job = true;
    cluster.run_for_seconds(2);
    assert_eq!(get_format(&cluster), Some(2));
}

#[test]
fn a_bank_that_has_gone_back_prevents_the_activation() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..3, &[FIRST, NEXT]);
    cluster.run_for_seconds(20);
    cluster.install_releases(0..1, &[FIRST]);
    cluster.install_releases(3..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(60);
    assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
}

#[test]
fn the_last_bank_votes_although_it_has_not_heard_a_stopped_party() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..3, &[FIRST, NEXT]);
    cluster.run_for_seconds(5);
    cluster.stopped_index = Some(0);
    cluster.install_releases(3..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(5);
    assert_eq!(cluster.list_running_releases(), [FIRST, NEXT, NEXT, NEXT]);
    cluster.stopped_index = None;
    cluster.run_for_seconds(6);
    assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
}

#[test]
fn a_party_without_a_record_learns_the_release_with_which_the_cluster_began() {
    let mut cluster = Cluster::new();
    cluster.installed[3].insert(0, Release::new(0, 1, 0));
    cluster.parties.pop();
    let party = cluster.start_party(3, Release::new(0, 1, 0));
    cluster.parties.push(party);
    cluster.run_for_seconds(5);
    assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
}

#[test]
fn a_release_that_finishes_no_job_is_not_final_and_banks_can_go_back() {
    let mut cluster = Cluster::new();
    cluster.condition.has_running_job = true;
    cluster.install_releases(0..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(37);
    cluster.install_releases(0..4, &[FIRST, NEXT, Release::new(3, 0, 0)]);
    for _ in 0..10 {
        cluster.condition.opened_bytes += 1;
        cluster.run_for_seconds(10);
    }
    assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
    assert!(!cluster.parties[0].get_report().is_stable);
    cluster.install_releases(0..3, &[FIRST]);
    cluster.run_for_seconds(10);
    assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
}

#[test]
fn a_party_that_cannot_verify_a_trial_does_not_take_it_as_final() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(10);
    cluster.parties.pop();
    let mut party = cluster.start_party(3, NEXT);
    for (index, peer) in (0..).zip(&cluster.parties) {
        let report = Report {
            certificate: None,
            ..peer.get_report().clone()
        };
        party.handle_report(PartyId(index), Some(report));
    }
    party.handle_tick(cluster.now, cluster.condition);
    assert_eq!(party.get_record(), None);
}

#[test]
fn a_vote_outlasts_another_members_request_and_ends_with_missing_data() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..3, &[FIRST, NEXT]);
    for is_complete in [true, false] {
        cluster.condition.is_complete = is_complete;
        for (member, min_slack) in [(MemberId(0), 0), (MemberId(2), 0), (MemberId(1), 9)] {
            let request = ActivationRequest {
                release: NEXT,
                trial_number: 1,
                min_slack,
            };
            cluster.parties[0].handle_activation(cluster.now, member, request);
        }
        cluster.run_for_seconds(4);
        assert_eq!(
            cluster.parties[0].get_report().proposal.is_some(),
            is_complete
        );
    }
}

#[test]
fn an_incomplete_party_does_not_vote_and_a_running_job_delays_a_vote_until_its_end_or_a_timeout() {
    for (job_seconds, is_interrupted) in [(20, false), (28, true)] {
        let mut cluster = Cluster::new();
        cluster.condition.is_complete = false;
        cluster.install_releases(0..4, &[FIRST, NEXT]);
        cluster.run_for_seconds(60);
        assert_eq!(cluster.count_votes(), 0);
        (
            cluster.condition.is_complete,
            cluster.condition.has_running_job,
        ) = (true, true);
        cluster.run_for_seconds(job_seconds);
        assert_eq!(cluster.count_votes(), 0);
        assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
        cluster.condition.has_running_job = is_interrupted;
        cluster.run_for_seconds(if is_interrupted { 4 } else { 1 });
        assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
    }
}

#[test]
fn a_request_needs_its_slack_and_a_certificate() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..3, &[FIRST, NEXT]);
    for (min_slack, expected_count) in [(1, 0), (0, 1)] {
        for _ in 0..60 {
            for member in [MemberId(0), MemberId(1)] {
                let request = ActivationRequest {
                    release: NEXT,
                    trial_number: 1,
                    min_slack,
                };
                cluster.parties[0].handle_activation(cluster.now, member, request);
            }
            cluster.run_for_seconds(1);
            if min_slack == 1 {
                assert_eq!(cluster.count_votes(), 0);
            }
        }
        assert_eq!(cluster.count_votes(), expected_count);
    }
    assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
}

#[test]
fn a_release_without_a_quorum_fails_and_is_not_activated_again() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(5);
    assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
    cluster.condition.is_ready = false;
    cluster.run_for_seconds(35);
    cluster.condition.is_ready = true;
    cluster.run_for_seconds(100);
    assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
}

#[test]
fn a_release_whose_jobs_hang_repeat_or_fail_is_replaced_by_the_previous_one() {
    for (has_running_job, opened_bytes_per_step, timeout_seconds) in
        [(true, 0, 60), (true, 1, 900), (false, 0, 60)]
    {
        let mut cluster = Cluster::new();
        cluster.install_releases(0..4, &[FIRST, NEXT]);
        cluster.run_for_seconds(100);
        cluster.condition.has_running_job = has_running_job;
        cluster.condition.has_stopped_attempt = !has_running_job;
        for _ in 0..timeout_seconds / 5 - 1 {
            cluster.condition.opened_bytes += opened_bytes_per_step;
            cluster.run_for_seconds(5);
        }
        assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
        cluster.run_for_seconds(10);
        assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
        // The same jobs do not make the parties leave the previous release.
        cluster.run_for_seconds(1000);
        assert_eq!(cluster.list_running_releases(), [FIRST; 4]);
    }
}

#[test]
fn a_trial_ends_if_a_job_fails_for_its_inputs_and_no_other_finishes() {
    for (further_count, has_finished_job, expected) in
        [(0, false, NEXT), (1, true, NEXT), (1, false, FIRST)]
    {
        let mut cluster = Cluster::new();
        cluster.condition.failed_job_count = 3;
        cluster.install_releases(0..4, &[FIRST, NEXT]);
        cluster.run_for_seconds(100);
        cluster.condition.failed_job_count += further_count;
        cluster.run_for_seconds(890);
        assert_eq!(cluster.list_running_releases(), [NEXT; 4]);
        cluster.condition.has_finished_job = has_finished_job;
        cluster.run_for_seconds(20);
        assert_eq!(cluster.list_running_releases(), vec![expected; 4]);
    }
}

#[test]
fn only_more_than_t_members_can_give_up_the_slack() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..3, &[FIRST, NEXT]);
    for _ in 0..20 {
        cluster.request_activation(0, 1);
        cluster.run_for_seconds(1);
        assert_eq!(cluster.count_votes(), 0);
    }
    assert_eq!(cluster.parties[1].get_report().missing_request_count, 1);
    cluster.run_for_seconds(3600);
    cluster.request_activation(1, 1);
    cluster.run_for_seconds(4);
    assert_eq!(cluster.list_running_releases(), [NEXT, NEXT, NEXT, FIRST]);
}

#[test]
fn a_request_stops_counting_when_its_member_is_removed_or_its_keys_are_replaced() {
    let generate_keys = |name: &str| {
        let identity = Identity::generate_keys(&mut rand::rng());
        [(name.to_owned(), identity.get_public_keys())].into()
    };
    let build_addition = |name| RosterChange {
        added_clients: generate_keys(name),
        ..RosterChange::default()
    };
    let removal = RosterChange {
        removed_members: ["operator".to_owned()].into(),
        ..RosterChange::default()
    };
    let rekeying = RosterChange {
        replaced_keys: generate_keys("operator"),
        ..RosterChange::default()
    };
    for (change, expected) in [
        (build_addition("other"), [NEXT, NEXT, NEXT, FIRST]),
        (removal, [FIRST; 4]),
        (rekeying, [FIRST; 4]),
    ] {
        let mut cluster = Cluster::new();
        cluster.change_roster(build_addition("operator"));
        cluster.install_releases(0..3, &[FIRST, NEXT]);
        let operator = cluster.roster.find_by_name("operator");
        cluster.request_activation(operator.expect("it is a member").0, 1);
        cluster.run_for_seconds(10);
        cluster.change_roster(change.clone());
        cluster.request_activation(1, 1);
        cluster.run_for_seconds(4);
        assert_eq!(cluster.list_running_releases(), expected, "{change:?}");
    }
}

#[test]
fn one_member_can_activate_without_a_party_that_is_gone() {
    let mut cluster = Cluster::new();
    cluster.stopped_index = Some(3);
    cluster.install_releases(0..3, &[FIRST, NEXT]);
    cluster.request_activation(0, 1);
    cluster.run_for_seconds(4);
    assert_eq!(cluster.list_running_releases(), [NEXT, NEXT, NEXT, FIRST]);
}

#[test]
fn one_member_can_repeat_a_failed_trial_only_once() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(5);
    for (member, trial_number, expected) in [(0, 2, NEXT), (0, 3, FIRST), (1, 3, NEXT)] {
        cluster.condition.is_ready = false;
        cluster.run_for_seconds(35);
        cluster.condition.is_ready = true;
        cluster.run_for_seconds(10);
        cluster.request_activation(member, trial_number);
        cluster.run_for_seconds(4);
        assert_eq!(cluster.list_running_releases(), vec![expected; 4]);
    }
}

#[test]
fn a_party_that_joins_during_a_trial_keeps_the_format_that_it_has_written() {
    let mut cluster = Cluster::new();
    cluster.install_releases(0..4, &[FIRST, NEXT]);
    cluster.run_for_seconds(10);
    cluster.parties.pop();
    cluster.installed[3] = vec![NEXT];
    let party = cluster.start_party(3, NEXT);
    cluster.parties.push(party);
    cluster.run_for_seconds(5);
    let format_version = cluster.parties[3]
        .get_record()
        .map(|record| record.format_version);
    assert_eq!(format_version, Some(1));
}

#[test]
fn a_certificate_needs_a_quorum_of_distinct_signatures_of_its_decision() {
    let (cluster, decision) = (Cluster::new(), Decision::new(NEXT));
    let is_valid = |signers| {
        cluster
            .sign_decision(&decision, signers)
            .is_valid(&cluster.roster)
    };
    assert!(is_valid(&[0, 1, 3]) && !is_valid(&[0, 1]) && !is_valid(&[0, 1, 1]));
    let certificate = cluster.sign_decision(&decision, &[0, 1, 2]);
    assert!(!certificate.is_valid(&Cluster::new().roster));
    let altered = Certificate {
        decision: Decision::new(FIRST),
        ..certificate
    };
    assert!(!altered.is_valid(&cluster.roster));
}

#[test]
fn a_report_matches_the_snapshot_and_tolerates_added_fields() -> serde_json::Result<()> {
    let trial = Trial {
        number: 1,
        release: NEXT,
        has_failed: false,
    };
    let decision = Decision {
        final_release: FIRST,
        trial: Some(trial),
    };
    assert_eq!(
        quorate_types::ids::encode_value(&decision),
        b"\x051.0.0\x01\x01\x052.0.0\x00"
    );
    let decision = json!({"final_release": "1.0.0", "trial": {"number": 1, "release": "2.0.0", "has_failed": false}});
    let votes = json!([{"party": 3, "signature": "ab".repeat(64)}]);
    let expected = json!({
        "running_release": "1.0.0",
        "installed_release": "2.0.0",
        "installation_error": null,
        "is_ready": true,
        "is_stable": false,
        "is_activation_due": false,
        "missing_request_count": 0,
        "decision": decision,
        "certificate": {"decision": decision, "epoch_version": 0, "votes": votes},
        "proposal": null,
    });
    let mut extended = expected.clone();
    extended["later_field"] = json!([1]);
    assert_eq!(
        serde_json::to_value(serde_json::from_value::<Report>(extended)?)?,
        expected
    );
    Ok(())
}
