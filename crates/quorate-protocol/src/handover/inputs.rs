//! Supplies an old party's dealer with its shares of those inputs whose banks have approved the successor.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_api::input_shares::InputShares;
use quorate_api::roster_change::RosterApproval;
use quorate_circuit::InputKind;
use quorate_circuit::machine::{Buffer, WireVector};
use quorate_circuit::stage::InputId;
use quorate_component::peers::timeouts::{FULL_ANNOUNCEMENT_INTERVAL, REPAIR_DELAY};
use quorate_types::ids::{BankId, BankSet, Digest, MemberId, encode_value};
use quorate_types::roster::RosterLink;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::message::Query;
use super::predecessor::Predecessor;
use crate::context::Context;
use crate::directory::{Directory, verify_late_approval};
use crate::inputs::{
    Consumer, InputRequest, PartDescriptor, PartId, ResharedInputs, SavedInput, describe_rows,
};
use crate::resharing::{Dealer, Item, OldShare};
use crate::runs::Resources;

/// The most stored parts that are being read or verified.
const MAX_LOAD_COUNT: usize = 8;

/// Banks' approvals of a successor, which may have been decided after the seal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Approvals {
    /// From the successor to the versions that they name.
    links: Vec<RosterLink>,
    approvals: Vec<Signed<RosterApproval>>,
}

/// Sends a new party's [`Approvals`] ahead of its queries.
#[derive(Default)]
pub(super) struct ApprovalSender {
    /// The members whose approvals are not repeated before `repeat_at`.
    sent_members: BTreeSet<MemberId>,
    repeat_at: Timestamp,
}

impl ApprovalSender {
    pub(super) fn send_approvals(
        &mut self,
        now: Timestamp,
        (inputs, directory): (&ResharedInputs, &Directory),
        predecessor: &mut Predecessor,
    ) {
        let receivers = predecessor.list_responsive_parties(now);
        if now >= self.repeat_at && !receivers.is_empty() {
            (self.sent_members, self.repeat_at) =
                (BTreeSet::new(), now + FULL_ANNOUNCEMENT_INTERVAL);
        }
        let unsent = inputs
            .iter_approvals()
            .filter(|approval| self.sent_members.insert(approval.signer));
        let approvals = Vec::from_iter(unsent.cloned());
        if !approvals.is_empty() {
            let chain = directory.get_members().get_chain();
            let links = Vec::from_iter(
                chain
                    .iter_links(directory.get_roster().get_epoch_version())
                    .cloned(),
            );
            predecessor.send_query(
                receivers.iter(),
                Query::Approvals(Approvals { links, approvals }),
            );
        }
    }
}

/// The inputs of a sealed epoch.
#[derive(Default)]
pub(crate) struct InputSupply {
    approving_banks: BankSet,
    /// By header.
    inputs: BTreeMap<Digest, (BankId, SavedInput)>,
    next_listing_at: Timestamp,
    /// When the load of each requested part is repeated.
    loads: BTreeMap<PartId, Timestamp>,
}

impl InputSupply {
    pub(super) fn record_approvals(
        &mut self,
        directory: &Directory,
        mut message: Approvals,
    ) -> Option<()> {
        let successor = directory.get_members().get_certified_successor()?;
        message.approvals.retain(|approval| {
            (successor.get_bank(approval.signer))
                .is_some_and(|bank| !self.approving_banks.contains(bank))
        });
        message.approvals.first()?;
        let chain = successor.extend_chain(message.links).ok()?;
        for approval in message.approvals {
            let mut decided_approvals = (directory.get_members()).iter_approvals(
                directory.get_registers(),
                approval.signer,
                successor.get_version(),
            );
            if decided_approvals.next().is_some()
                || verify_late_approval((successor, &chain), &approval).is_some()
            {
                self.approving_banks
                    .insert(successor.get_bank(approval.signer)?);
            }
        }
        Some(())
    }

