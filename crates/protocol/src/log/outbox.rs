//! The entries that a node's runners have made, until they are durable.
//!
//! Each is pushed once: to its shard's replicas, or into a [pack](super::packer) in the store, of which the leader is then
//! told. It is dropped when its round is saved. If that takes a while, the outbox *offers* it to those who count it, and
//! they answer how far their copies reach. So it can be dropped sooner, and whoever has missed it knows to ask.
//!
//! No replica polls, and a node holds nothing for a shard whose entries are durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_model::Round;

use super::packer::Packer;
use crate::api::{Address, JobId};
use crate::codec::mix;
use crate::job::entry::{Entry, Head, Kind};
use crate::job::objects::Indexed;
use crate::job::plan::{RunId, Shard, ShardId};
use crate::runtime::context::Context;
use crate::runtime::store::StoreOutcome;
use crate::runtime::world::World;
use crate::transport::message::{LogAnswer, LogRequest, Message, Offered, Reach};

enum Unsaved {
    Entry(Entry),
    /// It is in the store, or is quiet, and only the index lacks it.
    Stored(Indexed),
}

/// The end of one shard's log.
#[derive(Default)]
struct Tail {
    /// Without a gap, by their rounds, each with the time at which it was pushed.
    unsaved: BTreeMap<Round, (Unsaved, Duration)>,
    /// The first round that the runner has neither loaded nor made.
    end: Round,
    /// What each holder has answered to an offer whose number is not below `answers_from`.
    answers: BTreeMap<Address, Reach>,
    answers_from: u64,
    /// Changes with the holders, whose answers then count no more.
    holders: u64,
}

#[derive(Default)]
pub struct Outbox {
    tails: BTreeMap<ShardId, Tail>,
    /// Those that are not known to be durable to their end.
    open: BTreeSet<ShardId>,
    packer: Packer,
    /// What the leader has yet to be told, and when it was last told anything.
    untold: BTreeMap<RunId, Vec<Indexed>>,
    last_told: Duration,
    /// The leader that keeps the indexes, and its term.
    leader: Option<(Address, u64)>,
    last_offers: Duration,
    last_review: Duration,
    /// The shards whose next entries have nothing to follow. Their runners have to load their logs again.
    pub broken: Vec<ShardId>,
    /// The rounds before which logs have been confirmed to be durable, until their runners are told.
    pub confirmed: Vec<(ShardId, Round)>,
}

impl Unsaved {
    fn head(&self) -> &Head {
        match self {
            Unsaved::Entry(Entry { head, .. }) | Unsaved::Stored(Indexed { head, .. }) => head,
        }
    }
}

impl Tail {
    /// The first round that it could give.
    fn first(&self) -> Round {
        self.unsaved.values().next().map_or(self.end, |(first, _)| first.head().since)
    }

    fn drop_rounds(&mut self, cx: &mut Context, run: RunId, rounds: impl std::ops::RangeBounds<Round>) {
        for (_, (unsaved, _)) in self.unsaved.extract_if(rounds, |_, _| true) {
            if let Unsaved::Entry(entry) = unsaved {
                cx.logs.release(run, &entry);
            }
        }
    }

    fn forget_answers(&mut self, cx: &mut Context) {
        self.answers.clear();
        self.answers_from = cx.new_id();
    }

    /// What was pushed so long ago that it should have arrived.
    fn overdue(&self, cx: &Context) -> impl Iterator<Item = &Unsaved> {
        let overdue = self.unsaved.values().take_while(|(_, pushed)| cx.since(*pushed) >= cx.config.heartbeat / 2);
        overdue.map(|(unsaved, _)| unsaved)
    }
}

fn is_lost(world: &World, of: ShardId) -> bool {
    world.view.slot(of).is_some_and(|slot| slot.lost)
}

/// A number that changes when a shard gets other replicas, one of them restarts, or the shard is found to be lost.
fn holders_of(world: &World, of: ShardId) -> u64 {
    let lives = world.view.replica_members(of).map(|member| mix(member.incarnation, member.up.into()));
    lives.fold(is_lost(world, of).into(), u64::wrapping_add)
}

impl Outbox {
    /// Whether all that it was given is durable, or has been given up.
    pub fn is_drained(&self) -> bool {
        self.open.iter().all(|of| self.tails[of].unsaved.is_empty())
    }

    /// The tail of a shard, which is to be offered.
    fn opened(&mut self, world: &World, of: ShardId) -> &mut Tail {
        self.open.insert(of);
        self.tails.entry(of).or_insert_with(|| Tail { holders: holders_of(world, of), ..Tail::default() })
    }

    fn remove(&mut self, cx: &mut Context, of: ShardId) {
        self.open.remove(&of);
        if let Some(mut tail) = self.tails.remove(&of) {
            tail.drop_rounds(cx, of.run, ..);
        }
    }

    pub fn clear(&mut self, cx: &mut Context) {
        for of in self.tails.keys().copied().collect::<Vec<_>>() {
            self.remove(cx, of);
        }
        *self = Outbox::default();
    }

