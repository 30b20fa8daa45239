//! What clients may take of a node. Everything has a limit, and no user gets more than half of it.

mod fair;
mod lane;

use self::fair::Yields;
pub(crate) use self::fair::{Line, Quota, Share, Taker};
pub(crate) use self::lane::Lane;
use crate::api::Error;

/// All of a node's quotas.
pub(crate) struct Quotas {
    /// Requests, from their head to the last byte of their answer.
    requests: Quota,
    /// What each user may have beyond those. So no crowd keeps anybody from a status or a cancellation, nor the operator
    /// from revoking its tokens.
    spare_requests: Quota,
    /// Those whose bodies are large. While one waits for memory, its connection's buffers are full.
    uploads: Quota,
    /// What each user may have beyond those.
    spare_uploads: Quota,
    /// The bytes of bodies and answers that are not [small](Quotas::SMALL_BYTES), and of outputs being gathered.
    pub memory: Quota,
    /// Answers for which other users have left none of that memory, one for each of a few users.
    spare_answers: Quota,
    /// The lane of all requests but dry runs.
    pub main_lane: Lane,
    /// A dry run may solve tiles for seconds, and no submission is to wait for that.
    pub dry_run_lane: Lane,
    /// Dry runs that have begun or wait to begin. They take few of a user's requests.
    queued_dry_runs: Quota,
    /// Those that have begun. A user has as many as the lane serves at once, so the only long wait is the one to begin.
    running_dry_runs: Quota,
    /// Processes that read, check or claim the output of a request.
    pub output_checks: Quota,
    /// Threads that decode outputs.
    pub decoders: Quota,
    /// Streams that are given many past rounds at once. That work shares its threads with the node's packets.
    pub replays: Quota,
    /// Blobs that are being renewed, for as long as the protocol is at it.
    pub renewals: Quota,
    /// The mebibytes of the threads that paint rasters.
    painters: Quota,
    threads: usize,
    /// What the whole process may use.
    pub memory_bytes: u64,
}

impl Quotas {
    /// A body or an answer up to this size comes with its request, so that a busy user can still cancel a job.
    pub const SMALL_BYTES: usize = 16 << 10;

    /// For a process that may use so much memory and so many threads.
    pub fn new(memory_bytes: u64, threads: usize) -> Quotas {
        let for_bodies = (memory_bytes / 16).clamp(24 << 20, 256 << 20) as usize;
        Quotas {
            requests: Quota::new(1024),
            spare_requests: Quota::for_each_user(4),
            uploads: Quota::new(32),
            spare_uploads: Quota::for_each_user(4),
            memory: Quota::with(for_bodies, for_bodies / 2, Yields::SlowRequests),
            spare_answers: Quota::with(2, 1, Yields::SlowClients),
            main_lane: Lane::new(),
            dry_run_lane: Lane::new(),
            queued_dry_runs: Quota::for_each_user(64),
            running_dry_runs: Quota::for_each_user(2),
            output_checks: Quota::new(8),
            decoders: Quota::new(4),
            replays: Quota::new(4),
            renewals: Quota::new(32),
            painters: Quota::new(((memory_bytes / 4) >> 20).clamp(2, 1 << 28) as usize),
            threads: threads.max(1),
            memory_bytes,
        }
    }

    /// Room for one request.
    pub fn take_request(&self, taker: Taker) -> Result<Share, Error> {
        take_or_spare(&self.requests, 1, taker, || self.spare_requests.take_now(taker, 1))
    }

    /// Room for a large body to wait for memory.
    pub fn take_upload(&self, taker: Taker) -> Result<Share, Error> {
        take_or_spare(&self.uploads, 1, taker, || self.spare_uploads.take_now(taker, 1))
    }

    /// Room for an answer that has been made already, and so cannot wait.
    pub fn take_answer(&self, taker: Taker, bytes: usize) -> Result<Share, Error> {
        take_or_spare(&self.memory, bytes, taker, || self.spare_answers.take_now_or_make_room(taker, 1))
    }

