//! Programs over a counterparty list, which do not depend on its length or its order.
//!
//! Such a program starts with [`ListOperation::Declaration`], and is typed for its longest list. *Binding*
//! it to a list replaces each [`ListOperation`] by an ordinary operation. A job has the program with the
//! list's [`ListContent`] as its last operation, and a bank approves the program without it.

mod axes;
mod binding;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::axes::ListAxis;
pub(super) use self::binding::ListTyping;
use super::{Array, CustomProgram, Definition, Input, Operation, Output};
use crate::{ProgramContext, ProgramError};

/// An operation that depends on the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ListOperation {
    /// The public number of counterparties, which is at most `max_row_count`. It is the first operation.
    Declaration { max_row_count: usize },
    /// A secret input by ID. What a bank supplies has an axis over the list before [`Input::shape`].
    Input(Input),
    /// A public column of numbers.
    Column(ListColumn),
    /// The sums of `operand` over the counterparties with one value in `column`, of which there are at
    /// most `max_group_count`. An axis over these groups replaces that over the list.
    SumGroups {
        operand: Array,
        column: String,
        max_group_count: usize,
    },
    /// For each counterparty, the element of `operand` that belongs to its group.
    ExpandGroups { operand: Array },
    /// [`Operation::OrderStatistics`], with `ranks` that follow the length of the last axis.
    Quantiles {
        operand: Array,
        ranks: Vec<RankFormula>,
    },
    /// What the program reads of one list. It is the last operation.
    Content(Arc<ListContent>),
}

/// A column of the list that has a number in every row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListColumn {
    /// Its heading.
    pub name: String,
    /// The smallest allowed element.
    pub minimum: i64,
    /// The largest allowed element.
    pub maximum: i64,
    /// At most 12. With 2, the cell `12.50` is the element 1250.
    pub decimal_place_count: u8,
}

/// The zero-based rank `floor((factor * length + offset) / divisor)`, clamped to an axis of that length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the formula describes the fields")]
pub struct RankFormula {
    pub factor: i64,
    pub offset: i64,
    pub divisor: std::num::NonZeroU64,
}

impl RankFormula {
    pub(super) fn compute_rank(self, length: usize) -> usize {
        (i128::from(self.factor) * length as i128 + i128::from(self.offset))
            .div_euclid(self.divisor.get().into())
            .clamp(0, length as i128 - 1) as usize
    }
}

/// What a program reads of a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListContent {
    /// The number of counterparties.
    pub row_count: usize,
    /// The elements of each [`ListColumn`], by name.
    pub numbers: BTreeMap<String, Arc<[i64]>>,
    /// The groups of each column of a [`ListOperation::SumGroups`], by name.
    pub groups: BTreeMap<String, ListGroups>,
}

/// The distinct values of one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListGroups {
    /// The values, in order of first appearance.
    pub ids: Arc<[String]>,
    /// For each counterparty, the index of its value in `ids`.
    pub indices: Arc<[usize]>,
}

/// What the values of an output refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputLabels<'a> {
    /// The axis with this index is over the list or its groups.
    Axis(usize, &'a ListAxis),
    /// Each value is an index into the list or its groups.
    Indices(&'a ListAxis),
}

/// How a program depends on its list.
#[derive(Debug)]
pub struct ProgramList {
    /// The program before it was bound.
    source: Definition,
    typing: ListTyping,
}

impl ProgramList {
    /// Returns the length of the longest list.
    pub fn get_max_row_count(&self) -> usize {
        self.typing.placeholder.row_count
    }

    /// Returns what the program has read of its list, unless it is unbound.
    pub fn get_content(&self) -> Option<&ListContent> {
        match self.source.operations.last()? {
            Operation::List(ListOperation::Content(content)) => Some(content),
            _ => None,
        }
    }

    /// Yields the columns of numbers that the program reads.
    pub fn iter_number_columns(&self) -> impl Iterator<Item = &ListColumn> {
        self.iter_operations()
            .filter_map(|operation| match operation {
                ListOperation::Column(column) => Some(column),
                _ => None,
            })
    }

    /// Yields the name of each column that the program groups by, with its largest number of groups.
    pub fn iter_group_columns(&self) -> impl Iterator<Item = (&str, usize)> {
        (self.typing.placeholder.groups.iter()).map(|(name, groups)| (&**name, groups.ids.len()))
    }

    /// Returns whether the first axis of the program's `input` is over the list.
    pub fn has_input(&self, input: &Input) -> bool {
        (self.iter_inputs()).any(|other| (&other.name, &other.bank) == (&input.name, &input.bank))
    }

    /// Yields the inputs by ID as they were declared, without their axis over the list.
    pub fn iter_inputs(&self) -> impl Iterator<Item = &Input> {
        self.iter_operations()
            .filter_map(|operation| match operation {
                ListOperation::Input(input) => Some(input),
                _ => None,
            })
    }

    /// Returns what the values of the program's `output` refer to, if that is the list.
    pub fn find_labels(&self, output: &Output) -> Option<OutputLabels<'_>> {
        self.typing.axes[output.array.0].iter_labels().next()
    }

    /// Returns whether the operation with this `index` is an input by ID.
    pub(super) fn is_input(&self, index: usize) -> bool {
        matches!(
            self.source.operations[index],
            Operation::List(ListOperation::Input(_))
        )
    }

    /// Checks that each map of `context` leads from a list that the program accepts to its own, and keeps
    /// the range of every element.
    pub(super) fn validate_maps(&self, context: &ProgramContext) -> Result<(), ProgramError> {
        let row_count = self.get_content().map_or(0, |content| content.row_count);
        context.input_maps.iter().try_for_each(|(bank, map)| {
            map.validate_rows(row_count)?;
            (map.get_input_row_count() <= self.get_max_row_count() && map.get_max_group_size() <= 1)
                .then_some(())
                .ok_or_else(|| {
                    ProgramError::InvalidContext(format!(
                        "the map of the input of bank {bank} adds up rows, or has too many"
                    ))
                })
        })
    }

    fn iter_operations(&self) -> impl Iterator<Item = &ListOperation> {
        (self.source.operations.iter()).filter_map(|operation| match operation {
            Operation::List(operation) => Some(operation),
            _ => None,
        })
    }
}

impl CustomProgram {
    /// Returns the program as it was written, with the content of its list if it is bound.
    pub fn get_source(&self) -> &Definition {
        self.get_list()
            .map_or(self.get_definition(), |list| &list.source)
    }

    /// Returns what a bank approves: the source without the content of a list.
    pub fn to_unbound_definition(&self) -> Definition {
        let mut definition = self.get_source().clone();
        if self.get_list().and_then(ProgramList::get_content).is_some() {
            definition.operations.pop();
        }
        definition
    }

    /// Returns the program for the list with this `content`, in place of any other.
    pub fn bind_list(&self, content: ListContent) -> Result<Self, ProgramError> {
        let mut definition = self.to_unbound_definition();
        (definition.operations).push(Operation::List(ListOperation::Content(content.into())));
        Self::with_bank_indices(definition, self.iter_banks().map(|bank| bank.0).collect())
    }
}
