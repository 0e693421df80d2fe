//! The shape and the range of an array, and the conditions that operations put on them.

use std::collections::BTreeSet;

use super::Notation;
use super::shape::{count_elements, validate_shape};
use super::typing::check_condition;
use crate::integer::{MAX_DIFFERENCE, MAX_MAGNITUDE};

const MAX_DECIMAL_PLACE_COUNT: u8 = 18;

/// What is known about an array before the program runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArrayType {
    /// The length of each axis. A scalar has none.
    pub shape: Vec<usize>,
    /// No element is smaller.
    pub minimum: i64,
    /// No element is larger.
    pub maximum: i64,
}

/// The bounds of a result before they are checked.
pub(super) type Bounds = [i128; 2];

impl ArrayType {
    /// Returns the number of elements.
    pub fn get_element_count(&self) -> usize {
        count_elements(&self.shape)
    }

    pub(super) fn get_range(&self) -> [i64; 2] {
        [self.minimum, self.maximum]
    }

    /// Returns the largest absolute difference of an element and one of `other`.
    pub(super) fn get_max_difference(&self, other: &Self) -> u64 {
        self.maximum
            .abs_diff(other.minimum)
            .max(other.maximum.abs_diff(self.minimum))
    }

    pub(super) fn require_bits(&self, role: &str) -> Result<(), String> {
        check_condition(self.minimum >= 0 && self.maximum <= 1, || {
            format!("{role} ranges over {:?}, expected [0, 1]", self.get_range())
        })
    }

    pub(super) fn validate_notation(&self, notation: Notation) -> Result<(), String> {
        match notation {
            Notation::Decimal(count) => check_condition(count <= MAX_DECIMAL_PLACE_COUNT, || {
                format!("{count} decimal places, expected at most {MAX_DECIMAL_PLACE_COUNT}")
            }),
            Notation::Hexadecimal => self.require_bits("a hexadecimal array"),
        }
    }

    pub(super) fn new(shape: Vec<usize>, [minimum, maximum]: Bounds) -> Result<Self, String> {
        validate_shape(&shape)?;
        let limit = i128::from(MAX_MAGNITUDE);
        check_condition(-limit <= minimum && maximum <= limit, || {
            format!(
                "the result could overflow: it ranges over [{minimum}, {maximum}], expected at most \
                 2^60-1 in absolute value"
            )
        })?;
        Ok(Self {
            shape,
            minimum: minimum as i64,
            maximum: maximum as i64,
        })
    }

    pub(super) fn get_bounds(&self) -> Bounds {
        self.get_range().map(i128::from)
    }

    pub(super) fn with_shape(&self, shape: Vec<usize>) -> Result<Self, String> {
        Self::new(shape, self.get_bounds())
    }

    pub(super) fn with_axis_length(&self, axis: usize, length: usize) -> Result<Self, String> {
        let mut shape = self.shape.clone();
        shape[axis] = length;
        self.with_shape(shape)
    }

    pub(super) fn get_axis_length(&self, axis: usize) -> Result<usize, String> {
        let length = self.shape.get(axis).copied();
        length.ok_or_else(|| format!("the shape {:?} has no axis {axis}", self.shape))
    }

    /// Returns the other axes and the length of the last one.
    pub(super) fn split_last_axis(&self) -> Result<(&[usize], usize), String> {
        let (&length, batch) = (self.shape.split_last())
            .ok_or("an operand is a scalar, expected at least one axis")?;
        Ok((batch, length))
    }

    pub(super) fn require_comparable(&self, other: &Self) -> Result<(), String> {
        let difference = self.get_max_difference(other);
        check_condition(difference <= MAX_DIFFERENCE, || {
            format!(
                "the comparison could overflow: elements differ by up to {difference}, expected less than 2^59"
            )
        })
    }

    pub(super) fn require_distinct_axes(&self, axes: &[usize]) -> Result<(), String> {
        let mut seen_axes = BTreeSet::new();
        axes.iter().try_for_each(|&axis| {
            self.get_axis_length(axis)?;
            check_condition(seen_axes.insert(axis), || {
                format!("axis {axis} is repeated")
            })
        })
    }
}
