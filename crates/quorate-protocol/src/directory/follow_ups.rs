//! Spends the budget of a follow-up, and gives it the inputs of its source.
//!
//! The entry in the budget's chain is decided first, and the definition second. A party neither supports the
//! definition nor derives an input for it without the entry. `follow_up/model.rs` of `quorate-api` is the model.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::follow_up::{BudgetEntry, FollowUpAllowance, FollowUpRefusal, SpentBudget};
use quorate_api::limits::MAX_CLOCK_SKEW;
use quorate_api::plan::{Plan, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::specification::Definition;
use quorate_types::ids::{BankId, MemberId, encode_value};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::{Directory, JobId, JobRegister, JobRegisters, SavedPolicies, build_drop_key};

/// By series or single job, the follow-ups that wait for a change of it or of its budget.
#[derive(Default)]
pub(super) struct WaitingFollowUps(BTreeMap<JobId, BTreeSet<JobId>>);

impl WaitingFollowUps {
    pub(super) fn add_follow_up(&mut self, source: &JobId, id: &JobId) {
        let ids = self.0.entry(source.with_occurrence(None)).or_default();
        ids.insert(id.clone());
    }

    pub(super) fn take_follow_ups(&mut self, changed: &JobId) -> BTreeSet<JobId> {
        (self.0.remove(&changed.with_occurrence(None))).unwrap_or_default()
    }
}

/// Whether the budget has paid for a follow-up.
pub(crate) enum Payment {
    /// This party lacks the outcome of the source, or an entry of the chain.
    Unknown,
    /// The follow-up needs this entry at this position.
    Due(u32, Box<BudgetEntry>),
    Paid,
}

/// Reads the sources and the budgets of follow-ups.
pub(crate) struct FollowUps<'a> {
    directory: &'a Directory,
}

