//! Reading logs and results from the store, which any node can do: for its own runner, for a client, or to fold them.
//!
//! A log takes a request to the leader, for its lines in the index, and one to the store for each entry. So all who
//! want one shard share a reading, and its outputs are kept for a while. Outputs that this node has
//! [made itself](super::outputs) take no request to the store.
//!
//! When a request fails, clients are told to ask elsewhere. But the reading keeps the entries that it has, and goes on when it
//! is next wanted. It is dropped only if nobody wants it any more, or if others could use its memory better.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{Round, TileId};

use super::folds::{Folds, confirm_order, is_still_wanted};
use super::loader::end_of;
use super::outputs::OwnOutputs;
use super::packer::{lay_out, unpack};
use super::replica::{make_result, send_borders, send_outputs, send_reports};
use crate::api::Address;
use crate::job::entry::{self, Body, Entry, Head, Kind, Mark};
use crate::job::objects::{Indexed, Pack, Span, result_path};
use crate::job::plan::{ShardId, queue_bytes};
use crate::job::result::ShardResult;
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::logs::ShardOutputs;
use crate::runtime::store::StoreOutcome;
use crate::runtime::world::World;
use crate::transport::message::{
    Absent, Listing, LogAnswer, LogRequest, Message, OutputsRequest, ReportsRequest, SeamRound,
};

/// No further reading begins while so many requests are out.
const REQUESTS_MAX: usize = 32;
/// What is asked for beyond so many readings, or so many wishes for one, is asked for again.
const READINGS_MAX: usize = 4096;
const WISHES_MAX: usize = 256;
/// An order to fold goes to another node once its reading has got nothing for so many failure timeouts.
const FRUITLESS_TIMEOUTS_MAX: u32 = 15;
/// Its own runners' outputs take at most one part in so many of a node's memory.
const OWN_OUTPUTS_PART: u64 = 6;

type Outputs = BTreeMap<TileId, Bytes>;

/// What a node wants of a shard.
#[derive(PartialEq, Eq)]
pub enum Wish {
    Log(LogRequest),
    Borders(SeamRound),
    Outputs(OutputsRequest),
    Reports(ReportsRequest),
    /// The leader wants the log folded up to a round, into an entry of this kind.
    Fold(Round, Kind),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Object {
    Log,
    Result,
}

enum Phase {
    /// The leader was asked for the log's lines at this time, if at all.
    Locating(Option<Duration>),
    /// It waits for memory. A result has no lines.
    Queued(Option<Listing>),
    Getting(Getting),
}

struct Getting {
    /// It has only the lines of these rounds, and each entry takes its line's place as it comes.
    listing: Option<Listing>,
    rounds: RangeInclusive<Round>,
    entries: Vec<Option<Entry>>,
    bytes: u64,
    /// The places of the entries that are neither here nor asked for, the next last.
    unasked: Vec<usize>,
    /// A request has failed, and nobody has wanted the reading since.
    has_failed: bool,
}

struct Reading {
    wishes: Vec<(Address, Wish)>,
    phase: Phase,
    began: Duration,
    last_wanted: Duration,
    /// When it began, or last got an entry.
    last_step: Duration,
}

impl Reading {
    fn is_awaited(&self) -> bool {
        self.wishes.iter().any(|(_, wish)| !matches!(wish, Wish::Fold(..)))
    }
}

#[derive(Default)]
pub struct Reader {
    readings: BTreeMap<(ShardId, Object), Reading>,
    /// Those that wait for memory, in their order.
    queue: VecDeque<(ShardId, Object)>,
    /// Those for this node's own runners, which have set the memory aside themselves.
    own_queue: VecDeque<(ShardId, Object)>,
    /// The requests that are out, each with its reading and its place in that.
    gets: BTreeMap<u64, ((ShardId, Object), usize)>,
    folds: Folds,
    getting_bytes: u64,
    /// Shards' outputs as of a round, with their length and the time at which they were last wanted.
    outputs: BTreeMap<(ShardId, Round), (Outputs, u64, Duration)>,
    own: OwnOutputs,
    /// The memory that those may take, as of the last tick.
    own_bytes_max: u64,
    /// The length of the last result that was read, as a guess at the next.
    last_result_bytes: Option<u64>,
    leader: Option<Address>,
}

impl Wish {
    fn rounds(&self) -> RangeInclusive<Round> {
        match self {
            Wish::Log(request) => request.from..=Round::MAX,
            Wish::Borders(_) | Wish::Reports(_) => 0..=Round::MAX,
            Wish::Outputs(OutputsRequest { round, .. }) | Wish::Fold(round, _) => 0..=*round,
        }
    }

