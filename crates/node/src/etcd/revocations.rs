//! Whether the survivors of a recovery without a store have every revocation that was confirmed.
//!
//! One is confirmed once a majority of the voters have it, and so has every node but those that stay silent for a failure
//! timeout. So half of the voters' logs have them all. So does a node that was in touch with the leader until the quorum
//! ended, and has seen ever since that there is none. Silence does not show that, but a refused connection does.

use seamline_protocol::Address;

use super::peers::{Greeting, Peers};

/// Draws that conclusion from a round of greetings to the members.
pub fn note_round(peers: &Peers, answers: &[Greeting]) {
    let Votes { voters, serving, stopped } = Votes::of(peers, answers);
    if 2 * serving > voters {
        note_quorum(peers);
    } else if 2 * stopped >= voters && peers.greeting().has_all_revocations {
        peers.note_all_revocations();
    }
}

/// How many voters there are, how many have a leader, and how many certainly do not run.
pub struct Votes {
    pub voters: usize,
    serving: usize,
    pub stopped: usize,
}

impl Votes {
    pub fn of(peers: &Peers, answers: &[Greeting]) -> Votes {
        let directory = peers.directory();
        let (mut voters, mut serving, mut stopped) = (0, 0, 0);
        for voter in directory.voters() {
            let member = answers.iter().find(|it| it.address == voter.address).map(|it| &it.member);
            voters += 1;
            serving += usize::from(member.is_some_and(|it| it.has_leader()));
            stopped += usize::from(member.map_or_else(|| peers.has_refused(&voter.address), |it| !it.is_running()));
        }
        Votes { voters, serving, stopped }
    }
}

/// This node has just heard a quorum.
pub fn note_quorum(peers: &Peers) {
    if peers.follows_leader() {
        peers.note_all_revocations();
    }
}

/// The user's own etcd leaves no logs on the nodes, and one that has gone backwards or is damaged leaves none that are
/// sound. Then only the presence of all core nodes rules it out, each on a disk that has been part of the cluster.
pub fn may_be_lost(peers: &Peers, survivors: &[Greeting], has_sound_logs: bool) -> bool {
    let survivor = |address: &str| survivors.iter().find(|it| it.address == address);
    let identity = peers.identity().unwrap_or_default();
    // Such a node may come from another branch, where its tokens were suspended. This one's logs cannot tell.
    let is_stranger = |it: &Greeting| it.core_nodes > 0 && !it.has_served && !identity.has_survivor(&it.address);
    if identity.recoveries > 0 && survivors.iter().any(is_stranger) {
        return true;
    }
    if !has_sound_logs {
        let has_disk = |it: &Greeting| it.core_nodes > 0;
        let most_known = survivors.iter().map(|it| it.core_nodes).fold(1, usize::max);
        return survivors.iter().filter(|it| has_disk(it)).count() < most_known
            || peers.folder.nodes().iter().any(|address| !survivor(address).is_some_and(has_disk));
    }
    let directory = peers.directory();
    let logs =
        directory.voters().filter(|voter| survivor(&voter.address).is_some_and(|it| !it.has_lost(voter))).count();
    // The logs of a recovery that was cut short may lack what one of its survivors had.
    let is_gone = |address: &Address| survivor(address).is_none_or(|it| it.core_nodes == 0);
    let was_cut_short = !survivors.iter().any(|it| it.has_served) && identity.survivors.iter().any(is_gone);
    (was_cut_short || logs == 0 || 2 * logs < directory.voters().count())
        && !survivors.iter().any(|it| it.has_all_revocations)
}
