//! The order in which a node serves connections whose clients it does not know yet.
//!
//! A TLS handshake costs the node far more than it costs a stranger to ask for one. So the clients' addresses take turns,
//! each has only so many waiting, and the cluster's own nodes wait behind none of them.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, Weak};

use tokio::sync::Semaphore;

/// How many handshakes of nodes, and how many of clients, begin between two looks at the node's other work.
const HANDSHAKES_AT_A_TIME: usize = 4;

/// Keeps a backlog out of the runtime's queue, in which timers, heartbeats and new connections would all wait behind it.
pub(super) struct Turnstile(Semaphore);

impl Turnstile {
    pub fn new(at_a_time: usize) -> Turnstile {
        Turnstile(Semaphore::new(at_a_time))
    }

    pub async fn pass(&self) {
        let _turn = self.0.acquire().await;
        tokio::task::yield_now().await;
    }
}

/// Where a connection comes from. One host may use any address of its IPv6 network.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Source {
        match address.to_canonical() {
            IpAddr::V6(address) => Source(Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()),
            address => Source(address),
        }
    }
}

pub(super) struct Handshakes {
    pub of_nodes: Turnstile,
    of_clients: Turnstile,
    /// Each handshake that waits holds its source's queue, and only the first few in that stand at the turnstile.
    queues: Mutex<HashMap<Source, Weak<Semaphore>>>,
    queue_max: usize,
}

impl Handshakes {
    pub fn new(queue_max: usize) -> Handshakes {
        let [of_nodes, of_clients] = [HANDSHAKES_AT_A_TIME; 2].map(Turnstile::new);
        Handshakes { of_nodes, of_clients, queues: Mutex::default(), queue_max }
    }

    /// Waits for a client's turn. Says no at once if too many from its source are waiting already.
    pub async fn admit(&self, source: Source) -> bool {
        let queue = self.queue_of(source);
        if Arc::strong_count(&queue) > self.queue_max {
            return false;
        }
        let _at_the_front = queue.acquire().await;
        self.of_clients.pass().await;
        true
    }

    fn queue_of(&self, source: Source) -> Arc<Semaphore> {
        let mut queues = self.queues.lock().unwrap();
        queues.get(&source).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(HANDSHAKES_AT_A_TIME));
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(source, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;
    use futures_util::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn a_client_waits_behind_only_a_few_handshakes_of_another_network() {
        let handshakes = Handshakes::new(50);
        let flood = (0..100).map(|host| format!("2001:db8::{host}"));
        let addresses = flood.chain(["2001:db8:1::1".into()]).map(|text| text.parse::<IpAddr>().unwrap());
        let admit = async |(number, address): (usize, IpAddr)| handshakes.admit(address.into()).await.then_some(number);
        let outcomes: Vec<_> = addresses.enumerate().map(admit).collect::<FuturesUnordered<_>>().collect().await;
        let admitted: Vec<usize> = outcomes.into_iter().flatten().collect();
        assert_eq!(admitted.len(), 51);
        assert!(admitted[..3 * HANDSHAKES_AT_A_TIME].contains(&100), "{admitted:?}");
    }
}
