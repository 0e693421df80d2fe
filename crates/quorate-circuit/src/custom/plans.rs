//! The stages of a program for each mode of randomness.

use std::sync::Arc;

use quorate_math::Field;

use super::filtered::FilteredPlan;
use super::limits::check_definition;
use super::lowering::plan_stages;
use super::program::Interface;
use crate::ProgramError;
use crate::planner::{Planner, StagePlan};

/// An operation of fewer comparisons stays in the prime field, where it takes half the rounds.
pub(super) const MIN_CONVERTED_COUNT: usize = 1 << 14;

/// The stages for one mode of randomness. Clones are cheap.
#[derive(Clone)]
pub(super) enum Plan {
    Plain(Arc<StagePlan>),
    Filtered(Arc<FilteredPlan>),
}

/// The plans of a program that is within the limits with PRSS.
#[derive(Clone)]
pub(super) struct Plans {
    /// It has no conversions, which need PRSS, and may therefore exceed the limits.
    pub dealt: Result<Plan, ProgramError>,
    pub prss: Plan,
    /// See [`Planner::with_conversions`]. Without it, both plans are the same.
    min_converted_count: Option<usize>,
}

impl Plan {
    fn new(
        interface: &Interface,
        min_converted_count: Option<usize>,
    ) -> Result<Self, ProgramError> {
        let stages = plan_stages(interface, create_planner(interface, min_converted_count))?;
        Ok(Self::Plain(Arc::new(stages)))
    }

    fn with_filter(interface: &Interface, min_converted_count: Option<usize>) -> Option<Self> {
        let plan = FilteredPlan::new(interface, || create_planner(interface, min_converted_count))?;
        Some(Self::Filtered(Arc::new(plan)))
    }

    pub fn get_filtered(&self) -> Option<&FilteredPlan> {
        match self {
            Self::Plain(_) => None,
            Self::Filtered(plan) => Some(plan),
        }
    }

    /// Returns the stages that end in the release.
    pub fn get_last_stages(&self) -> &StagePlan {
        match self {
            Self::Plain(stages) => stages,
            Self::Filtered(plan) => &plan.suffix,
        }
    }

    pub fn count_stages(&self) -> usize {
        (self.get_filtered()).map_or(
            self.get_last_stages().get_stage_count(),
            FilteredPlan::count_stages,
        )
    }
}

impl Plans {
    /// The plans have a filter only if the program exceeds the limits without one.
    pub fn new(interface: &Interface, min_converted_count: usize) -> Result<Self, ProgramError> {
        check_definition(&interface.definition)?;
        let dealt = Plan::new(interface, None);
        let is_short =
            |plan: &Plan| plan.get_last_stages().get_max_comparison_count() < min_converted_count;
        let min_converted_count = (interface.field == Field::Prime
            && !dealt.as_ref().is_ok_and(is_short))
        .then_some(min_converted_count);
        let prss = match min_converted_count {
            None => dealt.clone(),
            Some(_) => Plan::new(interface, min_converted_count)
                .or_else(|error| dealt.clone().map_err(|_| error)),
        };
        match prss {
            Ok(prss) => Ok(Self {
                dealt,
                prss,
                min_converted_count,
            }),
            Err(error) => Self::with_filter(interface, min_converted_count, &dealt).ok_or(error),
        }
    }

    /// Returns the plans with a top-k that filters first.
    pub fn to_filtered(&self, interface: &Interface) -> Option<Self> {
        Self::with_filter(interface, self.min_converted_count, &self.dealt)
    }

    /// The dealers' bundles do not depend on the plan, so the filter must also replace a valid `plain_dealt`.
    fn with_filter(
        interface: &Interface,
        min_converted_count: Option<usize>,
        plain_dealt: &Result<Plan, ProgramError>,
    ) -> Option<Self> {
        let dealt = Plan::with_filter(interface, None);
        let converted =
            min_converted_count.and_then(|_| Plan::with_filter(interface, min_converted_count));
        Some(Self {
            prss: converted.or(dealt.clone())?,
            dealt: dealt.map(Ok).or(plain_dealt.clone().err().map(Err))?,
            min_converted_count,
        })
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

    /// Returns about the number of tasks of all plans. The prefix of a filter counts as much as its suffix.
    pub fn count_tasks(&self) -> usize {
        let dealt = self
            .dealt
            .iter()
            .filter(|_| self.min_converted_count.is_some());
        let count_tasks = |plan: &Plan| {
            plan.get_last_stages().get_task_count() << usize::from(plan.get_filtered().is_some())
        };
        dealt.chain([&self.prss]).map(count_tasks).sum()
    }
}

fn create_planner(interface: &Interface, min_converted_count: Option<usize>) -> Planner {
    min_converted_count.map_or_else(|| Planner::new(interface.field), Planner::with_conversions)
}
