//! The texts outside the data that may state the unit or the currency of the amounts.

use foldhash::HashSet;

use super::clauses::{Clause, split_clauses};
use super::general_notes::list_general_notes;
use super::other_columns::OtherColumn;
use super::subjects::Subject;
use super::units::is_scale_heading;
use crate::amount::is_numeric;
use crate::dated_titles::{DateRank, list_title_dates};
use crate::scale::{AMOUNT_WORDS, Scale, split_tokens};
use crate::stated_currencies::{
    StatedCurrency, is_currency_heading, is_statement_word, list_heading_currencies,
    list_stated_currencies,
};
use crate::stated_times::is_date;
use crate::table::cell::{contains_word, iter_words};
use crate::table::{AnnotationKind, OutsideRow, RowLocation, TableSummary, matches_column};

/// The words by which a text refers to all amounts of its table.
const GENERAL_WORDS: &str = "amount amounts exposure exposures values figures";

/// So many notes are kept whatever their meanings, since each may name another input.
const MAX_SIMILAR_NOTE_COUNT: usize = 16;

/// What a [`Statement`] is about.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Scope {
    /// It is the heading of the amounts.
    Heading,
    /// It is the cell format of some amounts.
    Format,
    /// It is a cell of some rows, or a note above them.
    Rows,
    /// It names the column of the amounts, as `Loans in EUR m` does, or stands above it.
    Column,
    /// It is about all amounts, as `Amounts in EUR m` is.
    Table,
    /// It may be about something else, as `Limits in EUR m` is.
    AnySubject,
}

impl Scope {
    /// Returns whether no other statement can override one of this scope.
    pub(super) fn is_specific(self) -> bool {
        matches!(self, Self::Heading | Self::Format | Self::Rows)
    }

    fn classify_text(text: &str) -> Self {
        let has_general_word =
            iter_words(&text.to_lowercase()).any(|word| contains_word(GENERAL_WORDS, word));
        match has_general_word
            || Scale::parse_text(text)
                .or_else(|| Scale::parse_multiple(text))
                .is_some()
        {
            true => Self::Table,
            false => Self::AnySubject,
        }
    }
}

pub(super) struct Statement {
    pub(super) line: Option<usize>,
    pub(super) text: String,
    /// Where it is, unless that is a cell of the table's sheet.
    pub(super) location: Option<Box<str>>,
    pub(super) scope: Scope,
    /// The scales other than 1 that it states.
    pub(super) scales: Vec<Scale>,
    /// The codes and symbols that it names, if it states a currency.
    currencies: Vec<String>,
    /// See [`StatedCurrency::is_partial`].
    is_partial: bool,
    /// The unit 1 that it states for these amounts, among those of several inputs.
    pub(super) plain_unit: Option<PlainUnit>,
    /// Whether it names these amounts among others, with several scales of which any may be theirs.
    pub(super) is_ambiguous: bool,
}

/// How a text says that the amounts of one input have no scale.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PlainUnit {
    /// As in `EUR`, which leaves the scale to a title without a currency.
    Currency,
    /// As in `units`, or in `EUR` beside `EUR k` in one title.
    Explicit,
}

impl PlainUnit {
    /// Classifies `text`, which states the scale 1.
    pub(super) fn classify_text(text: &str) -> Self {
        match list_heading_currencies(text).is_empty() {
            true => Self::Explicit,
            false => Self::Currency,
        }
    }
}

impl Statement {
    pub(super) fn new(line: Option<usize>, text: &str, scope: Scope) -> Self {
        let (currencies, is_partial) = match scope {
            Scope::Heading => (list_heading_currencies(text), false),
            _ => list_stated_currencies(text),
        };
        Self {
            line,
            text: text.to_owned(),
            location: None,
            scope,
            scales: Scale::list_statements(text),
            currencies,
            is_partial,
            plain_unit: None,
            is_ambiguous: false,
        }
    }

    pub(super) fn has_currency(&self) -> bool {
        !self.currencies.is_empty()
    }

    /// Returns whether it has no other words than those of a statement like `All amounts are in EUR thousands`.
    pub(super) fn is_plain(&self) -> bool {
        (split_tokens(&self.text.to_lowercase()).iter()).all(|token| is_statement_word(token.text))
    }

    fn from_title(line: Option<usize>, text: &str) -> Self {
        Self::new(line, text, Scope::classify_text(text))
    }

