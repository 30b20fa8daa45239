//! A member that has started on its own data is compared with the other voters.
//!
//! etcd builds its index from its database when it starts, and takes a page that has lost a key for sound. From then on
//! that member decides each compare-and-swap in its own way, and tells its clients so. No checksum of a value shows that.

use std::cmp::Ordering;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use seamline_protocol::voters::MemberId;
use tokio::time::{sleep, timeout};

use super::Etcd;
use super::directory::client_url;
use super::gateway::{Gateway, KeyList};
use super::supervisor::MemberState;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const PAGE_LIMIT: Duration = Duration::from_secs(5);
/// How long a tie waits for another voter. Then all follow the leader, and the mirrors show if that has lost anything.
const TIE_MAX: Duration = Duration::from_secs(20);

/// Runs for ever.
pub async fn compare_after_restarts(etcd: &Etcd) {
    let supervisor = &etcd.peers.supervisor;
    let mut compared_restarts = 0;
    let mut began = None;
    loop {
        sleep(LOOK_EVERY).await;
        let (restarts, state) = (supervisor.restarts(), supervisor.state());
        let MemberState::Running { id, .. } = state else { continue };
        if restarts == compared_restarts || !state.has_leader() {
            continue;
        }
        let must_decide = began.get_or_insert_with(Instant::now).elapsed() > TIE_MAX;
        let Some(is_at_fault) = is_at_fault(etcd, id, must_decide).await else { continue };
        began = None;
        compared_restarts = restarts;
        if is_at_fault && matches!(supervisor.state(), MemberState::Running { id: now, .. } if now == id) {
            supervisor.note_damage();
        }
    }
}

/// Whether the keys of this node's member differ from those of others, by its own fault. `None` if that is not known yet.
async fn is_at_fault(etcd: &Etcd, own_id: MemberId, must_decide: bool) -> Option<bool> {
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
        // After a cold start of three voters only two run, so a tie is common. Damage garbles keys, or takes them away.
        for key in pages.iter().filter_map(|(_, other)| page.first_key_beyond(other)) {
            if !timeout(PAGE_LIMIT, own.is_sound(key)).await.ok()?.ok()? {
                return Some(true);
            }
        }
        let support = |page: &KeyList| {
            let backers = || pages.iter().filter(|(_, other)| other == page);
            (backers().count(), page.count, must_decide && backers().any(|&(id, _)| id == leader))
        };
        let best_rival = pages.iter().filter(|(_, other)| *other != page).map(|(_, other)| support(other)).max();
        match best_rival.cmp(&Some(support(&page))) {
            Ordering::Greater => return Some(true),
            Ordering::Equal => return None,
            Ordering::Less => {}
        }
        match page.next_key() {
            Some(next) => from = next,
            None => return Some(false),
        }
    }
}
