//! Runs jobs, in this process or on a cluster, behind one blocking interface.

mod alone;
mod follow;
mod nodes;
mod remote;

use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use seamline_model::{Grid, Label, Rect, Round, TileId};
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};

use crate::api::{BestView, Error, EstimateView, JobId, JobRequest, JobView, Narrator, Position};
use crate::driver::Driver;
use crate::service::Service;
use crate::tiles;
use crate::upload::Upload;
pub use alone::Alone;
use remote::Remote;

const UPLOADS_IN_FLIGHT: usize = 4;

/// A way to run jobs. On a cluster every call goes on through the death or freezing of any node.
pub struct Client {
    runtime: Runtime,
    place: Place,
}

enum Place {
    Alone(Alone, Service, Driver),
    Cluster(Remote),
}

impl Client {
    /// Runs jobs in this process, with no sockets and no other software.
    pub fn alone(settings: Alone) -> Result<Client, Error> {
        let driver = settings.start()?;
        Client::new(&mut Builder::new_current_thread(), Place::Alone(settings, Service::new(driver.clone()), driver))
    }

    /// Runs jobs on the cluster with this folder, or with nodes at these URLs, separated by commas. A call fails if
    /// the cluster cannot serve it for a minute, except that [`Client::follow`] waits for as long as it takes.
    pub fn connect(cluster: &str) -> Result<Client, Error> {
        Client::new(Builder::new_current_thread().enable_all(), Place::Cluster(Remote::new(cluster)?))
    }

    fn new(runtime: &mut Builder, place: Place) -> Result<Client, Error> {
        let runtime = runtime.build().map_err(|error| Error::Unavailable(format!("cannot start: {error}")))?;
        Ok(Client { runtime, place })
    }

    /// Makes every call wait for as long as it takes, once the cluster has been reached at all.
    pub fn patient(mut self) -> Client {
        if let Place::Cluster(remote) = &mut self.place {
            remote.is_patient = true;
        }
        self
    }

    /// Starts a job, or queues it. Once this returns no crash can lose the job, and to repeat it starts no second one.
    pub fn submit(&self, request: &JobRequest) -> Result<JobId, Error> {
        let status = match &self.place {
            Place::Alone(settings, service, _) => {
                let mut request = request.clone();
                settings.claim(&mut request)?;
                self.runtime.block_on(service.submit(request)).map_err(|error| match error {
                    Error::Refused(refusal) => Error::Refused(settings.advise(refusal)),
                    error => error,
                })
            }
            Place::Cluster(remote) => self.runtime.block_on(remote.post("jobs", request)),
        }?;
        status.job.parse().map_err(Error::Invalid)
    }

    /// Says what a job would need, and starts nothing.
    pub fn estimate(&self, request: &JobRequest) -> Result<EstimateView, Error> {
        match &self.place {
            Place::Alone(settings, service, _) => {
                let estimate = self.runtime.block_on(service.estimate(request.clone()))?;
                Ok(EstimateView { refusal: estimate.refusal.map(|refusal| settings.advise(refusal)), ..estimate })
            }
            Place::Cluster(remote) => self.runtime.block_on(remote.post("estimate", request)),
        }
    }

    /// Gives [`Error::Unreadable`] if some node cannot read a job's model, which must then be uploaded.
    pub fn check_readable(&self, request: &JobRequest) -> Result<(), Error> {
        match &self.place {
            Place::Alone(..) => Ok(()),
            Place::Cluster(remote) => self.runtime.block_on(remote.check_everywhere(request)),
        }
    }

    /// Carries out a [plan](Upload::plan). `progress` is told which part of the model is safe, from 0 to 1.
    pub fn upload(&self, grid: &Arc<dyn Grid>, plan: &mut Upload, mut progress: impl FnMut(f32)) -> Result<(), Error> {
        let blocks = plan.blocks().filter(|blocks| blocks.shape() == grid.shape()).expect("the plan is this grid's");
        let puts = stream::iter(0..blocks.tiles()).map(async |block| {
            let (grid, block) = (grid.clone(), blocks.rect(TileId(block)));
            let content = tokio::task::spawn_blocking(move || Upload::encode(&*grid, block))
                .await
                .expect("reading does not panic")?;
            match &self.place {
                Place::Alone(_, service, _) => service.put_blob(content).await.map(|blob| blob.to_string()),
                Place::Cluster(remote) => remote.put_blob(content).await,
            }
        });
        let blobs = puts.buffered(UPLOADS_IN_FLIGHT).enumerate().map(|(place, blob)| {
            progress((place + 1) as f32 / blocks.tiles() as f32);
            blob
        });
        plan.blobs = self.runtime.block_on(blobs.try_collect())?;
        Ok(())
    }

