//! Ctrl-C and `SIGTERM`. They end the process at once, except while it has unpublished pieces to remove. They never
//! cancel a job in a cluster.

use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, Once};

use seamline_job::Destination;
use seamline_node::Interrupt;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level::emulate_default_handler;

use crate::terminal;

static INTERRUPT: LazyLock<Interrupt> = LazyLock::new(Interrupt::default);
static IS_DEFERRED: AtomicBool = AtomicBool::new(false);
/// The signal that has been deferred, or 0.
static CAUGHT: AtomicI32 = AtomicI32::new(0);
static LAST_WORDS: Mutex<Option<String>> = Mutex::new(None);

/// What ends this command's waiting: a deferred signal.
pub fn interrupt() -> Interrupt {
    INTERRUPT.clone()
}

/// Sets what the user is told if a signal ends the process, which is what goes on without it.
pub fn say_if_interrupted(words: impl Into<String>) {
    *LAST_WORDS.lock().unwrap() = Some(words.into());
    listen();
}

/// Does the work of writing to a destination. If that has rasters, a first signal raises the [`interrupt`], and takes
/// effect when the work has cleared up. A second does not wait.
pub fn while_writing<T>(to: &Destination, work: impl FnOnce() -> T) -> T {
    if !to.is_raster() && to.paths().count() == 1 {
        return work();
    }
    listen();
    if IS_DEFERRED.swap(true, SeqCst) {
        return work();
    }
    let outcome = work();
    IS_DEFERRED.store(false, SeqCst);
    if let signal @ 1.. = CAUGHT.load(SeqCst) {
        end(signal);
    }
    outcome
}

fn listen() {
    static LISTENING: Once = Once::new();
    // If this fails, a signal ends the process at once.
    LISTENING.call_once(|| drop(start_listener()));
}

/// `signal_hook`'s own iterator wakes its thread through a socket, and a job in one process opens none.
fn start_listener() -> io::Result<()> {
    let (mut wakeups, waker) = io::pipe()?;
    let latest = Arc::new(AtomicUsize::new(0));
    let seen = latest.clone();
    std::thread::Builder::new().spawn(move || {
        while wakeups.read_exact(&mut [0]).is_ok() {
            handle(seen.load(SeqCst) as i32);
        }
    })?;
    for signal in [SIGINT, SIGTERM].into_iter().filter(|&signal| !is_ignored(signal)) {
        let waker = waker.try_clone()?;
        signal_hook::flag::register_usize(signal, latest.clone(), signal as usize)?;
        signal_hook::low_level::pipe::register(signal, waker)?;
    }
    Ok(())
}

fn handle(signal: i32) {
    let is_first = CAUGHT.swap(signal, SeqCst) == 0;
    if !is_first {
        // The last words may be stuck in a pipe that nobody reads.
        let _ = emulate_default_handler(signal);
    } else if IS_DEFERRED.load(SeqCst) {
        INTERRUPT.raise();
    } else {
        std::thread::spawn(move || end(signal));
    }
}

fn end(signal: i32) {
    if let Some(words) = LAST_WORDS.lock().unwrap().take() {
        // The line may hold a progress bar, and the terminal's echo of Ctrl-C.
        terminal::note(format!("\ninterrupted: {words}"));
    }
    let _ = emulate_default_handler(signal);
}

/// A shell starts its background commands with Ctrl-C ignored, and to listen for it would undo that.
fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (signal - 1)) != 0)
}
