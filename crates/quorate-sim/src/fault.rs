//! The faults that a simulation can start and end.

use quorate_protocol::host::Chain;
use quorate_types::ids::{MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;

use crate::disk::DiskImage;
use crate::history::{EventKind, FaultKind};
use crate::network::Impairment;
use crate::rollback::Rollback;
use crate::simulation::Simulation;

/// A fault of some parties. It lasts until [`Simulation::end_fault`], which restarts stopped ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What happens. [`FaultKind::LinkCut`] cuts the links among `parties`, and they still count
    /// as responsive.
    pub kind: FaultKind,
    /// The affected parties.
    pub parties: PartySet,
}

/// Identifies a started fault.
#[derive(Clone, Copy, Debug)]
pub struct FaultId(usize);

impl Simulation {
    /// Copies the disk of each of `parties`, for a later [`FaultKind::RestoredDisk`] or
    /// [`FaultKind::RestoredMachine`].
    pub fn take_backup(&mut self, parties: PartySet) {
        for party in parties.iter() {
            let machine = &mut self.machines[party.to_index()];
            machine.backup = machine.disk.image.clone();
            machine.backup_start_count = machine.start_count;
            machine.backup_chain = machine.chain.clone();
        }
    }

    /// Starts a fault of `parties`.
    pub fn start_fault(&mut self, kind: FaultKind, parties: PartySet) -> FaultId {
        let id = self.record_fault_start(kind, parties);
        self.apply_fault(self.faults[id.0], true);
        id
    }

    /// Tells the checkers of a fault that the caller injects itself, such as with a message filter.
    pub fn record_fault_start(&mut self, kind: FaultKind, parties: PartySet) -> FaultId {
        let id = self.faults.len();
        self.faults.push(Fault { kind, parties });
        self.observer.has_corrupted_memory |= kind == FaultKind::CorruptedMemory;
        let unresponsive = parties.iter().filter(|_| {
            !matches!(
                kind,
                FaultKind::LinkCut | FaultKind::FastClock | FaultKind::SlowClock
            )
        });
        self.clients.record_event(EventKind::FaultStarted {
            id: id as u64,
            kind,
            parties: unresponsive.collect(),
        });
        FaultId(id)
    }

    /// Tells the checkers that a fault of [`Self::record_fault_start`] has ended.
    pub fn record_fault_end(&mut self, FaultId(id): FaultId) {
        self.clients
            .record_event(EventKind::FaultEnded { id: id as u64 });
    }

    /// Ends a fault, which must not have ended before.
    pub fn end_fault(&mut self, id: FaultId) {
        self.record_fault_end(id);
        self.apply_fault(self.faults[id.0], false);
    }

    /// Makes the bulk data for `party` share 1 Mbit/s for the rest of the run.
    pub fn limit_downlink(&mut self, party: PartyId) {
        self.network
            .limit_downlink(self.roster.expect_party_member(party));
    }

    /// Makes every link lose this share of its packets while UDP is blocked. Each lost packet delays its connection by a round trip.
    pub fn set_segment_loss(&mut self, probability: f64) {
        self.network.set_segment_loss(probability);
    }

    /// Replaces [`crate::ClusterConfig::link_bandwidth_mbit`] for the rest of the run.
    pub fn set_link_bandwidth(&mut self, bandwidth_mbit: u64) {
        self.network.set_bandwidth(bandwidth_mbit);
    }

    /// Puts each party's current spool into its backup, as if a restore left the spool alone.
    pub fn add_spools_to_backups(&mut self) {
        for machine in &mut self.machines {
            machine.backup.spool_files = machine.disk.image.spool_files.clone();
        }
    }

    /// Swaps and truncates about two thirds of the spool files of `parties`, which may be running.
    pub fn damage_spools(&mut self, parties: PartySet) {
        for party in parties.iter() {
            self.machines[party.to_index()].disk.damage_spool();
        }
    }

    /// Ends all clients at the time of `rollback`, and applies it.
    pub fn apply_rollback(&mut self, rollback: &Rollback) {
        self.run_for(rollback.delay);
        self.clients.cancel_tasks();
        self.observer.has_lost_decisions = true;
        let partition = self.start_fault(FaultKind::Partition, rollback.survivors);
        let parties = self.roster.get_parties() - rollback.survivors;
        let restore = self.start_fault(FaultKind::RestoredMachine, parties);
        for party in parties.iter() {
            let machine = &mut self.machines[party.to_index()];
            machine.chain = machine.backup_chain.clone();
        }
        self.end_fault(restore);
        self.run_for(rollback.partition_duration);
        self.end_fault(partition);
    }