    /// Like [`Self::from_title`], but `Limits in EUR` states the currency under the `heading` `limit`.
    fn from_table_title(line: Option<usize>, text: &str, subject: &Subject<'_>) -> Self {
        let heading = subject.get_heading();
        let is_heading = |subject: &str| {
            matches_column(subject, heading) || matches_column(subject, &format!("{heading}s"))
        };
        let mut statement = Self::from_title(line, text);
        let is_modifier = |word: &&str| contains_word("all credit", &word.to_lowercase());
        let mut words = text.split(' ').skip_while(is_modifier);
        if statement.currencies.is_empty() && words.next().is_some_and(is_heading) {
            let rest = Vec::from_iter(words).join(" ");
            (statement.currencies, statement.is_partial) =
                list_stated_currencies(&format!("amounts {rest}"));
        }
        statement.select_clauses(subject);
        statement
    }

    /// Narrows a title to its clauses about `subject`, or else to those that are about no other input.
    fn select_clauses(&mut self, subject: &Subject<'_>) {
        let (own_clauses, other_clauses): (Vec<Clause>, _) =
            (split_clauses(&self.text, subject.has_other_inputs()).into_iter())
                .partition(|clause| subject.is_named_in(clause));
        let own_scales = Vec::from_iter(
            (own_clauses.iter())
                .flat_map(|clause| Scale::list_statements(&self.text[clause.range.clone()])),
        );
        let mut general_text = self.text.clone();
        for clause in (other_clauses.iter().rev()).filter(|clause| subject.names_any_input(clause))
        {
            general_text.replace_range(clause.range.clone(), ";");
        }
        let general_scales = Scale::list_statements(&general_text);
        if !own_scales.is_empty() {
            (self.scope, self.scales) = (Scope::Column, own_scales);
        } else if !general_scales.is_empty() {
            self.scales = general_scales;
        } else if !self.scales.is_empty() {
            // `Loan amounts in EUR m` is not about a program's other inputs.
            self.scope = Scope::AnySubject;
        }
        let is_named = self.scope == Scope::Column || subject.remove_from(&general_text).is_some();
        if is_named
            && subject.has_other_inputs()
            && self.scales.iter().any(|&scale| scale != self.scales[0])
        {
            (self.scope, self.is_ambiguous) = (Scope::Column, true);
        }
        for clause in own_clauses.iter().filter(|_| subject.has_other_inputs()) {
            let currencies = list_stated_currencies(&format!("amounts{}", clause.predicate));
            if !currencies.0.is_empty() {
                (self.currencies, self.is_partial) = currencies;
            }
            if clause.is_unscaled() {
                let rest = self.text.replace(&self.text[clause.range.clone()], ";");
                self.plain_unit = Some(match list_heading_currencies(&rest).is_empty() {
                    false if !self.scales.is_empty() => PlainUnit::Explicit,
                    _ => PlainUnit::classify_text(clause.predicate),
                });
            }
        }
    }

    /// Reads the heading of an empty column, which like `Exposure (USD)` may be about only that column.
    fn from_empty_column(heading: &str) -> Self {
        let mut statement = Self::new(None, heading, Scope::AnySubject);
        if statement.is_partial {
            statement.currencies.clear();
        }
        statement
    }

    pub(super) fn into_currency(self) -> Option<StatedCurrency> {
        (!self.currencies.is_empty()).then_some(StatedCurrency {
            line: self.line,
            text: self.text,
            location: self.location,
            labels: self.currencies,
            is_unit: false,
            is_partial: self.is_partial && !self.scope.is_specific(),
        })
    }
}

/// The rows of a table that only state a scale. Of those with the same meaning it keeps the first few.
#[derive(Default)]
pub(super) struct Notes {
    statements: Vec<Statement>,
    meanings: HashSet<(Scope, Vec<Scale>, Vec<String>)>,
    /// The number of `statements` that precede a data row.
    section_count: usize,
}

impl Notes {
    pub(super) fn add_note(&mut self, line: usize, text: &str) {
        let note = Statement::from_title(Some(line), text);
        let is_new_text = self.statements.len() < MAX_SIMILAR_NOTE_COUNT
            && self.statements.iter().all(|other| other.text != text);
        if (self.meanings).insert((note.scope, note.scales.clone(), note.currencies.clone()))
            || is_new_text
        {
            self.statements.push(note);
        }
    }

    /// Takes the ID of a list's row without a number, which is a note only if it refers to the amounts.
    pub(super) fn add_list_footnote(&mut self, line: usize, text: &str) {
        if Scale::find_statement(text).is_some() && Scope::classify_text(text) == Scope::Table {
            self.add_note(line, text);
        }
    }

    /// Records that a data row follows the notes so far.
    #[inline]
    pub(super) fn start_row(&mut self) {
        self.section_count = self.statements.len();
    }
}

