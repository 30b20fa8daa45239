//! A running shard's exchange of borders with its neighbours.

use std::collections::BTreeMap;

use seamline_model::Round;

use super::tiles::SpillFile;
use crate::api::Address;
use crate::codec::{decode, encode};
use crate::job::entry::Border;
use crate::job::plan::{Plan, Shard, ShardId};
use crate::runtime::context::{Context, Retry};
use crate::runtime::driver::{DiskOp, DiskReply};
use crate::runtime::world::World;
use crate::transport::message::{Message, SeamRound};

#[derive(Default)]
struct Seam {
    /// The neighbour's runner and its incarnation, as last seen in the view.
    peer: Option<(Address, u64)>,
    retry: Retry,
}

/// Names the borders that crossed one seam in one direction in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crossing {
    pub round: Round,
    pub direction: Direction,
    pub neighbour: Shard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    /// Kept until the round is sealed.
    Received,
    /// Kept until the round is saved, in case the neighbour asks again.
    Sent,
}

enum Borders {
    Here(Vec<Border>),
    Spilled(SpillFile),
}

#[derive(Default)]
pub struct Seams {
    seams: BTreeMap<Shard, Seam>,
    crossings: BTreeMap<Crossing, Borders>,
    /// The memory that those take.
    pub bytes: u64,
    /// Spilled borders that a node wants to be told again.
    pub owed: Vec<(Address, Crossing)>,
}

impl Crossing {
    fn received(round: Round, neighbour: Shard) -> Crossing {
        Crossing { round, direction: Direction::Received, neighbour }
    }
}

impl Borders {
    fn bytes(&self) -> u64 {
        match self {
            Borders::Here(borders) => borders.iter().map(|it| (it.bytes.len() + size_of::<Border>()) as u64).sum(),
            Borders::Spilled(_) => 0,
        }
    }
}

impl Seams {
    pub fn open(&mut self, neighbours: impl IntoIterator<Item = Shard>) {
        self.seams = neighbours.into_iter().map(|shard| (shard, Seam::default())).collect();
    }

    fn insert(&mut self, cx: &mut Context, crossing: Crossing, borders: Borders) {
        self.bytes += borders.bytes();
        if let Some(old) = self.crossings.insert(crossing, borders) {
            self.release(cx, old);
        }
    }

    fn release(&mut self, cx: &mut Context, borders: Borders) {
        self.bytes -= borders.bytes();
        if let Borders::Spilled(file) = borders {
            file.delete(cx);
        }
    }

    /// Tells every neighbour its part of a round's changed borders, even if that is nothing.
    pub fn send(&mut self, cx: &mut Context, me: ShardId, plan: &Plan, round: Round, mut borders: Vec<Border>) {
        let mut sent = Vec::new();
        for (&to, seam) in &mut self.seams {
            let borders: Vec<Border> = borders.extract_if(.., |border| plan.shard_of(border.to) == to).collect();
            if let Some((peer, _)) = &seam.peer {
                cx.send(peer, Message::Borders(SeamRound { of: me, to, round }, borders.clone()));
            }
            sent.push((Crossing { round, direction: Direction::Sent, neighbour: to }, Borders::Here(borders)));
            seam.retry.rest(cx);
        }
        for (crossing, borders) in sent {
            self.insert(cx, crossing, borders);
        }
    }

    /// Tells a neighbour again all that it was told from some round on.
    pub fn repeat(&mut self, cx: &mut Context, peer: &Address, me: ShardId, to: Shard, from: Round) {
        for (&crossing, borders) in self.crossings.range(Crossing::received(from, 0)..) {
            match borders {
                _ if (crossing.direction, crossing.neighbour) != (Direction::Sent, to) => {}
                Borders::Here(borders) => {
                    cx.send(peer, Message::Borders(SeamRound { of: me, to, round: crossing.round }, borders.clone()));
                }
                Borders::Spilled(_) => self.owed.push((peer.clone(), crossing)),
            }
        }
    }

