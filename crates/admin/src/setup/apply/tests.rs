//! Applies random edits of a task file to two real controls, cuts each run somewhere, and runs it again.
//!
//! The nodes around the controls are stood in for. The stand-in fails before or after any change at either operator, also
//! between two tasks of one call, as where a long file takes several.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, HashMap},
};

use anyhow::ensure;
use dap::{Role, Secret, Task, TaskId};
use proptest::{collection::vec, option, prelude::*};
use serde_json::{Value, json};
use state::{Command, Format, Machine, Request, Step as _, TaskKey, control::*};

use super::*;
use crate::api::{self, Call};

const AGREEMENT: AgreementId = AgreementId([1; 16]);
const BEGINNING: Time = Time(1_700_000_000);
const DAY: u64 = 86_400;
const LABELS: [&str; 4] = ["a", "b", "c", "d"];
/// The name and version of each entry that a file may have. The last has no slices.
const ENTRIES: [(&str, u32); 3] = [("daily", 1), ("daily", 2), ("plain", 1)];

thread_local! {
    /// An ID takes milliseconds to derive.
    static IDS: RefCell<HashMap<Vec<u8>, TaskId>> = RefCell::default();
}

fn id_of(task: &Task) -> TaskId {
    IDS.with_borrow_mut(|ids| {
        *ids.entry(task.hashed_parameters()).or_insert_with(|| task.salted_id(Default::default()))
    })
}

fn collector() -> HpkeConfig {
    HpkeConfig::x25519(1, [9; 32])
}

#[derive(Clone)]
struct Operator(RefCell<Control>);

impl Operator {
    fn new(role: Role, max_tasks: u32) -> Self {
        let (token, secret, leads) = (TokenHash([0; 32]), || Secret::new([1; 32]), role == Role::Leader);
        let member = |name: &str| {
            let [name, zone, address, url, admin_url] = [name; 5].map(String::from);
            Member { name, zone, address, url, admin_url }
        };
        let own = Self(RefCell::default());
        let identity = Identity { role, url: format!("https://{role}/"), secret: secret(), shards: 1 };
        let authority = Authority { cert_pem: String::new(), key_pem: secret() };
        own.run(&Found { identity, admin_token: token, authority, member: member("a"), hpke_key: secret() });
        own.run(&Advance { now: BEGINNING });
        let raise =
            Raise { marked: own.metadata().members.keys().map(|&id| (id, KeyPin([0; 32]))).collect() };
        for format in Format::ALL.into_iter().filter_map(Format::next) {
            own.0.borrow_mut().apply(1, &raise.encode_for(format)).unwrap();
        }
        let agreement = Agreement {
            id: AGREEMENT,
            secret: secret(),
            leader_url: "https://leader/".into(),
            helper_url: "https://helper/".into(),
            collectors: vec![Collector { key: collector(), token: leads.then_some(token) }],
            is_taskprov: false,
        };
        let partner = AddPartner {
            name: "other".into(),
            agreement: Some(agreement),
            limits: (!leads).then(|| Limits { max_tasks, ..Limits::default() }),
            link: leads.then(|| HelperLink {
                token: secret(),
                urls: vec!["https://helper/".into()],
                ca_pem: None,
            }),
            leader_token: (!leads).then_some(token),
        };
        own.run(&partner).unwrap();
        own
    }

    fn run<C: Command>(&self, command: &C) -> C::Reply {
        C::decode_reply(&self.0.borrow_mut().apply(1, &command.encode()).unwrap()).unwrap()
    }

    fn metadata(&self) -> ClusterMetadata {
        let reply = self.0.borrow().query(&ReadMetadata { known: 0 }.encode()).unwrap();
        ReadMetadata::decode_reply(&reply).unwrap().unwrap()
    }

    /// Each task's end, pause and retention, by its name.
    fn tasks(&self) -> BTreeMap<String, (Option<Time>, bool, Option<u64>)> {
        let terms = |it: &TaskRecord| (it.ends_at, it.standing.is_paused, it.keep_results_secs);
        self.metadata().tasks.values().map(|it| (it.settings.task.name.clone(), terms(it))).collect()
    }
}

