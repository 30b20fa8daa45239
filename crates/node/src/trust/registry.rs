//! How every node comes to know the users.
//!
//! The store has the table, and each node a copy on its disk. A change is confirmed once it is in the store and on most
//! nodes. Whenever a node reads the store it merges both ways, so a store that was lost or rolled back is made whole
//! again. A node believes its copy only after it has read the store once, and reads it again before it goes by a copy
//! older than [`FRESH`]. If the store does not answer then, the copy has to do: users can still ask why.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use futures_util::{StreamExt, stream};
use seamline_protocol::{Address, Membership, StoreOp, StoreReply};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::users::Table;
use super::{Credentials, Token, User};
use crate::api::Error;
use crate::disk::replace_file;
use crate::driver::Driver;
use crate::etcd::Etcd;
use crate::machine::{chance, since_1970};

/// In the store, and on the disk.
const NAME: &str = "users";
const NEWS_PATH: &str = "/seamline.v1.Peer/Users";

const FRESH: Duration = Duration::from_secs(2);

/// How long a request waits for the store. It is well within what a client allows a node that is alive.
const STORE_WAIT: Duration = Duration::from_secs(1);
const NEWS_LIMIT: Duration = Duration::from_secs(3);

/// Unasked, all nodes together read the store about this often, to find out whether it has lost anything.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// All that is kept of a token.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TokenHash(String);

impl TokenHash {
    fn of(token: &Token) -> TokenHash {
        TokenHash(blake3::hash(token.reveal().as_bytes()).to_string())
    }
}

pub(crate) struct Registry {
    credentials: Credentials,
    operator: TokenHash,
    store: Arc<Etcd>,
    http: reqwest::Client,
    table: Mutex<Table>,
    /// Held while the file is written, so that an older copy cannot replace a newer.
    file: Mutex<PathBuf>,
    has_caught_up: AtomicBool,
    /// When a request last waited for the store.
    asked: tokio::sync::Mutex<Option<Instant>>,
}

impl Registry {
    pub fn new(credentials: Credentials, store: Arc<Etcd>, http: reqwest::Client, data: PathBuf) -> Arc<Registry> {
        let file = data.join(NAME);
        let table = unseal(&credentials, &std::fs::read(&file).unwrap_or_default());
        let (operator, (has_caught_up, asked)) = (TokenHash::of(&credentials.operator_token()), Default::default());
        let (table, file) = (table.into(), file.into());
        Arc::new(Registry { credentials, operator, store, http, table, file, has_caught_up, asked })
    }

    /// The hash of a token that this cluster gave out.
    pub fn check_token(&self, text: &str) -> Option<TokenHash> {
        text.parse().ok().filter(|token| self.credentials.has_made(token)).as_ref().map(TokenHash::of)
    }

    /// What a browser keeps in place of a token.
    pub fn open_session(&self, hash: &TokenHash, lasting: Duration) -> String {
        let content = format!("{}.{}", hash.0, (since_1970() + lasting).as_secs());
        format!("{content}.{}", self.credentials.seal("session", content.as_bytes()))
    }

    /// The hash of the token that a session was opened with, unless it has run out.
    pub fn check_session(&self, text: &str) -> Option<TokenHash> {
        let (content, seal) = text.rsplit_once('.')?;
        let is_ours = blake3::Hash::from_hex(seal).ok()? == self.credentials.seal("session", content.as_bytes());
        let (hash, end) = content.split_once('.').filter(|_| is_ours)?;
        (since_1970().as_secs() < end.parse().ok()?).then(|| TokenHash(hash.into()))
    }

    pub async fn user(self: &Arc<Self>, hash: &TokenHash) -> Result<User, Error> {
        if *hash == self.operator {
            return Ok(User::first_operator());
        }
        self.freshen().await;
        match self.table.lock().unwrap().0.get(hash) {
            Some(user) if user.revoked => Err(Error::Unauthorized(format!("this token of {} was revoked", user.name))),
            Some(user) if self.has_caught_up.load(Relaxed) => Ok(user.clone()),
            _ => {
                Err(Error::Unavailable("this node has not yet heard from the store whether that token is good".into()))
            }
        }
    }

    pub async fn list(self: &Arc<Self>) -> Result<Vec<User>, Error> {
        Ok(self.exchange(|_| Ok(())).await?.list())
    }

    /// To repeat it with the same `key` gives the same token.
    pub async fn add(self: &Arc<Self>, user: &User, key: &str, membership: Membership) -> Result<Token, Error> {
        let token = self.credentials.token(&format!("{}/{key}", user.name));
        let table = self.exchange(|table| table.add(&TokenHash::of(&token), user)).await?;
        self.announce(&table, membership).await.map(|()| token)
    }

    pub async fn revoke(self: &Arc<Self>, name: &str, membership: Membership) -> Result<(), Error> {
        self.announce(&self.exchange(|table| table.revoke(name)).await?, membership).await
    }

