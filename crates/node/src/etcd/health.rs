//! How the node of etcd's leader finds out how each member is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use seamline_protocol::voters::{Health, MemberId, SILENCE_MAX};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::directory::{Listing, client_url};
use super::gateway::Gateway;
use super::peers::{Greeting, Peers};
use super::supervisor::{MemberState, Role};

/// Silence is counted in such waits, of which none counts for more than three. So a node which was frozen itself accuses
/// nobody.
const TICK: Duration = Duration::from_millis(100);

/// The longest pause between two examinations of a member.
const PAUSE: Duration = Duration::from_millis(400);

/// Examines some members all the time, so that their silence also counts while a change or an election takes its time.
#[derive(Default)]
pub struct Monitors(BTreeMap<MemberId, Monitor>);

/// Its task ends when it is dropped.
struct Monitor {
    health: watch::Receiver<Health>,
    hurry: Arc<Notify>,
}

impl Monitors {
    /// Goes on with these members alone. Etcd has listed them, so no node's word is older than its member.
    pub fn follow<'a>(
        &mut self,
        peers: &Arc<Peers>,
        http: &reqwest::Client,
        members: impl Iterator<Item = &'a Listing>,
    ) {
        let mut earlier = std::mem::take(&mut self.0);
        for member in members.filter(|member| member.id != 0) {
            let start = || Monitor::start(peers.clone(), http.clone(), member.clone());
            self.0.insert(member.id, earlier.remove(&member.id).unwrap_or_else(start));
        }
    }

    /// The next word on one of them. One that has long been silent already is waited for only during `grace`.
    pub async fn health(&self, member: MemberId, grace: Duration) -> Health {
        let Monitor { health, hurry } = &self.0[&member];
        let mut health = health.clone();
        let is_silent = matches!(*health.borrow_and_update(), Health::Silent(_));
        hurry.notify_waiters();
        tokio::select! {
            _ = health.changed() => {}
            () = wait(grace), if is_silent => {}
        }
        *health.borrow()
    }
}

impl Monitor {
    fn start(peers: Arc<Peers>, http: reqwest::Client, member: Listing) -> Monitor {
        let (news, health) = watch::channel(Health::Starting);
        let monitor = Monitor { health, hurry: Arc::default() };
        let hurry = monitor.hurry.clone();
        tokio::spawn(async move {
            while news.send(examine(&peers, &http, &member).await).is_ok() {
                let _ = timeout(PAUSE, hurry.notified()).await;
            }
        });
        monitor
    }
}

/// Greets a member's node until it answers, refuses, or has been silent for [`SILENCE_MAX`].
async fn examine(peers: &Peers, http: &reqwest::Client, member: &Listing) -> Health {
    let greeted = async {
        loop {
            match peers.greet([member.address.clone()]).await.pop() {
                Some(answer) if answer.address == member.address => return by_answer(member.id, &answer),
                None if peers.has_refused(&member.address) => return Health::Crashed,
                _ => sleep(TICK).await,
            }
        }
    };
    // A node may be too busy to answer while its member is well, so the member is asked before it is given up.
    let probed = async {
        wait(SILENCE_MAX / 3).await;
        let status = Gateway::new(http, &client_url(&member.address)).status().await;
        if !status.is_ok_and(|status| status.header.member_id == member.id && status.leader != 0) {
            std::future::pending::<()>().await;
        }
        // If both have only just woken up, the node has more to tell.
        wait(3 * TICK).await
    };
    tokio::select! {
        biased;
        health = greeted => health,
        () = probed => Health::Serving,
        () = wait(SILENCE_MAX) => Health::Silent(SILENCE_MAX),
    }
}

/// Returns once this node's member no longer leads.
pub async fn deposed(peers: &Peers) {
    while matches!(peers.supervisor.state(), MemberState::Running { role: Role::Leader, .. }) {
        sleep(TICK).await;
    }
}

async fn wait(mut time: Duration) {
    while !time.is_zero() {
        let began = Instant::now();
        sleep(TICK.min(time)).await;
        time = time.saturating_sub(began.elapsed().min(3 * TICK));
    }
}

fn by_answer(member: MemberId, answer: &Greeting) -> Health {
    match answer.member {
        MemberState::Absent | MemberState::Unreadable | MemberState::Stopped(_) => Health::Stopped,
        MemberState::Running { id, .. } if id != member => Health::Stopped,
        _ if answer.is_damaged => Health::Damaged,
        _ if answer.is_leaving => Health::Leaving,
        MemberState::Running { role: Role::Leaderless, .. } | MemberState::Starting => Health::Starting,
        MemberState::Running { .. } => Health::Serving,
    }
}
