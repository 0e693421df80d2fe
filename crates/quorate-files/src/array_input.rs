//! A bank's input to a program as arrays in memory. They get the checks that their file would.

use quorate_circuit::custom::{BankInput, Input};

use crate::counterparties::CounterpartyList;
use crate::error::{FileError, FileErrorKind, LineError};
use crate::exposures::{ArrayRows, Exposures, has_scale};
use crate::list_input::{InputTarget, ProgramInput, get_place_count, get_row_length};
use crate::options::InputOptions;
use crate::program_input::check_program_values;
use crate::table::{Column, ColumnType, MemoryCell, MemoryColumn, TableSource};

/// The headings of the table that stands for the arrays. No data frame has them.
const HEADINGS: [&str; 2] = ["(row)", "(sign of the row)"];

impl InputTarget<'_> {
    /// Refuses `names` of arrays that state a unit, or another currency than the job's. Errors name the
    /// arrays `file_name`.
    pub fn check_array_names(
        &self,
        file_name: &str,
        names: &[String],
        options: &InputOptions,
    ) -> Result<(), FileError> {
        let check_name = |name: &String| {
            let options = InputOptions {
                amount_name: Some(name.clone()),
                ..options.clone()
            };
            self.check_array_terms(Vec::new(), &[], &options)
        };
        (refuse_file_options(options).map_err(LineError::from))
            .and_then(|()| names.iter().try_for_each(check_name))
            .map_err(|error| error.attach_file(file_name))
    }

    /// Refuses the other `columns` of a data frame with the positional `arrays`, if they state a unit or a
    /// sign, or contradict the job. Errors name the data frame `file_name`.
    pub fn check_array_columns(
        &self,
        file_name: &str,
        arrays: &BankInput,
        columns: &[MemoryColumn],
        options: &InputOptions,
    ) -> Result<(), FileError> {
        let attach_file = |error: LineError| error.attach_file(file_name);
        (options.refuse_report_options()).map_err(|kind| attach_file(kind.into()))?;
        let Some((_, cells)) = columns.first() else {
            return Ok(());
        };
        let signs = (0..cells.len()).map(|row| {
            let mut values = (arrays.values()).flat_map(|values| {
                &values[row * (values.len() / cells.len())..][..values.len() / cells.len()]
            });
            let value = values.find(|&&value| value != 0).unwrap_or(&0);
            MemoryCell::Number(value.signum().to_string())
        });
        (self.check_array_terms(signs.collect(), columns, options)).map_err(attach_file)
    }

    /// Checks a table with `values` and the other `columns`.
    fn check_array_terms(
        &self,
        values: Vec<MemoryCell>,
        columns: &[MemoryColumn],
        options: &InputOptions,
    ) -> Result<(), LineError> {
        let mut table = vec![
            (HEADINGS[0].to_owned(), Vec::new()),
            (HEADINGS[1].to_owned(), values),
        ];
        table.extend_from_slice(columns);
        let [key, value] = HEADINGS.map(|heading| Some(heading.to_owned()));
        let [currency, as_of] = ["currency", "as_of"].map(|name| options.find_heading(name));
        let headings = [key, value, currency, as_of];
        check_program_values(
            TableSource::Columns(&table),
            Column::new_required(HEADINGS[0], ColumnType::Text),
            headings,
            options,
            (self.currency, self.as_of),
        )
    }

    /// Returns `arrays`, whose inputs by ID have one row per entry of `ids`, with the rows of `list`.
    /// Repeated IDs are summed. Errors name the arrays `file_name`.
    pub fn align_arrays(
        &self,
        file_name: &str,
        (ids, mut arrays): (&[&str], BankInput),
        options: &InputOptions,
        list: &CounterpartyList,
    ) -> Result<ProgramInput, FileError> {
        let attach_file = |kind| LineError::from(kind).attach_file(file_name);
        let id_options = InputOptions {
            skip_unknown: options.skip_unknown,
            ..InputOptions::default()
        };
        let rows = ids.iter().map(|id| (id, "0", true));
        let exposures = Exposures::from_typed_rows(file_name, rows, &id_options)?;
        let (targets, skipped_ids) = exposures.find_list_rows(ids, list)?;
        let inputs = (self.program.iter_inputs(self.bank)).filter(|input| self.is_by_id(input));
        let inputs = Vec::from_iter(inputs);
        let find_values = |input: &&Input| {
            let row_length = get_row_length(input);
            let values = arrays.get(&input.name).map(Vec::as_slice);
            (values.filter(|values| values.len() == ids.len() * row_length)).ok_or_else(|| {
                let cause = format!("{} needs {row_length} values per ID", input.name);
                attach_file(FileErrorKind::ProgramInput(cause))
            })
        };
        let values = (inputs.iter().map(find_values)).collect::<Result<Vec<_>, _>>()?;
        let rows = ArrayRows::new(ids, &values);
        let mut copy_count = 1;
        let (columns, _) = (self.assign_columns(options, usize::MAX)).map_err(attach_file)?;
        for column in columns {
            let (input, Some(index)) = (column.input, column.index) else {
                continue;
            };
            let options = InputOptions {
                expect_total: column.expected_total,
                ..options.clone()
            };
            let values = (arrays[&input.name].iter().skip(index)).step_by(get_row_length(input));
            copy_count =
                (rows.check_column(values.copied(), get_place_count(input), &options, list))
                    .map_err(|error| {
                        error.attach_file(&format!("{file_name}, column {}", column.name))
                    })?;
        }
        for input in inputs {
            let row_length = get_row_length(input);
            let mut sums = vec![0i128; list.len() * row_length];
            for (row, target) in arrays[&input.name].chunks(row_length).zip(&targets) {
                // The other rows are among `skipped_ids`.
                let Some(target) = *target else { continue };
                (sums[target as usize * row_length..].iter_mut().zip(row))
                    .for_each(|(sum, &value)| *sum += i128::from(value));
            }
            // The range check of the caller refuses a saturated sum.
            let convert_sum = |sum| i64::try_from(sum / copy_count as i128).unwrap_or(i64::MAX);
            arrays.insert(
                input.name.clone(),
                sums.into_iter().map(convert_sum).collect(),
            );
        }
        self.check_emptiness(&arrays, options)
            .map_err(attach_file)?;
        Ok(ProgramInput {
            arrays,
            id_count: exposures.get_id_count(),
            skipped_ids,
            ..ProgramInput::default()
        })
    }
}

/// Refuses the options that change how cells are read, since arrays have exact numbers.
fn refuse_file_options(options: &InputOptions) -> Result<(), FileErrorKind> {
    let names = [
        ("sheet", options.sheet.is_some()),
        ("column", options.refuse_headings().is_err()),
        ("round", options.round),
        ("scale", has_scale(options)?),
        ("negative", options.negative.is_some()),
    ];
    let name = names.into_iter().find(|&(_, is_set)| is_set);
    name.map_or(Ok(()), |(name, _)| {
        let cause = "it applies only to a file, or to a data frame with IDs".to_owned();
        Err(FileErrorKind::InvalidOption(name, cause))
    })
}
