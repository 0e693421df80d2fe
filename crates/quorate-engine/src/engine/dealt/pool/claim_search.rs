//! Finding dealers whose dealings a quorum holds.
//!
//! That is a biclique problem, so the search is heuristic. The number of holders alone does not reveal a slow
//! dealer: up to 2t parties need no correction from it, and slow receivers lower the numbers of fast dealers.

use std::cmp::Reverse;

use quorate_types::ids::{PartyId, PartySet};

/// The dealers of a possible claim, and the parties that have all their dealings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Choice {
    pub dealers: PartySet,
    pub holders: PartySet,
}

/// The dealers whose dealings each party has, up to one part.
pub(super) struct PartHoldings(pub Vec<(PartyId, PartySet)>);

impl PartHoldings {
    /// Returns `dealer_count` of the `candidates` with as many holders as possible, above all among
    /// the parties that are not `lagging`. It has no holders if no quorum has that many of the `candidates`.
    pub(super) fn choose_dealers(
        &self,
        candidates: PartySet,
        dealer_count: usize,
        (lagging, quorum_size): (PartySet, usize),
    ) -> Choice {
        let has_enough = |(_, held): &&(_, PartySet)| (*held & candidates).len() >= dealer_count;
        if self.0.iter().filter(has_enough).count() < quorum_size {
            return Choice::default();
        }
        let reporters: PartySet = self.0.iter().map(|&(party, _)| party).collect();
        let non_holders = self.list_non_holders(candidates);
        let choose_for = |receivers: PartySet| {
            let mut ranked = non_holders.clone();
            ranked.sort_by_cached_key(|&(_, parties)| ((parties & receivers).len(), parties.len()));
            ranked.truncate(dealer_count);
            Choice {
                dealers: ranked.iter().map(|&(dealer, _)| dealer).collect(),
                holders: (ranked.iter()).fold(reporters, |holders, &(_, other)| holders - other),
            }
        };
        let first = choose_for(reporters - lagging);
        if first.holders == reporters {
            return first;
        }
        let mut by_size = self.0.clone();
        by_size.sort_by_cached_key(|&(_, dealers)| Reverse((dealers & candidates).len()));
        let fastest = by_size.iter().take(quorum_size).map(|&(party, _)| party);
        let receiver_sets = [
            reporters,
            fastest.collect(),
            self.find_clique(&non_holders, quorum_size),
        ];
        (receiver_sets.into_iter().map(choose_for).chain([first]))
            .max_by_key(|choice| {
                let is_viable = choice.holders.len() >= quorum_size;
                let timely_count = (choice.holders - lagging).len();
                (is_viable, timely_count, choice.holders.len())
            })
            .unwrap_or(first)
    }

    /// Returns each of `dealers` with the parties that lack its dealing.
    fn list_non_holders(&self, dealers: PartySet) -> Vec<(PartyId, PartySet)> {
        let mut by_dealer = [PartySet::EMPTY; u128::BITS as usize];
        for &(party, held) in &self.0 {
            for dealer in (dealers - held).iter() {
                by_dealer[dealer.to_index()].insert(party);
            }
        }
        Vec::from_iter((dealers.iter()).map(|dealer| (dealer, by_dealer[dealer.to_index()])))
    }

    /// Removes the party with the most missing corrections, sent or received, until the others have
    /// all of each other's or only `quorum_size` remain.
    fn find_clique(&self, non_holders: &[(PartyId, PartySet)], quorum_size: usize) -> PartySet {
        let mut gaps = Vec::from_iter(non_holders.iter().filter_map(|&(party, receivers)| {
            let &(_, held) = self.0.iter().find(|&&(reporter, _)| reporter == party)?;
            Some((party, receivers, held))
        }));
        let mut clique: PartySet = gaps.iter().map(|&(party, ..)| party).collect();
        while clique.len() > quorum_size {
            let counts = (gaps.iter())
                .map(|&(_, receivers, held)| (receivers & clique).len() + (clique - held).len());
            match counts.enumerate().max_by_key(|&(_, count)| count) {
                Some((index, 1..)) => clique = clique.without_party(gaps.swap_remove(index).0),
                _ => break,
            }
        }
        clique
    }
}

/// Returns the best of the `choices` that a quorum holds. They are ordered by their number of parts.
///
/// The holders of more parts have the faster links. Fewer parts are therefore chosen only if they keep
/// those holders, and add others.
pub(super) fn select_choice(
    choices: impl DoubleEndedIterator<Item = Choice>,
    (lagging, quorum_size): (PartySet, usize),
) -> Option<Choice> {
    let count_timely = |choice: Choice| (choice.holders - lagging).len().min(quorum_size);
    (choices.rev())
        .filter(|choice| choice.holders.len() >= quorum_size)
        .reduce(|best, choice| {
            let adds_holders =
                choice.holders != best.holders && (best.holders - choice.holders).is_empty();
            match adds_holders || count_timely(choice) > count_timely(best) {
                true => choice,
                false => best,
            }
        })
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn select_parties(indices: impl IntoIterator<Item = u8>) -> PartySet {
        indices.into_iter().map(PartyId).collect()
    }

    /// The t slow parties have exchanged no correction, or only some with each other.
    #[test]
    fn quorum_with_fast_links_is_found_whichever_parties_are_slow() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..500 {
            let threshold = random.random_range(1..=33);
            let (party_count, quorum_size) = (3 * threshold + 1, 2 * threshold + 1);
            let parties = PartySet::with_all(party_count);
            let mut order = Vec::from_iter(parties.iter());
            if random.random() {
                order.shuffle(random);
            }
            let slow: PartySet = order.into_iter().take(threshold).collect();
            let seeded_count = threshold * random.random_range(1..=2);
            let (is_uplink_slow, is_downlink_slow) = (random.random(), random.random());
            let has_dealing = |receiver: PartyId, dealer: PartyId| {
                let distance =
                    (receiver.to_index() + party_count - dealer.to_index()) % party_count;
                distance <= seeded_count
                    || !((is_uplink_slow && slow.contains(dealer))
                        || (is_downlink_slow && slow.contains(receiver)))
            };
            let holdings = PartHoldings(Vec::from_iter(parties.iter().map(|receiver| {
                let dealers = parties.iter().filter(|&party| has_dealing(receiver, party));
                (receiver, dealers.collect())
            })));
            let choice =
                holdings.choose_dealers(parties, quorum_size, (PartySet::default(), quorum_size));
            assert!(
                choice.holders.len() >= quorum_size,
                "{party_count} parties, slow {slow:?}: {choice:?}"
            );
        }
    }

    #[test]
    fn fewer_parts_are_chosen_only_if_they_keep_the_holders_of_more() {
        let [fast, mixed, all] = [3..10, 0..8, 0..10].map(|indices| Choice {
            dealers: PartySet::default(),
            holders: select_parties(indices),
        });
        let select = |choices: [Choice; 2], lagging| {
            select_choice(choices.into_iter(), (select_parties(lagging), 7))
        };
        assert_eq!(select([mixed, fast], 0..0), Some(fast));
        assert_eq!(select([all, fast], 0..0), Some(all));
        assert_eq!(select([fast, mixed], 0..3), Some(fast));
    }
}
