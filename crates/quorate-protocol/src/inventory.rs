//! What this party must keep and does not hold, at the present position of its log.
//!
//! The stores know the state of their own items, and [`Inventory::iter_items`] is the only place that collects them.
//! `missing blobs`, `--safe-to-stop`, the retirement of an epoch and the erasure of its store are queries of that list.
//! `directory/needs.rs` lists the blobs that the log needs. Only an item in a store of its own needs a line here.

use std::iter::{once_with, repeat_n};
use std::time::Duration;

use itertools::chain;
use quorate_api::plan::BundleId;
use quorate_component::storage::BlobName;
use quorate_transfer::content::BlobKind;
use quorate_types::time::Timestamp;

use crate::context::Context;
use crate::directory::Knowledge;
use crate::runs::{Resources, Runs};

#[derive(Clone, Copy, PartialEq, Eq)]
enum ItemKind {
    /// Decisions that the party may lack, or whose needs it does not know. They can name any number of items.
    Decisions,
    /// A program, a table, a list, a record, or an unchecked file that nothing needs.
    PublicBlob,
    /// A replicated blob of an input to this epoch.
    Input,
    /// This party's share of such an input.
    Share,
    /// Its share of an input to an earlier epoch.
    InheritedShare,
    /// An undecided input for which a receipt of the party's earlier disk may still count.
    MissedInput,
    /// The result of a finished job, as a snapshot or as shares.
    Result,
    /// The result of a job that has not ended here, and may have at peers.
    PendingResult,
}

/// Something that the party needs and does not hold. Whatever is not listed is held or released.
#[derive(Clone, Copy)]
struct Item {
    kind: ItemKind,
    /// Whether its loss is proven. Otherwise it is missing.
    is_lost: bool,
    /// The party did not know of the need before this time.
    needed_since: Timestamp,
}

impl ItemKind {
    fn to_item(self, needed_since: Timestamp) -> Item {
        Item {
            kind: self,
            is_lost: false,
            needed_since,
        }
    }

    /// Yields `missing_count` and `lost_count` items that may have been decided at any time.
    fn repeat_items(self, missing_count: usize, lost_count: usize) -> impl Iterator<Item = Item> {
        let (item, is_lost) = (self.to_item(Timestamp::default()), true);
        repeat_n(item, missing_count).chain(repeat_n(Item { is_lost, ..item }, lost_count))
    }
}

/// The state of everything that the party needs.
pub(crate) struct Inventory<'a> {
    context: &'a Context<'a>,
    resources: &'a Resources,
    runs: &'a Runs,
}

impl<'a> Inventory<'a> {
    pub(crate) fn new(context: &'a Context<'a>, resources: &'a Resources, runs: &'a Runs) -> Self {
        Self {
            context,
            resources,
            runs,
        }
    }

    /// Yields every item that is missing or lost.
    fn iter_items(&self) -> impl Iterator<Item = Item> {
        use ItemKind::*;
        let (context, resources, runs) = (self.context, self.resources, self.runs);
        let (directory, content) = (&resources.directory, &resources.content);
        let results = &resources.results;
        let missed_inputs = (directory.iter_missed_bundles()).filter(|bundle| {
            find_stored_state(resources, bundle) != InputState::Held
                && !resources.is_input_lost(bundle)
        });
        let has_unknown_needs = || !directory.knows_needs(content, Knowledge::Decided);
        chain!(
            Decisions.repeat_items(usize::from(!directory.has_caught_up(context.now)), 0),
            iter_blob_items(resources),
            MissedInput.repeat_items(missed_inputs.count(), 0),
            Result.repeat_items(
                results.count_missing_results(),
                results.count_lost_results()
            ),
            Result.repeat_items(runs.count_missing_snapshots(context, resources), 0),
            (runs.iter_pending_results(context, resources)).map(|time| PendingResult.to_item(time)),
            // Whatever they are, the party learns of them later than now.
            once_with(has_unknown_needs)
                .filter_map(|has_any| has_any.then_some(Decisions.to_item(context.now))),
        )
    }

    fn iter_missing_items(&self) -> impl Iterator<Item = Item> {
        self.iter_items().filter(|item| !item.is_lost)
    }

    /// Returns the number of items that the party has neither verified nor proven lost.
    pub(crate) fn count_missing_items(&self) -> usize {
        self.iter_missing_items().count()
    }

