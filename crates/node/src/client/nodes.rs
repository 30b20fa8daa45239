//! Finding a node that answers, and noticing when it stops.
//!
//! No request has a time limit, since none would suit both a frozen node and a large upload over a slow link. Instead a
//! request waits for as long as its node answers a second, trivial one.
//!
//! A node that misses the limit for that one is left, but its answer is still awaited in the background. If the next answer
//! is slow too, the node is far away, and gets more time from then on. One that was frozen answers the second at once.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use crate::api::{Error, MemberView, NodeView};
use crate::net::CLUSTER_HEADER;
use crate::trust::{Credentials, Token};
use crate::{ClusterFile, machine, release};

/// How long a node has to say that it is alive.
const PING_TIMEOUT: Duration = Duration::from_secs(3);

/// A node that is far away has so many of its round trips instead, up to a limit. A new connection takes three.
const ROUND_TRIPS: u32 = 4;
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(15);

/// The most nodes whose late answers are awaited at a time. Each takes a socket.
const OVERDUE_MAX: usize = 32;

/// How often a node is asked while a request waits.
const PING_EVERY: Duration = Duration::from_millis(500);

/// How long a request through a load balancer is at first waited for, if a node is down.
const BALANCED_WAIT: Duration = Duration::from_secs(4);

/// The head start that a node gets before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(50);

/// If this many nodes are alive and no better off, the rest are unlikely to be.
const SAMPLE: usize = 12;

/// How often a client asks which nodes there are, and how much less often for each that there is.
const LEARN_EVERY: Duration = Duration::from_secs(1);
const LEARN_PAUSE_PER_NODE: Duration = Duration::from_millis(30);

/// The members that this process has last heard of, with their cluster's id, by what the user called it. A Python program
/// makes a client for each call, and the node in its URL may have died since the last. Nobody waits for the lock, which a
/// fork may inherit.
static HEARD_OF: Mutex<BTreeMap<String, HeardOf>> = Mutex::new(BTreeMap::new());

struct HeardOf {
    /// One that the cluster has given out. A URL may lead to another cluster by now.
    token: Token,
    cluster: String,
    addresses: Vec<String>,
}

/// The nodes of one cluster, as far as a client knows them.
#[derive(Clone)]
pub(super) struct Nodes {
    /// What the user called the cluster.
    pub name: String,
    token: Token,
    http: reqwest::Client,
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    /// Unknown until a node answers, if the user gave a URL.
    cluster: Option<String>,
    /// In the order in which to try them.
    addresses: VecDeque<String>,
    /// Those that the cluster's folder lists as workers.
    workers: HashSet<String>,
    /// The node in use, while it gives no reason to leave it.
    current: Option<String>,
    /// When it last heard which nodes there are.
    learned: Option<Instant>,
    /// A node's refusal of the token, which no other node would take back.
    refusal: Option<Error>,
    /// Why a node that is alive could not even check the token, if none has done better since.
    excuse: Option<String>,
    /// Whether any node has said that it is alive, however late.
    has_heard: bool,
    /// The nodes whose late answers are awaited.
    overdue: HashSet<String>,
    /// For each node that has been late, its quickest answer since.
    round_trips: HashMap<String, Duration>,
    /// The addresses that an earlier client has heard of, and the cluster that must answer there.
    inherited: HashMap<String, String>,
    /// The addresses by which the nodes know each other.
    direct: HashSet<String>,
    /// The names of the nodes that have answered at each address. A load balancer has several.
    names: HashMap<String, HashSet<String>>,
    /// How many nodes each node's leader heard, by that node's last answer.
    nodes_heard: HashMap<String, usize>,
    /// How long a request through a load balancer is waited for, if that is longer than at first.
    balanced_wait: Duration,
    /// The last ping on behalf of the requests that wait for each node. It is locked while the next is under way.
    shared_pings: HashMap<String, Arc<tokio::sync::Mutex<Option<SharedPing>>>>,
}

#[derive(Clone, Copy)]
struct SharedPing {
    began: Instant,
    ended: Instant,
    is_answered: bool,
}