    /// Every job that is remembered, oldest first.
    pub fn jobs(&self) -> Result<Vec<JobView>, Error> {
        match &self.place {
            Place::Alone(_, service, _) => self.runtime.block_on(service.jobs()),
            Place::Cluster(remote) => self.runtime.block_on(remote.read("jobs", Vec::as_slice)),
        }
    }

    /// Where a job stands.
    pub fn status(&self, job: JobId) -> Result<JobView, Error> {
        match &self.place {
            Place::Alone(_, service, _) => self.runtime.block_on(service.status(job)),
            Place::Cluster(remote) => self.runtime.block_on(remote.read(&format!("jobs/{job}"), slice::from_ref)),
        }
    }

    /// Stops a job, unless it has ended. Its saved rounds can still be fetched.
    pub fn cancel(&self, job: JobId) -> Result<JobView, Error> {
        match &self.place {
            Place::Alone(_, service, _) => self.runtime.block_on(service.cancel(job)),
            Place::Cluster(remote) => self.runtime.block_on(remote.call(Method::POST, &format!("jobs/{job}/cancel"))),
        }
    }

    /// Removes a job that has ended, with its results and its input.
    pub fn forget(&self, job: JobId) -> Result<(), Error> {
        match &self.place {
            Place::Alone(_, service, _) => self.runtime.block_on(service.forget(job)),
            Place::Cluster(remote) => {
                self.runtime.block_on(remote.call::<Value>(Method::DELETE, &format!("jobs/{job}"))).map(drop)
            }
        }
    }

    /// Gives `sink` a job's events from round `from` to its end, each round once and in order. It is an error unless
    /// the last of them is `done`.
    pub fn follow<E: From<Error>>(
        &self,
        job: JobId,
        from: Round,
        mut sink: impl FnMut(&Value) -> Result<(), E>,
    ) -> Result<(), E> {
        let position = Position { from, ..Position::default() };
        let last = match &self.place {
            Place::Cluster(remote) => self.runtime.block_on(follow::follow(remote, job, position, sink))?,
            Place::Alone(_, service, _) => self.runtime.block_on(async {
                let (mut batches, mut last) = (std::pin::pin!(service.events(job, position)), Value::Null);
                while let Some(events) = batches.try_next().await? {
                    for event in events {
                        // There is no machine that could come back, so nothing to wait for.
                        if let (Some("paused"), Some(reason)) = (event["event"].as_str(), event["reason"].as_str()) {
                            return Err(Error::Stopped(reason.to_owned()).into());
                        }
                        sink(&event)?;
                        last = event;
                    }
                }
                Ok::<_, E>(last)
            })?,
        };
        Ok(Narrator::ending(&last).expect("a stream goes on to the job's last event")?)
    }

    /// The best labeling that a job has saved so far. It is kept while it is being [read](Client::read_labels).
    pub fn best(&self, job: JobId) -> Result<BestView, Error> {
        match &self.place {
            Place::Alone(_, service, _) => self.runtime.block_on(service.best(job)),
            Place::Cluster(remote) => self
                .runtime
                .block_on(remote.read(&format!("jobs/{job}/best"), |best: &BestView| slice::from_ref(&best.status))),
        }
    }

    /// Gives `sink` each tile that meets `window`, row by row. After [`Error::Superseded`], start again from
    /// [`Client::best`]. The inner error is the sink's.
    pub fn read_labels<E>(
        &self,
        job: JobId,
        best: &BestView,
        window: Rect,
        sink: impl FnMut(Rect, &[Label]) -> Result<(), E>,
    ) -> Result<Result<(), E>, Error> {
        let outputs = |wanted| self.place.outputs(job, best.round, wanted);
        self.runtime.block_on(tiles::read(best.tiling, window, outputs, sink))
    }

    /// Some tiles' outputs as of a job's [best](Client::best) round, as they were saved.
    pub fn outputs(&self, job: JobId, round: Round, tiles: Vec<TileId>) -> Result<Vec<Bytes>, Error> {
        self.runtime.block_on(self.place.outputs(job, round, tiles))
    }
}

impl Place {
    async fn outputs(&self, job: JobId, round: Round, tiles: Vec<TileId>) -> Result<Vec<Bytes>, Error> {
        match self {
            Place::Alone(_, service, _) => service.outputs(job, round, tiles).await,
            Place::Cluster(remote) => remote.outputs(job, round, tiles).await,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Place::Alone(_, _, driver) = self {
            driver.stop();
        }
    }
}
