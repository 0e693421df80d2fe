//! Decides which definition each occurrence of a series has.
//!
//! An occurrence has a chain of registers. Each decides an amendment, a confirmation or the end of the
//! chain, and the occurrence has the last amendment, or else the definition of its predecessor. No party
//! proposes an input or a closing before the chain has ended, so all of them belong to one definition.

mod catch_up;

use std::collections::BTreeSet;

use quorate_api::job_id::JobId;
use quorate_api::limits::{MAX_AMENDMENT_COUNT, MAX_AMENDMENT_REQUEST_COUNT};
use quorate_api::plan::Closing;
use quorate_api::request::{AmendmentProposal, AmendmentRegister, AmendmentRequest};
use quorate_api::specification::JobInstance;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Directory, Job, JobRegister, JobRegisters, ProposalKind};
use crate::register::{RegisterKey, Registers};

/// What one register of a chain decides. The first two variants have the encoding of release 0.2.0.
#[derive(Serialize, Deserialize)]
enum ChainValue {
    End,
    Amendment(Box<AmendmentProposal>),
    Request(Box<AmendmentRequest>),
    /// The end of a chain whose occurrence takes no input, because its period had elapsed.
    Missed,
}

/// The decided amendment registers of one occurrence.
pub(super) struct AmendmentChain {
    pub last: Option<AmendmentProposal>,
    /// The position of the first undecided register.
    pub position: u32,
    pub has_ended: bool,
}

/// Returns the value of the closing register of `instance`. Only an occurrence with amendments of its own
/// has a suffix, so a closing of release 0.1.0 stands for an empty chain.
pub(super) fn encode_closing(instance: &JobInstance, mut closing: Vec<u8>) -> Vec<u8> {
    closing.extend((instance.count_own_amendments() > 0).then_some(1));
    closing
}

/// Returns the tombstone of `instance`. It keeps an amended definition for the successor.
pub(super) fn encode_tombstone(instance: &JobInstance, closing: Closing) -> Vec<u8> {
    match instance.get_specification().get_amendment() {
        Some(_) => encode_value(&(closing, &instance.definition)),
        None => encode_value(&closing),
    }
}

/// Reads the chain of `instance`, which may have any definition of its series.
pub(super) fn read_amendments(registers: &Registers, instance: &JobInstance) -> AmendmentChain {
    let id = instance.get_id();
    let get_decision = |register| registers.get_decision(&id.to_register_key(register));
    let has_no_suffix =
        |value: &bytes::Bytes| matches!(postcard::take_from_bytes::<Closing>(value), Ok((_, [])));
    let mut chain = AmendmentChain {
        last: None,
        position: 0,
        has_ended: instance.get_amendment_deadline().is_none()
            || get_decision(JobRegister::Closing).is_some_and(has_no_suffix),
    };
    let mut amendment_count = 0;
    while !chain.has_ended
        && let position = chain.position
        && let Some(value) = get_decision(JobRegister::Amendment { position })
        && let Ok(value) = postcard::from_bytes(value)
    {
        let (is_end, amendment) = match value {
            ChainValue::End | ChainValue::Missed => (true, None),
            ChainValue::Amendment(amendment) => (false, Some(*amendment)),
            ChainValue::Request(request) => (false, request.amendment),
        };
        amendment_count += u32::from(amendment.is_some());
        chain.position += 1;
        chain.has_ended = is_end
            || amendment_count == MAX_AMENDMENT_COUNT
            || chain.position == MAX_AMENDMENT_REQUEST_COUNT;
        chain.last = amendment.or(chain.last);
    }
    chain
}

impl Directory {
    /// Returns whether this party knows that the series with the name of `id` has no further occurrence.
    pub(crate) fn has_series_ended(&self, id: &JobId) -> bool {
        (self.iter_occurrences(id).next_back())
            .and_then(|(_, job)| job.get_decided_closing())
            .is_some_and(Closing::is_end_of_series)
    }

    /// Returns the value that a register of a chain has if `request` wins it.
    pub(crate) fn build_chain_value(request: &AmendmentRequest) -> impl Serialize + use<> {
        ChainValue::Request(Box::new(request.clone()))
    }

    /// Returns the most reports that an amendment gives to the last opened occurrence of `series` or a later one.
    pub(crate) fn count_amended_reports(&self, series: &JobId) -> usize {
        let Some((_, last)) = self.iter_occurrences(series).next_back() else {
            return 0;
        };
        let (mut job, mut report_count) = (last.instance.clone(), 0);
        loop {
            let chain = read_amendments(&self.registers, &job);
            report_count = report_count.max(chain.last.map_or(0, |last| last.tables.len()));
            job.occurrence = job.occurrence.and_then(|number| number.checked_add(1));
            if !chain.has_ended || job.occurrence.is_none() {
                return report_count;
            }
        }
    }

