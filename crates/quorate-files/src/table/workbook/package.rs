//! The archive of a workbook, and the parts that its sheets share.

use std::io::{Cursor, Read};

use foldhash::HashMap;
use zeroize::Zeroizing;
use zip::ZipArchive;

use super::build_workbook_error;
use super::number_format::Styles;
use super::references::{NamedTable, has_absolute_references};
use super::xml::{Element, XmlReader};
use crate::error::{FileErrorKind, check_limit, truncate_cell};
use crate::table::cell::trim_padding;

/// The parts that are read may be this many times larger than the file, within the two bounds below.
/// Spreadsheets reach about a tenth of it.
const MAX_COMPRESSION_RATIO: usize = 200;
const MIN_UNCOMPRESSED_LIMIT_BYTES: usize = 16 << 20;
const MAX_UNCOMPRESSED_LIMIT_BYTES: usize = 512 << 20;

const MAX_SHEET_COUNT: usize = 256;

/// The `calcId` of XlsxWriter, its ports and openpyxl, which set `fullCalcOnLoad` in every new file.
const LIBRARY_CALCULATION_ID: &str = "124519";

/// Inflates parts within one budget, because the sizes that an archive declares may be false.
#[derive(Clone)]
pub(super) struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// The index in `archive` of each normalized path.
    part_indices: HashMap<String, usize>,
    pub(super) inflated_bytes: usize,
    limit_bytes: usize,
}

pub(super) struct SheetEntry {
    pub(super) name: String,
    pub(super) path: String,
    pub(super) is_hidden: bool,
    /// The index among all sheets, including charts.
    index: usize,
    /// The whole name in lower case. `name` may be truncated.
    lower_case_name: String,
}

impl SheetEntry {
    pub(super) fn has_name(&self, name: &str) -> bool {
        self.lower_case_name == name.to_lowercase()
    }
}

/// What a workbook or a sheet says about the saved values of its formulas, by decreasing trust.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Calculation {
    #[default]
    Complete,
    /// A library wrote the file. It saves zero or nothing, unless its caller supplied a value.
    Deferred,
    /// Calculation was off or interrupted, or a program has edited the file and asks for a
    /// recalculation, so any value may be outdated.
    Outdated,
}

impl Calculation {
    /// Parses a `calcPr` or `sheetCalcPr` element.
    pub(super) fn parse_element(element: &Element<'_>) -> Result<Self, FileErrorKind> {
        let is_manual = element.get_attribute("calcMode")?.as_deref() == Some("manual");
        if is_manual && element.parse_flag("calcOnSave")? == Some(false)
            || element.parse_flag("calcCompleted")? == Some(false)
        {
            return Ok(Self::Outdated);
        }
        if element.parse_flag("fullCalcOnLoad")? != Some(true) {
            return Ok(Self::Complete);
        }
        Ok(match element.get_attribute("calcId")?.as_deref() {
            Some(LIBRARY_CALCULATION_ID) => Self::Deferred,
            _ => Self::Outdated,
        })
    }
}

#[derive(Default)]
pub(super) struct Workbook {
    pub(super) sheets: Vec<SheetEntry>,
    /// The tables of all sheets, by lower-case name.
    pub(super) tables: HashMap<String, NamedTable>,
    pub(super) strings: SharedStrings,
    pub(super) styles: Styles,
    pub(super) calculation: Calculation,
    pub(super) has_1904_epoch: bool,
    /// Whether formulas may be circular.
    pub(super) is_iterative: bool,
    /// Whether formulas are calculated with the displayed precision of each cell.
    pub(super) has_displayed_precision: bool,
    /// Whether LibreOffice has saved the workbook, which omits that setting.
    pub(super) may_have_displayed_precision: bool,
    /// The formula of each defined name, by lower-case name and by the index of the sheet that is its scope.
    names: HashMap<(String, Option<usize>), String>,
}

impl Workbook {
    /// Returns the index in [`Self::sheets`] of the sheet `name`.
    pub(super) fn find_sheet_index(&self, name: &str) -> Option<usize> {
        let name = name.to_lowercase();
        (self.sheets.iter()).position(|sheet| sheet.lower_case_name == name)
    }

    /// Returns the formula that `name` stands for in `sheet`.
    pub(super) fn find_name(&self, name: &str, sheet: &SheetEntry) -> Option<&str> {
        if self.names.is_empty()
            || !name.starts_with(|first: char| first.is_alphabetic() || first == '_')
        {
            return None;
        }
        let mut scopes = [Some(sheet.index), None].into_iter();
        scopes.find_map(|scope| Some(self.names.get(&(name.to_lowercase(), scope))?.as_str()))
    }
}

