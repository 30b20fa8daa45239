//! The table of users, and the rows that make it. A token is only ever given or revoked, so rows may come in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use seamline_protocol::voters::{MemberId, Voters};
use seamline_protocol::{Claim, ClusterIdentity, Epoch, Priority};
use serde::{Deserialize, Serialize};

use super::Token;
use crate::error::Error;

/// All that is kept of a token.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TokenHash(pub(super) String);

impl TokenHash {
    pub(super) fn of(token: &Token) -> TokenHash {
        TokenHash(blake3::hash(token.reveal().as_bytes()).to_string())
    }

    /// Enough to tell it from a cluster's other tokens.
    fn short(&self) -> &str {
        self.0.get(..10).unwrap_or(&self.0)
    }
}

const NAME_BYTES_MAX: usize = 64;

/// The table is one value in etcd, which must stay well under a megabyte.
const TOKENS_MAX: usize = 3000;

/// To revoke any name at all would let a misspelt one pass for done.
const ADVICE_ON_UNKNOWN_NAME: &str = "; if only the machines that a recovery has missed know that user, add the name and then revoke it, which ends their tokens too";

/// What a user may do. Each role may do all that those before it may, but a user sees less than a viewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// See all jobs, results and nodes.
    Viewer,
    /// Submit jobs, and see, share, cancel and forget one's own.
    #[default]
    User,
    /// Cancel and forget any job, ask for any priority, and add and revoke users.
    Operator,
}

impl Role {
    pub(crate) fn sees_all_jobs(self) -> bool {
        self != Role::User
    }
}

/// Somebody who was given a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct User {
    /// Jobs belong to a name, and so outlast a change of token.
    pub name: String,
    /// What the user may do.
    #[serde(default)]
    pub role: Role,
    /// That of the user's jobs, which may ask for less.
    #[serde(default)]
    #[schema(value_type = String)]
    pub priority: Priority,
    /// Whether the token has been taken back.
    #[serde(default)]
    pub revoked: bool,
}

impl User {
    /// The user whose token comes with the credentials, and who runs a process alone.
    pub(crate) fn first_operator() -> User {
        User { name: "operator".into(), role: Role::Operator, priority: Priority::Normal, revoked: false }
    }

    /// The claim of a job of this user's that asks for some priority.
    pub(crate) fn claim(&self, asked: Option<Priority>) -> Result<Claim, Error> {
        let (name, own, priority) = (&self.name, self.priority, asked.unwrap_or(self.priority));
        if priority > own && self.role != Role::Operator {
            return Err(Error::Forbidden(format!(
                "{name} may ask for {own} priority at most; an operator can give more"
            )));
        }
        Ok(Claim { user: name.clone(), priority })
    }
}

pub(crate) fn check_user_name(name: &str) -> Result<(), Error> {
    let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
    if !is_plain || !(1..=NAME_BYTES_MAX).contains(&name.len()) {
        return Err(Error::Invalid(format!("a name has 1 to {NAME_BYTES_MAX} letters, digits, and - _ . @")));
    }
    // A revocation has the name in its URL, where these two would mean something else.
    if matches!(name, "." | "..") {
        return Err(Error::Invalid("a name cannot be . or ..; choose another".into()));
    }
    Ok(())
}

/// One change of the users. The first two kinds are those of earlier releases, and count as from before all others.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Row {
    Given(TokenHash, String, Role, Priority),
    Revoked(TokenHash),
    /// Last come the eras of the name's revocations that had been heard of, but for those from which its own descends.
    GivenAt(TokenHash, String, Role, Priority, Moment, BTreeSet<Era>),
    /// It also ends every token of the name that is not known to be later.
    RevokedAt(TokenHash, Moment),
    /// See [`ClusterIdentity::ancestors`].
    Descent {
        era: Era,
        ancestors: BTreeSet<Era>,
    },
    /// An operator's word that the recovery which began this era has lost no revocation of these [tokens](TokenHash::short).
    Confirmed {
        confirmed: Era,
        tokens: BTreeSet<String>,
    },
    /// The recovery which began this era has suspended these tokens. Its identity says so too, but gives way to that of
    /// any greater branch that returns.
    Suspended {
        suspended: Era,
        tokens: BTreeSet<String>,
    },
    /// A log that was imported. It is no longer written, and shows nothing: the log may have gone on in another branch.
    Salvaged {
        era: Era,
        log: VotersLog,
    },
}

