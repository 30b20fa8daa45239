//! A member that has started on its own data is compared with the other voters.
//!
//! etcd builds its index from its database when it starts, and takes a page that has lost a key for sound. From then on
//! that member decides each compare-and-swap in its own way, and tells its clients so. No checksum of a value shows that.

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

/// A voter's keys as of the revision that was asked for, and its present revision.
struct Answer {
    member: MemberId,
    page: KeyList,
    revision: u64,
}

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
            let (page, revision) = timeout(PAGE_LIMIT, member.list(&from, Some(revision))).await.ok()?.ok()?;
            Some(Answer { member: voter.id, page, revision })
        });
        let mut answers: Vec<Answer> = join_all(answers).await.into_iter().flatten().collect();
        answers.push(Answer { member: own_id, page: page.clone(), revision });
        if 2 * answers.len() <= others.len() + 1 {
            return None;
        }
        let backers = |page: &KeyList| answers.iter().filter(|answer| answer.page == *page).count();
        if answers.iter().any(|answer| backers(&answer.page) > backers(&page)) {
            return Some(true);
        }
        // After a cold start of three voters only two run, so a tie is common. Damage garbles keys, or takes them away,
        // or takes away the last revisions, so that the member never gets as far as the others.
        let peers: Vec<&Answer> = answers.iter().filter(|answer| backers(&answer.page) == backers(&page)).collect();
        let latest = peers.iter().map(|peer| peer.revision).fold(revision, u64::max);
        let (_, reached) = timeout(PAGE_LIMIT, own.list(&from, Some(latest))).await.ok()?.ok()?;
        if reached < latest || peers.iter().any(|peer| peer.page.count > page.count) {
            return Some(true);
        }
        for key in peers.iter().filter_map(|peer| page.first_key_beyond(&peer.page)) {
            if !timeout(PAGE_LIMIT, own.is_sound(key)).await.ok()?.ok()? {
                return Some(true);
            }
        }
        if peers.iter().any(|peer| peer.page != page) {
            return must_decide.then(|| peers.iter().any(|peer| peer.member == leader && peer.page != page));
        }
        match page.next_key() {
            Some(next) => from = next,
            None => return Some(false),
        }
    }
}
