//! Whether this party holds an input, which it must before it signs that the input is saved.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_api::plan::BundleId;
use quorate_types::ids::Digest;

use crate::context::Context;
use crate::runs::Resources;

/// What this party has of a decided input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holding {
    /// It has its whole share on disk, or no job needs the input any longer.
    Held,
    /// Its disk is being read or written.
    Pending,
    Missing,
    /// Too few parties hold the input to restore it.
    Lost,
}

fn find_holding(context: &mut Context, resources: &mut Resources, bundle: &BundleId) -> Holding {
    if !resources.content.is_referenced(bundle.header.digest) {
        return Holding::Held;
    }
    if let Some(reshared) = resources.inputs.get_reshared_mut() {
        reshared.request_input(bundle.header.digest);
    }
    let ((blobs, is_complete), content) =
        (resources.list_input_blobs(bundle), &mut resources.content);
    for &digest in &blobs {
        content.check_file(context, digest);
    }
    if is_complete && blobs.iter().all(|&digest| content.is_held(digest)) {
        Holding::Held
    } else if blobs.iter().all(|&digest| content.is_stored(digest)) {
        Holding::Pending
    } else if resources.is_input_lost(bundle) {
        Holding::Lost
    } else {
        Holding::Missing
    }
}

/// The inputs that commit requests wait for, by job and header.
#[derive(Default)]
pub(super) struct AwaitedInputs(BTreeMap<(JobId, Digest), (BundleId, Holding)>);

impl AwaitedInputs {
    /// Returns the state of `bundle`. Unless it is held, the job `id` is advanced when that changes.
    pub(super) fn watch_bundle(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
        bundle: &BundleId,
    ) -> Holding {
        let holding = find_holding(context, resources, bundle);
        if holding != Holding::Held {
            let key = (id.clone(), bundle.header.digest);
            self.0.entry(key).or_insert((bundle.clone(), holding));
        }
        holding
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, resources: &mut Resources) {
        self.0.retain(|(id, _), (bundle, holding)| {
            let has_changed = find_holding(context, resources, bundle) != *holding;
            (resources.directory).mark_changed(has_changed.then(|| id.clone()));
            !has_changed
        });
    }
}
