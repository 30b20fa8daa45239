//! What lies between `object_store` and the [wire](crate::wire): conditions, renewed keys, and which answers are final.

use std::collections::BTreeSet;
use std::error::Error;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{BackoffConfig, ClientOptions, ObjectMeta, RetryConfig};
use reqwest::header::{self, CONTENT_LENGTH};
use reqwest::{Method, StatusCode};

use crate::aws::ProfileKeys;
use crate::markers;
use crate::pages::take_objects;
use crate::regions::Region;
use crate::stray_keys::with_strays_as_folders;
use crate::wire::Wire;

/// An answer that is no longer is given only once all of it has come.
pub const SHORT_BYTES_MAX: u64 = 1 << 20;
/// No memory can be set aside for an answer that gives no length, such as a listing.
const UNDECLARED_BYTES_MAX: usize = 8 << 20;

/// How long a request is repeated, and how long if the server has never answered.
const RETRYING_MAX: Duration = Duration::from_secs(180);
/// `object_store` counts that time from the start of the first try. So one that took this long is repeated here.
const SLOW_TRY: Duration = Duration::from_secs(45);
const FIRST_CONTACT_MAX: Duration = Duration::from_secs(30);
const BACKOFF_MAX: Duration = Duration::from_secs(3);

/// An answer that is given this status has `object_store` repeat the request.
const TO_RETRY: StatusCode = StatusCode::SERVICE_UNAVAILABLE;

tokio::task_local! {
    /// The ETag that an object must have if the requests of this task are to touch it, or `*` if it must not exist.
    pub static IF_MATCH: Option<String>;

    /// The same in Google's store, where an object that does not exist has generation 0.
    pub static IF_GENERATION: Option<u64>;

    /// Has the task's HEAD delete its object, which is then not found. In Azure `object_store` deletes only by batches,
    /// whose parts can be given no condition.
    pub static AS_DELETION: ();

    /// Marks the task's requests as second tries of late ones, so that whoever counts a store's requests can tell them apart.
    pub static AS_HEDGE: ();

    /// Has the task's writes fail with [`NoRoom`], where they would wait for room.
    pub static UNLESS_FULL: ();

    /// Takes the objects on the task's page of a listing, if they can be [read quickly](take_objects).
    pub static LISTED: Arc<Mutex<Vec<ObjectMeta>>>;

    /// Takes the body of the task's last answer, of which `object_store` tells too little.
    pub static ANSWER: Arc<Mutex<Vec<u8>>>;
}

pub fn retries() -> RetryConfig {
    let backoff = BackoffConfig { init_backoff: Duration::from_millis(50), max_backoff: BACKOFF_MAX, base: 3.0 };
    RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: RETRYING_MAX }
}

/// So some servers answer a range that reaches beyond the end, and all of them any range of an empty file. Some ignore a
/// range that counts from the end.
#[derive(Debug, thiserror::Error)]
#[error("the server refuses a range of bytes with {0}")]
pub struct RangeRefused(StatusCode);

/// So some web servers answer for a file that they do not have.
#[derive(Debug, thiserror::Error)]
#[error("the server answers 400 Bad Request")]
pub struct BadRequest;

/// The store has refused a write, since its disk or the bucket's quota is used up.
#[derive(Debug, thiserror::Error)]
#[error("it is full")]
pub struct NoRoom;

/// What Ceph and MinIO call that. Others only give the status 507.
const QUOTA_CODES: [&str; 2] = ["QuotaExceeded", "XMinioAdminBucketQuotaExceeded"];

/// The code in the `<Error>` that a store has answered with, and the region that it names.
#[derive(Clone)]
struct ErrorCode(String, Option<String>);

impl ErrorCode {
    fn of(body: &[u8]) -> Option<ErrorCode> {
        let document = roxmltree::Document::parse(str::from_utf8(body).ok()?.trim_start()).ok()?;
        let error = Some(document.root_element()).filter(|root| root.has_tag_name("Error"))?;
        let field = |name| error.children().find(|child| child.has_tag_name(name))?.text().map(String::from);
        Some(ErrorCode(field("Code").unwrap_or_default(), field("Region")))
    }
}

/// `object_store` would take any other document for a listing of nothing.
fn is_a_listing(body: &[u8]) -> bool {
    let root = body.split(|&byte| byte == b'<').skip(1).find(|tag| !matches!(tag.first(), Some(b'?' | b'!')));
    root.is_some_and(|tag| tag.starts_with(b"List") || tag.starts_with(b"EnumerationResults"))
}

