//! Submits a bank's input: uploads the bundle, and proposes it for the bank's slot as the upload ends.

use std::cmp::Ordering;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::follow_up::FollowUpConsent;
use quorate_api::input_terms::InputTerms;
use quorate_api::input_upload::{InputFormat, InputUpload};
use quorate_api::job_id::JobId;
use quorate_api::plan::{BundleId, InputRecord};
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, RequestBody, ResponseBody, SlotStatus};
use quorate_api::skip_flag::{SkipFlag, SkippedIds};
use quorate_api::specification::JobInstance;
use quorate_api::statement::InputReceipt;
use quorate_circuit::Program;
use quorate_files::FileSource;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, Digest, MemberId};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::amounts_tag::AmountsFingerprint;
use crate::input::bounds::{check_bounds, find_excessive_sign};
use crate::input::commit::{Commit, ProposalOutcome};
use crate::input::file_opening::FileOpening;
use crate::input::group_floor::mark_salt;
use crate::input::late::SubmitOptions;
use crate::input::terms::{check_approvals, split_recipients};
use crate::input::upload::{Upload, UploadGoal};
use crate::input::upload_seeds::{Seed, bind_seed};
use crate::requests::exchange::Exchange;
use crate::roster::chain::follow_chain;
use crate::state::job::Job;

/// What a bank submits. A `Vec<i64>` converts to values without skipped IDs.
#[derive(Clone, derive_more::Debug)]
#[debug("InputValues(<redacted>)")]
pub struct InputValues {
    /// The cleartext values, in the order of the job's program.
    pub values: Vec<i64>,
    /// The IDs of the bank's file that the job's list lacks. Recipients learn only whether there are any.
    pub skipped_ids: Vec<String>,
    /// The file that the values were read from. The input commits to it.
    pub source: Option<FileSource>,
}

impl InputValues {
    /// Returns the file that a proof of this input names.
    pub fn require_source(&self) -> Result<FileSource, ClientError> {
        let cause = "only an input that is read from a CSV file or a workbook has a proof";
        (self.source.clone()).ok_or_else(|| ClientError::InvalidOption("proof", cause.to_owned()))
    }
}

impl From<Vec<i64>> for InputValues {
    fn from(values: Vec<i64>) -> Self {
        Self {
            values,
            skipped_ids: Vec::new(),
            source: None,
        }
    }
}

/// Builds the upload of a bank's values, with its identity and the generator of its masks.
#[derive(Clone)]
pub(crate) struct UploadBuilder(pub Arc<BuildFunction>);

type BuildFunction = dyn Fn(&InputFormat, &Identity, &[i64], &mut ChaCha20Rng) -> Result<InputUpload, BundleError>
    + Send
    + Sync;

/// An input that is ready for [`Client::commit_input`].
#[derive(Clone, Debug)]
pub struct StoredInput {
    job: Arc<JobInstance>,
    bank: BankId,
    fingerprint: AmountsFingerprint,
    amounts_tag: Digest,
    file_commitment: Option<Digest>,
    /// The file that a saved input with these amounts must commit to, and the identity that opens commitments.
    required_file: Option<(FileSource, Arc<Identity>)>,
    terms: Option<Arc<Signed<InputTerms>>>,
    has_skipped_ids: bool,
    exceeds_missed_list: bool,
    exceeds_gross_limit: bool,
    is_replacement: bool,
    /// See [`InputRecord::missed_occurrence`].
    missed_occurrence: Option<u32>,
    /// The slot as the client last read it.
    status: SlotStatus,
    /// The tag of a saved input with the same amounts that fewer than 2t+1 parties hold.
    missing_tag: Option<Digest>,
    bundle: BundleId,
    /// The encoded bundle, for all parties or for each.
    payloads: Vec<Bytes>,
    upload: UploadState,
    /// How far the upload runs before the proposal.
    upload_goal: UploadGoal,
}

#[derive(Clone, Debug)]
enum UploadState {
    /// The bundle has not been needed, because the slot holds the same amounts.
    Unsent,
    /// The bundle has reached the parties, or is about to.
    Sent,
    /// The parties refused the bundle, because the job had closed.
    JobClosed,
}

