//! How a job follows the changes of the roster after its creation.

use quorate_types::ids::{BankId, BankSet};
use quorate_types::roster::Roster;

use super::{Origin, Specification, SpecificationError};

impl Specification {
    /// Returns the version of `roster` that the creator used.
    pub fn find_roster(&self, roster: &Roster) -> Result<Roster, SpecificationError> {
        (roster.get_ancestor(self.roster_version))
            .ok_or(SpecificationError::RosterVersion(self.roster_version))
    }

    /// Returns whether the job is a report or a set, and does not run a user's program.
    pub fn is_report(&self) -> bool {
        self.counterparties.is_some() && self.list_program.is_none()
    }

    /// Returns whether the job is over whichever banks the roster has. A user's program names its banks,
    /// and a restatement or a follow-up has those of its source.
    pub fn follows_roster(&self) -> bool {
        self.is_report() && self.get_source().is_none()
    }

    /// Returns the suppliers of a job with `bank_count` slots, removed banks included.
    pub fn list_suppliers(&self, bank_count: usize) -> BankSet {
        let mut suppliers = self.suppliers.clone();
        let added_banks = ((0..bank_count).rev().map(BankId::from_index))
            .take_while(|&bank| self.follows_roster() && !self.suppliers.contains(bank));
        for bank in added_banks {
            suppliers.insert(bank);
        }
        suppliers
    }

    /// Returns the banks of `roster` that a series of a user's program omits only because they have joined since
    /// it was built for all banks.
    pub fn find_omitted_banks(&self, roster: &Roster) -> BankSet {
        let get_version = |bank| roster.get_joining_version(roster.get_bank_member(bank)?);
        let last_version = self.suppliers.iter().filter_map(get_version).max();
        let banks = roster.get_banks();
        let others =
            BankSet::from_iter(banks.iter().filter(|&bank| !self.suppliers.contains(bank)));
        let is_omitted = self.series.is_some()
            && !self.is_report()
            && others.iter().all(|bank| get_version(bank) > last_version);
        if is_omitted {
            others
        } else {
            BankSet::default()
        }
    }

    /// Returns those of the job's `suppliers` that submit to it.
    pub fn select_submitters(&self, suppliers: BankSet) -> BankSet {
        match &self.origin {
            Origin::Creation | Origin::Amendment(_) => suppliers,
            Origin::Restatement(restatement) => BankSet::from_iter([restatement.bank]),
            Origin::FollowUp(_) => BankSet::default(),
        }
    }

    /// Returns the fewest inputs of a job that has `supplier_count` suppliers. A minimum of all banks
    /// stays one of all banks, so a change of the roster never permits a report that omits one.
    pub fn get_required_count(&self, supplier_count: usize) -> usize {
        match self.min_bank_count {
            count if self.get_source().is_some() => count,
            _ if self.requires_all_banks() => supplier_count,
            count => count.min(supplier_count),
        }
    }

    /// Returns whether the job needs the input of every supplier, also of those that join later.
    pub fn requires_all_banks(&self) -> bool {
        self.min_bank_count == self.suppliers.len() && !self.has_fixed_minimum
    }

    /// Gives this amendment the minimum of `replaced`, if that is a number which removals have reached.
    pub fn keep_fixed_minimum(&mut self, replaced: &Self) {
        if self.follows_roster() && !replaced.requires_all_banks() && self.requires_all_banks() {
            self.min_bank_count = self.min_bank_count.max(replaced.min_bank_count);
            self.has_fixed_minimum = true;
        }
    }
}