/// `object_store` panics if the answer to a batch of deletions has an error for a key that it has not asked for.
fn blames_another_key(request: &[u8], answer: &[u8]) -> bool {
    let keys = |body: &[u8], entry: &str| {
        let document = roxmltree::Document::parse(str::from_utf8(body).ok()?.trim_start()).ok()?;
        let fields = document.descendants().filter(|it| it.has_tag_name(entry)).flat_map(|it| it.children());
        let keys = fields.filter(|it| it.has_tag_name("Key")).map(|it| it.text().unwrap_or_default().to_owned());
        Some(BTreeSet::from_iter(keys))
    };
    keys(answer, "Error").zip(keys(request, "Object")).is_some_and(|(blamed, asked)| !blamed.is_subset(&asked))
}

/// `object_store` takes the answer to a write for a failure if it has one of these words, even in the object's name.
fn with_harmless_names(body: Vec<u8>) -> Vec<u8> {
    match String::from_utf8(body) {
        Ok(text) if text.trim_start().starts_with('<') => {
            text.replace("SlowDown", "&#83;lowDown").replace("InternalError", "&#73;nternalError").into()
        }
        other => other.map_or_else(|it| it.into_bytes(), String::into_bytes),
    }
}

/// Makes a request, and repeats it if it has failed after a [slow try](SLOW_TRY).
async fn repeating_a_slow_try<T, F: Future<Output = T>>(
    mut request: impl FnMut() -> F,
    is_passing: fn(&T) -> bool,
) -> T {
    let began = tokio::time::Instant::now();
    let mut outcome = request().await;
    let first = began.elapsed();
    while first > SLOW_TRY && is_passing(&outcome) && began.elapsed() - first < RETRYING_MAX {
        tokio::time::sleep(BACKOFF_MAX).await;
        outcome = request().await;
    }
    outcome
}

fn is_passing(outcome: &Result<HttpResponse, HttpError>) -> bool {
    match outcome {
        Ok(answer) => answer.status().is_server_error() || matches!(answer.status().as_u16(), 408 | 429),
        Err(error) => error.kind() != HttpErrorKind::Unknown,
    }
}

/// Keys with which a request may have to be signed again.
#[derive(Debug)]
pub enum Keys {
    Azure(AzureCredentialProvider),
    AwsProfile(Arc<ProfileKeys>),
}

/// The best that a server has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Contact {
    #[default]
    Untried,
    Failing {
        since: Instant,
        last: Instant,
    },
    Answered,
    Served,
}

/// `object_store`'s own client would follow a redirect anywhere.
#[derive(Clone, Debug)]
pub struct Connector {
    wire: Wire,
    pub keys: Arc<OnceLock<Keys>>,
    pub region: Arc<Region>,
    contact: Arc<Mutex<Contact>>,
    is_for_a_web_server: bool,
}

impl Connector {
    pub fn new(wire: Wire) -> Connector {
        Connector {
            wire,
            keys: Arc::default(),
            region: Arc::default(),
            contact: Arc::default(),
            is_for_a_web_server: false,
        }
    }

    /// The keys of such a one are quoted already, since only the server knows which spellings of a path are the same.
    pub fn for_a_web_server(self) -> Connector {
        Connector { is_for_a_web_server: true, ..self }
    }

    /// Adds the task's condition, unless the server says that it knows no such thing.
    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let (Ok(Some(generation)), true) =
            (IF_GENERATION.try_with(|it| *it), ["DELETE", "PUT"].contains(&request.method().as_str()))
        {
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
            let answer = self.wire.call(conditional).await?;
            if answer.status() != StatusCode::NOT_IMPLEMENTED {
                return Ok(answer);
            }
        }
        self.wire.call(request).await
    }

    /// A signature with the key of an Azure account covers the conditions.
    async fn sign_again(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        let signature = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let account = signature.and_then(|it| Some(it.strip_prefix("SharedKey ")?.split_once(':')?.0.to_owned()));
        let (Some(account), Some(Keys::Azure(keys))) = (account, self.keys.get()) else { return Ok(()) };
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
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_deletion = AS_DELETION.try_with(|()| request.method() == Method::HEAD).unwrap_or(false);
        if is_deletion {
            *request.method_mut() = Method::DELETE;
        }
        if self.is_for_a_web_server && request.uri().path().contains("%25") {
            let quoted_once = request.uri().to_string().replace("%25", "%").parse();
            *request.uri_mut() =
                quoted_once.map_err(|why: http::uri::InvalidUri| HttpError::new(HttpErrorKind::Unknown, why))?;
        }
        if AS_HEDGE.try_with(|()| ()).is_ok() {
            request.headers_mut().insert("seamline-hedge", 1.into());
        }
        if let Some(uri) = markers::uri_with_marker(request.uri()) {
            *request.uri_mut() = uri;
            self.region.sign_again(&mut request).await.map_err(|why| HttpError::new(HttpErrorKind::Unknown, why))?;
        }
        let mut answer = repeating_a_slow_try(|| self.try_once(request.clone()), is_passing).await?;
        if is_deletion && answer.status().is_success() {
            *answer.status_mut() = StatusCode::NOT_FOUND;
        }
        Ok(answer)
    }
}

