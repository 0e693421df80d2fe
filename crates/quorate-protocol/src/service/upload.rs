//! Verifies and stores the blobs that clients upload.

mod list_uploads;
mod own_link;
mod repair_delays;
mod verification_load;
mod verified_bundles;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::coded_input::CodedInput;
use quorate_api::content_id::ContentId;
use quorate_api::input_upload::InputFormat;
use quorate_api::job_id::JobId;
use quorate_api::limits::{
    MAX_BUNDLE_BYTES, MAX_BUNDLE_PART_COUNT, MAX_COUNTERPARTY_LIST_BYTES, MAX_PROGRAM_BYTES,
};
use quorate_api::names::get_member_name;
use quorate_api::plan::BundleId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::statement::{BundleStored, sign_statement};
use quorate_api::trace::Usage;
use quorate_api::transfer::{self, BundleData, TransferId};
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::storage::WriteError;
use quorate_math::SharingParameters;
use quorate_transfer::content::Content;
use quorate_transfer::transfer::{Receiver, Task, TransferLimits, Upstream};
use quorate_types::delivery::Delivery;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, ClientId, Digest, PartyId};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;

use self::list_uploads::{ListUploads, OfferOutcome};
use self::own_link::OwnLink;
use self::repair_delays::RepairDelays;
use self::verification_load::{VerificationCost, VerificationLoad};
pub(super) use self::verified_bundles::BundleState;
use self::verified_bundles::VerifiedBundles;
use super::reads::{Outcome, get_bank};
use super::upload_quota::UploadQuota;
use super::{Requester, ServiceOutput};
use crate::context::Context;
use crate::directory::{Directory, InputRefusal, Job};
use crate::runs::Resources;

/// Uploads wait while this many bytes wait for verification or for the disk.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const MAX_BUFFERED_UPLOAD_COUNT: usize = 4096;
/// Splitting this much takes less time than a task waits for a thread.
const MAX_INLINE_SPLIT_BYTES: usize = 512 << 10;
/// A coded upload of this size is split even if its job is unknown here. It also covers any header.
const MAX_UNCHECKED_SPLIT_BYTES: usize = 1 << 20;
/// The period of the passes over all open jobs and all announced copies.
const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// How long a program and a counterparty list are kept without a job that names them.
const CREATION_PIN_DURATION: Duration = Duration::from_secs(3600);

/// Who learns the outcome of an upload.
enum Uploader {
    /// The creator of a job.
    Client(Requester),
    Transfer(TransferId),
}

/// The output of an upload's verification task.
pub struct VerifiedUpload {
    uploader: Uploader,
    cost: VerificationCost,
    pinned_until: Timestamp,
    blobs: Vec<(Digest, Bytes)>,
    result: Verification,
}

/// For a bundle: its ID, and the receipt that is sent once the blobs are durable.
type Verification = Result<Option<(BundleId, Signature)>, Refusal>;

struct UnwrittenUpload {
    uploader: Uploader,
    /// The blobs share one buffer, which the last unwritten one keeps in memory.
    size_bytes: usize,
    remaining_blobs: BTreeSet<Digest>,
    receipt: Option<Signature>,
}

pub(crate) struct Uploads {
    roster: LiveRoster,
    identity: Arc<Identity>,
    transfers: Receiver,
    /// Per open job and bank, the bundles that were stored.
    quotas: BTreeMap<JobId, BTreeMap<BankId, UploadQuota>>,
    unverified: VerificationLoad,
    verified_bundles: VerifiedBundles,
    unwritten: Vec<UnwrittenUpload>,
    list_uploads: ListUploads,
    pub(crate) link: OwnLink,
    repair_delays: RepairDelays,
    next_scan_at: Timestamp,
}

impl Uploads {
    pub(super) fn new(party: PartyId, roster: LiveRoster, identity: Arc<Identity>) -> Self {
        Self {
            transfers: Receiver::new(party, roster.clone(), identity.clone()),
            roster,
            identity,
            quotas: BTreeMap::new(),
            unverified: VerificationLoad::default(),
            verified_bundles: VerifiedBundles::default(),
            unwritten: Vec::new(),
            list_uploads: ListUploads::default(),
            link: OwnLink::default(),
            repair_delays: RepairDelays::default(),
            next_scan_at: Timestamp::default(),
        }
    }

    /// Returns whether this party's bank needs its link now.
    pub(crate) fn is_link_reserved(&self, now: Timestamp) -> bool {
        self.transfers.is_link_saturated(now) || self.link.is_needed(now)
    }