/// The trimmed strings that cells refer to by index.
#[derive(Default)]
pub(super) struct SharedStrings {
    text: Zeroizing<String>,
    end_offsets: Vec<u32>,
    /// The ascending indices of the strings that had padding.
    padded_indices: Vec<u32>,
}

struct Relationship {
    id: String,
    /// The last segment of the type's URI.
    kind: String,
    path: String,
}

impl<'a> Package<'a> {
    pub(super) fn open_archive(bytes: &'a [u8]) -> Result<Self, FileErrorKind> {
        let archive = ZipArchive::new(Cursor::new(bytes)).map_err(build_workbook_error)?;
        let paths = archive.file_names().enumerate();
        let part_indices = paths
            .filter_map(|(index, path)| Some((resolve_path("", &path.ok()?), index)))
            .collect();
        let limit_bytes = (bytes.len().saturating_mul(MAX_COMPRESSION_RATIO))
            .clamp(MIN_UNCOMPRESSED_LIMIT_BYTES, MAX_UNCOMPRESSED_LIMIT_BYTES);
        Ok(Self {
            archive,
            part_indices,
            inflated_bytes: 0,
            limit_bytes,
        })
    }

    pub(super) fn read_part(&mut self, path: &str) -> Result<String, FileErrorKind> {
        let index = self.part_indices.get(path).ok_or_else(|| {
            build_workbook_error(format!("the part {:?} is missing", truncate_cell(path)))
        })?;
        let entry = self
            .archive
            .by_index(*index)
            .map_err(build_workbook_error)?;
        let mut entry = entry.take(self.limit_bytes.saturating_sub(self.inflated_bytes) as u64 + 1);
        let mut bytes = Vec::new();
        self.inflated_bytes += entry
            .read_to_end(&mut bytes)
            .map_err(build_workbook_error)?;
        check_limit(
            "the uncompressed size in bytes",
            self.inflated_bytes,
            self.limit_bytes,
        )?;
        String::from_utf8(bytes).map_err(build_workbook_error)
    }

    pub(super) fn read_workbook(&mut self) -> Result<Workbook, FileErrorKind> {
        let mut roots = self.read_relationships("")?.into_iter();
        let root = roots
            .find(|root| root.kind == "officeDocument")
            .ok_or_else(|| build_workbook_error("the archive has no workbook"))?;
        let relationships = self.read_relationships(&root.path)?;
        // Some writers use the usual path of a part without declaring it.
        let find_path = |kind| match relationships.iter().find(|part| part.kind == kind) {
            Some(part) => part.path.clone(),
            None => resolve_path(&root.path, &format!("../{kind}.xml")),
        };
        let mut workbook = Workbook {
            strings: SharedStrings::parse_part(
                &self.read_optional_part(&find_path("sharedStrings"))?,
            )?,
            styles: Styles::parse_part(&self.read_optional_part(&find_path("styles"))?)?,
            ..Workbook::default()
        };
        let text = self.read_part(&root.path)?;
        let mut reader = XmlReader::new(&text);
        let mut sheet_count = 0;
        while let Some(element) = reader.read_element()? {
            match element.get_name() {
                "fileVersion" => {
                    workbook.may_have_displayed_precision =
                        element.get_attribute("appName")?.as_deref() == Some("Calc")
                }
                "workbookPr" => {
                    workbook.has_1904_epoch |= element.parse_flag("date1904")? == Some(true)
                }
                "definedName" => {
                    let name = element
                        .get_attribute("name")?
                        .unwrap_or_default()
                        .to_lowercase();
                    let mut formula = reader.read_text()?.into_owned();
                    if !has_absolute_references(&formula) {
                        // Such a name moves with the cell that uses it.
                        formula = format!("OFFSET({formula})");
                    }
                    workbook
                        .names
                        .insert((name, element.parse_attribute("localSheetId")?), formula);
                }
                "calcPr" => {
                    workbook.calculation = Calculation::parse_element(&element)?;
                    workbook.is_iterative = element.parse_flag("iterate")? == Some(true);
                    workbook.has_displayed_precision =
                        element.parse_flag("fullPrecision")? == Some(false);
                }
                "sheet" => {
                    sheet_count += 1;
                    check_limit("the number of sheets", sheet_count, MAX_SHEET_COUNT)?;
                    let id: String = element.require_attribute("id")?;
                    let part = relationships.iter().find(|part| part.id == id);
                    // A macro module has an empty ID.
                    if part.is_none() && !id.is_empty() {
                        return Err(build_workbook_error("a sheet has no part"));
                    }
                    if let Some(part) = part.filter(|part| part.kind == "worksheet") {
                        let name: String = element.require_attribute("name")?;
                        workbook.sheets.push(SheetEntry {
                            name: truncate_cell(&name),
                            index: sheet_count - 1,
                            lower_case_name: name.to_lowercase(),
                            path: part.path.clone(),
                            is_hidden: element
                                .get_attribute("state")?
                                .is_some_and(|state| state != "visible"),
                        });
                    }
                }
                _ => {}
            }
        }
        for sheet in &workbook.sheets {
            self.read_tables(sheet, &mut workbook.tables)?;
        }
        Ok(workbook)
    }

