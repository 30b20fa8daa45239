//! The calls of one job or request, and what is done about those that bring no answer.

use std::fmt::Display;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};
use std::sync::{Arc, Mutex, RwLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_job::Blobs;
use seamline_model::InputError;
use seamline_protocol::Consumption;

use super::child::Child;
use super::messages::{Answer, News, Request};
use crate::driver::Driver;

/// A call is poison once it has killed so many children that ran it alone.
const DEATHS_ALONE: usize = 3;

/// A call has stalled if it has neither computed nor read anything for this long, at first. Trouble with other input
/// never shortens that.
const PATIENCE: Duration = Duration::from_secs(15);

/// A task is blocked once it has done neither for this long. It is still waited for, but other jobs get its turn.
const BLOCKED_AFTER: Duration = Duration::from_secs(1);

/// How long a call that nobody wants any more may go on. To end it costs the other calls in its child their work so far.
const GRACE: Duration = Duration::from_secs(2);

/// A caller counts its waits and reads no clock, so that time in which the whole machine was frozen does not count.
pub(super) const WAIT: Duration = Duration::from_millis(500);

/// The child that all subjects share. It lives for as long as any of them does.
static SHARED: Mutex<Weak<Child>> = Mutex::new(Weak::new());

static STALLED_BYTES: AtomicU64 = AtomicU64::new(0);
static LAST_SUBJECT: AtomicU64 = AtomicU64::new(0);

/// The memory that the stalled calls of this node may hold.
pub(crate) fn stalled_bytes() -> u64 {
    STALLED_BYTES.load(Ordering::Relaxed)
}

/// All the blobs that the node can reach. Whichever subject starts the shared child gives it the source of blobs for
/// every other subject, so no subject may have a lesser source.
pub(crate) trait NodeBlobs: Blobs {}

impl NodeBlobs for Driver {}

/// A job, or a client's request, on whose behalf input is read.
pub(crate) struct Subject {
    number: u64,
    pub(super) spec: Bytes,
    pub(super) blobs: Arc<dyn Blobs>,
    /// The shared child, as of the last call.
    shared: Mutex<Option<Arc<Child>>>,
    /// The child in which calls are repeated after the shared one has died. It lives for as long as any of those does.
    own: Mutex<Weak<Child>>,
    /// Calls share that child, except one that is being tried alone.
    turns: RwLock<()>,
    /// The calls that have stalled, and have yet to return. Until they do, no other is begun.
    stalled: Mutex<Vec<Stalled>>,
    /// How many times [`PATIENCE`] a call is waited for. It doubles whenever stalled calls return after all, so that
    /// input which is merely slow is read in the end.
    patience: AtomicU32,
    /// See [`Subject::wait_longer`].
    least_patience: AtomicU32,
    blocked_tasks: AtomicUsize,
    is_closed: AtomicBool,
    /// Whether a call has been given up for killing its children, and whether the last had none to run in.
    has_killed: AtomicBool,
    lacks_child: AtomicBool,
    /// How many calls have failed for a reason that may pass by itself.
    pub(super) delays: AtomicU64,
    /// The memory that one of its calls may hold, once that is known.
    pub(super) workspace_bytes: AtomicU64,
    /// How many of the programs that were made for it are still in use.
    pub(super) programs: AtomicU32,
    /// What its tiles have taken, until the protocol is told.
    consumption: Mutex<Option<Consumption>>,
}

struct Call {
    child: Arc<Child>,
    news: Receiver<News>,
}

/// A call that is no longer waited for. To drop it is to end its child, unless it has returned.
struct Stalled {
    call: Call,
    bytes: u64,
    since: Instant,
    has_returned: bool,
}

/// Counts a task as blocked, until it is dropped.
struct Blocked<'a>(&'a AtomicUsize);

/// Why a call has no answer.
pub(super) enum Setback {
    Input(InputError),
    Panic(String),
    /// With its cause.
    Death(String),
    /// No child could be started, for this reason.
    NoChild(String),
    Stall,
    /// See [`News::Busy`].
    Busy(String),
    Closed,
}

impl Setback {
    /// The error of a piece of work with this name. Input that hangs is unreadable here, so other nodes get its work.
    pub fn of(self, work: &str) -> InputError {
        match self {
            Setback::Input(error) => error,
            Setback::Panic(message) => InputError::Invalid(format!(
                "{work} has failed ({message:.200}); unless the job's description was written by hand, that is a bug \
                 in Seamline: please report it"
            )),
            Setback::Death(cause) => InputError::Deadly(format!(
                "{work} kills the process that runs it ({cause}); if it ran out of memory, try a smaller --tile, and \
                 otherwise please report this as a bug in Seamline"
            )),
            Setback::NoChild(why) => InputError::Unreadable(format!("cannot start a process to read the input: {why}")),
            Setback::Stall => InputError::Unreadable("the input does not answer: a read of it hangs".into()),
            Setback::Busy(why) => InputError::Unreadable(format!("{why} once other files have been opened")),
            Setback::Closed => InputError::Unreadable(format!("{work} is no longer wanted")),
        }
    }
}

