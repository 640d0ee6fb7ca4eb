//! The file that describes a drill: clusters, fleets, collectors and faults.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Duration,
};

use admin::{files, setup::TaskSpec};
use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Deserializer, de::Error};

use crate::fleet::{LATE_SPAN, Mode, RoundTrip};

/// Short batches under both drafts, for a scenario that has no tasks of its own.
const DEFAULT_TASKS: &str = include_str!("../../../scenarios/tasks.toml");

/// A drill's description, as its TOML file gives it.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The fleets run for this long, and on until the last fault has ended.
    #[serde(with = "files::duration", default)]
    pub duration: Duration,
    /// How long the clusters get to recover from a bad disk, and to catch up at the end.
    #[serde(with = "files::duration", default = "secs::<180>")]
    pub patience: Duration,
    /// The clusters to start, or to use.
    #[serde(default)]
    pub clusters: Clusters,
    /// The tasks of clusters that the drill starts. Without any, they get short batches under both drafts.
    #[serde(default, alias = "tasks")]
    pub task: Vec<TaskSpec>,
    /// The fleets, which run side by side.
    #[serde(default, alias = "fleets")]
    pub fleet: Vec<Load>,
    /// When batches are collected.
    #[serde(default)]
    pub collectors: Collectors,
    /// Faults at fixed times.
    #[serde(default, alias = "faults")]
    pub fault: Vec<Fault>,
    /// Further faults, drawn from a seed.
    pub random: Option<Random>,
}

/// The table `[clusters]`: either running clusters, or the shape of those to start.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clusters {
    /// The `local.json` of clusters that are already running. A relative path starts at the scenario.
    pub running: Option<PathBuf>,
    /// How many nodes the Leader has. One for each copy by default.
    pub leaders: Option<usize>,
    /// How many nodes the Helper has. One for each copy by default.
    pub helpers: Option<usize>,
    /// How many generated tasks there are besides the scenario's own, named `metric-1` and so on.
    pub many_tasks: Option<u32>,
    /// How many groups share each cluster's report IDs.
    pub shards: Option<u16>,
    /// How many replicas each group has.
    pub copies: state::control::Copies,
    /// Whether both operators offer X-Wing, which the fleets then use.
    pub x_wing: bool,
    /// The `[settings]` of every node.
    pub settings: toml::Table,
    /// Nodes whose data lies on a file system of its own, which can be filled.
    pub own_disks: Vec<String>,
    /// Leaves out the proxies inside each cluster, which cost CPU. Network faults then act only between the operators.
    #[serde(skip)]
    pub is_direct: bool,
}

/// One `[[fleet]]`: a load on the clusters.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// The tasks to report for. By default `page-load` and `errors` if both exist, or else all.
    #[serde(default)]
    pub tasks: Vec<String>,
    /// Fresh reports a second, over those tasks.
    pub rate: f64,
    /// How the installs use connections.
    #[serde(default, deserialize_with = "word")]
    pub mode: Mode,
    /// The simulated network. By default only browsers have one.
    pub round_trip: Option<RoundTrip>,
    /// Connections over all nodes. By default there are enough for the rate.
    pub connections: Option<usize>,
    /// Threads that send. By default there are enough for the rate.
    pub workers: Option<usize>,
    /// The share of reports that are forged.
    #[serde(default = "one_percent")]
    pub invalid: f64,
    /// The share of reports that are sent again after they were accepted.
    #[serde(default = "one_percent")]
    pub repeat: f64,
    /// The share of reports that are dated in the past, evenly over the last `late_span`.
    #[serde(default)]
    pub late: f64,
    /// How far back late reports are dated.
    #[serde(with = "files::duration", default = "secs::<{ LATE_SPAN.as_secs() }>")]
    pub late_span: Duration,
    /// Stamps the reports that are not late this far in the past, for a task whose batches are longer than the drill.
    #[serde(with = "files::duration", default)]
    pub backdate: Duration,
}

/// The table `[collectors]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Collectors {
    /// Whether batches are collected while the fleets run. The rest are collected at the end.
    pub during: bool,
    /// The share of batches that are asked for while their uploads are still under way.
    pub race: f64,
}

impl Default for Collectors {
    fn default() -> Self {
        Self { during: true, race: 0.5 }
    }
}

