//! The state that all operations of one organization share. The submodules have the public operations,
//! and the modules of the crate have their steps.

pub(crate) mod audit;
mod clock;
pub(crate) mod epochs;
mod export_batch;
mod follow_ups;
mod inputs;
mod jobs;
pub(crate) mod reservation;
mod results;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use quorate_api::bundle::BundleError;
use quorate_api::input_upload::{InputFormat, InputUpload};
use quorate_api::mac::MacKeys;
pub(crate) use quorate_api::names::{
    get_bank_name, get_bank_names, get_member_name, get_party_names,
};
use quorate_api::policy::{Policy, PolicyViolation};
use quorate_api::refusal::Refusal;
use quorate_transport::Dialing;
use quorate_types::identity::Identity;
use quorate_types::ids::MemberId;
use quorate_types::roster::{LiveRoster, Roster, RosterLink};
use quorate_types::time::{Timestamp, scale_timeout};
use rand_chacha::ChaCha20Rng;
use tokio::sync::watch;
use zeroize::Zeroizing;

use self::clock::ClockOffset;
use crate::error::ClientError;
use crate::host::environment::{Channel, Environment};
use crate::host::list_cache::ListCache;
use crate::host::progress::Progress;
use crate::input::submission::UploadBuilder;
use crate::input::upload_seeds::UploadSeeds;
use crate::network::{ClientSetup, NetworkClient, drain_uploads};
use crate::state::job::Job;

/// Acts for one organization. It serves any number of concurrent operations.
pub struct Client<E> {
    pub(crate) environment: Arc<E>,
    successor: epochs::Successor<E>,
    /// The task of [`Self::start_following`] ends with the last clone that has this.
    follower: Option<watch::Receiver<()>>,
    pub(crate) roster: LiveRoster,
    /// The last certified version, which may belong to a later epoch than `roster`.
    chain: watch::Sender<Roster>,
    pub(crate) identity: Arc<Identity>,
    pub(crate) member: MemberId,
    pub(crate) mac_keys: Arc<MacKeys>,
    pub(crate) policy: Arc<Policy>,
    pub(crate) list_cache: ListCache,
    pub(crate) upload_seeds: UploadSeeds,
    pub(crate) upload_builder: Option<UploadBuilder>,
    pub(crate) progress: Progress,
    clock_offset: ClockOffset,
    /// See [`Self::with_elapsed_time`]. It is a monotonic time.
    pub(crate) started_at: Option<Timestamp>,
    /// Within [`Self::follow_epochs`], whether any attempt of the operation has sent a proposal.
    has_proposed: Option<Arc<AtomicBool>>,
    proposal_guard: Option<epochs::ProposalGuard>,
}

impl<E: Environment> Client<E> {
    /// Creates the client of the member that `identity` belongs to.
    pub fn new(
        environment: E,
        roster: Arc<Roster>,
        identity: Arc<Identity>,
        policy: Policy,
    ) -> Result<Self, ClientError> {
        let member = roster.find_by_keys(&identity.get_public_keys());
        let member = member.ok_or(ClientError::NotMember)?;
        let (chain, roster) = (
            watch::Sender::new(Roster::clone(&roster)),
            LiveRoster::new(roster),
        );
        Ok(Self {
            member,
            chain,
            mac_keys: Arc::new(MacKeys::new(roster.clone(), identity.clone(), member)),
            environment: environment.into(),
            successor: Arc::default(),
            follower: None,
            roster,
            identity,
            policy: Arc::new(policy),
            list_cache: ListCache::default(),
            upload_seeds: UploadSeeds::default(),
            upload_builder: None,
            progress: Progress::default(),
            clock_offset: ClockOffset::default(),
            started_at: None,
            has_proposed: None,
            proposal_guard: None,
        })
    }

    /// Shares counterparty lists and unfinished uploads with the other clients that use `directory`.
    pub fn with_cache_directory(mut self, directory: &Path) -> Self {
        self.list_cache.set_cache_directory(directory);
        self.upload_seeds.set_cache_directory(directory);
        self
    }

    /// Keeps new counterparty lists and the seeds of unfinished uploads only in memory. A later client
    /// with the same `seed_secret` resumes those uploads. It must be independent of the identity.
    pub fn without_cache_writes(mut self, seed_secret: Zeroizing<[u8; 32]>) -> Self {
        self.list_cache.redirect_writes_to_memory();
        self.upload_seeds = UploadSeeds::from_secret(seed_secret);
        self
    }

    /// Extends every deadline of this client and its later clones to `timeout` after the last progress
    /// of an upload or download. An upload that is queued behind the bank's others counts their progress.
    pub fn with_progress_timeout(mut self, timeout: Duration) -> Self {
        self.progress.set_timeout(timeout);
        self
    }

    /// Returns the number of parties with an open connection, for tests of the dialing.
    #[doc(hidden)]
    pub fn count_connected_parties(&self) -> usize {
        self.clone().environment.get_connected_parties().len()
    }

    /// Replaces the check and the encoding of submitted values, for tests of the parties' verification.
    #[doc(hidden)]
    pub fn with_upload_builder(
        mut self,
        builder: impl Fn(
            &InputFormat,
            &Identity,
            &[i64],
            &mut ChaCha20Rng,
        ) -> Result<InputUpload, BundleError>
        + Send
        + Sync
        + 'static,
    ) -> Self {
        self.upload_builder = Some(UploadBuilder(Arc::new(builder)));
        self
    }

    /// Calls `observer` repeatedly during an upload, with the fraction that has left the bank.
    pub fn with_upload_observer(mut self, observer: impl Fn(f64) + Send + Sync + 'static) -> Self {
        self.progress.set_observer(Arc::new(observer));
        self
    }

