//! What a node does about a member of its own. A pure function of its view and its disk.
//!
//! etcd cannot tell an old disk from a restart, and a member that votes from one loses acknowledged writes. So while a
//! quorum lives, a member that has stopped is never started again: the [keeper](super::seats) gives its node a new
//! seat. Only when there is no quorum to ask does a member restart in place, and only when that does not help either
//! is a new store founded. After both, the protocol checks the store against what the replicas have witnessed.

use std::fmt;
use std::time::{Duration, Instant};

use seamline_protocol::{Generation, is_majority};

use super::charter::{Charter, Host, Seat, Ticket};
use super::view::{PLEDGE, View};

/// A seed that knows no store waits so long before it founds the first, in case a cluster is calling it.
const LISTEN: Duration = Duration::from_millis(800);

/// So long without a quorum is more than an election.
const ELECTION: Duration = Duration::from_millis(2500);

/// So long without a quorum, a store is given up. By then the last pledge to it has run out.
const PATIENCE: Duration = PLEDGE.saturating_mul(2);

/// The next thing to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Stop the member, if it runs, and delete its data.
    Wipe,
    /// Start an empty member in the seat that the charter gives this node.
    TakeSeat,
    /// Start the member on the data that it has.
    RestartInPlace,
    /// Adopt this charter of a new store, whose only seat is this node's.
    Found(Charter),
}

impl fmt::Display for Duty {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Duty::Wipe => write!(out, "wipe the member, whose seat is gone or whose data is old"),
            Duty::TakeSeat => write!(out, "take a seat"),
            Duty::RestartInPlace => write!(out, "restart in place, there being no quorum"),
            Duty::Found(charter) => write!(out, "found store {}", charter.generation.number),
        }
    }
}

/// Decides, for a node whose disk holds the data of the seat `on_disk`.
pub fn duty(view: &View, on_disk: Option<Ticket>, now: Instant) -> Option<Duty> {
    let seat = view.charter().and_then(|charter| charter.seat_of(&view.me.host.address));
    // Old data would roll the store back under its own name, and its rulings could no longer be told apart.
    let is_old = view.has_forgotten && view.me.sitting.is_none();
    if on_disk.is_some() && (is_old || on_disk != seat.map(|seat| seat.ticket)) {
        return Some(Duty::Wipe);
    }
    let offer = view.me.offer?;
    let Some(charter) = view.charter() else { return first_store(view, offer, now).map(Duty::Found) };
    if seat.is_some_and(|seat| seat.ticket == offer) {
        return Some(Duty::TakeSeat);
    }
    // Without word from a majority, this charter may be as old as the disk.
    let answers = |host: &Host| view.voice(host, view.heard(&host.address).is_some());
    let is_stopped_voter = on_disk.is_some() && view.me.sitting.is_none() && seat.is_some_and(|seat| seat.voter);
    if is_stopped_voter && view.waited(now) >= ELECTION && charter.vouched(answers) {
        return Some(Duty::RestartInPlace);
    }
    next_store(view, charter, offer, now).map(Duty::Found)
}

/// Whether the data of a member that is not running is of any use after `new` has replaced `old`.
///
/// Data that has missed a change of voters would count its quorum among the wrong ones.
pub fn outlives(old: &Charter, new: &Charter) -> bool {
    old.generation == new.generation && old.voters().eq(new.voters())
}

/// The seeds are the first roster. Of a majority that knows no store, the first in order founds one.
fn first_store(view: &View, offer: Ticket, now: Instant) -> Option<Charter> {
    let met = |seed: &String| view.standing(seed).map_or_else(|| Host::unmet(seed), |standing| standing.host.clone());
    let answers = |host: &Host| view.seeds.iter().any(|seed| view.standing(seed).is_some_and(|it| it.host == *host));
    let roster: Vec<Host> = view.seeds.iter().map(met).collect();
    let founder = view.seeds.iter().filter_map(|seed| view.standing(seed)).find(|standing| standing.offer.is_some())?;
    (view.waited(now) >= LISTEN && is_majority(&roster, answers) && founder.host == view.me.host).then(|| {
        let (generation, seats) = founding(1, view, offer);
        Charter { generation, version: 0, seats, roster, former_roster: Vec::new(), epoch: 0 }
    })
}

/// Of a majority that has given up on the store, the first in order founds the next. If the last founder got
/// nowhere, it is the turn of the one after it.
fn next_store(view: &View, charter: &Charter, offer: Ticket, now: Instant) -> Option<Charter> {
    // A store that has never worked may only be slow to start, and replacing it would not make it any faster.
    // That does not go for one whose only member has stopped, as it does on a full disk.
    let unproven = charter.seats.first().filter(|_| charter.version == 0);
    let runs = |seat: &Seat| view.standing(&seat.host.address).is_some_and(|it| it.sitting == Some(seat.ticket));
    let patience = if unproven.is_some_and(runs) { 3 * PATIENCE } else { PATIENCE };
    let has_given_up = |host: &Host| {
        view.heard(&host.address).is_some_and(|answer| {
            answer.waited >= patience && answer.greeting.charter.as_ref().map(Charter::stamp) == Some(charter.stamp())
        })
    };
    let can_found =
        |host: &&Host| has_given_up(host) && view.standing(&host.address).is_some_and(|it| it.offer.is_some());
    let failed = unproven.and_then(|seat| charter.roster.iter().position(|host| *host == seat.host));
    let (before, after) = charter.roster.split_at(failed.map_or(0, |failed| failed + 1));
    let founder = after.iter().chain(before).find(can_found)?;
    let is_backed = charter.vouched(|host| view.voice(host, has_given_up(host)));
    (view.waited(now) >= patience && is_backed && founder.address == view.me.host.address).then(|| {
        let (generation, seats) = founding(charter.generation.number + 1, view, offer);
        Charter { generation, version: 0, seats, ..charter.clone() }
    })
}

/// The name of a store that this node founds, and its only seat.
fn founding(number: u64, view: &View, ticket: Ticket) -> (Generation, Vec<Seat>) {
    (Generation { number, founder: ticket.0 }, vec![Seat { host: view.me.host.clone(), ticket, voter: true }])
}