    /// A turn at a dry run. It comes soon or is refused, however many dry runs the user has sent.
    pub async fn take_dry_run(&self, taker: Taker<'_>) -> Result<[Share; 2], Error> {
        let place = self.queued_dry_runs.take_now(taker, 1)?;
        Ok([place, self.running_dry_runs.take_soon(taker, 1).await?])
    }

    /// Whether any request waits for a turn at decoding or painting.
    pub fn is_turn_awaited(&self) -> bool {
        self.decoders.is_awaited() || self.painters.is_awaited()
    }

    /// A turn at painting with so much memory, of which so many share a thread. One user's turns take at most all the threads, and an eighth of the memory
    /// unless a single turn needs more.
    pub async fn take_painter(&self, taker: Taker<'_>, bytes: u64, per_thread: usize) -> Share {
        let for_one_thread = (self.painters.for_one_user() / self.threads / per_thread).max(1);
        self.painters.take(taker, for_one_thread.max(bytes.div_ceil(1 << 20) as usize)).await
    }
}

/// Falls back on a spare if other users are in the way. A user who has half of all gets none.
fn take_or_spare(
    quota: &Quota,
    amount: usize,
    taker: Taker,
    spare: impl FnOnce() -> Result<Share, Error>,
) -> Result<Share, Error> {
    quota.take_now(taker, amount).or_else(|busy| if quota.allows(taker.user, amount) { spare() } else { Err(busy) })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// S37.
    #[test]
    fn users_who_have_all_requests_keep_nobody_else_out() {
        let quotas = Quotas::new(1 << 30, 1);
        let take_all =
            |user| std::iter::from_fn(|| quotas.take_request(Taker { user, line: None }).ok()).collect::<Vec<_>>();
        let held = ["first", "second", "third", "operator"].map(take_all);
        assert_eq!(held.map(|shares| shares.len()), [512, 512, 4, 4]);
    }

    /// S48.
    #[test]
    fn users_who_have_all_memory_keep_nobody_from_an_upload_or_an_answer() {
        let quotas = Quotas::new(256 << 20, 1);
        let takers = ["first", "second", "third"].map(|user| Taker { user, line: None });
        let uploads = takers.map(|it| std::iter::from_fn(|| quotas.take_upload(it).ok()).collect::<Vec<_>>());
        assert_eq!(uploads.map(|shares| shares.len()), [16, 16, 4]);
        let answers = takers.map(|it| std::iter::from_fn(|| quotas.take_answer(it, 4 << 20).ok()).collect::<Vec<_>>());
        assert_eq!(answers.map(|shares| shares.len()), [3, 3, 1]);
    }

    #[tokio::test]
    async fn a_burst_of_dry_runs_is_cut_short_and_leaves_the_users_other_turns_free() {
        let (quotas, taker) = (Quotas::new(1 << 30, 1), Taker { user: "first", line: None });
        let dry_run = async || {
            let turn = quotas.take_dry_run(taker).await?;
            Ok::<_, Error>((turn, quotas.dry_run_lane.take_check(taker).await))
        };
        let mut burst: Vec<_> = (0..400).map(|_| Box::pin(dry_run())).collect();
        let outcomes: Vec<_> = burst.iter_mut().map(FutureExt::now_or_never).collect();
        let (begun, refused): (Vec<_>, Vec<_>) = outcomes.iter().flatten().partition(|outcome| outcome.is_ok());
        assert_eq!((begun.len(), refused.len()), (2, 400 - 64));
        assert!(quotas.main_lane.take_check(taker).now_or_never().is_some());
        assert!(
            quotas.take_dry_run(Taker { user: "second", line: None }).now_or_never().is_some_and(|turn| turn.is_ok())
        );
    }

    /// These are the figures of docs/security.md.
    #[test]
    fn the_limits_are_those_that_are_promised() {
        for (mebibytes, for_answers) in [(256, 24), (1024, 64), (1 << 20, 256)] {
            let Quotas { memory, decoders, main_lane: Lane { checks, large_questions, .. }, .. } =
                Quotas::new(mebibytes << 20, 1);
            let limits = [memory, checks, decoders, large_questions].map(|it| (it.free(), it.for_one_user()));
            assert_eq!(limits, [(for_answers << 20, for_answers << 19), (4, 2), (4, 2), (4, 2)]);
        }
    }
}
