//! The stages of a program for each mode of randomness.

use std::sync::Arc;

use quorate_math::Field;

use super::filtered::FilteredPlan;
use super::lowering::plan_stages;
use super::program::Interface;
use crate::ProgramError;
use crate::planner::{Planner, StagePlan};

/// An operation of fewer comparisons stays in the prime field, where it takes half the rounds.
pub(super) const MIN_CONVERTED_COUNT: usize = 1 << 14;

/// The stages for one mode of randomness. Clones are cheap.
#[derive(Clone)]
pub(super) struct Plan {
    /// See [`Planner::with_conversions`].
    min_converted_count: Option<usize>,
    pub stages: Arc<StagePlan>,
    /// Replaces `stages`.
    pub filtered: Option<Arc<FilteredPlan>>,
}

/// The plans of a program that is within the limits with PRSS.
#[derive(Clone)]
pub(super) struct Plans {
    /// It has no conversions, which need PRSS, and may therefore exceed the limits.
    pub dealt: Result<Plan, ProgramError>,
    pub prss: Plan,
}

impl Plan {
    fn new(
        interface: &Interface,
        min_converted_count: Option<usize>,
    ) -> Result<Self, ProgramError> {
        Ok(Self {
            min_converted_count,
            stages: Arc::new(plan_stages(
                interface,
                create_planner(interface, min_converted_count),
            )?),
            filtered: None,
        })
    }

    pub fn count_stages(&self) -> usize {
        (self.filtered.as_deref()).map_or(self.stages.get_stage_count(), FilteredPlan::count_stages)
    }

    fn to_filtered(&self, interface: &Interface) -> Option<Self> {
        let plan = FilteredPlan::new(interface, || {
            create_planner(interface, self.min_converted_count)
        })?;
        Some(Self {
            filtered: Some(Arc::new(plan)),
            ..self.clone()
        })
    }
}

impl Plans {
    pub fn new(interface: &Interface, min_converted_count: usize) -> Result<Self, ProgramError> {
        let dealt = Plan::new(interface, None);
        let is_short = |plan: &Plan| plan.stages.get_max_comparison_count() < min_converted_count;
        let prss = match interface.field == Field::Binary || dealt.as_ref().is_ok_and(is_short) {
            true => dealt.clone()?,
            false => Plan::new(interface, Some(min_converted_count))
                .or_else(|error| dealt.clone().map_err(|_| error))?,
        };
        Ok(Self { dealt, prss })
    }

    /// Returns the plans with a top-k that filters first. The dealers' bundles do not depend on the plan, so either
    /// both have a filter or none has.
    pub fn to_filtered(&self, interface: &Interface) -> Option<Self> {
        let prss = self.prss.to_filtered(interface)?;
        let dealt = match &self.dealt {
            Ok(_) if self.has_one_plan() => Ok(prss.clone()),
            Ok(plan) => Ok(plan.to_filtered(interface)?),
            Err(error) => Err(error.clone()),
        };
        Some(Self { dealt, prss })
    }

    pub fn get_plan(&self, is_dealt: bool) -> Result<&Plan, ProgramError> {
        match is_dealt {
            true => self.dealt.as_ref().map_err(|error| {
                let cause = error.to_string();
                let cause = cause.trim_start_matches("invalid program: ");
                ProgramError::InvalidParameters(format!("with dealt randomness, {cause}"))
            }),
            false => Ok(&self.prss),
        }
    }

    /// Returns about the number of tasks of all plans.
    pub fn count_tasks(&self) -> usize {
        let plans = [&self.prss]
            .into_iter()
            .chain(self.dealt.iter().filter(|_| !self.has_one_plan()));
        plans
            .map(|plan| plan.stages.get_task_count() << usize::from(plan.filtered.is_some()))
            .sum()
    }

    fn has_one_plan(&self) -> bool {
        self.prss.min_converted_count.is_none()
    }
}

fn create_planner(interface: &Interface, min_converted_count: Option<usize>) -> Planner {
    min_converted_count.map_or_else(|| Planner::new(interface.field), Planner::with_conversions)
}
