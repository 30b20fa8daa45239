//! A minimum mapping unit: once a labeling has been solved, its small patches join their neighbours.
//!
//! A *patch* is a set of pixels of one class that share sides. It is *small* if it has less area than its class needs,
//! has no pin, and has some neighbour. In each *pass*, every small patch that is smaller than all the small ones beside it
//! takes that class of its neighbours which costs the least score. No two such patches touch, so the costs are exact. Tiles
//! have no part in that rule, so the result depends only on the labeling.
//!
//! A patch takes no class that is ruled out in one of its pixels, or that the legend keeps apart from one of its
//! neighbours. If its turn finds no other, it is *stuck*: it takes no turn and holds no neighbour back, until it grows or
//! has other classes beside it. The passes go on until every small patch is stuck. Only the controller can see that.
//!
//! The passes run in further rounds of the same job, so they are shared out, saved and recovered like any others. The
//! controller holds the solver's ending back, and tells the tiles its best round. That takes a lag to reach them, so each
//! keeps those of its earlier outputs that may yet be named.
//!
//! | Module | Purpose |
//! |---|---|
//! | `fragments` | A tile's labels as a graph, and what it costs to change them |
//! | `bulletin` | What tiles tell each other of the patches that cross their seams |
//! | `tile` | One tile's part in the passes |
//! | `dates` | The passes of a series, which keep its forbidden steps out |
//! | `parent` | What an update keeps of the map that it starts from |
//! | `restoring` | What an update must undo of that map, to keep classes apart |

mod bulletin;
mod dates;
mod fragments;
mod parent;
mod restoring;
mod tile;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::codec::{self, Codec};
use seamline_model::report::Digest;
use seamline_model::{
    Decision, Effort, Grid, InputError, LABELS_MAX, Label, Needs, Program, Record, Rect, Round, Side, Step, TileId,
    Tiling, Turn,
};
use seamline_raster::ScoreKind;
use seamline_series::Changes;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::bulletin::Border;
use self::fragments::RULED_OUT;
pub(crate) use self::parent::MergedParent;
use self::tile::{Seam, Tile};
use crate::Map;
use crate::masked::{joined, split, with_merged};

/// For the worst labeling, in which each pixel is a patch: the bytes of a pixel in a tile's round, and in its state.
const PIXEL_WORKSPACE_BYTES: u64 = 640;
const PIXEL_STATE_BYTES: u64 = 128;

/// The last byte of a note, and of some sums, says which phase they belong to.
const SOLVING: u8 = 0;
const MERGING: u8 = 1;

/// What a report says of the labels. The gap of the written map comes before that of the solver's.
const FIGURES: [&str; 7] = ["written_gap", "written_score", "bound", "score", "gap", "digest", "written_digest"];

/// A labeling, and then its passes.
pub(crate) struct Merging {
    program: Box<dyn Program>,
    /// One, or that of each date.
    grids: Vec<Arc<dyn Grid>>,
    changes: Changes,
    tiling: Tiling,
    map: Map,
    parent: Option<MergedParent>,
    /// For each pair of labels, whether they may not touch. It is empty if all may.
    kept_apart: Vec<bool>,
}

/// The controller begins each of the last two when no tile has changed in a round of the one before.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Phase {
    #[default]
    Solving,
    /// Only in an update that keeps classes apart.
    Restoring,
    Passes,
    /// The patches that are still small are stuck for good.
    Closing,
}

/// A round, and the best one up to then. No other round up to then can become the best.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Checkpoint {
    round: Round,
    best: Round,
}

#[derive(Default, Serialize, Deserialize)]
struct Directive {
    solver: Bytes,
    checkpoint: Checkpoint,
    /// After solving, the checkpoint is the solver's last.
    phase: Phase,
    /// The round in which the controller has begun that.
    since: Round,
    /// The date of a series that it is for. After the last comes one more, in which the tiles add up.
    date: usize,
}

#[derive(Default, Serialize, Deserialize)]
struct ControllerState {
    solver: Bytes,
    checkpoint: Checkpoint,
    /// The solver's `done` event.
    ending: Option<String>,
    phase: Phase,
    since: Round,
    date: usize,
}

