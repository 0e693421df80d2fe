//! Combines the published orders of a pair's digits in one layer.
//!
//! With `g_d` for "digit `d` is greater" and `E_d` for "all digits before `d` are equal", the result is
//! the sum of `E_d * g_d`. A polynomial in published bits is local if the products of their masks are
//! shared. The positions form a high and a low half, each with its own products, and
//!
//! ```text
//! result = sum over the high half of E_d * g_d  +  E_high * (result of the low half)
//! ```

use crate::Builder;
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, Term, VariableId};

/// Two layers multiply this many factors, each a mask or a prepared product of two.
const MAX_FACTOR_COUNT: usize = 4;
const MAX_HIGH_COUNT: usize = 2 * MAX_FACTOR_COUNT;
/// The second layer of the low half multiplies by the masks of `g`.
const MAX_LOW_COUNT: usize = MAX_FACTOR_COUNT;

/// Two bits per pair, or their masks.
#[derive(Clone, Copy)]
pub(super) struct DigitOrder {
    pub is_greater: NodeId,
    pub is_equal: NodeId,
}

/// The positions of a comparison: its digits, and then any prepared result for equal keys.
#[derive(Clone, Copy, Debug)]
pub(super) struct Chain {
    pub digit_count: usize,
    has_low_results: bool,
    high_count: usize,
    /// The positions of the low half, without the last one, whose equality is not needed.
    low_count: usize,
}

impl Chain {
    pub const MAX_POSITION_COUNT: usize = MAX_HIGH_COUNT + MAX_LOW_COUNT + 1;

    /// Returns the chain with the fewest products.
    pub fn new(digit_count: usize, has_low_results: bool) -> Self {
        let equality_count = digit_count + usize::from(has_low_results) - 1;
        let low_count = (equality_count.saturating_sub(1) / 2).min(MAX_LOW_COUNT);
        Self {
            digit_count,
            has_low_results,
            high_count: equality_count - low_count,
            low_count,
        }
    }

    /// Returns the results, from the public masked `orders` of the digits.
    pub fn combine_orders(
        &self,
        builder: &mut Builder,
        orders: &[DigitOrder],
        tables: &MaskTables,
    ) -> NodeId {
        let length = builder.get_length(orders[0].is_greater);
        let (high, low) = orders.split_at(self.high_count);
        let low_equalities = &low[..self.low_count];
        let are_equal = fold_table(builder, &tables.low_monomials, low_equalities);
        let public_terms = (low.iter().zip(are_equal))
            .map(|(order, are_equal)| Term::Product(order.is_greater, are_equal));
        let mask_term = fold_table(builder, &tables.coefficients, low_equalities)[self.low_count];
        let low_result =
            builder.sum_terms(length, public_terms.chain([Term::Scaled(1, mask_term)]));

        let are_equal = fold_table(builder, &tables.high_monomials, high);
        let results = (high.iter().zip(&tables.digits))
            .map(|(order, mask)| builder.add_values(&[order.is_greater, mask.is_greater]));
        let terms = (results.chain([low_result]).zip(are_equal))
            .map(|(result, are_equal)| Term::Product(are_equal, result));
        let terms = Vec::from_iter(terms);
        builder.sum_terms(length, terms)
    }

    /// Returns the numbers of products of two masks in each half, from which two layers give all others.
    fn count_seed_products(&self) -> [usize; 2] {
        [
            self.high_count.saturating_sub(MAX_FACTOR_COUNT),
            self.low_count.saturating_sub(MAX_FACTOR_COUNT / 2),
        ]
    }
}

/// Returns, for each `d` up to the number of `orders`, the sum over the subsets `S` of the first `d`
/// positions of `table[S]` times the masked equality bits of the others. For a table of monomials, that
/// is `E_d`.
fn fold_table(builder: &mut Builder, table: &[NodeId], orders: &[DigitOrder]) -> Vec<NodeId> {
    let (mut table, mut sums) = (table.to_vec(), vec![table[0]]);
    for order in orders {
        let fold_pair =
            |pair: &[NodeId]| builder.multiply_and_add(order.is_equal, pair[0], pair[1]);
        table = table.chunks(2).map(fold_pair).collect();
        sums.push(table[0]);
    }
    sums
}

/// The masks of some pairs, and their products. The index of a product names a subset of its half.
pub(super) struct MaskTables {
    pub digits: Vec<DigitOrder>,
    high_monomials: Vec<NodeId>,
    low_monomials: Vec<NodeId>,
    /// The table whose fold is the sum of `E_d` times the mask of `g_d`, in the low half.
    coefficients: Vec<NodeId>,
}

impl MaskTables {
    pub fn concatenate_parts(builder: &mut Builder, [first, second]: [Self; 2]) -> Self {
        let digits = (first.digits.iter().zip(&second.digits)).map(|(first, second)| DigitOrder {
            is_greater: builder.concatenate_values(&[first.is_greater, second.is_greater]),
            is_equal: builder.concatenate_values(&[first.is_equal, second.is_equal]),
        });
        let digits = digits.collect();
        let mut join_tables = |first: Vec<NodeId>, second: Vec<NodeId>| {
            let pairs = first.into_iter().zip(second);
            Vec::from_iter(
                pairs.map(|(first, second)| builder.concatenate_values(&[first, second])),
            )
        };
        Self {
            digits,
            high_monomials: join_tables(first.high_monomials, second.high_monomials),
            low_monomials: join_tables(first.low_monomials, second.low_monomials),
            coefficients: join_tables(first.coefficients, second.coefficients),
        }
    }
}

