//! One limited thing, shared so that no group of users can keep another user from it.
//!
//! Users take turns, and those who hold nothing go first. If such a user still has to wait, the node hangs up on as few
//! of the others' requests as make room, and only on ones that it [may](Yields). That is first whatever a user holds beyond
//! their oldest request. After that it is the youngest, so among any number of slow clients the older ones finish.
//! It never hangs up on the oldest of all, nor for room that quick requests are about to give back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::api::Error;
use crate::net::HangUp;

/// How long a request waits for memory, before its client is told to try again.
const WAIT_MAX: Duration = Duration::from_secs(10);

/// How long a request is sure of its share.
const SURE_FOR: Duration = Duration::from_secs(3);

/// No request needs its memory for longer, unless it waits for something that may never come.
const LINGERS_AFTER: Duration = Duration::from_secs(8);

/// How often a request that waits looks for others that must make room.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Whom a share is for.
#[derive(Clone, Copy)]
pub(crate) struct Taker<'a> {
    pub user: &'a str,
    /// The node's own work has none.
    pub line: Option<&'a Line>,
}

/// The way to one request's client.
#[derive(Clone, Default)]
pub(crate) struct Line {
    hang_up: HangUp,
    waits: Arc<AtomicUsize>,
}

/// While one is held, a request waits for its client to send or to read.
pub(crate) struct AwaitingClient(Arc<AtomicUsize>);

impl Line {
    pub fn new(hang_up: HangUp) -> Line {
        Line { hang_up, waits: Arc::default() }
    }

    pub fn await_client(&self) -> AwaitingClient {
        self.waits.fetch_add(1, Relaxed);
        AwaitingClient(self.waits.clone())
    }
}

impl Drop for AwaitingClient {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Which requests must give up their shares for a user who has none.
#[derive(Clone, Copy)]
pub(super) enum Yields {
    /// Those that wait for their clients. Any other ends by itself.
    SlowClients,
    /// Also those that [linger](LINGERS_AFTER), as the body of a submission does while its model is checked.
    SlowRequests,
    /// All but each user's oldest, for work that may never end.
    AllButOneOfEachUser,
}

/// An amount of something. To ask for more than one user may have is to ask for just that much.
pub(crate) struct Quota(Arc<Mutex<Accounts>>);

/// Part of a [`Quota`], until it is dropped.
pub(crate) struct Share {
    accounts: Arc<Mutex<Accounts>>,
    user: String,
    number: u64,
}

struct Accounts {
    free: usize,
    for_one_user: usize,
    yields: Yields,
    users: BTreeMap<String, Account>,
    /// Counts claims and grants, to tell which came first.
    serial: u64,
}

#[derive(Default)]
struct Account {
    amount_held: usize,
    last_served: u64,
    /// Both are by the numbers of their shares, and so oldest first.
    waiting: BTreeMap<u64, (Claim, oneshot::Sender<()>)>,
    held: BTreeMap<u64, (Claim, Instant)>,
}

struct Claim {
    amount: usize,
    line: Option<Line>,
}

impl Claim {
    /// One request can have several claims, such as for its body and for each piece of its answer.
    fn is_on(&self, line: &Line) -> bool {
        self.line.as_ref().is_some_and(|own| Arc::ptr_eq(&own.waits, &line.waits))
    }
}

impl Quota {
    /// One of which each user may have half.
    pub(super) fn new(amount: usize) -> Quota {
        Quota::with(amount, amount / 2, Yields::SlowClients)
    }

    pub(super) fn for_each_user(amount: usize) -> Quota {
        Quota::with(usize::MAX, amount, Yields::SlowClients)
    }

    pub(super) fn with(amount: usize, for_one_user: usize, yields: Yields) -> Quota {
        Quota(Arc::new(Mutex::new(Accounts { free: amount, for_one_user, yields, users: BTreeMap::new(), serial: 0 })))
    }

    #[cfg(test)]
    pub(super) fn free(&self) -> usize {
        self.0.lock().unwrap().free
    }

