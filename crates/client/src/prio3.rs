//! Prio3 from the `prio` crate: splitting a measurement into shares, and adding aggregate shares up to totals.
//!
//! Each release of `prio` implements one version of the VDAF, so two are linked. [`Prio3::new`] is the only place
//! that chooses between them.

mod ping;

use dap::{ConfigError, Measurement, MeasurementError, ReportId, Shape, ShareError, Task, Vdaf, VdafVersion};
use prio::vdaf::prio3 as v18;
use prio16::vdaf::prio3 as v08;

/// DAP has a Leader and a Helper.
const AGGREGATORS: u8 = 2;

/// One task's VDAF.
pub(crate) struct Prio3 {
    instance: Instance,
    task: Task,
    context: Vec<u8>,
}

/// Each Prio3 type under each version that has it.
enum Instance {
    Count08(v08::Prio3Count),
    Sum08(v08::Prio3Sum),
    SumVec08(v08::Prio3SumVec),
    Histogram08(v08::Prio3Histogram),
    Multiproof08(Multiproof08),
    Count18(v18::Prio3Count),
    Sum18(v18::Prio3Sum),
    SumVec18(v18::Prio3SumVec),
    Histogram18(v18::Prio3Histogram),
    Multihot18(v18::Prio3MultihotCountVec),
    L1BoundSum18(v18::Prio3L1BoundSum),
    Multiproof18(Multiproof18),
    Ping18(v18::Prio3<ping::Circuit, prio::vdaf::xof::XofTurboShake128, 32>),
}

/// The multi-proof SumVec, of which `prio` has only the parts.
type Multiproof08<F = prio16::field::Field64> = v08::Prio3<
    prio16::flp::types::SumVec<F, prio16::flp::gadgets::ParallelSum<F, prio16::flp::gadgets::Mul<F>>>,
    prio16::vdaf::xof::XofHmacSha256Aes128,
    32,
>;
type Multiproof18<F = prio::field::Field64> = v18::Prio3<
    prio::flp::types::SumVec<F, prio::flp::gadgets::ParallelSum<F, prio::flp::gadgets::Mul>>,
    prio::vdaf::xof::XofHmacSha256Aes128,
    32,
>;

/// One measurement after it is split, encoded.
pub(crate) struct Shares {
    pub public: Vec<u8>,
    /// The Leader's, then the Helper's.
    pub inputs: [Vec<u8>; 2],
}

impl Prio3 {
    /// Refuses a task that is outside the limits.
    pub(crate) fn new(task: &Task) -> Result<Self, ConfigError> {
        let shape = Shape::of_task(task)?;
        let instance = match shape.version {
            VdafVersion::V08 => Instance::v08(&task.vdaf).map_err(|error| error.to_string()),
            VdafVersion::V18 => Instance::v18(&shape).map_err(|error| error.to_string()),
        };
        let instance = instance.map_err(|cause| ConfigError { key: "vdaf", cause })?;
        Ok(Self { instance, task: task.clone(), context: task.vdaf_context() })
    }

