//! The activation rule. `tests/model.rs` checks these functions, with integers as releases.
//!
//! Decisions are totally ordered, and a party follows the greatest one that has a certificate. No two votes conflict,
//! so none is stored, and a lost disk or a rollback cannot cause a second value.

use serde::{Deserialize, Serialize};

use crate::Release;

/// Which release is active. The order of the fields is the order of decisions, and is part of the protocol.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Decision<R = Release> {
    /// The release whose storage format the parties write. No later decision activates an earlier one.
    pub final_release: R,
    /// The last activation of a later release.
    pub trial: Option<Trial<R>>,
}

/// An activation that the parties can still undo.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Trial<R = Release> {
    /// Counts the trials since the final release, from 1.
    pub number: u32,
    /// The activated release.
    pub release: R,
    /// Whether the parties have returned to the final release.
    pub has_failed: bool,
}

/// What one party has observed since it learned a decision.
#[derive(Clone, Debug)]
pub struct Observation<R> {
    /// The result of [`Decision::select_release`].
    pub running_release: R,
    /// The installed release, if enough parties have it and this one is prepared to switch.
    pub due_release: Option<R>,
    /// Whether the running release has worked with a quorum.
    pub is_proven: bool,
    /// Whether the party lacks a quorum although 2t other parties answer, or the jobs of a trial give no result.
    pub is_stalled: bool,
    /// Whether 2t+1 parties run the final release.
    pub has_final_quorum: bool,
}

impl<R: Clone + Ord> Decision<R> {
    /// Returns the decision that makes `release` final.
    pub fn new(final_release: R) -> Self {
        Self {
            final_release,
            trial: None,
        }
    }

    /// Returns the trial, unless it has failed.
    pub fn get_active_trial(&self) -> Option<&Trial<R>> {
        self.trial.as_ref().filter(|trial| !trial.has_failed)
    }

    /// Returns the release of the trial, if it has failed.
    pub fn get_failed_release(&self) -> Option<&R> {
        let trial = self.trial.as_ref()?;
        trial.has_failed.then_some(&trial.release)
    }

    /// Returns the release that the parties should run.
    pub fn get_active_release(&self) -> &R {
        (self.get_active_trial()).map_or(&self.final_release, |trial| &trial.release)
    }

    /// Returns the number that a further trial gets.
    pub fn get_next_trial_number(&self) -> u32 {
        (self.trial.as_ref()).map_or(1, |trial| trial.number.saturating_add(1))
    }

    /// Returns the one of the `available` releases that a party runs, in ascending order. If the trial `is_crashing`
    /// or absent, that is the final one, which can still vote.
    pub fn select_release<'a>(&self, available: &'a [R], is_crashing: bool) -> Option<&'a R> {
        let find_release = |release: &R| available.iter().find(|other| *other == release);
        (find_release(self.get_active_release()).filter(|_| !is_crashing))
            .or_else(|| find_release(&self.final_release))
            .or(available.last())
    }

    /// Returns the greater decision that a party with the `available` releases votes for.
    pub fn select_vote(&self, available: &[R], observation: &Observation<R>) -> Option<Self> {
        let running_release = &observation.running_release;
        if observation.is_proven && *running_release > self.final_release {
            return Some(Self::new(running_release.clone()));
        }
        let build_decision = |number, release: &R, has_failed| Self {
            final_release: self.final_release.clone(),
            trial: Some(Trial {
                number,
                release: release.clone(),
                has_failed,
            }),
        };
        if let Some(trial) = self.get_active_trial() {
            let has_failed = observation.is_stalled || *running_release != trial.release;
            return (has_failed && available.contains(&self.final_release))
                .then(|| build_decision(trial.number, &trial.release, true));
        }
        // A change of the parties during the trial can have added parties that lack the final release.
        let repeated_release = self.get_failed_release().filter(|release| {
            observation.is_stalled && !observation.has_final_quorum && available.contains(release)
        });
        (repeated_release.or(observation.due_release.as_ref()))
            .filter(|release| **release > self.final_release)
            .map(|release| build_decision(self.get_next_trial_number(), release, false))
    }
}
