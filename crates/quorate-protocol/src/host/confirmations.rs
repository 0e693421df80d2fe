//! The evidence with which a party leaves a retired epoch, and erases its store.
//!
//! A certificate proves that a retirement once happened, also after the cluster has abandoned it. Every party of the
//! retired epoch has then restored its files. So a retirement is *confirmed* only by such a party: by its own nonce
//! decisions, or by the answer of another one that has a confirmation. The added parties confirm nothing, and neither
//! does the process that replaces a party with a lost key.
//!
//! A cluster may abandon several changes and repeat the first. A party that this has added then has no files to restore
//! either, and may confirm the later retirement. At most n-(2t+1) do, since the repeated epoch needs a quorum. So one
//! answer suffices only from a party of all earlier epochs.
//!
//! Without a confirmation, the signers of the certificate stay, since each has stored all nonce decisions before it
//! signed. They are a quorum. `retirement.rs` in the models of `quorate-agreement` checks these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use super::{Chain, ChainUpdate, Host};
use crate::party::Party;

/// What a party serves and stores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainAnswer {
    /// It comes first, because clients and release 0.4.0 decode no further field.
    update: ChainUpdate,
    /// See [`Chain::confirmations`].
    confirmations: BTreeSet<Digest>,
}

/// What the answers to this process have shown. A retirement is named by the epoch that follows it.
#[derive(Default)]
pub(super) struct RetirementEvidence {
    confirmations: BTreeSet<Digest>,
    /// The parties of the retired epoch whose answers have had its confirmation.
    confirming_parties: BTreeMap<Digest, PartySet>,
    /// The members that have taken a retirement which this process has not.
    followers: BTreeSet<(Digest, MemberId)>,
    /// The roster of the last refused chain. Its parties are asked too.
    pub refused_roster: Option<Roster>,
    /// Whether the chain has retired a party of this organization without a confirmation.
    pub is_incomplete: bool,
}

impl Chain {
    /// Returns what another party lacks that knows `known_version`.
    pub fn build_answer(&self, known_version: u32) -> ChainAnswer {
        ChainAnswer {
            update: self.build_update(known_version),
            confirmations: self.confirmations.clone(),
        }
    }

    /// Applies an `answer` that this party has stored.
    pub fn apply_stored_answer(&mut self, answer: ChainAnswer) {
        self.apply_update(answer.update);
        self.confirmations.extend(answer.confirmations);
    }

    /// Keeps only the confirmations of the retired epochs that `is_kept` accepts.
    pub fn retain_confirmations(&mut self, is_kept: impl Fn(&Roster) -> bool) {
        let retirements = self.iter_retirements().filter(|(retired, successor)| {
            self.confirmations.contains(&successor.get_epoch()) && is_kept(retired)
        });
        self.confirmations = (retirements.map(|(_, successor)| successor.get_epoch())).collect();
    }

    /// Returns the number of confirmed retirements.
    pub fn count_confirmations(&self) -> usize {
        self.confirmations.union(&self.local_confirmations).count()
    }

    /// Returns whether `party` may erase its store of the `retired` epoch.
    ///
    /// If no signer has a party any more, none may be left to confirm. Then t parties that have not signed erase
    /// their stores, which an abandoned change survives. Fewer than t others keep theirs, which reveal nothing.
    pub fn permits_erasure(&self, retired: &Roster, party: PartyId) -> bool {
        let is_confirmed = self.iter_retirements().any(|(other, successor)| {
            other.get_epoch() == retired.get_epoch()
                && (self.confirmations.contains(&successor.get_epoch())
                    || self.local_confirmations.contains(&successor.get_epoch()))
        });
        is_confirmed
            || self.find_signers(retired).is_some_and(|signers| {
                (signers & list_staying_parties(retired, self.get_roster())).is_empty()
                    && ((retired.get_parties() - signers).iter())
                        .take(retired.get_parameters().threshold)
                        .any(|other| other == party)
            })
    }

    /// Yields the last version of each retired epoch, with that of its successor.
    fn iter_retirements(&self) -> impl Iterator<Item = (Roster, Roster)> + use<> {
        let successors = (self.get_roster().iter_epochs()).skip(self.count_live_epochs() - 1);
        self.iter_retired_epochs().zip(successors)
    }

    /// Returns the signers of the retirement of `retired`, if the chain has that certificate.
    fn find_signers(&self, retired: &Roster) -> Option<PartySet> {
        let predecessor = self.get_roster().iter_epochs().nth(1)?;
        let certificate = (self.retirement.as_ref())
            .filter(|_| predecessor.get_epoch() == retired.get_epoch())?;
        Some(certificate.0.iter().map(|&(party, _)| party).collect())
    }
}

/// Returns the parties of `retired` whose members have a party in `live`.
fn list_staying_parties(retired: &Roster, live: &Roster) -> PartySet {
    let is_staying =
        |&party: &PartyId| live.get_party(retired.expect_party_member(party)).is_some();
    retired.get_parties().iter().filter(is_staying).collect()
}

fn has_party_key(identities: &[Arc<Identity>], roster: &Roster) -> bool {
    (identities.iter())
        .any(|identity| (roster.find_party_by_keys(&identity.get_public_keys())).is_some())
}

