//! Whether the survivors of a recovery without a store have every revocation that was confirmed.
//!
//! One is confirmed once a majority of the voters have it, and so has every node but those that stay silent for a failure
//! timeout. So half of the voters' logs have them all. So does a node that was in touch with the leader until the quorum
//! ended, and has seen ever since that there is none. Silence does not show that, but a refused connection does.

use super::peers::{Greeting, Peers};

/// Draws that conclusion from a round of greetings to the members.
pub fn note_round(peers: &Peers, answers: &[Greeting]) {
    let directory = peers.directory();
    let (mut voters, mut serving, mut stopped) = (0, 0, 0);
    for voter in directory.voters() {
        let member = answers.iter().find(|it| it.address == voter.address).map(|it| &it.member);
        voters += 1;
        serving += usize::from(member.is_some_and(|it| it.has_leader()));
        stopped += usize::from(member.map_or_else(|| peers.has_refused(&voter.address), |it| !it.is_running()));
    }
    if 2 * serving > voters {
        note_quorum(peers);
    } else if 2 * stopped >= voters && peers.greeting().has_all_revocations {
        peers.note_all_revocations();
    }
}

/// This node has just heard a quorum.
pub fn note_quorum(peers: &Peers) {
    if peers.follows_leader() {
        peers.note_all_revocations();
    }
}

/// The user's own etcd leaves no logs on the nodes, so there only the presence of them all rules it out.
pub fn may_be_lost(peers: &Peers, survivors: &[Greeting], is_foreign: bool) -> bool {
    let survivor = |address: &str| survivors.iter().find(|it| it.address == address);
    if is_foreign {
        return peers.folder.nodes().iter().any(|address| survivor(address).is_none());
    }
    let directory = peers.directory();
    let logs =
        directory.voters().filter(|voter| survivor(&voter.address).is_some_and(|it| !it.has_lost(voter))).count();
    (logs == 0 || 2 * logs < directory.voters().count()) && !survivors.iter().any(|it| it.has_all_revocations)
}
