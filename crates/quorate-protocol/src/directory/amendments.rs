//! Decides which definition each occurrence of a series has.
//!
//! An occurrence has a chain of registers. Each decides an amendment or the end of the chain, and the
//! occurrence has the last amendment, or else the definition of its predecessor. No party proposes an
//! input or a closing before the chain has ended, so all of them belong to one definition.

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_AMENDMENT_COUNT;
use quorate_api::plan::Closing;
use quorate_api::request::AmendmentProposal;
use quorate_api::specification::{Definition, JobInstance};
use quorate_types::ids::encode_value;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::{Directory, JobRegister, JobRegisters, ProposalKind};
use crate::content::Content;

/// The decided amendment registers of one occurrence.
pub(crate) struct AmendmentChain {
    last: Option<AmendmentProposal>,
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

impl Directory {
    /// Reads the chain of `instance`, which may have any definition of its series.
    pub(crate) fn read_amendments(&self, instance: &JobInstance) -> AmendmentChain {
        let id = instance.get_id();
        let get_decision = |register| self.registers.get_decision(&id.to_register_key(register));
        let has_no_suffix = |value: &bytes::Bytes| {
            matches!(postcard::take_from_bytes::<Closing>(value), Ok((_, [])))
        };
        let mut chain = AmendmentChain {
            last: None,
            position: 0,
            has_ended: instance.get_amendment_deadline().is_none()
                || get_decision(JobRegister::Closing).is_some_and(has_no_suffix),
        };
        while !chain.has_ended
            && let position = chain.position
            && let Some(value) = get_decision(JobRegister::Amendment { position })
            && let Ok(amendment) = postcard::from_bytes::<Option<_>>(value)
        {
            chain.position += 1;
            chain.has_ended = amendment.is_none() || chain.position == MAX_AMENDMENT_COUNT;
            chain.last = amendment.or(chain.last);
        }
        chain
    }

    /// Returns the job `id` under the amendments that this party knows, and whether its definition is final.
    pub(crate) fn find_instance(&self, id: &JobId) -> Option<(JobInstance, bool)> {
        let jobs = self
            .jobs
            .range(id.with_occurrence(None)..=id.with_report(None));
        let (_, job) = jobs.rev().find(|(id, _)| id.get_report().is_none())?;
        let mut instance = job.instance.clone();
        if self.archive.contains_job(&job.get_id()) {
            return (instance.occurrence == id.get_occurrence()).then_some((instance, true));
        }
        loop {
            let chain = self.read_amendments(&instance);
            if let Some(amendment) = chain.last {
                instance.definition = amendment.definition;
            }
            if !chain.has_ended || instance.occurrence == id.get_occurrence() {
                instance.occurrence = id.get_occurrence();
                return Some((instance, chain.has_ended));
            }
            instance.occurrence = Some(instance.occurrence? + 1);
        }
    }

    /// Returns the final definition of the predecessor of `id`, or the first one if there is no predecessor.
    pub(crate) fn find_inherited_definition(&self, id: &JobId) -> Option<Signed<Definition>> {
        let Some(predecessor) = id.get_predecessor() else {
            return self.get_definition(id);
        };
        let entry = self.archive.get_entry(&predecessor);
        let tombstone = self.registers.get_tombstone(&predecessor.to_group());
        if let Some(tombstone) =
            (entry.as_ref().map(|entry| &entry.tombstone[..])).or(tombstone.map(|value| &value[..]))
        {
            return match postcard::take_from_bytes::<Closing>(tombstone).ok()? {
                (_, []) => self.get_definition(id),
                (_, definition) => postcard::from_bytes(definition).ok(),
            };
        }
        let (instance, is_final) = self.find_instance(&predecessor)?;
        is_final.then_some(instance.definition)
    }

    /// Returns the instance that the job `id` opens with, and whether it can still be amended.
    pub(super) fn build_instance(&self, id: &JobId) -> Option<(JobInstance, bool)> {
        let mut instance = JobInstance {
            definition: self.find_inherited_definition(id)?,
            occurrence: id.get_occurrence(),
        };
        let chain = self.read_amendments(&instance);
        if let Some(amendment) = chain.last {
            instance.definition = amendment.definition;
        }
        Some((instance, !chain.has_ended))
    }

    /// Keeps the blobs of the last amendment of `id`. A job that it supersedes is removed, and opens again.
    pub(super) fn apply_amendments(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
    ) -> Option<()> {
        let occurrence = Some(id.get_occurrence().filter(|_| id.get_report().is_none())?);
        if self.jobs.get(id).is_some_and(|job| !job.is_amendable) {
            return None;
        }
        let definition = self.get_definition(id)?;
        let chain = self.read_amendments(&JobInstance {
            definition,
            occurrence,
        });
        if let Some(AmendmentProposal { definition, tables }) = chain.last {
            let blobs = definition.value.specification.iter_content().chain(tables);
            self.retained_blobs.add_blobs(now, content, id, blobs);
            if self.jobs.get(id)?.instance.definition != definition {
                self.superseded_jobs.insert(id.clone());
                return None;
            }
        }
        self.jobs.get_mut(id)?.is_amendable = !chain.has_ended;
        Some(())
    }

    /// Proposes to end the chains of the open occurrences and their successors whose time has come.
    pub(super) fn end_due_amendments(&mut self, now: Timestamp) {
        let mut instances = Vec::new();
        for (id, job) in self.iter_open_jobs() {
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
        self.proposed_chain_ends
            .retain(|key| self.registers.is_pending(key));
        for instance in instances {
            if instance.get_amendment_deadline() <= Some(now) {
                self.end_amendments(&instance, ProposalKind::Default);
            }
        }
    }

    /// Proposes to end the chain of the job `id`, because a client needs its definition to be final.
    pub(crate) fn request_final_definition(&mut self, id: &JobId) {
        if let Some(job) = self
            .jobs
            .get(id)
            .filter(|job| job.is_amendable && self.is_synced())
        {
            self.end_amendments(&job.instance.clone(), ProposalKind::Requested);
        }
    }

    fn end_amendments(&mut self, instance: &JobInstance, kind: ProposalKind) {
        let AmendmentChain {
            position,
            has_ended,
            ..
        } = self.read_amendments(instance);
        let key = instance
            .get_id()
            .to_register_key(JobRegister::Amendment { position });
        if has_ended || self.proposed_chain_ends.contains(&key) {
            return;
        }
        let value = encode_value(&None::<AmendmentProposal>).into();
        let result = match kind {
            ProposalKind::Requested => self.registers.propose_value(key.clone(), value),
            ProposalKind::Default => self.registers.propose_default(key.clone(), value),
        };
        // A later tick repeats a refused proposal.
        self.proposed_chain_ends.extend(result.ok().map(|()| key));
    }
}