fn cannot_start(why: impl Display) -> Setback {
    Setback::NoChild(why.to_string())
}

impl Subject {
    /// For the job with this spec, whose uploaded input is in `blobs`.
    pub fn new(spec: Bytes, blobs: Arc<dyn NodeBlobs>) -> Arc<Subject> {
        Arc::new(Subject {
            number: LAST_SUBJECT.fetch_add(1, Ordering::Relaxed),
            spec,
            blobs,
            shared: Mutex::default(),
            own: Mutex::default(),
            turns: RwLock::default(),
            stalled: Mutex::default(),
            patience: AtomicU32::new(1),
            least_patience: AtomicU32::new(0),
            blocked_tasks: AtomicUsize::new(0),
            is_closed: AtomicBool::new(false),
            has_killed: AtomicBool::new(false),
            lacks_child: AtomicBool::new(false),
            delays: AtomicU64::new(0),
            workspace_bytes: AtomicU64::new(0),
            programs: AtomicU32::new(0),
            consumption: Mutex::default(),
        })
    }

    /// Lets its calls wait for their input so many times [`PATIENCE`] at least.
    pub fn wait_longer(&self, factor: u32) {
        self.least_patience.store(factor, Ordering::Relaxed);
    }

    /// Says that nobody wants its calls any more. Those that are under way end within seconds.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// Whether one of its calls has killed every child that ran it. That may be the fault of this machine.
    pub fn has_killed(&self) -> bool {
        self.has_killed.load(Ordering::Relaxed)
    }

    pub(super) fn lacks_child(&self) -> bool {
        self.lacks_child.load(Ordering::Relaxed)
    }

    /// How many of its tiles' turns are [blocked](BLOCKED_AFTER).
    pub fn blocked_tasks(&self) -> usize {
        self.blocked_tasks.load(Ordering::Relaxed)
    }

    pub(super) fn note_consumption(&self, more: Consumption) {
        *self.consumption.lock().unwrap().get_or_insert_default() += more;
    }

    /// What its tiles have taken since the last call, if any has run.
    pub fn take_consumption(&self) -> Option<Consumption> {
        self.consumption.lock().unwrap().take()
    }

    /// Whether any call that has stalled has yet to return.
    pub fn is_stalled(&self) -> bool {
        let mut stalled = self.stalled.lock().unwrap();
        if stalled.iter_mut().any(Stalled::is_under_way) {
            return true;
        }
        if stalled.drain(..).any(|call| call.has_returned) {
            self.patience.store(self.patience.load(Ordering::Relaxed).saturating_mul(2), Ordering::Relaxed);
        }
        false
    }

    /// When the last of its calls stalled, if any has yet to return.
    pub fn stalled_since(&self) -> Option<Instant> {
        if !self.is_stalled() {
            return None;
        }
        self.stalled.lock().unwrap().last().map(|call| call.since)
    }

    /// Has a child answer a request. The first two attempts share their child, and so their deaths prove nothing.
    pub(super) fn call(&self, request: impl Fn() -> Request) -> Result<Answer, Setback> {
        let mut outcome = self.attempt(Self::shared_child, &request);
        if let Err(Setback::Death(_)) = outcome {
            let _together = self.turns.read().unwrap();
            outcome = self.attempt(Self::own_child, &request);
        }
        if let Err(Setback::Death(_)) = outcome {
            let _alone = self.turns.write().unwrap();
            for _ in 0..DEATHS_ALONE {
                outcome = self.attempt(Self::own_child, &request);
                if !matches!(outcome, Err(Setback::Death(_))) {
                    break;
                }
            }
        }
        self.note(&outcome);
        outcome
    }

    pub(super) fn note(&self, outcome: &Result<Answer, Setback>) {
        self.delays.fetch_add(matches!(outcome, Err(Setback::Stall | Setback::Busy(_))).into(), Ordering::Relaxed);
        self.has_killed.fetch_or(matches!(outcome, Err(Setback::Death(_))), Ordering::Relaxed);
        self.lacks_child.store(matches!(outcome, Err(Setback::NoChild(_))), Ordering::Relaxed);
    }

    /// The same without a second attempt, for a request that can be done without.
    pub(super) fn try_call(&self, request: impl Fn() -> Request) -> Option<Answer> {
        self.attempt(Self::shared_child, &request).ok()
    }

