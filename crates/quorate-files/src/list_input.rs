//! A bank's input to a program over a list: an exposure file with one column per input by ID.
//!
//! Each column is read as the amounts of an exposure file are, with all its checks.

use std::panic::resume_unwind;
use std::time::SystemTime;

use foldhash::HashSet;
use quorate_circuit::custom::{BankInput, CustomProgram, Input, Notation};

use crate::counterparties::{Counterparty, CounterpartyList, ID_COLUMN, normalize_id};
use crate::error::{FileError, FileErrorKind, LineError, check_limit, truncate_cell};
use crate::exposures::{AMOUNT_COLUMN, Exposures, InputSubjects, UnitSource};
use crate::file_source::FileSource;
use crate::options::{InputOptions, split_assignments};
use crate::program_input::parse_scalar_column;
use crate::program_list::convert_hundredths;
use crate::stated_currencies::find_currency_subject;
use crate::table::{TableLayout, TableSource, matches_column, read_table_with_headings};

/// Each column takes one pass over the file.
const MAX_COLUMN_COUNT: usize = 256;
/// The most columns that are read at once.
const MAX_THREAD_COUNT: usize = 8;
/// The most cells of those columns, unless there is only one. It bounds their memory.
const MAX_PARSED_CELL_COUNT: usize = 1 << 20;

/// What an input must fit.
#[derive(Clone, Copy)]
pub struct InputTarget<'a> {
    /// The program, which is bound to `list`.
    pub program: &'a CustomProgram,
    /// The zero-based bank that supplies the input.
    pub bank: usize,
    /// The job's list, if the program has one.
    pub list: Option<&'a CounterpartyList>,
    /// The job's currency.
    pub currency: Option<&'a str>,
    /// The time that the job's amounts refer to.
    pub as_of: Option<SystemTime>,
    /// Whether the job is a series, which refuses amounts by ID that are all zero.
    pub is_series: bool,
}

/// A bank's arrays, and what its file had besides.
#[derive(Default)]
pub struct ProgramInput {
    /// The elements of each input.
    pub arrays: BankInput,
    /// The number of distinct IDs.
    pub id_count: usize,
    /// The IDs that the option `skip_unknown` has skipped.
    pub skipped_ids: Vec<String>,
    /// What was read and ignored.
    pub layout: TableLayout,
    /// The file that the arrays were read from, if any.
    pub source: Option<FileSource>,
}

/// A column of the file, with what the options assign to it.
pub(crate) struct InputColumn<'a> {
    pub(crate) input: &'a Input,
    /// Its index among the columns of an input by ID, or `None` for a scalar.
    pub(crate) index: Option<usize>,
    pub(crate) name: String,
    heading: Option<String>,
    pub(crate) expected_total: Option<String>,
}

/// What the columns by ID have in common. Each may be on a sheet of its own.
#[derive(Default)]
struct ColumnSummary {
    /// The normalized IDs, and those of them that are skipped.
    ids: HashSet<String>,
    skipped_ids: HashSet<String>,
    sheets: Vec<Option<String>>,
    /// Whether a column states its own unit, and the name of the first that has none.
    has_column_unit: bool,
    unitless_name: Option<String>,
    /// The first column that the file excludes from the unit of the others, and whether there is another.
    excluded_name: Option<String>,
    has_included_column: bool,
}

impl ColumnSummary {
    fn add_column(
        &mut self,
        name: &str,
        (exposures, skipped_ids): (Exposures, Vec<String>),
        input: &mut ProgramInput,
    ) {
        let layout = exposures.get_layout();
        if self.sheets.is_empty() {
            input.layout.clone_from(layout);
        } else if !self.sheets.contains(&layout.sheet) {
            input.layout.add_sheet(layout);
        }
        if !self.sheets.contains(&layout.sheet) {
            self.sheets.push(layout.sheet.clone());
            (self.ids).extend(exposures.iter_ids().map(|id| normalize_id(id).into_owned()));
        }
        for id in skipped_ids {
            if self.skipped_ids.insert(normalize_id(&id).into_owned()) {
                self.ids.insert(normalize_id(&id).into_owned());
                input.skipped_ids.push(id);
            }
        }
        input.id_count = self.ids.len();
        self.has_included_column |= exposures.get_unit_source() != UnitSource::Excluded;
        match exposures.get_unit_source() {
            UnitSource::Excluded if exposures.has_amounts() => {
                self.excluded_name.get_or_insert_with(|| name.to_owned());
            }
            UnitSource::Column => self.has_column_unit = true,
            UnitSource::Nowhere if exposures.has_amounts() => {
                self.unitless_name.get_or_insert_with(|| name.to_owned());
            }
            UnitSource::Nowhere | UnitSource::Table | UnitSource::Excluded => {}
        }
    }
}

