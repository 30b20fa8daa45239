//! Runs a task for each piece of a map on many threads, and hands on the results in a fixed order.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, TryRecvError};
use std::time::{Duration, Instant};

use rayon::{ScopeFifo, ThreadPoolBuilder};
use seamline_model::{InputError, Rect};

use crate::error::Error;
use crate::source::Source;

/// So many pieces are under way for each thread. Those that wait for one are being fetched meanwhile.
const PIECES_PER_THREAD: usize = 8;

/// How long an interrupt may go unnoticed.
const CHECK_EVERY: Duration = Duration::from_millis(50);

/// How a map is gone through.
#[derive(Clone, Copy)]
pub struct Work<'a> {
    /// At least 1.
    pub threads: usize,
    /// The rows and columns of a piece, from 1 to 2^15.
    pub piece_side: usize,
    /// Is called now and then on the caller's thread. An error ends the work.
    pub check: &'a dyn Fn() -> Result<(), Error>,
}

impl<'a> Work<'a> {
    /// Runs `body` on this thread, with a crew of others for its tasks.
    pub(crate) fn with_crew<'task, T>(
        self,
        body: impl FnOnce(&Crew<'_, 'task>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        assert!(self.threads > 0 && (1..=1 << 15).contains(&self.piece_side));
        let no_threads = |why| InputError::TooLarge(format!("{} threads cannot be started: {why}", self.threads));
        let pool = ThreadPoolBuilder::new().num_threads(self.threads).build().map_err(no_threads)?;
        pool.in_place_scope_fifo(|scope| body(&Crew { scope, work: self }))
    }
}

/// Threads that begin tasks in the order in which they are given.
pub(crate) struct Crew<'a, 'task> {
    scope: &'a ScopeFifo<'task>,
    work: Work<'a>,
}

impl<'task> Crew<'_, 'task> {
    /// Runs `task` for each of `pieces`, and gives `take` the results in that order.
    pub fn for_each<T: Send + 'task>(
        &self,
        source: &dyn Source,
        pieces: impl Iterator<Item = Rect>,
        task: &'task (impl Fn(Rect) -> Result<T, Error> + Sync),
        mut take: impl FnMut(Rect, T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut queue = self.queue(PIECES_PER_THREAD);
        let mut take = |(piece, result)| take(piece, result);
        for piece in pieces {
            source.expect(piece);
            queue.push(move || Ok((piece, task(piece)?)), &mut take)?;
        }
        queue.finish(&mut take)
    }

    /// Waits for what another thread sends, or for an interrupt. It gives `None` if that thread has ended.
    pub fn wait_for<T>(&self, sent: &Receiver<T>) -> Result<Option<T>, Error> {
        loop {
            (self.work.check)()?;
            match sent.recv_timeout(CHECK_EVERY) {
                Err(RecvTimeoutError::Timeout) => {}
                outcome => return Ok(outcome.ok()),
            }
        }
    }

    /// Starts a task whose result is not taken in any order.
    pub fn spawn<T: Send + 'task>(&self, task: impl FnOnce() -> T + Send + 'task) -> Receiver<T> {
        let (sender, receiver) = mpsc::sync_channel(1);
        // Nobody listens once the work has failed.
        self.scope.spawn_fifo(move |_| drop(sender.send(task())));
        receiver
    }

    /// A queue that has room for so many tasks for each thread.
    pub fn queue<T>(&self, per_thread: usize) -> Queue<'_, 'task, T> {
        Queue { crew: self, results: VecDeque::new(), room: per_thread * self.work.threads, checked: Instant::now() }
    }
}

/// Tasks whose results are taken in the order in which the tasks were pushed.
pub(crate) struct Queue<'a, 'task, T> {
    crew: &'a Crew<'a, 'task>,
    results: VecDeque<Receiver<Result<T, Error>>>,
    room: usize,
    checked: Instant,
}

impl<'task, T: Send + 'task> Queue<'_, 'task, T> {
    /// Adds a task, and hands on the results that are due. It waits for the oldest if the queue is full.
    pub fn push(
        &mut self,
        task: impl FnOnce() -> Result<T, Error> + Send + 'task,
        take: &mut impl FnMut(T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.results.push_back(self.crew.spawn(task));
        self.take_until(self.room, take)
    }

    /// Hands on all the remaining results.
    pub fn finish(mut self, take: &mut impl FnMut(T) -> Result<(), Error>) -> Result<(), Error> {
        self.take_until(0, take)
    }

    fn take_until(&mut self, most: usize, take: &mut impl FnMut(T) -> Result<(), Error>) -> Result<(), Error> {
        while let Some(oldest) = self.results.front() {
            if self.checked.elapsed() >= CHECK_EVERY {
                (self.crew.work.check)()?;
                self.checked = Instant::now();
            }
            let result = match oldest.try_recv() {
                Ok(result) => result,
                Err(TryRecvError::Empty) if self.results.len() <= most => break,
                Err(_) => match oldest.recv_timeout(CHECK_EVERY) {
                    Ok(result) => result,
                    Err(RecvTimeoutError::Timeout) => continue,
                    Err(RecvTimeoutError::Disconnected) => panic!("a task has panicked"),
                },
            };
            self.results.pop_front();
            take(result?)?;
        }
        Ok(())
    }
}

/// The pieces of `extent` in Z-order, but for the squares of them that are not wanted.
pub(crate) fn pieces(extent: Rect, side: usize, is_wanted: impl Fn(Rect) -> bool) -> impl Iterator<Item = Rect> {
    let whole = side * extent.height.max(extent.width).div_ceil(side).next_power_of_two();
    let mut squares = vec![Rect { height: whole, width: whole, ..extent }];
    std::iter::from_fn(move || {
        loop {
            let square = squares.pop()?;
            let Some(part) = square.intersection(extent).filter(|&part| is_wanted(part)) else { continue };
            if square.height == side {
                return Some(part);
            }
            let half = square.height / 2;
            squares.extend([(half, half), (half, 0), (0, half), (0, 0)].map(|(down, across)| Rect {
                top: square.top + down as u64,
                left: square.left + across as u64,
                height: half,
                width: half,
            }));
        }
    })
}
