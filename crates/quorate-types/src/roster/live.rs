//! The newest version of the roster, as all components of one party or client see it.

use std::ops::Deref;
use std::sync::{Arc, Mutex, PoisonError};

use super::Roster;

/// Dereferences to the newest version of one epoch that any clone has been given. Earlier versions
/// stay allocated, so a reference stays valid and reading takes no lock.
#[derive(Clone, derive_more::Debug)]
#[debug("{:?}", **self)]
pub struct LiveRoster(Arc<Versions>);

struct Versions {
    rosters: boxcar::Vec<Arc<Roster>>,
    update_lock: Mutex<()>,
}

impl LiveRoster {
    /// Returns a handle that shares its updates with no other.
    pub fn new(roster: Arc<Roster>) -> Self {
        Self(Arc::new(Versions {
            rosters: boxcar::vec![roster],
            update_lock: Mutex::default(),
        }))
    }

    /// Returns the newest version, which later updates do not affect.
    pub fn get_snapshot(&self) -> &Arc<Roster> {
        &self.0.rosters[self.0.rosters.count() - 1]
    }

    /// Moves on to the last version that `chain` has of this epoch, if that is a later one. Returns whether it is.
    pub fn advance_to(&self, chain: &Roster) -> bool {
        let _guard = (self.0.update_lock.lock()).unwrap_or_else(PoisonError::into_inner);
        let successor = (chain.iter_epochs())
            .find(|roster| roster.get_epoch() == self.get_epoch())
            .filter(|roster| roster.get_version() > self.get_version())
            .filter(|roster| roster.find_version(self.get_fingerprint()).is_some());
        (successor.map(|roster| self.0.rosters.push(roster.into()))).is_some()
    }
}

impl From<Arc<Roster>> for LiveRoster {
    fn from(roster: Arc<Roster>) -> Self {
        Self::new(roster)
    }
}

impl From<Roster> for LiveRoster {
    fn from(roster: Roster) -> Self {
        Self::new(roster.into())
    }
}

impl Deref for LiveRoster {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        self.get_snapshot()
    }
}
