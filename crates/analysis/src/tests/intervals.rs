//! How often the intervals hold the truth, in seeded trials.

use rand_distr::{Binomial, Distribution, Exp, Gamma, LogNormal, Normal};

use super::*;

fn holds(low: Option<f64>, truth: f64, high: Option<f64>) -> bool {
    low.is_none_or(|low| low <= truth) && high.is_none_or(|high| truth <= high)
}

/// Adds both operators' noise: for each, a discrete Laplace, which is the difference of two geometric numbers.
fn with_noise(task: &Task, mut totals: Vec<i128>, rng: &mut StdRng) -> Vec<i128> {
    for (total, scale) in totals.iter_mut().zip(task.noise_scales().unwrap_or_default()) {
        // The variance of four geometric numbers is 4q / (1 - q)^2.
        let variance = scale.stddev().powi(2);
        let q = (variance + 2.0 - 2.0 * (variance + 1.0).sqrt()) / variance;
        *total += [1, -1, 1, -1]
            .map(|sign| sign * Exp::new(-q.ln()).unwrap().sample(rng) as i128)
            .iter()
            .sum::<i128>();
    }
    totals
}

/// 31 edges, each 27.6% above the last.
fn edges() -> Vec<f64> {
    (0..31).map(|step| (20.0 * 1.276f64.powi(step)).round()).collect()
}

/// A population, as the share of each bucket, and as its sorted values.
struct Population(Vec<f64>);

impl Population {
    fn of(mut draw: impl FnMut(&mut StdRng) -> f64) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let mut values = Vec::from_iter((0..400_000).map(|_| draw(&mut rng).max(0.0)));
        values.sort_by(f64::total_cmp);
        Self(values)
    }

    fn quantile(&self, percent: f64) -> f64 {
        self.0[(self.0.len() as f64 * percent / 100.0) as usize]
    }

    /// The buckets of `count` random members.
    fn sample(&self, mut count: u64, rng: &mut StdRng) -> Vec<i128> {
        let mut passed = 0;
        Vec::from_iter(edges().into_iter().chain([f64::INFINITY]).map(|edge| {
            let up_to = self.0.partition_point(|&value| value <= edge);
            let share = (up_to - passed) as f64 / (self.0.len() - passed).max(1) as f64;
            let drawn = Binomial::new(count, share).unwrap().sample(rng);
            (passed, count) = (up_to, count - drawn);
            drawn.into()
        }))
    }
}

const TRIALS: u64 = 1000;

#[track_caller]
fn assert_covers(what: &str, figures: &[&Figure], is_right: impl Fn(&Figure) -> bool) {
    let right = figures.iter().filter(|it| is_right(it)).count() as u64;
    println!("{what}: {right} of {}", figures.len());
    assert!(
        figures.len() as u64 == TRIALS && right * 100 >= TRIALS * 93,
        "{what}: {right} of {}",
        figures.len()
    );
}

/// One trial in each period, which adds up two batches.
fn trials(
    task: &Task,
    question: Question,
    mut draw: impl FnMut(&mut StdRng) -> (u64, Vec<i128>),
) -> Vec<Figure> {
    let mut rng = StdRng::seed_from_u64(2);
    let lines = Vec::from_iter((0..2 * TRIALS).map(|hour| {
        let (count, totals) = draw(&mut rng);
        line(task, hour..hour + 1, count, &with_noise(task, totals, &mut rng))
    }));
    ask(&[task], &lines, &Question { every: Some(2 * HOUR), ..question }).unwrap().figures
}

