//! Keeps the PRSS keys of the snapshots that this party has yet to convert.
//!
//! The tombstone of a key epoch says that 2t+1 parties have converted its results. After the restore of backups
//! from both sides of an upgrade, it outlives those shares and reaches the parties that have only snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quorate_component::storage::{BlobName, RecordKey, StoredState};
use quorate_engine::engine::Engine;
use quorate_math::PrssKeys;
use quorate_types::ids::PlanDigest;

use super::COMPILER_VERSION;
use crate::context::Context;
use crate::directory::{Directory, select_unused_key_epochs};

/// The module and the format version. The key epoch follows, and the value is the decision of its register.
const RECORD_PREFIX: [u8; 2] = [b'm', 1];

fn encode_key(epoch: u64) -> RecordKey {
    [&RECORD_PREFIX[..], &epoch.to_be_bytes()].concat()
}

fn is_unconverted(engine: &Engine, plan: PlanDigest) -> bool {
    engine.get_result_compiler_version(plan) == Some(COMPILER_VERSION)
}

/// A converted snapshot has no summary if its deletion was deferred, or if it is from a backup with a later log.
fn may_need_keys(engine: &Engine, plan: PlanDigest) -> bool {
    engine.may_have_snapshot(plan)
        && (engine.get_result_compiler_version(plan))
            .is_none_or(|version| version == COMPILER_VERSION)
}

#[derive(Default)]
pub(super) struct RetainedKeys {
    /// By key epoch, the decision and the keys once they are opened.
    epochs: BTreeMap<u64, (Bytes, Option<Arc<PrssKeys>>)>,
    /// The snapshots that may still exist.
    plans: Vec<PlanDigest>,
}

impl RetainedKeys {
    /// Loads the copies. If `stored` has a snapshot to convert, it copies all key epochs before a peer can delete one.
    pub(super) fn new(
        context: &mut Context,
        (directory, engine): (&Directory, &Engine),
        stored: &StoredState,
    ) -> Self {
        let records = (stored.records.range(RECORD_PREFIX.to_vec()..))
            .map_while(|(key, value)| Some((key.strip_prefix(&RECORD_PREFIX)?, value)));
        let mut epochs = BTreeMap::from_iter(records.filter_map(|(epoch, value)| {
            Some((
                u64::from_be_bytes(epoch.try_into().ok()?),
                (value.clone(), None),
            ))
        }));
        let plans = Vec::from_iter(stored.blobs.iter().filter_map(|name| match *name {
            BlobName::Checkpoint(plan) if may_need_keys(engine, plan) => Some(plan),
            _ => None,
        }));
        let mut new_records = Vec::new();
        if plans.iter().any(|&plan| is_unconverted(engine, plan)) {
            for (epoch, value) in directory
                .get_keys()
                .iter_decisions(directory.get_registers())
            {
                if epochs.insert(epoch, (value.clone(), None)).is_none() {
                    new_records.push((encode_key(epoch), Some(value.clone())));
                }
            }
        }
        if !new_records.is_empty() {
            context.outbox.write_records(new_records);
        }
        Self { epochs, plans }
    }

    pub(super) fn find_keys(&mut self, directory: &Directory, epoch: u64) -> Option<Arc<PrssKeys>> {
        let (value, keys) = self.epochs.get_mut(&epoch)?;
        if keys.is_none() {
            *keys = directory.get_keys().open_keys(epoch, value).map(Arc::new);
        }
        keys.clone()
    }

    /// Deletes the copies that no snapshot of this party needs.
    pub(super) fn delete_unused_keys(
        &mut self,
        context: &mut Context,
        (directory, engine): (&Directory, &Engine),
    ) {
        while (self.plans.pop_if(|plan| !may_need_keys(engine, *plan))).is_some() {}
        let mut unused = BTreeSet::from_iter(self.epochs.keys().copied());
        if !self.plans.is_empty() {
            unused.retain(|_| directory.is_synced());
            unused = select_unused_key_epochs(directory, unused);
        }
        if !unused.is_empty() {
            self.epochs.retain(|epoch, _| !unused.contains(epoch));
            let records = unused.into_iter().map(|epoch| (encode_key(epoch), None));
            context.outbox.write_records(records.collect());
        }
    }
}