impl Nodes {
    /// From a cluster's folder, or from the URLs of some of its nodes with commas between them.
    pub fn new(cluster: &str, token: Option<Token>) -> Result<Nodes, Error> {
        let mut known = if cluster.contains("://") { from_urls(cluster) } else { from_folder(Path::new(cluster)) }?;
        // Clients spread themselves over the nodes. Workers come last, since they may vanish in silence.
        known.addresses.make_contiguous().sort_by_cached_key(|it| (known.workers.contains(it), machine::random()));
        let token = token.map_or_else(|| find_token(cluster), Ok).map_err(Error::Invalid)?;
        let http = token.http().build().map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok(Nodes { name: cluster.to_owned(), token, http, known: Arc::new(Mutex::new(known)) })
    }

    pub fn request(&self, node: &str, method: Method, path: &str) -> RequestBuilder {
        let request =
            self.http.request(method, format!("https://{node}/v1/{path}")).header(release::HEADER, release::RELEASE);
        let known = self.known.lock().unwrap();
        match known.cluster.as_ref().or(known.inherited.get(node)) {
            Some(cluster) => request.header(CLUSTER_HEADER, cluster),
            None => request,
        }
    }

    /// The node to ask, or `None` if none answers.
    pub async fn choose(&self) -> Result<Option<String>, Error> {
        if let Some(node) = self.known.lock().unwrap().current.clone() {
            return Ok(Some(node));
        }
        let Some((node, view)) = self.search(0).await else {
            if let Ok(listed) = from_folder(Path::new(&self.name)) {
                self.add(listed.addresses);
            } else {
                self.inherit();
            }
            return self.known.lock().unwrap().refusal.clone().map_or(Ok(None), Err);
        };
        {
            let mut known = self.known.lock().unwrap();
            (known.cluster, known.current) = (Some(view.cluster), Some(node.clone()));
            if known.addresses.len() > SAMPLE {
                known.learned.get_or_insert_with(Instant::now);
            }
        }
        self.keep_up(&node).await;
        Ok(Some(node))
    }

    /// Learns of new nodes now and then. A long job may outlive all those that its client began with.
    pub async fn keep_up(&self, node: &str) {
        let is_due = {
            let known = self.known.lock().unwrap();
            let pause = LEARN_EVERY + LEARN_PAUSE_PER_NODE * known.addresses.len() as u32;
            known.learned.is_none_or(|then| then.elapsed() > pause)
        };
        if is_due {
            // A node that fails here will fail in what it is really wanted for, too.
            let (nodes, node) = (self.clone(), node.to_owned());
            let learning = tokio::spawn(async move { timeout(PING_TIMEOUT_MAX, nodes.members(&node)).await });
            // The answer of one that is far away comes in the background.
            let _ = timeout(PING_EVERY, learning).await;
        }
    }

    /// Moves on from a node, which is tried last from now on.
    pub fn leave(&self, node: &str) {
        let mut known = self.known.lock().unwrap();
        known.current.take_if(|current| current == node);
        known.addresses.retain(|address| address != node);
        known.addresses.push_back(node.to_owned());
    }

    /// Asks this node from now on, until it fails.
    pub fn turn_to(&self, node: &str) {
        self.known.lock().unwrap().current = Some(node.to_owned());
    }

    /// Moves to a node whose leader hears more nodes than `node`'s does, if `node` has no leader or `says_paused`.
    /// What a node on the small side of a partition says of a job is only its own view, even if it leads that side.
    pub async fn leave_if_cut_off(&self, node: &str, says_paused: bool) -> bool {
        let heard = self.ping(node).await.as_ref().map_or(0, nodes_heard);
        if heard > 0 && !says_paused {
            return false;
        }
        let better = self.search(heard).await.filter(|(other, view)| other != node && nodes_heard(view) > heard);
        better.map(|(other, _)| self.known.lock().unwrap().current = Some(other)).is_some()
    }

    /// Asks a node for the others, and remembers them in case it dies.
    pub async fn members(&self, node: &str) -> Result<Vec<MemberView>, Error> {
        self.known.lock().unwrap().learned = Some(Instant::now());
        let members: Vec<MemberView> = json(self.request(node, Method::GET, "nodes")).await?;
        let addresses = Vec::from_iter(members.iter().map(|member| member.address.clone()));
        self.known.lock().unwrap().direct.extend(addresses.clone());
        let cluster = self.known.lock().unwrap().cluster.clone().filter(|_| !addresses.is_empty());
        if let Some((mut heard_of, cluster)) = HEARD_OF.try_lock().ok().zip(cluster) {
            heard_of.insert(
                self.name.clone(),
                HeardOf { token: self.token.clone(), cluster, addresses: addresses.clone() },
            );
        }
        self.add(addresses);
        Ok(members)
    }