#[test]
fn the_intervals_of_quantiles_and_of_their_changes_hold_the_truth() {
    let lognormal = LogNormal::new(6.5, 0.9).unwrap();
    let populations = [
        ("lognormal", Population::of(|rng| lognormal.sample(rng))),
        ("exponential", Population::of(|rng| Exp::new(0.001).unwrap().sample(rng))),
        ("gamma", Population::of(|rng| Gamma::new(4.0, 200.0).unwrap().sample(rng))),
        ("tight normal", Population::of(|rng| Normal::new(540.0, 45.0).unwrap().sample(rng))),
        ("tight lognormal", Population::of(|rng| LogNormal::new(6.27, 0.2).unwrap().sample(rng))),
        ("normal", Population::of(|rng| Normal::new(900.0, 200.0).unwrap().sample(rng))),
        (
            "two humps",
            Population::of(|rng| lognormal.sample(rng) / if rng.random_bool(0.6) { 12.0 } else { 1.0 }),
        ),
        (
            "timeouts",
            Population::of(|rng| if rng.random_bool(0.04) { 3000.0 } else { lognormal.sample(rng) }),
        ),
    ];
    for (name, control) in &populations {
        let treatment = Population(control.0.iter().map(|value| value * 1.108).collect());
        for (count, epsilon) in [(250, None), (25_000, None), (5_000, Some(1.0)), (500_000, Some(0.1))] {
            let task = task("load", json!({ "buckets": edges(), "by": { "arm": ["a", "b"] } }), epsilon);
            let question = Question {
                quantiles: [50.0, 95.0].map(|it| it.try_into().unwrap()).into(),
                ..Question::default()
            };
            let draw = |rng: &mut StdRng| {
                (2 * count, [control.sample(count, rng), treatment.sample(count, rng)].concat())
            };
            let figures = trials(&task, against("arm", "a", question.clone()), draw);
            for percent in question.quantiles {
                let what = format!("{name}, {count} reports, epsilon {epsilon:?}, p{percent}");
                let is_wanted =
                    |it: &&Figure| it.statistic == Statistic::Quantile(percent) && it.labels["arm"] == "b";
                let (figures, truth) =
                    (Vec::from_iter(figures.iter().filter(is_wanted)), treatment.quantile(percent.into()));
                assert_covers(&what, &figures, |it| it.low.is_some() && holds(it.low, truth, it.high));
                assert_covers(&format!("{what}, buckets"), &figures, |it| {
                    holds(it.bucket_low, truth, it.bucket_high)
                });
                assert_covers(&format!("{what}, change"), &figures, |it| {
                    holds(it.change_low, 0.108, it.change_high)
                });
            }
        }
    }
}

#[test]
fn values_that_crowd_into_a_few_buckets_have_bounds_but_no_estimate() {
    let task = task(
        "load",
        json!({ "buckets": [320, 400, 500, 630, 800, 1000], "by": { "arm": ["a", "b"] } }),
        None,
    );
    let totals = [[0, 0, 5000, 5000, 0, 0, 0], [0, 0, 5000, 5000, 1, 0, 0]].concat();
    let answer =
        ask(&[&task], &[line(&task, 0..1, 20_001, &totals)], &against("arm", "a", quantile(95.0))).unwrap();
    let [_, it] = &answer.figures[..] else { panic!("{answer:?}") };
    assert_eq!((it.estimate, it.low, it.high), (None, Some(500.0), Some(630.0)));
    assert_eq!((it.change, it.difference_low, it.difference_high), (None, Some(-130.0), Some(130.0)));
}

#[test]
fn a_rise_of_p95_inside_one_bucket_is_found() {
    let control = Population::of(|rng| LogNormal::new(6.48, 0.9).unwrap().sample(rng));
    let treatment = Population(control.0.iter().map(|value| value * 1.108).collect());
    let bucket = |it: &Population| edges().partition_point(|&edge| edge < it.quantile(95.0));
    assert_eq!(bucket(&control), bucket(&treatment));
    for epsilon in [None, Some(1.0)] {
        let task = task("load", json!({ "buckets": edges(), "by": { "arm": ["a", "b"] } }), epsilon);
        let draw = |rng: &mut StdRng| {
            (50_000, [control.sample(25_000, rng), treatment.sample(25_000, rng)].concat())
        };
        let figures = trials(&task, against("arm", "A", quantile(95.0)), draw);
        let figures = Vec::from_iter(figures.iter().filter(|it| it.labels["arm"] == "b"));
        println!("{:?}", (figures[0].change_low, figures[0].change, figures[0].change_high));
        assert_covers("the rise", &figures, |it| it.change_low > Some(0.03) && it.change_high.unwrap() < 0.2);
    }
}

#[test]
fn the_intervals_of_rates_and_of_their_differences_hold_the_truth_and_are_not_much_wider_than_they_must_be() {
    for (count, rate, epsilon) in [
        (20, 0.01, None),
        (50, 0.5, None),
        (10_000, 0.01, None),
        (10_000, 0.01, Some(0.1)),
        (2_000, 0.6, Some(0.1)),
    ] {
        let task = task("crashed", json!({ "rate": true, "by": { "arm": ["a", "b"] } }), epsilon);
        let draw = |rng: &mut StdRng| {
            let yes =
                [rate, 1.5 * rate].map(|rate| i128::from(Binomial::new(count, rate).unwrap().sample(rng)));
            (2 * count, yes.into_iter().flat_map(|yes| [i128::from(count) - yes, yes]).collect())
        };
        let figures = trials(&task, against("arm", "a", Question::default()), draw);
        let figures = Vec::from_iter(figures.iter().filter(|it| it.labels["arm"] == "b"));
        let what = format!("{count} reports at {rate}, epsilon {epsilon:?}");
        assert_covers(&what, &figures, |it| it.estimate.is_some() && holds(it.low, 1.5 * rate, it.high));
        assert_covers(&format!("{what}, difference"), &figures, |it| {
            holds(it.difference_low, 0.5 * rate, it.difference_high)
        });
        assert_covers(&format!("{what}, change"), &figures, |it| holds(it.change_low, 0.5, it.change_high));
        let missed = figures.iter().filter(|it| !holds(it.low, 1.5 * rate, it.high)).count();
        assert!(count < 1000 || missed > 20, "{what}: only {missed} intervals miss");
    }
}

