//! The floor applies to each counterparty, before a bank adds up a group.

use quorate_client::JobOptions;
use quorate_files::Exposures;

use super::{format_rows, parse_id};
use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn a_report_and_a_set_floor_each_counterparty_of_a_group() {
    let cluster = &Cluster::start_default().await;
    let reports = "[[report]]\nname = 'groups'\ngroup_by = 'group_id'\n";
    for (id, reports) in [("single", None), ("set", Some(reports))] {
        let mut options = JobOptions {
            floor: true,
            reports: reports.map(str::to_owned),
            ..JobOptions::default()
        };
        let list = b"counterparty_id,group_id\nP,\nS,P\nO,\n";
        let list = options.parse_list("list", list).unwrap();
        let parameters = options.build_report(parse_id(id), list).unwrap();
        let job = cluster.create_job(&parameters).await.unwrap();
        let rows = [("P", "200"), ("S", "-250"), ("S", "100"), ("O", "100")];
        let exposures = Exposures::from_rows("input", rows.into_iter()).unwrap();
        for bank in &cluster.banks {
            let values = job.compute_values(&exposures).unwrap();
            let receipt = bank.submit_input(&job, values, false, cluster.get_deadline());
            receipt.await.unwrap();
        }
        assert_eq!(format_rows(cluster, id, None).await, "P=800 O=400");
    }
}
