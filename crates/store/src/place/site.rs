//! What the reads from one bucket or web server share: their limits, and how long an answer usually takes.
//!
//! A few of a store's answers take many times as long as the rest, and a second request is seldom slow as well. So a read
//! that is late is *hedged* (Dean and Barroso, "The tail at scale", 2013).

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use seamline_io::PerProcess;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::remote::Remote;
use super::turns::Turns;
use crate::transport::AS_HEDGE;

/// The whole files that a process fetches at a time from a store, and from a web server.
const GETS_MAX: [usize; 2] = [512, 32];

/// The same for requests that nobody waits for yet.
const AHEAD_MAX: [usize; 2] = [384, 32];

/// The large ones among those may bring so many mebibytes for each core, and no fewer than so many in all. More would only
/// share the same link, so that each came later. See journal/what-a-nodes-threads-wait-for.md.
const AHEAD_MIB_PER_CORE: usize = 32;
const AHEAD_MIB_MIN: usize = 256;
const LARGE_MIB: u64 = 2;

/// The usual delay is the median of so many answers.
const DELAYS_KEPT: usize = 31;

/// A read is late after so many times the usual delay, but never sooner than this.
const LATE_FACTOR: u32 = 3;
const LATE_MIN: Duration = Duration::from_millis(300);

/// So many answers earn one hedge, and so many hedges can be saved up. A store that is slow for all gets few more requests.
const ANSWERS_FOR_A_HEDGE: u32 = 20;
const HEDGES_SAVED_MAX: u32 = 32;

/// While it has had fewer answers than this, a process may hedge so many reads on credit. Nothing else is under way then.
const FIRST_ANSWERS: u32 = 100;
const HEDGES_ON_CREDIT: u32 = 3;

static SITES: PerProcess<BTreeMap<String, Arc<Site>>> = PerProcess::new(BTreeMap::new);

/// Each has its own limits, so that one which hangs holds up no other.
pub(super) struct Site {
    pub turns: Turns,
    ahead: Semaphore,
    ahead_mib: Semaphore,
    answers: Mutex<Answers>,
}

#[derive(Default)]
struct Answers {
    /// The newest last.
    delays: VecDeque<Duration>,
    last: Option<Instant>,
    /// Those that no hedge has been paid with.
    unspent: u32,
    /// Those that the hedges on credit have yet to be paid with.
    owed: u32,
    count: u32,
}

/// How long the slowest store that this process has lately read from takes to begin an answer.
pub fn usual_delay() -> Duration {
    const LATELY: Duration = Duration::from_secs(60);
    let delay = |site: &Arc<Site>| {
        let answers = site.answers.lock().unwrap();
        answers.usual_delay().filter(|_| answers.last.is_some_and(|last| last.elapsed() < LATELY))
    };
    SITES.lock().unwrap().values().filter_map(delay).max().unwrap_or_default()
}

impl Site {
    pub fn of(remote: &Remote) -> Arc<Site> {
        let new = || Site::new(remote.is_web_server()).into();
        SITES.lock().unwrap().entry(remote.site.clone()).or_insert_with(new).clone()
    }

    fn new(is_web_server: bool) -> Site {
        let kind = usize::from(is_web_server);
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get());
        Site {
            turns: Turns::new(GETS_MAX[kind]),
            ahead: Semaphore::new(AHEAD_MAX[kind]),
            ahead_mib: Semaphore::new(AHEAD_MIB_MIN.max(AHEAD_MIB_PER_CORE * cores)),
            answers: Mutex::default(),
        }
    }

    /// Waits until there is room for one more request that reads so many bytes ahead, or until a reader waits for this one.
    pub async fn room_ahead(&self, bytes: u64, is_awaited: &Notify) -> Option<[Option<SemaphorePermit<'_>>; 2]> {
        let room = async {
            let mib = (bytes >> 20).min(AHEAD_MIB_MIN as u64);
            let for_bytes = if mib >= LARGE_MIB { self.ahead_mib.acquire_many(mib as u32).await.ok() } else { None };
            [for_bytes, self.ahead.acquire().await.ok()]
        };
        tokio::select! {
            biased;
            room = room => Some(room),
            () = is_awaited.notified() => None,
        }
    }

    /// The first answer to a read, which is made a second time if it is late. Only the first try can fail it.
    pub async fn hedged<T, E, F: Future<Output = Result<T, E>>>(&self, read: impl Fn() -> F) -> Result<T, E> {
        let (began, mut first) = (Instant::now(), pin!(read()));
        let outcome = loop {
            let usual = self.answers.lock().unwrap().usual_delay().unwrap_or_default();
            let late = LATE_MIN.max(usual * LATE_FACTOR);
            if let Ok(outcome) = timeout(late, &mut first).await {
                break outcome;
            } else if self.answers.lock().unwrap().pay_for_a_hedge() {
                break tokio::select! {
                    biased;
                    outcome = &mut first => outcome,
                    Ok(answer) = AS_HEDGE.scope((), read()) => Ok(answer),
                };
            }
        };
        self.answers.lock().unwrap().note(began.elapsed());
        outcome
    }
}

