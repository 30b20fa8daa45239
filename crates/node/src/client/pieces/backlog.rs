//! Which piece a node paints next.
//!
//! A node first paints the pieces whose outputs it has, and then helps the node that has the most left. Once none is left,
//! a piece that is overdue gets a second try on another node, as the last tasks do in MapReduce.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::client::pace::Pace;

/// One piece in so many may get a second try, so that a store which is slow for all gets few more writes.
const PIECES_FOR_A_SECOND_TRY: usize = 50;

/// Knows pieces by their numbers.
#[derive(Default)]
pub struct Backlog {
    /// The waiting pieces, by the nodes that have their outputs.
    at_home: BTreeMap<String, VecDeque<usize>>,
    /// Those that have been given back, and then those without such a node.
    loose: VecDeque<usize>,
    under_way: BTreeMap<usize, Tries>,
    pace: Pace,
    second_tries_left: usize,
}

struct Tries {
    count: usize,
    /// The node of the first and when that was asked, unless the piece gets no other.
    first: Option<(String, Instant)>,
}

impl Backlog {
    /// Takes each piece with the node that has its outputs.
    pub fn new<'a>(pieces: impl ExactSizeIterator<Item = (usize, Option<&'a str>)>) -> Backlog {
        let mut backlog = Backlog { second_tries_left: pieces.len() / PIECES_FOR_A_SECOND_TRY, ..Backlog::default() };
        for (piece, home) in pieces {
            home.map_or(&mut backlog.loose, |node| backlog.at_home.entry(node.into()).or_default()).push_back(piece);
        }
        backlog
    }

    /// How many pieces no node has under way.
    pub fn waiting(&self) -> usize {
        self.loose.len() + self.at_home.values().map(VecDeque::len).sum::<usize>()
    }

    pub fn is_finished(&self) -> bool {
        self.under_way.is_empty() && self.waiting() == 0
    }

    /// The waiting piece that a node is to paint.
    pub fn take(&mut self, node: &str) -> Option<usize> {
        let piece = self
            .loose
            .pop_front()
            .or_else(|| self.at_home.get_mut(node)?.pop_front())
            .or_else(|| self.at_home.values_mut().max_by_key(|pieces| pieces.len())?.pop_back())?;
        self.under_way.insert(piece, Tries { count: 1, first: None });
        Some(piece)
    }

    /// Lets a piece that has just been taken become overdue. It must do no harm to store it twice.
    pub fn allow_second_try(&mut self, piece: usize, node: &str, asked: Instant) {
        self.under_way.entry(piece).and_modify(|tries| tries.first = Some((node.into(), asked)));
    }

    /// The pieces that are overdue, the oldest first, each with its node.
    pub fn overdue(&self, now: Instant) -> Vec<(usize, String)> {
        let limit = self.pace.overdue_after();
        let firsts = self.under_way.iter().filter_map(|(&piece, tries)| Some((piece, tries.first.as_ref()?)));
        let mut overdue = Vec::from_iter(firsts.filter(|(_, (_, asked))| now - *asked > limit));
        overdue.sort_by_key(|(_, (_, asked))| *asked);
        overdue.into_iter().take(self.second_tries_left).map(|(piece, (node, _))| (piece, node.clone())).collect()
    }

    /// Notes the second try at one of those.
    pub fn try_again(&mut self, piece: usize) {
        self.under_way.insert(piece, Tries { count: 2, first: None });
        self.second_tries_left -= 1;
    }

    /// A try has failed. The piece comes next, unless another try is under way or has finished it.
    pub fn give_back(&mut self, piece: usize) {
        let Some(tries) = self.under_way.get_mut(&piece) else { return };
        tries.count -= 1;
        if tries.count == 0 {
            self.under_way.remove(&piece);
            self.loose.push_front(piece);
        }
    }

    /// Says whether this try is the first to finish its piece.
    pub fn finish(&mut self, piece: usize, duration: Duration) -> bool {
        self.pace.note(duration);
        self.under_way.remove(&piece).is_some()
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    const NODES: [&str; 4] = ["a", "b", "c", "d"];
    const PIECES: usize = 400;

    /// Paints with two places on each node. A try takes about a second, or else fails or hangs for a minute. Gives the
    /// seconds in all, the tries, and those that were made away from the piece's outputs.
    fn paint(seed: u64, failing_percent: u32, hanging: &[usize]) -> (u64, usize, usize) {
        let (mut random, start) = (Rng::with_seed(seed), Instant::now());
        let home = |piece: usize| NODES[piece * NODES.len() / PIECES];
        let mut backlog = Backlog::new((0..PIECES).map(|piece| (piece, Some(home(piece)))));
        let (mut idle, mut at_work) = (NODES.repeat(2), Vec::<(Instant, Instant, usize, &str)>::new());
        let (mut now, mut finished, mut tries, mut away) = (start, Vec::new(), 0, 0);
        while !backlog.is_finished() {
            idle.retain(|&node| {
                let first = backlog.take(node).inspect(|&piece| backlog.allow_second_try(piece, node, now));
                let overdue = || backlog.overdue(now).into_iter().find(|(_, other)| other != node);
                let Some(piece) = first.or_else(|| Some(overdue()?.0)) else { return true };
                first.is_none().then(|| backlog.try_again(piece));
                let millis = if first.is_some() && hanging.contains(&piece) { 60_000 } else { random.u64(800..1200) };
                at_work.push((now + Duration::from_millis(millis), now, piece, node));
                (tries, away) = (tries + 1, away + usize::from(node != home(piece)));
                false
            });
            now += Duration::from_millis(100);
            for (_, asked, piece, node) in at_work.extract_if(.., |(end, ..)| *end <= now) {
                idle.push(node);
                match random.u32(..100) < failing_percent {
                    true => backlog.give_back(piece),
                    false => finished.extend(backlog.finish(piece, now - asked).then_some(piece)),
                }
            }
        }
        finished.sort_unstable();
        assert_eq!(finished, Vec::from_iter(0..PIECES), "seed {seed}");
        ((now - start).as_secs(), tries, away)
    }

    #[test]
    fn pieces_are_painted_once_where_their_outputs_are_and_no_slow_try_holds_up_the_end() {
        for seed in 0..20 {
            let (calm_seconds, tries, away) = paint(seed, 0, &[]);
            assert!(tries == PIECES && away < PIECES / 20, "seed {seed}: {tries} tries, {away} away");
            let (seconds, tries, _) = paint(seed, 0, &[95, 196]);
            assert!(seconds <= calm_seconds + 4 && tries == PIECES + 2, "seed {seed}: {seconds} s, {tries} tries");
            paint(seed, 30, &[95, 196, 297, 399]);
        }
    }

    #[test]
    fn few_pieces_get_a_second_try_if_all_are_slow() {
        let slow = Vec::from_iter((0..PIECES).filter(|piece| piece % 100 >= 90));
        assert!(paint(0, 0, &slow).1 <= PIECES + PIECES / PIECES_FOR_A_SECOND_TRY);
    }
}
