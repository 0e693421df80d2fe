//! Programs: what a job computes, as a deterministic sequence of stages.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{
    Field, MAX_BANK_COUNT, MAX_PARTY_COUNT, MAX_PRSS_PARTY_COUNT, RangeClaim, SharingParameters,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::compiler::Builder;
use crate::conversion::ConvertedReport;
use crate::custom::{CustomProgram, FilteredPlan};
use crate::dealt_mask::draw_integers;
use crate::report::filter_first::{self, Dimensions, FilterFirst, FilteredReport, PackedMask};
use crate::report::{self, BundleLayout, HolderRule, ReportParameters, ReportSet, RowMap};
use crate::stage::{InputId, Stage, Step};

/// What a job computes.
///
/// The variant index is the version of the serialized form. A change to a variant's fields takes a
/// new variant. A change to its stages takes a new [`crate::COMPILER_VERSION`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Program {
    /// The concentration report.
    Report(ReportParameters),
    /// A user's own program.
    Custom(CustomProgram),
    /// Several reports over one input per bank. It has no stages: each report runs as a program of its own.
    ReportSet(ReportSet),
}

/// Integers that earlier stages have computed in place of a bank's input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DerivedInput {
    /// The public sum of the integers and all `masks`, in the prime field.
    pub masked: Bytes,
    /// The parts of bundles that start with the masks.
    pub masks: Vec<InputId>,
}

/// The facts of a plan that the stages depend on. Banks and parties are zero-based indices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProgramContext {
    /// The largest number of colluding parties.
    pub threshold: usize,
    /// Whether the randomness is dealt, so that the parties have no PRSS keys.
    pub is_dealt: bool,
    /// The number of parties.
    pub party_count: usize,
    /// The number of banks in the roster, which bounds the totals.
    pub bank_count: usize,
    /// The banks whose inputs are in the plan, in ascending order.
    pub included_banks: Vec<usize>,
    /// The included banks whose amounts the caller has added to the input of another bank with the same
    /// rows, in ascending order. A report reads no input of theirs.
    pub summed_banks: Vec<usize>,
    /// By bank, the amounts that a report reads in place of that bank's input.
    pub derived_inputs: BTreeMap<usize, DerivedInput>,
    /// For each bank whose input to a report has the rows of another list, the map from those rows
    /// to the program's input rows. It may drop and reorder rows, but not add any up.
    pub input_maps: BTreeMap<usize, Arc<RowMap>>,
    /// Any [`Program::get_dealer_count`] parties, in ascending order. Only one plan may read their
    /// bundles after it is decided. See also [`Self::find_packed_parameters`].
    pub dealers: Vec<usize>,
    /// The included banks whose inputs to a user's program have no range proof, in ascending order.
    pub unproven_banks: Vec<usize>,
    /// The included banks whose inputs have moved from earlier parties, in ascending order. They change no
    /// stage, only its memory.
    pub reshared_banks: Vec<usize>,
    /// Which part of the program runs.
    pub phase: Phase,
}

/// A part of a program. See [`Program::has_phases`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The whole program.
    Whole,
    /// The work that needs only the dealers' bundles. It ignores the banks of the context, and its
    /// result has no view.
    Preparation,
    /// The rest. The first stage starts with the variables of the preparation's result.
    Remainder,
}

fn are_ascending_below(indices: &[usize], end: usize) -> bool {
    indices
        .iter()
        .chain([&end])
        .is_sorted_by(|left, right| left < right)
}

impl ProgramContext {
    /// Returns the context of a whole run on the inputs of one bank per party of `cluster`, with the
    /// first parties as dealers.
    pub fn from_cluster(cluster: SharingParameters) -> Self {
        Self {
            is_dealt: cluster.is_dealt,
            dealers: (0..report::count_dealers(cluster.threshold, cluster.is_dealt)).collect(),
            ..Self::with_banks(cluster.threshold, 0..cluster.party_count)
        }
    }

    /// Like [`Self::from_cluster`], for the smallest cluster that has `banks` and a plan that includes
    /// only those. The randomness is dealt only if PRSS does not support that many parties.
    pub fn with_banks(threshold: usize, banks: impl IntoIterator<Item = usize>) -> Self {
        let included_banks = Vec::from_iter(banks);
        let bank_count = included_banks.iter().max().map_or(0, |bank| bank + 1);
        let party_count = bank_count.min(MAX_PARTY_COUNT);
        let is_dealt = party_count > MAX_PRSS_PARTY_COUNT;
        Self {
            threshold,
            is_dealt,
            party_count,
            bank_count,
            included_banks,
            summed_banks: Vec::new(),
            derived_inputs: BTreeMap::new(),
            input_maps: BTreeMap::new(),
            dealers: (0..report::count_dealers(threshold, is_dealt)).collect(),
            unproven_banks: Vec::new(),
            reshared_banks: Vec::new(),
            phase: Phase::Whole,
        }
    }

