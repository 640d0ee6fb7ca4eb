//! Which volumes are written again. It does no I/O.
//!
//! A look-up may read every volume, so small ones are merged. Large ones are left alone unless much of them has been deleted, so
//! an idle group writes none, and no checkpoint takes long.

/// No volume grows much beyond this size.
pub(super) const MOST_BYTES: u64 = 128 << 20;
/// So many volumes of about one size are merged into one.
const FAN_IN: u64 = 4;
/// A volume is written again once one part in this many has been deleted.
const DEAD_PARTS: u64 = 8;

/// A volume's size.
#[derive(Clone, Copy)]
pub(super) struct Size {
    pub bytes: u64,
    /// How much of that has been deleted.
    pub dead: u64,
}

/// The volumes to replace by one, if any.
pub(super) fn pick(sizes: &[Size]) -> Option<Vec<usize>> {
    let small = || (0..sizes.len()).filter(|&at| sizes[at].bytes < MOST_BYTES / FAN_IN);
    let tier = |at: usize| (MOST_BYTES / sizes[at].bytes).ilog(FAN_IN);
    let peers = |of| Vec::from_iter(small().filter(|&at| tier(at) == tier(of)).take(FAN_IN as usize));
    let wasteful = sizes.iter().position(|size| size.dead * DEAD_PARTS >= size.bytes);
    small().map(peers).find(|peers| peers.len() == FAN_IN as usize).or(wasteful.map(|at| vec![at]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_gigabytes_in_small_steps_make_few_volumes_and_are_written_a_few_times() {
        let (mut sizes, mut written) = (Vec::<Size>::new(), 0);
        for _ in 0..4000 {
            let mut new = Some(1_100_000);
            while let Some(bytes) = new {
                sizes.push(Size { bytes, dead: 0 });
                written += bytes;
                new = pick(&sizes)
                    .map(|picked| picked.into_iter().rev().map(|at| sizes.remove(at).bytes).sum());
            }
        }
        assert!(sizes.len() < 75 && written <= 4 * 4000 * 1_100_000);
        assert!(sizes.iter().all(|size| size.bytes <= MOST_BYTES));
        sizes[3].dead = sizes[3].bytes / 10;
        assert_eq!(pick(&sizes), None);
        sizes[3].dead = sizes[3].bytes / 7;
        assert_eq!(pick(&sizes), Some(vec![3]));
    }
}
