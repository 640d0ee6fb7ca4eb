//! The record of each task's other operator.

use state::{
    Format,
    control::{Put, PutTask, SetHelperLink, Software},
};

use crate::harness::*;

#[test]
fn the_raise_keeps_what_each_task_knew_of_its_partner() {
    scenario(Setup { format: Format::PREVIOUS, ..Setup::new(DRAFTS.map(TaskSpec::new)) }, async |sim| {
        let are_known = || {
            sim.leader.metadata().partners.values().all(|it| it.is_splitsum() && !it.helper_keys.is_empty())
        };
        until("each Helper is known", async || are_known()).await;
        let partners =
            || [&sim.leader, &sim.helper].map(|cluster| format!("{:?}", cluster.metadata().partners));
        let before = partners();
        sim.wire.proxy(|_| Act::Unreachable);
        sim.raise_formats().await;
        assert_eq!(partners(), before);
        assert_eq!([&sim.leader, &sim.helper].map(|cluster| cluster.metadata().partners.len()), [2, 2]);
        sim.heal();
        for task in sim.tasks() {
            let (time, batch) = sim.past(&task);
            sim.store(&task, time, 2).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 2);
        }
    });
}

#[test]
fn neither_a_new_link_nor_a_file_lowers_what_a_helper_runs() {
    each_draft(async |sim, task| {
        sim.wire.proxy(|_| Act::Unreachable);
        let settings = task.leader_settings(&sim.helper);
        let link = settings.helper.clone().unwrap();
        sim.leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
        sim.leader.order(&PutTask { settings, software: Software::Other, how: Put::Add }).await.unwrap();
        assert!(sim.leader.metadata().partner_of(task.key).unwrap().is_splitsum());
    });
}
