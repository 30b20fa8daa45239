//! The queues through which a request passes on its way from its input to the leader.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::fair::{Quota, Share, Taker, Yields};
use crate::api::Error;

/// How long a check of a model is sure of its thread, and how often a request that waits for one asks for it.
const QUICK_CHECK: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// A request never waits for the requests of another lane.
pub(crate) struct Lane {
    /// Threads that open a model to check it, which for a huge one takes hours.
    pub(super) checks: Quota,
    /// The checks that have those, oldest first: when each began, and how to tell it to make way.
    running_checks: Mutex<VecDeque<(Instant, oneshot::Sender<()>)>>,
    /// The same threads for models that have stalled before, and so may hang, or that have had to make way.
    pub slow_checks: Quota,
    /// Dry runs, or lists of all jobs and large submissions, for as long as the protocol has them.
    pub large_questions: Quota,
}

impl Lane {
    pub(super) fn new() -> Lane {
        Lane {
            checks: Quota::new(4),
            running_checks: Mutex::default(),
            slow_checks: Quota::with(4, 2, Yields::AllButOneOfEachUser),
            large_questions: Quota::new(4),
        }
    }

    /// A turn at checking a model. While other users have all of them, it asks the oldest to [make way](Lane::make_way).
    pub async fn take_check(&self, taker: Taker<'_>) -> Share {
        let mut turn = std::pin::pin!(self.checks.take(taker, 1));
        let mut wait = ASK_EVERY;
        loop {
            if let Ok(turn) = timeout(std::mem::replace(&mut wait, ASK_EVERY), &mut turn).await {
                return turn;
            }
            let mut running = self.running_checks.lock().unwrap();
            running.retain(|(_, stop)| !stop.is_closed());
            if self.checks.allows(taker.user, 1)
                && running.front().is_some_and(|(began, _)| began.elapsed() >= QUICK_CHECK)
                && let Some((_, stop)) = running.pop_front()
            {
                let _ = stop.send(());
                // One that finds no room among the slow ones takes seconds to end.
                wait = 2 * QUICK_CHECK;
            }
        }
    }

    /// Waits until a check that has just got its turn must give that up. Gives the turn with which it can go on as a slow
    /// one, if there is room. So however many users have long checks, a quick one gets through.
    pub async fn make_way(&self, taker: Taker<'_>) -> Result<Share, Error> {
        let (stop, stopped) = oneshot::channel();
        {
            let mut running = self.running_checks.lock().unwrap();
            running.retain(|(_, stop)| !stop.is_closed());
            running.push_back((Instant::now(), stop));
        }
        let _ = stopped.await;
        self.slow_checks.take_now(taker, 1)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_the_oldest_check_makes_way() {
        let lane = Lane::new();
        let takers = ["a", "b", "c", "d"].map(|user| Taker { user, line: None });
        let _turns = takers.map(|taker| lane.checks.take_now(taker, 1).unwrap());
        let mut checks = takers.map(|taker| Box::pin(lane.make_way(taker)));
        assert!(checks.iter_mut().all(|check| check.now_or_never().is_none()));
        lane.running_checks.lock().unwrap().iter_mut().for_each(|(began, _)| *began -= QUICK_CHECK);
        assert!(timeout(3 * ASK_EVERY, lane.take_check(Taker { user: "e", line: None })).await.is_err());
        assert_eq!(checks.map(|check| check.now_or_never().is_some()), [true, false, false, false]);
    }
}
