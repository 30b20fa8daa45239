//! Clients for S3, Google Cloud Storage, Azure and web servers, set up from the environment of this process and its `~/.aws`, never from a job.

use std::cell::RefCell;
use std::collections::HashMap;
use std::error::Error;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::time::Duration;

use futures_util::TryStreamExt;
use ini::Ini;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureAuthorizer, AzureConfigKey, AzureCredentialProvider, MicrosoftAzureBuilder};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder};
use object_store::http::HttpBuilder;
use object_store::multipart::MultipartStore;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider};
use reqwest::StatusCode;
use reqwest::header::{self, CONTENT_LENGTH};
use reqwest::redirect::Policy;
use seamline_io::access;

/// A store that says nothing for this long is asked again, unless `SEAMLINE_STORE_TIMEOUT` gives other seconds.
const SILENCE_SECONDS: f64 = 10.0;
const SHORT_BYTES_MAX: u64 = 1 << 20;
/// No memory can be set aside for an answer that gives no length, such as a listing.
const UNDECLARED_BYTES_MAX: usize = 8 << 20;
const REDIRECTS_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Use {
    Read,
    Write,
    /// With a request for each object, so that each can have a [condition](IF_MATCH).
    DeleteSingly,
}

tokio::task_local! {
    /// The ETag that an object must have if the requests of this task are to touch it, or `*` if it must not exist.
    pub(super) static IF_MATCH: Option<String>;

    /// The same in Google's store, where an object that does not exist has generation 0.
    pub(super) static IF_GENERATION: Option<u64>;
}

/// One client, in the two ways in which it is used. A web server takes no uploads.
#[derive(Clone)]
struct Client {
    objects: Arc<dyn ObjectStore>,
    parts: Option<Arc<dyn MultipartStore>>,
}

impl Client {
    fn of_bucket(store: impl ObjectStore + MultipartStore) -> Client {
        let store = Arc::new(store);
        Client { objects: store.clone(), parts: Some(store) }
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
    let named = ["GOOGLE_APPLICATION_CREDENTIALS", "GOOGLE_SERVICE_ACCOUNT", "AWS_CA_BUNDLE"].map(variable);
    let usual = std::env::home_dir().map(|home| home.join(".config/gcloud/application_default_credentials.json"));
    for path in named.into_iter().flatten().map(PathBuf::from).chain(usual).chain(aws_files().into_iter().flatten()) {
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
    static STORES: LazyLock<Mutex<HashMap<(String, u32), Kept>>> = LazyLock::new(Mutex::default);
    let mut stores = STORES.lock().unwrap();
    // A forked process cannot use its parent's connections.
    let kept = stores.entry((site.to_owned(), std::process::id())).or_default();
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
        let http = client(wanted)?;
        for &each in uses {
            kept.clients.insert(each, new_client(site, each, http.clone())?);
        }
    }
    Ok(kept.clients[&wanted].clone())
}

fn new_client(site: &str, wanted: Use, client: reqwest::Client) -> io::Result<Client> {
    let connector = Connector { client, azure_keys: Arc::default() };
    let store = match site.split_once("://") {
        Some(("gs", bucket)) => {
            Client::of_bucket(google(bucket).with_retry(retries()).with_http_connector(connector).build()?)
        }
        Some(("az", container)) => {
            let store = azure(container).with_retry(retries()).with_http_connector(connector.clone()).build()?;
            connector.azure_keys.get_or_init(|| store.credentials().clone());
            Client::of_bucket(store)
        }
        Some(("s3", bucket)) => {
            let builder =
                if wanted == Use::DeleteSingly { s3(bucket).with_disable_bulk_delete(true) } else { s3(bucket) };
            Client::of_bucket(builder.with_retry(retries()).with_http_connector(connector).build()?)
        }
        _ => {
            let server =
                HttpBuilder::new().with_url(site).with_retry(retries()).with_http_connector(connector).build()?;
            Client { objects: Arc::new(server), parts: None }
        }
    };
    Ok(store)
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn is_on(name: &str) -> Option<bool> {
    variable(name).map(|value| ["yes", "true", "on", "1"].contains(&&*value.to_ascii_lowercase()))
}

/// Takes the variables of AWS's own tools, and the three that GDAL adds.
fn s3(bucket: &str) -> AmazonS3Builder {
    let mut builder = with_profile(AmazonS3Builder::from_env()).with_bucket_name(bucket).with_allow_http(true);
    if let Some(host) = variable("AWS_S3_ENDPOINT") {
        // Plain HTTP is off by default, since anybody on the way can read it. Choose it for a local store that has no
        // certificate. Its gain was not measured, and no journal entry covers it.
        let scheme = if is_on("AWS_HTTPS") == Some(false) { "http" } else { "https" };
        builder = builder.with_endpoint(if host.contains("://") { host } else { format!("{scheme}://{host}") });
    }
    // Off by default, since a private bucket refuses unsigned requests. Turn it on to read a public one without
    // credentials. There is no gain to measure, and no journal entry covers it.
    if is_on("AWS_NO_SIGN_REQUEST") == Some(true) { builder.with_skip_signature(true) } else { builder }
}

/// Takes the variables of Google's own libraries, and GDAL's for a public bucket.
fn google(bucket: &str) -> GoogleCloudStorageBuilder {
    let mut builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket);
    let emulator = variable("STORAGE_EMULATOR_HOST");
    if let Some(host) = &emulator {
        builder = builder.with_base_url(host);
    }
    // Off by default, and for public buckets, like AWS_NO_SIGN_REQUEST above. No journal entry covers it.
    if emulator.is_some() || is_on("GS_NO_SIGN_REQUEST") == Some(true) {
        // Some writes are signed all the same, and would ask the machine's metadata service for a token.
        let no_token = StaticCredentialProvider::new(GcpCredential { bearer: String::new() });
        builder = builder.with_skip_signature(true).with_credentials(Arc::new(no_token));
    }
    builder
}

/// Takes the variables of `object_store`, the connection string of Azure's own tools, and what GDAL adds.
fn azure(container: &str) -> MicrosoftAzureBuilder {
    let mut builder = MicrosoftAzureBuilder::from_env().with_container_name(container).with_allow_http(true);
    if let Some(account) = variable("AZURE_STORAGE_ACCOUNT") {
        builder = builder.with_account(account);
    }
    let connection = variable("AZURE_STORAGE_CONNECTION_STRING").unwrap_or_default();
    for (name, value) in connection.split(';').filter_map(|part| part.split_once('=')) {
        builder = match name {
            "AccountName" => builder.with_account(value),
            "AccountKey" => builder.with_access_key(value),
            "BlobEndpoint" => builder.with_endpoint(value.into()),
            "SharedAccessSignature" => builder.with_config(AzureConfigKey::SasKey, value),
            _ => builder,
        };
    }
    // Off by default, and for public containers, like AWS_NO_SIGN_REQUEST above. No journal entry covers it.
    if is_on("AZURE_NO_SIGN_REQUEST") == Some(true) { builder.with_skip_signature(true) } else { builder }
}

/// The credentials and the configuration of AWS's own tools.
fn aws_files() -> [Option<PathBuf>; 2] {
    [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")].map(|(variable_name, name)| {
        variable(variable_name).map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(".aws").join(name)))
    })
}

