//! A program that costs next to nothing and forgives nothing.
//!
//! Every byte that a tile puts out is a hash of all that went in, and every decision a hash of all partial sums so far.
//! So one stale border, lost state, wrong directive or partial sum counted twice changes every report from then on.
//! Within that, it takes each liberty that [`Program`] allows: tiles sleep and wake, borders stay the same or are
//! empty, state comes and goes, directives change late, and the best round is seldom the last. Some jobs have the shape
//! of learning, with large sums and decisions, and some that of a region graph, with hubs.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{Decision, Effort, InputError, Needs, Program, Record, Round, Step, TileId, Tiling, Turn};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::dice::{Dice, mix};

/// No round's score reaches this, and no bound falls below it.
const SCORE_LIMIT: u64 = 1_000;

/// A made-up job.
#[derive(Clone, Debug)]
pub struct Toy {
    salt: u64,
    neighbours: Vec<Vec<TileId>>,
    lag: Round,
    last_round: Round,
    /// No tile sleeps before this round.
    bedtime: Round,
    /// For some tiles, a later one.
    late_bedtimes: BTreeMap<TileId, Round>,
    sleep_percent: u64,
    new_border_percent: u64,
    new_directive_percent: u64,
    state_bytes: u64,
    state_percent: u64,
    border_bytes: u64,
    output_bytes: u64,
    /// The most words in a step's sums.
    sums_words: u64,
    /// The bytes that make each controller state and each directive large.
    ballast_bytes: u64,
    older_states: Round,
    /// What it claims to need, if more than it does.
    claims: Option<Needs>,
}

/// What the controller remembers.
#[derive(Default, Serialize, Deserialize)]
struct State {
    ballast: Bytes,
    history: u64,
    directive: u64,
    best_score: u64,
    best_round: Round,
}

impl Toy {
    /// A job of up to two dozen tiles: a grid, with a few seams between distant tiles at times. A `heavy` job's
    /// records and states are large enough to strain a cramped node.
    pub fn draw(dice: &mut Dice, heavy: bool) -> Toy {
        let tiles = dice.among(1..=24) as usize;
        let columns = dice.among(1..=6) as usize;
        let right = (1..tiles).filter(|tile| tile % columns != 0).map(|tile| (tile - 1, tile));
        let down = (columns..tiles).map(|tile| (tile - columns, tile));
        let far: Vec<_> = (0..dice.one_of(&[0, 0, 4])).map(|_| (dice.below(tiles), dice.below(tiles))).collect();

        let mut neighbours = vec![Vec::new(); tiles];
        let missing_percent = dice.one_of(&[0, 0, 0, 40]);
        for (a, b) in right.chain(down).chain(far) {
            if a != b && !neighbours[a].contains(&TileId(b as u32)) && !dice.percent(missing_percent) {
                neighbours[a].push(TileId(b as u32));
                neighbours[b].push(TileId(a as u32));
            }
        }
        Toy {
            salt: dice.among(0..=u64::MAX),
            neighbours,
            lag: dice.one_of(&[1, 2, 3, 16]),
            last_round: dice.scale(1..=if heavy { 12 } else { 40 }) as Round,
            bedtime: 1,
            late_bedtimes: BTreeMap::new(),
            sleep_percent: dice.one_of(&[0, 30, 70, 95]),
            new_border_percent: dice.one_of(&[20, 60, 100]),
            new_directive_percent: dice.one_of(&[0, 20, 100]),
            state_percent: 70,
            state_bytes: dice.one_of(if heavy { &[50_000, 300_000] } else { &[0, 16, 2_000] }),
            border_bytes: dice.one_of(if heavy { &[100, 5_000] } else { &[16, 100] }),
            output_bytes: dice.one_of(if heavy { &[200, 20_000] } else { &[16, 200] }),
            sums_words: 0,
            ballast_bytes: 0,
            older_states: 0,
            claims: None,
        }
    }

