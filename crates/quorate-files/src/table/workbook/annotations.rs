//! The texts of a sheet that are in no cell: comments, text boxes, and page headers and footers.

use super::formula::parse_reference;
use super::package::{Package, SheetEntry};
use super::xml::XmlReader;
use crate::error::FileErrorKind;
use crate::table::annotation::{Annotation, AnnotationKind};
use crate::table::header::MAX_HEADER_ROW;

/// The most texts of one sheet that are examined.
const MAX_ANNOTATION_COUNT: usize = 1024;

const PAGE_MARGINS: [&str; 6] = [
    "oddHeader",
    "oddFooter",
    "evenHeader",
    "evenFooter",
    "firstHeader",
    "firstFooter",
];

/// Returns the annotations of `sheet`, whose XML is `sheet_text`. `header_line` is that of its table, if it has one.
/// A part that is malformed or exceeds the budget of `package` has no amounts, so it does not refuse the file.
pub(super) fn read_annotations(
    package: &mut Package<'_>,
    sheet: &SheetEntry,
    sheet_text: &str,
    header_line: Option<usize>,
) -> Vec<Annotation> {
    let mut annotations = Vec::new();
    let mut add_text = |kind, line, text: &str| {
        let free_count = MAX_ANNOTATION_COUNT - annotations.len();
        annotations.extend(Annotation::split_text(kind, line, text).take(free_count));
    };
    _ = read_page_margins(sheet_text, |text| match header_line {
        Some(_) => add_text(AnnotationKind::PageMargin, 1, text),
        None => add_text(AnnotationKind::TextBox, 1, text),
    });
    for text in package.read_sheet_parts(sheet, "drawing") {
        // A text box beside a chart may be its caption.
        let kind = match text.contains("graphicFrame") {
            true => AnnotationKind::Remark,
            false => AnnotationKind::TextBox,
        };
        _ = read_paragraphs(&text, |text| add_text(kind, 1, text));
    }
    for text in package.read_sheet_parts(sheet, "comments") {
        _ = read_comments(&text, |(column_index, line), text| match header_line {
            Some(header_line) if line == header_line => {
                add_text(AnnotationKind::HeadingComment(column_index), line, text);
            }
            Some(header_line) if line < header_line => {
                add_text(AnnotationKind::TitleComment, line, text)
            }
            _ if line <= header_line.unwrap_or(0).saturating_add(MAX_HEADER_ROW) => {
                add_text(AnnotationKind::Remark, line, text);
            }
            _ => {}
        });
    }
    annotations
}

fn read_page_margins(
    sheet_text: &str,
    mut visit_text: impl FnMut(&str),
) -> Result<(), FileErrorKind> {
    // The element follows the cells, which need not be parsed again.
    let cells_end = sheet_text.rfind("sheetData").unwrap_or(0);
    let start = (sheet_text[cells_end..].find("headerFooter"))
        .and_then(|length| sheet_text[..cells_end + length].rfind('<'));
    let mut reader = XmlReader::new(start.map_or("", |start| &sheet_text[start..]));
    if reader.find_element("headerFooter")?.is_some() {
        while reader.find_child(&PAGE_MARGINS)?.is_some() {
            visit_text(&remove_control_codes(&reader.read_text()?));
        }
    }
    Ok(())
}

/// Returns the text of a page header without its fonts and fields, with a line for each section.
fn remove_control_codes(header: &str) -> String {
    let (mut text, mut characters) = (String::new(), header.chars().peekable());
    while let Some(character) = characters.next() {
        if character != '&' {
            text.push(character);
            continue;
        }
        match characters.next() {
            Some('&') => text.push('&'),
            Some('L' | 'C' | 'R') => text.push('\n'),
            Some('"') => _ = characters.find(|&next| next == '"'),
            // A color has 6 digits.
            Some('K') => _ = characters.nth(5),
            Some('0'..='9') => _ = characters.next_if(char::is_ascii_digit),
            _ => {}
        }
    }
    text
}

fn read_paragraphs(
    drawing_text: &str,
    mut visit_text: impl FnMut(&str),
) -> Result<(), FileErrorKind> {
    let mut reader = XmlReader::new(drawing_text);
    while reader.find_element("p")?.is_some() {
        let mut text = String::new();
        while let Some(child) = reader.find_child(&["r", "fld", "br"])? {
            if child.get_name() == "br" {
                text.push('\n');
            }
            text += &reader.read_rich_text()?;
        }
        visit_text(&text);
    }
    Ok(())
}

/// Visits the column index, the line and the text of each comment.
fn read_comments(
    part_text: &str,
    mut visit_comment: impl FnMut((usize, usize), &str),
) -> Result<(), FileErrorKind> {
    let mut reader = XmlReader::new(part_text);
    while let Some(comment) = reader.find_element("comment")? {
        if let Some(position) = comment
            .get_attribute("ref")?
            .as_deref()
            .and_then(parse_reference)
            && reader.find_child(&["text"])?.is_some()
        {
            visit_comment(position, &reader.read_rich_text()?);
        }
    }
    Ok(())
}
