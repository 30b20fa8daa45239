//! What the reads from one bucket or web server share: their limits, and how long an answer usually takes.
//!
//! A few of a store's answers take many times as long as the rest, and a second request is seldom slow as well. So a read
//! that is late is *hedged* (Dean and Barroso, "The tail at scale", 2013).

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use seamline_io::PerProcess;
use tokio::sync::{Semaphore, SemaphorePermit};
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

/// The usual delay and the usual pace are the medians of so many answers.
const ANSWERS_KEPT: usize = 31;

/// In bytes a second: the pace that is taken for usual before any is known, and the most that a body is held to.
const PACE_AT_FIRST: u64 = 100_000;
const PACE_MAX: u64 = 10_000_000;

/// A read is late after so many times the usual delay, but never sooner than this.
const LATE_FACTOR: u32 = 3;
const LATE_MIN: Duration = Duration::from_millis(300);

/// So many answers earn one hedge, and so many hedges can be saved up. A store that is slow for all gets few more requests.
const ANSWERS_FOR_A_HEDGE: u32 = 20;
const HEDGES_SAVED_MAX: u32 = 32;

/// A time without any answer earns one too, or else a job's last read could never be hedged.
const LULL_FOR_A_HEDGE: Duration = Duration::from_secs(10);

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

/// The last few of some measurements, the newest last.
#[derive(Default)]
struct Recent<T>(VecDeque<T>);

#[derive(Default)]
struct Answers {
    delays: Recent<Duration>,
    /// Those of long bodies, in bytes a second.
    paces: Recent<u64>,
    last: Option<Instant>,
    /// When the last answer came, or a lull last earned a hedge.
    lull_began: Option<Instant>,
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
        answers.delays.median().filter(|_| answers.last.is_some_and(|last| last.elapsed() < LATELY))
    };
    SITES.lock().unwrap().values().filter_map(delay).max().unwrap_or_default()
}

impl Site {
    pub fn of(remote: &Remote) -> Arc<Site> {
        let new = || Site::new(remote.is_web_server()).into();
        SITES.lock().unwrap().entry(remote.site.clone()).or_insert_with(new).clone()
    }

    pub fn new(is_web_server: bool) -> Site {
        let kind = usize::from(is_web_server);
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get());
        Site {
            turns: Turns::new(GETS_MAX[kind]),
            ahead: Semaphore::new(AHEAD_MAX[kind]),
            ahead_mib: Semaphore::new(AHEAD_MIB_MIN.max(AHEAD_MIB_PER_CORE * cores)),
            answers: Answers { lull_began: Some(Instant::now()), ..Answers::default() }.into(),
        }
    }

    /// Waits until there is room for one more request that reads so many bytes ahead, or until a reader waits for this one.
    pub async fn room_ahead(
        &self,
        bytes: u64,
        awaited: impl Future<Output = ()>,
    ) -> Option<[Option<SemaphorePermit<'_>>; 2]> {
        let room = async {
            let mib = (bytes >> 20).min(AHEAD_MIB_MIN as u64);
            let for_bytes = if mib >= LARGE_MIB { self.ahead_mib.acquire_many(mib as u32).await.ok() } else { None };
            [for_bytes, self.ahead.acquire().await.ok()]
        };
        tokio::select! {
            biased;
            room = room => Some(room),
            () = awaited => None,
        }
    }

    /// The first answer to a read, which is made a second time if it is late. Only the first try can fail it.
    pub async fn hedged<T, E, F: Future<Output = Result<T, E>>>(&self, read: impl Fn() -> F) -> Result<T, E> {
        let (began, mut first) = (Instant::now(), pin!(read()));
        let outcome = loop {
            let usual = self.answers.lock().unwrap().delays.median().unwrap_or_default();
            let late = LATE_MIN.max(usual * LATE_FACTOR);
            if let Ok(outcome) = timeout(late, &mut first).await {
                break outcome;
            } else if self.pay_for_a_hedge() {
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

    /// Whether a request may be made a second time.
    pub fn pay_for_a_hedge(&self) -> bool {
        self.answers.lock().unwrap().pay_for_a_hedge()
    }

    /// Notes how long a long body has taken.
    pub fn note_body(&self, bytes: u64, time: Duration) {
        self.answers.lock().unwrap().paces.add(((bytes as f64 / time.as_secs_f64()) as u64).min(PACE_MAX));
    }

    /// The bytes a second that such a body usually brings.
    pub fn usual_pace(&self) -> f64 {
        self.answers.lock().unwrap().paces.median().unwrap_or(PACE_AT_FIRST) as f64
    }
}

impl<T: Copy + Ord> Recent<T> {
    fn add(&mut self, value: T) {
        if self.0.len() == ANSWERS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(value);
    }

    fn median(&self) -> Option<T> {
        let mut values = Vec::from(self.0.clone());
        let middle = values.len().checked_sub(1)? / 2;
        Some(*values.select_nth_unstable(middle).1)
    }
}

impl Answers {
    fn note(&mut self, delay: Duration) {
        self.delays.add(delay);
        self.last = Some(Instant::now());
        self.lull_began = self.last;
        self.count = self.count.saturating_add(1);
        match self.owed {
            0 => self.unspent = (self.unspent + 1).min(HEDGES_SAVED_MAX * ANSWERS_FOR_A_HEDGE),
            _ => self.owed -= 1,
        }
    }

    fn pay_for_a_hedge(&mut self) -> bool {
        if self.lull_began.is_some_and(|began| began.elapsed() >= LULL_FOR_A_HEDGE) {
            self.lull_began = Some(Instant::now());
            return true;
        }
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
    use tokio::sync::Notify;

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
        let enter = |bytes, is_awaited: &Notify| site.room_ahead(bytes, is_awaited.notified()).now_or_never();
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