impl<'a> InputTarget<'a> {
    /// Returns the target of an evaluation outside any job.
    pub fn new(
        program: &'a CustomProgram,
        bank: usize,
        list: Option<&'a CounterpartyList>,
    ) -> Self {
        Self {
            program,
            bank,
            list,
            currency: None,
            as_of: None,
            is_series: false,
        }
    }

    /// Returns the list, if the bank has an input by ID.
    pub fn find_input_list(&self) -> Option<&'a CounterpartyList> {
        let mut inputs = self.program.iter_inputs(self.bank);
        self.list
            .filter(|_| inputs.any(|input| self.is_by_id(input)))
    }

    /// Reads the table of a bank that has inputs by ID into `list`. Errors name it `file_name`.
    pub fn parse_table(
        &self,
        file_name: &str,
        source: TableSource<'_>,
        options: &InputOptions,
        list: &CounterpartyList,
    ) -> Result<ProgramInput, FileError> {
        let attach_file = |kind| LineError::from(kind).attach_file(file_name);
        let (columns, shared_headings) =
            (self.assign_columns(options, MAX_COLUMN_COUNT)).map_err(attach_file)?;
        check_distinct_headings(&columns).map_err(attach_file)?;
        let columns_by_id = columns.iter().filter(|column| column.index.is_some());
        let options = &InputOptions {
            input_subjects: InputSubjects::new(&Vec::from_iter(
                columns_by_id.map(|column| (column.get_heading(), &*column.input.name)),
            )),
            ..options.clone()
        };
        let read_column = |column: &InputColumn| {
            let heading = column.get_heading();
            let file_name = match columns.len() {
                1 => file_name.to_owned(),
                _ => format!("{file_name}, column {heading}"),
            };
            let column_options = InputOptions {
                column: Some(format!("{shared_headings}exposure={heading}")),
                expect_total: column.expected_total.clone(),
                ..options.clone()
            };
            if column.index.is_none() {
                let values =
                    parse_scalar_column(source, &column_options, column.input, self.currency);
                return Ok((values.map_err(|error| error.attach_file(&file_name))?, None));
            }
            let column_options = assign_own_columns(source, heading, column_options)
                .map_err(|error| error.attach_file(&file_name))?;
            let place_count = get_place_count(column.input);
            let exposures =
                Exposures::parse_column(&file_name, source, &column_options, place_count)?;
            exposures.check_qualifiers(self.currency, self.as_of)?;
            let (values, skipped_ids) = column.convert_amounts(&exposures, list)?;
            for (name, own_heading) in
                list_second_columns(heading, &column_options, exposures.get_layout())
            {
                let mut own_options = column_options.clone();
                own_options.replace_heading(name, own_heading);
                (own_options.column.get_or_insert_default()).extend([",", name, "="]);
                let other = Exposures::parse_column(&file_name, source, &own_options, place_count)?;
                if column.convert_amounts(&other, list)?.0 != values {
                    let assigned = column_options.find_heading(name).unwrap_or_default();
                    let cause = format!(
                        "{assigned:?} and {own_heading:?} disagree; add {name}= to ignore the latter"
                    );
                    return Err(
                        LineError::from(FileErrorKind::InvalidOption("column", cause))
                            .attach_file(&file_name),
                    );
                }
            }
            Ok((values, Some((exposures, skipped_ids))))
        };
        let (mut result, mut summary) = (ProgramInput::default(), ColumnSummary::default());
        for batch in columns.chunks((MAX_PARSED_CELL_COUNT / list.len()).clamp(1, MAX_THREAD_COUNT))
        {
            let outcomes: Vec<Result<_, FileError>> = std::thread::scope(|scope| {
                let threads = Vec::from_iter(
                    batch
                        .iter()
                        .map(|column| scope.spawn(|| read_column(column))),
                );
                let outcomes = threads.into_iter().map(|thread| thread.join());
                Vec::from_iter(
                    outcomes.map(|outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic))),
                )
            });
            for (column, outcome) in batch.iter().zip(outcomes) {
                let (InputColumn { input, index, .. }, (values, rows)) = (column, outcome?);
                let array = (result.arrays.entry(input.name.clone()))
                    .or_insert_with(|| vec![0; input.get_element_count()]);
                let row_length = array.len() / values.len();
                for (row, value) in array.chunks_mut(row_length).zip(values) {
                    row[index.unwrap_or(0)] = value;
                }
                if let Some(rows) = rows {
                    summary.add_column(column.get_heading(), rows, &mut result);
                }
            }
        }
        if let Some(heading) =
            (summary.unitless_name.filter(|_| summary.has_column_unit)).or(summary
                .excluded_name
                .filter(|_| summary.has_included_column))
        {
            let error = LineError::from(FileErrorKind::PartialScale);
            return Err(error.attach_file(&format!("{file_name}, column {heading}")));
        }
        (result.layout.ignored_columns).retain(|heading| {
            !(columns.iter()).any(|column| matches_column(heading, column.get_heading()))
        });
        self.check_emptiness(&result.arrays, options)
            .map_err(attach_file)?;
        Ok(result)
    }

    pub(crate) fn is_by_id(&self, input: &Input) -> bool {
        (self.program.get_list()).is_some_and(|list| list.has_input(input))
    }

    pub(crate) fn check_emptiness(
        &self,
        arrays: &BankInput,
        options: &InputOptions,
    ) -> Result<(), FileErrorKind> {
        let mut amounts = (self.program.iter_inputs(self.bank))
            .filter(|input| self.is_by_id(input))
            .flat_map(|input| &arrays[&input.name]);
        (!self.is_series || options.allow_empty || amounts.any(|&amount| amount != 0))
            .then_some(())
            .ok_or(FileErrorKind::EmptyInput)
    }

    /// Returns the columns of the bank's inputs, and the other assignments of the option `column`, each
    /// followed by a comma.
    pub(crate) fn assign_columns(
        &self,
        options: &InputOptions,
        max_column_count: usize,
    ) -> Result<(Vec<InputColumn<'a>>, String), FileErrorKind> {
        let mut columns = Vec::new();
        for input in self.program.iter_inputs(self.bank) {
            let column_count = if self.is_by_id(input) {
                get_row_length(input)
            } else {
                1
            };
            check_limit(
                "the number of input columns",
                columns.len() + column_count,
                max_column_count,
            )?;
            columns.extend((0..column_count).map(|index| InputColumn {
                input,
                index: self.is_by_id(input).then_some(index),
                name: match input.shape.len() {
                    0 | 1 => input.name.clone(),
                    _ => format!("{}_{index}", input.name),
                },
                heading: None,
                expected_total: None,
            }));
        }
        let mut shared_headings = String::new();
        for (name, heading) in split_assignments(options.column.as_deref()) {
            match columns
                .iter_mut()
                .find(|column| matches_column(name, &column.name))
            {
                Some(column) => assign_once("column", &mut column.heading, name, heading)?,
                None if matches_column(name, "exposure") => {
                    return Err(build_name_error("column", name));
                }
                None => shared_headings += &format!("{name}={heading},"),
            }
        }
        let amount_count = columns
            .iter()
            .filter(|column| column.index.is_some())
            .count();
        for (name, total) in split_assignments(options.expect_total.as_deref()) {
            let is_named = |column: &&mut InputColumn| {
                column.index.is_some()
                    && (matches_column(name, &column.name) || name.is_empty() && amount_count == 1)
            };
            let column = (columns.iter_mut().find(is_named))
                .ok_or_else(|| build_name_error("expect-total", name))?;
            assign_once("expect-total", &mut column.expected_total, name, total)?;
        }
        Ok((columns, shared_headings))
    }
}

