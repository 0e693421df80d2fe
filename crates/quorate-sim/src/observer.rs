//! Records what only a simulator can see: the traffic of all parties, and their disks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_api::coded_input::CodedInput;
use quorate_api::dealt_bundle::{DealtHeader, DealtPart};
use quorate_api::plan::JobFailure;
use quorate_api::request::{RequestBody, Response, ResponseBody};
use quorate_api::transfer::BundleData;
use quorate_component::storage::{BlobName, DiskCondition};
use quorate_engine::engine::{self, Body, PieceKind, PoolBody, list_snapshot_names};
use quorate_evaluation::dealing::SegmentId;
use quorate_evaluation::evaluation::TAG_BYTES;
use quorate_math::CodedScheme;
use quorate_math::{Field, ShareIndex, reconstruct_vector};
use quorate_protocol::host::{Chain, Role};
use quorate_protocol::message::Message;
use quorate_transfer::transfer::Assembly;
use quorate_types::ids::{ClientId, Digest, PartyId, PartySet, PlanDigest};
use quorate_types::roster::Roster;

use crate::channel::{find_machines, find_party};
use crate::config::PlantedBug;
use crate::deletions::Deletions;
use crate::event::START_TIMESTAMP;
use crate::history::{DealingFault, Epoch, Event, EventKind};
use crate::needed_data::NeededData;
use crate::planted::CleartextSearcher;
use crate::simulation::Simulation;

/// A plan, an attempt, and the preparation that it uses.
type AttemptKey = (PlanDigest, u32, Option<PlanDigest>);

#[derive(Default)]
pub struct Observer {
    /// After this, a party may send wrong shares under a valid label, which P5 excludes.
    pub has_corrupted_memory: bool,
    /// After this, an attempt of a plan may run again with other randomness.
    pub has_lost_decisions: bool,
    pub searcher: Option<CleartextSearcher>,
    pub(crate) deletions: Deletions,
    pub(crate) needed_data: NeededData,
    masked_values: BTreeSet<(String, [u8; 16])>,
    /// The transcripts under which a party has sent its own shares.
    share_transcripts: BTreeSet<Digest>,
    /// Each dealt segment with each plan and attempt that has consumed it.
    consumed_segments: BTreeSet<(SegmentId, PlanDigest, u32)>,
    /// Each preparation with each plan that has used it.
    used_preparations: BTreeSet<(PlanDigest, PlanDigest)>,
    /// Per plan and attempt, the prefixes of the parties' shares of the first layer.
    pub(crate) first_shares: BTreeMap<AttemptKey, BTreeMap<ShareIndex, [u8; 16]>>,
    /// Each uploaded header, its job and the roster that it was uploaded to, until a party reports the input as saved.
    unsaved_headers: BTreeMap<Digest, (String, Bytes, Roster)>,
    /// The ranges that clients have sent, by first receiver, header and size.
    uploads: BTreeMap<(Option<PartyId>, Digest, u64), Assembly>,
    first_parts: Option<Vec<(usize, Bytes)>>,
    /// Per job, its saved inputs; once it has ended, the inputs of its plan and its result.
    required_blobs: BTreeMap<String, BTreeSet<BlobName>>,
    reported_plans: BTreeSet<PlanDigest>,
    reported_failures: BTreeSet<String>,
    ended_jobs: BTreeSet<String>,
    /// The number of changes of the parties and of retirements in the latest chain.
    epoch_step_count: usize,
}

