//! The links file: the original conditions of an emulated network, and the changes to them.

use std::fs::File;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_types::ids::MemberId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;
const LATENCY_RANGE_MS: RangeInclusive<f64> = 0.0..=60_000.0;
const BANDWIDTH_RANGE_MBIT: RangeInclusive<f64> = 0.01..=1e6;

/// The cause of a failure to read, change or write a links file.
#[derive(Debug, thiserror::Error)]
pub enum LinksError {
    /// The file cannot be read, parsed or written.
    #[error("{path}: {source}")]
    File {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The file has another version, or the wrong dimensions.
    #[error("the links file does not have format version {FORMAT_VERSION} and one row per member")]
    Format,
    /// A selection names an unknown member, or the same member twice.
    #[error("a link needs two different organizations, numbered from 1 to {member_count}")]
    Selection {
        /// The number of organizations.
        member_count: usize,
    },
    /// A latency or a bandwidth is out of range.
    #[error("{name} is {value}, expected {} to {}", range.start(), range.end())]
    Value {
        /// The parameter.
        name: &'static str,
        /// Its value.
        value: f64,
        /// The allowed values.
        range: RangeInclusive<f64>,
    },
}

/// The links that a change applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkSelection {
    /// One end of the links.
    pub member: MemberId,
    /// The other end, or `None` for all links of `member`.
    pub peer: Option<MemberId>,
    /// Selects only what `member` sends.
    pub is_one_way: bool,
}

/// A change to selected links.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkChange {
    /// Stops traffic silently.
    Cut,
    /// Restores the original values.
    Heal,
    /// Sets the one-way latency.
    LatencyMs(f64),
    /// Caps the selected link, or the member's total traffic if the selection has no peer.
    BandwidthMbit(f64),
}

/// The changes to one direction of one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct LinkOverride {
    from: usize,
    to: usize,
    is_cut: bool,
    latency_ms: Option<f64>,
    bandwidth_mbit: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct MemberLinks {
    /// The original one-way latency to each member.
    latencies_ms: Vec<f64>,
    /// The original cap in each direction.
    bandwidth_mbit: Option<f64>,
    send_override_mbit: Option<f64>,
    receive_override_mbit: Option<f64>,
}

/// The conditions of an emulated network. Endpoints read its file again when it changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Links {
    version: u32,
    members: Vec<MemberLinks>,
    overrides: Vec<LinkOverride>,
}

/// The current conditions from one member to another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct PathConditions {
    pub(super) is_cut: bool,
    pub(super) latency: Duration,
    /// The caps of the sender, the link and the receiver.
    pub(super) bandwidths_mbit: [Option<f64>; 3],
}

impl Links {
    /// Draws one latency per pair of members from `seed`, and caps each party at `bandwidth_mbit`.
    /// The parties are the first `party_count` members. [`Self::write_file`] validates the values.
    pub fn new(
        party_count: usize,
        member_count: usize,
        latency_ms: RangeInclusive<f64>,
        bandwidth_mbit: Option<f64>,
        seed: u64,
    ) -> Self {
        let draw_latency_ms = |from: usize, to: usize| {
            let mut generator = ChaCha8Rng::seed_from_u64(seed);
            generator.set_stream((from.max(to) as u64) << 32 | from.min(to) as u64);
            let spread_ms = latency_ms.end() - latency_ms.start();
            let drawn_ms = latency_ms.start() + generator.random::<f64>() * spread_ms;
            if from == to {
                0.0
            } else {
                (drawn_ms * 100.0).round() / 100.0
            }
        };
        let members = (0..member_count).map(|from| MemberLinks {
            latencies_ms: (0..member_count)
                .map(|to| draw_latency_ms(from, to))
                .collect(),
            bandwidth_mbit: bandwidth_mbit.filter(|_| from < party_count),
            send_override_mbit: None,
            receive_override_mbit: None,
        });
        Self {
            version: FORMAT_VERSION,
            members: members.collect(),
            overrides: Vec::new(),
        }
    }

    /// Reads and validates a links file.
    pub fn read_file(path: &Path) -> Result<Self, LinksError> {
        let links: Self = std::fs::read(path)
            .and_then(|json| Ok(serde_json::from_slice(&json)?))
            .map_err(attach_path(path))?;
        links.validate_values()?;
        Ok(links)
    }

    /// Validates the values and replaces the file atomically.
    pub fn write_file(&self, path: &Path) -> Result<(), LinksError> {
        self.validate_values()?;
        let replace_file = || {
            let mut file =
                tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.persist(path)?;
            Ok(())
        };
        replace_file().map_err(attach_path(path))
    }

    /// Applies `change` to a links file. A lock file serializes concurrent calls.
    pub fn change_file(
        path: &Path,
        selection: LinkSelection,
        change: LinkChange,
    ) -> Result<(), LinksError> {
        let lock_path = path.with_extension("lock");
        let lock = File::create(&lock_path).map_err(attach_path(&lock_path))?;
        lock.lock().map_err(attach_path(&lock_path))?;
        let mut links = Self::read_file(path)?;
        links.apply_change(selection, change)?;
        links.write_file(path)
    }

