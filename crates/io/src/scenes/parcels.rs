//! Built-in scenes to learn from, made on demand, so that any machine can have a training set of any size.
//!
//! A scene is cut into parcels: the Voronoi cells of a jittered lattice. Each parcel has a class, each class a mean
//! for every band, and each pixel adds noise to those. Some parcels are left unlabeled and some are labeled wrongly.
//! The classes' means do not depend on the seed, so another seed gives scenes to validate on.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use seamline_model::{Image, InputError, Label, Pixels, Rect, Scene, UNLABELED};
use serde::{Deserialize, Serialize};

/// The lattice's spacing, in pixels.
const CELL: i64 = 24;

/// `scenes:NxHxW[,seed=S][,labels=L][,bands=F][,noise=PERCENT][,unlabeled=PERCENT][,wrong=PERCENT]`.
///
/// ```
/// let parcels: seamline_io::Parcels = "scenes:12x300x400,seed=7,wrong=0".parse().unwrap();
/// assert_eq!((parcels.scenes, parcels.labels, parcels.wrong), (12, 180, 0));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcels {
    /// How many scenes there are.
    pub scenes: u32,
    /// Rows of pixels in each.
    pub height: u32,
    /// Columns of pixels in each.
    pub width: u32,
    /// Picks the parcels and the noise.
    pub seed: u32,
    /// How many classes there are.
    pub labels: u32,
    /// How many bands there are.
    pub bands: u32,
    /// The noise's deviation, in percent of that of the classes' means.
    pub noise: u32,
    /// The percentage of parcels without an annotation.
    pub unlabeled: u32,
    /// The percentage of the others whose annotation is drawn at random.
    pub wrong: u32,
}

impl Parcels {
    /// The scenes.
    pub fn open(&self) -> Result<Vec<Arc<dyn Scene>>, InputError> {
        self.check()?;
        let means: Arc<[f32]> = (0..self.labels * self.bands).map(|i| bell(mix(0, i.into()) as u32)).collect();
        let scene = |index: u32| {
            let (name, key) = (format!("{self} #{index}"), mix(self.seed.into(), u64::from(index) << 32));
            Arc::new(Made { parcels: *self, name, key, means: means.clone() }) as Arc<dyn Scene>
        };
        Ok((0..self.scenes).map(scene).collect())
    }

    fn check(&self) -> Result<(), InputError> {
        let limits = [
            ("number of scenes", self.scenes, 1..=1 << 16),
            ("height", self.height, 1..=1 << 24),
            ("width", self.width, 1..=1 << 24),
            ("labels", self.labels, 2..=255),
            ("bands", self.bands, 1..=1024),
            ("unlabeled", self.unlabeled, 0..=100),
            ("wrong", self.wrong, 0..=100),
        ];
        limits.into_iter().find(|(_, value, allowed)| !allowed.contains(value)).map_or(Ok(()), |(what, _, allowed)| {
            Err(InputError::Invalid(format!("{self}: make its {what} {} to {}", allowed.start(), allowed.end())))
        })
    }
}

impl FromStr for Parcels {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Parcels, InputError> {
        let bad = |part: &str| {
            let form = "scenes:NxHxW with whole numbers, and ,seed= ,labels= ,bands= ,noise= ,unlabeled= or ,wrong=";
            InputError::Invalid(format!("{text}: {part:?} is not understood; write {form} if wanted"))
        };
        let mut parts = text.strip_prefix("scenes:").ok_or_else(|| bad(text))?.split(',');
        let size = parts.next().unwrap_or_default();
        let sides: Vec<u32> = size.split('x').map(str::parse).collect::<Result<_, _>>().map_err(|_| bad(size))?;
        let [scenes, height, width] = sides[..] else { return Err(bad(size)) };
        let mut parcels =
            Parcels { scenes, height, width, seed: 1, labels: 180, bands: 8, noise: 100, unlabeled: 30, wrong: 5 };
        for part in parts {
            let (key, value) = part.split_once('=').ok_or_else(|| bad(part))?;
            let field = match key {
                "seed" => &mut parcels.seed,
                "labels" => &mut parcels.labels,
                "bands" => &mut parcels.bands,
                "noise" => &mut parcels.noise,
                "unlabeled" => &mut parcels.unlabeled,
                "wrong" => &mut parcels.wrong,
                _ => return Err(bad(part)),
            };
            *field = value.parse().map_err(|_| bad(part))?;
        }
        parcels.check().map(|()| parcels)
    }
}

