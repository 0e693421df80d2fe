//! Finds notes such as `All amounts are in EUR thousands` where most texts are about something else: in rows of
//! other sheets, beside the header, and in comments and text boxes.

use foldhash::HashMap;

use super::other_columns::OtherColumn;
use super::statements::{Scope, Statement};
use super::subjects::Subject;
use super::units::is_scale_heading;
use crate::amount::is_numeric;
use crate::scale::{LINKING_VERBS, Scale, Token, split_tokens};
use crate::stated_currencies::{is_term_word, list_heading_currencies};
use crate::table::cell::{contains_word, iter_words};
use crate::table::{
    Annotation, AnnotationKind, OutsideRow, RowLocation, TableSummary, matches_column,
};

/// The words that refer to the amounts of a whole table.
const GENERAL_NOUNS: &str = "amounts figures values numbers beträge werte angaben montants";

/// The words that may also be the heading of one column.
const COLUMN_NOUNS: &str = "amount exposure exposures balances";

/// The words that may precede either.
const MODIFIERS: &str = "the monetary exposure net gross large counterparty credit";
const QUANTIFIERS: &str = "all alle tous";

/// The further words between the amounts and their unit.
const LINKS: &str = "in en as at this report file workbook document unit units scale einheit currency unless otherwise";

/// The words before `in` that continue a statement, as in `Amounts in EUR and in thousands`.
const CONTINUATIONS: &str = "and but not rounded stated expressed shown reported und";

const NOTE_LABELS: &str = "note notes nb remark remarks hinweis anmerkung remarque";

/// The subject of a text that states a unit or a currency, by increasing generality.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum NoteSubject {
    /// As in `EUR m`.
    Unnamed,
    /// As in `Exposure (EUR m)`.
    Column,
    /// As in `Amounts in EUR m` and `Note: in EUR m`.
    Amounts,
    /// As in `All amounts in EUR m`.
    AllAmounts,
}

/// A text that describes the amounts.
pub(super) struct GeneralNote {
    pub(super) line: Option<usize>,
    pub(super) text: String,
    /// Where it is, unless that is a cell of the table's sheet.
    pub(super) location: Option<Box<str>>,
    /// Whether it is attached to the heading of the amounts, and says nothing about other columns.
    pub(super) is_about_column: bool,
    /// Whether it is a cell of the table, in which a currency may be that of one row.
    pub(super) is_in_table: bool,
    /// Whether its sheet has another table with IDs.
    pub(super) is_of_other_table: bool,
}

/// Returns the clauses of `text` whose subject is at least `minimum`, each with that subject. They omit the
/// units of other subjects, as in `Amounts in EUR, limits in millions`.
fn select_clauses(
    text: &str,
    minimum: NoteSubject,
    subject: &Subject<'_>,
) -> Vec<(String, NoteSubject)> {
    let clauses = text.split([';', '\n']).filter_map(|clause| {
        let lower_case = clause.to_lowercase();
        if minimum == NoteSubject::AllAmounts
            && !iter_words(&lower_case).any(|word| contains_word(QUANTIFIERS, word))
        {
            return None;
        }
        // As in `Amounts in thousands replaced by units`.
        if (lower_case.split_once(" replaced by ")).is_some_and(|(_, unit)| {
            Scale::parse_text(unit) == Some(Scale::ONE) && list_heading_currencies(unit).is_empty()
        }) {
            return None;
        }
        let tokens = split_tokens(&lower_case);
        let are_terms = Vec::from_iter(tokens.iter().map(|token| is_term_word(token.text)));
        let (mut note_subject, mut text, mut start) = (None, clause.to_owned(), 0);
        for run in are_terms.chunk_by(|left, right| left == right) {
            let (before, term) = (&tokens[..start], &tokens[start..start + run.len()]);
            start += run.len();
            if !run[0] {
                continue;
            }
            let last = &term[term.len() - 1];
            let is_complete = last.ends_phrase
                || (tokens.get(start)).is_none_or(|next| contains_word(LINKS, next.text));
            let term_subject = classify_subject(before, is_complete, subject);
            note_subject = note_subject.max(term_subject);
            let range = term[0].offset..last.offset + last.text.len();
            if let [.., noun, preposition] = before
                && term_subject.is_none()
                && preposition.text == "in"
                && !noun.ends_phrase
                && !contains_word(CONTINUATIONS, noun.text)
                && !is_term_word(noun.text)
                && (text.get(range.clone()))
                    .is_some_and(|text| text.to_lowercase() == lower_case[range.clone()])
            {
                text.replace_range(range.clone(), &".".repeat(range.len()));
            }
        }
        let note_subject = note_subject.filter(|&note_subject| note_subject >= minimum)?;
        Some((text.trim().to_owned(), note_subject))
    });
    clauses.collect()
}

