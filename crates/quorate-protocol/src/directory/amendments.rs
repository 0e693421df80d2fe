//! Decides which definition each occurrence of a series has.
//!
//! An occurrence has a chain of registers. Each decides an amendment, a confirmation or the end of the
//! chain, and the occurrence has the last amendment, or else the definition of its predecessor. No party
//! proposes an input or a closing before the chain has ended, so all of them belong to one definition.
//! An end can also declare later occurrences missed. Those have no chain, as [`catch_up`] explains.
//! The end for a late input leaves the banks to one further register.

mod cancellation;
mod catch_up;
mod proposer;
mod skipped_queue;

use std::collections::BTreeSet;

use quorate_agreement::register::{RegisterKey, Registers};
use quorate_api::job_id::JobId;
use quorate_api::limits::{MAX_AMENDMENT_COUNT, MAX_AMENDMENT_REQUEST_COUNT};
use quorate_api::plan::Closing;
use quorate_api::request::{AmendmentProposal, AmendmentRegister, AmendmentRequest};
use quorate_api::specification::JobInstance;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::cancellation::{Cancellation, Cancellations};
pub(crate) use self::catch_up::MissedOccurrences;
pub(super) use self::catch_up::MissedRange;
pub(crate) use self::proposer::SeriesProposer;
pub(super) use self::skipped_queue::SkippedQueue;
use super::{Directory, Job, JobRegister, JobRegisters};

/// The origin of a proposal.
#[derive(Clone, Copy)]
enum ProposalKind {
    /// A client. One party's proposal suffices.
    Requested,
    /// This party, because of its clock. It takes effect when t+1 parties agree.
    Default,
    /// Like `Requested`, for a late input. Banks can still join the occurrence until it opens.
    LateInput,
}

/// What one register of a chain decides. The first two variants have the encoding of release 0.2.0.
/// The proposer's version of the roster follows, as [`append_version`] adds it.
#[derive(Serialize, Deserialize)]
enum ChainValue {
    End,
    Amendment(Box<AmendmentProposal>),
    Request(Box<AmendmentRequest>),
    /// The end of a chain whose occurrence takes no input, because its period had elapsed.
    Missed,
    /// Like `Missed`, and so are the following occurrences up to this one.
    MissedUntil(u32),
    /// The end of the amendments. The next register decides only a version of the roster.
    AmendmentsEnd,
}

/// The decided amendment registers of one occurrence.
pub(super) struct AmendmentChain {
    pub last: Option<AmendmentProposal>,
    /// The position of the first undecided register.
    pub position: u32,
    pub has_ended: bool,
    /// Whether the definition is final, but `roster_version` is not. The occurrence then takes only late inputs.
    pub awaits_banks: bool,
    /// The occurrences that the end declares missed.
    pub missed_range: Option<MissedRange>,
    /// The latest version of the roster that a register names. The occurrence has a slot for each of its banks.
    pub roster_version: u32,
}

/// Appends `roster_version` to `encoded`. Version 0 is omitted, as by the releases up to 0.3.0.
pub(super) fn append_version(mut encoded: Vec<u8>, roster_version: u32) -> Vec<u8> {
    if roster_version > 0 {
        encoded.extend(encode_value(&roster_version));
    }
    encoded
}

/// Decodes a result of [`append_version`].
fn split_version<T: DeserializeOwned>(data: &[u8]) -> Option<(T, u32)> {
    let (value, suffix) = postcard::take_from_bytes(data).ok()?;
    Some((value, postcard::from_bytes(suffix).unwrap_or_default()))
}

/// Returns the start of `value` and the version of the roster that follows it, if `key` is in an amendment chain.
pub(super) fn split_chain_value(key: &RegisterKey, value: &[u8]) -> Option<(Vec<u8>, u32)> {
    JobId::from_group(&key.group)?;
    let is_in_chain = matches!(
        JobRegister::from_index(key.index)?,
        JobRegister::Amendment { .. }
    );
    let (value, roster_version) = is_in_chain.then(|| split_version::<ChainValue>(value))??;
    Some((encode_value(&value), roster_version))
}

/// Returns the value of the closing register of `job`. Only an occurrence that is missed, or has amendments
/// of its own or added banks, has a suffix, so a closing of release 0.1.0 stands for an empty chain.
pub(super) fn encode_closing(job: &Job, mut closing: Vec<u8>) -> Vec<u8> {
    let has_chain = job.get_revision() > 0 || job.missed_range.is_some();
    closing.extend(has_chain.then_some(1));
    closing
}

