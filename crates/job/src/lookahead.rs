//! When a tile's input is fetched.
//!
//! A node announces tiles long before their turns, so that the planner can join their blocks into long requests. To fetch
//! them that early would only fill the memory. So a tile is at first just an [`Intent`], and becomes *due* when the tiles
//! before it will last for about as long as the store may take.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use seamline_model::{Program, Round, TileId};
use seamline_raster::{Intent, usual_delay};

/// A tile is due so many of the store's delays before its turn. That covers opening a file, a read that is hedged, and
/// the transfer of a long run.
const LEAD_DELAYS: u32 = 20;
const LEAD_MIN: Duration = Duration::from_secs(1);

/// So many more tiles are due, and no fewer than so many while the pace is not known.
const SPARE_TILES: u64 = 8;
const FIRST_TILES: u64 = 32;

/// A tile that so many later announcements have passed by has probably gone to another node.
const ANNOUNCED_MAX: u64 = 1 << 14;

/// The tiles that have been announced and have not begun.
#[derive(Default)]
pub(crate) struct Lookahead(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// By their places in the order of announcement.
    tiles: BTreeMap<u64, Announced>,
    places: BTreeMap<(Round, TileId), u64>,
    next_place: u64,
    /// The tiles from this place on have been announced since the last tile began. Those before `due_before` are late.
    new_from: u64,
    due_before: u64,
    /// When tiles have lately begun, which gives the pace.
    beginnings: VecDeque<Instant>,
}

struct Announced {
    turn: (Round, TileId),
    intent: Intent,
    is_due: bool,
}

impl Lookahead {
    /// Nothing is fetched before the next tile begins, since more are usually announced with this one.
    pub fn announce(&self, program: &dyn Program, tile: TileId, round: Round) {
        let intent = Intent::new(|| program.expect(tile, round));
        let mut line = self.0.lock().unwrap();
        let place = line.next_place;
        let replaced = line.remove((round, tile));
        if line.tiles.is_empty() {
            line.due_before = place + line.lead().max(FIRST_TILES);
        }
        line.next_place += 1;
        line.places.insert((round, tile), place);
        line.tiles.insert(place, Announced { turn: (round, tile), intent, is_due: false });
        let passed = line.tiles.first_key_value().filter(|&(&first, _)| place - first > ANNOUNCED_MAX);
        let passed = passed.map(|(_, tile)| tile.turn).and_then(|turn| line.remove(turn));
        drop(line);
        drop((replaced, passed));
    }

    /// Forgets a tile, and drops what has been fetched for it alone.
    pub fn withdraw(&self, tile: TileId, round: Round) {
        let withdrawn = self.0.lock().unwrap().remove((round, tile));
        drop(withdrawn);
    }

    /// Makes the tiles after this one due. Gives its intent, which must last until it has run.
    pub fn begin(&self, program: &dyn Program, tile: TileId, round: Round) -> Option<Intent> {
        let mut line = self.0.lock().unwrap();
        // Those of the round before may still wait on other threads, but any earlier ones have run elsewhere.
        let past = Vec::from_iter(line.places.range(..(round.saturating_sub(1), TileId(0))).map(|(&turn, _)| turn));
        let _past = Vec::from_iter(past.into_iter().map(|turn| line.remove(turn)));
        let new = line.new_from..line.due_before.max(line.new_from);
        line.new_from = line.next_place;
        let mut due = Vec::new();
        if let Some(&place) = line.places.get(&(round, tile)) {
            line.beginnings.push_back(Instant::now());
            // Tiles that were withdrawn have left their places empty.
            let lead = line.lead() as usize;
            let end = line.tiles.range(place..).nth(lead + 1).map_or(line.next_place, |(&end, _)| end);
            let end = end.max(place + 1 + lead as u64);
            line.due_before = line.due_before.max(end);
            due = line.make_due(place..end);
        }
        due.extend(line.make_due(new));
        let own = line.remove((round, tile));
        drop(line);
        due.into_iter().for_each(|(round, tile)| program.expect(tile, round));
        own.map(|tile| tile.intent)
    }
}

impl Line {
    /// In tiles. While threads wait for the store it is several times as many as are under way, and so it grows.
    fn lead(&mut self) -> u64 {
        let time = LEAD_MIN.max(usual_delay() * LEAD_DELAYS);
        while self.beginnings.front().is_some_and(|began| began.elapsed() > time) {
            self.beginnings.pop_front();
        }
        SPARE_TILES + self.beginnings.len() as u64
    }

    /// Gives those that were not due yet.
    fn make_due(&mut self, places: std::ops::Range<u64>) -> Vec<(Round, TileId)> {
        let new = self.tiles.range_mut(places).map(|(_, tile)| tile).filter(|tile| !tile.is_due);
        Vec::from_iter(new.map(|tile| {
            tile.is_due = true;
            tile.intent.note_due();
            tile.turn
        }))
    }

    fn remove(&mut self, turn: (Round, TileId)) -> Option<Announced> {
        self.tiles.remove(&self.places.remove(&turn)?)
    }
}
