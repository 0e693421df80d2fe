//! The top k without a shuffle of all rows. `docs/design/filter-first.md` describes the algorithm.
//!
//! The parties compare all rows with a secret pivot, and shuffle only those above it. `prepared` has the
//! stages for PRSS, and `dealt` those for dealt randomness. `chunked` reduces a long list first.

mod cells;
pub(crate) mod chunked;
mod compaction;
mod conversion;
mod counter;
mod dealt;
mod extension;
mod extraction;
mod integer_result;
mod packed_mask;
mod pivot;
mod prepared;
mod progress;
mod report;
mod shape;
mod survivors;
mod total_planes;

use bytes::Bytes;
use quorate_math::Field;

use self::dealt::{DealtStages, DealtStep};
use self::extraction::Extraction;
pub use self::packed_mask::PackedMask;
use self::prepared::{PreparedGadgets, PreparedShape, PreparedStages, PreparedStep};
pub(crate) use self::progress::Progress;
use self::progress::{NextStep, PendingStage, SelectedRows};
pub(crate) use self::report::FilteredReport;
pub(crate) use self::shape::{MAX_SHUFFLED_ROW_COUNT, Shape};
pub(super) use self::survivors::PreparedRanking;
use self::total_planes::TotalPlanes;
use super::bundle::BundleLayout;
use super::contributors;
use super::holders::ClearedBits;
use super::keys::pack_keys;
use super::layout::Layout;
use super::parameters::ReportParameters;
use super::utilization::UtilizationKeys;
use crate::dealt_mask::DealtMask;
use crate::gadgets::count_bits;
use crate::stage::{NodeId, PRIME_BIT_COUNT, Stage, Step};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// Returns the number of dealers that a selection needs.
pub(crate) fn count_dealers(threshold: usize, is_dealt: bool) -> usize {
    match is_dealt {
        true => Extraction::new(threshold).get_dealer_count(),
        false => contributors::count_dealers(threshold, is_dealt),
    }
}

/// What the stages of a selection depend on, besides the plan.
#[derive(Clone, Copy)]
pub(crate) struct Dimensions {
    pub shape: Shape,
    /// The *totals* that are ranked are from 0 to `2^total_bit_count - 1`.
    pub total_bit_count: usize,
    /// The bits of the published totals that are ranked as zeros.
    pub cleared_bits: ClearedBits,
    /// The index of the stage after the one that publishes the totals.
    pub first_stage_index: usize,
    /// Whether the top rows are converted back to the prime field.
    pub has_integer_result: bool,
    /// Whether earlier stages have stored the bits of the totals, which are whole keys. Only zeros may repeat.
    pub has_stored_keys: bool,
    /// Whether [`UtilizationKeys`] widen the totals, which no prepared gadget can rank.
    pub has_wide_keys: bool,
}

impl Dimensions {
    /// Returns the contents of a dealer's bundle.
    pub fn get_bundle_layout(
        self,
        threshold: usize,
        is_dealt: bool,
    ) -> Result<BundleLayout, ProgramError> {
        let length = self.get_mask_length();
        Ok(match is_dealt || self.has_wide_keys {
            true => BundleLayout::new(conversion::get_bundle_mask(length, threshold), None),
            false => BundleLayout::new(
                DealtMask {
                    length,
                    first_part: 0,
                },
                Some(PreparedGadgets::new(self)?.ranking),
            ),
        })
    }

    fn lacks_prepared_gadgets(&self) -> bool {
        self.has_wide_keys
            || (self.has_stored_keys && !chunked::are_prepared(self.shape.top_count, false))
    }

    /// Returns whether the selection can run with PRSS, whose one sample needs more room for survivors.
    pub fn can_prepare(&self) -> bool {
        PreparedShape::new(self.shape.row_count, self.shape.top_count).is_some()
    }

    /// Returns about the size of the result of the preparation with PRSS.
    pub fn estimate_preparation_bytes(self) -> Result<usize, ProgramError> {
        Ok(PreparedGadgets::new(self)?.estimate_size_bytes())
    }

