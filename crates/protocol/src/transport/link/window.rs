//! How many bytes of large messages may be in flight.
//!
//! Heartbeats have a connection of their own, and so has etcd, but on a thin link they all cross one queue. TCP
//! fills that queue. So a node sends no more than was lately delivered in [`QUEUE_TIME`] and the bare round trip:
//!
//! ```text
//! window = delivered during a packet's flight / the time of that flight x (least time ever + QUEUE_TIME)
//! ```
//!
//! That is the bandwidth-delay product, with the delivery rate measured as in BBR (Cardwell and others, 2016).
//! A prompt packet can only widen the window, and a late one only narrow it, so a lull changes nothing. Each link has a
//! window, for a thin link at the far end, and all of a node's links share another, for its own.

use std::time::Duration;

/// The longest that packets should queue: well within what etcd's elections allow.
pub const QUEUE_TIME: Duration = Duration::from_millis(100);

/// So much may always be sent over a link that has nothing in flight.
pub const BYTES_MIN: usize = 4 << 10;

/// The window of all links together, before anything is known.
const BYTES_AT_FIRST: usize = 64 << 10;

/// A window grows to at most so many times what it has been seen to carry in a round trip.
const GROWTH: usize = 4;

pub struct Window {
    pub bytes: usize,
    /// All that has ever arrived.
    pub delivered: usize,
}

/// How long a packet took, and how long it may take.
#[derive(Clone, Copy)]
pub struct RttSample {
    pub took: Duration,
    pub allowed: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window { bytes: BYTES_AT_FIRST, delivered: 0 }
    }
}

impl Window {
    /// A packet has arrived that was sent when so much had been `delivered`.
    pub fn adapt(&mut self, delivered: usize, RttSample { took, allowed }: RttSample) {
        let carried = self.delivered - delivered;
        let fitting = (carried as f64 * allowed.div_duration_f64(took).min(GROWTH as f64)) as usize;
        self.bytes = if took <= allowed { self.bytes.max(fitting) } else { self.bytes.min(fitting).max(2 * BYTES_MIN) };
    }
}
