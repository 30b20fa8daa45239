//! What labeling and marginals share about the end of a job.

use seamline_model::InputError;
use serde_json::{Value, json};

/// Checks the two settings that end a job.
pub(crate) fn check(tolerance: f64, max_rounds: u32) -> Result<(), InputError> {
    let invalid = |why: String| Err(InputError::Invalid(why));
    if !(tolerance >= 0.0 && tolerance.is_finite()) {
        return invalid(format!("the tolerance is {tolerance}; give a number from 0 up, such as 0.001"));
    }
    if max_rounds == 0 { invalid("the round limit must be at least 1".into()) } else { Ok(()) }
}

/// Makes a `done` event into that of a job without an answer.
pub(crate) fn fail(done: &mut Value, status: &str, reason: &str) {
    done["event"] = json!("failed");
    done["status"] = json!(status);
    done["reason"] = json!(reason);
}

pub(crate) fn fail_as_infeasible(done: &mut Value) {
    fail(done, "infeasible", "no labeling is allowed: the forbidden entries and the evidence contradict each other");
}
