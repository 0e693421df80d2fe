//! Prepared masks and their products.
//!
//! A *wire* is a secret bit that is published under a prepared mask. A product of wires is linear in the
//! products of their masks, so it takes no opening if the preparation has stored those.

use crate::Builder;
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, Term};

/// Numbers the masks and the variables of one gadget. The preparation and the due job run the same
/// sequence of calls, so each number has one meaning.
pub(super) struct Tables {
    namespace: Namespace,
    is_preparation: bool,
    mask_count: usize,
    variable_count: usize,
}

impl Tables {
    pub fn new(namespace: Namespace, is_preparation: bool) -> Self {
        Self {
            namespace,
            is_preparation,
            mask_count: 0,
            variable_count: 0,
        }
    }

    /// Returns the next mask of `length` uniform bits.
    pub fn read_mask(&mut self, builder: &mut Builder, length: usize) -> NodeId {
        self.mask_count += 1;
        (self.namespace).read_mask_bits(builder, self.mask_count - 1, length)
    }

    /// Returns the next `count` masks of `length` bits.
    pub fn read_masks(
        &mut self,
        builder: &mut Builder,
        count: usize,
        length: usize,
    ) -> Vec<NodeId> {
        (0..count)
            .map(|_| self.read_mask(builder, length))
            .collect()
    }

    /// Stores `bits` in the preparation. The due job gets the stored bits, and does not compute `bits`.
    pub fn keep_bits(&mut self, builder: &mut Builder, bits: NodeId) -> NodeId {
        let variable = self.namespace.get_variable(self.variable_count);
        self.variable_count += 1;
        if !self.is_preparation {
            return builder.read_bits(variable, builder.get_length(bits));
        }
        let bits = builder.open_sum(bits);
        builder.store_variable(variable, bits);
        bits
    }

    /// Passes the variables of [`Self::keep_bits`] on to the next stage.
    pub fn retain_variables(&self, builder: &mut Builder) {
        for index in 0..self.variable_count {
            builder.retain_variable(self.namespace.get_variable(index));
        }
    }
}

/// The array `[subset][element]` of all products of some masks. The first mask is the highest bit of a subset.
pub(super) struct MaskProducts {
    monomials: NodeId,
    length: usize,
}

impl MaskProducts {
    pub fn new(
        builder: &mut Builder,
        tables: &mut Tables,
        masks: &[NodeId],
        length: usize,
    ) -> Self {
        let parts = if masks.len() < 2 {
            [&[builder.create_constant(1, length)], masks].concat()
        } else {
            let (first, last) = masks.split_at(masks.len() / 2);
            let [high, low] = [first, last].map(|half| Self::new(builder, tables, half, length));
            let factors = high.slice_rows(builder, high.monomials, 1, (1 << first.len()) - 1);
            vec![
                low.monomials,
                low.multiply_rows(builder, tables, factors, last.len()),
            ]
        };
        Self {
            monomials: builder.concatenate_values(&parts),
            length,
        }
    }

    /// Returns the tables of [`Self::evaluate_chain`] for offsets with `masks` and the last `factor_count` factors.
    pub fn prepare_offsets(
        &self,
        builder: &mut Builder,
        tables: &mut Tables,
        masks: &[NodeId],
        factor_count: usize,
    ) -> Vec<NodeId> {
        (masks.iter().enumerate())
            .map(|(index, &mask)| self.multiply_rows(builder, tables, mask, factor_count - index))
            .collect()
    }

    /// Returns the states `s[0] = offsets[0]` and `s[i + 1] = factors[i] * s[i] + offsets[i + 1]` of
    /// published wires. The `factors` have the last masks of these products, and a missing offset is zero.
    pub fn evaluate_chain(
        &self,
        builder: &mut Builder,
        offset_tables: &[NodeId],
        offsets: &[NodeId],
        factors: &[NodeId],
    ) -> Vec<NodeId> {
        // The state times each product of the masks of the remaining factors.
        let mut products = None;
        let compute_state = |index: usize| {
            let (count, mut terms) = (1 << (factors.len() - index), Vec::new());
            let mut add_wire = |builder: &mut Builder, published, operand, mask_products| {
                let published =
                    builder.gather_strided(published, 0, &[(count, 0), (self.length, 1)]);
                let operand = self.slice_rows(builder, operand, 0, count);
                terms.extend([
                    Term::Product(published, operand),
                    Term::Scaled(1, mask_products),
                ]);
            };
            if let Some(previous) = products {
                let mask_products = self.slice_rows(builder, previous, count, count);
                add_wire(builder, factors[index - 1], previous, mask_products);
            }
            if let Some(&offset) = offsets.get(index) {
                let one = builder.create_constant(1, self.length);
                let operand = if count == 1 { one } else { self.monomials };
                add_wire(builder, offset, operand, offset_tables[index]);
            }
            let sum = *products.insert(builder.sum_terms(count * self.length, terms));
            self.slice_rows(builder, sum, 0, 1)
        };
        (0..=factors.len()).map(compute_state).collect()
    }

    /// Returns the product of the published wires `factors`, which have the last masks of these products.
    pub fn multiply_wires(&self, builder: &mut Builder, factors: &[NodeId]) -> NodeId {
        let table = builder.create_constant(0, self.length << factors.len());
        let one = builder.create_constant(1, self.length);
        self.evaluate_chain(builder, &[table], &[one], factors)[factors.len()]
    }

    /// Returns the array `[row][subset][element]` of `rows` times each product of the last `mask_count` masks.
    fn multiply_rows(
        &self,
        builder: &mut Builder,
        tables: &mut Tables,
        rows: NodeId,
        mask_count: usize,
    ) -> NodeId {
        if mask_count == 0 {
            return rows;
        }
        let (length, subset_count) = (self.length, (1 << mask_count) - 1);
        let row_count = builder.get_length(rows) / length;
        let left = builder.gather_strided(
            rows,
            0,
            &[(row_count, length), (subset_count, 0), (length, 1)],
        );
        let axes = [(row_count, 0), (subset_count * length, 1)];
        let right = builder.gather_strided(self.monomials, length, &axes);
        let products = builder.multiply_values(left, right);
        let products = tables.keep_bits(builder, products);
        let parts = Vec::from_iter((0..row_count).flat_map(|row| {
            [
                self.slice_rows(builder, rows, row, 1),
                self.slice_rows(builder, products, row * subset_count, subset_count),
            ]
        }));
        builder.concatenate_values(&parts)
    }

    fn slice_rows(
        &self,
        builder: &mut Builder,
        rows: NodeId,
        start: usize,
        count: usize,
    ) -> NodeId {
        builder.gather_strided(rows, start * self.length, &[(count * self.length, 1)])
    }
}
