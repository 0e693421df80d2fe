//! Submits a bank's input: stores the bundle at a quorum, then commits it to the bank's slot.

use std::sync::Arc;

use quorate_circuit::Program;
use quorate_protocol::bundle::Bundle;
use quorate_protocol::content::ContentId;
use quorate_protocol::dealing::DealtBundle;
use quorate_protocol::directory::limits::MAX_REVISION_COUNT;
use quorate_protocol::directory::{
    BundleId, BundleStored, InputReceipt, InputRecord, InputSaved, JobId, JobInstance, Refusal,
    RequestBody, ResponseBody, Signatures, SlotStatus, verify_statement,
};
use quorate_protocol::identity::Identity;
use quorate_protocol::ids::{Digest, PartyId};
use quorate_protocol::roster::Roster;
use quorate_protocol::time::Timestamp;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::amounts_tag::AmountsFingerprint;
use crate::client::Client;
use crate::environment::Environment;
use crate::error::ClientError;
use crate::exchange::Exchange;
use crate::job::Job;

/// An input that is ready for [`Client::commit_input`].
#[derive(Clone, Debug)]
pub struct StoredInput {
    job: Arc<JobInstance>,
    bank: PartyId,
    fingerprint: AmountsFingerprint,
    amounts_tag: Digest,
    is_replacement: bool,
    revision: u32,
    /// Whether a quorum reported that `revision` is the last one and holds the same amounts.
    is_repeated: bool,
    /// The bundle with 2t+1 storage receipts, unless it was not needed or the job had closed.
    bundle: Option<(BundleId, Signatures)>,
}

impl StoredInput {
    /// Chooses the revision to commit or to confirm, from the slot's `status`.
    fn choose_revision(&mut self, status: SlotStatus) -> Result<(), Refusal> {
        self.is_repeated =
            (status.amounts_tag).is_some_and(|tag| self.fingerprint.matches_tag(tag));
        if self.is_repeated {
            self.revision = status.revision_count.saturating_sub(1);
            self.bundle = None;
            Ok(())
        } else if status.revision_count >= MAX_REVISION_COUNT && self.is_replacement {
            Err(Refusal::TooManyRevisions)
        } else if status.is_closed {
            Err(Refusal::JobClosed(self.job.get_id()))
        } else if status.revision_count > 0 && !self.is_replacement {
            Err(Refusal::AlreadySubmitted(self.job.get_id()))
        } else {
            self.revision = status.revision_count;
            Ok(())
        }
    }
}

