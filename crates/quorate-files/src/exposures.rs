//! A bank's exposures, netted per counterparty.

use std::borrow::Cow;
use std::fmt;
use std::hash::BuildHasher;
use std::path::Path;

use foldhash::HashSet;
use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;
use zeroize::Zeroizing;

use crate::amount::{AMOUNT_LIMIT_HUNDREDTHS, AmountError, DecimalMark, MarkEvidence, scan_amount};
use crate::counterparties::{
    CounterpartyList, ID_COLUMN, MAX_COUNTERPARTY_COUNT, check_id, normalize_id,
};
use crate::error::{FileError, FileErrorKind, LineError, check_limit, truncate_cell};
use crate::table::{Cell, Column, MAX_ROW_COUNT, parse_file, read_table};

/// The number of IDs whose lookups overlap.
const LOOKUP_BATCH_SIZE: usize = 256;

const AMOUNT_COLUMN: Column = Column {
    name: "exposure",
    is_required: true,
};

/// The rows of one counterparty.
struct NetExposure {
    /// The first spelling of the ID, if that is not its normalized form.
    spelling: Option<Box<str>>,
    first_line: usize,
    last_line: usize,
    hundredths: Zeroizing<i128>,
}

/// By normalized ID, in order of first appearance.
type NetExposures = IndexMap<Box<str>, NetExposure, foldhash::fast::RandomState>;

/// Valid exposures whose IDs have not yet been compared with a counterparty list.
pub struct Exposures {
    file_name: String,
    row_count: usize,
    net_exposures: NetExposures,
}

impl fmt::Debug for Exposures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Exposures")
            .field("file_name", &self.file_name)
            .finish_non_exhaustive()
    }
}

impl Exposures {
    /// Reads a CSV file or a workbook.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        parse_file(path, Self::parse_bytes)
    }

    /// Parses the content of a CSV file or a workbook. Errors name it `file_name`.
    pub fn parse_bytes(file_name: &str, bytes: &[u8]) -> Result<Self, FileError> {
        let mut builder = ExposuresBuilder::default();
        let line_count = bytes.iter().filter(|&&byte| byte == b'\n').count();
        (builder.net_exposures).reserve(line_count.min(MAX_COUNTERPARTY_COUNT));
        read_table(bytes, &[ID_COLUMN, AMOUNT_COLUMN], |line, [id, amount]| {
            builder.add_row(line, id, amount)
        })
        .and_then(|()| builder.finish_rows(file_name))
        .map_err(|error| error.attach_file(file_name))
    }

    /// Parses pairs of an ID and an amount. The line of an error is the index plus one.
    pub fn from_rows(
        file_name: &str,
        rows: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
    ) -> Result<Self, FileError> {
        let rows = rows.into_iter().map(|(id, amount)| (id, amount, false));
        Self::from_typed_rows(file_name, rows)
    }

    /// Like [`Self::from_rows`], with a flag that marks an amount as the digits of a number. Its
    /// point is always the decimal mark, never a thousands separator.
    pub fn from_typed_rows(
        file_name: &str,
        rows: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>, bool)>,
    ) -> Result<Self, FileError> {
        let mut builder = ExposuresBuilder::default();
        (rows.into_iter().zip(1..))
            .try_for_each(|((id, amount, is_number), line)| {
                let id = Cell::from_text(id.as_ref());
                let amount = Cell {
                    is_number,
                    ..Cell::from_text(amount.as_ref())
                };
                builder
                    .add_row(line, id, amount)
                    .map_err(|kind| kind.attach_line(line))
            })
            .and_then(|()| builder.finish_rows(file_name))
            .map_err(|error| error.attach_file(file_name))
    }

    /// Returns the number of data rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the sum of all rows in hundredths.
    pub fn get_total(&self) -> i128 {
        self.net_exposures.values().map(|net| *net.hundredths).sum()
    }

    /// Returns the net amount in hundredths of each counterparty of `list`, or the first unknown ID.
    pub fn compute_net_amounts(&self, list: &CounterpartyList) -> Result<Vec<i64>, FileError> {
        let ids = list
            .iter_counterparties()
            .map(|counterparty| normalize_id(counterparty.id));
        let mut known_count = 0;
        let mut amounts = Vec::with_capacity(list.len());
        let mut remaining_ids = ids.clone();
        while amounts.len() < list.len() {
            let batch = Vec::from_iter(remaining_ids.by_ref().take(LOOKUP_BATCH_SIZE));
            for net in self.find_exposures(&batch) {
                known_count += usize::from(net.is_some());
                // `finish_rows` checked the range.
                amounts.push(net.map_or(0, |net| *net.hundredths as i64));
            }
        }
        if known_count < self.net_exposures.len() {
            let known_ids: HashSet<_> = ids.collect();
            if let Some((id, net)) = self
                .net_exposures
                .iter()
                .find(|(id, _)| !known_ids.contains(&***id))
            {
                let kind = FileErrorKind::UnknownId(net.get_spelling(id));
                return Err(kind
                    .attach_line(net.first_line)
                    .attach_file(&self.file_name));
            }
        }
        Ok(amounts)
    }

    /// Looks up normalized `ids`. A lookup has three dependent cache misses: the table, the entry
    /// and the key. One short loop per step lets the misses of different IDs overlap.
    fn find_exposures(&self, ids: &[Cow<'_, str>]) -> impl Iterator<Item = Option<&NetExposure>> {
        let map = &self.net_exposures;
        let hashes = Vec::from_iter(ids.iter().map(|id| map.hasher().hash_one(&**id)));
        let find_candidate = |&hash: &u64| map.raw_entry_v1().index_from_hash(hash, |_| true);
        let indices = Vec::from_iter(hashes.iter().map(find_candidate));
        let get_entry =
            |index: &Option<usize>| map.get_index((*index)?).map(|(key, net)| (&**key, net));
        let entries = Vec::from_iter(indices.iter().map(get_entry));
        ids.iter().zip(entries).map(|(id, entry)| match entry? {
            (key, net) if key == id => Some(net),
            _ => map.get(&**id),
        })
    }
}