#[derive(Clone)]
struct Pair {
    leader: Operator,
    helper: Operator,
    now: Time,
    /// How many more steps succeed.
    fuel: Cell<usize>,
}

impl Pair {
    fn step(&self) -> Result<()> {
        ensure!(self.fuel.get() > 0, "cut");
        self.fuel.update(|left| left - 1);
        Ok(())
    }

    /// What the Leader's watch over its partner does by itself.
    fn exchange(&self) {
        let helper = self.helper.metadata();
        for (&task, record) in self.leader.metadata().tasks.iter() {
            let Some(theirs) = helper.tasks.key_of(&record.settings.task.id) else { continue };
            self.leader.run(&ConfirmTasks(vec![(task, 0)]));
            if let Some(at) = record.ends_at.filter(|&end| end <= self.now) {
                self.helper.run(&EndTask { task: theirs, at }).unwrap();
            }
        }
    }

    fn launch(&self, launches: Vec<Launch>, is_trial: bool) -> Result<api::Launched> {
        let command = |launch: &Launch| {
            let launch =
                Launch { task: Task { id: id_of(&launch.task), ..launch.task.clone() }, ..launch.clone() };
            LaunchTasks {
                agreement: AGREEMENT,
                tasks: vec![(launch, Secret::new([2; 32]))],
                now: Some(self.now),
            }
        };
        let (mut verdicts, mut helper_had) = (Vec::new(), BTreeSet::new());
        // The Helper takes several before the Leader takes any.
        for launches in launches.chunks(3) {
            let held = [&self.leader, &self.helper].map(Operator::metadata);
            let judge = |launch| held.iter().try_for_each(|it| it.rehearse(command(launch)).remove(0));
            let mut outcomes = Vec::from_iter(launches.iter().map(judge));
            for operator in [&self.helper, &self.leader].into_iter().filter(|_| !is_trial) {
                self.step()?;
                for (launch, outcome) in launches.iter().zip(&mut outcomes).filter(|(_, it)| it.is_ok()) {
                    *outcome = operator.run(&command(launch)).remove(0);
                }
            }
            for (id, outcome) in launches.iter().map(|it| id_of(&it.task)).zip(outcomes) {
                let [leader_has, helper_has] = held.each_ref().map(|it| it.tasks.key_of(&id).is_some());
                helper_had.extend((helper_has && !leader_has).then_some(id));
                verdicts.push(match outcome {
                    Err(Declined(cause)) => Verdict::Refused(cause),
                    Ok(()) if leader_has && helper_has => Verdict::Known(id),
                    Ok(()) => Verdict::New(id),
                });
            }
        }
        Ok(api::Launched {
            verdicts,
            helper_had,
            room: self.helper.metadata().room_for_tasks(AGREEMENT, Some(self.now)),
        })
    }

    fn held(&self) -> Vec<api::PartnerTask> {
        let metadata = self.leader.metadata();
        api::PartnerTask::list(&metadata, metadata.tasks.keys().copied(), self.now)
    }

    fn serve(&self, name: &str, call: Value) -> Result<Value> {
        Ok(match name {
            api::ListPartners::NAME => {
                self.exchange();
                let partner = json!({
                    "name": "other", "number": PartnerKey::FIRST_AGREED, "kind": "agreement", "fingerprint": "",
                    "leader_url": "https://leader/", "helper_url": "https://helper/", "collectors": [collector()],
                    "tasks": 0, "running": 0, "unconfirmed": 0, "untold_ends": 0,
                });
                json!({ "role": Role::Leader, "url": "", "partners": [partner] })
            }
            api::ListPartnerTasks::NAME if call["after"] == 0 => json!(self.held()),
            api::ListPartnerTasks::NAME => json!([]),
            api::JudgeTasks::NAME | api::LaunchTasks::NAME => {
                self.exchange();
                json!(
                    self.launch(
                        serde_json::from_value(call["tasks"].clone())?,
                        name == api::JudgeTasks::NAME
                    )?
                )
            }
            api::RetireTasks::NAME => {
                for id in serde_json::from_value::<api::RetireTasks>(call)?.tasks {
                    self.step()?;
                    let tasks = Vec::from_iter(self.leader.metadata().tasks.key_of(&id));
                    self.leader.run(&RetireTasks { tasks, now: self.now });
                }
                Value::Null
            }
            other => panic!("{other} is not a call of `task apply`"),
        })
    }
}

