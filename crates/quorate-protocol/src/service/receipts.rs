//! Signs the receipts of saved inputs on the compute pool.
//!
//! One task runs at a time, and the next takes all receipts that have arrived meanwhile. Under load, the event loop so
//! pays for far fewer tasks than signatures.

use std::sync::Arc;

use quorate_api::plan::InputRecord;
use quorate_api::request::ResponseBody;
use quorate_api::statement::{InputSaved, sign_statement};
use quorate_component::action::CLIENT_PRIORITY;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, JobDigest};
use quorate_types::roster::LiveRoster;

use super::{Requester, ServiceOutput};
use crate::context::Context;

/// The fields of an [`InputSaved`] whose input this party holds.
pub(super) struct UnsignedReceipt {
    pub job: JobDigest,
    pub bank: BankId,
    pub revision: u32,
    pub record: Box<InputRecord>,
}

pub(crate) struct ReceiptSigner {
    roster: LiveRoster,
    identity: Arc<Identity>,
    queue: Vec<(Requester, UnsignedReceipt)>,
    is_signing: bool,
}

impl ReceiptSigner {
    pub(super) fn new(roster: LiveRoster, identity: Arc<Identity>) -> Self {
        Self {
            roster,
            identity,
            queue: Vec::new(),
            is_signing: false,
        }
    }

    pub(super) fn queue_receipt(
        &mut self,
        context: &mut Context,
        requester: Requester,
        receipt: UnsignedReceipt,
    ) {
        self.queue.push((requester, receipt));
        self.start_task(context);
    }

    /// Applies [`ServiceOutput::Receipts`].
    pub(crate) fn send_receipts(
        &mut self,
        context: &mut Context,
        responses: Vec<(Requester, ResponseBody)>,
    ) {
        for (requester, body) in responses {
            requester.send_response(context, body);
        }
        self.is_signing = false;
        self.start_task(context);
    }

    fn start_task(&mut self, context: &mut Context) {
        if self.queue.is_empty() || std::mem::replace(&mut self.is_signing, true) {
            return;
        }
        let (roster, identity) = (self.roster.clone(), self.identity.clone());
        let receipts = std::mem::take(&mut self.queue).into_iter();
        let responses = receipts.map(
            move |(
                requester,
                UnsignedReceipt {
                    job,
                    bank,
                    revision,
                    record,
                },
            )| {
                let statement = InputSaved {
                    job,
                    bank,
                    revision,
                    record: &record,
                };
                let signature = sign_statement(&roster, &identity, &statement);
                (requester, ResponseBody::InputSaved(record, signature))
            },
        );
        (context.outbox).spawn_task(CLIENT_PRIORITY, move || {
            ServiceOutput::Receipts(responses.collect())
        });
    }
}
