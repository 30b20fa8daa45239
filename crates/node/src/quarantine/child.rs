//! The node's end of its children.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak, mpsc};
use std::time::Duration;

use bytes::Bytes;
use seamline_io::{Size, access};
use seamline_job::Blobs;

use super::messages::{News, Request, ToChild, ToNode, inbox, outbox};
use crate::machine;
use crate::pool::Pool;

/// How often the children's memory is measured. It is too short a time for them to take much more.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// It is that much longer for each so many bytes that the node has left, up to a limit.
const ROOM_PER_LOOK: u64 = 128 << 20;
const LOOKS_SAVED_MAX: u64 = 8;

/// To start a child is to read the program's file, or Python's, whose storage may hang.
const START_LIMIT: Duration = Duration::from_secs(10);

/// An order that has passed that limit, for as long as it has not been carried out.
static OVERDUE: Mutex<Weak<()>> = Mutex::new(Weak::new());

/// The way to the thread that starts and watches all children. A process inherits the niceness of the thread that starts
/// it, so a solver's thread must not.
static KEEPER: OnceLock<mpsc::Sender<Order>> = OnceLock::new();

static CHILDREN_BYTES: AtomicU64 = AtomicU64::new(0);
static PEAK_BYTES: AtomicU64 = AtomicU64::new(0);
static CHILDREN_MICROS: AtomicU64 = AtomicU64::new(0);

/// A wish for a new child.
struct Order {
    blobs: Arc<dyn Blobs>,
    is_shared: bool,
    started: mpsc::Sender<io::Result<Child>>,
    _is_open: Arc<()>,
}

/// Says how to start a process that calls [`serve_quarantine`](crate::serve_quarantine), and how much nicer than the
/// node its solver's threads are. Without this, all input is read in this process.
pub fn allow_quarantine(launcher: fn() -> io::Result<Command>, niceness: u8) {
    // Its folders are to be known before any of them hangs.
    access::fence().map(access::Fence::landmarks);
    KEEPER.get_or_init(|| {
        let (sender, orders) = mpsc::channel();
        std::thread::spawn(move || keep_children(&orders, launcher, niceness));
        sender
    });
}

pub(super) fn is_allowed() -> bool {
    KEEPER.get().is_some()
}

/// What the children hold now, beside the program's code, which they share with the node.
pub(super) fn children_memory_bytes() -> u64 {
    CHILDREN_BYTES.load(Ordering::Relaxed)
}

/// The most that the node has held, with its children or without.
pub(crate) fn peak_memory_bytes() -> Option<u64> {
    Some(machine::peak_memory_bytes()?.max(PEAK_BYTES.load(Ordering::Relaxed)))
}

/// The processor time of all children so far.
pub(crate) fn children_cpu_time() -> Duration {
    Duration::from_micros(CHILDREN_MICROS.load(Ordering::Relaxed))
}

fn keep_children(orders: &mpsc::Receiver<Order>, launcher: fn() -> io::Result<Command>, niceness: u8) {
    let mut children: Vec<Weak<Process>> = Vec::new();
    let mut room = 0;
    loop {
        let pause = LOOK_EVERY * (room / ROOM_PER_LOOK).clamp(1, LOOKS_SAVED_MAX) as u32;
        let wait = if children.is_empty() { Duration::MAX } else { pause };
        if let Ok(order) = orders.recv_timeout(wait) {
            let child = launcher().and_then(|command| Child::launch(command, &order, niceness));
            children.extend(child.iter().map(|child| Arc::downgrade(&child.process)));
            child.iter().for_each(|child| child.process.share_spare_disk(children.len()));
            let _ = order.started.send(child);
        }
        let living: Vec<_> = children.iter().filter_map(Weak::upgrade).filter(|child| child.is_alive()).collect();
        room = measure(&living);
        living.iter().for_each(|child| child.share_spare_disk(living.len()));
        children = living.iter().map(Arc::downgrade).collect();
    }
}

