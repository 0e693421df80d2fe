//! Decides which values get a buffer. The others are fused: recomputed per tile by their readers.

use super::graph::{Graph, Kind};
use super::pass::{Pass, Timing};
use crate::stage::{NodeId, PublicFunction, Term};

/// Bounds the recursion of a read, and the number of tiles that it holds at once.
const MAX_FUSION_DEPTH: usize = 12;

/// How the readers of a value use it.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    /// The number of references from passes and from values that are read.
    pub reader_count: usize,
    /// The first round whose shares depend on the value.
    pub first_round: Option<usize>,
    pub is_stored: bool,
    /// The total number of elements read.
    read_length: usize,
    /// The last round that reads the value on its critical path, or zero.
    critical_round: usize,
    /// Whether a reader needs random access to the elements.
    pub is_indexed: bool,
    fusion_depth: usize,
}

impl Usage {
    fn add_reader(&mut self, reader: Self) {
        self.reader_count += 1;
        self.first_round = self.first_round.into_iter().chain(reader.first_round).min();
        self.read_length = self.read_length.saturating_add(reader.read_length);
        self.critical_round = self.critical_round.max(reader.critical_round);
        self.is_indexed |= reader.is_indexed;
        self.fusion_depth = self.fusion_depth.max(reader.fusion_depth);
    }
}

/// Returns the usage of each value of `graph` by `passes` and by `result`, which is stored.
pub(super) fn place_values(graph: &Graph, passes: &[Pass], result: Option<NodeId>) -> Vec<Usage> {
    let mut usages = vec![Usage::default(); graph.values.len()];
    if let Some(result) = result {
        usages[result.0 as usize].reader_count = 1;
        usages[result.0 as usize].is_stored = true;
    }
    for pass in passes {
        let (first_round, critical_round) = match pass.timing {
            Timing::Early(round) => (Some(round), 0),
            Timing::Critical(round) => (Some(round), round),
            Timing::CheckOnly => (None, 0),
        };
        for operand in pass.iter_operands() {
            usages[operand.0 as usize].add_reader(Usage {
                first_round,
                critical_round,
                read_length: graph.get_value(operand).length,
                ..Usage::default()
            });
        }
    }
    for index in (0..usages.len()).rev() {
        if usages[index].reader_count > 0 {
            place_value(graph, index, &mut usages);
        }
    }
    usages
}

/// Places one value whose readers are all placed, and records it as a reader of its operands.
fn place_value(graph: &Graph, index: usize, usages: &mut [Usage]) {
    let value = &graph.values[index];
    let mut usage = usages[index];
    let is_gathered = match &value.kind {
        Kind::Strided(_, view) => !view.has_long_runs(graph.field),
        Kind::List(..) => true,
        _ => false,
    };
    usage.is_stored |= is_gathered || usage.fusion_depth >= MAX_FUSION_DEPTH;
    usage.is_stored |= match &value.kind {
        Kind::Secret(_)
        | Kind::PublicVariable(_)
        | Kind::PackedVariable(_)
        | Kind::PublicPlanes(_)
        | Kind::SumByKey { .. }
        | Kind::Translate(..)
        | Kind::SumAxis { .. } => true,
        Kind::Map(_, PublicFunction::InverseSquareRoot) => true,
        Kind::Literal(_) | Kind::Wire { .. } => false,
        Kind::Strided(_, view) if view.is_contiguous() => false,
        Kind::Sum(terms) => {
            usage.is_indexed
                || usage.read_length > value.length
                || value.ready_round < usage.critical_round
                || terms
                    .iter()
                    .any(|term| matches!(term, Term::MatrixProduct(..) | Term::Permuted(..)))
        }
        _ => usage.is_indexed,
    };
    usages[index] = usage;

    let reader = match usage.is_stored {
        true => Usage {
            first_round: usage.first_round,
            read_length: value.length,
            critical_round: match usage.first_round == Some(value.ready_round) {
                true => value.ready_round,
                false => 0,
            },
            is_indexed: is_gathered,
            ..Usage::default()
        },
        false => Usage {
            fusion_depth: usage.fusion_depth + 1,
            ..usage
        },
    };
    for operand in value.kind.iter_operands() {
        let read_length = match value.kind {
            Kind::Strided(..) | Kind::List(..) => reader.read_length,
            _ => {
                let operand_length = graph.get_value(operand).length as u128;
                let length = reader.read_length as u128 * operand_length / value.length as u128;
                usize::try_from(length).unwrap_or(usize::MAX)
            }
        };
        usages[operand.0 as usize].add_reader(Usage {
            read_length,
            ..reader
        });
    }
}
