//! All the files that a job will leave. They are claimed before any work, and appear only once all are complete.

use std::path::PathBuf;

use seamline_io::Size;
use seamline_job::{Destination, Draft, Model, Task};
use seamline_node::Client;
use seamline_node::api::{BestView, JobId};
use serde_json::Value;

use super::certificate::Certificate;
use super::files::Files;
use crate::commands::publish;
use crate::failure::Failure;
use crate::report::Reporter;

pub struct Outputs {
    draft: Draft,
    certificate: Option<Certificate>,
}

impl Outputs {
    pub fn claim(
        to: &Destination,
        files: &Files,
        memory: Size,
        model: &Model,
        task: &Task,
    ) -> Result<Outputs, Failure> {
        Destination::check_apart(to.paths().chain(files.certificate.as_deref()), &model.files())?;
        let draft = to.claim(task, &model.about()).map_err(Failure::from);
        let certify = |path: &PathBuf| Certificate::claim(path, model, task, memory);
        let (draft, certificate) = Failure::both(draft, files.certificate.as_ref().map(certify).transpose())?;
        Ok(Outputs { draft, certificate })
    }

    /// Reads the result of a job that has ended.
    pub fn fill(self, client: &Client, job: JobId, reporter: &mut Reporter) -> Result<Outputs, Failure> {
        let removed = || Failure::Failed(format!("the result of job {job} was removed while it was being fetched"));
        let mut claimed = Some(self.draft);
        let only_draft = |_: &BestView| claimed.take().ok_or_else(removed);
        let (_, draft) = client.write(job, only_draft, |done| reporter.step("writing", done))?;
        Ok(Outputs { draft, certificate: self.certificate })
    }

    /// Puts the files in place, and returns a line that says so.
    pub fn publish(self, done: &Value, reporter: &mut Reporter) -> Result<String, Failure> {
        let Some(certificate) = self.certificate else {
            return Ok(format!("wrote {}", publish(self.draft, done)?));
        };
        reporter.step("certifying", 0.0);
        let path = certificate.path.clone();
        let proof = certificate.finish(done)?;
        let written = publish(self.draft, done)?;
        proof.publish()?;
        Ok(format!("wrote {written} and {}", path.display()))
    }
}
