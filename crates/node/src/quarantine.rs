//! Running suspect tiles in a child process, so that one which kills its process fails only its own job.
//!
//! A round of a tile is a pure function. If it aborts, or takes so much memory that it is killed, it does the same to
//! whichever node takes over, and then to the next. So the leader marks the shards of a node that has died, and their
//! next rounds run here. Counting the deaths of nodes could not tell such a tile from bad luck. This can: a tile is
//! *poison* only if it kills several children in a row, each of which ran nothing else, while their parent lives.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, RwLock, mpsc};
use std::time::Duration;

use bytes::Bytes;
use seamline_io::access::{self, Fence};
use seamline_job::{Blobs, Spec};
use seamline_model::{InputError, OwnedTurn, Program, Round, Step, TileId, Turn};
use seamline_protocol::{JobId, Suspect, panic_message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::pool::Pool;

/// A tile is poison once it has killed so many children that ran it alone.
const DEATHS_ALONE: usize = 3;

/// A child that has had nothing to do for this long is ended.
const IDLE_MAX: Duration = Duration::from_secs(5);

static LAUNCHER: OnceLock<fn() -> io::Result<Command>> = OnceLock::new();

/// Says how to start a process that calls [`serve_quarantine`]. Without that, suspect tiles run like any others.
pub fn allow_quarantine(launcher: fn() -> io::Result<Command>) {
    LAUNCHER.get_or_init(|| launcher);
}

/// What a child is asked.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered by `Result<(), InputError>`.
    Open { spec: Bytes, fence: Option<Fence>, threads: usize },
    /// Answered by an [`Outcome`].
    Advance(OwnedTurn),
}

/// The outer error is the message of a panic.
type Outcome = Result<Result<Option<Step>, InputError>, String>;

/// A node's children: at most one for each job.
pub(crate) struct Quarantine {
    blobs: Arc<dyn Blobs>,
    jobs: Mutex<HashMap<JobId, Arc<Ward>>>,
}

/// One job's place in quarantine.
#[derive(Default)]
struct Ward {
    child: Mutex<Option<Arc<Child>>>,
    /// Tiles share the child, except one that is being tried alone.
    turns: RwLock<()>,
}

impl Quarantine {
    pub fn new(blobs: Arc<dyn Blobs>) -> Arc<Quarantine> {
        let quarantine = Arc::new(Quarantine { blobs, jobs: Mutex::default() });
        if LAUNCHER.get().is_some() {
            let watched = Arc::downgrade(&quarantine);
            std::thread::spawn(move || {
                while watched.upgrade().inspect(|quarantine| quarantine.end_idle_children()).is_some() {
                    std::thread::sleep(IDLE_MAX);
                }
            });
        }
        quarantine
    }

    /// The same program, except that its tiles advance in the job's child.
    pub fn isolate(&self, suspect: Suspect, program: Arc<dyn Program>) -> Arc<dyn Program> {
        if LAUNCHER.get().is_none() {
            return program;
        }
        let ward = self.jobs.lock().unwrap().entry(suspect.job).or_default().clone();
        Arc::new(seamline_model::Wrapped(Isolated { program, spec: suspect.spec, blobs: self.blobs.clone(), ward }))
    }

    /// Ends the children that have not been called since the last time.
    fn end_idle_children(&self) {
        self.jobs.lock().unwrap().retain(|_, ward| {
            let has_worked = |child: &Arc<Child>| child.recent_calls.swap(0, Ordering::Relaxed) > 0;
            Arc::strong_count(ward) > 1 || ward.child.lock().unwrap().as_ref().is_some_and(has_worked)
        });
    }
}

struct Isolated {
    program: Arc<dyn Program>,
    spec: Bytes,
    blobs: Arc<dyn Blobs>,
    ward: Arc<Ward>,
}

enum Attempt {
    Answered(Outcome),
    Died(Option<ExitStatus>),
    /// No child could be started, or open the job.
    Impossible(String),
}

