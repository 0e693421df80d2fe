//! A validated program, with the plan of its stages.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{Field, MAX_BANK_COUNT};
use serde::{Deserialize, Serialize, Serializer};

use super::filtered::FilteredPlan;
use super::plans::{MIN_CONVERTED_COUNT, Plans};
use super::typing::{TypeTable, check_condition, validate_name};
use super::unproven_inputs::RangeTests;
use super::{ArrayType, Definition, Input, Operation, Output, ProgramList, ReportInputs};
use crate::stage::{Release, Stage, Step};
use crate::{CostEstimate, Phase, ProgramContext, ProgramError};

/// The most operations of one program.
pub const MAX_OPERATION_COUNT: usize = 100_000;

/// The most inputs of one bank. Each is one part of its bundle.
const MAX_INPUT_COUNT: usize = 256;

/// The most elements of all inputs of one bank, and of all outputs of one recipient.
const MAX_TRANSFERRED_ELEMENT_COUNT: usize = 1 << 22;

/// About the memory of one operation with its type, or of one task of a plan.
const PLANNED_STEP_BYTES: usize = 320;

const MAX_OUTPUT_COUNT: usize = 1024;
const MAX_RECIPIENT_COUNT: usize = 128;

/// A program that cannot overflow and is within all limits. Clones are cheap.
///
/// It serializes as its [`Definition`], and deserializing validates it.
#[derive(Clone, Deserialize)]
#[serde(try_from = "Definition")]
pub struct CustomProgram {
    interface: Arc<Interface>,
    plans: Plans,
}

/// What a program computes, with everything that follows from that.
pub(super) struct Interface {
    /// It is bound to the list, if there is one.
    pub definition: Definition,
    pub list: Option<ProgramList>,
    pub field: Field,
    /// Per operation, the type of its array.
    pub types: Vec<ArrayType>,
    /// Per bank of the definition, its index in a job, in ascending order. Removed banks leave gaps.
    pub bank_indices: Vec<usize>,
    /// Per bank of the definition, the indices of the operations that are its inputs.
    pub bank_inputs: Vec<Vec<usize>>,
    /// In ascending order. The index of a recipient is the index of its view.
    pub recipients: Vec<String>,
    /// See [`CustomProgram::for_report_inputs`].
    pub report_inputs: Option<ReportInputs>,
}

impl TryFrom<Definition> for CustomProgram {
    type Error = ProgramError;

    fn try_from(definition: Definition) -> Result<Self, ProgramError> {
        let bank_indices = Vec::from_iter(0..definition.banks.len());
        Self::with_bank_indices(definition, bank_indices)
    }
}

impl CustomProgram {
    /// Validates `definition` for a job in which its banks have the ascending `bank_indices`. All methods
    /// take a bank by that index.
    pub fn with_bank_indices(
        definition: Definition,
        bank_indices: Vec<usize>,
    ) -> Result<Self, ProgramError> {
        Self::from_interface(Interface {
            bank_indices,
            ..Interface::new(definition)?
        })
    }

    fn from_interface(interface: Interface) -> Result<Self, ProgramError> {
        Ok(Self {
            plans: Plans::new(&interface, MIN_CONVERTED_COUNT)?,
            interface: Arc::new(interface),
        })
    }

    /// Returns the same program for the inputs of a report. The serialized form is the same, so the specification of a
    /// job records the choice.
    pub fn for_report_inputs(&self) -> Result<Self, ProgramError> {
        Self::from_interface(Interface {
            bank_indices: self.interface.bank_indices.clone(),
            report_inputs: Some(ReportInputs::from_interface(&self.interface)?),
            ..Interface::new(self.get_source().clone())?
        })
    }

    /// Returns what the program reads of its inputs, if they are those of a report.
    pub fn get_report_inputs(&self) -> Option<ReportInputs> {
        self.interface.report_inputs
    }

    /// Returns the same program, which with PRSS converts to bits for every operation of at least
    /// `comparison_count` comparisons. The choice is not serialized, so it serves only tests and measurements.
    pub fn with_conversions_from(&self, comparison_count: usize) -> Result<Self, ProgramError> {
        Ok(Self {
            plans: Plans::new(&self.interface, comparison_count)?,
            ..self.clone()
        })
    }

    /// Yields the index and the name of each bank.
    pub(super) fn iter_banks(&self) -> impl Iterator<Item = (usize, &String)> {
        (self.interface.bank_indices.iter().copied()).zip(&self.get_definition().banks)
    }

