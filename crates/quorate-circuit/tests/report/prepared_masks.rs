//! Proves from the compiled stages that the masks of all published bits are uniform and independent.

use std::collections::{BTreeMap, BTreeSet};

use quorate_circuit::stage::{Encoding, Indices, Masking, NodeId, Operation, Stage, Term};
use quorate_math::Field;

/// The index of a prepared mask, and that of one of its bits.
type MaskBit = (u32, usize);

/// Returns element `index` of `node` as a sum of multiples of mask bits, or `None` if it depends on anything else.
fn trace_element(stage: &Stage, node: NodeId, mut index: usize) -> Option<Vec<(u64, MaskBit)>> {
    match &stage.nodes[node.0 as usize].operation {
        &Operation::PreparedMask {
            index: mask,
            is_bits,
        } => Some(
            (0..if is_bits { 1 } else { 8 })
                .map(|bit| (1 << bit, (mask, 8 * index + bit)))
                .collect(),
        ),
        Operation::Gather {
            source,
            indices: Indices::List(list),
        } => trace_element(stage, *source, list[index] as usize),
        Operation::Gather {
            source,
            indices: Indices::Strided { offset, axes },
        } => {
            let mut source_index = *offset;
            for &(count, stride) in axes.iter().rev() {
                source_index += index % count * stride;
                index /= count;
            }
            trace_element(stage, *source, source_index)
        }
        Operation::Concatenate(parts) => {
            for &part in parts {
                match index.checked_sub(stage.nodes[part.0 as usize].length) {
                    Some(rest) => index = rest,
                    None => return trace_element(stage, part, index),
                }
            }
            None
        }
        Operation::Sum(terms) => {
            let summands = terms.iter().map(|&term| trace_term(stage, term, index));
            Some(summands.collect::<Option<Vec<_>>>()?.concat())
        }
        _ => None,
    }
}

fn trace_term(stage: &Stage, term: Term, index: usize) -> Option<Vec<(u64, MaskBit)>> {
    let Term::Scaled(scalar, node) = term else {
        return None;
    };
    let scale_bit = |(factor, bit)| (Field::Binary.multiply_elements(scalar, factor), bit);
    Some(
        trace_element(stage, node, index)?
            .into_iter()
            .map(scale_bit)
            .collect(),
    )
}

/// Asserts that the prepared masks of the bits that the binary `stages` publish are linearly independent, and
/// returns their number.
pub fn assert_independent_masks(stages: &[Stage]) -> usize {
    // The rows of an echelon form, by their greatest mask bit.
    let mut basis = BTreeMap::<MaskBit, BTreeSet<MaskBit>>::new();
    for (stage_index, stage) in
        (stages.iter().enumerate()).filter(|(_, stage)| stage.field == Field::Binary)
    {
        let publications =
            (stage.openings.iter()).filter(|opening| opening.masking == Masking::Published);
        for (opening, index) in
            publications.flat_map(|opening| (0..opening.length).map(move |index| (opening, index)))
        {
            let summands = opening
                .terms
                .iter()
                .filter_map(|&term| trace_term(stage, term, index));
            let summands = Vec::from_iter(summands.flatten());
            for bit in 0..if opening.encoding == Encoding::Bits {
                1
            } else {
                8
            } {
                let mut row = (summands.iter().filter(|(factor, _)| factor >> bit & 1 == 1))
                    .fold(BTreeSet::new(), |row, &(_, mask)| {
                        &row ^ &BTreeSet::from([mask])
                    });
                // The last byte of a key has unused bits, which are zero.
                if row.is_empty()
                    && bit > 0
                    && summands.iter().all(|(factor, _)| factor >> bit == 0)
                {
                    continue;
                }
                while let Some(other) = row.last().and_then(|pivot| basis.get(pivot)) {
                    row = &row ^ other;
                }
                let Some(&pivot) = row.last() else {
                    panic!(
                        "element {index} of a publication in round {} of stage {stage_index} has a used mask",
                        opening.round
                    );
                };
                basis.insert(pivot, row);
            }
        }
    }
    basis.len()
}