impl StoredInput {
    /// Returns whether the last input of the slot has the same amounts.
    fn has_same_amounts(&self) -> bool {
        self.compare_periods() == Some(Ordering::Equal)
            && (self.status.amounts_tag).is_some_and(|tag| self.fingerprint.matches_tag(tag))
    }

    /// Compares the occurrence that these amounts refer to with that of the slot's last input, if it has one.
    fn compare_periods(&self) -> Option<Ordering> {
        let source = self.missed_occurrence.or(self.job.occurrence);
        (self.status.revision_count > 0).then(|| source.cmp(&self.status.source_occurrence))
    }

    async fn reread_slot<E: Environment>(
        &mut self,
        client: &Client<E>,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        let slot = (&self.job.get_id(), self.missed_occurrence.is_some());
        self.status = read_slot(client, slot, false, deadline).await?;
        Ok(())
    }

    /// Returns whether the last input of the slot can stand for this one. It cannot if it would hide
    /// skipped IDs, and only a replacement withdraws the statement that IDs were skipped.
    fn is_repeated(&self) -> bool {
        let should_change_flag = self.has_skipped_ids || self.is_replacement;
        let needs_revision = should_change_flag
            && match self.read_saved_flag() {
                Some(saved_flag) => saved_flag != self.has_skipped_ids,
                // Reports say that such an input may have skipped IDs, so it can stay.
                None => !self.status.is_closed && !self.status.is_at_limit(),
            };
        self.has_same_amounts()
            && !needs_revision
            && !self.should_replace_file()
            && !self.has_stricter_policy()
    }

    /// Returns whether the last input of the slot has skipped IDs, provided that it has the same amounts.
    fn read_saved_flag(&self) -> Option<bool> {
        (self.status.skip_flag).read_own_flag(|nonce| self.fingerprint.derive_flag_mask(nonce))
    }

    /// Returns the flag of a new proposal. Equal amounts keep a saved statement that IDs were skipped.
    fn build_skip_flag(&self, random: &mut ChaCha20Rng) -> Result<SkipFlag, Refusal> {
        if self.job.get_specification().counterparties.is_none() {
            return Ok(SkipFlag::Plain(false));
        }
        let keeps_flag =
            !self.is_replacement && self.has_same_amounts() && self.read_saved_flag() == Some(true);
        let flags = SkippedIds {
            has_skipped_ids: self.has_skipped_ids || keeps_flag,
            exceeds_missed_list: self.exceeds_missed_list,
            exceeds_gross_limit: self.exceeds_gross_limit,
        };
        let cause = "the slot's status has no `flag_key`";
        let key =
            (self.status.flag_key).ok_or_else(|| Refusal::InvalidRequest(cause.to_owned()))?;
        let derive_mask = |nonce: &_| self.fingerprint.derive_flag_mask(nonce);
        let input = (self.bank, self.amounts_tag);
        Ok(SkipFlag::encrypt_flags(
            key,
            input,
            flags,
            derive_mask,
            random,
        ))
    }

    /// Returns whether this input refuses a job that the last input of the slot accepts.
    fn has_stricter_policy(&self) -> bool {
        // An input to a single job has terms only for follow-ups.
        self.status.saved_policy.as_ref().is_some_and(|saved| {
            (self.terms.as_ref())
                .is_none_or(|terms| terms.value.to_listed_policy().is_stricter_than(saved))
        })
    }

    /// Returns whether the slot is open, and its last input does not commit to the required file.
    fn should_replace_file(&self) -> bool {
        let required = self.required_file.clone().zip(self.status.amounts_tag);
        !self.status.is_closed
            && required.is_some_and(|((file, identity), tag)| {
                let opening = FileOpening::new(&identity, self.job.compute_digest(), tag, file);
                self.status.file_commitment != Some(opening.compute_commitment())
            })
    }

    /// Returns whether a confirmation of the slot's last input takes the place of this bundle.
    fn should_confirm(&self) -> bool {
        self.is_repeated() && (self.status.is_closed || self.status.amounts_tag != self.missing_tag)
    }