    /// Returns the number of integers of the conversion mask.
    pub fn get_mask_length(&self) -> usize {
        self.shape.row_count + self.count_results()
    }

    /// Returns the size of the output of [`FilterFirst::build_result_stage`].
    pub fn get_result_size_bytes(&self) -> usize {
        PRIME_BIT_COUNT * self.count_results().div_ceil(8)
    }

    /// Returns the number of integers that are converted back.
    fn count_results(&self) -> usize {
        2 * self.shape.top_count * usize::from(self.has_integer_result)
    }

    fn count_index_bits(&self) -> usize {
        count_bits(self.shape.row_count as u128) * usize::from(!self.has_stored_keys)
    }

    fn get_total_planes(&self) -> TotalPlanes {
        TotalPlanes {
            row_count: self.shape.row_count,
            bit_count: self.total_bit_count,
        }
    }

    /// Returns one plane per byte of the keys of `padded_count` rows, from the bit planes of the `totals`.
    fn pack_keys(
        &self,
        builder: &mut Builder,
        totals: &[NodeId],
        padded_count: usize,
    ) -> Vec<NodeId> {
        let row_count = self.shape.row_count;
        let mut layout = Layout::new(&ReportParameters::new(row_count, row_count));
        layout.index_bit_count = self.count_index_bits();
        pack_keys(builder, &layout, totals, padded_count)
    }
}

enum Stages<'a> {
    Dealt(Box<DealtStages<'a>>),
    Prepared(Box<PreparedStages>),
}

/// The stages of one plan from its published totals to the top rows.
pub(crate) struct FilterFirst<'a> {
    dimensions: Dimensions,
    phase: Phase,
    stages: Stages<'a>,
}

impl<'a> FilterFirst<'a> {
    pub fn new(dimensions: Dimensions, context: &'a ProgramContext) -> Result<Self, ProgramError> {
        Self::with_utilization(dimensions, None, context)
    }

    /// Like [`Self::new`]. Only a selection with `utilization` can build the stage that computes wide keys.
    fn with_utilization(
        dimensions: Dimensions,
        utilization: Option<UtilizationKeys>,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        let phase = context.phase;
        if phase != Phase::Preparation {
            context.validate_banks()?;
        }
        let stages = match context.is_dealt || dimensions.lacks_prepared_gadgets() {
            true if phase != Phase::Whole => {
                return Err(ProgramError::InvalidContext(format!(
                    "phase is {phase:?}, expected Whole with dealt randomness or without prepared gadgets"
                )));
            }
            true => Stages::Dealt(DealtStages::new(dimensions, utilization, context).into()),
            false => Stages::Prepared(PreparedStages::new(dimensions, context)?.into()),
        };
        Ok(Self {
            dimensions,
            phase,
            stages,
        })
    }

    fn get_prepared_stages(&self) -> Option<&PreparedStages> {
        match &self.stages {
            Stages::Dealt(_) => None,
            Stages::Prepared(stages) => Some(stages),
        }
    }

    /// Builds the step after `stage_count` stages of [`Phase::Preparation`], if that is the plan's phase.
    pub fn build_preparation_step(&self, stage_count: usize) -> Option<Step> {
        let (Stages::Prepared(stages), Phase::Preparation) = (&self.stages, self.phase) else {
            return None;
        };
        let mut builder = Builder::new(Field::Binary);
        if stage_count > 0 {
            return Some(Step::Release(builder.compile_release(&[])));
        }
        stages.build_step(&mut builder, &PreparedStep::Prepare);
        Some(Step::Stage(builder.compile_stage()))
    }

    /// Makes a `stage` before the selection keep the variables of the preparation.
    pub fn retain_preparation(&self, mut stage: Stage) -> Stage {
        if let (Stages::Prepared(stages), Phase::Remainder) = (&self.stages, self.phase) {
            let mut builder = Builder::new(Field::Binary);
            stages.retain_tables(&mut builder);
            stage.retained.extend(builder.compile_stage().retained);
        }
        stage
    }

