//! One request and its answer. A transfer may take any time, as long as it moves.

use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody};
use reqwest::StatusCode;
use reqwest::header::CONTENT_LENGTH;
use reqwest::redirect::Policy;
use seamline_io::access;
use seamline_io::pulse::{self, Pulse};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{sleep, timeout};

use crate::congestion::Window;
use crate::environment::variable;

/// A store that says nothing for this long is asked again, unless `SEAMLINE_STORE_TIMEOUT` gives other seconds.
const SILENCE_SECONDS: f64 = 10.0;
const REDIRECTS_MAX: usize = 5;

/// A request's body is handed to the connection in such pieces, each of which shows that it moves.
const PIECE_BYTES: usize = 16 << 10;

/// A write that has stood still for so long may be [hedged](hedge_requests), and no two are within that time.
const HEDGE_AFTER: Duration = Duration::from_secs(8);

/// When this process has last hedged a write, or was told to.
static LAST_HEDGE: Mutex<Option<Instant>> = Mutex::new(None);

/// From now on, a write that stands still is sent again beside its first try. It is for a process that is taken for hung
/// before that try would be given up. A slow store loses nothing by it, and gets hardly more requests.
///
/// A whole cluster may be waiting for such a process, so its small requests are hedged as soon as they are late.
pub fn hedge_requests() {
    LAST_HEDGE.lock().unwrap().get_or_insert_with(Instant::now);
}

pub fn is_hedging() -> bool {
    LAST_HEDGE.lock().unwrap().is_some()
}

fn may_hedge() -> bool {
    let mut last = LAST_HEDGE.lock().unwrap();
    last.as_mut().filter(|last| last.elapsed() >= HEDGE_AFTER).map(|last| *last = Instant::now()).is_some()
}

tokio::task_local! {
    /// That of the work which waits for this task's requests. It beats whenever they move.
    pub static PULSE: Pulse;

    /// It is set when a reader has come to wait for this task, which was begun [ahead](Pulse::can_wait).
    pub static AWAITED: Arc<SetOnce<()>>;
}

/// Returns as soon as somebody waits for this task's requests.
pub async fn until_awaited() {
    if PULSE.try_with(Pulse::can_wait).unwrap_or(false) {
        AWAITED.try_with(Arc::clone).unwrap_or_default().wait().await;
    }
}

#[derive(Clone, Debug)]
pub struct Wire {
    pub client: reqwest::Client,
    /// The longest that a transfer may stand still.
    pub silence: Duration,
    /// That of one for reading.
    window: Option<Arc<Window>>,
}

impl Wire {
    /// Only one for reading follows redirects, and only to where this process may read.
    pub fn new(is_for_reading: bool) -> io::Result<Wire> {
        // It fails only if the provider is there already.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but the other provider is a large C build")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let chosen = variable("SEAMLINE_STORE_TIMEOUT").and_then(|seconds| seconds.parse().ok());
        let seconds = chosen.filter(|seconds| (0.001..1e6).contains(seconds)).unwrap_or(SILENCE_SECONDS);
        // The end of a body leaves the system's buffers unseen, and a store takes its time to make it durable.
        let silence = Duration::from_secs_f64(seconds) * if is_for_reading { 1 } else { 3 };
        let bundle = variable("AWS_CA_BUNDLE").map(std::fs::read).transpose()?.unwrap_or_default();
        let roots = reqwest::Certificate::from_pem_bundle(&bundle).map_err(io::Error::other)?;
        let builder = || {
            let redirects = Policy::custom(move |hop| match access::url_to_read(hop.url().as_str()) {
                Ok(()) if is_for_reading && hop.previous().len() <= REDIRECTS_MAX => hop.follow(),
                Ok(()) => hop.stop(),
                Err(refusal) => hop.error(refusal),
            });
            reqwest::Client::builder().redirect(redirects).http1_only()
        };
        // A machine without certificates of its own can still reach a store that needs none.
        let client = builder().tls_certs_merge(roots.clone()).build();
        let client = client.or_else(|_| builder().tls_certs_only(roots).build()).map_err(io::Error::other)?;
        Ok(Wire { client, silence, window: is_for_reading.then(Arc::default) })
    }