impl<'a> FollowUps<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        Self { directory }
    }

    /// Returns the plan of the finished job `source`, or `None` while it runs.
    pub(crate) fn find_source(&self, source: &JobId) -> Result<Option<&'a Plan>, Refusal> {
        let build_refusal =
            || Refusal::FollowUp(source.clone(), Box::new(FollowUpRefusal::Unfinished));
        let job = (self.directory.find_job(source)?)
            .filter(|job| job.get_failure().is_none() && !job.is_collecting())
            .ok_or_else(build_refusal)?;
        Ok(job
            .get_plan()
            .filter(|_| job.has_ended())
            .map(|plan| &*plan.value))
    }

    /// Returns `source` with the inputs that a follow-up with any recipients would take.
    pub(crate) fn add_approved_recipients(&self, mut source: Plan) -> Plan {
        let policies = SavedPolicies::new(self.directory);
        for (bank, input) in source.inputs.iter_mut().enumerate() {
            *input =
                (input.take()).map(|record| policies.add_all_approved_recipients(bank, record));
        }
        source
    }

    fn get_entry(&self, source: &JobId, position: u32) -> Option<BudgetEntry> {
        let key =
            (source.with_occurrence(None)).to_register_key(JobRegister::FollowUp { position });
        postcard::from_bytes(self.directory.registers.get_decision(&key)?).ok()
    }

    /// Returns the first position of a register that is undecided here, and the entries before it. Decisions arrive in
    /// any order, so it is `None` while one of those is missing.
    fn read_budget(&self, source: &Plan) -> Option<(u32, SpentBudget)> {
        let follow_up = source.describe_source();
        let get_entry = |position| self.get_entry(&follow_up.source, position);
        let end = (0..u32::BITS).rev().fold(0, |end, bit| {
            get_entry(end + (1 << bit) - 1).map_or(end, |_| end + (1 << bit))
        });
        let mut is_complete = get_entry(end).is_none();
        let entries = (0..end).rev().map_while(|position| {
            let entry = get_entry(position);
            is_complete &= entry.is_some();
            entry
        });
        let budget = SpentBudget::new(entries, &follow_up);
        is_complete.then_some((end, budget))
    }

    /// Checks that the inputs of `source` still count and exist at the wall time `now`.
    fn check_inputs(&self, source: &Plan, now: Timestamp) -> Result<(), FollowUpRefusal> {
        let Directory {
            roster,
            registers,
            archive,
            ..
        } = self.directory;
        // The clocks of 2t+1 parties have passed the window of an archived job.
        let archived_time = (archive.contains_job(&source.job.get_id())).then(|| {
            Some(Timestamp(
                source.get_follow_up_deadline()?.0.saturating_add(1),
            ))
        });
        source.check_source(roster, now.max(archived_time.flatten().unwrap_or_default()))?;
        source.check_banks(roster)?;
        source.refuse_banks(roster, FollowUpRefusal::DroppedInputs, |_, record| {
            (registers.get_decision(&build_drop_key(record.bundle.header.digest))).is_some()
        })
    }

    /// Returns what the consents of `source` allow `member` at the wall time `now`.
    pub(crate) fn compute_allowance(
        &self,
        source: &Plan,
        (member, now): (MemberId, Timestamp),
    ) -> Option<FollowUpAllowance> {
        let (_, budget) = self.read_budget(source)?;
        let outcome = (self.check_inputs(source, now))
            .and_then(|()| budget.check_follow_up(&self.directory.roster, source, (member, now)));
        Some(FollowUpAllowance {
            refusal: outcome.err(),
            ..budget.compute_allowance(source, now)
        })
    }

    /// Checks a new `definition` at the wall time `now`. A job that is no follow-up counts as paid.
    pub(crate) fn check_creation(
        &self,
        definition: &Signed<Definition>,
        now: Timestamp,
    ) -> Result<Payment, Refusal> {
        let Some(follow_up) = definition.value.specification.get_follow_up() else {
            return Ok(Payment::Paid);
        };
        let Some(source) = self.find_source(&follow_up.source)? else {
            return Ok(Payment::Unknown);
        };
        let build_refusal =
            |refusal| Refusal::FollowUp(follow_up.source.clone(), Box::new(refusal));
        self.check_inputs(source, now).map_err(build_refusal)?;
        if !matches_source(definition, source) {
            let cause = format!("the job differs from {}", follow_up.source);
            return Err(Refusal::InvalidRequest(cause));
        }
        self.find_payment(definition, source).map_err(build_refusal)
    }

    fn find_payment(
        &self,
        definition: &Signed<Definition>,
        source: &Plan,
    ) -> Result<Payment, FollowUpRefusal> {
        let Some((position, budget)) = self.read_budget(source) else {
            return Ok(Payment::Unknown);
        };
        let entry = budget.find_due_entry(&self.directory.roster, source, definition)?;
        Ok(entry.map_or(Payment::Paid, |entry| {
            Payment::Due(position, Box::new(entry))
        }))
    }

    /// Returns the plan whose inputs the follow-up `definition` takes, or `Some(None)` if that is gone or has failed.
    /// Returns `None` until this party knows that the source has finished, and that the follow-up is paid for.
    pub(super) fn find_paid_source(
        &self,
        definition: &Signed<Definition>,
    ) -> Option<Option<&'a Plan>> {
        let (directory, specification) = (self.directory, &definition.value.specification);
        let id = &specification.get_follow_up()?.source;
        if directory.check_not_deleted(id).is_err()
            || directory.archive.contains_job(id)
            || (directory.jobs.get(id))
                .is_some_and(|job| job.has_ended() && job.get_failure().is_some())
        {
            return specification.series.is_none().then_some(None);
        }
        let source = self.find_source(id).ok()??;
        (matches_source(definition, source)
            && matches!(self.find_payment(definition, source), Ok(Payment::Paid)))
        .then_some(Some(source))
    }

    /// Returns the value of the slot of `bank` in the follow-up `definition`, once it is known.
    pub(super) fn find_slot_value(
        &self,
        definition: &Signed<Definition>,
        bank: usize,
    ) -> Option<SlotValue> {
        let Some(source) = self.find_paid_source(definition)? else {
            return Some(SlotValue::Closed);
        };
        let recipients = definition.value.specification.recipients.iter();
        Some(match source.inputs.get(bank) {
            Some(Some(record)) => {
                SlotValue::Carried(SavedPolicies::new(self.directory).add_approved_recipients(
                    recipients.map(|entry| entry.member),
                    bank,
                    record.clone(),
                ))
            }
            Some(None) if !source.excluded_banks.contains(BankId::from_index(bank)) => {
                SlotValue::Closed
            }
            _ => SlotValue::Excluded,
        })
    }

    /// Returns `None` unless `value` is a signed follow-up that continues the chain of `id` at `position`. Otherwise
    /// returns whether this party would propose it at the wall time `now`, which an unaltered one may have done earlier.
    pub(super) fn verify_entry(
        &self,
        (id, position): (&JobId, u32),
        value: &[u8],
        now: Timestamp,
    ) -> Option<bool> {
        let BudgetEntry { definition, .. } = postcard::from_bytes(value).ok()?;
        let (specification, created_at) =
            (&definition.value.specification, definition.value.created_at);
        let follow_up = specification.get_follow_up()?;
        let previous = match position.checked_sub(1) {
            Some(position) => Some(self.get_entry(id, position)?),
            None => None,
        };
        let is_linked = follow_up.source.with_occurrence(None) == *id
            && follow_up.get_time(created_at) <= now + MAX_CLOCK_SKEW
            && (self.directory).verify_definition(&specification.id, &definition)
            && encode_value(&BudgetEntry::new(previous.as_ref(), definition.clone()).ok()?)
                == value;
        is_linked.then(|| {
            now <= created_at + MAX_CLOCK_SKEW
                && matches!(self.check_creation(&definition, now), Ok(Payment::Due(due, _)) if due == position)
        })
    }
}

fn matches_source(definition: &Signed<Definition>, source: &Plan) -> bool {
    let specification = &definition.value.specification;
    source.build_follow_up(specification.clone()) == *specification
}

impl Directory {
    /// Lets the requests for the follow-up `definition` continue after the next change of its source or its budget, and
    /// proposes its entry if that is due.
    pub(crate) fn request_payment(&mut self, definition: &Signed<Definition>, payment: Payment) {
        let specification = &definition.value.specification;
        let Some(source) = specification.get_source() else {
            return;
        };
        (self.waiting_follow_ups).add_follow_up(source, &specification.id);
        if let Payment::Due(position, entry) = payment {
            let key =
                (source.with_occurrence(None)).to_register_key(JobRegister::FollowUp { position });
            if let Err(error) = self
                .registers
                .propose_value(key, encode_value(&entry).into())
            {
                tracing::warn!(job = %specification.id, %error, "a proposal was refused");
            }
        }
    }
}
