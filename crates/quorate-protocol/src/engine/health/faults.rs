//! Locates parties with faulty memory from the spare shares of direct openings.
//!
//! The shares of a layer lie on polynomials of degree 2t, so 2t+1+2e of them locate e wrong ones.
//! They are sent in any case, and no mask is opened.

use crate::action::{self, Delivery};
use crate::context::Context;
use crate::engine::task::{Output, TaskOutput};
use crate::engine::{Engine, Message};
use crate::ids::PartySet;

/// An audit is short and frees its shares, so it runs before other tasks.
const AUDIT_PRIORITY: u64 = 0;

impl Engine {
    /// Returns the parties whose shares t+1 parties have found wrong.
    pub fn get_faulty_parties(&self) -> PartySet {
        self.shared.health.faults.get_faulty_parties()
    }

    /// Checks the layers whose spare shares have arrived.
    pub(in crate::engine) fn start_audit(&mut self, context: &mut Context) {
        self.record_findings(context, PartySet::default());
        let sender_count = context.responsive_peers.len() + 1;
        let layers = self
            .shared
            .health
            .audit
            .take_layers(context.now, sender_count);
        if !layers.is_empty() {
            context.outbox.spawn_task(AUDIT_PRIORITY, move || {
                let parties = layers.iter().flat_map(|layer| layer.locate_faults().iter());
                action::TaskOutput::Engine(TaskOutput(Output::Audit(parties.collect())))
            });
        }
    }

    /// Records that this party has found wrong shares of `parties`.
    pub(in crate::engine) fn record_findings(&mut self, context: &mut Context, parties: PartySet) {
        if (self.shared.health.faults).update_findings(context.now, context.party, parties) {
            self.send_fault_report(context, context.peers);
        }
    }

    pub(in crate::engine) fn send_fault_report(&self, context: &mut Context, receivers: PartySet) {
        let report = Message::FaultReport(self.shared.health.faults.get_report(context.party));
        let message = crate::message::Message::Engine(report);
        (context.outbox).send_message(receivers, message, Delivery::Control);
    }
}
