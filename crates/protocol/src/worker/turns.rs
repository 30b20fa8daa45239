//! Whose turn it is for a thread: fair queueing among users, and among each user's jobs.
//!
//! Each contender has a clock that runs while its tasks do, the slower the higher its priority, and the earliest clock
//! goes first. So those who always have work get time in proportion to their weights, however many jobs they have. The
//! clock of one who has no work is dragged along, a *credit* behind the others: a user who comes back with a small job
//! goes first for that long, and nobody can save up more.
//!
//! A user has a clock for each priority. A task counts in full on the higher ones too, so that all of a user's jobs
//! together get the share of the highest. On the lower ones it counts just so much that two priorities keep their
//! proportion.
//!
//! One user's jobs that have had little time so far count as a single contender, and go in the order of submission. To
//! run them side by side would only make all of them late.

use std::collections::BTreeMap;
use std::time::Duration;

use super::run::Run;
use crate::api::{Claim, JobId, Priority};

/// For each thread of the node.
const USER_CREDIT: Duration = Duration::from_millis(500);
const JOB_CREDIT: Duration = Duration::from_millis(50);
const FRESH_MAX: Duration = Duration::from_secs(1);
const OVERTAKING_MAX: Duration = Duration::from_secs(10);

/// Together, a user's fresh jobs count as so many of the others.
const FRESH_WEIGHT: u32 = 4;

/// How fast a priority's clock runs during its own tasks.
fn pace(priority: Priority) -> u32 {
    match priority {
        Priority::Low => 256,
        Priority::Normal => 64,
        Priority::High => 16,
    }
}

#[derive(Default)]
pub struct Turns {
    claims: Clocks<Claim>,
    jobs: BTreeMap<Claim, Clocks<Option<JobId>>>,
}

/// A job that wants threads.
pub struct Contender<'a> {
    claim: &'a Claim,
    /// `None` while it is fresh.
    job: Option<JobId>,
    submitted: Duration,
}

impl Run {
    /// Whether it may have a task beside a long job's, when that has the last thread.
    pub fn may_overtake(&self, threads: u32) -> bool {
        !self.header.plan.is_long && self.served < OVERTAKING_MAX * threads
    }

    pub fn contender(&self, threads: u32) -> Contender<'_> {
        let is_fresh = !self.header.plan.is_long && self.served < FRESH_MAX * threads;
        let (claim, submitted) = (&self.header.submission.claim, self.header.submitted);
        Contender { claim, job: (!is_fresh).then_some(self.id.job), submitted }
    }
}

struct Clocks<K> {
    /// No clock is behind this, and those that are not listed are at it.
    floor: Duration,
    ahead: BTreeMap<K, Duration>,
}

impl Turns {
    /// A job's place in line. The least goes first.
    pub fn place(&self, Contender { claim, job, submitted }: Contender) -> [Duration; 3] {
        [self.claims.of(claim), self.jobs.get(claim).map_or(Duration::ZERO, |jobs| jobs.of(&job)), submitted]
    }

    /// Notes that a job is given a thread, so that all before it in line had no use for one.
    pub fn grant(&mut self, Contender { claim, job, .. }: Contender, threads: u32) {
        self.claims.drag(claim, USER_CREDIT * threads);
        if let Some(jobs) = self.jobs.get_mut(claim) {
            jobs.drag(&job, JOB_CREDIT * threads);
        }
    }

    pub fn charge(&mut self, Contender { claim, job, .. }: Contender, took: Duration) {
        let own = pace(claim.priority);
        for priority in [Priority::Low, Priority::Normal, Priority::High] {
            let other = pace(priority);
            let weighted = took * other.min(own * own / other) / pace(Priority::Normal);
            self.claims.advance(Claim { priority, ..claim.clone() }, weighted);
        }
        self.jobs
            .entry(claim.clone())
            .or_default()
            .advance(job, if job.is_some() { took } else { took / FRESH_WEIGHT });
    }

