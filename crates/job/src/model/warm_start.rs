//! Tells when a job starts from the result of one that is otherwise the same. That is how a repeat looks, once the job has
//! replaced the weights that it started from.

use serde_json::{Value, json};

use crate::{About, Form};

/// The keys of a survey's record that depend on the start. The first has the digest of those weights.
const START_KEYS: [&str; 5] = ["warm_start", "start", "trained_pixels", "changed_pixels", "footprint"];

impl About {
    /// If it is to be learned from: a hash of all that does not depend on the start, and the digest of a warm one.
    pub fn data_and_start(&self) -> Option<(String, Option<String>)> {
        let (mut record, rest) = match &self.form {
            Form::Scenes(survey) => (survey.record.clone(), json!([survey.legend, survey.scores])),
            Form::AnnotatedGraph(survey) => (survey.record.clone(), Value::Null),
            _ => return None,
        };
        let [start, ..] = START_KEYS.map(|key| record.as_object_mut()?.shift_remove(key));
        let hash = format!("{:.32}", blake3::hash(json!([record, rest]).to_string().as_bytes()).to_hex());
        Some((hash, start.and_then(|it| Some(it.as_str()?.to_owned()))))
    }

    /// Whether it has the data of an earlier job, and starts from the weights of that one's `done` event.
    pub fn starts_from_result_of(&self, earlier: &About, done: &Value) -> bool {
        let both = self.data_and_start().zip(earlier.data_and_start());
        matches!(both, Some(((own, Some(start)), (other, _))) if own == other && done["weights_digest"] == start)
    }
}
