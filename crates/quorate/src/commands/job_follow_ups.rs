//! `quorate job follow-ups`.

use quorate_api::job_id::JobId;
use quorate_client::{FollowUpSummary, SetReportSummary};
use quorate_files::escape_terminal_text;

use super::connection::ConnectionOptions;
use super::job::PageOptions;
use super::output::print_result;
use super::table::format_table;

/// The arguments of `job follow-ups`.
#[derive(clap::Args)]
pub struct FollowUpsCommand {
    /// List only the follow-ups of this job, or of the occurrences of this series
    source: Option<JobId>,
    #[command(flatten)]
    page: PageOptions,
    /// Print a JSON array, with the specification of each follow-up
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl FollowUpsCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        self.connection.run_with_client(async |client, deadline| {
            let options = self.page.to_list_options(self.source);
            let follow_ups = client.list_follow_ups(&options, deadline).await?;
            let header = [
                "id",
                "inputs_from",
                "state",
                "opened_at",
                "creator",
                "question",
            ];
            print_result(&match self.json {
                true => serde_json::to_string_pretty(&follow_ups)?,
                false => format_table(header, follow_ups.iter().flat_map(format_rows)),
            })?;
            (self.page).report_full_page(follow_ups.iter().map(|entry| &entry.description.job.id));
            Ok(())
        })
    }
}

/// Returns one row per report, or one for a program.
fn format_rows(follow_up: &FollowUpSummary) -> Vec<[String; 6]> {
    let job = &follow_up.description.job;
    let questions = match &follow_up.description.report {
        Some(set) if !set.reports.is_empty() => set.reports.iter().map(describe_report).collect(),
        Some(report) => vec![format!(
            "top {}, for {}",
            report.result_row_count,
            job.recipients.join(", ")
        )],
        None => vec![format!(
            "program {}, for {}",
            job.program_digest,
            job.recipients.join(", ")
        )],
    };
    Vec::from_iter(questions.iter().map(|question| {
        [
            job.id.to_string(),
            job.inputs_from.clone().unwrap_or_default(),
            follow_up.state.to_string(),
            job.opened_at.clone(),
            job.creator.clone(),
            escape_terminal_text(question),
        ]
    }))
}

fn describe_report(report: &SetReportSummary) -> String {
    let mut parts = vec![format!("{}: top {}", report.name, report.top)];
    parts.extend(
        (report.filter.iter()).map(|(column, value)| format!("where {column} = {value:?}")),
    );
    parts.extend(report.group_by.iter().map(|column| format!("by {column}")));
    parts.extend(report.above.iter().map(|column| format!("above {column}")));
    parts.push(format!("for {}", report.recipients.join(", ")));
    parts.join(", ")
}
