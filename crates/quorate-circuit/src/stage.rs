//! The compiled form of a program: what the parties execute between two checkpoints.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{Field, MatrixShape, PermutationShape, Subset};
use serde::{Deserialize, Serialize};

/// The number of bits of an element of the prime field.
pub const PRIME_BIT_COUNT: usize = 61;

/// Index into [`Stage::nodes`] or [`Release::nodes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u32);

/// Index into [`Stage::openings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OpeningId(pub u32);

/// Names a secret vector that one stage passes to later stages through a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VariableId(pub u32);

/// What a program does after a checkpoint.
#[derive(Clone, Debug, Hash)]
pub enum Step {
    /// Runs another stage.
    Stage(Stage),
    /// The checkpoint is the masked result.
    Release(Release),
}

/// A static circuit from one checkpoint to the next.
#[derive(Clone, Debug, Hash)]
pub struct Stage {
    /// The field of every node.
    pub field: Field,
    /// Local computations, in topological order.
    pub nodes: Vec<Node>,
    /// Interactive steps, sorted by round. There is at least one, and no round is empty.
    pub openings: Vec<Opening>,
    /// Nodes whose elements must all be zero for the integrity check to pass.
    pub zero_assertions: Vec<NodeId>,
    /// Masked openings that the next checkpoint keeps, as the value `Opened - Mask`.
    pub outputs: Vec<(VariableId, OpeningId)>,
    /// Variables of the previous checkpoint that the next checkpoint keeps.
    pub retained: Vec<VariableId>,
}

/// The local computation from the final checkpoint to the shares that recipients get.
#[derive(Clone, Debug, Hash)]
pub struct Release {
    /// The field of every node.
    pub field: Field,
    /// Local computations, in topological order, without `Input`, `Mask` or `Opened`.
    pub nodes: Vec<Node>,
    /// One node per view of the result. Each recipient is entitled to one view.
    pub views: Vec<NodeId>,
    /// How a recipient reads a view.
    pub format: OutputFormat,
}

/// The layout of the views of a result, with everything that the compiler has chosen about it.
///
/// It is stored with the result, so a variant never changes: another layout takes a new variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OutputFormat {
    /// The output arrays of a user's program, one after another, in this field.
    Arrays(Field),
    /// A varint that is not read, followed by one little-endian key per row of a report.
    ///
    /// The low field of a key is the complemented index. The next 60 bits are the offset total in rounding
    /// units, which the ranks view omits. With limits they are the offset excess, and the key of a row
    /// that is not above its limit is zero. Any bit above these fields indicates an overflow.
    Keys {
        /// The size of the low field.
        index_bit_count: u8,
        /// What has been added to each total, in hundredths.
        total_offset: u64,
    },
    /// A zero, followed by all totals in list order, in the prime field.
    Totals,
    /// The columns of a radix select, in the prime field. `report/radix.rs` lists them.
    Integers,
}

impl OutputFormat {
    /// Returns the field of the elements.
    pub fn get_field(self) -> Field {
        match self {
            Self::Arrays(field) => field,
            Self::Keys { .. } => Field::Binary,
            Self::Totals | Self::Integers => Field::Prime,
        }
    }
}

/// A vector that is public or a degree-t sharing. A bit occupies one GF(2^8) element.
#[derive(Clone, Debug, Hash)]
pub struct Node {
    /// Number of field elements.
    pub length: usize,
    /// How the elements are computed.
    pub operation: Operation,
}