/// Returns the subject that the tokens `before` a unit or a currency name, unless that is something else.
/// `is_complete` holds if the unit ends its phrase, unlike that in `Millions of customers`.
fn classify_subject(
    before: &[Token],
    is_complete: bool,
    subject: &Subject<'_>,
) -> Option<NoteSubject> {
    let mut tokens = before.iter().rev().skip_while(|token| {
        contains_word(LINKS, token.text)
            || contains_word(LINKING_VERBS, token.text)
            || token.text.starts_with(char::is_numeric)
    });
    let heading = subject.get_heading();
    let note_subject = match tokens.next().map(|token| token.text) {
        None => return is_complete.then_some(NoteSubject::Unnamed),
        Some(noun) if contains_word(NOTE_LABELS, noun) && !is_complete => return None,
        Some(noun) if contains_word(GENERAL_NOUNS, noun) || contains_word(NOTE_LABELS, noun) => {
            NoteSubject::Amounts
        }
        Some(noun)
            if contains_word(COLUMN_NOUNS, noun)
                || matches_column(noun.trim_end_matches('s'), heading.trim_end_matches('s')) =>
        {
            NoteSubject::Column
        }
        Some(_) => return None,
    };
    match tokens.find(|token| !contains_word(MODIFIERS, token.text)) {
        Some(token) if contains_word(QUANTIFIERS, token.text) => Some(NoteSubject::AllAmounts),
        Some(token) if contains_word(NOTE_LABELS, token.text) => Some(NoteSubject::Amounts),
        Some(token)
            if !token.ends_phrase && !contains_word("stated noted indicated that", token.text) =>
        {
            None
        }
        _ => Some(note_subject),
    }
}

