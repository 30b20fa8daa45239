//! The node's side of a store that the cluster runs itself: the greetings, and the fence around every transaction.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use seamline_protocol::Generation;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::charter::{Charter, Host, Ticket};
use super::folder::{AGES, CHARTER, Folder};
use super::view::{Answer, Greeting, LEASE, Standing, View};
use crate::NodeConfig;
use crate::machine::{chance, random};

const GREET_EVERY: Duration = Duration::from_millis(500);
/// The longest that a node outside the roster waits between greetings that have long brought it no lease.
const GREET_EVERY_MAX: Duration = Duration::from_secs(8);
const GREET_LIMIT: Duration = Duration::from_millis(1500);
const GREETING_BYTES_MAX: usize = 64 << 10;

/// How often a node grows older. On a slow disk, that gets at most about a tenth of the disk's time.
const AGE_EVERY: (Duration, u32) = (Duration::from_secs(1), 10);

/// How long a transaction waits for a lease.
const LEASE_WAIT: Duration = Duration::from_secs(1);

/// What `GET /v1/store` says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreReport {
    /// The greatest charter that the node knows.
    pub charter: Option<Charter>,
    /// The node's own part.
    pub standing: Standing,
    /// Why it cannot use the store, or does not back it yet.
    pub trouble: Option<String>,
}

/// What the tasks that greet, supervise and keep share.
#[derive(Debug)]
pub struct Steward {
    pub(super) http: reqwest::Client,
    pub(super) folder: Folder,
    pub(super) listen: SocketAddr,
    pub(super) cluster: String,
    view: Mutex<View>,
    /// Held while the folder changes, so that what is on disk follows the view in order.
    pub(super) disk: tokio::sync::Mutex<()>,
    /// Marked whenever the view has changed.
    pub(super) changed: watch::Sender<()>,
    /// Asks for a round of greetings ahead of time.
    pub(super) hurry: Notify,
}

impl Steward {
    /// Reads the node's disk. Nothing runs yet.
    pub fn new(node: &NodeConfig, seeds: Vec<String>, can_sit: bool, http: reqwest::Client) -> io::Result<Steward> {
        let folder = Folder::open(&node.data)?;
        let host = Host { address: node.address.clone(), machine: node.machine.clone() };
        let me =
            Standing { host, offer: can_sit.then(|| Ticket(random())), sitting: None, leaving: false, caught_up: None };
        let charter = folder.load(CHARTER);
        if charter.is_none() {
            folder.wipe()?;
        }
        Ok(Steward {
            view: Mutex::new(View::new(me, seeds, charter, folder.load(AGES).unwrap_or_default(), Instant::now())),
            cluster: node.cluster.clone(),
            listen: node.listen,
            changed: watch::Sender::new(()),
            disk: Default::default(),
            hurry: Notify::new(),
            http,
            folder,
        })
    }

