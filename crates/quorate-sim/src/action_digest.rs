//! A digest of all that the parties do in a run, to check that a refactoring changes nothing.

use std::sync::{Arc, Mutex};

use quorate_component::spool::SpoolOperation;
use quorate_protocol::action::Action;
use quorate_types::ids::{Digest, PartyId, encode_value};

/// A hash chain over actions. Its clones share the state.
#[derive(Clone, Debug, Default)]
pub struct ActionDigest(Arc<Mutex<Digest>>);

impl ActionDigest {
    /// Returns the digest of the actions so far.
    pub fn get_digest(&self) -> Digest {
        *self.0.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn append_action(&self, time: std::time::Duration, party: PartyId, action: &Action) {
        let encoding = match action {
            Action::Send {
                receivers,
                message,
                delivery,
            } => encode_value(&("send", receivers, message.to_frame(), delivery)),
            Action::CancelSends {
                receivers,
                group,
                sequences,
            } => encode_value(&("cancel", receivers, group, sequences)),
            Action::Respond { client, response } => {
                encode_value(&("respond", format!("{client:?}"), response))
            }
            Action::WriteRecords { id, records } => encode_value(&("records", id.0, records)),
            Action::WriteBlob { id, name, data, .. } => {
                encode_value(&("blob", id.0, format!("{name:?}"), data))
            }
            Action::ReadBlob(name) => encode_value(&("read", format!("{name:?}"))),
            Action::DeleteBlob(name) => encode_value(&("delete", format!("{name:?}"))),
            Action::Spool(SpoolOperation::Write(key, _)) => encode_value(&("spool", key.content)),
            Action::Spool(SpoolOperation::Read(key)) => encode_value(&("load", key.content)),
            Action::Spool(SpoolOperation::Delete(key)) => encode_value(&("discard", key.content)),
            Action::MarkDiskIntact => encode_value(&"intact"),
            Action::Compute(task) => encode_value(&("compute", task.priority)),
        };
        let mut digest = self.0.lock().expect("no holder of the lock panics");
        let link = (*digest, time, party, Digest::from_bytes(&encoding));
        *digest = Digest::from_bytes(&encode_value(&link));
    }
}
