//! The bit-encoded inputs of release 0.1.0. The stages of `conversion` add them up, so no circuit of the report knows
//! their encoding.

use quorate_math::split_bit_planes;
use zeroize::Zeroizing;

use crate::integer::encode_integers;
use crate::report::ReportParameters;
use crate::stage::{InputId, NodeId};
use crate::{Builder, InputKind, InputPart};

/// The stored number of the only algorithm whose inputs had the bit encoding.
const SHUFFLE_NUMBER: u32 = 0;
const MAGNITUDE_BIT_COUNT: usize = 50;
const PLANE_ALIGNMENT_BITS: usize = 128;

/// The first part of a bit-encoded input: the planes of the offset amounts, the least significant first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BitEncoding {
    row_count: usize,
    is_signed: bool,
}

impl BitEncoding {
    /// Returns `None` if no input of `report` can have the bit encoding.
    pub fn from_report(report: &ReportParameters) -> Option<Self> {
        (report.get_stored_algorithm_number() == SHUFFLE_NUMBER
            && report.mapping.is_none()
            && report.holder_rule.is_none())
        .then_some(Self {
            row_count: report.counterparty_count,
            is_signed: !report.is_floored,
        })
    }

    /// Returns the shape of the part.
    pub fn get_part(self) -> InputPart {
        InputPart {
            kind: InputKind::Bits,
            length: self.count_planes() * self.get_plane_stride_bits(),
            is_bank_randomness: false,
        }
    }

    /// Returns the packed part that release 0.1.0 made of `amounts_hundredths`.
    pub fn encode_amounts(self, amounts_hundredths: &[i64]) -> Zeroizing<Vec<u8>> {
        let offset_amount = |amount: &i64| (amount + self.get_offset() as i64).max(0);
        let integers = Zeroizing::new(encode_integers(
            amounts_hundredths.iter().map(offset_amount),
        ));
        let mut part = Zeroizing::new(vec![0; self.get_part().get_size_bytes()]);
        split_bit_planes(&mut part, self.get_plane_stride_bits() / 8, &integers);
        part
    }

    /// Appends the planes of the inputs of `banks` to the `columns` of a sum.
    pub(crate) fn append_planes(
        self,
        builder: &mut Builder,
        banks: &[usize],
        columns: &mut [Vec<NodeId>],
    ) {
        for (bit, column) in columns[..self.count_planes()].iter_mut().enumerate() {
            let offset = bit * self.get_plane_stride_bits();
            let ids = banks.iter().map(|&bank| InputId::from_bank(bank, 0));
            column.extend(ids.map(|id| builder.read_input(id, offset, self.row_count)));
        }
    }

    fn count_planes(self) -> usize {
        MAGNITUDE_BIT_COUNT + usize::from(self.is_signed)
    }

    fn get_plane_stride_bits(self) -> usize {
        self.row_count.next_multiple_of(PLANE_ALIGNMENT_BITS)
    }

    /// Returns the constant that makes an amount non-negative.
    pub(crate) fn get_offset(self) -> u64 {
        u64::from(self.is_signed) << MAGNITUDE_BIT_COUNT
    }
}

/// Returns the number of unused elements after the amounts in an input of `report`. Only the sizes of its parts
/// identify the encoding of a stored input, and without comparisons both encodings have one part.
pub(crate) fn count_padding_elements(report: &ReportParameters) -> usize {
    let size_bytes = BitEncoding::from_report(report).map(|bits| bits.get_part().get_size_bytes());
    usize::from(
        !report.has_comparisons()
            && size_bytes == Some(size_of::<u64>() * report.counterparty_count),
    )
}
