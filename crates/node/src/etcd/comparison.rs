//! A member that has started on its own data is compared with the other voters.
//!
//! etcd builds its index from its database when it starts, and takes a page that has lost a key for sound. From then on
//! that member decides each compare-and-swap in its own way, and tells its clients so. No checksum of a value shows that.

use std::time::Duration;

use futures_util::future::join_all;
use seamline_protocol::voters::MemberId;
use tokio::time::{sleep, timeout};

use super::Etcd;
use super::directory::client_url;
use super::gateway::{Gateway, KeyList};
use super::supervisor::MemberState;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const PAGE_LIMIT: Duration = Duration::from_secs(5);

/// Runs for ever.
pub async fn compare_after_restarts(etcd: &Etcd) {
    let supervisor = &etcd.peers.supervisor;
    let mut compared_restarts = 0;
    loop {
        sleep(LOOK_EVERY).await;
        let (restarts, state) = (supervisor.restarts(), supervisor.state());
        let MemberState::Running { id, .. } = state else { continue };
        if restarts == compared_restarts || !state.has_leader() {
            continue;
        }
        let Some(is_outvoted) = is_outvoted(etcd, id).await else { continue };
        compared_restarts = restarts;
        if is_outvoted && matches!(supervisor.state(), MemberState::Running { id: now, .. } if now == id) {
            supervisor.note_damage();
        }
    }
}

/// Whether more voters agree on other keys than on those of this node's member. `None` if too few have answered.
async fn is_outvoted(etcd: &Etcd, own_id: MemberId) -> Option<bool> {
    let own = &etcd.peers.supervisor.gateway;
    let mut from = vec![0];
    loop {
        let leader = timeout(PAGE_LIMIT, own.status()).await.ok()?.ok()?.leader;
        let (page, revision) = timeout(PAGE_LIMIT, own.list(&from, None)).await.ok()?.ok()?;
        let directory = etcd.peers.directory();
        let others: Vec<_> = directory.voters().filter(|voter| voter.address != etcd.peers.address).collect();
        let answers = others.iter().map(async |voter| {
            let member = Gateway::new(&etcd.http, &client_url(&voter.address));
            let (page, _) = timeout(PAGE_LIMIT, member.list(&from, Some(revision))).await.ok()?.ok()?;
            Some((voter.id, page))
        });
        let mut pages: Vec<(MemberId, KeyList)> = join_all(answers).await.into_iter().flatten().collect();
        pages.push((own_id, page.clone()));
        if 2 * pages.len() <= others.len() + 1 {
            return None;
        }
        // Damage takes keys away. If that does not decide either, all follow the leader, which learners are copied from.
        let support = |page: &KeyList| {
            let backers = || pages.iter().filter(|(_, other)| other == page);
            (backers().count(), page.count, backers().any(|&(id, _)| id == leader))
        };
        if pages.iter().any(|(_, other)| support(other) > support(&page)) {
            return Some(true);
        }
        match page.next_key() {
            Some(next) => from = next,
            None => return Some(false),
        }
    }
}
