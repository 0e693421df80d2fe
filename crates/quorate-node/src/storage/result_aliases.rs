//! Gives each result one path that has it at all times, so that a backup of a running party keeps it in any order.
//!
//! | result | path | content before and after the write of its file |
//! | --- | --- | --- |
//! | of this release | `results/PLAN` | a *link* to the last snapshot, then the file |
//! | of a release up to 0.3.0 | the snapshot's | that snapshot, then a *copy* of the file |
//!
//! The party sees neither links nor copies. A start restores from them what a backup lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::{fs, io};

use bytes::Bytes;
use quorate_component::storage::BlobName::{self, Checkpoint};
use quorate_engine::engine::{find_final_plan, list_snapshot_names};
use quorate_types::ids::{Digest, PlanDigest};

use super::blob_files::{BlobFiles, HEADER_SIZE_BYTES, get_file_size, verify_content};
use super::files;

/// The first byte of a snapshot of the releases up to 0.3.0.
const CONVERTED_SNAPSHOT_VERSIONS: RangeInclusive<u8> = 1..=4;
/// The first byte of a copy, which no snapshot has. The plan and the result's file follow.
const COPY_VERSION: u8 = 0x80;
/// The first byte of an encrypted result file. One in plaintext gets no copy, which would outlast its encryption.
const ENCRYPTED_RESULT_VERSION: u8 = 2;
/// A version byte and a plan.
const PREFIX_BYTES: usize = 33;

/// Returns whether `data` is the copy of a result.
pub(super) fn is_copy(data: &[u8]) -> bool {
    data.len() > PREFIX_BYTES && data[0] == COPY_VERSION
}

/// Returns whether `names` has a snapshot of `plan`.
pub(super) fn has_snapshot(names: &BTreeSet<BlobName>, plan: PlanDigest) -> bool {
    (list_snapshot_names(plan).iter()).any(|&name| names.contains(&Checkpoint(name)))
}

/// The links and copies of one store.
#[derive(Default)]
pub(super) struct Aliases {
    /// By plan, the name of the snapshot that its path links to.
    links: BTreeMap<PlanDigest, PlanDigest>,
    /// By the name of the replaced snapshot, the plan of the copy.
    copies: BTreeMap<PlanDigest, PlanDigest>,
}

impl Aliases {
    /// Returns whether the path of `name` has a link or a copy.
    pub(super) fn contains_path(&self, name: BlobName) -> bool {
        match name {
            BlobName::Result(plan) => self.links.contains_key(&plan),
            Checkpoint(name) => self.copies.contains_key(&name),
            BlobName::Content(_) => false,
        }
    }
}

/// Returns the start of the data in the blob file at `path`, padded with zeros.
fn read_prefix(path: &Path) -> io::Result<[u8; PREFIX_BYTES]> {
    let mut prefix = [0; PREFIX_BYTES];
    fs::File::open(path)?.read_at(&mut prefix, HEADER_SIZE_BYTES as u64)?;
    Ok(prefix)
}

/// Atomically makes `target` a hard link to `source`, or a copy if they are on different volumes.
fn link_file(source: &Path, target: &Path) -> io::Result<()> {
    let temporary = target.with_extension(format!("link.{}", files::TEMPORARY_EXTENSION));
    let outcome = (fs::hard_link(source, &temporary))
        .or_else(|_| fs::copy(source, &temporary).map(drop))
        .and_then(|()| fs::rename(&temporary, target));
    // The rename of a link to the same file has no effect.
    outcome.and(files::remove_if_present(&temporary))
}

impl BlobFiles {
    /// Returns whether the path of `name` has a last snapshot with shares.
    pub(super) fn is_final_snapshot(&self, name: BlobName) -> bool {
        read_prefix(&self.get_path(name)).is_ok_and(|prefix| find_final_plan(&prefix).is_some())
    }

    /// Removes the links and copies from `names`, and adds the blobs that it restores from them. Only the results
    /// with a snapshot can be links, unless the store `is_restored`.
    pub(super) fn load_aliases(&self, names: &mut BTreeSet<BlobName>, is_restored: bool) {
        let candidates = Vec::from_iter(names.iter().copied().filter(|&name| match name {
            BlobName::Result(plan) => is_restored || has_snapshot(names, plan),
            Checkpoint(_) => true,
            BlobName::Content(_) => false,
        }));
        // The party reports a file that cannot be read, once it needs that.
        let prefixes = candidates
            .into_iter()
            .filter_map(|name| Some((name, read_prefix(&self.get_path(name)).ok()?)));
        let (mut snapshots, mut copies) = (BTreeMap::new(), Vec::new());
        let mut links = Vec::new();
        for (name, prefix) in prefixes {
            match (name, find_final_plan(&prefix)) {
                (BlobName::Result(plan), Some(_)) => links.push(plan),
                (Checkpoint(name), Some(plan)) => _ = snapshots.insert(plan, name),
                (Checkpoint(name), None) if prefix[0] == COPY_VERSION => {
                    let plan = PlanDigest(Digest(std::array::from_fn(|index| prefix[index + 1])));
                    copies.push((name, plan));
                }
                _ => {}
            }
        }
        for plan in links {
            let result = BlobName::Result(plan);
            names.remove(&result);
            self.release_bytes(get_file_size(&self.get_path(result)));
            let name = (snapshots.get(&plan).copied()).or_else(|| self.restore_snapshot(plan));
            names.extend(name.map(Checkpoint));
            self.aliases.lock().links.insert(plan, name.unwrap_or(plan));
        }
        for (plan, name) in snapshots {
            if !self.aliases.lock().contains_path(BlobName::Result(plan)) {
                self.link_snapshot(name, plan);
            }
        }
        for (name, plan) in copies {
            names.remove(&Checkpoint(name));
            if !names.contains(&BlobName::Result(plan)) && self.restore_result(name, plan).is_some()
            {
                names.insert(BlobName::Result(plan));
            }
            self.insert_copy(name, plan);
        }
    }

