//! The serialized form of a program. Shapes and ranges of results are inferred, never stored.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::de::{Deserializer, Error, SeqAccess, Visitor};
use serde::{Deserialize, Serialize};

use super::{BooleanCircuit, ListOperation, MAX_OPERATION_COUNT};

/// A program that has not been validated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Definition {
    /// The names of all banks of the cluster, in the order of its roster.
    pub banks: Vec<String>,
    /// Each operation defines one array, and reads only earlier ones.
    #[serde(deserialize_with = "read_operations")]
    pub operations: Vec<Operation>,
    /// What the program discloses.
    pub outputs: Vec<Output>,
}

/// Stops at the limit, because an operation takes far more memory than its shortest encoding.
fn read_operations<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<Operation>, D::Error> {
    struct OperationList;

    impl<'a> Visitor<'a> for OperationList {
        type Value = Vec<Operation>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            write!(formatter, "at most {MAX_OPERATION_COUNT} operations")
        }

        fn visit_seq<S: SeqAccess<'a>>(self, mut sequence: S) -> Result<Self::Value, S::Error> {
            let mut operations = Vec::new();
            while let Some(operation) = sequence.next_element()? {
                if operations.len() == MAX_OPERATION_COUNT {
                    return Err(S::Error::invalid_length(operations.len() + 1, &self));
                }
                operations.push(operation);
            }
            Ok(operations)
        }
    }

    deserializer.deserialize_seq(OperationList)
}

/// The array that the operation with this index defines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Array(pub usize);

/// A secret array that one bank supplies, or that each bank supplies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Input {
    /// Unique among the inputs of a bank.
    pub name: String,
    /// The bank that supplies it. With `None` every bank does, and the program sees one array with
    /// an additional first axis over [`Definition::banks`].
    pub bank: Option<String>,
    /// The shape of what one bank supplies.
    pub shape: Vec<usize>,
    /// The smallest allowed element.
    pub minimum: i64,
    /// The largest allowed element.
    pub maximum: i64,
    /// The value of every element if the bank is absent. With `None` the job then fails.
    pub default: Option<i64>,
    /// How files spell the elements.
    pub notation: Notation,
}

impl Input {
    /// Returns an input of integers that every bank must supply.
    pub fn new(name: &str, shape: impl Into<Vec<usize>>, range: RangeInclusive<i64>) -> Self {
        Self {
            name: name.to_owned(),
            bank: None,
            shape: shape.into(),
            minimum: *range.start(),
            maximum: *range.end(),
            default: None,
            notation: Notation::INTEGER,
        }
    }

    /// Makes `bank` the only supplier.
    pub fn with_bank(self, bank: &str) -> Self {
        Self {
            bank: Some(bank.to_owned()),
            ..self
        }
    }

    /// Lets the job run without a supplier, whose elements then all equal `default`.
    pub fn with_default(self, default: i64) -> Self {
        Self {
            default: Some(default),
            ..self
        }
    }

    /// Sets how files spell the elements.
    pub fn with_notation(self, notation: Notation) -> Self {
        Self { notation, ..self }
    }

    /// Returns the number of elements that one bank supplies. The input must have been validated.
    pub fn get_element_count(&self) -> usize {
        self.shape.iter().product()
    }
}

/// An array that the named members get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Output {
    /// Unique among the outputs.
    pub name: String,
    /// The disclosed array.
    pub array: Array,
    /// Names from the roster.
    pub recipients: Vec<String>,
    /// How files spell the elements.
    pub notation: Notation,
}

/// How files spell the elements of an array. The program itself sees only integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notation {
    /// With this many decimal places: with 2, the element 1250 is `12.50`.
    Decimal(u8),
    /// The last axis holds the bits of one hexadecimal number, the least significant first.
    Hexadecimal,
}

impl Notation {
    /// Plain integers.
    pub const INTEGER: Self = Self::Decimal(0);

    /// Returns how many consecutive elements of an array of `shape` one value of a file spells.
    pub fn get_group_length(self, shape: &[usize]) -> usize {
        match self {
            Self::Decimal(_) => 1,
            Self::Hexadecimal => shape.last().copied().unwrap_or(1),
        }
    }
}

/// An element-wise operation on two arrays. A comparison gives 1 or 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BinaryOperator {
    /// `left + right`.
    Add,
    /// `left - right`.
    Subtract,
    /// `left * right`.
    Multiply,
    /// `left < right`.
    Less,
    /// `left <= right`.
    LessOrEqual,
    /// `left > right`.
    Greater,
    /// `left >= right`.
    GreaterOrEqual,
    /// `left == right`.
    Equal,
    /// `left != right`.
    NotEqual,
    /// The smaller one.
    Minimum,
    /// The larger one.
    Maximum,
}

