//! Verifies and stores the blobs that clients upload.

mod link_reservation;
mod list_prefetch;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use self::link_reservation::LinkReservation;
use self::list_prefetch::ListPrefetch;
use super::Directory;
use super::limits::{
    MAX_BUNDLE_BYTES, MAX_BUNDLE_PART_COUNT, MAX_COUNTERPARTY_LIST_BYTES, MAX_PROGRAM_BYTES,
};
use super::opener::BundleOpener;
use super::pending::Requester;
use super::plan::BundleId;
use super::refusal::Refusal;
use super::request::{RequestBody, ResponseBody};
use super::serving::Outcome;
use super::statement::{BundleStored, sign_statement};
use super::task::{CLIENT_PRIORITY, Computed, spawn_task};
use crate::content::ContentId;
use crate::context::Context;
use crate::engine::Engine;
use crate::identity::Signature;
use crate::ids::Digest;
use crate::storage::WriteError;
use crate::time::Timestamp;
use crate::transfer::{BundleData, TransferId, Upstream};

/// Uploads wait while this many bytes wait for verification or for the disk.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const MAX_BUFFERED_UPLOAD_COUNT: usize = 4096;
/// How long a program and a counterparty list are kept without a job that names them.
const CREATION_PIN_DURATION: Duration = Duration::from_secs(3600);
/// After the inputs of due jobs.
const LIST_PRIORITY: u64 = 1 << 62;

/// Who learns the outcome of an upload.
enum Uploader {
    /// The creator of a job.
    Client(Requester),
    Transfer(TransferId),
}

/// The output of an upload's verification task.
pub(super) struct VerifiedUpload {
    uploader: Uploader,
    size_bytes: usize,
    pinned_until: Timestamp,
    blobs: Vec<(Digest, Bytes)>,
    /// With the receipt of a bundle, which is sent once the blobs are durable.
    result: Result<Option<Signature>, Refusal>,
}

struct UnwrittenUpload {
    uploader: Uploader,
    /// The blobs share one buffer, which the last unwritten one keeps in memory.
    size_bytes: usize,
    remaining_blobs: BTreeSet<Digest>,
    receipt: Option<Signature>,
}

#[derive(Default)]
pub(super) struct Uploads {
    unverified_bytes: usize,
    unverified_count: usize,
    unwritten: Vec<UnwrittenUpload>,
    list_prefetch: ListPrefetch,
    link_reservation: LinkReservation,
}

impl Directory {
    /// Accepts a range of a bundle, or the content of a new job.
    pub(super) fn accept_upload(
        &mut self,
        context: &mut Context,
        requester: Requester,
        body: RequestBody,
    ) -> Outcome {
        match body {
            RequestBody::StoreContent(_) if self.is_upload_buffer_full() => {
                Ok(Some(ResponseBody::Busy))
            }
            RequestBody::StoreContent(blobs) => self.verify_content(context, requester, blobs),
            RequestBody::Transfer(range) => {
                let client = requester.origin.client;
                if self.get_bank(client.member)? != range.id.bank
                    || requester.origin.relay.is_some()
                {
                    let cause = "a range must come directly from the bank that it names";
                    return Err(Refusal::InvalidRequest(cause.to_owned()));
                }
                let upstream = Upstream::Client(client, requester.request_id);
                self.transfers.handle_range(context, upstream, *range)?;
                self.verify_bundles(context);
                Ok(None)
            }
            _ => Ok(None),
        }
    }

    /// Runs the timers of the transfers, and leaves a slow link to what this party's bank submits.
    pub(super) fn advance_transfers(&mut self, context: &mut Context, engine: &mut Engine) {
        self.transfers
            .handle_tick(context, &self.links.round_trip_times);
        self.verify_bundles(context);
        let lists = (self.open_jobs.iter())
            .filter_map(|id| {
                self.jobs
                    .get(id)?
                    .instance
                    .get_specification()
                    .counterparties
            })
            .map(|list| list.digest);
        let missing = lists
            .filter(|&list| !self.content.is_durable(list))
            .collect();
        let prefetch = &mut self.uploads.list_prefetch;
        for list in prefetch.update_lists(context.now, missing) {
            self.content.load_blob(context, list, LIST_PRIORITY);
        }
        if self.transfers.is_link_saturated(context.now) || prefetch.is_fetching(context.now) {
            self.content
                .reserve_link_until(context.now + link_reservation::MIN_DURATION);
            let time = self.uploads.link_reservation.record_need(context.now);
            engine.reserve_link_until(context, time);
        }
    }

