//! How the parts that save and load logs are tied to the runners, and to the store.

use seamline_model::InputError;

use super::Node;
use crate::api::{Address, JobId};
use crate::job::plan::{RunId, ShardId};
use crate::job::result::RESCUED_SHARD;
use crate::log::loader::end_of;
use crate::log::reader::Wish;
use crate::runtime::logs::LogOrder;
use crate::transport::message::{Message, Offered, Role};

impl Node {
    pub(super) fn pass_log_orders(&mut self) {
        let Node { cx, world, outbox, loader, drafts, reader, worker, .. } = self;
        while let Some(order) = cx.logs.orders.pop_front() {
            match order {
                LogOrder::Save(of, entry) => {
                    drafts.note_sealed(cx, of);
                    outbox.save(cx, world, of, entry);
                }
                LogOrder::SaveDraft(of, draft) => drafts.put(cx, of, draft),
                LogOrder::KeepOutputs(of, outputs) => reader.keep(cx, world, of, outputs, worker.spare_memory()),
                LogOrder::Load(of) => loader.begin(cx, world, of),
                LogOrder::Reload(of, end) => loader.begin_reload(cx, world, of, end),
                LogOrder::Abandon(of) => loader.abandon(of),
            }
        }
    }

    /// Gives runners their logs, and starts those again whose logs have broken off.
    pub(super) fn wake_runners(&mut self) {
        let Node { cx, world, outbox, loader, drafts, worker, .. } = self;
        for (of, log, draft) in std::mem::take(&mut loader.loaded) {
            outbox.note_loaded(cx, world, of, end_of(&log));
            draft.iter().for_each(|_| drafts.note_stored(of));
            worker.log_loaded(of, log, draft);
        }
        for (of, log) in std::mem::take(&mut loader.reloaded) {
            worker.log_reloaded(cx, world, of, log);
        }
        for (of, until) in std::mem::take(&mut outbox.confirmed) {
            worker.note_durable(cx, of, until);
        }
        for of in std::mem::take(&mut outbox.broken) {
            worker.restart(cx, world, of);
        }
    }

    pub(super) fn save(&mut self) {
        self.pass_log_orders();
        let leader = self.follower.leader();
        self.outbox.flush(&mut self.cx, &self.world, leader.map(|leader| (leader, self.follower.term())));
        self.reader.flush(&mut self.cx, &self.world, leader);
        self.front.confirm_uploads(&mut self.cx, &self.world, &mut self.uploads);
    }

    pub(super) fn has_more_to_save(&self) -> bool {
        let has_logs = !self.loader.loaded.is_empty() || !self.loader.reloaded.is_empty();
        !self.cx.logs.orders.is_empty() || !self.cx.store.outcomes.is_empty() || has_logs
    }

    pub(super) fn take_store_outcomes(&mut self) {
        let Node { cx, world, outbox, loader, drafts, reader, blobs, uploads, migrator, log_mover, leader, .. } = self;
        while let Some((op, outcome)) = cx.store.outcomes.pop_front() {
            outbox.store_done(cx, op, &outcome);
            loader.store_done(cx, world, op, &outcome);
            drafts.store_done(cx, op);
            blobs.store_done(cx, op, &outcome);
            uploads.store_done(cx, world, op, &outcome);
            migrator.store_done(cx, world, op, outcome.is_ok());
            log_mover.store_done(cx, op, outcome.is_ok());
            reader.store_done(cx, world, op, &outcome);
            if let Some((job, leader)) = world.decisions.store_done(&world.mirror, op, &outcome).zip(leader.as_mut()) {
                leader.opened(job);
            }
            leader.iter_mut().for_each(|leader| leader.store_done(cx, op, &outcome));
        }
    }

    /// The jobs that this node cannot run. To the leader, a store that is out of reach is like such an input.
    pub(super) fn input_errors(&self) -> Vec<(JobId, InputError)> {
        let mut errors = self.programs.errors();
        for &job in self.world.view.jobs.keys() {
            let trouble = self.world.plan(job).and_then(|plan| self.cx.store_trouble(plan));
            if let Some(trouble) = trouble.filter(|_| errors.iter().all(|(other, _)| *other != job)) {
                errors.push((job, InputError::Unreadable(trouble)));
            }
        }
        errors
    }

    /// Answers a runner's node that wants to know how far its entries are durable.
    pub(super) fn take_offer(&mut self, from: &Address, number: u64, run: RunId, offered: Vec<Offered>) {
        let Node { cx, world, storage, replica, leader, .. } = self;
        let reaches = if world.is_in_store(run.job) {
            let reach = |it: Offered| Some((it.shard, leader.as_ref()?.reach_in_store(run.shard(it.shard))?));
            offered.into_iter().filter_map(reach).collect()
        } else if world.ledger(run.job).is_some() {
            offered.into_iter().map(|it| (it.shard, replica.note_offer(cx, storage, from, run, it))).collect()
        } else {
            Vec::new()
        };
        cx.send(from, Message::Kept(number, run, reaches));
    }

    /// Has the reader take a request about a job in the store. Gives any other message back.
    pub(super) fn read_from_store(&mut self, from: &Address, message: Message) -> Option<Message> {
        let is_in_store = |of: ShardId| self.world.is_in_store(of.run.job);
        let (of, wish) = match message {
            Message::WantLog(request) if is_in_store(request.of) && request.asker == Role::Runner => {
                (request.of, Wish::Log(request))
            }
            Message::WantOutputs(request) if is_in_store(request.of) => (request.of, Wish::Outputs(request)),
            Message::WantReports(request) if is_in_store(request.of) && request.of.shard != RESCUED_SHARD => {
                (request.of, Wish::Reports(request))
            }
            Message::Fold(of, round, kind) => (of, Wish::Fold(round, kind)),
            other => return Some(other),
        };
        self.reader.want(&mut self.cx, &self.world, from.clone(), of, wish);
        None
    }
}
