//! What one node knows of the store, and the fence that keeps two stores from both committing. No I/O.
//!
//! The nodes of the roster greet each other twice a second. In its answer a node may *pledge* itself to its charter's
//! store, and then it pledges to no other for [`PLEDGE`]. A node uses a store only under a *lease*: pledges from a
//! majority of the roster, each asked for less than [`LEASE`] ago. Majorities meet and `LEASE < PLEDGE`, so no two
//! stores are under lease at once. The lease is checked after etcd has answered, so a pause does no harm, and only the
//! rates of monotonic clocks matter. Founding a store thus needs no agreement: a needless one never gets its lease.
//!
//! A node on an empty or [an old](super::ages) disk may have known of a later store or roster, so its pledge [counts for less](vouch)
//! until the protocol says that it has caught up.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use seamline_protocol::{Epoch, Generation, Voice, vouch};
use serde::{Deserialize, Serialize};

use super::ages::Ages;
use super::charter::{Charter, Host, ROSTER_MAX, Ticket};

/// How long a pledge counts, from when it was asked for.
pub const LEASE: Duration = Duration::from_secs(4);

/// How long a pledge binds, from when it was given. None is given to a store that has been quiet for so long.
pub const PLEDGE: Duration = Duration::from_secs(5);

/// A host that has failed to answer for so long loses its seat and its place on the roster.
pub const SILENCE: Duration = Duration::from_secs(3);

/// The most nodes from outside the roster that a member keeps in touch with, to fill vacancies.
const SPARES_MAX: usize = 8;

/// A node that is greeted more often than this in a second asks for a respite, of so long for each further greeting.
const GREETINGS_MAX: (u32, Duration) = (100, Duration::from_millis(20));

/// What a node says of its own part in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The node.
    pub host: Host,
    /// The ticket with which it would take a seat. None if it cannot run etcd just now.
    pub offer: Option<Ticket>,
    /// The seat whose member is running there.
    pub sitting: Option<Ticket>,
    /// It wants to be let go.
    pub leaving: bool,
    /// As of which roster it has all the ledgers. None while it is blank.
    pub caught_up: Option<Epoch>,
}

/// The one message between nodes about the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// The sender.
    pub standing: Standing,
    /// The greatest charter that it knows.
    pub charter: Option<Charter>,
    /// The time since that charter's store last had a quorum, if the sender ever heard that it had.
    pub quiet: Option<Duration>,
    /// What it has heard of the roster's disks.
    pub ages: Ages,
}

/// The answer to a greeting. All of it is about the store of the charter that it carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The answering node's own greeting.
    pub greeting: Greeting,
    /// Whether it pledges itself to the store.
    pub pledged: bool,
    /// What is left of its own lease. Nodes outside the roster live on these.
    pub lease_left: Duration,
    /// See [`View::waited`].
    pub waited: Duration,
    /// How long a node outside the roster should leave it in peace, having so many callers.
    pub respite: Duration,
}

/// What came of greeting one address.
#[derive(Clone, Debug, Default)]
struct Contact {
    answer: Option<Answer>,
    /// When the last greeting that won a pledge was sent.
    pledge_asked: Option<Instant>,
    /// Silence is counted from a failure, not from the last success: a node that was frozen itself accuses nobody.
    failing_since: Option<Instant>,
}

/// One node's knowledge.
#[derive(Clone, Debug)]
pub struct View {
    /// The node itself.
    pub me: Standing,
    /// The addresses that it was started with.
    pub seeds: Vec<String>,
    /// Its disk has turned out to be an old one, and the protocol has yet to take that in.
    pub is_outdated: bool,
    /// It has turned out so in this life of the node. To catch up does not make its member's data any newer.
    pub has_forgotten: bool,
    charter: Option<Charter>,
    ages: Ages,
    contacts: BTreeMap<String, Contact>,
    spares: Vec<String>,
    /// When the node started, or learned of this store.
    since: Instant,
    quorum_at: Option<Instant>,
    borrowed_lease: Option<Instant>,
    /// The last pledge given. A node that starts assumes that it gave one just before it stopped.
    pledge: Option<(Generation, Instant)>,
    /// When the latest second began, and the greetings in it and in the one before.
    greetings: (Instant, [u32; 2]),
}

