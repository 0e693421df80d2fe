//! The budget of a series or a single job: a chain of registers, each of which decides one follow-up.
//!
//! Each rule is a function of the earlier entries, and one that refuses a follow-up also refuses it after further
//! entries. So concurrent requests agree on who is refused.

use std::collections::BTreeMap;

use quorate_types::ids::{Digest, MemberId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{FollowUp, FollowUpRefusal};
use crate::plan::{InputRecord, Plan};
use crate::specification::Definition;

/// What one register of the chain decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetEntry {
    /// The follow-up. The entry pays for any definition with its ID, creator and [`FollowUp`].
    pub definition: Signed<Definition>,
    /// The latest time of this and all earlier follow-ups, which ends a backward scan.
    latest_time: Timestamp,
    /// A source with the banks and the rules of this one must have been saved after this time.
    same_source_after: Timestamp,
    /// A source with other banks or rules must have been saved after this time.
    other_source_after: Timestamp,
}

impl FollowUp {
    /// Returns the time of a follow-up that is created at `created_at`. No input of it is later.
    pub fn get_time(&self, created_at: Timestamp) -> Timestamp {
        created_at.max(self.saved_at)
    }
}

impl BudgetEntry {
    /// Returns the entry that follows `previous` for `definition`, if that is a follow-up.
    pub fn new(
        previous: Option<&Self>,
        definition: Signed<Definition>,
    ) -> Result<Self, FollowUpRefusal> {
        let follow_up = (definition.value.specification.get_follow_up())
            .ok_or(FollowUpRefusal::DerivedSource)?;
        let time = follow_up.get_time(definition.value.created_at);
        let same_source_after = previous.map_or(Ok(Timestamp::default()), |entry| {
            entry.check_next(follow_up)
        })?;
        let other_source_after = (time + follow_up.max_window).max(
            previous
                .map(|entry| entry.other_source_after)
                .unwrap_or_default(),
        );
        Ok(Self {
            latest_time: previous.map_or(time, |entry| entry.latest_time.max(time)),
            same_source_after,
            other_source_after,
            definition,
        })
    }

    /// Checks that the source of `next` may follow that of this entry. Returns the time after which it had to be saved.
    fn check_next(&self, next: &FollowUp) -> Result<Timestamp, FollowUpRefusal> {
        let (limit, refusal) = match self.definition.value.specification.get_follow_up() {
            Some(own) if own.banks != next.banks => (
                self.other_source_after,
                FollowUpRefusal::OtherBanks(own.source.clone()),
            ),
            Some(own) if own.rules != next.rules => (
                self.other_source_after,
                FollowUpRefusal::OtherRules(own.source.clone()),
            ),
            _ => (self.same_source_after, FollowUpRefusal::Superseded),
        };
        (next.saved_at > limit).then_some(limit).ok_or(refusal)
    }

    /// Returns whether this entry pays for `definition`.
    fn pays_for(&self, definition: &Signed<Definition>) -> bool {
        let (own, other) = (
            &self.definition.value.specification,
            &definition.value.specification,
        );
        (self.definition.signer, &own.id, &own.origin)
            == (definition.signer, &other.id, &other.origin)
    }
}

/// The entries of a chain that can bear on a follow-up of one source, newest first.
pub struct SpentBudget(Vec<BudgetEntry>);

/// What the consents of a source's inputs allow together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowUpAllowance {
    /// Why the asking member can create no follow-up now.
    pub refusal: Option<FollowUpRefusal>,
    /// The least `max_follow_up_count`.
    pub max_count: u32,
    /// How many more follow-ups every budget has now.
    pub remaining_count: u32,
    /// When the first window ends.
    pub closes_at: Option<Timestamp>,
    /// The most rows of one report.
    pub max_top_count: usize,
    /// Whether a report may have `where`.
    pub allows_subsets: bool,
    /// Whether a report may have `group_by`.
    pub allows_groups: bool,
    /// Whether a report may have `above`.
    pub allows_limits: bool,
    /// The programs that every bank has approved.
    pub programs: Vec<Digest>,
}

impl SpentBudget {
    /// Takes those of `entries`, which are newest first, that can count for a follow-up of `source`, and the newest.
    pub fn new(entries: impl Iterator<Item = BudgetEntry>, source: &FollowUp) -> Self {
        let entries = entries.enumerate().map_while(|(index, entry)| {
            let may_count = entry.latest_time + source.max_window >= source.saved_at;
            (may_count || index == 0).then_some(entry)
        });
        Self(entries.collect())
    }

