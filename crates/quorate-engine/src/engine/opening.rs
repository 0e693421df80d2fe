//! The opening of one layer, in the direct form, the coded form, or any mix of the two.
//!
//! Direct: every party sends its degree-2t shares to all, and any 2t+1 of them interpolate to the
//! value. Coded: every party Reed-Solomon encodes its shares and sends symbol j to party j, which
//! interpolates symbol j of the value and broadcasts it; any 2t+1 symbols decode. Both maps are
//! linear, so a receiver of direct shares can derive the sender's shares of its own symbol. One
//! coded piece therefore switches a party to broadcasting its symbol, and every mix completes.
//!
//! A sender may also give the shares of an absent party's symbol to a substitute. If 2t+1 senders
//! choose the same one, it opens that symbol too, and the second hop need not wait for every party.
//!
//! With k lanes, the quorum is larger, and the value and its symbols have k times the size of their shares.
//!
//! An opening needs no state of the job, so a party that is catching up takes part in it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{ReedSolomon, SharingParameters, reconstruct_lanes};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::error::AttemptError;
use super::message::{LayerHeader, PieceKind};

type Pieces = BTreeMap<PartyId, Bytes>;

/// A party that opens another party's symbol besides its own.
#[derive(Clone, Copy)]
pub(crate) struct Substitute {
    /// The absent party.
    pub symbol: PartyId,
    /// The party that gets the shares.
    pub opener: PartyId,
}

/// The form in which this party sends a layer.
pub(crate) enum Coding {
    /// One hop.
    Direct,
    /// Two hops.
    Coded(Vec<Substitute>),
}

/// This party's shares of a layer, as pieces with the parties that they are for.
pub(crate) struct OwnShares(Vec<(PartySet, PieceKind, Bytes)>);

impl OwnShares {
    /// Splits `shares` into the pieces of the first hop.
    pub(crate) fn new(
        header: &LayerHeader,
        parameters: SharingParameters,
        shares: Bytes,
        coding: &Coding,
    ) -> Self {
        let parties = PartySet::with_all(parameters.party_count);
        let Coding::Coded(substitutes) = coding else {
            return Self(vec![(parties, PieceKind::Shares, shares)]);
        };
        let symbols = ReedSolomon::new(header.field, parameters).encode_symbols(&shares);
        let pieces = parties.iter().zip(symbols).map(|(party, symbol)| {
            let openers = (substitutes.iter())
                .filter(|substitute| substitute.symbol == party)
                .map(|substitute| substitute.opener);
            (
                openers.chain([party]).collect(),
                PieceKind::SymbolShares(party),
                convert_symbol(&shares, symbol),
            )
        });
        Self(pieces.collect())
    }

    /// Returns the pieces for any of `parties`, each with its receivers among them.
    pub(crate) fn select_pieces(
        &self,
        parties: PartySet,
    ) -> impl Iterator<Item = (PartySet, PieceKind, Bytes)> {
        (self.0.iter())
            .filter(move |(receivers, ..)| !(*receivers & parties).is_empty())
            .map(move |(receivers, kind, payload)| (*receivers & parties, *kind, payload.clone()))
    }
}

/// An interpolation or decoding that runs off the event loop. If it fails, its output is empty, which
/// [`Opening::add_piece`] rejects.
pub(crate) type OpeningWork = Box<dyn FnOnce() -> Bytes + Send>;

/// The pieces of one layer that have arrived, and what has been computed from them.
pub(crate) struct Opening {
    /// The header that all pieces carry.
    pub header: LayerHeader,
    /// This party's shares, from the time they are sent until the value is known.
    pub own_shares: Option<OwnShares>,
    parameters: SharingParameters,
    code: Arc<ReedSolomon>,
    shares: Pieces,
    /// The shares of each symbol that this party has yet to open.
    symbol_shares: BTreeMap<PartyId, Pieces>,
    symbols: Pieces,
    /// The symbols that this party has opened or is opening.
    own_symbols: PartySet,
    /// The parties whose pieces have arrived, for the first hop and for the second.
    senders: [PartySet; 2],
    value: Option<Bytes>,
    is_coded: bool,
    /// Whether the parties that use the coded form may still depend on this party's symbol.
    is_own_symbol_required: bool,
    is_value_started: bool,
    /// When the pieces of t+1 parties had arrived, for the first hop and for the second.
    majority_times: [Option<Timestamp>; 2],
}

