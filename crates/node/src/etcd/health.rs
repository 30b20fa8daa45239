//! How the node of etcd's leader finds out how each member is.

use std::time::Duration;

use seamline_protocol::voters::{Health, MemberId, SILENCE_MAX};
use tokio::time::sleep;

use super::directory::{Listing, client_url};
use super::gateway::Gateway;
use super::peers::{Greeting, Peers};
use super::supervisor::{MemberState, Role};

/// Silence is counted in such waits and not by the clock, so that a node which was frozen itself accuses nobody.
const TICK: Duration = Duration::from_millis(100);

/// Greets a member's node until it answers, refuses, or has had all of `patience`. That is less than [`SILENCE_MAX`] only
/// for a member which has just been silent for the rest of that.
pub async fn examine(peers: &Peers, http: &reqwest::Client, member: &Listing, patience: Duration) -> Health {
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
    let mut unless_greeted = Health::Silent(SILENCE_MAX);
    let probed = async {
        wait(patience / 3).await;
        let status = Gateway::new(http, &client_url(&member.address)).status().await;
        if status.is_ok_and(|status| status.header.member_id == member.id && status.leader != 0) {
            unless_greeted = Health::Serving;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        health = greeted => return health,
        () = probed => {}
        () = wait(patience) => {}
    }
    unless_greeted
}

/// Returns once this node's member no longer leads.
pub async fn deposed(peers: &Peers) {
    while matches!(peers.supervisor.state(), MemberState::Running { role: Role::Leader, .. }) {
        sleep(TICK).await;
    }
}

async fn wait(time: Duration) {
    for _ in 0..time.as_millis() / TICK.as_millis() {
        sleep(TICK).await;
    }
}

fn by_answer(member: MemberId, answer: &Greeting) -> Health {
    match answer.member {
        MemberState::Absent | MemberState::Stopped(_) => Health::Stopped,
        MemberState::Running { id, .. } if id != member => Health::Stopped,
        _ if answer.is_damaged => Health::Damaged,
        _ if answer.is_leaving => Health::Leaving,
        MemberState::Running { role: Role::Leaderless, .. } | MemberState::Starting => Health::Starting,
        MemberState::Running { .. } => Health::Serving,
    }
}
