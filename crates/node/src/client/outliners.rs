//! Sends the squares of a map to the nodes that are to outline them.
//!
//! A square comes out the same wherever it is outlined. So that of a node which dies, freezes or cannot read the map goes to
//! another, and then back to the caller. No fault makes the caller wait for the cluster. An overdue square gets
//! a second try on a node that has a thread free, since the caller joins the squares in their order.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use reqwest::Method;
use seamline_products::{Fleet, Order};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

use super::nodes::{broken, send};
use super::pace::{self, Pace};
use super::remote::Remote;
use super::{Client, Interrupt, Place};
use crate::api::Error;

/// A thread has so many squares under way, so that it has work while an earlier one is awaited.
const SQUARES_PER_THREAD: usize = 2;

/// The most that are under way. Their answers wait in this process, with tens of megabytes each.
const SQUARES_MAX: usize = 128;

/// A square is tried on so many nodes.
const TRIES: usize = 3;

/// How often the cluster is asked for its nodes, and for how long one that has failed gets no square.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_secs(10);

type Answer = Result<Option<Bytes>, seamline_products::Error>;

/// The nodes of a cluster, as a [`Fleet`].
pub struct Outliners {
    orders: UnboundedSender<(Order, mpsc::Sender<Answer>)>,
    news: Arc<News>,
    interrupt: Interrupt,
}

#[derive(Default)]
struct News {
    /// Those of all nodes that are up.
    threads: AtomicUsize,
    /// How many squares were given back, and the last reason for that.
    given_back: Mutex<(usize, String)>,
}

#[derive(Default)]
struct Node {
    /// It has none while it is down.
    threads: usize,
    squares: usize,
    failed_at: Option<Instant>,
}

struct Sender<'a> {
    remote: &'a Remote,
    news: &'a News,
    nodes: RefCell<BTreeMap<String, Node>>,
    pace: RefCell<Pace>,
}

/// A square counts as that of this node until this is dropped.
struct Turn<'a>(&'a Sender<'a>, String);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.nodes.borrow_mut().get_mut(&self.1).expect("no node is forgotten").squares -= 1;
    }
}

impl Client {
    /// Gives the cluster's nodes to a thread of their own, once any of them has answered.
    pub fn outliners(self) -> Result<Outliners, Error> {
        let Place::Cluster(remote) = &self.place else { return Err(Error::Invalid("there is no cluster".into())) };
        let up = self.wait(remote.painters())?;
        let ((orders, received), news) = (unbounded_channel(), Arc::<News>::default());
        news.threads.store(up.iter().map(|(_, threads)| threads).sum(), Relaxed);
        // It outlives the call that has made it, and nobody waits for its questions.
        let client = self.heeding(Interrupt::default()).explaining(|_| ());
        let outliners = Outliners { orders, news: news.clone(), interrupt: client.interrupt.clone() };
        let serve = move || {
            let Place::Cluster(remote) = &client.place else { unreachable!("it has had nodes") };
            let sender = Sender { remote, news: &news, nodes: RefCell::default(), pace: RefCell::default() };
            client.wait(sender.serve(up, received))
        };
        let thread = std::thread::Builder::new().name("outliners".into()).spawn(serve);
        thread.map(|_| outliners).map_err(|why| Error::Unavailable(format!("cannot start: {why}")))
    }
}

impl Outliners {
    /// What the user should know, if the nodes have not outlined all that they were sent.
    pub fn warning(&self) -> Option<String> {
        let (count, why) = &*self.news.given_back.lock().unwrap();
        (*count > 0).then(|| format!("{count} of the map's squares were outlined here, and not on the cluster: {why}"))
    }
}

impl Fleet for Outliners {
    fn width(&self) -> usize {
        (SQUARES_PER_THREAD * self.news.threads.load(Relaxed)).min(SQUARES_MAX)
    }

    fn send(&self, order: Order) -> mpsc::Receiver<Answer> {
        let (sender, answer) = mpsc::channel();
        // Without the thread, the order is dropped, and so given back.
        let _ = self.orders.send((order, sender));
        answer
    }
}

impl Drop for Outliners {
    fn drop(&mut self) {
        self.interrupt.raise();
    }
}

