//! The leader's side of the [roster's rules](crate::roster): whom it must hear, who must witness, who has caught up.

use super::Leader;
use super::peers::{Arrears, Peer};
use crate::context::Context;
use crate::roster::{Voice, is_majority, vouch};
use crate::view::Place;
use crate::{Address, Bug};

impl Leader {
    /// Takes note that the roster has changed.
    pub fn roster_changed(&mut self) {
        self.unsettle();
    }

    fn peer_at(&self, address: &Address) -> Option<&Peer> {
        self.peers.places.get(address).and_then(|place| self.peers.up.get(place))
    }

    /// The seat may name a later roster than this node has heard of, and the one that it knows then proves nothing.
    fn knows_the_roster(&self, cx: &Context) -> bool {
        cx.roster.as_ref().is_none_or(|roster| roster.epoch >= self.committer.seat.epoch)
    }

    /// Whether the nodes that are up and pass a test are a majority of the roster, if there is one.
    pub(super) fn is_carried(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> bool {
        let agrees = |address: &Address| self.peer_at(address).is_some_and(&test);
        cx.has_bug(Bug::IgnoreTheRoster)
            || (self.knows_the_roster(cx) && cx.roster.as_ref().is_none_or(|roster| roster.is_carried(agrees)))
    }

    /// Whether the nodes that are up include a witness of all that was ever shown.
    pub(super) fn has_heard_the_roster(&self, cx: &Context) -> bool {
        let voice = |address: &Address| match self.peer_at(address) {
            None => Voice::Silent,
            Some(peer) if peer.is_blank => Voice::Blank,
            Some(_) => Voice::Remembers,
        };
        self.knows_the_roster(cx) && cx.roster.iter().flat_map(|roster| roster.lists()).all(|list| vouch(list, voice))
    }

    /// Why nothing can be shown, if too few of the roster can witness it.
    pub(super) fn lack_of_backers(&self, cx: &Context) -> Option<String> {
        let is_able = |address: &Address| self.peer_at(address).is_some_and(|peer| peer.can_witness);
        let list = cx.roster.as_ref()?.lists().find(|list| !is_majority(list, is_able))?;
        let (able, all) = (list.iter().filter(|address| is_able(address)).count(), list.len());
        let needed = all / 2 + 1;
        (!cx.has_bug(Bug::IgnoreTheRoster)).then(|| {
            format!("{able} of the {all} machines that back the store are up with a disk that works; it needs {needed}")
        })
    }

    /// Works out whether a node has caught up.
    ///
    /// It is charged with all that is committed when it joins, and again once the store has a seat that names a new
    /// roster with the node on it. From then on that roster witnesses whatever is shown, by this leader or a later one.
    pub(super) fn settle_arrears(&mut self, cx: &Context, place: Place) {
        let (Some(roster), Some(peer)) = (&cx.roster, self.peers.up.get_mut(&place)) else { return };
        let (address, epoch) =
            (&self.board.view.members[place as usize].profile.address, self.committer.confirmed_epoch);
        if peer.arrears.as_ref().is_none_or(|arrears| arrears.epoch < epoch && roster.members.contains(address)) {
            let versions = self.jobs.iter().map(|(&id, job)| (id, job.committed.version())).collect();
            peer.arrears = Some(Arrears { epoch, versions });
        }
        peer.settle_arrears();
    }
}
