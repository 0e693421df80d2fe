//! Random fault schedules that stay within the assumptions of the promises.

use std::ops::Range;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_types::ids::PartySet;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::history::FaultKind::{self, *};

/// Faults of parties that P3 counts as unresponsive.
const OUTAGES: [FaultKind; 7] = [
    Kill, PowerLoss, Freeze, Partition, OneWayCut, SlowLink, SlowDisk,
];
const OTHER_FAULTS: [FaultKind; 5] = [LinkCut, LossyLink, SlowUplink, FullDisk, DiskErrors];

/// A wrong clock counts as wrong until its last heartbeat has arrived and expired.
const MIN_CLOCK_FAULT_GAP: Duration = Duration::from_secs(1);

const RESTART_DURATION: Duration = Duration::from_millis(100);

/// One fault and its time.
#[derive(Clone, Debug)]
pub struct ScheduledFault {
    /// What happens.
    pub kind: FaultKind,
    /// To whom.
    pub parties: PartySet,
    /// When it starts.
    pub start: Duration,
    /// When it ends, if ever.
    pub end: Option<Duration>,
}

/// Draws faults that start within a period.
pub(crate) struct ScheduleBuilder<'a> {
    pub parameters: SharingParameters,
    pub period: Range<Duration>,
    pub random: &'a mut ChaCha8Rng,
}