    /// Looks at the store now and then, for ever.
    pub async fn tend(self: Arc<Self>, driver: Driver) {
        loop {
            sleep(FRESH.max(LOOK_EVERY * driver.membership().await.members.len() as u32).mul_f64(0.5 + chance())).await;
            // A newcomer reads it even if nobody asks: it may one day be the only node left that knows.
            if !self.has_caught_up.load(Relaxed) || !self.table.lock().unwrap().0.is_empty() {
                let _ = self.exchange(|_| Ok(())).await;
            }
        }
    }

    /// Where other nodes announce changes.
    pub fn routes(self: Arc<Self>) -> Router {
        let take = async |State(registry): State<Arc<Registry>>, sealed: bytes::Bytes| {
            registry.table.lock().unwrap().merge(&unseal(&registry.credentials, &sealed));
            registry.save().await
        };
        Router::new().route(NEWS_PATH, post(take)).with_state(self)
    }

    async fn freshen(self: &Arc<Self>) {
        let mut asked = self.asked.lock().await;
        if asked.is_none_or(|then| then.elapsed() > FRESH) {
            // In a task of its own, so that a slow store's answer still serves the next request.
            let registry = self.clone();
            let _ = timeout(STORE_WAIT, tokio::spawn(async move { registry.exchange(|_| Ok(())).await })).await;
            *asked = Some(Instant::now());
        }
    }

    /// Merges the store's table with ours, changes it, and gives what the store then has.
    async fn exchange(self: &Arc<Self>, change: impl Fn(&mut Table) -> Result<(), Error>) -> Result<Table, Error> {
        let apply = async |op| self.store.apply(&op).await.map_err(Error::Unavailable);
        let StoreReply::Values(mut values) = apply(StoreOp::Read(NAME.into())).await? else { unreachable!("a read") };
        let expect = values.pop().map(|(_, value)| value);
        let stored = unseal(&self.credentials, expect.as_deref().unwrap_or_default());
        let mut table = self.learn(&stored).await;
        self.has_caught_up.store(true, Relaxed);
        change(&mut table)?;
        if table != stored {
            let put = vec![(NAME.into(), seal(&self.credentials, &table).into())];
            if apply(StoreOp::Swap { key: NAME.into(), expect, put, delete: vec![] }).await?
                != StoreReply::Swapped(true)
            {
                return Err(Error::Unavailable("the users were changed meanwhile; ask again".into()));
            }
        }
        Ok(self.learn(&table).await)
    }

    /// Merges a table into ours, and gives the result.
    async fn learn(self: &Arc<Self>, other: &Table) -> Table {
        let (before, after) = {
            let mut table = self.table.lock().unwrap();
            let before = table.clone();
            table.merge(other);
            (before, table.clone())
        };
        if before != after
            && let Err(error) = self.clone().save().await
        {
            tracing::warn!(%error);
        }
        after
    }

    async fn save(self: Arc<Self>) -> Result<(), Error> {
        let write = move || {
            let file = self.file.lock().unwrap();
            let sealed = seal(&self.credentials, &self.table.lock().unwrap());
            replace_file(&file, sealed)
        };
        let written = tokio::task::spawn_blocking(write).await.unwrap_or_else(|why| Err(why.into()));
        written.map_err(|why| Error::Unavailable(format!("the users cannot be saved: {why}")))
    }

    /// Gives the table to every node that is up, and insists that most have it on disk. So must most of the roster, or
    /// the other side of a cut could found a store that has never heard of the change.
    async fn announce(&self, table: &Table, membership: Membership) -> Result<(), Error> {
        let sealed = bytes::Bytes::from(seal(&self.credentials, table));
        let up = membership.members.into_iter().filter(|member| member.up);
        let up: Vec<Address> = up.map(|member| member.profile.address).collect();
        let tell = |address: Address| {
            let request = self.http.post(format!("https://{address}{NEWS_PATH}")).body(sealed.clone());
            async move { request.timeout(NEWS_LIMIT).send().await.ok()?.status().is_success().then_some(address) }
        };
        let answers = stream::iter(up.clone()).map(tell).buffer_unordered(64);
        let saved: Vec<Address> = answers.filter_map(std::future::ready).collect().await;
        let is_carried = self.store.roster().is_none_or(|roster| roster.is_carried(|address| saved.contains(address)));
        let too_few = || Error::Unavailable(format!("only {} nodes have saved the change; ask again", saved.len()));
        (2 * saved.len() > up.len() && is_carried).then_some(()).ok_or_else(too_few)
    }
}

/// The seal finds a damaged disk, and keeps whoever else can write to the store from giving themselves a role.
fn seal(credentials: &Credentials, table: &Table) -> String {
    let json = serde_json::to_string(table).expect("a table is plain data");
    format!("{}\n{json}", credentials.seal(NAME, json.as_bytes()))
}

/// What no node wrote is an empty table.
fn unseal(credentials: &Credentials, sealed: &[u8]) -> Table {
    let read = || {
        let (seal, json) = str::from_utf8(sealed).ok()?.split_once('\n')?;
        let is_ours = blake3::Hash::from_hex(seal).ok()? == credentials.seal(NAME, json.as_bytes());
        serde_json::from_str(json).ok().filter(|_| is_ours)
    };
    read().unwrap_or_default()
}