impl Caller for Pair {
    async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        let reply = self.serve(C::NAME, json!(call))?;
        self.step()?;
        Ok(serde_json::from_value(reply)?)
    }
}

/// Two operators, and the folder of their public files.
struct World {
    pair: Pair,
    out: tempfile::TempDir,
}

impl World {
    fn new(max_tasks: u32) -> Self {
        let [leader, helper] = [Role::Leader, Role::Helper].map(|role| Operator::new(role, max_tasks));
        Self::of(Pair { leader, helper, now: BEGINNING, fuel: Cell::default() })
    }

    fn of(pair: Pair) -> Self {
        // Each run syncs its folder's whole file system.
        Self { pair, out: tempfile::tempdir_in("/dev/shm").unwrap() }
    }

    fn copy(&self) -> Self {
        let copy = Self::of(self.pair.clone());
        self.files()
            .iter()
            .for_each(|(name, json)| std::fs::write(copy.out.path().join(name), json.to_string()).unwrap());
        copy
    }

    fn files(&self) -> BTreeMap<String, Value> {
        let files = self.out.path().read_dir().unwrap().map(Result::unwrap);
        files
            .map(|it| (it.file_name().into_string().unwrap(), files::read_json(&it.path()).unwrap()))
            .collect()
    }

    /// Applies a file, and cuts that after so many steps.
    fn apply(&self, entries: &[Option<Entry>], prune: bool, fuel: usize) -> Result<Applied> {
        let text = ENTRIES.iter().zip(entries).filter_map(|(name, entry)| Some(entry.as_ref()?.text(*name)));
        let specs = TaskSpec::parse(&String::from_iter(text), "tasks.toml").unwrap();
        let plan = ApplyPlan { out: self.out.path().into(), prune, ..ApplyPlan::default() };
        self.pair.fuel.set(fuel);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(apply_at(&self.pair, &specs, &plan))
    }

    fn state(&self) -> impl PartialEq + std::fmt::Debug + use<> {
        self.pair.exchange();
        (self.pair.leader.tasks(), self.pair.helper.tasks(), self.files())
    }

    /// The tasks of one of the [`ENTRIES`].
    fn version(&self, place: usize) -> Vec<api::PartnerTask> {
        let is_its = |name: SliceName| (&*name.name, name.version) == ENTRIES[place];
        self.pair.held().into_iter().filter(|it| is_its(SliceName::of(&it.name))).collect()
    }

    fn happen(&mut self, event: Event, place: usize) {
        let now = self.pair.now;
        for task in self.version(place).iter().map(|it| TaskKey(it.number)) {
            match event {
                Event::Pause(is_paused) => self.pair.leader.run(&PauseTask { task, is_paused }).unwrap(),
                Event::End(days) => {
                    self.pair.leader.run(&EndTask { task, at: now.plus(days * DAY) }).unwrap()
                }
                Event::Wait(_) => {}
            }
        }
        if let Event::Wait(days) = event {
            self.pair.now = now.plus(days * DAY);
            for operator in [&self.pair.leader, &self.pair.helper] {
                operator.run(&Advance { now: self.pair.now });
            }
        }
    }

