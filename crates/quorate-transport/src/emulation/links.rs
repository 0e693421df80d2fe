//! The links file: the original conditions of an emulated network, and the changes to them.

use std::collections::BTreeSet;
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
/// As one end of a [`LinkOverride`], stands for every member.
const ANY_MEMBER: usize = 1 << u16::BITS;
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
    /// The file has another version.
    #[error("the links file does not have format version {FORMAT_VERSION}")]
    Format,
    /// A selection names the same member twice.
    #[error("a link needs two different organizations")]
    Selection,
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

/// Gives the original latency of any pair of members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct LatencyDistribution {
    min_ms: f64,
    max_ms: f64,
    seed: u64,
}

impl LatencyDistribution {
    fn draw_latency_ms(&self, from: usize, to: usize) -> f64 {
        if from == to {
            return 0.0;
        }
        let mut generator = ChaCha8Rng::seed_from_u64(self.seed);
        generator.set_stream((from.max(to) as u64) << 32 | from.min(to) as u64);
        let drawn_ms = self.min_ms + generator.random::<f64>() * (self.max_ms - self.min_ms);
        (drawn_ms * 100.0).round() / 100.0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct MemberLinks {
    /// The original one-way latency to each listed member, if this one is listed.
    latencies_ms: Vec<f64>,
    /// The original cap in each direction.
    bandwidth_mbit: Option<f64>,
    send_override_mbit: Option<f64>,
    receive_override_mbit: Option<f64>,
}

/// The conditions of an emulated network. Endpoints read its file again when it changes.
///
/// The file lists the latencies among the first members only, so its size does not depend on the number of banks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Links {
    version: u32,
    members: Vec<MemberLinks>,
    overrides: Vec<LinkOverride>,
    #[serde(default)]
    distribution: LatencyDistribution,
}

/// The current conditions from one member to another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PathConditions {
    /// Whether traffic is stopped.
    pub is_cut: bool,
    /// The one-way latency.
    pub latency: Duration,
    /// The caps of the sender, the link and the receiver.
    pub bandwidths_mbit: [Option<f64>; 3],
}

