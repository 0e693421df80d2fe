//! P5, as far as a run can show it: no cleartext at a party, and no result for a non-recipient.

use crate::history::{EventKind, History};

pub(super) fn check_events(history: &History) -> Vec<String> {
    let describe_leak = |kind: &EventKind| match kind {
        EventKind::CleartextFound { location } => Some(format!("cleartext found in {location}")),
        EventKind::ResultReceived {
            job,
            is_recipient: false,
            ..
        } => Some(format!("job {job} released its result to a non-recipient")),
        _ => None,
    };
    history
        .events
        .iter()
        .filter_map(|event| describe_leak(&event.kind))
        .collect()
}
