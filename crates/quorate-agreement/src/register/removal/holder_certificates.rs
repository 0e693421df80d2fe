//! Gives a certificate to the removals that have none, while a party that may lack them is absent.
//!
//! A new roster epoch inherits its removals without certificates, since those are of another roster. The parties
//! that miss the change may later form a quorum with at most t holders. So t+1 holders sign that they hold each
//! removal, which proves as much as their [claims](super::claims) do.

use std::collections::BTreeMap;

use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, LOSS_RETRY_DELAY};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::certificate::{Certificate, SignedSupport};
use super::{RemovalStatement, Removals, Signatures};
use crate::register::Registers;
use crate::register::context::Context;
use crate::register::log::{Entry, Subject};
use crate::register::message::{Body, select_page_delivery};
use crate::register::records::RecordName;

/// These bound the time for which one tick or request occupies the event loop.
const MAX_PAGE_ENTRY_COUNT: usize = 128;
const MAX_SCANNED_ENTRY_COUNT: usize = 1024;

/// One pass over the log.
#[derive(Default)]
pub(in crate::register) struct HolderCertification {
    /// The peers for which the pass certifies.
    absent_peers: PartySet,
    /// The sequence number of the first entry that it has not examined.
    next_sequence: u64,
    page: Option<Page>,
    /// When the next pass starts, if an entry had too few holders.
    repeat_at: Option<Timestamp>,
}

/// The removals whose signatures are being collected.
struct Page {
    /// Identifies the page.
    first_sequence: u64,
    /// By the digest that a holder signs.
    certificates: BTreeMap<Digest, (Subject, Certificate)>,
    asked_peers: PartySet,
    answered_peers: PartySet,
    requested_at: Option<Timestamp>,
}

/// Returns what a holder of the removal `digest` signs. It differs from what a supporter signs.
pub(super) fn compute_holder_digest(digest: Digest) -> Digest {
    Digest::from_value("quorate v5 held removal", &digest)
}

impl Removals {
    fn sign_held_entry(&self, entry: &Entry) -> Option<(Digest, SignedSupport)> {
        let statement = self.describe_entry(entry)?;
        let digest = compute_holder_digest(statement.digest);
        let statement = RemovalStatement {
            digest,
            ..statement
        };
        Some((digest, self.sign_statement(&self.identity, statement)))
    }
}

impl Registers {
    /// Starts or repeats the request for the next page of signatures.
    pub(in crate::register) fn poll_holder_certification(&mut self, context: &mut Context) {
        let peers = context.responsive_peers;
        let threshold = self.removals.get_threshold();
        if !self.is_synced() || peers.len() < threshold {
            return;
        }
        let (pass, absent_peers) = (&mut self.removals.certification, context.peers - peers);
        if !(absent_peers - pass.absent_peers).is_empty()
            || pass.repeat_at.is_some_and(|time| time <= context.now)
        {
            (pass.next_sequence, pass.repeat_at) = (0, None);
        }
        pass.absent_peers = absent_peers;
        let Some(mut page) = (pass.page.take()).or_else(|| self.build_next_page(context)) else {
            return;
        };
        let remaining_peers = peers - page.answered_peers;
        if remaining_peers.is_empty() {
            (self.removals.certification.repeat_at).get_or_insert(context.now + LOSS_RETRY_DELAY);
            return;
        }
        let receivers = match page.requested_at {
            // The parties ask different peers.
            None => {
                let is_later = |peer: &PartyId| *peer > context.party;
                let earlier_peers = peers.iter().filter(|peer| !is_later(peer));
                PartySet::from_iter(
                    (peers.iter().filter(is_later).chain(earlier_peers)).take(threshold),
                )
            }
            Some(time) if context.now - time > ANNOUNCEMENT_LIFETIME => remaining_peers,
            Some(_) if (remaining_peers & page.asked_peers).is_empty() => remaining_peers,
            Some(_) => PartySet::default(),
        };
        if !receivers.is_empty() {
            let subjects =
                Vec::from_iter((page.certificates.values()).map(|(subject, _)| subject.clone()));
            let delivery = select_page_delivery(&subjects);
            let body = Body::HolderQuery(page.first_sequence, subjects);
            self.send_body(context, receivers, body, delivery);
            (page.asked_peers, page.requested_at) = (receivers, Some(context.now));
        }
        self.removals.certification.page = Some(page);
    }