/// One fault. Which of the optional fields it takes depends on its kind.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it begins, from the start of the load. Faults that have to wait put off those after them.
    #[serde(with = "files::duration")]
    pub at: Duration,
    /// What happens.
    #[serde(deserialize_with = "word")]
    pub kind: Kind,
    /// How long it goes on.
    #[serde(rename = "for", with = "files::duration", default)]
    pub lasts: Duration,
    /// Nodes by name. `leader` and `helper` stand for a whole cluster.
    #[serde(default)]
    pub nodes: Vec<String>,
    /// The far end of a network fault: the rest of the nodes' own cluster by default.
    #[serde(default)]
    pub others: Vec<String>,
    /// The length of a delay, or how wrong a clock is.
    #[serde(with = "files::duration", default)]
    pub by: Duration,
    /// Whether a bad disk comes with a reboot, which takes away the node's marks.
    #[serde(default)]
    pub reboot: bool,
    /// What a burst multiplies each fleet's rate by.
    pub times: Option<f64>,
    /// The shell command that begins a fault of the kind `command`.
    pub run: Option<String>,
    /// The shell command that ends it.
    pub undo: Option<String>,
    /// Whether `[random]` drew it.
    #[serde(skip)]
    pub is_drawn: bool,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Kind {
    /// SIGKILL, and a restart.
    #[default]
    Crash,
    /// SIGINT, and a restart.
    Stop,
    /// A crash that also deletes the node's marks.
    Reboot,
    /// A reboot of the node's whole cluster.
    PowerCut,
    /// SIGSTOP, and then SIGCONT.
    Pause,
    /// Nothing passes between `nodes` and `others`. What was held back arrives afterwards.
    Partition,
    /// Calls from `nodes` to `others` are held, and calls the other way work.
    OneWay,
    /// Calls from `nodes` to `others` are carried out, and their replies are lost.
    LostReplies,
    /// Round trips between `nodes` and `others` take `by` longer.
    Delay,
    /// The node crashes, and starts with no data.
    EmptyDisk,
    /// The node's data is copied. At the end it crashes, and starts from the copy.
    OldDisk,
    /// The node crashes, and starts with a flipped bit, noise or zeros in some files.
    DamagedDisk,
    /// The node's file system shrinks to what it holds.
    FullDisk,
    /// The node restarts with its wall clock ahead `by` so much, and at the end with it right.
    FastClock,
    /// The same, with its clock behind.
    SlowClock,
    /// Every fleet's rate is multiplied by `times`.
    Burst,
    /// The shell runs `run`, and `undo` at the end.
    Command,
}

/// Faults that are drawn from a seed.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Random {
    /// How many are drawn.
    pub faults: usize,
    /// The same seed draws the same faults.
    #[serde(default)]
    pub seed: u64,
    /// The mean time from the start of one fault to the start of the next. They may overlap.
    #[serde(with = "files::duration", default = "secs::<3>")]
    pub gap: Duration,
    /// The longest that one lasts.
    #[serde(with = "files::duration", default = "secs::<6>")]
    pub longest: Duration,
    /// The kinds to draw from. Every kind but `command` by default.
    #[serde(default = "Kind::drawable", deserialize_with = "words")]
    pub kinds: Vec<Kind>,
}

impl Scenario {
    /// Reads and checks a scenario's file.
    pub fn read(path: &Path) -> Result<Self> {
        let mut scenario = Self::parse(&files::read_text(path)?, &path.display().to_string())?;
        let folder = path.parent().unwrap_or(path);
        scenario.clusters.running = scenario.clusters.running.map(|file| folder.join(file));
        Ok(scenario)
    }

    /// Reads and checks the text of a scenario. Messages name `origin`.
    pub fn parse(text: &str, origin: &str) -> Result<Self> {
        let mut scenario: Self = files::parse_toml(text, origin)?;
        if scenario.task.is_empty() {
            scenario.task = TaskSpec::parse(DEFAULT_TASKS, "the default tasks")?;
        }
        let named =
            scenario.fault.iter_mut().flat_map(|fault| fault.nodes.iter_mut().chain(&mut fault.others));
        named.chain(&mut scenario.clusters.own_disks).for_each(|name| *name = name.trim().to_lowercase());
        scenario.check().with_context(|| origin.to_owned())?;
        Ok(scenario)
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.fleet.is_empty(), "the file has no [[fleet]]");
        let has_faults = !self.fault.is_empty() || self.random.is_some();
        ensure!(has_faults || !self.duration.is_zero(), "duration: a drill without faults needs one");
        ensure!((0.0..=1.0).contains(&self.collectors.race), "collectors.race: it is a share, from 0 to 1");
        ensure!(
            self.task.iter().all(|task| !task.collect_early),
            "task.collect_early: a drill checks that no batch closes before its end"
        );
        if let Some(random) = &self.random {
            ensure!(random.faults <= 1_000_000, "random.faults: the most is a million");
            ensure!(!random.kinds.is_empty(), "random.kinds: the list is empty");
            ensure!(!random.kinds.contains(&Kind::Command), "random.kinds: a command cannot be drawn");
            ensure!(
                !random.kinds.contains(&Kind::FullDisk) || !self.clusters.own_disks.is_empty(),
                "random.kinds: full-disk needs nodes in clusters.own_disks; name some, or list the other kinds"
            );
        }
        let check = |(at, fault): (usize, &Fault)| fault.check().with_context(|| format!("fault[{at}]"));
        self.fault.iter().enumerate().try_for_each(check)
    }
}

