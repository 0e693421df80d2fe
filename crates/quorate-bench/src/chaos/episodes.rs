//! The fault schedule: a period without faults, then episodes in random order.
//!
//! It keeps the promises' assumptions: no job sees damaged disks at more than t parties, unless
//! the cluster has reported each of them as safe to stop.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use quorate_sim::history::FaultKind::{self, *};
use quorate_types::ids::{MemberId, PartyId, PartySet};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Run;
use super::injector::{ActiveFault, wait_until};
use super::load::{CALL_TIMEOUT, draw_duration};
use super::recording::RECOVERY_TIME;
use crate::faults::get_slack;

const MAX_NO_FAULT_DURATION: Duration = Duration::from_secs(60);
const CHURN_DURATION: Duration = Duration::from_secs(15);
const MAX_FAULT_DURATION: Duration = Duration::from_secs(6);
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(12);
/// Faults that are meant to overlap start up to this long after each other.
const MAX_START_GAP: Duration = Duration::from_millis(400);
/// A fault that starts within this time of a job's creation may hit any step of its preparation.
const MAX_PREPARATION_DURATION: Duration = Duration::from_secs(3);
/// The longest deadline, the 30 s of P4, and the time of a job.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(75);

/// How often the episode for dealt randomness runs at most, until it has reached every case.
const MAX_DEALER_EPISODE_COUNT: usize = 8;
/// Long enough for segments to be claimed without the parties that are down.
const DEALER_OUTAGE_DURATION: Duration = Duration::from_secs(3);
const EPOCH_TIMEOUT: Duration = Duration::from_secs(10);

const OUTAGE_KINDS: &[FaultKind] = &[Kill, Kill, Freeze, Freeze, Partition, OneWayCut];
const DEGRADATION_KINDS: &[FaultKind] = &[
    LinkCut,
    SlowLink,
    SlowLink,
    FullDisk,
    #[cfg(target_os = "linux")]
    DiskErrors,
];
const STORAGE_KINDS: &[FaultKind] = &[
    FullDisk,
    #[cfg(target_os = "linux")]
    DiskErrors,
];
const DAMAGE_KINDS: &[FaultKind] = &[LostDisk, RestoredDisk, CorruptedDisk];

#[derive(Clone, Copy, Debug)]
enum Episode {
    /// Short faults move from party to party, at n-(2t+1) parties at a time.
    Churn,
    /// n-(2t+1) parties fail until all jobs in progress have ended.
    ExactQuorum,
    /// n-(2t+1) parties are killed, and a link among the others is cut.
    CutInsideQuorum,
    /// The network splits into two sides, of which none may have a quorum.
    Split,
    /// More than n-(2t+1) parties fail.
    BelowQuorum,
    /// One quorum works alone, all parties are killed, and the most different quorum restarts.
    TotalRestart,
    /// Parties die while new jobs are prepared, and some restart before the submissions.
    KillsBeforeSubmissions,
    /// n-(2t+1) parties fail in any way before the submissions of new jobs, until those have ended.
    FaultsBeforeSubmissions,
    /// The same with slow links, which the banks' clients share.
    SlowSubmissions,
    /// Every party in turn loses its disk, as soon as the cluster status says that it is safe to stop.
    RollingWipe,
    /// Dealers fail while the parties that lack their dealings return, and again in the new epoch.
    DealerFailures,
    /// The disks of more than n-(2t+1) parties are full or fail.
    StorageOutage,
    /// The disks of n-(2t+1) parties are full or fail, and further parties are unresponsive.
    MixedStorageOutage,
}

