//! The noise that an operator adds to its share of a batch, for differential privacy.
//!
//! It is a keyed function of the batch. So every node, at every try, gives one sum the same noise, and copies of a share
//! cannot be averaged. Any other sum gets independent noise.

use dap::{Field, Interval, NoiseScale, Secret, Task, Vdaf};
use prio::{
    dp::{Rational, distributions::DiscreteLaplace},
    vdaf::xof::{Xof, XofTurboShake128},
};
use rand10::distr::Distribution;
use sha2::{Digest, Sha256};

use crate::{BatchAggregation, field::Arithmetic};

impl BatchAggregation {
    /// The share as it may leave the cluster, which is with the task's noise, if it has any.
    ///
    /// `secret` must never change, and the other operator must not have it. `span` is the smallest interval that holds the
    /// reports. Without it, a Leader could test a guess at a measurement: it would fill another bucket with reports of its
    /// own that have the guessed share, count and checksum, and see whether the noise repeats.
    pub fn share_to_release(&self, task: &Task, span: Option<Interval>, secret: &Secret) -> Vec<u8> {
        let Some(scales) = task.noise_scales() else {
            return self.expose_share().into();
        };
        let span = span.map_or([0; 2], |span| [span.start.0, span.end.0]).map(u64::to_be_bytes);
        // One stream under two scales would give two samples from which the noise can be worked out. So the seed has every scale.
        let (tag, seeded) = match task.vdaf {
            Vdaf::Ping { .. } => (b"splitsum noise, format 2", &scales[..]),
            _ => (b"splitsum noise, format 1", &scales[..1]),
        };
        let seeded = seeded.iter().flat_map(|scale| [scale.numerator, scale.denominator]);
        let seeded = Vec::from_iter(seeded.flat_map(u128::to_be_bytes));
        let mut stream = XofTurboShake128::seed_stream(
            &Sha256::digest(secret.expose()).into(),
            &[tag],
            &[
                &task.id.0,
                &seeded,
                span.as_flattened(),
                &self.count.to_be_bytes(),
                &self.checksum,
                self.expose_share(),
            ],
        );
        let field = Field::of(task.draft, &task.vdaf);
        let (mut elements, mut noisy) = (field.decode(self.expose_share()), Vec::with_capacity(scales.len()));
        for alike in scales.chunk_by(NoiseScale::eq) {
            let laplace = Rational::from_unsigned(alike[0].numerator, alike[0].denominator)
                .and_then(DiscreteLaplace::new)
                .expect("a checked task's scale is positive");
            noisy.extend(elements.by_ref().take(alike.len()).map(|element| {
                let noise = laplace.sample(&mut stream);
                // The remainder has the sign of the noise.
                let residue = (noise % field.modulus() + field.modulus()) % field.modulus();
                field.add(element, residue.try_into().expect("it is below the modulus"))
            }));
        }
        field.encode(&noisy)
    }
}
