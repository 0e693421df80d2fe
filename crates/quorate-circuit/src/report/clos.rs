//! Clos networks: a permutation as a few stages of small, independent permutations.
//!
//! A row index is a mixed-radix number whose digit 0 is the least significant. The stages permute
//! digit 0, 1, .., m-1, .., 1, 0, each within the blocks of rows that agree in all other digits.
//! Every radix but the last is a power of two, so routing needs only Euler splits.

use zeroize::Zeroizing;

/// A larger block size is rounded up to an even one, whose matrix rows are multiplied while packed.
const MAX_ODD_RADIX: usize = 127;

/// The shape of a rearrangeable network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ClosNetwork {
    radices: Vec<usize>,
}

impl ClosNetwork {
    /// The supported numbers of stages.
    pub const STAGE_COUNTS: [u8; 4] = [1, 3, 5, 7];

    /// Returns the network for at least `row_count` rows that has the smallest matrices.
    pub fn new(row_count: usize, stage_count: u8) -> Self {
        let outer_count = usize::from(stage_count / 2);
        let create_network = |outer_bit_count: usize| {
            let mut radices: Vec<usize> = (0..outer_count)
                .rev()
                .map(|digit| 1 << ((outer_bit_count + digit) / outer_count))
                .collect();
            let radix = row_count.div_ceil(radices.iter().product());
            radices.push(radix + usize::from(radix > MAX_ODD_RADIX) * (radix % 2));
            Self { radices }
        };
        (1..=row_count.max(1).ilog2() as usize)
            .map(create_network)
            .min_by_key(Self::get_matrix_bit_count)
            .unwrap_or_else(|| create_network(0))
    }

    /// Returns the number of rows, padding included.
    pub fn get_row_count(&self) -> usize {
        self.radices.iter().product()
    }

    /// Returns the radix of each digit.
    pub fn get_radices(&self) -> &[usize] {
        &self.radices
    }

    /// Returns the number of stages.
    pub fn get_stage_count(&self) -> usize {
        2 * self.radices.len() - 1
    }

    /// Returns the digit that `stage` permutes.
    pub fn get_digit(&self, stage: usize) -> usize {
        stage.min(self.get_stage_count() - 1 - stage)
    }

    /// Returns the number of rows in a block of `stage`.
    pub fn get_block_size(&self, stage: usize) -> usize {
        self.radices[self.get_digit(stage)]
    }

    /// Returns the size of the one-hot matrices of all stages.
    pub fn get_matrix_bit_count(&self) -> u64 {
        let stages = 0..self.get_stage_count();
        let row_bit_count: usize = stages.map(|stage| self.get_block_size(stage)).sum();
        row_bit_count as u64 * self.get_row_count() as u64
    }

    /// Routes row `i` to row `destinations[i]`, calling `connect(stage, block, from, to)` once per
    /// stage and row. A block's index consists of the other digits, in their order of significance.
    pub fn route_permutation(
        &self,
        destinations: &[u32],
        connect: &mut impl FnMut(usize, usize, usize, usize),
    ) {
        self.route_subnetwork(0, 0, destinations, connect);
    }

    /// Routes the rows whose digits below `digit` have the value `subnetwork`.
    fn route_subnetwork(
        &self,
        digit: usize,
        subnetwork: usize,
        destinations: &[u32],
        connect: &mut impl FnMut(usize, usize, usize, usize),
    ) {
        if digit + 1 == self.radices.len() {
            for (from, &to) in destinations.iter().enumerate() {
                connect(digit, subnetwork, from, to as usize);
            }
            return;
        }
        let radix = self.radices[digit];
        let subnetwork_count: usize = self.radices[..digit].iter().product();
        let last_stage = self.get_stage_count() - 1 - digit;
        let edges = color_edges(destinations, radix);
        let mut inner_destinations = Zeroizing::new(vec![0; destinations.len() / radix]);
        for (color, matching) in edges.chunks(inner_destinations.len()).enumerate() {
            for (source_block, &[source, destination]) in matching.iter().enumerate() {
                let destination_block = destination as usize / radix;
                let get_block = |block| block * subnetwork_count + subnetwork;
                connect(
                    digit,
                    get_block(source_block),
                    source as usize % radix,
                    color,
                );
                connect(
                    last_stage,
                    get_block(destination_block),
                    color,
                    destination as usize % radix,
                );
                inner_destinations[source_block] = destination_block as u32;
            }
            let inner_subnetwork = color * subnetwork_count + subnetwork;
            self.route_subnetwork(digit + 1, inner_subnetwork, &inner_destinations, connect);
        }
    }
}

