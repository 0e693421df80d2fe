//! The order of the counterparties that a caller has downloaded, which its vectors follow.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quorate_client::{ClientError, Job, JobId};

/// The hash of the IDs of the latest download, by job or series. A restatement belongs to its series.
#[derive(Clone, Default)]
pub(crate) struct ListOrders(Arc<Mutex<HashMap<JobId, u64>>>);

impl ListOrders {
    pub(crate) fn record_order(&self, job: &Job) -> Result<(), ClientError> {
        let hash = hash_order(job)?;
        self.lock_hashes().insert(get_order_key(job), hash);
        Ok(())
    }

    /// Refuses a vector for `job` if an amendment lies between `job` and the latest download.
    pub(crate) fn check_order(&self, job: &Job) -> Result<(), ClientError> {
        let (id, hash) = (job.get_id(), hash_order(job)?);
        match self.lock_hashes().get(&get_order_key(job)) {
            Some(&expected) if expected != hash => Err(ClientError::InvalidInput(format!(
                "the list of {id} is not the one that get_counterparties last returned, so the vector may be in another order; download the list again, or pass a mapping from IDs to amounts"
            ))),
            _ => Ok(()),
        }
    }

    fn lock_hashes(&self) -> MutexGuard<'_, HashMap<JobId, u64>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn get_order_key(job: &Job) -> JobId {
    let specification = job.instance.get_specification();
    let source = (specification.get_restatement()).map(|restatement| &restatement.source);
    source.unwrap_or(&specification.id).with_occurrence(None)
}

fn hash_order(job: &Job) -> Result<u64, ClientError> {
    let mut hasher = DefaultHasher::new();
    for row in job.require_counterparties()?.iter_counterparties() {
        row.id.hash(&mut hasher);
    }
    Ok(hasher.finish())
}
