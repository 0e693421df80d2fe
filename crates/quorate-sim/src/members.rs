//! Banks without a party and clients that join, change their keys and leave while the jobs run.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join_all, pending, select};
use quorate_api::refusal::Refusal;
use quorate_client::{Client, ClientError, Environment};
use quorate_types::identity::Identity;
use quorate_types::ids::BankId;
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::time::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{EventKind, InputSeed};
use crate::script::{JobScript, SubmissionScript};
use crate::workload::{NO_DEADLINE, Workload, parse_id};

/// The longest time before each change.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(3);

/// Proposes `change` until it is in effect, and returns the roster with it. All `operators` approve it, so
/// any quorum of them suffices. The first of them also proposes `rival`, which they approve as well.
pub async fn change_roster<E: Environment>(
    (proposer, operators): (&Client<E>, &[Client<E>]),
    change: &RosterChange,
    mut rival: Option<&RosterChange>,
    deadline: Timestamp,
) -> Result<Roster, ClientError> {
    let approve_roster = |fingerprint| {
        join_all(
            operators
                .iter()
                .map(move |client| client.approve_roster_change(fingerprint, deadline)),
        )
    };
    loop {
        let fingerprint = proposer
            .propose_roster_change(change, deadline)
            .await?
            .get_fingerprint();
        let rival = rival.take();
        let approve_all = async {
            let approve_rival = async {
                let roster = operators[0]
                    .propose_roster_change(rival?, deadline)
                    .await
                    .ok()?;
                Some(approve_roster(roster.get_fingerprint()).await)
            };
            // Two reads take about as long as the rival's proposal, so that their approvals race.
            let approve_change = async {
                if rival.is_some() {
                    let _ = proposer.get_roster_status(deadline).await;
                    let _ = proposer.get_roster_status(deadline).await;
                }
                approve_roster(fingerprint).await
            };
            futures_util::join!(approve_rival, approve_change);
            pending().await
        };
        let fingerprints = [fingerprint];
        let waiting = Box::pin(proposer.wait_for_roster(&fingerprints, deadline));
        let (Either::Left((outcome, _)) | Either::Right((outcome, _))) =
            select(waiting, Box::pin(approve_all)).await;
        match outcome {
            Err(ClientError::Refused(Refusal::UnknownRoster(_))) => {}
            outcome => return outcome.map(|()| proposer.get_chain()),
        }
    }
}

impl Workload {
    /// Adds a bank, which submits to the open ones of `jobs` after its joining and after a change of its key.
    /// Half of the seeds then remove it.
    pub(crate) async fn change_members(mut self, jobs: Vec<JobScript>, seed: u64) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(1);
        jobs.iter().for_each(|script| self.extend_policy(script));
        let bank = BankId::from_index(self.roster.get_bank_count());
        let name = bank.to_string();
        for step in 0..random.random_range(2..=3) {
            self.runtime
                .sleep_for(
                    MAX_CHANGE_DELAY.mul_f64(random.random::<f64>() * f64::from(step.min(1))),
                )
                .await;
            let (identity, mut change) = (
                Arc::new(Identity::generate_keys(random)),
                RosterChange::default(),
            );
            self.runtime.add_identity(identity.clone());
            let keys = [(name.clone(), identity.get_public_keys())].into();
            match step {
                0 => change.added_banks = keys,
                1 => change.replaced_keys = keys,
                _ => {
                    self.runtime
                        .record_event(EventKind::RemovalStarted { bank });
                    change.removed_members = [name.clone()].into();
                }
            }
            let rival = random.random_bool(0.5).then(|| RosterChange {
                added_clients: [(
                    format!("client-{step}"),
                    Identity::generate_keys(random).get_public_keys(),
                )]
                .into(),
                ..RosterChange::default()
            });
            let operators = Vec::from_iter(
                self.roster
                    .get_roles()
                    .parties
                    .into_iter()
                    .map(|member| self.start_client(member)),
            );
            let roster = change_roster(
                (&self.start_risk_desk(), &operators),
                &change,
                rival.as_ref(),
                NO_DEADLINE,
            )
            .await;
            let roster = Arc::new(roster.expect("a valid change takes effect"));
            self.runtime.record_event(EventKind::RosterChanged {
                banks: roster.get_banks().iter().collect(),
            });
            if let Some(member) = roster.find_by_name(&name) {
                self.identities
                    .resize(usize::from(member.0), identity.clone());
                self.identities.push(identity);
                Self {
                    roster,
                    ..self.clone()
                }
                .submit_to_created_jobs(&jobs, bank, random);
            }
        }
    }

    fn submit_to_created_jobs(&self, jobs: &[JobScript], bank: BankId, random: &mut ChaCha8Rng) {
        for script in jobs.iter().filter(|script| script.program.is_none()) {
            let is_created = self.runtime.read_events(|events| {
                (events.iter()).any(|event| matches!(&event.kind, EventKind::JobCreated { job, .. } if *job == script.id))
            });
            if is_created {
                let submission = SubmissionScript {
                    input: InputSeed(random.random_range(0..8)),
                    is_replacement: true,
                    ..SubmissionScript::new(bank)
                };
                (self.runtime).spawn_task(self.clone().submit_input(
                    parse_id(&script.id),
                    (script.shape, None),
                    submission,
                ));
            }
        }
    }
}
