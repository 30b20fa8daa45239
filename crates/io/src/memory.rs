//! The memory for reading that no job's admission covers: descriptions, headers and samples.
//!
//! A job's tiles are admitted against `--memory` before they run. But a model must be parsed before anybody knows what
//! it needs, and a few kilobytes can ask a parser for gigabytes. So the whole process has one allowance for such work,
//! a quarter of its memory. Whatever an input gives a size to is [reserved](reserve) before it is allocated, and stays
//! reserved for as long as it is held. That bounds any number of files, threads and users together.
//!
//! What a job's program still holds once it is open is one of its needs, which admission does cover. So that is
//! [taken off](Admitted) the allowance, and jobs that run for long cannot keep others from being opened.

use std::cell::Cell;
use std::fmt::Display;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar};
use std::time::Duration;

use seamline_model::InputError;

use crate::pulse::{self, Account};
use crate::{PerProcess, Size};

/// How long a reservation waits for others to end. They may be waiting too, so it cannot wait for ever.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// What a node says of a file that would fit, were nothing else reserved.
const TAKEN: &str = "the memory that this node has for opening files is taken just now; try again";

/// A forked child may give back what only its parent has counted, so no sum goes below 0.
static POOL: PerProcess<Pool> = PerProcess::new(|| Pool { allowed: 0, reserved: 0, admitted: 0 });
static RELEASED: Condvar = Condvar::new();

thread_local! {
    /// What this thread has reserved, less what it has released.
    static BALANCE: Cell<i128> = const { Cell::new(0) };
}

struct Pool {
    /// The sum of all [`Limit`]s, or 0 if there is none.
    allowed: u128,
    reserved: u128,
    /// The sum of all [`Admitted`].
    admitted: u128,
}

/// The `--memory` of a running command. Those of several commands in one process, as in Python, add up.
pub struct Limit(u64);

/// A part of the allowance, until it is dropped.
#[derive(Debug, Default)]
pub struct Reservation {
    bytes: u64,
    /// That of the work which has made it.
    account: Option<Arc<Account>>,
}

/// So many reserved bytes count as a job's, and not against the allowance, until this is dropped.
pub struct Admitted(u64);

/// What a thread that has helped with some work has reserved for it.
pub struct Balance(i128);

impl Balance {
    /// For a thread that is about to end.
    pub fn of_this_thread() -> Balance {
        Balance(BALANCE.get())
    }

    /// Counts it as this thread's.
    pub fn take_over(self) {
        BALANCE.set(BALANCE.get() + self.0);
    }
}

impl Pool {
    fn allowance(&self) -> u64 {
        if self.allowed > 0 {
            return u64::try_from(self.allowed / 4).unwrap_or(u64::MAX);
        }
        let system = rustix::system::sysinfo();
        system.totalram * u64::from(system.mem_unit) / 4
    }

    fn in_use(&self) -> u128 {
        self.reserved.saturating_sub(self.admitted)
    }

    /// Work that fills the allowance all but by itself would fail again, so a few bytes of others' do not count.
    fn has_much_beside(&self, own: u64) -> bool {
        self.in_use().saturating_sub(own.into()) > u128::from(self.allowance() / 8)
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.in_use() + u128::from(bytes) <= u128::from(self.allowance())
    }
}

impl Limit {
    /// Without any, the machine's memory is the limit.
    pub fn new(memory_bytes: u64) -> Limit {
        POOL.lock().unwrap().allowed += u128::from(memory_bytes);
        Limit(memory_bytes)
    }
}

impl Drop for Limit {
    fn drop(&mut self) {
        let mut pool = POOL.lock().unwrap();
        pool.allowed = pool.allowed.saturating_sub(self.0.into());
    }
}

impl Admitted {
    /// Opens something on this thread, and takes over the reservations that it is left with.
    pub fn open<T, E>(open: impl FnOnce() -> Result<T, E>) -> Result<(T, Admitted), E> {
        let before = BALANCE.get();
        let opened = open()?;
        let bytes = u64::try_from(BALANCE.get() - before).unwrap_or(0);
        POOL.lock().unwrap().admitted += u128::from(bytes);
        RELEASED.notify_all();
        Ok((opened, Admitted(bytes)))
    }

