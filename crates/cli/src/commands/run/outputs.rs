//! All the files that a job will leave. They are claimed before any work, and appear only once all are complete.

use std::iter::once;
use std::path::{Path, PathBuf};

use seamline_io::Size;
use seamline_job::{Destination, Model, Sink, Task};
use seamline_node::Client;
use seamline_node::api::{BestView, JobId};
use serde_json::Value;

use super::certificate::Certificate;
use super::files::Files;
use crate::failure::Failure;
use crate::report::Reporter;

pub struct Outputs {
    sinks: Vec<Box<dyn Sink>>,
    certificate: Option<Certificate>,
}

impl Outputs {
    pub fn claim(output: &Path, files: &Files, memory: Size, model: &Model, task: &Task) -> Result<Outputs, Failure> {
        check_apart(once(output).chain(files.confidence.as_deref()).chain(files.certificate.as_deref()), model)?;
        let confidence = files.confidence.iter().map(|path| Destination::whole(path).claim_confidence(task, model));
        let sinks = once(Destination::whole(output).claim(task, &model.about())).chain(confidence);
        let sinks = sinks.collect::<Result<_, _>>().map_err(Failure::from);
        let certify = |path: &PathBuf| Certificate::claim(path, model, task, memory);
        let (sinks, certificate) = Failure::both(sinks, files.certificate.as_ref().map(certify).transpose())?;
        Ok(Outputs { sinks, certificate })
    }

    /// Reads the result of a job that has ended.
    pub fn fill(self, client: &Client, job: JobId, reporter: &mut Reporter) -> Result<Outputs, Failure> {
        let removed = || Failure::Failed(format!("the result of job {job} was removed while it was being fetched"));
        let fill = |sink| {
            let mut claimed = Some(sink);
            let only_sink = |_: &BestView| claimed.take().ok_or_else(removed);
            client.read(job, only_sink, |done| reporter.step("writing", done)).map(|(_, sink)| sink)
        };
        Ok(Outputs { sinks: self.sinks.into_iter().map(fill).collect::<Result<_, _>>()?, ..self })
    }

    /// Puts the files in place, and returns lines that say so.
    pub fn publish(self, done: &Value, reporter: &mut Reporter) -> Result<String, Failure> {
        let publish_all = || self.sinks.into_iter().map(|sink| sink.publish(done)).collect::<Result<Vec<_>, _>>();
        let Some(certificate) = self.certificate else { return Ok(publish_all()?.join("\n")) };
        reporter.step("certifying", 0.0);
        let (path, proof) = (certificate.path.clone(), certificate.finish(done)?);
        let written = publish_all()?.join("\n");
        proof.publish()?;
        Ok(format!("{written} and {}", path.display()))
    }
}

/// No output may take the place of an input, or of another output.
fn check_apart<'a>(outputs: impl Iterator<Item = &'a Path>, model: &Model) -> Result<(), Failure> {
    let real = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).unwrap_or(path.into());
    let mut taken: Vec<_> = model.files().iter().map(|input| real(input)).collect();
    for output in outputs {
        if taken.iter().any(|other| other.starts_with(real(output))) {
            let why = "is part of the model, or another output";
            return Err(Failure::BadInput(format!("{} {why}; name another output", output.display())));
        }
        taken.push(real(output));
    }
    Ok(())
}
