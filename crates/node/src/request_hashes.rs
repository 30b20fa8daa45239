//! What tells whether two requests ask for the same job, however their models travel.

use seamline_job::Source;
use seamline_protocol::JobStatus;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::api::{Input, JobRequest, done};

/// Hashes of what a request asks for. A job's are kept in its description, of which clients are not shown this part.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct RequestHashes {
    task_hash: String,
    output_hash: Option<String>,
    /// That of the files' names and versions, if the client has described them.
    files_hash: Option<String>,
    /// That of their content, if it has uploaded that.
    upload_hash: Option<String>,
    /// See [`seamline_job::About::data_and_start`]. It is known once the model has been opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    data_and_start: Option<(String, Option<String>)>,
    /// That of the files' names and versions, whoever has described them. It is known once the model has been opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    found_files_hash: Option<String>,
}

pub(crate) fn hash_of(value: &impl Serialize) -> String {
    blake3::hash(&serde_json::to_vec(value).expect("it travels as JSON")).to_hex()[..32].into()
}

/// A description without what `chmod`, a hard link or a copy would alter in it.
pub(crate) fn without_change_times(description: &impl Serialize) -> Value {
    fn strip(value: &mut Value) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(strip),
            Value::Object(fields) => {
                fields.retain(|key, _| key != "change_time" && key != "change_times");
                fields.values_mut().for_each(strip);
            }
            _ => {}
        }
    }
    let mut value = serde_json::to_value(description).expect("it travels as JSON");
    strip(&mut value);
    value
}

impl RequestHashes {
    pub fn of(request: &JobRequest) -> RequestHashes {
        let (files_hash, upload_hash) = match &request.model {
            Input::Named(_) => (None, None),
            Input::Described(model) => (Some(hash_of(&without_change_times(model))), None),
            Input::Uploaded(upload) => (upload.described_as.clone(), Some(hash_of(&upload.nameless()))),
        };
        let task_hash = hash_of(&(&request.engine, request.goal, &request.config));
        RequestHashes {
            task_hash,
            output_hash: request.output.as_ref().map(hash_of),
            files_hash,
            upload_hash,
            data_and_start: None,
            found_files_hash: None,
        }
    }

    /// The same with what only its opened model tells.
    pub fn with_model(self, model: &Source) -> RequestHashes {
        let found_files_hash = self.upload_hash.is_none().then(|| hash_of(&without_change_times(model)));
        RequestHashes { data_and_start: model.about().data_and_start(), found_files_hash, ..self }
    }

    /// Whether the request is the job's own, but for starting from the weights which that has published since.
    pub fn start_from_result_of(&self, job: &JobStatus) -> bool {
        let first: RequestHashes = serde_json::from_slice(&job.description).unwrap_or_default();
        let (Some((now, Some(start))), Some((then, _))) = (&self.data_and_start, &first.data_and_start) else {
            return false;
        };
        (now, &self.task_hash, &self.output_hash) == (then, &first.task_hash, &first.output_hash)
            && done(job).is_some_and(|done| done["weights_digest"] == **start)
    }

    /// Whether they tell anything of the model.
    pub fn know_model(&self) -> bool {
        self.files_hash.is_some() || self.upload_hash.is_some()
    }

    /// Whether the job gives all that the request asks for.
    pub fn are_met_by(&self, job: &JobStatus) -> bool {
        let first: RequestHashes = serde_json::from_slice(&job.description).unwrap_or_default();
        let has_model = match (&self.upload_hash, &first.upload_hash) {
            (Some(now), Some(then)) => now == then,
            _ if self.found_files_hash.is_some() => self.found_files_hash == first.found_files_hash,
            _ => self.files_hash.is_some() && self.files_hash == first.files_hash,
        };
        has_model
            && self.task_hash == first.task_hash
            && (self.output_hash.is_none() || self.output_hash == first.output_hash)
    }
}
