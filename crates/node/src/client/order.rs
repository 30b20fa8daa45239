//! A job's way to where it runs, with its model if that has to be sent along.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use seamline_job::{Model, Opened, Task, Upload, is_url};
use seamline_protocol::BlobId;

use super::{Client, Place};
use crate::api::{Error, EstimateView, Input, JobId, JobRequest};
use crate::request_hashes::hash_of;

const PIECES_IN_FLIGHT: usize = 4;
const PARTS_IN_FLIGHT: usize = 16;

/// The nodes keep a blob that no job names for an hour, so a long upload has its blobs renewed this often.
const RENEW_EVERY: Duration = Duration::from_secs(600);
const RENEWALS_PER_REQUEST: usize = 256;

/// How often the pieces that the nodes have lost are sent again, before the submission fails.
const RESENDS_MAX: usize = 3;

/// A job that is ready to be submitted.
pub struct Order<'a> {
    client: &'a Client,
    request: JobRequest,
    /// The model, if it is uploaded.
    transfer: Option<Transfer>,
    /// Otherwise the blobs of its manifests. Those of an update come with either.
    manifest: Vec<Bytes>,
    /// Why the nodes cannot read the model themselves, if they were asked and cannot.
    pub unreadable: Option<String>,
    /// The model, if it is uploaded only for that reason.
    unread: Option<Model>,
}

/// A model on its way to the nodes.
struct Transfer {
    source: Arc<(Upload, Opened)>,
    /// The names of each piece's blobs. A piece that has yet to be sent has none.
    names: RefCell<Vec<Vec<String>>>,
}

impl Client {
    /// Finds out whether a request's model has to be uploaded, unless `upload` says so. Only a small graph is sent yet.
    pub fn order(&self, mut request: JobRequest, model: &Model, upload: bool) -> Result<Order<'_>, Error> {
        let output = request.output.take();
        let (has_files, upload) = (!model.files().is_empty(), upload || model.is_held());
        let has_paths = model.files().iter().any(|file| !is_url(file.as_ref()));
        let unreadable = match (has_files && !upload).then(|| self.check_readable(&request, has_paths)) {
            Some(Err(Error::Unreadable(why))) => Some(why),
            checked => checked.transpose().map(|_| None)?,
        };
        let unsent = (has_files && (upload || unreadable.is_some())).then(|| model.open()).transpose()?;
        let is_sent_first = unsent.as_ref().is_some_and(Opened::is_read_at_once);
        let (mut transfer, unread) = (None, unreadable.as_ref().map(|_| model.clone()));
        if let Some(opened) = unsent {
            let about = model.about();
            let task = Task::new(request.goal, &request.config, &about)?;
            let refusal =
                format!("{} is too large to upload; try larger tiles, or a path that every node can read", about.name);
            let Some(mut plan) = Upload::plan(&opened, about, &task) else {
                request.output = output;
                let order = Order { client: self, request, transfer, manifest: Vec::new(), unreadable, unread };
                return order.in_place()?.ok_or(Error::Refused(refusal));
            };
            plan.described_as = Some(hash_of(model));
            request.model = Input::Uploaded(plan.clone().into());
            let names = vec![Vec::new(); plan.pieces() as usize].into();
            transfer = Some(Transfer { source: Arc::new((plan, opened)), names });
        }
        let manifest = if transfer.is_none() { model.manifest_blobs() } else { Vec::new() };
        let mut order = Order { client: self, request, transfer, manifest, unreadable, unread };
        order.send_manifest()?;
        if is_sent_first {
            order.send(Ok(()), |_| ())?;
        }
        order.request.output = output;
        if order.request.output.is_some() && order.transfer.is_some() {
            self.check_writable(&order.request)?;
        }
        Ok(order)
    }

    /// Whether the user has a job with this request's key.
    fn has_job_for(&self, request: &JobRequest) -> Result<bool, Error> {
        if let Place::Alone(_, service) = &self.place {
            return Ok(self.wait(service.job_for(request))?.is_some());
        }
        let me = self.me()?.name;
        Ok(self.confirmed_jobs()?.iter().any(|job| job.user == me && job.description.key == request.key))
    }
}

