//! The inherited inputs that have yet to move, and which of them move now.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::roster_change::RosterApproval;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::RESULT_HOLDER_TIMEOUT;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{BankId, BankSet, Digest};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use crate::context::Context;
use crate::directory::{Directory, ReadableInput, build_drop_key, list_readable_inputs};

/// No further input starts to move while those in progress have this size.
const WINDOW_BYTES: usize = 16 << 20;
/// A smaller input counts as this size.
const MIN_INPUT_BYTES: usize = 128 << 10;
/// The most inputs in the window, including those that make no progress and so take no memory.
const MAX_WINDOW_LENGTH: usize = 1024;

/// Why an input has not moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MoveState {
    Pending,
    /// Its bank has not approved this epoch. With `is_overdue`, a job cannot wait for that any longer.
    Unapproved {
        is_overdue: bool,
    },
    /// The previous epoch has lost it, or has retired.
    Lost,
}

struct QueuedInput {
    need: ReadableInput,
    /// Whether it was in the window while no input made progress.
    is_stalled: bool,
    is_denied: bool,
    /// Whether its bank's client has waited for its receipt.
    is_requested: bool,
    /// See [`ReadableInput::awaits_approval`].
    awaits_approval: bool,
    /// Whether the register of [`build_drop_key`] is decided.
    is_drop_decided: bool,
}

impl QueuedInput {
    fn get_urgency(&self) -> Urgency {
        match self.is_requested {
            true => self.need.urgency.min(Urgency::Needed(CLIENT_PRIORITY)),
            false => self.need.urgency,
        }
    }
}

/// Returns whether the change to `successor` erases the input of `need` if its bank does not approve.
fn is_dropped_by(need: &ReadableInput, successor: &Roster) -> bool {
    !need.awaits_approval(successor) || !successor.get_banks().contains(need.bank)
}

#[derive(Default)]
pub(super) struct MoveQueue {
    /// By header.
    inputs: BTreeMap<Digest, QueuedInput>,
    /// The approved inputs. All parties that have the same decisions and requests have the same order.
    order: BTreeSet<(Urgency, Digest)>,
    approvals: BTreeMap<BankId, Signed<RosterApproval>>,
    /// When any input last made progress.
    progressed_at: Option<Timestamp>,
    /// Since when this party has had no predecessor.
    retired_at: Option<Timestamp>,
    /// Whether it has since read the decisions of a quorum, and so knows every replacement.
    is_final: bool,
}

impl MoveQueue {
    /// Replaces the inputs by those that the jobs need, among the headers that `is_unmoved` accepts.
    pub(super) fn update_inputs(
        &mut self,
        context: &Context,
        (directory, has_predecessor): (&Directory, bool),
        is_unmoved: impl Fn(Digest) -> bool,
    ) {
        let (members, registers) = (directory.get_members(), directory.get_registers());
        self.retired_at = self
            .retired_at
            .or((!has_predecessor).then_some(context.now));
        self.is_final =
            self.retired_at.is_some() && registers.get_caught_up_time() >= self.retired_at;
        let roster = directory.get_roster();
        let first_roster = roster.get_ancestor(roster.get_epoch_version());
        // A decided change is signed only after the retirement, which must not wait for what that change erases.
        let successor = members.find_decided_successor();
        let is_dropped_next = |need: &ReadableInput| {
            (successor.as_ref()).is_some_and(|roster| is_dropped_by(need, roster))
        };
        let previous_inputs = std::mem::take(&mut self.inputs);
        for (header, need) in
            list_readable_inputs(directory, context.get_confirmed_time(), is_unmoved)
        {
            let previous = previous_inputs.get(&header);
            let input = QueuedInput {
                need,
                is_stalled: previous.is_some_and(|input| input.is_stalled),
                is_denied: previous.is_some_and(|input| input.is_denied),
                is_requested: previous.is_some_and(|input| input.is_requested),
                awaits_approval: first_roster
                    .as_ref()
                    .is_none_or(|roster| need.awaits_approval(roster))
                    && !is_dropped_next(&need),
                is_drop_decided: registers.get_decision(&build_drop_key(header)).is_some(),
            };
            self.inputs.insert(header, input);
        }
        for bank in BTreeSet::from_iter(self.inputs.values().map(|input| input.need.bank)) {
            if !self.approvals.contains_key(&bank) {
                let approval = members.find_epoch_approval(registers, bank);
                self.approvals
                    .extend(approval.map(|approval| (bank, approval)));
            }
        }
        self.order = (self.inputs.iter())
            .filter(|(_, input)| self.approvals.contains_key(&input.need.bank))
            .map(|(&header, input)| (input.get_urgency(), header))
            .collect();
    }

