//! Keeps the counterparty list that a client used last, since consecutive jobs usually share it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quorate_files::CounterpartyList;
use quorate_protocol::content::ContentId;

type Entry = Option<(ContentId, Arc<CounterpartyList>)>;

/// Holds at most one list, by the digest of its encoding. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ListCache(Arc<Mutex<Entry>>);

impl ListCache {
    pub(crate) fn get_list(&self, content: ContentId) -> Option<Arc<CounterpartyList>> {
        let (cached_content, list) = self.lock_entry().clone()?;
        (cached_content == content).then_some(list)
    }

    pub(crate) fn replace_list(&self, content: ContentId, list: &Arc<CounterpartyList>) {
        *self.lock_entry() = Some((content, list.clone()));
    }

    fn lock_entry(&self) -> MutexGuard<'_, Entry> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