impl ControllerState {
    fn directive(&self, solver: Bytes) -> Bytes {
        Directive { solver, checkpoint: self.checkpoint, phase: self.phase, since: self.since, date: self.date }
            .into_bytes()
    }
}

/// What tiles add up during the passes. One tile's is its note too.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Tally {
    tiles_left: u64,
    /// The last round in which anything changed.
    busy_round: Round,
    /// Those of that round.
    phase: Phase,
    date: usize,
    /// Of the tiles that are finished: the pixels that have changed, what that has cost, and the labels.
    pixels: i64,
    loss: i128,
    digest: Digest,
    /// Their stuck patches.
    unmerged: u64,
    /// In an update: the labels that differ from the parent's, and the dormant tiles that have some, in their order.
    relabeled: u64,
    woken: Vec<Rect>,
}

impl Tally {
    fn merge(self, other: Tally) -> Tally {
        let mut woken = [self.woken, other.woken].concat();
        woken.sort_by_key(|rect| (rect.top, rect.left));
        Tally {
            tiles_left: self.tiles_left + other.tiles_left,
            busy_round: self.busy_round.max(other.busy_round),
            phase: self.phase.max(other.phase),
            date: self.date.max(other.date),
            unmerged: self.unmerged + other.unmerged,
            pixels: self.pixels + other.pixels,
            loss: self.loss + other.loss,
            digest: self.digest.merge(other.digest),
            relabeled: self.relabeled + other.relabeled,
            woken,
        }
    }
}

/// A tile's earlier outputs, each with the rounds for which it stood.
type History = Vec<(Range<Round>, Bytes)>;

fn tagged(bytes: &[u8], phase: u8) -> Bytes {
    [bytes, &[phase]].concat().into()
}

/// The bytes of some sums or of a note, if they belong to this phase.
fn untagged(bytes: &[u8], phase: u8) -> Option<&[u8]> {
    bytes.strip_suffix(&[phase])
}

/// The solver's own record, and the round since which it has had that output.
fn solvers_record(record: &Record) -> (Record, Round) {
    let (note, since) = untagged(&record.note, SOLVING).and_then(<[u8]>::split_last_chunk).unwrap_or((&[], &[0; _]));
    let output = record.output.slice(..split(&record.output).map_or(0, |(own, _)| own.len()));
    (
        Record { borders: record.borders.clone(), note: record.note.slice(..note.len()), output },
        Round::from_le_bytes(*since),
    )
}

/// The output that a tile has had in the solver's `best` round. This is its first turn since the solver has ended.
fn best_output(turn: Turn<'_>, best: Round) -> Bytes {
    let (record, since) = solvers_record(turn.record);
    let mut history = History::from_bytes(split(turn.state).unwrap_or_default().1);
    history.push((since..turn.round, record.output));
    history.into_iter().find(|(rounds, _)| rounds.contains(&best)).unwrap_or_default().1
}

impl Merging {
    pub fn new(
        program: Box<dyn Program>,
        (grids, changes): (Vec<Arc<dyn Grid>>, Changes),
        tiling: Tiling,
        map: Map,
        parent: Option<MergedParent>,
    ) -> Merging {
        let mut kept_apart = Vec::new();
        for (a, b) in map.legend.pairs_kept_apart() {
            kept_apart.resize(LABELS_MAX * LABELS_MAX, false);
            (kept_apart[a * LABELS_MAX + b], kept_apart[b * LABELS_MAX + a]) = (true, true);
        }
        Merging { program, grids, changes, tiling, map, parent, kept_apart }
    }

    /// On this date, a class is ruled out where its logit lies so far below the best.
    fn masked(&self, date: usize) -> f64 {
        // Only a network's scores are known to be nats.
        let has_masks = self.map.reading.contains_key("scores") && !self.map.whole_dates.contains(&date);
        if has_masks { ScoreKind::MASKED_BELOW.into() } else { f64::INFINITY }
    }

