//! The operations that define jobs, and that read their state and that of the cluster.

use std::sync::Arc;

use quorate_api::job_filter::{JobFilter, StateFilter};
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::refusal::Refusal;
use quorate_api::request::RequestBody;
use quorate_api::specification::{JobInstance, SpecificationError};
use quorate_api::statement::JobCancelled;
use quorate_circuit::Program;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::client::reservation::{reserve_and_propose, weaken_refusal};
use crate::definition::amendment::{AmendmentCheck, AmendmentOptions, ListSource};
use crate::definition::content::{restore_unchunked_list, store_content};
use crate::definition::creation::{JobParameters, await_completion, find_repeated_program};
use crate::definition::follow_up::check_follow_up;
use crate::definition::options::parse_time;
use crate::definition::restatement::RestatementOptions;
use crate::definition::{amendment, restatement};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::programs::report_set::{JobTables, download_tables};
use crate::state::cluster;
use crate::state::cluster::ClusterStatus;
use crate::state::job::{
    Job, ReadPurpose, build_as_of_error, download_job, read_amendments, read_definition,
    read_schedule,
};
use crate::state::listing::ListOptions;
use crate::state::status::{
    GRACE_PERIOD, JobStatus, find_last_result, list_filtered_jobs, read_status,
};

impl<E: Environment> Client<E> {
    /// Changes the series `id` from its next occurrence on, and returns that occurrence.
    /// Repeating the call is a success, and makes no further amendment.
    pub async fn amend_series(
        &self,
        id: &JobId,
        options: AmendmentOptions,
        list: Option<ListSource>,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        let changes = &Arc::new((options, list));
        self.follow_epochs(|client| async move {
            amendment::amend_series(&client, id, changes.clone(), deadline).await
        })
        .await
    }

    /// Names the banks whose policies would refuse what [`Self::amend_series`] does with the same arguments.
    pub async fn check_amendment(
        &self,
        id: &JobId,
        options: AmendmentOptions,
        list: Option<ListSource>,
        deadline: Timestamp,
    ) -> Result<AmendmentCheck, ClientError> {
        let changes = &Arc::new((options, list));
        self.follow_epochs(|client| async move {
            amendment::check_amendment(&client, id, changes.clone(), deadline).await
        })
        .await
    }

    /// Creates a job or a series. Repeating the call with equal `parameters` is a success.
    pub async fn create_job(
        &self,
        parameters: &JobParameters,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        self.follow_epochs(|client| async move {
            let mut roster = client.get_roster().clone();
            loop {
                let outcome = client
                    .create_under_roster(parameters, roster.clone(), deadline)
                    .await;
                let may_name_new_member = match &outcome {
                    Err(
                        ClientError::UnknownRecipient(_)
                        | ClientError::Specification(SpecificationError::BankCount(_)),
                    ) => true,
                    Err(ClientError::Specification(SpecificationError::Program(_))) => {
                        matches!(parameters.program, Program::Custom(_))
                    }
                    Err(ClientError::OutdatedRoster) => false,
                    _ => return outcome,
                };
                if may_name_new_member {
                    // Without an answer, the error stands.
                    let _ = client
                        .get_roster_status(
                            deadline.min(client.compute_scaled_deadline(GRACE_PERIOD)),
                        )
                        .await;
                }
                if client.roster.get_version() == roster.get_version() {
                    return outcome;
                }
                roster = client.get_roster().clone();
            }
        })
        .await
    }

    async fn create_under_roster(
        &self,
        parameters: &JobParameters,
        roster: Arc<Roster>,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        if self.roster.get_bank(self.member).is_some() {
            return Err(Refusal::BankAsCreator.into());
        }
        let build_job = |roster: Arc<Roster>| {
            let (owned, creator, policy) = (parameters.clone(), self.member, self.policy.clone());
            (self.environment)
                .run_blocking(move || owned.build_specification(&roster, creator, &policy, None))
        };
        let (mut specification, mut program, content) = build_job(roster).await?;
        if let Some(source) = &parameters.source {
            check_follow_up(self, source, (&specification, &program, &content), deadline).await?;
        }
        let create = || async {
            let upload = store_content(self, &content, deadline);
            reserve_and_propose(self, &specification, &program, upload, deadline).await
        };
        let mut outcome = create().await;
        while matches!(outcome, Err(ClientError::Refused(Refusal::ContentMissing))) {
            outcome = (create().await).map_err(|error| weaken_refusal("creating the job", error));
        }
        let decided = outcome?;
        // A repeated creation is compared under the roster of the first one.
        if let Some(first) = decided.as_ref().map(|decided| &decided.value.specification)
            && first.roster_version != specification.roster_version
            && let Ok(rebuilt) = build_job(first.find_roster(&self.roster)?.into()).await
        {
            (specification, program, _) = rebuilt;
        }
        if let Some(first) =
            (decided.as_ref()).and_then(|decided| decided.value.specification.counterparties)
            && let Some(list) = &parameters.counterparties
            && restore_unchunked_list(self, first, list.clone(), deadline).await?
        {
            specification.counterparties = Some(first);
        }
        let created = decided.and_then(|decided| {
            let program =
                find_repeated_program(&decided.value.specification, &specification, program)?;
            let now = self.get_wall_time();
            Some((
                JobInstance::resolve_id(decided, &parameters.id, now)?,
                program,
            ))
        });
        if let Some((content, list)) =
            (specification.counterparties).zip(parameters.counterparties.as_ref())
        {
            self.list_cache.replace_list(content, list);
        }
        let (instance, program) = created.ok_or(Refusal::ConflictingJob(specification.id))?;
        Ok(Job {
            instance: Arc::new(instance),
            program: Arc::new(program),
            counterparties: parameters.counterparties.clone(),
            bank_count: self.roster.get_bank_count(),
            approved_program: None,
            has_restatement_consent: false,
            missed_occurrence: None,
            late_terms: None,
            exceeds_missed_list: false,
        })
    }

