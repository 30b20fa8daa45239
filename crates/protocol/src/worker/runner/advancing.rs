//! The first stage of a shard's round: finding the tiles that are awake, giving them out, and taking their results.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::Round;

use super::queue::Queue;
use super::{Residence, Runner, Stage};
use crate::api::Address;
use crate::compute::loan::{Cost, Due, Loan, Repayment, Survey, within};
use crate::compute::shard::Index;
use crate::runtime::context::Context;
use crate::runtime::world::World;

/// A loan to another node takes no further tile once it has so many bytes.
pub const LOAN_BYTES_MAX: u64 = 2 << 20;

/// A shard is taken to be steady from this round on, or from that one if its program says which tiles are awake.
const STEADY_FROM: [Round; 2] = [4, 16];

impl Runner {
    /// Whether its next rounds will probably be like its last. It then pays to move it off a slow node, and not to lend
    /// its tiles before the frontier needs them.
    pub fn is_steady(&self) -> bool {
        self.next >= STEADY_FROM[usize::from(self.may_survey)]
    }

    /// Whether it has yet to learn what it has to do in a round.
    pub fn is_starting(&self, round: Round) -> bool {
        let has_begun = matches!(self.stage, Stage::Advancing(_) | Stage::Listening | Stage::Sealing);
        self.next < round || (self.next == round && !has_begun)
    }

    /// Begins the next round. If no tile has to be asked, that is all there is to it.
    pub fn begin(&mut self, cx: &mut Context, world: &World, directive: Bytes) {
        let foreseen = self.foreseen.take().filter(|_| directive == self.directive);
        if directive != self.directive {
            self.log_state.active = (0..self.plan.tiles(self.id.shard).len() as Index).collect();
        }
        self.directive = directive;
        if foreseen.is_none() && self.may_survey && self.next > 0 && !self.log_state.active.is_empty() {
            self.stage = Stage::Surveying;
        } else {
            self.enqueue(cx, world, foreseen);
        }
    }

    /// Queues the tiles that a survey has found, or without one all that may be awake.
    pub(super) fn enqueue(&mut self, cx: &mut Context, world: &World, surveyed: Option<Survey>) {
        let active = std::mem::take(&mut self.log_state.active).into_iter();
        self.stage = Stage::Advancing(match surveyed {
            Some(Survey { due, waiting }) => {
                self.log_state.active = waiting;
                Queue::new(due)
            }
            None => Queue::new(active.map(|index| Due::guessed(&self.plan, self.next, index))),
        });
        self.send_if_advanced(cx, world);
    }

    pub fn queue(&self) -> Option<&Queue> {
        if let Stage::Advancing(queue) = &self.stage { Some(queue) } else { None }
    }

    pub fn queue_mut(&mut self) -> Option<&mut Queue> {
        if let Stage::Advancing(queue) = &mut self.stage { Some(queue) } else { None }
    }

    /// Copies of the first of some tiles that wait, up to a cost: for a helper, or for a task here.
    pub fn lend(
        &mut self,
        cx: &mut Context,
        among: Range<Index>,
        most: Cost,
        helper: Option<&Address>,
    ) -> Option<Loan> {
        let tiles = Some(&self.tiles.in_memory).filter(|_| self.has_tiles())?;
        let Stage::Advancing(queue) = &mut self.stage else { return None };
        let may_go = |is_kept: bool| helper.is_none() || !is_kept;
        let first = queue.among(among.clone()).find(|it| may_go(it.is_kept))?.due.index;
        let row = || queue.among(first..among.end).take_while(|it| may_go(it.is_kept));
        let mut count = within(row().map(|it| it.due.cost), most);
        if helper.is_some() {
            count = within(row().take(count).map(|it| tiles[it.due.index as usize].bytes()), LOAN_BYTES_MAX);
        }
        let given = queue.give_out(first, count, helper).into_iter();
        let tiles = given.map(|due| (due, tiles[due.index as usize].clone())).collect();
        self.tiles.discard_file(cx);
        self.residence = Residence::Resident;
        Some(Loan { of: self.id, round: self.next, directive: self.directive.clone(), tiles, upcoming: Vec::new() })
    }

    /// Has the tiles of a task wait again that could not read its input.
    pub fn take_back(&mut self, tiles: Vec<Index>) {
        self.tasks -= 1;
        if let Some(queue) = self.queue_mut() {
            tiles.into_iter().for_each(|index| queue.put_back(index, None, false));
        }
    }

    /// Has all that a helper has wait again.
    pub fn call_in(&mut self, helper: &Address) {
        let Some(queue) = self.queue_mut() else { return };
        for (at, due) in queue.lent_to(helper).collect::<Vec<_>>().into_iter().enumerate() {
            queue.put_back(due.index, Some(helper), at == 0);
        }
    }

    /// Takes the results of tiles that have none yet, whoever computed them.
    pub fn repay(&mut self, cx: &mut Context, world: &World, paid: Repayment, from: Option<&Address>, took: Duration) {
        if paid.round != self.next || !self.has_tiles() {
            return;
        }
        let Stage::Advancing(queue) = &mut self.stage else { return };
        self.tiles.discard_file(cx);
        paid.unasked.into_iter().for_each(|index| queue.put_back(index, from, false));
        let each = took / paid.steps.len().max(1) as u32;
        for (due, step) in paid.steps.into_iter().filter_map(|(due, step)| Some((queue.finish(due.index)?, step))) {
            self.timesheet.spend(each);
            let (Some(step), tile) = (step, &mut self.tiles.in_memory[due.index as usize]) else { continue };
            if tile.is_unchanged_by(&step, self.next) {
                self.log_state.active.push(due.index);
            } else {
                tile.take(step);
                self.tiles.changes += 1;
                self.awake.push(due.index);
            }
        }
        self.send_if_advanced(cx, world);
    }

    /// Whether results may come at any moment, so that the tiles had better stay in memory.
    pub fn is_busy(&self) -> bool {
        self.tasks > 0 || self.queue().is_some_and(|queue| queue.out() > 0)
    }

    fn send_if_advanced(&mut self, cx: &mut Context, world: &World) {
        let (Stage::Advancing(queue), Some(layout)) = (&self.stage, &self.layout) else { return };
        if queue.waiting() + queue.out() > 0 {
            return;
        }
        self.awake.sort_unstable();
        let borders = layout.outgoing(&self.tiles.in_memory, &self.awake);
        self.seams.send(cx, self.id, &self.plan, self.next, borders);
        self.stage = Stage::Listening;
        if self.next < self.frontier(world) {
            self.seams.ask(cx, world, self.id, self.next, true);
        }
    }
}
