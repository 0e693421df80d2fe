//! Applies the options of an amendment to a job, and keeps everything that they omit.

use std::sync::Arc;

use quorate_api::policy::Policy;
use quorate_api::refusal::Refusal;
use quorate_api::specification::{KeptOptions, Specification};
use quorate_api::stored_list::StoredList;
use quorate_circuit::Program;
use quorate_circuit::report::{ReportParameters, SetReport};
use quorate_files::{CounterpartyList, ListFile, ListFileOptions, ReportDefinition, TableSource};
use quorate_types::ids::MemberId;
use quorate_types::roster::Roster;

use super::{AmendmentOptions, ListSource};

use crate::definition::content::JobContent;
use crate::definition::creation::JobParameters;
use crate::definition::options::{build_error, parse_rounding_unit};
use crate::error::ClientError;
use crate::programs::report::ReportOptions;
use crate::state::job::Job;

/// A job with the changes of an amendment.
pub(super) struct AmendedJob {
    /// It has the origin of the specification that it replaces.
    pub(super) specification: Specification,
    pub(super) program: Program,
    pub(super) counterparties: Option<Arc<CounterpartyList>>,
    /// The content that `specification` names.
    pub(super) content: JobContent,
}

impl AmendmentOptions {
    /// Returns `job` with these options and `list`.
    pub(super) fn apply_to(
        &self,
        roster: &Roster,
        policy: &Policy,
        (job, stored_list): (&Job, Option<&StoredList>),
        list: Option<&ListSource>,
    ) -> Result<AmendedJob, ClientError> {
        let (definition, old) = (&job.instance.definition, job.instance.get_specification());
        let parameters = self.build_parameters(roster, job, list)?;
        let counterparties = parameters.counterparties.clone();
        let (mut specification, program, content) =
            parameters.build_specification(roster, definition.signer, policy, stored_list)?;
        specification.origin = old.origin.clone();
        if list.is_none() {
            specification.list_columns = old.list_columns;
        }
        if self.min_banks.is_none() {
            specification.keep_fixed_minimum(old);
        }
        // An option that is neither named nor known stays as it is.
        let (built, kept) = (specification.kept_options, old.kept_options.clone());
        let was_single = matches!(*job.program, Program::Report(_));
        let has_table = matches!(list, Some(ListSource::File(..) | ListSource::Columns(_)));
        let has_headings = has_table && (self.column.is_some() || kept.column.is_some());
        specification.kept_options = KeptOptions {
            top_count: (built.top_count.filter(|_| was_single || self.top.is_some()))
                .or(kept.top_count),
            recipients: (built.recipients)
                .filter(|_| was_single || !self.recipients.is_empty())
                .or(kept.recipients),
            sheet: built.sheet.or(kept.sheet),
            column: built.column.filter(|_| has_headings).or(kept.column),
        };
        let roster_version =
            std::mem::replace(&mut specification.roster_version, old.roster_version);
        if specification != *old {
            specification.roster_version = roster_version;
        }
        Ok(AmendedJob {
            specification,
            program,
            counterparties,
            content,
        })
    }

