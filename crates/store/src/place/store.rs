//! Clients for S3, Google Cloud Storage, Azure and web servers, set up from the environment of this process and its `~/.aws`, never from a job.

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use object_store::ObjectStore;
use object_store::aws::S3CopyIfNotExists;
use object_store::azure::AzureConfigKey;
use object_store::http::HttpBuilder;
use object_store::list::PaginatedListStore;
use object_store::multipart::MultipartStore;
use seamline_io::PerProcess;

use crate::environment::{check_endpoint, variable};
pub(super) use crate::transport::{ANSWER, AS_DELETION, IF_GENERATION, IF_MATCH, root_cause};
use crate::transport::{Connector, Keys, retries};
use crate::wire::Wire;
use crate::{aws, azure, google};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Use {
    Read,
    Write,
    /// With a request for each object, so that each can have a [condition](IF_MATCH).
    DeleteSingly,
}

/// One client, in the ways in which it is used. A web server takes no uploads, and gives no listings.
#[derive(Clone)]
struct Client {
    objects: Arc<dyn ObjectStore>,
    parts: Option<Arc<dyn MultipartStore>>,
    pages: Option<Arc<dyn PaginatedListStore>>,
}

impl Client {
    fn of_bucket(store: impl ObjectStore + MultipartStore + PaginatedListStore) -> Client {
        let store = Arc::new(store);
        Client { objects: store.clone(), parts: Some(store.clone()), pages: Some(store) }
    }
}

/// The client for `s3://BUCKET`, `gs://BUCKET`, `az://CONTAINER` or `https://HOST`.
pub(super) fn connect(site: &str, wanted: Use) -> io::Result<Arc<dyn ObjectStore>> {
    Ok(kept_client(site, wanted)?.objects)
}

/// The same, for multipart uploads.
pub(super) fn connect_for_parts(site: &str) -> io::Result<Arc<dyn MultipartStore>> {
    kept_client(site, Use::Write)?.parts.ok_or(io::ErrorKind::Unsupported.into())
}

/// The same, for listings.
pub(super) fn connect_for_pages(site: &str) -> io::Result<Arc<dyn PaginatedListStore>> {
    kept_client(site, Use::Read)?.pages.ok_or(io::ErrorKind::Unsupported.into())
}

/// How often the settings may have changed.
static EPOCH: AtomicU64 = AtomicU64::new(0);

/// Says that the environment, or a file of keys, may have changed. A program that hosts us says so with each call.
pub fn reread_store_settings() {
    EPOCH.fetch_add(1, Ordering::SeqCst);
}

/// A digest of all that a client is set up from.
fn settings() -> u64 {
    let mut hasher = DefaultHasher::new();
    std::env::vars_os().for_each(|pair| pair.hash(&mut hasher));
    let named = ["GOOGLE_SERVICE_ACCOUNT", "AWS_CA_BUNDLE"].map(variable);
    let usual = google::default_credentials();
    for path in named.into_iter().flatten().map(PathBuf::from).chain(usual).chain(aws::files().into_iter().flatten()) {
        // A pipe can be read only once.
        path.is_file().then(|| std::fs::read(path).ok()).hash(&mut hasher);
    }
    hasher.finish()
}

/// The sites that a piece of work has used, each with a copy of its [`Kept::holders`].
#[derive(Clone, Default)]
pub struct Held(Option<Arc<Mutex<Holds>>>);

type Holds = HashMap<String, Arc<()>>;

thread_local!(static HELD: RefCell<Held> = RefCell::default());

impl Held {
    /// Those of the work that this thread is doing.
    pub fn here() -> Held {
        HELD.with_borrow(Held::clone)
    }

    /// Has this thread do a part of that work.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let earlier = HELD.replace(self.clone());
        let result = work();
        HELD.set(earlier);
        result
    }
}

/// Keeps each bucket that the work uses at its store until the work ends, unless other such work begins to use it.
pub fn holding_stores<T>(work: impl FnOnce() -> T) -> T {
    Held(Some(Arc::default())).during(work)
}

#[derive(Default)]
struct Kept {
    clients: HashMap<Use, Client>,
    settings: u64,
    /// When those were last looked at.
    epoch: Option<u64>,
    holders: Arc<()>,
}

/// A client is kept, and with it its connections, until its settings change.
fn kept_client(site: &str, wanted: Use) -> io::Result<Client> {
    static STORES: PerProcess<HashMap<String, Kept>> = PerProcess::new(HashMap::new);
    let mut stores = STORES.lock().unwrap();
    let kept = stores.entry(site.to_owned()).or_default();
    let is_first_use =
        Held::here().0.is_some_and(|held| held.lock().unwrap().insert(site.to_owned(), kept.holders.clone()).is_none());
    let epoch = Some(EPOCH.load(Ordering::SeqCst));
    if is_first_use || (kept.epoch != epoch && Arc::strong_count(&kept.holders) == 1) {
        let settings = settings();
        if kept.settings != settings {
            kept.clients.clear();
        }
        (kept.settings, kept.epoch) = (settings, epoch);
    }
    if !kept.clients.contains_key(&wanted) {
        // A job deletes only at its end, when the settings may be those of another.
        let uses: &[Use] = if wanted == Use::Read { &[Use::Read] } else { &[Use::Write, Use::DeleteSingly] };
        let http = Wire::new(wanted == Use::Read)?;
        for &each in uses {
            kept.clients.insert(each, new_client(site, each, http.clone())?);
        }
    }
    Ok(kept.clients[&wanted].clone())
}

fn new_client(site: &str, wanted: Use, wire: Wire) -> io::Result<Client> {
    let connector = Connector::new(wire.clone());
    let keys = connector.keys.clone();
    let store = match site.split_once("://") {
        Some(("gs", bucket)) => {
            let builder = google::builder(bucket, wire)?;
            Client::of_bucket(builder.with_retry(retries()).with_http_connector(connector).build()?)
        }
        Some(("az", container)) => {
            let builder = azure::builder(container);
            check_endpoint(builder.get_config_value(&AzureConfigKey::Endpoint), "the endpoint of the Azure account")?;
            let store = builder.with_retry(retries()).with_http_connector(connector).build()?;
            keys.get_or_init(|| Keys::Azure(store.credentials().clone()));
            Client::of_bucket(store)
        }
        Some(("s3", bucket)) => {
            let (mut builder, of_profile) = aws::builder(bucket)?;
            if let Some(of_profile) = of_profile {
                keys.get_or_init(|| Keys::AwsProfile(of_profile));
            }
            if wanted == Use::DeleteSingly {
                builder = builder.with_disable_bulk_delete(true);
            }
            builder = builder.with_copy_if_not_exists(S3CopyIfNotExists::Multipart);
            let (configured, region) = (aws::region(&builder), connector.region.clone());
            let store = builder.with_retry(retries()).with_http_connector(connector).build()?;
            region.configured.get_or_init(|| (configured, store.credentials().clone()));
            Client::of_bucket(store)
        }
        _ => {
            let connector = connector.for_a_web_server();
            let server =
                HttpBuilder::new().with_url(site).with_retry(retries()).with_http_connector(connector).build()?;
            Client { objects: Arc::new(server), parts: None, pages: None }
        }
    };
    Ok(store)
}