/// Where a member's log of etcd ends, the voters as of there, and whose it is.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct VotersLog((u64, u64), Vec<Voters>, MemberId);

/// A cluster's identity in short: the number of its recoveries, and half of its nonce unless that number is 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Era(u32, u32);

impl From<Epoch> for Era {
    fn from(epoch: Epoch) -> Era {
        Era(epoch.recoveries, epoch.nonce as u32)
    }
}

/// When a row was made: its era, and a hybrid logical clock in milliseconds, which is beyond that of all known rows of the
/// name. So a node's own clock matters only between eras that had not heard of each other's rows. An era may go on after
/// another has been recovered from it, and nothing else could show that.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Moment(Era, u64);

/// What the rows come to.
#[derive(Default)]
pub(super) struct Table {
    users: BTreeMap<TokenHash, User>,
    /// For each token, the last two fields of [`Row::GivenAt`].
    given: BTreeMap<TokenHash, (Moment, BTreeSet<Era>)>,
    /// By name.
    revocations: BTreeMap<String, BTreeSet<Moment>>,
    ancestors: BTreeMap<Era, BTreeSet<Era>>,
    confirmed: BTreeMap<Era, BTreeSet<String>>,
    suspended: BTreeMap<Era, BTreeSet<String>>,
}

impl FromIterator<Row> for Table {
    fn from_iter<Rows: IntoIterator<Item = Row>>(rows: Rows) -> Table {
        let (mut table, mut revoked) = (Table::default(), Vec::new());
        for row in rows {
            let user = |name, role, priority| User { name, role, priority, revoked: false };
            match row {
                Row::Given(hash, name, role, priority) => {
                    table.give(hash, user(name, role, priority), Default::default())
                }
                Row::GivenAt(hash, name, role, priority, at, heard) => {
                    table.give(hash, user(name, role, priority), (at, heard))
                }
                Row::Revoked(hash) => revoked.push((hash, Moment::default())),
                Row::RevokedAt(hash, at) => revoked.push((hash, at)),
                Row::Descent { era, ancestors } => table.ancestors.entry(era).or_default().extend(ancestors),
                Row::Confirmed { confirmed, tokens } => table.confirmed.entry(confirmed).or_default().extend(tokens),
                Row::Suspended { suspended, tokens } => table.suspended.entry(suspended).or_default().extend(tokens),
                Row::Salvaged { .. } => {}
            }
        }
        for (hash, at) in revoked {
            if let Some(user) = table.users.get_mut(&hash) {
                user.revoked = true;
                table.revocations.entry(user.name.clone()).or_default().insert(at);
            }
        }
        let mut users = std::mem::take(&mut table.users);
        for (user, (Moment(era, time), heard)) in users.values_mut().zip(table.given.values()) {
            let is_earlier = |it: &Moment| it.1 < *time && (table.descends(*era, it.0) || heard.contains(&it.0));
            let mut dated = table.revocations_of(&user.name).filter(|it| **it != Moment::default());
            user.revoked = user.revoked || !dated.all(is_earlier);
        }
        Table { users, ..table }
    }
}

impl Table {
    /// If two sides of a recovery gave one token, it has the lesser rights, and counts as given by the earlier.
    fn give(&mut self, hash: TokenHash, user: User, when: (Moment, BTreeSet<Era>)) {
        let earliest = self.given.remove(&hash).into_iter().fold(when, Ord::min);
        self.given.insert(hash.clone(), earliest);
        let known = self.users.entry(hash).or_insert_with(|| user.clone());
        (known.role, known.priority) = (known.role.min(user.role), known.priority.min(user.priority));
    }

    /// Whether an era is the other, or was recovered from it in some steps.
    fn descends(&self, era: Era, other: Era) -> bool {
        [era, Era::default()].contains(&other) || self.ancestors.get(&era).is_some_and(|it| it.contains(&other))
    }

