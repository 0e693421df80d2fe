//! Collects the sealed shares of a result and reconstructs it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_api::plan::{Participation, Plan};
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody, ResultShare};
use quorate_api::skip_flag::{FlagShares, SkippedIds};
use quorate_api::specification::JobInstance;
use quorate_api::statement::{PlanFinished, ResultCertificate, Signatures, verify_statement};
use quorate_circuit::{OutputFormat, Program};
use quorate_files::StaleInput;

use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use zeroize::Zeroizing;

use crate::client::{Client, get_bank_names};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::group_floor::find_mixed_banks;
use crate::output::reconstruction::reconstruct_robustly;
use crate::output::skip_flags::decrypt_flags;
use crate::output::stale_inputs::describe_stale_input;
use crate::programs::report_set::LoadedReport;
use crate::requests::exchange::Exchange;
use crate::roster::chain::follow_chain;
use crate::state::job::Job;

/// How long a request that does not wait listens for a share after the first `Unfinished`.
const GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The same, after a quorum has answered `Unfinished`.
const QUORUM_GRACE_PERIOD: Duration = Duration::from_millis(300);
/// A party that has failed alone is asked again after this delay, since a quorum may need its share.
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// One recipient's view of a result.
#[derive(Clone, derive_more::Debug)]
#[debug("JobResult({}, <redacted>)", job.get_id())]
pub struct JobResult {
    /// The job.
    pub job: Job,
    /// The index of the view.
    pub view: usize,
    /// The field elements of the view.
    pub output: Zeroizing<Vec<u8>>,
    /// The layout of `output`.
    pub format: OutputFormat,
    /// The plan, signed by 2t+1 parties.
    pub certificate: ResultCertificate,
    /// The banks with a fresh or carried input.
    pub included_banks: Vec<String>,
    /// The banks whose input was carried forward.
    pub stale_banks: Vec<String>,
    /// The banks without an input.
    pub absent_banks: Vec<String>,
    /// The age of each carried input.
    pub stale_inputs: Vec<StaleInput>,
    /// See [`quorate_files::Report::skipping_banks`].
    pub skipping_banks: Vec<String>,
    /// See [`quorate_files::Report::possibly_skipping_banks`].
    pub possibly_skipping_banks: Vec<String>,
    /// See [`quorate_files::Report::group_floor_banks`].
    pub group_floor_banks: Vec<String>,
    /// The banks whose inputs were made for another list, each with [`quorate_api::list_change::ListChange::is_mismatched`].
    pub(crate) list_changes: Vec<(String, Arc<[bool]>)>,
    pub(crate) set_report: Option<Arc<LoadedReport>>,
    /// By bank, the flags of its input, if it has valid ones.
    pub(crate) skip_flags: Vec<Option<SkippedIds>>,
}

/// Only shares with equal keys are combined.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ShareKey {
    plan: PlanDigest,
    snapshot: Digest,
    format: OutputFormat,
    size_bytes: usize,
}

struct OpenedShare {
    party: PartyId,
    key: ShareKey,
    signature: Signature,
    elements: Zeroizing<Vec<u8>>,
    flag_shares: FlagShares,
}

/// The part of a [`JobResult`] that comes from the parties' shares.
pub(crate) struct ReconstructedView {
    view: usize,
    output: Zeroizing<Vec<u8>>,
    format: OutputFormat,
    skip_flags: Vec<Option<SkippedIds>>,
    certificate: ResultCertificate,
}

pub(crate) fn build_result<E: Environment>(
    client: &Client<E>,
    job: Job,
    reconstructed: ReconstructedView,
) -> JobResult {
    let plan = &reconstructed.certificate.plan;
    let due_at = plan.get_due_time(&client.roster);
    let describe_input = |bank: usize| {
        let record = plan.inputs[bank].as_ref()?;
        let times = (record.committed_at, record.find_missed_time(&plan.job));
        Some(describe_stale_input(&client.roster, bank, times, due_at))
    };
    // A user's program keeps a removed bank, and computes with its defaults.
    let mut absent_banks = plan.find_banks(&[Participation::Absent]);
    if let Some(program) = job.get_custom_program() {
        let banks = plan.excluded_banks.iter().map(BankId::to_index);
        absent_banks.extend(banks.filter(|&bank| program.iter_inputs(bank).next().is_some()));
        let roster = plan.closing.find_roster(&client.roster);
        let omitted = (plan.job.get_specification())
            .find_omitted_banks(roster.as_ref().unwrap_or(&client.roster));
        absent_banks.extend(omitted.iter().map(BankId::to_index));
        absent_banks.sort_unstable();
    }
    let has_groups = (job.counterparties.as_ref()).is_some_and(|list| list.has_groups());
    let is_floored_set = matches!(&*job.program, Program::ReportSet(set) if set.is_floored);
    let find_banks_by_skip_flag = |expected: Option<bool>| {
        let has_flag = |&bank: &usize| {
            reconstructed.skip_flags[bank].map(|flags| flags.has_skipped_ids) == expected
        };
        get_bank_names(
            &client.roster,
            plan.get_included_banks().into_iter().filter(has_flag),
        )
    };
    JobResult {
        skipping_banks: find_banks_by_skip_flag(Some(true)),
        possibly_skipping_banks: find_banks_by_skip_flag(None),
        group_floor_banks: match has_groups && (job.is_floored_report() || is_floored_set) {
            true => get_bank_names(&client.roster, find_mixed_banks(plan, is_floored_set)),
            false => Vec::new(),
        },
        job,
        set_report: None,
        list_changes: Vec::new(),
        stale_inputs: plan
            .find_banks(&[Participation::Stale])
            .into_iter()
            .filter_map(describe_input)
            .collect(),
        view: reconstructed.view,
        output: reconstructed.output,
        format: reconstructed.format,
        included_banks: get_bank_names(&client.roster, plan.get_included_banks()),
        stale_banks: get_bank_names(&client.roster, plan.find_banks(&[Participation::Stale])),
        absent_banks: get_bank_names(&client.roster, absent_banks),
        certificate: reconstructed.certificate,
        skip_flags: reconstructed.skip_flags,
    }
}