    /// Returns whether a range of a bundle has arrived in the last seconds.
    pub(crate) fn is_receiving(&self) -> bool {
        self.transfers.is_receiving()
    }

    pub(crate) fn get_received_bytes(&self) -> u64 {
        self.transfers.get_uploaded_bytes()
    }

    pub(super) fn get_bundle_state(
        &self,
        content: &Content,
        slot: (&JobId, BankId),
        bundle: &BundleId,
    ) -> BundleState {
        self.verified_bundles.get_state(content, slot, bundle)
    }

    pub(super) fn remove_job(&mut self, id: &JobId) {
        self.verified_bundles.remove_job(id);
        self.quotas.remove(id);
    }

    pub(super) fn handle_client_closed(&mut self, client: ClientId) {
        self.transfers.handle_client_closed(client);
    }

    pub(crate) fn record_usage(&mut self, usage: Usage) {
        self.link.set_received_bytes(usage.received_bytes as u64);
        self.transfers.record_usage(usage);
    }

    pub(crate) fn handle_peer_returned(&mut self, peer: PartyId) {
        self.transfers.handle_peer_returned(peer);
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        resources: &Resources,
        peer: PartyId,
        message: transfer::Message,
    ) {
        (self.transfers).handle_message(context, peer, message, |id| find_rank_time(resources, id));
        self.start_tasks(context, resources);
    }

    /// Accepts a range of a bundle, or the content of a new job.
    pub(super) fn accept_upload(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        requester: Requester,
        body: RequestBody,
    ) -> Outcome {
        match body {
            RequestBody::StoreContent(_) | RequestBody::OfferList(..)
                if self
                    .roster
                    .get_bank(requester.origin.client.member)
                    .is_some() =>
            {
                Err(Refusal::BankAsCreator)
            }
            RequestBody::StoreContent(_) | RequestBody::OfferList(..)
                if self.is_buffer_full(&resources.content) =>
            {
                Ok(Some(ResponseBody::Busy))
            }
            RequestBody::StoreContent(blobs) => self.verify_content(context, requester, blobs),
            RequestBody::OfferList(list, blobs) => {
                let content = &mut resources.content;
                let is_durable = content.is_durable(list);
                let outcome = match blobs.is_empty() && is_durable && content.is_referenced(list) {
                    true => OfferOutcome::Skip,
                    false => self
                        .list_uploads
                        .handle_offer(context.now, list, is_durable),
                };
                match outcome {
                    OfferOutcome::Upload => Ok(Some(ResponseBody::ListNeeded)),
                    OfferOutcome::Wait => Ok(Some(ResponseBody::Busy)),
                    OfferOutcome::Skip => {
                        let pinned_until = context.get_wall_time() + CREATION_PIN_DURATION;
                        content.pin_blob_durably(context, list, pinned_until);
                        self.verify_content(context, requester, blobs)
                    }
                }
            }
            RequestBody::Transfer(range) => {
                let client = requester.origin.client;
                if get_bank(&self.roster, client.member)? != range.id.bank
                    || requester.origin.relay.is_some()
                {
                    let cause = "a range must come directly from the bank that it names";
                    return Err(Refusal::InvalidRequest(cause.to_owned()));
                }
                let upstream = Upstream::Client(client, requester.request_id);
                let rank_time = find_rank_time(resources, &range.id.job);
                (self.transfers).handle_range(context, upstream, *range, rank_time)?;
                self.start_tasks(context, resources);
                Ok(None)
            }
            _ => Ok(None),
        }
    }

    /// Runs the timers of the transfers, and leaves a slow link to what this party's bank submits.
    pub(super) fn handle_tick(&mut self, context: &mut Context, resources: &mut Resources) {
        let (guaranteed_bytes, available_bytes) =
            (resources.engine).compute_upload_limits(self.transfers.get_buffered_bytes() as usize);
        self.transfers.set_limits(TransferLimits {
            guaranteed_bytes: guaranteed_bytes as u64,
            available_bytes: available_bytes as u64,
        });
        self.transfers.handle_tick(context, |id| {
            (resources.directory.get_job(&id.job)).is_some_and(|job| is_closed_to(job, id.header))
        });
        self.start_tasks(context, resources);
        if context.now >= self.next_scan_at {
            self.next_scan_at = context.now + SCAN_INTERVAL;
            self.postpone_repairs(context, resources);
            self.link.fetch_lists(context, resources);
        }
        (self.link).handle_tick(context, resources, &self.transfers);
    }

