//! The operations of [`NetworkClient`] as blocking methods. Records cross the boundary as JSON.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use pyo3::prelude::*;
use quorate_client::{
    AuditDocument, ChangeSummary, ClientError, FollowUpOptions, Job, JobId, JobOptions,
    JobParameters, JobResult, ListOptions, NetworkClient, ResultCursor, SubmissionQueue,
    SubmitOptions, ValueReader, compute_program_digest, parse_fingerprint,
};
use quorate_files::{CsvColumns, InputOptions, format_amount};
use quorate_types::time::Timestamp;
use serde_json::json;

use crate::error::{
    QuorateError, RefusedError, convert_client_error, convert_input_error, decode_json, encode_json,
};
use crate::list_orders::ListOrders;
use crate::manifest::{EncodedOutcome, submit_manifest};
use crate::program::{EncodedOutput, Program, encode_outputs};
use crate::rows::Rows;
use crate::runtime::{is_runtime_stopped, run_blocking, wait_for_future, wait_for_task};
use crate::tables::{ArrayTable, CounterpartyTable, ExposureTable};

/// The rows, and the JSON of the other fields.
type EncodedReport = (Rows, String);
/// The job ID, the time that the amounts refer to, and the time since the call started.
type JobSelector = (String, Option<String>, Duration);
/// Whether an input may replace other amounts, whether it is carried if it is late, and whether its receipt is a proof.
type SubmissionFlags = (bool, bool, bool);
/// A timeout, and whether it is the default, which progress extends.
type SubmissionTimeout = (String, bool);

/// One organization's connections. Dropping it closes them.
#[pyclass(frozen, module = "quorate._native")]
pub(crate) struct Client {
    client: NetworkClient,
    submissions: SubmissionQueue,
    list_orders: ListOrders,
    process_id: u32,
}

#[pymethods]
impl Client {
    #[new]
    fn new(python: Python<'_>, config_path: PathBuf) -> PyResult<Self> {
        let connect = async move { NetworkClient::connect_from_file(&config_path) };
        Ok(Self {
            client: wait_for_future(python, connect)?.map_err(convert_client_error)?,
            submissions: SubmissionQueue::default(),
            list_orders: ListOrders::default(),
            process_id: std::process::id(),
        })
    }

    fn drain_uploads(&self, python: Python<'_>) -> PyResult<()> {
        if is_runtime_stopped() {
            return Ok(());
        }
        self.run_operation(python, "0s", async |client, _| {
            client.close().await;
            Ok(())
        })
    }

    fn get_name(&self) -> &str {
        self.client.get_name()
    }

    fn get_banks(&self) -> Vec<String> {
        self.client.get_bank_names()
    }

    fn get_cluster_status(&self, python: Python<'_>, timeout: &str) -> PyResult<String> {
        encode_json(
            &self.run_operation(python, timeout, async |client, deadline| {
                client.get_cluster_status(deadline).await
            })?,
        )
    }

    fn get_roster_status(&self, python: Python<'_>, wait: bool, timeout: &str) -> PyResult<String> {
        encode_json(&self.run_operation(
            python,
            timeout,
            async move |client, deadline| match wait {
                true => client.wait_for_pending_changes(deadline).await,
                false => client.get_roster_status(deadline).await,
            },
        )?)
    }

    fn propose_roster_change(
        &self,
        python: Python<'_>,
        options: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let options = decode_options(options)?;
        encode_json(&ChangeSummary::new(&self.run_operation(
            python,
            timeout,
            async move |client, deadline| client.propose_from_options(&options, deadline).await,
        )?))
    }

