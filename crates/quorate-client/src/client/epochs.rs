//! Repeats an operation with new connections when the parties or the client's key change.
//!
//! That equals repeating a command after a timeout: the next epoch starts with every decision of its predecessor.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use quorate_api::mac::MacKeys;
use quorate_api::refusal::Refusal;
use quorate_types::identity::Identity;
use quorate_types::roster::{LiveRoster, Roster};

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::roster::chain::poll_roster;

/// Returns why the caller of an operation may no longer change anything, if so.
pub type ProposalGuard = Arc<dyn Fn() -> Result<(), String> + Send + Sync>;

/// What replaces a client's connections.
pub(super) type Successor<E> = Arc<OnceLock<Connection<E>>>;

pub(super) struct Connection<E> {
    environment: Arc<E>,
    pub roster: LiveRoster,
    identity: Arc<Identity>,
    mac_keys: Arc<MacKeys>,
    successor: Successor<E>,
}

impl<E> Clone for Client<E> {
    /// The clone has the latest connections.
    fn clone(&self) -> Self {
        let (environment, roster, identity, mac_keys, successor) = match self.find_last_connection()
        {
            Some(last) => (
                &last.environment,
                &last.roster,
                &last.identity,
                &last.mac_keys,
                &last.successor,
            ),
            None => (
                &self.environment,
                &self.roster,
                &self.identity,
                &self.mac_keys,
                &self.successor,
            ),
        };
        Self {
            environment: environment.clone(),
            roster: roster.clone(),
            identity: identity.clone(),
            mac_keys: mac_keys.clone(),
            successor: successor.clone(),
            follower: self.follower.clone(),
            chain: self.chain.clone(),
            member: self.member,
            policy: self.policy.clone(),
            list_cache: self.list_cache.clone(),
            upload_seeds: self.upload_seeds.clone(),
            upload_builder: self.upload_builder.clone(),
            progress: self.progress.clone(),
            clock_offset: self.clock_offset.clone(),
            started_at: self.started_at,
            has_proposed: self.has_proposed.clone(),
            proposal_guard: self.proposal_guard.clone(),
        }
    }
}

impl<E> Client<E> {
    pub(super) fn find_last_connection(&self) -> Option<&Connection<E>> {
        std::iter::successors(self.successor.get(), |connection| {
            connection.successor.get()
        })
        .last()
    }
}

impl<E: Environment> Client<E> {
    /// Returns a task that follows the changes of the roster while no operation runs, since the known parties may
    /// all be gone before the next one. It ends once this client and its later clones are dropped.
    pub(crate) fn start_following(&mut self) -> impl Future<Output = ()> + use<E> {
        let (client, (sender, receiver)) = (self.clone(), tokio::sync::watch::channel(()));
        self.follower = Some(receiver);
        async move {
            let wait_for_drop = |client| async {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    () = poll_roster(client) => {}
                }
                Ok(())
            };
            if let Err(error) = client.follow_epochs(wait_for_drop).await {
                tracing::debug!(%error, "the idle client no longer follows the roster");
            }
        }
    }

    /// Runs `operation` with the latest connections, and starts it again whenever those are replaced.
    ///
    /// After [`Self::record_proposal`], an error that does not exclude the decision of that proposal becomes
    /// [`ClientError::UnconfirmedChange`].
    pub(crate) async fn follow_epochs<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        mut operation: impl FnMut(Self) -> F,
    ) -> Result<T, ClientError> {
        // The ID of a series names the same occurrence in every attempt.
        let started_at = self.started_at.or(Some(self.environment.get_time()));
        let has_proposed = self.has_proposed.clone().unwrap_or_default();
        let mut has_earlier_proposal = false;
        let error = loop {
            let client = Self {
                started_at,
                has_proposed: Some(has_proposed.clone()),
                ..self.clone()
            };
            tokio::select! {
                biased;
                outcome = client.wait_for_successor() => if let Err(error) = outcome {
                    break error;
                },
                outcome = Box::pin(operation(client.clone())) => match outcome {
                    Ok(value) => return Ok(value),
                    Err(error) => break error,
                },
            }
            has_earlier_proposal = has_proposed.load(Ordering::Relaxed);
        };
        let is_unconfirmed = match error {
            ClientError::ConnectionRefused(_)
            | ClientError::Refused(Refusal::NotMember)
            | ClientError::Unauthorized(_)
            | ClientError::Config(_) => has_proposed.load(Ordering::Relaxed),
            // An attempt makes these checks before it reads the outcome of an earlier one.
            ClientError::UnapprovedParties(_)
            | ClientError::Policy(..)
            | ClientError::InvalidInput(_)
            | ClientError::Specification(_)
            | ClientError::UnknownRecipient(_) => has_earlier_proposal,
            _ => false,
        };
        Err(match is_unconfirmed {
            true => ClientError::UnconfirmedChange(error.to_string()),
            false => error,
        })
    }

    /// Returns a client that calls `guard` before each request that changes anything. An error of
    /// `guard` ends the operation as [`ClientError::Unauthorized`].
    pub fn with_proposal_guard(mut self, guard: ProposalGuard) -> Self {
        self.proposal_guard = Some(guard);
        self
    }

    pub(crate) fn check_proposal_guard(&self) -> Result<(), ClientError> {
        let outcome = self.proposal_guard.as_ref().map_or(Ok(()), |guard| guard());
        outcome.map_err(ClientError::Unauthorized)
    }

    /// Precedes each request that one party can put into effect.
    pub(crate) fn record_proposal(&self) -> Result<(), ClientError> {
        self.check_proposal_guard()?;
        (self.has_proposed.as_ref()).inspect(|flag| flag.store(true, Ordering::Relaxed));
        Ok(())
    }

    async fn wait_for_successor(&self) -> Result<(), ClientError> {
        let mut receiver = self.chain.subscribe();
        loop {
            let chain = receiver.borrow_and_update().clone();
            if chain.get_epoch() != self.roster.get_epoch()
                || chain
                    .find_by_keys(&self.identity.get_public_keys())
                    .is_none()
            {
                if self.successor.get().is_none() {
                    // A later call tries again, because the key file may arrive after the change.
                    let connection = match self.connect_to(&chain) {
                        Some(connection) => connection,
                        None => Box::pin(self.connect_with_new_key(&chain)).await?,
                    };
                    self.successor.get_or_init(|| connection);
                }
                return Ok(());
            }
            let version = chain.get_version();
            tokio::select! {
                biased;
                _ = receiver.changed() => {}
                later = self.environment.wait_for_chain(version) => {
                    self.adopt_links(version, &Vec::from_iter(later.iter_links(version).cloned()));
                }
            }
        }
    }

    /// Meanwhile the operation runs on closed connections, and so ends at its deadline.
    async fn connect_with_new_key(&self, chain: &Roster) -> Result<Connection<E>, ClientError> {
        chain.get_member(self.member).ok_or(Refusal::NotMember)?;
        let (version, later) = (
            chain.get_version(),
            self.environment.reload_keys(chain).await?,
        );
        self.adopt_links(version, &Vec::from_iter(later.iter_links(version).cloned()));
        Ok(self
            .connect_to(&self.get_chain())
            .ok_or(Refusal::NotMember)?)
    }

    fn connect_to(&self, chain: &Roster) -> Option<Connection<E>> {
        let (environment, identity) = self.environment.reconnect(chain)?;
        let roster = LiveRoster::new(chain.clone().into());
        Some(Connection {
            environment: environment.into(),
            mac_keys: MacKeys::new(roster.clone(), identity.clone(), self.member).into(),
            roster,
            identity,
            successor: Successor::default(),
        })
    }
}
