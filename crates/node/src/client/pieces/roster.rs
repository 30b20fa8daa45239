//! What a dealer holds against each node, and for how long.
//!
//! Every mark lapses. A node that fails again is marked for twice as long, so one that stays sick costs ever less, and
//! one that has recovered is soon back at work.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The most pieces that are painted at a time, each of which takes a connection.
const WORKERS_MAX: usize = 2048;

const MARK_MIN: Duration = Duration::from_secs(2);
const MARK_MAX: Duration = Duration::from_secs(120);

/// One place for a piece on one node.
pub struct Worker {
    pub node: String,
    /// How often it has been unavailable, as it is while its input stalls.
    pub stalls: u32,
}

#[derive(Clone, Copy)]
struct Mark {
    since: Instant,
    length: Duration,
}

#[derive(Default)]
struct Standing {
    /// Those that are at work, idle or resting.
    workers: usize,
    /// It has complained or fallen silent, and gets no new workers.
    dismissal: Option<Mark>,
    /// It has failed to store a piece, and sends its blocks to the dealer.
    fallback: Option<Mark>,
}

#[derive(Default)]
pub struct Roster(BTreeMap<String, Standing>);

impl Mark {
    fn holds(self, now: Instant) -> bool {
        now < self.since + self.length
    }

    /// The mark after a piece has failed that was `asked` for at some time. Pieces that were out together count once.
    fn after_failure(earlier: Option<Mark>, asked: Instant, now: Instant, least: Duration) -> Mark {
        match earlier {
            Some(mark) if asked <= mark.since => mark,
            Some(mark) => Mark { since: now, length: (2 * mark.length).min(MARK_MAX).max(least) },
            None => Mark { since: now, length: least },
        }
    }
}

impl Roster {
    fn standing(&mut self, node: &str) -> &mut Standing {
        self.0.entry(node.into()).or_default()
    }

    /// Forgets all workers, and gives those that some nodes have places for.
    pub fn begin(&mut self, places: &[(String, usize)]) -> Vec<Worker> {
        self.0.values_mut().for_each(|standing| standing.workers = 0);
        self.fill(places, |_| true)
    }

    /// The workers that the nodes which are up now have further places for. A node that was dismissed comes back only if
    /// some piece has been finished since, so that a piece which no node can paint is given up in the end.
    pub fn renew(&mut self, places: &[(String, usize)], last_progress: Instant, now: Instant) -> Vec<Worker> {
        self.fill(places, |standing| {
            standing.dismissal.is_none_or(|mark| !mark.holds(now) && last_progress > mark.since)
        })
    }

    /// Every node's first place comes before any node's second, so that a few pieces go to as many nodes.
    fn fill(&mut self, places: &[(String, usize)], is_welcome: impl Fn(&Standing) -> bool) -> Vec<Worker> {
        let employed: usize = places.iter().map(|(node, _)| self.standing(node).workers).sum();
        let mut workers = Vec::new();
        for turn in 0..places.iter().map(|&(_, count)| count.min(WORKERS_MAX)).max().unwrap_or(0) {
            for (node, _) in places.iter().filter(|&&(_, count)| turn < count) {
                let standing = self.standing(node);
                if standing.workers == turn && is_welcome(standing) && employed + workers.len() < WORKERS_MAX {
                    standing.workers += 1;
                    workers.push(Worker { node: node.clone(), stalls: 0 });
                }
            }
        }
        workers
    }

    /// Takes a worker off, whose node has failed at a piece. It stays away for at least as long as that has cost.
    pub fn dismiss(&mut self, worker: Worker, asked: Instant, now: Instant) {
        let standing = self.standing(&worker.node);
        standing.workers -= 1;
        standing.dismissal = Some(Mark::after_failure(standing.dismissal, asked, now, MARK_MIN.max(now - asked)));
    }

    /// Whether a node is to store its pieces itself.
    pub fn stores(&self, node: &str, now: Instant) -> bool {
        self.0.get(node).and_then(|standing| standing.fallback).is_none_or(|mark| !mark.holds(now))
    }

    /// A node has finished a piece that it was asked to store.
    pub fn note_storing(&mut self, node: &str, has_stored: bool, asked: Instant, now: Instant) {
        let fallback = &mut self.standing(node).fallback;
        if has_stored {
            fallback.take_if(|mark| asked > mark.since);
        } else {
            *fallback = Some(Mark::after_failure(*fallback, asked, now, MARK_MIN));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clock() -> impl Fn(u64) -> Instant {
        let start = Instant::now();
        move |seconds| start + Duration::from_secs(seconds)
    }

    fn nodes_of(workers: &[Worker]) -> Vec<&str> {
        workers.iter().map(|worker| worker.node.as_str()).collect()
    }

    #[test]
    fn a_dismissed_node_returns_once_its_mark_has_lapsed_and_another_has_got_on() {
        let (at, mut roster) = (clock(), Roster::default());
        let places = [("well".into(), 2), ("sick".into(), 2), ("late".into(), 1)];
        let workers = roster.begin(&places[..2]);
        assert_eq!(nodes_of(&workers), ["well", "sick", "well", "sick"]);
        for worker in workers.into_iter().filter(|worker| worker.node == "sick") {
            roster.dismiss(worker, at(0), at(10));
        }
        assert_eq!(nodes_of(&roster.renew(&places, at(14), at(15))), ["late"]);
        assert!(roster.renew(&places, at(9), at(25)).is_empty());
        assert_eq!(nodes_of(&roster.renew(&places, at(24), at(25))), ["sick", "sick"]);
        assert!(roster.renew(&places, at(29), at(30)).is_empty());
    }

    #[test]
    fn a_node_that_cannot_store_is_tried_ever_less_often_and_never_given_up() {
        let (at, mut roster) = (clock(), Roster::default());
        let mut tries = Vec::new();
        for second in 0..500 {
            if roster.stores("node", at(second)) {
                tries.push(second);
                (0..3).for_each(|_| roster.note_storing("node", false, at(second), at(second)));
            }
        }
        assert_eq!(tries, [0, 2, 6, 14, 30, 62, 126, 246, 366, 486]);
        roster.note_storing("node", true, at(606), at(607));
        roster.note_storing("node", false, at(607), at(608));
        assert!(roster.stores("node", at(610)));
    }
}
