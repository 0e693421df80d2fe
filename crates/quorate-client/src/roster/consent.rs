//! Which parties may hold a bank's inputs, and which added clients may receive its reports.
//! The bank's own file decides, because new parties could claim any approval.

use std::collections::BTreeMap;

use quorate_types::roster::{Member, Roster};
use serde::{Deserialize, Serialize};

/// The `[consent]` table of `client.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PartyConsent {
    /// The fingerprints of the changes of the parties that the bank has approved. The first roster needs none.
    pub approved_rosters: Vec<String>,
    /// By name, the fingerprints of the approved versions that add a client. Such a name in the policy's
    /// `recipients` counts only if one of them is in effect, since another proposal can give it another key.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub added_recipients: BTreeMap<String, Vec<String>>,
}

impl PartyConsent {
    /// Returns the consent of a bank that joins `roster`.
    pub fn new(roster: &Roster) -> Self {
        let mut consent = Self::default();
        consent.approve_parties(roster);
        consent
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Lets the parties of `roster` hold the bank's inputs.
    pub(crate) fn approve_parties(&mut self, roster: &Roster) {
        if !self.has_approved_parties(roster) {
            self.approved_rosters.push(roster.get_epoch().to_string());
        }
    }

    /// Returns whether the parties of `roster` may hold the bank's inputs.
    pub(crate) fn accepts_parties(&self, roster: &Roster) -> bool {
        let approved = roster
            .iter_epochs()
            .find(|epoch| self.has_approved_parties(epoch));
        approved.is_some_and(|approved| {
            let is_known = |party: &Member| {
                approved
                    .iter_party_members()
                    .any(|known| known.keys == party.keys)
            };
            roster.get_parameters().threshold >= approved.get_parameters().threshold
                && roster.iter_party_members().all(is_known)
        })
    }

    /// Returns `recipients` without those whose approved additions `roster` lacks.
    pub(crate) fn select_recipients(
        &self,
        roster: &Roster,
        mut recipients: Vec<String>,
    ) -> Vec<String> {
        let is_in_effect = |text: &String| {
            (text.parse()).is_ok_and(|fingerprint| roster.find_version(fingerprint).is_some())
        };
        recipients.retain(|name| {
            (self.added_recipients.get(name))
                .is_none_or(|fingerprints| fingerprints.iter().any(is_in_effect))
        });
        recipients
    }

    fn has_approved_parties(&self, roster: &Roster) -> bool {
        roster.get_epoch_version() == 0
            || self
                .approved_rosters
                .contains(&roster.get_epoch().to_string())
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::SharingParameters;
    use quorate_types::entropy::Entropy;
    use quorate_types::identity::Identity;
    use quorate_types::roster::RosterChange;

    use super::*;

    #[test]
    fn a_new_party_key_and_a_lower_threshold_each_need_an_approval() {
        let (first, _) =
            Roster::generate_local(SharingParameters::new(7, 3).unwrap(), &mut Entropy::System);
        let replace_key = |roster: &Roster, name: &str| {
            let keys = Identity::generate_keys(&mut Entropy::System).get_public_keys();
            let replaced_keys = [(name.to_owned(), keys)].into();
            roster
                .apply_change(RosterChange {
                    replaced_keys,
                    ..RosterChange::default()
                })
                .unwrap()
        };
        let second = replace_key(&replace_key(&first, "risk-desk"), "bank-01");
        let third = replace_key(&second, "bank-02");
        let lowered = third
            .apply_change(RosterChange {
                threshold: Some(2),
                ..RosterChange::default()
            })
            .unwrap();
        let list_verdicts = |consent: &PartyConsent| {
            [&first, &second, &third, &lowered].map(|roster| consent.accepts_parties(roster))
        };

        let mut consent = PartyConsent::default();
        assert_eq!(list_verdicts(&consent), [true, false, false, false]);
        consent.approve_parties(&second);
        assert_eq!(list_verdicts(&consent), [true, true, false, false]);
        consent.approve_parties(&third);
        assert_eq!(list_verdicts(&consent), [true, true, true, false]);
        consent.approve_parties(&lowered);
        assert_eq!(list_verdicts(&consent), [true; 4]);
    }
}