    /// Returns whether the next proposal is for this bundle, or confirms it.
    fn proposes_own_bundle(&self) -> bool {
        !self.should_confirm() || self.status.amounts_tag == Some(self.amounts_tag)
    }

    /// Checks that the slot holds these amounts or can accept them.
    fn check_status(&self) -> Result<(), ClientError> {
        let status = &self.status;
        let may_replace = self.is_replacement
            || self.has_same_amounts()
            || self.compare_periods() == Some(Ordering::Greater);
        let is_unrecognized = status.may_have_earlier_key
            && !self.has_same_amounts()
            && self.compare_periods() == Some(Ordering::Equal);
        if status.is_discarded() {
            Err(Refusal::DiscardedInput(self.job.get_id()).into())
        } else if self.is_repeated() {
            Ok(())
        } else if self.compare_periods() == Some(Ordering::Less) {
            let newer_id = self.job.get_id().with_occurrence(status.source_occurrence);
            Err(Refusal::NewerInput(newer_id).into())
        } else if is_unrecognized && (status.is_closed || !may_replace) {
            Err(ClientError::UnknownAmounts(self.job.get_id()))
        } else if status.is_at_limit() && may_replace {
            Err(Refusal::TooManyRevisions.into())
        } else if status.is_closed && self.has_same_amounts() && self.has_stricter_policy() {
            Err(Refusal::EarlierPolicy(self.job.get_id()).into())
        } else if status.is_closed {
            Err(Refusal::JobClosed(self.job.get_id()).into())
        } else if status.revision_count > 0 && !may_replace {
            Err(Refusal::AlreadySubmitted(self.job.get_id()).into())
        } else {
            Ok(())
        }
    }
}

