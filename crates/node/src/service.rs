//! What a node does for a client, whether that calls over HTTP or from the same process.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{Stream, stream};
use seamline_job::Spec;
use seamline_model::{Round, TileId};
use seamline_protocol::{BlobId, Claim, JobId, Membership, Outline, Reply, Request, Submission};
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::api::{BestView, Error, EstimateView, JobRequest, JobView, Narrator, Position, UsageView};
use crate::driver::Driver;
use crate::trust::{Role, User};

const KEY_BYTES_MAX: usize = 256;

/// The most requests whose models are being checked at once, each on a thread of its own.
const PREPARING_MAX: usize = 4;

/// And of one user's. To check a huge model takes hours, during which the others must still get a turn.
const PREPARING_FOR_ONE_MAX: usize = 2;

/// The most tiles whose outputs one request may ask for.
pub(crate) const TILES_PER_REQUEST_MAX: usize = 1024;

/// Asks the driver, and takes apart the one kind of reply that the request has.
macro_rules! ask {
    ($service:expr, $request:expr, $reply:pat => $value:expr) => {
        match $service.driver.ask($request).await {
            $reply => Ok($value),
            Reply::Refused(refusal) => Err(Error::from(refusal)),
            other => Err(Error::Unavailable(format!("a reply of the wrong kind: {other:?}"))),
        }
    };
}

#[derive(Clone)]
pub(crate) struct Service {
    driver: Driver,
    user: User,
    preparing: Arc<Semaphore>,
    preparing_for: Arc<Mutex<HashMap<String, Arc<Semaphore>>>>,
}

impl Service {
    /// One that acts for nobody yet.
    pub fn new(driver: Driver) -> Service {
        let user = User { name: String::new(), role: Role::Viewer, ..User::first_operator() };
        Service { driver, user, preparing: Arc::new(Semaphore::new(PREPARING_MAX)), preparing_for: Arc::default() }
    }

    pub fn acting_for(&self, user: User) -> Service {
        Service { user, ..self.clone() }
    }

    pub async fn membership(&self) -> Membership {
        self.driver.membership().await
    }

    pub async fn submit(&self, request: JobRequest) -> Result<JobView, Error> {
        let submitted =
            ask!(self, Request::Submit(self.prepare(request).await?), Reply::Status(status) => status.into());
        submitted
            .inspect(|job: &JobView| tracing::info!(job = job.job, user = job.user, model = job.model, "submitted"))
    }

    pub async fn estimate(&self, request: JobRequest) -> Result<EstimateView, Error> {
        let submission = self.prepare(request).await?;
        let tiles = submission.outline.tiles;
        ask!(self, Request::DryRun(submission), Reply::Estimate(estimate) => EstimateView::new(tiles, estimate))
    }

