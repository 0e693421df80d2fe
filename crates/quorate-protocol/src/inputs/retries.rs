//! Repeats the loads of input parts that did not open.

use quorate_api::bundle::BundleError;
use quorate_component::peers::timeouts::INPUT_RETRY_DELAYS;
use quorate_types::time::Timestamp;

use super::{Consumer, InputRequest};

/// The failed requests, with the time of the next attempt.
#[derive(Default)]
pub(super) struct InputRetries(Vec<(Timestamp, InputRequest)>);

impl InputRetries {
    /// Repeats `request` with exponential backoff, because faulty memory may corrupt every read.
    pub(super) fn add_request(
        &mut self,
        now: Timestamp,
        mut request: InputRequest,
        error: &BundleError,
    ) {
        let InputRequest {
            consumer, input, ..
        } = request;
        tracing::warn!(?consumer, ?input, %error, "an input part does not open, and is loaded again");
        let delay = request.backoff.record_failure(INPUT_RETRY_DELAYS);
        self.0.push((now + delay, request));
    }

    pub(super) fn take_due_requests(&mut self, now: Timestamp) -> Vec<InputRequest> {
        let due_retries = self.0.extract_if(.., |(time, _)| *time <= now);
        due_retries.map(|(_, request)| request).collect()
    }

    pub(super) fn cancel_requests(&mut self, consumer: Consumer) {
        self.0.retain(|(_, request)| request.consumer != consumer);
    }
}
