//! What every component of a party receives with an event.

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::peers::{PeerView, WallClock};

/// More suspects than this indicate overload. It is less than t only from 52 parties on.
const MAX_SUSPECT_COUNT: usize = 16;

/// The environment of one event.
///
/// A reference to the party's context coerces to that of a component, whose `Sink` is a
/// [`dyn ActionSink`](crate::action::ActionSink) of the component's own types.
pub struct Context<'a, Sink: ?Sized> {
    /// The monotonic time, for timers.
    pub now: Timestamp,
    /// The source of [`Self::get_wall_time`].
    pub wall_clock: WallClock,
    /// This party.
    pub party: PartyId,
    /// All other parties of the roster.
    pub peers: PartySet,
    /// The peers that are heard from and have a route, directly or through other parties.
    /// It guides retries and never affects safety.
    pub responsive_peers: PartySet,
    /// The state of the links.
    pub peer_view: PeerView<'a>,
    /// Collects the actions.
    pub outbox: Sink,
}

impl<Sink> Context<'_, Sink> {
    /// Returns the context of `party` at `now`, among `party_count` responsive parties with equal clocks.
    pub fn with_responsive_peers(
        now: Timestamp,
        party: PartyId,
        party_count: usize,
        outbox: Sink,
    ) -> Self {
        let peers = PartySet::with_all(party_count).without_party(party);
        Self {
            now,
            wall_clock: WallClock::default(),
            party,
            peers,
            responsive_peers: peers,
            peer_view: PeerView::default(),
            outbox,
        }
    }
}

impl<Sink: ?Sized> Context<'_, Sink> {
    /// Returns the sink of the actions.
    pub fn get_outbox(&mut self) -> &mut Sink {
        &mut self.outbox
    }

    /// Returns this party and the responsive peers.
    pub fn get_responsive_parties(&self) -> PartySet {
        self.responsive_peers | PartySet::from_iter([self.party])
    }

    /// Returns the healthy parties, or all responsive ones if the suspects outnumber them or exceed
    /// `MAX_SUSPECT_COUNT`. That indicates overload, which repeating work without the suspects would only
    /// increase. The `waiting_parties` are late because they lack a dealing, so they are no evidence of overload.
    pub fn find_timely_parties(&self, waiting_parties: PartySet) -> PartySet {
        let (responsive, healthy) = (
            self.get_responsive_parties(),
            self.peer_view.healthy_parties,
        );
        let suspects = responsive - healthy - waiting_parties;
        match suspects.len() > healthy.len().min(MAX_SUSPECT_COUNT) {
            true => responsive,
            false => healthy,
        }
    }

    /// Returns the time to compare with those of jobs, and to store or report.
    pub fn get_wall_time(&self) -> Timestamp {
        self.wall_clock.offset.to_wall_time(self.now)
    }

    /// Returns the time that deadlines are compared with. Until other clocks have supported the wall time,
    /// it is the Unix epoch.
    pub fn get_confirmed_time(&self) -> Timestamp {
        match self.wall_clock.is_unconfirmed {
            true => Timestamp::default(),
            false => {
                Timestamp::default()
                    + (self.get_wall_time()
                        - (Timestamp::default() + self.wall_clock.deadline_delay))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_suspects_indicate_overload_even_as_a_minority() {
        let cases = [
            (7, 4, 4),
            (7, 3, 7),
            (49, 33, 33),
            (100, 84, 84),
            (100, 83, 100),
        ];
        for (party_count, healthy_count, expected_count) in cases {
            let mut context =
                Context::with_responsive_peers(Timestamp(0), PartyId(0), party_count, ());
            context.peer_view.healthy_parties = PartySet::with_all(healthy_count);
            let timely_parties = context.find_timely_parties(PartySet::default());
            assert_eq!(
                timely_parties.len(),
                expected_count,
                "{healthy_count} of {party_count}"
            );
        }
    }
}
