//! Amendments, restatements and follow-ups, which derive a specification from another.

use std::time::Duration;

use quorate_types::ids::{BankId, BankSet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Definition, JobInstance, KeptOptions, Series, Specification, SpecificationError};
use crate::follow_up::FollowUp;
use crate::job_id::JobId;

/// Where a specification comes from. The variant index is the format version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// It is that of a new job or series.
    #[default]
    Creation,
    /// It replaces an earlier specification of its series.
    Amendment(Amendment),
    /// It repeats a finished occurrence with one bank's input corrected.
    Restatement(Restatement),
    /// It asks another question of the inputs of a finished job.
    FollowUp(FollowUp),
}

/// The position of a specification in the history of its series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The one-based number among all amendments of the series.
    pub number: u32,
    /// The first occurrence that it applies to.
    pub first_occurrence: u32,
    /// The number of earlier amendments with the same `first_occurrence`.
    pub position: u32,
}

/// What a restatement corrects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restatement {
    /// The occurrence whose inputs are reused.
    pub source: JobId,
    /// The only bank that submits.
    pub bank: BankId,
}

impl Specification {
    /// Returns the amendment that made this specification, if any.
    pub fn get_amendment(&self) -> Option<Amendment> {
        match self.origin {
            Origin::Amendment(amendment) => Some(amendment),
            _ => None,
        }
    }

    /// Returns [`Amendment::number`], or 0 if the specification is the first.
    pub fn get_amendment_number(&self) -> u32 {
        self.get_amendment().map_or(0, |amendment| amendment.number)
    }

    /// Returns what the job corrects, if it is a restatement.
    pub fn get_restatement(&self) -> Option<&Restatement> {
        match &self.origin {
            Origin::Restatement(restatement) => Some(restatement),
            _ => None,
        }
    }

    /// Returns the origin of the specification that replaces this one from `first_occurrence` on.
    pub fn build_next_origin(&self, first_occurrence: u32) -> Origin {
        let previous =
            (self.get_amendment()).filter(|previous| previous.first_occurrence == first_occurrence);
        Origin::Amendment(Amendment {
            number: self.get_amendment_number().saturating_add(1),
            first_occurrence,
            position: previous.map_or(0, |previous| previous.position.saturating_add(1)),
        })
    }
}

impl Definition {
    /// Checks that `amended` is valid, and keeps the schedule and the meaning of the saved inputs.
    pub fn validate_amendment(
        &self,
        roster: &Roster,
        amended: &Self,
    ) -> Result<(), SpecificationError> {
        let (old, new) = (&self.specification, &amended.specification);
        let members = new.find_roster(roster)?;
        let get_schedule = |series: Series| (series.period, series.alignment);
        if self.created_at != amended.created_at
            || old.series.map(get_schedule) != new.series.map(get_schedule)
            || (&old.id, &old.currency, old.as_of) != (&new.id, &new.currency, new.as_of)
            || new.roster_version < old.roster_version
            || new.suppliers != &old.list_suppliers(members.get_bank_count()) & &members.get_banks()
            || old.counterparties.is_some() != new.counterparties.is_some()
            || old.list_program != new.list_program
        {
            return Err(SpecificationError::FixedField);
        }
        amended.validate_fields(roster)
    }
}

impl JobInstance {
    /// Returns until when an amendment can start with this occurrence, if it ever can. From then on,
    /// the ID of the series names the occurrence.
    pub fn get_amendment_deadline(&self) -> Option<Timestamp> {
        let definition = &self.definition.value;
        let origin = Timestamp::default();
        let deadline =
            origin + (self.get_opening_time() - (origin + definition.get_timer_tolerance()));
        (deadline > definition.created_at).then_some(deadline)
    }

    /// Returns the number of amendments that start with this occurrence.
    pub fn count_own_amendments(&self) -> u32 {
        (self.get_specification().get_amendment())
            .filter(|amendment| Some(amendment.first_occurrence) == self.occurrence)
            .map_or(0, |amendment| amendment.position.saturating_add(1))
    }

    /// Returns the specification of the job `id`, in which `bank` corrects its input to this occurrence.
    /// That job needs all `included_banks` of the occurrence, so the two results differ only by `bank`.
    pub fn build_restatement(
        &self,
        roster: &Roster,
        id: JobId,
        bank: BankId,
        included_banks: BankSet,
        deadline: Duration,
    ) -> Specification {
        let source = self.get_id();
        Specification {
            id,
            deadline,
            roster_version: roster.get_version(),
            suppliers: roster.get_banks(),
            min_bank_count: included_banks.without_bank(bank).len() + 1,
            as_of: self.get_as_of_time(),
            series: None,
            waits_for_deadline: false,
            is_filtered_first: false,
            has_fixed_minimum: false,
            has_signed_slots: true,
            kept_options: KeptOptions::default(),
            origin: Origin::Restatement(Restatement { source, bank }),
            ..self.get_specification().clone()
        }
    }
}