    pub(super) fn remove_input(&mut self, header: Digest) {
        if let Some(input) = self.inputs.remove(&header) {
            self.order.remove(&(input.get_urgency(), header));
        }
    }

    /// Moves the input with `header` ahead of those that nobody waits for.
    pub(super) fn request_input(&mut self, header: Digest) {
        if let Some(input) = self.inputs.get_mut(&header) {
            let is_ordered = self.order.remove(&(input.get_urgency(), header));
            input.is_requested = true;
            (self.order).extend(is_ordered.then_some((input.get_urgency(), header)));
        }
    }

    /// Returns `None` if the input with `header` has moved, or if no job needs it.
    pub(super) fn get_state(&self, header: Digest) -> Option<MoveState> {
        let input = self.inputs.get(&header)?;
        Some(if input.is_denied || self.is_final {
            MoveState::Lost
        } else if self.approvals.contains_key(&input.need.bank) {
            MoveState::Pending
        } else {
            MoveState::Unapproved {
                is_overdue: input.need.is_overdue,
            }
        })
    }

    /// Returns the numbers of inputs that are pending, and that are lost although no change has dropped them.
    pub(super) fn count_inputs(&self) -> (usize, usize) {
        let iter_headers = |state| {
            (self.inputs.keys()).filter(move |&&header| self.get_state(header) == Some(state))
        };
        let lost_headers =
            iter_headers(MoveState::Lost).filter(|&&header| !self.is_dropped(header));
        (
            iter_headers(MoveState::Pending).count(),
            lost_headers.count(),
        )
    }

    /// Returns whether the previous epoch must keep an input until its bank approves.
    pub(super) fn awaits_approval(&self) -> bool {
        self.iter_awaited_inputs().next().is_some()
    }

    /// Returns whether the change to `successor` erases all such inputs.
    pub(super) fn drops_awaited_inputs(&self, successor: &Roster) -> bool {
        (self.iter_awaited_inputs()).all(|need| is_dropped_by(need, successor))
    }

    /// Returns the banks of those inputs.
    pub(super) fn list_awaited_banks(&self) -> BankSet {
        self.iter_awaited_inputs().map(|need| need.bank).collect()
    }

    /// Returns whether an approved input of one of `banks` has yet to move.
    pub(super) fn has_pending_input(&self, banks: &BankSet) -> bool {
        (self.inputs.iter()).any(|(&header, input)| {
            banks.contains(input.need.bank) && self.get_state(header) == Some(MoveState::Pending)
        })
    }

    fn iter_awaited_inputs(&self) -> impl Iterator<Item = &ReadableInput> {
        self.inputs.iter().filter_map(|(&header, input)| {
            (input.awaits_approval
                && matches!(self.get_state(header), Some(MoveState::Unapproved { .. })))
            .then_some(&input.need)
        })
    }

    /// Returns whether a job needs the input with `header`, whose bank has not approved this epoch.
    pub(super) fn lacks_approval(&self, header: Digest) -> bool {
        self.inputs.contains_key(&header) && self.get_approval(header).is_none()
    }

