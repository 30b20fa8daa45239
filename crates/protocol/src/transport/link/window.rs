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
//!
//! A path can also become longer, and the least time ever is then no guide: see [`RoundTrip`].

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
    /// The most bytes a second that it has been seen to carry.
    peak_rate: f64,
}

/// How long a packet took, and how long it may take.
#[derive(Clone, Copy)]
pub struct RttSample {
    pub took: Duration,
    pub allowed: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window { bytes: BYTES_AT_FIRST, delivered: 0, peak_rate: 1.0 }
    }
}

impl Window {
    /// The longest that a packet can have queued behind this window's own bytes, given what had been `delivered` when it
    /// was sent.
    pub fn own_queue(&self, delivered: usize) -> Duration {
        Duration::from_secs_f64((self.delivered - delivered) as f64 / self.peak_rate)
    }

    /// What has narrowed it was distance, and no queue.
    pub fn reopen(&mut self) {
        self.bytes = self.bytes.max(BYTES_AT_FIRST);
    }

    /// A packet has arrived that was sent when so much had been `delivered`.
    pub fn adapt(&mut self, delivered: usize, RttSample { took, allowed }: RttSample) {
        let carried = self.delivered - delivered;
        self.peak_rate = self.peak_rate.max(carried as f64 / took.as_secs_f64().max(1e-3));
        let fitting = (carried as f64 * allowed.div_duration_f64(took).min(GROWTH as f64)) as usize;
        self.bytes = if took <= allowed { self.bytes.max(fitting) } else { self.bytes.min(fitting).max(2 * BYTES_MIN) };
    }
}

/// A path counts as longer after so many late round trips, and each further time after [`DOUBT`] times as many.
const LATE_ROUND_TRIPS: u32 = 3;
const DOUBT: u32 = 8;

/// The bare round trip of a link.
///
/// It is the least that has been seen, until packets are late again and again although the link's window is at its
/// least, and by more than this node's own packets can explain. The path has then become longer, or others keep a queue
/// full. Nodes that took each other's queue for distance would lengthen it in turns, so each further step needs far more
/// evidence than the last.
#[derive(Default)]
pub struct RoundTrip {
    least: Option<Duration>,
    /// The late round trips in a row, the least of them, and when the last ended.
    late: Option<(u32, Duration, Duration)>,
    /// How often the path has become longer, since it last became shorter.
    lengthenings: u32,
}

impl RoundTrip {
    /// Takes a sample. The first has nothing to be held against.
    pub fn sample(&mut self, took: Duration) -> Option<RttSample> {
        let before = self.least;
        self.least = Some(before.map_or(took, |least| least.min(took)));
        if took + QUEUE_TIME < before? {
            self.lengthenings = 0;
        }
        let allowed = before? + QUEUE_TIME;
        self.late.take_if(|_| took <= allowed);
        Some(RttSample { took, allowed })
    }

    /// Whether the path has become longer, given one more such packet.
    pub fn has_grown(&mut self, sent: Duration, took: Duration) -> bool {
        let (count, least, ended) = self.late.unwrap_or((0, took, sent));
        if sent < ended {
            return false;
        }
        let (count, least) = (count + 1, least.min(took));
        if count < LATE_ROUND_TRIPS.saturating_mul(DOUBT.saturating_pow(self.lengthenings)) {
            self.late = Some((count, least, sent + took));
            return false;
        }
        *self = RoundTrip { least: Some(least), late: None, lengthenings: self.lengthenings + 1 };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// R31. Others lengthen the queue whenever this link has got used to it.
    #[test]
    fn a_queue_that_passes_for_distance_grows_ever_more_slowly() {
        let mut round_trip = RoundTrip::default();
        let (mut now, mut took) = (Duration::ZERO, 2 * QUEUE_TIME);
        round_trip.sample(Duration::ZERO);
        while now < Duration::from_secs(1000) {
            round_trip.sample(took);
            let has_grown = round_trip.has_grown(now, took);
            now += took;
            if has_grown {
                took += 2 * QUEUE_TIME;
            }
        }
        assert_eq!(round_trip.lengthenings, 3);
    }
}
