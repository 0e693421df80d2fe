//! One party and a creator together get no follow-up beyond the budget.

use quorate_api::follow_up::BudgetEntry;

use super::claimed_values::{CLAIMS, FIRST_INDEX, forge_claim, spread_claims};
use crate::cluster::sleep_seconds;
use crate::follow_ups::altered_clients::alter_definition;
use crate::follow_ups::{
    TOP, build_policy, create_follow_up, parse_id, run_parents, start_cluster,
};

const SECOND_ENTRY_INDEX: [u8; 4] = [5, 1, 0, 0];

#[tokio::test(start_paused = true)]
async fn a_signed_follow_up_beyond_the_budget_is_never_created() {
    for (claim, has_entry) in CLAIMS
        .into_iter()
        .flat_map(|claim| [(claim, false), (claim, true)])
    {
        let cluster = &start_cluster(false, build_policy(1)).await;
        run_parents(cluster).await;
        let job = &create_follow_up(cluster, ("first", "source"), TOP)
            .await
            .unwrap();
        let definition = alter_definition(cluster, (job, "second"), |_| {});
        if has_entry {
            let first = BudgetEntry::new(None, job.instance.definition.clone()).unwrap();
            let entry = BudgetEntry::new(Some(&first), definition.clone()).unwrap();
            forge_claim(cluster, claim, ("jsource", SECOND_ENTRY_INDEX), entry);
        }
        forge_claim(cluster, claim, ("jsecond", FIRST_INDEX), definition);
        spread_claims(cluster).await;
        sleep_seconds(10).await;
        let status = cluster
            .desk
            .get_status(&parse_id("second"), cluster.get_deadline())
            .await;
        assert!(status.is_err(), "{claim:?}: {status:?}");
    }
}
