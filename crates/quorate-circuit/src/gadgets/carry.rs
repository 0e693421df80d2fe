//! The carry chain of `a + b` as a sequence of affine maps whose coefficients are linear.
//!
//! With `p = a + b` over GF(2), the carry is `c[i+1] = a[i] + p[i] * (a[i] + c[i])`. The state
//! `h[i] = a[i] + c[i]` therefore obeys `h[i+1] = p[i] * h[i] + (a[i] + a[i+1])`, as in Ling's
//! adder. No generate bit `a[i] * b[i]` is needed, which saves a layer and an opening per bit pair.
//! Bit `i` of the sum is `b[i] + h[i]`, and the carry out is the last state.

use crate::Builder;
use crate::stage::NodeId;

/// The map `h -> factor * h + offset`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AffineMap {
    pub factor: NodeId,
    pub offset: NodeId,
}

impl AffineMap {
    /// Returns the map that applies `first` and then `self`. The compiler opens the offset only if
    /// a later map multiplies it, and drops the factor if nothing reads it.
    pub fn compose_after(self, builder: &mut Builder, first: Self) -> Self {
        Self {
            factor: builder.multiply_values(self.factor, first.factor),
            offset: builder.multiply_and_add(self.factor, first.offset, self.offset),
        }
    }
}

/// Returns `a.len() + 1` maps, of which the first `i + 1` compose to the constant `h[i]`.
pub(super) fn build_carry_chain(
    builder: &mut Builder,
    a: &[NodeId],
    propagates: &[NodeId],
    carry_in: Option<NodeId>,
) -> Vec<AffineMap> {
    let length = a.first().map_or(0, |&plane| builder.get_length(plane));
    let zero = builder.create_constant(0, length);
    let padded = [&[carry_in.unwrap_or(zero)], a, &[zero]].concat();
    let factors = std::iter::once(&zero).chain(propagates);
    let create_map = |(&factor, pair)| AffineMap {
        factor,
        offset: builder.add_values(pair),
    };
    factors.zip(padded.windows(2)).map(create_map).collect()
}

/// Returns the highest layer in `chain`, and the depth of a balanced tree over it.
pub(super) fn measure_chain(builder: &Builder, chain: &[AffineMap]) -> (usize, usize) {
    let planes = chain.iter().flat_map(|map| [map.factor, map.offset]);
    let layer = planes
        .map(|plane| builder.get_layer(plane))
        .max()
        .unwrap_or(0);
    (layer, chain.len().next_power_of_two().ilog2() as usize)
}