    fn build_parameters(
        &self,
        roster: &Roster,
        job: &Job,
        list: Option<&ListSource>,
    ) -> Result<JobParameters, ClientError> {
        let old = job.instance.get_specification();
        let mut series = old
            .series
            .ok_or_else(|| Refusal::NotSeries(old.id.clone()))?;
        series.max_input_age = self.max_input_age.unwrap_or(series.max_input_age);
        if self.coded_inputs.is_some() && job.get_custom_program().is_some() {
            return Err(build_error("coded_inputs", "it applies only to a report"));
        }
        let changes = [
            ("top", self.top.is_some()),
            ("recipients", !self.recipients.is_empty()),
            ("round_to", self.round_to.is_some()),
            ("min_holders", self.min_holders.is_some()),
            ("reports", self.reports.is_some()),
            ("sheet", self.sheet.is_some()),
            ("column", self.column.is_some()),
            ("counterparties", list.is_some()),
        ];
        let new_definitions = (self.reports.as_ref())
            .map(|text| ReportDefinition::parse_file("reports", text.as_bytes()));
        let mut recipients = Vec::from_iter(old.recipients.iter().map(|entry| entry.member));
        let parameters = match (changes.iter().find(|change| change.1), &*job.program) {
            (None, program) => JobParameters {
                counterparties: job.counterparties.clone(),
                ..JobParameters::new(old.id.clone(), program.clone())
            },
            (Some((name, _)), Program::Custom(program)) => match (*name, list) {
                ("sheet" | "column" | "counterparties", Some(list)) => {
                    let [named, kept] = self.get_list_options(job);
                    let bound = list.bind_program(program, &named, &kept)?;
                    bound.1.check_currency(old.currency.as_deref())?;
                    JobParameters::new_list_program(old.id.clone(), bound)
                }
                ("sheet" | "column", None) => {
                    return Err(build_error(name, "it requires counterparties"));
                }
                _ => return Err(build_error(name, "it applies only to a report")),
            },
            (_, Program::Report(report)) => {
                let definitions = new_definitions.transpose()?.unwrap_or_default();
                self.build_report(job, report, &definitions, list)?
            }
            (Some((name, _)), Program::ReportSet(set)) => {
                let definitions = match new_definitions {
                    Some(definitions) => definitions?,
                    None if matches!(*name, "top" | "recipients") => {
                        return Err(build_error(name, "for a report set, it requires reports"));
                    }
                    None => (set.reports.iter())
                        .map(|report| restore_definition(roster, report))
                        .collect::<Result<_, _>>()?,
                };
                self.check_defaults(&old.kept_options, &definitions)?;
                let mut defaults = set.reports[0].parameters.clone();
                defaults.top_count = old.kept_options.top_count.unwrap_or(defaults.top_count);
                recipients = old.kept_options.recipients.clone().unwrap_or(recipients);
                self.build_report(job, &defaults, &definitions, list)?
            }
        };
        // A program names its own recipients, and so can every report of a set.
        let keeps_recipients = self.recipients.is_empty()
            && job.get_custom_program().is_none()
            && (parameters.reports.is_empty()
                || (parameters.reports.iter())
                    .any(|report| report.definition.recipients.is_empty()));
        Ok(JobParameters {
            recipients: match keeps_recipients {
                true => list_current_names(roster, recipients, "recipients", "the series")?,
                false => self.recipients.clone(),
            },
            deadline: self.deadline.unwrap_or(old.deadline),
            waits_for_deadline: self.wait_for_deadline.unwrap_or(old.waits_for_deadline),
            min_bank_count: Some(self.min_banks.unwrap_or(old.get_required_count(
                (&old.list_suppliers(roster.get_bank_count()) & &roster.get_banks()).len(),
            ))),
            currency: old.currency.clone(),
            as_of: old.as_of,
            series: Some(series),
            has_coded_inputs: self.coded_inputs.or(Some(old.has_coded_inputs)),
            ..parameters
        })
    }

    /// Refuses `definitions` that need a default of the set which is neither named nor `kept`.
    fn check_defaults(
        &self,
        kept: &KeptOptions,
        definitions: &[ReportDefinition],
    ) -> Result<(), ClientError> {
        let has_top = self.top.or(kept.top_count).is_some();
        let has_recipients = !self.recipients.is_empty() || kept.recipients.is_some();
        for definition in definitions {
            let name = if !has_top && definition.top.is_none() {
                "top"
            } else if !has_recipients && definition.recipients.is_empty() {
                "recipients"
            } else {
                continue;
            };
            let cause = format!(
                "it is required, because report {:?} has no `{name}` and the series was created \
                 by a release that did not store the default",
                definition.name
            );
            return Err(build_error(name, cause));
        }
        Ok(())
    }

