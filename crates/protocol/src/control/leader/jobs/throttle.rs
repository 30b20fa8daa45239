//! Whether a job gets its input as fast as the store allows, and how many cores that keeps busy.
//!
//! Its tasks then take longer for each thread that is added, so their time says nothing of how many it could use.

use std::time::Duration;

use crate::api::Consumption;

/// A job is judged by its last whole period of this length.
const PERIOD: Duration = Duration::from_secs(10);
/// It is throttled if one request in so many is refused. Its readers slow down until about one in twenty is.
const REFUSED_PART: u64 = 100;

#[derive(Default)]
pub struct Throttle {
    /// When the present period began, and what the nodes have reported since.
    present: Option<(Duration, Consumption)>,
    /// How many cores were computing in the last period, if the job was throttled in it.
    pub busy_cores: Option<f64>,
}

impl Throttle {
    pub fn note(&mut self, now: Duration, more: Consumption) {
        let (began, sum) = self.present.get_or_insert((now, Consumption::default()));
        *sum += more;
        if now >= *began + PERIOD {
            let requests = sum.requests.reads.saturating_add(sum.requests.writes);
            let is_throttled = sum.refusals > requests / REFUSED_PART;
            self.busy_cores = is_throttled.then(|| sum.computing.div_duration_f64(now - *began));
            self.present = Some((now, Consumption::default()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::StoreRequests;

    #[test]
    fn a_job_is_throttled_while_its_requests_are_refused() {
        let mut throttle = Throttle::default();
        let mut after = |seconds: std::ops::RangeInclusive<u64>, refusals| {
            let requests = StoreRequests { reads: 1000, writes: 0 };
            let each_second = Consumption { requests, refusals, computing: Duration::from_secs(7) };
            seconds.for_each(|second| throttle.note(Duration::from_secs(second), each_second));
            throttle.busy_cores
        };
        assert_eq!([after(0..=20, 1), after(21..=40, 50), after(41..=60, 0)], [None, Some(7.0), None]);
    }
}