impl View {
    /// The view of a node that has just started, with the charter and the ages from its disk.
    pub fn new(me: Standing, seeds: Vec<String>, charter: Option<Charter>, ages: Ages, now: Instant) -> View {
        let pledge = charter.as_ref().map(|charter| (charter.generation, now));
        let (contacts, spares) = Default::default();
        let (quorum_at, borrowed_lease, greetings) = (None, None, (now, [0; 2]));
        View {
            me,
            seeds,
            is_outdated: false,
            has_forgotten: false,
            charter,
            ages,
            contacts,
            spares,
            since: now,
            quorum_at,
            borrowed_lease,
            pledge,
            greetings,
        }
    }

    /// The greatest charter seen.
    pub fn charter(&self) -> Option<&Charter> {
        self.charter.as_ref()
    }

    /// Whether a charter is greater than any seen.
    pub fn is_news(&self, charter: &Charter) -> bool {
        self.charter.as_ref().is_none_or(|known| known.stamp() < charter.stamp())
    }

    /// Takes a charter that is news. The caller has put it on disk.
    pub fn adopt(&mut self, charter: Charter, now: Instant) {
        if !self.is_news(&charter) {
            return;
        }
        if self.generation() != Some(charter.generation) {
            (self.since, self.quorum_at, self.borrowed_lease) = (now, None, None);
            self.contacts.values_mut().for_each(|contact| contact.pledge_asked = None);
            // The new store may give the number of a roster that never took office to another.
            self.me.caught_up = self.me.caught_up.map(|_| 0);
        }
        // A spare's sibling on the roster makes it useless, and it would keep another machine's from being noted.
        let machine = |spare: &String| self.standing(spare).map(|standing| &standing.host.machine);
        let is_covered =
            |spare: &String| charter.hosts().any(|it| it.address == *spare || machine(spare) == Some(&it.machine));
        self.spares = self.spares.iter().filter(|spare| !is_covered(spare)).cloned().collect();
        self.charter = Some(charter);
        let known = self.circle();
        self.contacts.retain(|address, _| known.contains(address));
    }

    /// The store of the charter.
    pub fn generation(&self) -> Option<Generation> {
        self.charter.as_ref().map(|charter| charter.generation)
    }

    /// Everybody that a node of the roster greets, itself included. Seeds are, so that a wiped one founds nothing.
    pub fn circle(&self) -> Vec<String> {
        let hosts = self.charter.iter().flat_map(Charter::hosts).map(|host| &host.address);
        let mut circle: Vec<String> = hosts.chain(&self.spares).chain(&self.seeds).cloned().collect();
        circle.sort();
        circle.dedup();
        circle
    }

    /// Whether the store may depend on this node.
    pub fn is_insider(&self) -> bool {
        let is_me =
            |address: &String| self.standing(address).map_or(address, |it| &it.host.address) == &self.me.host.address;
        self.seeds.iter().chain(self.charter.iter().flat_map(Charter::hosts).map(|host| &host.address)).any(is_me)
    }

    /// Whom to greet now. The same `draw` picks the same nodes.
    pub fn due(&self, draw: usize, now: Instant) -> Vec<String> {
        let circle = self.circle();
        let is_outsider = |charter: &&Charter| charter.hosts().all(|host| host.address != self.me.host.address);
        let Some(charter) = self.charter.as_ref().filter(is_outsider) else { return circle };
        let drawn = [draw, draw >> 16].map(|draw| circle[draw % circle.len()].clone());
        if self.is_wanted(charter) {
            return charter.seats.iter().map(|seat| seat.host.address.clone()).chain(drawn).collect();
        }
        // The rest of a large cluster calls only to renew its lease, and asks a second node once that is getting late.
        let left = self.lease_left(now);
        drawn.into_iter().take(usize::from(left < LEASE / 2) + usize::from(left < LEASE / 3)).collect()
    }

    /// What this node says when it greets.
    pub fn greeting(&self, now: Instant) -> Greeting {
        let quiet = self.quorum_at.map(|at| now.saturating_duration_since(at));
        Greeting { standing: self.me.clone(), charter: self.charter.clone(), quiet, ages: self.ages.clone() }
    }

    /// Answers a greeting, whose charter has been adopted.
    pub fn answer(&mut self, greeting: &Greeting, now: Instant) -> Answer {
        self.note_spare(&greeting.standing);
        self.note_ages(&greeting.ages);
        // Time on the way is not counted, so this must not be passed back and forth: only members tell it this way.
        if greeting.standing.sitting.is_some() && self.me.sitting.is_none() {
            self.note_quiet(greeting, now);
        }
        let store = self.generation().filter(|_| self.quorum_at.is_some_and(|at| now < at + PLEDGE));
        let store = store.filter(|&store| self.pledge.is_none_or(|(to, at)| to == store || now >= at + PLEDGE));
        if let Some(store) = store {
            self.pledge = Some((store, now));
        }
        let (lease_left, waited, respite) = (self.lease_left(now), self.waited(now), self.count_greeting(now));
        Answer { greeting: self.greeting(now), pledged: store.is_some(), lease_left, waited, respite }
    }

