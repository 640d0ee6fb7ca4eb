//! Processes share a store that may fail, or let another process run, at each step. They are killed, forked, upgraded and turned
//! off, have wrong clocks, lose power, and send with the real client to a Leader that refuses and cuts requests.
//!
//! Each value adds 1 to a label of its own, so a ping shows which it holds.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashMap},
    io,
    rc::Rc,
};

use dap::{Draft, Layout, Part, Reason, Report, Task, Vdaf};

use super::{
    stand_in::{StandIn, reply},
    *,
};
use crate::{http::Http, metric::Values};

const SEEDS: u64 = 200;
const VALUES: usize = 60;
const PROCESSES: usize = 4;

fn chance(one_in: u64) -> bool {
    random().is_multiple_of(one_in)
}

fn below(bound: usize) -> usize {
    random() as usize % bound
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    /// A kill or an opt-out may take it.
    Unsaved,
    /// It must count, or be told as lost.
    Saved,
    /// An opt-out may have erased it.
    Open,
    /// It must not leave.
    Erased,
}

struct Process {
    core: Core,
    /// How far its clock is ahead.
    skew: i64,
    is_running: Cell<bool>,
    is_dead: Cell<bool>,
    unsaved: RefCell<Vec<usize>>,
    /// How many erasures there had been when it last began a save that succeeded.
    erasures_seen: Cell<u64>,
}

#[derive(Default)]
struct World {
    pings: Vec<Arc<Ping>>,
    disk: TestDisk,
    now: Cell<u64>,
    processes: RefCell<[Option<Rc<Process>>; PROCESSES]>,
    fates: RefCell<Vec<Fate>>,
    has_faults: Cell<bool>,
    /// Half of the runs have none, since each excuses the values before it.
    has_opt_outs: bool,
    /// How often the store's count of opt-outs has moved, and that count.
    erasures: Cell<(u64, u64)>,
    /// How many opt-ins have begun, and how many are under way.
    opt_ins: Cell<(u64, u64)>,
    /// An opt-out has succeeded, and no opt-in has begun since it did.
    is_off: Cell<bool>,
    /// Nothing has failed since that opt-out.
    is_clean: Cell<bool>,
    /// The values of each ping that has been queued.
    queued: RefCell<HashMap<ReportId, Vec<usize>>>,
    /// The values that were refused after the last tick that told of a loss.
    untold: RefCell<BTreeSet<usize>>,
}

impl World {
    fn enter(&self, process: &Process) {
        set_clock(Time(self.now.get().saturating_add_signed(process.skew)));
    }

    /// Notes what the last step has done to the store.
    fn observe(&self) {
        let queue = self.disk.queue();
        let opt_outs = State::with_opt_outs(&queue, &Listing::of(&self.disk).unwrap()).opt_outs();
        let (erasures, last) = self.erasures.get();
        if opt_outs != last {
            self.erasures.set((erasures + 1, opt_outs));
            self.leave_open();
        }
        for item in queue.items {
            let Measurement::Ping(readings) = item.measurement else { panic!() };
            let counts = if let Reading::Counts(counts) = &readings[0] { &counts[..] } else { &[] };
            let values = counts.iter().enumerate().flat_map(|(value, &count)| vec![value; count as usize]);
            self.queued.borrow_mut().insert(item.id, values.collect());
        }
    }

    fn leave_open(&self) {
        self.fates.borrow_mut().iter_mut().filter(|it| **it != Fate::Erased).for_each(|it| *it = Fate::Open);
    }

    /// The store as this process meets it.
    fn disk_of(self: &Rc<Self>, process: &Rc<Process>) -> TestDisk {
        let (world, process) = (self.clone(), process.clone());
        self.disk.with(move |_| {
            world.observe();
            if world.has_faults.get() && chance(8) {
                world.act();
                world.enter(&process);
            }
            process.is_dead.set(process.is_dead.get() || world.has_faults.get() && chance(150));
            if process.is_dead.get() || world.has_faults.get() && chance(25) {
                world.is_clean.set(false);
                return Err(io::ErrorKind::StorageFull.into());
            }
            Ok(())
        })
    }