    fn approve_roster_change(
        &self,
        python: Python<'_>,
        fingerprint: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let fingerprint = parse_fingerprint(fingerprint).map_err(convert_client_error)?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                client.approve_roster_change(fingerprint, deadline).await
            })?,
        )
    }

    fn withdraw_roster_change(&self, python: Python<'_>, timeout: &str) -> PyResult<()> {
        self.run_operation(python, timeout, async |client, deadline| {
            client.withdraw_roster_change(deadline).await
        })
    }

    fn list_jobs(&self, python: Python<'_>, options: &str, timeout: &str) -> PyResult<String> {
        let options: ListOptions = decode_options(options)?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                client.list_job_page(&options, deadline).await
            })?,
        )
    }

    fn get_status(&self, python: Python<'_>, id: &str, timeout: &str) -> PyResult<String> {
        let id = parse_job_id(id)?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                client.get_status(&id, deadline).await
            })?,
        )
    }

    fn get_trace(&self, python: Python<'_>, ids: Vec<String>, timeout: &str) -> PyResult<String> {
        let ids = (ids.iter().map(|id| parse_job_id(id))).collect::<PyResult<Vec<_>>>()?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                client.get_trace(&ids, deadline).await
            })?,
        )
    }

    fn get_program(&self, python: Python<'_>, id: &str, timeout: &str) -> PyResult<Program> {
        let id = parse_job_id(id)?;
        self.run_operation(python, timeout, async move |client, deadline| {
            Ok(Program(
                client
                    .get_job_for_display(&id, deadline)
                    .await?
                    .require_custom_program()?
                    .clone(),
            ))
        })
    }

    /// Returns each heading of the list with the cells that the job uses.
    fn get_list_cells(
        &self,
        python: Python<'_>,
        id: &str,
        timeout: &str,
    ) -> PyResult<Vec<(String, Vec<String>)>> {
        let id = parse_job_id(id)?;
        self.run_operation(python, timeout, async move |client, deadline| {
            let tables = client.get_job_tables(&id, deadline).await?;
            run_blocking(move || Ok(tables.list_cells()?.into_columns())).await
        })
    }

    /// Returns the ID, the name and the group ID of each row.
    fn get_counterparties(&self, python: Python<'_>, id: &str, timeout: &str) -> PyResult<Rows> {
        let (id, list_orders) = (parse_job_id(id)?, self.list_orders.clone());
        self.run_operation(python, timeout, async move |client, deadline| {
            let job = client.get_job_for_display(&id, deadline).await?;
            list_orders.record_order(&job)?;
            let rows = job.require_counterparties()?.iter_counterparties();
            let rows = rows.map(|row| {
                (
                    row.id.to_owned(),
                    row.name.to_owned(),
                    row.group_id.map(str::to_owned),
                )
            });
            Ok(Vec::from_iter(rows).into())
        })
    }

    fn cancel_job(&self, python: Python<'_>, id: &str, timeout: &str) -> PyResult<()> {
        let id = parse_job_id(id)?;
        self.run_operation(python, timeout, async move |client, deadline| {
            client.cancel_job(&id, deadline).await
        })
    }

    fn create_report(
        &self,
        python: Python<'_>,
        id: &str,
        table: CounterpartyTable,
        options: &str,
        timeout: &str,
    ) -> PyResult<()> {
        self.create_job(python, id, options, timeout, |id, mut options| {
            let list = table.parse_list(&mut options)?;
            options.build_report(id, list)
        })
    }

    /// Returns the ID of the next occurrence.
    fn amend_series(
        &self,
        python: Python<'_>,
        id: &str,
        table: Option<CounterpartyTable>,
        options: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let (id, options) = (parse_job_id(id)?, decode_options(options)?);
        self.run_operation(python, timeout, async move |client, deadline| {
            let read_list = || Ok(table.map(CounterpartyTable::into_source).transpose()?);
            let list = process_table(&client, deadline, read_list).await?;
            Ok(client
                .amend_series(&id, options, list, deadline)
                .await?
                .get_id()
                .to_string())
        })
    }

    /// Returns the JSON of the policies' refusals.
    fn check_amendment(
        &self,
        python: Python<'_>,
        id: &str,
        table: Option<CounterpartyTable>,
        options: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let (id, options) = (parse_job_id(id)?, decode_options(options)?);
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                let read_list = || Ok(table.map(CounterpartyTable::into_source).transpose()?);
                let list = process_table(&client, deadline, read_list).await?;
                client.check_amendment(&id, options, list, deadline).await
            })?,
        )
    }

    fn restate_occurrence(
        &self,
        python: Python<'_>,
        id: &str,
        options: &str,
        timeout: &str,
    ) -> PyResult<()> {
        let (id, options) = (parse_job_id(id)?, decode_options(options)?);
        self.run_operation(python, timeout, async move |client, deadline| {
            client
                .restate_occurrence(&id, options, deadline)
                .await
                .map(drop)
        })
    }

    fn create_follow_up(
        &self,
        python: Python<'_>,
        id: &str,
        program: Option<&Program>,
        options: &str,
        timeout: &str,
    ) -> PyResult<()> {
        let id = parse_job_id(id)?;
        let options = FollowUpOptions {
            program: program.map(|program| program.0.clone()),
            ..decode_options(options)?
        };
        self.run_operation(python, timeout, async move |client, deadline| {
            (client.create_follow_up(&id, &options, deadline).await).map(drop)
        })
    }

    fn get_follow_up_budget(
        &self,
        python: Python<'_>,
        id: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let id = parse_job_id(id)?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                client.get_follow_up_budget(&id, deadline).await
            })?,
        )
    }

    fn list_follow_ups(
        &self,
        python: Python<'_>,
        options: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let options: ListOptions = decode_options(options)?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                client.list_follow_ups(&options, deadline).await
            })?,
        )
    }

    fn create_program_job(
        &self,
        python: Python<'_>,
        id: &str,
        program: &Program,
        table: Option<CounterpartyTable>,
        options: &str,
        timeout: &str,
    ) -> PyResult<()> {
        let program = program.0.clone();
        self.create_job(python, id, options, timeout, |id, options| {
            let list = table.map(CounterpartyTable::into_source).transpose()?;
            options.build_program_with_list(id, program, list.as_ref())
        })
    }

    /// `input` is the table and the JSON of its options. Returns the receipt and the skipped IDs.
    fn submit_exposures(
        &self,
        python: Python<'_>,
        selector: JobSelector,
        input: (ExposureTable, String, Option<String>),
        flags: SubmissionFlags,
        has_restatement_consent: bool,
        timeout: SubmissionTimeout,
    ) -> PyResult<(String, Vec<String>)> {
        let (table, options, amount_name) = input;
        let options = InputOptions {
            amount_name,
            ..decode_options(&options)?
        };
        let parse_table = || table.parse_exposures(options);
        let list_orders = self.list_orders.clone();
        let (client, (sender, skipped_ids)) = (self.client.clone(), std::sync::mpsc::channel());
        let receipt = self.submit_values(
            python,
            selector,
            flags,
            timeout,
            parse_table,
            move |exposures, job| {
                let exposures =
                    (exposures.assign_ids(&job, &list_orders)).map_err(convert_client_error)?;
                let reader = move |job: &Job| {
                    let values = client.compute_report_values(job, &exposures)?;
                    sender.send(values.skipped_ids.clone()).ok();
                    Ok(values)
                };
                Ok((
                    ValueReader::new(reader),
                    job.with_restatement_consent(has_restatement_consent),
                ))
            },
        )?;
        Ok((receipt, skipped_ids.try_iter().last().unwrap_or_default()))
    }

    /// `program` is the one that `input` was encoded for, with whether the caller approves it. Returns
    /// the receipt and the skipped IDs.
    fn submit_arrays(
        &self,
        python: Python<'_>,
        selector: JobSelector,
        program: (PyRef<'_, Program>, bool),
        input: (ArrayTable, String),
        flags: SubmissionFlags,
        timeout: SubmissionTimeout,
    ) -> PyResult<(String, Vec<String>)> {
        let (table, options): (_, InputOptions) = (input.0, decode_options(&input.1)?);
        let (client, is_approved, program) = (self.client.clone(), program.1, program.0.0.clone());
        let (sender, skipped_ids) = std::sync::mpsc::channel();
        let receipt = self.submit_values(
            python,
            selector,
            flags,
            timeout,
            || Ok(table.load_arrays(options)?),
            move |table, job| {
                let digest = compute_program_digest(&program);
                let job_digest = job.instance.get_specification().get_program_digest();
                if job_digest != digest {
                    let id = job.get_id();
                    let message = format!(
                        "job {id} runs the program {job_digest}, not the approved {digest}"
                    );
                    return Err(RefusedError::new_err(message));
                }
                let reader = move |job: &Job| {
                    let (values, _) =
                        client.compute_program_values(job, |target| table.read_input(target))?;
                    sender.send(values.skipped_ids.clone()).ok();
                    Ok(values)
                };
                Ok((
                    ValueReader::new(reader),
                    if is_approved {
                        job.with_approval(digest)
                    } else {
                        job
                    },
                ))
            },
        )?;
        Ok((receipt, skipped_ids.try_iter().last().unwrap_or_default()))
    }

    /// Returns the job and the file of each input of the manifest at `path`, with the JSON of the saved input or its error.
    fn submit_manifest(
        &self,
        python: Python<'_>,
        path: PathBuf,
        timeout: SubmissionTimeout,
    ) -> PyResult<Vec<EncodedOutcome>> {
        let ((timeout, is_default), submissions) = (timeout, self.submissions.clone());
        let outcomes = self.run_operation(python, &timeout, async move |client, deadline| {
            let client = prepare_client(client, Duration::ZERO, is_default, deadline);
            submit_manifest(client, submissions, path, deadline).await
        })?;
        (outcomes.into_iter())
            .map(|outcome| outcome.encode_outcome(python))
            .collect()
    }

    /// Returns the JSON of the export's summary.
    fn export_audit(
        &self,
        python: Python<'_>,
        path: PathBuf,
        options: &str,
        timeout: &str,
    ) -> PyResult<String> {
        let (options, step_timeout) = (decode_options(options)?, parse_timeout(timeout)?);
        encode_json(
            &self.run_operation(python, timeout, async move |client, _| {
                let export = client.start_export(&options, step_timeout).await?;
                export.write_file(&path).await
            })?,
        )
    }

    /// Returns the JSON of the changes since the previous report.
    fn get_changes(
        &self,
        python: Python<'_>,
        id: &str,
        report: Option<String>,
        should_wait: bool,
        timeout: &str,
    ) -> PyResult<String> {
        let id = parse_job_id(id)?;
        encode_json(
            &self.run_operation(python, timeout, async move |client, deadline| {
                let result = client
                    .get_named_result(&id, report.as_deref(), should_wait, deadline)
                    .await?;
                let comparison = client.compare_with_previous(result, deadline).await?;
                Ok(run_blocking(move || comparison.compute_changes()).await)
            })?,
        )
    }

    /// `selector` is the job ID and the name of the report.
    fn export_csv(
        &self,
        python: Python<'_>,
        selector: (String, Option<String>),
        columns: Option<&str>,
        has_changes: bool,
        should_wait: bool,
        timeout: &str,
    ) -> PyResult<String> {
        let (id, report) = (parse_job_id(&selector.0)?, selector.1);
        let columns = columns.map(str::parse::<CsvColumns>).transpose();
        let columns = columns.map_err(convert_input_error)?.unwrap_or_default();
        self.run_operation(python, timeout, async move |client, deadline| {
            let result = client
                .get_named_result(&id, report.as_deref(), should_wait, deadline)
                .await?;
            if has_changes {
                let comparison = client.compare_with_previous(result, deadline).await?;
                return Ok(run_blocking(move || comparison.render_csv(&columns)).await);
            }
            run_blocking(move || Ok(result.to_report()?.render_csv(&columns))).await
        })
    }

    /// Returns the number of seconds in `timeout`.
    #[staticmethod]
    fn parse_timeout_seconds(timeout: &str) -> PyResult<f64> {
        Ok(parse_timeout(timeout)?.as_secs_f64())
    }

    /// Returns the JSON of the cursor at the job `id`.
    #[staticmethod]
    fn create_cursor(id: &str, report: Option<String>) -> PyResult<String> {
        encode_json(&ResultCursor::new(parse_job_id(id)?, report))
    }

    /// Returns the JSON of the next cursor and of the failure or the report's name at `cursor`, and
    /// any result as [`Self::get_report`] does.
    fn wait_for_next_result(
        &self,
        python: Python<'_>,
        cursor: &str,
        elapsed: std::time::Duration,
        timeout: &str,
    ) -> PyResult<Option<(String, String, Option<EncodedReport>)>> {
        let mut cursor: ResultCursor = decode_options(cursor)?;
        let next = self.run_operation(python, timeout, async move |client, deadline| {
            let timeout = deadline - client.compute_deadline(Default::default());
            let client = client.with_elapsed_time(elapsed);
            let outcome = client.wait_for_next_result(&mut cursor, timeout).await?;
            Ok(outcome.map(|outcome| (cursor, outcome)))
        })?;
        let Some((cursor, outcome)) = next else {
            return Ok(None);
        };
        let (fields, report) = match outcome {
            Ok(result) => {
                let fields = json!({"report": result.get_report_name()});
                let other_fields = self.encode_result_fields(&result);
                let rows = wait_for_task(python, move || encode_rows(&result))?;
                (
                    fields,
                    Some((rows.map_err(convert_client_error)?, other_fields)),
                )
            }
            Err(failure) => (json!(failure), None),
        };
        Ok(Some((encode_json(&cursor)?, fields.to_string(), report)))
    }

    /// Returns the outputs with the JSON of the fields that only a program has, and that of the others.
    fn get_outputs(
        &self,
        python: Python<'_>,
        id: &str,
        should_wait: bool,
        timeout: &str,
    ) -> PyResult<((Vec<EncodedOutput>, String), String)> {
        self.fetch_result(python, (id, None), should_wait, timeout, |result| {
            let result = result.to_program_result()?;
            let ids =
                BTreeMap::from_iter(result.ids.into_iter().map(|(name, ids)| (name, ids.ids)));
            let fields = json!({
                "ids": ids,
                "missing_ids": result.missing_ids,
                "skipping_banks": result.skipping_banks,
            });
            Ok((encode_outputs(result.outputs), fields.to_string()))
        })
    }

    /// Returns the rows, and the JSON of the other fields.
    fn get_report(
        &self,
        python: Python<'_>,
        id: &str,
        report: Option<String>,
        should_wait: bool,
        timeout: &str,
    ) -> PyResult<EncodedReport> {
        self.fetch_result(python, (id, report), should_wait, timeout, encode_rows)
    }
}