impl seamline_model::Wrapper for Isolated {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        match self.attempt_until_sure(&Request::Advance(turn.into())) {
            Attempt::Answered(Ok(step)) => step,
            Attempt::Answered(Err(panic)) => resume_unwind(Box::new(panic)),
            Attempt::Died(status) => {
                let status = status.map_or("no status".into(), |status| status.to_string());
                Err(InputError::Invalid(format!(
                    "tile {} kills the process that runs it, in round {} ({status}); if it ran out of memory, try a \
                     smaller --tile, and otherwise please report this as a bug in Seamline",
                    turn.tile.0, turn.round
                )))
            }
            Attempt::Impossible(why) => {
                tracing::warn!("a suspect tile runs in the node's own process: {why}");
                self.program.advance(turn)
            }
        }
    }

    /// The child reads the input, so this process has nothing to read ahead.
    fn expect(&self, _: TileId, _: Round) {}
}

impl Isolated {
    /// The first attempt may share the child with other tiles, and so its death proves nothing.
    fn attempt_until_sure(&self, request: &Request) -> Attempt {
        let shared = self.ward.turns.read().unwrap();
        let mut attempt = self.attempt(request);
        drop(shared);
        for _ in 0..DEATHS_ALONE {
            if !matches!(attempt, Attempt::Died(_)) {
                break;
            }
            let _alone = self.ward.turns.write().unwrap();
            attempt = self.attempt(request);
        }
        attempt
    }

    /// A child may be killed as it starts, like any process. That is no reason to run a suspect tile in the node.
    fn start_child(&self) -> Result<Arc<Child>, String> {
        let mut started = Child::start(&self.spec, &self.blobs);
        for _ in 0..DEATHS_ALONE {
            started = started.or_else(|_| Child::start(&self.spec, &self.blobs));
        }
        started
    }

    fn attempt(&self, request: &Request) -> Attempt {
        let mut place = self.ward.child.lock().unwrap();
        let child = match place.clone().map_or_else(|| self.start_child(), Ok) {
            Ok(child) => place.insert(child).clone(),
            Err(why) => return Attempt::Impossible(why),
        };
        drop(place);
        child.recent_calls.fetch_add(1, Ordering::Relaxed);
        if let Some(outcome) = child.pipe.call(request) {
            return Attempt::Answered(outcome);
        }
        self.ward.child.lock().unwrap().take_if(|known| Arc::ptr_eq(known, &child));
        Attempt::Died(child.end())
    }
}

/// To drop it is to end it.
struct Child {
    process: Mutex<std::process::Child>,
    pipe: Arc<Pipe>,
    recent_calls: AtomicU64,
}

impl Child {
    fn start(spec: &Bytes, blobs: &Arc<dyn Blobs>) -> Result<Arc<Child>, String> {
        let launcher = LAUNCHER.get().ok_or("there is no way to start a child")?;
        let started = launcher().and_then(|mut command| command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn());
        let mut process = started.map_err(|error| format!("cannot start a child: {error}"))?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        let child = Child { process: Mutex::new(process), pipe: Pipe::new(input), recent_calls: AtomicU64::new(0) };

        let (pipe, blobs, threads) = (child.pipe.clone(), blobs.clone(), blobs.readers());
        let serve_blobs = move || pipe.listen(output, move |name: String| encode(&blobs.get(&name)));
        std::thread::Builder::new().spawn(serve_blobs).map_err(|error| format!("cannot start a thread: {error}"))?;
        let open = Request::Open { spec: spec.clone(), fence: access::fence().cloned(), threads };
        let opened: Result<(), InputError> = child.pipe.call(&open).ok_or("a child died as it started")?;
        opened.map_err(|error| format!("a child cannot open the job: {error}"))?;
        Ok(Arc::new(child))
    }

    /// Gives the status with which it has ended, or ends now.
    fn end(&self) -> Option<ExitStatus> {
        let mut process = self.process.lock().unwrap();
        let _ = process.kill();
        process.wait().ok()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.end();
    }
}