impl Simulation {
    /// Returns whether every party is ready, and holds every released result and the saved
    /// inputs of every job that is not archived.
    pub fn is_repaired(&self) -> bool {
        let failed_jobs = self.clients.read_events(|events| {
            let find_failure = |event: &Event| match &event.kind {
                EventKind::JobFailed { job, .. } => Some(job.clone()),
                _ => None,
            };
            events
                .iter()
                .filter_map(find_failure)
                .collect::<BTreeSet<_>>()
        });
        let jobs = self.observer.required_blobs.iter();
        let required_blobs: Vec<_> = jobs
            .filter(|(job, _)| !failed_jobs.contains(*job))
            .flat_map(|(job, blobs)| blobs.iter().map(move |&name| (job, name)))
            .collect();
        let roster = self.get_latest_roster();
        self.list_unerased_machines().is_empty()
            && find_machines(&roster, roster.get_parties())
                .iter()
                .all(|id| {
                    let machine = &self.machines[id.to_index()];
                    let image = machine.disk.image.get_store(roster.get_epoch_version());
                    let Some((party, image)) = machine.get_party().zip(image) else {
                        return false;
                    };
                    // The inputs and snapshots of an earlier epoch have no equal in this one.
                    let is_archived = |job: &String| {
                        roster.get_epoch_version() > 0
                            || job.parse().is_ok_and(|id| party.is_job_archived(&id))
                    };
                    party.get_statistics().is_ready
                        && image.condition == DiskCondition::Intact
                        && (roster.get_epoch_version() == 0 || party.count_missing_shares() == 0)
                        && required_blobs.iter().all(|&(job, name)| match name {
                            BlobName::Checkpoint(plan) => {
                                (list_snapshot_names(plan).into_iter()).any(|slot| {
                                    image.blobs.contains_key(&BlobName::Checkpoint(slot))
                                }) || is_archived(job)
                            }
                            BlobName::Result(_) => image.blobs.contains_key(&name),
                            name => image.blobs.contains_key(&name) || is_archived(job),
                        })
                })
    }

    /// Records the live epochs of `chain`, unless another machine has stored it or a later one.
    pub(crate) fn observe_live_epochs(&mut self, chain: &Chain) {
        let change_count = chain.get_roster().iter_epochs().count() - 1;
        let step_count = change_count + chain.iter_retired_epochs().count();
        if step_count > self.observer.epoch_step_count {
            self.observer.epoch_step_count = step_count;
            let epochs = (chain.iter_live_epochs()).map(|roster| Epoch::from_roster(&roster));
            (self.clients).record_event(EventKind::LiveEpochsChanged(epochs.collect()));
        }
    }

    /// Reports planted amounts in `data`, which is a `kind` of data at a party.
    pub(crate) fn search_cleartext(&self, kind: &str, data: &[u8]) {
        let searcher = self.observer.searcher.as_ref();
        if let Some(offset) = searcher.and_then(|searcher| searcher.find_cleartext(data)) {
            let location = format!("a {kind} of {} bytes at offset {offset}", data.len());
            self.clients
                .record_event(EventKind::CleartextFound { location });
        }
    }