impl Client {
    fn run_operation<T: Send + 'static, F>(
        &self,
        python: Python<'_>,
        timeout: &str,
        operation: impl FnOnce(NetworkClient, Timestamp) -> F,
    ) -> PyResult<T>
    where
        F: Future<Output = Result<T, ClientError>> + Send + 'static,
    {
        if self.process_id != std::process::id() {
            let message = "the client was created before a fork; create one in this process";
            return Err(QuorateError::new_err(message));
        }
        let timeout = parse_timeout(timeout)?;
        let future = operation(self.client.clone(), self.client.compute_deadline(timeout));
        wait_for_future(python, future)?.map_err(convert_client_error)
    }

    fn create_job(
        &self,
        python: Python<'_>,
        id: &str,
        options: &str,
        timeout: &str,
        build_parameters: impl FnOnce(JobId, JobOptions) -> Result<JobParameters, ClientError>
        + Send
        + 'static,
    ) -> PyResult<()> {
        let id = parse_job_id(id)?;
        let options = decode_options(options)?;
        self.run_operation(python, timeout, async move |client, deadline| {
            let parameters =
                process_table(&client, deadline, move || build_parameters(id, options)).await?;
            client.create_job(&parameters, deadline).await.map(drop)
        })
    }

    /// Returns the JSON of the receipt. `parse_table` runs while the job is downloaded.
    fn submit_values<T: Send + 'static>(
        &self,
        python: Python<'_>,
        (id, as_of, elapsed): JobSelector,
        (is_replacement, carries_if_late, has_proof): SubmissionFlags,
        (timeout, is_default): SubmissionTimeout,
        parse_table: impl FnOnce() -> Result<T, ClientError> + Send + 'static,
        build_reader: impl FnOnce(T, Job) -> PyResult<(ValueReader, Job)> + Send + 'static,
    ) -> PyResult<String> {
        let (id, submissions) = (parse_job_id(&id)?, self.submissions.clone());
        let receipt = self.run_operation(python, &timeout, async move |client, deadline| {
            let client = prepare_client(client, elapsed, is_default, deadline);
            // The time between two requests must not show the number of rows.
            let table = process_table(&client, deadline, parse_table).await?;
            let job = (client.get_job_as_of(&id, as_of.as_deref(), deadline)).await?;
            let compute_values = move || -> Result<_, ClientError> {
                match build_reader(table, job) {
                    Ok((reader, job)) => Ok(Ok((reader.read_values(&job)?, reader, job))),
                    Err(error) => Ok(Err(error)),
                }
            };
            let (values, reader, job) = match client
                .run_computation("parsing the table", deadline, run_blocking(compute_values))
                .await??
            {
                Ok(input) => input,
                Err(error) => return Ok(Err(error)),
            };
            let options = SubmitOptions {
                is_replacement,
                needs_proof: has_proof,
                amendment_reader: Some(reader.clone()),
                late_reader: carries_if_late.then_some(reader),
            };
            let source = has_proof.then(|| values.require_source()).transpose()?;
            let receipt =
                (submissions.submit_input(&client, &job, values, options, deadline)).await?;
            client.build_receipt_document(&receipt, source).map(Ok)
        })??;
        encode_json(&receipt)
    }

    /// Returns the decoded result, and the JSON of the fields that every result has.
    fn fetch_result<T: Send + 'static>(
        &self,
        python: Python<'_>,
        (id, report): (&str, Option<String>),
        should_wait: bool,
        timeout: &str,
        decode_result: impl FnOnce(&JobResult) -> Result<T, ClientError> + Send + 'static,
    ) -> PyResult<(T, String)> {
        let id = parse_job_id(id)?;
        let (decoded, result) =
            self.run_operation(python, timeout, async move |client, deadline| {
                let result = client
                    .get_named_result(&id, report.as_deref(), should_wait, deadline)
                    .await?;
                run_blocking(move || Ok((decode_result(&result)?, result))).await
            })?;
        Ok((decoded, self.encode_result_fields(&result)))
    }

    fn encode_result_fields(&self, result: &JobResult) -> String {
        let certificate =
            AuditDocument::from_certificate(self.client.get_roster(), &result.certificate);
        let mut fields = json!({
            "job_id": certificate.job.id,
            "currency": certificate.job.currency,
            "as_of": certificate.job.as_of,
            "included_banks": result.included_banks,
            "absent_banks": result.absent_banks,
            "stale_banks": result.stale_banks,
            "stale_inputs": result.list_stale_inputs(),
            "certificate": certificate,
        });
        if result.job.get_custom_program().is_none() {
            fields["skipping_banks"] = json!(result.skipping_banks);
            fields["possibly_skipping_banks"] = json!(result.possibly_skipping_banks);
            let rule = result.job.program.get_holder_rule();
            fields["min_holders"] = json!(rule.map(|rule| rule.min_count));
            fields["group_floor_banks"] = json!(result.group_floor_banks);
        }
        fields.to_string()
    }
}