    /// A runner has loaded a log that ends before this round. It may be on too few replicas.
    pub fn note_loaded(&mut self, cx: &mut Context, world: &World, of: ShardId, end: Round) {
        if end > 0 {
            let tail = self.opened(world, of);
            tail.forget_answers(cx);
            if tail.end <= end || tail.unsaved.is_empty() {
                tail.end = end;
            }
        }
    }

    pub fn save(&mut self, cx: &mut Context, world: &World, of: ShardId, entry: Entry) {
        if world.view.run(of.run).is_none() {
            return cx.logs.release(of.run, &entry);
        }
        let Head { since, round, kind, .. } = entry.head;
        let unsaved = if !world.is_in_store(of.run.job) {
            for replica in world.view.replicas(of, cx.address()) {
                cx.send(replica, Message::Entry(of, entry.clone()));
            }
            Unsaved::Entry(entry)
        } else if kind == Kind::Quiet {
            cx.logs.release(of.run, &entry);
            let line = Indexed { shard: of.shard, head: entry.head, span: None };
            self.untold.entry(of.run).or_default().push(line.clone());
            Unsaved::Stored(line)
        } else {
            self.packer.add(of, round, entry.bytes.len());
            Unsaved::Entry(entry)
        };
        let tail = self.opened(world, of);
        let replaced = if since > tail.end { 0 } else { since };
        tail.drop_rounds(cx, of.run, replaced..);
        tail.unsaved.insert(round, (unsaved, cx.now));
        tail.end = round + 1;
    }