impl Opening {
    /// Creates an opening without pieces.
    pub(crate) fn new(header: LayerHeader, parameters: SharingParameters) -> Self {
        Self {
            header,
            own_shares: None,
            parameters,
            code: Arc::new(ReedSolomon::new(header.field, parameters)),
            shares: Pieces::new(),
            symbol_shares: BTreeMap::new(),
            symbols: Pieces::new(),
            own_symbols: PartySet::default(),
            senders: Default::default(),
            value: None,
            is_coded: false,
            is_own_symbol_required: true,
            is_value_started: false,
            majority_times: [None; 2],
        }
    }

    /// Returns the opened value, once it is known.
    pub(crate) fn get_value(&self) -> Option<&Bytes> {
        self.value.as_ref()
    }

    /// Returns the symbols that this party has opened, while the value is unknown.
    pub(crate) fn iter_own_symbols(&self) -> impl Iterator<Item = (PartyId, &Bytes)> {
        (self.own_symbols.iter()).filter_map(|symbol| Some((symbol, self.symbols.get(&symbol)?)))
    }

    /// Returns the size of the retained pieces.
    pub(crate) fn get_size_bytes(&self) -> usize {
        (self.symbol_shares.values())
            .chain([&self.shares, &self.symbols])
            .flat_map(Pieces::values)
            .chain(&self.value)
            .map(Bytes::len)
            .sum()
    }

    /// Returns when the pieces of t+1 parties had arrived for the first hop.
    pub(crate) fn get_first_majority_time(&self) -> Option<Timestamp> {
        self.majority_times[0]
    }

    /// Returns the parties whose pieces have arrived for the hop that is incomplete, and the time
    /// at which t+1 of them had.
    pub(crate) fn get_pending_hop(&self) -> (PartySet, Option<Timestamp>) {
        let hop = usize::from(self.senders[0].len() >= self.parameters.get_quorum_size());
        (self.senders[hop], self.majority_times[hop])
    }

    /// Returns the parties from which `party`, which is this party, needs no further piece now. A
    /// piece of another party's symbol does not count.
    pub(crate) fn get_complete_senders(&self, party: PartyId) -> PartySet {
        if self.own_symbols.contains(party) {
            return self.symbols.keys().copied().collect();
        }
        let pieces = self.symbol_shares.get(&party).into_iter();
        pieces
            .chain([&self.shares])
            .flat_map(Pieces::keys)
            .copied()
            .collect()
    }

    /// Returns the parties whose shares have arrived.
    pub(crate) fn get_share_senders(&self) -> PartySet {
        self.senders[0]
    }

    /// Adds a piece of `sender`, which may be this party.
    pub(crate) fn add_piece(
        &mut self,
        now: Timestamp,
        sender: PartyId,
        header: &LayerHeader,
        kind: PieceKind,
        payload: Bytes,
    ) -> Result<(), AttemptError> {
        let symbol = kind.get_symbol();
        let lane_count = self.parameters.lane_count;
        let share_bytes = header.size_bytes / lane_count;
        let expected_size_bytes = match kind {
            PieceKind::Shares => share_bytes,
            PieceKind::SymbolShares(_) => self.code.get_symbol_size_bytes(share_bytes),
            PieceKind::Symbol(_) => lane_count * self.code.get_symbol_size_bytes(share_bytes),
            PieceKind::Value => header.size_bytes,
        };
        if *header != self.header
            || payload.len() != expected_size_bytes
            || symbol.is_some_and(|symbol| symbol.to_index() >= self.parameters.party_count)
        {
            return Err(AttemptError::TranscriptMismatch {
                layer: header.layer,
            });
        }
        self.is_coded |= symbol.is_some();
        if self.value.is_some() {
            return Ok(());
        }
        match kind {
            PieceKind::Shares => drop(self.shares.insert(sender, payload)),
            PieceKind::SymbolShares(symbol) if self.own_symbols.contains(symbol) => {}
            PieceKind::SymbolShares(symbol) => {
                (self.symbol_shares.entry(symbol).or_default()).insert(sender, payload);
            }
            PieceKind::Symbol(symbol) => drop(self.symbols.insert(symbol, payload)),
            PieceKind::Value => {
                self.is_own_symbol_required &=
                    self.shares.len() >= self.parameters.get_quorum_size();
                self.value = Some(payload);
                self.own_shares = None;
                (self.shares, self.symbol_shares, self.symbols) = Default::default();
                return Ok(());
            }
        }
        let hop = usize::from(matches!(kind, PieceKind::Symbol(_)));
        self.senders[hop].insert(sender);
        if self.senders[hop].len() > self.parameters.threshold {
            self.majority_times[hop].get_or_insert(now);
        }
        Ok(())
    }

