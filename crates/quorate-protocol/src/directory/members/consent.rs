//! The approvals that let a bank's saved inputs move to the parties of a new epoch.
//!
//! Only the key that the epoch's first version gives the bank can approve in that epoch. The new parties decide
//! the later keys themselves, and could otherwise approve in the bank's name.

use quorate_agreement::register::Registers;
use quorate_api::roster_change::RosterApproval;
use quorate_types::ids::BankId;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;

use super::keys::build_approval_key;
use super::{Members, read_decision};

/// Returns the bank that has signed `approval` in the epoch that `first` starts, for that version or a later one of `chain`.
pub(crate) fn verify_late_approval(
    (first, chain): (&Roster, &Roster),
    approval: &Signed<RosterApproval>,
) -> Option<BankId> {
    let approved = chain.find_version(approval.verify_signature(first).ok()?.fingerprint)?;
    (first.get_bank(approval.signer)).filter(|_| approved.get_version() >= first.get_version())
}

impl Members {
    /// Returns an approval of this epoch by `bank` that the previous parties have decided, or will accept.
    pub(crate) fn find_epoch_approval(
        &self,
        registers: &Registers,
        bank: BankId,
    ) -> Option<Signed<RosterApproval>> {
        let first = self.roster.get_ancestor(self.roster.get_epoch_version())?;
        let (member, parent, chain) = (
            first.get_bank_member(bank)?,
            first.get_parent()?,
            self.get_chain(),
        );
        let mut approvals = self.iter_approvals(registers, member, first.get_version());
        approvals.find_map(|(version, approval)| {
            let signed: Signed<_> =
                read_decision(registers, &build_approval_key(approval.fingerprint, member))?;
            let is_early =
                version == first.get_version() && signed.verify_signature(&parent).is_ok();
            (is_early || verify_late_approval((&first, &chain), &signed).is_some())
                .then_some(signed)
        })
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::SharingParameters;
    use quorate_types::identity::Identity;
    use quorate_types::roster::RosterChange;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn an_approval_counts_only_for_the_new_epoch_and_with_the_key_that_the_old_parties_certified() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (old, identities) =
            Roster::generate_with_banks(SharingParameters::new(4, 1).unwrap(), 5, random);
        let [party_key, bank_key, later_key] = [(); 3].map(|()| Identity::generate_keys(random));
        let replace_keys = |roster: &Roster, keys: &[(&str, &Identity)]| {
            let replaced_keys = keys
                .iter()
                .map(|&(name, key)| (name.to_owned(), key.get_public_keys()))
                .collect();
            roster
                .apply_change(RosterChange {
                    replaced_keys,
                    ..RosterChange::default()
                })
                .unwrap()
        };
        let first = replace_keys(&old, &[("bank-01", &party_key), ("bank-05", &bank_key)]);
        let rival = replace_keys(&old, &[("bank-02", &party_key)]);
        let chain = replace_keys(&first, &[("bank-05", &later_key)]);
        let member = old.find_by_name("bank-05").unwrap();
        let is_accepted = |key, approved: &Roster| {
            let approval = RosterApproval {
                fingerprint: approved.get_fingerprint(),
                approved_at: Default::default(),
            };
            verify_late_approval(
                (&first, &chain),
                &Signed::new(&first, key, member, approval),
            ) == Some(BankId(4))
        };
        assert!(is_accepted(&bank_key, &first) && is_accepted(&bank_key, &chain));
        assert!(!is_accepted(&bank_key, &old) && !is_accepted(&bank_key, &rival));
        assert!(!is_accepted(&later_key, &chain));
        assert!(!is_accepted(&identities[usize::from(member.0)], &first));
    }
}