    fn apply_fault(&mut self, Fault { kind, parties }: Fault, is_active: bool) {
        let is_affected = |member: MemberId| parties.iter().any(|id| u16::from(id.0) == member.0);
        let members = || self.roster.iter_members().map(|(id, _)| id);
        let select_pairs = |is_selected: fn(bool, bool) -> bool| -> Vec<_> {
            let pairs =
                members().flat_map(|sender| members().map(move |receiver| (sender, receiver)));
            pairs
                .filter(|&(sender, receiver)| {
                    sender != receiver && is_selected(is_affected(sender), is_affected(receiver))
                })
                .collect()
        };
        let (impairment, pairs) = match kind {
            FaultKind::Partition => (
                Impairment::Cut,
                select_pairs(|sender, receiver| sender != receiver),
            ),
            FaultKind::LinkCut => (
                Impairment::Cut,
                select_pairs(|sender, receiver| sender && receiver),
            ),
            FaultKind::OneWayCut => (
                Impairment::Cut,
                select_pairs(|sender, receiver| sender && !receiver),
            ),
            FaultKind::SlowLink => (
                Impairment::Slow,
                select_pairs(|sender, receiver| sender || receiver),
            ),
            FaultKind::SlowUplink => (Impairment::SlowUplink, select_pairs(|sender, _| sender)),
            FaultKind::LossyLink => (
                Impairment::Lossy,
                select_pairs(|sender, receiver| sender || receiver),
            ),
            _ => {
                return parties
                    .iter()
                    .for_each(|party| self.apply_machine_fault(kind, party, is_active));
            }
        };
        self.network
            .set_impairment(&mut self.queue, impairment, &pairs, is_active);
    }

    fn apply_machine_fault(&mut self, kind: FaultKind, party: PartyId, is_active: bool) {
        let machine = &mut self.machines[party.to_index()];
        let count = match kind {
            FaultKind::Freeze => &mut machine.freeze_count,
            FaultKind::FastClock => &mut machine.fast_clock_count,
            FaultKind::SlowClock => &mut machine.slow_clock_count,
            FaultKind::SlowDisk => &mut machine.disk.slow_count,
            FaultKind::DiskErrors => &mut machine.disk.error_count,
            FaultKind::FullDisk => &mut machine.disk.full_count,
            FaultKind::CorruptedMemory => &mut machine.corruption_count,
            _ => &mut machine.stop_count,
        };
        *count = if is_active { *count + 1 } else { *count - 1 };
        // Replacing faulty memory takes a restart.
        if machine.stop_count > 0 || (kind == FaultKind::CorruptedMemory && !is_active) {
            self.stop_process(party, kind == FaultKind::PowerLoss);
        }
        if is_active {
            self.damage_disk(kind, party);
        } else {
            self.start_process(party);
            for event in std::mem::take(&mut self.machines[party.to_index()].deferred_events) {
                self.handle_process_event(party, event);
            }
        }
    }

    fn damage_disk(&mut self, kind: FaultKind, party: PartyId) {
        let machine = &mut self.machines[party.to_index()];
        if FaultKind::DAMAGING.contains(&kind) {
            let image = machine.disk.image.clone();
            (self.observer.needed_data.undamaged_images).push((party, image));
        }
        let mark_damaged = DiskImage::mark_damaged;
        if matches!(kind, FaultKind::RestoredDisk | FaultKind::RestoredMachine) {
            machine.restored_incarnation = Some(machine.incarnation + 1);
        }
        match kind {
            FaultKind::LostDisk => machine.disk.image = mark_damaged(DiskImage::default()),
            FaultKind::RestoredDisk => machine.disk.image = mark_damaged(machine.backup.clone()),
            FaultKind::LostVolume => {
                machine.disk.image = mark_damaged(DiskImage::default());
                machine.start_count = 0;
                machine.chain = Chain::new(Roster::clone(&self.roster));
            }
            FaultKind::RestoredMachine => {
                machine.disk.image = machine.backup.clone();
                machine.start_count = machine.backup_start_count;
            }
            FaultKind::CorruptedDisk => machine.disk.corrupt_files(),
            _ => {}
        }
    }
}
