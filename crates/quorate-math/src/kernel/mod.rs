//! The inner loops.

mod portable;

pub(crate) use portable::*;

/// The operands of `outputs[r] (+)= sum_k coefficients[r * coefficient_stride + k] * inputs[k]`.
#[derive(Clone, Copy)]
pub(crate) struct Combination<'a> {
    pub(crate) coefficients: &'a [u8],
    pub(crate) coefficient_stride: usize,
    pub(crate) inputs: &'a [&'a [u8]],
    pub(crate) is_accumulating: bool,
}