impl Transfer {
    fn unsent(&self) -> Vec<u32> {
        (0..).zip(self.names.borrow().iter()).filter(|(_, names)| names.is_empty()).map(|(piece, _)| piece).collect()
    }

    async fn encode(&self, piece: u32) -> Result<Vec<Bytes>, Error> {
        let source = self.source.clone();
        let blobs = tokio::task::spawn_blocking(move || source.0.encode(&source.1, piece));
        Ok(blobs.await.expect("reading does not panic")?)
    }

    /// Works out the names that the nodes would give the unsent pieces.
    async fn name_unsent(&self) -> Result<(), Error> {
        let namings = stream::iter(self.unsent()).map(async |piece| {
            let names = self.encode(piece).await?.iter().map(|blob| BlobId::of(blob).to_string()).collect();
            self.names.borrow_mut()[piece as usize] = names;
            Ok(())
        });
        namings.buffered(PIECES_IN_FLIGHT).try_collect().await
    }

    /// Sends the pieces that the nodes lack, and meanwhile has them keep the others.
    async fn send(&self, place: &Place, mut progress: impl FnMut(f32)) -> Result<(), Error> {
        let (unsent, pieces) = (self.unsent(), self.source.0.pieces() as usize);
        let mut sent = pieces - unsent.len();
        let puts = stream::iter(unsent).map(async |piece| {
            let blobs = self.encode(piece).await?;
            let names = stream::iter(blobs).then(|blob| place.put_blob(blob)).try_collect().await?;
            self.names.borrow_mut()[piece as usize] = names;
            Ok(())
        });
        let sending = puts.buffered(PIECES_IN_FLIGHT).try_for_each(|()| {
            sent += 1;
            progress(sent as f32 / pieces as f32);
            std::future::ready(Ok(()))
        });
        let renewing = async {
            loop {
                tokio::time::sleep(RENEW_EVERY).await;
                // Whatever is lost meanwhile is found out when the job is submitted.
                let _ = self.renew(place).await;
            }
        };
        tokio::select! {
            outcome = sending => outcome,
            never = renewing => never,
        }
    }

    /// Has the nodes keep what has been sent for another hour, and gives the names of the blobs that they lack.
    async fn renew(&self, place: &Place) -> Result<BTreeSet<String>, Error> {
        let names = self.names.borrow().concat();
        let mut missing = BTreeSet::new();
        for names in names.chunks(RENEWALS_PER_REQUEST) {
            missing.extend(place.renew_blobs(names).await?);
        }
        Ok(missing)
    }

    /// Sends the pieces that the nodes have lost again.
    async fn resend(&self, place: &Place, progress: impl FnMut(f32)) -> Result<(), Error> {
        let sent_before = self.names.borrow().clone();
        let missing = self.renew(place).await?;
        for names in self.names.borrow_mut().iter_mut() {
            if names.iter().any(|name| missing.contains(name)) {
                names.clear();
            }
        }
        self.send(place, progress).await?;
        if *self.names.borrow() != sent_before {
            return Err(Error::Unreadable(format!("{} has changed while it was uploaded", self.source.0.about().name)));
        }
        Ok(())
    }
}

