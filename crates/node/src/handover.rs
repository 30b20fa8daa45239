//! Only the leader publishes. If the storage of an output hangs or fails for it alone, it hands the lead to a node for
//! which that storage works. The output is then fenced as after any change of leader.

use std::time::{Duration, Instant};

use axum::extract::Path;
use axum::routing::post;
use axum::{Json, Router};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use seamline_protocol::{Address, JobId};

use crate::api::destination;
use crate::errands;
use crate::occupants::maps;
use crate::peers::Peers;
use crate::publisher::is_free_for;
use crate::service::Service;

/// Storage that takes longer to make and remove an empty file is taken to hang.
const PROBE_LIMIT: Duration = Duration::from_secs(4);

pub(crate) fn routes(peers: &Peers, service: Service) -> Router {
    let answer = async move |Path(job)| Json(service.could_publish(JobId(job)).await);
    Router::new().route(&format!("{}/output/{{job}}", peers.path), post(answer))
}

impl Service {
    /// Tries the storage of a job's output, as a submission does. `None` if the cluster cannot say what that output is.
    pub async fn can_write_output(&self, job: JobId) -> Option<bool> {
        if errands::hangs(job) {
            return Some(false);
        }
        let to = destination(&self.status_as_saved(job).await.ok()?)?;
        let mut best = self.best(job).await.ok()?;
        // A publisher can do without the input, whose storage may fail or hang by now.
        best.model.inputs = Default::default();
        let probe = move || maps(&to).is_ok() && to.claim(&best.task, &best.model).is_ok();
        let began = Instant::now();
        let outcome = tokio::task::spawn_blocking(move || errands::run(job, probe, || began.elapsed() < PROBE_LIMIT));
        Some(outcome.await.ok()? == Some(true))
    }

    /// A node whose earlier attempt still hangs could not begin another, and would only hand the lead on again.
    async fn could_publish(&self, job: JobId) -> bool {
        let to = self.status_as_saved(job).await.ok().and_then(|status| destination(&status));
        to.is_some_and(|to| is_free_for(&to)) && self.can_write_output(job).await == Some(true)
    }

    /// The first other node to say that it could publish a job's output.
    pub async fn other_publisher(&self, job: JobId) -> Option<Address> {
        let peers = self.peers.as_ref()?;
        let ask = async |node: Address| {
            let answer = peers.ask(&node, &format!("output/{}", job.0), 2 * PROBE_LIMIT).send().await.ok()?;
            answer.json::<bool>().await.ok()?.then_some(node)
        };
        let mut answers: FuturesUnordered<_> =
            peers.some(self.driver.membership().await).into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }
}
