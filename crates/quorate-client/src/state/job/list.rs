//! Downloads the blobs of a counterparty list that the cache lacks.

use std::fs::TryLockError;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::stored_list::{Blob, StoredList, list_chunks};
use quorate_files::{Counterparty, CounterpartyList};
use quorate_types::ids::PartyId;
use quorate_types::time::{Timestamp, scale_timeout};

use super::download::download_blob;
use crate::client::Client;
use crate::error::ClientError;
use crate::host::disk_cache::DiskCache;
use crate::host::environment::Environment;

/// The chunks that are downloaded or read at a time.
const MAX_CONCURRENT_CHUNK_COUNT: usize = 4;
/// Another process's download is awaited until it makes no progress for this long.
const LOCK_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// The downloads of a bank that do not start at its own party share a lock per power of this size ratio.
const LOCK_SIZE_RATIO: u64 = 4;
/// A waiting process polls at an eighth of its wait so far, within these bounds.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the rows of the list `root` of `job`. Concurrent operations download and decode it once.
pub(super) async fn download_list<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    root: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
) -> Result<Arc<CounterpartyList>, ClientError> {
    if let Some(list) = client.list_cache.get_list(root) {
        return Ok(list);
    }
    let pending_list = client.list_cache.get_pending_list(root);
    let is_reading = AtomicBool::new(false);
    let read_list = || {
        is_reading.store(true, Ordering::Relaxed);
        Box::pin(read_list(client, job, root, first_party, deadline))
    };
    // The other operation may have a later deadline, or a job that the parties have deleted.
    let timeout_at = deadline.min(client.compute_deadline(LOCK_PROGRESS_TIMEOUT));
    let wait_for_timeout = async {
        client.sleep_until(timeout_at).await;
        !is_reading.load(Ordering::Relaxed)
    };
    tokio::select! {
        biased;
        outcome = pending_list.get_or_try_init(read_list) => return outcome.cloned(),
        true = wait_for_timeout => {}
    }
    read_list().await
}

async fn read_list<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    root: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
) -> Result<Arc<CounterpartyList>, ClientError> {
    let stored = download_stored_list(client, job, root, first_party, deadline).await?;
    let decode_rows = move || {
        let rows = stored.iter_rows().map(|row| row.map(Counterparty::from));
        CounterpartyList::from_stored_rows(rows, stored.count_rows(), stored.count_bytes())
    };
    let list = (client.environment.run_blocking(decode_rows).await)
        .map(Arc::new)
        .ok_or_else(|| ClientError::InvalidCounterparties(job.clone()))?;
    client.list_cache.replace_list(root, &list);
    Ok(list)
}

/// Returns the blobs of the list `root` of `job`.
pub(crate) async fn download_stored_list<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    root: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
) -> Result<StoredList, ClientError> {
    let download = |id| async move {
        let data = download_through_cache(client, job, id, first_party, deadline).await;
        data.map(|data| (id, data))
    };
    let root = download(root).await?;
    let mut blobs: Vec<Blob> = (stream::iter(list_chunks(&root.1)).map(download))
        .buffer_unordered(MAX_CONCURRENT_CHUNK_COUNT)
        .try_collect()
        .await?;
    blobs.push(root.clone());
    client.list_cache.retain_blobs(&blobs);
    let get_chunk = move |id| Some(blobs.iter().find(|blob| blob.0 == id)?.1.clone());
    let index_rows = move || StoredList::new(root, get_chunk);
    (client.environment.run_blocking(index_rows).await)
        .ok_or_else(|| ClientError::InvalidCounterparties(job.clone()))
}

/// Reads `content` from the disk cache. If it is missing, one of the processes that need it downloads it.
pub(crate) async fn download_through_cache<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    content: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
) -> Result<Bytes, ClientError> {
    if let Some(data) = client.list_cache.get_retained_blob(content) {
        return Ok(data);
    }
    let Some(disk) = client.list_cache.get_disk(content) else {
        return download_blob(client, job, content, first_party, deadline, || {}).await;
    };
    let name = content.digest.to_string();
    let read_file = || {
        let (disk, name) = (disk.clone(), name.clone());
        let is_intact = move |data: &Vec<u8>| ContentId::from_bytes(data) == content;
        (client.environment).run_blocking(move || disk.read_file(&name).filter(is_intact))
    };
    // Concurrent downloads over a bank's slow link would take each other's traffic for slow sources.
    // A list does not wait for much larger ones, whose downloads may outlast the deadline of its job.
    let first_lock_name = match client.roster.get_party(client.member) {
        Some(own_party) if own_party != first_party => {
            let size_class = content.size_bytes.ilog(LOCK_SIZE_RATIO);
            format!("{}-{own_party}-{size_class}", client.roster.get_epoch())
        }
        _ => name.clone(),
    };
    // The process that holds a lock may be stopped. Its waiters then compete for the next lock.
    let (mut lock_name, mut lock_count, mut lock) = (first_lock_name.clone(), 0, None);
    let started_at = client.environment.get_time();
    let (mut marker, mut progressed_at) = (None, started_at);
    loop {
        if let Some(data) = read_file().await {
            return Ok(data.into());
        }
        let now = client.environment.get_time();
        let deadline = client.progress.extend_deadline(deadline);
        if lock.is_some() || now >= deadline {
            break;
        }
        match disk.try_lock(&lock_name) {
            Ok(file) => lock = Some(file),
            Err(TryLockError::WouldBlock) => {
                let latest_marker = disk.read_progress_marker(&lock_name);
                if marker
                    .replace(latest_marker)
                    .is_some_and(|old| old != latest_marker)
                {
                    progressed_at = now;
                    client.progress.record_activity(now);
                }
                let timeout =
                    scale_timeout(LOCK_PROGRESS_TIMEOUT, client.roster.get_parties().len());
                if now - progressed_at > timeout.min((deadline - progressed_at) / 2) {
                    lock_count += 1;
                    (lock_name, marker, progressed_at) =
                        (format!("{first_lock_name}.{lock_count}"), None, now);
                }
                let interval = ((now - started_at) / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
                client.sleep_until(now + interval).await;
            }
            Err(_) => break,
        }
    }
    let report_progress = || lock.iter().for_each(DiskCache::update_modification_time);
    let data = download_blob(client, job, content, first_party, deadline, report_progress).await?;
    let (disk, copy) = (disk.clone(), data.clone());
    client
        .environment
        .run_blocking(move || disk.write_file(&name, &copy))
        .await;
    Ok(data)
}
