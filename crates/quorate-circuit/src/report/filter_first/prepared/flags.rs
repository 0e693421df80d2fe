//! Whether each row ranks above the pivot, in two rounds.
//!
//! The index and each digit of the total are one *position* of the comparison. The first round publishes their
//! orders, which local chains combine to those of eight groups. The second round joins pairs of groups, and
//! one more local chain gives the flag.

use super::draws::compute_coefficient;
use super::rows::RADIX;
use super::tables::{MaskProducts, Tables};
use crate::Builder;
use crate::gadgets::AffineMap;
use crate::integer::multiply_matrix;
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, Term};

/// The products of a chain double with each position, so the chains of both rounds have similar lengths.
pub(super) const GROUP_COUNT: usize = 8;

const TABLES: Namespace = Namespace::FILTER.get_child(4);

/// The masks of consecutive positions, the least significant first. In the order of a position, the offset says
/// whether the row is greater, and the factor whether it is equal.
struct Group {
    offset_masks: Vec<NodeId>,
    offset_tables: Vec<NodeId>,
    /// The masks of all factors but the first.
    factor_masks: Vec<NodeId>,
    products: MaskProducts,
    /// The mask and the table of the first factor, unless the group is the lowest.
    first_factor: Option<[NodeId; 2]>,
}

impl Group {
    /// Only the first `offset_count` offsets are published. The last one need not be, if no product reads the result.
    fn new(
        builder: &mut Builder,
        tables: &mut Tables,
        row_count: usize,
        [position_count, offset_count]: [usize; 2],
        is_lowest: bool,
    ) -> Self {
        let offset_masks = tables.read_masks(builder, offset_count, row_count);
        let factor_masks = tables.read_masks(builder, position_count - 1, row_count);
        let products = MaskProducts::new(builder, tables, &factor_masks, row_count);
        let first_factor = (!is_lowest).then(|| {
            let mask = tables.read_mask(builder, row_count);
            [
                mask,
                products.prepare_offsets(builder, tables, &[mask], factor_masks.len())[0],
            ]
        });
        Self {
            offset_tables: products.prepare_offsets(
                builder,
                tables,
                &offset_masks,
                factor_masks.len(),
            ),
            offset_masks,
            factor_masks,
            products,
            first_factor,
        }
    }

    /// Removes the group's positions from `orders`, publishes them, and returns their composition.
    fn combine_orders(&self, builder: &mut Builder, orders: &mut Vec<AffineMap>) -> AffineMap {
        let last = self.factor_masks.len();
        let orders = Vec::from_iter(orders.drain(..=last));
        let offsets = (orders.iter().zip(&self.offset_masks))
            .map(|(order, &mask)| builder.publish_masked(order.offset, mask));
        let offsets = Vec::from_iter(offsets);
        let factors = (orders[1..].iter().zip(&self.factor_masks))
            .map(|(order, &mask)| builder.publish_masked(order.factor, mask));
        let factors = Vec::from_iter(factors);
        let mut summands = Vec::from_iter(orders[offsets.len()..].iter().map(|order| order.offset));
        summands.push(
            (self.products).evaluate_chain(builder, &self.offset_tables, &offsets, &factors)[last],
        );
        let offset = builder.add_values(&summands);
        let factor = match self.first_factor {
            Some([mask, table]) => {
                let first = builder.publish_masked(orders[0].factor, mask);
                (self.products).evaluate_chain(builder, &[table], &[first], &factors)[last]
            }
            None => builder.create_constant(0, builder.get_length(offset)),
        };
        AffineMap { factor, offset }
    }
}

/// The masks of one comparison of all rows. No second pivot may use them.
pub(super) struct FlagTables {
    tables: Tables,
    groups: Vec<Group>,
    /// The positions of the second round.
    pairs: Group,
}

impl FlagTables {
    /// The totals have `digit_count` digits, at least `GROUP_COUNT - 1`.
    pub fn new(
        builder: &mut Builder,
        row_count: usize,
        digit_count: usize,
        is_preparation: bool,
    ) -> Self {
        let mut tables = Tables::new(TABLES, is_preparation);
        let create_group = |index: usize| {
            let count = (digit_count + 1 - index).div_ceil(GROUP_COUNT);
            Group::new(
                builder,
                &mut tables,
                row_count,
                [count, count - index % 2],
                index == 0,
            )
        };
        Self {
            groups: (0..GROUP_COUNT).map(create_group).collect(),
            pairs: Group::new(builder, &mut tables, row_count, [GROUP_COUNT / 2; 2], true),
            tables,
        }
    }

    pub fn retain_variables(&self, builder: &mut Builder) {
        self.tables.retain_variables(builder);
    }

    /// Returns the flags in layer 4. `complements` has the monomials of the rows' complemented digits, and `pivot`
    /// the one-hot array `[value][digit]`. A row with the pivot's total gets the flag `is_earlier`.
    pub fn flag_greater_rows(
        &self,
        builder: &mut Builder,
        complements: &[Vec<NodeId>],
        pivot: NodeId,
        is_earlier: NodeId,
    ) -> NodeId {
        let row_count = builder.get_length(is_earlier);
        // The arrays `[subset][digit]` of the polynomials that compare a complement with the pivot's digit.
        let polynomials = [usize::eq, usize::gt].map(|compare| {
            let matrix = (0..RADIX * RADIX).map(|cell| {
                compute_coefficient(cell / RADIX, |complement| {
                    compare(&(RADIX - 1 - complement), &(cell % RADIX)).into()
                })
            });
            let matrix = builder.create_literal(matrix.collect());
            multiply_matrix(builder, matrix, RADIX, pivot)
        });
        let mut orders = vec![AffineMap {
            factor: builder.create_constant(0, row_count),
            offset: is_earlier,
        }];
        for (digit, monomials) in complements.iter().enumerate() {
            let [factor, offset] = polynomials.map(|coefficients| {
                let terms =
                    Vec::from_iter(monomials.iter().enumerate().map(|(subset, &monomial)| {
                        let index = subset * complements.len() + digit;
                        Term::Product(
                            builder.gather_strided(coefficients, index, &[(row_count, 0)]),
                            monomial,
                        )
                    }));
                builder.sum_terms(row_count, terms)
            });
            orders.push(AffineMap { factor, offset });
        }
        let mut pairs =
            Vec::from_iter(self.groups.as_chunks().0.iter().map(|pair: &[Group; 2]| {
                let [low, high] = pair
                    .each_ref()
                    .map(|group| group.combine_orders(builder, &mut orders));
                high.compose_after(builder, low)
            }));
        self.pairs.combine_orders(builder, &mut pairs).offset
    }
}
