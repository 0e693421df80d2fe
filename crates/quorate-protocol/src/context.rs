//! What every module of a party receives with an event.

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::action::Outbox;
use crate::peers::{PeerView, WallClock};

/// The environment of one event.
pub(crate) struct Context<'a> {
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
    pub outbox: &'a mut Outbox,
}

impl Context<'_> {
    /// Returns this party and the responsive peers.
    pub(crate) fn get_responsive_parties(&self) -> PartySet {
        self.responsive_peers | PartySet::from_iter([self.party])
    }

    /// Returns the time to compare with those of jobs, and to store or report.
    pub(crate) fn get_wall_time(&self) -> Timestamp {
        self.wall_clock.offset.to_wall_time(self.now)
    }

    /// Returns the wall time once other clocks have supported it, and until then the Unix epoch.
    pub(crate) fn get_confirmed_time(&self) -> Timestamp {
        match self.wall_clock.is_unconfirmed {
            true => Timestamp::default(),
            false => self.get_wall_time(),
        }
    }
}
