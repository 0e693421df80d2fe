//! The preparation of a report: the sum of the amounts that arrive before the last one.

use quorate_math::Field;

use super::keys::{Addend, add_amounts};
use super::layout::Layout;
use super::parameters::ReportParameters;
use crate::stage::{Step, VariableId};
use crate::{Builder, ProgramContext, ProgramError};

/// The bit planes of the sum, laid out like those of a bank's amounts.
const PARTIAL_SUM: VariableId = VariableId(0);

/// Builds step `stage_index` of the preparation. Its release has no view.
pub(super) fn build_step(
    parameters: &ReportParameters,
    context: &ProgramContext,
    stage_index: usize,
) -> Result<Step, ProgramError> {
    context.validate()?;
    let mut builder = Builder::new(Field::Binary);
    if stage_index > 0 {
        return Ok(Step::Release(builder.compile_release(&[])));
    }
    let (layout, row_count) = (Layout::new(parameters), parameters.counterparty_count);
    let addends = Addend::list_addends(&context.included_banks, &[]);
    let planes = add_amounts(&mut builder, &layout, &addends, row_count);
    let padding = builder.create_constant(0, layout.plane_stride_bits - row_count);
    let padded: Vec<_> = planes.iter().flat_map(|&plane| [plane, padding]).collect();
    let sum = builder.concatenate_values(&padded);
    builder.store_variable(PARTIAL_SUM, sum);
    Ok(Step::Stage(builder.compile_stage()))
}
