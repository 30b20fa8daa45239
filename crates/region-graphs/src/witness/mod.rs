//! A *witness* that a graph of any size allows some labeling, or the proof that it allows none, in bounded memory.
//!
//! The districts are read one after another, and each is [reduced](reduction) to a *kernel*, which allows a labeling of
//! its seams exactly if the district does. The kernels are then searched together. That is complete as long as they fit
//! in memory, as those of chains, rings, trees and narrow bands do at any length.
//!
//! Otherwise the search moves over the kernels like a window, and the older half of each window keeps its labels for
//! good. It can then meet a dead end that proves nothing, as it soon does in two dimensions, where the districts beside
//! a window are far from it in the order. A second search then takes each district with a [halo](patch) on all sides, in
//! which it may change earlier labels. No method could always answer, since the question is NP-complete, so the third
//! verdict is that it does not know.

mod patch;
mod reduction;

use std::sync::{Arc, Mutex};

use fastrand::Rng;
use seamline_model::graph::{FORBIDDEN, Graph, Header, Piece};
use seamline_model::{InputError, TileId};

use self::reduction::Reduction;
use crate::district::{self, District, Districts};
use crate::search::{Outcome, Search};

/// The kernels in one window, unless the graph is small enough to be searched as a whole.
const WINDOW_BYTES: u64 = 16 << 20;
/// The table entries that the search of one window may spend.
const BUDGET: u64 = 1 << 30;
/// The halos that are tried around a district, until one allows a labeling.
const RADII: [u32; 3] = [0, 24, 192];

/// Runs a wait for another thread's work, and may tell a watchdog that the waiting thread does not hang.
pub type Excuse = fn(&mut dyn FnMut());

#[derive(Clone)]
pub(crate) enum Verdict {
    Allowed(Arc<Labels>),
    Impossible,
    Unknown,
}

/// A label for each variable of a graph, in as few bytes as hold any.
pub(crate) struct Labels {
    width: usize,
    bytes: Vec<u8>,
}

impl Labels {
    fn width(header: &Header) -> usize {
        (header.labels_max.saturating_sub(1).max(1).ilog2() / 8 + 1) as usize
    }

    fn new(header: &Header) -> Labels {
        let width = Labels::width(header);
        Labels { width, bytes: vec![0; header.variables as usize * width] }
    }

    fn get(&self, number: u64) -> u32 {
        let bytes = &self.bytes[number as usize * self.width..][..self.width];
        bytes.iter().rev().fold(0, |label, &byte| label << 8 | u32::from(byte))
    }

    fn set(&mut self, number: u64, label: u32) {
        self.bytes[number as usize * self.width..][..self.width].copy_from_slice(&label.to_le_bytes()[..self.width]);
    }

    /// Those of a piece's variables, ghosts too.
    pub fn of(&self, piece: &Piece) -> Vec<u32> {
        piece.variables.iter().map(|variable| self.get(variable.number)).collect()
    }
}

/// The search for a graph's witness. Its verdict depends on the graph alone, so each process may find it for itself.
pub(crate) struct Witness {
    districts: Districts,
    window_bytes: u64,
    found: Mutex<Option<Verdict>>,
    pub excuse: Excuse,
}

impl Witness {
    pub fn new(header: &Header, districts: Districts) -> Witness {
        let window_bytes = match Districts::for_search(header) {
            Some(whole) => whole.bytes(header),
            None => WINDOW_BYTES,
        };
        Witness { districts, window_bytes, found: Mutex::default(), excuse: |wait| wait() }
    }

    /// The same with a smaller window, so that a test's small graph can have several.
    pub fn with_window_of(self, window_bytes: u64) -> Witness {
        Witness { window_bytes, ..self }
    }

    /// The memory that one search takes: the labels, a window with the piece that is made of it, and a district.
    pub fn bytes(&self, header: &Header) -> u64 {
        let labels = header.variables.saturating_mul(Labels::width(header) as u64);
        let searching = 3 * self.window_bytes + reduction::SCRATCH_BYTES;
        labels.saturating_add(searching).saturating_add(self.districts.bytes(header).saturating_mul(2))
    }

    /// Whether there is a witness, without its labels.
    pub fn decide(&self, graph: &dyn Graph) -> Result<Outcome, InputError> {
        self.search(graph, &mut Labels::new(graph.header()))
    }