    pub(super) fn for_one_user(&self) -> usize {
        self.0.lock().unwrap().for_one_user
    }

    /// Whether a user could have so much more, if no other user had any.
    pub(super) fn allows(&self, user: &str, amount: usize) -> bool {
        let accounts = self.0.lock().unwrap();
        let held = accounts.users.get(user).map_or(0, |account| account.amount_held);
        held + amount.min(accounts.for_one_user) <= accounts.for_one_user
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.0.lock().unwrap().users.values().any(|account| !account.waiting.is_empty())
    }

    /// Waits for as long as it takes.
    pub async fn take(&self, taker: Taker<'_>, amount: usize) -> Share {
        let (share, mut granted) = self.claim(taker, amount);
        while timeout(LOOK_EVERY, &mut granted).await.is_err() {
            self.0.lock().unwrap().make_room(&share);
        }
        share
    }

    pub async fn take_soon(&self, taker: Taker<'_>, amount: usize) -> Result<Share, Error> {
        timeout(WAIT_MAX, self.take(taker, amount)).await.map_err(|_| busy())
    }

    pub fn take_now(&self, taker: Taker, amount: usize) -> Result<Share, Error> {
        let (share, mut granted) = self.claim(taker, amount);
        granted.try_recv().map(|()| share).map_err(|_| busy())
    }

    /// The same, but after a refusal there may be room for the next try.
    pub(super) fn take_now_or_make_room(&self, taker: Taker, amount: usize) -> Result<Share, Error> {
        let (share, mut granted) = self.claim(taker, amount);
        self.0.lock().unwrap().make_room(&share);
        granted.try_recv().map(|()| share).map_err(|_| busy())
    }

    /// A place in the queue, which is a true share once the receiver says so.
    fn claim(&self, taker: Taker, amount: usize) -> (Share, oneshot::Receiver<()>) {
        let (grant, granted) = oneshot::channel();
        let mut accounts = self.0.lock().unwrap();
        accounts.serial += 1;
        let number = accounts.serial;
        let claim = Claim { amount: amount.min(accounts.for_one_user), line: taker.line.cloned() };
        accounts.users.entry(taker.user.to_owned()).or_default().waiting.insert(number, (claim, grant));
        accounts.serve();
        (Share { accounts: self.0.clone(), user: taker.user.to_owned(), number }, granted)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut accounts = self.accounts.lock().unwrap();
        let account = accounts.users.get_mut(&self.user).expect("an account is never closed");
        account.waiting.remove(&self.number);
        if let Some((claim, _)) = account.held.remove(&self.number) {
            account.amount_held -= claim.amount;
            accounts.free += claim.amount;
        }
        accounts.serve();
    }
}

impl Accounts {
    /// Whose turn it is, and the number and amount of their oldest claim. Nobody overtakes it.
    fn next(&self) -> Option<(&String, u64, usize)> {
        let claims = self.users.iter().filter_map(|(user, account)| {
            let (&number, (claim, _)) = account.waiting.first_key_value()?;
            let rank = (!account.held.is_empty(), account.last_served, number);
            (account.amount_held + claim.amount <= self.for_one_user).then_some((rank, (user, number, claim.amount)))
        });
        claims.min().map(|(_, next)| next)
    }

    fn serve(&mut self) {
        while let Some((user, number, amount)) = self.next().filter(|&(_, _, amount)| amount <= self.free) {
            let user = user.clone();
            let account = self.users.get_mut(&user).expect("it has a claim");
            let (claim, grant) = account.waiting.remove(&number).expect("it waits");
            self.serial += 1;
            self.free -= amount;
            account.amount_held += amount;
            account.last_served = self.serial;
            account.held.insert(number, (claim, Instant::now()));
            let _ = grant.send(());
        }
    }