/// Each episode, and whether it damages disks.
const EPISODES: [(Episode, bool); 15] = [
    (Episode::KillsBeforeSubmissions, false),
    (Episode::KillsBeforeSubmissions, true),
    (Episode::FaultsBeforeSubmissions, false),
    (Episode::SlowSubmissions, false),
    (Episode::Churn, false),
    (Episode::Churn, true),
    (Episode::ExactQuorum, false),
    (Episode::ExactQuorum, true),
    (Episode::CutInsideQuorum, false),
    (Episode::Split, false),
    (Episode::BelowQuorum, false),
    (Episode::BelowQuorum, true),
    (Episode::TotalRestart, false),
    (Episode::TotalRestart, true),
    (Episode::RollingWipe, true),
];

/// Injects faults for the duration of the run. An error is a stall or a party that has exited.
pub fn run_episodes(run: &Run) -> anyhow::Result<()> {
    let duration = run.options.chaos.duration;
    let random = &mut run.create_random(0);
    sleep((duration / 5).min(MAX_NO_FAULT_DURATION));
    wait_for_jobs(run, run.jobs.get_started_count(), CALL_TIMEOUT)?;
    run.members.start.cancel();
    let mut damaged_job_count = run_dealer_episodes(run)?;
    let mut pending_episodes = Vec::new();
    loop {
        if pending_episodes.is_empty() {
            pending_episodes.extend(EPISODES);
            pending_episodes.shuffle(random);
        }
        let (episode, has_damage) = pending_episodes.pop().context("no episode")?;
        if has_damage {
            wait_for_jobs(run, damaged_job_count, PROGRESS_TIMEOUT)?;
        }
        let name = format!(
            "{episode:?}{}",
            if has_damage {
                " with damaged disks"
            } else {
                ""
            }
        );
        let job_count = run.jobs.get_started_count();
        (run.recorder).print_progress(&format!("{job_count} jobs started; {name}"));
        let mut script = Script::new(run, has_damage, random);
        script.run_episode(episode).context(name)?;
        run.sample_dealing(run.testbed.cluster.get_parties());
        if has_damage {
            damaged_job_count = run.jobs.get_started_count();
        }
        if run.recorder.get_time() >= duration {
            for episode in [Episode::StorageOutage, Episode::MixedStorageOutage] {
                let name = format!("{episode:?}");
                run.recorder.print_progress(&name);
                let mut script = Script::new(run, false, random);
                script.run_episode(episode).context(name)?;
            }
            return Ok(());
        }
        sleep(draw_duration(RECOVERY_TIME * 2, random));
    }
}

/// With dealt randomness, fails dealers until the metrics show every case. Returns the number of
/// jobs that may have seen damaged disks.
fn run_dealer_episodes(run: &Run) -> anyhow::Result<u64> {
    let mut damaged_job_count = 0;
    if !run.is_dealt() || get_slack(&run.testbed.cluster) == 0 {
        return Ok(damaged_job_count);
    }
    let random = &mut run.create_random(u64::MAX);
    for _ in 0..MAX_DEALER_EPISODE_COUNT {
        wait_for_jobs(run, damaged_job_count, PROGRESS_TIMEOUT)?;
        run.recorder.print_progress("DealerFailures");
        let mut script = Script::new(run, false, random);
        (script.run_episode(Episode::DealerFailures)).context("DealerFailures")?;
        damaged_job_count = run.jobs.get_started_count();
        sleep(RECOVERY_TIME);
        run.sample_dealing(run.testbed.cluster.get_parties());
        if run.dealing.list_missing_cases().is_empty() {
            return Ok(damaged_job_count);
        }
    }
    let names = run.dealing.list_missing_cases();
    bail!("{names:?} are still zero after {MAX_DEALER_EPISODE_COUNT} episodes of dealer failures")
}

pub fn wait_for_jobs(run: &Run, job_count: u64, timeout: Duration) -> anyhow::Result<()> {
    let condition = format!("the first {job_count} jobs have ended");
    wait_until(&condition, timeout, || Ok(run.jobs.have_ended(job_count)))
}

