//! Creates and cancels jobs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_DURATION;
use quorate_api::plan::Plan;
use quorate_api::policy::Policy;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::specification::{
    Definition, KeptOptions, Origin, Recipient, Series, Specification, find_list_program,
    find_suppliers,
};
use quorate_api::stored_list::{ListEncoder, StoredList};
use quorate_circuit::Program;
use quorate_files::{CounterpartyList, KeptColumns, ListFileOptions, ResolvedReport};
use quorate_math::{CodedScheme, MAX_PRSS_PARTY_COUNT};
use quorate_types::ids::{MemberId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use crate::client::{Client, get_member_name};
use crate::definition::content::{JobContent, encode_columns};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::programs::report;
use crate::programs::report_set::build_set;
use crate::requests::exchange::Exchange;
use crate::roster::chain::collect_definitions;

pub(crate) const DEFAULT_DEADLINE: Duration = Duration::from_secs(600);
const DEFAULT_INPUT_AGE: Duration = Duration::from_secs(24 * 3600);
const DEFAULT_INPUT_AGE_PERIOD_COUNT: u32 = 3;
/// With fewer banks, the hops of the reduction cost more time than the smaller inputs save.
const MIN_CODED_BANK_COUNT: usize = 32;

/// The parameters of a new job.
#[derive(Clone, Debug)]
pub struct JobParameters {
    /// The name of the job or series.
    pub id: JobId,
    /// What it computes.
    pub program: Program,
    /// The counterparty list of a report, or of a user's program with inputs by ID.
    pub counterparties: Option<Arc<CounterpartyList>>,
    /// The options that the list was read with. A series keeps them for its amendments.
    pub list_options: ListFileOptions,
    /// The further columns of the list, which a set keeps.
    pub list_columns: Arc<KeptColumns>,
    /// Makes the job a follow-up of this plan. See [`Client::create_follow_up`].
    pub source: Option<Arc<Plan>>,
    /// Makes the job a set of these reports. `program` is then the report that has their defaults.
    pub reports: Arc<[ResolvedReport]>,
    /// The roster names of the recipients. If empty, the creator is the only one. A user's program
    /// names its own recipients, so this must be empty for it.
    pub recipients: Vec<String>,
    /// The time from the opening of the job to its deadline.
    pub deadline: Duration,
    /// Whether the job stays open until its deadline, also after every bank has submitted.
    pub waits_for_deadline: bool,
    /// The job fails with fewer inputs. Any value up to t+2 means t+2. The default is all banks for
    /// a series, and the creator's [`crate::Policy::min_bank_count`] for a single job.
    pub min_bank_count: Option<usize>,
    /// Replaces the rule of a report: it releases only rows that this many banks hold. With 0, it has no rule.
    pub min_holder_count: Option<usize>,
    /// The ISO 4217 code of all amounts.
    pub currency: Option<String>,
    /// The time that the amounts refer to.
    pub as_of: Option<Timestamp>,
    /// Makes the job recur.
    pub series: Option<Series>,
    /// Whether the banks upload the inputs of a report or a set in the coded form. By default they do above 13 parties,
    /// and from 32 banks on if that saves bytes.
    pub has_coded_inputs: Option<bool>,
}

impl JobParameters {
    /// Returns a single job for the creator, with a deadline of 10 minutes.
    pub fn new(id: JobId, program: Program) -> Self {
        Self {
            id,
            program,
            counterparties: None,
            list_options: ListFileOptions::default(),
            list_columns: Arc::default(),
            source: None,
            reports: Arc::default(),
            recipients: Vec::new(),
            deadline: DEFAULT_DEADLINE,
            waits_for_deadline: false,
            min_bank_count: None,
            min_holder_count: None,
            currency: None,
            as_of: None,
            series: None,
            has_coded_inputs: None,
        }
    }

    /// Makes the job recur at the multiples of `period` in Unix time, and shortens a longer deadline to
    /// `period`. The default `max_input_age` is a day or three periods, whichever is longer.
    pub fn set_period(&mut self, period: Duration, max_input_age: Option<Duration>) {
        let default_age = (period.saturating_mul(DEFAULT_INPUT_AGE_PERIOD_COUNT))
            .clamp(DEFAULT_INPUT_AGE, MAX_DURATION);
        self.deadline = self.deadline.min(period);
        self.series = Some(Series::new(period, max_input_age.unwrap_or(default_age)));
    }

    /// Returns the validated specification, its program before [`Specification::select_stages`], and the blobs that it names.
    pub(crate) fn build_specification(
        mut self,
        roster: &Roster,
        creator: MemberId,
        policy: &Policy,
        replaced_list: Option<&StoredList>,
    ) -> Result<(Specification, Program, JobContent), ClientError> {
        let find_member = |name: &String| {
            (roster.find_by_name(name)).ok_or_else(|| ClientError::UnknownRecipient(name.clone()))
        };
        if let Program::Custom(program) = &self.program {
            if !self.recipients.is_empty() {
                let cause = "a program names its own recipients".to_owned();
                return Err(ClientError::InvalidOption("recipients", cause));
            }
            // A removed member gets no result. Without any other recipient, it is refused below.
            let is_removed = |name: &String| {
                roster.find_by_name(name).is_none()
                    && std::iter::successors(roster.get_parent(), Roster::get_parent)
                        .any(|version| version.find_by_name(name).is_some())
            };
            self.recipients = program.get_recipients().to_vec();
            if !self.recipients.iter().all(is_removed) {
                self.recipients.retain(|name| !is_removed(name));
            }
        }
        let mut members =
            (self.recipients.iter().map(find_member)).collect::<Result<Vec<_>, _>>()?;
        members.extend(members.is_empty().then_some(creator));
        members.sort();
        members.dedup();
        let mut kept_options = KeptOptions {
            sheet: self.list_options.sheet,
            column: Some(self.list_options.column.unwrap_or_default()),
            ..KeptOptions::default()
        };
        if let (Some(count), Program::Report(parameters)) =
            (self.min_holder_count, &mut self.program)
        {
            parameters.holder_rule =
                report::build_holder_rule(count, roster.get_bank_count(), self.series.is_some())?;
        }
        let mut tables = Vec::new();
        if let Program::Report(defaults) = &self.program
            && !self.reports.is_empty()
        {
            let (set, blobs) = build_set(roster, &self.reports, defaults, &members)?;
            kept_options.top_count = Some(defaults.top_count);
            kept_options.recipients = Some(members);
            let recipients = set.reports.iter().flat_map(|report| &report.recipients);
            members = recipients.map(|&index| MemberId(index as u16)).collect();
            members.sort();
            members.dedup();
            (self.program, tables) = (Program::ReportSet(set), blobs);
        }
        let assign_view = |member| Recipient {
            member,
            view: match &mut self.program {
                Program::Report(parameters) => {
                    report::assign_view(parameters, roster.get_bank(member).is_some())
                }
                Program::ReportSet(_) => report::choose_view(roster.get_bank(member).is_some()),
                Program::Custom(program) => {
                    let name = get_member_name(roster, member);
                    program
                        .get_recipients()
                        .partition_point(|other| *other < name)
                }
            },
        };
        let recipients = members.into_iter().map(assign_view).collect();
        if let Program::Report(parameters) = &mut self.program {
            parameters.select_algorithm(roster.get_parameters(), roster.get_bank_count());
        }
        let program = Bytes::from(encode_value(&self.program));
        let columns = encode_columns(
            Arc::unwrap_or_clone(self.list_columns),
            self.currency.as_deref(),
        );
        // The source of a follow-up keeps its list stored.
        let list = self
            .counterparties
            .filter(|_| self.source.is_none())
            .map(|list| {
                let get_row = |index| {
                    let row = list.get_counterparty(index);
                    (row.id, row.name, row.group_id)
                };
                ListEncoder::new(list.len(), get_row).encode_list(replaced_list)
            });
        // Consecutive reports over different sets of banks differ by the amounts of those banks.
        let suppliers = find_suppliers(&self.program, roster);
        let default_bank_count = match self.series {
            Some(_) => suppliers.len(),
            None => policy.get_min_bank_count(suppliers.len()),
        };
        let mut specification = Specification {
            id: self.id,
            program: ContentId::from_bytes(&program),
            is_filtered_first: false,
            has_fixed_minimum: false,
            has_signed_slots: true,
            has_coded_inputs: !matches!(self.program, Program::Custom(_))
                && (self.has_coded_inputs).unwrap_or_else(|| prefers_coded_inputs(roster)),
            list_program: find_list_program(&self.program),
            counterparties: list.as_ref().map(|list| list.root.0),
            list_columns: columns.as_deref().map(ContentId::from_bytes),
            recipients,
            roster_version: roster.get_version(),
            suppliers,
            deadline: self.deadline,
            min_bank_count: self.min_bank_count.unwrap_or(default_bank_count),
            currency: self.currency,
            as_of: self.as_of,
            series: self.series,
            waits_for_deadline: self.waits_for_deadline,
            origin: Origin::Creation,
            kept_options: match self.series.is_some() && list.is_some() {
                true => kept_options,
                false => KeptOptions::default(),
            },
        };
        let min_fresh_count = specification.get_min_fresh_count(roster.get_parameters().threshold);
        specification.min_bank_count = specification.min_bank_count.max(min_fresh_count);
        if let Some(source) = &self.source {
            (source.check_banks(roster))
                .map_err(|refusal| Refusal::FollowUp(source.job.get_id(), Box::new(refusal)))?;
            specification = source.build_follow_up(specification);
        }
        specification.validate_fields(roster)?;
        let validated = specification.decode_program(roster, &program)?;
        if let Program::Custom(program) = &validated {
            let filtered = program.to_filtered();
            (filtered.as_ref().unwrap_or(program))
                .count_stages(roster.get_parameters().is_dealt)?;
            specification.is_filtered_first = filtered.is_some();
        }
        Ok((
            specification,
            validated,
            JobContent {
                program,
                list,
                tables,
                columns,
            },
        ))
    }
}

/// Returns whether a report is faster with coded inputs. With a code dimension of 1, a piece is as large as the input.
fn prefers_coded_inputs(roster: &Roster) -> bool {
    let parameters = roster.get_parameters();
    parameters.party_count > MAX_PRSS_PARTY_COUNT
        || (roster.get_bank_count() >= MIN_CODED_BANK_COUNT
            && CodedScheme::compute_dimension(parameters) > 1)
}

/// Returns the program of `decided`, if `requested` with its `program` repeats it. A client of another
/// version may have chosen another algorithm for the same report.
pub(crate) fn find_repeated_program(
    decided: &Specification,
    requested: &Specification,
    program: Program,
) -> Option<Program> {
    let alternatives = match &program {
        Program::Report(report) => report
            .iter_algorithm_choices()
            .map(Program::Report)
            .collect(),
        _ => Vec::new(),
    };
    std::iter::once(program)
        .chain(alternatives)
        .find(|program| {
            decided.is_repeated_by(&Specification {
                program: ContentId::from_bytes(&encode_value(program)),
                ..requested.clone()
            })
        })
        .and_then(|program| decided.select_stages(program).ok())
}

/// Proposes a new job, after [`Client::compare_clocks`]. Returns the decided definition of its ID, unless another member created it.
pub(crate) async fn propose_definition<E: Environment>(
    client: &Client<E>,
    specification: Specification,
    deadline: Timestamp,
) -> Result<Option<Signed<Definition>>, ClientError> {
    let creator = client.member;
    let definition = Definition {
        specification,
        created_at: client.get_wall_time(),
    };
    definition.validate_fields(&client.roster)?;
    let request = RequestBody::CreateJob(Box::new(Signed::new(
        &client.roster,
        &client.identity,
        creator,
        definition,
    )));
    client.record_proposal()?;
    // After a quorum has learned the decision, every later quorum contains a party that knows it.
    let mut exchange = Exchange::start_request(client, "creating the job", request, deadline);
    let mut answers =
        collect_definitions(client, &mut exchange, client.get_quorum_size(), |_| true).await?;
    Ok(answers
        .pop()
        .map(|(_, decided)| decided)
        .filter(|decided| decided.signer == creator))
}

pub(crate) async fn await_completion<E: Environment>(
    client: &Client<E>,
    activity: &'static str,
    request: RequestBody,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let mut exchange = Exchange::start_request(client, activity, request, deadline);
    let accept = |_, answer| matches!(answer, ResponseBody::Done).then_some(());
    exchange.collect_quorum(accept).await.map(drop)
}