/// Returns the client of a submission that started `elapsed` ago. Progress extends a default timeout.
fn prepare_client(
    client: NetworkClient,
    elapsed: Duration,
    is_default_timeout: bool,
    deadline: Timestamp,
) -> NetworkClient {
    let timeout = deadline - client.compute_deadline(Duration::ZERO);
    match is_default_timeout {
        true => client.with_progress_timeout(timeout),
        false => client,
    }
    .with_elapsed_time(elapsed)
}

/// Returns the rank, the ID, the name, the total, the limit and the missing banks of each row.
fn encode_rows(result: &JobResult) -> Result<Rows, ClientError> {
    let rows = result.to_report()?.rows.into_iter().map(|row| {
        let total = row.total_exposure.map(format_amount);
        (
            row.rank,
            row.counterparty_id,
            row.name,
            total,
            row.limit.map(format_amount),
            row.missing_banks,
        )
    });
    Ok(Vec::from_iter(rows).into())
}

/// Runs `task`, which reads or parses a table, until `deadline`.
async fn process_table<T: Send + 'static>(
    client: &NetworkClient,
    deadline: Timestamp,
    task: impl FnOnce() -> Result<T, ClientError> + Send + 'static,
) -> Result<T, ClientError> {
    client
        .run_local_step("reading the table", deadline, run_blocking(task))
        .await?
}

fn parse_timeout(text: &str) -> PyResult<Duration> {
    humantime::parse_duration(text)
        .map_err(|cause| convert_input_error(format!("invalid timeout {text:?}: {cause}")))
}

fn parse_job_id(text: &str) -> PyResult<JobId> {
    text.parse().map_err(convert_input_error)
}

fn decode_options<T: serde::de::DeserializeOwned>(text: &str) -> PyResult<T> {
    decode_json(text).map_err(|error| convert_input_error(format!("invalid option: {error}")))
}
