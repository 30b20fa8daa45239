//! Finding the leader, and taking its place.
//!
//! The leader's [`Seat`] is one key of the store. Every transaction of the leader compares that key with the value
//! that it last wrote and writes a new one, so a deposed leader can commit nothing, and neither can one whose store has
//! been rolled back. There are no leases: a node that has heard nothing from the leader, and sees the seat stand still
//! as well, swaps itself in.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::follower::CROWD;
use crate::{Address, Epoch, StoreOp, StoreReply};

/// The key of the store that names the leader. Any node may read it.
pub const SEAT_KEY: &str = "leader";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    /// Names one node's time as leader. It is random, since a counter would repeat after a rollback.
    pub term: u64,
    /// Counts the term's transactions.
    pub beat: u64,
    pub address: Address,
    pub incarnation: u64,
    /// How many nodes the leader hears.
    pub nodes: u32,
    /// The latest roster that a leader has counted witnesses against. No successor may go by an earlier one.
    pub epoch: Epoch,
    /// It hears too few. It may be the one that is cut off, so a node that cannot hear it may try its luck.
    pub weak: bool,
    /// The store may have been lost lately, and witnesses may still turn up. A successor must not forget that.
    pub unsure: bool,
    /// It is leaving, and this node is to take over without waiting for its silence.
    pub heir: Option<Address>,
}

pub enum Outcome {
    /// This is who leads.
    Follow(Seat),
    /// We do, after this leader.
    Won(Seat, Option<Seat>),
}

#[derive(Default)]
pub struct Election {
    /// The store operation that is out, when it was sent, and the seat that it claims.
    pending: Option<(u64, Duration, Option<Seat>)>,
    last_look: Duration,
    /// The seat's last value, and when that was first seen.
    seen: Option<(Bytes, Duration)>,
    /// The term that it names, and when that was first seen.
    term: (u64, Duration),
    has_seen_a_takeover: bool,
    /// Why the store did not answer, if it did not.
    pub store_error: Option<String>,
    /// No claim is made before this time.
    abstain_until: Duration,
}

impl Election {
    /// Reads the seat, unless that was done less than a `pause` ago.
    pub fn look(&mut self, cx: &mut Context, pause: Duration) {
        if self.pending.take_if(|(_, sent, _)| cx.since(*sent) > cx.config.failure_timeout).is_some() {
            self.store_error = Some("the store does not answer".into());
        }
        if self.pending.is_none() && cx.since(self.last_look) >= pause {
            self.pending = Some((cx.store(StoreOp::Read(SEAT_KEY.into())), cx.now, None));
            self.last_look = cx.now;
        }
    }

    /// This node has stopped leading. If the seat is still its own, others get the first chance at it.
    pub fn step_down(&mut self, cx: &mut Context, store_error: Option<String>) {
        self.store_error = store_error;
        self.abstain_until = if cx.config.is_alone() { cx.now } else { cx.now + cx.config.failure_timeout * 3 / 2 };
        self.look(cx, Duration::ZERO);
    }

    /// `silence` is the time since any leader was heard. A node without a view would make a poorer leader.
    pub fn store_done(
        &mut self,
        cx: &mut Context,
        id: u64,
        outcome: &Result<StoreReply, String>,
        silence: Duration,
        has_view: bool,
        leads: bool,
    ) -> Option<Outcome> {
        let (.., claim) = self.pending.take_if(|(pending, ..)| *pending == id)?;
        self.store_error = outcome.as_ref().err().cloned();
        match (outcome.as_ref().ok()?, claim) {
            (StoreReply::Swapped(true), Some(seat)) => {
                Some(Outcome::Won(seat, self.seen.take().and_then(|(value, _)| decode(&value))))
            }
            (StoreReply::Values(values), None) => {
                let value = values.iter().find(|(key, _)| key == SEAT_KEY).map(|(_, value)| value.clone());
                if self.seen.as_ref().map(|(seen, _)| seen) != value.as_ref() {
                    self.seen = value.clone().map(|value| (value, cx.now));
                }
                let seat: Option<Seat> = value.as_deref().and_then(decode);
                if let Some(seat) = seat.as_ref().filter(|seat| seat.term != self.term.0) {
                    self.has_seen_a_takeover = self.term.0 != 0;
                    self.term = (seat.term, cx.now);
                }
                if !leads && seat.as_ref().is_none_or(|seat| self.is_vacant(cx, seat, silence, has_view)) {
                    self.claim(cx, value);
                    return None;
                }
                seat.map(Outcome::Follow)
            }
            _ => {
                self.look(cx, Duration::ZERO);
                None
            }
        }
    }

    fn is_vacant(&self, cx: &Context, seat: &Seat, silence: Duration, has_view: bool) -> bool {
        let (heartbeat, timeout) = (cx.config.heartbeat, cx.config.failure_timeout);
        let timeout = if has_view { timeout } else { timeout + heartbeat };
        // A leader that takes over a crowd has the most to do at first, and a successor would have it all to do again.
        let is_settling_in = seat.nodes as usize > CROWD && cx.since(self.term.1) < 8 * timeout;
        let timeout = if is_settling_in && self.has_seen_a_takeover { 3 * timeout } else { timeout };
        // Looking began two heartbeats into the silence, and the leader's last transaction may be younger than that.
        let still =
            self.seen.as_ref().is_some_and(|(_, since)| cx.since(*since) + 3 * heartbeat >= timeout.max(5 * heartbeat));
        // A new leader is weak until nodes join it, so we try that first.
        let is_out_of_reach = seat.weak && silence >= 2 * timeout && cx.since(self.term.1) >= timeout;
        let ours = cx.config.is_alone() || seat.incarnation == cx.config.incarnation;
        let is_heir = seat.heir.as_ref() == Some(cx.address());
        cx.now >= self.abstain_until && (ours || is_heir || (still && silence >= timeout) || is_out_of_reach)
    }

    fn claim(&mut self, cx: &mut Context, expect: Option<Bytes>) {
        let (address, incarnation) = (cx.address().clone(), cx.config.incarnation);
        let last = expect.as_deref().and_then(decode::<Seat>);
        let (nodes, epoch, unsure) = last.map_or((0, 0, true), |seat| (seat.nodes, seat.epoch, seat.unsure));
        let term = cx.new_nonce();
        let seat = Seat { term, beat: 0, address, incarnation, nodes, epoch, weak: false, unsure, heir: None };
        let swap =
            StoreOp::Swap { key: SEAT_KEY.into(), expect, put: vec![(SEAT_KEY.into(), encode(&seat))], delete: vec![] };
        self.pending = Some((cx.store(swap), cx.now, Some(seat)));
    }
}