    fn are_kept_apart(&self, a: Label, b: Label) -> bool {
        self.kept_apart.get(usize::from(a) * LABELS_MAX + usize::from(b)) == Some(&true)
    }

    fn hole(&self) -> Option<Label> {
        self.map.hole(self.tiling.shape().labels)
    }

    /// In pixels, unless some minimum is an area of ground. A hole needs none.
    fn min_size(&self, label: Label) -> u64 {
        let sizes = self.map.min_ground.as_ref().map_or(&self.map.min_pixels, |ground| &ground.sizes);
        sizes.get(usize::from(label)).copied().unwrap_or(0)
    }

    fn solve(
        &self,
        turn: Turn<'_>,
        Directive { solver, checkpoint, .. }: Directive,
    ) -> Result<Option<Step>, InputError> {
        let ((before, mut since), (state, history)) =
            (solvers_record(turn.record), split(turn.state).unwrap_or_default());
        let Some(mut step) =
            self.program.advance(Turn { directive: &solver, record: &before, state, ..unwrapped(turn) })?
        else {
            return Ok(None);
        };
        let mut history = History::from_bytes(history);
        if step.record.output != before.output {
            history.push((std::mem::replace(&mut since, turn.round)..turn.round, before.output));
        }
        history.retain(|(rounds, output)| {
            !output.is_empty() && (rounds.end > checkpoint.round || rounds.contains(&checkpoint.best))
        });
        if !history.is_empty() || !step.state.is_empty() {
            step.state = joined(&step.state, &history.into_bytes());
        }
        if !step.record.output.is_empty() {
            step.record.output = with_merged(&step.record.output, None);
        }
        step.record.note = [&step.record.note[..], &since.to_le_bytes(), &[SOLVING]].concat().into();
        Ok(Some(step))
    }

    /// The sides on which a tile has a neighbour, each with that one's place among its borders.
    fn slots(&self, tile: TileId) -> Vec<(Side, usize)> {
        let neighbours = self.program.neighbours(tile);
        let slot = |(side, other)| Some((side, neighbours.iter().position(|&it| it == other)?));
        self.tiling.neighbours(tile).filter_map(slot).collect()
    }

    fn merge_patches(&self, turn: Turn<'_>, best: Round, phase: Phase) -> Result<Option<Step>, InputError> {
        let has_begun = untagged(&turn.record.note, MERGING).is_some();
        if has_begun && turn.state.is_empty() {
            return Ok(None);
        }
        let (rect, slots) = (self.tiling.rect(turn.tile), self.slots(turn.tile));
        let state = codec::decode(if has_begun { turn.state } else { &[] });
        let seams = Seam::all_of(turn, &slots, has_begun);
        let mut tile = Tile { job: self, grid: &*self.grids[0], histories: None, rect, state, seams };
        let mut borders = vec![Bytes::new(); turn.inbox.len()];
        let note = |tally| tagged(&codec::encode(&Tally { busy_round: turn.round, phase, ..tally }), MERGING);
        if !has_begun {
            let solved = best_output(turn, best);
            let inherited = self.parent.as_ref().map_or(Ok(None), |parent| parent.tile(self.tiling, turn.tile))?;
            if solved.is_empty() && inherited.is_none() {
                assert!(self.parent.is_some(), "the best output was not kept");
                let record = Record { borders, note: note(Tally::default()), output: solved };
                return Ok(Some(Step { record, ..Step::default() }));
            }
            tile.take_up(solved, inherited);
        }
        match phase {
            Phase::Solving => unreachable!("the solver has ended"),
            Phase::Restoring => tile.restore(),
            Phase::Passes if tile.has_begun() => tile.advance()?,
            Phase::Passes => tile.charge_restored().map(|()| tile.begin())?,
            Phase::Closing => tile.close(),
        }

        slots.iter().zip(&tile.seams).for_each(|(&(_, slot), seam)| borders[slot] = codec::encode(&seam.own));
        let ((output, tally), state) = match tile.is_finished() {
            true => (tile.result(), Bytes::new()),
            false => ((Bytes::new(), Tally { tiles_left: 1, ..Tally::default() }), codec::encode(&tile.state)),
        };
        if has_begun && borders == turn.record.borders && state == turn.state {
            return Ok(None);
        }
        Ok(Some(Step { record: Record { borders, note: note(tally), output }, state, ..Step::default() }))
    }