    /// Hangs up on requests for one that waits, if it is next and its user holds nothing. To repeat this picks the same ones.
    fn make_room(&self, waiting: &Share) {
        let Some((_, _, amount)) = self.next().filter(|&(_, number, _)| number == waiting.number) else { return };
        if !self.users[&waiting.user].held.is_empty() {
            return;
        }
        let all_held = self.users.values().flat_map(|account| account.held.values());
        let oldest_of_all = all_held.min_by_key(|(_, since)| since).map(|(claim, _)| claim);
        // Nobody overtakes the one that waits, so it gets whatever comes free.
        let mut room = self.free;
        let mut candidates = Vec::new();
        for account in self.users.values() {
            let users_oldest = account.held.values().next().map(|(claim, _)| claim);
            for (claim, since) in account.held.values() {
                let age = since.elapsed();
                let Some(line) = &claim.line else {
                    if age <= LINGERS_AFTER {
                        room += claim.amount;
                    }
                    continue;
                };
                let is_users_oldest = users_oldest.is_some_and(|oldest| oldest.is_on(line));
                let awaits_client = line.waits.load(Relaxed) > 0;
                let (must_yield, may_end_soon) = match self.yields {
                    Yields::SlowClients => (awaits_client, age <= LINGERS_AFTER),
                    Yields::SlowRequests => (awaits_client || age > LINGERS_AFTER, true),
                    Yields::AllButOneOfEachUser => (!is_users_oldest, false),
                };
                let is_worth_waiting_for = if must_yield { age < SURE_FOR } else { may_end_soon };
                if is_worth_waiting_for || line.hang_up.is_asked() {
                    room += claim.amount;
                } else if must_yield && !oldest_of_all.is_some_and(|oldest| oldest.is_on(line)) {
                    candidates.push(((is_users_oldest, Reverse(*since)), claim.amount, line));
                }
            }
        }
        candidates.sort_by_key(|&(rank, ..)| rank);
        let mut lines = Vec::new();
        for (_, freed, line) in candidates {
            if room >= amount {
                break;
            }
            room += freed;
            lines.push(line);
        }
        // If that is not enough, what is in the way ends by itself.
        if room >= amount {
            for line in lines {
                line.hang_up.ask();
            }
        }
    }
}

fn busy() -> Error {
    Error::Unavailable("this node is busy, with your requests or with all; try again, or try another".into())
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn own(user: &str) -> Taker<'_> {
        Taker { user, line: None }
    }

    /// Gives each user in turn a share of 1 that has been held for long, and says which must go for a newcomer.
    fn hung_up_on(quota: Quota, users: &[&str], are_slow: bool) -> Vec<usize> {
        let lines: Vec<Line> = users.iter().map(|_| Line::default()).collect();
        let _waits: Vec<_> = lines.iter().filter(|_| are_slow).map(Line::await_client).collect();
        let take = |(&user, line)| quota.take_now(Taker { user, line: Some(line) }, 1).unwrap();
        let shares: Vec<Share> = users.iter().zip(&lines).map(take).collect();
        for (age, share) in (0..).zip(shares.iter().rev()) {
            let mut accounts = quota.0.lock().unwrap();
            let (_, since) = accounts.users.get_mut(&share.user).unwrap().held.get_mut(&share.number).unwrap();
            *since = Instant::now() - SURE_FOR - age * SURE_FOR;
        }
        for _ in 0..3 {
            assert!(quota.take_now_or_make_room(own("newcomer"), 1).is_err());
        }
        (0..users.len()).filter(|&at| lines[at].hang_up.is_asked()).collect()
    }

    #[test]
    fn no_user_gets_more_than_half_and_all_get_no_more_than_all() {
        let quota = Quota::new(10);
        let greedy = quota.take_now(own("greedy"), 1000).unwrap();
        assert!(quota.take_now(own("greedy"), 1).is_err());
        let _second = quota.take_now(own("second"), 4).unwrap();
        assert!(quota.take_now(own("third"), 2).is_err() && quota.take_now(own("third"), 1).is_ok());
        drop(greedy);
        assert!(quota.take_now(own("third"), 5).is_ok());
    }

