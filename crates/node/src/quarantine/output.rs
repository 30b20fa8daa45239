//! The children that use the storage of outputs. They run no tiles, so to kill one costs no job its work.
//!
//! One rule covers storage that hangs: a child that has been silent for too long is killed, and its work goes to
//! another node, which waits twice as long. The log beside the output makes it safe to do anything twice.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_job::{Blobs, Block, NoBlobs, Piece};
use seamline_publish::Receipts;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::oneshot;

use super::child::{self, Child};
use super::messages::{Answer, Json, News, PieceStep, Request};
use super::subject::WAIT;
use crate::api::Error;
use crate::storage::{Call, Fault, Note};

/// How long a child may at first neither compute nor hear from its storage. It outlasts one lost request to a store.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(15);

/// The same for a piece while storage has lately been silent here, since one mount may hold many outputs. To give a
/// piece up costs little: its blocks are then sent to the publisher.
const SILENCE_MAX_OF_A_LATER_PIECE: Duration = Duration::from_secs(3);
const SILENCE_REMEMBERED: Duration = Duration::from_secs(60);

/// So that storage which has hung everywhere for a week is tried on another node within the hour.
const DOUBLINGS_MAX: u32 = 8;

static LAST_SILENCE: Mutex<Option<Instant>> = Mutex::new(None);
/// The last that was given its whole time. A shorter one may be storage that is merely slow, and must not keep the limit short.
static LAST_LONG_SILENCE: Mutex<Option<Instant>> = Mutex::new(None);
static LAST_SUBJECT: AtomicU64 = AtomicU64::new(0);

/// Whether the storage of any output has been silent for this node in the last minute.
pub(crate) fn has_lately_been_silent() -> bool {
    is_recent(&LAST_SILENCE)
}

fn is_recent(silence: &Mutex<Option<Instant>>) -> bool {
    silence.lock().unwrap().is_some_and(|then| then.elapsed() < SILENCE_REMEMBERED)
}

/// A child that is started when it is needed. It ends with the last copy of this.
#[derive(Clone, Default)]
pub(crate) struct OutputChild {
    child: Arc<Mutex<Option<Arc<Child>>>>,
    /// How often the same work has met with silence before.
    silences: u32,
    /// Those of the job whose output it writes.
    blobs: Option<Arc<dyn Blobs>>,
}

/// A child, and the number under which it keeps something. To drop this is to have it drop that.
struct Session {
    child: Arc<Child>,
    subject: u64,
    spec: Bytes,
}

/// Stores the blocks of one piece through a child.
pub(crate) struct PieceSession(Session);

impl OutputChild {
    pub fn after_silences(silences: u32, blobs: Arc<dyn Blobs>) -> OutputChild {
        OutputChild { silences, blobs: Some(blobs), ..OutputChild::default() }
    }

    /// One process alone starts none.
    pub fn is_possible() -> bool {
        child::is_allowed()
    }

    pub async fn call<T: DeserializeOwned>(&self, call: Call) -> Result<T, Fault> {
        self.call_with_notes(call, |_| ()).await
    }

    /// To drop the future is to kill the child.
    pub async fn call_with_notes<T: DeserializeOwned>(
        &self,
        call: Call,
        take_note: impl Fn(Note) + Send + 'static,
    ) -> Result<T, Fault> {
        let (this, (sender, outcome)) = (self.clone(), oneshot::channel());
        tokio::task::spawn_blocking(move || {
            let limit = SILENCE_MAX * (1 << this.silences.min(DOUBLINGS_MAX));
            // The last step of a long write, such as a sync, may be long too. To wait as long as the work has taken so far
            // at most doubles what a hang costs.
            let usual = |worked: Duration| limit.max(worked);
            // A first write may have spent that time waiting for a piece that hung on this very node.
            let began = (this.silences == 0 && matches!(call, Call::Write(_))).then(Instant::now);
            let has_waited = || began.is_some() && *LAST_SILENCE.lock().unwrap() > began;
            let limit = |worked| {
                (!sender.is_closed()).then(|| if has_waited() { SILENCE_MAX_OF_A_LATER_PIECE } else { usual(worked) })
            };
            let call = |session: Session| session.call(Request::Output(Json(call)), limit, take_note);
            let outcome = this.session(Bytes::new()).and_then(call);
            let _ = sender.send(outcome);
        });
        let answer = outcome.await.map_err(|_| Error::Unavailable("the node is stopping".into()))??;
        Ok(typed(answer))
    }