    /// Cancels a job or one occurrence before it is due, or ends a series.
    pub async fn cancel_job(&self, id: &JobId, deadline: Timestamp) -> Result<(), ClientError> {
        self.follow_epochs(|client| async move {
            // A party could keep the cancellation of an unknown ID until a job has that ID.
            read_definition(&client, id, deadline).await?;
            let request = Signed::new(
                &client.roster,
                &client.identity,
                client.member,
                JobCancelled { job: id },
            );
            client.record_proposal()?;
            await_completion(
                &client,
                "cancelling the job",
                RequestBody::CancelJob(id.clone(), request.signature),
                deadline,
            )
            .await
        })
        .await
    }

    /// Reads the job `id`. The ID of a series names the occurrence that opened last, or the next one
    /// within [`crate::Series::get_timer_tolerance`] of its opening.
    pub async fn get_job(&self, id: &JobId, deadline: Timestamp) -> Result<Job, ClientError> {
        self.get_job_as_of(id, None, deadline).await
    }

    /// Like [`Self::get_job`], for a caller that does not submit. It never waits for an occurrence to open.
    pub async fn get_job_for_display(
        &self,
        id: &JobId,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        self.follow_epochs(|client| async move {
            let scheduled = read_schedule(&client, id, true, deadline).await?;
            let (party, instance) =
                read_amendments(&client, scheduled, ReadPurpose::Display, deadline).await?;
            download_job(&client, party, instance, deadline).await
        })
        .await
    }

    /// Like [`Self::get_job_for_display`], with the tables of a set.
    pub async fn get_job_tables(
        &self,
        id: &JobId,
        deadline: Timestamp,
    ) -> Result<JobTables, ClientError> {
        self.follow_epochs(|client| async move {
            let scheduled = read_schedule(&client, id, true, deadline).await?;
            let (party, instance) =
                read_amendments(&client, scheduled, ReadPurpose::Display, deadline).await?;
            let job = download_job(&client, party, instance, deadline).await?;
            download_tables(&client, job, party, deadline).await
        })
        .await
    }

    /// Returns the instance of the job `id` with its amendments, and downloads no content.
    pub async fn get_amended_instance(
        &self,
        id: &JobId,
        deadline: Timestamp,
    ) -> Result<JobInstance, ClientError> {
        self.follow_epochs(|client| async move {
            let scheduled = read_schedule(&client, id, true, deadline).await?;
            let (_, instance) =
                read_amendments(&client, scheduled, ReadPurpose::Display, deadline).await?;
            Ok(instance)
        })
        .await
    }

    /// Like [`Self::get_job`], for amounts that refer to the RFC 3339 time `as_of`. That time selects
    /// the occurrence of a series, and must fit any other job.
    pub async fn get_job_as_of(
        &self,
        id: &JobId,
        as_of: Option<&str>,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        self.follow_epochs(|client| async move {
            let as_of = parse_time("as_of", as_of)?;
            let (party, mut instance) = read_schedule(&client, id, true, deadline).await?;
            if let Some(as_of) = as_of {
                let is_named =
                    |found: &JobInstance| id.get_occurrence().is_none() || found.get_id() == *id;
                instance = (instance.find_by_as_of_time(as_of).filter(is_named))
                    .ok_or_else(|| build_as_of_error(&instance, as_of))?;
            }
            let (party, instance) = read_amendments(
                &client,
                (party, instance),
                ReadPurpose::Submission,
                deadline,
            )
            .await?;
            download_job(&client, party, instance, deadline).await
        })
        .await
    }