/// Returns the input once its upload has reached `goal`, and that upload. `tag_identity` has the key of the amounts tag.
pub(crate) async fn upload_input<'a, E: Environment>(
    client: &'a Client<E>,
    tag_identity: Arc<Identity>,
    job: &Job,
    (values, options): (InputValues, &SubmitOptions),
    goal: UploadGoal,
    deadline: Timestamp,
) -> Result<(StoredInput, Option<Upload<'a, E>>), ClientError> {
    let has_skipped_ids = !values.skipped_ids.is_empty();
    let (source, values) = (values.source, Arc::new(Zeroizing::new(values.values)));
    let commitment_identity = tag_identity.clone();
    let id = job.get_id();
    let bank = client
        .roster
        .get_bank(client.member)
        .ok_or(Refusal::NotBank)?;
    let version = job.instance.get_specification().roster_version;
    follow_chain(client, |roster| roster.get_version() >= version, deadline).await?;
    // The proof of an input that a closed job has used discloses nothing to that job.
    let policy_refusal = match client.check_policy(job) {
        Err(error @ ClientError::Policy(..)) if options.needs_proof => Some(error),
        outcome => outcome.map(|()| None)?,
    };
    let amounts = values.clone();
    let digest = job.instance.compute_digest();
    let build_bundle = |derived_seed: Option<Seed>, position| {
        let seed = derived_seed.unwrap_or_else(|| client.environment.generate_seed().into());
        let seed = client.upload_seeds.get_or_insert(digest, bank, seed);
        let seed = bind_seed(seed, position, job.missed_occurrence);
        let (member, builder) = (client.member, client.upload_builder.clone());
        let (roster, identity) = (client.roster.clone(), client.identity.clone());
        let (owned, values, tag_identity) = (job.clone(), values.clone(), tag_identity.clone());
        let build = move || {
            let (payloads, bundle, mut fingerprint) = build_upload(
                &roster,
                &identity,
                (member, bank),
                &owned,
                &values,
                &seed,
                builder,
            )?;
            if !Arc::ptr_eq(&tag_identity, &identity) {
                fingerprint = AmountsFingerprint::new(&tag_identity, digest, &values);
            }
            Ok::<_, ClientError>((payloads, bundle, fingerprint))
        };
        async move {
            let upload = client.environment.run_blocking(build).await;
            // The range proof of a large input can take longer than the progress timeout.
            (client.progress).record_activity(client.environment.get_time());
            upload
        }
    };
    let read_status = |is_optimistic| {
        let slot = (&id, job.missed_occurrence.is_some());
        client.read_with_clock(read_slot(client, slot, is_optimistic, deadline), deadline)
    };
    // An outdated position could give a replacement the bundle of an input that it has replaced before.
    let needs_quorum = client.upload_seeds.has_secret()
        || (options.is_replacement && client.upload_seeds.has_seed(digest, bank));
    let (first_bundle, mut status) = if needs_quorum || options.is_replacement {
        (None, read_status(!needs_quorum).await?)
    } else {
        let (bundle, status) = tokio::try_join!(build_bundle(None, 0), read_status(true))?;
        (Some(bundle).filter(|_| status.position == 0), status)
    };
    let (payloads, bundle, fingerprint) = match first_bundle {
        Some(bundle) => bundle,
        None => {
            let seed = (client.upload_seeds).derive_seed(digest, bank, status.position);
            build_bundle(seed, status.position).await?
        }
    };
    // The first answer may come from a party that has missed an approval.
    if check_approvals(client, job, status.approved_version).is_err() {
        status = read_status(false).await?;
        check_approvals(client, job, status.approved_version)?;
    }
    let bounds = check_bounds(client, job, amounts.clone(), status.slot_count, deadline).await?;
    let needs_terms = job.instance.occurrence.is_some()
        || FollowUpConsent::new(&job.instance, &job.program, &client.policy).is_some();
    let recipients = needs_terms.then(|| split_recipients(client, status.approved_version));
    let terms = recipients.transpose()?.map(|(mut policy, approvals)| {
        (policy.programs).extend(job.approved_program.map(|digest| digest.to_string()));
        let terms = InputTerms {
            bounds,
            approvals: Some(approvals),
            late: job.late_terms.as_deref().cloned(),
            ..InputTerms::new(&job.instance, &job.program, bundle.header.digest, &policy)
        };
        Arc::new(Signed::new(
            &client.roster,
            &client.identity,
            client.member,
            terms,
        ))
    });
    let exceeds_gross_limit = (terms.iter().flat_map(|terms| &terms.value.follow_ups))
        .filter_map(|consent| consent.gross_limit_hundredths)
        .any(|limit| find_excessive_sign(&amounts, false, limit.into()).is_some());
    let amounts_tag = fingerprint.create_tag(mark_salt(bundle.header.digest));
    let opening = (source.clone())
        .map(|file| FileOpening::new(&commitment_identity, digest, amounts_tag, file));
    let mut input = StoredInput {
        terms,
        job: job.instance.clone(),
        bank,
        amounts_tag,
        file_commitment: opening.as_ref().map(FileOpening::compute_commitment),
        fingerprint,
        required_file: (source.zip(Some(commitment_identity)))
            .filter(|_| options.needs_proof && options.is_replacement),
        has_skipped_ids,
        exceeds_missed_list: job.exceeds_missed_list,
        exceeds_gross_limit,
        is_replacement: options.is_replacement,
        missed_occurrence: job.missed_occurrence,
        status,
        missing_tag: None,
        bundle,
        payloads,
        upload: UploadState::Unsent,
        upload_goal: match goal {
            UploadGoal::Proposal if !job.program.get_input_ranges(bank.to_index()).is_empty() => {
                UploadGoal::VerifiedProposal
            }
            goal => goal,
        },
    };
    if let Some(error) = policy_refusal.filter(|_| !input.status.is_closed || !input.is_repeated())
    {
        return Err(error);
    }
    input.check_status()?;
    let upload = upload_bundle(client, &mut input, deadline).await?;
    Ok((input, upload))
}

/// Starts to upload the bundle if it is needed and unsent. Returns the upload once it has reached `goal`.
async fn upload_bundle<'a, E: Environment>(
    client: &'a Client<E>,
    input: &mut StoredInput,
    deadline: Timestamp,
) -> Result<Option<Upload<'a, E>>, ClientError> {
    if input.should_confirm() {
        client
            .upload_seeds
            .remove_seed(input.job.compute_digest(), input.bank);
        return Ok(None);
    }
    // Attempts that keep failing, as during full disks, must not use up the receipts of the register.
    let goal = match input.status.has_undecided_input {
        true => UploadGoal::Quorum,
        false => input.upload_goal,
    };
    let mut upload = start_upload(client, input, 0);
    match upload.advance_to_goal(goal, deadline).await {
        Ok(()) => input.upload = UploadState::Sent,
        // An earlier submission of these amounts may be in the plan.
        Err(ClientError::Refused(Refusal::JobClosed(_))) => {
            input.upload = UploadState::JobClosed;
            input.reread_slot(client, deadline).await?;
            input.check_status()?;
            return Ok(None);
        }
        Err(error) => return Err(error),
    }
    Ok(Some(upload))
}

