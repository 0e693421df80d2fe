//! Builds the parts of an input's terms that depend on the bank's approvals and on a missed occurrence.

use quorate_api::input_terms::{LateTerms, RecipientApprovals};
use quorate_api::list_change::{ChangedRows, InputRows, ListChange};
use quorate_api::policy::{Policy, PolicyViolation};
use quorate_types::ids::{MemberId, PartyId};
use quorate_types::time::Timestamp;

use crate::client::{Client, get_member_name};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::state::job::{Job, download_stored_list};

/// Refuses a report for a client that has joined after the bank's `approved_version`. The policy can have that
/// name from the approval of a lapsed proposal, which named another key.
pub(crate) fn check_approvals<E: Environment>(
    client: &Client<E>,
    job: &Job,
    approved_version: u32,
) -> Result<(), ClientError> {
    let recipients = job.instance.get_specification().recipients.iter();
    // A removed member gets no result, and the digest of a program covers its recipients.
    let unapproved = (recipients.map(|entry| entry.member)).find(|&member| {
        job.get_custom_program().is_none()
            && client.roster.get_member(member).is_some()
            && !is_approved(client, member, approved_version)
    });
    unapproved.map_or(Ok(()), |member| {
        let name = get_member_name(&client.roster, member);
        Err(ClientError::Policy(
            job.get_id(),
            PolicyViolation::UnapprovedRecipient(name),
        ))
    })
}

/// Returns the bank's policy with the recipients that are final under `approved_version`, and the other listed names.
pub(super) fn split_recipients<E: Environment>(
    client: &Client<E>,
    approved_version: u32,
) -> Result<(Policy, RecipientApprovals), ClientError> {
    let mut policy = client.get_policy()?;
    let mut names = client.environment.read_listed_recipients();
    names.extend(policy.recipients.iter().cloned());
    policy.recipients.retain(|name| {
        (client.roster.find_by_name(name))
            .is_some_and(|member| is_approved(client, member, approved_version))
    });
    names.retain(|name| !policy.recipients.contains(name));
    names.sort_unstable();
    names.dedup();
    let approvals = RecipientApprovals {
        approved_version,
        unapproved_recipients: names,
    };
    Ok((policy, approvals))
}

/// Only the operator lists a bank as a recipient, so that needs no approval.
fn is_approved<E: Environment>(
    client: &Client<E>,
    member: MemberId,
    approved_version: u32,
) -> bool {
    client.roster.get_bank(member).is_some()
        || client.roster.get_joining_version(member) <= Some(approved_version)
}

/// Returns the terms of an input to `job` whose file is for the earlier occurrence `missed`. They depend
/// only on the two lists.
pub(super) async fn build_late_terms<E: Environment>(
    client: &Client<E>,
    [missed, job]: [&Job; 2],
    deadline: Timestamp,
) -> Result<LateTerms, ClientError> {
    let opened_at = missed.instance.get_opening_time();
    let [old, new] = [missed, job]
        .map(|job| InputRows::from_job(job.instance.get_specification(), &job.program));
    let Some((old, new)) = old.zip(new).filter(|(old, new)| old.list != new.list) else {
        return Ok(LateTerms::new(opened_at, &[]));
    };
    let party = (client.roster.get_party(client.member)).unwrap_or(PartyId(0));
    let lists = [
        download_stored_list(client, &missed.get_id(), old.list, party, deadline).await?,
        download_stored_list(client, &job.get_id(), new.list, party, deadline).await?,
    ];
    let changed = ChangedRows {
        rows: [old, new],
        matches_ids_only: false,
        follows_members: true,
    };
    let build_terms = move || {
        let change = ListChange::compare_lists(changed, lists)?;
        Some(LateTerms::new(opened_at, &change.is_mismatched))
    };
    (client.environment.run_blocking(build_terms).await)
        .ok_or_else(|| ClientError::InvalidCounterparties(job.get_id()))
}