#[test]
fn the_interval_of_a_pings_mean_holds_the_truth_even_if_every_value_is_0_or_the_most() {
    for epsilon in [None, Some(1.0), Some(0.05)] {
        let metrics = json!({ "metrics": [{ "name": "tabs", "mean": { "max": 100 } }] });
        let task = task("daily", metrics, epsilon);
        let draw = |rng: &mut StdRng| {
            (5_000, vec![100 * i128::from(Binomial::new(2_000, 0.3).unwrap().sample(rng)), 2_000])
        };
        let figures = trials(&task, Question::default(), draw);
        assert_covers(&format!("epsilon {epsilon:?}"), &Vec::from_iter(&figures), |it| {
            it.high < Some(60.0) && holds(it.low, 30.0, it.high)
        });
    }
}

/// A ping with one metric, sliced by branch.
fn ping(metric: Value, epsilon: Option<f64>) -> [Task; 2] {
    ["a", "b"].map(|arm| task(&format!("daily::arm={arm}"), json!({ "metrics": [metric] }), epsilon))
}

/// In each trial, each branch's installs send the very same values in each of seven buckets.
fn weeks_of_pings(
    arms: &[Task; 2],
    question: Question,
    mut draw: impl FnMut(usize, &mut StdRng) -> Vec<i128>,
) -> Vec<Figure> {
    let (mut rng, mut lines) = (StdRng::seed_from_u64(4), Vec::new());
    for (week, (arm, task)) in (0..TRIALS).flat_map(|week| arms.iter().enumerate().map(move |it| (week, it)))
    {
        // The last total counts the pings that lack the metric.
        let totals = [draw(arm, &mut rng), vec![0]].concat();
        let count = totals.iter().sum::<i128>() as u64;
        for day in 7 * week..7 * week + 7 {
            lines.push(line(task, day..day + 1, count, &with_noise(task, totals.clone(), &mut rng)));
        }
    }
    let question = against("arm", "a", Question { start: Some(0), every: Some(7 * HOUR), ..question });
    let mut figures = ask(&arms.each_ref(), &lines, &question).unwrap().figures;
    figures.retain(|it| it.labels["arm"] == "b");
    figures
}

#[test]
fn a_pings_intervals_hold_the_truth_if_the_same_installs_report_in_every_bucket() {
    for epsilon in [None, Some(1.0), Some(0.1)] {
        let arms = ping(json!({ "name": "crashed", "rate": true }), epsilon);
        let draw = |_, rng: &mut StdRng| {
            let yes = i128::from(Binomial::new(2_000, 0.1).unwrap().sample(rng));
            vec![2_000 - yes, yes]
        };
        let figures = weeks_of_pings(&arms, Question::default(), draw);
        let (what, all) = (format!("epsilon {epsilon:?}"), Vec::from_iter(&figures));
        assert_covers(&what, &all, |it| {
            it.installs == Installs::Same && it.high < Some(0.14) && holds(it.low, 0.1, it.high)
        });
        assert_covers(&what, &all, |it| it.change.is_some() && holds(it.change_low, 0.0, it.change_high));

        let stated = weeks_of_pings(
            &arms,
            Question { installs: Some(Installs::Different), ..Question::default() },
            draw,
        );
        let right = stated.iter().filter(|it| holds(it.low, 0.1, it.high)).count();
        assert!(
            stated[0].installs == Installs::Different && (epsilon.is_some() || right < 700),
            "{what}: {right}"
        );
    }
}

#[test]
fn a_rise_of_15_percent_in_p95_among_20_000_installs_is_found_from_a_week_of_pings() {
    let control = Population::of(|rng| LogNormal::new(6.5, 0.9).unwrap().sample(rng));
    let populations =
        [1.0, 1.15].map(|rise| Population(control.0.iter().map(|value| value * rise).collect()));
    for epsilon in [None, Some(1.0)] {
        let arms = ping(json!({ "name": "load", "buckets": edges() }), epsilon);
        let figures = weeks_of_pings(&arms, quantile(95.0), |arm, rng| populations[arm].sample(10_000, rng));
        let (what, all) = (format!("epsilon {epsilon:?}"), Vec::from_iter(&figures));
        assert_covers(&what, &all, |it| holds(it.low, populations[1].quantile(95.0), it.high));
        assert_covers(&what, &all, |it| holds(it.change_low, 0.15, it.change_high));
        assert_covers(&format!("{what}, found"), &all, |it| it.change_low > Some(0.0));
    }
}