    /// The verdict with all labels. One thread finds it, and the others wait.
    pub fn labeling(&self, graph: &dyn Graph) -> Result<Verdict, InputError> {
        let mut lock = None;
        (self.excuse)(&mut || lock = Some(self.found.lock().unwrap_or_else(|poisoned| poisoned.into_inner())));
        let mut found = lock.expect("an excuse runs its wait");
        if let Some(verdict) = &*found {
            return Ok(verdict.clone());
        }
        let mut labels = Labels::new(graph.header());
        let verdict = match self.search(graph, &mut labels)? {
            Outcome::Found => {
                for tiles in self.districts.each() {
                    let piece = District::read(graph, tiles)?.joined;
                    let extended = Reduction::of(&piece).extend(labels.of(&piece));
                    piece.own_variables().iter().zip(extended).for_each(|(it, label)| labels.set(it.number, label));
                }
                Verdict::Allowed(Arc::new(labels))
            }
            Outcome::Impossible => Verdict::Impossible,
            Outcome::OutOfBudget => Verdict::Unknown,
        };
        Ok(found.insert(verdict).clone())
    }

    /// Looks for labels for the variables of all kernels.
    fn search(&self, graph: &dyn Graph, labels: &mut Labels) -> Result<Outcome, InputError> {
        match self.by_windows(graph, labels)? {
            Outcome::OutOfBudget if !self.districts.is_whole() => self.by_patches(graph, labels),
            outcome => Ok(outcome),
        }
    }

    /// After each district, the labels satisfy every constraint that holds no variable of a later one.
    fn by_patches(&self, graph: &dyn Graph, labels: &mut Labels) -> Result<Outcome, InputError> {
        'districts: for tiles in self.districts.each() {
            let Some(centre) = patch::constraints_of(graph, tiles.clone())?.map(Arc::new) else {
                return Ok(Outcome::Impossible);
            };
            for radius in RADII {
                let patch = patch::around(graph, self.districts, (&tiles, &centre), radius, self.window_bytes)?;
                if solve(patch, tiles.start, labels) == Outcome::Found {
                    continue 'districts;
                }
            }
            return Ok(Outcome::OutOfBudget);
        }
        Ok(Outcome::Found)
    }

    fn by_windows(&self, graph: &dyn Graph, labels: &mut Labels) -> Result<Outcome, InputError> {
        let mut window = Vec::new();
        let (mut bytes, mut first_tile) = (0, 0);
        for tiles in self.districts.each() {
            let Some(mut kernel) = Reduction::of(&District::read(graph, tiles.clone())?.joined).kernel() else {
                return Ok(Outcome::Impossible);
            };
            kernel.tile = TileId(tiles.start);
            bytes += kernel.extent().bytes();
            window.push(Arc::new(kernel));
            let is_last = tiles.end == graph.header().tiles;
            if !is_last && bytes <= self.window_bytes {
                continue;
            }
            let joined = district::join(&window, &(first_tile..tiles.end));
            match solve(joined.ok_or_else(|| district::incoherent(graph))?, first_tile, labels) {
                Outcome::Found => {}
                Outcome::Impossible if first_tile == 0 => return Ok(Outcome::Impossible),
                Outcome::Impossible | Outcome::OutOfBudget => return Ok(Outcome::OutOfBudget),
            }
            while bytes > self.window_bytes / 2 {
                bytes -= window.remove(0).extent().bytes();
            }
            first_tile = window.first().map_or(tiles.end, |oldest| oldest.tile.0);
        }
        Ok(Outcome::Found)
    }
}

/// Labels a window's variables. A ghost from before the window keeps its label, and one from beyond it may take any.
fn solve(mut window: Piece, first_tile: u32, labels: &mut Labels) -> Outcome {
    let own = window.own;
    for ghost in &window.variables[own..] {
        let held = (ghost.tile.0 < first_tile).then(|| labels.get(ghost.number));
        let score = |label| if held.is_none_or(|held| held == label) { 0 } else { FORBIDDEN };
        window.scores.extend((0..ghost.labels).map(score));
    }
    window.own = window.variables.len();
    let mut search = Search::new(&window, labels.of(&window));
    let outcome = search.find_allowed(&mut Rng::with_seed(0), BUDGET);
    window.variables[..own].iter().zip(search.labels).for_each(|(variable, label)| labels.set(variable.number, label));
    outcome
}