    /// Counts a greeting, and gives the respite to ask for.
    fn count_greeting(&mut self, now: Instant) -> Duration {
        let (began, counts) = &mut self.greetings;
        if now >= *began + Duration::from_secs(1) {
            (*began, *counts) = (now, [0, counts[0]]);
        }
        counts[0] += 1;
        GREETINGS_MAX.1 * counts[0].max(counts[1]).saturating_sub(GREETINGS_MAX.0)
    }

    /// The longest respite that any of these nodes has asked for.
    pub fn respite(&self, addresses: &[String]) -> Duration {
        addresses.iter().filter_map(|address| Some(self.heard(address)?.respite)).max().unwrap_or_default()
    }

    fn note_quiet(&mut self, greeting: &Greeting, said: Instant) {
        if let Some((charter, at)) = greeting.charter.as_ref().zip(greeting.quiet.and_then(|it| said.checked_sub(it))) {
            self.saw_quorum(charter.generation, at);
        }
    }

    fn note_ages(&mut self, theirs: &Ages) {
        let me = self.me.host.address.as_str();
        if theirs.of(me) > self.ages.of(me) {
            (self.me.caught_up, self.is_outdated, self.has_forgotten) = (None, true, true);
        }
        let is_named = |address: &str| self.charter.iter().flat_map(Charter::hosts).any(|host| host.address == address);
        self.ages.merge(theirs, |address| address == me || is_named(address));
    }

    /// The ages to save next. Only a node that is in touch grows older, or an old disk could outgrow the evidence.
    pub fn next_ages(&self, now: Instant) -> Option<Ages> {
        let is_in_touch = self.is_insider() && self.me.caught_up.is_some() && !self.lease_left(now).is_zero();
        is_in_touch.then(|| self.ages.clone().advanced(&self.me.host.address))
    }

    /// Takes those, once they are on disk.
    pub fn saved_ages(&mut self, ages: &Ages) {
        self.ages.merge(ages, |_| true);
    }

    /// Takes the protocol's word on how far the node has caught up, unless that was given in ignorance of an old disk.
    pub fn catch_up(&mut self, epoch: Option<Epoch>) {
        self.is_outdated &= epoch.is_some();
        self.me.caught_up = epoch.filter(|_| !self.is_outdated);
    }

    fn note_spare(&mut self, caller: &Standing) {
        let Some(charter) = self.charter.as_ref().filter(|_| self.me.sitting.is_some()) else { return };
        let stands_in = |host: &Host| host.machine == caller.host.machine && !self.is_gone(host, None);
        let spare_hosts = self.spares.iter().filter_map(|spare| self.standing(spare)).map(|standing| &standing.host);
        let is_useful = !caller.leaving && !charter.roster.iter().chain(spare_hosts).any(stands_in);
        if is_useful && self.spares.len() < SPARES_MAX && !self.circle().contains(&caller.host.address) {
            self.spares.push(caller.host.address.clone());
        }
    }

    /// Takes the answer, whose charter has been adopted, to a greeting that was sent to `address` at `asked`.
    pub fn answered(&mut self, address: &str, asked: Instant, answer: Answer) {
        let same_store = answer.greeting.charter.as_ref().map(|charter| charter.generation) == self.generation();
        self.note_quiet(&answer.greeting, asked);
        self.note_ages(&answer.greeting.ages);
        let contact = self.contacts.entry(address.into()).or_default();
        if same_store {
            self.borrowed_lease = self.borrowed_lease.max(Some(asked + answer.lease_left.min(LEASE)));
            contact.pledge_asked = contact.pledge_asked.max(answer.pledged.then_some(asked));
        }
        (contact.answer, contact.failing_since) = (Some(answer), None);
    }

    /// Notes that a greeting got no answer.
    pub fn unanswered(&mut self, address: &str, now: Instant) {
        self.contacts.entry(address.into()).or_default().failing_since.get_or_insert(now);
        self.spares.retain(|spare| spare != address);
    }

