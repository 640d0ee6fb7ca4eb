//! Makes two branches comparable, whatever their shares were at each time and in each slice.
//!
//! A *stratum* is one time in one slice. Each branch's reports of a stratum are weighed by the other branch's share of it, as
//! Mantel and Haenszel do. Both branches then have the same mixture of strata, and a stratum that one lacks counts for neither. A
//! weight takes no noise from the totals that it multiplies, so it adds no bias.

use std::collections::BTreeMap;

use crate::{Error, sample::Sample};

/// One branch's samples of one slice, by the start and the end of their reports.
pub(crate) type Pieces = BTreeMap<(u64, u64), Sample>;

/// A branch and its baseline.
type Pair = [Sample; 2];

#[derive(Default)]
pub(crate) struct Comparison {
    /// The strata for which both have batches of the very same time.
    matched: Option<Pair>,
    /// Those for which several batches together have the same time. The branches' shares may have changed within such a one.
    joined: Option<Pair>,
}

impl Comparison {
    /// Adds one slice.
    pub(crate) fn add(&mut self, branches: [&Pieces; 2]) -> Result<(), Error> {
        let mut others = Vec::new();
        for (side, pieces) in branches.into_iter().enumerate() {
            for (time, sample) in pieces {
                match branches[1 - side].get(time) {
                    Some(baseline) if side == 0 => add(&mut self.matched, weighed([sample, baseline]))?,
                    Some(_) => {}
                    None => others.push((*time, side, sample)),
                }
            }
        }
        others.sort_by_key(|&(time, side, _)| (time, side));
        let mut others = others.into_iter().peekable();
        while let Some(&((_, mut until), ..)) = others.peek() {
            let mut run: [Option<((u64, u64), Sample)>; 2] = [None, None];
            while let Some(((start, end), side, sample)) = others.next_if(|it| it.0.0 < until) {
                until = until.max(end);
                match &mut run[side] {
                    Some((time, sum)) => (time.1, ()) = (time.1.max(end), sum.add(sample.clone())?),
                    empty => *empty = Some(((start, end), sample.clone())),
                }
            }
            if let [Some((time, own)), Some((other_time, baseline))] = &run
                && time == other_time
            {
                add(&mut self.joined, weighed([own, baseline]))?;
            }
        }
        Ok(())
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