    /// Gives back what the subject holds in the shared child, until its next call.
    pub(super) fn leave_shared_child(&self) {
        if let Some(child) = self.shared.lock().unwrap().take() {
            child.dismiss(self.number);
        }
    }

    fn shared_child(&self) -> Result<Arc<Child>, Setback> {
        let child = self.living_child(&SHARED, true)?;
        *self.shared.lock().unwrap() = Some(child.clone());
        Ok(child)
    }

    fn own_child(&self) -> Result<Arc<Child>, Setback> {
        self.living_child(&self.own, false)
    }

    /// The child in a place, or else a new one there.
    fn living_child(&self, place: &Mutex<Weak<Child>>, is_shared: bool) -> Result<Arc<Child>, Setback> {
        let mut place = place.lock().unwrap();
        if let Some(child) = place.upgrade().filter(|child| child.is_alive()) {
            return Ok(child);
        }
        let child = Arc::new(Child::start(self.blobs.clone(), is_shared).map_err(cannot_start)?);
        *place = Arc::downgrade(&child);
        Ok(child)
    }

    fn attempt(
        &self,
        child: fn(&Subject) -> Result<Arc<Child>, Setback>,
        request: &impl Fn() -> Request,
    ) -> Result<Answer, Setback> {
        if self.is_closed() {
            return Err(Setback::Closed);
        }
        if self.is_stalled() {
            return Err(Setback::Stall);
        }
        let child = child(self)?;
        let request = request();
        let is_task = matches!(request, Request::Advance { .. } | Request::AdvanceSome(_));
        let news = child.call(self.number, &self.spec, request);
        self.wait_for(Call { child, news }, is_task)
    }

    fn wait_for(&self, call: Call, is_task: bool) -> Result<Answer, Setback> {
        let mut blocked = None;
        let mut silent_for = Duration::ZERO;
        let mut unwanted_for = Duration::ZERO;
        loop {
            match call.news.recv_timeout(WAIT) {
                Ok(News::Answered(answer)) => return answer.map_err(Setback::Input),
                Ok(News::Busy(why)) => return Err(Setback::Busy(why)),
                Ok(News::Panicked(message)) => return Err(Setback::Panic(message)),
                Ok(News::Working | News::Note(_)) => silent_for = Duration::ZERO,
                Err(RecvTimeoutError::Timeout) => silent_for += WAIT,
                Err(RecvTimeoutError::Disconnected) => return Err(call.death()),
            }
            if is_task && silent_for >= BLOCKED_AFTER {
                blocked.get_or_insert_with(|| Blocked::new(&self.blocked_tasks));
            } else {
                blocked = None;
            }
            if self.is_closed() {
                unwanted_for += WAIT;
            }
            if unwanted_for > GRACE {
                call.child.end();
                return Err(Setback::Closed);
            }
            let factor = self.patience.load(Ordering::Relaxed).max(self.least_patience.load(Ordering::Relaxed));
            if silent_for >= PATIENCE * factor {
                self.stalled.lock().unwrap().push(Stalled::new(call, self.workspace_bytes.load(Ordering::Relaxed)));
                return Err(Setback::Stall);
            }
        }
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        self.leave_shared_child();
    }
}

impl Stalled {
    fn new(call: Call, bytes: u64) -> Stalled {
        STALLED_BYTES.fetch_add(bytes, Ordering::Relaxed);
        call.child.stalled_calls().fetch_add(1, Ordering::Relaxed);
        Stalled { call, bytes, since: Instant::now(), has_returned: false }
    }

    fn is_under_way(&mut self) -> bool {
        loop {
            match self.call.news.try_recv() {
                Ok(News::Working | News::Note(_)) => {}
                Ok(News::Answered(_) | News::Busy(_) | News::Panicked(_)) => self.has_returned = true,
                Err(error) => return error == TryRecvError::Empty && !self.has_returned,
            }
        }
    }
}

impl Drop for Stalled {
    fn drop(&mut self) {
        STALLED_BYTES.fetch_sub(self.bytes, Ordering::Relaxed);
        self.call.child.stalled_calls().fetch_sub(1, Ordering::Relaxed);
        if self.is_under_way() {
            self.call.child.end();
        }
    }
}

impl<'a> Blocked<'a> {
    fn new(count: &'a AtomicUsize) -> Blocked<'a> {
        count.fetch_add(1, Ordering::Relaxed);
        Blocked(count)
    }
}

impl Drop for Blocked<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Call {
    /// A child that dies before it is ready is no evidence against any input.
    fn death(&self) -> Setback {
        let cause = self.child.cause_of_death();
        if self.child.was_ready() { Setback::Death(cause) } else { cannot_start(cause) }
    }
}