    pub(crate) fn observe_message(
        &mut self,
        (sender, role): (PartyId, &Role),
        receivers: PartySet,
        message: &Message,
    ) {
        let Message::Engine(engine::Message::Job {
            plan,
            attempt: engine::Attempt(attempt),
            body,
            payload,
        }) = message
        else {
            return;
        };
        if let Body::Pool(PoolBody::Correction(id, _)) = body {
            let label = format!("the correction of {sender} to {receivers:?} for {id:?}");
            self.observe_job_value(label, payload);
        }
        let Body::Piece(header, kind) = body else {
            return;
        };
        self.observe_consumed_segment(sender, *plan);
        let preparation = self.observe_used_preparation(sender, *plan, *attempt);
        if let (0, PieceKind::Shares, Some(&(mut prefix))) =
            (header.layer, kind, payload.first_chunk::<16>())
        {
            // The tag that follows the value is a public function of it, which differs between attempts.
            (prefix.iter_mut().skip(payload.len() - TAG_BYTES)).for_each(|byte| *byte = 0);
            let sharing = (header.field, header.size_bytes / payload.len());
            self.observe_first_layer((*plan, *attempt, preparation), sharing, role, prefix);
        }
        let party = (self.machines[sender.to_index()].iter_parties())
            .find(|party| party.get_roster().get_epoch() == role.roster.get_epoch());
        let keys = party.and_then(|party| party.get_key_digest(*plan));
        let segment = party.and_then(|party| party.get_consumed_segment(*plan));
        let has_own_shares = matches!(kind, PieceKind::Shares | PieceKind::SymbolShares(_));
        if has_own_shares {
            self.observer.share_transcripts.insert(header.transcript);
        }
        if has_own_shares && keys.is_some() {
            // Shares with equal transcripts are combined, so they must have equal keys.
            let label = format!("transcript {:?} under its PRSS keys", header.transcript);
            let value = Digest::from_value("quorate simulator keys", &(&label, keys));
            self.observe_job_value(label, &value.0);
        }
        if self.observer.has_lost_decisions {
            // A party interpolates and forwards the shares of others without its own randomness.
            if !has_own_shares && self.observer.share_transcripts.contains(&header.transcript) {
                return;
            }
            // The randomness still determines the transcript.
            if segment.is_some() || (preparation.is_some() && !self.config.parameters.is_dealt) {
                let randomness = (preparation, segment, keys);
                let label = format!("{:?}", (plan, attempt, header.layer, randomness));
                let value = Digest::from_value(
                    "quorate simulator transcript",
                    &(&label, header.transcript),
                );
                self.observe_job_value(label, &value.0);
            }
        } else if !self.observer.has_corrupted_memory {
            let label = format!(
                "layer {} of attempt {attempt} of plan {plan:?}",
                header.layer
            );
            if *kind == PieceKind::Shares {
                self.observe_job_value(format!("the share of {sender} in {label}"), payload);
            }
            self.observe_job_value(label, &header.transcript.0);
        }
    }

    pub(crate) fn observe_request(
        &mut self,
        roster: &Roster,
        parties: PartySet,
        request: &RequestBody,
    ) {
        if let RequestBody::StoreContent(blobs) = request {
            let blobs = (blobs.iter()).map(|data| (Digest::from_bytes(data), data.clone()));
            self.observer.needed_data.uploaded_content.extend(blobs);
        }
        let RequestBody::Transfer(range) = request else {
            return;
        };
        let key = (parties.iter().next(), range.id.header, range.size_bytes);
        let assembly =
            (self.observer.uploads.entry(key)).or_insert_with(|| Assembly::new(range.size_bytes));
        assembly.insert_range(range.offset, range.data.clone());
        let payload = assembly.take_payload();
        if let Some(BundleData { header, part_lists }) =
            &payload.as_ref().and_then(BundleData::from_payload)
        {
            self.observer.uploads.remove(&key);
            let job = &range.id.job;
            // The indices count from the end, where lists of different lengths have the same range proof.
            let parts = Vec::from_iter(
                part_lists
                    .iter()
                    .flat_map(|list| list.iter().rev().cloned().enumerate()),
            );
            let digest = Digest::from_bytes(header);
            self.observer
                .unsaved_headers
                .insert(digest, (job.to_string(), header.clone(), roster.clone()));
            let parts = match self.config.planted_bug {
                Some(PlantedBug::ReusedMask) => {
                    (self.observer.first_parts.get_or_insert(parts)).clone()
                }
                _ => parts,
            };
            for (index, part) in &parts {
                // With dealt randomness each party gets another ciphertext.
                let is_dealt = roster.get_parameters().is_dealt;
                let copy = is_dealt.then(|| Digest::from_bytes(part));
                self.observe_masked_value(
                    format!("part {index} of bundle {digest:?} ({copy:?})"),
                    part,
                );
            }
        }
    }