    /// Returns the parameters of the packed preparation, if the dealers are those of one. It has as many
    /// dealers as its quorum, and every other preparation has at most 2t+1.
    pub fn find_packed_parameters(&self) -> Option<SharingParameters> {
        let cluster = SharingParameters::new(self.party_count, self.threshold).ok()?;
        let lane_count = self
            .dealers
            .len()
            .div_ceil(2)
            .saturating_sub(self.threshold);
        (cluster
            .with_dealt_randomness()
            .ok()?
            .with_lane_count(lane_count))
        .filter(|_| self.is_dealt && lane_count > 1)
    }

    /// Replaces the dealers by those of a packed preparation, if `lane_count` is above 1.
    pub fn set_lane_count(&mut self, lane_count: usize) {
        if lane_count > 1 {
            self.dealers = (0..2 * (self.threshold + lane_count) - 1).collect();
        }
    }

    /// Returns whether `banks` are in the roster and in ascending order.
    fn has_banks(&self, banks: &[usize]) -> bool {
        self.bank_count <= MAX_BANK_COUNT && are_ascending_below(banks, self.bank_count)
    }

    /// Returns whether `parties` are in the cluster and in ascending order.
    pub(crate) fn has_parties(&self, parties: &[usize]) -> bool {
        self.party_count <= MAX_PARTY_COUNT && are_ascending_below(parties, self.party_count)
    }

    /// Checks the number and the order of the dealers.
    pub(crate) fn validate_dealers(&self, dealer_count: usize) -> Result<(), ProgramError> {
        let (dealers, party_count) = (&self.dealers, self.party_count);
        if dealers.len() != dealer_count || !self.has_parties(dealers) {
            return Err(ProgramError::InvalidContext(format!(
                "dealers is {dealers:?}, expected {dealer_count} parties below party_count \
                 {party_count}, in ascending order"
            )));
        }
        Ok(())
    }

    /// Checks the number and the order of the banks.
    pub(crate) fn validate_banks(&self) -> Result<(), ProgramError> {
        let Self {
            bank_count,
            included_banks,
            ..
        } = self;
        if included_banks.is_empty() || !self.has_banks(included_banks) {
            return Err(ProgramError::InvalidContext(format!(
                "included_banks is {included_banks:?}, \
                 expected at least one bank below bank_count {bank_count} (at most \
                 {MAX_BANK_COUNT}), in ascending order"
            )));
        }
        Ok(())
    }
}

/// The element type of an input part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputKind {
    /// Bits, shared in GF(2^8). Bit `i` is bit `i % 8` of byte `i / 8`.
    Bits,
    /// Integers modulo 2^61-1, in eight little-endian bytes each.
    Integers,
}

/// The shape of one part of a bank's input or of a dealer's bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPart {
    /// The element type.
    pub kind: InputKind,
    /// Number of bits or integers.
    pub length: usize,
    /// Whether the part holds only randomness that the party of its source may know. Such a part is
    /// hidden only from the coalitions without that party, which takes fewer PRSS keys: see
    /// [`quorate_math::PrssKeys::select_bank_keys`].
    pub is_bank_randomness: bool,
}

impl InputPart {
    /// Returns the size of the packed part.
    pub fn get_size_bytes(&self) -> usize {
        match self.kind {
            InputKind::Bits => self.length.div_ceil(8),
            InputKind::Integers => self.length * 8,
        }
    }
}

/// The communication of a program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostEstimate {
    /// Number of rounds of all stages.
    pub round_count: usize,
    /// Size of all opened values. A party sends a multiple of this, which depends on the wire form.
    pub opened_bytes: u64,
}

impl CostEstimate {
    /// Adds the exact cost of `stage`.
    pub fn add_stage(&mut self, stage: &Stage) {
        let rounds = 0..stage.get_round_count();
        self.round_count += rounds.len();
        self.opened_bytes += rounds
            .map(|round| stage.get_round_size_bytes(round) as u64)
            .sum::<u64>();
    }
}

impl FromIterator<Stage> for CostEstimate {
    fn from_iter<Stages: IntoIterator<Item = Stage>>(stages: Stages) -> Self {
        let mut cost = Self::default();
        stages.into_iter().for_each(|stage| cost.add_stage(&stage));
        cost
    }
}

