//! What every component of a party receives with an event.

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::peers::{PeerView, WallClock};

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

    /// Returns the healthy parties, or all responsive ones if the suspects outnumber them. That indicates
    /// overload, which repeating work without the suspects would only increase. The `waiting_parties` are
    /// late because they lack a dealing, so they are no evidence of overload.
    pub fn find_timely_parties(&self, waiting_parties: PartySet) -> PartySet {
        let (responsive, healthy) = (
            self.get_responsive_parties(),
            self.peer_view.healthy_parties,
        );
        match healthy.len() < (responsive - healthy - waiting_parties).len() {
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
