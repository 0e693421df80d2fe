//! The PRSS key epochs of a party.
//!
//! An epoch is numbered by the start of its rotation period in seconds since the Unix epoch, so
//! all parties ask for the same one without any coordination. Each epoch has one register.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_agreement::register::{RegisterIndex, RegisterKey, Registers};
use quorate_api::plan::JobFailure;
use quorate_math::PrssKeys;
use quorate_types::delivery::Delivery;
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

use crate::context::Context;
use crate::key_setup::{
    KeySetup, Output, {self},
};

const GROUP_PREFIX: &[u8] = b"k";

pub(crate) struct KeyEpochs {
    /// `None` if jobs need no PRSS keys.
    setup: Option<KeySetup>,
    rotation_period: Option<Duration>,
    installed_at: BTreeMap<u64, Timestamp>,
}

impl KeyEpochs {
    pub(crate) fn new(setup: Option<KeySetup>, rotation_period: Option<Duration>) -> Self {
        Self {
            setup,
            rotation_period,
            installed_at: BTreeMap::new(),
        }
    }

    pub(super) fn restore_epochs(&mut self, now: Timestamp, registers: &Registers) {
        for (key, value) in registers.iter_decisions(GROUP_PREFIX) {
            self.handle_decision(now, key, value);
        }
    }

    pub(crate) fn get_latest_epoch(&self) -> Option<u64> {
        self.setup.as_ref()?.get_latest_epoch()
    }

    /// Returns the key epoch of new plans, which is 0 without PRSS.
    pub(super) fn find_plan_epoch(&self) -> Option<u64> {
        (self.setup.as_ref()).map_or(Some(0), KeySetup::get_latest_epoch)
    }

    /// Returns the keys of `epoch`, or `None` if this party has not learned them yet.
    pub(super) fn find_keys(
        &self,
        registers: &Registers,
        epoch: u64,
    ) -> Result<Option<Arc<PrssKeys>>, JobFailure> {
        match registers.get_tombstone(&encode_group(epoch)) {
            Some(_) => Err(JobFailure::Execution(format!(
                "key epoch {epoch} was deleted"
            ))),
            None => Ok(self.setup.as_ref().and_then(|setup| setup.get_keys(epoch))),
        }
    }

    /// Returns whether `epoch` is decided or deleted, or no job needs keys.
    pub(super) fn has_known_epoch(&self, registers: &Registers, epoch: u64) -> bool {
        self.setup.is_none() || !matches!(self.find_keys(registers, epoch), Ok(None))
    }

    pub(crate) fn open_keys(&self, epoch: u64, value: &[u8]) -> Option<PrssKeys> {
        self.setup.as_ref()?.open_keys(epoch, value).ok()
    }

    pub(super) fn handle_message(&mut self, peer: PartyId, message: key_setup::Message) {
        if let Some(setup) = &mut self.setup {
            setup.handle_message(peer, message);
        }
    }

    pub(super) fn handle_tick(&mut self, context: &Context) {
        let missing_epoch = self.find_missing_epoch(context);
        if let Some(setup) = &mut self.setup {
            match missing_epoch {
                Some(epoch) => setup.request_epoch(context.now, epoch),
                None => setup.cancel_request(),
            }
            setup.handle_tick(context.now, context.responsive_peers);
        }
    }

    /// Returns the epoch that must replace the latest one now, if any.
    fn find_missing_epoch(&self, context: &Context) -> Option<u64> {
        let current_epoch = self.rotation_period.map_or(0, |period| {
            let seconds = (context.get_wall_time() - Timestamp::default()).as_secs();
            seconds - seconds % period.as_secs().max(1)
        });
        match self.installed_at.last_key_value() {
            _ if context.wall_clock.is_unconfirmed => None,
            Some((&latest_epoch, _)) if latest_epoch == current_epoch => None,
            // The clocks were ahead when that epoch was decided.
            Some((&latest_epoch, &installed_at)) if latest_epoch > current_epoch => {
                (context.now - installed_at >= self.rotation_period?)
                    .then_some(latest_epoch.saturating_add(1))
            }
            _ => Some(current_epoch),
        }
    }