    pub async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (again, stood_still) = ((!request.method().is_safe()).then(|| request.clone()), Notify::new());
        let hedge = async {
            let again = again?;
            stood_still.notified().await;
            may_hedge().then_some(())?;
            let answer = Box::pin(self.transfer(again, &Notify::new())).await.ok()?;
            // Any other complaint may be about the first try, which is still under way.
            (answer.status().is_success() || answer.status() == StatusCode::PRECONDITION_FAILED).then_some(answer)
        };
        tokio::select! {
            biased;
            answer = self.transfer(request, &stood_still) => answer,
            Some(answer) = hedge => Ok(answer),
        }
    }

    async fn transfer(&self, request: HttpRequest, stood_still: &Notify) -> Result<HttpResponse, HttpError> {
        let (mut head, body) = request.into_parts();
        let moved = Arc::new(Notify::new());
        let body = match body.content_length() {
            0 => Bytes::new().into(),
            length => {
                head.headers.insert(CONTENT_LENGTH, length.into());
                in_pieces(body, moved.clone())
            }
        };
        let is_read = head.method.is_safe() && !head.uri.query().is_some_and(|query| query.contains("prefix="));
        let meter = PULSE.try_with(Pulse::meter).unwrap_or_default();
        if is_read { &meter.reads } else { &meter.writes }.fetch_add(1, Relaxed);
        let request = http::Request::from_parts(head, body).try_into().map_err(failure)?;
        let turn = if let Some(window) = &self.window { Some(window.turn(until_awaited(), beat).await) } else { None };
        let mut answer = pin!(self.client.execute(request));
        let answer = loop {
            let silence = async {
                sleep(HEDGE_AFTER).await;
                stood_still.notify_one();
                std::future::pending::<()>().await
            };
            tokio::select! {
                biased;
                answer = &mut answer => break http::Response::from(answer.map_err(failure)?),
                () = moved.notified() => beat(),
                _ = timeout(self.silence, silence) => return Err(standstill()),
            }
        };
        let is_refused = matches!(answer.status().as_u16(), 429 | 503);
        meter.refusals.fetch_add(is_refused.into(), Relaxed);
        turn.into_iter().for_each(|turn| turn.end(is_refused));
        let (silence, is_progress) = (self.silence, !answer.status().is_server_error());
        let meter = answer.status().is_success().then_some(meter);
        let frames = |body: reqwest::Body| {
            let parts = body.into_data_stream().inspect_ok(move |part| {
                meter.iter().for_each(|meter| _ = meter.received_bytes.fetch_add(part.len() as u64, Relaxed));
            });
            stream::try_unfold(parts, move |mut parts| async move {
                if is_progress {
                    beat();
                }
                let part = timeout(silence, parts.try_next()).await.map_err(|_| standstill())?.map_err(failure)?;
                Ok(part.map(|part| (Frame::data(part), parts)))
            })
        };
        Ok(answer.map(|body| HttpResponseBody::new(StreamBody::new(frames(body)))))
    }
}

fn in_pieces(body: HttpRequestBody, moved: Arc<Notify>) -> reqwest::Body {
    let split = |mut rest: Bytes| {
        let next = move || (!rest.is_empty()).then(|| Ok::<_, HttpError>(rest.split_to(PIECE_BYTES.min(rest.len()))));
        stream::iter(std::iter::from_fn(next))
    };
    let pieces = body.into_data_stream().map_ok(split).try_flatten().enumerate();
    // Even a server that hangs takes the first.
    reqwest::Body::wrap_stream(pieces.map(move |(number, piece)| {
        if number > 0 {
            moved.notify_one();
        }
        piece
    }))
}

fn beat() {
    let _ = PULSE.try_with(|pulse| pulse.during(pulse::beat));
}

/// `object_store` would give up on a deletion or a conditional write that may have arrived. All of ours are safe to
/// repeat, as they must be since it does repeat them after an error of the server's. So each counts as never sent.
const TO_REPEAT: HttpErrorKind = HttpErrorKind::Request;

fn standstill() -> HttpError {
    HttpError::new(TO_REPEAT, io::Error::from(io::ErrorKind::TimedOut))
}

/// To ask again mends neither a certificate nor a redirect.
fn failure(error: reqwest::Error) -> HttpError {
    let is_distrusted = matches!(cause_of_type(&error), Some(rustls::Error::InvalidCertificate(_)));
    let is_final = is_distrusted || error.is_redirect() || error.is_builder();
    HttpError::new(if is_final { HttpErrorKind::Unknown } else { TO_REPEAT }, error.without_url())
}

/// The first among an error and its causes that is a `T`. An `io::Error` does not give what it wraps as its source.
pub fn cause_of_type<'a, T: std::error::Error + 'static>(
    error: &'a (dyn std::error::Error + 'static),
) -> Option<&'a T> {
    let wrapped = error.downcast_ref::<io::Error>().and_then(|error| Some(error.get_ref()? as _));
    error.downcast_ref().or_else(|| cause_of_type(wrapped.or(error.source())?))
}