impl Connector {
    async fn try_once(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let unsigned = |why| HttpError::new(HttpErrorKind::Unknown, why);
        let original = request.clone();
        let region = self.region.redirect(&mut request).await.map_err(unsigned)?;
        let mut answer = self.exchange(request.clone()).await?;
        let named = answer.extensions().get::<ErrorCode>().and_then(|code| code.1.as_deref());
        if self.region.learn_from(&answer, named, region.as_deref()) {
            request = original;
            self.region.redirect(&mut request).await.map_err(unsigned)?;
            answer = self.exchange(request.clone()).await?;
        }
        if let (StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN, Some(Keys::AwsProfile(keys))) =
            (answer.status(), self.keys.get())
            && keys.renew(&mut request).await.is_some()
        {
            answer = self.exchange(request.clone()).await?;
        }
        let code = answer.extensions_mut().remove::<ErrorCode>();
        let is_full = answer.status() == StatusCode::INSUFFICIENT_STORAGE
            || code.as_ref().is_some_and(|code| QUOTA_CODES.contains(&&*code.0));
        if is_full && UNLESS_FULL.try_with(|()| ()).is_ok() {
            return Err(HttpError::new(HttpErrorKind::Unknown, NoRoom));
        }
        let may_be_renewed =
            matches!(self.keys.get(), Some(Keys::AwsProfile(_))) && *self.contact.lock().unwrap() == Contact::Served;
        let has_token = request.headers().contains_key("x-amz-security-token");
        let counts_from_the_end =
            request.headers().get(header::RANGE).is_some_and(|it| it.as_bytes().starts_with(b"bytes=-"));
        let status = match (answer.status().as_u16(), code.as_ref().map(|code| &*code.0)) {
            // S3 sends the status of a long request before it knows the outcome.
            (200, Some(_))
            | (400, Some("RequestTimeout"))
            | (409, Some("ConditionalRequestConflict" | "OperationAborted")) => TO_RETRY,
            (400, Some("ExpiredToken")) if may_be_renewed => TO_RETRY,
            // The answer to a HEAD has no body to give the code.
            (400, None) if may_be_renewed && request.method() == Method::HEAD && has_token => TO_RETRY,
            (400, Some("ExpiredToken")) => StatusCode::FORBIDDEN,
            (400 | 416, _) if request.headers().contains_key(header::RANGE) => {
                return Err(HttpError::new(HttpErrorKind::Unknown, RangeRefused(answer.status())));
            }
            (200, None) if counts_from_the_end => {
                return Err(HttpError::new(HttpErrorKind::Unknown, RangeRefused(answer.status())));
            }
            (400, _) if self.is_for_a_web_server => return Err(HttpError::new(HttpErrorKind::Unknown, BadRequest)),
            (410, _) if self.is_for_a_web_server => StatusCode::NOT_FOUND,
            (501, _) => {
                return Err(HttpError::new(HttpErrorKind::Unknown, io::Error::other(answer.status().to_string())));
            }
            _ => answer.status(),
        };
        *answer.status_mut() = status;
        Ok(answer)
    }

