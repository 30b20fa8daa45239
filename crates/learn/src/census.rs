//! One pass over all annotations, which reads no features. It finds the *squares* that are annotated, draws samples of
//! them, and makes the [`Ledger`] by which a later job finds the squares that have changed.
//!
//! A square is drawn by a hash of its place, so a change elsewhere does not change the draw.

use std::collections::BTreeMap;
use std::ops::Range;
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
/// A [`Ledger`] counts each annotation's pixels in the *cells* of two meshes. A gain hides a loss in the same counter.
/// Fine cells keep neighbours apart, and coarse ones are so few that even a large gain leaves most counters alone.
const MESHES: [Mesh; 2] = [Mesh { side: 32, counters: 0..1 << 18 }, Mesh { side: 4, counters: 1 << 18..5 << 16 }];

/// The side of some cells, and the counters that they share.
struct Mesh {
    side: usize,
    counters: Range<u32>,
}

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

/// What a weights file keeps of all annotations. Its entries are shared by a hash of a scene's name and a place, so it stays
/// at about 2 MB, and its sums wrap around.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// A digest of the squares of each *account*, which shows where anything has changed.
    digests: BTreeMap<u16, u32>,
    /// The pixels of an annotation in a cell. Where that has fewer than before, some have been withdrawn.
    counters: BTreeMap<u32, u32>,
}

impl Ledger {
    /// The pixels by which its counters exceed those of `other`, each by itself, on the mesh that shows the most.
    fn excess_over(&self, other: &Ledger) -> u64 {
        let excess = |(counter, count): (&u32, &u32)| count.saturating_sub(*other.counters.get(counter).unwrap_or(&0));
        let on_mesh = |mesh: Mesh| self.counters.range(mesh.counters).map(excess).map(u64::from).sum();
        MESHES.map(on_mesh).into_iter().fold(0, u64::max)
    }
}

/// The annotations of one square.
struct Tally {
    digest: u32,
    /// The pixels of each annotation.
    counts: [u16; 256],
    /// What it adds to a ledger's counters.
    cells: Vec<(u32, u16)>,
}

/// How annotations differ from earlier ones. A corrected pixel is both withdrawn and new.
#[derive(Debug, Default)]
pub struct Changes {
    /// The pixels that differ. It is 0 only if none does.
    pub pixels: u64,
    /// Those that no longer have the annotation that they had.
    pub withdrawn: u64,
    /// Those that have an annotation which they did not have.
    pub(crate) new: u64,
    /// The annotated squares that may hold those.
    pub(crate) squares: Vec<Entry>,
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
                let rows = Vec::from_iter(labels.chunks_exact(strip.width).map(|row| &row[left..][..width]));
                let tally = tally(&rows, &keys, seed);
                let entry = Entry { square, pixels: tally.counts.iter().sum(), account: seed as u16 };
                (entry.pixels > 0).then_some((entry, tally))
            });
            Ok::<_, InputError>(counted.collect::<Vec<_>>())
        };
        let strips: Vec<_> =
            (0..scenes.len()).flat_map(|at| strips(scenes[at].extent()).map(move |it| (at, it))).collect();
        let mut counters = vec![0; MESHES[1].counters.end as usize];
        workers::for_each(workers, &strips, count, |&(scene, _), counted| {
            for (entry, Tally { digest, counts, cells }) in counted {
                for ((total, richest), count) in census.class_pixels.iter_mut().zip(&mut census.richest).zip(counts) {
                    *total += u64::from(count);
                    *richest = (*richest).max((count > 0).then_some((count, entry.square)));
                }
                census.scene_pixels[scene] += u64::from(entry.pixels);
                let add = |sum: &mut u32, part: u32| *sum = sum.wrapping_add(part);
                add(census.ledger.digests.entry(entry.account).or_default(), digest);
                for (counter, count) in cells {
                    add(&mut counters[counter as usize], count.into());
                }
                census.entries.push(entry);
            }
        })?;
        census.ledger.counters = (0..).zip(counters).filter(|&(_, count)| count > 0).collect();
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
        let (gained, withdrawn) = (self.ledger.excess_over(earlier), earlier.excess_over(&self.ledger));
        let has_changed =
            |entry: &Entry| self.ledger.digests.get(&entry.account) != earlier.digests.get(&entry.account);
        let mut squares = Vec::from_iter(self.entries.iter().copied().filter(has_changed));
        // Annotations that have only moved within their cells leave the counters as they were.
        let new = if gained + withdrawn == 0 { squares.len() as u64 } else { gained };
        squares.retain(|_| new > 0);
        Changes { pixels: new.max(withdrawn), withdrawn, new, squares }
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

