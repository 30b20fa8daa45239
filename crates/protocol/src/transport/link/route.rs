//! Getting round a link that is dead while both its ends live.
//!
//! Whoever lacks data asks for it, so a request is where a dead link shows, whichever direction is at fault. A request
//! wants an answer at least from the link. If none comes, packets go by way of a third node, and the peer answers by
//! the same way. Both go on trying the direct one, and return to it when the other says that it works.

use std::time::Duration;

use crate::api::Address;

#[derive(Default)]
pub struct Route {
    /// The first packet with a request that is not known to have arrived, and since when the present way is on trial.
    unanswered: Option<(u64, Duration)>,
    /// The node that passes packets on.
    pub relay: Option<Address>,
    /// When a packet last came by the direct way, and when one last went.
    heard_directly: Option<Duration>,
    tried_directly: Duration,
    /// How many other ways have been drawn.
    draws: u32,
}

impl Route {
    pub fn asked(&mut self, now: Duration, number: u64) {
        self.unanswered.get_or_insert((number, now));
    }

    pub fn awaits_answer(&self) -> bool {
        self.unanswered.is_some()
    }

    /// The peer has had our packets up to this number.
    pub fn arrived(&mut self, number: u64) {
        self.unanswered.take_if(|(asked, _)| *asked <= number);
    }

    /// A packet has come, through a relay or not, and says whether its sender hears us directly.
    pub fn heard(&mut self, now: Duration, relay: Option<Address>, hears_us: bool) {
        if relay.is_none() {
            self.heard_directly = Some(now);
        }
        if hears_us {
            self.relay = None;
        } else if relay.is_some() {
            self.relay = relay;
        }
    }

    pub fn hears_directly(&self, now: Duration, heartbeat: Duration) -> bool {
        self.heard_directly.is_some_and(|heard| now < heard + 2 * heartbeat)
    }

    /// Takes another way if the present one has had its time.
    pub fn review(&mut self, now: Duration, timeout: Duration, other: impl FnOnce(u32) -> Option<Address>) {
        let patience = if self.relay.is_some() { timeout / 2 } else { timeout };
        if let Some((_, since)) = &mut self.unanswered
            && now >= *since + patience
        {
            *since = now;
            self.draws += 1;
            self.relay = other(self.draws);
        }
    }

    /// Whether to send an empty packet by the direct way too.
    pub fn tries_directly(&mut self, now: Duration, heartbeat: Duration) -> bool {
        let is_due = self.relay.is_some() && now >= self.tried_directly + heartbeat;
        if is_due {
            self.tried_directly = now;
        }
        is_due
    }
}
