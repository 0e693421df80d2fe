//! What every module of a party receives with an event.

use crate::action::Outbox;
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

/// The environment of one event.
pub struct Context<'a> {
    /// The current time.
    pub now: Timestamp,
    /// This party.
    pub party: PartyId,
    /// All other parties of the roster.
    pub peers: PartySet,
    /// The peers that are heard from and have a route, directly or through other parties.
    /// It guides retries and never affects safety.
    pub responsive_peers: PartySet,
    /// Collects the actions.
    pub outbox: &'a mut Outbox,
}