/// Takes note of what the children use. If the node and they have passed its memory, and one of them has most of that, it
/// is ended before the system ends them all. A child with stalled calls is ended sooner, since nothing else frees what
/// those hold. Gives the memory that is left.
fn measure(children: &[Arc<Process>]) -> u64 {
    let mut sizes = Vec::new();
    for child in children {
        let micros = machine::activity(&child.id.to_string()).map_or(0, |it| it.cpu_time.as_micros() as u64);
        let counted = child.counted_micros.fetch_max(micros, Ordering::Relaxed);
        CHILDREN_MICROS.fetch_add(micros.saturating_sub(counted), Ordering::Relaxed);
        sizes.push(machine::private_memory_bytes(child.id).unwrap_or(0));
    }
    CHILDREN_BYTES.store(sizes.iter().sum(), Ordering::Relaxed);
    let total = machine::resident_memory_bytes().unwrap_or(0) + children_memory_bytes();
    PEAK_BYTES.fetch_max(total, Ordering::Relaxed);
    let Some(limit) = access::memory_bytes() else { return 0 };
    for (child, size) in children.iter().zip(sizes) {
        if total > limit && size > limit / 2 {
            child.end(format!("it took more than the node's {} of memory", Size(limit)));
        } else if total > limit / 8 * 7 && child.stalled_calls.load(Ordering::Relaxed) > 0 {
            child.end("its stalled calls held memory that the node needed".into());
        }
    }
    limit.saturating_sub(total)
}

/// A child process. To drop it is to end it.
pub(super) struct Child {
    process: Arc<Process>,
    outbox: mpsc::Sender<ToChild>,
    /// The subjects whose specs it has.
    admitted: Mutex<HashSet<u64>>,
    last_call: AtomicU64,
}

struct Process {
    id: u32,
    /// Until the thread that listens to it takes it, to wait for its end.
    handle: Mutex<Option<std::process::Child>>,
    /// The calls that wait for news. `None` once it has ended.
    calls: Mutex<Option<HashMap<u64, mpsc::Sender<News>>>>,
    was_ready: AtomicBool,
    stalled_calls: AtomicU64,
    cause_of_death: OnceLock<String>,
    /// Its processor time, as far as that has been added to the sum.
    counted_micros: AtomicU64,
    outbox: mpsc::Sender<ToChild>,
    /// What it was last told.
    spare_disk: AtomicU64,
}

impl Child {
    pub fn start(blobs: Arc<dyn Blobs>, is_shared: bool) -> io::Result<Child> {
        let (started, outcome) = mpsc::channel();
        let keeper = KEEPER.get().ok_or(io::ErrorKind::Unsupported)?;
        let hangs = || io::Error::other("the storage that holds the program does not answer");
        if OVERDUE.lock().unwrap().strong_count() > 0 {
            return Err(hangs());
        }
        let is_open = Arc::new(());
        let order = Arc::downgrade(&is_open);
        let _ = keeper.send(Order { blobs, is_shared, started, _is_open: is_open });
        outcome.recv_timeout(START_LIMIT).map_err(|_| {
            *OVERDUE.lock().unwrap() = order;
            hangs()
        })?
    }

    fn launch(mut command: Command, order: &Order, niceness: u8) -> io::Result<Child> {
        let ((its_input, to_child), (from_child, its_output)) = (io::pipe()?, io::pipe()?);
        let outbox = outbox(to_child)?;
        let fence = access::fence().map(|fence| (fence.clone(), fence.landmarks()));
        let _ = outbox.send(ToChild::Settings { fence, niceness, is_shared: order.is_shared });
        let handle = command.stdin(Stdio::from(its_input)).stdout(Stdio::from(its_output)).spawn()?;
        let process = Arc::new(Process {
            id: handle.id(),
            handle: Mutex::new(Some(handle)),
            calls: Mutex::new(Some(HashMap::new())),
            was_ready: AtomicBool::new(false),
            stalled_calls: AtomicU64::new(0),
            cause_of_death: OnceLock::new(),
            counted_micros: AtomicU64::new(0),
            outbox: outbox.clone(),
            spare_disk: AtomicU64::new(0),
        });
        let child = Child { process, outbox, admitted: Mutex::default(), last_call: AtomicU64::new(0) };
        let (process, outbox, blobs) = (child.process.clone(), child.outbox.clone(), order.blobs.clone());
        std::thread::Builder::new().name("pipe".into()).spawn(move || process.listen(from_child, &outbox, &blobs))?;
        Ok(child)
    }