/// How several elements become one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reduction {
    /// Their sum.
    Sum,
    /// The smallest.
    Minimum,
    /// The largest.
    Maximum,
}

/// Defines one array. Arrays are row-major, and operands of different shapes are broadcast.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Operation {
    /// A secret input.
    Input(Input),
    /// One public element per bank: 1 if the job includes its input, 0 if it is absent.
    Presence,
    /// Public `values` with this `shape`.
    Constant {
        shape: Vec<usize>,
        values: Arc<[i64]>,
    },
    /// `operator` applied to `left` and `right`.
    Binary {
        operator: BinaryOperator,
        left: Array,
        right: Array,
    },
    /// `if_true` where `condition` is 1, and `if_false` where it is 0.
    Select {
        condition: Array,
        if_true: Array,
        if_false: Array,
    },
    /// `operand / divisor`, rounded toward negative infinity. `divisor` is public and positive.
    Divide { operand: Array, divisor: i64 },
    /// `left @ right`, as `numpy.matmul` defines it.
    MatrixProduct { left: Array, right: Array },
    /// `reduction` over the distinct `axes` of `operand`, which the result lacks.
    Reduce {
        reduction: Reduction,
        operand: Array,
        axes: Vec<usize>,
    },
    /// 1 for the `count` largest elements of the one-dimensional `operand`, and 0 for the others.
    /// Of equal elements, the earlier ones are selected.
    TopKMask { operand: Array, count: usize },
    /// The same `count` elements of `operand`, in descending order.
    TopKValues { operand: Array, count: usize },
    /// The indices of those `count` values in `operand`.
    TopKIndices { operand: Array, count: usize },
    /// The elements of `operand` with another `shape`.
    Reshape { operand: Array, shape: Vec<usize> },
    /// `operand` repeated to `shape`.
    Broadcast { operand: Array, shape: Vec<usize> },
    /// `operand` with its axis `axes[i]` as axis `i`.
    Transpose { operand: Array, axes: Vec<usize> },
    /// Every `step`-th index of `axis` of `operand`, from `start` up to but not including `end`.
    Slice {
        operand: Array,
        axis: usize,
        start: usize,
        end: usize,
        step: usize,
    },
    /// The public `indices` of `axis` of `operand`.
    Take {
        operand: Array,
        axis: usize,
        indices: Arc<[usize]>,
    },
    /// `operands` joined along `axis`.
    Concatenate { operands: Vec<Array>, axis: usize },
    /// `circuit` applied to a batch. The last axis of each of `operands` holds the bits of one input
    /// of the circuit, and that of the result holds the bits of all its outputs. A program with
    /// this operation computes on bits, and its other operations can only rearrange them.
    Circuit {
        circuit: Arc<BooleanCircuit>,
        operands: Vec<Array>,
    },
    /// What [`Self::Divide`] leaves: from 0 to `divisor - 1`.
    Remainder { operand: Array, divisor: i64 },
    /// `dividend * factor / divisor`, rounded toward negative infinity, and 0 where `divisor` is 0. The
    /// product with the positive `factor` cannot overflow. The result saturates at plus and minus `limit`.
    Quotient {
        dividend: Array,
        divisor: Array,
        factor: i64,
        limit: Option<i64>,
    },
    /// `dividend` modulo `divisor`, with the sign of `divisor`, and 0 where `divisor` is 0.
    Modulo { dividend: Array, divisor: Array },
    /// [`Self::TopKValues`] along the last axis of `operand`.
    RowTopKValues { operand: Array, count: usize },
    /// [`Self::TopKIndices`] along the last axis of `operand`.
    RowTopKIndices { operand: Array, count: usize },
    /// The elements at the zero-based `ranks` if the last axis of `operand` were in ascending order.
    OrderStatistics { operand: Array, ranks: Arc<[usize]> },
    /// The elements at the secret `indices` along the last axis of `operand`. The other axes are broadcast.
    TakeAlongAxis { operand: Array, indices: Array },
    /// Index `j` of `axis` has the sum of `operand` over all `i` with the public `indices[i] == j`. That
    /// axis ends at the largest of `indices`.
    SumByIndex {
        operand: Array,
        axis: usize,
        indices: Arc<[usize]>,
    },
    /// An operation of a program over a counterparty list.
    List(ListOperation),
    /// The square root of each element of `operand`, rounded down.
    SquareRoot { operand: Array },
}

