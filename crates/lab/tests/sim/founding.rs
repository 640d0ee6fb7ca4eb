//! Groups whose founding fails.

use dap::Draft;
use state::NodeId;
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn a_founder_gives_its_order_back_after_a_restart_but_not_each_time_that_it_fails() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (leader, founder) = (&sim.leader, NodeId(4));
        let scrapped = || leader.metadata().placement.scrapped.len();
        let before = scrapped();
        leader.add_node().await;
        leader.host(founder, |host| host.cannot_found = true);
        leader.add_node().await;
        leader.add_node().await;
        sleep(secs(50)).await;
        assert_eq!((leader.lanes().len(), scrapped()), (5, before), "it goes through orders");

        leader.host(founder, |host| host.cannot_found = false);
        leader.restart(founder);
        sleep(secs(40)).await;
        assert_eq!((leader.lanes().len(), scrapped()), (6, before + 1), "the order waits for its timer");
    });
}