    /// Returns the jobs that `options` select, newest first. A page below the limit is the last.
    pub async fn list_job_page(
        &self,
        options: &ListOptions,
        deadline: Timestamp,
    ) -> Result<Vec<JobStatus>, ClientError> {
        self.follow_epochs(|client| async move {
            let filter = client.build_filter(options, deadline).await?;
            list_filtered_jobs(&client, filter, deadline).await
        })
        .await
    }

    pub(super) async fn build_filter(
        &self,
        options: &ListOptions,
        deadline: Timestamp,
    ) -> Result<JobFilter, ClientError> {
        if let Some(limit) = options
            .limit
            .filter(|limit| !(1..=MAX_LISTED_JOB_COUNT).contains(limit))
        {
            let cause = format!("expected 1 to {MAX_LISTED_JOB_COUNT}, got {limit}");
            return Err(ClientError::InvalidOption("limit", cause));
        }
        let mut filter = JobFilter {
            id: options.series.clone(),
            since: parse_time("since", options.since.as_deref())?,
            until: parse_time("until", options.until.as_deref())?,
            state: match options.collecting {
                true => StateFilter::Collecting,
                false => StateFilter::Any,
            },
            max_count: options.limit,
            ..JobFilter::default()
        };
        if let Some(id) = &options.after {
            let (_, instance) = read_schedule(self, id, false, deadline).await?;
            filter.after = Some((instance.get_opening_time(), instance.get_id()));
        }
        Ok(filter)
    }

    /// Creates a job with the inputs of the occurrence `source`, to which only one bank submits.
    /// Repeating the call with equal `options` is a success.
    pub async fn restate_occurrence(
        &self,
        source: &JobId,
        options: RestatementOptions,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        let options = &options;
        self.follow_epochs(|client| async move {
            loop {
                match restatement::restate_occurrence(&client, source, options.clone(), deadline)
                    .await
                {
                    Err(ClientError::OutdatedRoster) => {}
                    outcome => return outcome,
                }
            }
        })
        .await
    }

    /// Returns the status of a job. Below quorum it comes from the parties that answer.
    pub async fn get_status(
        &self,
        id: &JobId,
        deadline: Timestamp,
    ) -> Result<JobStatus, ClientError> {
        self.follow_epochs(|client| async move { read_status(&client, id, deadline).await })
            .await
    }

    /// Returns the most recently opened jobs, newest first.
    pub async fn list_jobs(&self, deadline: Timestamp) -> Result<Vec<JobStatus>, ClientError> {
        self.follow_epochs(|client| async move {
            list_filtered_jobs(&client, JobFilter::default(), deadline).await
        })
        .await
    }

    /// Returns the newest occurrence of the series `id` that has a result, or else `id`. Of a set, only
    /// the result of `report` counts.
    pub async fn find_last_finished(
        &self,
        id: &JobId,
        report: Option<&str>,
        deadline: Timestamp,
    ) -> Result<JobId, ClientError> {
        self.follow_epochs(|client| async move {
            let last_id = find_last_result(&client, id, report, deadline).await?;
            Ok(last_id.unwrap_or_else(|| id.clone()))
        })
        .await
    }

    /// Asks every party for its health. It fails only if no party answers.
    pub async fn get_cluster_status(
        &self,
        deadline: Timestamp,
    ) -> Result<ClusterStatus, ClientError> {
        self.follow_epochs(|client| async move {
            cluster::get_cluster_status(&client, None, deadline).await
        })
        .await
    }

    /// Like [`Self::get_cluster_status`], for a check that is repeated until it passes. A party beyond the
    /// quorum adds to the slack after a stop once it holds what was decided before `waiting_since`. The
    /// parties expedite their repair.
    pub async fn recheck_cluster_status(
        &self,
        waiting_since: Timestamp,
        deadline: Timestamp,
    ) -> Result<ClusterStatus, ClientError> {
        self.follow_epochs(|client| async move {
            cluster::get_cluster_status(&client, Some(waiting_since), deadline).await
        })
        .await
    }

    /// Waits until 2t+1 parties are ready, so that the cluster accepts and runs jobs.
    pub async fn wait_until_ready(&self, deadline: Timestamp) -> Result<(), ClientError> {
        self.follow_epochs(|client| async move {
            cluster::wait_until_parties_ready(&client, client.get_quorum_size(), deadline).await
        })
        .await
    }

    /// Waits until `party_count` parties have reported that they are ready.
    pub async fn wait_until_parties_ready(
        &self,
        party_count: usize,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        self.follow_epochs(|client| async move {
            cluster::wait_until_parties_ready(&client, party_count, deadline).await
        })
        .await
    }
}