    /// The view, which must not be held across an `await`.
    pub(super) fn view(&self) -> MutexGuard<'_, View> {
        self.view.lock().expect("a task panicked while it held the view")
    }

    /// Waits until there is a lease, and returns the store that it is for with its members' URLs.
    pub async fn open(&self) -> Result<(Generation, Vec<String>), String> {
        self.wait_for(LEASE_WAIT, |view| (!view.lease_left(Instant::now()).is_zero()).then_some(())).await;
        self.leased()
    }

    /// The store that is under lease at this moment, with its members' URLs, or why there is none.
    pub fn leased(&self) -> Result<(Generation, Vec<String>), String> {
        let view = self.view();
        let charter =
            view.charter().filter(|_| !view.lease_left(Instant::now()).is_zero()).ok_or_else(|| view.excuse())?;
        Ok((charter.generation, charter.voters().map(|seat| seat.host.client_url()).collect()))
    }

    /// Asks to be relieved of seat and roster, and waits until that is done or `limit` has passed.
    pub async fn leave(&self, limit: Duration) {
        self.view().me.leaving = true;
        let is_named = |view: &View| view.charter().is_some_and(|it| it.hosts().any(|host| *host == view.me.host));
        self.wait_for(limit, |view| (!is_named(view)).then_some(())).await;
    }

    /// Looks at the view now and after every change, until something is found.
    pub(super) async fn watch<T>(&self, look: impl Fn(&View) -> Option<T>) -> T {
        let mut changed = self.changed.subscribe();
        loop {
            if let Some(found) = look(&self.view()) {
                return found;
            }
            let _ = changed.changed().await;
        }
    }

    /// The same, for at most `limit`.
    pub(super) async fn wait_for<T>(&self, limit: Duration, look: impl Fn(&View) -> Option<T>) -> Option<T> {
        timeout(limit, self.watch(look)).await.ok()
    }

    /// Notes that this node's member showed a quorum. If that is news, pledges can now be had.
    pub(super) fn saw_quorum(&self, store: Generation, at: Instant) {
        let mut view = self.view();
        let is_news = view.greeting(at).quiet.is_none_or(|quiet| quiet > 2 * GREET_EVERY);
        view.saw_quorum(store, at);
        if is_news {
            self.hurry.notify_one();
        }
    }

    /// Saves and adopts a charter, if it is news.
    pub(super) async fn learn(&self, charter: Option<&Charter>) {
        let Some(charter) = charter.filter(|charter| self.view().is_news(charter)) else { return };
        let _disk = self.disk.lock().await;
        let is_outdated = {
            let view = self.view();
            if !view.is_news(charter) {
                return;
            }
            view.me.sitting.is_none() && view.charter().is_some_and(|old| !super::duty::outlives(old, charter))
        };
        let (folder, copy) = (self.folder.clone(), charter.clone());
        let save = move || if is_outdated { folder.wipe() } else { Ok(()) }.and_then(|()| folder.save(CHARTER, &copy));
        // A node with a full disk must still find the store. If it restarts, it is one more node with an old disk.
        if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
            tracing::warn!(%error, "cannot save the store's charter");
        }
        self.view().adopt(charter.clone(), Instant::now());
        self.changed.send_replace(());
        self.hurry.notify_one();
    }

    /// Counts up the node's [age](super::ages), for ever. While its disk takes no writes, it stays as old as it is.
    pub async fn grow_older(self: Arc<Self>) {
        loop {
            let (began, folder) = (Instant::now(), self.folder.clone());
            let ages = self.view().next_ages(began);
            if let Some(ages) = ages
                && let Ok(Ok(ages)) = tokio::task::spawn_blocking(move || folder.save(AGES, &ages).map(|()| ages)).await
            {
                self.view().saved_ages(&ages);
            }
            sleep(AGE_EVERY.0.max(AGE_EVERY.1 * began.elapsed()).min(AGE_EVERY.1 * AGE_EVERY.0)).await;
        }
    }

    /// Greets whoever is due, for ever. At most one greeting to an address is out at a time.
    pub async fn greet(self: Arc<Self>) {
        let (mut out, mut calls) = (BTreeSet::new(), tokio::task::JoinSet::new());
        // A node outside the roster stays with the one that it has drawn while that serves, and keeps its connection.
        let (mut draw, mut last_leased) = (random() as usize, Instant::now());
        loop {
            while let Some(Ok(address)) = calls.try_join_next() {
                out.remove(&address);
            }
            if self.view().lease_left(Instant::now()) < LEASE / 4 {
                draw = random() as usize;
            }
            let due = self.view().due(draw, Instant::now());
            for address in due.iter().filter(|&address| out.insert(address.clone())) {
                calls.spawn(self.clone().call(address.clone()));
            }
            let _ = timeout(GREET_EVERY, self.hurry.notified()).await;
            // Each call in vain may cost a handshake, and a thousand callers would keep the store from ever starting.
            let (is_insider, is_leased, respite) = {
                let view = self.view();
                (view.is_insider(), !view.lease_left(Instant::now()).is_zero(), view.respite(&due))
            };
            last_leased = if is_insider || is_leased { Instant::now() } else { last_leased };
            if !is_insider {
                let pause = respite.max(last_leased.elapsed() / 2).min(GREET_EVERY_MAX);
                sleep(pause.mul_f64(chance())).await;
            }
            sleep(GREET_EVERY / 25).await;
        }
    }

    async fn call(self: Arc<Self>, address: String) -> String {
        let asked = Instant::now();
        let greeting = self.view().greeting(asked);
        // One who is not answering gets longer, so that a slow network is not taken for a broken one for ever.
        let limit = if self.view().heard(&address).is_some() { GREET_LIMIT } else { 2 * GREET_LIMIT };
        let request = self.http.post(format!("https://{address}/v1/store/greet/{}", self.cluster)).timeout(limit);
        match async { request.json(&greeting).send().await?.error_for_status()?.json::<Answer>().await }.await {
            Ok(answer) => {
                self.learn(answer.greeting.charter.as_ref()).await;
                self.view().answered(&address, asked, answer);
            }
            Err(_) => self.view().unanswered(&address, Instant::now()),
        }
        self.changed.send_replace(());
        address
    }

    /// What the node knows.
    pub fn report(&self) -> StoreReport {
        let trouble = self.leased().err().or_else(|| self.view().immaturity().map(String::from));
        let Greeting { standing, charter, .. } = self.view().greeting(Instant::now());
        StoreReport { charter, standing, trouble }
    }

    /// The routes that the node must serve.
    pub fn routes(self: Arc<Self>) -> Router {
        let greet = post(answer).layer(DefaultBodyLimit::max(GREETING_BYTES_MAX));
        Router::new().route("/v1/store/greet/{cluster}", greet).with_state(self)
    }
}

async fn answer(
    State(steward): State<Arc<Steward>>,
    Path(cluster): Path<String>,
    Json(greeting): Json<Greeting>,
) -> Result<Json<Answer>, (StatusCode, &'static str)> {
    if cluster != steward.cluster {
        return Err((StatusCode::CONFLICT, "this node belongs to another cluster"));
    }
    if greeting.charter.as_ref().is_some_and(|charter| !charter.is_well_formed()) {
        return Err((StatusCode::BAD_REQUEST, "no node writes such a charter"));
    }
    // In a task of its own, since a caller that hangs up must not stop it between the disk and the view.
    let answered = tokio::spawn(async move {
        steward.learn(greeting.charter.as_ref()).await;
        Json(steward.view().answer(&greeting, Instant::now()))
    });
    answered.await.map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, "this node is stopping"))
}
