//! Forgets the jobs whose owners or whose operator gave them a lifetime. The leader does it, by the same request as any client.

use std::time::Duration;

use crate::api::JobView;
use crate::machine;
use crate::service::Service;

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Runs on every node, for `address`, and does nothing while that node does not lead.
pub(crate) async fn forget_expired_jobs(service: Service, address: String) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let membership = service.driver.membership().await;
        if membership.leader.is_none_or(|place| *membership.members[place].profile.address != address) {
            continue;
        }
        let now = machine::since_1970().as_secs_f64();
        for status in service.driver.look(|node| node.confirmed()).await.unwrap_or_default() {
            let id = status.job;
            if JobView::from(status).expires().is_some_and(|time| time <= now) {
                tracing::info!(job = %id, "its lifetime is over");
                // If this fails, the next look finds the job again.
                let _ = service.forget(id).await;
            }
        }
    }
}