impl Sender<'_> {
    async fn serve(
        &self,
        up: Vec<(String, usize)>,
        mut orders: UnboundedReceiver<(Order, mpsc::Sender<Answer>)>,
    ) -> Result<(), Error> {
        self.learn(up);
        let keep_up = async {
            loop {
                sleep(LOOK_EVERY).await;
                // Without a leader, the nodes that are known still serve.
                self.remote.painters().await.into_iter().for_each(|up| self.learn(up));
            }
        };
        let serve =
            stream::poll_fn(|context| orders.poll_recv(context)).for_each_concurrent(None, async |(order, sender)| {
                let _ = sender
                    .send(self.outline(&order).await.map_err(|error| seamline_products::Error::Caller(error.into())));
            });
        tokio::select! { () = serve => Ok(()), never = keep_up => never }
    }

    fn learn(&self, up: Vec<(String, usize)>) {
        let mut nodes = self.nodes.borrow_mut();
        nodes.values_mut().for_each(|node| node.threads = 0);
        up.into_iter().for_each(|(address, threads)| nodes.entry(address).or_default().threads = threads);
        self.news.threads.fetch_max(nodes.values().map(|node| node.threads).sum(), Relaxed);
    }

    /// Of some nodes, the one that has the least to do for each of its threads.
    fn choose(&self, is_wanted: impl Fn(&str, &Node) -> bool) -> Option<Turn<'_>> {
        let mut nodes = self.nodes.borrow_mut();
        let is_fit = |node: &Node| node.threads > 0 && node.failed_at.is_none_or(|then| then.elapsed() > REST);
        let fit = nodes.iter_mut().filter(|(address, node)| is_fit(node) && is_wanted(address, node));
        let (address, node) = fit.min_by_key(|(_, node)| (node.squares << 16) / node.threads)?;
        node.squares += 1;
        Some(Turn(self, address.clone()))
    }

    /// Gives the node's address with its answer.
    async fn ask(&self, turn: Turn<'_>, order: &Order) -> (String, Result<Bytes, Error>) {
        let (nodes, began) = (&self.remote.nodes, Instant::now());
        let request = nodes.request(&turn.1, Method::POST, "polygons").json(order);
        let outcome = nodes.while_alive(&turn.1, async { send(request).await?.bytes().await.map_err(broken) }).await;
        outcome.iter().for_each(|_| self.pace.borrow_mut().note(began.elapsed()));
        (turn.1.clone(), outcome)
    }

    async fn outline(&self, order: &Order) -> Result<Option<Bytes>, Error> {
        let (mut tries, mut asked, mut reason) = (FuturesUnordered::new(), Vec::<(String, Instant)>::new(), None);
        loop {
            let turn = match asked.last() {
                _ if asked.len() == TRIES => None,
                Some((_, since)) if !tries.is_empty() => {
                    let is_overdue = since.elapsed() > self.pace.borrow().overdue_after();
                    let is_new = |address: &str| asked.iter().all(|(other, _)| other != address);
                    self.choose(|address, node| is_overdue && node.squares < node.threads && is_new(address))
                }
                _ => self.choose(|_, _| true),
            };
            asked.extend(turn.as_ref().map(|turn| (turn.1.clone(), Instant::now())));
            tries.extend(turn.map(|turn| self.ask(turn, order)));
            match timeout(pace::LOOK_EVERY, tries.next()).await {
                Err(_) => {}
                Ok(None) => break,
                Ok(Some((_, Ok(answer)))) => return Ok(Some(answer)),
                Ok(Some((_, Err(error @ (Error::Unauthorized(_) | Error::Forbidden(_)))))) => return Err(error),
                // The square itself is to blame. If the map is bad, the caller finds that too.
                Ok(Some((_, Err(error @ (Error::Invalid(_) | Error::Refused(_)))))) => {
                    reason = Some(error.to_string());
                    break;
                }
                Ok(Some((address, Err(error)))) => {
                    reason = Some(format!("{address}: {error}"));
                    self.nodes.borrow_mut().entry(address).or_default().failed_at = Some(Instant::now());
                }
            }
        }
        let (count, why) = &mut *self.news.given_back.lock().unwrap();
        *count += 1;
        if reason.is_some() || why.is_empty() {
            *why = reason.unwrap_or_else(|| "no node is fit to".into());
        }
        Ok(None)
    }
}