    /// Restores the snapshot that the path of `plan` links to, and returns its name.
    fn restore_snapshot(&self, plan: PlanDigest) -> Option<PlanDigest> {
        let source = self.get_path(BlobName::Result(plan));
        let content = Bytes::from(fs::read(&source).ok()?);
        let name = (list_snapshot_names(plan).into_iter())
            .find(|&name| verify_content(Checkpoint(name), &content).is_some())?;
        let target = self.get_path(Checkpoint(name));
        let replaced_bytes = get_file_size(&target);
        (link_file(&source, &target))
            .inspect_err(|error| tracing::error!(?plan, %error, "a snapshot cannot be restored from `results/`"))
            .ok()?;
        (self.statistics.blob_bytes).fetch_add(content.len() as u64, Ordering::Relaxed);
        self.release_bytes(replaced_bytes);
        Some(name)
    }

    /// Restores the file of `plan` from its copy with `name`.
    fn restore_result(&self, name: PlanDigest, plan: PlanDigest) -> Option<()> {
        let (copy, result) = (
            self.read_blob(Checkpoint(name)).ok()?,
            BlobName::Result(plan),
        );
        (self.publish_blob(
            result,
            self.stage_blob(result, 0, copy.get(PREFIX_BYTES..)?),
        ))
        .ok()
    }

    /// Links the path of `plan` to its last snapshot `name`, unless it has a file.
    pub(super) fn link_snapshot(&self, name: PlanDigest, plan: PlanDigest) {
        let (result, mut aliases) = (BlobName::Result(plan), self.aliases.lock());
        let (source, target) = (self.get_path(Checkpoint(name)), self.get_path(result));
        if aliases.contains_path(result) || matches!(target.try_exists(), Ok(false)) {
            match self
                .get_watch(result)
                .run_write(|| link_file(&source, &target))
            {
                Ok(()) => _ = aliases.links.insert(plan, name),
                Err(error) => tracing::warn!(?plan, %error, "a snapshot has no link in `results/`"),
            }
        }
    }

    /// Runs `replace`, which replaces or deletes the file of `name`, and forgets the alias that was there.
    /// Returns whether that was a link, which takes no space of its own.
    pub(super) fn replace_path(
        &self,
        name: BlobName,
        replace: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        if let BlobName::Content(_) = name {
            return replace().map(|()| false);
        }
        let mut aliases = self.aliases.lock();
        replace()?;
        if let Checkpoint(name) = name
            && aliases.copies.remove(&name).is_some()
        {
            (self.statistics.pending_snapshot_deletion_count).fetch_sub(1, Ordering::SeqCst);
        }
        Ok(matches!(name, BlobName::Result(plan) if aliases.links.remove(&plan).is_some()))
    }

    /// Removes the link to the snapshot `name`, or the copies of the result `name`, before its deletion.
    pub(super) fn remove_aliases(&self, name: BlobName) -> io::Result<()> {
        if let BlobName::Content(_) = name {
            return Ok(());
        }
        let mut aliases = self.aliases.lock();
        match name {
            Checkpoint(name) => {
                for plan in list_snapshot_names(name) {
                    if aliases.links.get(&plan) == Some(&name) {
                        self.remove_path(BlobName::Result(plan))?;
                        aliases.links.remove(&plan);
                    }
                }
            }
            BlobName::Result(plan) => {
                for name in list_snapshot_names(plan) {
                    if aliases.copies.get(&name) == Some(&plan) {
                        self.release_bytes(self.remove_path(Checkpoint(name))?);
                        aliases.copies.remove(&name);
                        let count = &self.statistics.pending_snapshot_deletion_count;
                        count.fetch_sub(1, Ordering::SeqCst);
                    }
                }
            }
            BlobName::Content(_) => {}
        }
        Ok(())
    }

    /// Returns whether a release up to 0.3.0 has written the snapshot `name`.
    fn has_old_snapshot(&self, name: PlanDigest) -> bool {
        read_prefix(&self.get_path(Checkpoint(name)))
            .is_ok_and(|prefix| CONVERTED_SNAPSHOT_VERSIONS.contains(&prefix[0]))
    }

    /// Replaces the snapshot `name` with a copy of its result, if it is a converted one and the write succeeds.
    pub(super) fn replace_converted_snapshot(&self, name: PlanDigest) -> Option<()> {
        self.has_old_snapshot(name).then_some(())?;
        let read_result = |plan| {
            let result = BlobName::Result(plan);
            let file = verify_content(result, &fs::read(self.get_path(result)).ok()?.into())?;
            (file.first() == Some(&ENCRYPTED_RESULT_VERSION)).then_some((plan, file))
        };
        let (plan, file) = list_snapshot_names(name)
            .into_iter()
            .find_map(read_result)?;
        let copy = [&[COPY_VERSION][..], &plan.0.0, &file].concat();
        let staged = self.stage_blob(Checkpoint(name), 0, &copy);
        self.publish_blob(Checkpoint(name), staged).ok()?;
        self.insert_copy(name, plan);
        // A concurrent deletion of the result has either found the copy, or precedes this check.
        let result = BlobName::Result(plan);
        match self.get_path(result).exists() {
            true => Some(()),
            false => self.remove_aliases(result).ok(),
        }
    }

    fn insert_copy(&self, name: PlanDigest, plan: PlanDigest) {
        self.aliases.lock().copies.insert(name, plan);
        (self.statistics.pending_snapshot_deletion_count).fetch_add(1, Ordering::SeqCst);
    }
}