/// Why a program, an input or an output is unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProgramError {
    /// A parameter of the program is outside its limits.
    #[error("invalid program: {0}")]
    InvalidParameters(String),
    /// An operation of a user's program is malformed, could overflow or exceeds a limit.
    #[error("invalid program: operation {index} ({name}): {cause}")]
    InvalidOperation {
        /// Zero-based index of the operation.
        index: usize,
        /// The kind of operation.
        name: &'static str,
        /// What is wrong.
        cause: String,
    },
    /// The banks of the plan cannot run the program.
    #[error("invalid plan: {0}")]
    InvalidContext(String),
    /// A bank's values do not fit the program.
    #[error("invalid input: {0}")]
    InvalidInput(String),
    /// The revealed output of a stage cannot be the result of a correct computation.
    #[error("the revealed output of stage {stage_index} is inconsistent")]
    InconsistentReveal {
        /// Zero-based index of the stage.
        stage_index: usize,
    },
    /// The filter has left too few or too many rows. The next attempt draws another sample.
    #[error("{survivor_count} rows rank above the sample's pivot, so the job needs another sample")]
    UnusableSample {
        /// The number of rows above the pivot, which does not depend on the inputs.
        survivor_count: usize,
    },
    /// A release is requested before the last stage.
    #[error("the checkpoint is not a result")]
    Unfinished,
    /// A released view cannot be the result of a correct computation.
    #[error("the released result is malformed")]
    MalformedOutput,
    /// A total of a report is outside the range of any sum of valid amounts.
    #[error(
        "a total has overflowed: a bank's client has submitted an amount beyond the limit, or the amounts leave no room for added banks"
    )]
    Overflow,
    /// The input of this bank has no range proof, and has failed the test in the program's first stages.
    #[error("the input that {0} saved with an earlier release is outside its declared ranges")]
    InputOutOfRange(String),
    /// Stages are requested of a set, and not of one of its reports.
    #[error("a report set has no stages of its own")]
    NoStages,
}

impl Program {
    /// Checks the parameters against the limits.
    pub fn validate_parameters(&self) -> Result<(), ProgramError> {
        match self {
            Self::Report(parameters) => parameters.validate_limits(),
            Self::Custom(_) => Ok(()),
            Self::ReportSet(set) => set.validate_limits(),
        }
    }

    /// See [`ReportParameters::adapt_algorithm`].
    pub fn adapt_algorithm(&mut self, cluster: SharingParameters) {
        if let Self::Report(report) = self {
            report.adapt_algorithm(cluster);
        }
    }

    /// Like [`ProgramContext::from_cluster`], with `bank_count` banks and as many dealers as this program needs.
    pub fn create_context(&self, cluster: SharingParameters, bank_count: usize) -> ProgramContext {
        ProgramContext {
            dealers: (0..self.get_dealer_count(cluster)).collect(),
            bank_count,
            included_banks: (0..bank_count).collect(),
            ..ProgramContext::from_cluster(cluster)
        }
    }

    /// Returns the parts of the input of `bank`. The program must have passed [`Self::validate_parameters`].
    pub fn get_input_layout(&self, bank: usize) -> Vec<InputPart> {
        match self {
            _ if let Some(report) = self.get_converted_report() => report.get_input_layout(bank),
            Self::Report(parameters) => parameters.get_input_layout(),
            Self::Custom(program) => program.get_input_layout(bank),
            Self::ReportSet(set) => set.get_input_parameters().get_input_layout(),
        }
    }

    /// Returns the range that `bank` must prove for each part of its input. A report has none, because
    /// its stages test the totals.
    pub fn get_input_ranges(&self, bank: usize) -> Vec<RangeClaim> {
        match self {
            Self::Custom(program) => program.get_input_ranges(bank),
            Self::Report(_) | Self::ReportSet(_) => Vec::new(),
        }
    }

    /// Returns the number of dealers that a plan needs, or zero if it needs none.
    pub fn get_dealer_count(&self, cluster: SharingParameters) -> usize {
        match self {
            _ if let Some(report) = self.get_converted_report() => {
                report.count_dealers(cluster.threshold, cluster.is_dealt)
            }
            Self::Report(report) => report.count_dealers(cluster.threshold, cluster.is_dealt),
            _ => (self.get_filtered_plan()).map_or(0, |_| {
                filter_first::count_dealers(cluster.threshold, cluster.is_dealt)
            }),
        }
    }