/// A local computation.
#[derive(Clone, Debug, Hash)]
pub enum Operation {
    /// One public scalar in every element.
    Constant(u64),
    /// A public vector.
    Literal(Bytes),
    /// Secret elements of an input, starting at element `offset` of the part.
    Input {
        /// The input part that holds the elements.
        source: InputId,
        /// Index of the first element.
        offset: usize,
    },
    /// A whole secret variable of the previous checkpoint.
    Variable {
        /// The variable that is read.
        id: VariableId,
        /// Whether it must be the result of an opening with a mask of bits, if the field is binary.
        is_bits: bool,
    },
    /// The public result of the opening that a variable of the previous checkpoint keeps.
    PublicVariable(VariableId),
    /// An [`Operation::PublicVariable`] that must be the result of an opening of bits, for a stage of either field.
    PublicBits(VariableId),
    /// One bit of each element of an [`Operation::PublicVariable`] of the prime field, for a stage of
    /// the binary field.
    PublicBitPlane {
        /// The variable that is read.
        id: VariableId,
        /// Index of the bit, below [`PRIME_BIT_COUNT`].
        bit: usize,
    },
    /// Bits with sharings of degree 2t, so only an opening can have them as a summand. They need PRSS.
    MaskSummand(MaskSummand),
    /// Randomness that is hidden from this t-subset only. It has the dependencies of an
    /// [`Operation::Permutation`].
    SubsetRandomness(Subset, RandomVector),
    /// A uniform permutation that is hidden from this t-subset only, as the second operand of
    /// [`Term::Permuted`]. It depends on nothing but the subset and the plan, or the plan's
    /// preparation if it has one, and needs PRSS.
    Permutation(Subset),
    /// Secret uniform elements that a preparation and the plans that read it derive alike. Only a
    /// decided plan may open a value that they mask, and it needs PRSS.
    PreparedMask {
        /// Distinguishes the masks of one preparation.
        index: u32,
        /// Whether the elements are bits.
        is_bits: bool,
    },
    /// The secret random mask of an opening, available in every round.
    Mask(OpeningId),
    /// The public result of an opening, available after its round.
    Opened(OpeningId),
    /// The sum of the terms. Each product has at least one public operand.
    Sum(Vec<Term>),
    /// Elements of another node, rearranged.
    Gather {
        /// The node that is read.
        source: NodeId,
        /// The source index of each element.
        indices: Indices,
    },
    /// The elements of several nodes, one node after another.
    Concatenate(Vec<NodeId>),
    /// The source as a row-major array `[outer][count][inner]`, summed over the middle axis.
    SumAxis {
        /// The node that is read.
        source: NodeId,
        /// Length of the axis that is summed.
        count: usize,
        /// Number of elements between two summands.
        inner: usize,
    },
    /// For each list of keys and each key, the sum of the rows that have this key, as an array
    /// `[key][list][width]` of the binary field.
    SumByKey {
        /// The array `[row][width]`, with at least one element.
        source: NodeId,
        /// The public array `[list][row]`, whose bytes are reduced modulo `radix`.
        keys: NodeId,
        /// The number of keys, a power of two.
        radix: usize,
        /// The number of elements of a row.
        width: usize,
    },
    /// Eight bits per byte of a public node of the binary field, the least significant first.
    Unpack(NodeId),
    /// A function of each element of a public node of the prime field.
    Map {
        /// The node that is read.
        source: NodeId,
        /// The function.
        function: PublicFunction,
    },
    /// Columns of an array `[value][column]` of the binary field, in each of which a public digit is
    /// added to the values by XOR. It turns the one-hot digits of a mask into those of the masked value.
    Translate {
        /// The array that is read.
        table: NodeId,
        /// Public little-endian integers, as an array `[byte][column]`.
        offsets: NodeId,
        /// The digit and the columns.
        translation: Translation,
    },
}

/// The high bit planes of the part of a variable's mask that one of [`Subset::list_holder_groups`] knows.
/// Modulo the prime, the parts of all groups add up to the mask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MaskSummand {
    /// A secret variable of the previous checkpoint, in the prime field.
    pub variable: VariableId,
    /// The length of the variable.
    pub element_count: usize,
    /// The index of the group.
    pub group_index: usize,
    /// The number of groups.
    pub group_count: usize,
    /// The index of the first plane. The last one is that of the top bit.
    pub first_bit: usize,
}

/// The parameters of an [`Operation::Translate`].
#[derive(Clone, Debug, Hash)]
pub struct Translation {
    /// The bits of each offset that form its digit.
    pub bits: Range<usize>,
    /// The source of each column of the result.
    pub columns: Arc<[u32]>,
}

