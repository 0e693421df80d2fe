use std::time::Duration;

use quorate_api::bundle::BundleError;
use quorate_circuit::stage::{InputId, InputSource};
use quorate_types::ids::{Digest, PlanDigest};

use super::{Consumer, InputOutput, InputRequest};
use crate::action::Outbox;
use crate::directory::fixture::{create_context, create_resources};
use crate::runs::Resources;

#[test]
fn an_unopened_masked_input_is_retried_once_after_a_delay_unless_its_plan_is_removed() {
    let mut outbox = Outbox::default();
    let context = &mut create_context(&mut outbox);
    let Resources {
        inputs, content, ..
    } = &mut create_resources(context);
    let [kept, removed] = [1, 2].map(|byte| Consumer::Engine(PlanDigest(Digest([byte; 32]))));
    for consumer in [kept, removed] {
        let input = InputId {
            source: InputSource::Bank(0),
            part: 0,
        };
        let request = InputRequest {
            consumer,
            input,
            priority: 0,
            backoff: Default::default(),
        };
        let output = InputOutput::Unopened(request, BundleError::WrongLayout);
        inputs.handle_computed(context, content, output);
    }
    inputs.cancel_requests(removed);
    let later = context.now + Duration::from_secs(1);
    for (now, expected) in [(context.now, vec![]), (later, vec![kept]), (later, vec![])] {
        let retries = inputs.take_due_retries(now);
        assert_eq!(
            Vec::from_iter(retries.iter().map(|request| request.consumer)),
            expected
        );
    }
}
