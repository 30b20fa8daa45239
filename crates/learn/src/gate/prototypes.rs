//! A cloud of points, summed up by k-means, and the distance from it.

use seamline_model::Isa;
use serde::{Deserialize, Serialize};

const PROTOTYPES_MAX: usize = 256;
const PASSES: usize = 4;
/// The parts that are held out in turn.
pub const FOLDS: usize = 3;

/// The centres of a cloud's clusters, each multiplied by `scales`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prototypes {
    scales: Vec<f32>,
    /// `[dimension][prototype]`.
    centres: Vec<Vec<f32>>,
}

impl Prototypes {
    /// Takes some points, each with its fold, and what counts as a deviation in each dimension. `unit` says what distance
    /// is a [novelty](Self::novelty) of 1, given the sorted distances of all points from the other folds' prototypes.
    pub fn fit(points: &[(usize, Vec<f32>)], deviations: &[f32], unit: fn(&[f32]) -> f32, isa: Isa) -> Prototypes {
        let scales: Vec<f32> = deviations.iter().map(|deviation| 1.0 / deviation).collect();
        let without = |fold: usize| points.iter().filter(|it| it.0 != fold).map(|it| &it.1[..]).collect::<Vec<_>>();
        let mut distances = Vec::new();
        for fold in (0..FOLDS).filter(|&fold| !without(fold).is_empty()) {
            let others = Prototypes::cluster(&without(fold), &scales, isa);
            distances.extend(points.iter().filter(|it| it.0 == fold).map(|it| others.novelty(&it.1, isa)));
        }
        distances.sort_unstable_by(f32::total_cmp);
        let usual = unit(if distances.is_empty() { &[1.0] } else { &distances });
        let mut all = Prototypes::cluster(&without(FOLDS), &scales, isa);
        all.scales.iter_mut().chain(all.centres.iter_mut().flatten()).for_each(|number| *number /= usual);
        all
    }

    fn cluster(points: &[&[f32]], scales: &[f32], isa: Isa) -> Prototypes {
        let count = points.len().min(PROTOTYPES_MAX);
        let seeds =
            |(dimension, scale)| (0..count).map(|i| points[i * points.len() / count][dimension] * scale).collect();
        let centres = (0usize..).zip(scales.iter().copied()).map(seeds).collect();
        let mut prototypes = Prototypes { scales: scales.to_vec(), centres };
        for _ in 0..PASSES {
            // A centre counts as one of its own members, so no cluster is ever empty.
            let (mut sums, mut members) = (prototypes.centres.clone(), vec![1.0; count]);
            for point in points {
                let squares = prototypes.squared_distances(point, isa);
                let least = least(&squares[..count]);
                let nearest = squares.iter().position(|&it| it == least).filter(|&it| it < count).unwrap_or(0);
                members[nearest] += 1.0;
                sums.iter_mut()
                    .zip(*point)
                    .zip(scales)
                    .for_each(|((sums, value), scale)| sums[nearest] += value * scale);
            }
            sums.iter_mut().flat_map(|sums| sums.iter_mut().zip(&members)).for_each(|(sum, members)| *sum /= members);
            prototypes.centres = sums;
        }
        prototypes
    }

    /// The distance from a point to the nearest prototype.
    pub fn novelty(&self, point: &[f32], isa: Isa) -> f32 {
        let count = self.centres.first().map_or(1, Vec::len);
        least(&self.squared_distances(point, isa)[..count]).sqrt()
    }

    /// The distance along the first dimension that is a novelty of 1.
    pub fn unit(&self) -> f32 {
        self.scales.first().map_or(1.0, |scale| 1.0 / scale)
    }

    fn squared_distances(&self, point: &[f32], isa: Isa) -> [f32; PROTOTYPES_MAX] {
        isa.run(
            #[inline(always)]
            || {
                let mut squares = [0.0; PROTOTYPES_MAX];
                for ((centres, value), scale) in self.centres.iter().zip(point).zip(&self.scales) {
                    let value = value * scale;
                    squares
                        .iter_mut()
                        .zip(centres)
                        .for_each(|(sum, centre)| *sum += (value - centre) * (value - centre));
                }
                squares
            },
        )
    }

    /// Whether they are sound, and for points of so many dimensions.
    pub fn fit_points_of(&self, dimensions: usize) -> bool {
        let count = self.centres.first().map_or(1, Vec::len);
        (self.scales.len(), self.centres.len()) == (dimensions, dimensions)
            && (1..=PROTOTYPES_MAX).contains(&count)
            && self.centres.iter().all(|centres| centres.len() == count)
            && self.centres.iter().flatten().chain(&self.scales).all(|number| number.is_finite())
    }
}

/// Floats from 0 up are in the order of their bits, and the least of whole numbers is found in vectors.
fn least(squares: &[f32]) -> f32 {
    f32::from_bits(squares.iter().fold(f32::MAX.to_bits(), |least, square| least.min(square.to_bits())))
}
