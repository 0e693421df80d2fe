//! Whether this party may have missed decisions, and so cannot know what it must keep.

use quorate_types::time::Timestamp;

use crate::context::Context;
use crate::directory::Directory;
use crate::peers::timeouts::REGISTER_LAG_TIMEOUT;

#[derive(Default)]
pub(super) struct RegisterLag {
    /// When the current contact with a quorum began, and its last tick.
    contact: Option<(Timestamp, Timestamp)>,
}

impl RegisterLag {
    /// Reads the logs of all peers when the party regains a quorum, or resumes after a freeze.
    pub(super) fn handle_tick(&mut self, context: &mut Context, directory: &mut Directory) {
        let started_at = self.get_contact_start(context, directory);
        let has_quorum = directory.has_quorum(context);
        self.contact = has_quorum.then_some((started_at.unwrap_or(context.now), context.now));
        if has_quorum && started_at.is_none() {
            for peer in context.responsive_peers.iter() {
                (directory.get_registers_mut()).handle_peer_returned(context, peer);
            }
        }
    }

    /// Returns whether the party has read the logs of a quorum since it was last out of contact.
    pub(super) fn has_caught_up(&self, context: &Context, directory: &Directory) -> bool {
        let caught_up_at = directory.get_registers().get_caught_up_time();
        directory.is_synced()
            && (self.get_contact_start(context, directory))
                .is_some_and(|time| caught_up_at >= Some(time))
    }

    fn get_contact_start(&self, context: &Context, directory: &Directory) -> Option<Timestamp> {
        let (started_at, ticked_at) = self.contact?;
        (directory.has_quorum(context) && context.now - ticked_at < REGISTER_LAG_TIMEOUT)
            .then_some(started_at)
    }
}
