//! The checks of the unit, the sign and the currency that a table states for a column of numbers.
//! Every reader of amounts runs them.

use super::other_columns::{OtherColumn, OtherColumns};
use super::rows::hash_cell;
use super::signs::{check_sign_column, refuse_format_sign};
use super::statements::{Notes, Scope, Statement, list_statements};
use super::units::{UnitReader, UnitSource, check_scale_column, list_unit_currencies};
use crate::amount::{DecimalParser, Rounding, get_text_sign};
use crate::error::{FileErrorKind, LineError};
use crate::options::InputOptions;
use crate::qualifiers::Qualifiers;
use crate::scale::Scale;
use crate::stated_currencies::{is_own_currency_heading, list_heading_currencies};
use crate::table::{Column, TableSource, TableSummary, read_table_with_headings};

/// What the rows of a table say about its amounts.
pub(super) struct TermChecks<'a> {
    options: &'a InputOptions,
    is_list: bool,
    pub(super) units: UnitReader,
    pub(super) notes: Notes,
    pub(super) other_columns: OtherColumns,
}

impl<'a> TermChecks<'a> {
    pub(super) fn new(options: &'a InputOptions) -> Result<Self, FileErrorKind> {
        Ok(Self {
            options,
            is_list: false,
            units: UnitReader::new(options)?,
            notes: Notes::default(),
            other_columns: OtherColumns::default(),
        })
    }

    /// Refuses a stated unit or sign that no option applies or dismisses, and adds the stated currencies
    /// to `qualifiers`. A control total answers none of them, since it may be in the file's own terms.
    /// The amounts are the second column of `summary`, and `parser` has read them.
    pub(super) fn check_terms<const N: usize>(
        self,
        summary: &mut TableSummary<N>,
        columns: &[OtherColumn],
        parser: &DecimalParser,
        qualifiers: &mut Qualifiers,
    ) -> Result<UnitSource, LineError> {
        let heading = (self.options.amount_name.as_ref()).unwrap_or(&summary.headings[1]);
        let subjects = &self.options.input_subjects;
        let subject = &subjects.get_subject(heading);
        let own_columns = select_own_columns(columns, heading, self.options);
        let checks_unit_columns = !self.options.is_dismissed("scale");
        if checks_unit_columns {
            let scale = self.units.get_common_scale();
            (own_columns.iter())
                .try_for_each(|column| check_scale_column(column, subject, scale, parser))?;
        }
        let mut statements = list_statements(summary, (heading, subject), columns, self.notes);
        statements.extend(
            (qualifiers.iter_currencies())
                .map(|(line, text)| Statement::new(Some(*line), text, Scope::Rows)),
        );
        let unit_columns = if checks_unit_columns {
            &own_columns[..]
        } else {
            &[]
        };
        (self.units).convert_displayed_scales(
            &mut statements,
            &summary.formats,
            !checks_unit_columns,
            || {
                (unit_columns.iter())
                    .any(|column| check_scale_column(column, subject, Scale::ONE, parser).is_err())
            },
        )?;
        let own_column = self.units.read_own_columns(unit_columns, subject, parser);
        let unit_source =
            (self.units).check_statements(&statements, &summary.formats, own_column)?;
        qualifiers.accept_minor_unit();
        // The amounts have the signs of an assigned column by now, so a column that agrees with it passes.
        if !self.options.is_dismissed("sign") {
            (own_columns.iter())
                .filter(|column| {
                    !self.options.is_scalar || subject.remove_from(&column.heading).is_some()
                })
                .try_for_each(|column| check_sign_column(column, subject, self.is_list))?;
        }
        if self.options.find_heading("sign").is_none() {
            refuse_format_sign(&summary.formats)?;
        }
        if self.options.find_heading("as_of").is_none() {
            (summary.outside_rows.iter()).for_each(|row| qualifiers.add_title(row));
            if let Some(name) = &summary.layout.sheet {
                qualifiers.add_title_text(1, name, Some("the name of the sheet".into()));
            }
            for annotation in summary
                .annotations
                .iter()
                .filter(|annotation| annotation.is_title())
            {
                let labelled_text = annotation.find_labelled_text(&summary.outside_rows);
                let text = labelled_text.as_ref().unwrap_or(&annotation.text);
                qualifiers.add_title_text(annotation.line, text, annotation.describe_location());
            }
        }
        if !self.options.is_dismissed("currency") {
            qualifiers.set_format_currencies(std::mem::take(&mut summary.formats.currencies))?;
            // The heading is about these amounts, and a title may be about others.
            let has_heading = !list_heading_currencies(heading).is_empty();
            let currencies = (statements.into_iter())
                .filter(|statement| !has_heading || statement.scope.is_specific())
                .filter_map(Statement::into_currency);
            qualifiers.add_stated_currencies(currencies.chain(self.units.currencies));
            let unit_currencies = (own_columns.iter())
                .filter(|_| checks_unit_columns && !has_heading)
                .flat_map(|column| list_unit_currencies(column, subject));
            qualifiers.add_stated_currencies(unit_currencies);
        }
        Ok(unit_source)
    }
}

/// Returns `columns` without those that are named after another input than the one under `heading`.
fn select_own_columns<'a>(
    columns: &'a [OtherColumn],
    heading: &str,
    options: &InputOptions,
) -> Vec<&'a OtherColumn> {
    let (subjects, subject) = (
        &options.input_subjects,
        options.input_subjects.get_subject(heading),
    );
    Vec::from_iter(columns.iter().filter(|column| {
        subject.remove_from(&column.heading).is_some()
            || subjects.find_owner(&column.heading).is_none()
    }))
}