    /// Opens the job's program on this node, which finds bad input and tells what the job needs.
    pub async fn prepare(&self, request: JobRequest) -> Result<Submission, Error> {
        if !(1..=KEY_BYTES_MAX).contains(&request.key.len()) {
            return Err(Error::Invalid(format!("a job's key must have 1 to {KEY_BYTES_MAX} bytes")));
        }
        let claim = self.user.claim(request.priority)?;
        let fresh = || Arc::new(Semaphore::new(PREPARING_FOR_ONE_MAX));
        let own = self.preparing_for.lock().unwrap().entry(self.user.name.clone()).or_insert_with(fresh).clone();
        let (driver, turn) =
            (self.driver.clone(), [own.acquire_owned().await, self.preparing.clone().acquire_owned().await]);
        let prepared = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            submission(request, claim, &driver)
        })
        .await;
        prepared.unwrap_or_else(|_| Err(Error::Invalid("the job's description makes no sense".into())))
    }

    pub async fn jobs(&self) -> Result<Vec<JobView>, Error> {
        ask!(self, Request::Jobs, Reply::Jobs(jobs) => jobs.into_iter().map(JobView::from).collect())
    }

    pub async fn usage(&self) -> Result<Vec<UsageView>, Error> {
        ask!(self, Request::Usage, Reply::Usage(nodes) => nodes.into_iter().map(UsageView::from).collect())
    }

    pub async fn status(&self, job: JobId) -> Result<JobView, Error> {
        ask!(self, Request::Status(job), Reply::Status(status) => status.into())
    }

    pub async fn cancel(&self, job: JobId) -> Result<JobView, Error> {
        self.check_owner(job).await?;
        tracing::info!(%job, user = self.user.name, "asked to cancel");
        ask!(self, Request::Cancel(job), Reply::Status(status) => status.into())
    }

    pub async fn forget(&self, job: JobId) -> Result<(), Error> {
        self.check_owner(job).await?;
        tracing::info!(%job, user = self.user.name, "asked to forget");
        ask!(self, Request::Forget(job), Reply::Forgotten => ())
    }

    /// A job's name follows from its user's, so the answer cannot go out of date.
    async fn check_owner(&self, job: JobId) -> Result<(), Error> {
        if self.user.role == Role::Operator {
            return Ok(());
        }
        match self.status(job).await?.user {
            owner if owner == self.user.name => Ok(()),
            owner => Err(Error::Forbidden(format!("job {job} belongs to {owner}; ask them, or an operator"))),
        }
    }

    /// A job's events in batches, at least one a second, up to its last event or the first error.
    pub fn events(&self, job: JobId, position: Position) -> impl Stream<Item = Result<Vec<Value>, Error>> + use<> {
        stream::try_unfold((self.clone(), Narrator::new(position)), move |(service, mut narrator)| async move {
            let Some(cursor) = narrator.cursor() else { return Ok(None) };
            let update = ask!(service, Request::Watch(job, cursor), Reply::Update(update) => update)?;
            Ok(Some((narrator.tell(update), (service, narrator))))
        })
    }

    pub async fn best(&self, job: JobId) -> Result<BestView, Error> {
        let best = ask!(self, Request::Fetch(job), Reply::Best(best) => best)?;
        let report = serde_json::from_str(&best.report).expect("the judge writes JSON");
        let spec = Spec::decode(&best.spec)?;
        Ok(BestView {
            round: best.round,
            report,
            model: spec.source.about(),
            task: spec.task,
            status: best.status.into(),
        })
    }

    pub async fn outputs(&self, job: JobId, round: Round, tiles: Vec<TileId>) -> Result<Vec<Bytes>, Error> {
        if !(1..=TILES_PER_REQUEST_MAX).contains(&tiles.len()) {
            return Err(Error::Invalid(format!("ask for 1 to {TILES_PER_REQUEST_MAX} tiles at a time")));
        }
        let outputs = ask!(self, Request::Outputs(job, round, tiles), Reply::Outputs(outputs) => outputs);
        // Only the leader can tell a round that this node has missed from one that there never was.
        if let Err(Error::Unavailable(_)) = outputs
            && self.status(job).await.is_ok_and(|status| status.confirmed && status.saved_round < round)
        {
            return Err(Error::Invalid(format!("job {job} has not saved round {round}")));
        }
        outputs
    }

    pub async fn put_blob(&self, content: Bytes) -> Result<BlobId, Error> {
        ask!(self, Request::PutBlob(content), Reply::Stored(blob) => blob)
    }
}

fn submission(request: JobRequest, claim: Claim, driver: &Driver) -> Result<Submission, Error> {
    let spec = request.spec()?;
    let (title, outline) = (spec.source.about().name, Outline::of(&*spec.program(Arc::new(driver.clone()))?));
    let blobs = spec.source.blobs().into_iter().map(str::parse).collect::<Result<_, _>>().map_err(Error::Invalid)?;
    let (shards, window) = (request.shards.map(u32::from), request.rounds_ahead.map(u32::from));
    // Hashed, so that nobody can work out a key of their own that would name another user's job.
    let key = blake3::hash(format!("{}/{}", claim.user, request.key).as_bytes()).to_string();
    Ok(Submission { key, claim, title, spec: spec.encode(), outline, blobs, shards, window })
}