    /// Tells whoever waits for a client that there is nothing now.
    fn refuse(&self, cx: &mut Context, asker: &Address, why: Absent) {
        if let Wish::Outputs(OutputsRequest { id, of, .. }) | Wish::Reports(ReportsRequest { id, of, .. }) = self {
            cx.send(asker, Message::Outputs(*id, of.shard, Err(why)));
        }
    }
}

fn memory(cx: &Context) -> u64 {
    queue_bytes(cx.config.profile.memory) / 2
}

fn memory_for_own(cx: &Context, spare: u64) -> u64 {
    spare.min(cx.config.profile.memory / OWN_OUTPUTS_PART)
}

impl Reader {
    /// Takes a runner's outputs. The node has so much memory to `spare`.
    pub fn keep(&mut self, cx: &Context, world: &World, of: ShardId, outputs: ShardOutputs, spare: u64) {
        self.own.add(world, of, outputs);
        if self.own.bytes > memory_for_own(cx, spare) {
            self.own.trim(world, memory_for_own(cx, spare));
        }
    }

    pub fn want(&mut self, cx: &mut Context, world: &World, asker: Address, of: ShardId, wish: Wish) {
        let ledger = world.ledger(of.run.job).filter(|_| world.plan(of.run.job).is_some_and(|it| cx.store.keeps(it)));
        let Some(ledger) = ledger else { return wish.refuse(cx, &asker, Absent::NotYet) };
        if self.grant_from_memory(cx, world, &asker, of, &wish).is_some() {
            return;
        }
        if matches!(wish, Wish::Outputs(_)) && ledger.is_archived() && !ledger.has_results_to_store() {
            return wish.refuse(cx, &asker, Absent::Folded);
        }
        let is_for_a_client = matches!(wish, Wish::Outputs(_) | Wish::Reports(_));
        let name = (of, if is_for_a_client && ledger.is_archived() { Object::Result } else { Object::Log });
        if !self.readings.contains_key(&name) {
            if self.readings.len() >= READINGS_MAX {
                return;
            }
            let phase = if name.1 == Object::Log { Phase::Locating(None) } else { Phase::Queued(None) };
            self.queue.extend((name.1 == Object::Result).then_some(name));
            let (began, last_wanted, last_step) = (cx.now, cx.now, cx.now);
            self.readings.insert(name, Reading { wishes: Vec::new(), phase, began, last_wanted, last_step });
        }
        let reading = self.readings.get_mut(&name).expect("it has just been added");
        reading.last_wanted = cx.now;
        if let Phase::Getting(getting) = &mut reading.phase {
            getting.has_failed = false;
        }
        let is_fruitful = cx.since(reading.last_step) < FRUITLESS_TIMEOUTS_MAX * cx.config.failure_timeout;
        if matches!(wish, Wish::Fold(..)) && !matches!(reading.phase, Phase::Locating(_)) && is_fruitful {
            confirm_order(cx, &asker, of);
        }
        if cx.since(reading.began) < 2 * cx.config.failure_timeout && !cx.store.fails_to_read() {
            wish.refuse(cx, &asker, Absent::Coming);
        }
        let wish = (asker, wish);
        if reading.wishes.len() < WISHES_MAX && !reading.wishes.contains(&wish) {
            reading.wishes.push(wish);
        }
    }

    /// Meets a wish that needs no reading.
    fn grant_from_memory(
        &mut self,
        cx: &mut Context,
        world: &World,
        to: &Address,
        of: ShardId,
        wish: &Wish,
    ) -> Option<()> {
        match *wish {
            Wish::Fold(round, kind) if self.folds.take_repeat(cx, to, of, (round, kind)) => Some(()),
            Wish::Fold(round, Kind::Results) => {
                let best = world.ledger(of.run.job)?.best_at(round)?;
                let (outputs, ..) = self.outputs.get(&(of, best))?;
                self.put_result(cx, world, to, of, round, outputs.clone())
            }
            Wish::Outputs(ref request) => {
                let (outputs, _, last_wanted) = self.outputs.get_mut(&(of, request.round))?;
                *last_wanted = cx.now;
                send_outputs(cx, to, request, Some(outputs));
                Some(())
            }
            _ => None,
        }
    }