    /// Holds back the repair of the inputs that are on their way.
    fn postpone_repairs(&mut self, context: &mut Context, resources: &mut Resources) {
        // No signature covers an announcement, so it counts only for an input of its own bank and job.
        let is_in_slot = |id: &&TransferId| {
            let slot = (resources.directory.get_job(&id.job))
                .and_then(|job| job.get_slots().get(id.bank.to_index()));
            slot.is_some_and(|slot| {
                slot.iter_records()
                    .any(|record| record.bundle.header.digest == id.header)
            })
        };
        let ids = self
            .transfers
            .iter_expected_copies(context)
            .filter(is_in_slot);
        for header in (self.repair_delays).select_headers(context.now, ids.map(|id| id.header)) {
            (resources.content).postpone_repair(header, context.now + 2 * SCAN_INTERVAL);
        }
    }

    /// Starts to verify the copies and to split the uploads that have arrived.
    fn start_tasks(&mut self, context: &mut Context, resources: &Resources) {
        while let Some(task) = self.transfers.poll_task() {
            match task {
                Task::Store(id, copy) => match self.verify_bundle(context, resources, &id, copy) {
                    Ok(true) => {}
                    result => (self.transfers).handle_outcome(context, &id, result.err().map(Err)),
                },
                // Each receiver cuts its own piece, or refuses the upload.
                Task::Split(id, upload)
                    if BundleData::is_coded(&upload)
                        && !fits_coded_input(
                            resources.directory.get_job(&id.job),
                            upload.len(),
                        ) =>
                {
                    (self.transfers).handle_copies(context, &id, Some(vec![upload]))
                }
                Task::Split(id, upload) => {
                    let parameters = self.roster.get_parameters();
                    let is_small =
                        upload.len() <= MAX_INLINE_SPLIT_BYTES && !BundleData::is_coded(&upload);
                    let split_upload = move || BundleData::split_payload(upload, parameters);
                    match is_small {
                        true => self.transfers.handle_copies(context, &id, split_upload()),
                        false => (context.outbox).spawn_task(CLIENT_PRIORITY, move || {
                            ServiceOutput::Copies(id, split_upload())
                        }),
                    }
                }
            }
        }
    }

    /// Starts to forward the `copies` of the upload `id`.
    pub(crate) fn forward_copies(
        &mut self,
        context: &mut Context,
        resources: &Resources,
        id: &TransferId,
        copies: Option<Vec<Bytes>>,
    ) {
        self.transfers.handle_copies(context, id, copies);
        self.start_tasks(context, resources);
    }

    pub(crate) fn store_upload(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        upload: VerifiedUpload,
    ) {
        self.unverified.remove_task(upload.cost);
        if let (Uploader::Transfer(id), Err(Refusal::UnprovenRange(_))) =
            (&upload.uploader, &upload.result)
        {
            let (job, bank) = (id.job.clone(), id.bank);
            let refusal = InputRefusal { job, bank };
            (resources.directory).record_input_refusal(context.party, &refusal);
            (context.outbox).send_message(context.peers, refusal.into(), Delivery::Control);
        }
        let content = &mut resources.content;
        let (bundle, receipt) = match upload.result.map(Option::unzip) {
            Ok(verified) if !upload.blobs.is_empty() => verified,
            result => {
                return self.finish_upload(
                    context,
                    upload.uploader,
                    result.map(|(_, receipt)| receipt),
                );
            }
        };
        if let (Uploader::Transfer(id), Some(bundle)) = (&upload.uploader, bundle)
            && is_open(&resources.directory, &id.job)
        {
            let blobs = upload.blobs.iter().map(|&(digest, _)| digest).collect();
            self.verified_bundles.insert_bundle(id, bundle, blobs);
            resources
                .directory
                .mark_slot_changed(id.job.clone(), id.bank);
        }
        let priority = match &upload.uploader {
            Uploader::Transfer(id) => {
                (self.roster.get_bank_party(id.bank)).map_or(0, |own_party| {
                    compute_write_priority(self.roster.get_parameters(), own_party, context.party)
                })
            }
            Uploader::Client(_) => 0,
        };
        let mut remaining_blobs = BTreeSet::new();
        for (digest, data) in upload.blobs {
            content.store_upload_blob(
                context,
                digest,
                data.clone(),
                upload.pinned_until,
                priority,
                matches!(upload.uploader, Uploader::Transfer(_)),
            );
            if matches!(upload.uploader, Uploader::Client(_)) {
                content.pin_blob_durably(context, digest, upload.pinned_until);
            }
            remaining_blobs.insert(digest);
        }
        self.unwritten.push(UnwrittenUpload {
            uploader: upload.uploader,
            size_bytes: upload.cost.upload_bytes,
            remaining_blobs,
            receipt,
        });
    }