impl NetExposure {
    fn get_spelling(&self, normalized_id: &str) -> String {
        self.spelling.as_deref().unwrap_or(normalized_id).to_owned()
    }
}

#[derive(Default)]
struct ExposuresBuilder {
    row_count: usize,
    net_exposures: NetExposures,
    /// The decimal mark of the file, and the first line that proves it.
    proven_mark: Option<(DecimalMark, usize)>,
    /// For each decimal mark, the line and the text of the first amount that requires it.
    required_marks: [Option<(usize, String)>; 2],
}

impl ExposuresBuilder {
    fn add_row(
        &mut self,
        line: usize,
        id: Cell<'_>,
        amount: Cell<'_>,
    ) -> Result<(), FileErrorKind> {
        self.row_count += 1;
        check_limit("the number of rows", self.row_count, MAX_ROW_COUNT)?;
        check_id(ID_COLUMN.name, id.text)?;
        if amount.text.is_empty() {
            return Err(FileErrorKind::EmptyCell(AMOUNT_COLUMN.name));
        }
        let hundredths =
            (self.parse_cell(line, amount)).map_err(|cause| FileErrorKind::Amount {
                text: truncate_cell(amount.text),
                cause,
            })?;
        let normalized_id = normalize_id(id.text);
        let net = self
            .net_exposures
            .entry((*normalized_id).into())
            .or_insert_with(|| NetExposure {
                spelling: (normalized_id != id.text).then(|| id.text.into()),
                first_line: line,
                last_line: line,
                hundredths: Zeroizing::new(0),
            });
        net.last_line = line;
        *net.hundredths += i128::from(hundredths);
        Ok(())
    }

    fn parse_cell(&mut self, line: usize, amount: Cell<'_>) -> Result<i64, AmountError> {
        let (hundredths, evidence) = scan_amount(amount.text)?;
        match evidence {
            MarkEvidence::Requires(_) if amount.is_number => {
                return Err(AmountError::TooManyDecimals);
            }
            MarkEvidence::Requires(mark) => {
                self.required_marks[mark as usize]
                    .get_or_insert_with(|| (line, amount.text.to_owned()));
            }
            // A workbook's numbers say nothing about how its text cells were typed.
            MarkEvidence::Proves(mark) if !amount.is_number => {
                let (proven_mark, other_line) = *self.proven_mark.get_or_insert((mark, line));
                if proven_mark != mark {
                    return Err(AmountError::MixedDecimalMarks { other_line });
                }
            }
            MarkEvidence::Proves(_) | MarkEvidence::Neutral => {}
        }
        Ok(hundredths)
    }

    fn finish_rows(mut self, file_name: &str) -> Result<Exposures, LineError> {
        if let Some((mark, _)) = self.proven_mark {
            self.required_marks[mark as usize] = None;
        }
        if let Some((line, text)) = self.required_marks.into_iter().flatten().min() {
            return Err(FileErrorKind::Amount {
                text,
                cause: AmountError::Ambiguous,
            }
            .attach_line(line));
        }
        let out_of_range = (self.net_exposures.iter())
            .filter(|(_, net)| net.hundredths.abs() >= AMOUNT_LIMIT_HUNDREDTHS.into())
            .min_by_key(|(_, net)| net.last_line);
        if let Some((id, net)) = out_of_range {
            return Err(
                FileErrorKind::NetOutOfRange(net.get_spelling(id)).attach_line(net.last_line)
            );
        }
        Ok(Exposures {
            file_name: file_name.to_owned(),
            row_count: self.row_count,
            net_exposures: self.net_exposures,
        })
    }
}