    pub(crate) fn observe_response(&mut self, client: ClientId, response: &Response) {
        match (&response.body, self.roster.get_bank(client.member)) {
            (ResponseBody::InputSaved(record, _), Some(bank)) => {
                // A party of a later epoch may report it, but only those of the upload's epoch have the bundle.
                let Some((job, header, ref roster)) = self
                    .observer
                    .unsaved_headers
                    .remove(&record.bundle.header.digest)
                else {
                    return;
                };
                (self.observer.needed_data.input_epochs)
                    .entry(record.bundle.header.digest)
                    .or_insert(roster.get_epoch_version());
                let names = || {
                    record
                        .bundle
                        .iter_content()
                        .map(|blob| BlobName::Content(blob.digest))
                };
                let parameters = roster.get_parameters();
                let scheme = CodedScheme::new(parameters);
                let coded = (CodedInput::decode_header(&header, roster, &scheme).ok())
                    .map(|input| (input, scheme));
                let machines = (self.list_machines().iter().zip(&self.machines))
                    .filter_map(|(id, machine)| Some((find_party(roster, id)?, machine)));
                let holders = machines.filter(|(party, machine)| {
                    let parts = match &coded {
                        Some((input, scheme)) => Some(Ok(vec![DealtPart::from_coded_piece(
                            input.select_piece(scheme, *party),
                        )])),
                        None => (parameters.is_dealt)
                            .then(|| DealtHeader::decode_parts(&header, roster, *party)),
                    };
                    let corrections = parts
                        .into_iter()
                        .flatten()
                        .flatten()
                        .filter_map(|part| part.correction);
                    (names().chain(corrections.map(BlobName::Content)))
                        .all(|name| machine.disk.written_blobs.contains(&name))
                });
                let durable_count = holders.count();
                if !self.observer.ended_jobs.contains(&job) {
                    self.observer
                        .required_blobs
                        .entry(job.clone())
                        .or_default()
                        .extend(names());
                }
                self.clients.record_event(EventKind::InputInspected {
                    job,
                    bank,
                    durable_count,
                    quorum_size: parameters.get_quorum_size(),
                });
            }
            (ResponseBody::ResultShare(share), Some(_)) => {
                self.clients.record_event(EventKind::ResultReceived {
                    job: share.plan.job.get_id().to_string(),
                    is_recipient: false,
                    included_banks: Vec::new(),
                    output: Digest::default(),
                })
            }
            (ResponseBody::ResultShare(share), None) => {
                self.observer.deletions.record_release(&share.plan);
                let inputs = share
                    .plan
                    .inputs
                    .iter()
                    .flatten()
                    .flat_map(|record| record.bundle.iter_content());
                let mut blobs: BTreeSet<_> =
                    inputs.map(|blob| BlobName::Content(blob.digest)).collect();
                let job = share.plan.job.get_id().to_string();
                let script = self.oracle.0.get(&job);
                for report in script.map_or(vec![None], |script| script.list_reports()) {
                    let plan = share.plan.compute_digest().derive_report(report);
                    blobs.extend([BlobName::Checkpoint(plan), BlobName::Result(plan)]);
                }
                self.observer.ended_jobs.insert(job.clone());
                self.observer.required_blobs.insert(job, blobs);
            }
            (ResponseBody::Status(view), _) => {
                let is_early = START_TIMESTAMP + self.get_time() < view.deadline_at;
                let has_missed_deadline = view.plan.is_some()
                    && view.failure != Some(JobFailure::Cancelled)
                    && view.due_at.is_none_or(|time| time == view.deadline_at);
                assert!(
                    !(is_early && has_missed_deadline),
                    "job {} closed before its deadline",
                    view.id
                );
                if let Some(failure) = &view.failure
                    && (self.observer.reported_failures).insert(view.id.to_string())
                {
                    self.clients.record_event(EventKind::FailureReported {
                        job: view.id.with_report(None).to_string(),
                        reason: failure.to_string(),
                    });
                }
                if let Some(plan) = view
                    .plan
                    .filter(|&plan| self.observer.reported_plans.insert(plan))
                {
                    self.clients.record_event(EventKind::PlanReported {
                        job: view.id.to_string(),
                        plan,
                    });
                }
            }
            _ => {}
        }
    }