    fn build_report(
        &self,
        job: &Job,
        old: &ReportParameters,
        definitions: &[ReportDefinition],
        list: Option<&ListSource>,
    ) -> Result<JobParameters, ClientError> {
        let options = ReportOptions {
            top_count: self.top.unwrap_or(old.top_count),
            has_all_totals: false,
            rounding_unit_hundredths: (self.round_to.as_deref())
                .map_or(Ok(old.rounding_unit_hundredths), parse_rounding_unit)?,
            is_floored: old.is_floored,
        };
        let list = match list {
            Some(ListSource::File(name, bytes)) => {
                self.parse_list(job, name, TableSource::Bytes(bytes), definitions)?
            }
            Some(ListSource::Columns(columns)) => {
                self.parse_list(job, "table", TableSource::Columns(columns), definitions)?
            }
            Some(ListSource::Rows(list)) if definitions.is_empty() => {
                let columns = list.to_columns();
                self.parse_list(job, "counterparties", TableSource::Columns(&columns), &[])?
            }
            _ if !definitions.is_empty() || self.sheet.is_some() || self.column.is_some() => {
                return Err(build_error(
                    "counterparties",
                    "this amendment needs the list as a file",
                ));
            }
            _ => CounterpartyList::clone(job.require_counterparties()?).into(),
        };
        let mut parameters =
            JobParameters::new_report(job.get_id().with_occurrence(None), list, &options)?;
        if let Program::Report(report) = &mut parameters.program {
            report.holder_rule = old.holder_rule;
        }
        parameters.min_holder_count = self.min_holders;
        Ok(parameters)
    }

    /// Returns the options of the list that this amendment names, and those that the series keeps.
    fn get_list_options(&self, job: &Job) -> [ListFileOptions; 2] {
        let KeptOptions { sheet, column, .. } = &job.instance.get_specification().kept_options;
        let kept = ListFileOptions {
            sheet: sheet.clone(),
            column: column.clone().filter(|text| !text.is_empty()),
        };
        let named = ListFileOptions {
            sheet: self.sheet.clone(),
            column: self.column.clone(),
        };
        [named, kept]
    }

    fn parse_list(
        &self,
        job: &Job,
        file_name: &str,
        source: TableSource<'_>,
        definitions: &[ReportDefinition],
    ) -> Result<ListFile, ClientError> {
        let [named, kept] = self.get_list_options(job);
        let file = ListFile::parse_amended_table(file_name, source, &named, &kept, definitions)?;
        file.check_currency(job.instance.get_specification().currency.as_deref())?;
        if (job.instance.get_specification().kept_options.column).is_none()
            && self.column.is_none()
            && file.suggests_other_headings(source, job.require_counterparties()?)
        {
            let cause = "it is required, because the standard headings give other IDs, names or \
                         groups, and the series was created by a release that did not store its \
                         headings; counterparty_id=counterparty_id selects the standard ones";
            return Err(build_error("column", cause));
        }
        Ok(file)
    }
}

fn restore_definition(
    roster: &Roster,
    report: &SetReport,
) -> Result<ReportDefinition, ClientError> {
    let members = (report.recipients.iter()).map(|&index| MemberId(index as u16));
    let subject = format!("report {:?}", report.name);
    Ok(ReportDefinition {
        name: report.name.clone(),
        top: Some(report.parameters.top_count),
        filter: report.filter.iter().cloned().collect(),
        group_by: report.group_column.clone(),
        above: report.limit_column.clone(),
        extra_place_count: 0,
        rank_by: report.parameters.breach_order,
        recipients: list_current_names(roster, members, "reports", &subject)?,
    })
}

/// Returns the names of those recipients `members` of `subject` that have not been removed. If none is
/// left, it requires `option`, because an empty list would select the default recipients.
fn list_current_names(
    roster: &Roster,
    members: impl IntoIterator<Item = MemberId>,
    option: &'static str,
    subject: &str,
) -> Result<Vec<String>, ClientError> {
    let get_name = |member| Some(roster.get_member(member)?.name.clone());
    let names = Vec::from_iter(members.into_iter().filter_map(get_name));
    if names.is_empty() {
        let cause = format!("it is required, because all recipients of {subject} were removed");
        return Err(build_error(option, cause));
    }
    Ok(names)
}
