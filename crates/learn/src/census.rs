//! One pass over all annotations, which reads no features. It finds the *squares* that are annotated, draws samples of
//! them, and makes the [`Ledger`] by which a later job finds the squares that have changed.
//!
//! A square is drawn by a hash of its place, so a change elsewhere does not change the draw.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Rect, Scene, UNLABELED};
use serde::{Deserialize, Serialize};

use crate::LearnConfig;
use crate::annotations::checked;
use crate::evidence::AllowedClasses;
use crate::workers::{self, Workers};

/// The height and width of a square.
pub const SIDE: usize = 128;
/// The mesh of squares begins so far above and left of a scene. One square in four then lies in the middle of a block of
/// 256 pixels. With the margin of its features, it needs only one block of a file, and one of the filter.
pub const SHIFT: u64 = SIDE as u64 / 2;
/// Annotations are read in strips of so many squares.
const STRIP_SQUARES: u32 = 32;
/// The sums in a [`Tally`]'s sketch.
const SKETCH: usize = 8;

/// A square of a scene, by its row and column among the squares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Square {
    pub scene: u32,
    pub row: u32,
    pub column: u32,
}

impl Square {
    /// Its pixels in a scene of this extent, if it has any.
    pub(crate) fn rect(self, extent: Rect) -> Option<Rect> {
        let span = |number: u32| match u64::from(number) {
            0 => (0, SIDE - SHIFT as usize),
            number => (number * SIDE as u64 - SHIFT, SIDE),
        };
        let ((top, height), (left, width)) = (span(self.row), span(self.column));
        Rect { top, left, height, width }.intersection(extent)
    }

    /// Those that touch a rectangle of a scene.
    pub(crate) fn covering(scene: usize, rect: Rect) -> impl Iterator<Item = Square> {
        let numbers =
            |first: u64, end: u64| ((first + SHIFT) / SIDE as u64) as u32..(end + SHIFT).div_ceil(SIDE as u64) as u32;
        numbers(rect.top, rect.bottom()).flat_map(move |row| {
            numbers(rect.left, rect.right()).map(move |column| Square { scene: scene as u32, row, column })
        })
    }

    /// Squares are drawn in the order of this number. It looks random, but those in the [middle](SHIFT) of a block come first.
    pub(crate) fn lot(self) -> u64 {
        let is_in_the_middle = self.row % 2 == 1 && self.column % 2 == 1;
        mix(self.place_hash() ^ u64::from(self.scene)) >> 1 | u64::from(!is_in_the_middle) << 63
    }

    fn place_hash(self) -> u64 {
        mix(u64::from(self.row) << 32 | u64::from(self.column))
    }
}

/// The finaliser of SplitMix64 (Steele, Lea and Flood 2014).
fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

/// What is remembered of the annotations in some squares. Tallies add up, and every sum wraps around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    pixels: u32,
    digest: u32,
    /// A count sketch (Charikar, Chen and Farach-Colton 2002): a hash of each pixel's place and class adds 1 or -1 to one
    /// of these. The squared distance between two sketches is about the number of terms that only one of them has.
    sketch: [i8; SKETCH],
}

impl Tally {
    fn add(&mut self, other: Tally) {
        self.pixels = self.pixels.wrapping_add(other.pixels);
        self.digest = self.digest.wrapping_add(other.digest);
        self.sketch.iter_mut().zip(other.sketch).for_each(|(sum, part)| *sum = sum.wrapping_add(part));
    }
}

/// The tallies of all annotations, which a weights file keeps. Squares share 65,536 accounts by a hash of their scene's
/// name and their place, so it stays under 1.3 MB.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<u16, Tally>);

/// Some annotated pixels that have changed in one way. Their number is an estimate.
#[derive(Debug, Default)]
pub(crate) struct Change {
    pub pixels: u64,
    /// The annotated squares that may hold them.
    pub squares: Vec<Entry>,
}

/// How annotations differ from earlier ones.
#[derive(Debug, Default)]
pub struct Changes {
    pub(crate) added: Change,
    /// Pixels that have another class now.
    pub(crate) corrected: Change,
    removed: u64,
}

impl Changes {
    /// About how many pixels differ. It is 0 only if none does.
    pub fn pixels(&self) -> u64 {
        self.added.pixels + self.corrected.pixels + self.removed
    }
}

/// A square that has annotations.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub square: Square,
    pixels: u16,
    account: u16,
}

/// The squares with the least lots, until they have so many annotated pixels, in the order of the scenes.
pub(crate) fn draw(entries: &[Entry], pixels: u64) -> Vec<Square> {
    let mut entries = entries.to_vec();
    entries.sort_unstable_by_key(|entry| (entry.square.lot(), entry.square));
    let mut drawn = 0;
    let is_needed = |entry: &&Entry| {
        let before = drawn;
        drawn += u64::from(entry.pixels);
        before < pixels
    };
    let mut squares: Vec<Square> = entries.iter().take_while(is_needed).map(|entry| entry.square).collect();
    squares.sort_unstable();
    squares
}