    /// Adds what is true of the merged map to the solver's `done` event.
    fn sum_up(&self, done: &mut Value, mut tally: Tally, solver: &[u8]) {
        if let Some(parent) = &self.parent {
            tally = tally.merge(parent.tally.clone());
            parent::amend_report(&mut done["update"], &tally);
        } else {
            done["unmerged_patches"] = tally.unmerged.into();
        }
        let (loss, depth) = (tally.loss, seamline_grid_labeling::depth(solver));
        let is_allowed = loss < RULED_OUT / 2;
        let whole = done["score"].as_i64().and_then(|score| i64::try_from(i128::from(score) - loss).ok());
        let score = whole.map(Value::from).or_else(|| Some((done["score"].as_f64()? - loss as f64).into()));
        let widening = if loss == 0 { Some(0.0) } else { (depth > 0).then(|| loss as f64 / depth as f64) };
        let gap = done["gap"].as_f64().zip(widening).map(|(gap, widening)| (gap + widening).max(0.0));
        let figures = done.as_object_mut().expect("an event is an object");
        let first = figures.keys().position(|key| FIGURES.contains(&key.as_str())).unwrap_or(figures.len());
        figures.shift_insert(first, "written_score".into(), score.filter(|_| is_allowed).into());
        figures.shift_insert(first, "written_gap".into(), gap.filter(|_| is_allowed).into());
        done["written_digest"] = json!(tally.digest);
        done["merged_pixels"] = tally.pixels.into();
    }
}

