//! The decoded headers of the dealt inputs that jobs need. Each names its corrections to the content store.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::dealt_bundle::DealtPart;
use quorate_transfer::content::Content;
use quorate_types::ids::Digest;

use crate::context::Context;

#[derive(Default)]
pub(super) struct DealtHeaders {
    parts: BTreeMap<Digest, Vec<DealtPart>>,
    /// Each correction with a header that names it.
    corrections: BTreeSet<(Digest, Digest)>,
}

impl DealtHeaders {
    pub(super) fn get_parts(&self, header: Digest) -> Option<&[DealtPart]> {
        self.parts.get(&header).map(Vec::as_slice)
    }

    /// Returns the headers that name `correction`. Corrections of a few bytes can be equal.
    pub(super) fn iter_owners(&self, correction: Digest) -> impl Iterator<Item = Digest> {
        let range = (correction, Digest::default())..=(correction, Digest([u8::MAX; 32]));
        self.corrections.range(range).map(|&(_, header)| header)
    }

    /// Replaces the parts of `header`, or forgets them.
    pub(super) fn set_parts(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        header: Digest,
        parts: Option<Vec<DealtPart>>,
    ) {
        let list_corrections =
            |parts: &[DealtPart]| Vec::from_iter(parts.iter().filter_map(|part| part.correction));
        for correction in list_corrections(&self.parts.remove(&header).unwrap_or_default()) {
            self.corrections.remove(&(correction, header));
        }
        let corrections = parts.as_deref().map(list_corrections);
        (self.corrections).extend(
            corrections
                .iter()
                .flatten()
                .map(|&correction| (correction, header)),
        );
        self.parts.extend(parts.map(|parts| (header, parts)));
        content.resolve_shares(context, header, corrections);
    }
}
