//! Keeps counterparty lists, since consecutive jobs usually share one.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_api::content_id::ContentId;
use quorate_api::stored_list::{Blob, EncodedList};
use quorate_files::CounterpartyList;

use crate::host::disk_cache::DiskCache;

type Entry = Option<(ContentId, Arc<CounterpartyList>)>;
type PendingList = tokio::sync::OnceCell<Arc<CounterpartyList>>;

/// A smaller list is downloaded again, which takes about one round trip.
const MIN_FILE_BYTES: u64 = 16 << 10;
/// Each blob on disk also has a lock file.
const MAX_FILE_COUNT: usize = 512;

/// Holds one decoded list in memory, and optionally encoded ones on disk, by digest. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct ListCache {
    entry: Arc<Mutex<Entry>>,
    /// The lists that are being read. One operation fills a cell for all that need it.
    pending_lists: Arc<Mutex<BTreeMap<ContentId, Weak<PendingList>>>>,
    disk: Option<DiskCache>,
    /// The small programs, which most jobs share.
    programs: Option<DiskCache>,
    /// The blobs of the last list, unless they are written to disk. Its amendment reuses them.
    retained_blobs: Arc<Mutex<Vec<Blob>>>,
}

impl ListCache {
    pub(crate) fn set_cache_directory(&mut self, directory: &Path) {
        self.disk = Some(DiskCache::new(directory.join("lists"), MAX_FILE_COUNT));
        self.programs = Some(DiskCache::new(directory.join("programs"), MAX_FILE_COUNT));
    }

    pub(crate) fn redirect_writes_to_memory(&mut self) {
        (self.disk.iter_mut().chain(&mut self.programs))
            .for_each(DiskCache::redirect_writes_to_memory);
    }

    /// Returns the directory in which the list `content` is kept.
    pub(crate) fn get_disk(&self, content: ContentId) -> Option<&DiskCache> {
        self.disk
            .as_ref()
            .filter(|_| content.size_bytes >= MIN_FILE_BYTES)
    }

    /// Returns the directory in which the program `content` is kept.
    pub(crate) fn get_program_disk(&self, content: ContentId) -> Option<&DiskCache> {
        (self.programs.as_ref()).filter(|_| content.size_bytes < MIN_FILE_BYTES)
    }

    /// Adds the blobs of a `list` that this client has uploaded.
    pub(crate) fn insert_blobs(&self, list: &EncodedList) {
        self.retain_blobs(list.iter_blobs());
        for (id, data) in list.iter_blobs() {
            let name = id.digest.to_string();
            if let Some(disk) = self.get_disk(*id).filter(|disk| !disk.has_file(&name)) {
                disk.write_file(&name, data);
            }
        }
    }

    /// Replaces the retained blobs, if the cache keeps any in memory.
    pub(crate) fn retain_blobs<'a>(&self, blobs: impl IntoIterator<Item = &'a Blob>) {
        if (self.disk.as_ref()).is_none_or(DiskCache::writes_to_memory) {
            *self.retained_blobs.lock() = blobs.into_iter().cloned().collect();
        }
    }

    pub(crate) fn get_retained_blob(&self, id: ContentId) -> Option<Bytes> {
        let blobs = self.retained_blobs.lock();
        Some(blobs.iter().find(|blob| blob.0 == id)?.1.clone())
    }

    pub(crate) fn get_list(&self, content: ContentId) -> Option<Arc<CounterpartyList>> {
        let (cached_content, list) = self.entry.lock().clone()?;
        (cached_content == content).then_some(list)
    }

    pub(crate) fn get_pending_list(&self, content: ContentId) -> Arc<PendingList> {
        let mut lists = self.pending_lists.lock();
        lists.retain(|_, list| list.strong_count() > 0);
        let list = (lists.get(&content).and_then(Weak::upgrade)).unwrap_or_default();
        lists.insert(content, Arc::downgrade(&list));
        list
    }

    pub(crate) fn replace_list(&self, content: ContentId, list: &Arc<CounterpartyList>) {
        *self.entry.lock() = Some((content, list.clone()));
    }
}
