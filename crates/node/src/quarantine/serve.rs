//! The child's end: it answers its parent on standard input and output, until the parent has gone.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};
use std::time::Duration;

use bytes::Bytes;
use seamline_io::pulse::{self, Meter, Pulse};
use seamline_io::{access, memory};
use seamline_job::{Blobs, Conditionals, Confidence, Painter, PieceWriter, Spec};
use seamline_model::{InputError, Program};
use seamline_protocol::panic_message;
use seamline_protocol::{Consumption, Hints, StoreRequests};

use super::messages::{Answer, Json, News, PieceStep, Request, ToChild, ToNode, inbox, outbox, write};
use crate::api::Error;
use crate::machine::{self, Activity};
use crate::pool::Pool;
use crate::storage::{self, Fault};
use crate::submission::{outline, submission, survey_files};
use crate::thread_times::TurnTimes;

/// How often the threads that serve calls are looked at.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A thread computes if it has had this much of a processor over so many looks, or has wanted one at each. A read that
/// hangs may wake now and then, but takes far less.
const COMPUTING_MIN: Duration = Duration::from_millis(50);
const LOOKS: usize = 5;

/// The node's process, if this is a child.
static PARENT: OnceLock<u32> = OnceLock::new();

pub(super) fn parent_memory_bytes() -> Option<u64> {
    machine::private_memory_bytes(*PARENT.get()?)
}

/// See [`serve_quarantine`](crate::serve_quarantine).
pub(crate) fn serve(limit_memory: fn(u64), write_output: storage::Write) -> io::Result<()> {
    // If the machine runs out of memory, the kernel is to take this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    PARENT.get_or_init(std::os::unix::process::parent_id);
    seamline_io::allow_many_files();
    let mut to_node = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut messages = inbox(File::from(io::stdin().as_fd().try_clone_to_owned()?));
    let Some(ToChild::Settings { fence, niceness, is_shared }) = messages.next() else {
        return Err(io::Error::other("only a node can start this"));
    };
    if let Some((fence, landmarks)) = fence {
        landmarks.adopt();
        access::confine(fence);
    }
    access::memory_bytes().into_iter().for_each(limit_memory);
    let _limit = access::memory_bytes().map(seamline_io::memory::Limit::new);

    // This must have left the process before any input can kill it.
    write(&mut to_node, &ToNode::Ready).ok_or(io::ErrorKind::BrokenPipe)?;
    let outbox = outbox(to_node)?;
    let parent = Arc::new(Parent { outbox, write_output, wanted: Mutex::default(), last_wanted: AtomicU64::new(0) });
    let calls = Arc::new(Calls::default());
    let (watched, told) = (calls.clone(), parent.clone());
    std::thread::Builder::new().name("watch".into()).spawn(move || watched.tell_of_progress(&told))?;

    // The node limits how many calls are under way.
    let mut solvers = Pool::new("solver", 1, niceness).watched();
    let readers = Pool::new("open", usize::MAX, 0);
    let mut subjects = HashMap::new();
    let mut spare_disk = seamline_io::spare_disk::Share::new(0);
    for message in messages {
        match message {
            ToChild::Admit(subject, spec) => drop(subjects.insert(subject, Input::new(spec, &parent, is_shared))),
            ToChild::Dismiss(subject) => {
                // To close a file can hang too.
                let input = subjects.remove(&subject);
                readers.spawn(move || drop(input));
            }
            ToChild::Call { number, subject, request } => {
                // Each thread keeps some memory, so none is started in the place of one that is just returning.
                solvers.limit_threads(calls.begin());
                let is_task = matches!(request, Request::Advance { .. } | Request::AdvanceSome(_));
                let pool = if is_task { &solvers } else { &readers };
                let (input, calls) = (subjects[&subject].clone(), calls.clone());
                if let Request::Advance { hints, .. } = &request {
                    input.hints.add(hints.iter().copied());
                }
                pool.spawn(move || {
                    input.parent.tell(number, calls.serve(number, &input.meter, || input.answer(number, request)))
                });
            }
            ToChild::Blob(number, blob) => parent.take_blob(number, blob),
            ToChild::SpareDisk(bytes) => spare_disk.set(bytes),
            ToChild::Settings { .. } => unreachable!("they come once"),
        }
    }
    Ok(())
}

/// A subject's input, which is opened when a call first needs it.
struct Input {
    spec: Bytes,
    parent: Arc<Parent>,
    may_cache: bool,
    meter: Arc<Meter>,
    hints: Hints,
    piece: Mutex<Option<PieceWriter>>,
    program: Mutex<Option<Arc<dyn Program>>>,
    conditionals: Mutex<Option<Arc<Conditionals>>>,
}