    fn revocations_of(&self, name: &str) -> impl Iterator<Item = &Moment> + use<'_> {
        self.revocations.get(name).into_iter().flatten()
    }

    fn next_moment(&self, name: &str, cluster: &ClusterIdentity, clock: Duration) -> Moment {
        let tokens = self.users.values().zip(self.given.values()).filter(|(user, _)| user.name == name);
        let known = tokens.map(|(_, (at, _))| at).chain(self.revocations_of(name));
        Moment(cluster.epoch().into(), known.map(|it| it.1).fold(clock.as_millis() as u64, u64::max) + 1)
    }

    pub fn get(&self, hash: &TokenHash) -> Option<&User> {
        self.users.get(hash)
    }

    pub fn check_not_revoked(&self, hash: &TokenHash) -> Result<(), Error> {
        match self.get(hash) {
            Some(user) if user.revoked => Err(Error::Unauthorized(format!("this token of {} was revoked", user.name))),
            _ => Ok(()),
        }
    }

    /// The rows that give a token to a user.
    pub fn add(
        &self,
        hash: &TokenHash,
        user: &User,
        cluster: &ClusterIdentity,
        clock: Duration,
    ) -> Result<Vec<Row>, Error> {
        let name = &user.name;
        check_user_name(name)?;
        if self.users.get(hash) == Some(user) {
            return Ok(Vec::new());
        }
        if self.users.contains_key(hash) {
            return Err(Error::Invalid(format!("that key has been used for {name} before; choose another")));
        }
        if *name == User::first_operator().name || self.users.values().any(|it| it.name == *name && !it.revoked) {
            return Err(Error::Invalid(format!("{name} has a token already; revoke it first, or choose another name")));
        }
        if self.users.len() >= TOKENS_MAX {
            return Err(Error::Invalid(format!("{TOKENS_MAX} tokens have been given out; make new credentials")));
        }
        let at @ Moment(era, _) = self.next_moment(name, cluster, clock);
        let ancestors = BTreeSet::from_iter(cluster.ancestors.iter().copied().map(Era::from));
        let is_apart = |other: &Era| !self.descends(era, *other) && !ancestors.contains(other);
        let heard = self.revocations_of(name).map(|it| it.0).filter(is_apart).collect();
        let mut rows = vec![Row::GivenAt(hash.clone(), name.clone(), user.role, user.priority, at, heard)];
        rows.extend(user.revoked.then(|| Row::Revoked(hash.clone())));
        if !ancestors.is_empty() && !self.ancestors.contains_key(&era) {
            rows.push(Row::Descent { era, ancestors });
        }
        Ok(rows)
    }

    /// How many tokens a name has been given, revoked or not.
    pub fn tokens_of(&self, name: &str) -> usize {
        self.users.values().filter(|user| user.name == name).count()
    }

    /// Whether a token waits for an operator, since a recovery may have lost its revocation.
    pub fn is_suspended(&self, hash: &TokenHash, cluster: &ClusterIdentity) -> bool {
        self.suspending_eras(hash, cluster).next().is_some()
    }

    /// Those of the recoveries for whose sake it waits.
    fn suspending_eras(&self, hash: &TokenHash, cluster: &ClusterIdentity) -> impl Iterator<Item = Era> {
        let doubted = Era::from(cluster.doubted_epoch());
        let is_in_force = self.users.get(hash).is_some_and(|user| !user.revoked);
        let is_from_before = self.given.get(hash).is_some_and(|(Moment(era, _), _)| !self.descends(*era, doubted));
        let recorded = self.suspended.keys().copied().filter(|era| lists(&self.suspended, *era, hash));
        let eras = recorded.chain(is_from_before.then_some(doubted));
        eras.filter(move |era| is_in_force && !lists(&self.confirmed, *era, hash))
    }

    /// The row that records which tokens the cluster's own doubted recovery has suspended, unless rows do already.
    pub fn record_suspension(&self, cluster: &ClusterIdentity) -> Option<Row> {
        let suspended = Era::from(cluster.doubted_epoch());
        let unrecorded = self.users.keys().filter(|hash| !lists(&self.suspended, suspended, hash));
        let waiting = unrecorded.filter(|hash| self.suspending_eras(hash, cluster).any(|era| era == suspended));
        let tokens: BTreeSet<String> = waiting.map(|hash| hash.short().into()).collect();
        (!tokens.is_empty()).then_some(Row::Suspended { suspended, tokens })
    }

    /// The names of those who have such a token.
    pub fn suspended(&self, cluster: &ClusterIdentity) -> BTreeSet<String> {
        let tokens = self.users.iter().filter(|(hash, _)| self.is_suspended(hash, cluster));
        tokens.map(|(_, user)| user.name.clone()).collect()
    }

    /// The rows that let those tokens work again, and none that is imported later.
    pub fn confirm(&self, cluster: &ClusterIdentity) -> Vec<Row> {
        let mut waiting = BTreeMap::<Era, BTreeSet<String>>::new();
        for hash in self.users.keys() {
            for era in self.suspending_eras(hash, cluster) {
                waiting.entry(era).or_default().insert(hash.short().into());
            }
        }
        waiting.into_iter().map(|(confirmed, tokens)| Row::Confirmed { confirmed, tokens }).collect()
    }

    /// The rows that revoke every token of a name.
    pub fn revoke(&self, name: &str, cluster: &ClusterIdentity, clock: Duration) -> Result<Vec<Row>, Error> {
        if name == User::first_operator().name {
            return Err(Error::Invalid(format!("the token of {name} ends only with the cluster's credentials")));
        }
        let tokens = || self.users.iter().filter(|(_, user)| user.name == name);
        let any = tokens().next().ok_or_else(|| {
            let advice = if cluster.doubted_recovery > 0 { ADVICE_ON_UNKNOWN_NAME } else { "" };
            Error::NotFound(format!("there is no user of that name{advice}"))
        })?;
        let at = self.next_moment(name, cluster, clock);
        let mut named: Vec<_> = tokens().filter(|(_, user)| !user.revoked).collect();
        if named.is_empty() && self.revocations_of(name).all(|earlier| earlier.0 != at.0) {
            named.push(any);
        }
        Ok(named.into_iter().map(|(hash, _)| Row::RevokedAt(hash.clone(), at)).collect())
    }

    /// Each name once, with its token that is in force if it has one. Two sides of a recovery may each have given it
    /// one, and then the stronger is shown.
    pub fn list(&self) -> Vec<User> {
        let mut users: Vec<User> = self.users.values().cloned().chain([User::first_operator()]).collect();
        users.sort_by(|a, b| (&a.name, a.revoked, b.role).cmp(&(&b.name, b.revoked, a.role)));
        users.dedup_by(|a, b| a.name == b.name);
        users
    }
}