    /// Drops the shares of `senders`, as if they had been lost.
    pub(crate) fn discard_shares(&mut self, senders: PartySet) {
        for pieces in self.symbol_shares.values_mut().chain([&mut self.shares]) {
            pieces.retain(|&sender, _| !senders.contains(sender));
        }
    }

    /// Returns 2 if any party has used the coded form, and otherwise 1.
    pub(crate) fn get_hop_count(&self) -> u64 {
        1 + u64::from(self.is_coded)
    }

    /// Returns the next computation that has become possible, and the kind of piece that it yields.
    pub(crate) fn poll_work(&mut self, party: PartyId) -> Option<(PieceKind, OpeningWork)> {
        if let Some(work) = self.poll_value_work() {
            self.is_value_started = true;
            return Some((PieceKind::Value, work));
        }
        if !self.is_coded || !self.is_own_symbol_required {
            return None;
        }
        let symbols: PartySet = self.symbol_shares.keys().copied().chain([party]).collect();
        (symbols - self.own_symbols).iter().find_map(|symbol| {
            let work = self.poll_symbol_work(symbol)?;
            self.own_symbols.insert(symbol);
            Some((PieceKind::Symbol(symbol), work))
        })
    }

    /// Returns the code of the value, whose symbols are shared by those of `self.code`.
    fn get_value_code(&self) -> ReedSolomon {
        ReedSolomon::clone(&self.code).with_interleaved_lanes(self.parameters.lane_count)
    }

    fn poll_value_work(&self) -> Option<OpeningWork> {
        let (header, parameters) = (self.header, self.parameters);
        if self.is_value_started {
            return None;
        }
        if let Some(shares) = select_quorum(&self.shares, parameters) {
            return Some(Box::new(move || {
                interpolate_shares(&header, parameters, &shares)
            }));
        }
        let symbols = select_quorum(&self.symbols, parameters)?;
        let code = self.get_value_code();
        Some(Box::new(move || {
            code.decode_symbols(&borrow_pieces(&symbols), header.size_bytes)
                .unwrap_or_default()
                .into()
        }))
    }

    fn poll_symbol_work(&mut self, symbol: PartyId) -> Option<OpeningWork> {
        let (header, parameters) = (self.header, self.parameters);
        let encode_symbol = move |code: &ReedSolomon, data: &Bytes| {
            convert_symbol(data, code.encode_symbol(data, symbol.to_index()))
        };
        if let Some(value) = self.value.clone() {
            let code = self.get_value_code();
            return Some(Box::new(move || encode_symbol(&code, &value)));
        }
        let pieces = self
            .symbol_shares
            .get(&symbol)
            .into_iter()
            .chain([&self.shares]);
        let senders: PartySet = pieces.flat_map(Pieces::keys).copied().collect();
        if senders.len() < parameters.get_quorum_size() {
            return None;
        }
        let mut symbol_shares = self.symbol_shares.remove(&symbol).unwrap_or_default();
        let (shares, code) = (self.shares.clone(), self.code.clone());
        Some(Box::new(move || {
            for (sender, shares) in &shares {
                if symbol_shares.len() < parameters.get_quorum_size() {
                    symbol_shares.insert(*sender, encode_symbol(&code, shares));
                }
            }
            interpolate_shares(&header, parameters, &symbol_shares)
        }))
    }
}

fn select_quorum(pieces: &Pieces, parameters: SharingParameters) -> Option<Pieces> {
    (pieces.len() >= parameters.get_quorum_size()).then(|| pieces.clone())
}

fn borrow_pieces(pieces: &Pieces) -> Vec<(usize, &[u8])> {
    pieces
        .iter()
        .map(|(party, piece)| (party.to_index(), &piece[..]))
        .collect()
}

fn interpolate_shares(
    header: &LayerHeader,
    parameters: SharingParameters,
    shares: &Pieces,
) -> Bytes {
    reconstruct_lanes(
        header.field,
        2 * parameters.get_degree(),
        parameters.lane_count,
        &Vec::from_iter(
            shares
                .iter()
                .map(|(party, share)| (party.to_share_index(), &share[..])),
        ),
    )
    .unwrap_or_default()
    .into()
}