/// Reconstructs the result of `job`, or that of its report with the index `report`.
pub(crate) async fn reconstruct_view<E: Environment>(
    client: &Client<E>,
    job: &JobInstance,
    report: Option<u8>,
    should_wait: bool,
    deadline: Timestamp,
) -> Result<ReconstructedView, ClientError> {
    let id = job.get_id();
    let view = job.get_specification().find_view(client.member);
    let view = view.ok_or_else(|| Refusal::NotRecipient(id.clone()))?;
    let mut exchange = Exchange::start_request(
        client,
        "waiting for the result",
        RequestBody::GetResult(id.with_report(report)),
        deadline,
    );
    let mut shares: Vec<OpenedShare> = Vec::new();
    let mut failures = BTreeMap::new();
    let mut unfinished_parties = PartySet::default();
    let mut unfinished_at = deadline;
    loop {
        let has_ended = !(shares.is_empty() && failures.is_empty());
        let time = if should_wait || has_ended {
            deadline
        } else {
            unfinished_at
        };
        match exchange.receive_answer_before(time).await? {
            Some((party, ResponseBody::ResultShare(share))) => {
                let Some(opened) = open_share(client, job, report, view, party, &share) else {
                    tracing::warn!(%party, "a result share is corrupted");
                    continue;
                };
                let key = opened.key;
                shares.retain(|other| (other.party, other.key.snapshot) != (party, key.snapshot));
                shares.push(opened);
                if let Some(result) = combine_shares(client, view, share.plan, key, &shares) {
                    let plan = &result.certificate.plan;
                    follow_chain(client, |roster| !plan.names_other_roster(roster), deadline)
                        .await?;
                    return Ok(result);
                }
            }
            Some((party, ResponseBody::Failed(failure))) => {
                failures.insert(party, failure.clone());
                // Up to t parties may fail alone, through a corrupted disk or memory.
                if failures.len() > client.roster.get_parameters().threshold {
                    return Err(ClientError::JobFailed(id, failure));
                }
                exchange.repeat_request(party, FAILURE_RETRY_DELAY);
            }
            Some((party, _)) => {
                unfinished_parties.insert(party);
                let has_quorum = unfinished_parties.len() >= client.get_quorum_size();
                let grace_period = if has_quorum {
                    QUORUM_GRACE_PERIOD
                } else {
                    GRACE_PERIOD
                };
                unfinished_at = unfinished_at.min(client.compute_deadline(grace_period));
            }
            None if has_ended || unfinished_parties.is_empty() => {
                return Err(exchange.build_timeout_error());
            }
            None => return Err(ClientError::Unfinished(id)),
        }
    }
}

fn open_share<E: Environment>(
    client: &Client<E>,
    job: &JobInstance,
    report: Option<u8>,
    view: usize,
    party: PartyId,
    share: &ResultShare,
) -> Option<OpenedShare> {
    let plan = (share.plan.job == *job).then(|| share.plan.compute_digest())?;
    verify_statement(
        &client.roster,
        party,
        &PlanFinished { plan },
        &share.signature,
    )
    .ok()?;
    let context = ResultShare::compute_sealing_context(
        plan.derive_report(report),
        (share.snapshot, share.format),
        view,
        party,
    );
    let elements = share
        .share
        .open_ciphertext(&client.identity, context)
        .ok()?;
    let flag_shares = match &share.flag_shares {
        Some(sealed) => {
            let context = ResultShare::compute_flag_context(context);
            postcard::from_bytes(&sealed.open_ciphertext(&client.identity, context).ok()?).ok()?
        }
        None => Vec::new(),
    };
    let key = ShareKey {
        plan,
        snapshot: share.snapshot,
        format: share.format,
        size_bytes: elements.len(),
    };
    Some(OpenedShare {
        party,
        key,
        signature: share.signature,
        elements,
        flag_shares,
    })
}

fn combine_shares<E: Environment>(
    client: &Client<E>,
    view: usize,
    plan: Plan,
    key: ShareKey,
    shares: &[OpenedShare],
) -> Option<ReconstructedView> {
    let matching = shares.iter().filter(|share| share.key == key);
    let vectors = matching
        .clone()
        .map(|share| (share.party.to_share_index(), &share.elements[..]));
    let threshold = client.roster.get_parameters().threshold;
    let output = reconstruct_robustly(key.format.get_field(), threshold, vectors.collect())?;
    let flag_shares =
        Vec::from_iter((matching.clone()).map(|share| (share.party, &share.flag_shares)));
    Some(ReconstructedView {
        skip_flags: decrypt_flags(&plan, threshold, &flag_shares),
        view,
        output: Zeroizing::new(output),
        format: key.format,
        certificate: ResultCertificate {
            plan,
            signatures: Signatures(
                matching
                    .map(|share| (share.party, share.signature))
                    .collect(),
            ),
        },
    })
}