    /// Where a neighbour has a new runner, each side has missed what the other said.
    pub fn follow(&mut self, cx: &mut Context, world: &World, me: ShardId, next: Round) {
        let mut moved = Vec::new();
        for (&shard, seam) in &mut self.seams {
            let runner = world.view.runner(me.run.shard(shard));
            let peer = runner.map(|runner| (runner.profile.address.clone(), runner.incarnation));
            if peer != seam.peer {
                seam.peer.clone_from(&peer);
                if let Some((address, _)) = peer {
                    moved.push((shard, address));
                }
            }
        }
        for (shard, peer) in moved {
            self.repeat(cx, &peer, me, shard, 0);
            if !self.crossings.contains_key(&Crossing::received(next, shard)) {
                cx.send(&peer, Message::WantBorders(SeamRound { of: me.run.shard(shard), to: me.shard, round: next }));
            }
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: Shard, round: Round, borders: Vec<Border>) {
        if !self.crossings.contains_key(&Crossing::received(round, from)) {
            self.insert(cx, Crossing::received(round, from), Borders::Here(borders));
        }
    }

    pub fn has_received(&self, round: Round) -> bool {
        self.seams.keys().all(|&shard| self.crossings.contains_key(&Crossing::received(round, shard)))
    }

    fn received(&self, round: Round) -> impl Iterator<Item = (&Crossing, &Borders)> {
        self.crossings.range(Crossing::received(round, 0)..=Crossing::received(round, Shard::MAX))
    }

    pub fn is_quiet(&self, round: Round) -> bool {
        self.received(round).all(|(_, borders)| matches!(borders, Borders::Here(borders) if borders.is_empty()))
    }

    /// All that was heard of a round, in the order of the neighbours. None of it may be [spilled](Seams::to_recall).
    pub fn take(&mut self, round: Round) -> Vec<Border> {
        let mut all = Vec::new();
        let received = Crossing::received(round, 0)..=Crossing::received(round, Shard::MAX);
        for (crossing, borders) in self.crossings.extract_if(received, |_, _| true) {
            self.bytes -= borders.bytes();
            let Borders::Here(borders) = borders else { panic!("a round is sealed before its borders are recalled") };
            if self.seams.contains_key(&crossing.neighbour) {
                all.extend(borders);
            }
        }
        all
    }

    /// Asks for what is missing of a round. A saved round is to be had from the neighbour's log.
    pub fn ask(&mut self, cx: &mut Context, world: &World, me: ShardId, round: Round, at_once: bool) {
        let saved = world.ledger(me.run.job).is_some_and(|ledger| round < ledger.len());
        for (&shard, seam) in &mut self.seams {
            if (at_once || seam.retry.is_due(cx)) && !self.crossings.contains_key(&Crossing::received(round, shard)) {
                let of = me.run.shard(shard);
                let address = cx.address().clone();
                let mut sources = if saved { world.log_servers(of, &address) } else { Vec::new() };
                sources.extend(seam.peer.as_ref().map(|(peer, _)| peer));
                if let Some(source) = seam.retry.source(cx, &sources) {
                    cx.send(&source, Message::WantBorders(SeamRound { of, to: me.shard, round }));
                }
            }
        }
    }

    /// Drops the borders of one direction from the rounds before one.
    pub fn forget_before(&mut self, cx: &mut Context, direction: Direction, round: Round) {
        let old = self.crossings.extract_if(..Crossing::received(round, 0), |it, _| it.direction == direction);
        for (_, borders) in old.collect::<Vec<_>>() {
            self.release(cx, borders);
        }
    }

    /// The borders that take the most memory, and how much. Those heard in the round `needed` do not count.
    pub fn largest(&self, needed: Option<Round>) -> Option<(u64, Crossing)> {
        let is_needed = |it: &Crossing| it.direction == Direction::Received && Some(it.round) == needed;
        self.crossings.iter().filter(|(it, _)| !is_needed(it)).map(|(&it, borders)| (borders.bytes(), it)).max()
    }

    /// Starts to write some borders out, and gives the disk operation. If that fails, they are lost.
    pub fn spill(&mut self, cx: &mut Context, crossing: Crossing) -> Option<u64> {
        let Borders::Here(borders) = self.crossings.get(&crossing)? else { return None };
        let (op, file) = SpillFile::write(cx, encode(borders));
        self.insert(cx, crossing, Borders::Spilled(file));
        Some(op)
    }

    /// Some borders that have to be read back before a round can be sealed.
    pub fn to_recall(&self, round: Round) -> Option<Crossing> {
        self.received(round).find(|(_, borders)| matches!(borders, Borders::Spilled(_))).map(|(&crossing, _)| crossing)
    }

    pub fn read(&self, crossing: Crossing) -> Option<DiskOp> {
        let Borders::Spilled(file) = self.crossings.get(&crossing)? else { return None };
        Some(file.read())
    }

    /// The borders that a read has given, unless they are damaged or no longer spilled.
    pub fn was_read(&self, crossing: Crossing, reply: Option<&DiskReply>) -> Option<Vec<Border>> {
        let Borders::Spilled(file) = self.crossings.get(&crossing)? else { return None };
        decode(file.check(reply)?)
    }

    /// Takes back borders that have been read, and says whether they were whole.
    pub fn recall(&mut self, cx: &mut Context, crossing: Crossing, reply: Option<&DiskReply>) -> bool {
        let Some(borders) = self.was_read(crossing, reply) else { return self.read(crossing).is_none() };
        self.insert(cx, crossing, Borders::Here(borders));
        true
    }
}