/// Returns the notes about `subject` in the annotations and the other sheets of `summary`, and in `columns`.
pub(super) fn list_general_notes<const N: usize>(
    summary: &TableSummary<N>,
    subject: &Subject<'_>,
    columns: &[OtherColumn],
) -> Vec<GeneralNote> {
    let mut notes = Vec::new();
    let build_notes = |line, text: &str, minimum| {
        Vec::from_iter(select_clauses(text, minimum, subject).into_iter().map(
            |(text, note_subject)| GeneralNote {
                line,
                text,
                location: None,
                is_about_column: minimum == NoteSubject::Unnamed
                    && note_subject < NoteSubject::AllAmounts,
                is_in_table: false,
                is_of_other_table: false,
            },
        ))
    };
    let mut sheets = Vec::<(&str, bool, Vec<&OutsideRow>)>::new();
    for row in &summary.outside_rows {
        if let RowLocation::OtherSheet { name, has_table } = &row.location {
            match sheets.last_mut().filter(|sheet| sheet.0 == name) {
                Some(sheet) => sheet.2.push(row),
                None => sheets.push((name, *has_table, vec![row])),
            }
        }
    }
    let is_other_name = |label: &str| {
        let label = label.trim_end_matches(':');
        let headings = columns
            .iter()
            .filter(|column| !column.values.is_empty())
            .map(|column| &column.heading);
        !contains_word(NOTE_LABELS, &label.to_lowercase())
            && (headings.chain(&summary.layout.ignored_sheets))
                .any(|name| matches_column(label, name))
    };
    // `in EUR millions` beside other numbers is about those, if the table has the title `Amounts in EUR`.
    let has_unscaled_title = summary.outside_rows.iter().any(is_unscaled_title);
    let differs_from_title = |text: &str| {
        has_unscaled_title
            && Scale::find_statement(text).is_some()
            && !list_heading_currencies(text).is_empty()
    };
    let mut has_numbers_by_sheet = HashMap::default();
    for (name, has_table, rows) in sheets {
        let has_numbers = has_table
            || (rows.windows(2)).any(|pair| {
                (pair[0].cells.iter().skip(1))
                    .any(|(index, text)| is_numeric(text) && has_number_at(pair[1], *index))
            });
        has_numbers_by_sheet.insert(name, has_numbers);
        let has_caption = has_numbers && starts_with_caption(&rows);
        // A single cell is a title.
        for (row_index, row) in rows
            .iter()
            .enumerate()
            .filter(|(_, row)| row.cells.len() > 1)
        {
            for (text, minimum) in list_row_texts(
                row,
                rows.get(row_index + 1).copied(),
                has_numbers,
                subject,
                is_other_name,
            ) {
                if row_index == 0 && has_caption && differs_from_title(&text) {
                    continue;
                }
                let row_notes = build_notes(Some(row.line), &text, minimum).into_iter();
                notes.extend(row_notes.map(|note| GeneralNote {
                    location: Some(format!("sheet {name:?}").into()),
                    is_about_column: false,
                    is_of_other_table: has_table,
                    ..note
                }));
            }
        }
    }
    for annotation in &summary.annotations {
        let has_numbers = (annotation.other_sheet.as_deref())
            .is_some_and(|name| has_numbers_by_sheet.get(name) == Some(&true));
        if let Some(minimum) =
            find_minimum_subject(annotation, summary.column_indices[1], has_numbers)
        {
            let is_comment = matches!(annotation.kind, AnnotationKind::HeadingComment(_));
            let labelled_text = (annotation.find_labelled_text(&summary.outside_rows))
                .filter(|_| differs_from_title(&annotation.text))
                // A total may be that of the amounts.
                .filter(|text| {
                    !iter_words(&text.to_lowercase()).any(|word| contains_word("total sum", word))
                });
            let text = labelled_text.as_ref().unwrap_or(&annotation.text);
            let annotation_notes = build_notes(Some(annotation.line), text, minimum).into_iter();
            notes.extend(annotation_notes.map(|note| GeneralNote {
                location: annotation.describe_location(),
                is_about_column: note.is_about_column && is_comment,
                is_in_table: annotation.kind == AnnotationKind::Remark,
                ..note
            }));
        }
    }
    for column in columns.iter().filter(|column| !column.heading.is_empty()) {
        let is_note = column.values.is_empty() || starts_with_note_label(&column.heading);
        let minimum = if is_note {
            NoteSubject::Amounts
        } else {
            NoteSubject::AllAmounts
        };
        // A heading such as `Notes (EUR m)` describes the numbers below it, unlike `Note: amounts in EUR m`.
        let describes_numbers = column.values.iter().any(|value| value.is_significant())
            && (column.values.iter())
                .all(|value| is_numeric(&value.text) || !value.is_significant())
            && !column.heading.contains(':')
            && !has_general_noun(&column.heading);
        if !describes_numbers {
            notes.extend(build_notes(None, &column.heading, minimum));
        }
        for value in column
            .values
            .iter()
            .filter(|value| value.text.contains(' '))
        {
            let cell_notes =
                build_notes(Some(value.first_line), &value.text, NoteSubject::AllAmounts)
                    .into_iter();
            notes.extend(cell_notes.map(|note| GeneralNote {
                is_in_table: true,
                ..note
            }));
        }
    }
    notes
}

fn has_general_noun(text: &str) -> bool {
    iter_words(&text.to_lowercase()).any(|word| contains_word(GENERAL_NOUNS, word))
}

/// Returns whether `row` is a title of the table like `Amounts in EUR`, with a currency and no scale.
fn is_unscaled_title(row: &OutsideRow) -> bool {
    let (RowLocation::AboveHeader, [(_, text)]) = (&row.location, &row.cells[..]) else {
        return false;
    };
    has_general_noun(text) && {
        let statement = Statement::new(None, text, Scope::Table);
        statement.is_plain() && statement.has_currency() && statement.scales.is_empty()
    }
}

