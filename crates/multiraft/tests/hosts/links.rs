//! A preferred leader whose links work in one direction only.

use crate::rig::*;

/// Node 1 loses the lead, is not given it again while `calls` fail, and gets it back afterwards.
fn assert_stands_back(calls: &[(u32, u32)]) {
    let rig = Rig::grown(3, Timing::default());
    rig.cut_calls(calls);
    until("another node leads", || rig.leads(2) || rig.leads(3));
    until("the others are served", || rig.try_read(2, A_WHILE).is_ok() && rig.try_read(3, A_WHILE).is_ok());
    let term = || rig.status(2).unwrap().term;
    until("the lead stays where it is", || {
        let before = term();
        std::thread::sleep(3 * A_WHILE);
        term() == before
    });
    rig.cut(&[]);
    rig.await_leader(1);
}

#[test]
fn a_leader_that_cannot_be_called_hands_over() {
    assert_stands_back(&[(2, 1), (3, 1)]);
}

#[test]
fn a_node_that_cannot_call_is_not_handed_the_lead() {
    assert_stands_back(&[(1, 2), (1, 3)]);
}
