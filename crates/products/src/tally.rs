//! Counts pixels and their areas by key, and finds the nth pixel of a key again.

use std::collections::BTreeMap;

use seamline_model::{InputError, Rect};

use crate::error::Error;
use crate::ground::Ground;
use crate::runs::{Key, NOTHING, Run};
use crate::source::Source;
use crate::work::{Work, pieces};
use crate::zones::{Span, Zones};

/// Some pixels.
#[derive(Clone, Copy, Default)]
pub struct Amount {
    /// How many they are.
    pub pixels: u64,
    /// For [`Ground::hectares`].
    pub measured: f64,
}

impl std::ops::AddAssign for Amount {
    fn add_assign(&mut self, other: Amount) {
        self.pixels += other.pixels;
        self.measured += other.measured;
    }
}

/// The pixels of one key in one zone. Without zones, all pixels are in zone 0.
pub struct Count {
    /// The zone's number.
    pub zone: u32,
    /// What the pixels are.
    pub key: Key,
    /// There is at least one.
    pub amount: Amount,
}

/// Sums by key. A small table in front of the tree takes nearly all additions.
struct Sums {
    recent: [(Key, Amount); 256],
    all: BTreeMap<Key, Amount>,
}

impl Sums {
    fn new() -> Sums {
        Sums { recent: [(NOTHING, Amount::default()); 256], all: BTreeMap::new() }
    }

    #[inline]
    fn add(&mut self, key: Key, amount: Amount) {
        let slot = &mut self.recent[usize::from(key.wrapping_add((key >> 16) * 17) as u8)];
        if slot.0 == key {
            slot.1 += amount;
        } else if let (old, sum) = std::mem::replace(slot, (key, amount))
            && old != NOTHING
        {
            *self.all.entry(old).or_default() += sum;
        }
    }

    fn into_counts(mut self, zone: u32) -> impl Iterator<Item = Count> {
        for (key, sum) in self.recent.into_iter().filter(|&(key, _)| key != NOTHING) {
            *self.all.entry(key).or_default() += sum;
        }
        self.all.into_iter().map(move |(key, amount)| Count { zone, key, amount })
    }
}

/// Gives `take` the counts of each piece, in a fixed order. A piece that no zone touches is not read.
pub fn tally(
    source: &dyn Source,
    ground: Ground,
    zones: Option<&Zones>,
    work: Work,
    take: impl FnMut(Rect, Vec<Count>) -> Result<(), Error>,
) -> Result<(), Error> {
    let count = |piece| {
        let Some(runs) = source.read(piece)? else { return Ok(Vec::new()) };
        let measure = ground.measure(&runs)?;
        let amount = |row, run: Run| Amount { pixels: run.pixels(), measured: measure.of(row, run) };
        let Some(zones) = zones else {
            let mut sums = Sums::new();
            runs.with_keys().for_each(|(row, run)| sums.add(run.key, amount(row, run)));
            return Ok(sums.into_counts(0).collect());
        };
        let mut counts = Vec::new();
        for spans in zones.spans(piece).chunk_by(|a, b| a.zone == b.zone) {
            let mut sums = Sums::new();
            for &Span { row, start, end, .. } in spans {
                let along = runs.row(row.into());
                let within =
                    along[along.partition_point(|run| run.end <= start)..].iter().take_while(|run| run.start < end);
                for run in within.filter(|run| run.key != NOTHING) {
                    let part = Run { start: run.start.max(start), end: run.end.min(end), key: run.key };
                    sums.add(run.key, amount(row.into(), part));
                }
            }
            counts.extend(sums.into_counts(spans[0].zone));
        }
        Ok(counts)
    };
    let is_wanted = |rect| source.may_have_data(rect) && zones.is_none_or(|zones| zones.may_touch(rect));
    let pieces = pieces(source.extent(), work.piece_side, is_wanted);
    work.with_crew(|crew| crew.for_each(source, pieces, &count, take))
}

/// The row and the column of each wanted pixel. That is given by its piece, its key, and how many pixels with that key
/// come before it in the piece, row by row. Only those pieces are read.
pub fn locate(source: &dyn Source, wanted: &[(Rect, Key, u64)], work: Work) -> Result<Vec<[u64; 2]>, Error> {
    let mut by_piece: BTreeMap<(u64, u64), Vec<usize>> = BTreeMap::new();
    for (index, (piece, ..)) in wanted.iter().enumerate() {
        by_piece.entry((piece.top, piece.left)).or_default().push(index);
    }
    let find = |piece: Rect| {
        // For each key: its pixels so far, and the ranks that are still wanted, with the next one last.
        let mut searches: BTreeMap<Key, (u64, Vec<(u64, usize)>)> = BTreeMap::new();
        for &index in &by_piece[&(piece.top, piece.left)] {
            searches.entry(wanted[index].1).or_default().1.push((wanted[index].2, index));
        }
        searches.values_mut().for_each(|(_, ranks)| ranks.sort_by(|a, b| b.cmp(a)));
        let mut found = Vec::new();
        for (row, run) in source.read(piece)?.iter().flat_map(|runs| runs.with_keys()) {
            let Some((passed, ranks)) = searches.get_mut(&run.key) else { continue };
            while let Some((rank, index)) = ranks.pop_if(|(rank, _)| *rank < *passed + run.pixels()) {
                found.push((index, [piece.top + row as u64, piece.left + u64::from(run.start) + rank - *passed]));
            }
            *passed += run.pixels();
        }
        if searches.values().any(|(_, ranks)| !ranks.is_empty()) {
            return Err(
                InputError::Changed("the map has changed since its pixels were counted; try again".into()).into()
            );
        }
        Ok(found)
    };
    let mut places = vec![[0; 2]; wanted.len()];
    let take = |_, found: Vec<(usize, [u64; 2])>| {
        found.into_iter().for_each(|(index, place)| places[index] = place);
        Ok(())
    };
    work.with_crew(|crew| crew.for_each(source, by_piece.values().map(|indices| wanted[indices[0]].0), &find, take))?;
    Ok(places)
}