/// Returns the tombstone of `job`. It keeps an amended definition and a missed range for the successor.
pub(super) fn encode_tombstone(job: &Job, closing: Closing) -> Vec<u8> {
    let instance = &job.instance;
    let range = (job.missed_range).filter(|range| instance.occurrence < Some(range.last));
    match (range, instance.get_specification().get_amendment()) {
        (Some(range), _) => [
            encode_value(&(closing, &instance.definition)),
            range.encode_bytes(),
        ]
        .concat(),
        (None, Some(_)) => encode_value(&(closing, &instance.definition)),
        (None, None) => encode_value(&closing),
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
        awaits_banks: false,
        missed_range: None,
        roster_version: 0,
    };
    let mut amendment_count = 0;
    while (!chain.has_ended || chain.awaits_banks)
        && let position = chain.position
        && let Some(value) = get_decision(JobRegister::Amendment { position })
        && let Some((value, roster_version)) = split_version(value)
    {
        chain.roster_version = chain.roster_version.max(roster_version);
        let (is_end, amendment) = match value {
            _ if std::mem::take(&mut chain.awaits_banks) => (true, None),
            ChainValue::AmendmentsEnd => {
                chain.awaits_banks = position + 1 < MAX_AMENDMENT_REQUEST_COUNT;
                (true, None)
            }
            ChainValue::End => (true, None),
            ChainValue::Missed => {
                chain.missed_range = id
                    .get_occurrence()
                    .map(|first| MissedRange::new(first, first, chain.roster_version));
                (true, None)
            }
            ChainValue::MissedUntil(last) => {
                chain.missed_range = id
                    .get_occurrence()
                    .map(|first| MissedRange::new(first, last, chain.roster_version));
                (true, None)
            }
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
    /// Yields the occurrences from `job` on with their chains, up to the first chain that has not ended.
    /// It passes over those that follow the first of a missed range.
    pub(super) fn iter_chains(
        &self,
        job: &Job,
    ) -> impl Iterator<Item = (JobInstance, AmendmentChain)> + use<'_> {
        let read_chain = |mut instance: JobInstance| {
            let chain = read_amendments(&self.registers, &instance);
            if let Some(amendment) = &chain.last {
                instance.definition = amendment.definition.clone();
            }
            (instance, chain)
        };
        let first = match job.missed_range.filter(|_| job.is_skipped()) {
            Some(range) => (job.instance.clone(), range.to_chain()),
            None => read_chain(job.instance.clone()),
        };
        std::iter::successors(Some(first), move |(instance, chain)| {
            let last = (chain.missed_range.map(|range| range.last)).or(instance.occurrence);
            Some(read_chain(JobInstance {
                occurrence: Some(last.filter(|_| chain.has_ended)?.checked_add(1)?),
                definition: instance.definition.clone(),
            }))
        })
    }

    /// Returns whether the creator of the series has signed the amendment in `value`, and the occurrences that it declares missed have
    /// ended by the wall time `now`. `value` belongs to the chain of `id`.
    pub(super) fn verify_chain_value(&self, id: &JobId, value: &[u8], now: Timestamp) -> bool {
        let has_ended = |last: Option<u32>| {
            self.get_definition(id).is_some_and(|definition| {
                let now = now + definition.value.get_timer_tolerance();
                last < definition.value.find_occurrence(now)
            })
        };
        let is_signed = |AmendmentProposal { definition, .. }: &AmendmentProposal| {
            (self.get_definition(id)).is_some_and(|first| first.signer == definition.signer)
                && self.verify_definition(id, definition)
        };
        let Some((value, roster_version)) = split_version(value) else {
            return false;
        };
        roster_version <= self.roster.get_version()
            && match value {
                ChainValue::Missed => has_ended(id.get_occurrence()),
                ChainValue::MissedUntil(last) => has_ended(Some(last)),
                ChainValue::Amendment(amendment) => is_signed(&amendment),
                ChainValue::Request(request) => request.amendment.as_ref().is_none_or(is_signed),
                _ => true,
            }
    }

    /// Returns whether this party knows that the series with the name of `id` has no further occurrence.
    pub(crate) fn has_series_ended(&self, id: &JobId) -> bool {
        (self.iter_occurrences(id).next_back())
            .and_then(|(_, job)| job.get_decided_closing())
            .is_some_and(Closing::is_end_of_series)
    }

    /// Returns whether `request` has won the register at `position` in the chain of `id`, once that is decided.
    pub(crate) fn has_request_won(
        &self,
        id: &JobId,
        position: u32,
        request: &AmendmentRequest,
    ) -> Option<bool> {
        let key = id.to_register_key(JobRegister::Amendment { position });
        Some(
            self.registers
                .get_decision(&key)?
                .starts_with(&encode_request(request)),
        )
    }

    /// Returns the most reports that an amendment gives to the last opened occurrence of `series` or a later one.
    pub(crate) fn count_amended_reports(&self, series: &JobId) -> usize {
        let Some((_, last)) = self.iter_occurrences(series).next_back() else {
            return 0;
        };
        let amendments = self.iter_chains(last).filter_map(|(_, chain)| chain.last);
        (amendments.map(|last| last.tables.len()).max()).unwrap_or(0)
    }

    /// Returns the first register in the chains of `series` that this party does not know to be decided.
    pub(crate) fn find_amendment_register(&self, series: &JobId) -> Option<AmendmentRegister> {
        let (id, last) = self.iter_occurrences(series).next_back()?;
        if self.archive.contains_job(id) {
            return None;
        }
        let (job, chain) = self.iter_chains(last).find(|(_, chain)| !chain.has_ended)?;
        let position = chain.position;
        Some(AmendmentRegister {
            job,
            position,
            roster_version: self.roster.get_version(),
        })
    }
}

fn encode_request(request: &AmendmentRequest) -> Vec<u8> {
    encode_value(&ChainValue::Request(Box::new(request.clone())))
}

/// Returns the last occurrence from `instance` on whose period has elapsed at the wall time `now`.
fn find_last_missed(instance: &JobInstance, now: Timestamp) -> Option<u32> {
    let last = instance.definition.value.find_occurrence(now)? - 1;
    (instance.occurrence <= Some(last)).then_some(last)
}

#[derive(Default)]
pub(super) struct ChainEnds {
    /// The undecided amendment registers for which this party has proposed the end of the chain.
    proposed_keys: BTreeSet<RegisterKey>,
    /// The confirmed wall time of the last tick.
    ticked_at: Timestamp,
    /// The version of the roster that the ends name.
    roster_version: u32,
}

impl ChainEnds {
    pub(super) fn new(roster_version: u32) -> Self {
        Self {
            roster_version,
            ..Self::default()
        }
    }

    pub(super) fn set_roster_version(&mut self, version: u32) {
        self.roster_version = version;
    }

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
                .filter(|_| id.get_report().is_none() && !job.is_skipped())
            else {
                continue;
            };
            let last = job
                .instance
                .definition
                .value
                .find_occurrence(now + series.get_timer_tolerance());
            let own = id.get_occurrence().filter(|_| job.is_amendable);
            // The end of the own chain may declare the successor missed.
            let may_skip = job.is_amendable && find_last_missed(&job.instance, now).is_some();
            let next = (job.missed_range.map(|range| range.last))
                .or(id.get_occurrence())
                .and_then(|number| number.checked_add(1))
                .filter(|_| !may_skip);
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
        self.ticked_at = now;
        self.proposed_keys.retain(|key| registers.is_pending(key));
        for instance in instances {
            if instance.get_amendment_deadline() <= Some(now) {
                self.propose_end(registers, &instance, ProposalKind::Default);
            }
        }
    }

    fn propose_end(
        &mut self,
        registers: &mut Registers,
        instance: &JobInstance,
        kind: ProposalKind,
    ) {
        let AmendmentChain {
            position,
            has_ended,
            awaits_banks,
            ..
        } = read_amendments(registers, instance);
        let key = instance
            .get_id()
            .to_register_key(JobRegister::Amendment { position });
        let is_early = matches!(kind, ProposalKind::LateInput)
            && instance.get_amendment_deadline() > Some(self.ticked_at);
        if (has_ended && (is_early || !awaits_banks)) || self.proposed_keys.contains(&key) {
            return;
        }
        // An occurrence that may have a late input is not skipped.
        let last_missed = find_last_missed(instance, self.ticked_at).filter(|_| !awaits_banks);
        let end = encode_value(&match last_missed {
            Some(last) => ChainValue::MissedUntil(last),
            None if is_early => ChainValue::AmendmentsEnd,
            None => ChainValue::End,
        });
        let value = append_version(end, self.roster_version).into();
        let result = match kind {
            ProposalKind::Requested | ProposalKind::LateInput => {
                registers.propose_value(key.clone(), value)
            }
            ProposalKind::Default => registers.propose_default(key.clone(), value),
        };
        // A later tick repeats a refused proposal.
        self.proposed_keys.extend(result.ok().map(|()| key));
    }
}

