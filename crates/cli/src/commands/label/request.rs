//! A job's way to where it runs, with its model if that has to be sent along.

use seamline_io::Model;
use seamline_node::api::{Error, EstimateView, Input, JobId, JobRequest};
use seamline_node::{Client, Upload};

use super::Arguments;
use crate::failure::Failure;
use crate::report::Reporter;
use crate::terminal;

pub struct Request<'a> {
    client: &'a Client,
    model: &'a Model,
    job: JobRequest,
}

impl<'a> Request<'a> {
    /// Finds out whether the model has to be uploaded, and sends nothing yet.
    pub fn new(client: &'a Client, arguments: &Arguments, model: &'a Model) -> Result<Request<'a>, Failure> {
        let mut job = JobRequest::new(Input::Described(model.clone()), arguments.answer.config());
        job.key = arguments.on.key.clone().unwrap_or(job.key);
        (job.shards, job.rounds_ahead) = (arguments.resources.shards, arguments.resources.rounds_ahead);
        if !model.files().is_empty() && (arguments.on.upload || !is_readable(client, &job)?) {
            job.model = Input::Uploaded(Upload::plan(model, job.config.tile)?);
        }
        Ok(Request { client, model, job })
    }

    pub fn estimate(&self) -> Result<EstimateView, Failure> {
        Ok(self.client.estimate(&self.job)?)
    }

    pub fn check_room(&self) -> Result<(), Failure> {
        self.estimate()?.refusal.map_or(Ok(()), |why| Err(Failure::Refused(why)))
    }

    pub fn submit(mut self, reporter: &mut Reporter) -> Result<JobId, Failure> {
        if matches!(self.job.model, Input::Uploaded(_)) {
            self.check_room()?;
        }
        if let Input::Uploaded(plan) = &mut self.job.model {
            self.client.upload(&self.model.open()?, plan, |done| reporter.step("uploading", done))?;
        }
        Ok(self.client.submit(&self.job)?)
    }
}

fn is_readable(client: &Client, job: &JobRequest) -> Result<bool, Error> {
    match client.check_readable(job) {
        Err(Error::Unreadable(why)) => {
            terminal::note(format_args!("the model has to be uploaded: {why}"));
            Ok(false)
        }
        checked => checked.map(|()| true),
    }
}
