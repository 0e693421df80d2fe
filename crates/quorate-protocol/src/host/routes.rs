//! Distance-vector routes among the old and the new parties of one handover. They affect only progress.

use std::collections::BTreeMap;

use quorate_component::peers::Session;
use quorate_component::peers::timeouts::REGISTER_LAG_TIMEOUT;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// One of the two epochs of a handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    /// The earlier one.
    Old,
    /// The later one.
    New,
}

impl Side {
    pub(super) const ALL: [Self; 2] = [Self::Old, Self::New];

    pub(super) fn to_opposite(self) -> Self {
        Self::ALL[1 - self as usize]
    }
}

/// A party of either epoch.
pub(super) type Node = (Side, PartyId);

/// What a node announces about its route to another one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Route {
    pub hop_count: u8,
    /// That of the target.
    pub session: Session,
}

/// The links of a node, by side, which it sends to every other one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beacon {
    session: Session,
    heard_parties: [PartySet; 2],
    /// The `heard_parties` that hear the sender too.
    linked_parties: [PartySet; 2],
    /// Only to the nodes that the receiver has no link with, so it is empty while all links work.
    routes: BTreeMap<Node, Route>,
}

/// The last beacon of each neighbor, with the time of its last frame.
#[derive(Default)]
pub(super) struct RouteTable(BTreeMap<Node, (Timestamp, Beacon)>);

impl RouteTable {
    /// Returns whether `sender` was not heard before, or has not heard `local` before.
    pub(super) fn record_beacon(
        &mut self,
        now: Timestamp,
        (local, sender): (Node, Node),
        beacon: Beacon,
    ) -> bool {
        let hears_local = contains_node(beacon.heard_parties, local);
        (self.0.insert(sender, (now, beacon)))
            .is_none_or(|(_, last)| hears_local && !contains_node(last.heard_parties, local))
    }

    /// Beacons queue behind large frames, so any frame keeps a link alive.
    pub(super) fn record_frame(&mut self, now: Timestamp, sender: Node) {
        self.0.entry(sender).and_modify(|(time, _)| *time = now);
    }

    pub(super) fn expire_neighbors(&mut self, now: Timestamp) {
        (self.0).retain(|_, (time, _)| now - *time <= REGISTER_LAG_TIMEOUT);
    }

    /// Returns, by side, the nodes that have a two-way link with `local`.
    pub(super) fn list_linked_parties(&self, local: Node) -> [PartySet; 2] {
        collect_nodes(self.iter_links(local).map(|(node, _)| node))
    }

    /// Returns the next hop and the shortest route from `local` to `target`.
    pub(super) fn find_route(&self, local: Node, target: Node) -> Option<(Node, Route)> {
        let routes = self.iter_links(local).filter_map(|(neighbor, beacon)| {
            let (hop_count, session) = match neighbor == target {
                true => (0, beacon.session),
                false => (beacon.routes.get(&target)).map(|next| (next.hop_count, next.session))?,
            };
            let hop_count = hop_count.checked_add(1)?;
            Some((neighbor, Route { hop_count, session }))
        });
        // Nodes prefer different neighbors, which spreads the forwarding load.
        routes.min_by_key(|&(neighbor, route)| (route.hop_count, neighbor.1 < local.1, neighbor.1))
    }

    /// Returns the beacons of `local` for `receivers`. A route with as many hops as `nodes` is a loop.
    pub(super) fn build_beacons(
        &self,
        (local, session): (Node, Session),
        nodes: &[Node],
        receivers: impl Iterator<Item = Node>,
    ) -> Vec<(Node, Beacon)> {
        let routes = Vec::from_iter(nodes.iter().filter_map(|&target| {
            let (next_hop, route) = self.find_route(local, target)?;
            (usize::from(route.hop_count) < nodes.len()).then_some((target, next_hop, route))
        }));
        let heard_parties = collect_nodes(self.0.keys().copied());
        let linked_parties = self.list_linked_parties(local);
        Vec::from_iter(receivers.map(|receiver| {
            let is_needed = |target| {
                (self.0.get(&receiver))
                    .is_some_and(|(_, beacon)| !contains_node(beacon.linked_parties, target))
            };
            let routes = (routes.iter())
                .filter(|&&(target, next_hop, _)| {
                    ![target, next_hop].contains(&receiver) && is_needed(target)
                })
                .map(|&(target, _, route)| (target, route))
                .collect();
            (
                receiver,
                Beacon {
                    session,
                    heard_parties,
                    linked_parties,
                    routes,
                },
            )
        }))
    }

    fn iter_links(&self, local: Node) -> impl Iterator<Item = (Node, &Beacon)> {
        (self.0.iter().map(|(&node, (_, beacon))| (node, beacon)))
            .filter(move |(_, beacon)| contains_node(beacon.heard_parties, local))
    }
}

fn contains_node(sets: [PartySet; 2], (side, party): Node) -> bool {
    sets[side as usize].contains(party)
}

fn collect_nodes(nodes: impl Iterator<Item = Node>) -> [PartySet; 2] {
    let mut sets = [PartySet::default(); 2];
    nodes.for_each(|(side, party)| _ = sets[side as usize].insert(party));
    sets
}
