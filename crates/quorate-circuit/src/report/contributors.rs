//! The t+1 contributors of a plan's permutations and summands of the conversion mask.
//!
//! Every coalition of t parties lacks the randomness of one of them. With dealt randomness they are
//! t+1 dealers. With PRSS, t dealers suffice for every coalition but their own, and the key of that
//! subset is the last contributor. `docs/design/privacy.md` has the argument.

use quorate_math::{MAX_PRSS_PARTY_COUNT, Subset};

use super::variables::MASKED_SUM;
use crate::dealt_mask::DealtMask;
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, ProgramContext, ProgramError};

/// One source of randomness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Contributor {
    /// The PRSS key that only this subset lacks.
    Key(Subset),
    /// The bundle of this party.
    Dealer(usize),
}

/// Returns the number of dealers among the contributors.
pub(crate) fn count_dealers(threshold: usize, is_dealt: bool) -> usize {
    threshold + usize::from(is_dealt)
}

/// Returns the contributors in the order of the shuffle's layers.
pub(super) fn list_contributors(
    context: &ProgramContext,
) -> Result<Vec<Contributor>, ProgramError> {
    let (dealers, party_count) = (&context.dealers, context.party_count);
    context.validate_dealers(count_dealers(context.threshold.max(1), context.is_dealt))?;
    if !context.is_dealt && party_count > MAX_PRSS_PARTY_COUNT {
        return Err(ProgramError::InvalidContext(format!(
            "party_count is {party_count}, expected at most {MAX_PRSS_PARTY_COUNT} with PRSS"
        )));
    }
    let key = (!context.is_dealt).then(|| Contributor::Key(Subset::from_members(dealers.clone())));
    let dealers = dealers.iter().copied().map(Contributor::Dealer);
    Ok(key.into_iter().chain(dealers).collect())
}

/// A conversion mask that is the sum of one uniform integer per contributor, each shared in both fields.
pub(super) struct ContributedMask<'a> {
    pub summand: DealtMask,
    pub contributors: &'a [Contributor],
}

impl ContributedMask<'_> {
    /// Publishes `totals` plus the first masks as [`MASKED_SUM`], if the dealers' integers match their checksums.
    pub fn publish_totals(&self, builder: &mut Builder, totals: NodeId) {
        let (mask, residual) = self.read_integers(builder);
        let mask = builder.gather_strided(mask, 0, &[(builder.get_length(totals), 1)]);
        let published = builder.publish_if_zero(totals, mask, residual);
        builder.store_published(MASKED_SUM, published);
    }

    /// Returns the masks from `start` on in the prime field, and asserts the dealers' checksums.
    pub fn read_spare_mask(&self, builder: &mut Builder, start: usize) -> NodeId {
        let (mask, residual) = self.read_integers(builder);
        builder.assert_zero(residual);
        builder.gather_strided(mask, start, &[(self.summand.length - start, 1)])
    }

    /// Returns the bit planes of each contributor's integers, and asserts the dealers' checksums.
    pub fn read_summands(&self, builder: &mut Builder) -> Vec<Vec<NodeId>> {
        let length = self.summand.length;
        let read_summand = |&contributor: &Contributor| match contributor {
            Contributor::Key(subset) => (0..PRIME_BIT_COUNT as u8)
                .map(|bit| builder.read_subset_randomness(subset, Some(bit), length))
                .collect(),
            Contributor::Dealer(dealer) => self.summand.read_planes(builder, dealer),
        };
        self.contributors.iter().map(read_summand).collect()
    }

    /// Returns the mask in the prime field, and the residual of the dealers' checksums.
    fn read_integers(&self, builder: &mut Builder) -> (NodeId, NodeId) {
        let (length, mut summands, mut dealers) = (self.summand.length, Vec::new(), Vec::new());
        for &contributor in self.contributors {
            match contributor {
                Contributor::Key(subset) => {
                    summands.push(builder.read_subset_randomness(subset, None, length))
                }
                Contributor::Dealer(dealer) => dealers.push(dealer),
            }
        }
        let dealt = self.summand.read_integers(builder, &dealers);
        summands.push(dealt.sum);
        (builder.add_values(&summands), dealt.residual)
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::{Field, PrssDealer, SharingParameters, list_subsets};

    use super::*;

    /// Returns the coalitions that lack a seed on which the mask of a bundle of the party `bank` depends.
    fn list_excluded_coalitions(parameters: SharingParameters, bank: usize) -> Vec<Subset> {
        let subsets = list_subsets(parameters);
        let compute_mask = |changed: Option<Subset>| {
            let build_seed = |&subset: &Subset| [u8::from(Some(subset) == changed); 16];
            let seeds: Vec<_> = subsets.iter().map(build_seed).collect();
            let dealer = PrssDealer::new(parameters, &seeds).unwrap();
            let mut mask = [0; 16];
            (dealer.select_bank_keys(bank)).add_secret_elements(Field::Binary, 0, 0, &mut mask);
            mask
        };
        let mask = compute_mask(None);
        let is_excluded = |&subset: &Subset| compute_mask(Some(subset)) != mask;
        subsets.iter().copied().filter(is_excluded).collect()
    }

    #[test]
    fn every_coalition_lacks_a_contribution_for_every_set_of_dealers() {
        for (party_count, threshold) in [(3, 1), (4, 1), (5, 2), (8, 2), (7, 3), (11, 3), (9, 4)] {
            let parameters = SharingParameters::new(party_count, threshold).unwrap();
            let excluded: Vec<_> = (0..party_count)
                .map(|bank| list_excluded_coalitions(parameters, bank))
                .collect();
            assert!(excluded.iter().all(|coalitions| !coalitions.is_empty()));
            let coalitions = list_subsets(parameters);
            for dealers in (0..1 << party_count).map(Subset) {
                let context = ProgramContext {
                    dealers: dealers.iter_members().collect(),
                    ..ProgramContext::from_cluster(parameters)
                };
                let Ok(contributors) = list_contributors(&context) else {
                    assert_ne!(context.dealers.len(), threshold, "{context:?}");
                    continue;
                };
                for coalition in &coalitions {
                    let is_hidden = |contributor: &Contributor| match *contributor {
                        Contributor::Key(subset) => subset == *coalition,
                        Contributor::Dealer(party) => {
                            !coalition.contains(party) && excluded[party].contains(coalition)
                        }
                    };
                    assert!(
                        contributors.iter().any(is_hidden),
                        "{coalition:?} knows all of {contributors:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn dealt_randomness_takes_one_more_dealer_and_no_key() {
        let list_for = |dealers: &[usize]| {
            list_contributors(&ProgramContext {
                is_dealt: true,
                dealers: dealers.to_vec(),
                ..ProgramContext::with_banks(2, 0..6)
            })
        };
        let expected = [1, 2, 5].map(Contributor::Dealer);
        assert_eq!(list_for(&[1, 2, 5]), Ok(expected.to_vec()));
        for dealers in [&[1, 2][..], &[1, 2, 2], &[1, 2, 6]] {
            assert!(list_for(dealers).is_err(), "{dealers:?}");
        }
    }
}