/// Fills in, from the profile of AWS's own tools, what the environment has left unsaid.
fn with_profile(mut builder: AmazonS3Builder) -> AmazonS3Builder {
    use AmazonS3ConfigKey::*;
    let profile = variable("AWS_PROFILE").unwrap_or("default".into());
    let files = aws_files().map(|path| Ini::load_from_file_noescape(path?).ok());
    let names = [profile.clone(), format!("profile {profile}")];
    let sections = || files.iter().flatten().flat_map(|file| names.iter().filter_map(|name| file.section(Some(name))));
    let keys =
        [(AccessKeyId, "aws_access_key_id"), (SecretAccessKey, "aws_secret_access_key"), (Token, "aws_session_token")];
    // The three belong together.
    let keys = keys.into_iter().filter(|_| variable("AWS_ACCESS_KEY_ID").is_none());
    for (key, name) in keys.chain([(Region, "region"), (Endpoint, "endpoint_url")]) {
        if let (None, Some(value)) = (builder.get_config_value(&key), sections().find_map(|section| section.get(name)))
        {
            builder = builder.with_config(key, value);
        }
    }
    builder
}

/// A request that is refused at once is given up after about half a minute, and one that hangs after three minutes.
fn retries() -> RetryConfig {
    let init_backoff = Duration::from_millis(50);
    let max_backoff = Duration::from_secs(3);
    let backoff = BackoffConfig { init_backoff, max_backoff, base: 3.0 };
    RetryConfig { backoff, max_retries: 20, retry_timeout: Duration::from_secs(180) }
}

