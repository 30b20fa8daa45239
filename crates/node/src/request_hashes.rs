//! What tells whether two requests ask for the same job, however their models travel.

use seamline_job::Spec;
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
    /// That of the files' names, versions and change times, if the client has described them.
    files_hash: Option<String>,
    /// That of their content, if it has uploaded that.
    upload_hash: Option<String>,
    /// That of its name and of how it is read, if the client has only named it.
    #[serde(skip_serializing_if = "Option::is_none")]
    name_hash: Option<String>,
    /// See [`seamline_job::About::data_and_start`]. It is known once the model has been opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    data_and_start: Option<(String, Option<String>)>,
    /// What is known of files that were not uploaded, once the model has been opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    found: Option<FoundFiles>,
}

/// Hashes of a model's files, whoever has described them.
#[derive(Serialize, Deserialize)]
struct FoundFiles {
    /// Of their names and versions.
    versions: String,
    /// The same with their change times.
    change_times: String,
    /// Of their bytes, unless those were too many to read.
    contents: Option<u64>,
}

/// How a request compares with the job of its key.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Likeness {
    Same,
    /// Only its files' change times differ, and nothing tells whether their bytes do.
    InDoubt,
    Other,
}

impl FoundFiles {
    /// The change times raise doubt, and the bytes decide.
    fn compare(&self, first: &FoundFiles) -> Likeness {
        match self.contents.zip(first.contents) {
            _ if self.versions != first.versions => Likeness::Other,
            _ if self.change_times == first.change_times => Likeness::Same,
            Some((now, then)) if now == then => Likeness::Same,
            Some(_) => Likeness::Other,
            None => Likeness::InDoubt,
        }
    }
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
            Input::Described(model) => (Some(hash_of(model)), None),
            Input::Uploaded(upload) => (upload.described_as.clone(), Some(hash_of(&upload.nameless()))),
        };
        let task_hash = hash_of(&(&request.engine, request.goal, &request.config));
        RequestHashes {
            task_hash,
            output_hash: request.output.as_ref().map(hash_of),
            files_hash,
            upload_hash,
            name_hash: matches!(request.model, Input::Named(_)).then(|| hash_of(&(&request.model, &request.reading))),
            data_and_start: None,
            found: None,
        }
    }

    /// The same with what only its opened model tells.
    pub fn with_spec(self, Spec { source, contents, .. }: &Spec) -> RequestHashes {
        let found = self.upload_hash.is_none().then(|| FoundFiles {
            versions: hash_of(&without_change_times(source)),
            change_times: hash_of(source),
            contents: contents.hash(),
        });
        RequestHashes { data_and_start: source.about().data_and_start(), found, ..self }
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

    /// Whether the request names its model in the very words of the job's.
    pub fn have_the_words_of(&self, job: &JobStatus) -> bool {
        let first: RequestHashes = serde_json::from_slice(&job.description).unwrap_or_default();
        self.name_hash.is_some()
            && (&self.name_hash, &self.task_hash, &self.output_hash)
                == (&first.name_hash, &first.task_hash, &first.output_hash)
    }

    /// Whether they tell anything of the model.
    pub fn know_model(&self) -> bool {
        self.files_hash.is_some() || self.upload_hash.is_some()
    }

    /// Whether the job gives all that the request asks for.
    pub fn compare(&self, job: &JobStatus) -> Likeness {
        let first: RequestHashes = serde_json::from_slice(&job.description).unwrap_or_default();
        let same_if = |is_same| if is_same { Likeness::Same } else { Likeness::Other };
        if self.task_hash != first.task_hash || (self.output_hash.is_some() && self.output_hash != first.output_hash) {
            return Likeness::Other;
        }
        match (self.upload_hash.as_ref().zip(first.upload_hash.as_ref()), self.found.as_ref().zip(first.found.as_ref()))
        {
            (Some((now, then)), _) => same_if(now == then),
            (_, Some((now, then))) => now.compare(then),
            _ => same_if(self.files_hash.is_some() && self.files_hash == first.files_hash),
        }
    }
}
