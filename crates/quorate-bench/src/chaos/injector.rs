//! Starts and ends single faults, and records them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use quorate::cluster::{LinkChange, LinkSelection};
use quorate_sim::checker::RESUME_TIMEOUT;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_types::ids::{MemberId, PartyId, PartySet};
use rand::Rng;

use super::{Run, disks};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINE_COUNT: usize = 5;
/// How much older than the disk a restored backup is.
const BACKUP_AGE: Duration = Duration::from_secs(3);

type LinkChanges = Vec<(LinkSelection, LinkChange)>;

/// The state that concurrent faults share.
#[derive(Default)]
pub struct Injector {
    /// By fault ID.
    link_changes: Mutex<BTreeMap<u64, LinkChanges>>,
    /// When each party recovered from its latest damage.
    damage_end_times: Mutex<BTreeMap<PartyId, Duration>>,
}

/// A fault that has started.
pub struct ActiveFault {
    id: u64,
    kind: FaultKind,
    parties: PartySet,
}

impl Injector {
    /// Returns the parties whose disks were damaged at any time after `start_time`.
    pub fn find_damaged_parties(&self, start_time: Duration) -> PartySet {
        let end_times = self.damage_end_times.lock();
        let damaged = end_times.iter().filter(|(_, end)| **end >= start_time);
        damaged.map(|(party, _)| *party).collect()
    }
}

impl Run {
    /// Starts a fault that makes only `party` unresponsive.
    pub(super) fn start_fault(
        &self,
        kind: FaultKind,
        party: PartyId,
        random: &mut impl Rng,
    ) -> anyhow::Result<ActiveFault> {
        let cluster = &self.testbed.cluster;
        let data_directory = cluster.get_data_directory(party);
        let backup_directory = data_directory.with_extension("backup");
        if kind == FaultKind::RestoredDisk {
            disks::copy_directory(&data_directory, &backup_directory)?;
            std::thread::sleep(BACKUP_AGE);
        }
        self.ensure_running(party)?;
        let fault = self.record_fault(kind, PartySet::from_iter([party]));
        match kind {
            FaultKind::Kill => cluster.kill_party(party)?,
            FaultKind::Freeze => cluster.freeze_party(party)?,
            FaultKind::LostDisk => {
                cluster.wipe_party(party)?;
                // A lost volume also takes the state files.
                if random.random() {
                    disks::delete_state_files(&data_directory)?;
                }
            }
            FaultKind::RestoredDisk => {
                cluster.wipe_party(party)?;
                std::fs::rename(backup_directory, data_directory)?;
            }
            FaultKind::CorruptedDisk => {
                if random.random() {
                    cluster.kill_party(party)?;
                }
                disks::corrupt_files(&data_directory, random)?;
            }
            FaultKind::DiskErrors => self.limit_open_files(party, Some(0))?,
            FaultKind::FullDisk => {
                self.stop_with_quota(party, Some(1))?;
                cluster.start_party(party)?;
            }
            _ => self.change_links(&fault, self.draw_link_changes(kind, party, random)?)?,
        }
        Ok(fault)
    }

    /// Kills `parties` together, as one fault each.
    pub(super) fn kill_parties(&self, parties: PartySet) -> anyhow::Result<Vec<ActiveFault>> {
        (parties.iter()).try_for_each(|party| self.ensure_running(party))?;
        let record_kill = |party| self.record_fault(FaultKind::Kill, PartySet::from_iter([party]));
        let faults = parties.iter().map(record_kill).collect();
        self.testbed.cluster.kill_parties(parties)?;
        Ok(faults)
    }

    /// Cuts the links between `parties` and `others`.
    pub(super) fn start_partition(
        &self,
        kind: FaultKind,
        parties: PartySet,
        others: &[MemberId],
    ) -> anyhow::Result<ActiveFault> {
        let fault = self.record_fault(kind, parties);
        let is_one_way = kind == FaultKind::OneWayCut;
        let cut_links = |party: PartyId| {
            let member = self.testbed.cluster.get_member(party);
            let select = move |&peer| select_link(member, Some(peer), is_one_way);
            (others.iter().map(select)).map(|selection| (selection, LinkChange::Cut))
        };
        self.change_links(&fault, parties.iter().flat_map(cut_links).collect())?;
        Ok(fault)
    }

