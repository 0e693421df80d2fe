//! Keeps the direct shares of each layer until the spare ones have arrived, also after its attempt
//! has stopped.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_math::locate_wrong_shares;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::engine::message::LayerHeader;
use crate::peers::timeouts::AUDIT_SHARE_TIMEOUT;

/// No further layer is audited while this many wait, or while those that wait have this size.
const MAX_LAYER_COUNT: usize = 256;
const MAX_SIZE_BYTES: usize = 32 << 20;

/// The shares of one layer with one transcript.
pub(crate) struct LayerShares {
    header: LayerHeader,
    degree: usize,
    shares: BTreeMap<PartyId, Bytes>,
    updated_at: Timestamp,
}

impl LayerShares {
    /// Returns the parties whose shares contradict those of the others.
    pub(crate) fn locate_faults(&self) -> PartySet {
        let shares = (self.shares.iter()).map(|(party, share)| (party.to_index(), &share[..]));
        let parties = locate_wrong_shares(self.header.field, self.degree, &Vec::from_iter(shares));
        (parties
            .into_iter()
            .flatten()
            .map(|index| PartyId(index as u8)))
        .collect()
    }
}

/// The layers that wait for shares.
pub(crate) struct ShareAudit {
    party_count: usize,
    threshold: usize,
    layers: Vec<LayerShares>,
}

impl ShareAudit {
    /// Creates an audit without layers.
    pub(crate) fn new(party_count: usize, threshold: usize) -> Self {
        Self {
            party_count,
            threshold,
            layers: Vec::new(),
        }
    }

    /// Adds the `shares` of `sender`, which may be this party.
    pub(crate) fn add_shares(
        &mut self,
        now: Timestamp,
        sender: PartyId,
        header: LayerHeader,
        shares: &Bytes,
    ) {
        if shares.len() != header.size_bytes {
            return;
        }
        if let Some(layer) = self.layers.iter_mut().rfind(|layer| layer.header == header) {
            layer.shares.entry(sender).or_insert_with(|| shares.clone());
            layer.updated_at = now;
            return;
        }
        let value_bytes: usize = self
            .layers
            .iter()
            .map(|layer| layer.header.size_bytes)
            .sum();
        if self.layers.len() < MAX_LAYER_COUNT && value_bytes * self.party_count < MAX_SIZE_BYTES {
            self.layers.push(LayerShares {
                header,
                degree: 2 * self.threshold,
                shares: BTreeMap::from([(sender, shares.clone())]),
                updated_at: now,
            });
        }
    }

    /// Removes the layers that have `sender_count` shares or have timed out, and returns those with
    /// the 2t+3 shares that locating a fault takes.
    pub(crate) fn take_layers(&mut self, now: Timestamp, sender_count: usize) -> Vec<LayerShares> {
        let is_complete = |layer: &mut LayerShares| {
            layer.shares.len() >= sender_count || now - layer.updated_at > AUDIT_SHARE_TIMEOUT
        };
        (self.layers.extract_if(.., is_complete))
            .filter(|layer| layer.shares.len() >= layer.degree + 3)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::Field;
    use quorate_types::ids::Digest;

    use super::*;

    #[test]
    fn party_with_another_transcript_is_not_compared() {
        let mut audit = ShareAudit::new(11, 3);
        for party in PartySet::with_all(11).iter() {
            let header = LayerHeader {
                layer: 1,
                transcript: Digest([u8::from(party.0 == 0); 32]),
                field: Field::Binary,
                size_bytes: 1,
            };
            audit.add_shares(
                Timestamp(0),
                party,
                header,
                &vec![u8::from(party.0 < 2)].into(),
            );
        }
        assert!(audit.take_layers(Timestamp(0), 11).is_empty());
        let layers = audit.take_layers(Timestamp(0) + 2 * AUDIT_SHARE_TIMEOUT, 11);
        let faults = Vec::from_iter(layers.iter().map(LayerShares::locate_faults));
        assert_eq!(faults, [PartySet::from_iter([PartyId(1)])]);
        assert!(audit.layers.is_empty());
    }
}