/// The random choices of one episode.
struct Script<'a> {
    run: &'a Run,
    /// All parties, in random order.
    parties: Vec<PartyId>,
    /// The parties whose faults damage their disks. They are the first of `parties`.
    damaged_parties: PartySet,
    /// The number of parties that may be unresponsive.
    slack: usize,
    random: ChaCha8Rng,
}

impl<'a> Script<'a> {
    fn new(run: &'a Run, has_damage: bool, random: &mut impl Rng) -> Self {
        let cluster = &run.testbed.cluster;
        let mut parties = Vec::from_iter(cluster.get_parties().iter());
        parties.shuffle(random);
        let slack = get_slack(&run.testbed.cluster);
        let damage_count = match has_damage {
            true => slack.min(cluster.get_roster().get_parameters().threshold),
            false => 0,
        };
        Self {
            run,
            damaged_parties: parties[..damage_count].iter().copied().collect(),
            parties,
            slack,
            random: ChaCha8Rng::from_rng(random),
        }
    }

    fn run_episode(&mut self, episode: Episode) -> anyhow::Result<()> {
        let (run, party_count) = (self.run, self.parties.len());
        let faults = match episode {
            Episode::Churn => return self.run_churn(),
            Episode::RollingWipe => return self.wipe_parties_in_turn(),
            Episode::ExactQuorum => {
                let kinds = [OUTAGE_KINDS, DEGRADATION_KINDS].concat();
                let faults = self.start_faults(self.slack, &kinds)?;
                sleep(RECOVERY_TIME);
                self.wait_for_current_jobs();
                faults
            }
            Episode::CutInsideQuorum => {
                let mut faults = run.kill_parties(self.select_parties(0..self.slack))?;
                let kind = if self.random.random() {
                    LinkCut
                } else {
                    OneWayCut
                };
                let end = self.select_parties(self.slack..self.slack + 1);
                faults.push(run.start_partition(
                    kind,
                    end,
                    &[run.testbed.cluster.get_member(self.parties[self.slack + 1])],
                )?);
                self.wait_for_current_jobs();
                faults
            }
            Episode::Split => {
                let side_size = self.random.random_range(1..=party_count / 2);
                let others = self.parties[side_size..]
                    .iter()
                    .map(|&party| run.testbed.cluster.get_member(party));
                let desk = self
                    .random
                    .random_bool(0.5)
                    .then(|| run.testbed.desk.get_member());
                let others: Vec<MemberId> = others.chain(desk).collect();
                let fault =
                    run.start_partition(Partition, self.select_parties(0..side_size), &others)?;
                sleep(draw_duration(MAX_OUTAGE_DURATION, &mut self.random));
                vec![fault]
            }
            Episode::BelowQuorum => {
                let fault_count = self.random.random_range(self.slack + 1..=party_count);
                let faults = self.start_faults(fault_count, OUTAGE_KINDS)?;
                sleep(draw_duration(MAX_OUTAGE_DURATION, &mut self.random));
                faults
            }
            Episode::KillsBeforeSubmissions => {
                let restart_count = self.random.random_range(0..=self.slack);
                self.fail_before_submissions(&[Kill], restart_count)?
            }
            Episode::FaultsBeforeSubmissions => {
                self.fail_before_submissions(&[OUTAGE_KINDS, DEGRADATION_KINDS].concat(), 0)?
            }
            Episode::SlowSubmissions => self.fail_before_submissions(&[SlowLink], 0)?,
            Episode::TotalRestart => self.restart_cluster()?,
            Episode::DealerFailures => self.fail_dealers()?,
            Episode::StorageOutage => {
                run.storage_outage.record_start(run.recorder.get_time());
                let fault_count = self.random.random_range(self.slack + 1..=party_count);
                let faults = self.start_faults(fault_count, STORAGE_KINDS)?;
                sleep(draw_duration(MAX_OUTAGE_DURATION, &mut self.random));
                faults
            }
            Episode::MixedStorageOutage => {
                let mut faults = self.start_faults(self.slack, STORAGE_KINDS)?;
                self.parties.rotate_left(self.slack);
                let other_count = self.random.random_range(1..=party_count - self.slack);
                faults.extend(self.start_faults(other_count, OUTAGE_KINDS)?);
                sleep(draw_duration(MAX_OUTAGE_DURATION, &mut self.random));
                faults
            }
        };
        run.end_faults(faults)?;
        run.wait_until_ready(self.select_parties(0..party_count))?;
        run.storage_outage.record_end(run.recorder.get_time());
        Ok(())
    }