    /// Undoes `faults` together. A party with a damaged disk is unresponsive until it is ready.
    pub(super) fn end_faults(&self, faults: Vec<ActiveFault>) -> anyhow::Result<()> {
        let cluster = &self.testbed.cluster;
        let mut stopped_parties = PartySet::default();
        for fault in &faults {
            self.heal_links(fault)?;
            for party in fault.parties.iter() {
                match fault.kind {
                    FaultKind::Freeze => cluster.resume_party(party)?,
                    FaultKind::DiskErrors => self.limit_open_files(party, None)?,
                    FaultKind::FullDisk => self.stop_with_quota(party, None)?,
                    FaultKind::CorruptedDisk => cluster.kill_party(party)?,
                    _ => {}
                }
                if is_damaging(fault.kind)
                    || [FaultKind::Kill, FaultKind::FullDisk].contains(&fault.kind)
                {
                    stopped_parties.insert(party);
                }
            }
        }
        cluster.start_parties(stopped_parties)?;
        let (damaging, others): (Vec<_>, Vec<_>) =
            (faults.into_iter()).partition(|fault| is_damaging(fault.kind));
        others.iter().for_each(|fault| self.record_end(fault));
        for fault in &damaging {
            for party in fault
                .parties
                .iter()
                .filter(|_| fault.kind == FaultKind::RestoredDisk)
            {
                if let Some(process_id) = cluster.find_process_id(party)? {
                    self.dealing.record_restored_process(process_id);
                }
            }
            self.wait_until_ready(fault.parties)?;
            self.record_end(fault);
        }
        Ok(())
    }

    /// Waits until `parties` have recovered. They must be in contact with a quorum.
    pub(super) fn wait_until_ready(&self, parties: PartySet) -> anyhow::Result<()> {
        for party in parties.iter() {
            wait_until(&format!("{party} is ready"), RESUME_TIMEOUT, || {
                self.ensure_running(party)?;
                Ok(crate::faults::is_ready(&self.testbed.cluster, party))
            })?;
        }
        Ok(())
    }

    fn ensure_running(&self, party: PartyId) -> anyhow::Result<()> {
        let cluster = &self.testbed.cluster;
        ensure!(
            cluster.find_process_id(party)?.is_some(),
            "{party} exited by itself; the end of its log:\n{}",
            cluster.read_log_tail(party, LOG_TAIL_LINE_COUNT)
        );
        Ok(())
    }

    fn stop_with_quota(&self, party: PartyId, quota_bytes: Option<u64>) -> anyhow::Result<()> {
        let cluster = &self.testbed.cluster;
        self.ensure_running(party)?;
        cluster.kill_party(party)?;
        Ok(
            cluster
                .change_party_config(party, |config| config.storage.quota_bytes = quota_bytes)?,
        )
    }