    /// Notes that a store had a quorum at about this time. Only liveness rests on it.
    pub fn saw_quorum(&mut self, store: Generation, at: Instant) {
        if self.generation() == Some(store) {
            self.quorum_at = self.quorum_at.max(Some(at));
        }
    }

    /// For how long this node has waited for its store to show a quorum.
    pub fn waited(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.quorum_at.map_or(self.since, |at| at.max(self.since)))
    }

    /// For how much longer no other store can be in use.
    pub fn lease_left(&self, now: Instant) -> Duration {
        let Some(charter) = &self.charter else { return Duration::ZERO };
        let asked = |host: &Host| self.contacts.get(&host.address)?.pledge_asked;
        let carried_since = |&time: &Instant| charter.vouched(|host| self.voice(host, asked(host) >= Some(time)));
        let own = charter.hosts().filter_map(asked).filter(carried_since).max().map(|time| time + LEASE);
        own.max(self.borrowed_lease).map_or(Duration::ZERO, |end| end.saturating_duration_since(now))
    }

    /// The weight of a host's word, if it has `spoken`.
    pub fn voice(&self, host: &Host, spoken: bool) -> Voice {
        let answer = self.contacts.get(&host.address).and_then(|contact| contact.answer.as_ref()).filter(|_| spoken);
        match answer.map(|answer| answer.greeting.standing.caught_up) {
            None => Voice::Silent,
            Some(None) => Voice::Blank,
            Some(Some(_)) => Voice::Remembers,
        }
    }

    /// The last answer from an address, unless a greeting has failed since.
    pub fn heard(&self, address: &str) -> Option<&Answer> {
        self.contacts.get(address).filter(|contact| contact.failing_since.is_none())?.answer.as_ref()
    }

    /// What the node at an address last said of itself, unless a greeting has failed since.
    pub fn standing(&self, address: &str) -> Option<&Standing> {
        self.heard(address).map(|answer| &answer.greeting.standing)
    }

    /// All the nodes that answer, in the order of their addresses.
    pub fn present(&self) -> impl Iterator<Item = &Standing> {
        self.contacts.keys().filter_map(|address| self.standing(address).filter(|it| it.host.address == *address))
    }

    /// Whether a host is leaving or does not answer: for [`SILENCE`] before `now`, or without `now`, at the moment.
    pub fn is_gone(&self, host: &Host, now: Option<Instant>) -> bool {
        let failing_since = self.contacts.get(&host.address).and_then(|contact| contact.failing_since);
        failing_since.is_some_and(|since| now.is_none_or(|now| now >= since + SILENCE))
            || self.standing(&host.address).is_some_and(|it| it.leaving || it.host.address != host.address)
    }

    /// Why the store would not yet outlast the loss of just any minority of the machines, for people.
    pub fn immaturity(&self) -> Option<&'static str> {
        let charter = self.charter.as_ref()?;
        if self.me.caught_up.is_none() {
            return Some("it has not caught up since it started on an empty or an old disk");
        }
        let is_changing = self.is_insider() && !charter.former_roster.is_empty();
        (is_changing || (self.is_wanted(charter) && !self.me.leaving)).then_some("the store's roster is changing")
    }

    /// Whether the roster has room for this node's machine, and lacks it.
    fn is_wanted(&self, charter: &Charter) -> bool {
        charter.roster.len() < ROSTER_MAX && charter.roster.iter().all(|host| host.machine != self.me.host.machine)
    }

    /// Why there is no lease, for people.
    pub fn excuse(&self) -> String {
        let Some(charter) = &self.charter else {
            return format!(
                "no store yet: waiting for most of the seeds ({}), with etcd installed",
                self.seeds.join(", ")
            );
        };
        let voice = |host: &Host| self.voice(host, !self.is_gone(host, None));
        let Some(roster) = charter.rosters().find(|roster| !vouch(roster, voice)) else {
            return "the store (etcd) has no quorum, and is being restarted or replaced".into();
        };
        let machines = |wanted| -> Vec<&str> {
            roster.iter().filter(|host| voice(host) == wanted).map(|host| host.machine.as_str()).collect()
        };
        let (down, blank, all) = (machines(Voice::Silent), machines(Voice::Blank), roster.len());
        let (up, needed, down) = (all - down.len(), all / 2 + 1, down.join(", "));
        let but = match blank.join(", ") {
            blank if blank.is_empty() => blank,
            blank => format!("; on an empty or an old disk, which counts only once all are up: {blank}"),
        };
        format!("{up} of the {all} machines that back the store are up, and it needs {needed}; down: {down}{but}")
    }
}
