//! Supplies an old party's dealer with its shares of results.

use crate::context::Context;
use crate::resharing::{Dealer, Item};
use crate::runs::{Resources, Runs};

/// No file is read while the unverified ones before it have this size.
const MAX_LOADING_BYTES: usize = 16 << 20;
/// A file counts as at least this size, which bounds the number of reads.
const MIN_FILE_BYTES: usize = 128 << 10;

/// Reads or repairs the results that the new parties ask for. `degree` is their threshold.
pub(super) fn supply_shares(
    context: &mut Context,
    (resources, runs): (&mut Resources, &mut Runs),
    (dealer, degree): (&mut Dealer, usize),
) {
    let mut loading_bytes = 0;
    for (urgency, item) in dealer.list_needed_items() {
        let Item::Result(plan) = item else { continue };
        if loading_bytes >= MAX_LOADING_BYTES {
            return;
        }
        if let Some(record) = resources.results.get_record(plan) {
            loading_bytes += record.sharing.get_size_bytes().max(MIN_FILE_BYTES);
            if let Some(verify_share) = resources.results.load_old_share(context, plan, urgency) {
                dealer.add_share(context, (item, degree), verify_share);
            }
        } else if resources.results.has_current_loss_proof(plan) {
            dealer.deny_item(item);
        } else if urgency.is_awaited() {
            runs.prioritize_plan(context, resources, plan);
        }
    }
}
