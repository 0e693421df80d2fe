//! The digits of the totals of all rows, without opening their bits.
//!
//! A total is `c - r - w` modulo 2^61, for the published `c`, the reduced conversion mask `r` and the
//! wrap-around `w = [c >> 60 < r >> 60]`. Only the borrow into each digit is published. The preparation
//! stores all products of that borrow's mask and the digit's bits of `r`, so any function of a digit is local.
//!
//! Monomial `s` of an integer `y` is the product of the bits of `y` that are set in `s`. It equals
//! `binomial(y, s)` modulo 2, so the monomials of a sum are the convolution of those of its summands.

use super::tables::Tables;
use crate::Builder;
use crate::gadgets::{
    AffineMap, apply_to_each, combine_subsets, compute_chain_states, compute_monomials,
};
use crate::report::holders::ClearedBits;
use crate::report::namespace::Namespace;
use crate::report::variables::MASKED_SUM;
use crate::stage::{NodeId, PRIME_BIT_COUNT, Term};

pub(super) const DIGIT_BIT_COUNT: usize = 3;
pub(super) const RADIX: usize = 1 << DIGIT_BIT_COUNT;

/// This bit is a digit of its own.
const TOP_BIT: usize = PRIME_BIT_COUNT - 1;

const TABLES: Namespace = Namespace::FILTER.get_child(0);
/// The published borrow into each digit.
const BORROWS: Namespace = Namespace::FILTER.get_child(1);

/// The prepared functions of the conversion mask.
pub(super) struct RowTables {
    tables: Tables,
    row_count: usize,
    /// Per whole digit, the monomials of its bits of `r`, followed by their products with the borrow's mask.
    monomials: Vec<Vec<NodeId>>,
    borrow_masks: Vec<NodeId>,
    /// The two highest bits of `r`, of which one at most is set.
    top_bits: [NodeId; 2],
}

impl RowTables {
    /// Prepares the tables from the 62 planes `mask_bits`, or without them reads the tables. The totals have
    /// `bit_count` bits: 61, or a multiple of [`DIGIT_BIT_COUNT`].
    pub fn new(
        builder: &mut Builder,
        row_count: usize,
        bit_count: usize,
        mask_bits: Option<&[NodeId]>,
    ) -> Self {
        let mut tables = Tables::new(TABLES, mask_bits.is_some());
        let zero = builder.create_constant(0, row_count);
        let get_bit = |bit: usize| mask_bits.map_or(zero, |bits| bits[bit]);
        let borrow_masks =
            tables.read_masks(builder, bit_count.div_ceil(DIGIT_BIT_COUNT), row_count);
        let digits = Vec::from_iter((0..bit_count / DIGIT_BIT_COUNT).map(|digit| {
            let bits = (0..DIGIT_BIT_COUNT).map(|bit| get_bit(digit * DIGIT_BIT_COUNT + bit));
            Vec::from_iter(
                bits.map(|bit| tables.keep_bits(builder, bit))
                    .chain([borrow_masks[digit]]),
            )
        }));
        let monomials = apply_to_each(builder, &digits, |builder, factors| {
            let one = builder.create_constant(1, builder.get_length(factors[0]));
            combine_subsets(one, factors, |left, right| {
                let product = builder.multiply_values(left, right);
                tables.keep_bits(builder, product)
            })
        });
        Self {
            row_count,
            monomials,
            top_bits: [TOP_BIT, TOP_BIT + 1].map(|bit| tables.keep_bits(builder, get_bit(bit))),
            borrow_masks,
            tables,
        }
    }

    pub fn retain_variables(&self, builder: &mut Builder) {
        self.tables.retain_variables(builder);
    }

    /// Publishes the borrows within `round_count` rounds, at least three. More rounds open fewer bits.
    pub fn publish_borrows(&self, builder: &mut Builder, round_count: usize) -> Vec<NodeId> {
        let (row_count, top_complement) = (self.row_count, self.read_complement(builder, TOP_BIT));
        let mut chain = vec![AffineMap {
            factor: builder.create_constant(0, row_count),
            offset: builder.multiply_and_add(top_complement, self.top_bits[0], self.top_bits[1]),
        }];
        for (digit, monomials) in self.monomials.iter().enumerate() {
            let complements = self.read_complements(builder, digit);
            let public = compute_monomials(builder, &complements, row_count);
            // A digit of `r + !c` has all bits set if it propagates a borrow, and a carry if it generates one.
            let [factor, offset] = [RADIX - 1, RADIX].map(|sum| {
                let subsets = sum + 1 - RADIX..RADIX;
                let terms =
                    subsets.map(|subset| Term::Product(public[sum - subset], monomials[subset]));
                builder.sum_terms(row_count, terms)
            });
            chain.push(AffineMap { factor, offset });
        }
        let borrows = compute_chain_states(builder, chain, 2 * round_count - 1);
        (borrows.into_iter().zip(&self.borrow_masks))
            .map(|(borrow, &mask)| builder.publish_masked(borrow, mask))
            .collect()
    }