    pub fn take_listing(&mut self, cx: &mut Context, world: &World, of: ShardId, listing: Listing) {
        let name = (of, Object::Log);
        let locating = self.readings.extract_if(name..=name, |_, it| matches!(it.phase, Phase::Locating(_))).next();
        let Some((_, mut reading)) = locating else { return };
        reading.wishes.retain(|(asker, wish)| self.grant_from_own(cx, world, asker, of, wish, &listing).is_none());
        if !reading.wishes.is_empty() {
            if is_for_own_runner(cx, &reading.wishes) { &mut self.own_queue } else { &mut self.queue }.push_back(name);
            self.readings.insert(name, Reading { phase: Phase::Queued(Some(listing)), ..reading });
        }
    }

    /// Meets a wish for outputs that a runner here has made, if its log was the one that is listed.
    fn grant_from_own(
        &mut self,
        cx: &mut Context,
        world: &World,
        to: &Address,
        of: ShardId,
        wish: &Wish,
        listing: &Listing,
    ) -> Option<()> {
        let round = match *wish {
            _ if !is_checked(wish, listing.checked) => return None,
            Wish::Outputs(OutputsRequest { round, .. }) => round,
            Wish::Fold(last, Kind::Results) => world.ledger(of.run.job)?.best_at(last)?,
            _ => return None,
        };
        let digest = listing.lines.iter().rfind(|line| line.head.round <= round)?.head.mark.digest;
        let tiles = world.plan(of.run.job)?.tiles(of.shard).map(TileId);
        self.remember(cx, of, round, tiles.zip(self.own.get(of, digest)?.iter().cloned()).collect());
        self.grant_from_memory(cx, world, to, of, wish)
    }

    /// Asks the leader and the store for whatever is next.
    pub fn flush(&mut self, cx: &mut Context, world: &World, leader: Option<&Address>) {
        self.leader = leader.cloned();
        for (&(of, _), reading) in &mut self.readings {
            if let (Phase::Locating(asked), Some(leader)) = (&mut reading.phase, leader)
                && asked.is_none_or(|asked| cx.since(asked) > cx.config.heartbeat)
            {
                *asked = Some(cx.now);
                cx.send(leader, Message::WantListing(of));
            }
        }
        while self.gets.len() + self.folds.writes_out() < REQUESTS_MAX
            && let Some(name) = self.next_in_line(cx)
        {
            self.start(cx, world, name);
            self.ask_for_entries(cx, name, false);
            self.finish_if_complete(cx, world, name);
        }
        let is_due = |it: &Reading| matches!(&it.phase, Phase::Getting(it) if !it.unasked.is_empty() && !it.has_failed);
        let due: Vec<_> = self.readings.iter().filter(|(_, it)| is_due(it)).map(|(&name, _)| name).collect();
        let is_in_the_way = !due.is_empty() && self.is_memory_awaited(cx);
        due.into_iter().for_each(|name| _ = self.ask_for_entries(cx, name, is_in_the_way));
    }

    /// Whether somebody waits for a reading that cannot begin before others have ended.
    fn is_memory_awaited(&self, cx: &Context) -> bool {
        let is_awaited = |name| self.readings.get(name).is_some_and(Reading::is_awaited);
        self.getting_bytes >= memory(cx) && self.queue.iter().any(is_awaited)
    }

    /// Asks for all that a reading lacks, or for a fold that holds nobody up, for as much as the store has room for.
    fn ask_for_entries(&mut self, cx: &mut Context, name: (ShardId, Object), is_in_the_way: bool) -> Option<()> {
        let reading = self.readings.get_mut(&name)?;
        let most = if is_in_the_way || reading.is_awaited() { usize::MAX } else { self.folds.reads_max(cx) };
        let Phase::Getting(Getting { listing: Some(listing), unasked, .. }) = &mut reading.phase else { return None };
        while self.gets.len() < most {
            let place = unasked.pop()?;
            let span = listing.lines[place].span.expect("a quiet entry takes no request");
            self.gets.insert(cx.store.ask(StoreOp::Get(span.pack.path(name.0.run), Some(span.range()))), (name, place));
        }
        Some(())
    }

    /// The runners' readings never wait for memory. They go last, so that a long row of them holds up no client.
    fn next_in_line(&mut self, cx: &Context) -> Option<(ShardId, Object)> {
        let has_memory = self.getting_bytes < memory(cx);
        has_memory.then(|| self.queue.pop_front()).flatten().or_else(|| self.own_queue.pop_front())
    }

