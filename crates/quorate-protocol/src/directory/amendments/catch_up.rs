//! Lets a series that is behind its schedule decide many occurrences at once, and end ahead of them.
//!
//! An occurrence whose chain ends as missed never takes an input. Its successor therefore carries what
//! its predecessor would pass on, and need not wait for its plan.

use quorate_api::job_id::JobId;
use quorate_api::plan::Closing;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use super::{ChainValue, encode_closing, has_period_elapsed, read_amendments};
use crate::directory::{Directory, JobRegister, JobRegisters, ProposalKind};

/// The most occurrences of one series that are decided at once.
const MAX_WINDOW_COUNT: usize = 128;
/// The most input slots of all such occurrences together. A report counts like an occurrence.
const MAX_WINDOW_SLOT_COUNT: usize = 2048;
/// The number of periods for which a proposed end of a series prevents another proposal.
const END_LOOKBACK_COUNT: u32 = 64;

impl Directory {
    /// Returns whether the chain of the occurrence `id` is known to have ended after its period.
    pub(crate) fn is_missed(&self, id: &JobId) -> bool {
        let keys = (0..).map(|position| id.to_register_key(JobRegister::Amendment { position }));
        keys.map_while(|key| self.registers.get_decision(&key))
            .any(|value| matches!(postcard::from_bytes(value), Ok(ChainValue::Missed)))
    }

    /// If the last opened occurrence of the series of `id` is missed, proposes the ends of the chains
    /// and the closings of the following ones whose periods have elapsed at the wall time `now`.
    pub(in crate::directory) fn propose_missed_occurrences(
        &mut self,
        now: Timestamp,
        id: &JobId,
    ) -> Option<()> {
        let (last_id, last) = self.iter_occurrences(id).next_back()?;
        if !has_period_elapsed(&last.instance, now) || !self.is_missed(last_id) || !self.is_ready()
        {
            return None;
        }
        let range = id.with_occurrence(Some(1))..=last_id.clone();
        let first = (self.open_jobs.range(range).next().unwrap_or(last_id)).get_occurrence()?;
        let (mut instance, key_epoch) = (last.instance.clone(), self.keys.find_plan_epoch()?);
        for occurrence in instance.occurrence?..first.saturating_add(self.compute_window_count(now))
        {
            instance.occurrence = Some(occurrence);
            let id = instance.get_id();
            let closing = self
                .find_closing(&id)
                .or(self.find_closing_vote(&id).map(|vote| vote.0));
            if closing.is_some_and(Closing::is_end_of_series) || !has_period_elapsed(&instance, now)
            {
                break;
            }
            if closing.is_some() || self.jobs.contains_key(&id) {
                continue;
            }
            (self.chain_ends).propose_end(
                &mut self.registers,
                &instance,
                ProposalKind::Default,
                true,
            );
            let key = id.to_register_key(JobRegister::Closing);
            if self.is_missed(&id) && !self.registers.is_pending(&key) {
                let mut amended = instance.clone();
                if let Some(amendment) = read_amendments(&self.registers, &instance).last {
                    amended.definition = amendment.definition;
                }
                let value = encode_closing(&amended, encode_value(&Closing::Run { key_epoch }));
                // The job proposes a refused closing again once it has opened.
                self.registers.propose_default(key, value.into()).ok()?;
            }
        }
        Some(())
    }

    /// Returns how many occurrences each lagging series may decide at once.
    fn compute_window_count(&self, now: Timestamp) -> u32 {
        let is_first = |id: &&JobId| {
            let predecessor = id.with_report(None).get_predecessor();
            has_period_elapsed(&self.jobs[*id].instance, now)
                && predecessor.is_none_or(|id| !self.open_jobs.contains(&id))
        };
        let slot_count =
            self.open_jobs.iter().filter(is_first).count() * self.roster.get_parties().len();
        MAX_WINDOW_COUNT.min(MAX_WINDOW_SLOT_COUNT / slot_count.max(1)) as u32
    }

    /// Returns the probable or decided closing in the register of `id`, and whether it is decided.
    fn find_closing_vote(&self, id: &JobId) -> Option<(Closing, bool)> {
        let key = id.to_register_key(JobRegister::Closing);
        let decision = self.registers.get_decision(&key);
        let value = decision.or(self.registers.get_probable(&key))?;
        Some((postcard::from_bytes(value).ok()?, decision.is_some()))
    }

    /// Proposes to end the series `id` with its first occurrence that is not due at the wall time `now`, if
    /// that should have opened but has not. Returns whether such an end is decided.
    pub(crate) fn end_lagging_series(&mut self, now: Timestamp, id: &JobId) -> Option<bool> {
        let (_, last) = self.iter_occurrences(id).next_back()?;
        let next = last.instance.occurrence?.checked_add(1)?;
        let current = last.instance.definition.value.find_occurrence(now)?;
        if current < next || self.has_series_ended(id) || !self.is_synced() {
            return None;
        }
        let (instance, _) = self.find_instance(&id.with_occurrence(Some(current)))?;
        let target = current.checked_add(u32::from(instance.get_deadline() <= now))?;
        let ends = (next.max(target.saturating_sub(END_LOOKBACK_COUNT))..=target.saturating_add(1))
            .filter_map(|occurrence| self.find_closing_vote(&id.with_occurrence(Some(occurrence))))
            .filter(|(closing, _)| closing.is_end_of_series());
        if let Some(is_decided) = ends.map(|(_, is_decided)| is_decided).max() {
            return Some(is_decided);
        }
        let id = id.with_occurrence(Some(target));
        let key = id.to_register_key(JobRegister::Closing);
        if self.find_closing_vote(&id).is_none() && !self.registers.is_pending(&key) {
            // The suffix says that the chain, which may not have ended, must be read.
            let value = encode_value(&(Closing::Cancelled { ends_series: true }, 1u8));
            self.registers.propose_value(key, value.into()).ok()?;
        }
        Some(false)
    }
}