    /// Reads or repairs the parts that the new parties ask for.
    pub(super) fn supply_shares(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        dealer: &mut Dealer,
    ) {
        let (mut previous_loads, mut load_count) = (std::mem::take(&mut self.loads), 0);
        for (urgency, item) in dealer.list_needed_items() {
            let Item::Input(part) = item else { continue };
            if !self.inputs.contains_key(&part.header) && context.now >= self.next_listing_at {
                self.next_listing_at = context.now + FULL_ANNOUNCEMENT_INTERVAL;
                self.inputs = list_inputs(&resources.directory);
            }
            let input = self.inputs.get(&part.header);
            let Some((bank, input)) =
                input.filter(|(bank, _)| self.approving_banks.contains(*bank))
            else {
                continue;
            };
            if resources.is_input_lost(&input.bundle) {
                dealer.deny_item(item);
                continue;
            }
            if resources.inputs.count_parts(&input.bundle) == Some(0) {
                let shares = WireVector::from_input(InputKind::Integers, Bytes::new());
                self.deal_shares(
                    context,
                    (resources, dealer),
                    part,
                    InputShares::from_explicit(shares),
                );
                continue;
            }
            let is_stored = resources
                .inputs
                .is_stored(&resources.content, &input.bundle);
            if (resources.inputs.get_own_shares())
                .is_some_and(|shares| shares.is_coded(part.header))
            {
                if load_count < MAX_LOAD_COUNT
                    && let Some(successor) =
                        resources.directory.get_members().get_certified_successor()
                    && let Some(verify_share) = (resources.reductions).request_input_share(
                        context.now,
                        (part.header, urgency),
                        describe_rows,
                    )
                {
                    dealer.add_share(
                        context,
                        (item, successor.get_parameters().threshold),
                        verify_share,
                    );
                }
            } else if let Some(time) = previous_loads
                .remove(&part)
                .filter(|&time| context.now < time)
            {
                self.loads.insert(part, time);
            } else if !is_stored || load_count < MAX_LOAD_COUNT {
                let request = InputRequest {
                    consumer: Consumer::Dealer(part),
                    input: InputId::from_bank(bank.to_index(), part.index),
                    priority: urgency.to_priority(),
                    backoff: Default::default(),
                };
                (resources.inputs).load_input(context, &mut resources.content, input, request);
                self.loads.insert(part, context.now + REPAIR_DELAY);
            }
            load_count += usize::from(is_stored);
        }
        for part in previous_loads.into_keys() {
            resources.inputs.cancel_requests(Consumer::Dealer(part));
        }
    }

    /// Passes this party's `shares` of `part` to `dealer`. The input store has verified them.
    pub(crate) fn deal_shares(
        &self,
        context: &mut Context,
        (resources, dealer): (&Resources, &mut Dealer),
        part: PartId,
        shares: InputShares,
    ) -> Option<()> {
        let successor = resources
            .directory
            .get_members()
            .get_certified_successor()?;
        let &WireVector { field, length, .. } = shares.get_masked();
        let part_count = resources
            .inputs
            .count_parts(&self.inputs.get(&part.header)?.1.bundle)?;
        let item = (Item::Input(part), successor.get_parameters().threshold);
        dealer.add_share(context, item, move || {
            let mut data = Buffer::new(length * field.get_element_size_bytes());
            shares.write_shares(0, &mut data);
            Some(OldShare {
                coded: None,
                field,
                descriptor: encode_value(&PartDescriptor {
                    field,
                    length,
                    part_count,
                })
                .into(),
                annotation: Bytes::new(),
                data: Bytes::from_owner(data),
            })
        });
        Some(())
    }
}

fn list_inputs(directory: &Directory) -> BTreeMap<Digest, (BankId, SavedInput)> {
    BTreeMap::from_iter(directory.get_jobs().values().flat_map(|job| {
        job.iter_saved_inputs().map(|(bank, record)| {
            (
                record.bundle.header.digest,
                (bank, SavedInput::new(&job.instance, record)),
            )
        })
    }))
}

#[cfg(test)]
mod tests {
    use quorate_transfer::content::Urgency;
    use quorate_types::entropy::Entropy;
    use quorate_types::ids::{PartyId, PartySet};

    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{create_context, create_resources};
    use crate::directory::tests::build_plan;
    use crate::resharing::Resharing;

    #[test]
    fn a_requested_input_is_read_only_with_the_approval_of_its_own_bank() {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        let (resources, plan) = (&mut create_resources(context), build_plan());
        let mut input = SavedInput::new(&plan.job, plan.inputs[0].as_ref().unwrap());
        let part = PartId {
            header: input.bundle.header.digest,
            index: 0,
        };
        let mut supply = InputSupply::default();
        input.bundle.parts = vec![input.bundle.header];
        supply.inputs.insert(part.header, (BankId(0), input));

        let mut receiver = Resharing::new(resources.directory.get_roster().get_parameters(), 1);
        let dealer = &mut Dealer::new(&mut Entropy::System);
        receiver.set_items([(Item::Input(part), Urgency::LOWEST)]);
        for query in receiver
            .handle_tick(context, PartySet::with_all(1))
            .into_values()
        {
            dealer.handle_query(context.now, PartyId(0), query);
        }
        for (approving_bank, is_read) in [(1, false), (0, true)] {
            supply.approving_banks.insert(BankId(approving_bank));
            supply.supply_shares(context, resources, dealer);
            assert_eq!(supply.loads.contains_key(&part), is_read);
        }
    }
}