/// A non-linear function of an integer modulo `p = 2^61-1`.
#[derive(Clone, Debug, Hash)]
pub enum PublicFunction {
    /// The power `(p - 3) / 4`.
    InverseSquareRoot,
    /// The integer without this many low bits.
    ShiftRight(u32),
    /// The entry of a table that consecutive bits of the integer select.
    Lookup {
        /// Index of the lowest of the bits.
        shift: u32,
        /// The entries. Their number is a power of two.
        table: Arc<[u64]>,
    },
}

/// A vector that the PRSS key of one subset determines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RandomVector {
    /// The vectors of different scopes are independent.
    pub scope: u32,
    /// The index of the bit that is taken of each integer, in the binary field. Without it, the vector has
    /// uniform integers of [`PRIME_BIT_COUNT`] bits, in the prime field.
    pub bit: Option<u8>,
}

/// One part of one bundle.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct InputId {
    /// Who shared the bundle.
    pub source: InputSource,
    /// Index of the part in the layout of the bundle.
    pub part: usize,
}

/// Who shared a bundle.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum InputSource {
    /// The client of the bank with this zero-based index. The bundle holds its values.
    Bank(usize),
    /// This entry of [`crate::ProgramContext::dealers`]. The bundle holds only randomness.
    Dealer(usize),
}

impl InputId {
    /// Names a part of the input of `bank`.
    pub const fn from_bank(bank: usize, part: usize) -> Self {
        let source = InputSource::Bank(bank);
        Self { source, part }
    }

    /// Names a part of the bundle of `dealer`.
    pub const fn from_dealer(dealer: usize, part: usize) -> Self {
        let source = InputSource::Dealer(dealer);
        Self { source, part }
    }
}

impl InputSource {
    /// Returns the zero-based index of the bank or of the dealer.
    pub fn get_party(self) -> usize {
        let (Self::Bank(party) | Self::Dealer(party)) = self;
        party
    }
}

/// The source indices of a [`Operation::Gather`].
#[derive(Clone, Debug, Hash)]
pub enum Indices {
    /// A strided view, which covers slices, transpositions and broadcasts.
    Strided {
        /// Source index of the first element.
        offset: usize,
        /// `(count, stride)` of each axis, outermost first.
        axes: Vec<(usize, usize)>,
    },
    /// One index per element.
    List(Arc<[u32]>),
}

/// A summand, of the same length as its sum.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Term {
    /// A node times a public scalar.
    Scaled(u64, NodeId),
    /// The element-wise product of two nodes.
    Product(NodeId, NodeId),
    /// A batch of matrix products.
    MatrixProduct(NodeId, NodeId, MatrixShape),
    /// The rows of a node in the order of an [`Operation::Permutation`], which is a product.
    Permuted(NodeId, NodeId, PermutationShape),
}

/// Opens `sum(terms) + mask + Z`, where `Z` is a degree-2t sharing of zero.
#[derive(Clone, Debug, Hash)]
pub struct Opening {
    /// Zero-based round within the stage. The terms depend only on earlier rounds.
    pub round: usize,
    /// Number of elements of the sum.
    pub length: usize,
    /// The summands. Both operands of a product may be secret.
    pub terms: Vec<Term>,
    /// How the sum travels and what the mask consists of.
    pub encoding: Encoding,
    /// What hides the sum.
    pub masking: Masking,
}

/// What hides the sum of an opening. Only [`Self::Fresh`] hides it whatever its terms are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Masking {
    /// The opening's own mask is added.
    Fresh,
    /// Nothing is added. A term is a mask that covers no other value, or the sum depends on no input.
    Published,
    /// There is no mask. The wire form of all revealed openings of a stage, concatenated, is the
    /// public output of the stage.
    Revealed,
}

/// The wire form of an opening. Bit `i` of a packed vector is bit `i % 8` of byte `i / 8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Encoding {
    /// The sum and the mask are arbitrary field elements.
    Elements,
    /// The sum and the mask are bits, and eight of them travel in one byte.
    Bits,
    /// The sum is bytes, and `Mask` and `Opened` have eight bits for each of them.
    BytesToBits,
}