/// Where `options` assign another input's column, such as `loan_sign` or `loan_unit`, gives the amounts
/// under `heading` their own, such as `swap_sign`. Without one, another input's signs are refused.
fn assign_own_columns(
    source: TableSource<'_>,
    heading: &str,
    mut options: InputOptions,
) -> Result<InputOptions, LineError> {
    let subjects = options.input_subjects.clone();
    let subject = subjects.get_subject(heading);
    for name in ["scale", "sign", "currency"] {
        let assigned = options.find_heading(name).unwrap_or_default();
        let Some((owner, rest)) =
            (subjects.find_owner(&assigned)).filter(|_| subject.remove_from(&assigned).is_none())
        else {
            continue;
        };
        let headings = [
            options.find_heading(ID_COLUMN.name),
            Some(heading.to_owned()),
        ];
        let summary = read_table_with_headings(
            source,
            &[ID_COLUMN, AMOUNT_COLUMN],
            headings,
            &options,
            |_| Ok(()),
        )?;
        let own_heading = (summary.layout.ignored_columns.iter()).find(|other| {
            // The word `currency` is no part of `rest`.
            subject.remove_from(other).as_ref() == Some(&rest)
                && (name != "currency" || find_currency_subject(other).is_some())
        });
        match own_heading {
            Some(own_heading) => options.replace_heading(name, own_heading),
            None if name == "sign" => {
                let cause = format!(
                    "{assigned:?} has the signs of {:?}, and would also negate {heading:?}; write the amounts with their signs",
                    owner.get_heading()
                );
                return Err(FileErrorKind::InvalidOption("column", cause).into());
            }
            None => {}
        }
    }
    Ok(options)
}