    /// Records the faults of dealing that `party` has counted since the last call.
    pub(crate) fn observe_dealing_faults(&mut self, party: PartyId) {
        let machine = &mut self.machines[party.to_index()];
        let Some(process) = machine
            .get_party()
            .filter(|_| self.config.parameters.is_dealt)
        else {
            return;
        };
        let statistics = process.get_statistics().engine;
        let is_restored = machine.restored_incarnation == Some(machine.incarnation);
        for (fault, known_count) in DealingFault::ALL
            .into_iter()
            .zip(&mut machine.dealing_fault_counts)
        {
            let count = match fault {
                DealingFault::IncompleteDealing => statistics.incomplete_segment_count,
                DealingFault::RestoredDealer if is_restored => statistics.repeated_dealing_count,
                DealingFault::RestoredDealer => 0,
                DealingFault::InterruptedEpoch => statistics.interrupted_epoch_count,
            };
            if std::mem::replace(known_count, count) < count {
                let is_before_due = statistics.running_job_count == 0;
                (self.clients).record_event(EventKind::DealingFaultSeen {
                    fault,
                    is_before_due,
                });
            }
        }
    }

    fn observe_used_preparation(
        &mut self,
        sender: PartyId,
        plan: PlanDigest,
        attempt: u32,
    ) -> Option<PlanDigest> {
        let preparation = (self.machines[sender.to_index()].iter_parties())
            .find_map(|party| party.get_used_preparation(plan, engine::Attempt(attempt)))?;
        if self.observer.used_preparations.insert((preparation, plan)) {
            (self.clients).record_event(EventKind::PreparationUsed { preparation, plan });
        }
        Some(preparation)
    }

    fn observe_consumed_segment(&mut self, sender: PartyId, plan: PlanDigest) {
        let segment = self.machines[sender.to_index()]
            .iter_parties()
            .find_map(|party| party.get_consumed_segment(plan));
        if let Some((attempt, id)) = segment
            && self.observer.consumed_segments.insert((id, plan, attempt))
        {
            let segment = format!("{id:?}");
            (self.clients).record_event(EventKind::SegmentConsumed {
                segment,
                plan,
                attempt,
            });
        }
    }

    /// Opens the first layer, whose cleartext is the same in all plans and attempts with equal inputs.
    fn observe_first_layer(
        &mut self,
        key: AttemptKey,
        (field, lane_count): (Field, usize),
        sender: &Role,
        prefix: [u8; 16],
    ) {
        let parameters = sender.roster.get_parameters().with_lane_count(lane_count);
        let quorum_size = parameters
            .expect("the lanes fit the cluster")
            .get_quorum_size();
        let shares = self.observer.first_shares.entry(key).or_default();
        if shares
            .insert(sender.party.to_share_index(), prefix)
            .is_none()
            && shares.len() == quorum_size
        {
            let shares: Vec<_> = shares
                .iter()
                .map(|(&party, share)| (party, &share[..]))
                .collect();
            let value = reconstruct_vector(field, quorum_size - 1, &shares)
                .expect("the shares are a quorum");
            // The epochs of one retry share a preparation, whose mask covers the plan's totals.
            let label = match key {
                (plan, attempt, Some(preparation)) => {
                    let retry = attempt / engine::EPOCHS_PER_RETRY;
                    format!("retry {retry} of plan {plan:?} with preparation {preparation:?}")
                }
                (plan, attempt, None) => format!("attempt {attempt} of plan {plan:?}"),
            };
            self.observe_job_value(format!("the first opened value of {label}"), &value);
        }
    }

    /// Like [`Self::observe_masked_value`], for a mask whose label covers the compiler version.
    fn observe_job_value(&mut self, label: String, value: &[u8]) {
        let version = self.config.directory.compiler_version;
        self.observe_masked_value(format!("{label} under compiler version {version}"), value);
    }

    fn observe_masked_value(&mut self, label: String, value: &[u8]) {
        if let Some(&prefix) = value.first_chunk()
            && self.observer.masked_values.insert((label.clone(), prefix))
        {
            self.clients
                .record_event(EventKind::MaskedValueSeen { label, prefix });
        }
    }
}