#[cfg(test)]
mod tests {
    use quorate_agreement::register::MAX_UNDECIDED_COUNT;

    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{create_context, create_resources, delete_group, get_job_id};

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
            assert_eq!(ends.proposed_keys.contains(&key), expected);
        }
        delete_group(&mut directory.registers, key.group, vec![0].into());
        ends.propose_due_ends(deadline, &mut directory.registers, directory.jobs.iter());
        assert!(ends.proposed_keys.is_empty());
    }

    #[test]
    fn refused_end_is_proposed_again() {
        let mut directory = create_resources(&mut create_context(&mut Outbox::default())).directory;
        let (registers, instance) = (
            &mut directory.registers,
            &directory.jobs[&get_job_id()].instance,
        );
        let group = bytes::Bytes::from_static(b"other");
        for position in 0..MAX_UNDECIDED_COUNT as u32 {
            let key = RegisterKey {
                group: group.clone(),
                index: JobRegister::Amendment { position }.to_index(),
            };
            registers.propose_value(key, vec![0].into()).unwrap();
        }
        let key = get_job_id().to_register_key(JobRegister::Amendment { position: 0 });
        let mut ends = ChainEnds::default();
        ends.propose_end(registers, instance, ProposalKind::Requested);
        assert!(!registers.is_pending(&key));
        delete_group(registers, group, vec![0].into());
        ends.propose_end(registers, instance, ProposalKind::Requested);
        assert!(registers.is_pending(&key));
    }
}