impl Input {
    fn new(spec: Bytes, parent: &Arc<Parent>, may_cache: bool) -> Arc<Input> {
        let (meter, program, conditionals) = Default::default();
        Arc::new(Input {
            spec,
            parent: parent.clone(),
            may_cache,
            meter,
            hints: Hints::default(),
            piece: Mutex::default(),
            program,
            conditionals,
        })
    }

    fn answer(&self, number: u64, request: Request) -> Result<Answer, InputError> {
        Ok(match request {
            Request::Check(Json(request), claim, reader) => {
                let (outcome, authors) = submission(*request, claim, reader, self.parent.clone())?;
                Answer::Checked(outcome.map(Box::new).map_err(Json), authors)
            }
            Request::Open => {
                let mut place = self.program.lock().unwrap_or_else(PoisonError::into_inner);
                place.take();
                let (program, likeness) = self.spec()?.program_and_likeness(self.parent.clone())?;
                Answer::Opened(likeness.into(), place.insert(program).needs())
            }
            Request::Advance { turn, cache_bytes, .. } => {
                let program = self.program()?;
                program.allow_cache(if self.may_cache { cache_bytes } else { 0 });
                self.hints.give_to(&*program);
                let (step, times) = TurnTimes::of(|| program.advance(turn.as_turn()));
                let step = step?;
                let take = |count: &AtomicU64| count.swap(0, Ordering::Relaxed);
                let requests = StoreRequests { reads: take(&self.meter.reads), writes: take(&self.meter.writes) };
                let (refusals, computing) = (take(&self.meter.refusals), times.computing);
                Answer::Advanced(step, Consumption { requests, refusals, computing }, times.into())
            }
            Request::AdvanceSome(turns) => {
                let program = self.program()?;
                Answer::AdvancedSome(turns.iter().map_while(|turn| program.advance(turn.as_turn()).ok()).collect())
            }
            Request::Output(Json(call)) => {
                let parent = self.parent.clone();
                let notes = Arc::new(move |note| parent.tell(number, News::Note(note)));
                Answer::Output(Json(call.carry_out(self.parent.write_output, notes, self.parent.clone())))
            }
            Request::Piece(step) => Answer::Output(Json(self.store(step))),
            Request::Traffic => Answer::Traffic(self.spec()?.source.traffic()),
            Request::Outline(Json(order), reader) => {
                let (outcome, authors) = outline(&order, reader)?;
                Answer::Outlined(outcome, authors)
            }
            Request::SurveyFiles { reader, reads_manifests } => {
                Answer::Authors(survey_files(&self.spec, reader, self.parent.clone(), reads_manifests)?)
            }
            Request::OpenConfidence => Answer::ReadingBytes(self.conditionals()?.reading_bytes()),
            Request::Confidence { measure, rect, labels } => {
                let conditionals = self.conditionals()?;
                let _reader = conditionals.reader();
                Answer::Confidence(conditionals.of_labels(measure, rect, &labels)?)
            }
            Request::Backdrop(corner, step, date) => {
                let source = self.spec()?.source;
                source.fetch_manifests_from(&(self.parent.clone() as Arc<dyn Blobs>));
                let backdrop = source.backdrop_on(date);
                Answer::Picture(backdrop.expect("the node has seen that it has one").paint(corner, step)?.into())
            }
        })
    }

    fn store(&self, step: PieceStep) -> Result<serde_json::Value, Fault> {
        let mut writer = self.piece.lock().unwrap_or_else(PoisonError::into_inner);
        match step {
            PieceStep::Begin(Json(piece)) => {
                let painter =
                    self.spec().and_then(|spec| Painter::new(&spec, false, || unreachable!("it paints nothing")));
                *writer = Some(painter.map_err(Error::from)?.piece_writer(&piece)?()?);
            }
            PieceStep::Add(block) => writer.as_mut().expect("the piece has been begun").add(block)?,
            PieceStep::Finish => {
                return Ok(serde_json::json!(writer.take().expect("the piece has been begun").finish()?));
            }
        }
        Ok(serde_json::Value::Null)
    }

    fn spec(&self) -> Result<Spec, InputError> {
        Spec::load(&self.spec, &*self.parent)
    }

    fn program(&self) -> Result<Arc<dyn Program>, InputError> {
        opened(&self.program, || self.spec()?.program(self.parent.clone()))
    }

    fn conditionals(&self) -> Result<Arc<Conditionals>, InputError> {
        opened(&self.conditionals, || Conditionals::open(&self.spec()?, self.parent.clone()).map(Arc::new))
    }
}