    /// A small job whose tiles lie in a row, and never sleep.
    #[cfg(test)]
    pub fn in_a_row(tiles: u32, last_round: Round) -> Toy {
        let beside = |tile: u32| [tile.wrapping_sub(1), tile + 1].into_iter().filter(|&other| other < tiles);
        Toy {
            salt: 0,
            neighbours: (0..tiles).map(|tile| beside(tile).map(TileId).collect()).collect(),
            lag: 3,
            last_round,
            bedtime: Round::MAX,
            late_bedtimes: BTreeMap::new(),
            sleep_percent: 0,
            new_border_percent: 100,
            new_directive_percent: 20,
            state_percent: 100,
            state_bytes: 16,
            border_bytes: 16,
            output_bytes: 16,
            sums_words: 0,
            ballast_bytes: 0,
            older_states: 0,
            claims: None,
        }
    }

    /// The same, with states of up to so many bytes.
    #[cfg(test)]
    pub fn with_states_of(self, state_bytes: u64) -> Toy {
        Toy { state_bytes, ..self }
    }

    /// The same, with borders of up to so many bytes.
    #[cfg(test)]
    pub fn with_borders_of(self, border_bytes: u64) -> Toy {
        Toy { border_bytes, ..self }
    }

    /// The same, with a new decision of about so many bytes in every round, and with sums.
    #[cfg(test)]
    pub fn with_decisions_of(self, bytes: u64) -> Toy {
        Toy { ballast_bytes: bytes / 2, new_directive_percent: 100, sums_words: 20, older_states: 3, ..self }
    }

    /// The same, with outputs of up to so many bytes.
    #[cfg(test)]
    pub fn with_outputs_of(self, output_bytes: u64) -> Toy {
        Toy { output_bytes, ..self }
    }

    /// The same, except that it claims to need next to nothing for usual data.
    pub fn understated(self) -> Toy {
        Toy { claims: Some(Needs { usual_state_bytes: 1, usual_record_bytes: 1, ..self.needs() }), ..self }
    }

    /// The same, except that it claims to take so long over a tile.
    #[cfg(test)]
    pub fn claiming_micros(self, tile_micros: u64) -> Toy {
        Toy { claims: Some(Needs { tile_micros, ..self.needs() }), ..self }
    }

    /// A heavy job that says of itself that it is brief, or that it is long.
    pub fn draw_contender(dice: &mut Dice) -> Toy {
        let toy = Toy::draw(dice, true);
        Toy { claims: Some(Needs { tile_micros: dice.one_of(&[1_000, 60_000_000]), ..toy.needs() }), ..toy }
    }

    /// A job in the shape of learning: a short lag, a new directive in every round, dense states, and sums and
    /// decisions that outweigh the records. A third are on a graph with hubs.
    pub fn draw_learning(dice: &mut Dice, heavy: bool) -> Toy {
        let toy = Toy::draw(dice, heavy);
        let (tiles, has_hubs) = (dice.scale(10..=if heavy { 24 } else { 300 }) as usize, dice.percent(33));
        let is_large = has_hubs && tiles > 40;
        Toy {
            neighbours: if has_hubs { hubs(dice, tiles) } else { toy.neighbours.clone() },
            lag: dice.one_of(&[1, 2, 3, 4]),
            last_round: dice.scale(3..=if heavy || is_large { 15 } else { 70 }) as Round,
            sleep_percent: dice.one_of(&[0, 0, 0, 50]),
            new_directive_percent: dice.one_of(&[50, 100, 100]),
            state_percent: dice.one_of(&[70, 100, 100]),
            sums_words: dice.one_of(if is_large { &[0, 20, 20, 200] } else { &[0, 20, 2_000, 2_000] }),
            ballast_bytes: dice.one_of(if heavy || is_large { &[1, 1, 2_000] } else { &[1, 2_000, 20_000] }),
            older_states: dice.one_of(&[0, 0, 3, 12]),
            ..toy
        }
    }

    /// The same, with decisions as large as it claims, and sums a hundredth the size.
    pub fn with_weights(self, lag: Round) -> Toy {
        let Needs { sums_bytes, decision_bytes, older_states, .. } = self.needs();
        let (sums_words, ballast_bytes) = (sums_bytes / 800, decision_bytes / 2 - 32);
        Toy { lag, new_directive_percent: 100, sums_words, ballast_bytes, older_states, ..self.with_states() }
    }

