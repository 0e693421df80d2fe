//! A bank's exposures, netted per counterparty.

use std::fmt;
use std::path::Path;

use foldhash::HashSet;

use crate::amount::{AMOUNT_LIMIT_HUNDREDTHS, AmountError, DecimalMark, MarkEvidence, scan_amount};
use crate::counterparties::{
    CounterpartyList, ID_COLUMN, MAX_COUNTERPARTY_COUNT, check_id, normalize_id,
};
use crate::error::{FileError, FileErrorKind, LineError, check_limit, truncate_cell};
use crate::net_table::{BATCH_SIZE, NetTable};
use crate::table::{Cell, Column, MAX_ROW_COUNT, parse_file, read_table};

/// The size of a legal entity identifier.
const USUAL_ID_BYTES: usize = 20;

const AMOUNT_COLUMN: Column = Column {
    name: "exposure",
    is_required: true,
};

/// Valid exposures whose IDs have not yet been compared with a counterparty list.
pub struct Exposures {
    file_name: String,
    row_count: usize,
    net_exposures: NetTable,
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
        let count_lines = |chunk: &[u8]| {
            chunk
                .iter()
                .map(|&byte| u8::from(byte == b'\n'))
                .sum::<u8>()
        };
        let line_count: usize = bytes.chunks(128).map(count_lines).map(usize::from).sum();
        let entry_count = line_count.min(MAX_COUNTERPARTY_COUNT);
        let mut builder = ExposuresBuilder {
            net_exposures: NetTable::with_capacity(entry_count, entry_count * USUAL_ID_BYTES),
            ..ExposuresBuilder::default()
        };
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
        let entries = self.net_exposures.get_entries();
        entries.iter().map(|net| *net.hundredths).sum()
    }

    /// Returns the net amount in hundredths of each counterparty of `list`, or the first unknown ID.
    pub fn compute_net_amounts(&self, list: &CounterpartyList) -> Result<Vec<i64>, FileError> {
        let ids = list
            .iter_counterparties()
            .map(|counterparty| normalize_id(counterparty.id));
        let table = &self.net_exposures;
        let mut known_count = 0;
        let mut amounts = Vec::with_capacity(list.len());
        let mut remaining_ids = ids.clone();
        while amounts.len() < list.len() {
            let batch = Vec::from_iter(remaining_ids.by_ref().take(BATCH_SIZE));
            for net in table.find_entries(&batch) {
                known_count += usize::from(net.is_some());
                // `finish_rows` checked the range.
                amounts.push(net.map_or(0, |net| *net.hundredths as i64));
            }
        }
        if known_count < table.get_entries().len() {
            let known_ids: HashSet<_> = ids.collect();
            if let Some(net) = (table.get_entries().iter())
                .find(|net| !known_ids.contains(&normalize_id(table.get_spelling(net))))
            {
                let kind = FileErrorKind::UnknownId(table.get_spelling(net).to_owned());
                return Err(kind
                    .attach_line(net.first_line)
                    .attach_file(&self.file_name));
            }
        }
        Ok(amounts)
    }
}

#[derive(Default)]
struct ExposuresBuilder {
    row_count: usize,
    net_exposures: NetTable,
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
        self.net_exposures.push_row(line, id.text, hundredths);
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
        self.net_exposures.merge_rows();
        let out_of_range = (self.net_exposures.get_entries().iter())
            .filter(|net| net.hundredths.abs() >= AMOUNT_LIMIT_HUNDREDTHS.into())
            .min_by_key(|net| net.last_line);
        if let Some(net) = out_of_range {
            let id = self.net_exposures.get_spelling(net).to_owned();
            return Err(FileErrorKind::NetOutOfRange(id).attach_line(net.last_line));
        }
        Ok(Exposures {
            file_name: file_name.to_owned(),
            row_count: self.row_count,
            net_exposures: self.net_exposures,
        })
    }
}
