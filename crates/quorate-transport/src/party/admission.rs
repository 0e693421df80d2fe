//! Admits one process at a time for the identity key of a peer.
//!
//! Of two running processes, the one at the peer's address is admitted, because clients reach only
//! that one. If a host name resolves to both, the admitted one stays. No rule reads a clock or a
//! disk, so neither can lock out a restarted party.

use std::sync::{Arc, Weak};

use futures_util::stream::{FuturesUnordered, Stream, StreamExt};
use parking_lot::Mutex;
use quorate_types::ids::PartyId;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::greeting::read_process;
use crate::connector::{Connector, HANDSHAKE_TIMEOUT};
use crate::frame::ProcessId;
use crate::tls::ConnectionKind;

/// Is shared by the connections of one remote process, and ends with the last of them.
pub(super) struct AdmittedProcess {
    process: ProcessId,
    end: DropGuard,
}

impl AdmittedProcess {
    /// Waits until another process is admitted.
    pub(super) async fn wait_until_replaced(&self) {
        self.end.token().cancelled().await;
    }
}

/// The process of one peer that has connections to this party.
#[derive(Default)]
pub(super) struct Admission(Mutex<Weak<AdmittedProcess>>);

impl Admission {
    /// Admits `process`, and ends the connections of any other.
    pub(super) fn admit_process(&self, process: ProcessId) -> Arc<AdmittedProcess> {
        let mut current = self.0.lock();
        match current.upgrade() {
            Some(admitted) if admitted.process == process => return admitted,
            Some(replaced) => replaced.end.token().cancel(),
            None => {}
        }
        let end = CancellationToken::new().drop_guard();
        let admitted = Arc::new(AdmittedProcess { process, end });
        *current = Arc::downgrade(&admitted);
        admitted
    }

    /// Returns whether `process`, which has dialed as `party`, must yield to the admitted one.
    pub(super) async fn is_duplicate(
        &self,
        connector: &Connector,
        party: PartyId,
        process: ProcessId,
    ) -> bool {
        while let Some(end) = self.find_other_process(process) {
            let compare_address = async {
                let mut listening_processes = probe_addresses(connector, party).await;
                let mut is_at_address = false;
                while let Some(listening_process) = listening_processes.next().await {
                    if listening_process != process {
                        return true;
                    }
                    is_at_address = true;
                }
                if is_at_address {
                    return false;
                }
                // If the admitted process has stopped, its silence ends its connections by then.
                tokio::time::sleep(HANDSHAKE_TIMEOUT).await;
                true
            };
            if let Some(is_duplicate) = end.run_until_cancelled(compare_address).await {
                return is_duplicate;
            }
        }
        false
    }

    /// Returns the token that marks the end of the admitted process, unless that is `process`.
    fn find_other_process(&self, process: ProcessId) -> Option<CancellationToken> {
        let admitted = self.0.lock().upgrade()?;
        (admitted.process != process).then(|| admitted.end.token().clone())
    }
}

/// Probes all IP addresses of `party` in parallel, and yields the process of each that answers.
pub(super) async fn probe_addresses(
    connector: &Connector,
    party: PartyId,
) -> impl Stream<Item = ProcessId> + Unpin {
    let probe_address = |address| async move {
        let (mut stream, _) = connector
            .dial_addresses(party, &[address], ConnectionKind::Probe)
            .await
            .ok()?;
        Some(read_process(&mut stream).await.ok()?.0)
    };
    let addresses = connector.resolve_party(party).await.unwrap_or_default();
    FuturesUnordered::from_iter(addresses.into_iter().map(probe_address))
        .filter_map(std::future::ready)
}