impl<E: Environment> Client<E> {
    /// Saves `values` as this bank's input, and returns once they are in the job's plan.
    ///
    /// Repeating the call with equal values is a success. Other values need `is_replacement`.
    pub async fn submit_input(
        &self,
        job: &Job,
        values: Vec<i64>,
        is_replacement: bool,
        deadline: Timestamp,
    ) -> Result<InputReceipt, ClientError> {
        let (input, upload) = self
            .upload_input(job, values, is_replacement, deadline)
            .await?;
        // Explicit shares are expensive to repair, so slower parties get theirs during the commit.
        let continue_upload = async {
            if let Some(mut upload) = upload.filter(|_| self.roster.get_parameters().is_dealt) {
                while upload.receive_answer().await.is_ok() {}
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            receipt = self.commit_input(input, deadline) => receipt,
            receipt = continue_upload => receipt,
        }
    }

    /// The first half of [`Self::submit_input`]: uploads the bundle without changing the job.
    pub async fn store_input(
        &self,
        job: &Job,
        values: Vec<i64>,
        is_replacement: bool,
        deadline: Timestamp,
    ) -> Result<StoredInput, ClientError> {
        Ok(self
            .upload_input(job, values, is_replacement, deadline)
            .await?
            .0)
    }

    /// Returns the stored input, and the exchange with the parties that have not answered yet.
    async fn upload_input(
        &self,
        job: &Job,
        values: Vec<i64>,
        is_replacement: bool,
        deadline: Timestamp,
    ) -> Result<(StoredInput, Option<Exchange<'_, E>>), ClientError> {
        let values = Zeroizing::new(values);
        let id = job.get_id();
        let bank = self.roster.get_party(self.member).ok_or(Refusal::NotBank)?;
        self.check_policy(job)?;
        let (roster, identity, owned) = (self.roster.clone(), self.identity.clone(), job.clone());
        let seed = Zeroizing::new(self.environment.generate_seed());
        let build = move || build_upload(&roster, &identity, bank, &owned, &values, &seed);
        let build_bundle = self.environment.run_blocking(build);
        let ((requests, bundle, fingerprint), status) =
            tokio::try_join!(build_bundle, self.read_slot(&id, true, deadline))?;
        let mut input = StoredInput {
            job: job.instance.clone(),
            bank,
            amounts_tag: fingerprint.create_tag(bundle.header.digest),
            fingerprint,
            is_replacement,
            revision: 0,
            is_repeated: false,
            bundle: None,
        };
        input.choose_revision(status)?;
        if input.is_repeated {
            return Ok((input, None));
        }
        let statement = BundleStored {
            job: job.instance.compute_digest(),
            bank,
            bundle: &bundle,
        };
        let mut upload = Exchange::start_upload(self, "storing the input", requests, deadline);
        let receipts = upload
            .collect_quorum(|party, answer| match answer {
                ResponseBody::BundleStored(signature) => {
                    verify_statement(&self.roster, party, &statement, &signature)
                        .ok()
                        .map(|()| signature)
                }
                _ => None,
            })
            .await;
        match receipts {
            Ok(receipts) => input.bundle = Some((bundle, Signatures(receipts))),
            // The commit finds out whether an earlier submission of these amounts is in the plan.
            Err(ClientError::Refused(Refusal::JobClosed(_))) => {}
            Err(error) => return Err(error),
        }
        Ok((input, Some(upload)))
    }

    /// The second half of [`Self::submit_input`]: proposes the stored bundle for the bank's slot.
    pub async fn commit_input(
        &self,
        mut input: StoredInput,
        deadline: Timestamp,
    ) -> Result<InputReceipt, ClientError> {
        let id = input.job.get_id();
        loop {
            match self.decide_revision(&input, deadline).await {
                Ok(receipt) => {
                    let is_own = |(bundle, _): &(BundleId, _)| *bundle == receipt.record.bundle;
                    let is_confirmed = input.is_repeated
                        && input.fingerprint.matches_tag(receipt.record.amounts_tag);
                    if input.bundle.as_ref().is_some_and(is_own) || is_confirmed {
                        return Ok(receipt);
                    }
                }
                Err(ClientError::Refused(Refusal::JobClosed(_))) => {}
                Err(error) => return Err(error),
            }
            // Another submission or the closing of the job won the revision.
            input.choose_revision(self.read_slot(&id, false, deadline).await?)?;
        }
    }

    /// Reads the bank's slot from a quorum. With `is_optimistic`, a first answer that shows an empty
    /// slot suffices, because the commit detects if it is outdated.
    async fn read_slot(
        &self,
        id: &JobId,
        is_optimistic: bool,
        deadline: Timestamp,
    ) -> Result<SlotStatus, ClientError> {
        let mut exchange = Exchange::start_request(
            self,
            "reading the input slot",
            RequestBody::GetSlot(id.clone()),
            deadline,
        );
        let mut latest = SlotStatus::default();
        for _ in 0..self.get_quorum_size() {
            if let (_, ResponseBody::Slot(status)) = exchange.receive_answer().await? {
                latest = std::cmp::max_by_key(latest, status, |slot| {
                    (slot.revision_count, slot.is_closed)
                });
            }
            if is_optimistic && latest == SlotStatus::default() {
                break;
            }
        }
        Ok(latest)
    }

    /// Returns the receipt of the input that the revision decides, which may be another client's.
    async fn decide_revision(
        &self,
        input: &StoredInput,
        deadline: Timestamp,
    ) -> Result<InputReceipt, ClientError> {
        let (bank, revision) = (input.bank, input.revision);
        let proposal = input.bundle.clone().map(|(bundle, receipts)| {
            let record = InputRecord {
                bundle,
                amounts_tag: input.amounts_tag,
                committed_at: self.environment.get_time(),
                occurrence: input.job.occurrence,
            };
            Box::new((record, receipts))
        });
        let request = RequestBody::CommitInput {
            job: input.job.get_id(),
            revision,
            proposal,
        };
        let mut exchange = Exchange::start_request(self, "committing the input", request, deadline);
        let job = input.job.compute_digest();
        let mut answers = Vec::new();
        loop {
            let (party, ResponseBody::InputSaved(record, signature)) =
                exchange.receive_answer().await?
            else {
                continue;
            };
            let statement = InputSaved {
                job,
                bank,
                revision,
                record: &record,
            };
            if verify_statement(&self.roster, party, &statement, &signature).is_ok() {
                answers.push((record.clone(), (party, signature)));
            }
            let matching = answers.iter().filter(|(other, _)| *other == record);
            let signatures = Signatures(matching.map(|(_, signature)| *signature).collect());
            if signatures.0.len() >= self.get_quorum_size() {
                return Ok(InputReceipt {
                    job: (*input.job).clone(),
                    bank,
                    revision,
                    record: *record,
                    signatures,
                });
            }
        }
    }
}

/// Returns the upload requests, the names of the blobs that all parties store, and the fingerprint of the
/// amounts.
fn build_upload(
    roster: &Roster,
    identity: &Identity,
    bank: PartyId,
    job: &Job,
    values: &[i64],
    seed: &[u8; 32],
) -> Result<(Vec<RequestBody>, BundleId, AmountsFingerprint), ClientError> {
    let mut random = ChaCha20Rng::from_seed(*seed);
    let digest = job.instance.compute_digest();
    let cleartext = match &*job.program {
        Program::Report(parameters) => parameters.encode_input(values, &mut random)?,
        Program::Custom(program) => program.encode_input(bank.to_index(), values)?,
    };
    let layout = job.program.get_input_layout(bank.to_index());
    let (header, uploads, parts) = if roster.get_parameters().is_dealt {
        let bundle = DealtBundle::share_values(
            roster,
            identity,
            bank,
            digest,
            &layout,
            &cleartext,
            &mut random,
        )?;
        (bundle.header, bundle.corrections, Vec::new())
    } else {
        let bundle = Bundle::mask_values(
            roster,
            identity,
            bank,
            digest,
            &layout,
            &cleartext,
            &mut random,
        )?;
        let parts = bundle.header.value.parts.iter().map(|part| ContentId {
            digest: part.digest,
            size_bytes: part.layout.get_size_bytes() as u64,
        });
        (bundle.encode_header(), vec![bundle.parts], parts.collect())
    };
    let bundle_id = BundleId {
        header: ContentId::from_bytes(&header),
        parts,
    };
    let requests = uploads.into_iter().map(|parts| RequestBody::StoreBundle {
        job: job.get_id(),
        header: header.clone(),
        parts,
    });
    Ok((
        requests.collect(),
        bundle_id,
        AmountsFingerprint::new(identity, digest, values),
    ))
}