impl ScheduleBuilder<'_> {
    /// Returns outages of at most n-(2t+1) parties, so that P3 applies throughout.
    pub fn draw_minority_outages(&mut self) -> Vec<ScheduledFault> {
        let targets = self.choose_parties(self.get_parties(), self.get_slack());
        let draw_outage = |party| {
            let mut fault = self.draw_fault(&OUTAGES, PartySet::from_iter([party]));
            fault.end.take_if(|_| self.random.random_bool(0.5));
            fault
        };
        targets.iter().map(draw_outage).collect()
    }

    /// Returns outages of n-(2t+1) parties. Some start in the period, and other parties restart
    /// after them, and so lack their dealings. The rest start within `late_period`.
    pub fn draw_changing_outages(&mut self, late_period: Range<Duration>) -> Vec<ScheduledFault> {
        let targets = self.choose_parties(self.get_parties(), self.get_slack());
        let [early_count, restart_count] =
            [(); 2].map(|_| self.random.random_range(1..=self.get_slack()));
        let early = self.choose_parties(targets, early_count);
        let mut faults = vec![ScheduledFault {
            kind: Kill,
            parties: self.choose_parties(self.get_parties() - targets, restart_count),
            start: self.period.end,
            end: Some(self.period.end + RESTART_DURATION),
        }];
        for party in targets.iter() {
            let mut fault = self.draw_fault(&OUTAGES, PartySet::from_iter([party]));
            if !early.contains(party) {
                fault.start = self.random.random_range(late_period.clone());
            }
            faults.push(ScheduledFault { end: None, ..fault });
        }
        faults
    }

    /// Returns corrupted memory at up to t parties, often in a quorum of exactly 2t+1.
    pub fn draw_corruption(&mut self) -> Vec<ScheduledFault> {
        let absent_count = self
            .random
            .random_range(0..=3 * self.get_slack())
            .min(self.get_slack());
        let absent = self.choose_parties(self.get_parties(), absent_count);
        let corrupted_count = self.random.random_range(1..=self.parameters.threshold);
        let corrupted = self.choose_parties(self.get_parties() - absent, corrupted_count);
        let end = Some(self.random.random_range(self.period.clone()));
        vec![
            ScheduledFault {
                kind: Kill,
                parties: absent,
                start: self.period.start,
                end: Some(self.period.end),
            },
            ScheduledFault {
                kind: CorruptedMemory,
                parties: corrupted,
                start: self.period.start,
                end,
            },
        ]
    }

    /// Returns faults of any kind and extent. At most t parties lose or corrupt state, and the
    /// faults that never end leave a quorum with n-2t intact parties.
    pub fn draw_any_faults(&mut self) -> Vec<ScheduledFault> {
        let SharingParameters {
            party_count,
            threshold,
            ..
        } = self.parameters;
        let kinds: Vec<_> = OUTAGES.into_iter().chain(OTHER_FAULTS).collect();
        let mut faults = Vec::new();
        let max_fault_count = if self.random.random_bool(0.5) { 8 } else { 40 };
        for _ in 0..self.random.random_range(0..max_fault_count) {
            let count = match self.random.random_range(0..max_fault_count / 2 + 2) {
                0 => party_count,
                1 | 2 => self.random.random_range(1..party_count),
                _ => 1,
            };
            let parties = self.choose_parties(self.get_parties(), count);
            faults.push(self.draw_fault(&kinds, parties));
        }

        let damaged_count = if self.random.random_bool(0.6) {
            self.random.random_range(1..=threshold)
        } else {
            0
        };
        let damaged = self.choose_parties(self.get_parties(), damaged_count);
        let is_rollback_safe = party_count + damaged_count <= 4 * threshold + 1;
        let mut kinds = FaultKind::DAMAGING.to_vec();
        kinds.retain(|&kind| is_rollback_safe || kind != RestoredMachine);
        for party in damaged.iter() {
            for _ in 0..self.random.random_range(1..=max_fault_count / 4) {
                faults.push(self.draw_fault(&kinds, PartySet::from_iter([party])));
            }
        }

        // An input is saved at 2t+1 parties. It needs one of them with PRSS, and t+1 with shares.
        let redundant_holder_count = if self.parameters.is_dealt {
            threshold
        } else {
            2 * threshold
        };
        let max_absent_count = self.get_slack().min(redundant_holder_count - damaged_count);
        let absent_count = *[0, max_absent_count].choose(self.random).unwrap_or(&0);
        let absent = self.choose_parties(self.get_parties(), absent_count);
        let link = self.choose_parties(self.get_parties() - absent, 2);
        if absent_count > 0 {
            let outage = self.draw_fault(&[Kill, Freeze, Partition, OneWayCut], absent);
            faults.push(ScheduledFault {
                end: None,
                ..outage
            });
        }
        if self.random.random_bool(0.15) {
            faults.push(ScheduledFault {
                end: None,
                ..self.draw_fault(&[LinkCut], link)
            });
        }
        faults
    }

    /// Returns clock errors of up to t parties at a time, and of other parties each time.
    pub fn draw_clock_steps(&mut self) -> Vec<ScheduledFault> {
        let mut faults: Vec<ScheduledFault> = Vec::new();
        for _ in 0..*[0, 0, 4].choose(self.random).unwrap_or(&0) {
            let count = self.random.random_range(1..=self.parameters.threshold);
            let parties = self.choose_parties(self.get_parties(), count);
            let fault = self.draw_fault(&[FastClock, FastClock, SlowClock], parties);
            let is_before = |first: &ScheduledFault, second: &ScheduledFault| {
                first
                    .end
                    .is_some_and(|end| end + MIN_CLOCK_FAULT_GAP <= second.start)
            };
            if (faults.iter()).all(|other| is_before(other, &fault) || is_before(&fault, other)) {
                faults.push(fault);
            }
        }
        faults
    }

    fn draw_fault(&mut self, kinds: &[FaultKind], parties: PartySet) -> ScheduledFault {
        let start = self.random.random_range(self.period.clone());
        let max_duration_ms = [50, 500, 500, 6000][self.random.random_range(0..4)];
        let duration = Duration::from_millis(self.random.random_range(1..max_duration_ms));
        let kind = kinds[self.random.random_range(0..kinds.len())];
        ScheduledFault {
            kind,
            parties,
            start,
            end: Some(start + duration),
        }
    }

    fn choose_parties(&mut self, candidates: PartySet, count: usize) -> PartySet {
        candidates
            .iter()
            .choose_multiple(self.random, count)
            .into_iter()
            .collect()
    }

    fn get_parties(&self) -> PartySet {
        PartySet::with_all(self.parameters.party_count)
    }

    fn get_slack(&self) -> usize {
        self.parameters.party_count - self.parameters.get_quorum_size()
    }
}
