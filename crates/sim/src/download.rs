//! One machine's link to the store that holds the [watershed](crate::watershed), and its reading ahead.
//!
//! The link brings one chunk after the other. As on a real node, it works through the tiles that have been announced, and
//! the request for a chunk brings along a *run* of its neighbours. Unlike a real node, this one keeps all that
//! it has used. So whatever is read twice here is the fault of those who share out the tiles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use seamline_model::{Round, TileId};

use crate::agenda::{Micros, SECOND};
use crate::watershed::{LATENCY, Watershed};

/// For each thread, so many bytes may be on their way, and nothing is fetched for a tile that is more than so many places away.
const BYTES_UNDER_WAY: u64 = 32 << 20;
const REACH_TILES: u64 = 128;
/// So many tiles for each thread are due in any case.
const DUE_TILES: u64 = 8;
/// About so many answers share the link.
const STREAMS: u64 = 8;
/// How long an answer takes that trickles.
const TRICKLE: Micros = 1_200 * SECOND;

/// The store's limit on the requests of all machines.
#[derive(Default)]
pub struct RateLimit {
    pub micros_per_request: Micros,
    free_at: AtomicU64,
}

impl RateLimit {
    pub fn new(requests_per_second: Option<u64>) -> Arc<RateLimit> {
        let micros_per_request = requests_per_second.map_or(0, |rate| SECOND / rate.max(1));
        Arc::new(RateLimit { micros_per_request, ..RateLimit::default() })
    }

    /// When a request is served. Up to a second's worth may come in a burst.
    fn admit(&self, now: Micros) -> Micros {
        let turn = self.free_at.load(Relaxed).max(now.saturating_sub(SECOND)) + self.micros_per_request;
        self.free_at.store(turn, Relaxed);
        turn.max(now)
    }
}

#[derive(Default)]
pub struct Download {
    pub bytes_per_second: u64,
    threads: u64,
    limit: Arc<RateLimit>,
    /// When the link will have brought all that has been asked for.
    free_at: Micros,
    /// The first tile that begins after this time waits for an answer that trickles.
    pub trickles_at: Option<Micros>,
    /// When each chunk has come, or will, and those that a tile has used.
    arrivals: BTreeMap<TileId, Micros>,
    used: BTreeSet<TileId>,
    /// The tiles that are expected, by their places, and the first place that is not due yet.
    line: BTreeMap<u64, (TileId, Round)>,
    places: BTreeMap<(TileId, Round), u64>,
    announcements: u64,
    undue: u64,
    /// How many are before that.
    due: u64,
    /// What it has brought for round 1, and for later rounds.
    pub bytes: [u64; 2],
    /// The part of that which a tile has used here.
    pub used_bytes: u64,
    pub requests: u64,
}

impl Download {
    pub fn new(bytes_per_second: u64, threads: u32, limit: Arc<RateLimit>) -> Download {
        Download { bytes_per_second, threads: threads.into(), limit, ..Download::default() }
    }

    pub fn expect(&mut self, tile: TileId, round: Round) {
        self.announcements += 1;
        self.leave_line(tile, round);
        self.places.insert((tile, round), self.announcements);
        self.line.insert(self.announcements, (tile, round));
    }

    /// Drops what has been fetched for a tile that is no longer expected.
    pub fn withdraw(&mut self, tile: TileId, round: Round) {
        if self.leave_line(tile, round).is_some() && !self.used.contains(&tile) {
            self.arrivals.remove(&tile);
        }
    }

    fn leave_line(&mut self, tile: TileId, round: Round) -> Option<u64> {
        let place = self.places.remove(&(tile, round))?;
        self.line.remove(&place);
        self.due -= u64::from(place < self.undue);
        Some(place)
    }

    /// Begins a tile of a task that `began` earlier, and says when its input will be there.
    pub fn begin(&mut self, (began, now): (Micros, Micros), ground: &Watershed, tile: TileId, round: Round) -> Micros {
        let chunks = ground.chunks(tile, round);
        if chunks.is_empty() {
            return now;
        }
        self.leave_line(tile, round);
        let mut ready = now;
        for chunk in chunks {
            // A chunk that nobody has asked for yet shares the link with the reading ahead, and does not wait for all of it.
            let shared = (!self.arrivals.contains_key(&chunk)).then(|| STREAMS * self.time_for(ground.bytes(chunk)));
            let (served, in_turn) = self.fetch(began, ground, chunk, round);
            let arrival = shared.map_or(in_turn, |shared| in_turn.min(served + shared) + (now - began));
            self.arrivals.insert(chunk, arrival);
            ready = ready.max(arrival);
            if self.used.insert(chunk) {
                self.used_bytes += ground.bytes(chunk);
            }
        }
        self.read_ahead(began, ground);
        if self.trickles_at.take_if(|at| *at <= now).is_some() { now + TRICKLE } else { ready }
    }

    /// The first place for which nothing is fetched yet. The later half of what is expected may yet go to another node.
    fn reach(&self) -> u64 {
        let reach = (self.line.len() as u64 / 2).clamp(DUE_TILES * self.threads, REACH_TILES * self.threads);
        self.undue + reach.saturating_sub(self.due)
    }

    fn read_ahead(&mut self, now: Micros, ground: &Watershed) {
        while self.free_at < now + LATENCY + self.time_for(BYTES_UNDER_WAY * self.threads)
            && let Some((&next, &(tile, round))) = self.line.range(self.undue..).next()
            && self.undue < self.reach()
        {
            (self.undue, self.due) = (next + 1, self.due + 1);
            ground.chunks(tile, round).into_iter().for_each(|chunk| _ = self.fetch(now, ground, chunk, round));
        }
    }

    fn time_for(&self, bytes: u64) -> Micros {
        bytes * SECOND / self.bytes_per_second
    }

    /// Asks for a chunk and its run, unless that has been done, and says when its answer begins and when it ends.
    fn fetch(&mut self, now: Micros, ground: &Watershed, chunk: TileId, round: Round) -> (Micros, Micros) {
        if let Some(&arrival) = self.arrivals.get(&chunk) {
            return (arrival, arrival);
        }
        let end = self.reach();
        let is_wanted = |other: &TileId| {
            !self.arrivals.contains_key(other) && self.places.get(&(*other, round)).is_some_and(|&place| place < end)
        };
        let run = Vec::from_iter(std::iter::once(chunk).chain(ground.stored_after(chunk).take_while(is_wanted)));
        self.requests += 1;
        let served = self.limit.admit(now) + LATENCY;
        self.free_at = self.free_at.max(served);
        for chunk in run {
            self.bytes[usize::from(round > 1)] += ground.bytes(chunk);
            self.free_at += self.time_for(ground.bytes(chunk));
            self.arrivals.insert(chunk, self.free_at);
        }
        (served, self.arrivals[&chunk])
    }
}
