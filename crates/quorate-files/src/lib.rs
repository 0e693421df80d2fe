//! Counterparty lists, exposure files, the inputs of programs, and result tables.
//!
//! Input is CSV or xlsx as banks export it. A file gives the same result as its clean form, or an error
//! with the file, the line and the cause. `docs/files.md` lists the accepted forms and the limits.

mod amount;
mod array_input;
mod categories;
mod changes;
mod counterparties;
mod csv_columns;
mod dated_titles;
mod error;
mod exposures;
mod file_source;
mod format_currencies;
mod group_ids;
mod input_file;
mod kept_columns;
mod list_cells;
mod list_columns;
mod list_footer;
mod list_input;
mod list_options;
mod net_table;
mod options;
mod output;
#[cfg(test)]
mod parse_counts;
mod program_input;
mod program_list;
mod program_result;
mod qualifiers;
mod report;
mod report_set;
mod scale;
mod stated_currencies;
mod stated_times;
mod table;

pub use amount::{
    AMOUNT_LIMIT_HUNDREDTHS, AmountError, format_amount, format_decimal, parse_amount,
};
pub use changes::{ChangeCause, ReportChanges, ReportComparison, ReportScope, RowChange};
pub use counterparties::{Counterparty, CounterpartyList, Groups, MAX_COUNTERPARTY_COUNT};
pub use csv_columns::{CsvColumn, CsvColumns, UnknownColumnError};
pub use error::{FileError, FileErrorKind};
pub use exposures::Exposures;
pub use file_source::FileSource;
pub use input_file::InputFile;
pub use kept_columns::KeptColumns;
pub use list_cells::ListCells;
pub use list_input::{InputTarget, ProgramInput};
pub use list_options::ListFileOptions;
pub use options::InputOptions;
pub use output::{align_columns, escape_terminal_text};
pub use program_input::parse_program_table;
pub use program_result::{OutputIds, ProgramResult};
pub use report::{OutputFormat, Report, ReportRow, StaleInput, UnknownFormatError};
pub use report_set::{ListFile, ReportDefinition, ResolvedReport};
pub use table::{
    MAX_FILE_BYTES, MAX_ROW_COUNT, MemoryCell, MemoryColumn, TableLayout, TableSource,
    matches_column, parse_file, read_file_bytes, read_file_with_progress,
};
