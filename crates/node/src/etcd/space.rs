//! etcd's quota, and the way out once it has been reached.
//!
//! The leader keeps what etcd holds well under the quota. But old revisions count too, and a user's own etcd may have
//! other tenants. A full etcd raises an alarm, and refuses every write until somebody clears that, whatever has been
//! deleted meanwhile. Even an election is a write, so any node that is refused applies the remedy of etcd's manual.

use std::sync::Arc;
use std::time::Duration;

use seamline_protocol::Input;
use tokio::time::{sleep, timeout};

use super::Etcd;
use super::gateway::{CallError, Gateway};
use crate::driver::Driver;
use crate::machine::random;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const ASK_EVERY: Duration = Duration::from_secs(300);
const CALL_LIMIT: Duration = Duration::from_secs(5);
const REMEDY_LIMIT: Duration = Duration::from_secs(120);
/// A node waits up to this long before it applies the remedy, so that one of many does it first.
const STAGGER_MILLISECONDS: u64 = 2000;

/// Tells the protocol the least quota of the members that answer, now and then.
pub async fn tell_quota(etcd: Arc<Etcd>, driver: Driver) {
    let mut pause = ASK_AGAIN_AFTER;
    loop {
        let members = etcd.members();
        let answers = members.iter().map(|member| timeout(CALL_LIMIT, member.quota_bytes()));
        let quota = futures_util::future::join_all(answers).await.into_iter().flatten().flatten().min();
        if let Some(bytes) = quota {
            driver.input(Input::EtcdQuota(bytes));
            pause = ASK_EVERY;
        } else if !members.is_empty() {
            pause = (pause * 5 / 4).min(ASK_EVERY);
        }
        sleep(pause).await;
    }
}

/// Makes room whenever a write has been refused for want of it.
pub async fn relieve_when_full(etcd: Arc<Etcd>) {
    loop {
        etcd.client.found_full.notified().await;
        sleep(Duration::from_millis(random() % STAGGER_MILLISECONDS)).await;
        let members = etcd.members();
        for member in &members {
            match timeout(REMEDY_LIMIT, relieve(member, &members, !etcd.is_foreign())).await {
                Ok(Ok(())) => break,
                Ok(Err(error)) => tracing::warn!(%error, "etcd is full, and no room could be made"),
                Err(_) => tracing::warn!("etcd is full, and no room could be made in time"),
            }
        }
    }
}

/// Has each member give its free pages back, and clears the alarms. No key is touched. Old revisions are dropped only
/// if etcd `is_ours`, since those of other tenants would go with them.
async fn relieve(through: &Gateway, members: &[Gateway], is_ours: bool) -> Result<(), CallError> {
    let alarmed = timeout(CALL_LIMIT, through.members_without_space()).await.map_err(|why| through.unknown(why))??;
    if alarmed.is_empty() {
        return Ok(());
    }
    tracing::warn!("etcd is full; making room");
    if is_ours {
        through.compact().await?;
    }
    for member in members {
        // One that is down raises the alarm again when it is back, if it has to.
        if matches!(timeout(CALL_LIMIT, member.status()).await, Ok(Ok(_))) {
            member.defragment().await?;
        }
    }
    for id in alarmed {
        through.clear_space_alarm(id).await?;
    }
    Ok(())
}