    /// A process that is between two calls. A new one may be of another version, or be a fork, which outlives a failed read.
    fn idle_process(self: &Rc<Self>) -> Option<Rc<Process>> {
        let place = below(PROCESSES);
        let old = self.processes.borrow()[place].clone();
        match old {
            Some(old) if old.is_running.get() => return None,
            Some(old) if !old.is_dead.get() => return Some(old),
            _ => {}
        }
        let skew = [-400, -1, 1, 30].get(below(30)).filter(|_| self.has_faults.get());
        let new = Rc::new(Process {
            core: Core::of(self.pings[below(self.pings.len())].clone()),
            skew: skew.map_or(0, |days| days * DAY as i64),
            is_running: true.into(),
            is_dead: false.into(),
            unsaved: RefCell::default(),
            erasures_seen: self.erasures.get().0.into(),
        });
        self.processes.borrow_mut()[place] = Some(new.clone());
        _ = new.core.look_at(&self.disk_of(&new));
        new.is_running.set(false);
        Some(new).filter(|new| !new.is_dead.get())
    }

    /// Runs a call that saves all of a process's values if it succeeds.
    fn saving<T>(
        self: &Rc<Self>,
        process: &Rc<Process>,
        call: impl FnOnce(&TestDisk) -> io::Result<T>,
    ) -> Option<T> {
        let erasures = self.erasures.get().0;
        self.enter(process);
        process.is_running.set(true);
        let saved = call(&self.disk_of(process)).ok().filter(|_| !process.is_dead.get());
        process.is_running.set(false);
        self.observe();
        for value in if saved.is_some() { process.unsaved.take() } else { Vec::new() } {
            let fate = &mut self.fates.borrow_mut()[value];
            *fate = if *fate == Fate::Unsaved { Fate::Saved } else { *fate };
        }
        // A failed read may have kept it from seeing an opt-out.
        if saved.is_some() && process.core.memory().stored.opt_outs == self.erasures.get().1 {
            process.erasures_seen.set(erasures);
        }
        saved
    }

    /// Has some process make a call that needs no network.
    fn act(self: &Rc<Self>) {
        let Some(process) = self.idle_process() else { return };
        let core = &process.core;
        match below(100) {
            0..35 => self.record(&process),
            35..70 => _ = self.saving(&process, |disk| core.save_to(disk, Duration::ZERO)),
            // A page puts its values on the shelf first, and may then be left.
            70..85 => {
                let shelve = |disk: &TestDisk| core.shelve(disk).and_then(|()| disk.sync());
                if !core.memory().has_opt_in() {
                    self.saving(&process, shelve);
                }
                // Unlike a page's shelf, this one takes values after an opt-out.
                self.is_clean.set(false);
                process.is_dead.set(process.is_dead.get() || chance(2));
            }
            85..87 if self.has_opt_outs => self.opt_out(&process),
            85..97 => self.opt_in(&process),
            _ => process.is_dead.set(true),
        }
    }

    fn record(&self, process: &Process) {
        let mut fates = self.fates.borrow_mut();
        let value = fates.len();
        if value == VALUES {
            return;
        }
        fates.push(match process.core.is_enabled() {
            is_enabled if !is_enabled || self.is_off.get() => Fate::Erased,
            _ if process.erasures_seen.get() != self.erasures.get().0 => Fate::Open,
            _ => Fate::Unsaved,
        });
        process.unsaved.borrow_mut().push(value);
        process.core.record(Verb::Add, "values", (&Values::new().with(value.to_string(), 1)).into()).unwrap();
    }