    /// S48.
    #[test]
    fn as_little_as_possible_makes_room_for_a_user_who_has_nothing() {
        assert_eq!(hung_up_on(Quota::new(4), &["a", "a", "b", "c"], true), [1]);
        assert_eq!(hung_up_on(Quota::new(4), &["a", "b", "c", "d"], true), [3]);
        assert!(hung_up_on(Quota::new(4), &["a", "a", "b", "b"], false).is_empty());
        assert!(hung_up_on(Quota::new(4), &["a", "a", "b", "newcomer"], true).is_empty());
        let checks = || Quota::with(4, 2, Yields::AllButOneOfEachUser);
        assert_eq!(hung_up_on(checks(), &["a", "a", "b", "c"], false), [1]);
        assert!(hung_up_on(checks(), &["a", "b", "c", "d"], false).is_empty());
    }

    /// Says which requests must go for a newcomer. Each has a user, a number, and a share of 1 that is so many seconds old.
    /// Those whose numbers are in `slow` wait for their clients.
    fn hung_up_on_among(yields: Yields, held: [(&str, usize, u64); 4], slow: &[usize]) -> Vec<usize> {
        let quota = Quota::with(4, 2, yields);
        let lines = [(); 4].map(|()| Line::default());
        let _waits: Vec<_> = slow.iter().map(|&request| lines[request].await_client()).collect();
        let _shares = held.map(|(user, request, seconds)| {
            let share = quota.take_now(Taker { user, line: Some(&lines[request]) }, 1).unwrap();
            let mut accounts = quota.0.lock().unwrap();
            let (_, since) = accounts.users.get_mut(user).unwrap().held.get_mut(&share.number).unwrap();
            *since -= Duration::from_secs(seconds);
            share
        });
        assert!(quota.take_now_or_make_room(own("newcomer"), 1).is_err());
        (0..4).filter(|&request| lines[request].hang_up.is_asked()).collect()
    }

    /// S56.
    #[test]
    fn no_slow_client_is_cut_off_for_room_that_quick_requests_are_about_to_give_back() {
        for yields in [Yields::SlowClients, Yields::SlowRequests] {
            for age in [0, 3] {
                let held = [("ada", 0, 20), ("ada", 1, 19), ("bob", 2, 18), ("quick", 3, age)];
                assert_eq!(hung_up_on_among(yields, held, &[0, 1, 2]), [0; 0]);
            }
        }
    }

    /// S56.
    #[test]
    fn the_oldest_request_is_never_cut_off() {
        let beside_long_work = [("ada", 0, 20), ("b", 1, 19), ("c", 2, 18), ("d", 3, 17)];
        assert_eq!(hung_up_on_among(Yields::SlowClients, beside_long_work, &[0]), [0; 0]);
        let with_two_shares = [("ada", 0, 20), ("b", 1, 19), ("c", 2, 18), ("ada", 0, 17)];
        assert_eq!(hung_up_on_among(Yields::SlowRequests, with_two_shares, &[0, 1, 2]), [2]);
    }

    /// S57.
    #[test]
    fn a_long_check_is_not_cut_off_just_because_it_is_the_first_to_linger() {
        let held = |[a, b, c, d]: [u64; 4]| [("a", 0, a), ("b", 1, b), ("c", 2, c), ("d", 3, d)];
        assert_eq!(hung_up_on_among(Yields::SlowRequests, held([10, 9, 3, 2]), &[]), [0; 0]);
        assert_eq!(hung_up_on_among(Yields::SlowRequests, held([18, 17, 11, 10]), &[]), [3]);
    }

    /// S48.
    #[tokio::test]
    async fn a_user_who_has_nothing_waits_behind_no_backlog_of_the_others() {
        let quota = Quota::new(2);
        let [first, _second] = ["a", "b"].map(|user| quota.take_now(own(user), 1).unwrap());
        let _backlog = ["a", "a", "b", "b"].map(|user| quota.claim(own(user), 1));
        let mut newcomer = Box::pin(quota.take(own("newcomer"), 1));
        assert!(newcomer.as_mut().now_or_never().is_none());
        drop(first);
        assert!(newcomer.now_or_never().is_some());
    }
}
