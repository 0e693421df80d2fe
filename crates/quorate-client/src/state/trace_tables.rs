//! A trace as text.

use std::collections::BTreeMap;

use quorate_api::trace::Activity;
use quorate_files::align_columns;

use super::trace::{JobTrace, Load, PartyTimes, get_percentile};

fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = Vec::from_iter(std::iter::once(header.map(str::to_owned)).chain(rows));
    align_columns(&rows, &[], usize::MAX)
}

/// Returns the activities with the largest values first.
fn format_activities(values: &BTreeMap<Activity, f64>, precision: usize) -> String {
    let mut values = Vec::from_iter(values.iter().filter(|(_, value)| **value >= 0.005));
    values.sort_by(|left, right| right.1.total_cmp(left.1));
    let items = (values.iter()).map(|(activity, value)| format!("{activity} {value:.precision$}"));
    Vec::from_iter(items).join(", ")
}

impl JobTrace {
    /// Returns the phases, the load of the parties, and the activities of the jobs.
    pub fn format_tables(&self) -> String {
        let Some(started_at) = &self.started_at else {
            return "No party has a trace: no bank has submitted, or the parties have restarted since".to_owned();
        };
        let phases = self.phases.iter().map(|phase| {
            let [p50, p90, last] = [phase.p50_seconds, phase.p90_seconds, phase.last_seconds]
                .map(|seconds| format!("{seconds:.2}"));
            let count = phase.machine_count.to_string();
            [
                phase.name.clone(),
                count,
                p50,
                p90,
                last,
                phase.last_machine.clone(),
            ]
        });
        let loads = [
            self.format_load("until 90% of the banks had saved", |party| {
                party.upload_load
            }),
            self.format_load("from then on", |party| party.computation_load),
        ];
        let load_header = [
            "median (maximum) of the parties",
            "seconds",
            "cores %",
            "event loop %",
            "disk %",
            "sending %",
            "Mbit/s out",
            "Mbit/s in",
        ];
        let mut activities = vec![(
            "seconds per job, all parties".to_owned(),
            format_activities(&self.activity_seconds, 2),
        )];
        let last_name = self.phases.last().map(|phase| &phase.last_machine);
        for party in &self.parties {
            if Some(&party.name) == last_name {
                let label = format!("seconds per job, {}", party.name);
                activities.push((label, format_activities(&party.activity_seconds, 2)));
            }
            if !party.current_activities.is_empty() {
                let counts =
                    (party.current_activities.iter()).map(|(&key, &count)| (key, count as f64));
                let label = format!("unfinished jobs, {}", party.name);
                activities.push((label, format_activities(&counts.collect(), 0)));
            }
        }
        [
            format!("Times are seconds since the first submission, at {started_at}\n"),
            format_table(
                [
                    "phase ended",
                    "machines",
                    "half",
                    "90%",
                    "last",
                    "last machine",
                ],
                phases,
            ),
            format_table(load_header, loads.into_iter().flatten()),
            format_table(
                ["computing or waiting", ""],
                activities.into_iter().map(<[String; 2]>::from),
            ),
        ]
        .join("\n")
    }

    fn format_load(
        &self,
        label: &str,
        select: fn(&PartyTimes) -> Option<Load>,
    ) -> Option<[String; 8]> {
        let format_column = |get_value: fn(Load) -> f64| {
            let mut values = Vec::from_iter(self.parties.iter().filter_map(select).map(get_value));
            values.sort_by(f64::total_cmp);
            Some(format!(
                "{:.0} ({:.0})",
                get_percentile(&values, 50)?,
                values.last()?
            ))
        };
        let seconds = self
            .parties
            .iter()
            .filter_map(select)
            .map(|load| load.seconds);
        Some([
            label.to_owned(),
            format!("{:.2}", seconds.reduce(f64::max)?),
            format_column(|load| load.cpu_percent)?,
            format_column(|load| load.event_loop_percent)?,
            format_column(|load| load.disk_percent)?,
            format_column(|load| load.sending_percent)?,
            format_column(|load| load.sent_mbit)?,
            format_column(|load| load.received_mbit)?,
        ])
    }
}
