//! How the keeper moves seats and tends the roster: one step at a time, as a pure function.
//!
//! The keeper is the first voter that answers. For a moment two nodes may each think so, which is harmless: etcd
//! orders changes of membership, the charter is amended by compare-and-put, and whatever a step leaves half done
//! (a member without a seat, a seat without a member) the next step clears away.

use std::fmt;
use std::time::Instant;

use seamline_protocol::is_majority;

use super::charter::{Charter, Host, ROSTER_MAX, SEATS, Seat};
use super::view::{Standing, View};

/// A member as etcd lists it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// etcd's number for it.
    pub id: u64,
    /// See [`Host::peer_url`].
    pub peer_url: String,
    /// False for a learner.
    pub voter: bool,
}

/// The keeper's next step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Remove a member.
    Remove(Member),
    /// Add a learner, and then amend the charter with its seat.
    Add(Seat),
    /// Promote a learner, if the one at this host serves and has caught up.
    Promote(u64, Host),
    /// Amend the charter to this.
    Amend(Charter),
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::Remove(member) => write!(out, "remove the member at {}", member.peer_url),
            Step::Add(seat) => write!(out, "add a learner on {}", seat.host.machine),
            Step::Promote(_, host) => write!(out, "promote the learner on {}", host.machine),
            Step::Amend(charter) => {
                let voters: Vec<&str> = charter.voters().map(|seat| seat.host.machine.as_str()).collect();
                write!(out, "record voters on {} and a roster of {}", voters.join(", "), charter.roster.len())
            }
        }
    }
}

/// The step that this node should take, if it is the keeper. Its own member has just shown a quorum and its `members`.
pub fn next_step(view: &View, members: &[Member], now: Instant) -> Option<Step> {
    let charter = view.charter()?;
    let sits = |seat: &Seat| view.standing(&seat.host.address).is_some_and(|it| it.sitting == Some(seat.ticket));
    let keeper = charter.voters().find(|seat| sits(seat) && member_in(seat, members).is_some())?;
    if keeper.host.address != view.me.host.address || view.lease_left(now).is_zero() {
        return None;
    }
    reconcile(charter, members)
        .or_else(|| unseat(view, charter, members, now))
        .or_else(|| tend_roster(view, charter, now))
        .or_else(|| fill(view, charter, members))
}

fn member_in<'a>(seat: &Seat, members: &'a [Member]) -> Option<&'a Member> {
    members.iter().find(|member| member.peer_url == seat.host.peer_url())
}

/// Makes the charter and etcd's list agree. A new store is amended once in any case, which shows that it works.
fn reconcile(charter: &Charter, members: &[Member]) -> Option<Step> {
    let is_seated = |member: &Member| charter.seats.iter().any(|seat| seat.host.peer_url() == member.peer_url);
    if let Some(stray) = members.iter().find(|member| !is_seated(member)) {
        return Some(Step::Remove(stray.clone()));
    }
    let as_listed = |seat: &Seat| Some(Seat { voter: member_in(seat, members)?.voter, ..seat.clone() });
    let seats: Vec<Seat> = charter.seats.iter().filter_map(as_listed).collect();
    (seats != charter.seats || charter.version == 0).then(|| Step::Amend(Charter { seats, ..charter.clone() }))
}

/// Removes a member that has stopped though its node answers, or whose node is gone while another could sit.
fn unseat(view: &View, charter: &Charter, members: &[Member], now: Instant) -> Option<Step> {
    let has_stopped = |seat: &&Seat| {
        let holds = |it: &Standing| it.sitting == Some(seat.ticket) || it.offer == Some(seat.ticket);
        view.standing(&seat.host.address).is_some_and(|standing| !holds(standing))
    };
    let can_go = |seat: &&Seat| {
        let mut others = charter.voters().filter(|other| other != seat).peekable();
        let others_suffice = others.peek().is_some() && others.all(|other| view.heard(&other.host.address).is_some());
        let is_replaceable = candidates(view, charter, Some(seat)).next().is_some();
        view.is_gone(&seat.host, Some(now)) && (!seat.voter || (others_suffice && is_replaceable))
    };
    let seat = charter.seats.iter().find(has_stopped).or_else(|| charter.seats.iter().find(can_go))?;
    Some(Step::Remove(member_in(seat, members)?.clone()))
}