    /// Installs the keys if `key` is the register of an epoch, and returns whether it did.
    pub(super) fn handle_decision(
        &mut self,
        now: Timestamp,
        key: &RegisterKey,
        value: &Bytes,
    ) -> bool {
        let (Some(epoch), Some(setup)) = (decode_group(&key.group), &mut self.setup) else {
            return false;
        };
        if let Err(error) = setup.install_epoch(epoch, value) {
            tracing::error!(epoch, %error, "the PRSS keys of an epoch do not open");
            return false;
        }
        tracing::info!(epoch, "PRSS keys are installed");
        self.installed_at.insert(epoch, now);
        true
    }

    pub(super) fn handle_deletion(&mut self, group: &[u8]) {
        if let (Some(epoch), Some(setup)) = (decode_group(group), &mut self.setup) {
            setup.remove_epoch(epoch);
            self.installed_at.remove(&epoch);
        }
    }

    pub(super) fn flush_outputs(&mut self, context: &mut Context, registers: &mut Registers) {
        while let Some(output) = self.setup.as_mut().and_then(KeySetup::poll_output) {
            match output {
                Output::Send { receivers, message } => {
                    (context.outbox).send_message(receivers, message.into(), Delivery::Control);
                }
                Output::Propose { epoch, value } => {
                    let key = RegisterKey::new(&encode_group(epoch), RegisterIndex::FIRST);
                    if let Err(error) = registers.propose_value(key, value) {
                        tracing::warn!(epoch, %error, "a key proposal was refused");
                    }
                }
            }
        }
    }

    pub(super) fn iter_epochs(&self) -> impl Iterator<Item = u64> {
        self.installed_at.keys().copied()
    }

    /// Yields each epoch that is not deleted, with the decision of its register.
    pub(crate) fn iter_decisions<'a>(
        &self,
        registers: &'a Registers,
    ) -> impl Iterator<Item = (u64, &'a Bytes)> {
        self.iter_epochs().filter_map(|epoch| {
            let key = RegisterKey::new(&encode_group(epoch), RegisterIndex::FIRST);
            Some((epoch, registers.get_decision(&key)?))
        })
    }

    /// Returns the latest of the epochs that were installed before `cutoff`.
    pub(super) fn find_latest_epoch_before(&self, cutoff: Timestamp) -> Option<u64> {
        let mut epochs = self.installed_at.iter().rev();
        epochs.find_map(|(&epoch, &installed_at)| (installed_at < cutoff).then_some(epoch))
    }
}

pub(super) fn encode_group(epoch: u64) -> Vec<u8> {
    [GROUP_PREFIX, &epoch.to_be_bytes()].concat()
}

pub(super) fn decode_group(group: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(
        group.strip_prefix(GROUP_PREFIX)?.try_into().ok()?,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::create_context;

    const PERIOD: Duration = Duration::from_secs(100);

    fn get_time(seconds: u64) -> Timestamp {
        Timestamp::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn epoch_is_missing_once_per_period_even_after_one_from_a_fast_clock() {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        for (latest_epoch, seconds, expected) in [
            (200, 299, None),
            (200, 301, Some(300)),
            (9000, 349, None),
            (9000, 350, Some(9001)),
        ] {
            let mut epochs = KeyEpochs::new(None, Some(PERIOD));
            epochs.installed_at.insert(latest_epoch, get_time(250));
            (context.now, context.wall_clock.is_unconfirmed) = (get_time(seconds), false);
            assert_eq!(epochs.find_missing_epoch(context), expected);
            context.wall_clock.is_unconfirmed = true;
            assert_eq!(epochs.find_missing_epoch(context), None);
        }
    }

    #[test]
    fn epoch_supersedes_the_earlier_ones_only_if_it_was_installed_before_the_cutoff() {
        let mut epochs = KeyEpochs::new(None, Some(PERIOD));
        epochs.installed_at = [100, 200, 300, 400]
            .map(|epoch| (epoch, get_time(epoch)))
            .into();
        for (cutoff, expected) in [(100, None), (400, Some(300)), (9000, Some(400))] {
            assert_eq!(epochs.find_latest_epoch_before(get_time(cutoff)), expected);
        }
    }
}
