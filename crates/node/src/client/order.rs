//! A job's way to where it runs, with its model if that has to be sent along.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use seamline_job::{Model, Opened, Task, Upload};

use super::Client;
use crate::api::{Error, EstimateView, Input, JobId, JobRequest};

const PIECES_IN_FLIGHT: usize = 4;

/// A job that is ready to be submitted.
pub struct Order<'a> {
    client: &'a Client,
    request: JobRequest,
    /// The model, if it has yet to be uploaded.
    unsent: Option<Opened>,
    /// Why the nodes cannot read the model themselves, if they were asked and cannot.
    pub unreadable: Option<String>,
}

impl Client {
    /// Finds out whether a request's model has to be uploaded, unless `upload` says so. Only a small graph is sent yet.
    pub fn order(&self, mut request: JobRequest, model: &Model, upload: bool) -> Result<Order<'_>, Error> {
        let output = request.output.take();
        let (has_files, upload) = (!model.files().is_empty(), upload || model.is_held());
        let unreadable = match (has_files && !upload).then(|| self.check_readable(&request)) {
            Some(Err(Error::Unreadable(why))) => Some(why),
            checked => checked.transpose().map(|_| None)?,
        };
        let unsent = (has_files && (upload || unreadable.is_some())).then(|| model.open()).transpose()?;
        if let Some(opened) = &unsent {
            let about = model.about();
            let task = Task::new(request.goal, &request.config, &about)?;
            let refusal =
                format!("{} is too large to upload; try larger tiles, or a path that every node can read", about.name);
            request.model = Input::Uploaded(Upload::plan(opened, about, &task).ok_or(Error::Refused(refusal))?.into());
        }
        let mut order = Order { client: self, request, unsent, unreadable };
        if order.unsent.as_ref().is_some_and(Opened::is_read_at_once) {
            order.send(|_| ())?;
        }
        if output.is_some() {
            order.request.output = output;
            self.check_readable(&order.request).map_err(|error| match error {
                Error::Unreadable(why) => Error::Invalid(format!("the cluster cannot publish the output: {why}")),
                error => error,
            })?;
        }
        Ok(order)
    }

    /// Sends each piece of a model, and gives the names of their blobs.
    async fn upload(
        &self,
        model: Opened,
        plan: Upload,
        mut progress: impl FnMut(f32),
    ) -> Result<Vec<Vec<String>>, Error> {
        let (pieces, shared) = (plan.pieces(), Arc::new((plan, model)));
        let puts = stream::iter(0..pieces).map(async |piece| {
            let shared = shared.clone();
            let blobs = tokio::task::spawn_blocking(move || shared.0.encode(&shared.1, piece));
            let blobs = blobs.await.expect("reading does not panic")?;
            stream::iter(blobs).then(|blob| self.place.put_blob(blob)).try_collect().await
        });
        let names = puts.buffered(PIECES_IN_FLIGHT).enumerate().map(|(piece, names)| {
            progress((piece + 1) as f32 / pieces as f32);
            names
        });
        names.try_collect().await
    }
}

impl Order<'_> {
    /// Says what the job would need.
    pub fn estimate(&self) -> Result<EstimateView, Error> {
        self.client.estimate(&self.request)
    }

    /// Gives the refusal that the job would get, if any.
    pub fn check_room(&self) -> Result<(), Error> {
        self.estimate()?.refusal.map_or(Ok(()), |why| Err(Error::Refused(why)))
    }

    /// Uploads and submits. `progress` is told which part of the model is safe, from 0 to 1.
    pub fn submit(mut self, progress: impl FnMut(f32)) -> Result<JobId, Error> {
        if self.unsent.is_some() {
            self.check_room()?;
        }
        self.send(progress)?;
        self.client.submit(&self.request)
    }

    fn send(&mut self, progress: impl FnMut(f32)) -> Result<(), Error> {
        if let (Some(model), Input::Uploaded(plan)) = (self.unsent.take(), &mut self.request.model) {
            plan.place(self.client.wait(self.client.upload(model, (**plan).clone(), progress))?);
        }
        Ok(())
    }
}