    /// Starts to verify the bundles that have arrived.
    pub(super) fn verify_bundles(&mut self, context: &mut Context) {
        while let Some((id, bundle)) = self.transfers.poll_bundle() {
            match self.verify_bundle(context, &id, &bundle) {
                Ok(true) => {}
                Ok(false) => self.transfers.handle_outcome(context, &id, None),
                Err(refusal) => self
                    .transfers
                    .handle_outcome(context, &id, Some(Err(refusal))),
            }
        }
    }

    pub(super) fn store_upload(&mut self, context: &mut Context, upload: VerifiedUpload) {
        self.uploads.unverified_bytes -= upload.size_bytes;
        self.uploads.unverified_count -= 1;
        let receipt = match upload.result {
            Ok(receipt) if !upload.blobs.is_empty() => receipt,
            result => return self.finish_upload(context, upload.uploader, result),
        };
        let mut remaining_blobs = BTreeSet::new();
        for (digest, data) in upload.blobs {
            self.content
                .store_blob(context, digest, data, upload.pinned_until);
            remaining_blobs.insert(digest);
        }
        self.uploads.unwritten.push(UnwrittenUpload {
            uploader: upload.uploader,
            size_bytes: upload.size_bytes,
            remaining_blobs,
            receipt,
        });
    }

    /// Ends the uploads that have waited for the write of the blob `digest`.
    pub(super) fn handle_upload_written(
        &mut self,
        context: &mut Context,
        digest: Digest,
        result: &Result<(), WriteError>,
    ) {
        let ended = self.uploads.unwritten.extract_if(.., |upload| {
            upload.remaining_blobs.remove(&digest)
                && (result.is_err() || upload.remaining_blobs.is_empty())
        });
        for upload in Vec::from_iter(ended) {
            if let (Ok(()), Uploader::Transfer(id)) = (result, &upload.uploader)
                && let Some(job) = self.jobs.get_mut(&id.job)
                && let Some(quota) = job.upload_quotas.get_mut(id.bank.to_index())
            {
                quota.record_bundle(id.header, upload.size_bytes as u64);
            }
            let result = result
                .clone()
                .map_err(|error| Refusal::Storage(error.to_string()));
            self.finish_upload(context, upload.uploader, result.map(|()| upload.receipt));
        }
    }

    fn finish_upload(
        &mut self,
        context: &mut Context,
        uploader: Uploader,
        result: Result<Option<Signature>, Refusal>,
    ) {
        match uploader {
            Uploader::Client(requester) => {
                let body = result.map_or_else(ResponseBody::Refused, |_| ResponseBody::Done);
                requester.send_response(context, body);
            }
            Uploader::Transfer(id) => {
                self.transfers
                    .handle_outcome(context, &id, result.transpose())
            }
        }
    }

    fn is_upload_buffer_full(&self) -> bool {
        let Uploads {
            unverified_bytes,
            unverified_count,
            unwritten,
            ..
        } = &self.uploads;
        let upload_bytes = unwritten.iter().map(|upload| upload.size_bytes).sum();
        unverified_bytes + self.content.get_unwritten_bytes().max(upload_bytes)
            >= MAX_BUFFERED_BYTES
            || unverified_count + unwritten.len() >= MAX_BUFFERED_UPLOAD_COUNT
    }

    fn verify_content(
        &mut self,
        context: &mut Context,
        requester: Requester,
        blobs: Vec<Bytes>,
    ) -> Outcome {
        if self
            .roster
            .get_party(requester.origin.client.member)
            .is_some()
        {
            return Err(Refusal::BankAsCreator);
        }
        check_size(&blobs, 2, MAX_PROGRAM_BYTES + MAX_COUNTERPARTY_LIST_BYTES)?;
        let pinned_until = context.get_wall_time() + CREATION_PIN_DURATION;
        let uploader = Uploader::Client(requester);
        self.spawn_verification(context, uploader, blobs, pinned_until, |_, _| Ok(None));
        Ok(None)
    }

