//! The arguments that say how a file is read and checked.

use quorate_files::InputOptions;

/// How a bank's input is read and checked.
#[derive(clap::Args)]
#[command(next_help_heading = "File")]
pub struct InputArguments {
    /// Read this sheet of a workbook, and do not examine the others
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// The file's own heading of a column, as in exposure=EAD; may be repeated. currency= ignores that column
    #[arg(long = "column", value_name = "NAME=HEADING")]
    columns: Vec<String>,
    /// Round each row that has too many decimal places, half away from zero
    #[arg(long)]
    round: bool,
    /// Multiply each exposure by this power of ten, such as 1000. 1 dismisses a unit that the file states
    #[arg(long, value_name = "FACTOR")]
    scale: Option<String>,
    /// Negate the exposures with this value, such as C, in the column of --column sign=HEADING
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    negative: Option<String>,
    /// Read one of this many identical copies of the rows. 1 counts every row
    #[arg(long, value_name = "N")]
    copies: Option<usize>,
    /// Refuse exposures with another number of data rows
    #[arg(long, value_name = "N")]
    expect_rows: Option<usize>,
    /// Refuse exposures whose rows have another sum. A match confirms that every row is an exposure. For a program with several columns, NAME=AMOUNT,NAME=AMOUNT
    #[arg(long, value_name = "AMOUNT", allow_hyphen_values = true)]
    expect_total: Option<String>,
    /// Accept exposures for a series although all their net amounts are zero
    #[arg(long)]
    allow_empty: bool,
    /// Skip and name the IDs that are not in the job's list, up to the policy's max_skipped_percent
    #[arg(long)]
    skip_unknown: bool,
}

impl InputArguments {
    /// Returns the options that the arguments spell.
    pub fn to_options(&self) -> InputOptions {
        InputOptions {
            sheet: self.sheet.clone(),
            column: join_columns(&self.columns),
            round: self.round,
            scale: self.scale.clone(),
            negative: self.negative.clone(),
            copies: self.copies,
            expect_rows: self.expect_rows,
            expect_total: self.expect_total.clone(),
            allow_empty: self.allow_empty,
            skip_unknown: self.skip_unknown,
            amount_name: None,
            input_subjects: Default::default(),
            is_scalar: false,
        }
    }
}

/// Joins the repeated argument `--column` into one option.
pub fn join_columns(columns: &[String]) -> Option<String> {
    (!columns.is_empty()).then(|| columns.join(","))
}