    /// Splits a measurement and proves it valid, with fresh randomness. The report's ID is the nonce.
    pub(crate) fn shard(&self, measurement: &Measurement, id: ReportId) -> Result<Shares, MeasurementError> {
        use {Instance::*, Measurement::*};
        // `prio` would refuse an invalid measurement too, but its errors may quote the value.
        measurement.check(&self.task.vdaf)?;
        // `prio` draws its masks from the thread's generator, which a fork copies. Two shares with one mask show both measurements.
        prio_rand::rng().reseed().expect("the system has randomness");
        let context = &self.context;
        Ok(match (&self.instance, measurement) {
            (Count08(vdaf), Count(flag)) => shard08(vdaf, flag, id),
            (Sum08(vdaf), Sum(value)) => shard08(vdaf, &u128::from(*value), id),
            (SumVec08(vdaf), SumVec(values)) => shard08(vdaf, &widen(values), id),
            (Histogram08(vdaf), Histogram(bucket)) => shard08(vdaf, bucket, id),
            (Count18(vdaf), Count(flag)) => shard18(vdaf, context, flag, id),
            (Sum18(vdaf), Sum(value)) => shard18(vdaf, context, value, id),
            (SumVec18(vdaf), SumVec(values)) => shard18(vdaf, context, &widen(values), id),
            (Histogram18(vdaf), Histogram(bucket)) => shard18(vdaf, context, bucket, id),
            (Multihot18(vdaf), Multihot(flags)) => shard18(vdaf, context, flags, id),
            (L1BoundSum18(vdaf), SumVec(values)) => shard18(vdaf, context, &widen(values), id),
            (Multiproof08(vdaf), SumVec(values)) => shard08(vdaf, values, id),
            (Multiproof18(vdaf), SumVec(values)) => shard18(vdaf, context, values, id),
            (Ping18(vdaf), Ping(_)) => shard18(vdaf, context, &measurement.digits(&self.task.vdaf)?, id),
            _ => return Err(MeasurementError::WrongType),
        })
    }

    /// Adds the Leader's and the Helper's aggregate shares, and refuses totals that `count` reports cannot have.
    pub(crate) fn unshard(&self, shares: [&[u8]; 2], count: u64) -> Result<Vec<i128>, ShareError> {
        use Instance::*;
        // Prio3 ignores the count, so it does not matter if a 32-bit machine cannot hold it.
        let reports = usize::try_from(count).unwrap_or(usize::MAX);
        let totals = match &self.instance {
            Count08(vdaf) => unshard08(vdaf, shares, reports).map(|total| vec![total.into()]),
            Sum08(vdaf) => unshard08(vdaf, shares, reports).map(|total| vec![total]),
            SumVec08(vdaf) => unshard08(vdaf, shares, reports),
            Histogram08(vdaf) => unshard08(vdaf, shares, reports),
            Count18(vdaf) => unshard18(vdaf, shares, reports).map(|total| vec![total.into()]),
            Sum18(vdaf) => unshard18(vdaf, shares, reports).map(|total| vec![total.into()]),
            SumVec18(vdaf) => unshard18(vdaf, shares, reports),
            Histogram18(vdaf) => unshard18(vdaf, shares, reports),
            Multihot18(vdaf) => unshard18(vdaf, shares, reports),
            L1BoundSum18(vdaf) => unshard18(vdaf, shares, reports),
            Multiproof08(vdaf) => unshard08(vdaf, shares, reports).as_deref().map(widen),
            Multiproof18(vdaf) => unshard18(vdaf, shares, reports).as_deref().map(widen),
            Ping18(vdaf) => unshard18(vdaf, shares, reports).as_deref().map(widen),
        };
        let totals = totals.ok_or(ShareError::Malformed)?;
        self.task.read_totals(&totals, count)
    }
}

fn widen(values: &[u64]) -> Vec<u128> {
    values.iter().copied().map(u128::from).collect()
}

impl Instance {
    fn v08(vdaf: &Vdaf) -> Result<Self, prio16::vdaf::VdafError> {
        // The limits make each maximum one less than a power of two.
        let bits = |max: u64| max.count_ones() as usize;
        match *vdaf {
            Vdaf::Count => v08::Prio3::new_count(AGGREGATORS).map(Self::Count08),
            Vdaf::Sum { max } => v08::Prio3::new_sum(AGGREGATORS, bits(max)).map(Self::Sum08),
            Vdaf::SumVec { length, max, chunk_length } => {
                v08::Prio3::new_sum_vec(AGGREGATORS, bits(max), length as usize, chunk_length as usize)
                    .map(Self::SumVec08)
            }
            Vdaf::Histogram { length, chunk_length } => {
                v08::Prio3::new_histogram(AGGREGATORS, length as usize, chunk_length as usize)
                    .map(Self::Histogram08)
            }
            Vdaf::MultiproofSumVec { length, max, chunk_length, proofs } => {
                let circuit =
                    prio16::flp::types::SumVec::new(bits(max), length as usize, chunk_length as usize)?;
                v08::Prio3::new(AGGREGATORS, proofs, vdaf.algorithm_id(VdafVersion::V08), circuit)
                    .map(Self::Multiproof08)
            }
            Vdaf::Multihot { .. } | Vdaf::L1BoundSum { .. } | Vdaf::Ping { .. } => {
                unreachable!("the limits refuse a type that VDAF-08 lacks")
            }
        }
    }