    /// Returns the parts of a dealer's bundle in a cluster with `threshold`, and with or without dealt randomness.
    pub fn get_dealer_layout(&self, threshold: usize, is_dealt: bool) -> Vec<InputPart> {
        let layout = self.find_bundle_layout(threshold, is_dealt);
        let mut parts = layout.map_or(Vec::new(), |layout| layout.list_parts());
        if let Some(report) = self.get_converted_report() {
            parts.extend(report.get_mask(threshold, is_dealt).get_parts());
        }
        parts
    }

    /// Draws the packed cleartext of each part of [`Self::get_dealer_layout`].
    pub fn draw_dealer_parts(
        &self,
        threshold: usize,
        is_dealt: bool,
        rng: &mut impl CryptoRng,
    ) -> Vec<Zeroizing<Vec<u8>>> {
        self.build_dealer_parts(threshold, is_dealt, rng, |rng, _, integers| {
            draw_integers(rng, integers)
        })
    }

    /// Like [`Self::draw_dealer_parts`], but `fill_integers` writes the uniform elements of the prime
    /// field with which the part with the given index starts. Its output is zero before the call.
    pub fn build_dealer_parts<Generator: CryptoRng>(
        &self,
        threshold: usize,
        is_dealt: bool,
        rng: &mut Generator,
        fill_integers: impl FnMut(&mut Generator, usize, &mut [u8]),
    ) -> Vec<Zeroizing<Vec<u8>>> {
        let layout = self.find_bundle_layout(threshold, is_dealt);
        let mut parts = layout.map_or(Vec::new(), |layout| layout.build_parts(rng, fill_integers));
        if let Some(report) = self.get_converted_report() {
            let mask = report.get_mask(threshold, is_dealt);
            parts.extend(mask.build_parts(|integers| draw_integers(rng, integers)));
        }
        parts
    }

    /// Returns how much `fill_integers` of [`Self::build_dealer_parts`] writes in each of the first parts.
    pub fn list_filled_sizes_bytes(&self, threshold: usize, is_dealt: bool) -> Vec<usize> {
        (self.find_bundle_layout(threshold, is_dealt))
            .map_or(Vec::new(), |layout| layout.list_filled_sizes_bytes())
    }

    /// Returns whether a stage after those with the outputs `revealed` may read a dealer's part.
    pub fn needs_dealers(&self, context: &ProgramContext, revealed: &[Bytes]) -> bool {
        // Any stage of the report may read the derived inputs.
        if self.get_converted_report().is_some() {
            return true;
        }
        if let Self::Custom(program) = self {
            return program.needs_dealers(context, revealed);
        }
        if let Some(report) = self.get_filter_first_report() {
            return FilteredReport::new(report, context)
                .is_ok_and(|report| revealed.len() < report.count_dealer_stages());
        }
        if let Some(dimensions) = self.find_filter_dimensions() {
            return FilterFirst::new(dimensions, context)
                .is_ok_and(|selection| revealed.len() < selection.count_dealer_stages());
        }
        (self.get_shuffle_report()).is_some_and(|parameters| {
            revealed.len() < report::count_dealer_stages(parameters, context)
        })
    }

    /// Returns whether the program can run as [`Phase::Preparation`] and [`Phase::Remainder`] with PRSS.
    pub fn has_phases(&self) -> bool {
        self.get_filtered_plan().is_some()
            || (self.get_filter_first_report()).is_some_and(|report| {
                !report.has_wide_keys()
                    && (!report.is_chunked()
                        || filter_first::chunked::are_prepared(report.top_count, false))
            })
    }

    /// Returns the length of the conversion mask, if a [`PackedMask`] can replace the dealers' bundles.
    pub fn find_packable_mask_length(&self) -> Option<usize> {
        Some(self.find_filter_dimensions()?.get_mask_length())
    }

    fn find_bundle_layout(&self, threshold: usize, is_dealt: bool) -> Option<BundleLayout> {
        match self.get_filtered_plan() {
            Some(plan) => plan.dimensions.get_bundle_layout(threshold, is_dealt).ok(),
            None => self.get_report()?.find_bundle_layout(threshold, is_dealt),
        }
    }

    /// Returns the dimensions of the selection, if the program filters all rows at once.
    fn find_filter_dimensions(&self) -> Option<Dimensions> {
        match self.get_filtered_plan() {
            Some(plan) => Some(plan.dimensions),
            None => (self.get_filter_first_report())
                .filter(|report| !report.is_chunked())?
                .get_filter_first_dimensions()
                .ok(),
        }
    }