    /// Publishes the masked `totals`, in the last stage of the prime field.
    pub fn publish_totals(
        &self,
        builder: &mut Builder,
        totals: NodeId,
    ) -> Result<(), ProgramError> {
        match &self.stages {
            Stages::Dealt(stages) => stages.get_conversion()?.publish_totals(builder, totals),
            Stages::Prepared(stages) => stages.get_mask().publish_totals(builder, totals),
        }
        Ok(())
    }

    /// Returns the number of stages up to the first checkpoint from which another attempt may continue. An earlier
    /// failure needs new bundles.
    pub fn count_dealer_stages(&self) -> usize {
        match &self.stages {
            _ if self.phase == Phase::Preparation => self.dimensions.first_stage_index,
            Stages::Dealt(_) => {
                self.dimensions.first_stage_index + usize::from(!self.dimensions.has_stored_keys)
            }
            Stages::Prepared(stages) => {
                self.dimensions.first_stage_index + stages.count_fixed_stages()
            }
        }
    }

    /// Returns the state after the stages whose outputs are `revealed`.
    pub fn find_progress<'b>(&self, revealed: &'b [Bytes]) -> Result<Progress<'b>, ProgramError> {
        let Some(mut outputs) = revealed.get(self.dimensions.first_stage_index..) else {
            return Ok(Progress::Unpublished);
        };
        let step = match &self.stages {
            Stages::Dealt(stages) => match stages.replay_stages(&mut outputs) {
                Ok(rows) => return Ok(Progress::Selected(rows, outputs)),
                Err(cause) => NextStep::Dealt(cause.into_step(revealed.len() - outputs.len())?),
            },
            Stages::Prepared(stages) => match stages.replay_stages(&mut outputs) {
                Ok(rows) => return Ok(Progress::Selected(rows, outputs)),
                Err(cause) => NextStep::Prepared(cause.into_step(revealed.len() - outputs.len())?),
            },
        };
        Ok(Progress::Pending(PendingStage(step)))
    }

    /// Builds the stages of the selection that usually follow the one after `stage_count` stages, which have made
    /// `progress`. With dealt randomness each has its largest size, and otherwise its typical size.
    pub fn predict_stages(
        &self,
        progress: &Progress,
        stage_count: usize,
    ) -> Result<Vec<Stage>, ProgramError> {
        let steps = match (&self.stages, progress) {
            (_, Progress::Selected(..)) => Vec::new(),
            (Stages::Dealt(stages), _) => {
                let first = match progress {
                    Progress::Pending(PendingStage(NextStep::Dealt(step))) => {
                        stages.predict_successor(step)
                    }
                    _ => Some(DealtStep::Convert),
                };
                let steps = std::iter::successors(first, |step| stages.predict_successor(step));
                steps.map(|step| NextStep::Dealt(step.into())).collect()
            }
            (Stages::Prepared(stages), _) => {
                let started_count =
                    (stage_count + 1).saturating_sub(self.dimensions.first_stage_index);
                let steps = stages.list_typical_steps().into_iter().skip(started_count);
                steps.map(|step| NextStep::Prepared(step.into())).collect()
            }
        };
        steps
            .into_iter()
            .map(|step| self.build_stage(&PendingStage(step)))
            .collect()
    }

    /// Returns as many rows as will be selected.
    pub fn predict_rows(&self) -> SelectedRows {
        SelectedRows {
            table: match &self.stages {
                Stages::Dealt(stages) => stages.get_table(),
                Stages::Prepared(stages) => stages.predict_table(),
            },
            rows: (0..self.dimensions.shape.top_count as u32).collect(),
        }
    }

    /// Builds a stage that [`Self::find_progress`] has returned.
    pub fn build_stage(&self, PendingStage(step): &PendingStage) -> Result<Stage, ProgramError> {
        let mut builder = Builder::new(Field::Binary);
        match (&self.stages, step) {
            (Stages::Dealt(stages), NextStep::Dealt(step)) => {
                stages.build_step(&mut builder, step)?
            }
            (Stages::Prepared(stages), NextStep::Prepared(step)) => {
                stages.build_step(&mut builder, step)
            }
            _ => unreachable!("a selection returns only its own steps"),
        }
        Ok(builder.compile_stage())
    }
}