    /// Drops the outputs that nobody has lately wanted, and the readings that get nowhere.
    pub fn tick(&mut self, cx: &Context, world: &World, spare_memory: u64) {
        self.own_bytes_max = memory_for_own(cx, spare_memory);
        self.own.trim(world, self.own_bytes_max);
        let is_recent = |then: Duration| cx.since(then) < 3 * cx.config.failure_timeout;
        let is_forgotten = |of: &ShardId| world.mirror.version(of.run.job).is_forgotten();
        self.outputs.retain(|(of, _), (.., last_wanted)| is_recent(*last_wanted) && !is_forgotten(of));
        self.folds.tick(cx);
        let is_memory_wanted = self.getting_bytes >= memory(cx) && !self.queue.is_empty();
        let is_needless = |reading: &Reading| match &reading.phase {
            Phase::Locating(_) => !is_recent(reading.began),
            Phase::Getting(getting) if getting.has_failed && is_memory_wanted => {
                let is_outdone =
                    !cx.store.fails_to_read() && cx.since(reading.last_step) > 2 * cx.config.failure_timeout;
                reading.wishes.is_empty() || is_outdone || !is_still_wanted(cx, reading.last_wanted)
            }
            Phase::Getting(getting) => !getting.unasked.is_empty() && !is_still_wanted(cx, reading.last_wanted),
            Phase::Queued(_) => !reading.is_awaited() && !is_still_wanted(cx, reading.last_wanted),
        };
        let needless: Vec<_> = self.readings.iter().filter(|(_, it)| is_needless(it)).map(|(&name, _)| name).collect();
        needless.into_iter().for_each(|name| _ = self.end(name));
    }

    fn start(&mut self, cx: &mut Context, world: &World, name @ (of, _): (ShardId, Object)) {
        let Some(Reading { wishes, phase, .. }) = self.readings.get_mut(&name) else { return };
        let Phase::Queued(listing) = phase else { return };
        let mut listing = listing.take();
        let (mut entries, mut unasked, mut bytes, mut rounds) = (Vec::new(), Vec::new(), 0, 0..=Round::MAX);
        if let Some(listing) = &mut listing {
            let is_unchecked = |(_, wish): &mut (Address, Wish)| !is_checked(wish, listing.checked);
            for (asker, wish) in wishes.extract_if(.., is_unchecked) {
                wish.refuse(cx, &asker, if listing.is_lost { Absent::Lost } else { Absent::NotYet });
            }
            let wanted = || wishes.iter().map(|(_, wish)| wish.rounds());
            let first = wanted().map(|it| *it.start()).min().unwrap_or(Round::MAX);
            rounds = first..=wanted().map(|it| *it.end()).max().unwrap_or(0);
            listing.lines.retain(|Indexed { head, .. }| head.round >= first && head.since <= *rounds.end());
            for (place, Indexed { head, span, .. }) in listing.lines.iter().enumerate() {
                entries.push(span.is_none().then(|| Entry::new(head.clone(), &Body::default())));
                if let Some(span) = span {
                    unasked.push(place);
                    bytes += span.length;
                }
            }
        } else if let Some((path, _)) = world.ledger(of.run.job).and_then(|ledger| result_path(ledger, of.shard)) {
            self.gets.insert(cx.store.ask(StoreOp::Get(path, None)), (name, 0));
            (entries, bytes) = (vec![None], self.last_result_bytes.unwrap_or(memory(cx)));
        }
        let bytes = if is_for_own_runner(cx, wishes) { 0 } else { bytes };
        self.getting_bytes += bytes;
        unasked.reverse();
        *phase = Phase::Getting(Getting { listing, rounds, entries, bytes, unasked, has_failed: false });
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &StoreOutcome) {
        self.folds.store_done(cx, op, outcome);
        let Some((name @ (of, _), place)) = self.gets.remove(&op) else { return };
        let Some(Reading { phase: Phase::Getting(getting), wishes, last_step, .. }) = self.readings.get_mut(&name)
        else {
            return;
        };
        let Getting { listing, entries, unasked, has_failed, .. } = getting;
        let line = listing.as_ref().map(|listing| &listing.lines[place]);
        entries[place] = match (outcome, line) {
            (Ok(StoreReply::Data(bytes)), Some(line)) => unpack(of.run, line, bytes),
            (Ok(StoreReply::Data(bytes)), None) => Entry::try_from(bytes.clone()).ok(),
            _ => None,
        };
        if entries[place].is_some() {
            *last_step = cx.now;
            self.folds.note_read();
            return self.finish_if_complete(cx, world, name);
        }
        if outcome.is_err() && listing.is_some() {
            unasked.push(place);
            *has_failed = true;
            for (asker, wish) in wishes.extract_if(.., |(_, wish)| matches!(wish, Wish::Outputs(_) | Wish::Reports(_)))
            {
                wish.refuse(cx, &asker, Absent::NotYet);
            }
            return;
        }
        let span = line.and_then(|line| line.span);
        let wishes = self.end(name).map_or(Vec::new(), |reading| reading.wishes);
        if outcome.is_ok() {
            report_damage(cx, world, self.leader.as_ref(), of, span, wishes);
        } else {
            wishes.iter().for_each(|(asker, wish)| wish.refuse(cx, asker, Absent::NotYet));
        }
    }

