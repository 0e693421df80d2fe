//! The step before a proposal, in which the parties check it and reserve capacity for its jobs.
//!
//! One party's proposal can take effect, so only a refusal before the first is certain to change nothing.

use std::time::Duration;

use quorate_api::follow_up::FollowUpRefusal;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ReservationState, ResponseBody};
use quorate_api::specification::{Definition, Specification};
use quorate_circuit::Program;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::client::Client;
use crate::definition::creation::propose_definition;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;

/// The bounds of the longest random delay after a contended reservation. It doubles each time.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The bounds of the wait for further answers, after 2t+1 that disagree.
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(500);
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(8);
/// An older reservation is renewed before the proposal, because the parties drop it after 15 s.
const MAX_RESERVATION_AGE: Duration = Duration::from_secs(2);

/// Returns how many active jobs a job with `program` counts as.
pub(crate) fn count_jobs(program: &Program) -> usize {
    match program {
        Program::ReportSet(set) => set.reports.len(),
        _ => 1,
    }
}

/// Like [`propose_definition`], after a quorum has accepted the job, which runs `program`, and after
/// `upload` has stored its content. The two overlap with reading the parties' time, which dates the job.
pub(crate) async fn reserve_and_propose<E: Environment>(
    client: &Client<E>,
    specification: &Specification,
    program: &Program,
    upload: impl Future<Output = Result<(), ClientError>>,
    deadline: Timestamp,
) -> Result<Option<Signed<Definition>>, ClientError> {
    let reserve_capacity = || async {
        let definition = Definition {
            specification: specification.clone(),
            created_at: client.get_wall_time(),
        };
        definition.validate_fields(&client.roster)?;
        let definition = Signed::new(&client.roster, &client.identity, client.member, definition);
        let jobs = (&specification.id, count_jobs(program));
        reserve_jobs(client, jobs, Some(&definition), deadline).await?;
        Ok(client.compute_deadline(MAX_RESERVATION_AGE))
    };
    let comparison = client.compare_clocks(deadline);
    let ((), renew_at, ()) = tokio::try_join!(biased; upload, reserve_capacity(), comparison)?;
    if client.environment.get_time() > renew_at {
        reserve_capacity().await?;
    }
    let propose = async {
        loop {
            match propose_definition(client, specification.clone(), deadline).await {
                Err(ClientError::Refused(Refusal::NotReserved)) => reserve_capacity().await?,
                outcome => return outcome,
            };
        }
    };
    (propose.await).map_err(|error| weaken_refusal("creating the job", error))
}

/// Returns once a quorum has accepted any `definition`, and lets `job` count as `job_count` active jobs.
pub(crate) async fn reserve_jobs<E: Environment>(
    client: &Client<E>,
    (job, job_count): (&JobId, usize),
    definition: Option<&Signed<Definition>>,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let start_exchange = |job_count, definition: Option<&Signed<Definition>>| {
        let request = RequestBody::ReserveJobs {
            job: job.clone(),
            job_count,
            definition: definition.cloned().map(Box::new),
        };
        Exchange::start_request(client, "checking the job", request, deadline)
    };
    let (mut backoff, mut grace_period) = (MIN_BACKOFF, MIN_GRACE_PERIOD);
    loop {
        let exchange = start_exchange(job_count, definition);
        let state = collect_states(client, exchange, &mut grace_period).await?;
        if state == ReservationState::Granted {
            return Ok(());
        }
        // Partial reservations of concurrent requests would block each other.
        let accept = |_, answer| matches!(answer, ResponseBody::Reservation(_)).then_some(());
        start_exchange(0, None).collect_quorum(accept).await?;
        if state == ReservationState::Full {
            return Err(Refusal::TooManyJobs.into());
        }
        let fraction = ChaCha20Rng::from_seed(client.environment.generate_seed()).random();
        let retry_at = client.compute_deadline(backoff.mul_f64(fraction));
        client.sleep_until(retry_at.min(deadline)).await;
        backoff = MAX_BACKOFF.min(2 * backoff);
    }
}

/// Returns `Granted` or `Full` once any 2t+1 answers support it. Returns `Contended` once the other
/// parties cannot change that, or `grace_period` after the first 2t+1 answers, which then doubles.
async fn collect_states<E: Environment>(
    client: &Client<E>,
    mut exchange: Exchange<'_, E>,
    grace_period: &mut Duration,
) -> Result<ReservationState, ClientError> {
    let accept = |_, answer| match answer {
        ResponseBody::Reservation(state) => Some(state),
        _ => None,
    };
    let mut states = exchange.collect_quorum(accept).await?;
    let (quorum_size, retry_at) = (states.len(), client.compute_deadline(*grace_period));
    loop {
        let count_states = |expected| states.iter().filter(|entry| entry.1 == expected).count();
        let granted_count = count_states(ReservationState::Granted);
        let reserved_count = granted_count + count_states(ReservationState::Provisional);
        let full_count = count_states(ReservationState::Full);
        let silent_count = client.roster.get_parties().len() - states.len();
        if granted_count > 0 && reserved_count >= quorum_size {
            return Ok(ReservationState::Granted);
        } else if full_count >= quorum_size {
            return Ok(ReservationState::Full);
        } else if silent_count == 0 || reserved_count.max(full_count) + silent_count < quorum_size {
            return Ok(ReservationState::Contended);
        }
        let Some((party, answer)) = exchange.receive_answer_before(retry_at).await? else {
            *grace_period = MAX_GRACE_PERIOD.min(2 * *grace_period);
            return Ok(ReservationState::Contended);
        };
        states.extend(accept(party, answer).map(|state| (party, state)));
    }
}

/// Turns a refusal that follows a proposal into an unknown outcome, unless every party must share it.
pub(crate) fn weaken_refusal(activity: &'static str, error: ClientError) -> ClientError {
    match error {
        ClientError::Refused(
            refusal @ (Refusal::ClockSkew
            | Refusal::NotRestatable(_)
            | Refusal::FollowUp(..)
            | Refusal::RestatementWindow(..)
            | Refusal::Storage(_)
            | Refusal::TooManyJobs),
        ) if refusal.get_follow_up_rule().is_none_or(|rule| {
            matches!(
                rule,
                FollowUpRefusal::Unfinished | FollowUpRefusal::Window(_)
            )
        }) =>
        {
            ClientError::Timeout {
                is_disconnected: false,
                activity,
                answer_count: 0,
                refusal: Some(refusal),
            }
        }
        error => error,
    }
}