/// The seats that could be given, on machines of the roster that would have none without `vacated`.
fn candidates<'a>(view: &'a View, charter: &'a Charter, vacated: Option<&'a Seat>) -> impl Iterator<Item = Seat> + 'a {
    let is_free = move |host: &Host| {
        charter.seat_of(&host.address).is_none()
            && charter.seats.iter().all(|seat| Some(seat) == vacated || seat.host.machine != host.machine)
    };
    let willing = charter.roster.iter().filter_map(|host| view.standing(&host.address)).filter(|it| !it.leaving);
    willing
        .filter(move |it| is_free(&it.host))
        .filter_map(|it| Some(Seat { host: it.host.clone(), ticket: it.offer?, voter: false }))
}

/// Promotes the learner, or adds one. Two members are no safer than one, so a lone member waits for two candidates.
fn fill(view: &View, charter: &Charter, members: &[Member]) -> Option<Step> {
    if let Some(learner) = charter.seats.iter().find(|seat| !seat.voter) {
        return Some(Step::Promote(member_in(learner, members)?.id, learner.host.clone()));
    }
    let candidates: Vec<Seat> = candidates(view, charter, None).collect();
    let can_fill = charter.seats.len() < SEATS && charter.seats.len() + candidates.len() >= SEATS;
    candidates.into_iter().next().filter(|_| can_fill).map(Step::Add)
}

/// Replaces the roster by the best one at hand, in two amendments: while both rosters count, no majority of the old
/// one can found a store behind the back of a majority of the new. Nor does one
/// change before its majority has caught up, since blank nodes could not carry the next through a failure.
fn tend_roster(view: &View, charter: &Charter, now: Instant) -> Option<Step> {
    let has_caught_up =
        |host: &Host| view.standing(&host.address).is_some_and(|it| it.caught_up >= Some(charter.epoch));
    if !is_majority(&charter.roster, has_caught_up) {
        return None;
    }
    if !charter.former_roster.is_empty() {
        let knows = |host: &Host| {
            let theirs = view.heard(&host.address).and_then(|answer| answer.greeting.charter.as_ref());
            theirs.is_some_and(|theirs| theirs.generation == charter.generation && theirs.roster == charter.roster)
        };
        return charter.carried(knows).then(|| Step::Amend(Charter { former_roster: Vec::new(), ..charter.clone() }));
    }
    let roster = best_roster(view, charter, now);
    let is_same = roster.len() == charter.roster.len() && roster.iter().all(|host| charter.roster.contains(host));
    let (former_roster, epoch) = (charter.roster.clone(), charter.epoch + 1);
    (!is_same).then(|| Step::Amend(Charter { roster, former_roster, epoch, ..charter.clone() }))
}

/// One node for each machine: those with seats, then those on the roster, then newcomers. Hosts that are gone stay only
/// to make up three, below which a majority would no longer outlast the loss of a machine.
fn best_roster(view: &View, charter: &Charter, now: Instant) -> Vec<Host> {
    let named = charter.seats.iter().map(|seat| &seat.host).chain(&charter.roster);
    let as_it_says = |host| view.standing(&Host::clone(host).address).map_or(host, |standing| &standing.host);
    let newcomers = view.present().filter(|standing| standing.caught_up.is_some());
    let staying = named.map(as_it_says).chain(newcomers.map(|standing| &standing.host));
    let staying = staying.filter(|host| !view.is_gone(host, Some(now))).map(|host| (host, ROSTER_MAX));
    let mut roster: Vec<Host> = Vec::new();
    for (host, limit) in staying.chain(charter.roster.iter().map(as_it_says).map(|host| (host, SEATS))) {
        if roster.len() < limit && roster.iter().all(|it| it.machine != host.machine && it.address != host.address) {
            roster.push(host.clone());
        }
    }
    roster
}
