//! Simulated time, and the events that are due in it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

/// A time since the run began, or a length of time, in microseconds.
pub type Micros = u64;

/// A millisecond.
pub const MILLI: Micros = 1_000;

/// A second.
pub const SECOND: Micros = 1_000_000;

/// Events in the order of their times. Those due at the same time keep the order in which they were added.
pub struct Agenda<E> {
    now: Micros,
    added: u64,
    due: BinaryHeap<Entry<E>>,
}

struct Entry<E> {
    order: (Micros, u64),
    /// Boxed, so that the heap moves three words however large an event is.
    event: Box<E>,
}

impl<E> Agenda<E> {
    /// An empty agenda at time 0.
    pub fn new() -> Self {
        Agenda { now: 0, added: 0, due: BinaryHeap::new() }
    }

    /// The time of the last event taken.
    pub fn now(&self) -> Micros {
        self.now
    }

    /// How many events there have been, or are due.
    pub fn events(&self) -> u64 {
        self.added
    }

    /// Adds an event at a time, or now if that has passed.
    pub fn at(&mut self, time: Micros, event: E) {
        self.added += 1;
        self.due.push(Entry { order: (time.max(self.now), self.added), event: Box::new(event) });
    }

    /// Adds an event some time from now.
    pub fn after(&mut self, delay: Micros, event: E) {
        self.at(self.now + delay, event);
    }

    /// Takes the next event, and moves the time to it.
    pub fn take(&mut self) -> Option<E> {
        let entry = self.due.pop()?;
        self.now = entry.order.0;
        Some(*entry.event)
    }
}

impl<E> Ord for Entry<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<E> PartialOrd for Entry<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Entry<E> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<E> Eq for Entry<E> {}
