//! Verifies and stores the blobs that clients upload.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use super::Directory;
use super::job_id::JobId;
use super::limits::{
    MAX_BUNDLE_BYTES, MAX_BUNDLE_PART_COUNT, MAX_COUNTERPARTY_LIST_BYTES, MAX_PROGRAM_BYTES,
    MAX_UPLOAD_COUNT,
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
use crate::ids::Digest;
use crate::storage::WriteError;
use crate::time::Timestamp;

/// Uploads are answered with `Busy` while this many bytes wait for verification or for the disk.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const MAX_BUFFERED_UPLOAD_COUNT: usize = 4096;
/// How long a program and a counterparty list are kept without a job that names them.
const CREATION_PIN_DURATION: Duration = Duration::from_secs(3600);

/// The output of an upload's verification task.
pub(super) struct VerifiedUpload {
    requester: Requester,
    size_bytes: usize,
    pinned_until: Timestamp,
    /// The blobs, and the response that is sent once they are durable.
    result: Result<(Vec<(Digest, Bytes)>, ResponseBody), Refusal>,
}

struct UnwrittenUpload {
    requester: Requester,
    /// The blobs share one buffer, which the last unwritten one keeps in memory.
    size_bytes: usize,
    remaining_blobs: BTreeSet<Digest>,
    response: ResponseBody,
}

#[derive(Default)]
pub(super) struct Uploads {
    unverified_bytes: usize,
    unverified_count: usize,
    unwritten: Vec<UnwrittenUpload>,
}

impl Uploads {
    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        digest: Digest,
        result: &Result<(), WriteError>,
    ) {
        let ended = self.unwritten.extract_if(.., |upload| {
            upload.remaining_blobs.remove(&digest)
                && (result.is_err() || upload.remaining_blobs.is_empty())
        });
        for upload in ended {
            let body = match result {
                Ok(()) => upload.response,
                Err(error) => ResponseBody::Refused(Refusal::Storage(error.to_string())),
            };
            upload.requester.send_response(context, body);
        }
    }
}

impl Directory {
    /// Starts the verification. An upload is never held: if it has to wait, the answer is `Busy`.
    pub(super) fn verify_upload(
        &mut self,
        context: &mut Context,
        requester: Requester,
        body: RequestBody,
    ) -> Outcome {
        let upload_sizes = self
            .uploads
            .unwritten
            .iter()
            .map(|upload| upload.size_bytes);
        let unwritten_bytes = self.content.get_unwritten_bytes().max(upload_sizes.sum());
        if self.uploads.unverified_bytes + unwritten_bytes >= MAX_BUFFERED_BYTES
            || self.uploads.unverified_count + self.uploads.unwritten.len()
                >= MAX_BUFFERED_UPLOAD_COUNT
        {
            return Ok(Some(ResponseBody::Busy));
        }
        match body {
            RequestBody::StoreContent(blobs) => self.verify_content(context, requester, blobs),
            RequestBody::StoreBundle { job, header, parts } => {
                self.verify_bundle(context, requester, &job, header, parts)
            }
            _ => Ok(None),
        }
    }

    pub(super) fn store_upload(&mut self, context: &mut Context, upload: VerifiedUpload) {
        let requester = upload.requester;
        self.uploads.unverified_bytes -= upload.size_bytes;
        self.uploads.unverified_count -= 1;
        let (blobs, response) = match upload.result {
            Ok(verified) => verified,
            Err(refusal) => {
                return requester.send_response(context, ResponseBody::Refused(refusal));
            }
        };
        let mut remaining_blobs = BTreeSet::new();
        for (digest, data) in blobs {
            self.content
                .store_blob(context, digest, data, upload.pinned_until);
            remaining_blobs.insert(digest);
        }
        if remaining_blobs.is_empty() {
            return requester.send_response(context, response);
        }
        self.uploads.unwritten.push(UnwrittenUpload {
            requester,
            size_bytes: upload.size_bytes,
            remaining_blobs,
            response,
        });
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
        self.spawn_verification(context, requester, blobs, pinned_until, |_, _| {
            Ok(ResponseBody::Done)
        });
        Ok(None)
    }

    fn verify_bundle(
        &mut self,
        context: &mut Context,
        requester: Requester,
        id: &JobId,
        header: Bytes,
        parts: Vec<Bytes>,
    ) -> Outcome {
        let bank = self.get_bank(requester.origin.client.member)?;
        let blobs: Vec<Bytes> = std::iter::once(header).chain(parts).collect();
        check_size(&blobs, 1 + MAX_BUNDLE_PART_COUNT, MAX_BUNDLE_BYTES)?;
        let is_known = self.find_opened_job(context.get_wall_time(), id)?.is_some();
        let Some(job) = self.jobs.get_mut(id).filter(|_| is_known) else {
            return Ok(Some(ResponseBody::Busy));
        };
        // A planned input that arrives late is still taken, or else peers would have to repair it.
        let is_planned = || {
            let header = Digest::from_bytes(&blobs[0]);
            job.iter_input_blobs().any(|digest| digest == header)
        };
        if (job.plan.is_some() && !is_planned()) || job.failure.is_some() {
            return Err(Refusal::JobClosed(id.clone()));
        }
        let Some(program) = job.program.clone() else {
            return Ok(Some(ResponseBody::Busy));
        };
        // The end of the header is its signature, which identifies a repeated upload.
        let header_id = Digest::from_bytes(&blobs[0][blobs[0].len().saturating_sub(64)..]);
        if let Some(headers) = job.uploaded_headers.get_mut(bank.to_index()) {
            if headers.len() >= MAX_UPLOAD_COUNT && !headers.contains(&header_id) {
                return Err(Refusal::TooManyUploads);
            }
            headers.insert(header_id);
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
            requester,
            blobs,
            pinned_until,
            move |blobs, ids| {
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
                Ok(ResponseBody::BundleStored(sign_statement(
                    &opener.identity,
                    &statement,
                )))
            },
        );
        Ok(None)
    }

    fn spawn_verification(
        &mut self,
        context: &mut Context,
        requester: Requester,
        blobs: Vec<Bytes>,
        pinned_until: Timestamp,
        verify: impl FnOnce(&[Bytes], &[ContentId]) -> Result<ResponseBody, Refusal> + Send + 'static,
    ) {
        let size_bytes = blobs.iter().map(Bytes::len).sum();
        self.uploads.unverified_bytes += size_bytes;
        self.uploads.unverified_count += 1;
        spawn_task(context, CLIENT_PRIORITY, move || {
            let ids: Vec<_> = blobs
                .iter()
                .map(|data| ContentId::from_bytes(data))
                .collect();
            let response = verify(&blobs, &ids);
            let blobs = ids.iter().map(|id| id.digest).zip(blobs).collect();
            Computed::Upload(VerifiedUpload {
                requester,
                size_bytes,
                pinned_until,
                result: response.map(|response| (blobs, response)),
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
