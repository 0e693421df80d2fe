//! Counterparty lists, exposure files and result tables.
//!
//! Input is CSV or xlsx as banks export it. A file gives the same result as its clean form, or an error
//! with the file, the line and the cause. `docs/files.md` lists the accepted forms and the limits.

mod amount;
mod counterparties;
mod error;
mod exposures;
mod output;
mod report;
mod table;

pub use amount::{AMOUNT_LIMIT_HUNDREDTHS, AmountError, format_amount, parse_amount};
pub use counterparties::{Counterparty, CounterpartyList, Groups, MAX_COUNTERPARTY_COUNT};
pub use error::{FileError, FileErrorKind};
pub use exposures::Exposures;
pub use report::{OutputFormat, Report, ReportRow, UnknownFormatError};
pub use table::{MAX_FILE_BYTES, MAX_ROW_COUNT, matches_column};