    fn v18(shape: &Shape) -> Result<Self, prio::vdaf::VdafError> {
        let vdaf = &shape.vdaf;
        match *vdaf {
            Vdaf::Count => v18::Prio3::new_count(AGGREGATORS).map(Self::Count18),
            Vdaf::Sum { max } => v18::Prio3::new_sum(AGGREGATORS, max).map(Self::Sum18),
            Vdaf::SumVec { length, max, chunk_length } => {
                v18::Prio3::new_sum_vec(AGGREGATORS, max.into(), length as usize, chunk_length as usize)
                    .map(Self::SumVec18)
            }
            Vdaf::Histogram { length, chunk_length } => {
                v18::Prio3::new_histogram(AGGREGATORS, length as usize, chunk_length as usize)
                    .map(Self::Histogram18)
            }
            Vdaf::Multihot { length, max_weight, chunk_length } => v18::Prio3::new_multihot_count_vec(
                AGGREGATORS,
                length as usize,
                max_weight as usize,
                chunk_length as usize,
            )
            .map(Self::Multihot18),
            Vdaf::L1BoundSum { length, max, chunk_length } => {
                v18::Prio3::new_l1_bound_sum(AGGREGATORS, max.into(), length as usize, chunk_length as usize)
                    .map(Self::L1BoundSum18)
            }
            Vdaf::MultiproofSumVec { length, max, chunk_length, proofs } => {
                let circuit = prio::flp::types::SumVec::new(max, length as usize, chunk_length as usize)?;
                v18::Prio3::new(AGGREGATORS, proofs, vdaf.algorithm_id(VdafVersion::V18), circuit)
                    .map(Self::Multiproof18)
            }
            Vdaf::Ping { ref layout, proofs, .. } => {
                let circuit = ping::Circuit::new(layout, shape);
                v18::Prio3::new(AGGREGATORS, proofs, vdaf.algorithm_id(VdafVersion::V18), circuit)
                    .map(Self::Ping18)
            }
        }
    }
}

/// Defines how one release of `prio` shards and unshards. The releases have traits of their own, which differ only in
/// whether sharding takes a context.
macro_rules! bind {
    ($prio:ident, $shard:ident, $unshard:ident $(, $context:ident)?) => {
        fn $shard<V: $prio::vdaf::Client<16>>(
            vdaf: &V,
            $($context: &[u8],)?
            measurement: &V::Measurement,
            id: ReportId,
        ) -> Shares {
            let encode = |share: &dyn $prio::codec::Encode| share.get_encoded().expect("shares have encodings");
            let Ok((public, inputs)) = vdaf.shard($($context,)? measurement, &id.0) else {
                panic!("the measurement was checked, and the system has randomness");
            };
            Shares { public: encode(&public), inputs: [encode(&inputs[0]), encode(&inputs[1])] }
        }

        fn $unshard<V: $prio::vdaf::Collector<AggregationParam = ()>>(
            vdaf: &V,
            [leader, helper]: [&[u8]; 2],
            reports: usize,
        ) -> Option<V::AggregateResult> {
            use $prio::codec::ParameterizedDecode;
            let decode = |share| V::AggregateShare::get_decoded_with_param(&(vdaf, &()), share).ok();
            vdaf.unshard(&(), [decode(leader)?, decode(helper)?], reports).ok()
        }
    };
}

bind!(prio16, shard08, unshard08);
bind!(prio, shard18, unshard18, context);