    /// A job with the tiles and the claims of a real one, and records a hundredth the size. All tiles work until
    /// `bedtime`, and one in twenty from then on.
    pub fn standing_in(tiling: Tiling, claims: Needs, bedtime: Round, last_round: Round) -> Toy {
        let beside = |tile| tiling.neighbours(TileId(tile)).map(|(_, other)| other).collect();
        Toy {
            salt: 0,
            neighbours: (0..tiling.tiles()).map(beside).collect(),
            lag: 16,
            last_round,
            bedtime,
            late_bedtimes: BTreeMap::new(),
            sleep_percent: 95,
            new_border_percent: 100,
            new_directive_percent: 0,
            state_percent: 70,
            state_bytes: 0,
            border_bytes: 50,
            output_bytes: 80,
            sums_words: 0,
            ballast_bytes: 0,
            older_states: 0,
            claims: Some(claims),
        }
    }

    /// The same, except that these tiles work until the given rounds, and that no tile ever wakes again.
    pub fn with_late_bedtimes(self, late_bedtimes: BTreeMap<TileId, Round>) -> Toy {
        Toy { late_bedtimes, sleep_percent: 100, ..self }
    }

    /// The same, with further seams.
    pub fn with_seams(mut self, seams: impl Iterator<Item = (TileId, TileId)>) -> Toy {
        for (a, b) in seams {
            if !self.neighbours[a.0 as usize].contains(&b) {
                self.neighbours[a.0 as usize].push(b);
                self.neighbours[b.0 as usize].push(a);
            }
        }
        self
    }

    /// A hash of all that a tile sees, unless it sleeps. The round stays out of it, so that a sleeping tile sleeps on until
    /// something else changes.
    pub fn wakes(&self, turn: Turn<'_>) -> Option<u64> {
        let seen = absorb(self.salt, [turn.directive, turn.state, turn.partial_sums]);
        let seen = fingerprint(seen, turn.tile, turn.record, turn.inbox);
        let bedtime = self.late_bedtimes.get(&turn.tile).unwrap_or(&self.bedtime);
        (turn.round < *bedtime || seen % 100 >= self.sleep_percent).then_some(seen)
    }

    /// The same, with tiles that nearly always keep a state, so that a restore has to replay.
    pub fn with_states(self) -> Toy {
        Toy { state_bytes: 400, state_percent: 100, ..self }
    }
}

impl Program for Toy {
    fn tiles(&self) -> u32 {
        self.neighbours.len() as u32
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.neighbours[tile.0 as usize].clone()
    }

    fn lag(&self) -> Round {
        self.lag
    }

    fn needs(&self) -> Needs {
        let seams_max = self.neighbours.iter().map(Vec::len).max().unwrap_or(0) as u64;
        self.claims.unwrap_or(Needs {
            cache_bytes: 0,
            fetch_micros: 0,
            order: seamline_model::Order::ByNumber,
            open_bytes: 0,
            workspace_bytes: 10_000,
            state_bytes: self.state_bytes,
            border_bytes: seams_max * self.border_bytes,
            host_border_bytes: 0,
            output_bytes: 8 + self.output_bytes,
            sums_bytes: 8 * self.sums_words,
            decision_bytes: if self.ballast_bytes > 0 { 2 * self.ballast_bytes + 64 } else { 0 },
            older_states: self.older_states,
            usual_state_bytes: 0,
            usual_record_bytes: 0,
            tile_micros: 1_000,
        })
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let Some(seen) = self.wakes(turn) else { return Ok(None) };
        let mut dice = Dice::new(seen ^ mix(turn.round.into()));
        let mut border = |seam: usize| match turn.record.borders.get(seam) {
            Some(old) if !dice.percent(self.new_border_percent) => old.clone(),
            _ => noise(&mut dice, 0, self.border_bytes),
        };
        let borders = (0..self.neighbours[turn.tile.0 as usize].len()).map(&mut border).collect();
        let record = Record { borders, note: noise(&mut dice, 8, 8), output: noise(&mut dice, 8, self.output_bytes) };
        let state = if dice.percent(self.state_percent) { noise(&mut dice, 0, self.state_bytes) } else { Bytes::new() };
        let sums_bytes = if dice.percent(10) { 0 } else { 8 * self.sums_words };
        let sums = noise(&mut dice, sums_bytes, sums_bytes);
        Ok(Some(Step { record, state, transient_sums: sums }))
    }

