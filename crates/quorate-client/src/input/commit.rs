//! Proposes a value for the next register of a bank's slot, and waits for its decision.

use std::time::Duration;

use quorate_api::plan::InputRecord;
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, RequestBody, ResponseBody, SlotStatus};
use quorate_api::specification::JobInstance;
use quorate_api::statement::{InputReceipt, InputSaved, Signatures, verify_statement};
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::upload::Upload;
use crate::requests::exchange::Exchange;

/// How long the parties that lack an input have to get it, while a quorum needs them.
const MISSING_INPUT_TIMEOUT: Duration = Duration::from_secs(2);
/// A party that has objected to the time of an input accepts it once another party has.
const WRONG_TIME_RETRY_DELAY: Duration = Duration::from_millis(250);

/// How a proposal has ended. After the last two variants, it may still be decided.
pub(super) enum ProposalOutcome {
    Saved(Box<InputReceipt>),
    /// Another submission or the closing of the job won the register.
    Superseded,
    /// Fewer than 2t+1 responsive parties hold the input.
    InputMissing,
    /// The time of the input does not fit that of t+1 parties.
    WrongTime,
}

/// One proposal, and the parties' answers to it.
pub(super) struct Commit<'a, E: Environment> {
    client: &'a Client<E>,
    exchange: Exchange<'a, E>,
    /// The request that also asks whether each party holds the input.
    holding_query: RequestBody,
    job: &'a JobInstance,
    bank: BankId,
    revision: u32,
    signatures: Vec<(Box<InputRecord>, (PartyId, Signature))>,
    /// The parties that have answered since the last `holding_query`, and those of them that hold the input.
    responders: PartySet,
    holders: PartySet,
    objectors: PartySet,
}

