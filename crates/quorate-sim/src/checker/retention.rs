//! No party deletes what a retained job needs.

use crate::history::{EventKind, History};

pub(super) fn check_events(history: &History) -> Vec<String> {
    let describe_deletion = |kind: &EventKind| match kind {
        EventKind::NeededDataDeleted { party, data } => Some(format!("{party} deleted {data}")),
        _ => None,
    };
    let kinds = history.events.iter().map(|event| &event.kind);
    kinds.filter_map(describe_deletion).collect()
}
