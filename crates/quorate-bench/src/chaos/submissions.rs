//! One bank's submissions to one job: plain, repeated, conflicting, replaced, late or interrupted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, NetworkClient};
use quorate_sim::history::{EventKind, InputSeed, Submission, SubmitOutcome};
use quorate_types::ids::BankId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use super::Run;
use super::input_copies::inspect_copies;
use super::load::{
    CALL_TIMEOUT, CreatedJob, MAX_CLIENT_LIFETIME, connect_client, draw_duration, record_list,
};
use super::storage_outage::repeat_during_outage;

const MAX_SUBMISSION_DELAY: Duration = Duration::from_millis(1500);
/// A late bank starts this long before the deadline at most, so that it competes with the closing.
const MAX_LATE_MARGIN: Duration = Duration::from_secs(1);

/// The client side of one slot.
pub struct Submitter {
    run: Arc<Run>,
    job: CreatedJob,
    bank: BankId,
    seed: u64,
    /// The input of each call so far.
    attempted_inputs: Mutex<Vec<InputSeed>>,
}

impl Submitter {
    pub fn new(run: Arc<Run>, job: CreatedJob, bank: BankId, seed: u64) -> Self {
        Self {
            run,
            job,
            bank,
            seed,
            attempted_inputs: Mutex::default(),
        }
    }

    /// Draws the bank's behaviour and performs it. With `is_punctual`, it submits once, in time.
    pub async fn submit_inputs(self, is_punctual: bool) {
        if let Err(error) = self.perform_behaviour(is_punctual).await {
            self.report_error(&error);
        }
    }

    /// Submits once with `client`, whose bank may have joined after the job or may lose its key meanwhile.
    pub async fn submit_as_added_bank(self, client: NetworkClient) {
        if let Err(error) = self
            .submit_input(&client, InputSeed(self.seed), false)
            .await
            && !matches!(
                error.downcast_ref(),
                Some(
                    ClientError::ConnectionRefused(_)
                        | ClientError::Refused(Refusal::JoinedLater(_) | Refusal::NotMember)
                )
            )
            // After its proposal, the same refusal of the key or the connection is an unknown outcome.
            && !matches!(
                error.downcast_ref(),
                Some(ClientError::UnconfirmedChange(cause))
                    if *cause == Refusal::NotMember.to_string()
                        || cause.starts_with(&ClientError::ConnectionRefused(String::new()).to_string())
            )
        {
            self.report_error(&error);
        }
    }

    /// Returns whether the key of `client` has changed since the job was created.
    fn has_new_key(&self, client: &NetworkClient) -> bool {
        let (chain, specification) = (
            client.get_chain(),
            self.job.job.instance.get_specification(),
        );
        let get_keys = |version| {
            Some(
                chain
                    .get_ancestor(version)?
                    .get_member(client.get_member())?
                    .keys,
            )
        };
        get_keys(specification.roster_version) != get_keys(chain.get_version())
    }

    /// Returns whether more than one call has submitted `input`.
    fn is_repeated(&self, input: InputSeed) -> bool {
        let inputs = self.attempted_inputs.lock();
        inputs.iter().filter(|&&other| other == input).count() > 1
    }

    fn report_error(&self, error: &anyhow::Error) {
        let description = format!("{}, {}: {error:#}", self.job.job.get_id(), self.bank);
        self.run.recorder.report_anomaly(description);
    }