/// The annotated pixels of some squares.
pub(crate) fn pixels_of(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| u64::from(entry.pixels)).sum()
}

/// What is annotated, and where.
pub struct Census {
    entries: Vec<Entry>,
    /// For each annotation, the square that has most of it, with that number of pixels.
    richest: Vec<Option<(u16, Square)>>,
    /// The annotated pixels of each class, and then of each group.
    pub class_pixels: Vec<u64>,
    /// The annotated pixels of each scene.
    pub scene_pixels: Vec<u64>,
    /// What a later census is compared with.
    pub ledger: Ledger,
}

impl Census {
    /// Refuses an annotation that means nothing. In the ledger the classes have these `numbers`, where they have one.
    pub fn take(
        scenes: &[Arc<dyn Scene>],
        config: &LearnConfig,
        groups: &[Vec<Label>],
        numbers: &[Option<usize>],
        workers: &dyn Workers,
    ) -> Result<Census, InputError> {
        config.check()?;
        let allowed_classes = AllowedClasses::new(config.labels, groups);
        let mut keys: [Label; 256] = std::array::from_fn(|annotation| annotation as Label);
        for (key, number) in keys.iter_mut().zip(numbers) {
            *key = number.map_or(UNLABELED - 1, |number| number as Label);
        }
        let mut census = Census {
            entries: Vec::new(),
            richest: vec![None; allowed_classes.len()],
            class_pixels: vec![0; allowed_classes.len()],
            scene_pixels: vec![0; scenes.len()],
            ledger: Ledger::default(),
        };
        let count = |&(scene, strip): &(usize, Rect)| {
            let labels = checked(&*scenes[scene], strip, &allowed_classes)?;
            let name = Digest::of(b"scene", name_of(scenes, scene).as_bytes()).0[0] as u64;
            let counted = Square::covering(scene, strip).filter_map(|square| {
                let seed = mix(name ^ square.place_hash());
                let (left, width) = square.rect(strip).map(|rect| ((rect.left - strip.left) as usize, rect.width))?;
                let (tally, counts) =
                    tally(labels.chunks_exact(strip.width).map(|row| &row[left..][..width]), &keys, seed);
                let entry = Entry { square, pixels: tally.pixels as u16, account: seed as u16 };
                (tally.pixels > 0).then_some((entry, tally, counts))
            });
            Ok::<_, InputError>(counted.collect::<Vec<_>>())
        };
        let strips: Vec<_> =
            (0..scenes.len()).flat_map(|at| strips(scenes[at].extent()).map(move |it| (at, it))).collect();
        workers::for_each(workers, &strips, count, |&(scene, _), counted| {
            for (entry, tally, counts) in counted {
                for ((total, richest), count) in census.class_pixels.iter_mut().zip(&mut census.richest).zip(counts) {
                    *total += u64::from(count);
                    *richest = (*richest).max((count > 0).then_some((count, entry.square)));
                }
                census.scene_pixels[scene] += u64::from(entry.pixels);
                census.ledger.0.entry(entry.account).or_default().add(tally);
                census.entries.push(entry);
            }
        })?;
        Ok(census)
    }

    /// All annotated pixels.
    pub fn pixels(&self) -> u64 {
        self.scene_pixels.iter().sum()
    }

    /// Squares with about so many annotated pixels, or all if there are no more.
    pub fn draw(&self, pixels: u64) -> Vec<Square> {
        draw(&self.entries, pixels)
    }

    /// The same, with the square that has most of each class, however rare that is.
    pub(crate) fn draw_with_every_class(&self, pixels: u64) -> Vec<Square> {
        let mut squares = self.draw(pixels);
        squares.extend(self.richest.iter().flatten().map(|&(_, square)| square));
        squares.sort_unstable();
        squares.dedup();
        squares
    }

    /// How these annotations differ from those of an earlier ledger.
    pub fn changes_since(&self, earlier: &Ledger) -> Changes {
        let mut squares_of: BTreeMap<u16, Vec<Entry>> =
            earlier.0.keys().map(|&account| (account, Vec::new())).collect();
        self.entries.iter().for_each(|&entry| squares_of.entry(entry.account).or_default().push(entry));
        let mut changes = Changes::default();
        for (account, squares) in squares_of {
            let [now, then] = [&self.ledger, earlier].map(|ledger| ledger.0.get(&account).copied().unwrap_or_default());
            if now == then {
                continue;
            }
            let growth = u64::from(now.pixels.abs_diff(then.pixels));
            let gaps = now.sketch.iter().zip(then.sketch).map(|(now, then)| now.wrapping_sub(then).unsigned_abs());
            let distance: u64 = gaps.map(|gap| u64::from(gap).pow(2)).sum();
            // A corrected pixel counts twice in the distance. By chance that is rarely three times what it should be.
            let is_corrected = now.pixels.min(then.pixels) > 0 && distance >= 3 * growth;
            let (change, pixels) = match (is_corrected, now.pixels > then.pixels) {
                (true, _) => (&mut changes.corrected, ((distance + growth) / 2).clamp(1, now.pixels.into())),
                (false, true) => (&mut changes.added, growth),
                (false, false) => {
                    changes.removed += growth;
                    continue;
                }
            };
            change.pixels += pixels;
            change.squares.extend(squares);
        }
        changes
    }
}