    /// How many they are.
    pub fn bytes(&self) -> u64 {
        self.0
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let mut pool = POOL.lock().unwrap();
        pool.admitted = pool.admitted.saturating_sub(self.0.into());
    }
}

/// The most that can be reserved at one time.
pub fn allowance() -> u64 {
    POOL.lock().unwrap().allowance()
}

/// Whether the work on this thread, which has failed, was refused memory that others hold, or held at the time.
pub fn is_taken_by_others() -> bool {
    let Some(account) = pulse::account().filter(|account| account.was_refused.load(Relaxed)) else { return false };
    account.was_kept_out.load(Relaxed) || POOL.lock().unwrap().has_much_beside(0)
}

/// Sets memory aside for reading the file called `name`, or refuses that file.
pub fn reserve(bytes: u64, name: impl Display) -> Result<Reservation, InputError> {
    let mut reservation = Reservation::default();
    reservation.grow(bytes, name)?;
    Ok(reservation)
}

/// The most that a JSON or XML text can take once it is parsed. Every value, element or attribute needs one of a few
/// characters, and costs a node of a tree in a vector that may be half empty.
pub fn parsed_bytes(text: &[u8]) -> u64 {
    let cost = |byte: &u8| match byte {
        b'[' | b'{' => 480,
        b',' | b':' | b'<' | b'=' => 160,
        _ => 3,
    };
    text.iter().map(cost).sum()
}

impl Reservation {
    /// How many it has.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds to it, as [`reserve`] would.
    pub fn grow(&mut self, bytes: u64, name: impl Display) -> Result<(), InputError> {
        let total = self.bytes.saturating_add(bytes);
        let should_wait = |pool: &mut Pool| total <= pool.allowance() && !pool.has_room_for(bytes);
        let (mut pool, _) = RELEASED.wait_timeout_while(POOL.lock().unwrap(), WAIT_MAX, should_wait).unwrap();
        if !pool.has_room_for(bytes) {
            // On a node, other users' files may be what fills it, and those come and go.
            if total <= pool.allowance() && crate::access::memory_bytes().is_some() {
                if let Some(account) = pulse::account() {
                    account.was_refused.store(true, Relaxed);
                    account.was_kept_out.fetch_or(pool.has_much_beside(account.reserved.load(Relaxed)), Relaxed);
                }
                return Err(InputError::Unreadable(format!("{name} cannot be opened: {TAKEN}")));
            }
            let needed = Size(u64::try_from(pool.in_use() + u128::from(bytes)).unwrap_or(u64::MAX));
            return Err(InputError::TooLarge(format!(
                "memory: {name} is larger than can be opened here: it needs at least {needed}, and {} are available \
                 for that, a quarter of --memory; allow more, or write it in smaller files or tiles",
                Size(pool.allowance())
            )));
        }
        pool.reserved += u128::from(bytes);
        BALANCE.set(BALANCE.get() + i128::from(bytes));
        self.set_bytes(total);
        Ok(())
    }

    /// It then counts as that of the work on this thread.
    fn set_bytes(&mut self, bytes: u64) {
        if let Some(account) = self.account.take() {
            account.reserved.fetch_sub(self.bytes, Relaxed);
        }
        self.bytes = bytes;
        if bytes > 0 {
            self.account = pulse::account();
        }
        if let Some(account) = &self.account {
            account.reserved.fetch_add(bytes, Relaxed);
        }
    }

    /// Makes one of two.
    pub fn absorb(&mut self, mut other: Reservation) {
        self.set_bytes(self.bytes + other.bytes);
        other.set_bytes(0);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut pool = POOL.lock().unwrap();
        pool.reserved = pool.reserved.saturating_sub(self.bytes.into());
        BALANCE.set(BALANCE.get() - i128::from(self.bytes));
        self.set_bytes(0);
        RELEASED.notify_all();
    }
}
