//! Chooses the permutations of a plan, so that every coalition of t parties lacks one of them.
//!
//! With dealt randomness they are those of t+1 banks. With PRSS, t banks suffice for every coalition
//! but that of their own parties, and the key of that subset supplies the last permutation.
//! `journal/shuffle-privacy.md` has the argument.

use quorate_math::Subset;

use crate::{ProgramContext, ProgramError};

/// The sources of the permutations of one plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Permuters {
    /// The subset whose PRSS key determines the first permutation.
    pub subset: Option<Subset>,
    /// The banks that supply the other permutations, in the order of the layers.
    pub banks: Vec<usize>,
}

impl Permuters {
    pub fn select_banks(context: &ProgramContext) -> Result<Self, ProgramError> {
        let fresh_banks = Subset::from_members(context.fresh_banks.iter().copied());
        let is_usable = |&bank: &usize| {
            context.is_dealt
                || fresh_banks.contains_all(Subset::get_prerequisite_banks(bank, context.threshold))
        };
        let bank_count = context.threshold + usize::from(context.is_dealt);
        let usable_banks = context.fresh_banks.iter().copied().filter(is_usable);
        let mut banks = Vec::from_iter(usable_banks.take(bank_count));
        if banks.len() < bank_count || context.fresh_banks.len() <= context.threshold {
            return Err(ProgramError::InvalidContext(format!(
                "fresh_banks is {:?}, which has too few permutations for the threshold {}",
                context.fresh_banks, context.threshold
            )));
        }
        if !context.is_dealt {
            // The first bank's matrices have the most keys. They go later, so that their expansion
            // does not add to the start of the stage.
            banks.rotate_right(1);
        }
        Ok(Self {
            subset: (!context.is_dealt).then(|| Subset::from_members(banks.iter().copied())),
            banks,
        })
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::{Field, PrssDealer, SharingParameters, list_subsets};

    use super::*;

    /// Returns the coalitions that lack a seed on which the mask of the randomness of `bank` depends.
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
    fn every_coalition_lacks_a_permutation_for_every_set_of_fresh_banks() {
        for (party_count, threshold) in [(3, 1), (4, 1), (5, 2), (8, 2), (7, 3), (11, 3), (9, 4)] {
            let parameters = SharingParameters::new(party_count, threshold).unwrap();
            let excluded: Vec<_> = (0..party_count)
                .map(|bank| list_excluded_coalitions(parameters, bank))
                .collect();
            assert!(excluded.iter().all(|coalitions| !coalitions.is_empty()));
            let coalitions = list_subsets(parameters);
            for fresh_banks in (0..1 << party_count).map(Subset) {
                let context =
                    ProgramContext::with_fresh_banks(threshold, fresh_banks.iter_members());
                let Ok(permuters) = Permuters::select_banks(&context) else {
                    assert!(context.fresh_banks.len() < threshold + 2, "{context:?}");
                    continue;
                };
                for coalition in &coalitions {
                    let is_hidden = |&bank: &usize| {
                        !coalition.contains(bank) && excluded[bank].contains(coalition)
                    };
                    assert!(
                        permuters.subset == Some(*coalition)
                            || permuters.banks.iter().any(is_hidden),
                        "{coalition:?} knows all of {permuters:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn dealt_randomness_takes_one_more_bank_and_no_subset() {
        let context = ProgramContext {
            is_dealt: true,
            ..ProgramContext::with_fresh_banks(2, 1..6)
        };
        let expected = Permuters {
            subset: None,
            banks: vec![1, 2, 3],
        };
        assert_eq!(Permuters::select_banks(&context), Ok(expected));
    }
}
