//! Drops selected messages between parties.

use quorate_protocol::message::Message;
use quorate_types::ids::encode_value;

use crate::cluster::Cluster;
use crate::world::{LATENCY, Packet};

impl Cluster {
    /// Runs `steps`, and meanwhile drops the messages for which `is_dropped` holds. Its parameters are
    /// the indices of the sender and of the receiver, and the message.
    pub async fn run_with_drops<T>(
        &self,
        is_dropped: impl Fn(usize, usize, &Message) -> bool,
        steps: impl Future<Output = T>,
    ) -> T {
        let drop_messages = async {
            loop {
                self.lock_world().packets.retain(|packet| match packet {
                    Packet::Message(sender, receiver, message) => {
                        !is_dropped(sender.to_index(), receiver.to_index(), message)
                    }
                    _ => true,
                });
                tokio::time::sleep(LATENCY / 2).await;
            }
        };
        tokio::select! {
            biased;
            output = steps => output,
            () = drop_messages => unreachable!(),
        }
    }
}

/// Returns whether `message` has a vote, a decision or an archive entry of the job `name`.
pub fn has_job_register(message: &Message, name: &str) -> bool {
    let group = format!("j{name}");
    matches!(message, Message::Register(_))
        && (encode_value(message).windows(group.len())).any(|window| window == group.as_bytes())
}
