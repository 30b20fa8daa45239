//! One process's part in the protocol: all its roles, and the order in which they act.

mod routing;

use std::time::Duration;

use crate::blobs::Blobs;
use crate::context::Context;
use crate::election::Election;
use crate::fetch::Fetcher;
use crate::follower::{CROWD, Follower};
use crate::front::{Front, Situation};
use crate::holder::Holder;
use crate::leader::Leader;
use crate::message::Report;
use crate::programs::Programs;
use crate::storage::Storage;
use crate::worker::Worker;
use crate::world::World;
use crate::{Config, DiskOp, Input, Membership, Output};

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
            Input::Packet(packet) if packet.onward().is_some() => {
                let is_for_member = packet.onward().is_some_and(|to| self.world.view.place_of(to).is_some());
                cx.outputs.extend(cx.links.relay(packet).filter(|_| is_for_member));
            }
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
            Input::Outdated => self.world.witness.outdate(cx, &mut self.storage),
            Input::DiskBytes(bytes) => {
                cx.config.profile.disk = bytes;
                // Only a session's first report carries the profile.
                self.follower.end_session();
            }
            Input::Roster(roster) => {
                if cx.roster.replace(roster) != cx.roster {
                    self.leader.iter_mut().for_each(Leader::roster_changed);
                }
            }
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
        let due = [self.report_due(), self.storage.due(&self.cx), self.cx.links.due(self.cx.linger()), news]
            .into_iter()
            .flatten()
            .fold(self.last_tick + self.tick_period(), Duration::min);
        due.saturating_sub(self.cx.now).max(Duration::from_micros(100))
    }

    /// The cluster, as this node last heard of it.
    pub fn membership(&self) -> Membership {
        let leader = self.follower.leader().and_then(|leader| self.world.view.place_of(leader));
        let members = self.world.view.members.clone();
        Membership { members, leader: leader.map(|place| place as usize), ready: self.follower.is_current }
    }

    /// If this node leads, the jobs that are done and whose outputs its driver has yet to write.
    pub fn unpublished(&self) -> Option<Vec<crate::JobStatus>> {
        self.leader.as_ref().map(|leader| leader.unpublished())
    }

    /// The most bytes in one output of a job, if this node has heard of it.
    pub fn output_bytes(&self, job: crate::JobId) -> Option<u64> {
        self.world.plan(job).map(|plan| plan.outline.needs.output_bytes)
    }

    /// Whether, after [`Input::Leave`], the node runs and holds nothing. With nobody to hand over to, it never does.
    pub fn has_left(&self) -> bool {
        let is_empty = self.worker.is_idle() && self.holder.shards().next().is_none() && self.blobs.is_empty();
        let has_abdicated = self.leader.as_ref().is_none_or(|leader| leader.heir(&self.cx).is_none());
        self.leaving && self.follower.is_current && is_empty && has_abdicated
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

    /// Draws the consequences of all input so far, until the node has nothing more to tell itself.
    fn settle(&mut self) {
        if !self.started && self.storage.is_ready() {
            self.started = true;
            self.world.witness.start(&mut self.cx, &mut self.storage);
            // What was removed may have been found again, and of a forgotten job no news will come.
            self.world
                .witness
                .ledgers
                .keys()
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|job| self.reconcile(job));
            self.follower.start(&self.cx);
            self.election.look(&mut self.cx, Duration::ZERO);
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
                let linger = self.cx.linger();
                return self.cx.links.flush(self.cx.now, linger, &mut self.cx.outputs);
            }
            self.take_storage_events();
        }
    }

    fn flush(&mut self) {
        if !self.storage.is_congested(&self.cx) {
            self.worker.schedule(&mut self.cx, &self.world, &mut self.programs);
        }
        if let Some(leader) = self.follower.leader() {
            self.worker.offer_sums(&mut self.cx, &self.world, &mut self.programs, leader);
        }
        self.cx.is_busy = self.worker.is_busy();
        if self.report_due().is_some_and(|due| due <= self.cx.now) {
            self.report();
        }
        let cx = &mut self.cx;
        self.leader.iter_mut().filter(|_| self.leaving).for_each(|leader| leader.abdicate(cx));
        let leading = self.leader.iter_mut().filter(|leader| leader.resignation.is_none());
        leading.for_each(|leader| leader.flush(cx, &mut self.programs));
        if let Some(mut leader) = self.leader.take_if(|leader| leader.resignation.is_some()) {
            let cause = leader.store_error().map(|error| format!(" ({error})")).unwrap_or_default();
            cx.log(format!("this node steps down: {}{cause}", leader.resignation.take().unwrap_or_default()));
            self.election.step_down(cx, leader.store_error().cloned());
        }
        if self.follower.is_current && self.follower.silence(cx) < 2 * cx.config.heartbeat {
            self.last_led = cx.now;
        }
        let stranded = self.stranded();
        let cx = &mut self.cx;
        self.front.flush(cx, &self.world, &Situation { leader: self.follower.leader(), stranded });
        self.fetcher.flush(cx, &self.world);
        self.blobs.flush(cx, &self.world);
        if cx.local.is_empty() {
            self.storage.flush(cx);
        }
    }

    /// Why nothing can be saved, if the node has long been without a leader. It cannot know who else is up.
    fn stranded(&self) -> Option<String> {
        let (config, replicas) = (&self.cx.config, self.cx.config.replicas());
        (self.cx.since(self.last_led) > 3 * config.failure_timeout && !config.is_alone()).then(|| {
            let cause = self.election.store_error.as_deref().unwrap_or("the leader cannot be reached");
            let disk = self.disk_error().map(|error| format!("; this node's disk fails: {error}")).unwrap_or_default();
            format!("there is no leader: {cause}{disk}; {replicas} replicas need {replicas} machines up and in touch")
        })
    }

    fn tick_period(&self) -> Duration {
        self.cx.config.heartbeat / 5
    }

    fn tick(&mut self) {
        let Node { cx, world, storage, .. } = self;
        let (me, lot) = (cx.address().clone(), cx.new_nonce());
        cx.links.tick(cx.now, |peer| world.view.relay([&me, peer], self.follower.leader(), lot));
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
        self.follower.tick(cx, world);
        let (silence, has_leader) = (self.follower.silence(cx), self.follower.leader().is_some());
        let pause = pause_between_looks(cx, world, silence);
        if self.leader.is_none() && (!has_leader || silence > cx.config.heartbeat + pause) {
            self.election.look(cx, pause);
        }
        self.leader.iter_mut().for_each(|leader| leader.tick(cx));
        world.witness.tick(storage);
        self.programs.tick(cx, world);
        self.worker.tick(cx, world);
        self.holder.tick(cx, world, storage);
        self.blobs.tick(cx, world);
    }

    fn disk_error(&self) -> Option<&String> {
        self.storage.error().or(self.storage.overflow()).or(self.worker.spill_error())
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
            can_witness: self.storage.error().is_none(),
            disk_used: self.storage.bytes() + self.blobs.bytes(),
            leaving: self.leaving,
            is_blank: self.world.witness.is_blank(),
            pins: std::mem::take(&mut self.fetcher.pins),
            wire_bytes: std::mem::take(&mut self.cx.wire_bytes).into_iter().collect(),
            ..Report::default()
        };
        self.cx.pace = report.loads.iter().map(|(_, load)| load.pace).min().unwrap_or_default();
        self.follower.report(&mut self.cx, &mut self.world, &mut self.holder, report);
    }
}

/// How often a node that has not heard the leader for so long reads the seat. A few watch it closely: in a crowd those
/// of the roster, which always have a lease, or else the first. The others look later and less often.
fn pause_between_looks(cx: &Context, world: &World, silence: Duration) -> Duration {
    let (heartbeat, roster) = (cx.config.heartbeat, cx.roster.as_ref().filter(|_| world.view.members.len() > CROWD));
    let pause = match (world.me, roster) {
        (Some(_), Some(roster)) if roster.members.contains(cx.address()) => heartbeat,
        (Some(place), Some(_)) => heartbeat * (4 + place / CROWD as u32),
        (Some(place), None) => heartbeat * (1 + place / CROWD as u32),
        // It cannot know how many it is among, and takes a long wait for a sign of many.
        (None, _) => (silence / 16).min(8 * heartbeat),
    };
    pause.clamp(heartbeat, 16 * heartbeat)
}