/// A turn with the solver's own partial sums.
fn unwrapped(turn: Turn<'_>) -> Turn<'_> {
    Turn { partial_sums: untagged(turn.partial_sums, SOLVING).unwrap_or_default(), ..turn }
}

impl seamline_model::Wrapper for Merging {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn needs(&self) -> Needs {
        let (needs, pixels) = (self.program.needs(), self.tiling.rect(TileId(0)).area() as u64);
        assert_eq!(needs.older_states, 0, "only the controller's last state is passed on");
        let history_bytes = (2 * u64::from(self.program.lag()) + 1) * needs.output_bytes;
        let merging_bytes =
            pixels * (PIXEL_WORKSPACE_BYTES + self.grids.iter().map(|grid| grid.plane_bytes()).sum::<u64>());
        Needs {
            workspace_bytes: (needs.workspace_bytes + 2 * history_bytes).max(merging_bytes),
            state_bytes: (needs.state_bytes + history_bytes).max(pixels * PIXEL_STATE_BYTES + 2 * needs.output_bytes),
            output_bytes: 2 * needs.output_bytes,
            usual_state_bytes: needs.usual_state_bytes + needs.usual_record_bytes,
            usual_record_bytes: 2 * needs.usual_record_bytes,
            tile_micros: needs.tile_micros + needs.tile_micros / 2,
            ..needs
        }
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let directive = Directive::from_bytes(turn.directive);
        match directive.phase {
            Phase::Solving => self.solve(turn, directive),
            _ if self.map.dates.is_some() => self.merge_dates(turn, &directive),
            phase => self.merge_patches(turn, directive.checkpoint.best, phase),
        }
    }

    fn effort(&self, turn: Turn<'_>) -> Effort {
        /// Guesses at a round that reads the model, and at any other.
        const PIXELS_A_MICRO: [usize; 2] = [8, 256];
        let Directive { solver, phase, since, date, .. } = Directive::from_bytes(turn.directive);
        if phase == Phase::Solving {
            let (record, state) = (&solvers_record(turn.record).0, split(turn.state).unwrap_or_default().0);
            return match self.program.effort(Turn { directive: &solver, record, state, ..unwrapped(turn) }) {
                // Its history may get shorter.
                Effort::Waiting if !turn.state.is_empty() => Effort::Awake { micros: 1, reads: false },
                effort => effort,
            };
        }
        let tally = untagged(&turn.record.note, MERGING).map(codec::decode::<Tally>);
        if tally.is_some_and(|tally| tally.tiles_left == 0 && tally.date == date) {
            return Effort::Asleep;
        }
        let is_solved = |bytes: &Bytes| self.parent.is_none() || codec::decode::<Border>(bytes).is_solved;
        let reads = phase == Phase::Passes
            && turn.round == since + self.program.lag() + 1
            && turn.record.borders.first().is_none_or(is_solved);
        Effort::Awake {
            micros: 1 + (self.tiling.rect(turn.tile).area() / PIXELS_A_MICRO[usize::from(!reads)]) as u32,
            reads,
        }
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        if untagged(&record.note, MERGING).is_some() {
            return record.note.clone();
        }
        tagged(&self.program.partial_sums(tile, &solvers_record(record).0, inbox), SOLVING)
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        if let [None, None] = [left, right].map(|sums| untagged(sums, MERGING)) {
            let [left, right] = [left, right].map(|sums| untagged(sums, SOLVING));
            let sum = left.or(right).map(|_| self.program.merge(left.unwrap_or_default(), right.unwrap_or_default()));
            return sum.map_or_else(Bytes::new, |sum| tagged(&sum, SOLVING));
        }
        let [a, b]: [Tally; 2] = [left, right].map(|sums| codec::decode(untagged(sums, MERGING).unwrap_or_default()));
        tagged(&codec::encode(&a.merge(b)), MERGING)
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        let mut state = ControllerState::from_bytes(states);
        let Some(ending) = &state.ending else {
            let mut decision = self.program.decide(round, &state.solver, untagged(total, SOLVING).unwrap_or_default());
            (state.solver, state.ending) = (decision.controller_state, decision.ending.take());
            let is_solved = state.ending.is_some();
            if is_solved || round.is_multiple_of(self.program.lag()) {
                state.checkpoint = Checkpoint { round, best: decision.best_round };
            }
            if is_solved {
                let must_restore = self.parent.is_some() && !self.kept_apart.is_empty();
                (state.phase, state.since) = (if must_restore { Phase::Restoring } else { Phase::Passes }, round);
                state.date = self.map.dates.as_ref().map_or(0, |dates| dates.held);
            }
            let directive = state.directive(if is_solved { Bytes::new() } else { decision.directive });
            return Decision { controller_state: state.into_bytes(), directive, ..decision };
        };
        let mut done: Value = serde_json::from_str(ending).expect("the controller writes JSON");
        let mut tally = untagged(total, MERGING).map(codec::decode::<Tally>).filter(|tally| tally.date == state.date);
        let has_more_dates = self.map.dates.is_some() && state.date < self.grids.len();
        if tally.take_if(|tally| tally.tiles_left == 0 && has_more_dates).is_some() {
            (state.date, state.phase, state.since) = (state.date + 1, Phase::Passes, round);
        }
        if tally.as_ref().is_some_and(|tally| tally.phase == state.phase && tally.busy_round < round) {
            assert!(state.phase != Phase::Closing, "a tile has not closed");
            state.phase = if state.phase == Phase::Restoring { Phase::Passes } else { Phase::Closing };
            state.since = round;
        }
        let tiles_left = tally.as_ref().map_or(self.tiling.tiles().into(), |tally| tally.tiles_left);
        tally.into_iter().filter(|_| tiles_left == 0).for_each(|tally| self.sum_up(&mut done, tally, &state.solver));
        let mut report = json!({"event": "merging", "round": round, "tiles_left": tiles_left});
        for key in FIGURES {
            done.get(key).into_iter().for_each(|value| report[key] = value.clone());
        }
        Decision {
            directive: state.directive(Bytes::new()),
            report: Some(report.to_string()),
            best_round: if tiles_left == 0 { round } else { state.checkpoint.best },
            ending: (tiles_left == 0).then(|| done.to_string()),
            controller_state: state.into_bytes(),
        }
    }
}
