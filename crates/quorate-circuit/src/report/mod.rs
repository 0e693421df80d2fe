//! The concentration report: the largest combined exposures of all banks.
//!
//! `docs/design/report.md` describes the algorithms.

mod adaptive;
mod bounds;
mod bundle;
mod choice;
mod clos;
mod contributors;
mod cost;
mod digits;
mod encoding;
pub(crate) mod filter_first;
mod holder_batches;
mod holders;
mod ids;
mod input;
mod keys;
mod layout;
mod mapping;
mod namespace;
mod one_hot;
mod output;
mod output_stage;
mod pairs;
mod parameters;
mod query;
mod radix;
mod release;
mod row_map;
mod selection;
mod set;
mod shuffle;
mod stages;
mod totals;
mod tuning;
mod utilization;
mod variables;

pub use bounds::{can_outgrow_tables, compute_amount_limit, compute_gross_limit};
pub use holders::HolderRule;
pub use ids::{fold_id_case, normalize_id, trim_id};
pub use mapping::{MAX_LIMIT_HUNDREDTHS, ReportMapping};
pub use output::ReportRow;
pub use parameters::{
    AMOUNT_LIMIT_HUNDREDTHS, MAX_COUNTERPARTY_COUNT, ReportParameters, ReportView, TopKAlgorithm,
};
pub use row_map::RowMap;
pub use set::{MAX_REPORT_COUNT, ReportSet, SetReport};
pub use utilization::{BreachOrder, MAX_UTILIZATION_ROW_COUNT};

pub(crate) use bundle::BundleLayout;
pub(crate) use contributors::count_dealers;
pub(crate) use cost::estimate_reveals;
pub(crate) use holder_batches::HolderBatches;
pub(crate) use stages::count_dealer_stages;

use self::filter_first::FilteredReport;
use crate::stage::{Stage, Step};
use crate::{CostEstimate, OutputFormat, ProgramContext, ProgramError};

/// Builds the step after the stages whose outputs are `revealed`.
pub(crate) fn build_step(
    parameters: &ReportParameters,
    context: &ProgramContext,
    revealed: &[bytes::Bytes],
) -> Result<Step, ProgramError> {
    parameters.validate_inputs(context)?;
    match parameters.algorithm {
        _ if parameters.is_filtered_first() => {
            FilteredReport::new(parameters, context)?.build_step(revealed)
        }
        TopKAlgorithm::Shuffle | TopKAlgorithm::FilterFirst | TopKAlgorithm::ChunkedFilter => {
            stages::build_step(parameters, context, revealed)
        }
        TopKAlgorithm::RadixSelect => {
            let mut step =
                radix::plan_stages(parameters, context)?.build_step(context, revealed.len());
            if let Step::Release(release) = &mut step {
                release.format = OutputFormat::Integers;
            }
            Ok(step)
        }
    }
}

/// Returns the typical cost of one run.
pub(crate) fn estimate_cost(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Result<CostEstimate, ProgramError> {
    let mut cost = CostEstimate::default();
    visit_typical_stages(parameters, context, &mut |stage| cost.add_stage(&stage))?;
    Ok(cost)
}

/// Passes the stages of a typical run to `visit`, in any order.
fn visit_typical_stages(
    parameters: &ReportParameters,
    context: &ProgramContext,
    visit: &mut dyn FnMut(Stage),
) -> Result<(), ProgramError> {
    match parameters.algorithm {
        _ if parameters.is_filtered_first() => {
            FilteredReport::new(parameters, context)?.visit_typical_stages(visit)
        }
        TopKAlgorithm::Shuffle | TopKAlgorithm::FilterFirst | TopKAlgorithm::ChunkedFilter => {
            cost::visit_typical_stages(parameters, context, visit)
        }
        TopKAlgorithm::RadixSelect => {
            let plan = radix::plan_stages(parameters, context)?;
            plan.iter_stages(context).for_each(visit);
            Ok(())
        }
    }
}