    async fn perform_behaviour(&self, is_punctual: bool) -> anyhow::Result<()> {
        let random = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let client = self.run.testbed.get_bank(self.bank.to_index())?;
        let [first, second] = [self.seed, self.seed.wrapping_add(1)].map(InputSeed);
        let submit = |input, is_replacement| self.submit_input(client, input, is_replacement);
        sleep(draw_duration(MAX_SUBMISSION_DELAY, random)).await;
        match random.random_range(0..100) {
            _ if is_punctual => submit(first, false).await,
            0..3 => {
                self.submit_and_die(first, false, random).await?;
                submit(first, false).await
            }
            3 => self.submit_and_die(first, false, random).await,
            4 => {
                self.submit_and_die(first, false, random).await?;
                submit(second, random.random()).await
            }
            5..8 => {
                submit(first, false).await?;
                sleep(draw_duration(4 * MAX_SUBMISSION_DELAY, random)).await;
                submit(first, false).await
            }
            8..12 => {
                submit(first, false).await?;
                submit(second, random.random()).await
            }
            12..15 => {
                let other = if random.random() { first } else { second };
                let outcomes = tokio::join!(submit(first, false), submit(other, random.random()));
                outcomes.0.and(outcomes.1)
            }
            15 => {
                let now = client.get_wall_time() + draw_duration(MAX_LATE_MARGIN, random);
                sleep(self.job.job.instance.get_deadline() - now).await;
                submit(first, false).await
            }
            16..18 => {
                submit(first, false).await?;
                self.submit_and_die(second, true, random).await?;
                submit(first, true).await
            }
            _ => submit(first, false).await,
        }
    }

    /// Submits through a new client, whose connections close at a random time.
    async fn submit_and_die(
        &self,
        input: InputSeed,
        is_replacement: bool,
        random: &mut impl Rng,
    ) -> anyhow::Result<()> {
        let client = connect_client(&self.run, self.bank)?;
        let lifetime = draw_duration(MAX_CLIENT_LIFETIME, random);
        let submission = timeout(lifetime, self.submit_input(&client, input, is_replacement));
        submission.await.unwrap_or(Ok(()))
    }

    async fn submit_input(
        &self,
        client: &NetworkClient,
        input: InputSeed,
        is_replacement: bool,
    ) -> anyhow::Result<()> {
        let build_submission = |id| Submission {
            id,
            job: self.job.job.get_id().to_string(),
            bank: self.bank,
            input,
            is_replacement,
        };
        let recorder = &self.run.recorder;
        let id =
            recorder.record_numbered_event(|id| EventKind::SubmitStarted(build_submission(id)));
        let deadline = client.compute_deadline(CALL_TIMEOUT);
        let submission = repeat_during_outage(&self.run, || async {
            let job = client.get_job(&self.job.job.get_id(), deadline).await?;
            let job = job.with_approval(self.job.job.instance.get_specification().program.digest);
            let job = job.with_restatement_consent(true);
            let values = self.job.shape.generate_values(self.bank, input);
            let values = record_list(&self.run, &job).select_amounts(&values);
            self.attempted_inputs.lock().push(input);
            (client.submit_input(&job, values, is_replacement, deadline)).await
        });
        let outcome = match submission.await {
            Ok(receipt) => {
                receipt.verify(client.get_roster())?;
                let age = client.get_wall_time() - receipt.record.committed_at;
                let job = self.job.job.get_id().to_string();
                recorder.record_input_time(job, recorder.get_time().saturating_sub(age));
                inspect_copies(&self.run, client, &self.job, &receipt);
                SubmitOutcome::Saved
            }
            // A new key does not recognize the amounts that its predecessor has submitted.
            Err(ClientError::UnknownAmounts(_))
                if self.run.options.chaos.change_parties
                    && self.has_new_key(client)
                    && self.is_repeated(input) =>
            {
                SubmitOutcome::Unknown
            }
            Err(ClientError::UnknownAmounts(_)) if self.has_new_key(client) => {
                SubmitOutcome::Refused
            }
            Err(ClientError::Refused(Refusal::JobClosed(_) | Refusal::AlreadySubmitted(_))) => {
                SubmitOutcome::Refused
            }
            Err(error) if self.job.is_expiry(&self.run, &error) => SubmitOutcome::Unknown,
            Err(error) => return Err(error).context("submitting"),
        };
        recorder.record_event(EventKind::SubmitEnded(build_submission(id), outcome));
        Ok(())
    }
}