    /// Half of the jobs say. They make wild guesses, and do not know of every tile that sleeps.
    fn effort(&self, turn: Turn<'_>) -> Effort {
        let guess = mix(self.salt ^ u64::from(turn.tile.0) << 32 ^ u64::from(turn.round));
        match self.wakes(turn) {
            _ if self.salt.is_multiple_of(2) => Effort::Unknown,
            None if !guess.is_multiple_of(8) => Effort::Asleep,
            _ => Effort::Awake { micros: 1 << ((guess >> 8) % 18), reads: guess & 16 == 0 },
        }
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        Bytes::copy_from_slice(&fingerprint(!self.salt, tile, record, inbox).to_le_bytes())
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        let (long, short) = if left.len() < right.len() { (right, left) } else { (left, right) };
        let mut total = long.to_vec();
        for (total, term) in total.as_chunks_mut::<8>().0.iter_mut().zip(short.as_chunks::<8>().0) {
            *total = u64::from_le_bytes(*total).wrapping_add(u64::from_le_bytes(*term)).to_le_bytes();
        }
        total.into()
    }

    fn decide(&self, round: Round, states: &[u8], partial_sums: &[u8]) -> Decision {
        let (mut rest, mut state, mut recalled) = (states, State::default(), 0);
        while let Ok((next, more)) = postcard::take_from_bytes::<State>(rest) {
            recalled = absorb(recalled ^ state.history, [&next.ballast[..]]) * u64::from(self.ballast_bytes > 0);
            (state, rest) = (next, more);
        }
        state.history = absorb(state.history ^ recalled ^ u64::from(round), [partial_sums]);
        let ballast = |seed: u64| noise(&mut Dice::new(seed), self.ballast_bytes, self.ballast_bytes);
        state.ballast = ballast(state.history);
        let (score, bound) =
            (state.history % SCORE_LIMIT, SCORE_LIMIT + u64::from(self.last_round.saturating_sub(round)));
        if round == 1 || (round > 1 && score > state.best_score) {
            (state.best_score, state.best_round) = (score, round);
        }
        if mix(state.history) % 100 < self.new_directive_percent {
            state.directive = state.history;
        }
        let digest = format!("{:016x}", state.history);
        let report = json!({"event": "round", "round": round, "bound": bound, "score": score, "digest": digest});
        let ending = json!({
            "event": "done", "status": "round_limit", "round": round, "bound": bound, "score": state.best_score,
            "digest": digest, "stats": {},
        });
        Decision {
            controller_state: postcard::to_stdvec(&state).expect("plain integers").into(),
            directive: [&state.directive.to_le_bytes()[..], &ballast(state.directive)].concat().into(),
            report: (round > 0).then(|| report.to_string()),
            best_round: state.best_round,
            ending: (round >= self.last_round).then(|| ending.to_string()),
        }
    }
}

/// An irregular graph: each tile has a few random neighbours, and a hub or two have most tiles.
fn hubs(dice: &mut Dice, tiles: usize) -> Vec<Vec<TileId>> {
    let hubs: Vec<usize> = (0..dice.among(1..=2)).map(|_| dice.below(tiles)).collect();
    let mut neighbours = vec![Vec::new(); tiles];
    for a in 0..tiles {
        let others: Vec<usize> = (0..dice.among(0..=2)).map(|_| dice.below(tiles)).collect();
        for b in others.into_iter().chain(hubs.iter().copied().filter(|_| dice.percent(90))) {
            if a != b && !neighbours[a].contains(&TileId(b as u32)) {
                neighbours[a].push(TileId(b as u32));
                neighbours[b].push(TileId(a as u32));
            }
        }
    }
    neighbours
}

fn fingerprint(hash: u64, tile: TileId, record: &Record, inbox: &[Bytes]) -> u64 {
    let parts = record.borders.iter().chain([&record.note, &record.output]).chain(inbox);
    absorb(hash ^ mix(tile.0.into()), parts.map(|part| &part[..]))
}

/// Hashes each part with its length, so that no bytes can move from one part to the next unnoticed.
fn absorb<'a>(hash: u64, parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    parts.into_iter().fold(hash, |hash, part| {
        part.chunks(8).fold(mix(hash ^ part.len() as u64), |hash, chunk| mix(hash ^ word(chunk)))
    })
}

fn word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// Between `least` and `most` random bytes.
pub fn noise(dice: &mut Dice, least: u64, most: u64) -> Bytes {
    let length = dice.among(least..=most) as usize;
    let mut bytes = vec![0; length];
    dice.fill(&mut bytes);
    bytes.into()
}