fn start_upload<'a, E: Environment>(
    client: &'a Client<E>,
    input: &StoredInput,
    attempt: u32,
) -> Upload<'a, E> {
    let (bundle, payloads) = (input.bundle.clone(), input.payloads.clone());
    let (bank, amounts_tag) = (input.bank, input.amounts_tag);
    Upload::new(
        client,
        &input.job,
        bank,
        bundle,
        amounts_tag,
        payloads,
        attempt,
    )
}

fn draw_nonce(client: &Client<impl Environment>) -> u64 {
    ChaCha20Rng::from_seed(client.environment.generate_seed()).random()
}

/// Proposes `input`, or a confirmation, until one is decided. `upload` continues meanwhile.
pub(crate) async fn commit_input<'a, E: Environment>(
    client: &'a Client<E>,
    mut input: StoredInput,
    mut upload: Option<Upload<'a, E>>,
    deadline: Timestamp,
) -> Result<InputReceipt, ClientError> {
    let mut proposal = build_proposal(client, &input)?;
    loop {
        // A closed slot takes no other bundle, so its input can only be repaired.
        let can_upload = !input.status.is_closed || input.proposes_own_bundle();
        client.record_proposal()?;
        let commit =
            Commit::send_proposal(client, (&input.job, input.bank, &input.status), &proposal);
        match commit
            .wait_for_outcome(&mut upload, can_upload, deadline)
            .await?
        {
            ProposalOutcome::Saved(receipt) => {
                client
                    .upload_seeds
                    .remove_seed(input.job.compute_digest(), input.bank);
                return Ok(*receipt);
            }
            ProposalOutcome::Superseded => {}
            ProposalOutcome::WrongTime => client.compare_clocks(deadline).await?,
            ProposalOutcome::InputMissing if input.proposes_own_bundle() => {
                upload = Some(start_upload(client, &input, draw_nonce(client) as u32));
                continue;
            }
            ProposalOutcome::InputMissing => input.missing_tag = input.status.amounts_tag,
        }
        input.reread_slot(client, deadline).await?;
        input.check_status()?;
        upload.take_if(|_| !input.proposes_own_bundle());
        if matches!(input.upload, UploadState::Unsent) {
            upload = upload_bundle(client, &mut input, deadline).await?;
        }
        proposal = build_proposal(client, &input)?;
    }
}

fn build_proposal<E: Environment>(
    client: &Client<E>,
    input: &StoredInput,
) -> Result<InputProposal, Refusal> {
    if input.should_confirm() {
        let nonce = draw_nonce(client);
        return Ok(InputProposal::Confirmation { nonce });
    }
    if !matches!(input.upload, UploadState::Sent) {
        return Err(Refusal::JobClosed(input.job.get_id()));
    }
    let random = &mut ChaCha20Rng::from_seed(client.environment.generate_seed());
    let record = InputRecord {
        approved_recipients: Vec::new(),
        is_upgraded: false,
        missed_occurrence: input.missed_occurrence,
        file_commitment: input.file_commitment,
        bundle: input.bundle.clone(),
        amounts_tag: input.amounts_tag,
        committed_at: client.get_wall_time(),
        occurrence: input.job.occurrence,
        terms: input.terms.clone(),
        skip_flag: input.build_skip_flag(random)?,
    };
    Ok(InputProposal::Input(record))
}

