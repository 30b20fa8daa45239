//! Forgets the jobs whose owners or whose operator gave them a lifetime. The leader does it, by the same request as any client.
//!
//! A lifetime is counted on the cluster's own clock, which runs only while there is a leader and cannot be set. So no
//! machine's time of day can shorten it.

use std::time::Duration;

use seamline_protocol::Node;

use crate::api::JobView;
use crate::service::Service;

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Runs on every node, and does nothing while that node does not lead.
pub(crate) async fn forget_expired_jobs(service: Service) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        for (status, age) in service.driver.look(Node::ended_jobs).await.unwrap_or_default() {
            let id = status.job;
            let lifetime = JobView::from(status).description.forget_after_seconds;
            if lifetime.is_some_and(|seconds| age.as_secs() >= seconds.get()) {
                tracing::info!(job = %id, "its lifetime is over");
                // If this fails, the next look finds the job again.
                let _ = service.forget(id).await;
            }
        }
    }
}