impl Answers {
    fn note(&mut self, delay: Duration) {
        if self.delays.len() == DELAYS_KEPT {
            self.delays.pop_front();
        }
        self.delays.push_back(delay);
        self.last = Some(Instant::now());
        self.count = self.count.saturating_add(1);
        match self.owed {
            0 => self.unspent = (self.unspent + 1).min(HEDGES_SAVED_MAX * ANSWERS_FOR_A_HEDGE),
            _ => self.owed -= 1,
        }
    }

    fn usual_delay(&self) -> Option<Duration> {
        let mut delays = Vec::from(self.delays.clone());
        let middle = delays.len().checked_sub(1)? / 2;
        Some(*delays.select_nth_unstable(middle).1)
    }

    fn pay_for_a_hedge(&mut self) -> bool {
        let lacking = ANSWERS_FOR_A_HEDGE.saturating_sub(self.unspent);
        let credit = if (1..FIRST_ANSWERS).contains(&self.count) { HEDGES_ON_CREDIT * ANSWERS_FOR_A_HEDGE } else { 0 };
        let is_paid = lacking == 0 || self.owed + lacking <= credit;
        if is_paid {
            (self.unspent, self.owed) = (self.unspent.saturating_sub(ANSWERS_FOR_A_HEDGE), self.owed + lacking);
        }
        is_paid
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    /// The requests that 1,000 reads take and the slowest read's milliseconds, if a request takes so many by its number.
    async fn read_with(delay: fn(u64) -> u64) -> (u64, u128) {
        let (site, requests, mut slowest) = (Site::new(false), Cell::new(0), Duration::ZERO);
        for _ in 0..1000 {
            let began = Instant::now();
            let read = || async {
                tokio::time::sleep(Duration::from_millis(delay(requests.replace(requests.get() + 1)))).await;
                Ok::<_, ()>(())
            };
            site.hedged(read).await.unwrap();
            slowest = slowest.max(began.elapsed());
        }
        (requests.get(), slowest.as_millis())
    }

    #[tokio::test]
    async fn large_requests_wait_for_those_ahead_of_them_unless_a_reader_waits() {
        const LARGE_BYTES: u64 = 32 << 20;
        let (site, nobody, reader) = (Site::new(false), Notify::new(), Notify::new());
        let enter = |bytes, is_awaited| site.room_ahead(bytes, is_awaited).now_or_never();
        let most = site.ahead_mib.available_permits() / 32;
        let mut under_way = Vec::from_iter(std::iter::from_fn(|| enter(LARGE_BYTES, &nobody)));
        assert_eq!(under_way.len(), most.min(AHEAD_MAX[0]));
        reader.notify_one();
        assert!(enter(LARGE_BYTES, &reader).is_some());
        under_way.pop();
        assert!(
            enter(LARGE_BYTES, &nobody).is_some_and(|_room| enter(1 << 20, &nobody).is_some() == (most < AHEAD_MAX[0]))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_slow_read_is_overtaken_and_a_slow_store_is_not_flooded() {
        assert_eq!(read_with(|number| if number % 100 == 50 { 2000 } else { 100 }).await, (1010, 400));
        assert_eq!(read_with(|number| if number == 1 { 2000 } else { 100 }).await, (1001, 400));
        assert_eq!(read_with(|_| 2000).await, (1000, 2000));
        assert!(read_with(|number| if number % 3 == 0 { 2000 } else { 100 }).await.0 <= 1050);
    }
}