    /// Adds the members that an earlier client has [heard of](HEARD_OF).
    fn inherit(&self) {
        let Ok(heard_of) = HEARD_OF.try_lock() else { return };
        let Some(earlier) = heard_of.get(&self.name).filter(|it| it.token.has_cluster_of(&self.token)) else { return };
        let mut known = self.known.lock().unwrap();
        for address in &earlier.addresses {
            if !known.addresses.contains(address) {
                known.addresses.push_back(address.clone());
                known.inherited.insert(address.clone(), earlier.cluster.clone());
            }
        }
    }

    /// Every address that this client knows.
    pub fn addresses(&self) -> Vec<String> {
        self.known.lock().unwrap().addresses.iter().cloned().collect()
    }

    fn add(&self, addresses: impl IntoIterator<Item = String>) {
        let mut known = self.known.lock().unwrap();
        for address in addresses {
            if !known.addresses.contains(&address) {
                known.addresses.push_back(address);
            }
        }
    }

    /// Waits for `work`, unless `node` stops answering first.
    pub async fn while_alive<T>(&self, node: &str, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let silence = async {
            sleep(PING_EVERY).await;
            while self.has_lately_answered(node).await {
                sleep(PING_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = silence => Err(Error::Unavailable(format!("{node} has stopped answering"))),
            () = self.until_lost_behind(node) => Err(Error::Unavailable(format!("a node behind {node} does not answer"))),
        }
    }

    /// One ping serves all requests that wait for a node. A publisher has thousands, and each ping would take a connection.
    async fn has_lately_answered(&self, node: &str) -> bool {
        let asked = Instant::now();
        let shared = self.known.lock().unwrap().shared_pings.entry(node.to_owned()).or_default().clone();
        let mut last = shared.lock().await;
        match *last {
            Some(ping) if ping.ended > asked || (ping.is_answered && asked < ping.began + PING_EVERY) => {
                ping.is_answered
            }
            _ => {
                let (began, is_answered) = (Instant::now(), self.ping(node).await.is_some());
                *last = Some(SharedPing { began, ended: Instant::now(), is_answered });
                is_answered
            }
        }
    }

    /// [Waits](Nodes::while_alive) for work that needs the leader, and that any node can do. A node that is cut off would
    /// hold it for 12 s.
    pub async fn while_in_touch<T>(
        &self,
        node: &str,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let cut_off = async {
            // After a change of leader, one node finds the new one a moment before another does.
            let mut doubts = 0;
            while doubts < 2 {
                sleep(PING_EVERY).await;
                doubts = if self.is_on_the_small_side(node).await { doubts + 1 } else { 0 };
            }
        };
        tokio::select! {
            biased;
            outcome = self.while_alive(node, work) => outcome,
            () = cut_off => Err(Error::Unavailable(format!("{node} is cut off from the leader"))),
        }
    }

    /// Whether another node's leader hears twice as many nodes as this one's did when it last answered.
    async fn is_on_the_small_side(&self, node: &str) -> bool {
        let heard = {
            let known = self.known.lock().unwrap();
            known.nodes_heard.get(node).copied().filter(|heard| 2 * heard <= known.addresses.len())
        };
        let Some(most) = heard.map(|heard| (2 * heard).saturating_sub(1)) else { return false };
        self.search(most).await.is_some_and(|(other, view)| other != node && nodes_heard(&view) > most)
    }

    /// Ends once a request may lie with a frozen node behind a load balancer, whose other nodes answer the pings. Nothing
    /// tells which node has it, so it is given up if any is down. The next gets twice the time, in case it is only slow.
    async fn until_lost_behind(&self, address: &str) {
        let wait = self.known.lock().unwrap().balanced_wait.max(BALANCED_WAIT);
        sleep(wait).await;
        while !self.hides_a_silent_node(address).await {
            sleep(PING_TIMEOUT).await;
        }
        let mut known = self.known.lock().unwrap();
        known.balanced_wait = known.balanced_wait.max(2 * wait);
    }

    async fn hides_a_silent_node(&self, address: &str) -> bool {
        if self.known.lock().unwrap().direct.contains(address) {
            return false;
        }
        let is_balanced = || self.known.lock().unwrap().names.get(address).is_some_and(|names| names.len() > 1);
        if !is_balanced() {
            // Each takes a connection of its own.
            tokio::join!(self.ping(address), self.ping(address));
        }
        let are_all_up = |members: Vec<MemberView>| members.iter().all(|member| member.up);
        is_balanced() && !timeout(PING_TIMEOUT, self.members(address)).await.is_ok_and(|it| it.is_ok_and(are_all_up))
    }

    pub async fn ping(&self, node: &str) -> Option<NodeView> {
        let round_trip = self.known.lock().unwrap().round_trips.get(node).copied().unwrap_or_default();
        let limit = (ROUND_TRIPS * round_trip).clamp(PING_TIMEOUT, PING_TIMEOUT_MAX);
        let mut question = Box::pin(self.clone().ask_if_alive(node.to_owned()));
        if let Ok(answer) = timeout(limit, &mut question).await {
            return answer;
        }
        let mut known = self.known.lock().unwrap();
        if known.overdue.len() < OVERDUE_MAX && known.overdue.insert(node.to_owned()) {
            tokio::spawn(self.clone().measure(node.to_owned(), question));
        }
        None
    }

    /// Waits for a late answer, and then times another. That needs no new connection, and so takes one round trip.
    async fn measure(self, node: String, late: impl Future<Output = Option<NodeView>>) {
        if let Ok(Some(_)) = timeout(PING_TIMEOUT_MAX, late).await {
            let began = Instant::now();
            if let Ok(Some(_)) = timeout(PING_TIMEOUT_MAX, self.clone().ask_if_alive(node.clone())).await {
                self.known.lock().unwrap().round_trips.insert(node.clone(), began.elapsed());
            }
        }
        self.known.lock().unwrap().overdue.remove(&node);
    }

    /// This has no time limit.
    async fn ask_if_alive(self, node: String) -> Option<NodeView> {
        let began = Instant::now();
        let response = self.request(&node, Method::GET, "node").send().await.ok()?;
        let is_stranger = response.headers().contains_key(CLUSTER_HEADER);
        let answer: Result<NodeView, Error> = if response.status().is_success() {
            Ok(response.json().await.ok()?)
        } else {
            Err(response.json().await.ok()?)
        };
        let is_folder = !self.name.contains("://");
        let twin = answer
            .as_ref()
            .ok()
            .filter(|_| is_folder)
            .and_then(|view| ClusterFile::twin_of(Path::new(&self.name), &view.cluster, view.pid));
        let mut known = self.known.lock().unwrap();
        if let Some(twin) = twin {
            known.refusal = Some(Error::Invalid(format!(
                "the nodes of {} are not running. Those that answer at their addresses belong to {}, a copy of the same cluster",
                self.name,
                twin.display()
            )));
            return None;
        }
        if let Some(round_trip) = known.round_trips.get_mut(&node) {
            *round_trip = began.elapsed().min(*round_trip);
        }
        match &answer {
            Ok(view) => {
                (known.excuse, known.has_heard) = (None, true);
                known.nodes_heard.insert(node.clone(), nodes_heard(view));
                known.names.entry(node).or_default().insert(view.name.clone());
            }
            Err(refusal @ Error::Unauthorized(_)) => known.refusal = Some(refusal.clone()),
            Err(Error::Unavailable(why)) if !is_stranger => known.excuse = Some(why.clone()),
            Err(_) => {}
        }
        answer.ok()
    }

    /// Whether any node has ever said that it is alive.
    pub fn has_heard(&self) -> bool {
        self.known.lock().unwrap().has_heard
    }

    /// Why the nodes that are alive serve nobody with this token, if that is so.
    pub fn excuse(&self) -> Option<String> {
        self.known.lock().unwrap().excuse.clone()
    }

    /// The first node whose leader hears more than `heard` nodes, or else the first to answer at all.
    async fn search(&self, heard: usize) -> Option<(String, NodeView)> {
        let mut untried = self.known.lock().unwrap().addresses.clone();
        let (mut pings, mut others) = (FuturesUnordered::new(), Vec::new());
        let ping = async |node: String| self.ping(&node).await.map(|view| (node, view));
        while others.len() < SAMPLE {
            pings.extend(untried.pop_front().map(ping));
            // Nodes that are alive have had their say by the time that one of them has, and a little more.
            let wait = if untried.is_empty() { HEAD_START * 10 } else { HEAD_START };
            match timeout(wait, pings.next()).await {
                Ok(Some(Some((node, view)))) if nodes_heard(&view) > heard => return Some((node, view)),
                Ok(Some(answer)) => others.extend(answer),
                Ok(None) => break,
                Err(_) if untried.is_empty() && !others.is_empty() => break,
                Err(_) => {}
            }
        }
        others.into_iter().next()
    }
}

/// How many nodes a node's leader hears; none if it has no leader.
fn nodes_heard(view: &NodeView) -> usize {
    if view.has_leader { view.nodes_up.max(1) } else { 0 }
}

/// The environment's token, or that of the cluster's folder if the environment's is for another cluster.
fn find_token(cluster: &str) -> Result<Token, String> {
    let own = Token::from_environment()?;
    let file = Path::new(cluster).join(Credentials::FOLDER).join(Credentials::TOKEN_FILE);
    match (own, Token::read(&file)) {
        (Some(own), Ok(operators)) if !own.has_cluster_of(&operators) => Ok(operators),
        (Some(token), _) | (None, Ok(token)) => Ok(token),
        (None, Err(why)) => {
            let why = if cluster.contains("://") { format!("{cluster} needs a token") } else { why };
            Err(format!(
                "{why}; set {}, or give --token-file. The operator makes one with `seamline user add`",
                Token::VARIABLE
            ))
        }
    }
}

/// Whichever scheme a URL has, the client speaks TLS.
fn from_urls(urls: &str) -> Result<Known, Error> {
    let address = |text: &str| {
        let url = reqwest::Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let address = url.and_then(|url| Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?)));
        address.ok_or_else(|| Error::Invalid(format!("{text} is not a node's URL; write it as https://HOST:PORT")))
    };
    Ok(Known { addresses: urls.split(',').map(address).collect::<Result<_, _>>()?, ..Known::default() })
}

