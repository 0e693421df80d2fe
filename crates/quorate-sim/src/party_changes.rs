//! Parties that leave, return and change their keys or their threshold while the jobs run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, BankSet, Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::{Roster, RosterChange};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::channel::find_machines;
use crate::history::{Epoch, FaultKind};
use crate::schedule::ScheduledFault;
use crate::simulation::Simulation;
use crate::workload::{NO_DEADLINE, Workload};

/// How long a bank tries to approve a change. It outlasts every fault that ends.
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(40);
/// The time between two queries of the approvals that a change lacks.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);

/// A change of the parties. It names machines, whose banks all stay.
#[derive(Clone, Debug, Default)]
pub struct PartyChange {
    /// The time from the previous change's effect to the proposal.
    pub delay: Duration,
    /// Those that stop running a party.
    pub removed: PartySet,
    /// Those that start again.
    pub added: PartySet,
    /// Those that get new keys.
    pub rekeyed: PartySet,
    /// The new t.
    pub threshold: Option<usize>,
    /// The banks that do not approve.
    pub silent_banks: BankSet,
    /// Whether the change does not wait for them.
    pub drops_unapproved_inputs: bool,
    /// The banks that may be cut off until the jobs have ended. Their approvals, and a change that lacks only those, may outlast the jobs.
    pub cut_off_banks: BankSet,
}

impl PartyChange {
    /// Returns the change of the roster, and the new keys of each machine.
    fn generate_keys(
        &self,
        roster: &Roster,
        random: &mut ChaCha8Rng,
    ) -> (RosterChange, Vec<(PartyId, Arc<Identity>)>) {
        let get_name = |id: PartyId| {
            roster
                .get_member(MemberId(id.0.into()))
                .expect("the machine has a member")
                .name
                .clone()
        };
        let identities = Vec::from_iter(
            self.rekeyed
                .iter()
                .map(|id| (id, Arc::new(Identity::generate_keys(random)))),
        );
        let change = RosterChange {
            threshold: self.threshold,
            drops_unapproved_inputs: self.drops_unapproved_inputs,
            removed_parties: self.removed.iter().map(get_name).collect(),
            added_parties: self
                .added
                .iter()
                .map(|id| (get_name(id), format!("{id}:7400")))
                .collect(),
            replaced_keys: (identities.iter())
                .map(|(id, identity)| (get_name(*id), identity.get_public_keys()))
                .collect(),
            ..RosterChange::default()
        };
        (change, identities)
    }
}

/// Draws one to three changes of `first_roster`, and brings `faults` within the assumptions of every epoch.
pub(crate) fn draw_party_changes(
    first_roster: Roster,
    faults: &mut Vec<ScheduledFault>,
    seed: u64,
) -> Vec<PartyChange> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (machines, mut rosters, mut changes) =
        (first_roster.get_parties(), vec![first_roster], Vec::new());
    let change_count = random.random_range(1..=3);
    while changes.len() < change_count {
        let roster = &rosters[changes.len()];
        let parties = find_machines(roster, roster.get_parties());
        let mut choose_subset = |candidates: PartySet| {
            let count = [0, 0, 1, 1, 2, candidates.len()][random.random_range(0..6)];
            PartySet::from_iter(candidates.iter().choose_multiple(random, count))
        };
        let change = PartyChange {
            removed: choose_subset(parties),
            added: choose_subset(machines - parties),
            rekeyed: choose_subset(parties),
            threshold: random.random_bool(0.3).then(|| random.random_range(1..=3)),
            delay: Duration::from_millis(random.random_range(0..3000)),
            ..PartyChange::default()
        };
        if let Ok(successor) = roster.apply_change(change.generate_keys(roster, random).0)
            && successor.get_epoch() != roster.get_epoch()
        {
            rosters.push(successor);
            changes.push(change);
        }
    }
    let rekeyed = PartySet::from_iter(changes.iter().flat_map(|change| change.rekeyed.iter()));
    restrict_faults(faults, &rosters, rekeyed);
    let cut_off_machines = (faults.iter())
        .filter(|fault| is_lasting_cut(fault))
        .flat_map(|fault| fault.parties.iter());
    let cut_off_banks = BankSet::from_indices(cut_off_machines.map(PartyId::to_index));
    for change in &mut changes {
        change.cut_off_banks = cut_off_banks.clone();
    }
    changes
}

/// Returns whether `fault` cuts off machines and their banks' clients for good.
fn is_lasting_cut(fault: &ScheduledFault) -> bool {
    fault.end.is_none() && matches!(fault.kind, FaultKind::Partition | FaultKind::OneWayCut)
}