/// Converts a symbol of `data` without copying it.
fn convert_symbol(data: &Bytes, symbol: Cow<[u8]>) -> Bytes {
    match symbol {
        Cow::Borrowed(stripe) => data.slice_ref(stripe),
        Cow::Owned(symbol) => symbol.into(),
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::{Field, share_vector};
    use quorate_types::ids::Digest;
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    fn get_parameters() -> SharingParameters {
        SharingParameters::new(11, 3).unwrap()
    }

    fn build_header(field: Field, size_bytes: usize) -> LayerHeader {
        LayerHeader {
            layer: 5,
            transcript: Digest([1; 32]),
            field,
            size_bytes,
        }
    }

    /// Seven parties open a value, in random delivery order. Bit `i` of `forms` makes the `i`th of
    /// them use the coded form. With `has_substitutes`, four of them also open the symbols of the
    /// absent parties, and the symbols of the other three are lost.
    fn open_among_quorum(field: Field, forms: u64, has_substitutes: bool) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(forms);
        let secret: Vec<u8> = (0..25u64).flat_map(u64::to_le_bytes).collect();
        let header = build_header(field, secret.len());
        let shares = share_vector(field, &secret, 6, 11, &mut random);
        let mut parties: Vec<_> = PartySet::with_all(11).iter().collect();
        parties.shuffle(&mut random);
        let absent_parties = parties.split_off(7);
        let substitutes: Vec<_> = (absent_parties.into_iter().zip(&parties))
            .filter(|_| has_substitutes)
            .map(|(symbol, &opener)| Substitute { symbol, opener })
            .collect();
        let mut openings: BTreeMap<_, _> = parties
            .iter()
            .map(|&party| (party, Opening::new(header, get_parameters())))
            .collect();
        let mut queue = Vec::new();
        for (index, &sender) in parties.iter().enumerate() {
            let own_shares = OwnShares::new(
                &header,
                get_parameters(),
                shares[sender.to_index()].clone().into(),
                &match forms >> index & 1 {
                    0 => Coding::Direct,
                    _ => Coding::Coded(substitutes.clone()),
                },
            );
            for (receivers, kind, payload) in
                own_shares.select_pieces(parties.iter().copied().collect())
            {
                queue.extend(
                    receivers
                        .iter()
                        .map(|receiver| (sender, receiver, (kind, payload.clone()))),
                );
            }
        }
        while let Some((sender, receiver, (kind, payload))) = {
            queue.shuffle(&mut random);
            queue.pop()
        } {
            let opening = openings.get_mut(&receiver).unwrap();
            opening
                .add_piece(Timestamp(0), sender, &header, kind, payload)
                .unwrap();
            while let Some((kind, work)) = opening.poll_work(receiver) {
                let payload = work();
                let is_lost = has_substitutes && parties[4..].contains(&receiver);
                let is_broadcast = kind != PieceKind::Value && !is_lost;
                let targets = parties
                    .iter()
                    .filter(|&&target| is_broadcast || target == receiver);
                queue.extend(targets.map(|&target| (receiver, target, (kind, payload.clone()))));
            }
        }
        for opening in openings.values() {
            assert_eq!(opening.get_value().unwrap(), &secret, "forms {forms:07b}");
        }
    }

    #[test]
    fn share_of_a_substituted_symbol_does_not_hide_a_lost_share_of_the_own_symbol() {
        let (header, party) = (build_header(Field::Binary, 70), PartyId(0));
        let mut opening = Opening::new(header, get_parameters());
        let payload = Bytes::from(vec![0; opening.code.get_symbol_size_bytes(70)]);
        for (symbol, sender_count) in [(PartyId(10), 7), (party, 6)] {
            for sender in PartySet::with_all(sender_count).iter() {
                let kind = PieceKind::SymbolShares(symbol);
                (opening.add_piece(Timestamp(0), sender, &header, kind, payload.clone())).unwrap();
            }
        }
        assert_eq!(opening.get_complete_senders(party), PartySet::with_all(6));
    }

    #[test]
    fn every_mix_of_forms_opens_among_exactly_a_quorum() {
        for forms in 0..128 {
            open_among_quorum(Field::Binary, forms, false);
            open_among_quorum(Field::Prime, forms, false);
        }
    }

    #[test]
    fn symbols_of_the_substitutes_suffice() {
        for forms in 1..128 {
            open_among_quorum(Field::Binary, forms, true);
            open_among_quorum(Field::Prime, forms, true);
        }
    }

    #[test]
    fn piece_with_another_transcript_is_not_combined() {
        let header = build_header(Field::Binary, 1);
        let other = LayerHeader {
            transcript: Digest([2; 32]),
            ..header
        };
        let outcome = Opening::new(header, get_parameters()).add_piece(
            Timestamp(0),
            PartyId(0),
            &other,
            PieceKind::Shares,
            vec![0].into(),
        );
        assert_eq!(outcome, Err(AttemptError::TranscriptMismatch { layer: 5 }));
    }
}
