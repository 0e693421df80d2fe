//! Decides which stored values take half a byte per element.

use quorate_math::Field;

use super::Secret;
use super::graph::{Graph, Kind};
use super::index_list::IndexList;
use super::placement::Usage;
use super::reader::MATRIX_TILE_BYTES;
use crate::stage::{Encoding, Stage, Term};

/// Where the shares of input bits and mask bits lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BitShares {
    /// Anywhere in GF(2^8).
    Bytes,
    /// In the subfield GF(16), as PRSS shares and cleartext bits do.
    Subfield,
    /// Anywhere in GF(2^8), on polynomials with several lanes. The result of a round is then the party's shares of
    /// the opened lanes, with eight bytes for each byte of the wire form: one per bit, or the elements of an opening and
    /// then padding.
    ///
    /// The stage may only add opened values to sharings. Its openings are whole bytes of [`Encoding::Bits`], or elements.
    Packed,
}

impl BitShares {
    /// Returns the size of the result of a round per byte of its shares.
    pub(super) fn get_result_expansion(self) -> usize {
        match self {
            Self::Bytes | Self::Subfield => 1,
            Self::Packed => 8,
        }
    }
}

/// Marks the values that lie in GF(16) if the shares of bits do, and whose readers take that form.
pub(super) fn mark_compact_values(graph: &mut Graph, stage: &Stage, usages: &[Usage]) {
    if graph.field != Field::Binary {
        return;
    }
    let has_byte_gather = find_byte_gather_sources(graph, usages);
    let mut is_in_subfield = Vec::<bool>::with_capacity(usages.len());
    for (value, has_byte_gather) in graph.values.iter_mut().zip(has_byte_gather) {
        let are_operands_in_subfield = value
            .kind
            .iter_operands()
            .all(|id| is_in_subfield[id.0 as usize]);
        let is_member = match &value.kind {
            Kind::Secret(
                Secret::Input { .. } | Secret::SubsetRandomness(..) | Secret::MaskSummand(_),
            )
            | Kind::Unpack(_) => true,
            Kind::Secret(Secret::Mask(id)) => {
                stage.openings[id.0 as usize].encoding != Encoding::Elements
            }
            Kind::Secret(
                Secret::Variable { is_bits, .. } | Secret::PreparedMask { is_bits, .. },
            ) => *is_bits,
            Kind::Secret(Secret::Permutation(_))
            | Kind::PublicVariable(_)
            | Kind::PackedVariable(_)
            | Kind::PublicPlanes(_)
            | Kind::SumByKey { .. }
            | Kind::Map(..)
            | Kind::Wire { .. }
            | Kind::Pack(_) => false,
            Kind::Translate([table, _], _) => is_in_subfield[table.0 as usize],
            Kind::Constant(scalar) => *scalar <= 1,
            Kind::Literal(bytes) => bytes.iter().fold(0, |bits, byte| bits | byte) <= 1,
            Kind::Sum(terms) => {
                are_operands_in_subfield
                    && !terms
                        .iter()
                        .any(|term| matches!(term, Term::Scaled(2.., _)))
            }
            Kind::Strided(..) | Kind::List(..) | Kind::Concatenate(_) | Kind::SumAxis { .. } => {
                are_operands_in_subfield
            }
        };
        is_in_subfield.push(is_member);
        value.is_in_subfield = is_member;
        let is_packable = match value.kind {
            Kind::Secret(_) | Kind::Sum(_) | Kind::Translate(..) => true,
            // A gather of bytes is packed from one tile.
            Kind::Strided(..) | Kind::List(..) => {
                value.length <= MATRIX_TILE_BYTES || is_nibble_gather(&value.kind)
            }
            _ => false,
        };
        value.is_compact = is_member && is_packable && !has_byte_gather;
    }
}

/// Returns whether `kind` is a gather that can copy from two elements per byte to the same form.
fn is_nibble_gather(kind: &Kind) -> bool {
    match kind {
        Kind::Strided(_, view) => view.has_plane_rows(),
        Kind::List(_, list) => matches!(list, IndexList::Indices(_)),
        _ => false,
    }
}

/// Returns for each value whether a gather needs it with one element per byte. That form is also
/// the faster one for a source that fits the cache.
fn find_byte_gather_sources(graph: &Graph, usages: &[Usage]) -> Vec<bool> {
    let mut has_byte_gather = vec![false; usages.len()];
    for (value, usage) in graph.values.iter().zip(usages) {
        if let Kind::Translate([table, _], _) = value.kind {
            has_byte_gather[table.0 as usize] = true;
        }
        if let Kind::Strided(source, _) | Kind::List(source, _) = value.kind {
            let index = source.0 as usize;
            let is_large = graph.get_value(source).length > MATRIX_TILE_BYTES;
            has_byte_gather[index] |= match usage.is_stored {
                true => usages[index].is_indexed && !(is_large && is_nibble_gather(&value.kind)),
                false => usage.is_indexed,
            };
        }
    }
    has_byte_gather
}