impl fmt::Display for Parcels {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Parcels { scenes, height, width, seed, labels, bands, noise, unlabeled, wrong } = self;
        write!(out, "scenes:{scenes}x{height}x{width},seed={seed},labels={labels},bands={bands},noise={noise}")?;
        write!(out, ",unlabeled={unlabeled},wrong={wrong}")
    }
}

/// One of the scenes.
struct Made {
    parcels: Parcels,
    name: String,
    key: u64,
    /// `[labels][bands]`.
    means: Arc<[f32]>,
}

impl Made {
    /// The hash of each pixel's parcel, row by row.
    fn parcels_of(&self, rect: Rect) -> impl Iterator<Item = u64> {
        let (top, left) = (rect.top as i64 / CELL - 1, rect.left as i64 / CELL - 1);
        let columns = rect.right() as i64 / CELL + 2 - left;
        let cells =
            (top..rect.bottom() as i64 / CELL + 2).flat_map(|row| (left..left + columns).map(move |c| (row, c)));
        let site = |(row, column): (i64, i64)| {
            let hash = mix(self.key, ((row << 32) + column) as u64);
            (row * CELL + (hash >> 48) as i64 % CELL, column * CELL + (hash >> 32 & 0xffff) as i64 % CELL, hash)
        };
        let sites: Vec<_> = cells.map(site).collect();
        positions(rect).map(move |(y, x)| {
            let (y, x) = (y as i64, x as i64);
            let first = ((y / CELL - 1 - top) * columns + x / CELL - 1 - left) as usize;
            let around = (0..3).flat_map(|row| &sites[first + row * columns as usize..][..3]);
            around.min_by_key(|site| (site.0 - y).pow(2) + (site.1 - x).pow(2)).expect("there are nine").2
        })
    }

    fn class(&self, hash: u64) -> usize {
        (hash as u32 % self.parcels.labels) as usize
    }
}

impl Image for Made {
    fn name(&self) -> &str {
        &self.name
    }

    fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.parcels.height as usize, width: self.parcels.width as usize }
    }

    fn bands(&self) -> usize {
        self.parcels.bands as usize
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let (bands, noise) = (self.bands(), self.parcels.noise as f32 / 100.0);
        pixels.resize(rect, bands);
        pixels.valid.fill(true);
        let places = positions(rect).zip(self.parcels_of(rect));
        for (values, ((y, x), parcel)) in pixels.values.chunks_exact_mut(bands).zip(places) {
            let (pixel, means) = (mix(!self.key, y << 32 | x), &self.means[self.class(parcel) * bands..]);
            for (band, (value, mean)) in (0..).zip(values.iter_mut().zip(means)) {
                *value = mean + noise * bell(mix(pixel, band) as u32);
            }
        }
        Ok(())
    }
}

impl Scene for Made {
    fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError> {
        for (label, parcel) in labels.iter_mut().zip(self.parcels_of(rect)) {
            let happens = |event: u64, percent: u32| mix(parcel, event) % 100 < percent.into();
            let drawn = if happens(1, self.parcels.wrong) { mix(parcel, 2) } else { parcel };
            *label = if happens(3, self.parcels.unlabeled) { UNLABELED } else { self.class(drawn) as Label };
        }
        Ok(())
    }
}

fn positions(rect: Rect) -> impl Iterator<Item = (u64, u64)> {
    (rect.top..rect.bottom()).flat_map(move |y| (rect.left..rect.right()).map(move |x| (y, x)))
}

/// Hashes two numbers, with the finaliser of SplitMix64.
fn mix(key: u64, value: u64) -> u64 {
    let z = key.wrapping_add(value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ z >> 31
}

/// The sum of four random bytes, brought to mean 0 and deviation 1: close enough to a normal variable.
fn bell(bits: u32) -> f32 {
    (bits.to_le_bytes().into_iter().map(i32::from).sum::<i32>() - 510) as f32 / 147.8
}
