//! The table of users, and the rows that make it. A token is only ever given or revoked, so rows may come in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use seamline_protocol::{Claim, Epoch, Priority};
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
}

const NAME_BYTES_MAX: usize = 64;

/// The table is one value in etcd, which must stay well under a megabyte.
const TOKENS_MAX: usize = 3000;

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

/// One change of the users.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Row {
    Given(TokenHash, String, Role, Priority),
    Revoked(TokenHash),
    /// The eras are its own, and those of the name's revocations that had been heard of.
    GivenIn(TokenHash, String, Role, Priority, BTreeSet<Era>),
    /// It also ends the name's tokens that are imported later, unless they were given after more recoveries.
    RevokedIn(TokenHash, Era),
    /// An operator's word, after so many recoveries, that no revocation is missing.
    Confirmed {
        confirmed_after: u32,
    },
}

/// A cluster's identity in short: the number of its recoveries, and half of its nonce unless that number is 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Era(u32, u32);

impl From<Epoch> for Era {
    fn from(epoch: Epoch) -> Era {
        Era(epoch.recoveries, epoch.nonce as u32)
    }
}

/// The eras that may be later than `era`, or the same.
fn not_before(era: Era, eras: Option<&BTreeSet<Era>>) -> impl Iterator<Item = &Era> {
    eras.into_iter().flatten().filter(move |other| other.0 >= era.0)
}

/// Each token's user, and for each name the eras in which it was revoked. And for each token, the number of
/// recoveries when it was given. Last, that number when the users were last confirmed.
#[derive(Default)]
pub(super) struct Table(BTreeMap<TokenHash, User>, BTreeMap<String, BTreeSet<Era>>, BTreeMap<TokenHash, u32>, u32);

impl FromIterator<Row> for Table {
    /// If two sides of a recovery gave one token with different rights, it has the lesser.
    fn from_iter<Rows: IntoIterator<Item = Row>>(rows: Rows) -> Table {
        let Table(mut users, mut revoked_names, mut given_after, mut confirmed) = Table::default();
        let [mut given, mut revoked] = <[BTreeMap<TokenHash, BTreeSet<Era>>; 2]>::default();
        for row in rows {
            let eras = match &row {
                Row::Given(..) | Row::Revoked(_) | Row::Confirmed { .. } => [Era::default()].into(),
                Row::GivenIn(.., eras) => eras.clone(),
                Row::RevokedIn(_, era) => [*era].into(),
            };
            match row {
                Row::Given(hash, name, role, priority) | Row::GivenIn(hash, name, role, priority, _) => {
                    given.entry(hash.clone()).or_default().extend(eras);
                    let user = users.entry(hash).or_insert(User { name, role, priority, revoked: false });
                    user.role = user.role.min(role);
                    user.priority = user.priority.min(priority);
                }
                Row::Revoked(hash) | Row::RevokedIn(hash, _) => revoked.entry(hash).or_default().extend(eras),
                Row::Confirmed { confirmed_after } => confirmed = confirmed_after.max(confirmed),
            }
        }
        for (user, eras) in users.iter().filter_map(|(hash, user)| Some((user, revoked.get(hash)?))) {
            revoked_names.entry(user.name.clone()).or_default().extend(eras);
        }
        for ((hash, user), known) in users.iter_mut().zip(given.values()) {
            let own = known.last().copied().unwrap_or_default();
            let mut revocations = not_before(own, revoked_names.get(&user.name));
            user.revoked = revoked.contains_key(hash) || revocations.any(|era| !known.contains(era));
            given_after.insert(hash.clone(), own.0);
        }
        Table(users, revoked_names, given_after, confirmed)
    }
}

impl Table {
    pub fn get(&self, hash: &TokenHash) -> Option<&User> {
        self.0.get(hash)
    }

    pub fn check_not_revoked(&self, hash: &TokenHash) -> Result<(), Error> {
        match self.get(hash) {
            Some(user) if user.revoked => Err(Error::Unauthorized(format!("this token of {} was revoked", user.name))),
            _ => Ok(()),
        }
    }

    /// The rows that give a token to a user.
    pub fn add(&self, hash: &TokenHash, user: &User, era: Era) -> Result<Vec<Row>, Error> {
        let name = &user.name;
        check_user_name(name)?;
        if self.0.get(hash) == Some(user) {
            return Ok(Vec::new());
        }
        if self.0.contains_key(hash) {
            return Err(Error::Invalid(format!("that key has been used for {name} before; choose another")));
        }
        if *name == User::first_operator().name || self.0.values().any(|it| it.name == *name && !it.revoked) {
            return Err(Error::Invalid(format!("{name} has a token already; revoke it first, or choose another name")));
        }
        if self.0.len() >= TOKENS_MAX {
            return Err(Error::Invalid(format!("{TOKENS_MAX} tokens have been given out; make new credentials")));
        }
        let eras = not_before(era, self.1.get(name)).copied().chain([era]).collect();
        let given = Row::GivenIn(hash.clone(), name.clone(), user.role, user.priority, eras);
        Ok([given].into_iter().chain(user.revoked.then(|| Row::Revoked(hash.clone()))).collect())
    }