    /// Asserts that each listed version's slices share their terms, and that no client is sent to an ended one while it runs.
    fn assert_versions_are_whole(&self, before: &Self, entries: &[Option<Entry>]) {
        let [leader, helper, earlier] =
            [&self.pair.leader, &self.pair.helper, &before.pair.leader].map(Operator::tasks);
        for (place, entry) in entries.iter().enumerate().filter_map(|(place, it)| Some((place, it.as_ref()?)))
        {
            let (now, was) = (self.version(place), before.version(place));
            let kept = entry.keep_days.map(|days| days * DAY);
            assert!(now.iter().all(|it| [leader[&it.name].2, helper[&it.name].2] == [kept; 2]), "{now:?}");
            let terms = |tasks: &[api::PartnerTask], of: &BTreeMap<String, (_, _, _)>| {
                BTreeSet::from_iter(
                    tasks.iter().filter(|it| !it.has_ended).map(|it| (of[&it.name].0, of[&it.name].1)),
                )
            };
            let (running, ran) = (terms(&now, &leader), terms(&was, &earlier));
            assert!(running.len() < 2, "the slices differ: {running:?}");
            match (running.first(), ran.first()) {
                (Some(&(end, is_paused)), Some(&(last_end, was_paused))) => {
                    assert!(
                        is_paused == was_paused
                            && last_end.is_none_or(|last| end.is_some_and(|end: Time| end <= last))
                    )
                }
                (Some(_), None) => assert!(was.is_empty(), "an ended version runs again"),
                (None, _) => continue,
            }
            let is_listed = |task: &&api::PartnerTask| {
                SliceName::of(&task.name).labels.values().all(|label| entry.labels.contains(&&**label))
            };
            assert!(now.iter().filter(is_listed).all(|it| !it.has_ended), "{now:?}");
        }
    }
}

#[derive(Clone, Debug)]
struct Entry {
    labels: Vec<&'static str>,
    ends_after_days: Option<u64>,
    keep_days: Option<u64>,
}

impl Entry {
    fn text(&self, (name, version): (&str, u32)) -> String {
        let days =
            |key, days: Option<u64>| days.map(|days| format!("{key} = '{days}d'\n")).unwrap_or_default();
        let slices = if name == "plain" {
            String::new()
        } else {
            format!("public_by = {{ build = {:?} }}\n", self.labels)
        };
        format!(
            "[[task]]\nname = '{name}'\nversion = {version}\ndap = 18\nrate = true\ntime_precision = '1d'\nmin_batch_size = 100\n{slices}{}{}",
            days("ends_after", self.ends_after_days),
            days("keep_results", self.keep_days)
        )
    }
}

/// What happens to a version between two runs.
#[derive(Clone, Copy, Debug)]
enum Event {
    Pause(bool),
    End(u64),
    Wait(u64),
}

fn entry() -> impl Strategy<Value = Option<Entry>> {
    let labels = proptest::sample::subsequence(&LABELS[..], 1..=3);
    let entry = (labels, option::weighted(0.4, 2..4u64), option::weighted(0.4, 30..32u64));
    option::weighted(
        0.7,
        entry.prop_map(|(labels, ends_after_days, keep_days)| Entry { labels, ends_after_days, keep_days }),
    )
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        any::<bool>().prop_map(Event::Pause),
        (0..9u64).prop_map(Event::End),
        (0..3u64).prop_map(Event::Wait)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_run_that_is_cut_after_any_step_and_repeated_ends_like_an_uncut_one(
        max_tasks in 2..8u32,
        edits in vec((0..ENTRIES.len(), entry(), any::<bool>(), event(), 0..ENTRIES.len()), 1..12),
    ) {
        let (mut world, mut file) = (World::new(max_tasks), vec![None; ENTRIES.len()]);
        for (place, entry, prune, event, eventful) in edits {
            let mut edited = file.clone();
            edited[place] = entry;
            if edited.iter().all(Option::is_none) {
                continue;
            }
            let before = world.copy();
            let applied = world.apply(&edited, prune, usize::MAX).unwrap();
            let steps = usize::MAX - world.pair.fuel.get();
            if applied.applied {
                prop_assert_eq!(applied.refused, BTreeMap::new());
                world.assert_versions_are_whole(&before, &edited);
                for fuel in 0..steps {
                    let twin = before.copy();
                    prop_assert_eq!(twin.apply(&edited, prune, fuel).unwrap_err().to_string(), "cut");
                    let again = twin.apply(&edited, prune, usize::MAX).unwrap();
                    prop_assert_eq!(twin.state(), world.state(), "cut after {}: {:?}", fuel, again);
                }
                file = edited;
            } else {
                prop_assert_eq!(before.state(), world.state());
            }
            world.happen(event, eventful);
        }
    }
}