    fn end(&mut self, name: (ShardId, Object)) -> Option<Reading> {
        self.gets.retain(|_, (reading, _)| *reading != name);
        let reading = self.readings.remove(&name)?;
        if let Phase::Getting(Getting { bytes, .. }) = reading.phase {
            self.getting_bytes -= bytes;
        }
        Some(reading)
    }

    fn finish_if_complete(&mut self, cx: &mut Context, world: &World, name @ (of, _): (ShardId, Object)) {
        let is_complete =
            |it: &Reading| matches!(&it.phase, Phase::Getting(it) if it.entries.iter().all(Option::is_some));
        if !self.readings.get(&name).is_some_and(is_complete) {
            return;
        }
        let Some(Reading { wishes, phase: Phase::Getting(Getting { listing, rounds, entries, .. }), .. }) =
            self.end(name)
        else {
            unreachable!("it was complete just now")
        };
        let log: Vec<Entry> = entries.into_iter().flatten().collect();
        let Some(listing) = listing else { return self.grant_from_result(cx, world, of, log.first(), wishes) };
        for (asker, wish) in wishes {
            // It may have come after the reading began.
            let is_covered = rounds.contains(wish.rounds().start()) && rounds.contains(wish.rounds().end());
            if !is_covered || !is_checked(&wish, listing.checked) {
                wish.refuse(cx, &asker, Absent::NotYet);
            } else if self.grant_from_memory(cx, world, &asker, of, &wish).is_none() {
                self.grant_from_log(cx, world, &asker, of, wish, &log);
            }
        }
    }

    fn grant_from_log(
        &mut self,
        cx: &mut Context,
        world: &World,
        to: &Address,
        of: ShardId,
        wish: Wish,
        log: &[Entry],
    ) -> Option<()> {
        match wish {
            Wish::Log(request) => {
                let entries = log.iter().filter(|entry| entry.head.round >= request.from).cloned().collect();
                cx.send(to, Message::Log(LogAnswer { request, entries, more: false }));
            }
            Wish::Borders(seam) => {
                if log.first()?.head.kind.is_folded() && log[0].head.round >= seam.round {
                    cx.send(self.leader.as_ref()?, Message::BordersFolded(seam));
                } else {
                    send_borders(cx, world, to, seam, end_of(log) - 1, log);
                }
            }
            Wish::Outputs(request) => {
                let outputs = entry::outputs(log, request.round);
                send_outputs(cx, to, &request, outputs.as_ref());
                let outputs = outputs?;
                self.keep_as_own(world, of, request.round, log, &outputs);
                self.remember(cx, of, request.round, outputs);
            }
            Wish::Reports(_) => {}
            Wish::Fold(round, kind) => {
                let best = world.ledger(of.run.job)?.best_at(round)?;
                if kind == Kind::Results {
                    return self.put_result(cx, world, to, of, round, entry::outputs(log, best)?);
                }
                let last =
                    log.iter().position(|entry| entry.head.round == round && entry.head.kind == Kind::Snapshot)?;
                let pack = Pack::Base { shard: of.shard, round };
                let (pieces, lines) = lay_out(pack, [(of, &entry::fold(&log[..=last], best)?)]);
                let op = StoreOp::Put(pack.path(of.run), pieces);
                self.folds.write(cx, to, of, (round, kind), op, Message::Stored(of.run, lines));
            }
        }
        Some(())
    }

