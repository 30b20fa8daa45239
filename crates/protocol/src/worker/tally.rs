//! Where this node's time went in a long job. It is written to the log when the job ends.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use crate::api::JobId;
use crate::compute::task::Outcome;
use crate::runtime::context::Context;
use crate::runtime::world::World;

/// This round's line has all later rounds too.
const LAST_LINE: Round = 20;

#[derive(Default)]
pub struct Tallies(BTreeMap<JobId, Tally>);

#[derive(Default)]
struct Tally {
    rounds: BTreeMap<Round, Spent>,
    most_bytes: u64,
    spilled_bytes: u64,
}

#[derive(Default)]
struct Spent {
    /// When its first task began and its last ended, since the submission.
    span: Option<(Duration, Duration)>,
    /// The node's own tiles and the borrowed ones: how many, and their threads' time.
    tiles: [(usize, Duration); 2],
    chores: Duration,
}

impl Tallies {
    /// Counts a task that has just finished, while the node holds so many bytes.
    pub fn note_task(
        &mut self,
        (cx, world): (&Context, &World),
        job: JobId,
        (outcome, took): (&Outcome, Duration),
        is_borrowed: bool,
        held_bytes: u64,
    ) -> Option<()> {
        let header = world.ledger(job)?.header.as_ref().filter(|it| it.plan.is_long && world.end(job).is_none())?;
        let round = match outcome {
            Outcome::Advanced(paid) => paid.round,
            Outcome::Sealed(_, _, (entry, _), _) => entry.head.round,
            _ => world.view.jobs.get(&job)?.standing.frontier,
        };
        let tally = self.0.entry(job).or_default();
        tally.most_bytes = tally.most_bytes.max(held_bytes);
        let spent = tally.rounds.entry(round.min(LAST_LINE)).or_default();
        let age = cx.wall.saturating_sub(header.submitted);
        spent.span.get_or_insert((age.saturating_sub(took), age)).1 = age;
        if let Outcome::Advanced(paid) = outcome {
            let (count, time) = &mut spent.tiles[usize::from(is_borrowed)];
            (*count, *time) = (*count + paid.steps.len(), *time + took);
        } else {
            spent.chores += took;
        }
        Some(())
    }

    pub fn note_spill(&mut self, job: JobId, bytes: u64) {
        self.0.entry(job).and_modify(|tally| tally.spilled_bytes += bytes);
    }

    pub fn log_ended(&mut self, cx: &mut Context, world: &World) {
        let has_ended = |job: &JobId, _: &mut Tally| world.plan(*job).is_none() || world.end(*job).is_some();
        for (job, Tally { rounds, most_bytes, spilled_bytes }) in self.0.extract_if(.., has_ended) {
            for (round, Spent { span, tiles: [own, borrowed], chores }) in rounds {
                let (first, last) = span.unwrap_or_default();
                let [first, last, on_own, on_borrowed, chores] =
                    [first, last, own.1, borrowed.1, chores].map(|time| time.as_secs_f64());
                cx.log(format!(
                    "job {job}: round {round} here from {first:.2} to {last:.2} s: {} own tiles in {on_own:.2} s, \
                     {} borrowed in {on_borrowed:.2} s, chores in {chores:.2} s",
                    own.0, borrowed.0
                ));
            }
            cx.log(format!(
                "job {job}: tiles took up to {} MiB here, and {} MiB were spilled",
                most_bytes >> 20,
                spilled_bytes >> 20
            ));
        }
    }
}