    /// Returns the time of each follow-up. An entry that pays for the same definitions as an earlier one, which only
    /// an altered party proposes, spends nothing.
    fn list_times(&self) -> Vec<Timestamp> {
        let times = self.0.iter().filter_map(|BudgetEntry { definition, .. }| {
            let specification = &definition.value.specification;
            let follow_up = specification.get_follow_up()?;
            let key = encode_value(&(definition.signer, &specification.id, &specification.origin));
            Some((key, follow_up.get_time(definition.value.created_at)))
        });
        BTreeMap::from_iter(times).into_values().collect()
    }

    /// Returns what maps an input to the number of further follow-ups that it allows at `time`.
    ///
    /// Every follow-up of an input is within its window, and so counts for every later one.
    fn create_counter(&self, time: Timestamp) -> impl Fn(&InputRecord) -> u32 + use<> {
        let mut times = self.list_times();
        times.sort_unstable();
        move |record| {
            record.get_consent().map_or(0, |consent| {
                let expired_count =
                    times.partition_point(|&other| other + consent.get_window() < time);
                (consent.max_count).saturating_sub((times.len() - expired_count) as u32)
            })
        }
    }

    /// Checks that `creator` may add a follow-up of `source` that is created at `created_at`.
    pub fn check_follow_up(
        &self,
        roster: &Roster,
        source: &Plan,
        (creator, created_at): (MemberId, Timestamp),
    ) -> Result<(), FollowUpRefusal> {
        let follow_up = source.describe_source();
        let time = follow_up.get_time(created_at);
        source.check_source(roster, time)?;
        source.check_creator(roster, creator)?;
        let count_remaining = self.create_counter(time);
        source.refuse_banks(roster, FollowUpRefusal::Budget, |_, record| {
            count_remaining(record) == 0
        })?;
        (self.0.first()).map_or(Ok(()), |last| last.check_next(&follow_up).map(drop))
    }

    /// Returns the entry that `definition`, a follow-up of `source`, needs next in the chain, or `None` if it has one.
    ///
    /// An altered party can have any signed follow-up decided, so an entry pays only if the earlier ones allowed it.
    pub fn find_due_entry(
        mut self,
        roster: &Roster,
        source: &Plan,
        definition: &Signed<Definition>,
    ) -> Result<Option<BudgetEntry>, FollowUpRefusal> {
        let own_index = self.0.iter().rposition(|entry| entry.pays_for(definition));
        let earlier = Self(self.0.split_off(own_index.map_or(0, |index| index + 1)));
        let paid = self.0.last().map_or(definition, |own| &own.definition);
        source.check_source(roster, definition.value.created_at)?;
        earlier.check_follow_up(roster, source, (paid.signer, paid.value.created_at))?;
        (own_index.is_none())
            .then(|| BudgetEntry::new(earlier.0.first(), definition.clone()))
            .transpose()
    }

    /// Returns what the inputs of `source` allow at `time`, without a refusal.
    pub fn compute_allowance(&self, source: &Plan, time: Timestamp) -> FollowUpAllowance {
        let Some(closes_at) = source.get_follow_up_deadline() else {
            return FollowUpAllowance::default();
        };
        let records = || source.inputs.iter().flatten();
        let consents = || records().filter_map(InputRecord::get_consent);
        let policies = || records().filter_map(|record| Some(&record.get_terms()?.policy));
        let count_remaining = self.create_counter(time);
        let mut programs = consents()
            .next()
            .map_or(Vec::new(), |first| first.programs.clone());
        programs.retain(|digest| consents().all(|consent| consent.programs.contains(digest)));
        let top_counts =
            policies().flat_map(|policy| [Some(policy.max_top_count), policy.max_report_top_count]);
        FollowUpAllowance {
            refusal: None,
            max_count: consents()
                .map(|consent| consent.max_count)
                .min()
                .unwrap_or(0),
            remaining_count: (records().map(count_remaining).min())
                .filter(|_| time <= closes_at)
                .unwrap_or(0),
            closes_at: Some(closes_at),
            max_top_count: top_counts.flatten().min().unwrap_or(0),
            allows_subsets: policies().all(|policy| policy.allow_subsets),
            allows_groups: policies().all(|policy| policy.allow_groups),
            allows_limits: policies().all(|policy| policy.allow_limits),
            programs,
        }
    }
}