fn restrict_faults(faults: &mut Vec<ScheduledFault>, rosters: &[Roster], rekeyed: PartySet) {
    let parameters = || rosters.iter().map(Roster::get_parameters);
    let threshold = parameters().map(|epoch| epoch.threshold).min().unwrap_or(0);
    let is_damaging =
        |kind| FaultKind::DAMAGING.contains(&kind) || kind == FaultKind::CorruptedMemory;
    let damaged = (faults.iter().filter(|fault| is_damaging(fault.kind)))
        .flat_map(|fault| fault.parties.iter());
    let damaged = PartySet::from_iter(PartySet::from_iter(damaged).iter().take(threshold));
    let tolerates_absence = |roster: &Roster, absent: PartySet| {
        let (epoch, machines) = (
            Epoch::from_roster(roster),
            find_machines(roster, roster.get_parties()),
        );
        // Whatever moves to new parties is stored as shares, of which t+1 must remain.
        let loss_count = (absent & machines).len() + (damaged & machines).len();
        epoch.has_quorum(absent) && (damaged.is_empty() || loss_count <= epoch.threshold)
    };
    let is_absence =
        |fault: &ScheduledFault| fault.end.is_none() && fault.kind != FaultKind::LinkCut;
    let candidates =
        (faults.iter().filter(|fault| is_absence(fault))).flat_map(|fault| fault.parties.iter());
    let mut absent = PartySet::default();
    for machine in PartySet::from_iter(candidates).iter() {
        let extended = absent | PartySet::from_iter([machine]);
        if (rosters.iter()).all(|roster| tolerates_absence(roster, extended)) {
            absent = extended;
        }
    }
    for fault in faults.iter_mut() {
        let delay = fault.start * (rosters.len() as u32 - 1);
        (fault.start, fault.end) = (fault.start + delay, fault.end.map(|end| end + delay));
        if fault.kind == FaultKind::RestoredMachine
            && parameters().any(|epoch| epoch.party_count + damaged.len() > 4 * epoch.threshold + 1)
        {
            fault.kind = FaultKind::RestoredDisk;
        }
        fault.parties = match fault.kind {
            kind if is_damaging(kind) => fault.parties & damaged,
            FaultKind::FastClock | FaultKind::SlowClock => {
                fault.parties.iter().take(threshold).collect()
            }
            _ if is_absence(fault) => {
                // The jobs with an input of a bank fail until it approves with its new key (`docs/members.md`).
                if is_lasting_cut(fault) && !(fault.parties & absent & rekeyed).is_empty() {
                    fault.kind = FaultKind::Kill;
                }
                fault.parties & absent
            }
            _ => fault.parties,
        };
    }
    faults.retain(|fault| !fault.parties.is_empty());
}

impl Simulation {
    /// Starts to propose `changes`, one after another. All banks but the silent ones approve them.
    pub fn start_party_changes(&mut self, changes: &[PartyChange]) {
        let mut steps = Vec::new();
        for change in changes {
            let (roster_change, identities) = change.generate_keys(&self.roster, &mut self.random);
            for (id, identity) in identities {
                self.clients.add_identity(identity.clone());
                self.machines[id.to_index()].identities.push(identity);
            }
            steps.push((change.clone(), roster_change));
        }
        if !steps.is_empty() {
            let cut_off_banks = (changes.iter()).flat_map(|change| change.cut_off_banks.iter());
            let cut_off_names = BTreeSet::from_iter(cut_off_banks.map(|bank| {
                let member = self
                    .roster
                    .get_bank_member(bank)
                    .and_then(|id| self.roster.get_member(id));
                member.expect("the bank exists").name.clone()
            }));
            let (may_wait, has_ended) = (!cut_off_names.is_empty(), Arc::<AtomicBool>::default());
            let task = self.get_workload().change_parties(steps, has_ended.clone());
            self.clients.spawn_task_with_mode(task, may_wait);
            if may_wait {
                (self.clients).spawn_task(
                    self.get_workload()
                        .wait_for_possible_changes(cut_off_names, has_ended),
                );
            }
        }
    }

    /// Lets one bank each propose `changes` at once, which must need no new keys. All banks approve all of them.
    pub fn start_competing_changes(&mut self, changes: &[PartyChange]) {
        for (change, proposer) in changes.iter().zip((0..).map(MemberId)) {
            let (change, _) = change.generate_keys(&self.roster, &mut self.random);
            self.clients.spawn_task(
                self.get_workload()
                    .propose_competing_change(proposer, change),
            );
        }
    }

    /// Like [`Self::start_party_changes`] for one change without new keys, which its proposer tries to withdraw after `delay`.
    pub fn start_withdrawn_change(&mut self, script: &PartyChange, delay: Duration) {
        let (change, _) = script.generate_keys(&self.roster, &mut self.random);
        let (workload, silent_banks) = (self.get_workload(), script.silent_banks.clone());
        self.clients.spawn_task(async move {
            let proposer = workload.start_risk_desk();
            let roster = proposer.propose_roster_change(&change, NO_DEADLINE).await;
            let fingerprint = roster.expect("the change is valid").get_fingerprint();
            for bank in workload.roster.get_banks().iter() {
                if !silent_banks.contains(bank) {
                    workload.start_approval(bank, fingerprint, false);
                }
            }
            workload.runtime.sleep_for(delay).await;
            // A change that is being decided cannot be withdrawn.
            _ = proposer.withdraw_roster_change(NO_DEADLINE).await;
        });
    }

