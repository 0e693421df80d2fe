//! Performs the actions of the party of one epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use quorate_protocol::action::{Action, Task};
use quorate_protocol::party::PartyEvent;
use quorate_transport::PartyEndpoint;
use quorate_transport::membership::collect_member_keys;
use quorate_types::ids::{Digest, DisplayNames};
use quorate_types::roster::Roster;

use crate::event::{Event, EventSender};
use crate::pool::ComputePool;
use crate::storage::Storage;

/// The connections and the store of one epoch.
pub(crate) struct EpochIo {
    pub epoch: Digest,
    pub endpoint: PartyEndpoint,
    pub storage: Storage,
    /// Whether the store had been in use since the retirement of the previous epoch, when it was opened.
    pub is_from_after_retirement: bool,
    /// The version of the roster whose keys `endpoint` accepts.
    pub roster_version: u32,
}

impl EpochIo {
    /// Accepts only the keys of `roster`, also on open connections.
    pub(crate) fn follow_roster(&mut self, roster: &Roster) {
        if std::mem::replace(&mut self.roster_version, roster.get_version()) != roster.get_version()
        {
            self.endpoint.set_member_keys(collect_member_keys(roster));
        }
    }

    pub(crate) fn perform_action(&mut self, action: Action, tasks: &TaskRunner) {
        match action {
            Action::Send {
                receivers,
                message,
                delivery,
            } => {
                self.endpoint
                    .send_message(receivers, &message.to_frame(), delivery);
            }
            Action::CancelSends {
                receivers,
                group,
                sequences,
            } => {
                self.endpoint.cancel_sends(receivers, group, sequences);
            }
            Action::Respond { client, response } => {
                self.endpoint.send_response(client, response.to_frame());
            }
            Action::WriteRecords { id, records } => self.storage.write_records(id, records),
            Action::WriteBlob {
                id,
                name,
                data,
                priority,
                is_input,
            } => match is_input {
                true => self.storage.write_input_blob(id, name, data, priority),
                false => self.storage.write_blob(id, name, data, priority),
            },
            Action::ReadBlob(name) => self.storage.read_blob(name),
            Action::DeleteBlob(name) => self.storage.delete_blob(name),
            Action::Spool(operation) => self.storage.access_spool(operation),
            Action::MarkDiskIntact => self.storage.mark_intact(),
            Action::Compute(task) => tasks.spawn_task(self.epoch, task),
        }
    }
}

/// Runs the tasks of all epochs.
pub(crate) struct TaskRunner {
    pub pool: ComputePool,
    pub sender: EventSender,
    pub compute_time_us: Arc<AtomicU64>,
}

impl TaskRunner {
    fn spawn_task(&self, epoch: Digest, task: Task) {
        let (sender, compute_time_us) = (self.sender.clone(), Arc::clone(&self.compute_time_us));
        let names = DisplayNames::get_current();
        self.pool.spawn_task(task.priority, move || {
            let started_at = Instant::now();
            let event = PartyEvent::Computed(names.run_in_scope(task.run));
            sender.send_event(Event::Party(epoch, event, None));
            compute_time_us.fetch_add(started_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        });
    }
}