    /// `object_store` resumes a file that is cut off, but not a listing or a complaint. So short answers are taken
    /// whole here, where a failure is still retried.
    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (is_read, began) = (request.method().is_safe(), Instant::now());
        let has_body = request.method() != Method::HEAD;
        let query = request.uri().query().unwrap_or_default().to_owned();
        let is_azure = query.split('&').any(|pair| pair == "comp=list");
        let is_listing = is_azure || query.split('&').any(|pair| pair == "list-type=2");
        let batch = request.body().as_bytes().filter(|_| request.uri().query() == Some("delete")).cloned();
        let answer = self.note_contact(self.send(request).await, began)?;
        let bytes = answer.headers().get(CONTENT_LENGTH).and_then(|bytes| bytes.to_str().ok()?.parse::<u64>().ok());
        if bytes.is_some_and(|bytes| bytes > SHORT_BYTES_MAX) && !is_listing {
            return Ok(answer);
        }
        let (mut head, body) = answer.into_parts();
        let mut parts = body.bytes_stream();
        let mut body = Vec::with_capacity(bytes.filter(|_| has_body).unwrap_or(0).min(SHORT_BYTES_MAX) as usize);
        while let Some(part) = parts.try_next().await.map_err(|it| HttpError::new(HttpErrorKind::Interrupted, it))? {
            body.extend_from_slice(&part);
            if bytes.is_none() && body.len() > UNDECLARED_BYTES_MAX {
                let why = io::Error::other("the server sends a long answer without saying how long");
                return Err(HttpError::new(HttpErrorKind::Unknown, why));
            }
        }
        // `object_store` insists on a length, which a server need not give for what it makes up, such as an index.
        head.headers.entry(CONTENT_LENGTH).or_insert(body.len().into());
        if let Some(code) = (!is_read || !head.status.is_success()).then(|| ErrorCode::of(&body)).flatten() {
            head.extensions.insert(code);
        } else if is_listing && head.status.is_success() && !is_a_listing(&body) {
            head.status = TO_RETRY;
        } else if is_listing {
            body = markers::with_token(body, &query).map_err(|why| HttpError::new(HttpErrorKind::Unknown, why))?;
            let _ = LISTED.try_with(|listed| {
                let (objects, rest) = (!is_azure).then(|| take_objects(&body)).flatten().unzip();
                *listed.lock().unwrap() = objects.unwrap_or_default();
                rest.into_iter().for_each(|rest| body = rest);
            });
            body = with_strays_as_folders(body, is_azure);
        } else if batch.is_some_and(|batch| blames_another_key(&batch, &body)) {
            let why = io::Error::other("the store has failed to delete an object that it was not asked to");
            return Err(HttpError::new(HttpErrorKind::Unknown, why));
        } else if !is_read {
            body = with_harmless_names(body);
        }
        let _ = ANSWER.try_with(|answer| answer.lock().unwrap().clone_from(&body));
        Ok(HttpResponse::from_parts(head, body.into()))
    }

    /// A server that has never answered is most likely a mistyped one, so its failures soon become final.
    fn note_contact(
        &self,
        outcome: Result<HttpResponse, HttpError>,
        began: Instant,
    ) -> Result<HttpResponse, HttpError> {
        let mut contact = self.contact.lock().unwrap();
        *contact = match (&outcome, *contact) {
            (Ok(answer), _) if matches!(answer.status().as_u16(), 200..300 | 404 | 412) => Contact::Served,
            (_, known @ (Contact::Answered | Contact::Served)) => known,
            (Ok(_), _) => Contact::Answered,
            (Err(_), Contact::Failing { since, last }) if began < last + 2 * BACKOFF_MAX => {
                Contact::Failing { since, last: Instant::now() }
            }
            (Err(_), _) => Contact::Failing { since: began, last: Instant::now() },
        };
        let is_final = matches!(*contact, Contact::Failing { since, .. } if since.elapsed() > FIRST_CONTACT_MAX);
        outcome.map_err(|error| if is_final { HttpError::new(HttpErrorKind::Unknown, error) } else { error })
    }
}

pub fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, root_cause)
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Whether a request succeeds whose first try takes so many seconds, and that then fails for so many more.
    async fn outlasts(first: u64, failing: u64) -> bool {
        let began = Instant::now();
        let request = || async move {
            sleep(Duration::from_secs(first).saturating_sub(began.elapsed())).await;
            began.elapsed() > Duration::from_secs(first + failing)
        };
        repeating_a_slow_try(request, |is_served| !is_served).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_request_is_repeated_for_three_minutes_from_its_failure() {
        assert_eq!([outlasts(190, 1).await, outlasts(190, 170).await, outlasts(190, 200).await], [true, true, false]);
    }
}