/// Only this process can tell whether it was others that held its memory for opening files.
fn news_of(outcome: Result<Answer, InputError>) -> News {
    match outcome {
        Err(InputError::Unreadable(why)) if memory::is_taken_by_others() => News::Busy(why),
        outcome => News::Answered(outcome),
    }
}

/// What is in a place, or else what `open` gives.
fn opened<T: Clone>(place: &Mutex<Option<T>>, open: impl FnOnce() -> Result<T, InputError>) -> Result<T, InputError> {
    let mut place = place.lock().unwrap_or_else(PoisonError::into_inner);
    match &*place {
        Some(known) => Ok(known.clone()),
        None => Ok(place.insert(open()?).clone()),
    }
}

struct Parent {
    write_output: storage::Write,
    outbox: mpsc::Sender<ToNode>,
    /// Who waits for which blob.
    wanted: Mutex<HashMap<u64, mpsc::Sender<Result<Bytes, String>>>>,
    last_wanted: AtomicU64,
}

impl Parent {
    fn tell(&self, call: u64, news: News) {
        let _ = self.outbox.send(ToNode::Call(call, news));
    }

    fn take_blob(&self, number: u64, blob: Result<Bytes, String>) {
        if let Some(reader) = self.wanted.lock().unwrap().remove(&number) {
            let _ = reader.send(blob);
        }
    }
}

impl Blobs for Parent {
    /// The node answers in the end, if only that the blob is out of reach.
    fn get(&self, name: &str) -> Result<Bytes, String> {
        let number = self.last_wanted.fetch_add(1, Ordering::Relaxed);
        let (sender, blob) = mpsc::channel();
        self.wanted.lock().unwrap().insert(number, sender);
        let _ = self.outbox.send(ToNode::WantBlob(number, name.into()));
        pulse::excused(|| blob.recv()).map_err(|_| "the node has gone")?
    }
}

#[derive(Default)]
struct Calls {
    unanswered: AtomicUsize,
    /// Those that have a thread, by their numbers.
    served: Mutex<HashMap<u64, Progress>>,
}

/// The signs by which a slow call is told from one that hangs.
struct Progress {
    /// The folder of its thread, under /proc.
    thread: String,
    pulse: Pulse,
    looks: VecDeque<Activity>,
    /// What stores had sent to its subject at the last look.
    received_bytes: u64,
}

impl Calls {
    /// Counts a new call, and gives the number that are unanswered.
    fn begin(&self) -> usize {
        self.unanswered.fetch_add(1, Ordering::SeqCst) + 1
    }

    fn serve(&self, number: u64, meter: &Arc<Meter>, work: impl FnOnce() -> Result<Answer, InputError>) -> News {
        let thread = format!("self/task/{}", rustix::thread::gettid().as_raw_nonzero());
        let pulse = Pulse::metered(meter.clone());
        let received_bytes = meter.received_bytes.load(Ordering::Relaxed);
        let progress = Progress { thread, pulse: pulse.clone(), looks: VecDeque::new(), received_bytes };
        self.served.lock().unwrap().insert(number, progress);
        let outcome = pulse.during(|| catch_unwind(AssertUnwindSafe(|| news_of(work()))));
        self.served.lock().unwrap().remove(&number);
        self.unanswered.fetch_sub(1, Ordering::SeqCst);
        outcome.unwrap_or_else(|panic| News::Panicked(panic_message(panic)))
    }

    fn tell_of_progress(&self, parent: &Parent) {
        loop {
            std::thread::sleep(LOOK_EVERY);
            for (&number, progress) in self.served.lock().unwrap().iter_mut() {
                if let Some(share) = progress.pulse.take_advance() {
                    parent.tell(number, News::Note(storage::Note::installed(share)));
                }
                let has_received = progress.has_received();
                if progress.pulse.take() || has_received || progress.is_computing() {
                    parent.tell(number, News::Working);
                }
            }
        }
    }
}

impl Progress {
    /// Whether any of its subject's input has come since the last look. A call may wait for that on behalf of another, in
    /// a lock or a queue that passes no pulse on.
    fn has_received(&mut self) -> bool {
        let bytes = self.pulse.meter().received_bytes.load(Ordering::Relaxed);
        std::mem::replace(&mut self.received_bytes, bytes) != bytes
    }

    /// Takes another look at the thread. Where the system does not say, it is taken to compute.
    fn is_computing(&mut self) -> bool {
        let Some(now) = machine::activity(&self.thread) else { return true };
        if self.looks.len() == LOOKS {
            self.looks.pop_front();
        }
        self.looks.push_back(now);
        now.cpu_time >= self.looks[0].cpu_time + COMPUTING_MIN || self.looks.iter().all(|look| look.is_runnable)
    }
}
