//! Runs the [policy](super::policy) against a model Helper, in every order in which things can happen.
//!
//! The path may drop, delay or repeat any request, and may put any refusal or any unreadable or impossible reply in place of
//! the Helper's. It cannot forge a MAC or a sound answer. An attempt may stop after any step, and another then begins.

use std::collections::HashSet;

use super::policy::*;
use crate::leader::aggregation::failure::{Objection, Wait};

/// What the Helper has under the job's name. The first to arrive stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stored {
    #[default]
    Nothing,
    Counted,
    /// A cancellation, or the fence.
    ShutOut,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    stored: Stored,
    /// A send of the job has left, and may arrive at any time.
    job_has_left: bool,
    /// So has a cancellation or a fence.
    bar_has_left: bool,
    /// Against DAP-09, the Helper takes any number of bodies for one ID.
    ignores_ids: bool,
}

const OBJECTIONS: [Reply; 2] = [Reply::Objects(Objection::Invalid), Reply::Objects(Objection::TooLarge)];

impl World {
    fn receive(self, request: Stored) -> Self {
        let is_kept = self.stored == Stored::Nothing && !(self.ignores_ids && request == Stored::ShutOut);
        if is_kept { Self { stored: request, ..self } } else { self }
    }

    /// What comes of `action` over a sound path, at a Helper that may have an `objection` to the job.
    fn honest(self, helper: Helper, objection: Option<Reply>, action: Action) -> (Self, Event) {
        let world = match action {
            Action::Send if objection.is_none() => self.sent(action).receive(Stored::Counted),
            Action::Cancel | Action::Fence => self.sent(action).receive(Stored::ShutOut),
            _ => self.sent(action),
        };
        let has_receipt = matches!(helper, Helper::Splitsum { .. });
        let event = match (action, world.stored) {
            (Action::CheckSize, _) => Event::Sized(Size::Fits),
            (Action::Send, Stored::Counted) => Event::Sent(Reply::Verdicts { has_receipt, is_sound: true }),
            (Action::Send, _) => Event::Sent(objection.unwrap_or(Reply::Conflict)),
            (Action::Ask | Action::Cancel, Stored::Counted) => Event::Told(Word::Verdicts),
            (Action::Ask | Action::Cancel, Stored::ShutOut) => Event::Told(Word::Cancelled),
            (Action::Ask | Action::Cancel, Stored::Nothing) => Event::Told(Word::Nothing),
            (Action::Test, _) => Event::Tested { passed: true },
            (Action::Compare, _) => Event::Compared { others_pass: true },
            (Action::Fence | Action::CheckFence, _) if self.ignores_ids => Event::Fenced(FenceReply::Taken),
            (Action::Fence, Stored::ShutOut) => Event::Fenced(FenceReply::Taken),
            (Action::CheckFence, Stored::Nothing) => panic!("the check would take the job's ID, for good"),
            (Action::Fence | Action::CheckFence, _) => Event::Fenced(FenceReply::Conflict),
            (last, _) => panic!("{last:?} has no answer"),
        };
        (world, event)
    }

    fn sent(mut self, action: Action) -> Self {
        self.job_has_left |= action == Action::Send;
        self.bar_has_left |= matches!(action, Action::Cancel | Action::Fence);
        self
    }

    /// All that can come of `action`.
    fn outcomes(self, helper: Helper, action: Action) -> Vec<(Self, Event)> {
        let is_splitsum = matches!(helper, Helper::Splitsum { .. });
        let faults = match action {
            Action::CheckSize => [Size::Unsure, Size::TooLarge].map(Event::Sized).into(),
            Action::Send => {
                // Damage that leaves a reply sound is beyond any Leader, unless a receipt shows it.
                let damaged =
                    [false, is_splitsum].map(|is_sound| Reply::Verdicts { has_receipt: false, is_sound });
                let replies = [&[Reply::Lost, Reply::Conflict, Reply::Refused][..], &OBJECTIONS, &damaged];
                replies.concat().into_iter().map(Event::Sent).collect()
            }
            Action::Ask | Action::Cancel => {
                assert!(is_splitsum, "other software gets an inquiry");
                vec![Event::Told(Word::Nothing)]
            }
            Action::Test => vec![Event::Tested { passed: false }],
            Action::Compare => vec![Event::Compared { others_pass: false }],
            _ => {
                assert_eq!(
                    helper,
                    Helper::Other { has_job_ids: true },
                    "a fence goes where it shuts nothing out"
                );
                [FenceReply::Lost, FenceReply::Conflict, FenceReply::Refused].map(Event::Fenced).into()
            }
        };
        let mut all = Vec::from_iter(faults.into_iter().map(|event| (self.sent(action), event)));
        all.extend((action == Action::Send).then_some((self, Event::Sent(Reply::Unsent))));
        all.push(self.honest(helper, None, action));
        all
    }
}

