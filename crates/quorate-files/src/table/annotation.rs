//! A text of a file that is in no row outside the table, and may still describe the amounts.

use super::cell::MAX_EXAMINED_BYTES;
use super::{OutsideRow, RowLocation};
use crate::amount::is_numeric;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AnnotationKind {
    /// The page header or footer of the table's sheet.
    PageMargin,
    /// A text box, or the page header or footer of another sheet.
    TextBox,
    /// A comment above the header.
    TitleComment,
    /// A comment on the heading of the column with this index.
    HeadingComment(usize),
    /// The whole heading of an ignored column, which the layout truncates.
    LongHeading,
    /// A comment on another cell, or a text box beside a chart.
    Remark,
}

/// One line or sentence of such a text.
pub(crate) struct Annotation {
    pub(crate) kind: AnnotationKind,
    /// The sheet that has it, unless that is the sheet of the table.
    pub(crate) other_sheet: Option<String>,
    /// The line of its cell, or 1.
    pub(crate) line: usize,
    pub(crate) text: String,
}

impl Annotation {
    /// Returns whether it stands for a title of the table's sheet.
    pub(crate) fn is_title(&self) -> bool {
        self.other_sheet.is_none()
            && matches!(
                self.kind,
                AnnotationKind::PageMargin | AnnotationKind::TextBox | AnnotationKind::TitleComment
            )
    }

    /// Returns the text after the label of its row, if it is a comment on one of `rows` like `Tier 1 capital | 4200`.
    pub(crate) fn find_labelled_text(&self, rows: &[OutsideRow]) -> Option<String> {
        if self.kind != AnnotationKind::TitleComment {
            return None;
        }
        let row = (rows.iter()).find(|row| {
            matches!(row.location, RowLocation::AboveHeader) && row.line == self.line
        })?;
        let [(_, label), (_, number)] = &row.cells[..] else {
            return None;
        };
        (is_numeric(number) && !is_numeric(label)).then(|| format!("{label}: {}", self.text))
    }

    /// Returns where it is, for an error message. A heading is found by its line.
    pub(crate) fn describe_location(&self) -> Option<Box<str>> {
        let kind = match self.kind {
            AnnotationKind::LongHeading => return None,
            AnnotationKind::PageMargin => "the page header or footer",
            AnnotationKind::TextBox if self.other_sheet.is_some() => {
                "a text box or the page header or footer"
            }
            AnnotationKind::TextBox => "a text box",
            AnnotationKind::TitleComment | AnnotationKind::HeadingComment(_) => "a comment",
            AnnotationKind::Remark => "a comment or a text box",
        };
        Some(match &self.other_sheet {
            Some(name) => format!("{kind} of sheet {name:?}").into(),
            None => kind.into(),
        })
    }

    /// Splits `text` into its lines, and a line of more than [`MAX_EXAMINED_BYTES`] into its sentences.
    pub(super) fn split_text(
        kind: AnnotationKind,
        line: usize,
        text: &str,
    ) -> impl Iterator<Item = Self> {
        let parts = text.lines().flat_map(|text| {
            let part_count = if text.len() > MAX_EXAMINED_BYTES {
                usize::MAX
            } else {
                1
            };
            text.splitn(part_count, ". ").map(str::trim)
        });
        (parts.filter(|text| (1..=MAX_EXAMINED_BYTES).contains(&text.len()))).map(move |text| {
            Self {
                kind,
                other_sheet: None,
                line,
                text: text.to_owned(),
            }
        })
    }
}
