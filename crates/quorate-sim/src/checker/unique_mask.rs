//! One mask covers one value.
//!
//! The workload repeats cleartexts across inputs and jobs. With independent masks, two masked
//! values have the same 16-byte prefix with probability 2^-128. Conversely, a label determines its
//! mask, so everything that is sent under one label must be equal.
//!
//! A dealt segment is not labelled with a plan or an attempt, so it must have only one consumer.
//! Likewise, only one plan may use a preparation.

use std::collections::BTreeMap;

use crate::history::{EventKind, History};

pub(super) fn check_events(history: &History) -> Vec<String> {
    let mut labels = BTreeMap::new();
    let mut prefixes = BTreeMap::new();
    let mut consumers = BTreeMap::new();
    let mut preparations = BTreeMap::new();
    let mut violations = Vec::new();
    for event in &history.events {
        if let EventKind::SegmentConsumed {
            segment,
            plan,
            attempt,
        } = &event.kind
        {
            let first = *consumers.entry(segment).or_insert((plan, attempt));
            if first != (plan, attempt) {
                violations.push(format!(
                    "{segment} is consumed by {first:?} and by {:?}",
                    (plan, attempt)
                ));
            }
        }
        if let EventKind::PreparationUsed { preparation, plan } = &event.kind
            && let first = *preparations.entry(preparation).or_insert(plan)
            && first != plan
        {
            violations.push(format!(
                "preparation {preparation:?} is consumed by {first:?} and by {plan:?}"
            ));
        }
        if let EventKind::MaskedValueSeen { label, prefix } = &event.kind {
            let first_label = *labels.entry(prefix).or_insert(label);
            if first_label != label {
                violations.push(format!("{first_label} and {label} have the same mask"));
            }
            if *prefixes.entry(label).or_insert(prefix) != prefix {
                violations.push(format!("the mask of {label} covers two values"));
            }
        }
    }
    violations
}