impl Links {
    /// Draws one latency per pair of members from `seed`, and caps each party at `bandwidth_mbit`.
    /// The parties are the first `party_count` members, and the first `listed_count` are listed.
    /// [`Self::write_file`] validates the values.
    pub fn new(
        party_count: usize,
        listed_count: usize,
        latency_ms: RangeInclusive<f64>,
        bandwidth_mbit: Option<f64>,
        seed: u64,
    ) -> Self {
        let (min_ms, max_ms) = latency_ms.into_inner();
        let distribution = LatencyDistribution {
            min_ms,
            max_ms,
            seed,
        };
        let members = (0..listed_count).map(|from| MemberLinks {
            latencies_ms: (0..listed_count)
                .map(|to| distribution.draw_latency_ms(from, to))
                .collect(),
            bandwidth_mbit: bandwidth_mbit.filter(|_| from < party_count),
            send_override_mbit: None,
            receive_override_mbit: None,
        });
        Self {
            version: FORMAT_VERSION,
            members: members.collect(),
            overrides: Vec::new(),
            distribution,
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

    /// Returns the current one-way latency.
    pub fn get_latency(&self, from: MemberId, to: MemberId) -> Duration {
        self.get_conditions(from.0.into(), to.0.into()).latency
    }

    /// Returns the conditions between two member indices. Traffic inside one organization has no latency and no cap.
    pub fn get_conditions(&self, from: usize, to: usize) -> PathConditions {
        if from == to {
            return PathConditions::default();
        }
        let (sender, receiver) = (self.members.get(from), self.members.get(to));
        let link = self.get_override(from, to);
        let latency_ms = (link.latency_ms.or(self.get_listed_latency_ms(from, to)))
            .unwrap_or_else(|| self.distribution.draw_latency_ms(from, to));
        PathConditions {
            is_cut: link.is_cut,
            latency: Duration::from_secs_f64(latency_ms / 1e3),
            bandwidths_mbit: [
                sender.and_then(|sender| sender.send_override_mbit.or(sender.bandwidth_mbit)),
                link.bandwidth_mbit,
                receiver.and_then(|receiver| {
                    receiver.receive_override_mbit.or(receiver.bandwidth_mbit)
                }),
            ],
        }
    }

    /// Applies `change` to this copy of the conditions.
    pub fn apply_change(
        &mut self,
        selection: LinkSelection,
        change: LinkChange,
    ) -> Result<(), LinksError> {
        let member = usize::from(selection.member.0);
        let peer = selection.peer.map(|peer| usize::from(peer.0));
        if peer == Some(member) {
            return Err(LinksError::Selection);
        }
        match (peer, change) {
            (None, LinkChange::BandwidthMbit(cap)) => {
                self.override_member_cap(selection, Some(cap));
                return Ok(());
            }
            (None, LinkChange::Heal) => self.override_member_cap(selection, None),
            _ => {}
        }
        let peers = match peer {
            Some(peer) => BTreeSet::from([peer]),
            None => (self.overrides.iter().flat_map(|link| [link.from, link.to]))
                .chain(0..self.members.len())
                .chain([ANY_MEMBER])
                .collect(),
        };
        // `ANY_MEMBER` comes first, because an unlisted link has an override only if it differs from that one.
        for peer in peers.into_iter().rev().filter(|&peer| peer != member) {
            self.change_link(member, peer, change);
            if !selection.is_one_way {
                self.change_link(peer, member, change);
            }
        }
        Ok(())
    }

    fn override_member_cap(&mut self, selection: LinkSelection, cap_mbit: Option<f64>) {
        let index = usize::from(selection.member.0);
        (self.members).resize_with(self.members.len().max(index + 1), MemberLinks::default);
        let member = &mut self.members[index];
        member.send_override_mbit = cap_mbit;
        if !selection.is_one_way {
            member.receive_override_mbit = cap_mbit;
        }
    }

    fn change_link(&mut self, from: usize, to: usize, change: LinkChange) {
        let mut link = self.get_override(from, to);
        match change {
            LinkChange::Heal => {
                link = LinkOverride {
                    from,
                    to,
                    ..LinkOverride::default()
                }
            }
            LinkChange::Cut => link.is_cut = true,
            LinkChange::LatencyMs(latency) => link.latency_ms = Some(latency),
            LinkChange::BandwidthMbit(cap) => link.bandwidth_mbit = Some(cap),
        }
        self.overrides
            .retain(|link| (link.from, link.to) != (from, to));
        if link != self.get_override(from, to) {
            self.overrides.push(link);
        }
    }

    fn get_listed_latency_ms(&self, from: usize, to: usize) -> Option<f64> {
        self.members.get(from)?.latencies_ms.get(to).copied()
    }

    /// An unlisted link without an override of its own has that of all links of one of its ends.
    fn get_override(&self, from: usize, to: usize) -> LinkOverride {
        let find_link = |ends| (self.overrides.iter()).find(|link| (link.from, link.to) == ends);
        let mut link = find_link((from, to));
        if self.get_listed_latency_ms(from, to).is_none() && from.max(to) != ANY_MEMBER {
            link = link
                .or(find_link((from, ANY_MEMBER)))
                .or(find_link((ANY_MEMBER, to)));
        }
        LinkOverride {
            from,
            to,
            ..link.copied().unwrap_or_default()
        }
    }

    fn validate_values(&self) -> Result<(), LinksError> {
        if self.version != FORMAT_VERSION {
            return Err(LinksError::Format);
        }
        let latencies = (self.members.iter())
            .flat_map(|member| member.latencies_ms.iter().copied())
            .chain([self.distribution.min_ms, self.distribution.max_ms])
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
