//! The follow-ups of a report set.

use std::time::Duration;

use quorate_api::follow_up::FollowUpRefusal;
use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, FollowUpOptions};

use crate::event::START_TIMESTAMP;
use crate::history::EventKind;
use crate::oracle::ReportShape;
use crate::script::JobScript;
use crate::workload::{COMMAND_TIMEOUT, Workload, parse_id};

/// The budget of every bank that consents. Its window outlasts any run.
pub const MAX_FOLLOW_UP_COUNT: u32 = 3;

impl JobScript {
    /// Returns one script per follow-up, whose `delay` counts from the result. Each has another number of rows.
    pub(crate) fn list_follow_ups(&self) -> Vec<Self> {
        let build_follow_up = |(&delay, top_count): (&Duration, usize)| Self {
            report_count: self.report_count,
            delay,
            ..Self::new(
                &format!("{}-ask-{top_count}", self.id.replace('@', "-")),
                ReportShape {
                    top_count,
                    ..self.shape
                },
                std::iter::empty(),
            )
        };
        Vec::from_iter(self.follow_up_delays.iter().zip(1..).map(build_follow_up))
    }
}

impl Workload {
    /// Creates the follow-up `script` of `source_job`, and fetches its result unless the budget refuses it.
    pub async fn run_follow_up(self, source_job: String, script: JobScript) {
        self.runtime.sleep_for(script.delay).await;
        let set = script.get_set().expect("the source is a set");
        let options =
            FollowUpOptions::with_reports(parse_id(&source_job), &set.format_definitions());
        let job = loop {
            let client = self.start_risk_desk();
            let deadline = client.compute_deadline(COMMAND_TIMEOUT);
            match client
                .create_follow_up(&parse_id(&script.id), &options, deadline)
                .await
            {
                Ok(job) => break job,
                Err(ClientError::Refused(Refusal::FollowUp(_, rule)))
                    if matches!(*rule, FollowUpRefusal::Budget(_)) =>
                {
                    return;
                }
                Err(error) => self.wait_for_retry(&error).await,
            }
        };
        self.runtime.record_event(EventKind::JobCreated {
            job: script.id.clone(),
            deadline: job.instance.get_deadline() - START_TIMESTAMP,
            no_fault_time: None,
        });
        self.runtime.record_event(EventKind::FollowUpCreated {
            job: script.id.clone(),
            source_job,
        });
        (self.runtime).spawn_task(
            self.clone()
                .poll_status(job.get_id(), script.list_reports()),
        );
        self.fetch_result(script.id).await;
    }
}