/// The treatment's share of each of four strata, of which each has another rate or speed.
const RAMP: [f64; 4] = [0.05, 0.1, 0.5, 0.8];

/// Compares branches whose shares follow [`RAMP`], over two slices and two buckets. They are slices too, or else groups of `by`.
fn ramped(
    mut meaning: Value,
    (is_public, epsilon): (bool, Option<f64>),
    question: Question,
    mut draw: impl FnMut(usize, usize, u64, &mut StdRng) -> Vec<i128>,
) -> Vec<Figure> {
    // Without `by`, a rate has only the total of those that say yes.
    let skipped = usize::from(is_public && meaning["rate"] == true);
    if !is_public {
        meaning["by"] = json!({ "arm": ["a", "b"] });
    }
    let arms: &[&str] = if is_public { &["arm=a,", "arm=b,"] } else { &[""] };
    let slices = [0, 1].map(|country| {
        Vec::from_iter(
            arms.iter().map(|arm| task(&format!("t::{arm}country={country}"), meaning.clone(), epsilon)),
        )
    });
    let (mut rng, mut lines) = (StdRng::seed_from_u64(5), Vec::new());
    for (trial, stratum) in (0..TRIALS).flat_map(|trial| (0..RAMP.len()).map(move |it| (trial, it))) {
        let (hour, treated) = (2 * trial + stratum as u64 / 2, (10_000.0 * RAMP[stratum]) as u64);
        let mut arms = Vec::from_iter(
            [10_000 - treated, treated]
                .into_iter()
                .enumerate()
                .map(|(arm, count)| (count, draw(stratum, arm, count, &mut rng))),
        );
        if !is_public {
            arms = vec![(10_000, [&arms[0].1[..], &arms[1].1].concat())];
        }
        for (task, (count, totals)) in slices[stratum % 2].iter().zip(arms) {
            lines.push(line(
                task,
                hour..hour + 1,
                count,
                &with_noise(task, totals[skipped..].into(), &mut rng),
            ));
        }
    }
    let question = against("arm", "a", Question { every: Some(2 * HOUR), ..question });
    let mut figures = ask(&Vec::from_iter(slices.iter().flatten()), &lines, &question).unwrap().figures;
    figures.retain(|it| it.labels["arm"] == "b");
    figures
}

#[test]
fn a_change_holds_the_truth_if_the_branches_shares_differ_between_buckets_and_slices() {
    let base = Population::of(|rng| LogNormal::new(6.0, 0.9).unwrap().sample(rng));
    for rise in [1.0, 1.2] {
        let speeds = [2.0, 1.5, 1.0, 0.7].map(|slow| {
            [1.0, rise].map(|rise| Population(base.0.iter().map(|it| it * slow * rise).collect()))
        });
        for kind in [true, false]
            .into_iter()
            .flat_map(|is_public| [None, Some(1.0), Some(0.2)].map(|it| (is_public, it)))
        {
            let rates =
                ramped(json!({ "rate": true }), kind, Question::default(), |stratum, arm, count, rng| {
                    let rate = [0.4, 0.2, 0.1, 0.05][stratum] * [1.0, rise][arm];
                    let yes = Binomial::new(count, rate).unwrap().sample(rng);
                    vec![(count - yes).into(), yes.into()]
                });
            let medians =
                ramped(json!({ "buckets": edges() }), kind, quantile(50.0), |stratum, arm, count, rng| {
                    speeds[stratum][arm].sample(count, rng)
                });
            for (name, figures) in [("rate", rates), ("median", medians)] {
                assert_covers(&format!("{name}, {rise}, {kind:?}"), &Vec::from_iter(&figures), |it| {
                    it.change_low > Some(rise - 1.4) && holds(it.change_low, rise - 1.0, it.change_high)
                });
            }
        }
    }
}

#[test]
fn a_change_to_or_from_0_has_the_bound_that_it_can_have() {
    let task = task("crashed", json!({ "rate": true, "by": { "arm": ["a", "b"] } }), None);
    let lines = [line(&task, 0..1, 2000, &[950, 50, 1000, 0])];
    let change = |baseline, row: usize| {
        let it = &ask(&[&task], &lines, &against("arm", baseline, Question::default())).unwrap().figures[row];
        [it.change_low, it.change, it.change_high].map(|it| it.map(|change| (100.0 * change).round()))
    };
    // The interval of 0 in 1,000 ends at 0.49%, and that of 50 starts at 3.7%.
    assert_eq!(change("a", 1), [Some(-100.0), Some(-100.0), Some(-90.0)]);
    assert_eq!(change("b", 0), [Some(882.0), None, None]);
}
