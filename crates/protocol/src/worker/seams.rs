//! A running shard's exchange of borders with its neighbours.

use std::collections::BTreeMap;

use seamline_model::Round;

use crate::api::Address;
use crate::job::entry::Border;
use crate::job::plan::{Plan, Shard, ShardId};
use crate::runtime::context::{Context, Retry};
use crate::runtime::world::World;
use crate::transport::message::{Message, SeamRound};

#[derive(Default)]
struct Seam {
    /// The neighbour's runner and its incarnation, as last seen in the view.
    peer: Option<(Address, u64)>,
    /// What we told it, by round.
    told: BTreeMap<Round, Vec<Border>>,
    retry: Retry,
}

#[derive(Default)]
pub struct Seams {
    seams: BTreeMap<Shard, Seam>,
    /// What neighbours have told us of rounds that we have not sealed.
    heard: BTreeMap<(Round, Shard), Vec<Border>>,
    pub bytes: u64,
}

fn bytes_of(borders: &[Border]) -> u64 {
    borders.iter().map(|border| (border.bytes.len() + size_of::<Border>()) as u64).sum()
}

impl Seams {
    pub fn open(&mut self, neighbours: impl IntoIterator<Item = Shard>) {
        self.seams = neighbours.into_iter().map(|shard| (shard, Seam::default())).collect();
    }

    /// Tells every neighbour its part of a round's changed borders, even if that is nothing.
    pub fn tell(&mut self, cx: &mut Context, me: ShardId, plan: &Plan, round: Round, mut borders: Vec<Border>) {
        self.bytes += bytes_of(&borders);
        for (&to, seam) in &mut self.seams {
            let borders: Vec<Border> = borders.extract_if(.., |border| plan.shard_of(border.to) == to).collect();
            if let Some((peer, _)) = &seam.peer {
                cx.send(peer, Message::Borders(SeamRound { of: me, to, round }, borders.clone()));
            }
            seam.told.insert(round, borders);
            seam.retry.rest(cx);
        }
    }

    pub fn repeat(&self, cx: &mut Context, peer: &Address, me: ShardId, to: Shard, from: Round) {
        for (&round, borders) in self.seams.get(&to).into_iter().flat_map(|seam| seam.told.range(from..)) {
            cx.send(peer, Message::Borders(SeamRound { of: me, to, round }, borders.clone()));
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
                moved.extend(peer.map(|(peer, _)| (shard, peer)));
            }
        }
        for (shard, peer) in moved {
            self.repeat(cx, &peer, me, shard, 0);
            if !self.heard.contains_key(&(next, shard)) {
                cx.send(&peer, Message::WantBorders(SeamRound { of: me.run.shard(shard), to: me.shard, round: next }));
            }
        }
    }

    pub fn hear(&mut self, from: Shard, round: Round, borders: Vec<Border>) {
        self.heard.entry((round, from)).or_insert_with(|| {
            self.bytes += bytes_of(&borders);
            borders
        });
    }

    pub fn has_heard(&self, round: Round) -> bool {
        self.seams.keys().all(|&shard| self.heard.contains_key(&(round, shard)))
    }

    pub fn is_quiet(&self, round: Round) -> bool {
        self.heard.range((round, 0)..=(round, Shard::MAX)).all(|(_, borders)| borders.is_empty())
    }

    /// All that was heard of a round, in the order of the neighbours. Earlier rounds are dropped.
    pub fn take(&mut self, round: Round) -> Vec<Border> {
        let later = self.heard.split_off(&(round + 1, 0));
        let mut heard = std::mem::replace(&mut self.heard, later);
        self.bytes -= heard.values().map(|borders| bytes_of(borders)).sum::<u64>();
        self.seams.keys().flat_map(|&shard| heard.remove(&(round, shard))).flatten().collect()
    }

    /// Asks for what is missing of a round. A saved round is to be had from the neighbour's replicas.
    pub fn ask(&mut self, cx: &mut Context, world: &World, me: ShardId, round: Round, at_once: bool) {
        let saved = world.ledger(me.run.job).is_some_and(|ledger| round < ledger.len());
        for (&shard, seam) in &mut self.seams {
            if (at_once || seam.retry.is_due(cx)) && !self.heard.contains_key(&(round, shard)) {
                let of = me.run.shard(shard);
                let mut sources = if saved { world.view.replicas(of, cx.address()) } else { Vec::new() };
                sources.extend(seam.peer.as_ref().map(|(peer, _)| peer));
                if let Some(source) = seam.retry.source(cx, &sources) {
                    cx.send(&source, Message::WantBorders(SeamRound { of, to: me.shard, round }));
                }
            }
        }
    }

    pub fn forget_before(&mut self, round: Round) {
        for seam in self.seams.values_mut() {
            let later = seam.told.split_off(&round);
            self.bytes -= std::mem::replace(&mut seam.told, later).values().map(|told| bytes_of(told)).sum::<u64>();
        }
    }
}
