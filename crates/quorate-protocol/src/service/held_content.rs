//! Whether this party holds the program and the list of a new definition.
//!
//! The upload may be long ago, and its disks may be gone. A party therefore neither proposes nor
//! confirms a definition without them, so a quorum of confirmations is a quorum of copies.

use quorate_api::request::RequestBody;
use quorate_transfer::content::Content;

use crate::context::Context;

/// Returns whether `body` proposes a definition with a blob that is not on this party's disk.
pub(super) fn lacks_content(
    context: &mut Context,
    content: &mut Content,
    body: &RequestBody,
) -> bool {
    let (definition, tables) = match body {
        RequestBody::CreateJob(definition) => (&**definition, &[][..]),
        RequestBody::AmendSeries { request, .. } => match &request.amendment {
            Some(proposal) => (&proposal.definition, &proposal.tables[..]),
            None => return false,
        },
        _ => return false,
    };
    let specification = &definition.value.specification;
    let mut blobs = specification.iter_content().chain(tables.iter().copied());
    // A restatement uploads nothing, because its source keeps the same blobs.
    specification.get_restatement().is_none()
        && !(blobs.all(|blob| content.is_durable(blob.digest))
            && (specification.counterparties).is_none_or(|list| content.check_list(context, list)))
}