    fn opt_out(self: &Rc<Self>, process: &Rc<Process>) {
        let (recorded, opt_ins) = (self.fates.borrow().len(), self.opt_ins.get());
        self.leave_open();
        self.is_clean.set(true);
        if self.saving(process, |disk| process.core.switch_at(disk, false)).is_none() {
            return self.is_clean.set(false);
        }
        self.fates.borrow_mut()[..recorded].fill(Fate::Erased);
        self.is_off.set(self.is_off.get() || self.opt_ins.get() == (opt_ins.0, 0));
    }

    fn opt_in(self: &Rc<Self>, process: &Rc<Process>) {
        self.is_off.set(false);
        self.opt_ins.update(|(begun, under_way)| (begun + 1, under_way + 1));
        self.saving(process, |disk| process.core.switch_at(disk, true));
        self.opt_ins.update(|(begun, under_way)| (begun, under_way - 1));
    }

    /// Each change since the last sync is kept or undone, by itself.
    fn cut_power(&self) {
        self.processes.take();
        let (new, mut files) = (self.disk.files.take(), self.disk.durable.take());
        for name in
            BTreeSet::from_iter(new.keys().chain(files.keys()).cloned()).into_iter().filter(|_| chance(2))
        {
            files.remove(&name);
            files.extend(new.get(&name).map(|bytes| (name, bytes.clone())));
        }
        *self.disk.files.borrow_mut() = files;
        self.disk.sync().unwrap();
        self.is_clean.set(false);
        self.observe();
    }

    async fn tick(self: &Rc<Self>, leader: &Mutex<Leader>, http: &Http) {
        let Some(process) = self.idle_process() else { return };
        let core = &process.core;
        let Some(Some(queue)) = self.saving(&process, |disk| core.save_to(disk, Duration::ZERO)) else {
            return;
        };
        let (was_off, fates) = (self.is_off.get(), self.fates.borrow().clone());
        let mut tick = core.begin_tick(&queue);
        if tick.is_none() {
            let connect = |file: &[u8]| {
                Ok(Client::from_json(file, http.clone(), http.clone())?.with_patience(Duration::ZERO))
            };
            let disk = self.disk_of(&process);
            process.is_running.set(true);
            tick = core.send(&disk, &disk, connect).await.ok();
            process.is_running.set(false);
            self.observe();
        }
        for (id, is_refused) in locked(leader).arrivals.drain(..) {
            let values = &self.queued.borrow()[&id];
            assert!(
                !was_off && values.iter().all(|&it| fates.get(it) != Some(&Fate::Erased)),
                "{values:?} have left"
            );
            self.untold.borrow_mut().extend(values.iter().filter(|_| is_refused));
        }
        if matches!(tick, Some(Tick::Lost { .. })) && !process.is_dead.get() {
            self.untold.take().into_iter().for_each(|value| self.fates.borrow_mut()[value] = Fate::Open);
        }
    }
}

/// It counts an ID once under each date.
#[derive(Default)]
struct Leader {
    tasks: Vec<Task>,
    has_faults: bool,
    counted: BTreeSet<(Time, ReportId)>,
    /// The reports that have come, and whether each was refused for good.
    arrivals: Vec<(ReportId, bool)>,
}

impl Leader {
    fn answer(&mut self, body: &bytes::Bytes) -> stand_in::Scripted {
        let report = &Report::decode_all(&self.tasks[0], body).unwrap()[0].metadata;
        let fault = if self.has_faults { below(8) } else { usize::MAX };
        self.arrivals.push((report.id, fault == 0));
        if fault > 2 {
            self.counted.insert((report.time, report.id));
        }
        match fault {
            0 => reply(
                200,
                dap::upload::encode_failures(Draft::V18.rules(), [(report.id, Reason::BatchCollected)]),
            ),
            1 | 3 => reply(503, ""),
            2 | 4 => None,
            _ => reply(200, ""),
        }
    }
}