impl ChainAnswer {
    /// Converts a chain file of release 0.4.0 for the cluster of `roster`. That release also stored the retirements
    /// of epochs in which the process had no files, so the file confirms only those with a party of one of `identities`.
    pub fn from_stored_update(
        update: ChainUpdate,
        roster: &Roster,
        identities: &[Arc<Identity>],
    ) -> Self {
        let mut chain = Chain::new(roster.get_ancestor(0).unwrap_or_else(|| roster.clone()));
        chain.apply_update(update.clone());
        let successors = (chain.iter_retirements())
            .filter(|(retired, _)| has_party_key(identities, retired))
            .map(|(_, next)| next.get_epoch());
        Self {
            update,
            confirmations: successors.collect(),
        }
    }
}

impl Host {
    /// Applies the answer of the party of `sender` to a [`super::HostAction::FetchChain`].
    pub fn handle_chain_answer(&mut self, sender: MemberId, answer: ChainAnswer) {
        let mut chain = self.chain.clone();
        chain.apply_update(answer.update);
        let known_count = self.chain.iter_retired_epochs().count();
        let new_count = chain.iter_retired_epochs().count() - known_count;
        let retirements = Vec::from_iter(chain.iter_retirements());
        let mut has_earlier_confirmations = true;
        for (index, (retired, successor)) in retirements.iter().enumerate().rev() {
            let epoch = successor.get_epoch();
            (self.evidence.followers).extend((index < new_count).then_some((epoch, sender)));
            if !answer.confirmations.contains(&epoch) {
                has_earlier_confirmations = false;
                continue;
            }
            let parties = self.evidence.confirming_parties.entry(epoch).or_default();
            *parties = parties.iter().chain(retired.get_party(sender)).collect();
            let parameters = retired.get_parameters();
            if has_earlier_confirmations
                || parties.len() > parameters.party_count - parameters.get_quorum_size()
            {
                self.evidence.confirmations.insert(epoch);
            }
        }
        self.admit_chain(chain);
    }

    /// Asks the parties of `roster` for its chain too. It retires an epoch whose store is intact.
    pub fn await_confirmation(&mut self, roster: Roster) {
        let version = roster.get_version();
        if self.evidence.refused_roster.replace(roster).is_none() {
            self.fetch_count = 0;
            tracing::warn!(
                roster_version = version,
                "this party stays in its epoch until another party of that epoch confirms the retirement; if the cluster was restored to before that change, restore roster.toml too, and delete the data of the parties that the change added"
            );
        }
    }

    /// Moves on to `chain`, unless that retires an epoch in which a party of this process has to stay.
    pub(super) fn admit_chain(&mut self, mut chain: Chain) {
        let member = self.find_member(chain.get_roster());
        let mut is_refused = self.is_contradicted(&chain);
        for (retired, successor) in chain.iter_retirements() {
            let Some(own_party) = member.and_then(|member| retired.get_party(member)) else {
                continue;
            };
            let party = (self.iter_parties())
                .find(|party| party.get_roster().get_epoch() == retired.get_epoch());
            if self.evidence.confirmations.contains(&successor.get_epoch())
                || party.is_some_and(|party| !party.has_open_nonces(&successor))
            {
                match has_party_key(&self.identities, &retired) {
                    true => chain.confirmations.insert(successor.get_epoch()),
                    false => chain.local_confirmations.insert(successor.get_epoch()),
                };
            }
            is_refused |= party.is_some_and(Party::has_intact_state)
                && !chain.permits_erasure(&retired, own_party)
                && !self.may_complete_quorum(&chain, (&retired, &successor), own_party);
        }
        if is_refused {
            self.await_confirmation(chain.get_roster().clone());
        } else if chain != self.chain {
            if chain.iter_retired_epochs().count() > self.chain.iter_retired_epochs().count() {
                (self.evidence.refused_roster, self.fetch_count) = (None, 0);
            }
            self.chain = chain;
            self.update_roles();
        }
    }

    /// Drops the confirmations of the epochs in which this organization had no party.
    pub(super) fn update_evidence(&mut self) {
        let member = self.find_member(self.chain.get_roster());
        let has_party = |retired: &Roster| member.is_some_and(|id| retired.get_party(id).is_some());
        self.chain.retain_confirmations(has_party);
        let retired_count = self.chain.iter_retired_epochs().filter(has_party).count();
        self.evidence.is_incomplete = self.chain.count_confirmations() < retired_count;
    }

    /// Returns whether `party` may be in a quorum of a live epoch that has no party to confirm the retirement.
    /// Such a quorum consists of added parties, of followers, and of at most n-(2t+1) that have not signed.
    fn may_complete_quorum(
        &self,
        chain: &Chain,
        (retired, successor): (&Roster, &Roster),
        party: PartyId,
    ) -> bool {
        let is_silent = |&other: &PartyId| {
            let follower = (successor.get_epoch(), retired.expect_party_member(other));
            !self.evidence.followers.contains(&follower)
        };
        let may_need_party = |live: Roster| {
            let staying_parties = list_staying_parties(retired, &live);
            let (old, new) = (retired.get_parameters(), live.get_parameters());
            let signer_count = (staying_parties.iter().filter(is_silent).count())
                .saturating_sub(old.party_count - old.get_quorum_size());
            staying_parties.contains(party)
                && new.party_count - signer_count >= new.get_quorum_size()
        };
        (chain.find_signers(retired)).is_none_or(|signers| !signers.contains(party))
            && chain.iter_live_epochs().any(may_need_party)
    }

    /// Returns the member that has one of this process's keys in any version of `roster`.
    fn find_member(&self, roster: &Roster) -> Option<MemberId> {
        std::iter::successors(Some(roster.clone()), Roster::get_parent).find_map(|version| {
            (self.identities.iter())
                .find_map(|identity| version.find_by_keys(&identity.get_public_keys()))
        })
    }
}
