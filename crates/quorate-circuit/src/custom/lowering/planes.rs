//! The operations that read the bit planes of their operands, so that an array is converted once however often
//! it is compared, and before it is repeated.

use std::sync::Arc;

use super::Lowering;
use crate::custom::shape::{count_elements, list_broadcast_axes};
use crate::custom::{Array, BinaryOperator, Operation};
use crate::integer::{Division, PlaneFormat, Planes};
use crate::planner::Vector;

/// The comparisons of a division in the prime field, per quotient and per secret divisor.
const QUOTIENT_COMPARISON_COUNT: usize = 4;
const DIVISOR_COMPARISON_COUNT: usize = 50;

impl Lowering<'_> {
    /// Returns the result of a comparison, a minimum or a maximum from the planes of the `operands`, unless
    /// converting their difference takes fewer bits.
    pub(super) fn compare_converted(
        &mut self,
        operator: BinaryOperator,
        operands: [Array; 2],
        shape: &[usize],
    ) -> Option<Vector> {
        use BinaryOperator as Operator;
        let length = count_elements(shape);
        if matches!(
            operator,
            Operator::Add | Operator::Subtract | Operator::Multiply
        ) || !self.planner.should_convert(length)
        {
            return None;
        }
        let max_difference = self
            .get_type(operands[0])
            .get_max_difference(self.get_type(operands[1]));
        let difference_bit_count = length * (max_difference.max(1).ilog2() as usize + 2);
        let bit_count =
            self.count_unconverted_bits(operands[0])? + self.count_unconverted_bits(operands[1])?;
        // A later operation may read the planes too.
        if bit_count > difference_bit_count + difference_bit_count / 4 {
            return None;
        }
        let [left, right] = operands.map(|operand| self.broadcast_planes(operand, shape));
        let planner = &mut self.planner;
        let bits = match operator {
            Operator::Equal | Operator::NotEqual => planner.test_equal_planes(&left, &right),
            Operator::Less | Operator::GreaterOrEqual | Operator::Minimum => {
                planner.compare_planes(&right, &left)
            }
            _ => planner.compare_planes(&left, &right),
        };
        let flags = planner.convert_bits(bits);
        Some(match operator {
            Operator::NotEqual | Operator::GreaterOrEqual | Operator::LessOrEqual => {
                planner.combine_vectors(&[(-1, flags)], 1)
            }
            Operator::Minimum | Operator::Maximum => {
                let planes = planner.select_planes(bits, &left, &right);
                let [left, right] = operands.map(|operand| self.broadcast_array(operand, shape));
                let result = self.planner.select_elements(flags, left, right);
                self.planes.insert(result.get_variable(), planes);
                result
            }
            _ => flags,
        })
    }

    /// Returns the quotient and the remainder from the planes of the `operands`, if there are enough of them and the
    /// divisor is secret. A public one is inverted in cleartext.
    pub(super) fn divide_converted(
        &mut self,
        operands: [Array; 2],
        division: Division,
        shape: &[usize],
    ) -> Option<[Vector; 2]> {
        let source = self.find_source(operands[1]);
        let comparison_count = count_elements(shape) * QUOTIENT_COMPARISON_COUNT
            + self.vectors[source.0].length * DIVISOR_COMPARISON_COUNT;
        if matches!(self.get_operation(operands[1]), Operation::Constant { .. })
            || !self.planner.should_convert(comparison_count)
        {
            return None;
        }
        let [dividend, divisor] = operands.map(|operand| self.broadcast_planes(operand, shape));
        let (quotient, is_nonzero) = self.planner.divide_planes(&dividend, &divisor, division);
        let [dividend, divisor] = operands.map(|operand| self.broadcast_array(operand, shape));
        let planner = &mut self.planner;
        let result = planner.convert_from_planes(&quotient.bits, quotient.is_signed);
        let is_nonzero = planner.convert_bits(is_nonzero);
        let [dividend, multiple] = [(is_nonzero, dividend), (result, divisor)]
            .map(|(left, right)| planner.multiply_vectors(left, right));
        self.planes.insert(result.get_variable(), quotient);
        Some([
            result,
            planner.combine_vectors(&[(1, dividend), (-1, multiple)], 0),
        ])
    }

    fn get_operation(&self, array: Array) -> &Operation {
        &self.interface.definition.operations[array.0]
    }

    /// Returns the shorter array of which `array` repeats the elements, or else `array`.
    fn find_source(&self, array: Array) -> Array {
        match *self.get_operation(array) {
            Operation::Take { operand, .. } | Operation::Broadcast { operand, .. }
                if self.vectors[operand.0].length < self.vectors[array.0].length =>
            {
                operand
            }
            _ => array,
        }
    }

    /// Returns the bits that [`Self::broadcast_planes`] would convert, or `None` if `array` is too wide.
    fn count_unconverted_bits(&self, array: Array) -> Option<usize> {
        let source = self.find_source(array);
        let (vector, format) = (
            self.vectors[source.0],
            PlaneFormat::from_range(self.get_type(source).get_range())?,
        );
        let is_free = self.planes.contains_key(&vector.get_variable())
            || matches!(self.get_operation(source), Operation::Constant { .. });
        Some(vector.length * format.bit_count * usize::from(!is_free))
    }

    /// Returns the planes of `array`, broadcast to `shape`.
    fn broadcast_planes(&mut self, array: Array, shape: &[usize]) -> Planes {
        let mut source = self.find_source(array);
        // The range of a `take` can be narrower than that of its operand.
        if PlaneFormat::from_range(self.get_type(source).get_range()).is_none() {
            source = array;
        }
        let mut planes = self.convert_array(source);
        if let Operation::Take {
            axis, ref indices, ..
        } = self.interface.definition.operations[array.0]
            && source != array
        {
            planes = planes.map_vectors(|plane| self.take_elements(plane, source, axis, indices));
            source = array;
        }
        let axes = list_broadcast_axes(&self.get_type(source).shape, shape);
        planes.map_vectors(|plane| self.planner.gather_strided(plane, 0, &axes))
    }

    fn convert_array(&mut self, array: Array) -> Planes {
        let (vector, range) = (self.vectors[array.0], self.get_type(array).get_range());
        let planes = self.planes.entry(vector.get_variable()).or_insert_with(|| {
            let format = PlaneFormat::from_range(range).expect("the caller has checked the range");
            let Operation::Constant { values, .. } = &self.interface.definition.operations[array.0]
            else {
                return self.planner.convert_integers(vector, format);
            };
            let values = Arc::clone(values);
            Planes {
                bits: (self.planner)
                    .create_planes(vector.length, format.bit_count, move |index| values[index]),
                is_signed: format.is_signed,
            }
        });
        planes.clone()
    }
}