    /// Starts faults between the creation and the submissions of new jobs, and ends the first
    /// `ended_count` of them there too. Returns the others when the jobs have ended.
    fn fail_before_submissions(
        &mut self,
        kinds: &[FaultKind],
        ended_count: usize,
    ) -> anyhow::Result<Vec<ActiveFault>> {
        let gate = self.run.gate.close_gate();
        wait_until("a new job is created", PROGRESS_TIMEOUT, || {
            Ok(gate.get_waiting_count() > 0)
        })?;
        sleep(draw_duration(MAX_PREPARATION_DURATION, &mut self.random));
        let mut faults = self.start_faults(self.slack, kinds)?;
        self.run.end_faults(faults.drain(..ended_count).collect())?;
        drop(gate);
        self.wait_for_current_jobs();
        Ok(faults)
    }

    /// Returns the faults of the parties that have not restarted.
    fn restart_cluster(&mut self) -> anyhow::Result<Vec<ActiveFault>> {
        let (run, slack, party_count) = (self.run, self.slack, self.parties.len());
        let mut restarted =
            run.kill_parties(self.select_parties(party_count - slack..party_count))?;
        sleep(draw_duration(MAX_FAULT_DURATION, &mut self.random));
        let damage_count = self.damaged_parties.len();
        let mut remaining = self.start_faults(damage_count, OUTAGE_KINDS)?;
        let mut killed =
            run.kill_parties(self.select_parties(damage_count..party_count - slack))?;
        // The parties that stay down are the damaged ones, and then any that were killed last.
        remaining.extend(killed.drain(..slack - damage_count));
        restarted.extend(killed);
        sleep(draw_duration(MAX_FAULT_DURATION, &mut self.random));
        run.end_faults(restarted)?;
        self.wait_for_current_jobs();
        Ok(remaining)
    }

    /// Returns the faults that have not ended.
    fn fail_dealers(&mut self) -> anyhow::Result<Vec<ActiveFault>> {
        let (run, slack, party_count) = (self.run, self.slack, self.parties.len());
        let [first, second, third] =
            [0, 1, 2].map(|index| self.select_parties(index * slack..(index + 1) * slack));
        let first_faults = run.kill_parties(first)?;
        sleep(DEALER_OUTAGE_DURATION);
        let second_faults = run.kill_parties(second)?;
        let witness = self.select_parties(party_count - 1..party_count);
        run.sample_dealing(witness);
        let epoch_count = run.dealing.count_epoch_changes();
        run.end_faults(first_faults)?;
        let started_at = Instant::now();
        wait_until("an epoch starts", 2 * EPOCH_TIMEOUT, || {
            run.sample_dealing(witness);
            Ok(run.dealing.count_epoch_changes() > epoch_count
                || started_at.elapsed() > EPOCH_TIMEOUT)
        })?;
        // The claims of the new epoch take a few hops, and the kill must fall after some of them.
        sleep(draw_duration(2 * MAX_START_GAP, &mut self.random));
        let third_faults = run.kill_parties(third)?;
        run.end_faults(second_faults)?;
        self.wait_for_current_jobs();
        run.sample_dealing(first | second);
        run.end_faults(third_faults)?;
        run.wait_until_ready(self.select_parties(0..party_count))?;
        Ok(vec![run.start_fault(
            RestoredDisk,
            self.parties[party_count - 1],
            &mut self.random,
        )?])
    }