    /// Returns how the program depends on a counterparty list, if it does.
    pub fn get_list(&self) -> Option<&ProgramList> {
        self.interface.list.as_ref()
    }

    /// Returns the banks, the operations and the outputs. A program over a list has those for its list, or
    /// for the longest one if it is unbound.
    pub fn get_definition(&self) -> &Definition {
        &self.interface.definition
    }

    /// Returns the type of each operation's array.
    pub fn get_types(&self) -> &[ArrayType] {
        &self.interface.types
    }

    /// Returns [`Field::Binary`] for a program with a circuit, and otherwise [`Field::Prime`].
    pub fn get_field(&self) -> Field {
        self.interface.field
    }

    /// Returns the members that get an output, in ascending order, which is that of their views.
    pub fn get_recipients(&self) -> &[String] {
        &self.interface.recipients
    }

    /// Returns the same program with a top-k that filters first, if it has one that can. The serialized
    /// form is the same, so the specification of a job records the choice.
    pub fn to_filtered(&self) -> Option<Self> {
        Some(Self {
            plans: self.plans.to_filtered(&self.interface)?,
            ..self.clone()
        })
    }

    /// Returns the number of stages with PRSS, each of which ends in a checkpoint. With a filter it can vary.
    pub fn get_stage_count(&self) -> usize {
        self.plans.prss.count_stages()
    }

    /// Like [`Self::get_stage_count`], with or without dealt randomness. Without PRSS, long comparisons cost more,
    /// and the program may exceed the limits.
    pub fn count_stages(&self, is_dealt: bool) -> Result<usize, ProgramError> {
        Ok(self.plans.get_plan(is_dealt)?.count_stages())
    }

    /// Returns the size of the vectors of all stages with PRSS.
    pub fn get_vector_bytes(&self) -> u64 {
        (self.get_filtered_plan()).map_or(
            self.plans.prss.get_last_stages().get_vector_bytes(),
            FilteredPlan::get_vector_bytes,
        )
    }

    /// Returns about the memory of the operations and of their plans, without constants and gates.
    pub fn estimate_plan_bytes(&self) -> usize {
        (self.get_definition().operations.len() + self.plans.count_tasks()) * PLANNED_STEP_BYTES
    }

    /// Returns the zero-based index of the bank with this `name`.
    pub fn find_bank(&self, name: &str) -> Option<usize> {
        self.iter_banks()
            .find_map(|(index, bank)| (bank == name).then_some(index))
    }

    /// Yields the inputs that the zero-based `bank` supplies, in the order of their declaration.
    pub fn iter_inputs(&self, bank: usize) -> impl Iterator<Item = &Input> {
        self.interface.iter_inputs(bank)
    }

    /// Yields the outputs that the recipient with the index `view` gets.
    pub fn iter_outputs(&self, view: usize) -> impl Iterator<Item = &Output> {
        self.interface.iter_outputs(view)
    }

    /// Returns the filter with PRSS. That with dealt randomness differs only in its integer stages.
    pub(crate) fn get_filtered_plan(&self) -> Option<&FilteredPlan> {
        self.plans.prss.get_filtered()
    }

    fn find_filtered_plan(&self, context: &ProgramContext) -> Option<&FilteredPlan> {
        self.plans.get_plan(context.is_dealt).ok()?.get_filtered()
    }