    /// Starts a call. The news of it end with its answer, or with the child.
    pub fn call(&self, subject: u64, spec: &Bytes, request: Request) -> mpsc::Receiver<News> {
        let number = self.last_call.fetch_add(1, Ordering::Relaxed);
        let (sender, news) = mpsc::channel();
        if let Some(calls) = &mut *self.process.calls.lock().unwrap() {
            calls.insert(number, sender);
        }
        let mut admitted = self.admitted.lock().unwrap();
        if admitted.insert(subject) {
            let _ = self.outbox.send(ToChild::Admit(subject, spec.clone()));
        }
        let _ = self.outbox.send(ToChild::Call { number, subject, request });
        news
    }

    /// Has the child close whatever it has opened for a subject.
    pub fn dismiss(&self, subject: u64) {
        let mut admitted = self.admitted.lock().unwrap();
        admitted.remove(&subject);
        let _ = self.outbox.send(ToChild::Dismiss(subject));
    }

    pub fn is_alive(&self) -> bool {
        self.process.is_alive()
    }

    /// How many of its calls are no longer waited for.
    pub fn stalled_calls(&self) -> &AtomicU64 {
        &self.process.stalled_calls
    }

    pub fn was_ready(&self) -> bool {
        self.process.was_ready.load(Ordering::Relaxed)
    }

    pub fn cause_of_death(&self) -> String {
        self.process.cause_of_death.get().cloned().unwrap_or_default()
    }

    pub fn end(&self) {
        self.process.end("the node has ended it".into());
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.end();
    }
}

impl Process {
    /// Tells it its part, as one of so many children, if that has changed.
    fn share_spare_disk(&self, children: usize) {
        const STEP_BYTES: u64 = 1 << 20;
        let bytes = seamline_io::spare_disk::bytes() / children as u64 / STEP_BYTES * STEP_BYTES;
        if self.spare_disk.swap(bytes, Ordering::Relaxed) != bytes {
            let _ = self.outbox.send(ToChild::SpareDisk(bytes));
        }
    }

    fn is_alive(&self) -> bool {
        self.cause_of_death.get().is_none()
    }

    /// Does not wait, since a process in a read that hangs may never go.
    fn end(&self, cause: String) {
        self.cause_of_death.get_or_init(|| cause);
        if let Some(handle) = &mut *self.handle.lock().unwrap() {
            let _ = handle.kill();
        }
        self.calls.lock().unwrap().take();
    }

    /// Passes on news and serves blobs, until the process has gone.
    fn listen(&self, pipe: impl Read, outbox: &mpsc::Sender<ToChild>, blobs: &Arc<dyn Blobs>) {
        // The child asks for no more at once than it has calls.
        let fetchers = Pool::new("blobs", usize::MAX, 0);
        for message in inbox(pipe) {
            match message {
                ToNode::Ready => self.was_ready.store(true, Ordering::Relaxed),
                ToNode::Call(number, news) => self.pass_on(number, news),
                ToNode::WantBlob(number, name) => {
                    let (outbox, blobs) = (outbox.clone(), blobs.clone());
                    fetchers.spawn(move || drop(outbox.send(ToChild::Blob(number, blobs.get(&name)))));
                }
            }
        }
        let mut handle = self.handle.lock().unwrap().take().expect("only this thread takes it");
        let _ = handle.kill();
        self.end(handle.wait().map_or_else(|error| error.to_string(), |status| status.to_string()));
    }

    fn pass_on(&self, number: u64, news: News) {
        let mut calls = self.calls.lock().unwrap();
        let Some(calls) = calls.as_mut() else { return };
        let caller = if matches!(news, News::Working | News::Note(_)) {
            calls.get(&number).cloned()
        } else {
            calls.remove(&number)
        };
        if let Some(caller) = caller {
            let _ = caller.send(news);
        }
    }
}
