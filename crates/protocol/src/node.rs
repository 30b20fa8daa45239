//! One process's part in the protocol: all its roles, and the wiring between them.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::blobs::Blobs;
use crate::context::Context;
use crate::election::{Election, Outcome};
use crate::fetch::Fetcher;
use crate::follower::Follower;
use crate::front::{Front, Situation, reply};
use crate::holder::Holder;
use crate::leader::Leader;
use crate::message::{Message, News, Report, Role};
use crate::programs::Programs;
use crate::storage::{Event, Key, PROBE_FILE, Storage};
use crate::view::Change;
use crate::worker::{SPILL_PREFIX, Worker};
use crate::world::World;
use crate::{Address, BlobId, Config, DiskOp, DiskReply, Input, JobId, Output, Refusal, Request, Roster, StoreReply};

const REQUESTS_MAX: usize = 4096;

/// One process's part in the protocol.
pub struct Node {
    cx: Context,
    world: World,
    storage: Storage,
    programs: Programs,
    worker: Worker,
    holder: Holder,
    blobs: Blobs,
    front: Front,
    fetcher: Fetcher,
    election: Election,
    follower: Follower,
    leader: Option<Leader>,
    /// The listing of the disk that is out, if one is.
    listing: Option<u64>,
    /// Whether the disk has been read. Until then the node takes no part.
    started: bool,
    leaving: bool,
    /// The jobs whose slots or ledgers have changed.
    touched: BTreeSet<JobId>,
    /// Whether anything has happened since the consequences were last drawn.
    stirred: bool,
    last_tick: Duration,
    /// When the node last had a leader that took jobs.
    last_led: Duration,
    reported_disk_error: bool,
}

impl Node {
    /// A node that has just started, on whatever its disk holds. Poll it at once.
    pub fn new(config: Config) -> Node {
        let mut cx = Context::new(config);
        Node {
            listing: Some(cx.disk(DiskOp::List)),
            cx,
            world: World::default(),
            storage: Storage::default(),
            programs: Programs::default(),
            worker: Worker::default(),
            holder: Holder::default(),
            blobs: Blobs::default(),
            front: Front::default(),
            fetcher: Fetcher::default(),
            election: Election::default(),
            follower: Follower::default(),
            leader: None,
            started: false,
            leaving: false,
            touched: BTreeSet::new(),
            stirred: false,
            last_tick: Duration::ZERO,
            last_led: Duration::ZERO,
            reported_disk_error: false,
        }
    }