    /// Builds the step after the stages whose outputs are `revealed`.
    pub(crate) fn build_step(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Result<Step, ProgramError> {
        self.validate_context(context)?;
        let plan = self.plans.get_plan(context.is_dealt)?;
        if let (Some(plan), Phase::Preparation) = (plan.get_filtered(), context.phase) {
            return plan.build_step(context, revealed);
        }
        let tests = RangeTests::new(self, context);
        let Some(revealed) = tests.skip_outputs(revealed) else {
            let step = tests.build_step(self, revealed);
            return match plan.get_filtered() {
                Some(plan) => plan.retain_preparation(context, step),
                None => Ok(step),
            };
        };
        match plan.get_filtered() {
            Some(plan) => plan.build_step(context, revealed),
            None => Ok(plan.get_last_stages().build_step(context, revealed.len())),
        }
    }

    /// Builds the step after the last stage of the plan without conversions, whose variables are numbered as in releases
    /// up to 0.3.0. It depends neither on the banks nor on revealed values.
    pub fn build_unconverted_release(&self) -> Option<Release> {
        let plan = self.plans.dealt.as_ref().ok()?;
        Some((plan.get_last_stages()).build_release(&ProgramContext::with_banks(0, [])))
    }

    /// See [`crate::Program::needs_dealers`].
    pub(crate) fn needs_dealers(&self, context: &ProgramContext, revealed: &[Bytes]) -> bool {
        self.find_filtered_plan(context).is_some_and(|plan| {
            (RangeTests::new(self, context).skip_outputs(revealed))
                .is_none_or(|revealed| plan.needs_dealers(context, revealed))
        })
    }

    /// See [`crate::Program::predict_stages`].
    pub(crate) fn predict_stages(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Option<Vec<Stage>> {
        let revealed = RangeTests::new(self, context).skip_outputs(revealed)?;
        (self
            .find_filtered_plan(context)?
            .predict_stages(context, revealed))
        .ok()
    }

    pub(crate) fn estimate_cost(
        &self,
        context: &ProgramContext,
    ) -> Result<CostEstimate, ProgramError> {
        self.validate_context(context)?;
        let plan = self.plans.get_plan(context.is_dealt)?;
        match plan.get_filtered() {
            Some(plan) => plan.estimate_cost(context),
            None => Ok(plan.get_last_stages().compute_cost(context)),
        }
    }

    /// Checks that `context` includes every bank that has no defaults.
    fn validate_context(&self, context: &ProgramContext) -> Result<(), ProgramError> {
        if context.phase == Phase::Preparation {
            return Ok(());
        }
        context.validate_banks()?;
        (self.get_list()).map_or(Ok(()), |list| list.validate_maps(context))?;
        self.require_inputs(|bank| context.included_banks.contains(&bank))
    }

    /// Checks that `is_included` selects the index of every bank that has an input without a default.
    pub fn require_inputs(&self, is_included: impl Fn(usize) -> bool) -> Result<(), ProgramError> {
        for (bank, name) in self.iter_banks() {
            if let Some(input) = self.iter_inputs(bank).find(|input| input.default.is_none())
                && !is_included(bank)
            {
                let cause = format!(
                    "{name} is absent, and its input {} has no default",
                    input.name
                );
                return Err(ProgramError::InvalidContext(cause));
            }
        }
        Ok(())
    }
}

impl Interface {
    fn new(definition: Definition) -> Result<Self, ProgramError> {
        validate_counts(&definition).map_err(ProgramError::InvalidParameters)?;
        let (definition, list) = ProgramList::bind_definition(definition)?;
        let Definition {
            banks,
            operations,
            outputs,
        } = &definition;
        let has_circuit = operations
            .iter()
            .any(|operation| matches!(operation, Operation::Circuit { .. }));
        let mut table = TypeTable {
            banks: banks.clone(),
            types: Vec::new(),
        };
        let mut bank_inputs = vec![Vec::new(); banks.len()];
        for (index, operation) in operations.iter().enumerate() {
            table.push_operation(operation)?;
            if has_circuit {
                check_condition(!operation.is_arithmetic(), || {
                    "a program with a circuit computes only on bits".into()
                })
                .and_then(|()| {
                    table.types[index].require_bits("an array of a program with a circuit")
                })
                .map_err(|cause| operation.build_error(index, cause))?;
            }
            if let Operation::Input(input) = operation {
                for (inputs, name) in bank_inputs.iter_mut().zip(banks) {
                    inputs.extend(
                        input
                            .bank
                            .as_ref()
                            .is_none_or(|bank| bank == name)
                            .then_some(index),
                    );
                }
            }
        }
        outputs
            .iter()
            .try_for_each(|output| output.validate_value(&table))?;
        let recipients: BTreeSet<_> = outputs
            .iter()
            .flat_map(|output| &output.recipients)
            .collect();
        let interface = Self {
            field: if has_circuit {
                Field::Binary
            } else {
                Field::Prime
            },
            types: table.types,
            bank_indices: Vec::from_iter(0..banks.len()),
            bank_inputs,
            recipients: recipients.into_iter().cloned().collect(),
            report_inputs: None,
            definition,
            list,
        };
        interface
            .validate_transfers()
            .map_err(ProgramError::InvalidParameters)?;
        Ok(interface)
    }

    pub fn iter_inputs(&self, bank: usize) -> impl Iterator<Item = &Input> {
        let position = self.bank_indices.binary_search(&bank).ok();
        let indices = position
            .and_then(|position| self.bank_inputs.get(position))
            .into_iter()
            .flatten();
        indices.filter_map(|&index| match &self.definition.operations[index] {
            Operation::Input(input) => Some(input),
            _ => None,
        })
    }

    pub fn iter_outputs(&self, view: usize) -> impl Iterator<Item = &Output> {
        let recipient = self.recipients.get(view);
        let outputs = self.definition.outputs.iter();
        outputs.filter(move |output| recipient.is_some_and(|name| output.recipients.contains(name)))
    }

    /// The file of a bank's inputs by ID has one column for each of its other inputs.
    fn validate_list_inputs(&self, bank: usize) -> Result<(), String> {
        let is_by_id = |&index: &usize| self.list.as_ref().is_some_and(|list| list.is_input(index));
        let indices = &self.bank_inputs[bank];
        let has_inputs_by_id = indices.iter().any(is_by_id);
        (indices.iter().zip(self.iter_inputs(bank))).try_for_each(|(index, input)| {
            check_condition(!has_inputs_by_id || is_by_id(index) || input.shape.is_empty(), || {
                format!(
                    "the input {} has the shape {:?}, but a bank with inputs by ID supplies only scalars besides",
                    input.name, input.shape
                )
            })
        })
    }

    fn validate_transfers(&self) -> Result<(), String> {
        let limit = MAX_TRANSFERRED_ELEMENT_COUNT;
        require_count("recipients", self.recipients.len(), MAX_RECIPIENT_COUNT)?;
        check_condition(
            self.bank_inputs.iter().any(|inputs| !inputs.is_empty()),
            || "there is no input".into(),
        )?;
        for (bank, name) in self.definition.banks.iter().enumerate() {
            if !self.bank_inputs[bank].is_empty() {
                require_count(
                    &format!("inputs of {name}"),
                    self.bank_inputs[bank].len(),
                    MAX_INPUT_COUNT,
                )?;
                require_distinct("input", self.iter_inputs(bank).map(|input| &input.name))?;
                self.validate_list_inputs(bank)?;
                let element_count = self.iter_inputs(bank).map(Input::get_element_count).sum();
                require_count(&format!("input elements of {name}"), element_count, limit)?;
            }
        }
        self.recipients
            .iter()
            .enumerate()
            .try_for_each(|(view, name)| {
                let counts = self
                    .iter_outputs(view)
                    .map(|output| self.types[output.array.0].get_element_count());
                require_count(&format!("output elements for {name}"), counts.sum(), limit)
            })
    }
}

impl Output {
    pub(super) fn validate_value(&self, table: &TypeTable) -> Result<(), ProgramError> {
        validate_name(&self.name)
            .and_then(|()| table.get_type(self.array)?.validate_notation(self.notation))
            .and_then(|()| require_count("recipients", self.recipients.len(), MAX_RECIPIENT_COUNT))
            .and_then(|()| {
                self.recipients
                    .iter()
                    .try_for_each(|name| validate_member_name(name))
            })
            .map_err(|cause| {
                ProgramError::InvalidParameters(format!("output {:?}: {cause}", self.name))
            })
    }
}

fn validate_counts(definition: &Definition) -> Result<(), String> {
    require_count("banks", definition.banks.len(), MAX_BANK_COUNT)?;
    require_count(
        "operations",
        definition.operations.len(),
        MAX_OPERATION_COUNT,
    )?;
    require_count("outputs", definition.outputs.len(), MAX_OUTPUT_COUNT)?;
    definition
        .banks
        .iter()
        .try_for_each(|name| validate_member_name(name))?;
    require_distinct("bank", definition.banks.iter())?;
    require_distinct(
        "output",
        definition.outputs.iter().map(|output| &output.name),
    )
}

/// The roster has the final say. This check keeps a name from altering the text that shows it.
fn validate_member_name(name: &str) -> Result<(), String> {
    check_condition(
        !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_graphic()),
        || format!("{name:?} is not the name of a member"),
    )
}

fn require_count(subject: &str, count: usize, limit: usize) -> Result<(), String> {
    check_condition((1..=limit).contains(&count), || {
        format!("{count} {subject}, expected 1 to {limit}")
    })
}

fn require_distinct<'a>(
    subject: &str,
    mut names: impl Iterator<Item = &'a String>,
) -> Result<(), String> {
    let mut seen_names = BTreeSet::new();
    names.try_for_each(|name| {
        check_condition(seen_names.insert(name), || {
            format!("the {subject} name {name:?} is repeated")
        })
    })
}

impl Serialize for CustomProgram {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_source().serialize(serializer)
    }
}

impl PartialEq for CustomProgram {
    fn eq(&self, other: &Self) -> bool {
        self.get_source() == other.get_source()
    }
}

impl Eq for CustomProgram {}

impl fmt::Debug for CustomProgram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "CustomProgram({} operations)",
            self.get_definition().operations.len()
        )
    }
}