    /// Follows a change in a job's ledger, frontier or replicas.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World, job: JobId) {
        let ledger = world.ledger(job);
        let standing = ledger.and_then(|ledger| world.view.standing(ledger.run()));
        let has_ended = ledger.is_none_or(|ledger| ledger.has_ended() && !ledger.is_rewound());
        let runs = RunId::all_of(job);
        let mut useless = Vec::new();
        for (&of, tail) in self.tails.range_mut(runs.start().shard(0)..=runs.end().shard(Shard::MAX)) {
            let is_lost = is_lost(world, of);
            let Some(standing) = standing.filter(|it| it.run == of.run && (is_lost || !has_ended)) else {
                useless.push(of);
                continue;
            };
            if std::mem::replace(&mut tail.holders, holders_of(world, of)) != tail.holders {
                tail.forget_answers(cx);
                self.open.insert(of);
            }
            if !is_lost {
                tail.drop_rounds(cx, of.run, ..standing.frontier);
                if tail.end <= standing.frontier {
                    self.open.remove(&of);
                }
            }
        }
        useless.into_iter().for_each(|of| self.remove(cx, of));
    }

    /// Takes a holder's answer to an offer.
    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        world: &World,
        from: &Address,
        offer: u64,
        of: ShardId,
        reach: Reach,
    ) {
        let holders = self.holders(cx, world, of);
        let Some(tail) = self.tails.get_mut(&of).filter(|tail| offer >= tail.answers_from) else { return };
        tail.answers.insert(from.clone(), reach);
        let mut answers: Vec<Reach> = holders.iter().filter_map(|holder| tail.answers.get(holder).copied()).collect();
        answers.sort_unstable_by_key(|reach| std::cmp::Reverse(reach.durable));
        let needed = if world.is_in_store(of.run.job) { 1 } else { cx.config.quorum() };
        if let Some(Reach { durable, .. }) = answers.get(needed - 1) {
            tail.drop_rounds(cx, of.run, ..*durable);
            self.confirmed.push((of, *durable));
            if *durable >= tail.end {
                self.open.remove(&of);
                return;
            }
        }
        let Some(taken) = answers.iter().map(|reach| reach.taken).max().filter(|_| answers.len() == holders.len())
        else {
            return;
        };
        // A saved round is not made again before the leader has given up on its copies.
        if taken < tail.first() && (taken >= world.view.frontier(of.run) || is_lost(world, of)) {
            self.remove(cx, of);
            return self.broken.push(of);
        }
        for unsaved in tail.overdue(cx) {
            if let Unsaved::Stored(line) = unsaved {
                self.untold.entry(of.run).or_default().push(line.clone());
            }
        }
    }

    /// Those whose word makes a shard's entries durable.
    fn holders(&self, cx: &Context, world: &World, of: ShardId) -> Vec<Address> {
        if world.is_in_store(of.run.job) {
            return self.leader.iter().map(|(leader, _)| leader.clone()).collect();
        }
        world.view.replicas(of, cx.address()).into_iter().cloned().collect()
    }

    /// Answers a replica that has missed some entries, if they are here.
    pub fn give_log(&self, cx: &mut Context, replica: &Address, request: LogRequest) {
        let Some(tail) = self.tails.get(&request.of).filter(|tail| tail.first() <= request.from) else { return };
        let entries = tail.unsaved.range(request.from..).map_while(|(_, (unsaved, _))| match unsaved {
            Unsaved::Entry(entry) => Some(entry.clone()),
            Unsaved::Stored(_) => None,
        });
        let (entries, more) = LogAnswer::portion(entries, |entry| entry.bytes.len() as u64);
        if !entries.is_empty() {
            cx.send_log(replica, LogAnswer { request, entries, more });
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) {
        let Some((run, lines)) = self.packer.store_done(cx, op, outcome) else { return };
        for line in lines {
            let tail = self.tails.get_mut(&run.shard(line.shard));
            let Some((unsaved, pushed)) = tail.and_then(|tail| tail.unsaved.get_mut(&line.head.round)) else {
                continue;
            };
            if let Unsaved::Entry(entry) = unsaved
                && entry.head == line.head
            {
                cx.logs.release(run, entry);
                (*unsaved, *pushed) = (Unsaved::Stored(line.clone()), cx.now);
                self.untold.entry(run).or_default().push(line);
            }
        }
    }

    fn offers_due(&self, cx: &Context) -> Option<Duration> {
        // Runners are about to wait for the memory that answers would free.
        let pause = if cx.logs.bytes > cx.logs.bytes_max / 4 { cx.config.heartbeat / 20 } else { cx.config.heartbeat };
        (!self.open.is_empty()).then(|| self.last_offers + pause)
    }

    fn telling_due(&self, cx: &Context) -> Option<Duration> {
        (!self.untold.is_empty()).then(|| self.last_told + cx.report_gap)
    }

    /// When it next has something to do.
    pub fn due(&self, cx: &Context, world: &World) -> Option<Duration> {
        [self.offers_due(cx), self.telling_due(cx), self.packer.due(cx, world)].into_iter().flatten().min()
    }

    /// Writes and sends what is due. `leader` is the one that the node has a session with, and its term.
    pub fn flush(&mut self, cx: &mut Context, world: &World, leader: Option<(&Address, u64)>) {
        if self.leader.as_ref().map(|(address, term)| (address, *term)) != leader {
            self.leader = leader.map(|(address, term)| (address.clone(), term));
            self.ask_again(cx, world, |of| world.is_in_store(of.run.job));
        }
        let tails = &self.tails;
        self.packer.flush(cx, world, |of, round| match tails.get(&of)?.unsaved.get(&round)? {
            (Unsaved::Entry(entry), _) => Some(entry),
            (Unsaved::Stored(_), _) => None,
        });
        if self.telling_due(cx).is_some_and(|due| due <= cx.now) {
            self.last_told = cx.now;
            for (run, lines) in std::mem::take(&mut self.untold) {
                leader.inspect(|(leader, _)| cx.send(leader, Message::Stored(run, lines)));
            }
        }
        if cx.since(self.last_review) >= 2 * cx.config.failure_timeout {
            self.last_review = cx.now;
            self.drop_abandoned(cx, world);
            // A copy may have been damaged since it was confirmed.
            self.ask_again(cx, world, |_| true);
        }
        if self.offers_due(cx).is_some_and(|due| due <= cx.now) {
            self.last_offers = cx.now;
            self.offer(cx, world);
        }
    }

    /// Stops trusting the answers for the rounds that are not saved yet, in some shards.
    fn ask_again(&mut self, cx: &mut Context, world: &World, is_meant: impl Fn(ShardId) -> bool) {
        for (&of, tail) in &mut self.tails {
            if is_meant(of) && (tail.end > world.view.frontier(of.run) || is_lost(world, of)) && self.open.insert(of) {
                tail.forget_answers(cx);
            }
        }
    }

    /// Gives up the shards that others run by now, once their entries have had time to arrive.
    fn drop_abandoned(&mut self, cx: &mut Context, world: &World) {
        let is_abandoned = |(of, tail): &(&ShardId, &Tail)| {
            !world.view.slot(**of).is_some_and(|slot| world.is_runner(slot))
                && tail.unsaved.values().all(|(_, pushed)| cx.since(*pushed) > cx.config.failure_timeout)
        };
        for of in self.tails.iter().filter(is_abandoned).map(|(&of, _)| of).collect::<Vec<_>>() {
            self.remove(cx, of);
        }
    }

    fn offer(&mut self, cx: &mut Context, world: &World) {
        let is_short_of_memory = cx.logs.bytes > cx.logs.bytes_max / 4;
        let mut offers: BTreeMap<(Address, RunId), Vec<Offered>> = BTreeMap::new();
        for &of in &self.open {
            let tail = &self.tails[&of];
            let overdue = tail.overdue(cx).last().map(|last| last.head().round + 1);
            if overdue.is_some() || tail.unsaved.is_empty() || (is_short_of_memory && !world.is_in_store(of.run.job)) {
                let offered = Offered { shard: of.shard, first: tail.first(), end: overdue.unwrap_or(tail.first()) };
                for holder in self.holders(cx, world, of) {
                    offers.entry((holder, of.run)).or_default().push(offered);
                }
            }
        }
        let number = cx.new_id();
        for ((holder, run), offered) in offers {
            cx.send(&holder, Message::Offer(number, run, offered));
        }
    }
}
