//! Reads circuits in the Bristol Fashion format.

use super::typing::check_condition;
use super::{BooleanCircuit, Gate, MAX_GATE_COUNT};
use crate::ProgramError;

impl BooleanCircuit {
    /// Parses a Bristol Fashion file with the gates XOR, AND, INV, EQ, EQW and MAND.
    pub fn from_bristol(text: &str) -> Result<Self, ProgramError> {
        let mut line_number = 0;
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
        let mut lines = lines
            .filter(|(_, line)| !line.trim().is_empty())
            .map(|(number, line)| {
                line_number = number;
                line
            });
        let circuit = parse_lines(&mut lines);
        circuit.map_err(|cause| {
            ProgramError::InvalidParameters(format!("line {line_number}: {cause}"))
        })
    }
}

fn parse_lines<'a>(lines: &mut impl Iterator<Item = &'a str>) -> Result<BooleanCircuit, String> {
    let mut read_header = || parse_numbers(lines.next().ok_or("the header is incomplete")?);
    let [gate_count, wire_count] = read_header()?[..] else {
        return Err("expected the number of gates and the number of wires".into());
    };
    check_condition(wire_count <= MAX_GATE_COUNT, || {
        format!("{wire_count} wires, expected at most {MAX_GATE_COUNT}")
    })?;
    let input_widths = parse_widths(&read_header()?, wire_count)?;
    let output_widths = parse_widths(&read_header()?, wire_count)?;
    let input_count: usize = input_widths.iter().sum();
    let mut parser = Parser {
        wires: (0..wire_count)
            .map(|wire| (wire < input_count).then_some(wire as u32))
            .collect(),
        input_count,
        gates: Vec::new(),
    };
    let mut line_count = 0;
    for line in lines {
        parser.parse_gate(line)?;
        line_count += 1;
    }
    check_condition(line_count == gate_count, || {
        format!("the file has {line_count} gates, and its header says {gate_count}")
    })?;
    let mut output_wires = wire_count - output_widths.iter().sum::<usize>()..;
    let read_output = |&width| {
        output_wires
            .by_ref()
            .take(width)
            .map(|wire| parser.read_wire(wire))
            .collect()
    };
    let outputs = output_widths
        .iter()
        .map(read_output)
        .collect::<Result<_, _>>()?;
    let circuit = BooleanCircuit {
        input_widths,
        gates: parser.gates,
        outputs,
    };
    circuit.validate_wires()?;
    Ok(circuit)
}

fn parse_numbers(text: &str) -> Result<Vec<usize>, String> {
    let parse_number = |word: &str| {
        word.parse()
            .map_err(|_| format!("{word:?} is not a number"))
    };
    text.split_whitespace().map(parse_number).collect()
}

fn parse_widths(numbers: &[usize], wire_count: usize) -> Result<Vec<usize>, String> {
    match numbers.split_first() {
        Some((&count, widths))
            if count == widths.len()
                && !widths.contains(&0)
                && widths.iter().copied().fold(0, usize::saturating_add) <= wire_count =>
        {
            Ok(widths.to_vec())
        }
        _ => Err(format!(
            "expected a count and that many widths, with at most {wire_count} wires in all"
        )),
    }
}

struct Parser {
    /// Per wire of the file, the wire of the circuit that holds its current value.
    wires: Vec<Option<u32>>,
    input_count: usize,
    gates: Vec<Gate>,
}

impl Parser {
    fn parse_gate(&mut self, line: &str) -> Result<(), String> {
        let (numbers, name) = line
            .trim_end()
            .rsplit_once(char::is_whitespace)
            .ok_or("expected a gate")?;
        let numbers = parse_numbers(numbers)?;
        let (inputs, outputs) = match numbers[..] {
            [input_count, output_count, ref wires @ ..]
                if input_count.checked_add(output_count) == Some(wires.len()) =>
            {
                wires.split_at(input_count)
            }
            _ => {
                return Err(
                    "expected the numbers of inputs and outputs, and that many wires".into(),
                );
            }
        };
        let gates = match (name, inputs, outputs.len()) {
            ("XOR", &[left, right], 1) => {
                vec![Gate::Xor(self.read_wire(left)?, self.read_wire(right)?)]
            }
            ("INV" | "NOT", &[wire], 1) => vec![Gate::Not(self.read_wire(wire)?)],
            ("EQ", &[bit @ 0..=1], 1) => vec![Gate::Constant(bit == 1)],
            ("EQW", &[wire], 1) => return self.write_wire(outputs[0], self.read_wire(wire)?),
            ("AND" | "MAND", _, count) if inputs.len() == 2 * count => {
                let build_gate =
                    |(&left, &right)| Ok(Gate::And(self.read_wire(left)?, self.read_wire(right)?));
                inputs
                    .iter()
                    .zip(&inputs[count..])
                    .map(build_gate)
                    .collect::<Result<_, String>>()?
            }
            _ => {
                return Err(format!(
                    "{name:?} with these inputs and outputs is not a gate"
                ));
            }
        };
        for (gate, &output) in gates.into_iter().zip(outputs) {
            self.write_wire(output, (self.input_count + self.gates.len()) as u32)?;
            self.gates.push(gate);
        }
        check_condition(self.gates.len() <= MAX_GATE_COUNT, || {
            format!("more than {MAX_GATE_COUNT} gates")
        })
    }

    fn read_wire(&self, wire: usize) -> Result<u32, String> {
        self.wires
            .get(wire)
            .copied()
            .flatten()
            .ok_or_else(|| format!("wire {wire} has no value"))
    }

    fn write_wire(&mut self, wire: usize, value: u32) -> Result<(), String> {
        *self
            .wires
            .get_mut(wire)
            .ok_or_else(|| format!("wire {wire} exceeds the header's count"))? = Some(value);
        Ok(())
    }
}