    /// Begins to store a piece of the job with this spec. This blocks, as do the piece's other steps.
    pub fn begin_piece(&self, spec: Bytes, piece: &Piece) -> Result<PieceSession, Fault> {
        let session = PieceSession(self.session(spec)?);
        session.step(PieceStep::Begin(Json(piece.clone()))).map(|()| session)
    }

    fn session(&self, spec: Bytes) -> Result<Session, Fault> {
        let mut place = self.child.lock().unwrap();
        let child = match place.take().filter(|child| child.is_alive()) {
            Some(child) => child,
            None => Child::start(self.blobs.clone().unwrap_or(Arc::new(NoBlobs)), false)
                .map_err(|why| Error::Unavailable(format!("cannot start a process to write the output: {why}")))?
                .into(),
        };
        Ok(Session { child: place.insert(child).clone(), subject: LAST_SUBJECT.fetch_add(1, Ordering::Relaxed), spec })
    }
}

fn typed<T: DeserializeOwned>(answer: Value) -> T {
    serde_json::from_value(answer).expect("each call has one kind of answer")
}

impl PieceSession {
    pub fn add(&self, block: Block) -> Result<(), Fault> {
        self.step(PieceStep::Add(block))
    }

    pub fn finish(self) -> Result<Receipts, Fault> {
        self.step(PieceStep::Finish)
    }

    fn step<T: DeserializeOwned>(&self, step: PieceStep) -> Result<T, Fault> {
        let limit = |_| Some(if is_recent(&LAST_LONG_SILENCE) { SILENCE_MAX_OF_A_LATER_PIECE } else { SILENCE_MAX });
        self.0.call(Request::Piece(step), limit, |_| ()).map(typed)
    }
}

impl Session {
    /// `limit` says how long a call that has worked for so long may be silent, unless it is no longer wanted.
    fn call(
        &self,
        request: Request,
        limit: impl Fn(Duration) -> Option<Duration>,
        take_note: impl Fn(Note),
    ) -> Result<Value, Fault> {
        let failed = |why: String| Err(Fault::Failed(Error::Unreadable(why)));
        let news = self.child.call(self.subject, &self.spec, request);
        let (mut worked, mut silent_for) = (Duration::ZERO, Duration::ZERO);
        while let Some(limit) = limit(worked) {
            match news.recv_timeout(WAIT) {
                Ok(News::Answered(Ok(Answer::Output(Json(outcome))))) => return outcome,
                Ok(News::Answered(Ok(_))) => unreachable!("each request has one kind of answer"),
                Ok(News::Answered(Err(error))) => return failed(error.to_string()),
                Ok(News::Busy(why)) => return failed(why),
                Ok(News::Panicked(why)) => {
                    return failed(format!("{why:.200}; that is a bug in Seamline: please report it"));
                }
                Ok(News::Working) => (worked, silent_for) = (worked + WAIT, Duration::ZERO),
                Ok(News::Note(note)) => take_note(note),
                Err(RecvTimeoutError::Timeout) if silent_for < limit => silent_for += WAIT,
                Err(RecvTimeoutError::Timeout) => {
                    *LAST_SILENCE.lock().unwrap() = Some(Instant::now());
                    if limit >= SILENCE_MAX {
                        *LAST_LONG_SILENCE.lock().unwrap() = Some(Instant::now());
                    }
                    break;
                }
                Err(RecvTimeoutError::Disconnected) => {
                    return failed(format!("the process that wrote it has died ({})", self.child.cause_of_death()));
                }
            }
        }
        self.child.end();
        Err(Fault::Silent)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.child.dismiss(self.subject);
    }
}