    /// Takes note of an input. `now` is the time since 1970 by a clock that should not jump, though it may.
    pub fn handle(&mut self, now: Duration, input: Input) {
        let cx = &mut self.cx;
        cx.set_clock(now);
        self.stirred = true;
        match input {
            Input::Tick => {}
            Input::Leave => (self.leaving, self.blobs.leaving) = (true, true),
            Input::Packet(packet) => {
                let from = packet.from.clone();
                cx.links.receive(cx.now, packet).into_iter().for_each(|message| self.receive(from.clone(), message));
            }
            Input::Request(client, request) => self.request(client, request),
            Input::Opened(job, outcome) => {
                self.programs.opened(cx, job, outcome);
                self.leader.iter_mut().for_each(|leader| leader.opened(job));
            }
            Input::Finished(finished) => self.worker.finished(cx, &self.world, &mut self.programs, finished),
            Input::Disk(id, outcome) => self.disk_done(id, &outcome),
            Input::Store(id, outcome) => self.store_done(id, &outcome),
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        if self.cx.outputs.is_empty() && std::mem::take(&mut self.stirred) {
            self.settle();
        }
        self.cx.outputs.pop_front()
    }

    /// How long after its last input the node wants a tick, if no other input comes first.
    pub fn wake_after(&self) -> Duration {
        let news = self.leader.as_ref().and_then(|leader| leader.due(&self.cx));
        let due = [self.report_due(), self.storage.due(&self.cx), news]
            .into_iter()
            .flatten()
            .fold(self.last_tick + self.tick_period(), Duration::min);
        due.saturating_sub(self.cx.now).max(Duration::from_micros(100))
    }

    /// The cluster, as this node last heard of it.
    pub fn roster(&self) -> Roster {
        let leader = self.follower.leader().and_then(|leader| self.world.view.place_of(leader));
        let members = self.world.view.members.clone();
        Roster { members, leader: leader.map(|place| place as usize), ready: self.follower.is_current }
    }

    /// Whether, after [`Input::Leave`], the node runs and holds nothing. With nobody to hand over to, it never does.
    pub fn has_left(&self) -> bool {
        let is_empty = self.worker.is_idle() && self.holder.shards().next().is_none() && self.blobs.is_empty();
        self.leaving && self.follower.is_current && is_empty
    }

    /// The bytes of jobs' tiles, borders and entries that the node holds, apart from those out in tasks or in queues.
    pub fn memory_bytes(&self) -> u64 {
        self.worker.bytes()
    }

    /// Makes the node misbehave from now on.
    #[cfg(feature = "planted-bugs")]
    pub fn plant(&mut self, bug: crate::Bug) {
        self.cx.bug = Some(bug);
    }

    fn request(&mut self, client: u64, request: Request) {
        let cx = &mut self.cx;
        if self.front.len() + self.fetcher.len() + self.blobs.len() >= REQUESTS_MAX {
            return reply(cx, client, Err(Refusal::Unavailable("this node has too many requests waiting".into())));
        }
        match request {
            Request::Outputs(job, round, tiles) => self.fetcher.ask(cx, client, job, round, tiles),
            Request::PutBlob(content) => self.blobs.request(cx, client, BlobId::of(&content), Some(content)),
            Request::GetBlob(id) => self.blobs.request(cx, client, id, None),
            request => self.front.ask(cx, &self.world, client, request),
        }
    }

    fn receive(&mut self, from: Address, message: Message) {
        let Node { cx, world, storage, worker, holder, leader, .. } = self;
        match (message, leader) {
            _ if !self.started => {}
            (Message::Hello, _) => self.election.look(cx, true),
            (Message::Join { term, incarnation }, Some(leader)) => leader.join(cx, from, term, incarnation),
            (Message::Report(report), Some(leader)) => leader.report(cx, from, *report),
            (Message::Ask { id, request }, Some(leader)) => leader.ask(cx, from, id, *request),
            (Message::Join { .. } | Message::Report(_) | Message::Ask { .. }, None) => {}
            (Message::Welcome { term, incarnation, ticket }, _) => {
                self.follower.welcome(cx, world, holder, (term, incarnation, ticket));
            }
            (Message::Expired { ticket }, _) => self.follower.expired(ticket),
            (Message::News(news), _) => self.take_news(&news),
            (Message::Answer { id, reply }, _) => self.front.answered(cx, id, *reply),

            (Message::Borders { of, to, round, borders }, _) => worker.hear(of, to, round, borders),
            (Message::WantBorders { of, to, from: round }, _) => {
                worker.want_borders(cx, &from, of, to, round);
                if world.ledger(of.run.job).is_some_and(|ledger| round < ledger.len()) {
                    holder.want_borders(cx, storage, from, of, to, round);
                }
            }
            (Message::Entry { of, entry }, _) => holder.take(cx, storage, &from, of, vec![entry], false),
            // The entry was ahead of this request in our own queue. A runner that is alone keeps no copy to give again.
            (Message::WantLog { of, from: round, asker: Role::Holder }, _)
                if from == *cx.address() && round < holder.wanted(storage, of) => {}
            (Message::WantLog { of, from: round, asker }, _) => {
                let is_given = holder.has(of, round) || asker == Role::Runner;
                if is_given && (from != *cx.address() || asker == Role::Runner) {
                    holder.want_log(cx, storage, from, of, round, asker);
                } else {
                    worker.want_log(cx, world, &from, of, round);
                }
            }
            (Message::Log { of, asker: Role::Holder, entries, more, .. }, _) => {
                holder.take(cx, storage, &from, of, entries, more)
            }
            (Message::Log { of, from: round, entries, more, .. }, _) => {
                worker.take_log(cx, world, from, of, (round, entries, more))
            }
            (Message::WantOutputs { id, of, round, tiles }, _) => {
                holder.want_outputs(cx, world, storage, from, (id, of, round), tiles)
            }
            (Message::Outputs { id, shard, outputs }, _) => self.fetcher.take(cx, id, shard, outputs),
            (Message::WantLoan(run), _) => worker.lend(cx, world, &from, run),
            (Message::Loan(loan), _) => worker.borrow(cx, from, loan),
            (Message::Repayment(paid), _) => worker.repay(cx, world, paid),
            (message, _) => self.blobs.receive(cx, from, message),
        }
    }

    fn take_news(&mut self, news: &News) {
        let Some(touched) = self.follower.take(&self.cx, &mut self.world, &mut self.holder, news) else { return };
        self.touched.extend(touched);
        for delta in &news.ledgers {
            self.world.witness.apply(&mut self.storage, delta);
            self.touched.insert(delta.job);
        }
        if news.view.iter().flat_map(|view| &view.changes).any(|change| matches!(change, Change::Member(..))) {
            self.blobs.next_offer = self.blobs.next_offer.min(self.cx.now + self.cx.config.heartbeat);
        }
        if let Some((run, lender)) =
            news.lender.and_then(|(run, at)| Some((run, self.world.view.members.get(at as usize)?)))
        {
            self.worker.help(&self.cx, &self.world, run, &lender.profile.address);
        }
        for &of in &news.discard {
            if self.world.view.slot(of).is_some_and(|slot| !self.world.is_holder(slot)) {
                self.holder.discard(&mut self.storage, of);
            }
        }
        // Borders and entries may follow in the same batch, and need somebody to take them.
        self.reconcile();
    }

    fn reconcile(&mut self) {
        while let Some(job) = self.touched.pop_first() {
            self.holder.reconcile(&mut self.cx, &self.world, &mut self.storage, job);
            self.worker.reconcile(&mut self.cx, &self.world, job);
        }
    }

    fn disk_done(&mut self, id: u64, outcome: &Result<DiskReply, String>) {
        let cx = &mut self.cx;
        cx.disk_done(id, outcome.is_ok());
        if self.listing.take_if(|listing| *listing == id).is_some() {
            let Ok(DiskReply::Files(files)) = outcome else { return cx.log("cannot list the disk".into()) };
            self.storage.start(files);
            self.blobs.start(files);
            for (name, _) in files.iter().filter(|(name, _)| name.starts_with(SPILL_PREFIX) || name == PROBE_FILE) {
                cx.disk(DiskOp::Delete(name.clone()));
            }
        }
        self.storage.disk_done(cx, id, outcome);
        self.worker.disk_done(cx, &self.world, id, outcome);
        self.blobs.disk_done(cx, id, outcome);
        self.take_storage_events();
    }

    fn take_storage_events(&mut self) {
        let Node { cx, world, storage, holder, .. } = self;
        let mut ledgers = BTreeSet::new();
        while let Some(event) = storage.events.pop_front() {
            match event {
                Event::Durable(Key::Entry { of, .. }, value) => holder.durable(storage, of, value),
                Event::Durable(Key::Ledger { job, nonce, .. }, value) if !self.started => {
                    world.witness.found(job, nonce, &value)
                }
                Event::Durable(Key::Ledger { job, .. }, _) => drop(ledgers.insert(job)),
                Event::Lost(key @ Key::Entry { of, .. }) => holder.lost(of, key),
                Event::Lost(Key::Ledger { job, .. }) => world.witness.lost(job),
                Event::Read(id, values) => holder.was_read(cx, world, storage, id, values),
            }
        }
        ledgers.into_iter().for_each(|job| world.witness.save(storage, job));
    }

    fn store_done(&mut self, id: u64, outcome: &Result<StoreReply, String>) {
        let cx = &mut self.cx;
        self.leader.iter_mut().for_each(|leader| leader.store_done(cx, id, outcome));
        let (silence, has_view) = (self.follower.silence(cx), self.world.me.is_some());
        match self.election.store_done(cx, id, outcome, silence, has_view, self.leader.is_some()) {
            Some(Outcome::Follow(seat)) => self.follower.follow(cx, &seat),
            Some(Outcome::Won(seat, last)) => {
                self.follower.follow(cx, &seat);
                self.leader = Some(Leader::new(cx, seat, last, self.world.view.clone()));
            }
            None => {}
        }
    }

    /// Draws the consequences of all input so far, until the node has nothing more to tell itself.
    fn settle(&mut self) {
        if !self.started && self.storage.is_ready() {
            self.started = true;
            self.world.witness.start(&mut self.storage);
            self.follower.start(&self.cx);
            self.election.look(&mut self.cx, true);
        }
        if self.cx.since(self.last_tick) >= self.tick_period() {
            self.last_tick = self.cx.now;
            self.tick();
        }
        loop {
            while let Some(message) = self.cx.local.pop_front() {
                self.receive(self.cx.address().clone(), message);
            }
            self.flush();
            if self.cx.local.is_empty() && self.storage.events.is_empty() {
                return self.cx.links.flush(self.cx.now, &mut self.cx.outputs);
            }
            self.take_storage_events();
        }
    }

    fn flush(&mut self) {
        if !self.storage.is_congested(&self.cx) {
            self.worker.schedule(&mut self.cx, &self.world, &mut self.programs);
        }
        self.cx.is_busy = self.worker.is_busy();
        if self.report_due().is_some_and(|due| due <= self.cx.now) {
            self.report();
        }
        let cx = &mut self.cx;
        self.leader.iter_mut().for_each(|leader| leader.flush(cx, &mut self.programs));
        if let Some(mut leader) = self.leader.take_if(|leader| leader.resignation.is_some()) {
            cx.log(format!("this node steps down: {}", leader.resignation.take().unwrap_or_default()));
            self.election.step_down(cx, leader.store_error().cloned());
        }
        if self.follower.is_current && self.follower.silence(cx) < 2 * cx.config.heartbeat {
            self.last_led = cx.now;
        }
        let stranded = (cx.since(self.last_led) > 3 * cx.config.failure_timeout && !cx.config.is_alone()).then(|| {
            let cause = self.election.store_error.as_deref().unwrap_or("the leader cannot be reached");
            let replicas = cx.config.replicas();
            format!("too few machines are up, or this one is cut off: {cause}; {replicas} replicas need {replicas}")
        });
        self.front.flush(cx, &self.world, &Situation { leader: self.follower.leader(), stranded });
        self.fetcher.flush(cx, &self.world);
        self.blobs.flush(cx, &self.world);
        if cx.local.is_empty() {
            self.storage.flush(cx);
        }
    }

    fn tick_period(&self) -> Duration {
        self.cx.config.heartbeat / 5
    }

    fn tick(&mut self) {
        let Node { cx, world, storage, .. } = self;
        cx.links.tick(cx.now);
        cx.repeat_deletions();
        // A burst must not keep its memory for good.
        cx.outputs.shrink_to(64);
        cx.local.shrink_to(64);
        storage.tick(cx);
        if !self.started {
            if self.listing.is_none() && !storage.has_listing() {
                self.listing = Some(cx.disk(DiskOp::List));
            }
            return;
        }
        self.follower.tick(cx);
        if self.leader.is_none()
            && (self.follower.leader().is_none() || self.follower.silence(cx) > 2 * cx.config.heartbeat)
        {
            self.election.look(cx, false);
        }
        self.leader.iter_mut().for_each(|leader| leader.tick(cx));
        world.witness.tick(storage);
        self.programs.tick(cx, world);
        self.worker.tick(cx, world);
        self.holder.tick(cx, world, storage);
        self.blobs.tick(cx, world);
    }

    fn disk_error(&self) -> Option<&String> {
        self.storage.error().or(self.worker.spill_error())
    }

    fn report_due(&self) -> Option<Duration> {
        let has_news = !self.holder.changed.is_empty()
            || !self.world.witness.changed.is_empty()
            || self.programs.changed
            || (self.worker.changed && !self.cx.config.is_alone())
            || self.disk_error().is_some() != self.reported_disk_error;
        self.follower.due(&self.cx, &self.world, has_news)
    }

    fn report(&mut self) {
        (self.programs.changed, self.worker.changed) = (false, false);
        self.reported_disk_error = self.disk_error().is_some();
        let report = Report {
            loads: self.worker.loads(&self.cx, &self.world),
            appetite: self.worker.appetite(&self.world),
            input_errors: self.programs.errors(),
            disk_error: self.disk_error().cloned(),
            disk_used: self.storage.bytes() + self.blobs.bytes(),
            leaving: self.leaving,
            pins: std::mem::take(&mut self.fetcher.pins),
            wire_bytes: std::mem::take(&mut self.cx.wire_bytes).into_iter().collect(),
            ..Report::default()
        };
        self.follower.report(&mut self.cx, &mut self.world, &mut self.holder, report);
    }
}