/// A row's `[source, destination]`: an edge from its source block to its destination block.
type Edge = [u32; 2];

/// Returns the edges as `radix` consecutive perfect matchings, each ordered by source block.
fn color_edges(destinations: &[u32], radix: usize) -> Zeroizing<Vec<Edge>> {
    let edges = (0..)
        .zip(destinations)
        .map(|(source, &destination)| [source, destination]);
    let mut edges = Zeroizing::new(edges.collect::<Vec<Edge>>());
    let mut halves = Zeroizing::new(vec![[0; 2]; edges.len()]);
    let mut partners = Zeroizing::new(vec![0; edges.len()]);
    let mut unpaired = vec![NO_EDGE; edges.len() / radix];
    for level in 0..radix.ilog2() {
        let edge_count = edges.len() >> level;
        for (graph, output) in edges.chunks(edge_count).zip(halves.chunks_mut(edge_count)) {
            pair_edges(graph, radix.ilog2(), &mut unpaired, &mut partners);
            split_graph(graph, &mut partners, output);
        }
        std::mem::swap(&mut edges, &mut halves);
    }
    edges
}

const NO_EDGE: u32 = u32::MAX;

/// Pairs the edges that enter each destination block. All degrees are even, so `unpaired` holds
/// only `NO_EDGE` before and after.
fn pair_edges(graph: &[Edge], block_bit_count: u32, unpaired: &mut [u32], partners: &mut [u32]) {
    for (index, &[_, destination]) in (0..).zip(graph) {
        let slot = &mut unpaired[(destination >> block_bit_count) as usize];
        // Without a branch, an edge that finds no partner is its own until the next edge arrives.
        let partner = (*slot).min(index);
        partners[partner as usize] = index;
        partners[index as usize] = partner;
        *slot = if partner == index { index } else { NO_EDGE };
    }
}

/// Splits a regular graph into two of half the degree. Edges `2i` and `2i+1` leave one source
/// block, so they and `partners` form even cycles, whose edges alternate between the halves.
fn split_graph(graph: &[Edge], partners: &mut [u32], output: &mut [Edge]) {
    let (first_half, second_half) = output.split_at_mut(graph.len() / 2);
    for start in (0..graph.len()).step_by(2) {
        let mut edge = start;
        while partners[edge] != NO_EDGE {
            first_half[edge / 2] = graph[edge];
            second_half[edge / 2] = graph[edge ^ 1];
            partners[edge] = NO_EDGE;
            edge = std::mem::replace(&mut partners[edge ^ 1], NO_EDGE) as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn routed_stages_are_permutations_that_compose_to_the_requested_one() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for stage_count in ClosNetwork::STAGE_COUNTS {
            for requested_count in [1, 2, 3, 17, 64, 1000, 40_000] {
                let network = ClosNetwork::new(requested_count, stage_count);
                let row_count = network.get_row_count();
                assert!(row_count >= requested_count);
                let mut destinations: Vec<u32> = (0..row_count as u32).collect();
                destinations.shuffle(&mut rng);
                let mut stages = vec![vec![u32::MAX; row_count]; usize::from(stage_count)];
                network.route_permutation(&destinations, &mut |stage, block, from, to| {
                    let stride: usize =
                        network.radices[..network.get_digit(stage)].iter().product();
                    let base =
                        block / stride * stride * network.get_block_size(stage) + block % stride;
                    stages[stage][base + from * stride] = (base + to * stride) as u32;
                });
                let apply_stages = |row| stages.iter().fold(row, |row, stage| stage[row as usize]);
                assert!((0..row_count as u32).map(apply_stages).eq(destinations));
            }
        }
    }
}