    /// Calls `observer` whenever an operation starts to wait, with a phrase such as "reading the job".
    pub fn with_wait_observer(
        mut self,
        observer: impl Fn(&'static str) + Send + Sync + 'static,
    ) -> Self {
        self.progress.set_wait_observer(Arc::new(observer));
        self
    }

    /// Returns the monotonic time that is `timeout` from now. Several operations can share it.
    pub fn compute_deadline(&self, timeout: Duration) -> Timestamp {
        self.environment.get_time() + timeout
    }

    /// Returns all organizations, in the last version that the client has needed.
    pub fn get_roster(&self) -> &Arc<Roster> {
        (self
            .find_last_connection()
            .map_or(&self.roster, |last| &last.roster))
        .get_snapshot()
    }

    /// Returns the last certified version of the roster that the client knows.
    pub fn get_chain(&self) -> Roster {
        self.chain.borrow().clone()
    }

    /// Follows the `links` from `known_version` on, if they are certified and lead to a later version.
    pub(crate) fn adopt_links(&self, known_version: u32, links: &[RosterLink]) {
        self.chain.send_if_modified(|chain| {
            let known_count = chain.get_version().saturating_sub(known_version) as usize;
            if let Some(links @ [_, ..]) = links.get(known_count..)
                && let Ok(extended) = chain.extend_chain(links.to_vec())
            {
                self.roster.advance_to(&extended);
                self.environment.store_chain(&extended);
                *chain = extended;
                return true;
            }
            false
        });
    }

    /// Returns the policy, with the recipients that its file has now.
    pub(crate) fn get_policy(&self) -> Result<Policy, ClientError> {
        let mut policy = Policy::clone(&self.policy);
        if let Some(recipients) = self.environment.read_recipients(&self.roster)? {
            policy.recipients = recipients;
        }
        Ok(policy)
    }

    /// Returns the organization that the client acts for.
    pub fn get_member(&self) -> MemberId {
        self.member
    }

    /// Returns the roster name of the organization that the client acts for.
    pub fn get_name(&self) -> &str {
        (self.roster.get_member(self.member)).map_or("", |member| &member.name)
    }

    /// Returns the names of the current banks, in roster order.
    pub fn get_bank_names(&self) -> Vec<String> {
        quorate_api::names::list_current_banks(self.get_roster())
    }

    /// Checks `job` against this bank's policy, as every submission does.
    pub fn check_policy(&self, job: &Job) -> Result<(), ClientError> {
        if job.instance.get_specification().get_follow_up().is_some() {
            return Err(Refusal::FollowUpInput(job.get_id()).into());
        }
        if let Some(restatement) = job.instance.get_specification().get_restatement() {
            if self.roster.get_bank(self.member) != Some(restatement.bank) {
                return Err(Refusal::NotCorrectingBank(job.get_id()).into());
            }
            if !job.has_restatement_consent {
                return Err(ClientError::Policy(
                    job.get_id(),
                    PolicyViolation::Restatement,
                ));
            }
        }
        self.environment.check_parties(&self.roster)?;
        let mut policy = self.get_policy()?;
        policy
            .programs
            .extend(job.approved_program.map(|digest| digest.to_string()));
        let has_groups = job
            .counterparties
            .as_ref()
            .is_some_and(|list| list.has_groups());
        policy
            .check_job(&self.roster, &job.instance, &job.program, has_groups)
            .map_err(|violation| ClientError::Policy(job.get_id(), violation))
    }

    /// Returns when `timeout`, scaled to the size of the cluster, expires.
    pub(crate) fn compute_scaled_deadline(&self, timeout: Duration) -> Timestamp {
        self.compute_deadline(scale_timeout(timeout, self.roster.get_parties().len()))
    }

    /// Returns when a client stops relying on its bank's own party, which takes `timeout` in a small
    /// cluster.
    /// A bank without a party needs a wide-area hop more, and each party serves many such banks.
    pub(crate) fn compute_fallback_deadline(&self, timeout: Duration) -> Timestamp {
        const MAX_TIMEOUT: Duration = Duration::from_secs(15);
        const BANK_COUNT_PER_TIMEOUT: u32 = 500;
        let factor = 1
            + u32::from(self.roster.get_party(self.member).is_none())
            + self.roster.get_bank_count() as u32 / BANK_COUNT_PER_TIMEOUT;
        let timeout = scale_timeout(factor * timeout, self.roster.get_parties().len());
        self.compute_scaled_deadline(timeout)
            .min(self.compute_deadline(MAX_TIMEOUT))
    }

    pub(crate) fn get_quorum_size(&self) -> usize {
        self.roster.get_parameters().get_quorum_size()
    }

    pub(crate) async fn sleep_until(&self, time: Timestamp) {
        let mut channel = self.environment.open_channel();
        while channel.receive_event(time).await.is_some() {}
    }
}

impl NetworkClient {
    /// Starts to connect as the `client.toml` at `path` describes. Needs a tokio runtime.
    pub fn connect_from_file(path: &Path) -> Result<Self, ClientError> {
        ClientSetup::load_files(path)?.connect_client(Dialing::AllParties)
    }

    /// Like [`Self::connect_from_file`], for a process that makes one submission. It uses the open
    /// connections of the bank's own party or of the nearest one, and dials another only if that fails it.
    pub fn connect_for_submission(path: &Path) -> Result<Self, ClientError> {
        ClientSetup::load_files(path)?.connect_for_submission(None)
    }

    /// Gives queued uploads a moment to reach the slower parties. Call it before the process exits.
    pub async fn close(self) {
        drain_uploads(&self.clone()).await;
    }
}
