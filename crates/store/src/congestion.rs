//! Has a process read more slowly from a store that says it is overloaded.
//!
//! To wait before each repeat is not enough: hundreds of nodes with dozens of requests each then send mostly repeats. So
//! the requests under way are limited by a *window*, as in TCP. It loses one for each refusal and gains a little for each
//! answer, and so settles where about one request in twenty is refused.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Notify;

const GAIN: f64 = 0.05;

/// A request goes out at least so often, even if those before it hang.
const WAIT_MAX: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Window {
    state: Mutex<State>,
    /// Held by the request that is next, so that they go out in their order.
    line: tokio::sync::Mutex<()>,
    /// Requests that can wait pass this first. So any other has at most one of them before it.
    outer_line: tokio::sync::Mutex<()>,
    ended: Notify,
}

#[derive(Debug, Default)]
struct State {
    /// None until the first refusal.
    size: Option<f64>,
    under_way: usize,
    served: u64,
}

/// A request that is under way.
pub struct Turn<'a>(&'a Window);

impl Window {
    /// The request can wait until it is `awaited`. Meanwhile it calls `beat` now and then, if the store serves those ahead.
    pub async fn turn(&self, awaited: impl Future<Output = ()>, beat: impl Fn()) -> Turn<'_> {
        let mut wait = std::pin::pin!(async {
            let _let_in = tokio::select! {
                biased;
                () = awaited => None,
                place = self.outer_line.lock() => Some(place),
            };
            let _next = self.line.lock().await;
            while self.is_full() && tokio::time::timeout(WAIT_MAX, self.ended.notified()).await.is_ok() {}
            self.state.lock().unwrap().under_way += 1;
            Turn(self)
        });
        loop {
            let served = self.state.lock().unwrap().served;
            match tokio::time::timeout(WAIT_MAX, &mut wait).await {
                Ok(turn) => return turn,
                Err(_) if self.state.lock().unwrap().served > served => beat(),
                Err(_) => {}
            }
        }
    }

    fn is_full(&self) -> bool {
        let state = self.state.lock().unwrap();
        state.size.is_some_and(|size| (state.under_way + 1) as f64 > size)
    }
}

impl Turn<'_> {
    pub fn end(self, was_refused: bool) {
        let state = &mut *self.0.state.lock().unwrap();
        if was_refused {
            state.size = Some((state.size.unwrap_or(f64::MAX).min(state.under_way as f64) - 1.0).max(1.0));
        } else {
            state.size = state.size.map(|size| size + GAIN);
            state.served += 1;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().under_way -= 1;
        self.0.ended.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_request_that_is_waited_for_passes_those_that_read_ahead() {
        let window = Window::default();
        window.turn(ready(()), || ()).await.end(true);
        let held = window.turn(pending(), || ()).await;
        let readers = [(); 5].map(|()| Notify::new());
        readers[4].notify_one();
        let mut waiting = readers.each_ref().map(|reader| Box::pin(window.turn(reader.notified(), || ())));
        assert!(waiting.iter_mut().all(|request| request.now_or_never().is_none()));
        // A reader has come for one that was already in line.
        readers[3].notify_one();
        assert!(waiting.iter_mut().all(|request| request.now_or_never().is_none()));
        drop(held);
        assert_eq!(
            [0, 1, 2, 4, 3].map(|at| (&mut waiting[at]).now_or_never().is_some()),
            [true, false, false, true, true]
        );
    }

    #[tokio::test]
    async fn few_requests_are_refused_by_a_store_that_serves_four_at_a_time() {
        let (window, serving, refusals) = (Window::default(), tokio::sync::Semaphore::new(4), AtomicUsize::new(0));
        let read = async |_| {
            let mut served = 0;
            while served < 30 {
                let turn = window.turn(ready(()), || ()).await;
                let place = serving.try_acquire();
                tokio::time::sleep(Duration::from_millis(1)).await;
                served += usize::from(place.is_ok());
                refusals.fetch_add(place.is_err().into(), Relaxed);
                turn.end(place.is_err());
            }
        };
        futures_util::future::join_all((0..32).map(read)).await;
        assert!(refusals.into_inner() < 32 * 30 / 5);
    }
}
