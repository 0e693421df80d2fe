//! The operations on follow-ups.

use quorate_api::job_id::JobId;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::definition::follow_up::{FollowUpOptions, build_follow_up, read_finished};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::state::follow_ups::{FollowUpBudget, FollowUpSummary, list_follow_ups, read_budget};
use crate::state::job::Job;
use crate::state::listing::ListOptions;

impl<E: Environment> Client<E> {
    /// Creates the job `id` on the inputs of a finished one. Repeating the call with equal `options` is a success, and
    /// spends no further budget.
    pub async fn create_follow_up(
        &self,
        id: &JobId,
        options: &FollowUpOptions,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        let parameters = self
            .follow_epochs(|client| async move {
                build_follow_up(&client, id, options.clone(), deadline).await
            })
            .await?;
        self.create_job(&parameters, deadline).await
    }

    /// Returns what the inputs of the finished job `source` allow. A series stands for its newest result.
    pub async fn get_follow_up_budget(
        &self,
        source: &JobId,
        deadline: Timestamp,
    ) -> Result<FollowUpBudget, ClientError> {
        self.follow_epochs(|client| async move {
            let read_source = |source| read_budget(&client, source, deadline);
            read_finished(&client, source, read_source, deadline).await
        })
        .await
    }

    /// Like [`Self::list_job_page`], for the follow-ups of the jobs that [`ListOptions::series`] names.
    pub async fn list_follow_ups(
        &self,
        options: &ListOptions,
        deadline: Timestamp,
    ) -> Result<Vec<FollowUpSummary>, ClientError> {
        self.follow_epochs(|client| async move {
            list_follow_ups(
                &client,
                client.build_filter(options, deadline).await?,
                deadline,
            )
            .await
        })
        .await
    }
}
