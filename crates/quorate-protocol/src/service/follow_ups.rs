//! The requests that read what a job allows as the source of follow-ups.

use quorate_api::job_id::JobId;
use quorate_api::plan::Plan;
use quorate_api::refusal::Refusal;
use quorate_api::request::ResponseBody;
use quorate_types::ids::MemberId;

use super::reads::{Outcome, read_definition};
use crate::context::Context;
use crate::directory::{Directory, FollowUps};

fn find_source<'a>(directory: &'a Directory, id: &JobId) -> Result<Option<&'a Plan>, Refusal> {
    if read_definition(directory, id)?.is_none() || !directory.has_recovered_decisions() {
        return Ok(None);
    }
    FollowUps::new(directory).find_source(id)
}

/// The plan has the banks' policies, so only a member that they accept as a creator gets it.
pub(super) fn read_source_plan(directory: &Directory, member: MemberId, id: &JobId) -> Outcome {
    let roster = directory.get_roster();
    if roster.get_bank(member).is_some() {
        return Err(Refusal::BankAsCreator);
    }
    let Some(source) = find_source(directory, id)? else {
        return Ok(None);
    };
    // A repeated creation needs the plan also after the window.
    (source.check_source(roster, Default::default()))
        .and_then(|()| source.check_creator(roster, member))
        .map_err(|refusal| Refusal::FollowUp(id.clone(), Box::new(refusal)))?;
    let plan = FollowUps::new(directory).add_approved_recipients(source.clone());
    Ok(Some(ResponseBody::SourcePlan(Box::new(plan))))
}

pub(super) fn read_allowance(
    context: &Context,
    directory: &Directory,
    member: MemberId,
    id: &JobId,
) -> Outcome {
    let request = (member, context.get_wall_time());
    Ok((find_source(directory, id)?)
        .and_then(|source| FollowUps::new(directory).compute_allowance(source, request))
        .map(|allowance| ResponseBody::Allowance(Box::new(allowance))))
}