fn is_last(action: Action) -> bool {
    matches!(action, Action::Finish | Action::Change(_) | Action::Wait(_))
}

/// How an attempt can end, with the world at that moment or at any later one. `hear` stands for the code that reads replies.
fn endings(facts: Facts, hear: fn(Event) -> Event) -> HashSet<(World, Action)> {
    let begin = |world| (world, JobDelivery::new(facts), JobDelivery::FIRST);
    let (mut seen, mut queue) = (HashSet::new(), vec![begin(World::default())]);
    while let Some(node @ (world, delivery, action)) = queue.pop() {
        if !seen.insert(node) {
            continue;
        }
        queue.push(begin(world));
        queue.extend(world.job_has_left.then(|| (world.receive(Stored::Counted), delivery, action)));
        queue.extend(world.bar_has_left.then(|| (world.receive(Stored::ShutOut), delivery, action)));
        if !is_last(action) {
            for (world, event) in world.outcomes(facts.helper, action) {
                let mut delivery = delivery;
                let action = delivery.on(hear(event));
                queue.push((world, delivery, action));
            }
        }
    }
    seen.into_iter()
        .map(|(world, _, action)| (world, action))
        .filter(|&(_, action)| is_last(action))
        .collect()
}

/// How an attempt ends over a sound path.
fn ending_without_faults(facts: Facts, mut world: World, objection: Option<Reply>) -> Action {
    let (mut delivery, mut action) = (JobDelivery::new(facts), JobDelivery::FIRST);
    while !is_last(action) {
        let event;
        (world, event) = world.honest(facts.helper, objection, action);
        action = delivery.on(event);
    }
    action
}

fn all_facts() -> impl Iterator<Item = Facts> {
    (0..64).map(|bits| {
        let bit = |place: u32| bits >> place & 1 == 1;
        Facts {
            helper: if bit(0) {
                Helper::Splitsum { is_gated: bit(1) }
            } else {
                Helper::Other { has_job_ids: bit(1) }
            },
            is_alone: bit(2),
            is_waived: bit(3),
            may_have_changed: false,
            failures: FAILURES_TO_TEST - u32::from(bit(4)),
            lone_refusals: REFUSALS_TO_REJECT - u32::from(bit(5)),
        }
    })
}

fn can_prove(facts: Facts) -> bool {
    matches!(facts.helper, Helper::Splitsum { is_gated: true } | Helper::Other { has_job_ids: true })
}

/// An ending that can leave the sums unequal, though no operator has accepted that risk.
fn unequal_sums(hear: fn(Event) -> Event) -> Option<(Facts, (World, Action))> {
    all_facts().filter(|facts| !facts.is_waived).find_map(|facts| {
        let is_wrong = |&(world, action): &(World, Action)| match action {
            Action::Finish => world.stored != Stored::Counted,
            Action::Change(_) => world.stored != Stored::ShutOut || !can_prove(facts),
            _ => false,
        };
        Some((facts, endings(facts, hear).into_iter().find(is_wrong)?))
    })
}

#[test]
fn no_order_of_faults_leaves_the_sums_unequal() {
    assert_eq!(unequal_sums(|event| event), None);
}