fn lists(tokens: &BTreeMap<Era, BTreeSet<String>>, era: Era, hash: &TokenHash) -> bool {
    tokens.get(&era).is_some_and(|tokens| tokens.contains(hash.short()))
}

impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(["viewer", "user", "operator"][*self as usize])
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Role, &'static str> {
        let all = [Role::Viewer, Role::User, Role::Operator];
        all.into_iter().find(|role| role.to_string() == text).ok_or("write viewer, user or operator")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The machines that have some identity, and what they know of Eve.
    #[derive(Clone, Default)]
    struct Side(ClusterIdentity, Vec<Row>);

    impl Side {
        fn table(&self) -> Table {
            let stored = |row| serde_json::from_slice(&serde_json::to_vec(row).unwrap()).unwrap();
            self.1.iter().rev().map(stored).collect()
        }

        fn recovered(&self, nonce: u64) -> Side {
            Side(self.0.successor(nonce, Vec::new()), self.1.clone())
        }

        fn with(&self, rows: &[Row]) -> Side {
            Side(self.0.clone(), [&self.1, rows].concat())
        }

        fn give(&self, token: &str, second: u64) -> Side {
            let (eve, clock) = (User { name: "eve".into(), ..User::first_operator() }, Duration::from_secs(second));
            self.with(&self.table().add(&TokenHash(token.into()), &eve, &self.0, clock).unwrap())
        }

        fn revoke(&self, second: u64) -> Side {
            self.with(&self.table().revoke("eve", &self.0, Duration::from_secs(second)).unwrap())
        }

        fn doubted(&self, nonce: u64) -> Side {
            let Side(identity, rows) = self.recovered(nonce);
            Side(ClusterIdentity { doubted_recovery: identity.recoveries, ..identity }, rows)
        }

        fn confirm(&self) -> Side {
            self.with(self.table().confirm(&self.0).as_slice())
        }

        fn suspends(&self, token: &str) -> bool {
            self.table().is_suspended(&TokenHash(token.into()), &self.0)
        }

        fn admits(&self, token: &str) -> bool {
            !self.table().get(&TokenHash(token.into())).unwrap().revoked
        }
    }

    #[test]
    fn a_revocation_ends_the_tokens_that_a_recovery_had_lost_and_no_later_ones() {
        let first = Side::default().give("first", 1).revoke(2);
        let revoked = first.recovered(5).revoke(10);
        assert!(!revoked.admits("first"));
        // Whatever their clocks say.
        for second in [3, 20] {
            let stands = |side: &Side| revoked.with(&side.give("next", second).1).admits("next");
            let rival = first.recovered(9);
            assert_eq!([&first, &rival, &rival.recovered(1)].map(stands), [false; 3]);
            assert_eq!([&revoked, &revoked.recovered(1), &rival.with(&revoked.1)].map(stands), [true; 3]);
        }
    }

    #[test]
    fn a_revocation_on_the_missing_machines_ends_a_new_token_only_if_they_went_on() {
        let new = Side::default();
        for missing in [new.give("first", 1), new.recovered(4).give("first", 1)] {
            let survivors = missing.recovered(5).recovered(6).revoke(10).give("next", 11);
            assert!(survivors.with(&missing.revoke(2).1).admits("next"));
            assert!(!survivors.with(&missing.revoke(12).1).admits("next"));
        }
    }

    #[test]
    fn a_token_that_an_earlier_release_has_replaced_does_not_end_its_successor() {
        let given = |token: &str| Row::Given(TokenHash(token.into()), "eve".into(), Role::User, Priority::Normal);
        let old = Side::default().with(&[given("first"), Row::Revoked(TokenHash("first".into())), given("next")]);
        assert!(!old.admits("first") && old.admits("next") && !old.revoke(0).admits("next"));
    }

    #[test]
    fn nothing_from_another_branch_lifts_a_suspension() {
        let first = Side::default().give("first", 1);
        let (own, rival) = (first.doubted(5), first.doubted(9).confirm());
        assert!(own.with(&rival.1).suspends("first") && !own.confirm().suspends("first"));
        assert!(own.with(&rival.recovered(1).revoke(2).give("next", 3).1).suspends("next"));
        assert!(!own.recovered(1).revoke(2).give("next", 3).suspends("next"));
    }

    #[test]
    fn a_token_that_comes_after_the_confirmation_waits_for_another_whatever_logs_are_back() {
        let log = |member, end, voters: &[MemberId]| {
            let log = VotersLog((1, end), vec![voters.iter().copied().collect()], member);
            [Row::Salvaged { era: Era::default(), log }]
        };
        let late = |side: Side| side.confirm().with(&Side::default().give("eve", 1).1);
        let stale =
            late(Side::default().doubted(5)).with(&log(5, 10, &[1, 2, 3, 4, 5])).with(&log(4, 20, &[1, 2, 3, 4]));
        let one = stale.with(&log(3, 30, &[1, 2, 3]));
        let two = one.with(&log(2, 31, &[1, 2, 3]));
        assert_eq!([&stale, &one, &two, &one.confirm()].map(|it| it.suspends("eve")), [true, true, true, false]);
        assert!(two.confirm().doubted(6).suspends("eve"), "she may have been revoked after the first recovery");
    }

    /// S42.
    #[test]
    fn only_a_name_that_survives_in_the_url_of_its_revocation_gets_a_token() {
        let hash: TokenHash = serde_json::from_str("\"hash\"").unwrap();
        for name in [".", "..", "...", ".ada", "ada@example.org", "a/b", "a?b", "a%20b"] {
            let url = reqwest::Url::parse(&format!("https://node/v1/users/{name}")).unwrap();
            let survives = url.path_segments().unwrap().next_back() == Some(name) && !name.contains('%');
            let user = User { name: name.into(), ..User::first_operator() };
            assert_eq!(
                Table::default().add(&hash, &user, &Default::default(), Duration::ZERO).is_ok(),
                survives,
                "{name}"
            );
        }
    }
}
