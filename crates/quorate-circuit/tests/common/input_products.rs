//! Finds the products of an input's shares in a compiled stage.

use quorate_circuit::stage::{InputSource, NodeId, Operation, Stage, Term};

/// What a party's copy of a node depends on. A sum has the maximum of its terms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Dependency {
    Public,
    /// Shares of masks, bundles or variables. A variable is an opened value minus its mask.
    OtherShares,
    InputShares,
    /// A product of an input's shares and any shares.
    InputProduct,
}

fn classify_terms(nodes: &[Dependency], terms: &[Term]) -> Dependency {
    let classify_term = |term: &Term| match *term {
        Term::Scaled(_, node) => nodes[node.0 as usize],
        Term::Product(left, right)
        | Term::MatrixProduct(left, right, _)
        | Term::Permuted(left, right, _) => classify_product(nodes, left, right),
    };
    (terms.iter().map(classify_term)).fold(Dependency::Public, Ord::max)
}

fn classify_product(nodes: &[Dependency], left: NodeId, right: NodeId) -> Dependency {
    let (left, right) = (nodes[left.0 as usize], nodes[right.0 as usize]);
    match left.max(right) {
        Dependency::InputShares if left.min(right) != Dependency::Public => {
            Dependency::InputProduct
        }
        dependency => dependency,
    }
}

fn classify_operation(
    nodes: &[Dependency],
    operation: &Operation,
    bit_input_banks: &[usize],
) -> Dependency {
    use Operation::*;
    match operation {
        Input { source, .. } => match source.source {
            InputSource::Bank(bank) if !bit_input_banks.contains(&bank) => Dependency::InputShares,
            _ => Dependency::OtherShares,
        },
        Constant(_) | Literal(_) | Opened(_) | Unpack(_) | Map { .. } => Dependency::Public,
        PublicVariable(_) | PublicBits(_) | PublicBitPlane { .. } => Dependency::Public,
        Variable { .. } | Mask(_) | PreparedMask { .. } => Dependency::OtherShares,
        MaskSummand(_) | SubsetRandomness(..) | Permutation(_) => Dependency::OtherShares,
        Sum(terms) => classify_terms(nodes, terms),
        Gather { source, .. } | SumAxis { source, .. } => nodes[source.0 as usize],
        SumByKey { source, keys, .. } => classify_product(nodes, *source, *keys),
        Translate { table, offsets, .. } => classify_product(nodes, *table, *offsets),
        Concatenate(parts) => {
            (parts.iter().map(|part| nodes[part.0 as usize])).fold(Dependency::Public, Ord::max)
        }
    }
}

/// Returns whether `stage` multiplies a linear function of a bank's shares by any shares. The inputs of
/// `bit_input_banks` are exempt, because they are never coded and so have one sharing.
pub fn multiplies_input_shares(stage: &Stage, bit_input_banks: &[usize]) -> bool {
    let mut nodes = Vec::new();
    for node in &stage.nodes {
        nodes.push(classify_operation(&nodes, &node.operation, bit_input_banks));
    }
    let openings = (stage.openings.iter()).map(|opening| classify_terms(&nodes, &opening.terms));
    (openings.chain(nodes.iter().copied())).any(|value| value == Dependency::InputProduct)
}