/// That of the rows of one square.
fn tally(rows: &[&[Label]], keys: &[Label; 256], seed: u64) -> Tally {
    let hash = |place: usize, label: Label| mix(seed ^ (place << 8 | usize::from(keys[usize::from(label)])) as u64);
    let mut tally = Tally { digest: 0, counts: [0; 256], cells: Vec::new() };
    for (y, row) in rows.iter().enumerate() {
        for (x, &label) in row.iter().enumerate().filter(|(_, label)| **label != UNLABELED) {
            tally.digest = tally.digest.wrapping_add((hash(y * SIDE + x, label) >> 32) as u32);
            tally.counts[usize::from(label)] += 1;
        }
    }
    if tally.counts == [0; 256] {
        return tally;
    }
    let (mut counts, mut present) = ([0u16; 256], Vec::new());
    for Mesh { side, counters } in MESHES {
        for (down, rows) in rows.chunks(side).enumerate() {
            for (across, left) in (0..rows[0].len()).step_by(side).enumerate() {
                let labels = rows.iter().flat_map(|row| row[left..].iter().take(side));
                for &label in labels.filter(|&&label| label != UNLABELED) {
                    present.extend((counts[usize::from(label)] == 0).then_some(label));
                    counts[usize::from(label)] += 1;
                }
                tally.cells.extend(present.drain(..).map(|label| {
                    let counter = hash(down * (SIDE / side) + across, label) % counters.len() as u64;
                    (counters.start + counter as u32, std::mem::take(&mut counts[usize::from(label)]))
                }));
            }
        }
    }
    tally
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

    fn changes(earlier: &Census, later: &Census) -> Changes {
        later.changes_since(&earlier.ledger)
    }

    #[test]
    fn a_correction_hides_neither_behind_a_removal_nor_behind_an_addition() {
        let drawn = |runs: &[(usize, usize, Label)]| {
            let mut labels = vec![UNLABELED; HEIGHT * WIDTH];
            for (y, &(start, end, label)) in (70..170).flat_map(|y| runs.iter().map(move |run| (y, run))) {
                labels[y * WIDTH + start..y * WIDTH + end].fill(label);
            }
            census(&labels)
        };
        let withdrawn = |earlier: &[_], later: &[_]| changes(&drawn(earlier), &drawn(later)).withdrawn;
        assert_eq!(withdrawn(&[(70, 170, 1)], &[(100, 102, 0)]), 10_000);
        assert_eq!(withdrawn(&[(100, 102, 1)], &[(70, 170, 0)]), 200);
        assert_eq!(withdrawn(&[(70, 72, 1)], &[(70, 72, 0), (100, 170, 1)]), 200);
        assert!((790..=800).contains(&withdrawn(&[(64, 68, 1), (68, 72, 0)], &[(64, 68, 0), (68, 72, 1)])));
        assert!(changes(&drawn(&[(70, 72, 1)]), &drawn(&[(72, 74, 1)])).new > 0);
    }

    #[test]
    fn a_ledger_shows_where_and_how_much_annotations_have_changed() {
        let earlier: Vec<Label> = (0..HEIGHT * WIDTH).map(|at| (mix(at as u64 / 20) % 3) as Label).collect();
        let before = census(&earlier);
        assert_eq!((before.pixels(), changes(&before, &before).pixels), ((HEIGHT * WIDTH) as u64, 0));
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
            let has_all = |changes: &Changes| {
                Square::covering(0, rect).all(|it| changes.squares.iter().any(|entry| entry.square == it))
            };
            let (area, fewer, corrected) = (rect.area() as u64, painted(UNLABELED), painted(3));
            let (removal, addition) = (changes(&before, &fewer), changes(&fewer, &before));
            assert_eq!((removal.withdrawn, addition.new, addition.pixels), (area, area, area), "seed {seed}");
            let correction = changes(&before, &corrected);
            assert_eq!([correction.withdrawn, correction.new, correction.pixels], [area; 3], "seed {seed}");
            assert!(has_all(&addition) && has_all(&correction), "seed {seed}");
            assert!(side > 1 || fewer.draw(100_000) == before.draw(100_000), "seed {seed}");
            assert!(corrected.draw_with_every_class(1).iter().any(|it| it.rect(rect).is_some()), "seed {seed}");
        }
    }
}
