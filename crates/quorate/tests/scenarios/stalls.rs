//! A client's requests, downloads and uploads end while a quorum is there.

mod downloads;
mod lane_counts;
mod pages;
mod requests;
mod unknown_commits;
mod uploads;

use std::collections::VecDeque;
use std::time::Duration;

use quorate_client::{Job, JobParameters};
use quorate_files::{Counterparty, CounterpartyList};
use quorate_protocol::directory::DirectoryConfig;

use crate::amendments::choose_parameters;
use crate::cluster::{Cluster, build_parameters};
use crate::world::{LATENCY, Packet};

const LONG_DEADLINE: Duration = Duration::from_secs(3600);

/// Starts four parties and a job that stays open.
async fn start_job(is_dealt: bool) -> (Cluster, Job) {
    let parameters = choose_parameters(is_dealt);
    let cluster = Cluster::start_with_parameters(parameters, DirectoryConfig::default()).await;
    let parameters = JobParameters {
        deadline: LONG_DEADLINE,
        ..build_parameters("daily")
    };
    let job = cluster.create_job(&parameters).await.unwrap();
    (cluster, job)
}

/// Creates a job whose list has `row_count` rows of about `name_bytes` each.
async fn create_large_job(cluster: &Cluster, size: (usize, usize), deadline: Duration) -> Job {
    create_named_large_job(cluster, "large", size, deadline).await
}

async fn create_named_large_job(
    cluster: &Cluster,
    id: &str,
    (row_count, name_bytes): (usize, usize),
    deadline: Duration,
) -> Job {
    let build_counterparty = |index| Counterparty {
        id: format!("C{index}"),
        name: "n".repeat(name_bytes),
        group_id: None,
    };
    let list = CounterpartyList::new((0..row_count).map(build_counterparty).collect()).unwrap();
    let parameters = JobParameters::new_report(id.parse().unwrap(), list, &Default::default());
    let parameters = JobParameters {
        deadline,
        ..parameters.unwrap()
    };
    cluster.create_job(&parameters).await.unwrap()
}

impl Cluster {
    /// Runs `steps`. The packets for which `get_size_bytes` returns a value share one link with this
    /// bandwidth. Returns the output of `steps`, its duration, and the bytes that were queued on the link.
    pub async fn run_with_slow_link<T>(
        &self,
        bytes_per_second: usize,
        get_size_bytes: impl Fn(&Packet) -> Option<usize>,
        steps: impl Future<Output = T>,
    ) -> (T, Duration, usize) {
        let (started_at, mut total_bytes) = (self.lock_world().now, 0);
        let delay_packets = async {
            let (mut queue, mut free_at) = (VecDeque::new(), started_at);
            tokio::time::sleep(LATENCY / 2).await;
            loop {
                {
                    let world = &mut *self.lock_world();
                    for packet in std::mem::take(&mut world.packets) {
                        let Some(size_bytes) = get_size_bytes(&packet) else {
                            world.packets.push_back(packet);
                            continue;
                        };
                        let seconds = size_bytes as f64 / bytes_per_second as f64;
                        free_at = free_at.max(world.now) + Duration::from_secs_f64(seconds);
                        total_bytes += size_bytes;
                        queue.push_back((free_at, packet));
                    }
                    while queue.front().is_some_and(|(time, _)| *time <= world.now) {
                        (world.packets).extend(queue.pop_front().map(|(_, packet)| packet));
                    }
                }
                tokio::time::sleep(LATENCY).await;
            }
        };
        let output = tokio::select! {
            biased;
            output = steps => output,
            () = delay_packets => unreachable!(),
        };
        (output, self.lock_world().now - started_at, total_bytes)
    }
}