/// What a scene is known by from night to night. A single mosaic may have a new name every night.
pub(crate) fn name_of(scenes: &[Arc<dyn Scene>], scene: usize) -> &str {
    scenes[scene].name().rsplit('/').next().filter(|_| scenes.len() > 1).unwrap_or("")
}

/// Cuts a scene into rectangles that are one square high.
fn strips(extent: Rect) -> impl Iterator<Item = Rect> {
    let firsts = Square::covering(0, extent).filter(|square| square.column.is_multiple_of(STRIP_SQUARES));
    firsts.filter_map(move |square| {
        let first = square.rect(extent)?;
        let next = Square { column: square.column + STRIP_SQUARES, ..square }.rect(extent);
        Some(Rect { width: (next.map_or(extent.right(), |next| next.left) - first.left) as usize, ..first })
    })
}

/// That of the rows of one square, with its pixels of each annotation.
fn tally<'a>(rows: impl Iterator<Item = &'a [Label]>, keys: &[Label; 256], seed: u64) -> (Tally, [u16; 256]) {
    let (mut tally, mut counts) = (Tally::default(), [0; 256]);
    for (y, row) in rows.enumerate() {
        for (x, &label) in row.iter().enumerate().filter(|(_, label)| **label != UNLABELED) {
            let hash = mix(seed ^ ((y * SIDE + x) << 8 | usize::from(keys[usize::from(label)])) as u64);
            let sum = &mut tally.sketch[hash as usize % SKETCH];
            *sum = sum.wrapping_add((hash >> 8 & 2) as i8 - 1);
            tally.digest = tally.digest.wrapping_add((hash >> 32) as u32);
            tally.pixels += 1;
            counts[usize::from(label)] += 1;
        }
    }
    (tally, counts)
}

#[cfg(test)]
mod tests {
    use seamline_model::{Image, Pixels};

    use super::*;
    use crate::OneThread;

    const HEIGHT: usize = 200;
    const WIDTH: usize = 4200;

    struct Drawn(Vec<Label>);

    impl Image for Drawn {
        fn name(&self) -> &str {
            "drawn"
        }

        fn extent(&self) -> Rect {
            Rect { top: 0, left: 0, height: HEIGHT, width: WIDTH }
        }

        fn bands(&self) -> usize {
            1
        }

        fn read(&self, _: Rect, _: &mut Pixels) -> Result<(), InputError> {
            panic!("a census reads no features")
        }
    }

    impl Scene for Drawn {
        fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError> {
            for (y, row) in (rect.top as usize..).zip(labels.chunks_exact_mut(rect.width)) {
                row.copy_from_slice(&self.0[y * WIDTH + rect.left as usize..][..rect.width]);
            }
            Ok(())
        }
    }

    fn census(labels: &[Label]) -> Census {
        let config = LearnConfig { labels: 4, ..LearnConfig::default() };
        Census::take(&[Arc::new(Drawn(labels.to_vec()))], &config, &[], &[], &OneThread).unwrap()
    }

    #[test]
    fn a_ledger_shows_where_and_how_much_annotations_have_changed() {
        let earlier: Vec<Label> = (0..HEIGHT * WIDTH).map(|at| (mix(at as u64 / 20) % 3) as Label).collect();
        let before = census(&earlier);
        assert_eq!((before.pixels(), before.changes_since(&before.ledger).pixels()), ((HEIGHT * WIDTH) as u64, 0));
        for seed in 0..12 {
            let (side, below) =
                ([1, 9, 60][seed % 3], |salt: usize, end: usize| mix((2 * seed + salt) as u64) % end as u64);
            let rect = Rect { top: below(0, HEIGHT - side), left: below(1, WIDTH - side), height: side, width: side };
            let painted = |label: Label| {
                let mut labels = earlier.clone();
                (rect.top..rect.bottom())
                    .for_each(|y| labels[y as usize * WIDTH + rect.left as usize..][..side].fill(label));
                census(&labels)
            };
            let has_all = |change: &Change| {
                Square::covering(0, rect).all(|it| change.squares.iter().any(|entry| entry.square == it))
            };
            let (area, fewer, corrected) = (rect.area() as u64, painted(UNLABELED), painted(3));
            let (removal, addition) = (fewer.changes_since(&before.ledger), before.changes_since(&fewer.ledger));
            assert_eq!((removal.removed, addition.added.pixels, addition.pixels()), (area, area, area), "seed {seed}");
            let correction = corrected.changes_since(&before.ledger).corrected;
            assert!((area / 5..=3 * area).contains(&correction.pixels), "seed {seed}: {correction:?} for {area}");
            assert!(has_all(&addition.added) && has_all(&correction), "seed {seed}");
            assert!(side > 1 || fewer.draw(100_000) == before.draw(100_000), "seed {seed}");
            assert!(corrected.draw_with_every_class(1).iter().any(|it| it.rect(rect).is_some()), "seed {seed}");
        }
    }
}
