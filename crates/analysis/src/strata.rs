//! Makes two branches comparable, whatever their shares were at each time and in each slice.
//!
//! A *stratum* is one time in one slice. Each branch's reports of a stratum are weighed by the other branch's share of it, as
//! Mantel and Haenszel do. Both branches then have the same mixture of strata, and a stratum that one lacks counts for neither. A
//! weight takes no noise from the totals that it multiplies, so it adds no bias.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;

use crate::{
    Error,
    coverage::{common, hull},
    sample::Sample,
};

/// One branch's part of one slice.
#[derive(Default)]
pub(crate) struct Pieces {
    /// By the start and the end of their reports.
    pub samples: BTreeMap<(u64, u64), Sample>,
    /// The seconds of its batches, with their empty buckets.
    pub collected: RangeSet<u64>,
    /// The length of its task's buckets.
    pub bucket_secs: u64,
    /// Whether its task has a `batch_size`, so that its batches end anywhere within a bucket.
    pub is_numbered: bool,
}

/// A branch and its baseline.
type Pair = [Sample; 2];

#[derive(Default)]
pub(crate) struct Comparison {
    /// The strata for which both have batches of one and the same bucket.
    matched: Option<Pair>,
    /// Those for which both have the same stretch of several buckets. The branches' shares may have changed within such a one.
    joined: Option<Pair>,
}

impl Comparison {
    /// Adds one slice, a run of overlapping pieces at a time.
    pub(crate) fn add(&mut self, branches: [&Pieces; 2]) -> Result<(), Error> {
        let mut all = Vec::from_iter(branches.iter().flat_map(|it| it.samples.keys().copied()));
        all.sort_unstable();
        all.dedup();
        let mut all = all.into_iter().peekable();
        while let Some(first @ (start, mut end)) = all.next() {
            let mut run = vec![first];
            while let Some(time) = all.next_if(|it| it.0 < end) {
                end = end.max(time.1);
                run.push(time);
            }
            self.add_run(branches, &run, start..end)?;
        }
        Ok(())
    }

    fn add_run(
        &mut self,
        branches: [&Pieces; 2],
        run: &[(u64, u64)],
        whole: Range<u64>,
    ) -> Result<(), Error> {
        let is_numbered = branches.iter().any(|it| it.is_numbered);
        let bucket_secs = branches[0].bucket_secs.max(branches[1].bucket_secs);
        let mut others = [Vec::new(), Vec::new()];
        for time @ &(start, end) in run {
            match branches.map(|it| it.samples.get(time)) {
                // Otherwise a piece that overlaps these has more of the same stratum's reports, as another slice of `other` may.
                [Some(own), Some(baseline)]
                    if end - start <= bucket_secs && (run.len() == 1 || is_numbered) =>
                {
                    add(&mut self.matched, weighed([own, baseline]))?
                }
                pair => others
                    .iter_mut()
                    .zip(pair)
                    .for_each(|(all, it)| all.extend(it.map(|it| (start..end, it)))),
            }
        }
        let times = others.each_ref().map(|all| hull(all.iter().map(|it| it.0.clone())));
        let [Some(own), Some(baseline)] = times else { return Ok(()) };
        // Numbered batches never end together. Any others must hold all that each branch had in the run, if only by having none.
        let is_whole = is_numbered || branches.iter().all(|it| it.collected.gaps(&whole).next().is_none());
        let Some(shared) = common(&own, &baseline).filter(|_| is_whole) else { return Ok(()) };
        let shared = if is_numbered { shared } else { whole };
        let mut sums: [Option<Sample>; 2] = [None, None];
        for (sum, all) in sums.iter_mut().zip(others) {
            for (_, sample) in all.into_iter().filter(|it| common(&it.0, &shared).is_some()) {
                match sum {
                    Some(sum) => sum.add(sample.clone())?,
                    None => *sum = Some(sample.clone()),
                }
            }
        }
        let [Some(own), Some(baseline)] = &sums else { return Ok(()) };
        add(&mut self.joined, weighed([own, baseline]))
    }

    /// The two samples to compare, and whether they have joined strata. Those are left out unless they are the greater part.
    pub(crate) fn samples(&self) -> Result<Option<(Pair, bool)>, Error> {
        let size = |pair: &Option<Pair>| pair.as_ref().map(|[own, _]| own.count);
        let (mut all, joined) = (self.matched.clone(), self.joined.clone());
        let joined = joined.filter(|_| size(&self.joined) > size(&self.matched));
        let has_joined = joined.is_some();
        joined.map_or(Ok(()), |joined| add(&mut all, joined))?;
        Ok(all.map(|pair| (pair, has_joined)))
    }
}

fn weighed([own, baseline]: [&Sample; 2]) -> Pair {
    let all = (own.in_batches + baseline.in_batches).max(1.0);
    [own.times(baseline.count / all), baseline.times(own.count / all)]
}

fn add(sums: &mut Option<Pair>, pair: Pair) -> Result<(), Error> {
    match sums {
        Some(sums) => sums.iter_mut().zip(pair).try_for_each(|(sum, sample)| sum.add(sample))?,
        None => *sums = Some(pair),
    }
    Ok(())
}
