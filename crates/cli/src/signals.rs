//! Ctrl-C and `SIGTERM`. They end the process at once, except while it has unpublished pieces to remove.

use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::sync::{LazyLock, Once};

use seamline_job::Destination;
use seamline_node::Interrupt;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

use crate::terminal;

static INTERRUPT: LazyLock<Interrupt> = LazyLock::new(Interrupt::default);
static IS_DEFERRED: AtomicBool = AtomicBool::new(false);
/// The signal that has been deferred, or 0.
static CAUGHT: AtomicI32 = AtomicI32::new(0);

/// What ends this command's waiting: its host's word, or a deferred signal.
pub fn interrupt() -> Interrupt {
    terminal::host().map_or_else(|| INTERRUPT.clone(), |host| host.interrupt)
}

/// Does the work of writing to a destination. If that has rasters, a first signal raises the [`interrupt`], and takes
/// effect when the work has cleared up. A second does not wait. A host's signals are its own affair.
pub fn while_writing<T>(to: &Destination, work: impl FnOnce() -> T) -> T {
    if terminal::host().is_some() || !(to.is_raster() || to.confidence.is_some()) {
        return work();
    }
    static LISTENING: Once = Once::new();
    LISTENING.call_once(listen);
    IS_DEFERRED.store(true, SeqCst);
    let outcome = work();
    IS_DEFERRED.store(false, SeqCst);
    if let signal @ 1.. = CAUGHT.load(SeqCst) {
        let _ = emulate_default_handler(signal);
    }
    outcome
}

fn listen() {
    let Ok(mut signals) = Signals::new([SIGINT, SIGTERM]) else { return };
    std::thread::spawn(move || {
        for signal in &mut signals {
            let is_first = CAUGHT.swap(signal, SeqCst) == 0;
            if is_first && IS_DEFERRED.load(SeqCst) {
                INTERRUPT.raise();
            } else {
                let _ = emulate_default_handler(signal);
            }
        }
    });
}
