//! A client that fetches an update has its labels and no model, so it asks the nodes for their confidence.

use std::sync::mpsc::{Sender, channel};

use seamline_job::{Confidence, Measure, MeasureRequest, Measured, rects};
use seamline_model::{InputError, Label, Rect};

use super::{Client, Place};
use crate::api::{Error, JobId};

/// Hands each request to the thread that has the client.
struct Asking(Sender<(MeasureRequest, Sender<Result<Measured, Error>>)>);

impl Confidence for Asking {
    fn reading_bytes(&self) -> u64 {
        0
    }

    fn of_labels(&self, measure: Measure, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError> {
        let mut values = vec![0.0; rect.area()];
        for request in MeasureRequest::covering(measure, rect, labels) {
            let ((sender, answer), part) = (channel(), request.rect);
            self.0.send((request, sender)).expect("the client serves all who ask");
            let found = answer.recv().expect("it answers").map_err(|why| InputError::Unreadable(why.to_string()))?;
            if found.len() != part.area() {
                return Err(InputError::Unreadable("a confidence makes no sense; is the cluster this version?".into()));
            }
            rects::copy((&found, part), (&mut values, rect), 1);
        }
        Ok(values)
    }
}

impl Client {
    /// Runs some work that may ask a job's model how sure it is of labels.
    pub fn with_confidence<T: Send>(&self, job: JobId, work: impl FnOnce(&dyn Confidence) -> T + Send) -> T {
        let (sender, requests) = channel();
        std::thread::scope(|scope| {
            let worker = scope.spawn(move || work(&Asking(sender)));
            for (request, answer) in requests {
                let _ = answer.send(match &self.place {
                    Place::Alone(_, service) => self.wait(service.measure(job, request)).map(|(found, _)| found),
                    Place::Cluster(remote) => self.wait(remote.post(&format!("jobs/{job}/measures"), &request)),
                });
            }
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}