fn from_folder(folder: &Path) -> Result<Known, Error> {
    let path = folder.join(ClusterFile::NAME);
    let invalid = |why: &dyn std::fmt::Display| {
        Error::Invalid(format!(
            "{}: {why}; give the folder of `seamline cluster up`, or https://HOST:PORT",
            path.display()
        ))
    };
    let text = std::fs::read(&path).map_err(|error| invalid(&error))?;
    let file: ClusterFile = serde_json::from_slice(&text).map_err(|error| invalid(&error))?;
    if file.nodes.is_empty() {
        return Err(invalid(&"it names no node"));
    }
    Ok(Known {
        cluster: Some(file.id),
        workers: file.nodes.iter().filter(|node| !node.role.is_core()).map(|node| node.address.clone()).collect(),
        addresses: file.nodes.into_iter().map(|node| node.address).collect(),
        ..Known::default()
    })
}

/// Sends a request. Whatever is not a node's own verdict on it counts as that node being unavailable.
pub(super) async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let response = request.send().await.map_err(broken)?;
    if response.status().is_success() {
        return Ok(response);
    }
    let note = release::note_on_node(response.headers());
    Err(match body(response).await? {
        Error::Invalid(why) => Error::Invalid(why + &note),
        Error::Refused(why) => Error::Refused(why + &note),
        Error::NotFound(why) => Error::NotFound(why + &note),
        error => error,
    })
}

pub(super) async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Error> {
    body(send(request).await?).await
}

async fn body<T: DeserializeOwned>(response: Response) -> Result<T, Error> {
    let note = release::note_on_node(response.headers());
    response.json().await.map_err(|error| Error::Unavailable(format!("{error}{note}")))
}

pub(super) fn broken(error: reqwest::Error) -> Error {
    Error::Unavailable(error.to_string())
}