    /// Ends the uploads that have waited for the write of the blob `digest`.
    pub(crate) fn handle_written(
        &mut self,
        context: &mut Context,
        directory: &mut Directory,
        digest: Digest,
        result: &Result<(), WriteError>,
    ) {
        self.list_uploads.handle_written(digest, result.is_ok());
        let ended = self.unwritten.extract_if(.., |upload| {
            upload.remaining_blobs.remove(&digest)
                && (result.is_err() || upload.remaining_blobs.is_empty())
        });
        for upload in Vec::from_iter(ended) {
            if let Uploader::Transfer(id) = &upload.uploader {
                self.verified_bundles.finish_writes(id, result.is_ok());
                directory.mark_slot_changed(id.job.clone(), id.bank);
            }
            if let (Ok(()), Uploader::Transfer(id)) = (result, &upload.uploader)
                && is_open(directory, &id.job)
            {
                let quotas = self.quotas.entry(id.job.clone()).or_default();
                let quota = quotas.entry(id.bank).or_default();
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

    fn is_buffer_full(&self, content: &Content) -> bool {
        let upload_bytes = self.unwritten.iter().map(|upload| upload.size_bytes).sum();
        self.unverified.short_task_bytes + content.get_unwritten_bytes().max(upload_bytes)
            >= MAX_BUFFERED_BYTES
            || self.unverified.task_count + self.unwritten.len() >= MAX_BUFFERED_UPLOAD_COUNT
    }

    fn verify_content(
        &mut self,
        context: &mut Context,
        requester: Requester,
        blobs: Vec<Bytes>,
    ) -> Outcome {
        let upload_bytes = check_size(
            &Vec::from_iter(blobs.iter().map(Bytes::len)),
            2 + MAX_REPORT_COUNT,
            MAX_PROGRAM_BYTES + MAX_COUNTERPARTY_LIST_BYTES,
        )?;
        let pinned_until = context.get_wall_time() + CREATION_PIN_DURATION;
        let uploader = Uploader::Client(requester);
        let cost = VerificationCost::new(upload_bytes, &[]);
        self.spawn_verification(
            context,
            uploader,
            cost,
            pinned_until,
            || blobs,
            |_, _| Ok(None),
        );
        Ok(None)
    }

    /// Returns false if the verification cannot start yet.
    fn verify_bundle(
        &mut self,
        context: &mut Context,
        resources: &Resources,
        transfer: &TransferId,
        payload: Bytes,
    ) -> Result<bool, Refusal> {
        let (id, bank, header) = (&transfer.job, transfer.bank, transfer.header);
        let party = context.party;
        let refuse_payload = || Refusal::InvalidRequest("the upload is malformed".to_owned());
        let sizes = BundleData::list_blob_sizes(&payload, party).ok_or_else(refuse_payload)?;
        let upload_bytes = check_size(&sizes, 1 + MAX_BUNDLE_PART_COUNT, MAX_BUNDLE_BYTES)?;
        let job = resources.directory.find_final_job(id)?;
        let Some(job) = job.filter(|_| !self.is_buffer_full(&resources.content)) else {
            return Ok(false);
        };
        if is_closed_to(job, header) {
            return Err(Refusal::JobClosed(id.clone()));
        }
        let Some(layouts) = job.input_layouts.clone() else {
            return Ok(false);
        };
        if (self.quotas.get(id).and_then(|quotas| quotas.get(&bank)))
            .is_some_and(|quota| !quota.allows_bundle(header))
        {
            return Err(Refusal::TooManyUploads);
        }
        job.get_slot(bank)?;
        let cost = VerificationCost::new(upload_bytes, &layouts.ranges[bank.to_index()]);
        if !self.unverified.admits_task(cost) {
            return Ok(false);
        }
        let member = (self.roster.get_bank_member(bank)).ok_or(Refusal::NotBank)?;
        let keys = resources.inputs.get_receiver_keys(context.party);
        let coded_party = (job.instance.get_specification().has_coded_inputs)
            .then(|| resources.reductions.party.clone());
        let own_party = resources.reductions.party.clone();
        let (roster, identity) = (self.roster.clone(), self.identity.clone());
        let (id, job_digest) = (id.clone(), job.input_digest);
        let pinned_until = job.instance.get_deadline().max(context.get_wall_time());
        self.spawn_verification(
            context,
            Uploader::Transfer(transfer.clone()),
            cost,
            pinned_until,
            move || {
                (BundleData::from_payload(&payload))
                    .map_or_else(Vec::new, |bundle| bundle.to_blobs(&own_party.scheme, party))
            },
            move |blobs, ids| {
                if ids.first().ok_or_else(refuse_payload)?.digest != header {
                    let cause = "the header does not have the digest that names the upload";
                    return Err(Refusal::InvalidRequest(cause.to_owned()));
                }
                let format = InputFormat {
                    roster: &roster,
                    bank: member,
                    binding: job_digest.0,
                    layout: &layouts.banks[bank.to_index()],
                    ranges: &layouts.ranges[bank.to_index()],
                };
                let input = match coded_party.filter(|_| CodedInput::is_coded(&blobs[0])) {
                    Some(party) => format.verify_coded_upload(&party, blobs, ids),
                    None => format.verify_upload(&keys, blobs, ids),
                };
                let input = input.map_err(|error| match error {
                    BundleError::UnprovenRange(cause) => {
                        let bank = get_member_name(&roster, member);
                        tracing::warn!(job = %id, %bank, %cause, "an input fails its range proof");
                        Refusal::UnprovenRange(id)
                    }
                    error => Refusal::InvalidRequest(error.to_string()),
                })?;
                blobs.truncate(input.stored_blob_count);
                let statement = BundleStored {
                    job: job_digest,
                    bank,
                    bundle: &input.bundle,
                };
                let receipt = sign_statement(&roster, &identity, &statement);
                Ok(Some((input.bundle, receipt)))
            },
        );
        Ok(true)
    }

    /// Starts the task that passes the result of `get_blobs` to `verify`, which removes the blobs at the end
    /// that are not to be stored.
    fn spawn_verification(
        &mut self,
        context: &mut Context,
        uploader: Uploader,
        cost: VerificationCost,
        pinned_until: Timestamp,
        get_blobs: impl FnOnce() -> Vec<Bytes> + Send + 'static,
        verify: impl FnOnce(&mut Vec<Bytes>, &[ContentId]) -> Verification + Send + 'static,
    ) {
        self.unverified.add_task(cost);
        // The own bank's receipt comes first, because its client proposes only with that.
        let is_foreign = matches!(&uploader, Uploader::Transfer(id) if self.roster.get_bank_party(id.bank) != Some(context.party));
        let priority = cost
            .get_priority()
            .max(CLIENT_PRIORITY + u64::from(is_foreign));
        context.outbox.spawn_task(priority, move || {
            let mut blobs = get_blobs();
            let ids: Vec<_> = blobs
                .iter()
                .map(|data| ContentId::from_bytes(data))
                .collect();
            let result = verify(&mut blobs, &ids);
            let blobs = ids.iter().map(|id| id.digest).zip(blobs).collect();
            ServiceOutput::Upload(VerifiedUpload {
                uploader,
                cost,
                pinned_until,
                blobs,
                result,
            })
        });
    }
}

fn find_rank_time(resources: &Resources, id: &JobId) -> Option<Timestamp> {
    Some(
        resources
            .directory
            .get_job(id)?
            .instance
            .compute_rank_time(),
    )
}

fn is_open(directory: &Directory, id: &JobId) -> bool {
    (directory.get_job(id)).is_some_and(|job| job.get_plan().is_none())
}

/// Returns whether `job` has no use for the bundle with this `header`. A planned input that arrives late
/// is still taken, or else peers would have to repair it.
fn is_closed_to(job: &Job, header: Digest) -> bool {
    (job.get_plan().is_some() && !job.references_blob(header)) || job.get_failure().is_some()
}

/// Lets a busy disk first write the bundles whose quorum `party` belongs to. That of a bank consists of its
/// `own_party` and the next 2t, so all banks have their receipts after (2t+1)/n of the writes.
fn compute_write_priority(parameters: SharingParameters, own_party: PartyId, party: PartyId) -> u8 {
    let party_count = parameters.party_count;
    let distance = (party.to_index() + party_count - own_party.to_index()) % party_count;
    distance.saturating_sub(2 * parameters.threshold) as u8
}

/// Returns whether a coded upload of `size_bytes` can be an input to `job`. Its pieces take several times that memory.
fn fits_coded_input(job: Option<&Job>, size_bytes: usize) -> bool {
    let row_bytes = job.and_then(|job| job.input_layouts.as_ref()?.summand_bytes);
    size_bytes <= 2 * row_bytes.unwrap_or(0) + MAX_UNCHECKED_SPLIT_BYTES
}

/// Returns the sum of the `sizes` of an upload's blobs, if they are within the limits.
fn check_size(sizes: &[usize], max_count: usize, max_bytes: u64) -> Result<usize, Refusal> {
    let size_bytes: usize = sizes.iter().sum();
    if sizes.len() <= max_count && size_bytes as u64 <= max_bytes {
        return Ok(size_bytes);
    }
    Err(Refusal::InvalidRequest(format!(
        "the upload has {size_bytes} bytes in {} blobs; the limit is {max_bytes} bytes in {max_count}",
        sizes.len()
    )))
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::MemberId;

    use super::*;
    use crate::action::{Action, Outbox};
    use crate::directory::fixture::{
        create_context, create_resources, get_job_id, install_report_program,
    };
    use crate::message::TaskOutput;

    /// Uploads two blobs as `member`. Returns the response after each of their writes.
    fn upload_content(
        member: MemberId,
        results: [Result<(), WriteError>; 2],
    ) -> Result<Vec<Option<ResponseBody>>, Refusal> {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        let resources = &mut create_resources(context);
        while context.outbox.poll_action().is_some() {}
        let roster = resources.directory.get_roster().clone();
        let identity = Identity::from_secret_bytes(&[1; 32]);
        let mut uploads = Uploads::new(context.party, roster.into(), identity.into());
        let blobs = ["program", "list"].map(Bytes::from);
        let requester = Requester::new(
            ClientId {
                member,
                connection: 0,
            },
            0,
        );
        uploads.accept_upload(
            context,
            resources,
            requester,
            RequestBody::StoreContent(blobs.to_vec()),
        )?;
        if let Some(Action::Compute(task)) = context.outbox.poll_action()
            && let TaskOutput::Service(output) = (task.run)()
            && let ServiceOutput::Upload(upload) = *output
        {
            uploads.store_upload(context, resources, upload);
        }
        let finish_write = |(blob, result): (&Bytes, _)| {
            uploads.handle_written(
                context,
                &mut resources.directory,
                Digest::from_bytes(blob),
                &result,
            );
            std::iter::from_fn(|| context.outbox.poll_action()).find_map(|action| match action {
                Action::Respond { response, .. } => Some(response.body),
                _ => None,
            })
        };
        Ok(blobs.iter().zip(results).map(finish_write).collect())
    }

    #[test]
    fn content_is_acknowledged_only_after_its_last_write() {
        let responses = upload_content(MemberId(3), [Ok(()), Ok(())]).unwrap();
        assert!(matches!(responses[..], [None, Some(ResponseBody::Done)]));
    }

    #[test]
    fn failed_write_refuses_the_upload_once() {
        let responses = upload_content(MemberId(3), [Err(WriteError::DiskFull), Ok(())]).unwrap();
        assert!(matches!(
            responses[..],
            [Some(ResponseBody::Refused(Refusal::Storage(_))), None]
        ));
    }

    #[test]
    fn coded_upload_that_exceeds_the_list_of_its_job_is_not_split() {
        let mut outbox = Outbox::default();
        let directory = &mut create_resources(&mut create_context(&mut outbox)).directory;
        install_report_program(directory);
        let job = directory.get_job(&get_job_id());
        let sizes = [MAX_UNCHECKED_SPLIT_BYTES + 1, MAX_BUNDLE_BYTES as usize];
        assert_eq!(sizes.map(|size| fits_coded_input(job, size)), [true, false]);
        assert!(!fits_coded_input(None, sizes[0]));
    }

    #[test]
    fn bank_cannot_store_content() {
        let outcome = upload_content(MemberId(1), [Ok(()), Ok(())]);
        assert_eq!(outcome.err(), Some(Refusal::BankAsCreator));
    }

    #[test]
    fn every_bank_has_a_quorum_of_first_writes_and_every_party_an_equal_share() {
        let parameters = SharingParameters::new(11, 3).unwrap();
        let is_first =
            |bank, party| compute_write_priority(parameters, PartyId(bank), PartyId(party)) == 0;
        for index in 0..11 {
            assert_eq!((0..11).filter(|&party| is_first(index, party)).count(), 7);
            assert_eq!((0..11).filter(|&bank| is_first(bank, index)).count(), 7);
        }
    }
}