    /// Returns whether this or an earlier retirement need not have waited for the input with `header`, which has not moved.
    fn is_dropped(&self, header: Digest) -> bool {
        self.lacks_approval(header)
            || (self.inputs.get(&header))
                .is_some_and(|input| !input.awaits_approval || input.is_drop_decided)
    }

    /// Yields the headers of the inputs that the retirement has erased on purpose, unless a register has that already.
    pub(super) fn iter_unrecorded_drops(&self) -> impl Iterator<Item = Digest> {
        (self.inputs.iter())
            .filter(|(_, input)| self.is_final && !input.awaits_approval && !input.is_drop_decided)
            .map(|(&header, _)| header)
    }

    /// Returns the approval that lets the input with `header` move.
    pub(super) fn get_approval(&self, header: Digest) -> Option<&Signed<RosterApproval>> {
        self.approvals.get(&self.inputs.get(&header)?.need.bank)
    }

    pub(super) fn record_denial(&mut self, header: Digest) {
        if let Some(input) = self.inputs.get_mut(&header) {
            input.is_denied = true;
        }
    }

    pub(super) fn record_progress(&mut self, now: Timestamp, header: Digest) {
        if let Some(input) = self.inputs.get_mut(&header) {
            (input.is_stalled, input.is_denied) = (false, false);
            self.progressed_at = Some(now);
        }
    }

    /// Returns the inputs that move now. Those that the old parties cannot deal stay, and make room for others once
    /// nothing has moved for a while. Inputs that merely wait for their turn do not, because that would add to an overload.
    pub(super) fn fill_window(&mut self, now: Timestamp) -> Vec<(Urgency, Digest)> {
        let has_stalled = (self
            .progressed_at
            .take_if(|time| now - *time >= RESULT_HOLDER_TIMEOUT))
        .is_some();
        self.progressed_at.get_or_insert(now);
        let mut size_bytes = 0;
        let window = self
            .order
            .iter()
            .take(MAX_WINDOW_LENGTH)
            .map_while(|&(urgency, header)| {
                let input = self
                    .inputs
                    .get_mut(&header)
                    .filter(|_| size_bytes < WINDOW_BYTES)?;
                if !input.is_denied && !input.is_stalled {
                    size_bytes += input.need.size_bytes.max(MIN_INPUT_BYTES);
                }
                input.is_stalled |= has_stalled;
                Some((urgency, header))
            });
        window.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue() -> MoveQueue {
        let mut queue = MoveQueue::default();
        for header in (0..10).map(|byte| Digest([byte; 32])) {
            let (bank, urgency) = (BankId(0), Urgency::LOWEST);
            let need = ReadableInput {
                bank,
                urgency,
                is_overdue: false,
                is_optional: false,
                size_bytes: WINDOW_BYTES / 2,
            };
            queue.inputs.insert(
                header,
                QueuedInput {
                    need,
                    is_stalled: false,
                    is_denied: false,
                    is_requested: false,
                    awaits_approval: true,
                    is_drop_decided: false,
                },
            );
            queue.order.insert((urgency, header));
        }
        queue
    }

    #[test]
    fn a_requested_input_enters_the_window_first() {
        let (mut queue, last) = (create_queue(), Digest([9; 32]));
        queue.request_input(last);
        let (urgency, header) = queue.fill_window(Timestamp::default())[0];
        assert!(urgency.is_awaited() && header == last);
        queue.remove_input(last);
        assert_eq!(queue.order.len(), 9);
    }

    #[test]
    fn the_window_grows_only_while_no_input_makes_progress() {
        let (mut queue, mut now) = (create_queue(), Timestamp::default());
        let lengths = [true, true, true, false, false].map(|has_progress| {
            now = now + RESULT_HOLDER_TIMEOUT;
            if has_progress {
                queue.record_progress(now, Digest([0; 32]));
            }
            queue.fill_window(now);
            queue.fill_window(now).len()
        });
        assert_eq!(lengths, [2, 2, 2, 4, 6]);
    }
}