/// Returns the texts that state a scale or a currency for `subject`, starting with the `heading` of its amounts.
pub(super) fn list_statements<const N: usize>(
    summary: &TableSummary<N>,
    (heading, subject): (&str, &Subject<'_>),
    columns: &[OtherColumn],
    mut notes: Notes,
) -> Vec<Statement> {
    let general_notes = &list_general_notes(summary, subject, columns);
    let list_titles = |is_of_other_table| {
        let notes = (general_notes.iter())
            .filter(move |note| {
                (note.is_of_other_table && subject.has_other_inputs()) == is_of_other_table
            })
            .map(|note| {
                let mut statement = Statement::from_table_title(note.line, &note.text, subject);
                statement.location.clone_from(&note.location);
                if note.is_about_column && !statement.scales.is_empty() {
                    statement.scope = Scope::Column;
                }
                // The heading of an empty column, like `Amounts (USD)`, may be about only that column.
                if note.is_in_table || note.line.is_none() && statement.is_partial {
                    statement.currencies.clear();
                }
                statement
            });
        let rows = summary.outside_rows.iter().filter(move |row| {
            let has_table = matches!(
                row.location,
                RowLocation::OtherSheet {
                    has_table: true,
                    ..
                }
            );
            (has_table && subject.has_other_inputs()) == is_of_other_table
        });
        rows.flat_map(|row| {
            let mut statements = list_row_statements(row, subject, summary.column_indices[1]);
            if let RowLocation::OtherSheet { name, .. } = &row.location {
                for statement in &mut statements {
                    statement.location = Some(format!("sheet {name:?}").into());
                }
            }
            statements
        })
        .chain(notes)
    };
    let page_titles = (summary.annotations.iter())
        .filter(|annotation| annotation.kind == AnnotationKind::PageMargin)
        .map(|annotation| Statement {
            location: annotation.describe_location(),
            ..Statement::from_table_title(None, &annotation.text, subject)
        });
    let margin_notes = columns.iter().flat_map(|column| {
        let is_note = column.values.is_empty()
            && (iter_words(&column.heading.to_lowercase()).next()).is_some_and(|word| {
                contains_word(AMOUNT_WORDS, word) || Scale::parse_text(word).is_some()
            });
        let cells = (column.values.iter().filter(|_| column.heading.is_empty()))
            .map(|value| Statement::from_title(Some(value.first_line), &value.text));
        cells.chain(is_note.then(|| Statement::from_empty_column(&column.heading)))
    });
    let formats = summary.formats.units.iter().map(|unit| Statement {
        scales: vec![unit.scale],
        ..Statement::new(Some(unit.line), &unit.text, Scope::Format)
    });
    for (index, note) in notes.statements.iter_mut().enumerate() {
        if index < notes.section_count {
            note.scope = Scope::Rows;
        } else if subject.has_other_inputs() {
            note.select_clauses(subject);
        }
    }
    let sheet_name = summary.layout.sheet.as_ref();
    let mut statements = Vec::from_iter(
        std::iter::once(Statement::new(None, heading, Scope::Heading))
            .chain(sheet_name.map(|name| Statement::from_table_title(None, name, subject)))
            .chain(list_titles(false))
            .chain(page_titles)
            .chain(margin_notes)
            .chain(notes.statements)
            .chain(formats),
    );
    add_other_tables(&mut statements, list_titles(true));
    remove_other_columns(&mut statements, subject, columns);
    statements.retain(|statement| {
        !statement.scales.is_empty() || statement.has_currency() || statement.plain_unit.is_some()
    });
    statements
}

/// Adds the `titles` of the sheets that may have other inputs. Their units count unless the `statements` have one.
fn add_other_tables(statements: &mut Vec<Statement>, titles: impl Iterator<Item = Statement>) {
    let has_scale = (statements.iter()).any(|statement| !statement.scales.is_empty());
    let has_currency =
        (statements.iter()).any(|statement| statement.has_currency() && !statement.is_partial);
    let has_plain_unit = statements.iter().any(|statement| {
        (split_clauses(&statement.text, true).iter()).any(|clause| {
            clause.is_unscaled()
                && PlainUnit::classify_text(clause.predicate) == PlainUnit::Explicit
        })
    });
    for mut title in titles {
        if has_scale && title.scope != Scope::Column {
            title.scales.clear();
        }
        // `Amounts in EUR` differs from another sheet's `Amounts in EUR k`.
        if (has_plain_unit || has_currency && title.has_currency()) && !title.scales.is_empty() {
            title.plain_unit = Some(PlainUnit::Explicit);
        }
        statements.push(title);
    }
}

/// Removes a title such as `Total assets in EUR bn`, which names one of `columns`, beside `Limits in EUR`.
fn remove_other_columns(
    statements: &mut Vec<Statement>,
    subject: &Subject<'_>,
    columns: &[OtherColumn],
) {
    let has_unscaled_title = statements.iter().any(|statement| {
        (split_clauses(&statement.text, subject.has_other_inputs()).iter())
            .any(|clause| subject.is_named_in(clause) && clause.is_unscaled())
    });
    let names_other_column = |statement: &Statement| match &split_clauses(
        &statement.text,
        subject.has_other_inputs(),
    )[..]
    {
        [clause] => {
            !subject.names_any_input(clause)
                && (clause.phrases.iter()).all(|phrase| {
                    (columns.iter()).any(|column| matches_column(phrase, &column.heading))
                })
        }
        _ => false,
    };
    statements.retain(|statement| {
        !(has_unscaled_title
            && statement.scope == Scope::AnySubject
            && !list_heading_currencies(&statement.text).is_empty()
            && names_other_column(statement))
    });
}

/// Returns each cell of `row`, and the whole row. The amounts are in the column `amount_index`.
fn list_row_statements(
    row: &OutsideRow,
    subject: &Subject<'_>,
    amount_index: Option<usize>,
) -> Vec<Statement> {
    let (line, texts) = (
        Some(row.line),
        Vec::from_iter(row.cells.iter().map(|(_, text)| text.as_str())),
    );
    // A row such as `,EUR m,USD` has the unit of each column.
    let has_only_units = matches!(row.location, RowLocation::AboveHeader)
        && row
            .cells
            .iter()
            .any(|(index, _)| Some(*index) == amount_index)
        && texts.iter().all(|text| Scale::parse_text(text).is_some());
    match (&row.location, &texts[..]) {
        (RowLocation::InHeader, _) => return Vec::new(),
        (_, [name, _]) if is_scale_heading(name, "") || is_currency_heading(name) => {
            return vec![Statement::from_title(line, &texts.join(": "))];
        }
        (_, [text]) if !has_only_units => {
            return vec![Statement::from_table_title(line, text, subject)];
        }
        // The unit in `Tier 1 capital (EUR m), 4200` is that of its figure.
        (RowLocation::AboveHeader, [label, figure])
            if is_numeric(figure)
                && !figure.starts_with("000")
                && Scale::parse_text(figure).is_none()
                && !label.ends_with(char::is_numeric)
                && !is_date(figure)
                && !matches!(figure.parse(), Ok(2000..2100u32))
                && Scope::classify_text(label) == Scope::AnySubject
                && !iter_words(&label.to_lowercase()).all(is_statement_word)
                && subject.remove_from(label).is_none() =>
        {
            return Vec::new();
        }
        // A longer row of another sheet belongs to another table, apart from its general notes.
        (RowLocation::OtherSheet { .. }, _) => return Vec::new(),
        _ => {}
    }
    // A comma splits `40,000` in a title into two cells.
    let cells = (row.cells.iter()).filter(|(_, text)| !text.starts_with("000"));
    let mut statements = Vec::from_iter(cells.map(|(index, text)| {
        let mut statement = Statement::from_table_title(line, text, subject);
        // The cells of such a row may each be about their own column.
        if Some(*index) != amount_index {
            statement.currencies.clear();
            if Scale::parse_text(text).is_some() {
                statement.scope = Scope::AnySubject;
            }
        } else if has_only_units {
            if texts.len() > 1 {
                statement.scope = Scope::Column;
            }
            let has_scale = |text: &&str| Scale::parse_text(text) != Some(Scale::ONE);
            if subject.has_other_inputs() && !has_scale(&&**text) && texts.iter().any(has_scale) {
                statement.plain_unit = Some(PlainUnit::Explicit);
            }
            if statement.currencies.is_empty() {
                (statement.currencies, statement.is_partial) =
                    (list_heading_currencies(text), true);
            }
        }
        statement
    }));
    let dated_text = (row.list_texts_with_date().map(|texts| texts.join(","))).filter(|text| {
        list_title_dates(text)
            .iter()
            .any(|date| date.rank >= DateRank::Partial)
    });
    let text = dated_text.unwrap_or_else(|| texts.join(","));
    // Without a currency in each, the cells may be one title such as `EUR,m`.
    let has_currencies = texts
        .iter()
        .all(|text| !list_heading_currencies(text).is_empty());
    if !(text.starts_with("000") || has_only_units && has_currencies) {
        let mut statement = Statement::from_table_title(line, &text, subject);
        if has_only_units && texts.len() > 1 {
            statement.scope = Scope::AnySubject;
        }
        statements.push(statement);
    }
    statements
}