fn client(wanted: Use) -> io::Result<reqwest::Client> {
    // It fails only if the provider is there already.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but the other provider is a large C build")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let chosen = variable("SEAMLINE_STORE_TIMEOUT").and_then(|seconds| seconds.parse().ok());
    let seconds = chosen.filter(|seconds| (0.001..1e6).contains(seconds)).unwrap_or(SILENCE_SECONDS);
    // The wait for an answer includes the time to send the request.
    let silence = Duration::from_secs_f64(seconds) * if wanted == Use::Read { 1 } else { 3 };
    let bundle = variable("AWS_CA_BUNDLE").map(std::fs::read).transpose()?.unwrap_or_default();
    let roots = reqwest::Certificate::from_pem_bundle(&bundle).map_err(io::Error::other)?;
    let builder = || {
        let redirects = Policy::custom(move |hop| match access::url_to_read(hop.url().as_str()) {
            Ok(()) if wanted == Use::Read && hop.previous().len() <= REDIRECTS_MAX => hop.follow(),
            Ok(()) => hop.stop(),
            Err(refusal) => hop.error(refusal),
        });
        reqwest::Client::builder().redirect(redirects).connect_timeout(silence).read_timeout(silence).http1_only()
    };
    // A machine without certificates of its own can still reach a store that needs none.
    let client = builder().tls_certs_merge(roots.clone()).build();
    client.or_else(|_| builder().tls_certs_only(roots).build()).map_err(io::Error::other)
}

/// `object_store`'s own client would follow a redirect anywhere.
#[derive(Clone, Debug)]
struct Connector {
    client: reqwest::Client,
    azure_keys: Arc<OnceLock<AzureCredentialProvider>>,
}

impl Connector {
    /// Adds the task's condition, unless the server says that it knows no such thing.
    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let (Ok(Some(generation)), true) = (IF_GENERATION.try_with(|it| *it), request.method() == "PUT") {
            request.headers_mut().insert("x-goog-if-generation-match", generation.into());
        }
        let is_for_an_upload = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        let is_change = ["DELETE", "PUT"].contains(&request.method().as_str()) || is_for_an_upload;
        let version = IF_MATCH.try_with(Clone::clone).ok().flatten().filter(|_| is_change);
        if let Some(version) = version.and_then(|version| version.parse::<header::HeaderValue>().ok()) {
            let condition = if version == "*" { header::IF_NONE_MATCH } else { header::IF_MATCH };
            let mut conditional = request.clone();
            conditional.headers_mut().insert(condition, version);
            self.sign_again(&mut conditional).await.map_err(|why| HttpError::new(HttpErrorKind::Unknown, why))?;
            let answer = self.client.call(conditional).await?;
            if answer.status() != StatusCode::NOT_IMPLEMENTED {
                return Ok(answer);
            }
        }
        self.client.call(request).await
    }

    /// A signature with the key of an Azure account covers the conditions.
    async fn sign_again(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        let signature = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let account = signature.and_then(|it| Some(it.strip_prefix("SharedKey ")?.split_once(':')?.0.to_owned()));
        let (Some(account), Some(keys)) = (account, self.azure_keys.get()) else { return Ok(()) };
        request.headers_mut().remove(header::AUTHORIZATION);
        AzureAuthorizer::new(&*keys.get_credential().await?, &account).try_authorize(request)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.exchange(request).await.map_err(repeated_if_unanswered)
    }
}

impl Connector {
    /// `object_store` resumes a file that is cut off, but not a listing or a complaint. So short answers are taken
    /// whole here, where a failure is still retried.
    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let answer = self.send(request).await.map_err(final_if_distrusted)?;
        let bytes = answer.headers().get(CONTENT_LENGTH).and_then(|bytes| bytes.to_str().ok()?.parse::<u64>().ok());
        if bytes.is_some_and(|bytes| bytes > SHORT_BYTES_MAX) {
            return Ok(answer);
        }
        let (mut head, body) = answer.into_parts();
        let mut parts = body.bytes_stream();
        let mut body = Vec::new();
        while let Some(part) = parts.try_next().await.map_err(|it| HttpError::new(HttpErrorKind::Interrupted, it))? {
            body.extend_from_slice(&part);
            if body.len() > UNDECLARED_BYTES_MAX {
                let why = io::Error::other("the server sends a long answer without saying how long");
                return Err(HttpError::new(HttpErrorKind::Unknown, why));
            }
        }
        // `object_store` insists on a length, which a server need not give for what it makes up, such as an index.
        head.headers.entry(CONTENT_LENGTH).or_insert(body.len().into());
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// `object_store` would give up on a deletion or a conditional write that may have arrived. All of ours are safe to
/// repeat, as they must be since it does repeat them after an error of the server's.
fn repeated_if_unanswered(error: HttpError) -> HttpError {
    let is_unanswered = matches!(error.kind(), HttpErrorKind::Timeout | HttpErrorKind::Interrupted);
    if is_unanswered { HttpError::new(HttpErrorKind::Request, error) } else { error }
}

/// To ask again does not mend a certificate.
fn final_if_distrusted(error: HttpError) -> HttpError {
    let is_distrusted = root_cause(&error).to_string().contains("certificate");
    if is_distrusted { HttpError::new(HttpErrorKind::Unknown, error) } else { error }
}

pub(super) fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, root_cause)
}