/// The child's side. It answers its parent on standard input and output, until the parent has gone.
pub fn serve_quarantine() {
    // If the machine runs out of memory, the kernel is to take this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    seamline_io::allow_many_files();
    let pipe = Pipe::new(io::stdout());
    let parent = pipe.clone();
    let program: OnceLock<Arc<dyn Program>> = OnceLock::new();
    pipe.listen(io::stdin(), move |request| match request {
        Request::Open { spec, fence, threads } => {
            fence.into_iter().for_each(access::confine);
            let blobs = Arc::new(ParentsBlobs { parent: parent.clone(), threads });
            let opened = Spec::decode(&spec).and_then(|spec| spec.program(blobs));
            encode(&opened.map(|opened| _ = program.set(opened)))
        }
        Request::Advance(turn) => {
            let program = program.get().expect("the job is opened first");
            let outcome: Outcome =
                catch_unwind(AssertUnwindSafe(|| program.advance(turn.as_turn()))).map_err(panic_message);
            encode(&outcome)
        }
    });
}

struct ParentsBlobs {
    parent: Arc<Pipe>,
    threads: usize,
}

impl Blobs for ParentsBlobs {
    fn get(&self, name: &str) -> Result<Bytes, String> {
        self.parent.call(&name).ok_or("the node has gone")?
    }

    fn readers(&self) -> usize {
        self.threads
    }
}

/// Calls in both directions between two processes, from any number of threads.
struct Pipe {
    writer: Mutex<Box<dyn Write + Send>>,
    last_call: AtomicU64,
    /// The calls that wait for their answers. `None` once the other side has gone.
    waiting: Mutex<Option<HashMap<u64, mpsc::Sender<Bytes>>>>,
}

#[derive(Serialize, Deserialize)]
enum Frame {
    Call(u64, Bytes),
    Answer(u64, Bytes),
}

impl Pipe {
    fn new(writer: impl Write + Send + 'static) -> Arc<Pipe> {
        let waiting = Mutex::new(Some(HashMap::new()));
        Arc::new(Pipe { writer: Mutex::new(Box::new(writer)), last_call: AtomicU64::new(0), waiting })
    }

    /// `None` if the other side goes before it has answered.
    fn call<A: DeserializeOwned>(&self, request: &impl Serialize) -> Option<A> {
        let number = self.last_call.fetch_add(1, Ordering::Relaxed);
        let (answer, answered) = mpsc::channel();
        self.waiting.lock().unwrap().as_mut()?.insert(number, answer);
        self.write(&Frame::Call(number, encode(request))).ok()?;
        postcard::from_bytes(&answered.recv().ok()?).ok()
    }

    fn write(&self, frame: &Frame) -> io::Result<()> {
        let bytes = encode(frame);
        let mut writer = self.writer.lock().unwrap();
        writer.write_all(&(bytes.len() as u64).to_le_bytes())?;
        writer.write_all(&bytes)?;
        writer.flush()
    }

    /// Passes on answers, and has each call answered on a thread of its own, until the other side has gone.
    fn listen<R: DeserializeOwned + Send + 'static>(
        self: Arc<Pipe>,
        mut reader: impl Read,
        answer: impl Fn(R) -> Bytes + Send + Sync + 'static,
    ) {
        // The other side has no more calls out than it has threads.
        let threads = Pool::new("quarantine", usize::MAX, 0);
        let answer = Arc::new(answer);
        while let Some(frame) = read_frame(&mut reader) {
            match frame {
                Frame::Call(number, request) => {
                    let Ok(request) = postcard::from_bytes(&request) else { break };
                    let (pipe, answer) = (self.clone(), answer.clone());
                    threads.spawn(move || _ = pipe.write(&Frame::Answer(number, answer(request))));
                }
                Frame::Answer(number, bytes) => {
                    if let Some(caller) = self.waiting.lock().unwrap().as_mut().and_then(|calls| calls.remove(&number))
                    {
                        let _ = caller.send(bytes);
                    }
                }
            }
        }
        self.waiting.lock().unwrap().take();
    }
}

fn read_frame(reader: &mut impl Read) -> Option<Frame> {
    let mut length = [0; 8];
    reader.read_exact(&mut length).ok()?;
    let mut bytes = Vec::new();
    reader.take(u64::from_le_bytes(length)).read_to_end(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory cannot fail").into()
}