    /// Forgets the jobs that are no longer here. What their users have had is remembered.
    pub fn keep(&mut self, is_here: impl Fn(&JobId) -> bool) {
        self.jobs.values_mut().for_each(|jobs| jobs.ahead.retain(|job, _| job.as_ref().is_none_or(&is_here)));
    }
}

impl<K: Ord> Clocks<K> {
    fn of(&self, who: &K) -> Duration {
        self.ahead.get(who).map_or(self.floor, |&clock| clock.max(self.floor))
    }

    fn drag(&mut self, served: &K, credit: Duration) {
        self.floor = self.floor.max(self.of(served).saturating_sub(credit));
    }

    fn advance(&mut self, who: K, by: Duration) {
        let clock = self.of(&who) + by;
        self.ahead.insert(who, clock);
    }
}

impl<K> Default for Clocks<K> {
    fn default() -> Self {
        Clocks { floor: Duration::ZERO, ahead: BTreeMap::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TASK: Duration = Duration::from_millis(10);

    /// How many of so many tasks on one thread each job gets. Jobs are numbered as they are listed.
    fn share<const N: usize>(turns: &mut Turns, jobs: [(&str, Priority); N], tasks: u32) -> [u32; N] {
        let (claims, mut got) = (jobs.map(|(user, priority)| Claim { user: user.into(), priority }), [0u32; N]);
        let job = |at: usize| Contender { claim: &claims[at], job: Some(JobId(at as u64)), submitted: Duration::ZERO };
        for _ in 0..tasks {
            let first = (0..N).min_by_key(|&at| turns.place(job(at))).unwrap();
            turns.grant(job(first), 1);
            turns.charge(job(first), TASK);
            got[first] += 1;
        }
        got
    }

    #[test]
    fn more_jobs_get_a_user_no_more_and_a_priority_does() {
        let (ann, bob) = (("ann", Priority::Normal), ("bob", Priority::Normal));
        let jobs = [ann, bob, bob, bob, bob, ("nightly", Priority::High), ("idle", Priority::Low)];
        assert_eq!(share(&mut Turns::default(), jobs, 2500), [400, 100, 100, 100, 100, 1600, 100]);
    }

    #[test]
    fn a_users_priorities_divide_the_share_of_the_highest() {
        use Priority::{High, Low, Normal};
        let cases = [(Normal, Low, [500, 400, 100]), (High, Normal, [250, 800, 200]), (High, Low, [170, 640, 40])];
        for (higher, lower, due) in cases {
            let jobs = [("ann", Normal), ("bob", higher), ("bob", lower)];
            let got = share(&mut Turns::default(), jobs, due.iter().sum());
            assert!(got.iter().zip(due).all(|(got, due)| got.abs_diff(due) <= 2), "{got:?}");
        }
    }

    #[test]
    fn a_users_fresh_jobs_go_in_order_and_leave_an_old_one_a_part() {
        let (mut turns, claim) = (Turns::default(), Claim { user: "ann".into(), priority: Priority::Normal });
        let jobs = [Some(JobId(0)), None, None];
        let job = |at: usize| Contender { claim: &claim, job: jobs[at], submitted: Duration::from_secs(at as u64) };
        let mut got = [0; 3];
        for _ in 0..500 {
            let first = (0..3).min_by_key(|&at| turns.place(job(at))).unwrap();
            turns.grant(job(first), 1);
            turns.charge(job(first), TASK);
            got[first] += 1;
        }
        assert_eq!(got, [100, 400, 0]);
    }

    #[test]
    fn a_newcomer_goes_first_but_only_for_its_credit() {
        let (mut turns, ann, bob) = (Turns::default(), ("ann", Priority::Normal), ("bob", Priority::Normal));
        share(&mut turns, [ann], 10_000);
        assert_eq!(share(&mut turns, [ann, bob], 51), [0, 51]);
        assert_eq!(share(&mut turns, [ann, bob], 100), [50, 50]);
    }
}