    fn wipe_parties_in_turn(&mut self) -> anyhow::Result<()> {
        let (run, runtime) = (self.run, tokio::runtime::Handle::current());
        let desk = &run.testbed.desk;
        for &party in &self.parties {
            wait_until(
                &format!("{party} is safe to stop"),
                PROGRESS_TIMEOUT,
                || {
                    let status = runtime
                        .block_on(desk.get_cluster_status(desk.compute_deadline(CALL_TIMEOUT)))?;
                    Ok(status.parties[party.to_index()].is_safe_to_stop)
                },
            )?;
            run.end_faults(vec![run.start_fault(LostDisk, party, &mut self.random)?])?;
        }
        Ok(())
    }

    /// Divides the parties into `slack` groups, each of which has one fault at a time.
    fn run_churn(&mut self) -> anyhow::Result<()> {
        // Without a pause, a party may still be catching up when the next one fails.
        let pause = RECOVERY_TIME * self.random.random_range(0..=1);
        let seeds: Vec<u64> = (0..self.slack).map(|_| self.random.random()).collect();
        let script = &*self;
        std::thread::scope(|scope| {
            let spawn_group = |(index, seed)| {
                let parties = script.parties.iter().copied().skip(index);
                let group = Vec::from_iter(parties.step_by(script.slack));
                scope.spawn(move || script.churn_group(&group, pause, seed))
            };
            let threads: Vec<_> = seeds.into_iter().enumerate().map(spawn_group).collect();
            (threads.into_iter())
                .try_for_each(|thread| thread.join().map_err(|_| anyhow!("a thread panicked"))?)
        })
    }

    fn churn_group(&self, group: &[PartyId], pause: Duration, seed: u64) -> anyhow::Result<()> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let kinds = [OUTAGE_KINDS, DEGRADATION_KINDS].concat();
        let started_at = Instant::now();
        for &party in group.iter().cycle() {
            let kind = draw_kind(self.damaged_parties.contains(party), &kinds, random)?;
            let fault = self.run.start_fault(kind, party, random)?;
            sleep(draw_duration(MAX_FAULT_DURATION, random));
            self.run.end_faults(vec![fault])?;
            self.run.wait_until_ready(PartySet::from_iter([party]))?;
            if started_at.elapsed() >= CHURN_DURATION {
                break;
            }
            sleep(pause);
        }
        Ok(())
    }

    /// Starts a fault at each of the first `fault_count` parties.
    fn start_faults(
        &mut self,
        fault_count: usize,
        kinds: &[FaultKind],
    ) -> anyhow::Result<Vec<ActiveFault>> {
        let random = &mut self.random;
        let max_gap = MAX_START_GAP * random.random_range(0..=1);
        let start_fault = |&party: &PartyId| {
            sleep(draw_duration(max_gap, random));
            let kind = draw_kind(self.damaged_parties.contains(party), kinds, random)?;
            self.run.start_fault(kind, party, random)
        };
        self.parties[..fault_count]
            .iter()
            .map(start_fault)
            .collect()
    }

    /// A stall is recorded and the episode goes on, so that the history shows what ends the stall.
    fn wait_for_current_jobs(&self) {
        let job_count = self.run.jobs.get_started_count();
        if let Err(error) = wait_for_jobs(self.run, job_count, PROGRESS_TIMEOUT) {
            self.run.recorder.report_anomaly(format!("{error:#}"));
        }
    }

    fn select_parties(&self, range: std::ops::Range<usize>) -> PartySet {
        self.parties[range].iter().copied().collect()
    }
}

fn draw_kind(
    is_damaged: bool,
    kinds: &[FaultKind],
    random: &mut impl Rng,
) -> anyhow::Result<FaultKind> {
    let kinds = if is_damaged { DAMAGE_KINDS } else { kinds };
    kinds.choose(random).copied().context("no kind of fault")
}