    /// Sets the soft limit of open files of a running party. `None` restores its hard limit.
    #[cfg(target_os = "linux")]
    fn limit_open_files(&self, party: PartyId, file_count: Option<u64>) -> anyhow::Result<()> {
        use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

        let process_id = self.testbed.cluster.find_process_id(party)?;
        let process_id = (process_id.and_then(|id| Pid::from_raw(id as i32)))
            .with_context(|| format!("{party} exited by itself"))?;
        let maximum = getrlimit(Resource::Nofile).maximum;
        let current = file_count.or(maximum);
        prlimit(
            Some(process_id),
            Resource::Nofile,
            Rlimit { current, maximum },
        )?;
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    fn limit_open_files(&self, _: PartyId, _: Option<u64>) -> anyhow::Result<()> {
        bail!("only Linux can change the limits of a running process")
    }

    fn draw_link_changes(
        &self,
        kind: FaultKind,
        party: PartyId,
        random: &mut impl Rng,
    ) -> anyhow::Result<LinkChanges> {
        let member = self.testbed.cluster.get_member(party);
        let peers = self
            .testbed
            .cluster
            .get_parties()
            .without_party(party)
            .iter();
        let cut = |selection| (selection, LinkChange::Cut);
        let all_links = select_link(member, None, false);
        Ok(match (kind, random.random()) {
            (FaultKind::Partition, _) => vec![cut(all_links)],
            (FaultKind::LinkCut, is_one_way) => (peers.filter(|_| random.random()))
                .map(|peer| {
                    cut(select_link(
                        member,
                        Some(self.testbed.cluster.get_member(peer)),
                        is_one_way,
                    ))
                })
                .collect(),
            (FaultKind::OneWayCut, true) => vec![cut(select_link(member, None, true))],
            (FaultKind::OneWayCut, false) => peers
                .map(|peer| {
                    cut(select_link(
                        self.testbed.cluster.get_member(peer),
                        Some(member),
                        true,
                    ))
                })
                .collect(),
            (FaultKind::SlowLink, true) => {
                let bandwidth_mbit = random.random_range(1.0..20.0);
                vec![(all_links, LinkChange::BandwidthMbit(bandwidth_mbit))]
            }
            (FaultKind::SlowLink, false) => {
                let latency_ms = random.random_range(300.0..1500.0);
                vec![(all_links, LinkChange::LatencyMs(latency_ms))]
            }
            _ => bail!("{kind:?} cannot be injected into a real process"),
        })
    }

    fn change_links(&self, fault: &ActiveFault, changes: LinkChanges) -> anyhow::Result<()> {
        let mut active_changes = self.injector.link_changes.lock();
        active_changes.insert(fault.id, changes);
        self.write_links(&[], &active_changes)
    }

    fn heal_links(&self, fault: &ActiveFault) -> anyhow::Result<()> {
        let mut active_changes = self.injector.link_changes.lock();
        match active_changes.remove(&fault.id) {
            Some(healed) => self.write_links(&healed, &active_changes),
            None => Ok(()),
        }
    }

    /// Replaces the file in one step, so a link that two faults share stays cut until both end.
    fn write_links(
        &self,
        healed: &[(LinkSelection, LinkChange)],
        active_changes: &BTreeMap<u64, LinkChanges>,
    ) -> anyhow::Result<()> {
        let path = (self.testbed.cluster.get_links_path()).context("no link emulation")?;
        let mut links = quorate::cluster::Links::read_file(&path)?;
        for &(selection, _) in healed {
            links.apply_change(selection, LinkChange::Heal)?;
        }
        for &(selection, change) in active_changes.values().flatten() {
            links.apply_change(selection, change)?;
        }
        Ok(links.write_file(&path)?)
    }

    fn record_fault(&self, kind: FaultKind, parties: PartySet) -> ActiveFault {
        let id = (self.recorder).record_numbered_event(|id| EventKind::FaultStarted {
            id,
            kind,
            parties: parties.iter().collect(),
        });
        let fault = ActiveFault { id, kind, parties };
        self.set_damage_end_time(&fault, Duration::MAX);
        fault
    }

    fn record_end(&self, fault: &ActiveFault) {
        (self.recorder).record_event(EventKind::FaultEnded { id: fault.id });
        self.set_damage_end_time(fault, self.recorder.get_time());
    }

    fn set_damage_end_time(&self, fault: &ActiveFault, time: Duration) {
        if is_damaging(fault.kind) {
            let mut end_times = self.injector.damage_end_times.lock();
            end_times.extend(fault.parties.iter().map(|party| (party, time)));
        }
    }
}

/// Polls `is_met` until it returns true. `condition` describes it for the timeout error.
pub fn wait_until(
    condition: &str,
    timeout: Duration,
    mut is_met: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    while !is_met()? {
        ensure!(
            started_at.elapsed() < timeout,
            "timed out after {timeout:?} waiting until {condition}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn is_damaging(kind: FaultKind) -> bool {
    FaultKind::DAMAGING.contains(&kind)
}

fn select_link(member: MemberId, peer: Option<MemberId>, is_one_way: bool) -> LinkSelection {
    LinkSelection {
        member,
        peer,
        is_one_way,
    }
}