    /// Returns whether no item is missing.
    pub(crate) fn is_complete(&self) -> bool {
        self.iter_missing_items().next().is_none()
    }

    /// Returns an age such that no item is missing that was decided longer ago, if the party knows one.
    pub(crate) fn find_complete_age(&self) -> Option<Duration> {
        match self
            .iter_missing_items()
            .map(|item| item.needed_since)
            .min()
        {
            Some(time) => Some(self.context.now - self.resources.directory.find_known_time(time)?),
            None => Some(Duration::ZERO),
        }
    }

    /// Returns whether no item is missing that the previous epoch may have. The inherited jobs must have ended.
    pub(crate) fn has_inherited_items(&self) -> bool {
        use ItemKind::*;
        (self.iter_missing_items()).all(|item| matches!(item.kind, Input | Share | PendingResult))
    }

    /// Returns whether no item is missing but the results of unfinished jobs.
    pub(crate) fn has_stored_items(&self) -> bool {
        (self.iter_missing_items()).all(|item| matches!(item.kind, ItemKind::PendingResult))
    }

    /// Returns whether no item is missing or lost. Otherwise a retired store may have the only copy.
    pub(crate) fn holds_all_items(&self) -> bool {
        self.iter_items().next().is_none()
    }
}

/// Yields the items of the content store, and the inputs that have yet to move into it.
fn iter_blob_items(resources: &Resources) -> impl Iterator<Item = Item> {
    let (content, inputs) = (&resources.content, &resources.inputs);
    let reshared = inputs.get_reshared();
    let (unmoved_count, lost_count) =
        reshared.map_or((0, 0), |inputs| inputs.count_unmoved(content));
    let blobs = content.iter_missing_blobs().map(move |blob| Item {
        kind: match blob.kind {
            BlobKind::Input | BlobKind::Header => ItemKind::Input,
            BlobKind::Share
                if reshared.is_some_and(|inputs| inputs.is_moved_share(blob.digest)) =>
            {
                ItemKind::InheritedShare
            }
            BlobKind::Share => ItemKind::Share,
            _ => ItemKind::PublicBlob,
        },
        is_lost: blob.is_lost
            || (blob.kind == BlobKind::Share && inputs.is_share_lost(blob.digest)),
        needed_since: blob.needed_since,
    });
    blobs.chain(ItemKind::InheritedShare.repeat_items(unmoved_count, lost_count))
}

/// Returns the number of missing shares of inputs.
pub(crate) fn count_missing_shares(resources: &Resources) -> usize {
    let is_share = |item: &Item| matches!(item.kind, ItemKind::Share | ItemKind::InheritedShare);
    (iter_blob_items(resources).filter(|item| is_share(item) && !item.is_lost)).count()
}

/// Returns the files of the held items that an earlier epoch may have had. A running party notices their loss only
/// when it reads them.
pub(crate) fn list_inherited_files(resources: &Resources) -> Vec<BlobName> {
    let (content, reshared) = (&resources.content, resources.inputs.get_reshared());
    let blobs = content.iter_held_blobs().filter(|&digest| {
        content.is_public(digest) || reshared.is_some_and(|inputs| inputs.is_moved_share(digest))
    });
    let results = resources.results.iter_stored_plans().map(BlobName::Result);
    results.chain(blobs.map(BlobName::Content)).collect()
}

/// What this party has of one input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InputState {
    /// Its whole share is on disk.
    Held,
    /// Its files are being read or written.
    Pending,
    Missing,
    /// Too few parties hold the input to restore it.
    Lost,
    /// No job needs it any longer.
    Released,
}

pub(crate) fn get_input_state(resources: &Resources, bundle: &BundleId) -> InputState {
    match resources.content.is_referenced(bundle.header.digest) {
        true => find_stored_state(resources, bundle),
        false => InputState::Released,
    }
}

fn find_stored_state(resources: &Resources, bundle: &BundleId) -> InputState {
    let content = &resources.content;
    let (blobs, is_complete) = resources.inputs.list_blobs(content, bundle);
    if is_complete && blobs.iter().all(|&digest| content.is_held(digest)) {
        InputState::Held
    } else if blobs.iter().all(|&digest| content.is_stored(digest)) {
        InputState::Pending
    } else if resources.is_input_lost(bundle) {
        InputState::Lost
    } else {
        InputState::Missing
    }
}