    /// Signs the next removals that have no certificate, and whose certificate would be retained.
    fn build_next_page(&mut self, context: &Context) -> Option<Page> {
        let (removals, log) = (&self.removals, &self.log);
        let pass = &removals.certification;
        let read_sequences =
            (pass.absent_peers.iter()).map(|peer| removals.retention.get_read_sequence(peer));
        let read_sequences = Vec::from_iter(read_sequences);
        let first_sequence = pass.next_sequence.max(*read_sequences.iter().min()?);
        let has_space = log.get_certificate_bytes() < removals.retention.retained_bytes;
        // Any other removal has had a certificate, until n-t parties held it.
        let inherited_count = match removals.roster.get_epoch_version() {
            0 => 0,
            _ => log.segments.get(1).map_or(0, |start| start.sequence),
        };
        let (mut certificates, mut next_sequence) = (BTreeMap::new(), first_sequence);
        for (sequence, subject) in (log.iter_subjects(first_sequence)).take(MAX_SCANNED_ENTRY_COUNT)
        {
            if certificates.len() == MAX_PAGE_ENTRY_COUNT {
                break;
            }
            next_sequence = sequence + 1;
            let lacking_count = (read_sequences.iter())
                .filter(|&&read| read <= sequence)
                .count();
            if (has_space || sequence < inherited_count && lacking_count > removals.get_threshold())
                && let Some(entry) = log.find_uncertified_removal(subject)
                && let Some((digest, signature)) = removals.sign_held_entry(&entry)
            {
                let certificate = Certificate([(context.party, signature)].into());
                certificates.insert(digest, (entry.subject, certificate));
            }
        }
        self.removals.certification.next_sequence = next_sequence;
        (!certificates.is_empty()).then_some(Page {
            first_sequence,
            certificates,
            asked_peers: PartySet::default(),
            answered_peers: PartySet::default(),
            requested_at: None,
        })
    }

    pub(in crate::register) fn answer_holder_query(
        &self,
        context: &mut Context,
        peer: PartyId,
        (first_sequence, subjects): (u64, Vec<Subject>),
    ) {
        let signatures = (subjects.into_iter().take(MAX_PAGE_ENTRY_COUNT)).filter_map(|subject| {
            let value = self.log.get_entry(&subject)?.1.clone();
            self.removals.sign_held_entry(&Entry { subject, value })
        });
        let signatures = Signatures::from_iter(signatures);
        let delivery = select_page_delivery(&Vec::from_iter(&signatures));
        let body = Body::HolderSignatures(first_sequence, signatures);
        self.send_body(context, PartySet::from_iter([peer]), body, delivery);
    }

    /// Stores the certificates that the `signatures` of `peer` complete.
    pub(in crate::register) fn handle_holder_signatures(
        &mut self,
        peer: PartyId,
        (first_sequence, signatures): (u64, Signatures),
    ) {
        let required_count = self.removals.get_threshold() + 1;
        let Some(mut page) = (self.removals.certification.page)
            .take_if(|page| page.first_sequence == first_sequence)
        else {
            return;
        };
        page.answered_peers.insert(peer);
        for (digest, signature) in signatures {
            if let Some((_, certificate)) = page.certificates.get_mut(&digest) {
                certificate.0.insert(peer, signature);
            }
        }
        let is_done = |_: &Digest, (subject, certificate): &mut (Subject, Certificate)| {
            certificate.0.len() >= required_count || self.log.get_entry(subject).is_none()
        };
        for (_, (subject, certificate)) in Vec::from_iter(page.certificates.extract_if(.., is_done))
        {
            if let Some(certificate) = certificate.encode_signatures(required_count) {
                self.log.insert_certificate(&subject, certificate);
                self.writer.mark_dirty(RecordName::Subject(subject));
            }
        }
        self.removals.certification.page = Some(page).filter(|page| !page.certificates.is_empty());
    }
}