    fn get_filtered_plan(&self) -> Option<&FilteredPlan> {
        match self {
            Self::Custom(program) => program.get_filtered_plan(),
            _ => None,
        }
    }

    /// Returns the parameters of a single report.
    pub fn get_report(&self) -> Option<&ReportParameters> {
        match self {
            Self::Report(parameters) => Some(parameters),
            Self::Custom(_) | Self::ReportSet(_) => None,
        }
    }

    /// Returns the rule of a report or of a set, on which the encoding of its inputs depends.
    pub fn get_holder_rule(&self) -> Option<HolderRule> {
        match self {
            Self::Report(parameters) => parameters.holder_rule,
            Self::ReportSet(set) => set.get_holder_rule(),
            Self::Custom(_) => None,
        }
    }

    fn get_converted_report(&self) -> Option<ConvertedReport<'_>> {
        ConvertedReport::from_report(self.get_report()?)
    }

    /// Returns the report if its own stages are the first ones.
    fn get_unconverted_report(&self) -> Option<&ReportParameters> {
        (self.get_report()).filter(|report| {
            report.converted_banks.is_empty() && report.holder_batch_count.is_none()
        })
    }

    fn get_shuffle_report(&self) -> Option<&ReportParameters> {
        (self.get_unconverted_report())
            .filter(|report| report.algorithm == report::TopKAlgorithm::Shuffle)
    }

    fn get_filter_first_report(&self) -> Option<&ReportParameters> {
        (self.get_unconverted_report()).filter(|report| report.is_filtered_first())
    }

    /// Returns about the size of the result of the preparation, if every plan of the program has one.
    pub fn estimate_preparation_bytes(&self, cluster: SharingParameters) -> Option<usize> {
        if let Some(report) = self.get_filter_first_report()
            && let Some(shape) = report.find_chunk_shape(cluster.is_dealt)
        {
            return shape.estimate_preparation_bytes();
        }
        (self
            .find_filter_dimensions()
            .filter(|dimensions| !cluster.is_dealt && !dimensions.has_wide_keys)?)
        .estimate_preparation_bytes()
        .ok()
    }

    /// Builds the step that follows the stages whose public outputs are `revealed`.
    ///
    /// The result depends only on the arguments. Arbitrary bytes in `revealed` give a step or an
    /// error, and the number of stages is bounded.
    pub fn build_step(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Result<Step, ProgramError> {
        self.validate_parameters()?;
        if context.phase == Phase::Preparation
            && let Some(parameters) = context.find_packed_parameters()
            && let Some(mask_length) = self.find_packable_mask_length()
        {
            return Ok(match revealed {
                [] => Step::Stage(PackedMask::new(mask_length, parameters).build_stage()),
                _ => Step::Release(Builder::new(Field::Binary).compile_release(&[])),
            });
        }
        match self {
            _ if let Some(report) = self.get_converted_report() => {
                report.build_step(context, revealed)
            }
            Self::Report(parameters) => report::build_step(parameters, context, revealed),
            Self::Custom(program) => program.build_step(context, revealed),
            Self::ReportSet(_) => Err(ProgramError::NoStages),
        }
    }

    /// Returns the public outputs of the stages in a typical run, up to the last one that reveals
    /// anything. The program must have passed [`Self::validate_parameters`].
    pub fn estimate_reveals(&self, context: &ProgramContext) -> Vec<Bytes> {
        (self.get_shuffle_report()).map_or(Vec::new(), |parameters| {
            report::estimate_reveals(parameters, context)
        })
    }

    /// Builds the stages that usually follow that of [`Self::build_step`], each at its largest size, if
    /// the program bounds them. Otherwise [`Self::estimate_reveals`] gives their typical sizes.
    pub fn predict_stages(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Option<Vec<Stage>> {
        if let Self::Custom(program) = self {
            return program.predict_stages(context, revealed);
        }
        let report = FilteredReport::new(self.get_filter_first_report()?, context).ok()?;
        report.predict_stages(revealed).ok()
    }

    /// Returns the typical cost of one run. It takes as long as building all stages of that run.
    pub fn estimate_cost(&self, context: &ProgramContext) -> Result<CostEstimate, ProgramError> {
        self.validate_parameters()?;
        match self {
            _ if let Some(report) = self.get_converted_report() => report.estimate_cost(context),
            Self::Report(parameters) => report::estimate_cost(parameters, context),
            Self::Custom(program) => program.estimate_cost(context),
            Self::ReportSet(_) => Err(ProgramError::NoStages),
        }
    }
}