    /// Keeps the result of [`Self::publish_borrows`] and the tables for the next stage.
    pub fn store_borrows(&self, builder: &mut Builder, borrows: &[NodeId]) {
        for (digit, &borrow) in borrows.iter().enumerate() {
            builder.store_published(BORROWS.get_variable(digit), borrow);
        }
        self.retain_variables(builder);
    }

    /// Keeps the variables of [`Self::store_borrows`] for one more stage.
    pub fn retain_borrows(&self, builder: &mut Builder) {
        (0..self.borrow_masks.len())
            .for_each(|digit| builder.retain_variable(BORROWS.get_variable(digit)));
        self.retain_variables(builder);
    }

    pub fn read_borrows(&self, builder: &mut Builder) -> Vec<NodeId> {
        (0..self.borrow_masks.len())
            .map(|digit| builder.read_published_plane(BORROWS.get_variable(digit), self.row_count))
            .collect()
    }

    /// Returns the [`RADIX`] monomials of the complement of each digit, which is `r + borrow + !c`. The complement
    /// of each of the `cleared_bits` is 1.
    pub fn compute_complements(
        &self,
        builder: &mut Builder,
        borrows: &[NodeId],
        cleared_bits: ClearedBits,
    ) -> Vec<Vec<NodeId>> {
        let compute_digit = |(digit, &borrow): (usize, &NodeId)| {
            let Some(table) = self.monomials.get(digit) else {
                let public = self.read_complement(builder, TOP_BIT);
                let bit = builder.add_values(&[
                    self.top_bits[0],
                    borrow,
                    self.borrow_masks[digit],
                    public,
                ]);
                return [builder.create_constant(1, self.row_count), bit].repeat(RADIX / 2);
            };
            let mut monomials = vec![table[0]];
            monomials.extend((1..RADIX).map(|subset| {
                let terms = [
                    Term::Scaled(1, table[subset]),
                    Term::Product(borrow, table[subset - 1]),
                    Term::Scaled(1, table[RADIX + subset - 1]),
                ];
                builder.sum_terms(self.row_count, terms)
            }));
            for (bit, public) in self
                .read_complements(builder, digit)
                .into_iter()
                .enumerate()
            {
                for subset in (1 << bit..RADIX).rev() {
                    monomials[subset] = builder.multiply_and_add(
                        public,
                        monomials[subset - (1 << bit)],
                        monomials[subset],
                    );
                }
            }
            let cleared = cleared_bits.extract_digit(digit * DIGIT_BIT_COUNT, DIGIT_BIT_COUNT);
            Vec::from_iter((0..RADIX).map(|subset| monomials[subset & !cleared]))
        };
        borrows.iter().enumerate().map(compute_digit).collect()
    }

    /// Returns the bit planes of the totals.
    pub fn compute_planes(
        &self,
        builder: &mut Builder,
        borrows: &[NodeId],
        cleared_bits: ClearedBits,
    ) -> Vec<NodeId> {
        let digits = self.compute_complements(builder, borrows, cleared_bits);
        (digits.iter())
            .flat_map(|monomials| (0..DIGIT_BIT_COUNT).map(|bit| monomials[1 << bit]))
            .take(PRIME_BIT_COUNT)
            .map(|complement| builder.complement_bits(complement))
            .collect()
    }

    fn read_complements(&self, builder: &mut Builder, digit: usize) -> [NodeId; DIGIT_BIT_COUNT] {
        std::array::from_fn(|bit| self.read_complement(builder, digit * DIGIT_BIT_COUNT + bit))
    }

    /// Returns one bit of `!c`.
    fn read_complement(&self, builder: &mut Builder, bit: usize) -> NodeId {
        let plane = builder.read_published_bits(MASKED_SUM, bit, self.row_count);
        builder.complement_bits(plane)
    }
}