/// Adds those of `columns` to `qualifiers` that state a currency or a date, unless `headings` assign a column
/// to it or the heading of the amounts names their currency. Both `headings` and `summary` start with the key,
/// the amounts, the currency and the as-of time.
pub(super) fn read_other_qualifiers<const N: usize>(
    qualifiers: &mut Qualifiers,
    summary: &mut TableSummary<N>,
    headings: &[Option<String>; N],
    columns: &[OtherColumn],
    options: &InputOptions,
) -> Result<(), LineError> {
    let heading = options.amount_name.as_ref().unwrap_or(&summary.headings[1]);
    qualifiers.set_as_of_heading(&summary.headings[3]);
    qualifiers.add_other_columns(
        &select_own_columns(columns, heading, options),
        [heading, &summary.headings[2]],
        [
            headings[2].is_none() && list_heading_currencies(heading).is_empty(),
            headings[3].is_none(),
        ],
        &mut summary.layout.ignored_columns,
    )
}

/// Checks numbers to which no option applies a unit or a sign: those of a list, a scalar or a positional
/// file. `columns` are the key, the numbers, the currency and the as-of time. The cells
/// of a row count only if `is_selected` holds for its line.
///
/// The inner error is a mix of currencies or times, which matters only if the job has one.
pub(crate) fn check_value_column(
    source: TableSource<'_>,
    columns: &[Column; 4],
    mut headings: [Option<String>; 4],
    options: &InputOptions,
    is_list: bool,
    is_selected: impl Fn(usize) -> bool,
) -> Result<Result<Qualifiers, LineError>, LineError> {
    if (headings[1].as_deref()).is_some_and(|text| !list_heading_currencies(text).is_empty()) {
        headings[2].get_or_insert_default();
    }
    let mut checks = TermChecks {
        is_list,
        ..TermChecks::new(options)?
    };
    let (mut qualifiers, mut mix) = (Qualifiers::default(), Ok(()));
    let mut parser = DecimalParser::new(Rounding::Exact);
    let mut summary =
        read_table_with_headings(source, columns, headings.clone(), options, |row| {
            let (line, [key, value, currency, as_of]) = (row.line, row.cells);
            if value.text.is_empty() && key.text.contains(' ') {
                checks.notes.add_list_footnote(line, key.text);
            }
            parser.record_mark(line, value);
            if !is_selected(line) {
                return Ok(());
            }
            if mix.is_ok() && !value.text.is_empty() {
                mix = (qualifiers.add_row(line, currency.text, as_of.text))
                    .map_err(|kind| kind.attach_line(line));
            }
            let sign = get_text_sign(value.text);
            checks.other_columns.start_row(hash_cell(0, key.text), sign);
            (row.visit_ignored_cells)(&mut |index, text| {
                if !text.is_empty() {
                    checks.other_columns.add_cell(line, index, text, sign);
                }
            });
            Ok(())
        })?;
    // A column such as `limit_currency` describes these numbers, and `currency` then describes the row.
    let is_own_currency =
        |heading: &&String| is_own_currency_heading(heading, &summary.headings[1]);
    let currency_heading = summary.layout.ignored_columns.iter().find(is_own_currency);
    if currency_heading.is_some()
        && options.find_heading("currency").is_none()
        && !is_own_currency(&&summary.headings[2])
    {
        headings[2] = currency_heading.cloned();
        return check_value_column(source, columns, headings, options, is_list, is_selected);
    }
    let other_columns = std::mem::take(&mut checks.other_columns).attach_headings(&summary);
    mix = mix.and_then(|()| {
        read_other_qualifiers(
            &mut qualifiers,
            &mut summary,
            &headings,
            &other_columns,
            options,
        )
    });
    let outcome = checks.check_terms(&mut summary, &other_columns, &parser, &mut qualifiers);
    if let Err(mut error) = outcome {
        let (text, term, option) = match &error.kind {
            FileErrorKind::StatedScale { text, .. }
            | FileErrorKind::DisplayedOrSavedScale { text, .. }
                if is_list =>
            {
                (text, "unit", "--column scale=")
            }
            FileErrorKind::StatedScale { text, .. }
            | FileErrorKind::DisplayedOrSavedScale { text, .. } => (text, "unit", "--scale 1"),
            FileErrorKind::ScaleColumn { text, .. } => (text, "unit", "--column scale="),
            FileErrorKind::SignColumn { heading, .. } => (heading, "sign", "--column sign="),
            FileErrorKind::FormatCurrency { .. } => return Ok(Err(error)),
            _ => return Err(error),
        };
        let text = text.clone();
        let location = match error.kind {
            FileErrorKind::StatedScale { location, .. }
            | FileErrorKind::DisplayedOrSavedScale { location, .. } => location,
            _ => None,
        };
        error.kind = FileErrorKind::UnappliedTerm {
            text,
            location,
            term,
            option,
        };
        return Err(error);
    }
    Ok(mix.map(|()| qualifiers))
}

/// Returns whether `options` multiply amounts by a unit.
pub(crate) fn has_scale(options: &InputOptions) -> Result<bool, FileErrorKind> {
    Ok(
        (options.find_heading("scale")).is_some_and(|heading| !heading.is_empty())
            || (options.parse_scale()?).is_some_and(|scale| scale != Scale::ONE),
    )
}
