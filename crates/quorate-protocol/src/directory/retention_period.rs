//! The retention period that a party applies.
//!
//! A party that joins, or whose configuration is written again, has the default setting. It must not shorten the
//! period that any other party has set, so every other setting is recorded in the registers, which pass to later epochs.
//! A sealed epoch decides nothing, so its parties send their unrecorded settings to the successor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_agreement::register::{RegisterIndex, RegisterKey, Registers};
use quorate_types::identity::Identity;
use quorate_types::ids::{MemberId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::announcements::SCAN_INTERVAL;
use super::{Directory, DirectoryConfig};

const GROUP: &[u8] = b"p";

/// The setting of one party. The one at the last position applies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetentionSetting {
    position: u32,
    period: Duration,
}

impl Signable for RetentionSetting {
    const CONTEXT: &'static str = "quorate v5 retention setting";
}

/// The decided settings of one member.
#[derive(Clone, Copy, Default)]
struct MemberSettings {
    next_position: u32,
    period: Option<Duration>,
}

pub(crate) struct RetentionPeriod {
    configured_period: Duration,
    member: MemberId,
    identity: Arc<Identity>,
    settings: BTreeMap<MemberId, MemberSettings>,
    /// It stays set, so that two processes of one party do not alternate.
    is_recorded: bool,
    /// This party's setting, until a register has decided it.
    pub unrecorded_setting: Option<Signed<RetentionSetting>>,
    next_update_at: Timestamp,
}

pub(super) fn is_retention_key(key: &RegisterKey) -> bool {
    key.group[..] == *GROUP
}

fn build_key(member: MemberId, position: u32) -> RegisterKey {
    let (kind, fields) = (0, [member.0.into(), position, 0]);
    RegisterKey::new(GROUP, RegisterIndex { kind, fields })
}

fn propose_setting(registers: &mut Registers, setting: &Signed<RetentionSetting>) {
    let key = build_key(setting.signer, setting.value.position);
    if !registers.is_pending(&key)
        && let Err(error) = registers.propose_value(key, encode_value(setting).into())
    {
        tracing::debug!(%error, "the proposal of the retention setting was refused");
    }
}

impl Directory {
    /// Proposes the `setting` that `sender`, a party of the sealed predecessor, could not record.
    /// Returns whether its register is decided. The caller repeats the call until then.
    pub(crate) fn record_inherited_retention(
        &mut self,
        sender: MemberId,
        setting: &Signed<RetentionSetting>,
    ) -> bool {
        let key = build_key(sender, setting.value.position);
        let is_decided = self.registers.get_decision(&key).is_some();
        if !is_decided
            && self.is_synced()
            && setting.signer == sender
            && setting.verify_stored_signature(&self.roster).is_ok()
        {
            propose_setting(&mut self.registers, setting);
        }
        is_decided
    }
}

impl RetentionPeriod {
    pub(crate) fn new(
        configured_period: Duration,
        member: MemberId,
        identity: Arc<Identity>,
    ) -> Self {
        Self {
            configured_period,
            member,
            identity,
            settings: BTreeMap::new(),
            is_recorded: false,
            unrecorded_setting: None,
            next_update_at: Timestamp::default(),
        }
    }

    /// Records this party's setting. Returns the period that applies, once per scan interval of a synced party.
    pub(crate) fn poll_period(
        &mut self,
        now: Timestamp,
        directory: &mut Directory,
    ) -> Option<Duration> {
        if now < self.next_update_at || !directory.is_synced() {
            return None;
        }
        self.next_update_at = now + SCAN_INTERVAL;
        let (roster, registers) = (&directory.roster, &mut directory.registers);
        let default_period = DirectoryConfig::default().retention;
        if self.configured_period == default_period {
            return Some(self.find_longest_period(registers, roster, default_period));
        }
        let own = self.read_settings(registers, roster, self.member);
        self.is_recorded |= own
            .period
            .map_or(self.configured_period < default_period, |period| {
                period == self.configured_period
            });
        self.unrecorded_setting = (!self.is_recorded).then(|| {
            let setting = RetentionSetting {
                position: own.next_position,
                period: self.configured_period,
            };
            Signed::new(roster, &self.identity, self.member, setting)
        });
        if let Some(setting) = &self.unrecorded_setting {
            propose_setting(registers, setting);
        }
        Some(self.configured_period)
    }

    /// Returns the longest of `default_period` and the last settings of all present and former parties. One setting
    /// suffices: releases up to 0.4.0 recorded none, so a single party may be left that knows the cluster's period.
    fn find_longest_period(
        &mut self,
        registers: &Registers,
        roster: &Roster,
        default_period: Duration,
    ) -> Duration {
        let has_settings = registers.iter_group(GROUP).next().is_some();
        let members = (roster.iter_epochs().take_while(|_| has_settings)).flat_map(|epoch| {
            (epoch.get_parties().iter()).map(move |party| epoch.expect_party_member(party))
        });
        members
            .filter_map(|member| self.read_settings(registers, roster, member).period)
            .fold(default_period, Duration::max)
    }

    fn read_settings(
        &mut self,
        registers: &Registers,
        roster: &Roster,
        member: MemberId,
    ) -> MemberSettings {
        let settings = self.settings.entry(member).or_default();
        while let Some(value) = registers.get_decision(&build_key(member, settings.next_position)) {
            if let Ok(signed) = postcard::from_bytes::<Signed<RetentionSetting>>(value)
                && (signed.signer, signed.value.position) == (member, settings.next_position)
                && let Ok(setting) = signed.verify_stored_signature(roster)
            {
                settings.period = Some(setting.period);
            }
            settings.next_position += 1;
        }
        *settings
    }
}