impl<'a, E: Environment> Commit<'a, E> {
    /// Sends `proposal` for the register after those of `status`.
    pub(super) fn send_proposal(
        client: &'a Client<E>,
        (job, bank, status): (&'a JobInstance, BankId, &SlotStatus),
        proposal: &InputProposal,
    ) -> Self {
        let register = (&job.get_id(), status.position);
        let signature = proposal.sign_value(&client.roster, &client.identity, register);
        let build_request = |reports_holding| RequestBody::CommitInput {
            job: job.get_id(),
            position: status.position,
            proposal: Box::new(proposal.clone()),
            signature,
            reports_holding,
        };
        Self {
            client,
            exchange: Exchange::start_without_timeouts(
                client,
                "committing the input",
                build_request(false),
            ),
            holding_query: build_request(true),
            job,
            bank,
            revision: match proposal {
                InputProposal::Input(_) => status.revision_count,
                InputProposal::Confirmation { .. } => status.revision_count.saturating_sub(1),
            },
            signatures: Vec::new(),
            responders: PartySet::default(),
            holders: PartySet::default(),
            objectors: PartySet::default(),
        }
    }

    /// Waits for the outcome while `upload` continues, and removes an upload that fails. The outcome is
    /// `InputMissing` only with `can_upload`.
    pub(super) async fn wait_for_outcome(
        mut self,
        upload: &mut Option<Upload<'_, E>>,
        can_upload: bool,
        deadline: Timestamp,
    ) -> Result<ProposalOutcome, ClientError> {
        (self.exchange).relay_once(upload.as_ref().and_then(Upload::get_gateway));
        if let Some(running_upload) = upload {
            let result = tokio::select! {
                biased;
                outcome = self.receive_outcome() => return outcome,
                result = running_upload.finish_after_proposal(deadline) => result,
            };
            if let Some(gateway) = running_upload.get_gateway() {
                self.exchange.follow_gateway(gateway);
            }
            match result {
                // The proposal may have won its register before the job closed.
                Err(ClientError::Refused(Refusal::JobClosed(_))) => *upload = None,
                result => result?,
            }
        }
        self.exchange.start_timeouts(deadline);
        let continue_upload = async {
            if let Some(upload) = upload {
                upload.serve_remaining_parties().await;
            }
            std::future::pending().await
        };
        let receive_outcome = async {
            match can_upload {
                true => self.poll_holders().await,
                false => self.receive_outcome().await,
            }
        };
        tokio::select! {
            biased;
            outcome = receive_outcome => outcome,
            outcome = continue_upload => outcome,
        }
    }

    /// Waits for the outcome, and asks in rounds who holds the input, because a holder may have stopped.
    async fn poll_holders(&mut self) -> Result<ProposalOutcome, ClientError> {
        let (quorum_size, mut timeout) = (self.client.get_quorum_size(), MISSING_INPUT_TIMEOUT / 2);
        loop {
            let ends_at = self.client.compute_scaled_deadline(timeout);
            if let Some(outcome) = self.receive_outcome_before(ends_at).await? {
                return Ok(outcome);
            }
            if ends_at >= self.exchange.get_deadline() {
                return Err(self.exchange.build_timeout_error());
            }
            if self.holders.len() < quorum_size && self.responders.len() >= quorum_size {
                return Ok(ProposalOutcome::InputMissing);
            }
            self.holders = self
                .signatures
                .iter()
                .map(|(_, (party, _))| *party)
                .collect();
            (self.responders, timeout) = (self.holders, MISSING_INPUT_TIMEOUT);
            self.exchange.replace_request(self.holding_query.clone());
        }
    }

    async fn receive_outcome(&mut self) -> Result<ProposalOutcome, ClientError> {
        let outcome = self
            .receive_outcome_before(self.exchange.get_deadline())
            .await?;
        outcome.ok_or_else(|| self.exchange.build_timeout_error())
    }

    async fn receive_outcome_before(
        &mut self,
        time: Timestamp,
    ) -> Result<Option<ProposalOutcome>, ClientError> {
        while let Some((party, answer)) = self.exchange.receive_answer_before(time).await? {
            if let Some(outcome) = self.handle_answer(party, answer) {
                return Ok(Some(outcome));
            }
        }
        Ok(None)
    }

    fn handle_answer(&mut self, party: PartyId, answer: ResponseBody) -> Option<ProposalOutcome> {
        self.responders.insert(party);
        if !matches!(answer, ResponseBody::InputMissing) {
            self.holders.insert(party);
        }
        match answer {
            ResponseBody::InputSaved(record, signature) => {
                let receipt = self.add_signature(record, party, signature)?;
                Some(ProposalOutcome::Saved(Box::new(receipt)))
            }
            ResponseBody::Superseded => Some(ProposalOutcome::Superseded),
            ResponseBody::WrongTime => {
                self.objectors.insert(party);
                self.exchange.repeat_request(party, WRONG_TIME_RETRY_DELAY);
                (self.objectors.len() > self.client.roster.get_parameters().threshold)
                    .then_some(ProposalOutcome::WrongTime)
            }
            _ => None,
        }
    }

    /// Returns the receipt once 2t+1 parties have signed `record`. A party signs only while it holds the input.
    fn add_signature(
        &mut self,
        record: Box<InputRecord>,
        party: PartyId,
        signature: Signature,
    ) -> Option<InputReceipt> {
        let (bank, revision) = (self.bank, self.revision);
        let statement = InputSaved {
            job: self.job.compute_digest(),
            bank,
            revision,
            record: &record,
        };
        verify_statement(&self.client.roster, party, &statement, &signature).ok()?;
        self.exchange.record_progress();
        self.signatures.push((record.clone(), (party, signature)));
        let matching = self.signatures.iter().filter(|(other, _)| *other == record);
        let signatures = Signatures(matching.map(|(_, signature)| *signature).collect());
        (signatures.0.len() >= self.client.get_quorum_size()).then(|| InputReceipt {
            job: self.job.clone(),
            bank,
            revision,
            record: *record,
            signatures,
        })
    }
}