    /// Returns the first register in the chains of `series` that this party does not know to be decided.
    pub(crate) fn find_amendment_register(&self, series: &JobId) -> Option<AmendmentRegister> {
        let (id, last) = self.iter_occurrences(series).next_back()?;
        if self.archive.contains_job(id) {
            return None;
        }
        let mut job = last.instance.clone();
        loop {
            let chain = read_amendments(&self.registers, &job);
            if let Some(amendment) = chain.last {
                job.definition = amendment.definition;
            }
            if !chain.has_ended {
                let position = chain.position;
                return Some(AmendmentRegister { job, position });
            }
            job.occurrence = Some(job.occurrence?.checked_add(1)?);
        }
    }
}

/// Returns whether the successor of `instance` is scheduled to have opened at the wall time `now`.
fn has_period_elapsed(instance: &JobInstance, now: Timestamp) -> bool {
    instance.definition.value.find_occurrence(now) > instance.occurrence
}

/// The undecided amendment registers for which this party has proposed the end of the chain.
#[derive(Default)]
pub(super) struct ChainEnds(BTreeSet<RegisterKey>);

impl ChainEnds {
    /// Proposes to end the chains of the open occurrences and their successors whose time has come.
    pub(super) fn propose_due_ends<'a>(
        &mut self,
        now: Timestamp,
        registers: &mut Registers,
        open_jobs: impl Iterator<Item = (&'a JobId, &'a Job)>,
    ) {
        let mut instances = Vec::new();
        for (id, job) in open_jobs {
            let Some(series) = job
                .instance
                .get_specification()
                .series
                .filter(|_| id.get_report().is_none())
            else {
                continue;
            };
            let last = job
                .instance
                .definition
                .value
                .find_occurrence(now + series.get_timer_tolerance());
            let own = id.get_occurrence().filter(|_| job.is_amendable);
            let next = id.get_successor().and_then(|id| id.get_occurrence());
            for occurrence in [own, next]
                .into_iter()
                .filter(|&number| number.is_some() && number <= last)
            {
                let definition = job.instance.definition.clone();
                instances.push(JobInstance {
                    definition,
                    occurrence,
                });
            }
        }
        self.0.retain(|key| registers.is_pending(key));
        for instance in instances {
            if instance.get_amendment_deadline() <= Some(now) {
                let is_missed = has_period_elapsed(&instance, now);
                self.propose_end(registers, &instance, ProposalKind::Default, is_missed);
            }
        }
    }

    pub(super) fn propose_end(
        &mut self,
        registers: &mut Registers,
        instance: &JobInstance,
        kind: ProposalKind,
        is_missed: bool,
    ) {
        let AmendmentChain {
            position,
            has_ended,
            ..
        } = read_amendments(registers, instance);
        let key = instance
            .get_id()
            .to_register_key(JobRegister::Amendment { position });
        if has_ended || self.0.contains(&key) {
            return;
        }
        let value = encode_value(&if is_missed {
            ChainValue::Missed
        } else {
            ChainValue::End
        })
        .into();
        let result = match kind {
            ProposalKind::Requested => registers.propose_value(key.clone(), value),
            ProposalKind::Default => registers.propose_default(key.clone(), value),
        };
        // A later tick repeats a refused proposal.
        self.0.extend(result.ok().map(|()| key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{create_context, create_resources, get_job_id};
    use crate::register::MAX_UNDECIDED_COUNT;

    #[test]
    fn end_of_the_successors_chain_is_proposed_at_its_amendment_deadline() {
        let mut directory = create_resources(&mut create_context(&mut Outbox::default())).directory;
        let mut successor = directory.jobs[&get_job_id()].instance.clone();
        successor.occurrence = successor.occurrence.map(|number| number + 1);
        let key = (successor.get_id()).to_register_key(JobRegister::Amendment { position: 0 });
        let deadline = successor.get_amendment_deadline().unwrap();
        let mut ends = ChainEnds::default();
        for (now, expected) in [(Timestamp(deadline.0 - 1), false), (deadline, true)] {
            ends.propose_due_ends(now, &mut directory.registers, directory.jobs.iter());
            assert_eq!(directory.registers.is_pending(&key), expected);
            assert_eq!(ends.0.contains(&key), expected);
        }
        (directory.registers.delete_group(key.group, vec![0].into())).unwrap();
        ends.propose_due_ends(deadline, &mut directory.registers, directory.jobs.iter());
        assert!(ends.0.is_empty());
    }

    #[test]
    fn refused_end_is_proposed_again() {
        let mut directory = create_resources(&mut create_context(&mut Outbox::default())).directory;
        let (registers, instance) = (
            &mut directory.registers,
            &directory.jobs[&get_job_id()].instance,
        );
        let group = bytes::Bytes::from_static(b"other");
        for index in 0..MAX_UNDECIDED_COUNT as u32 {
            let key = RegisterKey {
                group: group.clone(),
                index,
            };
            registers.propose_value(key, vec![0].into()).unwrap();
        }
        let key = get_job_id().to_register_key(JobRegister::Amendment { position: 0 });
        let mut ends = ChainEnds::default();
        ends.propose_end(registers, instance, ProposalKind::Requested, false);
        assert!(!registers.is_pending(&key));
        registers.delete_group(group, vec![0].into()).unwrap();
        ends.propose_end(registers, instance, ProposalKind::Requested, false);
        assert!(registers.is_pending(&key));
    }
}
