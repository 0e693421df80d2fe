//! Reads the health and metrics endpoints of local parties.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::ClusterError;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
const METRICS_TIMEOUT: Duration = Duration::from_secs(10);

/// The samples of one party by name, such as `quorate_sent_bytes_total`. Counters restart with it.
pub type Metrics = BTreeMap<String, f64>;

pub(super) fn fetch_metrics(address: SocketAddr) -> Result<Metrics, ureq::Error> {
    Ok(fetch_page(address, "metrics", METRICS_TIMEOUT)?
        .lines()
        .filter_map(|line| line.split_once(' '))
        .filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?)))
        .collect())
}

/// Returns the body of a successful HTTP response. Proxy settings are ignored.
pub(super) fn fetch_page(
    address: SocketAddr,
    path: &str,
    timeout: Duration,
) -> Result<String, ureq::Error> {
    let agent = ureq::Agent::config_builder()
        .proxy(None)
        .timeout_global(Some(timeout))
        .build()
        .new_agent();
    agent
        .get(format!("http://{address}/{path}"))
        .call()?
        .body_mut()
        .read_to_string()
}

/// Polls `is_met` until it returns true. `condition` describes it for the timeout error.
pub(super) fn wait_until(
    condition: &str,
    timeout: Duration,
    mut is_met: impl FnMut() -> Result<bool, ClusterError>,
) -> Result<(), ClusterError> {
    let started_at = Instant::now();
    while !is_met()? {
        if started_at.elapsed() >= timeout {
            return Err(ClusterError::Timeout {
                condition: condition.to_owned(),
                timeout,
            });
        }
        std::thread::sleep((started_at.elapsed() / 8).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
    Ok(())
}