    /// Returns the current one-way latency. Panics if a member is unknown.
    pub fn get_latency(&self, from: MemberId, to: MemberId) -> Duration {
        self.get_conditions(from.0.into(), to.0.into()).latency
    }

    pub(super) fn get_member_count(&self) -> usize {
        self.members.len()
    }

    /// Traffic inside one organization has no latency and no cap.
    pub(super) fn get_conditions(&self, from: usize, to: usize) -> PathConditions {
        if from == to {
            return PathConditions::default();
        }
        let (sender, receiver) = (&self.members[from], &self.members[to]);
        let link = self
            .find_override(from, to)
            .map(|index| self.overrides[index])
            .unwrap_or_default();
        PathConditions {
            is_cut: link.is_cut,
            latency: Duration::from_secs_f64(
                link.latency_ms.unwrap_or(sender.latencies_ms[to]) / 1e3,
            ),
            bandwidths_mbit: [
                sender.send_override_mbit.or(sender.bandwidth_mbit),
                link.bandwidth_mbit,
                receiver.receive_override_mbit.or(receiver.bandwidth_mbit),
            ],
        }
    }

    /// Applies `change` to this copy of the conditions.
    pub fn apply_change(
        &mut self,
        selection: LinkSelection,
        change: LinkChange,
    ) -> Result<(), LinksError> {
        let member_count = self.members.len();
        let member = usize::from(selection.member.0);
        let peer = selection.peer.map(|peer| usize::from(peer.0));
        if member >= member_count || peer.is_some_and(|peer| peer >= member_count || peer == member)
        {
            return Err(LinksError::Selection { member_count });
        }
        match (peer, change) {
            (None, LinkChange::BandwidthMbit(cap)) => {
                self.override_member_cap(selection, Some(cap));
                return Ok(());
            }
            (None, LinkChange::Heal) => self.override_member_cap(selection, None),
            _ => {}
        }
        let peers = peer.map_or(0..member_count, |peer| peer..peer + 1);
        for peer in peers.filter(|&peer| peer != member) {
            self.change_link(member, peer, change);
            if !selection.is_one_way {
                self.change_link(peer, member, change);
            }
        }
        Ok(())
    }

    fn override_member_cap(&mut self, selection: LinkSelection, cap_mbit: Option<f64>) {
        let member = &mut self.members[usize::from(selection.member.0)];
        member.send_override_mbit = cap_mbit;
        if !selection.is_one_way {
            member.receive_override_mbit = cap_mbit;
        }
    }

    fn change_link(&mut self, from: usize, to: usize, change: LinkChange) {
        let mut link = match self.find_override(from, to) {
            Some(index) => self.overrides.swap_remove(index),
            None => LinkOverride {
                from,
                to,
                ..LinkOverride::default()
            },
        };
        match change {
            LinkChange::Heal => return,
            LinkChange::Cut => link.is_cut = true,
            LinkChange::LatencyMs(latency) => link.latency_ms = Some(latency),
            LinkChange::BandwidthMbit(cap) => link.bandwidth_mbit = Some(cap),
        }
        self.overrides.push(link);
    }

    fn find_override(&self, from: usize, to: usize) -> Option<usize> {
        self.overrides
            .iter()
            .position(|link| (link.from, link.to) == (from, to))
    }

    fn validate_values(&self) -> Result<(), LinksError> {
        let is_square = self
            .members
            .iter()
            .all(|member| member.latencies_ms.len() == self.members.len());
        if self.version != FORMAT_VERSION || !is_square {
            return Err(LinksError::Format);
        }
        let latencies = (self
            .members
            .iter()
            .flat_map(|member| member.latencies_ms.iter().copied()))
        .chain(self.overrides.iter().filter_map(|link| link.latency_ms));
        check_range("latency_ms", latencies, LATENCY_RANGE_MS)?;
        let bandwidths = (self.members.iter())
            .flat_map(|member| {
                [
                    member.bandwidth_mbit,
                    member.send_override_mbit,
                    member.receive_override_mbit,
                ]
            })
            .chain(self.overrides.iter().map(|link| link.bandwidth_mbit));
        check_range("bandwidth_mbit", bandwidths.flatten(), BANDWIDTH_RANGE_MBIT)
    }
}

fn check_range(
    name: &'static str,
    mut values: impl Iterator<Item = f64>,
    range: RangeInclusive<f64>,
) -> Result<(), LinksError> {
    match values.find(|value| !range.contains(value)) {
        Some(value) => Err(LinksError::Value { name, value, range }),
        None => Ok(()),
    }
}

pub(super) fn attach_path(path: &Path) -> impl FnOnce(io::Error) -> LinksError {
    |source| LinksError::File {
        path: path.to_owned(),
        source,
    }
}

#[cfg(test)]
mod tests;
