//! Whether this party holds an input, which it must before it signs that the input is saved.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_api::plan::BundleId;
use quorate_types::ids::{BankId, Digest};

use crate::context::Context;
use crate::inventory::{InputState, get_input_state};
use crate::runs::Resources;

/// Returns the state of `bundle`, and lets whatever delays it go first.
fn expedite_input(
    context: &mut Context,
    resources: &mut Resources,
    bundle: &BundleId,
) -> InputState {
    if let Some(reshared) = resources.inputs.get_reshared_mut() {
        reshared.request_input(bundle.header.digest);
    }
    for digest in resources.inputs.list_blobs(&resources.content, bundle).0 {
        resources.content.check_file(context, digest);
    }
    get_input_state(resources, bundle)
}

/// The inputs that commit requests wait for, by slot and header.
#[derive(Default)]
pub(super) struct AwaitedInputs(BTreeMap<(JobId, BankId, Digest), (BundleId, InputState)>);

impl AwaitedInputs {
    /// Returns the state of `bundle`. Unless it is held or released, the slot of `bank` in the job `id` is served when that changes.
    pub(super) fn watch_bundle(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        (id, bank): (&JobId, BankId),
        bundle: &BundleId,
    ) -> InputState {
        let state = expedite_input(context, resources, bundle);
        if !matches!(state, InputState::Held | InputState::Released) {
            let key = (id.clone(), bank, bundle.header.digest);
            self.0.entry(key).or_insert((bundle.clone(), state));
        }
        state
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, resources: &mut Resources) {
        self.0.retain(|(id, bank, _), (bundle, state)| {
            let has_changed = expedite_input(context, resources, bundle) != *state;
            if has_changed {
                resources.directory.mark_slot_changed(id.clone(), *bank);
            }
            !has_changed
        });
    }
}
