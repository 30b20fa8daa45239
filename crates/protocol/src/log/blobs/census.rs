//! Finding out who else has a node's blobs, and deciding what this node should do about each.
//!
//! Every holder of a blob decides by itself, from answers that may be stale. So a decision only ever starts something
//! that is safe in any case: an offer, or the question whether some others have just read their copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::api::{Address, BlobId, Member};
use crate::job::room::{Purpose, Room};
use crate::runtime::context::Context;
use crate::transport::message::Message;

/// Besides as many nodes as there are replicas, so many of the next in a blob's ranking are as good a place for it.
const ALTERNATIVES: usize = 5;

/// The nodes at the head of a blob's ranking, among which it lies wherever there is the most room.
pub fn window(cx: &Context) -> usize {
    cx.config.replicas() + ALTERNATIVES
}

pub struct Census {
    nonce: u64,
    since: Duration,
    /// The blobs that each node was asked about, in order.
    asked: BTreeMap<Address, Vec<BlobId>>,
    /// Which of those it has, and its room as it will be after what has been decided so far.
    answers: BTreeMap<Address, (Vec<bool>, Room)>,
}

pub struct Blob<'a> {
    pub id: BlobId,
    pub length: u64,
    /// The fit nodes at the head of its ranking, and this one.
    pub ranking: Vec<&'a Member>,
    pub decliners: &'a [Address],
    pub may_move: bool,
}

pub enum Step {
    /// These nodes should have it too.
    Offer(Vec<Address>, Purpose),
    /// This node's copy is spare, if these can read theirs.
    Shed(Vec<Address>),
}

impl Census {
    pub fn begin(cx: &mut Context, asked: BTreeMap<Address, Vec<BlobId>>) -> Census {
        let nonce = cx.new_nonce();
        asked.iter().for_each(|(node, ids)| cx.send(node, Message::WhichBlobs(nonce, ids.clone())));
        Census { nonce, since: cx.now, asked, answers: BTreeMap::new() }
    }

    pub fn take(&mut self, from: Address, nonce: u64, has: Vec<bool>, room: Room) {
        if nonce == self.nonce && self.asked.get(&from).is_some_and(|ids| ids.len() == has.len()) {
            self.answers.insert(from, (has, room));
        }
    }

    pub fn is_over(&self, cx: &Context) -> bool {
        self.answers.len() == self.asked.len() || cx.since(self.since) > cx.config.failure_timeout
    }

    /// Whether a node has a blob, if it has said so or denied it.
    pub fn has(&self, node: &Address, id: BlobId) -> Option<bool> {
        Some(self.answers.get(node)?.0[self.asked.get(node)?.binary_search(&id).ok()?])
    }

    fn room(&self, node: &Address) -> Option<Room> {
        self.answers.get(node).map(|&(_, room)| room)
    }

    fn expect(&mut self, node: &Address, change: impl FnOnce(Room) -> Room) {
        if let Some((_, room)) = self.answers.get_mut(node) {
            *room = change(*room);
        }
    }

    pub fn decide(&mut self, cx: &Context, blob: &Blob) -> Option<Step> {
        let keepers = self.keepers(cx, blob);
        if keepers.len() < cx.config.replicas() {
            return Some(self.repair(cx, blob, keepers));
        }
        let is_me = |node: &&Member| node.profile.address == *cx.address();
        // The others shed theirs meanwhile. Without counting on that, each of some level disks would stop after one blob.
        for node in blob.ranking.iter().map(|node| &node.profile.address) {
            if self.has(node, blob.id) == Some(true) && keepers.iter().all(|keeper| keeper.profile.address != *node) {
                self.expect(node, |room| room.without(blob.length));
            }
        }
        if keepers.iter().any(is_me) {
            return self.pass_on(cx, blob, &keepers);
        }
        // Nothing is deleted from a disk for as long as that fails.
        blob.ranking.iter().any(is_me).then(|| Step::Shed(addresses(&keepers)))
    }

    /// The holders whose copies should stay: the emptiest within the window, and then the first beyond it.
    fn keepers<'a>(&self, cx: &Context, blob: &Blob<'a>) -> Vec<&'a Member> {
        let mut holders: Vec<(usize, &Member)> = blob.ranking.iter().copied().enumerate().collect();
        holders.retain(|(_, node)| self.has(&node.profile.address, blob.id) == Some(true));
        holders.sort_by_key(|&(rank, node)| {
            (rank.max(window(cx) - 1), self.room(&node.profile.address).map(Room::crowding))
        });
        fill(cx, Vec::new(), holders.into_iter().map(|(_, node)| node))
    }

    /// Those that have declined come last, in their own order, so that they are asked again in turns.
    fn repair<'a>(&self, cx: &Context, blob: &Blob<'a>, keepers: Vec<&'a Member>) -> Step {
        let had = keepers.len();
        let purpose = if had < cx.config.quorum() { Purpose::Upkeep } else { Purpose::Copy };
        let mut candidates = blob.ranking.clone();
        candidates.sort_by_cached_key(|node| {
            let turn = blob.decliners.iter().position(|decliner| *decliner == node.profile.address);
            (turn, self.room(&node.profile.address).is_some_and(|room| room.left_for(purpose) < blob.length))
        });
        Step::Offer(addresses(&fill(cx, keepers, candidates)[had..]), purpose)
    }

    /// One more copy on a far emptier disk makes this node's the spare one.
    fn pass_on(&mut self, cx: &Context, blob: &Blob, keepers: &[&Member]) -> Option<Step> {
        let (fullest, others) = keepers.split_last().filter(|_| blob.may_move)?;
        let own = self.room(cx.address()).filter(|_| fullest.profile.address == *cx.address())?;
        let taken: BTreeSet<&String> = others.iter().map(|node| &node.profile.machine).collect();
        let apart = blob.ranking.iter().take(window(cx)).filter(|node| !taken.contains(&node.profile.machine));
        let rooms = apart.filter_map(|node| Some((&node.profile.address, self.room(&node.profile.address)?)));
        let targets = rooms.filter(|&(_, room)| own.should_pass_on(blob.length, room));
        let (target, _) = targets.min_by_key(|&(node, room)| (blob.decliners.contains(node), room.crowding()))?;
        // Every other node may be sending it as much.
        let from_all = blob.length * (self.answers.len() as u64 - 1);
        self.expect(target, |room| room.with(from_all));
        self.expect(cx.address(), |room| room.without(blob.length));
        Some(Step::Offer(vec![target.clone()], Purpose::Copy))
    }
}

/// Adds the first candidates that are on further machines, up to the number of replicas.
fn fill<'a>(
    cx: &Context,
    mut chosen: Vec<&'a Member>,
    candidates: impl IntoIterator<Item = &'a Member>,
) -> Vec<&'a Member> {
    for node in candidates {
        if chosen.len() < cx.config.replicas() && chosen.iter().all(|it| it.profile.machine != node.profile.machine) {
            chosen.push(node);
        }
    }
    chosen
}

fn addresses(nodes: &[&Member]) -> Vec<Address> {
    nodes.iter().map(|node| node.profile.address.clone()).collect()
}