impl Operation {
    /// Returns the name that error messages use.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Input(_) => "input",
            Self::Presence => "presence",
            Self::Constant { .. } => "constant",
            Self::Binary { operator, .. } => match operator {
                BinaryOperator::Add => "add",
                BinaryOperator::Subtract => "subtract",
                BinaryOperator::Multiply => "multiply",
                BinaryOperator::Less => "less",
                BinaryOperator::LessOrEqual => "less_or_equal",
                BinaryOperator::Greater => "greater",
                BinaryOperator::GreaterOrEqual => "greater_or_equal",
                BinaryOperator::Equal => "equal",
                BinaryOperator::NotEqual => "not_equal",
                BinaryOperator::Minimum => "minimum",
                BinaryOperator::Maximum => "maximum",
            },
            Self::Select { .. } => "select",
            Self::Divide { .. } => "divide",
            Self::Remainder { .. } => "remainder",
            Self::SquareRoot { .. } => "square_root",
            Self::MatrixProduct { .. } => "matrix_product",
            Self::Reduce { reduction, .. } => match reduction {
                Reduction::Sum => "sum",
                Reduction::Minimum => "reduce minimum",
                Reduction::Maximum => "reduce maximum",
            },
            Self::TopKMask { .. } => "top_k_mask",
            Self::TopKValues { .. } => "top_k_values",
            Self::TopKIndices { .. } => "top_k_indices",
            Self::Reshape { .. } => "reshape",
            Self::Broadcast { .. } => "broadcast",
            Self::Transpose { .. } => "transpose",
            Self::Slice { .. } => "slice",
            Self::Take { .. } => "take",
            Self::Concatenate { .. } => "concatenate",
            Self::Circuit { .. } => "circuit",
            Self::Quotient { .. } => "quotient",
            Self::Modulo { .. } => "modulo",
            Self::RowTopKValues { .. } => "row_top_k_values",
            Self::RowTopKIndices { .. } => "row_top_k_indices",
            Self::OrderStatistics { .. } => "order_statistics",
            Self::TakeAlongAxis { .. } => "take_along_axis",
            Self::SumByIndex { .. } => "sum_by_index",
            Self::List(operation) => match operation {
                ListOperation::Declaration { .. } => "list declaration",
                ListOperation::Input(_) => "list input",
                ListOperation::Column(_) => "list column",
                ListOperation::SumGroups { .. } => "sum_groups",
                ListOperation::ExpandGroups { .. } => "expand_groups",
                ListOperation::Quantiles { .. } => "quantiles",
                ListOperation::Content(_) => "list content",
            },
        }
    }

    /// Returns the arrays that the operation reads.
    pub(super) fn list_operands(&self) -> Vec<Array> {
        match *self {
            Self::Input(_) | Self::Presence | Self::Constant { .. } => Vec::new(),
            Self::Binary { left, right, .. } | Self::MatrixProduct { left, right } => {
                vec![left, right]
            }
            Self::Select {
                condition,
                if_true,
                if_false,
            } => vec![condition, if_true, if_false],
            Self::Quotient {
                dividend, divisor, ..
            }
            | Self::Modulo { dividend, divisor } => vec![dividend, divisor],
            Self::TakeAlongAxis { operand, indices } => vec![operand, indices],
            Self::Divide { operand, .. }
            | Self::RowTopKValues { operand, .. }
            | Self::RowTopKIndices { operand, .. }
            | Self::OrderStatistics { operand, .. }
            | Self::Remainder { operand, .. }
            | Self::SquareRoot { operand }
            | Self::Reduce { operand, .. }
            | Self::TopKMask { operand, .. }
            | Self::TopKValues { operand, .. }
            | Self::TopKIndices { operand, .. }
            | Self::Reshape { operand, .. }
            | Self::Broadcast { operand, .. }
            | Self::Transpose { operand, .. }
            | Self::Slice { operand, .. }
            | Self::Take { operand, .. }
            | Self::SumByIndex { operand, .. }
            | Self::List(
                ListOperation::SumGroups { operand, .. }
                | ListOperation::ExpandGroups { operand }
                | ListOperation::Quantiles { operand, .. },
            ) => vec![operand],
            Self::List(_) => Vec::new(),
            Self::Concatenate { ref operands, .. } | Self::Circuit { ref operands, .. } => {
                operands.clone()
            }
        }
    }

    /// Returns whether the operation exists only for integers, and not for bits.
    pub(super) fn is_arithmetic(&self) -> bool {
        matches!(
            self,
            Self::Binary { .. }
                | Self::Select { .. }
                | Self::Divide { .. }
                | Self::Remainder { .. }
                | Self::SquareRoot { .. }
                | Self::MatrixProduct { .. }
                | Self::Reduce { .. }
                | Self::TopKMask { .. }
                | Self::TopKValues { .. }
                | Self::TopKIndices { .. }
                | Self::Quotient { .. }
                | Self::Modulo { .. }
                | Self::RowTopKValues { .. }
                | Self::RowTopKIndices { .. }
                | Self::OrderStatistics { .. }
                | Self::TakeAlongAxis { .. }
                | Self::SumByIndex { .. }
        )
    }
}