    /// The painters of a map want each shard several times, in no order, and would have its whole log read each time.
    fn keep_as_own(
        &mut self,
        world: &World,
        of: ShardId,
        round: Round,
        log: &[Entry],
        outputs: &Outputs,
    ) -> Option<()> {
        let plan = world.plan(of.run.job).filter(|_| world.end(of.run.job).is_some())?;
        let digest = log.iter().rfind(|entry| entry.head.round <= round)?.head.mark.digest;
        let bytes: usize = outputs.values().map(|output| output.len() + size_of::<Bytes>()).sum();
        (self.own.bytes + bytes as u64 <= self.own_bytes_max).then_some(())?;
        // A copy, since a slice would hold on to its whole entry.
        let copy = |tile| outputs.get(&TileId(tile)).map(|output| Bytes::copy_from_slice(output));
        let outputs = plan.tiles(of.shard).map(copy).collect::<Option<_>>()?;
        self.own.add(world, of, ShardOutputs { round, digest, outputs });
        Some(())
    }

    fn put_result(
        &mut self,
        cx: &mut Context,
        world: &World,
        leader: &Address,
        of: ShardId,
        last: Round,
        outputs: Outputs,
    ) -> Option<()> {
        let ledger = world.ledger(of.run.job).filter(|ledger| ledger.len() == last + 1)?;
        let (path, sealed_as) = result_path(ledger, of.shard)?;
        let head = Head { since: 0, round: last, kind: Kind::Results, parent: 0, mark: Mark::default() };
        let result = make_result(world, of, ledger.best_at(last)?, outputs)?.seal(sealed_as, head);
        let op = StoreOp::Put(path, vec![result.bytes]);
        self.folds.write(cx, leader, of, (last, Kind::Results), op, Message::ResultStored(of));
        Some(())
    }

    fn grant_from_result(
        &mut self,
        cx: &mut Context,
        world: &World,
        of: ShardId,
        entry: Option<&Entry>,
        wishes: Vec<(Address, Wish)>,
    ) {
        let sealed_as = world.ledger(of.run.job).and_then(|ledger| result_path(ledger, of.shard));
        let Some(((_, sealed_as), entry)) = sealed_as.zip(entry) else { return };
        self.last_result_bytes = Some(entry.bytes.len() as u64);
        let Some(result) = ShardResult::open(sealed_as, entry) else {
            return report_damage(cx, world, self.leader.as_ref(), of, None, wishes);
        };
        for (asker, wish) in wishes {
            match wish {
                Wish::Outputs(request) => {
                    send_outputs(cx, &asker, &request, (result.best_round == request.round).then_some(&result.outputs));
                }
                Wish::Reports(request) => send_reports(cx, &asker, request, &result),
                Wish::Log(_) | Wish::Borders(_) | Wish::Fold(..) => {}
            }
        }
        self.remember(cx, of, result.best_round, result.outputs);
    }

    fn remember(&mut self, cx: &Context, of: ShardId, round: Round, outputs: Outputs) {
        let bytes = outputs.values().map(|output| (output.len() + 2 * size_of::<Bytes>()) as u64).sum();
        self.outputs.insert((of, round), (outputs, bytes, cx.now));
        let mut total: u64 = self.outputs.values().map(|(_, bytes, _)| bytes).sum();
        while total > memory(cx)
            && let Some((&oldest, &(_, bytes, _))) =
                self.outputs.iter().min_by_key(|(_, (.., last_wanted))| *last_wanted)
        {
            self.outputs.remove(&oldest);
            total -= bytes;
        }
    }
}

fn is_for_own_runner(cx: &Context, wishes: &[(Address, Wish)]) -> bool {
    wishes.iter().any(|(asker, wish)| asker == cx.address() && matches!(wish, Wish::Log(_)))
}

/// A log may have been made again, so no outputs are taken from rounds that the leader has not checked.
fn is_checked(wish: &Wish, checked: Round) -> bool {
    match *wish {
        Wish::Outputs(OutputsRequest { round, .. }) | Wish::Fold(round, Kind::Results) => round < checked,
        _ => true,
    }
}

fn report_damage(
    cx: &mut Context,
    world: &World,
    leader: Option<&Address>,
    of: ShardId,
    span: Option<Span>,
    wishes: Vec<(Address, Wish)>,
) {
    leader.inspect(|leader| cx.send(leader, Message::Damaged(of, span)));
    let is_final = span.is_none() && world.ledger(of.run.job).is_some_and(|ledger| ledger.failure().is_some());
    for (asker, wish) in wishes {
        wish.refuse(cx, &asker, if is_final { Absent::Lost } else { Absent::NotYet });
    }
}