/// The prepared masks of up to `capacity` pairs.
#[derive(Clone, Copy)]
pub(super) struct ChainMasks {
    pub chain: Chain,
    pub namespace: Namespace,
    pub capacity: usize,
    /// Otherwise only the seed products are prepared.
    pub has_all_products: bool,
}

impl ChainMasks {
    pub fn count_prepared_bits(&self) -> usize {
        self.capacity * self.count_variables()
    }

    pub fn prepare_products(&self, builder: &mut Builder, low_results: Option<NodeId>) {
        self.compute_tables(
            builder,
            self.capacity,
            low_results,
            |builder, variable, product| {
                let product = builder.open_sum(product);
                builder.store_variable(variable, product);
                product
            },
        );
    }

    pub fn retain_products(&self, builder: &mut Builder) {
        for index in 0..self.count_variables() {
            builder.retain_variable(self.namespace.get_variable(index));
        }
    }

    /// Returns the tables of the first `pair_count` pairs, in layer 2 at most.
    pub fn read_tables(&self, builder: &mut Builder, pair_count: usize) -> MaskTables {
        self.compute_tables(builder, pair_count, None, |builder, variable, _| {
            if pair_count == 0 {
                return builder.create_constant(0, 0);
            }
            let products = builder.read_bits(variable, self.capacity);
            builder.gather_strided(products, 0, &[(pair_count, 1)])
        })
    }

    fn count_variables(&self) -> usize {
        let chain = self.chain;
        let count_monomials = |count: usize| (1 << count) - count - 1;
        match self.has_all_products {
            true => {
                let coefficient_count =
                    (1 << chain.low_count) - usize::from(!chain.has_low_results);
                count_monomials(chain.high_count)
                    + count_monomials(chain.low_count)
                    + coefficient_count
            }
            false => chain.count_seed_products().iter().sum(),
        }
    }

    /// `exchange` gets each prepared product with its variable, and returns the value to continue with.
    fn compute_tables(
        &self,
        builder: &mut Builder,
        length: usize,
        low_results: Option<NodeId>,
        mut exchange: impl FnMut(&mut Builder, VariableId, NodeId) -> NodeId,
    ) -> MaskTables {
        let (chain, namespace, mut variable_count) = (self.chain, self.namespace, 0);
        let mut resolve = |builder: &mut Builder, product: NodeId, is_seed: bool| {
            if !is_seed && !self.has_all_products {
                return product;
            }
            variable_count += 1;
            exchange(builder, namespace.get_variable(variable_count - 1), product)
        };
        let digits = Vec::from_iter((0..chain.digit_count).map(|digit| DigitOrder {
            is_greater: namespace.read_mask_bits(builder, 2 * digit, length),
            is_equal: namespace.read_mask_bits(builder, 2 * digit + 1, length),
        }));
        let (high, low) = digits.split_at(chain.high_count);
        let (halves, seed_counts) = ([high, &low[..chain.low_count]], chain.count_seed_products());
        let [high_monomials, low_monomials] = [0, 1].map(|half| {
            compute_monomials(
                builder,
                halves[half],
                length,
                seed_counts[half],
                &mut resolve,
            )
        });

        let mut factors = Vec::from_iter(low.iter().map(|masks| masks.is_greater));
        if chain.has_low_results {
            let results = low_results.unwrap_or_else(|| builder.create_constant(0, length));
            let variable = resolve(builder, results, false);
            // The opening of the variable would take a layer.
            factors.push(low_results.unwrap_or(variable));
        }
        let coefficients = (0..1usize << chain.low_count).map(|subset| {
            // `E_d` has no public bit from position `d` on.
            let terms = (0..=chain.low_count)
                .filter(|position| (subset >> position) + 1 == 1 << (chain.low_count - position))
                .map(|position| {
                    Term::Product(low_monomials[subset % (1 << position)], factors[position])
                });
            let coefficient = builder.sum_terms(length, terms);
            match subset {
                0 => coefficient,
                _ => resolve(builder, coefficient, false),
            }
        });
        MaskTables {
            coefficients: coefficients.collect(),
            digits,
            high_monomials,
            low_monomials,
        }
    }
}

/// Returns the product of each subset of the equality `masks`. The first `seed_count` pairs of masks count
/// as one factor each. `resolve` gets each product, and whether it is such a pair.
fn compute_monomials(
    builder: &mut Builder,
    masks: &[DigitOrder],
    length: usize,
    seed_count: usize,
    resolve: &mut impl FnMut(&mut Builder, NodeId, bool) -> NodeId,
) -> Vec<NodeId> {
    let pairs = (0..seed_count).map(|pair| 0b11 << (2 * pair));
    let factors = pairs.chain((2 * seed_count..masks.len()).map(|index| 1 << index));
    let mut monomials = vec![builder.create_constant(1, length)];
    for subset in 1..1usize << masks.len() {
        if subset.is_power_of_two() {
            monomials.push(masks[subset.ilog2() as usize].is_equal);
            continue;
        }
        let parts = factors.clone().map(|factor| factor & subset);
        let parts = Vec::from_iter(parts.filter(|&part| part != 0));
        let left = match parts.len() {
            1 => 1 << subset.ilog2(),
            count => parts[..count / 2].iter().sum(),
        };
        let product = builder.multiply_values(monomials[left], monomials[subset ^ left]);
        monomials.push(resolve(builder, product, parts.len() == 1));
    }
    monomials
}