    /// How many tokens a name has been given, revoked or not.
    pub fn tokens_of(&self, name: &str) -> usize {
        self.0.values().filter(|user| user.name == name).count()
    }

    /// Whether a token waits for an operator, since the recovery with this number may have lost its revocation.
    pub fn is_suspended(&self, hash: &TokenHash, doubted_recovery: u32) -> bool {
        let is_earlier = self.2.get(hash) < Some(&doubted_recovery);
        is_earlier && !self.is_confirmed(doubted_recovery) && self.get(hash).is_some_and(|user| !user.revoked)
    }

    pub fn is_confirmed(&self, doubted_recovery: u32) -> bool {
        self.3 >= doubted_recovery
    }

    /// The names of those who have such a token.
    pub fn suspended(&self, doubted_recovery: u32) -> BTreeSet<String> {
        let tokens = self.0.iter().filter(|(hash, _)| self.is_suspended(hash, doubted_recovery));
        tokens.map(|(_, user)| user.name.clone()).collect()
    }

    /// The rows that revoke every token of a name.
    pub fn revoke(&self, name: &str, era: Era) -> Result<Vec<Row>, Error> {
        if name == User::first_operator().name {
            return Err(Error::Invalid(format!("the token of {name} ends only with the cluster's credentials")));
        }
        let tokens = || self.0.iter().filter(|(_, user)| user.name == name);
        let any = tokens().next().ok_or_else(|| Error::NotFound("there is no user of that name".into()))?;
        let mut named: Vec<_> = tokens().filter(|(_, user)| !user.revoked).collect();
        if named.is_empty() && self.1.get(name).is_none_or(|eras| !eras.contains(&era)) {
            named.push(any);
        }
        // A node that has missed the upgrade reads only the plain row.
        let rows = |hash: &TokenHash| {
            [Some(Row::Revoked(hash.clone())), (era.0 > 0).then(|| Row::RevokedIn(hash.clone(), era))]
        };
        Ok(named.into_iter().flat_map(|(hash, _)| rows(hash)).flatten().collect())
    }

    /// Each name once, with its token that is in force if it has one. Two sides of a recovery may each have given it
    /// one, and then the stronger is shown.
    pub fn list(&self) -> Vec<User> {
        let mut users: Vec<User> = self.0.values().cloned().chain([User::first_operator()]).collect();
        users.sort_by(|a, b| (&a.name, a.revoked, b.role).cmp(&(&b.name, b.revoked, a.role)));
        users.dedup_by(|a, b| a.name == b.name);
        users
    }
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

    #[test]
    fn a_revocation_ends_the_tokens_that_a_recovery_had_lost_and_no_later_ones() {
        let hash = |text: &str| TokenHash(text.into());
        let eve = User { name: "eve".into(), ..User::first_operator() };
        let give = |text, era| Table::default().add(&hash(text), &eve, era).unwrap();
        let known = || give("first", Era::default()).into_iter().chain([Row::Revoked(hash("first"))]);
        let revoked = || known().chain(Table::from_iter(known()).revoke("eve", Era(1, 5)).unwrap());
        let others = [("lost", Era::default()), ("rival", Era(1, 9)), ("later", Era(1, 5)), ("latest", Era(2, 1))];
        let informed = Table::from_iter(revoked()).add(&hash("informed"), &eve, Era(1, 9)).unwrap();
        let table: Table =
            revoked().chain(informed).chain(others.into_iter().flat_map(|(it, era)| give(it, era))).collect();
        let is_revoked = |it| table.get(&hash(it)).unwrap().revoked;
        assert_eq!(["first", "lost", "rival"].map(is_revoked), [true; 3]);
        assert_eq!(["later", "latest", "informed"].map(is_revoked), [false; 3]);
    }

    /// S42.
    #[test]
    fn only_a_name_that_survives_in_the_url_of_its_revocation_gets_a_token() {
        let hash: TokenHash = serde_json::from_str("\"hash\"").unwrap();
        for name in [".", "..", "...", ".ada", "ada@example.org", "a/b", "a?b", "a%20b"] {
            let url = reqwest::Url::parse(&format!("https://node/v1/users/{name}")).unwrap();
            let survives = url.path_segments().unwrap().next_back() == Some(name) && !name.contains('%');
            let user = User { name: name.into(), ..User::first_operator() };
            assert_eq!(Table::default().add(&hash, &user, Era::default()).is_ok(), survives, "{name}");
        }
    }
}