#[test]
fn the_model_catches_each_doubtful_reply_that_is_taken_for_a_fact() {
    let flaws: [fn(Event) -> Event; 4] = [
        |event| if event == Event::Told(Word::Nothing) { Event::Told(Word::Cancelled) } else { event },
        |event| {
            if event == Event::Fenced(FenceReply::Refused) { Event::Fenced(FenceReply::Taken) } else { event }
        },
        |event| match event {
            Event::Sent(Reply::Verdicts { is_sound, .. }) => {
                Event::Sent(Reply::Verdicts { has_receipt: is_sound, is_sound })
            }
            event => event,
        },
        |event| match event {
            Event::Sent(Reply::Verdicts { has_receipt, .. }) => {
                Event::Sent(Reply::Verdicts { has_receipt, is_sound: true })
            }
            event => event,
        },
    ];
    for (number, flaw) in flaws.into_iter().enumerate() {
        let is_caught = !matches!(std::panic::catch_unwind(|| unequal_sums(flaw)), Ok(None));
        assert!(is_caught, "flaw {number} goes unnoticed");
    }
}

#[test]
fn whatever_has_happened_one_attempt_over_a_sound_path_ends_the_job_and_loses_no_report() {
    for facts in all_facts() {
        for (world, _) in endings(facts, |event| event) {
            let is_right = match ending_without_faults(facts, world, None) {
                Action::Change(Change::Split | Change::Remake) => world.stored == Stored::ShutOut,
                ending => ending == Action::Finish,
            };
            assert!(is_right, "{facts:?}, {world:?}");
        }
    }
}

#[test]
fn a_job_that_the_helper_itself_refuses_changes_on_proof_or_at_an_operators_word() {
    for facts in all_facts() {
        for objection in [Objection::Invalid, Objection::TooLarge] {
            let expected = match facts.is_alone {
                true if facts.lone_refusals < REFUSALS_TO_REJECT => Action::Wait(Wait::RefusedAlone),
                _ if !can_prove(facts) && !facts.is_waived => Action::Wait(Wait::NoProof(objection)),
                true => Action::Change(Change::Reject(objection)),
                false => Action::Change(Change::Split),
            };
            let ending = ending_without_faults(facts, World::default(), Some(Reply::Objects(objection)));
            assert_eq!(ending, expected, "{facts:?}");
        }
    }
}

#[test]
fn a_fence_is_no_proof_at_a_helper_that_takes_any_body_for_an_id() {
    for facts in all_facts().filter(|it| it.helper == Helper::Other { has_job_ids: true } && !it.is_waived) {
        let world = World { ignores_ids: true, ..World::default() };
        assert!(matches!(ending_without_faults(facts, world, Some(OBJECTIONS[0])), Action::Wait(_)));
    }
}

#[test]
fn a_job_whose_id_has_another_body_is_remade_only_after_a_recovery_or_at_an_operators_word_and_if_a_test_passes()
 {
    for facts in all_facts().filter(|it| it.helper == Helper::Other { has_job_ids: true }) {
        for (may_have_changed, passed) in [(false, true), (true, false), (true, true)] {
            let mut delivery = JobDelivery::new(Facts { may_have_changed, ..facts });
            delivery.on(Event::Sized(Size::Fits));
            delivery.on(Event::Sent(Reply::Conflict));
            let action = match delivery.on(Event::Fenced(FenceReply::Conflict)) {
                Action::Test => delivery.on(Event::Tested { passed }),
                action => action,
            };
            assert_eq!(
                action == Action::Change(Change::Remake),
                (may_have_changed || facts.is_waived) && passed
            );
        }
    }
}

#[test]
fn no_operators_word_puts_the_sums_at_risk_at_a_splitsum_helper() {
    for facts in all_facts().filter(|it| matches!(it.helper, Helper::Splitsum { .. })) {
        for (world, action) in endings(facts, |event| event) {
            assert!(!matches!(action, Action::Change(_)) || world.stored == Stored::ShutOut);
            assert!(action != Action::Finish || world.stored == Stored::Counted);
        }
    }
}

#[test]
fn a_job_without_an_answer_makes_way_only_if_it_has_failed_often_and_a_test_passes() {
    for (facts, passed) in all_facts().flat_map(|facts| [(facts, false), (facts, true)]) {
        let mut delivery = JobDelivery::new(facts);
        delivery.on(Event::Sized(Size::Fits));
        let action = match delivery.on(Event::Sent(Reply::Lost)) {
            Action::Test => delivery.on(Event::Tested { passed }),
            action => action,
        };
        let makes_way = passed && facts.failures >= FAILURES_TO_TEST;
        assert_eq!(action, Action::Wait(if makes_way { Wait::FailsAlone } else { Wait::Outage }));
    }
}
