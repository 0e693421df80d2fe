//! Values that name stored data, and that a register decides only after 2t+1 parties have stored it.
//!
//! A party's *receipt* for such a value is part of its vote. The receipt of a lost disk can still
//! complete a quorum at a party that has not heard of the loss. A party with a damaged disk therefore
//! *misses* every value that its sync lists, until the register is decided or n-2t peers have *denied*
//! the value. Each quorum contains one of those, whose vote then invalidates the old receipt.

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId, PartySet};

use super::incarnation::Incarnation;
use super::key::{ProposeError, RegisterKey};
use super::message::{Body, select_page_delivery, split_pages};
use super::vote::{Choice, EndorsementState, Proposal, ProposalKind};
use super::voting::{MAX_UNDECIDED_COUNT, OpenRegister};
use super::{RegisterEvent, Registers};
use crate::register::context::Context;

/// The most values that a party stores for one register.
pub(super) const MAX_RECEIPT_COUNT: usize = 256;

/// Registers, each with the digest of one of its values.
pub(super) type ValueNames = Vec<(RegisterKey, Digest)>;

impl Registers {
    /// Records that this party has verified the data of `value` and holds it durably. The caller keeps
    /// that data while [`Self::iter_stored_values`] yields the value.
    ///
    /// With `is_urgent`, [`Self::delay_votes_until`] does not apply to the receipt.
    pub fn add_receipt(
        &mut self,
        key: RegisterKey,
        value: Bytes,
        is_urgent: bool,
    ) -> Result<(), ProposeError> {
        let digest = Digest::from_bytes(&value);
        let Some(register) = self.store_value(&key, digest, value)? else {
            return Ok(());
        };
        register.has_urgent_receipt |= is_urgent;
        let vote = &mut register.instance.vote;
        if !vote.receipts.contains(&digest) {
            let is_reserved = register.reserved_receipt == Some(digest) && vote.is_only_reserved();
            vote.receipts.push(digest);
            if !is_reserved {
                self.writer.mark_vote_dirty(key.clone());
            }
            self.changed_keys.insert(key);
        }
        Ok(())
    }

    /// Writes the endorsement of `value` while the caller writes its data, so that [`Self::add_receipt`]
    /// waits for no further write. Until then the party misses the value, and the endorsement does not count.
    pub fn reserve_receipt(&mut self, key: RegisterKey, value: Bytes) {
        let digest = Digest::from_bytes(&value);
        let has_no_choice =
            |register: &OpenRegister| register.instance.vote.choice == Choice::Empty;
        if self.is_synced()
            && self.open_registers.get(&key).is_none_or(has_no_choice)
            && let Ok(Some(register)) = self.store_value(&key, digest, value.clone())
        {
            let proposal = Proposal::new(value, ProposalKind::Stored);
            register.instance.vote.choice = Choice::Endorsed(proposal, EndorsementState::Reserved);
            register.reserved_receipt = Some(digest);
            self.writer.mark_vote_dirty(key.clone());
            self.changed_keys.insert(key);
        }
    }

    /// Returns whether this party has a receipt for `value` in the undecided register `key`.
    pub fn has_own_receipt(&self, key: &RegisterKey, value: &[u8]) -> bool {
        (self.open_registers.get(key)).is_some_and(|register| {
            (register.instance.vote.receipts).contains(&Digest::from_bytes(value))
        })
    }

    /// Returns whether any party is known to have a receipt for `value` in the undecided register `key`.
    pub fn has_any_receipt(&self, key: &RegisterKey, value: &[u8]) -> bool {
        (self.open_registers.get(key))
            .is_some_and(|register| register.instance.count_receipts(Digest::from_bytes(value)) > 0)
    }

    /// Iterates over the values of the undecided register `key` that this party has a receipt for, or misses.
    pub fn iter_stored_values(&self, key: &RegisterKey) -> impl Iterator<Item = &Bytes> + use<'_> {
        (self.open_registers.get(key).into_iter())
            .flat_map(|register| register.instance.stored_values.values())
    }

    /// Iterates over the values that this party misses. Its disk counts as lost until it holds their data.
    pub fn iter_missed_values(&self) -> impl Iterator<Item = (&RegisterKey, &Bytes)> {
        self.open_registers.iter().flat_map(|(key, register)| {
            (register.instance.iter_missed_values()).map(move |(_, value)| (key, value))
        })
    }

    /// Adds `value` to the stored values of `key`, and returns the register unless it is decided.
    fn store_value(
        &mut self,
        key: &RegisterKey,
        digest: Digest,
        value: Bytes,
    ) -> Result<Option<&mut OpenRegister>, ProposeError> {
        let Some(register) = self.open_own_register(key, &value, MAX_UNDECIDED_COUNT)? else {
            return Ok(None);
        };
        let values = &mut register.instance.stored_values;
        if !values.contains_key(&digest) {
            if values.len() >= MAX_RECEIPT_COUNT {
                return Err(ProposeError::TooManyReceipts(MAX_RECEIPT_COUNT));
            }
            values.insert(digest, value);
            let event = RegisterEvent::StoredValuesChanged { key: key.clone() };
            self.events.push_back(event);
            self.resolve_votes(key);
        }
        Ok(self.open_registers.get_mut(key))
    }

    /// Asks the responsive peers to deny the missed values `names`.
    pub(super) fn send_receipt_queries(&self, context: &mut Context, names: ValueNames) {
        for page in split_pages(names) {
            let (receivers, delivery) = (context.responsive_peers, select_page_delivery(&page));
            self.send_body(context, receivers, Body::ReceiptQuery(page), delivery);
        }
    }

    /// Denies those of `names` that this party neither has a receipt for nor misses. The peer's repeated
    /// vote gets the outcome of a decided register.
    pub(super) fn answer_receipt_query(
        &self,
        context: &mut Context,
        (peer, requester): (PartyId, Incarnation),
        mut names: ValueNames,
    ) {
        names.retain(|(key, digest)| match self.open_registers.get(key) {
            Some(register) => !register.instance.stored_values.contains_key(digest),
            None => self.log.find_outcome(key).is_none(),
        });
        if !names.is_empty() && self.is_synced() && self.writer.is_recorded(peer, requester) {
            let (receivers, delivery) = (PartySet::from_iter([peer]), select_page_delivery(&names));
            let body = Body::Denials { requester, names };
            self.send_body(context, receivers, body, delivery);
        }
    }

    pub(super) fn handle_denials(&mut self, peer: PartyId, names: ValueNames) {
        for (key, digest) in names {
            let Some(register) = (self.open_registers.get_mut(&key)).filter(|register| {
                (register.instance.iter_missed_values()).any(|(missed, _)| missed == digest)
            }) else {
                continue;
            };
            let deniers = register.deniers.entry(digest).or_default();
            deniers.insert(peer);
            if deniers.len() >= self.quorums.source_count {
                register.deniers.remove(&digest);
                register
                    .reserved_receipt
                    .take_if(|reserved| *reserved == digest);
                register.instance.stored_values.remove(&digest);
                self.writer.mark_vote_dirty(key.clone());
                (self.events).push_back(RegisterEvent::StoredValuesChanged { key });
            }
        }
    }
}
