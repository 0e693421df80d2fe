//! What a new party knows about the parties of the previous epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_api::statement::sign_statement;
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, PULL_INTERVAL};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::message::{HandoverOutbox, PartyReady, Progress, Query, Status};
use crate::directory::PartyPrepared;

pub(crate) struct Predecessor {
    /// The last version of the previous epoch.
    pub roster: Roster,
    pub outbox: HandoverOutbox,
    /// This party's signature on [`PartyPrepared`].
    pub preparation: Signature,
    /// This party's signature on [`PartyReady`].
    pub readiness: Signature,
    successor: Digest,
    /// The old party that is asked first: the one in this process, if any.
    first_source: PartyId,
    /// The last status of each old party, with its time.
    statuses: BTreeMap<PartyId, (Timestamp, Status)>,
    last_progress: Progress,
    next_progress_at: Timestamp,
}

impl Predecessor {
    /// Returns `None` if `roster` is in the first epoch. `party` is this party in `roster`.
    pub(crate) fn new(roster: &Roster, party: PartyId, identity: &Identity) -> Option<Self> {
        let predecessor = roster.iter_epochs().nth(1)?;
        let own_party = predecessor.get_party(roster.expect_party_member(party));
        Some(Self {
            first_source: own_party.unwrap_or(party),
            roster: predecessor,
            outbox: HandoverOutbox::default(),
            preparation: sign_statement(roster, identity, &PartyPrepared(roster.get_epoch())),
            readiness: sign_statement(roster, identity, &PartyReady(roster.get_epoch())),
            successor: roster.get_epoch(),
            statuses: BTreeMap::new(),
            last_progress: Progress::default(),
            next_progress_at: Timestamp::default(),
        })
    }

    pub(crate) fn send_query(
        &mut self,
        receivers: impl IntoIterator<Item = PartyId>,
        query: Query,
    ) {
        (self.outbox).send_query(self.successor, PartySet::from_iter(receivers), query);
    }

    pub(crate) fn is_progress_due(&self, now: Timestamp) -> bool {
        now >= self.next_progress_at
    }

    /// Sends `progress` to all old parties, if it has changed or is due.
    pub(crate) fn announce_progress(&mut self, now: Timestamp, progress: Progress) {
        // The links change once per peer, which does not justify a message to every old party.
        self.last_progress.linked_peers = progress.linked_peers;
        if self.is_progress_due(now) || progress != self.last_progress {
            (self.last_progress, self.next_progress_at) = (progress, now + PULL_INTERVAL);
            self.send_query(self.roster.get_parties().iter(), Query::Progress(progress));
        }
    }

    pub(crate) fn record_status(&mut self, now: Timestamp, party: PartyId, status: Status) {
        self.statuses.insert(party, (now, status));
    }

    pub(crate) fn iter_statuses(&self) -> impl Iterator<Item = (PartyId, &Status)> + Clone {
        (self.statuses.iter()).map(|(&party, (_, status))| (party, status))
    }

    /// Returns a value that `select` finds in the statuses of `min_count` parties.
    pub(crate) fn find_common_value<'a, T: PartialEq>(
        &'a self,
        min_count: usize,
        select: impl Fn(&'a Status) -> Option<T> + Copy,
    ) -> Option<T> {
        let values = self
            .iter_statuses()
            .filter_map(move |(_, status)| select(status));
        (values.clone())
            .find(|value| values.clone().filter(|other| other == value).count() >= min_count)
    }

    /// Returns the (t+1)-th largest size of an old party's blobs, once 2t+1 have sent theirs. No t parties with
    /// empty disks or wrong sizes determine it.
    pub(crate) fn estimate_blob_bytes(&self) -> Option<u64> {
        let parameters = self.roster.get_parameters();
        let mut sizes = Vec::from_iter(self.iter_statuses().map(|(_, status)| status.blob_bytes));
        sizes.sort_unstable();
        (sizes.len() >= parameters.get_quorum_size())
            .then(|| sizes[sizes.len() - 1 - parameters.threshold])
    }

    /// Returns the old parties that have recently sent a status.
    pub(crate) fn list_responsive_parties(&self, now: Timestamp) -> PartySet {
        self.list_heard_parties(now, ANNOUNCEMENT_LIFETIME)
    }

    /// Returns the old parties whose last status is at most `max_age` old.
    pub(crate) fn list_heard_parties(&self, now: Timestamp, max_age: Duration) -> PartySet {
        (self.statuses.iter())
            .filter_map(|(&party, (time, _))| (now - *time <= max_age).then_some(party))
            .collect()
    }

    /// Returns the responsive old party to ask first, or the one after `failed_source`.
    pub(crate) fn choose_source(
        &self,
        now: Timestamp,
        failed_source: Option<PartyId>,
    ) -> Option<PartyId> {
        let first = failed_source.map_or(self.first_source, |party| PartyId(party.0 + 1));
        (self.list_responsive_parties(now).iter()).min_by_key(|&party| (party < first, party))
    }
}