/// Reads the bank's slot from a quorum. With `is_optimistic`, a first answer that shows an empty
/// slot suffices, because the commit detects if it is outdated.
pub(super) async fn read_slot<E: Environment>(
    client: &Client<E>,
    (id, is_late): (&JobId, bool),
    is_optimistic: bool,
    deadline: Timestamp,
) -> Result<SlotStatus, ClientError> {
    let request = match is_late {
        true => RequestBody::GetLateSlot(id.clone()),
        false => RequestBody::GetSlot(id.clone()),
    };
    request_slot(client, request, is_optimistic, deadline).await
}

/// Like [`read_slot`], for any `request` that is answered with a slot.
pub(super) async fn request_slot<E: Environment>(
    client: &Client<E>,
    request: RequestBody,
    is_optimistic: bool,
    deadline: Timestamp,
) -> Result<SlotStatus, ClientError> {
    let mut exchange = Exchange::start_request(client, "reading the input slot", request, deadline);
    let (mut approved_version, mut next_occurrences) = (0, Vec::new());
    let (mut latest, mut may_be_sealed, mut slot_count) = (SlotStatus::default(), true, 0);
    let (threshold, mut absence_count) = (client.roster.get_parameters().threshold, 0);
    let mut flag_key = None;
    for _ in 0..client.get_quorum_size() {
        if let (_, ResponseBody::Slot(mut status)) = exchange.receive_answer().await? {
            may_be_sealed &= std::mem::take(&mut status.may_be_sealed);
            slot_count = slot_count.max(std::mem::take(&mut status.slot_count));
            approved_version = approved_version.max(std::mem::take(&mut status.approved_version));
            flag_key = flag_key.or(status.flag_key.take());
            next_occurrences.extend(status.next_occurrence.take());
            // No t parties can close an empty slot. If they are right, the commit is superseded.
            let is_absent = status.is_closed && status.revision_count == 0;
            absence_count += usize::from(is_absent);
            if is_absent && absence_count <= threshold {
                *status = SlotStatus::default();
            }
            latest = std::cmp::max_by_key(latest, *status, |slot| {
                (
                    slot.position,
                    slot.is_discarded(),
                    slot.is_closed,
                    slot.amounts_tag.is_none(),
                    slot.has_undecided_input,
                    // A party that lags lacks the bank's latest approvals.
                    (slot.saved_policy.as_ref()).map(|policy| policy.recipients.len()),
                )
            });
        }
        if is_optimistic && !may_be_sealed && absence_count == 0 && latest == SlotStatus::default()
        {
            break;
        }
        exchange.relay_to_undialed_parties();
    }
    // No t parties can make the client pass over an occurrence.
    next_occurrences.sort_unstable();
    Ok(SlotStatus {
        flag_key,
        slot_count,
        approved_version,
        next_occurrence: next_occurrences.into_iter().nth_back(threshold),
        ..latest
    })
}

/// Returns the encoded bundle, the names of the blobs that all parties store, and the fingerprint of the
/// amounts.
fn build_upload(
    roster: &Roster,
    identity: &Identity,
    (member, bank): (MemberId, BankId),
    job: &Job,
    values: &[i64],
    seed: &[u8; 32],
    builder: Option<UploadBuilder>,
) -> Result<(Vec<Bytes>, BundleId, AmountsFingerprint), ClientError> {
    let digest = job.instance.compute_digest();
    let fingerprint = AmountsFingerprint::new(identity, digest, values);
    let mut random = fingerprint.create_generator(roster.get_epoch(), seed);
    let format = InputFormat {
        roster,
        bank: member,
        binding: digest.0,
        layout: &job.program.get_input_layout(bank.to_index()),
        ranges: &job.program.get_input_ranges(bank.to_index()),
    };
    let upload = match builder {
        Some(builder) => builder.0(&format, identity, values, &mut random)?,
        None => {
            let cleartext = match &*job.program {
                Program::Report(parameters) => parameters.encode_input(values)?,
                Program::ReportSet(set) => set.get_input_parameters().encode_input(values)?,
                Program::Custom(program) => program.encode_input(bank.to_index(), values)?,
            };
            match job.instance.get_specification().has_coded_inputs {
                true => format.build_coded_upload(identity, &cleartext, &mut random)?,
                false => format.build_upload(identity, &cleartext, &mut random)?,
            }
        }
    };
    Ok((upload.data.into_payloads(), upload.bundle, fingerprint))
}
