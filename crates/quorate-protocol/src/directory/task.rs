//! The directory's work outside the event loop.

use quorate_circuit::Program;
use quorate_circuit::stage::InputId;

use super::expanded_inputs::Expansion;
use super::input_loads::InputRequest;
use super::job_id::JobId;
use super::pending::Requester;
use super::request::{RequestBody, ResponseBody};
use super::share_repair::RepairOutput;
use super::specification::SpecificationError;
use super::upload::VerifiedUpload;
use crate::bundle::BundleError;
use crate::context::Context;
use crate::evaluation::InputShares;
use crate::ids::Digest;
use crate::{action, content};

/// The priority of short tasks that a client waits for.
pub(super) const CLIENT_PRIORITY: u64 = 0;

/// The output of a directory task.
pub struct TaskOutput(pub(super) Box<Computed>);

pub(super) enum Computed {
    Content(content::TaskOutput),
    Preparation(crate::preparation::TaskOutput),
    Upload(VerifiedUpload),
    Program(Vec<JobId>, Result<Program, SpecificationError>),
    Input(Digest, InputId, InputShares),
    ExpandedInput(Expansion, Option<InputShares>),
    /// An input may have been corrupted in memory, so it is loaded again.
    UnopenedInput(InputRequest, BundleError),
    ShareRepair(RepairOutput),
    Response(Requester, ResponseBody),
    RelayedRequest(Requester, RequestBody),
}

impl From<content::TaskOutput> for TaskOutput {
    fn from(output: content::TaskOutput) -> Self {
        Self(Box::new(Computed::Content(output)))
    }
}

pub(super) fn spawn_task(
    context: &mut Context,
    priority: u64,
    run: impl FnOnce() -> Computed + Send + 'static,
) {
    context.outbox.spawn_task(priority, move || {
        action::TaskOutput::Directory(TaskOutput(Box::new(run())))
    });
}

#[cfg(test)]
impl TaskOutput {
    pub(crate) fn into_content(self) -> content::TaskOutput {
        match *self.0 {
            Computed::Content(output) => output,
            _ => panic!("expected the output of a content task"),
        }
    }
}