    /// Yields the records that `machine` stores for the epoch that starts at `epoch_version`.
    pub fn iter_records(
        &self,
        machine: PartyId,
        epoch_version: u32,
    ) -> impl Iterator<Item = (&[u8], &[u8])> {
        let store = (self.machines[machine.to_index()].disk.image).get_store(epoch_version);
        (store.into_iter().flat_map(|store| &store.records))
            .map(|(key, value)| (&key[..], &value[..]))
    }

    /// Passes the encoded `answer` to a query for the chain from `sender` to all running processes.
    pub fn send_chain_answer(&mut self, sender: MemberId, answer: &[u8]) {
        for host in self
            .machines
            .iter_mut()
            .flat_map(|machine| &mut machine.host)
        {
            let answer = postcard::from_bytes(answer).expect("`answer` is a chain answer");
            host.handle_chain_answer(sender, answer);
        }
    }

    /// Lets `bank` approve the latest roster.
    pub fn start_approval(&mut self, bank: BankId) {
        let fingerprint = self.get_latest_roster().get_fingerprint();
        self.get_workload().start_approval(bank, fingerprint, false);
    }

    /// Returns the latest roster in the chain file of any machine.
    pub fn get_latest_roster(&self) -> Roster {
        let rosters = self
            .machines
            .iter()
            .map(|machine| machine.chain.get_roster());
        rosters
            .max_by_key(|roster| roster.get_version())
            .unwrap_or(&self.roster)
            .clone()
    }

    /// Returns the machines that store any record or blob of an epoch before the latest.
    pub fn list_unerased_machines(&self) -> PartySet {
        let latest_version = self.get_latest_roster().get_epoch_version();
        let has_data = |id: &PartyId| {
            (0..latest_version)
                .filter_map(|version| self.machines[id.to_index()].disk.image.get_store(version))
                .any(|store| !(store.records.is_empty() && store.blobs.is_empty()))
        };
        self.list_machines().iter().filter(has_data).collect()
    }
}

impl Workload {
    fn start_approval(&self, bank: BankId, fingerprint: Digest, may_be_cut_off: bool) {
        let client = self.start_client(self.roster.get_bank_member(bank).expect("the bank exists"));
        let approval = async move {
            let deadline = match may_be_cut_off {
                true => NO_DEADLINE,
                false => client.compute_deadline(APPROVAL_TIMEOUT),
            };
            client
                .approve_roster_change(fingerprint, deadline)
                .await
                .expect("the bank approves");
        };
        self.runtime.spawn_task_with_mode(approval, may_be_cut_off);
    }

    async fn propose_competing_change(self, proposer: MemberId, change: RosterChange) {
        let proposer = self.start_client(proposer);
        let roster = proposer.propose_roster_change(&change, NO_DEADLINE).await;
        let fingerprint = roster.expect("the change is valid").get_fingerprint();
        for member in self.roster.get_roles().banks {
            let client = self.start_client(member);
            self.runtime.spawn_task(async move {
                let deadline = client.compute_deadline(APPROVAL_TIMEOUT);
                // The approval of a change that has lapsed is refused.
                _ = client.approve_roster_change(fingerprint, deadline).await;
            });
        }
    }

    /// Keeps the run under its faults until the task of the changes `has_ended`, or until no other client is left
    /// and the pending change lacks only approvals of the banks with `cut_off_names`.
    async fn wait_for_possible_changes(
        self,
        cut_off_names: BTreeSet<String>,
        has_ended: Arc<AtomicBool>,
    ) {
        while !has_ended.load(Ordering::Relaxed) {
            // The count excludes the task that is being polled. A job that is still open may need an approval.
            if self.runtime.get_task_count() == 0 {
                let status = self.start_risk_desk().get_roster_status(NO_DEADLINE).await;
                let pending_changes = status.expect("a quorum answers").pending_changes;
                if pending_changes.iter().any(|change| {
                    change.missing_approval_count > 0
                        && (change.waiting_for.iter()).all(|name| cut_off_names.contains(name))
                }) {
                    return;
                }
            }
            self.runtime.sleep_for(STATUS_INTERVAL).await;
        }
    }

    async fn change_parties(
        self,
        steps: Vec<(PartyChange, RosterChange)>,
        has_ended: Arc<AtomicBool>,
    ) {
        for (script, change) in steps {
            self.runtime.sleep_for(script.delay).await;
            let proposer = self.start_risk_desk();
            let roster = proposer
                .propose_roster_change(&change, NO_DEADLINE)
                .await
                .expect("the change is valid");
            let fingerprint = roster.get_fingerprint();
            for bank in self.roster.get_banks().iter() {
                if !script.silent_banks.contains(bank) {
                    self.start_approval(bank, fingerprint, script.cut_off_banks.contains(bank));
                }
            }
            proposer
                .wait_for_roster(&[fingerprint], NO_DEADLINE)
                .await
                .expect("the change takes effect");
        }
        has_ended.store(true, Ordering::Relaxed);
    }
}