fn task(server: &StandIn, version: u8) -> Task {
    let labels = Vec::from_iter((0..VALUES).map(|value| value.to_string()));
    let meaning = Meaning { labels, mean: Some(Mean { max: 3 }), ..Meaning::default() };
    let metric = PingMetric { name: "values".into(), meaning };
    let vdaf = Vdaf::ping(Layout::new(vec![Part { kind: metric.kind(false), noise_weight: 1 }]).unwrap());
    let mut task = Task { time_precision_secs: DAY, vdaf, ..server.task(Draft::V18) };
    task.options.meaning = Some(Meaning { metrics: vec![metric], ..Meaning::default() }.into());
    Task { id: task.salted_id([version; 5]), ..task }
}

/// Returns how many values had to count, and how many were barred from leaving.
async fn run(server: &StandIn, leader: &Mutex<Leader>, http: &Http) -> [usize; 2] {
    let tasks = vec![task(server, 1), task(server, 2)];
    let file = |task| PublicFile::from_json(&serde_json::to_vec(task).unwrap()).unwrap();
    let pings = tasks.iter().map(|task| Core::new(&file(task), &[], true).unwrap().ping).collect();
    let world = Rc::new(World {
        pings,
        now: START.0.into(),
        has_faults: true.into(),
        has_opt_outs: chance(2),
        ..World::default()
    });
    *locked(leader) = Leader { tasks, has_faults: true, ..Leader::default() };
    // Each gap outlasts any pause, whose length is not seeded.
    let tick_after = async |secs| {
        world.now.update(|now| now + 3601 + secs);
        let date = httpdate::fmt_http_date(std::time::UNIX_EPOCH + Duration::from_secs(world.now.get()));
        *locked(&server.seen) = Default::default();
        locked(&server.seen).key_headers.insert("date", date.parse().unwrap());
        world.tick(leader, http).await;
    };
    while world.fates.borrow().len() < VALUES {
        match below(100) {
            0 => world.cut_power(),
            1..25 => tick_after(random() % DAY).await,
            _ => world.act(),
        }
        assert!(!(world.is_off.get() && world.is_clean.get() && world.disk.has_values()), "values are left");
    }
    world.processes.take();
    world.has_faults.set(false);
    locked(leader).has_faults = false;
    for _ in 0..12 {
        tick_after(DAY).await;
    }

    let (counted, fates) = (&locked(leader).counted, world.fates.borrow());
    assert!(counted.iter().is_sorted_by(|a, b| a.0 < b.0), "a bucket has two pings");
    let counted = Vec::from_iter(counted.iter().flat_map(|(_, id)| world.queued.borrow()[id].clone()));
    for (value, fate) in fates.iter().enumerate() {
        let count = counted.iter().filter(|&&it| it == value).count();
        assert!(
            count == 1 || count == 0 && *fate != Fate::Saved,
            "value {value} is {fate:?}, and counts {count} times"
        );
    }
    [Fate::Saved, Fate::Erased].map(|fate| fates.iter().filter(|&&it| it == fate).count())
}

/// `RECORDER_SEEDS` gives other seeds, as in `200..5000`.
#[tokio::test]
async fn each_saved_value_counts_once_or_is_told_as_lost_and_nothing_leaves_after_an_opt_out() {
    let given = std::env::var("RECORDER_SEEDS").ok();
    let given = given.as_ref().and_then(|seeds| seeds.split_once(".."));
    let seeds = given.map_or(0..SEEDS, |(start, end)| start.parse().unwrap()..end.parse().unwrap());
    let leader = Arc::<Mutex<Leader>>::default();
    let answering = leader.clone();
    let server = StandIn::start(move |_, request| locked(&answering).answer(request.body())).await;
    let (http, mut judged) = (Http::new(None).unwrap(), [0; 2]);
    for seed in seeds.clone() {
        println!("seed {seed}");
        DICE.set(StdRng::seed_from_u64(seed));
        let fates = run(&server, &leader, &http).await;
        judged = [judged[0] + fates[0], judged[1] + fates[1]];
    }
    println!("saved and erased: {judged:?}");
    assert!(judged.iter().all(|&count| count > 5 * seeds.clone().count()), "the runs show too little");
}
