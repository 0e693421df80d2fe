//! The first fragments of the sums that this party has not asked for yet. A dropped one is requested again.

use std::collections::BTreeMap;

use quorate_api::coded_input::Fragment;
use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

use super::message::Step;

const MAX_SIZE_BYTES: usize = 32 << 20;
/// What a fragment takes besides its encoding.
const ENTRY_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct EarlyFragments {
    pub size_bytes: usize,
    /// By exchange and sender, each with the time of its arrival.
    fragments: BTreeMap<(Digest, PartyId, Step), (Timestamp, Fragment)>,
}

fn get_size_bytes(fragment: &Fragment) -> usize {
    fragment.get_size_bytes() + ENTRY_BYTES
}

impl EarlyFragments {
    pub(super) fn insert_fragment(
        &mut self,
        now: Timestamp,
        key: (Digest, PartyId, Step),
        fragment: &Fragment,
    ) {
        let size_bytes = self.size_bytes + get_size_bytes(fragment);
        if size_bytes <= MAX_SIZE_BYTES && !self.fragments.contains_key(&key) {
            self.size_bytes = size_bytes;
            self.fragments.insert(key, (now, fragment.clone()));
        }
    }

    /// Removes the fragments of the exchange `id` whose step `is_awaited`.
    pub(super) fn take_fragments(
        &mut self,
        id: Digest,
        is_awaited: impl Fn(Step) -> bool,
    ) -> Vec<(PartyId, Step, Fragment)> {
        let keys = (id, PartyId(0), Step::Symbol)..=(id, PartyId(u8::MAX), Step::Piece);
        let entries = self
            .fragments
            .extract_if(keys, |&(.., step), _| is_awaited(step));
        Vec::from_iter(entries.map(|((_, sender, step), (_, fragment))| {
            self.size_bytes -= get_size_bytes(&fragment);
            (sender, step, fragment)
        }))
    }

    pub(super) fn expire_fragments(&mut self, now: Timestamp) {
        let expired =
            (self.fragments).extract_if(.., |_, (time, _)| now - *time > ANNOUNCEMENT_LIFETIME);
        self.size_bytes -= expired
            .map(|(_, (_, fragment))| get_size_bytes(&fragment))
            .sum::<usize>();
    }
}
