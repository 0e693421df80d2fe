//! What the peers have of one result, and what this party can therefore recover.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use quorate_types::ids::{PartyId, PartySet};

use super::message::Holding;
use super::shares::Sharing;
use crate::inputs::Holders;

#[derive(Default)]
pub(super) struct Survey {
    /// Schedules the queries, and proves a loss.
    pub holders: Holders,
    holdings: BTreeMap<PartyId, Holding>,
}

impl Survey {
    pub(super) fn record_holding(&mut self, peer: PartyId, holding: Holding) {
        match holding.stored.is_some() || holding.derived.is_some() {
            true => self.holders.record_offer(peer),
            false => self.holders.record_refusal(peer, true),
        }
        self.holdings.insert(peer, holding);
    }

    fn iter_files(&self) -> impl Iterator<Item = (PartyId, &(Sharing, PartySet))> {
        (self.holdings.iter()).filter_map(|(&peer, holding)| Some((peer, holding.stored.as_ref()?)))
    }

    /// Returns the peers that have a file of `sharing`.
    pub(super) fn find_file_holders(&self, sharing: &Sharing) -> PartySet {
        (self
            .iter_files()
            .filter_map(|(peer, file)| (file.0 == *sharing).then_some(peer)))
        .collect()
    }

    /// Returns the number of peers that have a file of `sharing`, which no resharing is about to replace.
    pub(super) fn count_stable_files(&self, sharing: &Sharing) -> usize {
        (self.find_file_holders(sharing).iter())
            .filter(|peer| !self.holdings[peer].is_resharing)
            .count()
    }

    /// Returns the number of peers that have locked a file of `sharing`.
    pub(super) fn count_locks(&self, sharing: &Sharing) -> usize {
        (self.find_file_holders(sharing).iter())
            .filter(|peer| self.holdings[peer].is_locked)
            .count()
    }

    pub(super) fn count_answers(&self) -> usize {
        self.holdings.len()
    }

    /// Returns the peers that have only derived `sharing`.
    pub(super) fn find_deriving_peers(&self, sharing: &Sharing) -> PartySet {
        let holdings = self.holdings.iter();
        (holdings
            .filter_map(|(&peer, holding)| (holding.derived.as_ref()? == sharing).then_some(peer)))
        .collect()
    }

    /// Returns whether a peer has anything but `sharing`.
    pub(super) fn has_other_sharing(&self, sharing: &Sharing) -> bool {
        self.iter_sharings().any(|other| other != sharing)
    }

    /// Returns whether a peer has a result of this release's compiler.
    pub(super) fn has_current_sharing(&self) -> bool {
        (self.iter_sharings())
            .any(|sharing| sharing.compiler_version == quorate_circuit::COMPILER_VERSION)
    }

    fn iter_sharings(&self) -> impl Iterator<Item = &Sharing> {
        let derived = self.holdings.values().flat_map(|holding| &holding.derived);
        self.iter_files().map(|(_, file)| &file.0).chain(derived)
    }

    /// Returns the sharing that all parties converge on, among those of which more than `threshold` peers have a
    /// file: the one with the most files, this party's `own` included.
    pub(super) fn find_leading_sharing(
        &self,
        threshold: usize,
        own: Option<&Sharing>,
    ) -> Option<&Sharing> {
        let mut counts: Vec<(&Sharing, usize)> = Vec::new();
        for (_, (sharing, _)) in self.iter_files() {
            match counts.iter_mut().find(|(other, _)| *other == sharing) {
                Some((_, count)) => *count += 1,
                None => counts.push((sharing, 1)),
            }
        }
        let recoverable = counts.into_iter().filter(|&(_, count)| count > threshold);
        let leader = recoverable.max_by_key(|&(sharing, count)| {
            (
                count + usize::from(own == Some(sharing)),
                Reverse(sharing.snapshot),
            )
        });
        leader.map(|(sharing, _)| sharing)
    }

    /// Returns the committee that a holder reports.
    pub(super) fn get_committee(&self) -> PartySet {
        (self.iter_files().next()).map_or_else(PartySet::default, |(_, file)| file.1)
    }
}