impl Fault {
    fn check(&self) -> Result<()> {
        let kind = self.kind;
        let is_timed = matches!(kind, Kind::Delay | Kind::FastClock | Kind::SlowClock);
        let keys = [
            ("nodes", !self.nodes.is_empty(), !kind.is_remote(), true),
            ("others", !self.others.is_empty(), kind.is_network(), false),
            ("by", !self.by.is_zero(), is_timed, true),
            ("reboot", self.reboot, kind.is_minority_only() && !is_timed && kind != Kind::FullDisk, false),
            ("times", self.times.is_some(), kind == Kind::Burst, true),
            ("run", self.run.is_some(), kind == Kind::Command, true),
            ("undo", self.undo.is_some(), kind == Kind::Command, false),
        ];
        for (key, is_given, applies, is_needed) in keys {
            match (is_given, applies) {
                (true, false) => bail!("{key}: a {kind} fault has none"),
                (false, true) if is_needed => bail!("{key}: a {kind} fault needs it"),
                _ => {}
            }
        }
        ensure!(
            self.times.is_none_or(|times| times > 0.0 && times <= 1000.0),
            "times: it is from 0 to 1,000"
        );
        Ok(())
    }
}

impl Kind {
    fn drawable() -> Vec<Self> {
        Self::value_variants().iter().copied().filter(|&kind| kind != Self::Command).collect()
    }

    /// Whether it works on clusters that the drill did not start.
    pub fn is_remote(self) -> bool {
        matches!(self, Self::Burst | Self::Command)
    }

    /// Whether it acts on the calls between nodes, and leaves their processes alone.
    pub fn is_network(self) -> bool {
        matches!(self, Self::Partition | Self::OneWay | Self::LostReplies | Self::Delay)
    }

    /// Whether the promises allow it on only a minority of a group at one time.
    pub fn is_minority_only(self) -> bool {
        use Kind::*;
        matches!(self, EmptyDisk | OldDisk | DamagedDisk | FullDisk | FastClock | SlowClock)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |names: &[String]| match names.len() {
            ..=8 => names.join("+"),
            count => format!("{}+{} more", names[..3].join("+"), count - 3),
        };
        let words = [
            Some(self.kind.to_string()),
            (!self.nodes.is_empty()).then(|| list(&self.nodes)),
            (!self.others.is_empty()).then(|| format!("to {}", list(&self.others))),
            (!self.by.is_zero()).then(|| format!("by {:?}", self.by)),
            self.times.map(|times| format!("x{times}")),
            self.reboot.then(|| "with a reboot".into()),
            self.run.clone(),
            Some(format!("for {:.1?}", self.lasts)),
        ];
        f.write_str(&words.into_iter().flatten().collect::<Vec<_>>().join(" "))
    }
}

fn secs<const SECS: u64>() -> Duration {
    Duration::from_secs(SECS)
}

fn one_percent() -> f64 {
    0.01
}

fn word<'de, D: Deserializer<'de>, T: ValueEnum>(from: D) -> Result<T, D::Error> {
    choose(&String::deserialize(from)?).map_err(D::Error::custom)
}

fn words<'de, D: Deserializer<'de>, T: ValueEnum>(from: D) -> Result<Vec<T>, D::Error> {
    Vec::<String>::deserialize(from)?.iter().map(|text| choose(text).map_err(D::Error::custom)).collect()
}

/// Takes `Power cut` and `power_cut` for `power-cut`.
fn choose<T: ValueEnum>(text: &str) -> Result<T, String> {
    T::from_str(&text.trim().replace([' ', '_'], "-"), true).map_err(|_| {
        let known = T::value_variants().iter().filter_map(T::to_possible_value);
        let known: Vec<_> = known.map(|value| value.get_name().to_owned()).collect();
        format!("{text:?} is none of {}", known.join(", "))
    })
}