    /// Returns false if the verification cannot start yet.
    fn verify_bundle(
        &mut self,
        context: &mut Context,
        transfer: &TransferId,
        bundle: &BundleData,
    ) -> Result<bool, Refusal> {
        let (id, bank, header) = (&transfer.job, transfer.bank, transfer.header);
        let parts = bundle.get_parts(context.party).unwrap_or_default();
        let blobs = [std::slice::from_ref(&bundle.header), parts].concat();
        check_size(&blobs, 1 + MAX_BUNDLE_PART_COUNT, MAX_BUNDLE_BYTES)?;
        let job = self.find_opened_job(context.get_wall_time(), id)?;
        let Some(job) = job.filter(|_| !self.is_upload_buffer_full()) else {
            return Ok(false);
        };
        // A planned input that arrives late is still taken, or else peers would have to repair it.
        let is_planned = || job.iter_input_blobs().any(|digest| digest == header);
        if (job.plan.is_some() && !is_planned()) || job.failure.is_some() {
            return Err(Refusal::JobClosed(id.clone()));
        }
        let Some(program) = job.program.clone() else {
            return Ok(false);
        };
        if (job.upload_quotas.get(bank.to_index()))
            .is_some_and(|quota| !quota.allows_bundle(header))
        {
            return Err(Refusal::TooManyUploads);
        }
        let opener = BundleOpener {
            roster: self.roster.clone(),
            identity: self.identity.clone(),
            party: context.party,
            program,
            bank,
            job: job.digest,
        };
        let pinned_until = job.instance.get_deadline().max(context.get_wall_time());
        self.spawn_verification(
            context,
            Uploader::Transfer(transfer.clone()),
            blobs,
            pinned_until,
            move |blobs, ids| {
                if ids[0].digest != header {
                    let cause = "the header does not have the digest that names the upload";
                    return Err(Refusal::InvalidRequest(cause.to_owned()));
                }
                let bundle = BundleId {
                    header: ids[0],
                    parts: ids[1..].to_vec(),
                };
                let bundle = opener
                    .verify_bundle(&blobs[0], bundle)
                    .map_err(|error| Refusal::InvalidRequest(error.to_string()))?;
                let statement = BundleStored {
                    job: opener.job,
                    bank,
                    bundle: &bundle,
                };
                Ok(Some(sign_statement(&opener.identity, &statement)))
            },
        );
        Ok(true)
    }

    fn spawn_verification(
        &mut self,
        context: &mut Context,
        uploader: Uploader,
        blobs: Vec<Bytes>,
        pinned_until: Timestamp,
        verify: impl FnOnce(&[Bytes], &[ContentId]) -> Result<Option<Signature>, Refusal>
        + Send
        + 'static,
    ) {
        let size_bytes = blobs.iter().map(Bytes::len).sum();
        self.uploads.unverified_bytes += size_bytes;
        self.uploads.unverified_count += 1;
        spawn_task(context, CLIENT_PRIORITY, move || {
            let ids: Vec<_> = blobs
                .iter()
                .map(|data| ContentId::from_bytes(data))
                .collect();
            let result = verify(&blobs, &ids);
            let blobs = ids.iter().map(|id| id.digest).zip(blobs).collect();
            Computed::Upload(VerifiedUpload {
                uploader,
                size_bytes,
                pinned_until,
                blobs,
                result,
            })
        });
    }
}

fn check_size(blobs: &[Bytes], max_count: usize, max_bytes: u64) -> Result<(), Refusal> {
    let size_bytes: u64 = blobs.iter().map(|data| data.len() as u64).sum();
    if blobs.len() <= max_count && size_bytes <= max_bytes {
        return Ok(());
    }
    Err(Refusal::InvalidRequest(format!(
        "the upload has {size_bytes} bytes in {} blobs; the limit is {max_bytes} bytes in {max_count}",
        blobs.len()
    )))
}
