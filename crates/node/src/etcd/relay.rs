//! How a crowd reads the leader's seat without bringing etcd down.
//!
//! When the leader is slow, every node reads the seat, and a thousand handshakes would keep etcd from serving that very
//! leader. So a node outside the roster asks one within it, which makes one read for all who are waiting. That read
//! begins after they asked, so it is as fresh as their own would have been.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::{SEAT_KEY, StoreReply};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::steward::Steward;
use crate::machine::random;

pub const PATH: &str = "/v1/store/seat";

/// The least time between two reads for others.
const READ_EVERY: Duration = Duration::from_millis(100);
const ASK_LIMIT: Duration = Duration::from_secs(3);

/// The seat's value, if it has one, or why it cannot be read.
pub type Seat = Result<Option<Vec<u8>>, String>;

#[derive(Debug)]
pub struct Relay {
    /// The place in the roster of the node to ask.
    favourite: AtomicUsize,
    /// The last read for others, and when it began.
    last: Mutex<Option<(Instant, Seat)>>,
}

impl Relay {
    pub fn new() -> Relay {
        Relay { favourite: AtomicUsize::new(random() as u16 as usize), last: Mutex::default() }
    }

    /// Has a node of the roster read the seat. After a failure it is the next one's turn.
    pub async fn ask(&self, steward: &Steward) -> Result<StoreReply, String> {
        let roster = steward.view().charter().map(|charter| charter.roster.clone()).ok_or("there is no store yet")?;
        let host = &roster[self.favourite.load(Relaxed) % roster.len()];
        let request =
            steward.http.get(format!("https://{}{PATH}/{}", host.address, steward.cluster)).timeout(ASK_LIMIT);
        let answer = async { request.send().await?.error_for_status()?.json::<Seat>().await }.await;
        let seat = answer.unwrap_or_else(|_| Err(format!("{} does not say who leads", host.machine)));
        let value = seat.inspect_err(|_| _ = self.favourite.fetch_add(1, Relaxed))?;
        Ok(StoreReply::Values(value.map(|value| (SEAT_KEY.into(), Bytes::from(value))).into_iter().collect()))
    }

    /// Answers with a read that began after this call did: another caller's, or else this one.
    pub async fn answer(&self, read: impl Future<Output = Result<StoreReply, String>>) -> Seat {
        let asked = Instant::now();
        let mut last = self.last.lock().await;
        match &*last {
            Some((began, seat)) if *began > asked => return seat.clone(),
            Some((began, _)) => sleep_until(*began + READ_EVERY).await,
            None => {}
        }
        let began = Instant::now();
        let seat = read.await.map(|reply| match reply {
            StoreReply::Values(values) => values.into_iter().find(|(key, _)| key == SEAT_KEY).map(|it| it.1.into()),
            StoreReply::Swapped(_) => unreachable!("it was a read"),
        });
        last.insert((began, seat)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn many_share_a_read_but_none_gets_one_that_began_before_it_asked() {
        let (relay, reads) = (Relay::new(), AtomicUsize::new(0));
        let ask = async || {
            let before = reads.load(Relaxed);
            let read = async {
                let number = reads.fetch_add(1, Relaxed) as u8;
                tokio::task::yield_now().await;
                Ok(StoreReply::Values(vec![(SEAT_KEY.into(), vec![number].into())]))
            };
            assert!(usize::from(relay.answer(read).await.unwrap().unwrap()[0]) >= before);
        };
        futures_util::future::join_all((0..25).map(|_| ask())).await;
        assert_eq!(reads.load(Relaxed), 2);
    }
}