    fn read_tables(
        &mut self,
        sheet: &SheetEntry,
        tables: &mut HashMap<String, NamedTable>,
    ) -> Result<(), FileErrorKind> {
        if !self
            .part_indices
            .contains_key(&get_relationships_path(&sheet.path))
        {
            return Ok(());
        }
        for part in self.read_relationships(&sheet.path)? {
            if part.kind == "table" {
                let text = self.read_optional_part(&part.path)?;
                tables.extend(NamedTable::parse_part(&text, sheet)?);
            }
        }
        Ok(())
    }

    /// Returns the readable parts of `sheet` whose relationship has the type `kind`.
    pub(super) fn read_sheet_parts(&mut self, sheet: &SheetEntry, kind: &str) -> Vec<String> {
        let parts = self.read_relationships(&sheet.path).unwrap_or_default();
        (parts.iter().filter(|part| part.kind == kind))
            .filter_map(|part| self.read_part(&part.path).ok())
            .collect()
    }

    /// Some writers declare a part that they omit when it is empty.
    fn read_optional_part(&mut self, path: &str) -> Result<String, FileErrorKind> {
        if self.part_indices.contains_key(path) {
            self.read_part(path)
        } else {
            Ok(String::new())
        }
    }

    fn read_relationships(&mut self, path: &str) -> Result<Vec<Relationship>, FileErrorKind> {
        check_limit("the length of a part's path in bytes", path.len(), 256)?;
        let (directory, _) = path.rsplit_once('/').unwrap_or_default();
        let text = self.read_part(&get_relationships_path(path))?;
        let mut reader = XmlReader::new(&text);
        let mut relationships = Vec::new();
        while let Some(element) = reader.find_element("Relationship")? {
            check_limit("the number of parts", relationships.len() + 1, 1 << 16)?;
            let kind: String = element.require_attribute("Type")?;
            relationships.push(Relationship {
                id: element.require_attribute("Id")?,
                kind: kind.rsplit('/').next().unwrap_or_default().to_owned(),
                path: resolve_path(directory, &element.require_attribute::<String>("Target")?),
            });
        }
        Ok(relationships)
    }
}

fn get_relationships_path(path: &str) -> String {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
    resolve_path(directory, &format!("_rels/{name}.rels"))
}

/// Returns the lower-case path from the root of the archive to `target`.
fn resolve_path(directory: &str, target: &str) -> String {
    let mut path = if target.starts_with('/') {
        String::new()
    } else {
        directory.to_owned()
    };
    for segment in target.split(['/', '\\']) {
        match segment {
            "" | "." => {}
            ".." => path.truncate(path.rfind('/').unwrap_or(0)),
            _ => path.extend([if path.is_empty() { "" } else { "/" }, segment]),
        }
    }
    path.to_ascii_lowercase()
}

impl SharedStrings {
    fn parse_part(text: &str) -> Result<Self, FileErrorKind> {
        let (mut strings, mut reader) = (Self::default(), XmlReader::new(text));
        while reader.find_element("si")?.is_some() {
            let string = reader.read_rich_text()?;
            if trim_padding(&string).len() < string.len() {
                (strings.padded_indices).push(strings.end_offsets.len() as u32);
            }
            strings.text.push_str(trim_padding(&string));
            strings.end_offsets.push(strings.text.len() as u32);
        }
        Ok(strings)
    }

    pub(super) fn is_padded(&self, index: usize) -> bool {
        self.padded_indices.binary_search(&(index as u32)).is_ok()
    }

    pub(super) fn get_string(&self, index: usize) -> Option<&str> {
        let end = *self.end_offsets.get(index)?;
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.end_offsets[previous]);
        Some(&self.text[start as usize..end as usize])
    }
}
