//! A direct check that replay is exact for a program, with no cluster around it. It exists only in test builds.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{Decision, Effort, Lockstep, Program, Round, TileId};

use super::shard::{self, Activity, Index, Layout, LogState, Tile};
use crate::api::Outline;
use crate::job::entry::{self, Border, Entry, Kind};
use crate::job::plan::Plan;

/// Runs a program in so many shards. Then it restores each shard from every snapshot and every round after one, and
/// runs it on: from a snapshot to the job's end, and otherwise for two rounds. Each entry must be the very bytes that
/// the first run logged. Gives the number of restores that had to replay a round.
///
/// # Panics
/// If an entry differs, or the model cannot be read.
pub fn check_replay(program: &dyn Program, shards: u32, replay_rounds: u32) -> usize {
    let outline = Outline::of(program);
    let plan = Plan {
        outline,
        shards: shards.min(outline.tiles),
        window: 1,
        replicas: 1,
        replay_rounds,
        resumable: true,
        alone: false,
        is_long: false,
        store: None,
        allowance: None,
        numbers_outputs: false,
    };
    let job = Job { program, decisions: Lockstep::run(program).expect("a model").decisions().to_vec() };
    let layouts: Vec<Layout> = (0..plan.shards).map(|shard| Layout::new(program, plan, shard)).collect();
    let mut replays = 0;
    for (layout, log) in layouts.iter().zip(job.run(&layouts)) {
        let mut folded: Vec<Entry> = Vec::new();
        for (round, Logged { entry, .. }) in (0..).zip(&log) {
            folded.pop_if(|last| last.head.kind == Kind::Quiet);
            folded.push(entry.clone());
            let end = if entry.head.kind == Kind::Snapshot {
                job.check(layout, &folded, &log, round + 2);
                let best = job.decisions[round as usize].best_round;
                folded = vec![entry::fold(&folded, best).expect("an unbroken log")];
                Round::MAX
            } else {
                replays += usize::from(folded.iter().any(|entry| entry.head.kind == Kind::Plain));
                round + 3
            };
            job.check(layout, &folded, &log, end);
        }
    }
    replays
}

struct Job<'a> {
    program: &'a dyn Program,
    decisions: Vec<Decision>,
}

#[derive(Clone)]
struct Logged {
    entry: Entry,
    received: Vec<Border>,
}

/// A shard between two rounds.
struct Running {
    tiles: Vec<Tile>,
    log_state: LogState,
    directive: Bytes,
}

impl Job<'_> {
    fn directive(&self, round: Round) -> Bytes {
        let source = round.checked_sub(self.program.lag());
        source.map_or(Bytes::new(), |source| self.decisions[source as usize].directive.clone())
    }

    fn restore(&self, layout: &Layout, log: &[Entry]) -> Running {
        let rounds = log.iter().map(|entry| entry.head.round);
        let directives: BTreeMap<Round, Bytes> = rounds.map(|round| (round, self.directive(round))).collect();
        let restored = shard::restore(self.program, layout, log, &directives, None).expect("replay is exact");
        Running { tiles: restored.tiles, log_state: restored.log_state, directive: Bytes::new() }
    }

    /// Asks the tiles that a runner would ask, and gives those that were awake.
    fn advance(&self, layout: &Layout, shard: &mut Running, round: Round) -> Vec<Index> {
        let directive = self.directive(round);
        let active = std::mem::take(&mut shard.log_state.active);
        let asked = if directive == shard.directive { active } else { (0..layout.len()).collect() };
        let first = layout.plan.tiles(layout.shard).start;
        let mut awake = Vec::new();
        for index in asked {
            let tile = &mut shard.tiles[index as usize];
            let turn = tile.turn(TileId(first + index), round, &directive);
            let step = self.program.advance(turn).expect("a model");
            let is_unchanged = step.as_ref().is_some_and(|step| tile.is_unchanged_by(step, round));
            assert!(is_unchanged || self.program.effort(turn) != Effort::Waiting, "{:?} did not wait", turn.tile);
            if is_unchanged {
                shard.log_state.active.push(index);
            } else if let Some(step) = step {
                tile.take(step);
                awake.push(index);
            }
        }
        shard.directive = directive;
        awake
    }

    /// Each shard's rounds, from a run that nothing disturbs.
    fn run(&self, layouts: &[Layout]) -> Vec<Vec<Logged>> {
        let mut shards: Vec<Running> = layouts.iter().map(|layout| self.restore(layout, &[])).collect();
        let mut logs = vec![Vec::new(); layouts.len()];
        for round in 0..self.decisions.len() as Round {
            let mut sent: Vec<Border> = Vec::new();
            let mut awake = Vec::new();
            for (layout, shard) in layouts.iter().zip(&mut shards) {
                let woken = self.advance(layout, shard, round);
                sent.extend(layout.outgoing(&shard.tiles, &woken));
                awake.push(woken);
            }
            for ((layout, shard), awake) in layouts.iter().zip(&mut shards).zip(awake) {
                let received = sent.iter().filter(|border| layout.plan.shard_of(border.to) == layout.shard);
                let received: Vec<Border> = received.cloned().collect();
                let activity = Activity { round, awake, received: received.clone() };
                let (entry, _) = shard::seal(self.program, layout, &mut shard.tiles, &mut shard.log_state, activity);
                logs[layout.shard as usize].push(Logged { entry, received });
            }
        }
        logs
    }

    /// Restores a shard from the `start` of its log, and holds its rounds before `end` against the `whole` log.
    fn check(&self, layout: &Layout, start: &[Entry], whole: &[Logged], end: Round) {
        let mut shard = self.restore(layout, start);
        let restored = start.last().expect("a log").head.round;
        for Logged { entry: logged, received } in whole.iter().take(end as usize).skip(restored as usize + 1) {
            let round = logged.head.round;
            let awake = self.advance(layout, &mut shard, round);
            let activity = Activity { round, awake, received: received.clone() };
            let (again, _) = shard::seal(self.program, layout, &mut shard.tiles, &mut shard.log_state, activity);
            let shard = layout.shard;
            assert!(
                again.bytes == logged.bytes,
                "shard {shard}, restored in round {restored}, differs in round {round}"
            );
        }
    }
}