/// Returns whether the `rows` of another sheet start with a name and a text, a header, and a row with a number.
fn starts_with_caption(rows: &[&OutsideRow]) -> bool {
    let has_number = |row: &OutsideRow| row.cells.iter().any(|(_, text)| is_numeric(text));
    matches!(rows, [caption, header, first_row, ..]
        if matches!(&caption.cells[..], [(_, name), _] if !starts_with_note_label(name) && !has_general_noun(name))
            && !has_number(caption)
            && header.cells.len() > 1
            && !has_number(header)
            && has_number(first_row))
}

fn starts_with_note_label(text: &str) -> bool {
    (iter_words(text).next()).is_some_and(|word| contains_word(NOTE_LABELS, &word.to_lowercase()))
}

fn has_number_at(row: &OutsideRow, column_index: usize) -> bool {
    (row.cells.binary_search_by_key(&column_index, |cell| cell.0))
        .is_ok_and(|position| is_numeric(&row.cells[position].1))
}

/// Returns the least subject with which `annotation` describes the amounts in the column `amount_index`.
/// `has_numbers` holds if it is on another sheet with a table of its own.
fn find_minimum_subject(
    annotation: &Annotation,
    amount_index: Option<usize>,
    has_numbers: bool,
) -> Option<NoteSubject> {
    match annotation.kind {
        // It is a title.
        AnnotationKind::PageMargin => None,
        _ if has_numbers => None,
        AnnotationKind::HeadingComment(index) if Some(index) == amount_index => {
            Some(NoteSubject::Unnamed)
        }
        AnnotationKind::TitleComment => Some(NoteSubject::Unnamed),
        AnnotationKind::TextBox if annotation.other_sheet.is_none() => Some(NoteSubject::Unnamed),
        AnnotationKind::TextBox => Some(NoteSubject::Column),
        AnnotationKind::LongHeading if starts_with_note_label(&annotation.text) => {
            Some(NoteSubject::Amounts)
        }
        _ => Some(NoteSubject::AllAmounts),
    }
}

/// Returns the texts in a `row` of another sheet, each with the least subject that makes it a note.
/// `has_numbers` holds if that sheet has a table of its own.
fn list_row_texts(
    row: &OutsideRow,
    next_row: Option<&OutsideRow>,
    has_numbers: bool,
    subject: &Subject<'_>,
    is_other_name: impl Fn(&str) -> bool,
) -> Vec<(String, NoteSubject)> {
    let (mut texts, mut text_count) = (Vec::new(), 0);
    for (position, (index, text)) in row.cells.iter().enumerate() {
        if !text.contains(|character: char| character.is_alphabetic() || !character.is_ascii()) {
            continue;
        }
        text_count += 1;
        let label = (row.cells[..position].last().map(|cell| cell.1.as_str()))
            .filter(|label| label.contains(char::is_alphabetic));
        // The unit of a number below it or after it is that of another table.
        let describes_number = next_row.is_some_and(|row| has_number_at(row, *index))
            || (row.cells.get(position + 1)).is_some_and(|cell| is_numeric(&cell.1));
        let is_table_text = has_numbers || describes_number;
        let minimum = match label {
            Some(label) if is_other_name(label) => continue,
            _ if is_table_text => NoteSubject::AllAmounts,
            _ => NoteSubject::Amounts,
        };
        if text.contains(' ') {
            texts.push((text.clone(), minimum));
        }
        let Some(label) = label.map(|label| label.trim_end_matches(':')) else {
            continue;
        };
        let lower_case = label.to_lowercase();
        let is_key = iter_words(&lower_case)
            .last()
            .is_some_and(|word| contains_word(GENERAL_NOUNS, word));
        // In a longer row, `unit` may be a heading or `Amounts` a value.
        let starts_pair = text_count % 2 == 0;
        if starts_pair && (is_key && row.cells.len() == 2 || !is_table_text) {
            if is_scale_heading(label, "") {
                texts.push((format!("Unit: {text}"), NoteSubject::Unnamed));
            } else if is_key
                || starts_with_note_label(label)
                || matches_column(label, subject.get_heading())
                || subject
                    .remove_from(label)
                    .is_some_and(|rest| rest.is_empty())
            {
                texts.push((format!("{label}: {text}"), NoteSubject::Column));
            }
        }
    }
    texts
}
