//! Reads the reports of many tasks in one pass over the log.

use futures::{StreamExt, stream};
use state::{GroupId, lane::Contents};

use super::packing::Parcel;
use crate::{core::Core, error::TransientError, leader::log_reader::Reports};

/// How many entries are fetched ahead of the one that is being cut up.
const READ_AHEAD: usize = 4;

/// Each parcel's reports, or `None` if the log lacks some. No entry is fetched twice, nor any that no parcel needs.
pub(super) async fn read(
    core: &Core,
    lane: GroupId,
    parcels: Vec<&Parcel>,
) -> Result<Vec<Option<Reports>>, TransientError> {
    let runs = Vec::from_iter(parcels.iter().flat_map(|it| it.stretches.iter().map(|run| (it.task, run))));
    let wanted = runs
        .iter()
        .enumerate()
        .flat_map(|(at, (_, it))| (it.run.first..=it.run.last).map(move |index| (index, at)));
    let mut wanted = Vec::from_iter(wanted);
    wanted.sort_unstable();
    let by_entry = Vec::from_iter(wanted.chunk_by(|a, b| a.0 == b.0));
    let indexes = Vec::from_iter(by_entry.iter().map(|wanted| wanted[0].0));
    let mut entries =
        stream::iter(indexes).map(|index| core.env.groups.entry(lane, index)).buffered(READ_AHEAD);
    let mut sections = vec![Vec::new(); runs.len()];
    for wanted in by_entry {
        // Whoever attends a task finds out what is wrong with its entries.
        let Some(Ok(Some(entry))) = entries.next().await else { continue };
        let contents = Contents::of(wanted[0].0, &entry.command).map_err(TransientError::local)?;
        for &(_, at) in wanted {
            let (task, run) = runs[at];
            sections[at].extend(contents.read(task, run, &entry.body).unwrap_or_default());
        }
        tokio::task::yield_now().await;
    }
    let mut sections = sections.into_iter();
    let reports_of = |parcel: &Parcel| {
        let reports = Vec::from_iter(sections.by_ref().take(parcel.stretches.len()).flatten());
        let listed: u32 = parcel.stretches.iter().map(|it| it.run.count).sum();
        (reports.iter().map(|section| section.count).sum::<u32>() == listed).then_some(Reports(reports))
    };
    Ok(parcels.into_iter().map(reports_of).collect())
}
