//! A runner and its shard's log: starting from it, and adding to it.

use std::time::Duration;

use seamline_model::Round;

use super::{Runner, Stage};
use crate::api::Bug;
use crate::compute::loan::Survey;
use crate::compute::shard::Tile;
use crate::compute::task::Work;
use crate::job::entry::{Draft, Entry, Kind};
use crate::log::loader::end_of;
use crate::runtime::context::Context;
use crate::runtime::logs::ShardOutputs;
use crate::runtime::world::World;

/// A sleeping shard's log is brought up to date once the frontier is within `window / NOTICE_PART` rounds of its end.
const NOTICE_PART: Round = 4;

/// A draft is not worth more bytes than this for each second of work in it.
const DRAFT_BYTES_PER_SECOND: f64 = 4e6;

/// What there is of a [draft](crate::log::drafts) of the round under way.
pub enum Drafting {
    None,
    /// An earlier runner has left one, of so many bytes.
    Loaded(Draft, u64),
    /// The shard has been listening since this time.
    Awaited(Duration),
    /// It has been saved, or is not worth it.
    Settled,
}

impl Drafting {
    pub fn bytes(&self) -> u64 {
        if let Drafting::Loaded(_, bytes) = self { *bytes } else { 0 }
    }
}

impl Runner {
    /// Saves the work of a shard that listens, once its neighbours have kept it waiting.
    pub(super) fn draft_if_due(&mut self, cx: &mut Context) {
        let (work, is_able) = (self.timesheet.present, self.has_tiles() && !cx.logs.is_drafting);
        match self.drafting {
            Drafting::None if self.plan.has_drafts() && work >= cx.config.heartbeat => {
                self.drafting = Drafting::Awaited(cx.now);
            }
            Drafting::Awaited(since) if is_able && cx.since(since) >= cx.config.failure_timeout => {
                let steps = self.awake.iter().map(|&at| (at, self.tiles.in_memory[at as usize].last_step())).collect();
                let draft = Draft { round: self.next, parent: self.log_state.mark.digest, steps };
                if draft.bytes() as f64 <= DRAFT_BYTES_PER_SECOND * work.as_secs_f64() {
                    cx.logs.save_draft(self.id, &draft);
                }
                self.drafting = Drafting::Settled;
            }
            _ => {}
        }
    }

    /// Takes a shard that has just been restored to where its last runner was listening, if the draft follows its log.
    pub(super) fn resume_draft(&mut self, cx: &mut Context, world: &World) {
        let Drafting::Loaded(draft, _) = std::mem::replace(&mut self.drafting, Drafting::None) else { return };
        if (draft.round, draft.parent) == (self.next, self.log_state.mark.digest)
            && let Some(directive) = world.directive(self.id.run, self.next)
        {
            for (index, step) in draft.steps {
                self.tiles.in_memory[index as usize].take(step);
                self.awake.push(index);
            }
            (self.directive, self.drafting) = (directive, Drafting::Settled);
            // It does not say which of the others slept.
            let waiting = self.log_state.active.clone();
            self.enqueue(cx, world, Some(Survey { due: Vec::new(), waiting }));
        }
    }

    /// Offers clients the tiles' outputs, which are those of a round.
    pub(super) fn keep_outputs(&self, cx: &mut Context, round: Round) {
        if self.plan.store.is_some() && round > 0 {
            let outputs = self.tiles.in_memory.iter().map(Tile::output).collect();
            cx.logs.keep_outputs(self.id, ShardOutputs { round, digest: self.log_state.mark.digest, outputs });
        }
    }

    /// Has the round that was just sealed saved: at once, unless nothing happened in it.
    pub(super) fn append(&mut self, cx: &mut Context, world: &World, entry: Entry) {
        (self.unsent, self.drafting) = (Some(entry), Drafting::None);
        self.save_if_due(cx, world);
    }

    /// A *quiet* entry, which says only that nothing has happened, waits until the frontier needs it. By then a later
    /// one has taken its place, so a shard that sleeps ahead of the frontier is heard of about once in a window of
    /// rounds.
    pub(super) fn save_if_due(&mut self, cx: &mut Context, world: &World) {
        let is_needed = self.sent_until <= self.frontier(world).saturating_add(self.plan.window / NOTICE_PART);
        if let Some(entry) = self.unsent.take_if(|entry| is_needed || entry.head.kind != Kind::Quiet) {
            self.sent_until = entry.head.round + 1;
            cx.logs.save(self.id, entry);
        }
    }

    pub fn take_log(&mut self, log: Vec<Entry>, draft: Option<Draft>) {
        if matches!(self.stage, Stage::Loading) {
            (self.next, self.log, self.stage) = (end_of(&log), log, Stage::Restoring);
            let bytes = draft.as_ref().map_or(0, Draft::bytes);
            self.drafting = draft.map_or(Drafting::None, |draft| Drafting::Loaded(draft, bytes));
        }
    }

    /// A restore has to wait until the node has the directives of the rounds that it will replay.
    pub(super) fn restore(&mut self, cx: &Context, world: &World) -> Option<Work> {
        let logged = self.log.iter().rev().map(|entry| &entry.head).filter(|head| head.kind != Kind::Quiet);
        let replayed = logged.take_while(|head| head.kind == Kind::Plain);
        let directives = replayed.map(|head| Some((head.round, world.directive(self.id.run, head.round)?)));
        let directives = directives.collect::<Option<_>>()?;
        let bug = [Bug::StaleMultiplier, Bug::RestoreWithoutStates].into_iter().find(|&bug| cx.has_bug(bug));
        self.tasks += 1;
        Some(Work::Restore { plan: self.plan, shard: self.id.shard, log: self.log.clone(), directives, bug })
    }
}