impl<'a> Order<'a> {
    /// The same job without an upload, if some node can read its model after all. Those that cannot get none of its work.
    fn in_place(&self) -> Result<Option<Order<'a>>, Error> {
        let (Some(model), Place::Cluster(remote)) = (&self.unread, &self.client.place) else { return Ok(None) };
        let request = JobRequest { model: Input::Described(model.clone().into()), ..self.request.clone() };
        if !self.client.wait(remote.turn_to_a_reader(&JobRequest { output: None, ..request.clone() }))? {
            return Ok(None);
        }
        let manifest = [self.manifest.clone(), model.manifest_blobs()].concat();
        let order = Order { client: self.client, request, transfer: None, manifest, unreadable: None, unread: None };
        order.send_manifest().map(|()| Some(order))
    }

    /// Sends the blobs that an update's settings name.
    pub fn with_blobs(mut self, blobs: Vec<Bytes>) -> Result<Self, Error> {
        let sent = std::mem::replace(&mut self.manifest, blobs);
        self.send_manifest()?;
        self.manifest.extend(sent);
        Ok(self)
    }

    /// Says what the job would need.
    pub fn estimate(&self) -> Result<EstimateView, Error> {
        let estimate = self.client.estimate(&self.request).map_err(|error| self.blame_output(error))?;
        let in_place = estimate.refusal.as_ref().map(|_| self.in_place()).transpose()?.flatten();
        in_place.map_or(Ok(estimate), |order| order.estimate())
    }

    /// An output is checked by itself only before an upload. Otherwise the request has that done, and its error does not
    /// say whether the input or the output is at fault.
    fn blame_output(&self, error: Error) -> Error {
        let is_unchecked = self.request.output.is_some() && self.transfer.is_none();
        match error {
            Error::Unreadable(_) | Error::Invalid(_) if is_unchecked => {
                self.client.check_writable(&self.request).err().unwrap_or(error)
            }
            error => error,
        }
    }

    /// Gives the refusal that the job would get, if any.
    pub fn check_room(&self) -> Result<(), Error> {
        self.unless_repeated(self.check_room_for_new_job())
    }

    fn check_room_for_new_job(&self) -> Result<(), Error> {
        let estimate = match &self.client.place {
            Place::Alone(..) => self.estimate()?,
            Place::Cluster(remote) => self.client.wait(remote.estimate_before_upload(&self.request))?,
        };
        estimate.refusal.map_or(Ok(()), |why| Err(Error::Refused(why)))
    }

    /// A lack of room does not concern a request whose key has a job already. Its submission will compare the two.
    fn unless_repeated(&self, outcome: Result<(), Error>) -> Result<(), Error> {
        match outcome {
            Err(Error::Refused(_)) if self.client.has_job_for(&self.request)? => Ok(()),
            outcome => outcome,
        }
    }

    /// Uploads and submits. `progress` is told which part of the model is safe, from 0 to 1.
    pub fn submit(mut self, mut progress: impl FnMut(f32)) -> Result<JobId, Error> {
        if self.transfer.as_ref().is_some_and(|transfer| !transfer.unsent().is_empty()) {
            match self.send(self.check_room_for_new_job(), &mut progress) {
                Err(refusal @ Error::Refused(_)) => self = self.in_place()?.ok_or(refusal)?,
                sent => sent?,
            }
        }
        for _ in 0..RESENDS_MAX {
            match (self.client.submit(&self.request), &self.transfer) {
                (Err(Error::NotFound(_) | Error::Unreadable(_)), Some(transfer)) => {
                    self.client.wait(transfer.resend(&self.client.place, &mut progress))?;
                    self.send_manifest()?;
                }
                (Err(Error::NotFound(_)), None) if !self.manifest.is_empty() => self.send_manifest()?,
                (outcome, _) => return outcome.map_err(|error| self.blame_output(error)),
            }
        }
        self.client.submit(&self.request)
    }

    fn send_manifest(&self) -> Result<(), Error> {
        let puts = stream::iter(self.manifest.clone()).map(|part| self.client.place.put_blob(part));
        self.unless_repeated(self.client.wait(puts.buffer_unordered(PARTS_IN_FLIGHT).map_ok(drop).try_collect()))
    }

    /// Sends the pieces if there is `room`, and names them in the request. A repeat needs only their names.
    fn send(&mut self, room: Result<(), Error>, progress: impl FnMut(f32)) -> Result<(), Error> {
        let Some(transfer) = &self.transfer else { return room };
        self.unless_repeated(room.and_then(|()| self.client.wait(transfer.send(&self.client.place, progress))))?;
        self.client.wait(transfer.name_unsent())?;
        if let Input::Uploaded(plan) = &mut self.request.model {
            plan.place(transfer.names.borrow().clone());
        }
        Ok(())
    }
}
