//! `quorate job create`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use quorate_client::{JobParameters, ReportOptions};
use quorate_files::{CounterpartyList, parse_amount};
use quorate_protocol::directory::JobId;
use quorate_protocol::time::Timestamp;

use super::connection::ConnectionOptions;
use super::output::print_progress;

/// The arguments of `job create`.
#[derive(clap::Args)]
pub struct CreateCommand {
    /// A name that no other job has had
    id: JobId,
    /// Time after which the job runs without further inputs [default: 10m, or the period if shorter]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Make a series, whose occurrences ID@1, ID@2, ... open at this interval from now
    #[arg(long, value_name = "PERIOD", value_parser = humantime::parse_duration)]
    every: Option<Duration>,
    /// How long a late bank's last input is carried forward [default: a day, or 3 periods if longer]
    #[arg(long, value_name = "DURATION", requires = "every", value_parser = humantime::parse_duration)]
    max_input_age: Option<Duration>,
    /// Fail with fewer inputs [default: all banks for a series, else min_bank_count of client.toml]
    #[arg(long, value_name = "N")]
    min_banks: Option<usize>,
    /// A member that gets the result; may be repeated. A bank gets ranks only [default: the creator]
    #[arg(long = "recipient", value_name = "NAME", value_delimiter = ',')]
    recipients: Vec<String>,
    /// The ISO 4217 code of all amounts
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// The UTC time that the amounts refer to, such as 2027-01-06T17:00:00Z; it advances in a series
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    as_of: Option<Timestamp>,
    #[command(flatten)]
    connection: ConnectionOptions,
    #[command(flatten)]
    report: ReportArguments,
}

/// What a concentration report discloses.
#[derive(clap::Args)]
#[command(next_help_heading = "Report")]
struct ReportArguments {
    /// The counterparty list: counterparty_id, name and, to add up connected ones, group_id
    #[arg(long, value_name = "FILE")]
    counterparties: PathBuf,
    /// Number of rows of the result
    #[arg(long, value_name = "K", default_value_t = ReportOptions::default().top_count)]
    top: usize,
    /// Release the totals of all counterparties; each bank's policy must allow it
    #[arg(long, conflicts_with = "top")]
    all_totals: bool,
    /// Release totals rounded to a multiple of this amount, such as 1000
    #[arg(long, value_name = "AMOUNT", default_value = "0.01", value_parser = parse_rounding_unit)]
    round_to: u64,
    /// Count each bank's negative net amounts as zero
    #[arg(long)]
    floor: bool,
}

impl CreateCommand {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<()> {
        let mut parameters = JobParameters {
            recipients: self.recipients,
            min_bank_count: self.min_banks,
            currency: self.currency.map(|code| code.to_ascii_uppercase()),
            as_of: self.as_of,
            ..self.report.build_parameters(self.id.clone())?
        };
        if let Some(period) = self.every {
            parameters.set_period(period, self.max_input_age);
        }
        parameters.deadline = self.deadline.unwrap_or(parameters.deadline);
        self.connection.run_with_client(async |client, deadline| {
            let job = client.create_job(&parameters, deadline).await?;
            let kind = if self.every.is_some() {
                "Series"
            } else {
                "Job"
            };
            print_progress(format_args!(
                "{kind} {} is created; it needs the inputs of at least {} banks",
                self.id,
                job.instance.get_specification().min_bank_count
            ));
            Ok(())
        })
    }
}

impl ReportArguments {
    fn build_parameters(&self, id: JobId) -> anyhow::Result<JobParameters> {
        let counterparties = CounterpartyList::read_file(&self.counterparties)?;
        let options = ReportOptions {
            top_count: self.top,
            has_all_totals: self.all_totals,
            rounding_unit_hundredths: self.round_to,
            is_floored: self.floor,
        };
        Ok(JobParameters::new_report(id, counterparties, &options)?)
    }
}

fn parse_rounding_unit(text: &str) -> Result<u64, String> {
    let hundredths = parse_amount(text).map_err(|cause| format!("the amount {cause}"))?;
    (u64::try_from(hundredths).ok().filter(|&unit| unit > 0))
        .ok_or_else(|| "expected an amount of at least 0.01".to_owned())
}

/// A time without `Z` is refused, because it may be meant as local time.
fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    (humantime::parse_rfc3339(text).ok())
        .and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok())
        .map(|elapsed| Timestamp::default() + elapsed)
        .ok_or("expected a UTC time in RFC 3339, such as 2027-01-06T17:00:00Z")
}