/// Returns the columns such as `swap_sign` of the amounts under `heading`, where `options` assign one such as `sign` to all inputs.
fn list_second_columns<'a>(
    heading: &str,
    options: &InputOptions,
    layout: &'a TableLayout,
) -> Vec<(&'static str, &'a str)> {
    let subject = options.input_subjects.get_subject(heading);
    let find_column = |name| {
        let assigned = options
            .find_heading(name)
            .filter(|_| subject.has_other_inputs() && !options.is_dismissed(name))?;
        let is_second = |other: &&String| {
            (subject.remove_from(other))
                .is_some_and(|rest| matches_column(&rest.concat(), &assigned))
        };
        Some((name, &**layout.ignored_columns.iter().find(is_second)?))
    };
    Vec::from_iter(["scale", "sign"].into_iter().filter_map(find_column))
}

fn check_distinct_headings(columns: &[InputColumn]) -> Result<(), FileErrorKind> {
    for (index, column) in columns.iter().enumerate() {
        let heading = column.get_heading();
        let mut others =
            (columns[..index].iter().map(InputColumn::get_heading)).chain([ID_COLUMN.name]);
        if others.any(|other| matches_column(heading, other)) {
            let cause = format!(
                "{} needs a heading of its own, not {heading:?}",
                column.name
            );
            return Err(FileErrorKind::InvalidOption("column", cause));
        }
    }
    Ok(())
}

impl InputColumn<'_> {
    /// Returns this column's element for each counterparty of `list`, and the skipped IDs.
    fn convert_amounts(
        &self,
        exposures: &Exposures,
        list: &CounterpartyList,
    ) -> Result<(Vec<i64>, Vec<String>), FileError> {
        let (mut amounts, skipped_ids) = exposures.compute_listed_amounts(list)?;
        let (place_count, range) = (
            get_place_count(self.input),
            [self.input.minimum, self.input.maximum],
        );
        for (amount, Counterparty { id, .. }) in amounts.iter_mut().zip(list.iter_counterparties())
        {
            *amount = convert_hundredths(*amount, place_count, range).map_err(|cause| {
                let cause = format!("the net {} of {:?} {cause}", self.name, truncate_cell(id));
                exposures.build_id_error(id, FileErrorKind::ProgramInput(cause))
            })?;
        }
        Ok((amounts, skipped_ids))
    }

    fn get_heading(&self) -> &str {
        self.heading.as_deref().unwrap_or(&self.name)
    }
}

/// Returns whether `bytes` is a table with a column of IDs.
pub(crate) fn has_id_column(bytes: &[u8], options: &InputOptions) -> bool {
    let heading = options.find_heading(ID_COLUMN.name);
    let (source, mut has_row) = (TableSource::Bytes(bytes), false);
    let outcome = read_table_with_headings(source, &[ID_COLUMN], [heading], options, |_| {
        has_row = true;
        Ok(())
    });
    has_row || outcome.is_ok()
}

/// Returns the number of elements per counterparty.
pub(crate) fn get_row_length(input: &Input) -> usize {
    input.shape[1..].iter().product()
}

pub(crate) fn get_place_count(input: &Input) -> u8 {
    match input.notation {
        Notation::Decimal(count) => count,
        Notation::Hexadecimal => 0,
    }
}

fn assign_once(
    option: &'static str,
    slot: &mut Option<String>,
    name: &str,
    value: String,
) -> Result<(), FileErrorKind> {
    slot.replace(value).map_or(Ok(()), |_| {
        Err(FileErrorKind::InvalidOption(
            option,
            format!("{name} is assigned twice"),
        ))
    })
}

fn build_name_error(option: &'static str, name: &str) -> FileErrorKind {
    let cause = format!(
        "expected NAME=VALUE with the name of one of this bank's input columns, not {:?}",
        truncate_cell(name)
    );
    FileErrorKind::InvalidOption(option, cause)
}
