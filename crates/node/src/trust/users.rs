//! The table of users, and the rows that make it. A token is only ever given or revoked, so rows may come in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use seamline_protocol::{Claim, Priority};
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
    /// A token that was given after so many recoveries.
    GivenAfter(TokenHash, String, Role, Priority, u32),
    /// A revocation after so many. It also ends the name's tokens from before those, which may yet be imported.
    RevokedAfter(TokenHash, u32),
    /// An operator's word, after so many, that no revocation is missing.
    Confirmed {
        confirmed_after: u32,
    },
}

impl Row {
    fn recoveries(&self) -> u32 {
        match *self {
            Row::Given(..) | Row::Revoked(_) => 0,
            Row::GivenAfter(.., recoveries) | Row::RevokedAfter(_, recoveries) => recoveries,
            Row::Confirmed { confirmed_after } => confirmed_after,
        }
    }
}

/// Each token's user, and for each name the number of recoveries at its last revocation. And for each token,
/// that number when it was given. Last, that number when the users were last confirmed.
#[derive(Default)]
pub(super) struct Table(BTreeMap<TokenHash, User>, BTreeMap<String, u32>, BTreeMap<TokenHash, u32>, u32);

impl FromIterator<Row> for Table {
    /// If two sides of a recovery gave one token with different rights, it has the lesser.
    fn from_iter<Rows: IntoIterator<Item = Row>>(rows: Rows) -> Table {
        let mut users = BTreeMap::new();
        let (mut given, mut revoked, mut revoked_names) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut confirmed = 0;
        for row in rows {
            let recoveries = row.recoveries();
            match row {
                Row::Given(hash, name, role, priority) | Row::GivenAfter(hash, name, role, priority, _) => {
                    raise(&mut given, hash.clone(), recoveries);
                    let user = users.entry(hash).or_insert(User { name, role, priority, revoked: false });
                    user.role = user.role.min(role);
                    user.priority = user.priority.min(priority);
                }
                Row::Revoked(hash) | Row::RevokedAfter(hash, _) => raise(&mut revoked, hash, recoveries),
                Row::Confirmed { .. } => confirmed = recoveries.max(confirmed),
            }
        }
        for (user, &recoveries) in users.iter().filter_map(|(hash, user)| Some((user, revoked.get(hash)?))) {
            raise(&mut revoked_names, user.name.clone(), recoveries);
        }
        for (hash, user) in &mut users {
            user.revoked = revoked.contains_key(hash) || revoked_names.get(&user.name) > given.get(hash);
        }
        Table(users, revoked_names, given, confirmed)
    }
}

fn raise<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K, least: u32) {
    let count = counts.entry(key).or_default();
    *count = least.max(*count);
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

    /// The rows that give a token to a user, in a cluster that has had so many `recoveries`.
    pub fn add(&self, hash: &TokenHash, user: &User, recoveries: u32) -> Result<Vec<Row>, Error> {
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
        let given = Row::GivenAfter(hash.clone(), name.clone(), user.role, user.priority, recoveries);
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
    pub fn revoke(&self, name: &str, recoveries: u32) -> Result<Vec<Row>, Error> {
        if name == User::first_operator().name {
            return Err(Error::Invalid(format!("the token of {name} ends only with the cluster's credentials")));
        }
        let tokens = || self.0.iter().filter(|(_, user)| user.name == name);
        let any = tokens().next().ok_or_else(|| Error::NotFound("there is no user of that name".into()))?;
        let mut named: Vec<_> = tokens().filter(|(_, user)| !user.revoked).collect();
        if named.is_empty() && self.1.get(name) < Some(&recoveries) {
            named.push(any);
        }
        Ok(named.into_iter().map(|(hash, _)| Row::RevokedAfter(hash.clone(), recoveries)).collect())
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
        let given = |text, after| Row::GivenAfter(hash(text), "eve".into(), Role::User, Priority::Normal, after);
        let known = || [given("first", 0), Row::Revoked(hash("first"))];
        let revocation = Table::from_iter(known()).revoke("eve", 1).unwrap();
        let table: Table = known().into_iter().chain(revocation).chain([given("lost", 0), given("later", 1)]).collect();
        assert_eq!(["first", "lost", "later"].map(|it| table.get(&hash(it)).unwrap().revoked), [true, true, false]);
    }

    /// S42.
    #[test]
    fn only_a_name_that_survives_in_the_url_of_its_revocation_gets_a_token() {
        let hash: TokenHash = serde_json::from_str("\"hash\"").unwrap();
        for name in [".", "..", "...", ".ada", "ada@example.org", "a/b", "a?b", "a%20b"] {
            let url = reqwest::Url::parse(&format!("https://node/v1/users/{name}")).unwrap();
            let survives = url.path_segments().unwrap().next_back() == Some(name) && !name.contains('%');
            let user = User { name: name.into(), ..User::first_operator() };
            assert_eq!(Table::default().add(&hash, &user, 0).is_ok(), survives, "{name}");
        }
    }
}
