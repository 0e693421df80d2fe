//! Evaluates a Boolean circuit on a batch, with one task and one opening per layer of AND gates.
//!
//! A wire is a vector with one bit per instance. A layer's task computes its AND gates and the
//! linear gates that follow them, and its result holds the wires that later layers read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{BooleanCircuit, Gate};
use crate::Builder;
use crate::planner::{Planner, TaskCost, Vector};
use crate::stage::NodeId;

/// A wire that is a row of one of a task's operands.
#[derive(Clone, Copy)]
struct Import {
    wire: usize,
    operand: usize,
    row: usize,
}

/// The gates with one number of AND gates on their longest path.
#[derive(Clone, Default)]
struct Layer {
    /// The wires that the gates define, in ascending order.
    gates: Vec<usize>,
    /// The wires in the rows of the result.
    exports: Vec<usize>,
}

/// Returns `[output wire][instance]` for `inputs`, which is `[input wire][instance]`.
pub(super) fn apply_circuit(
    planner: &mut Planner,
    circuit: &Arc<BooleanCircuit>,
    inputs: Vector,
) -> Vector {
    let input_count = circuit.count_input_wires();
    let instance_count = inputs.length / input_count;
    // Per gate's wire that another layer reads, the vector and the row that hold it.
    let mut locations = BTreeMap::<usize, (usize, usize)>::new();
    let mut vectors = vec![inputs];
    let mut layers = split_layers(circuit);
    let exports = circuit
        .outputs
        .iter()
        .flatten()
        .map(|&wire| wire as usize)
        .collect();
    layers.push(Layer {
        gates: Vec::new(),
        exports,
    });
    for layer in layers.into_iter().filter(|layer| !layer.exports.is_empty()) {
        let read_wires = layer
            .gates
            .iter()
            .flat_map(|&wire| circuit.gates[wire - input_count].iter_operands());
        let read_wires: BTreeSet<_> = read_wires.chain(layer.exports.iter().copied()).collect();
        // The first operand is one wire, which is the unit of the task's cost.
        let mut operands = vec![planner.create_constant(1, instance_count)];
        let (mut imports, mut operand_indices) = (Vec::new(), BTreeMap::new());
        for wire in read_wires {
            let input_location = (wire < input_count).then_some((0, wire));
            if let Some((vector, row)) = input_location.or(locations.get(&wire).copied()) {
                let operand = *operand_indices.entry(vector).or_insert_with(|| {
                    operands.push(vectors[vector]);
                    operands.len() - 1
                });
                imports.push(Import { wire, operand, row });
            }
        }
        locations.extend(
            layer
                .exports
                .iter()
                .enumerate()
                .map(|(row, &wire)| (wire, (vectors.len(), row))),
        );
        let cost = TaskCost {
            slice_count: imports.len() + layer.exports.len(),
            ..TaskCost::new(usize::from(!layer.gates.is_empty()), layer.gates.len())
        };
        let (circuit, length) = (Arc::clone(circuit), layer.exports.len() * instance_count);
        vectors.extend(
            planner.add_task(&operands, &[length], cost, move |builder, nodes| {
                let read_import = |import: &Import| {
                    let axes = [(instance_count, 1)];
                    (
                        import.wire,
                        builder.gather_strided(
                            nodes[import.operand],
                            import.row * instance_count,
                            &axes,
                        ),
                    )
                };
                let wires = imports.iter().map(read_import).collect();
                vec![layer.build_gates(builder, &circuit, wires, nodes[0])]
            }),
        );
    }
    vectors[vectors.len() - 1]
}

impl Layer {
    /// Returns the exported wires. `wires` has those of earlier layers, and `ones` is a set wire.
    fn build_gates(
        &self,
        builder: &mut Builder,
        circuit: &BooleanCircuit,
        mut wires: BTreeMap<usize, NodeId>,
        ones: NodeId,
    ) -> NodeId {
        let (input_count, instance_count) = (circuit.count_input_wires(), builder.get_length(ones));
        let gates = self
            .gates
            .iter()
            .map(|&wire| (wire, circuit.gates[wire - input_count]));
        let [left, right] = [0, 1].map(|side| {
            let conjunctions = gates
                .clone()
                .filter(|(_, gate)| matches!(gate, Gate::And(..)));
            let operands = conjunctions.filter_map(|(_, gate)| gate.iter_operands().nth(side));
            builder.concatenate_values(&Vec::from_iter(operands.map(|wire| wires[&wire])))
        });
        let products = builder.multiply_values(left, right);
        let mut product_offset = 0;
        for (wire, gate) in gates {
            let get_node = |wire: u32| wires[&(wire as usize)];
            let node = match gate {
                Gate::And(..) => {
                    product_offset += instance_count;
                    builder.gather_strided(
                        products,
                        product_offset - instance_count,
                        &[(instance_count, 1)],
                    )
                }
                Gate::Xor(left, right) => builder.add_values(&[get_node(left), get_node(right)]),
                Gate::Not(operand) => builder.add_values(&[get_node(operand), ones]),
                Gate::Constant(bit) => builder.create_constant(bit.into(), instance_count),
            };
            wires.insert(wire, node);
        }
        builder.concatenate_values(&Vec::from_iter(self.exports.iter().map(|wire| wires[wire])))
    }
}

/// Groups the gates that an output depends on by their AND depth.
fn split_layers(circuit: &BooleanCircuit) -> Vec<Layer> {
    let input_count = circuit.count_input_wires();
    let depths = circuit.compute_depths();
    // Per wire, the depth of its deepest reader.
    let mut reader_depths = vec![None; depths.len()];
    for &wire in circuit.outputs.iter().flatten() {
        reader_depths[wire as usize] = Some(usize::MAX);
    }
    for (wire, gate) in (input_count..depths.len()).zip(&circuit.gates).rev() {
        let depth = reader_depths[wire].and(Some(depths[wire]));
        for operand in gate.iter_operands() {
            reader_depths[operand] = reader_depths[operand].max(depth);
        }
    }
    let mut layers = vec![Layer::default(); depths.iter().max().map_or(0, |depth| depth + 1)];
    for wire in input_count..depths.len() {
        if let Some(reader_depth) = reader_depths[wire] {
            let layer = &mut layers[depths[wire]];
            layer.gates.push(wire);
            layer
                .exports
                .extend((reader_depth > depths[wire]).then_some(wire));
        }
    }
    layers
}
