//! Stores the program, the list and the tables of a job at a quorum.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use quorate_api::content_id::ContentId;
use quorate_api::limits::{MAX_COUNTERPARTY_LIST_BYTES, MAX_LIST_CHUNK_BYTES};
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::stored_list::{Blob, EncodedList};
use quorate_files::{CounterpartyList, KeptColumns};
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;

/// A smaller list is sent at once, because an offer can cost a round trip.
const MIN_OFFERED_LIST_BYTES: u64 = 256 << 10;
/// The limit of the other blobs, which every repetition of an offer carries.
const MAX_OFFER_BYTES: usize = 16 << 10;
/// The tables of a set are stored by requests of at most this size, or of one table.
const MAX_BATCH_BYTES: usize = 8 << 20;
/// The concurrent uploads of chunks. One is on the link while the others are offered or written.
const MAX_UPLOAD_COUNT: usize = 3;
/// The concurrent offers of chunks that the parties normally hold.
const MAX_OFFER_COUNT: usize = 32;

/// The blobs that a specification names.
pub(crate) struct JobContent {
    pub(crate) program: Bytes,
    pub(crate) list: Option<EncodedList>,
    pub(crate) tables: Vec<Bytes>,
    /// See [`quorate_api::specification::Specification::list_columns`].
    pub(crate) columns: Option<Bytes>,
}

/// Stores `content` at a quorum. A chunk or a large list goes only to the parties that ask for it.
pub(crate) async fn store_content<E: Environment>(
    client: &Client<E>,
    content: &JobContent,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    if let Some(list) = &content.list {
        store_chunks(client, &list.reused_chunks, MAX_OFFER_COUNT, deadline).await?;
        store_chunks(client, &list.new_chunks, MAX_UPLOAD_COUNT, deadline).await?;
    }
    let root = content.list.as_ref().map(|list| &list.root);
    let blobs = std::iter::once(&content.program).chain(root.map(|(_, data)| data));
    let blobs = Vec::from_iter(blobs.chain(&content.tables).cloned());
    let (batch, mut tables) = blobs.split_at(count_batched_blobs(&blobs, 2));
    let offer = (root.filter(|(id, _)| id.size_bytes >= MIN_OFFERED_LIST_BYTES))
        .map(|(id, _)| RequestBody::OfferList(id.digest, [&batch[..1], &batch[2..]].concat()))
        .filter(|offer| offer.get_upload_size_bytes() <= MAX_OFFER_BYTES);
    let store_columns = async {
        match &content.columns {
            Some(data) => {
                store_blob(
                    client,
                    (ContentId::from_bytes(data), data.clone()),
                    deadline,
                )
                .await
            }
            None => Ok(()),
        }
    };
    tokio::try_join!(store_batch(client, batch, offer, deadline), store_columns)?;
    // The parties check only that they still hold the program, so no table may be older than it.
    while !tables.is_empty() {
        let (batch, rest) = tables.split_at(count_batched_blobs(tables, 1));
        store_batch(client, batch, None, deadline).await?;
        tables = rest;
    }
    if let Some(list) = content.list.clone() {
        let cache = client.list_cache.clone();
        let write_blobs = move || cache.insert_blobs(&list);
        client.environment.run_blocking(write_blobs).await;
    }
    Ok(())
}

/// Returns whether `stored` is the one large blob in which a release up to 0.3.0 has stored `list`. If so,
/// stores it again, since the parties may have lost it.
pub(crate) async fn restore_unchunked_list<E: Environment>(
    client: &Client<E>,
    stored: ContentId,
    list: Arc<CounterpartyList>,
    deadline: Timestamp,
) -> Result<bool, ClientError> {
    if stored.size_bytes <= MAX_LIST_CHUNK_BYTES {
        return Ok(false);
    }
    let encode_list =
        move || Some(encode_value(&list)).filter(|data| ContentId::from_bytes(data) == stored);
    let Some(data) = client.environment.run_blocking(encode_list).await else {
        return Ok(false);
    };
    (store_batch(client, &[data.into()], None, deadline).await).map(|()| true)
}

async fn store_chunks<E: Environment>(
    client: &Client<E>,
    chunks: &[Blob],
    max_concurrent_count: usize,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    (stream::iter(chunks.to_vec()).map(Ok))
        .try_for_each_concurrent(max_concurrent_count, |chunk| {
            store_blob(client, chunk, deadline)
        })
        .await
}

/// Sends a blob to the parties that lack it.
async fn store_blob<E: Environment>(
    client: &Client<E>,
    (id, data): Blob,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let offer = RequestBody::OfferList(id.digest, Vec::new());
    store_batch(client, &[data], Some(offer), deadline).await?;
    client
        .progress
        .record_activity(client.environment.get_time());
    Ok(())
}

/// Returns the blob of `columns` for a job with `currency`, unless there are none.
pub(crate) fn encode_columns(mut columns: KeptColumns, currency: Option<&str>) -> Option<Bytes> {
    currency.inspect(|currency| columns.apply_currency(currency));
    while !columns.is_empty() {
        let data = encode_value(&columns);
        if data.len() as u64 <= MAX_COUNTERPARTY_LIST_BYTES {
            return Some(data.into());
        }
        columns.drop_largest_column().then_some(())?;
    }
    None
}

async fn store_batch<E: Environment>(
    client: &Client<E>,
    blobs: &[Bytes],
    offer: Option<RequestBody>,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let request = RequestBody::StoreContent(blobs.to_vec());
    let mut exchange = Exchange::new(client, "storing the job's content", request, deadline);
    if let Some(offer) = offer {
        exchange.set_offer(offer);
    }
    exchange.send_request(client.roster.get_parties());
    let accept = |_, answer| matches!(answer, ResponseBody::Done).then_some(());
    exchange.collect_quorum(accept).await.map(drop)
}

/// Returns how many of the first `blobs` share a request. The first `min_count` always do.
fn count_batched_blobs(blobs: &[Bytes], min_count: usize) -> usize {
    let mut size_bytes = 0;
    let batch = blobs.iter().enumerate().take_while(|(index, blob)| {
        size_bytes += blob.len();
        *index < min_count || size_bytes <= MAX_BATCH_BYTES
    });
    batch.count()
}
