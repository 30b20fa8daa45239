//! The cheap test of scale: the real protocol on hundreds of simulated machines, with a stopwatch.
//!
//! Tiles are as many and take as long as in a real job, but compute a [`Toy`], whose records are small. So a trial
//! shows waiting, balance and the leader's load, and says nothing of the solver or of the bandwidth between nodes.

mod fleets;
mod links;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use seamline_grid_labeling::{LabelConfig, Labeling};
use seamline_model::{Lockstep, Needs, Program, Round, Shape, TileId, Tiling};
use seamline_protocol::{
    Config, Cursor, JobState, Mode, Outline, Profile, Refusal, Reply, Request, Role, Submission, Update, Voids,
};

pub use self::links::{FirstRound, Links};
use crate::agenda::{MILLI, Micros, SECOND};
use crate::chronicle::{Detail, Reached};
use crate::cluster::{Cluster, Notice};
use crate::dice::{Dice, mix};
use crate::host::{Hardware, Host, Load};
use crate::input::{Mount, Source};
use crate::referee::{Promise, Violation, require};
use crate::toy::Toy;
use crate::users::{self, Users};
use crate::watershed::{self, Watershed};

/// What a real node offers jobs of a machine with 4 GiB of memory and 8 GiB of disk, rounded down.
const MEMORY: u64 = (28 << 30) / 10;
const DISK: u64 = (69 << 30) / 10;

/// What learning 10,000 weights of 180 classes needs, with tiles of 64 x 64 pixels.
const LEARNING: Needs = Needs {
    cache_bytes: 0,
    fetch_micros: 0,
    order: seamline_model::Order::ByNumber,
    open_bytes: 0,
    workspace_bytes: 16 << 20,
    state_bytes: 64 * 64 * 720,
    border_bytes: 4 * 64 * 60,
    host_border_bytes: 0,
    output_bytes: 40_000,
    sums_bytes: 80_000,
    decision_bytes: 120_000,
    older_states: 10,
    usual_state_bytes: 0,
    usual_record_bytes: 0,
    tile_micros: 0,
};

/// About what labeling 180 classes needs, with tiles of 512 x 512 pixels.
const WATERSHED: Needs = Needs {
    cache_bytes: 1 << 30,
    workspace_bytes: 400 << 20,
    state_bytes: 1 << 20,
    border_bytes: 760_000,
    output_bytes: 270_000,
    usual_state_bytes: 1_000,
    usual_record_bytes: 40_000,
    sums_bytes: 0,
    decision_bytes: 0,
    older_states: 0,
    ..LEARNING
};

/// With weather, flat areas are solved on cells until this round.
const COARSE_ROUNDS: Round = 28;

/// The job is submitted this long after the nodes start.
const WARM_UP: Micros = 20 * SECOND;

/// A trial is given up when the client has heard nothing new for this long.
const PATIENCE: Micros = 300 * SECOND;

// Every switch here is off by default, so that the plain trial is the undisturbed job with which the others are
// compared. None gains anything: each adds a kind of work or trouble. Turn one on to time a change under it. The
// comment at each names the journal entry that has its figures.
/// A cluster, a job and some trouble.
#[derive(Clone, Debug, clap::Args)]
pub struct Trial {
    /// Machines with 4 GiB for each core.
    #[arg(long, default_value_t = 400)]
    pub nodes: usize,
    /// The cores of each.
    #[arg(long, default_value_t = 1)]
    pub threads: u32,
    /// The side of the square model, in pixels.
    #[arg(long, default_value_t = 200_000)]
    pub side: u64,
    // See journal/the-cost-of-a-round.md.
    /// Runs this many rounds with all tiles awake. Otherwise a cheap round 0, a full round 1, and two sparse rounds.
    #[arg(long)]
    pub rounds: Option<Round>,
    /// What a round of an ordinary tile takes, in microseconds.
    #[arg(long, default_value_t = 40_000)]
    pub tile_micros: Micros,
    // See journal/stragglers.md.
    /// How many rounds a shard may run beyond the last saved one; 1 is a barrier.
    #[arg(long)]
    pub window: Option<Round>,
    // See journal/gradients-and-weights.md.
    /// Learns, with this lag: twelve scenes of that side in tiles of 64, with dense states, gradients and weights.
    #[arg(long, requires = "rounds")]
    pub learning: Option<Round>,
    // See journal/the-cost-of-a-round.md.
    /// Like the survey with weather: after round 1, one tile in six works until round 28 at a tenth of the cost, and one
    /// in 64 goes on until the last round at the full cost.
    #[arg(long, requires = "rounds")]
    pub weather: bool,
    // See journal/crashes-and-stutters.md.
    /// Has all that weather lie in the western fifth instead, as a sea does, with states that a move must replay.
    #[arg(long, requires = "weather")]
    pub coast: bool,
    // See journal/work-follows-the-tiles.md.
    /// Like a real network's output in an object store, in tiles of 512: voids, towns and a bay, and 100 ms a request.
    #[arg(long, conflicts_with = "rounds")]
    pub watershed: bool,
    /// The way to that store.
    #[command(flatten)]
    pub links: Links,
    // See journal/saving-in-a-store.md.
    /// Makes all but so many machines workers.
    #[arg(long)]
    pub core: Option<usize>,
    // See journal/saving-in-a-store.md.
    /// Saves in an object store, which takes 100 ms a request on average.
    #[arg(long)]
    pub store: bool,
    // See journal/saving-in-a-store.md.
    /// Kills this many workers at one moment, for 15 s.
    #[arg(long, default_value_t = 0, requires = "core")]
    pub lost_workers: usize,
    // See journal/stragglers.md.
    /// Makes the machines differ up to twofold, and a twentieth of the model five times dearer.
    #[arg(long)]
    pub uneven: bool,
    // See journal/stragglers.md.
    /// Like a hard job on shared hosts: tiles keep states and work by turns, hot spots are 20 times dearer, and
    /// machines differ sevenfold.
    #[arg(long)]
    pub hard: bool,
    // See journal/stragglers.md.
    /// Makes one machine ten times slower.
    #[arg(long)]
    pub straggler: bool,
    // No journal entry names this flag.
    /// Leaves the leader's tasks a thousandth of its core, as when it is slow and leading takes the rest.
    #[arg(long)]
    pub starved_leader: bool,
    // See journal/stragglers.md.
    /// Freezes each machine for 2 s, about once in 100 s; in learning, once in 200 rounds.
    #[arg(long)]
    pub freezes: bool,
    // See journal/crashes-and-stutters.md.
    /// From the submission on, lets one worker run for a tenth of each cycle of so many milliseconds.
    #[arg(long)]
    pub stutter: Option<u64>,
    // No journal entry names this flag.
    /// Makes that the leader.
    #[arg(long, requires = "stutter")]
    pub of_leader: bool,
    // See journal/bugs/H32-the-stall-of-the-full-survey.md.
    /// Has the machines of killed nodes refuse connections, as after a crash. Otherwise they fall silent.
    #[arg(long)]
    pub refusals: bool,
    // See journal/stragglers.md.
    /// Kills this many machines for 10 s during the job, the leader first, and the last for good.
    #[arg(long, default_value_t = 0)]
    pub kills: usize,
    // No journal entry names this flag.
    /// Kills this many at one moment instead, the leader among them, and all for good.
    #[arg(long, default_value_t = 0)]
    pub massacre: usize,
    // See journal/a-crowd-of-nodes.md.
    /// Makes each packet cost the nodes so many times more, as when they crowd one host.
    #[arg(long, default_value_t = 1)]
    pub crowding: u64,
    // No journal entry names this flag.
    /// Cuts this percentage of the links between nodes for good, each in one direction. The leader's are spared.
    #[arg(long, default_value_t = 0)]
    pub dead_links: u64,
    // See journal/a-small-jobs-way.md.
    /// So many users label small models meanwhile. The nth thinks for n seconds between jobs, on average.
    #[arg(long, default_value_t = 0)]
    pub users: usize,
    /// The side of their models, in pixels.
    #[arg(long, default_value_t = 512)]
    pub users_side: u64,
    // See journal/a-small-jobs-way.md.
    /// Every 10 s a worker falls silent, and it starts again 10 s later.
    #[arg(long, requires = "core")]
    pub vanishing: bool,
    /// Decides speeds, delays, and when and where trouble strikes.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    // No journal entry names this flag.
    /// Prints the nodes' logs and the client's updates.
    #[arg(long)]
    pub story: bool,
}

/// What a trial measured.
pub struct Timing {
    /// From submission until the client is told that the job is done.
    pub time: Micros,
    /// The same, were every tile computed once and no machine ever idle.
    pub ideal: Micros,
    /// The longest that the client went without news of progress.
    pub silence: Micros,
    /// The work that was done, in percent of the work that was needed. Decoding is part of neither.
    pub work_percent: u64,
    /// The chunks that were read, in percent of those in the store, if there is one.
    pub reads_percent: Option<u64>,
    /// Round 1, if the machines have links.
    pub first_round: Option<FirstRound>,
    /// The tiles that a machine was told to expect, and that others then passed.
    pub passed_tiles: u64,
    /// All that the simulator had to play.
    pub events: u64,
    /// How often a leader took a node for dead.
    pub burials: u64,
    /// The ways of recovering that were needed.
    pub reached: Reached,
    /// The load of the node that had the most control packets.
    pub leader: Load,
    /// The load of the node that had the median number.
    pub worker: Load,
    /// Operations on etcd.
    pub etcd_operations: u64,
    /// Bytes written to etcd.
    pub etcd_bytes: u64,
    /// The requests to the cluster's store that read, and those that write.
    pub store_requests: (u64, u64),
    /// How long each of the users' jobs took, from its submission until they had its outputs. The quickest comes first.
    pub small_jobs: Vec<Micros>,
}

#[allow(clippy::large_enum_variant, reason = "a handful exist at a time")]
enum Alarm {
    Submit,
    Ask(Request),
    Freeze,
    Stutter(usize, Micros),
    Kill(usize),
    Massacre,
    LoseWorkers,
    Start(usize),
    Vanish,
    User(usize),
    Input { host: usize, is_broken: bool },
    Second,
}

/// A trial under way.
struct Course<'a> {
    trial: &'a Trial,
    cluster: Cluster<Alarm>,
    dice: Dice,
    submission: Submission,
    /// The client's open request.
    request: Option<Request>,
    ticket: u64,
    progress: (Round, f32),
    news_at: Micros,
    silence: Micros,
    users: Users,
    first_round: Option<FirstRound>,
}

impl Trial {
    /// Runs the job, and checks its ending against [`Lockstep`]'s.
    pub fn run(&self) -> Result<Timing, Violation> {
        let source = self.source();
        let mount = Arc::<Mount>::default();
        let program = mount.open(&source).expect("the input is sound");
        let truth =
            Lockstep::run(&*program).expect("the input is sound").decisions().last().cloned().unwrap_or_default();
        let work = mount.take_spent();

        let ground = source.watershed.get().map(|(ground, _)| ground);
        let stored = ground.filter(|_| !self.links.links).map(Watershed::stored_chunks);
        let mut course = self.begin(source.clone());
        ground.filter(|_| self.links.links).inspect(|ground| course.lay_links(ground));
        let speeds = course.cluster.hosts.iter().map(|host| 100.0 / host.hardware.slowness_percent as f64);
        let ideal = (work as f64 / speeds.sum::<f64>() / f64::from(self.threads)) as Micros;
        for kill in 0..self.kills {
            course.cluster.alarm(WARM_UP + course.dice.among(ideal / 10..=ideal * 9 / 10), Alarm::Kill(kill));
        }
        if self.massacre > 0 {
            course.cluster.alarm(WARM_UP + ideal / 2, Alarm::Massacre);
        }
        if self.lost_workers > 0 {
            course.cluster.alarm(WARM_UP + ideal / 2, Alarm::LoseWorkers);
        }
        let ending = course.follow()?;
        require!(Some(&ending) == truth.ending.as_ref(), SameBits, "{ending}, not {:?}", truth.ending);

        let first_round = ground.and_then(|ground| course.first_round(ground));
        let Course { cluster, silence, users, .. } = course;
        let decoding = |mount: &Mount| mount.fetches.lock().expect("one thread runs a trial").decoding;
        let ordinary = |host: &Host| {
            (host.load.computing * 100 / host.hardware.slowness_percent).saturating_sub(decoding(&host.mount))
        };
        let reads = |host: &Host| host.mount.fetches.lock().expect("one thread runs a trial").count;
        let passed = |host: &Host| host.mount.expected.lock().expect("one thread runs a trial").passed;
        let mut loads: Vec<_> = cluster.hosts.iter().map(|host| host.load).collect();
        loads.sort_by_key(|load| load.control_packets);
        Ok(Timing {
            time: cluster.now() - WARM_UP,
            ideal,
            silence,
            work_percent: cluster.hosts.iter().map(ordinary).sum::<u64>() * 100 / (work - decoding(&mount)).max(1),
            reads_percent: stored.map(|stored| cluster.hosts.iter().map(reads).sum::<u64>() * 100 / stored),
            first_round,
            passed_tiles: cluster.hosts.iter().map(passed).sum(),
            events: cluster.events(),
            burials: cluster.chronicle.burials,
            reached: cluster.chronicle.reached.clone(),
            leader: loads[loads.len() - 1],
            worker: loads[loads.len() / 2],
            etcd_operations: cluster.store.operations,
            etcd_bytes: cluster.store.written_bytes,
            store_requests: (cluster.bucket.reads, cluster.bucket.writes),
            small_jobs: users.into_times(cluster.now()),
        })
    }

    /// What the cluster answers when the job is submitted.
    pub fn submit(&self) -> Result<Reply, Violation> {
        self.begin(self.source()).next_reply()
    }

    fn between_freezes(&self) -> Micros {
        let round = 12 * self.side.div_ceil(64).pow(2) * self.tile_micros / self.nodes as u64;
        if self.learning.is_some() { 200 * round } else { 100 * SECOND }
    }

    /// A stand-in with the tiles and the needs of the real solver on the mosaic.
    fn source(&self) -> Arc<Source> {
        let mosaic = seamline_io::open(&format!("mosaic:{0}x{0},seed=1", self.side));
        let real = mosaic.and_then(|grid| Labeling::new(grid, LabelConfig::default())).expect("the side is sensible");
        if self.watershed {
            let tiling = Tiling::new(real.tiling().shape(), watershed::TILE).expect("the side is sensible");
            let ground = Watershed::new(tiling, self.tile_micros, self.seed);
            let toy = Arc::new(ground.toy(Needs { tile_micros: self.tile_micros, ..WATERSHED }));
            let costs = ground.clone();
            let source = Source::new(toy.clone(), Box::new(move |tile, round| costs.cost(tile, round)));
            source.watershed.get_or_init(|| (ground, toy));
            return source;
        }
        let last_round = self.rounds.unwrap_or(3);
        let bedtime = if self.rounds.is_none() || self.weather { 2 } else { Round::MAX };
        let scenes = Tiling::new(Shape { height: 3 * self.side, width: 4 * self.side, labels: 180 }, 64)
            .expect("the side is sensible");
        let (tiling, needs) = if self.learning.is_some() { (scenes, LEARNING) } else { (real.tiling(), real.needs()) };
        let toy = Toy::standing_in(tiling, needs, bedtime, last_round);
        let program = match self.learning {
            Some(lag) => toy.with_weights(lag),
            None if self.coast => toy.with_late_bedtimes(coast(tiling)).with_states(),
            None if self.weather => toy.with_late_bedtimes(weather(tiling)),
            None if self.hard => toy.with_states(),
            None => toy,
        };
        let Trial { tile_micros, uneven, hard, weather, seed, .. } = *self;
        let cost = move |tile: TileId, round: Round| {
            let (row, column) = tiling.position(tile);
            let patch = (row * 20 / tiling.rows()) << 8 | (column * 20 / tiling.columns());
            let is_hot = mix(mix(seed) ^ patch).is_multiple_of(20);
            let heat = if is_hot && hard {
                20
            } else if is_hot && uneven {
                5
            } else {
                1
            };
            let percent = 75 + mix(u64::from(tile.0) << 32 | u64::from(round)) % 51;
            let turn = if hard { 2 * ((row + column + u64::from(round)) % 2) } else { 1 };
            let cheapness = match round {
                0 => 8,
                2..COARSE_ROUNDS if weather => 10,
                _ => 1,
            };
            tile_micros * heat * turn * percent / (100 * cheapness)
        };
        Source::new(Arc::new(program), Box::new(cost))
    }

    fn begin(&self, source: Arc<Source>) -> Course<'_> {
        let mut dice = Dice::new(self.seed);
        let mut cluster = Cluster::new(dice.fork(), if self.story { Detail::Story } else { Detail::Silent });
        let is_void = |tile| source.watershed.get().is_some_and(|(ground, _)| !ground.has_data(tile));
        let submission = Submission {
            key: self.seed.to_string(),
            claim: Default::default(),
            title: "trial".into(),
            description: Default::default(),
            spec: "trial".into(),
            outline: Outline::of(&*source.program),
            blobs: Vec::new(),
            shards: None,
            window: self.window,
            output: None,
            readers: Default::default(),
            voids: Voids::sample(source.program.tiles(), is_void),
            cores_max: None,
        };
        cluster.sources.insert(submission.spec.clone(), source);
        (0..self.nodes).for_each(|number| cluster.join(self.host(&mut dice, number)));
        cluster.bucket.latency = 100 * MILLI;
        cluster.create();
        cluster.alarm(WARM_UP, Alarm::Submit);
        cluster.alarm(WARM_UP, Alarm::Second);
        if self.freezes {
            cluster.alarm(WARM_UP, Alarm::Freeze);
        }
        if self.vanishing {
            cluster.alarm(WARM_UP, Alarm::Vanish);
        }
        let small = users::source(self.users_side);
        let of_a_user =
            Submission { spec: "small".into(), outline: Outline::of(&*small.program), ..submission.clone() };
        cluster.sources.insert(of_a_user.spec.clone(), small);
        let mut users = Users::new(self.users, of_a_user, self.seed);
        (0..self.users).for_each(|user| cluster.alarm(WARM_UP + users.think(user), Alarm::User(user)));
        let (request, ticket, progress, news_at, silence) = (None, 0, (0, 0.0), WARM_UP, 0);
        Course {
            trial: self,
            cluster,
            dice,
            submission,
            request,
            ticket,
            progress,
            news_at,
            silence,
            users,
            first_round: None,
        }
    }

    fn host(&self, dice: &mut Dice, number: usize) -> Host {
        let name = format!("n{number}");
        let (machine, address, engine) = (name.clone(), name.as_str().into(), name.clone());
        let profile = Profile {
            name,
            machine,
            address,
            engine,
            threads: self.threads,
            memory: MEMORY * u64::from(self.threads),
            disk: DISK,
            role: if self.core.is_some_and(|core| number >= core) { Role::Worker } else { Role::Core },
        };
        let slowness_percent = match () {
            () if self.straggler && number == self.nodes / 2 => 1_000,
            () if self.hard => dice.among(30..=220),
            () if self.uneven => dice.among(70..=140),
            () => 100,
        };
        let (overhead, control_overhead) = (30 * self.crowding, 10 * (self.crowding - 1));
        let (task, sync, disk_bytes_per_second) = (200, 5 * MILLI, 100 << 20);
        let hardware = Hardware { slowness_percent, task, sync, disk_bytes_per_second, overhead, control_overhead };
        let mut config = Config::new(profile, Mode::Cluster { replicas: 3 }, 0);
        config.store = self.store.then(|| "s3://store".into());
        if self.learning.is_some() {
            // The toy's states stand for some that are far too large to lend.
            config.loan_bytes_per_second = 0;
        }
        Host::new(config, hardware)
    }
}

/// The round in which each tile under a cloud or a sea falls asleep. Every other square of 8 x 8 tiles has 4 x 5 of them.
fn weather(tiling: Tiling) -> BTreeMap<TileId, Round> {
    let mut bedtimes = BTreeMap::new();
    for tile in (0..tiling.tiles()).map(TileId) {
        let (row, column) = tiling.position(tile);
        if (row / 8 + column / 8) % 2 == 1 && (2..6).contains(&(row % 8)) && (2..7).contains(&(column % 8)) {
            let is_core = row % 8 == 3 && (3..5).contains(&(column % 8));
            bedtimes.insert(tile, if is_core { Round::MAX } else { COARSE_ROUNDS });
        }
    }
    bedtimes
}

/// The same for a sea that covers the western fifth.
fn coast(tiling: Tiling) -> BTreeMap<TileId, Round> {
    let tiles = (0..tiling.tiles()).map(TileId);
    tiles.filter(|&tile| tiling.position(tile).1 < tiling.columns() / 5).map(|tile| (tile, COARSE_ROUNDS)).collect()
}

impl Course<'_> {
    /// Runs until the client is told that the job is done, and gives the `done` event.
    fn follow(&mut self) -> Result<String, Violation> {
        loop {
            let reply = self.next_reply()?;
            let asked = self.request.take().expect("one request is open");
            match reply {
                Reply::Refused(Refusal::Unavailable(_)) => self.cluster.alarm(100 * MILLI, Alarm::Ask(asked)),
                Reply::Status(status) => {
                    self.cluster.alarm(0, Alarm::Ask(Request::Watch(status.job, Cursor::default())))
                }
                Reply::Update(update) => {
                    self.note(&update);
                    if let JobState::Done(ending) = update.status.state {
                        return Ok(ending);
                    }
                    self.cluster.alarm(MILLI, Alarm::Ask(Request::Watch(update.status.job, update.cursor)));
                }
                other => return Err(Violation { promise: Promise::Admission, how: format!("{other:?}") }),
            }
        }
    }

    fn next_reply(&mut self) -> Result<Reply, Violation> {
        loop {
            match self.cluster.advance() {
                Notice::Alarm(alarm) => self.ring(alarm)?,
                Notice::DeletedInStore
                | Notice::DroppedBlob(_)
                | Notice::Did(..)
                | Notice::NotImported(_)
                | Notice::GivenToTwins(..)
                | Notice::LostACommit(_) => {}
                Notice::Breach(how) => return Err(Violation { promise: Promise::Contract, how }),
                Notice::Hangup(ticket) if ticket >= users::FIRST_TICKET => {
                    self.answer_user(ticket, Reply::Refused(Refusal::Unavailable(String::new())))?
                }
                Notice::Reply(ticket, reply) if ticket >= users::FIRST_TICKET => self.answer_user(ticket, *reply)?,
                Notice::Hangup(_) => return Ok(Reply::Refused(Refusal::Unavailable(String::new()))),
                Notice::Reply(_, reply) => return Ok(*reply),
            }
        }
    }

    fn answer_user(&mut self, ticket: u64, reply: Reply) -> Result<(), Violation> {
        let (user, pause) = self.users.take_reply(self.cluster.now(), ticket, reply)?;
        self.cluster.alarm(pause, Alarm::User(user));
        Ok(())
    }

    fn note(&mut self, Update { status, .. }: &Update) {
        let (now, progress) = (self.cluster.now(), (status.saved_round, status.progress));
        if let Some(first) = self.first_round.as_mut().filter(|first| first.time == 0 && status.saved_round >= 1) {
            first.time = now - WARM_UP;
        }
        if std::mem::replace(&mut self.progress, progress) != progress {
            self.silence = self.silence.max(now - std::mem::replace(&mut self.news_at, now));
            self.cluster.tell(format_args!("client: {progress:?} {:?}", status.state));
        }
    }

    fn ring(&mut self, alarm: Alarm) -> Result<(), Violation> {
        let (cluster, nodes) = (&mut self.cluster, self.trial.nodes);
        match alarm {
            Alarm::Submit => {
                cluster.hosts.iter_mut().for_each(|host| host.load = Load::default());
                (cluster.store.operations, cluster.store.written_bytes) = (0, 0);
                (cluster.bucket.reads, cluster.bucket.writes) = (0, 0);
                for host in cluster.hosts.iter_mut().filter(|host| self.trial.starved_leader && host.leads()) {
                    host.hardware.slowness_percent *= 1_000;
                }
                let workers: Vec<usize> = (0..nodes).filter(|&host| !cluster.hosts[host].leads()).collect();
                if let Some(cycle) = self.trial.stutter {
                    let leader = cluster.hosts.iter().position(Host::leads).filter(|_| self.trial.of_leader);
                    cluster.alarm(0, Alarm::Stutter(leader.unwrap_or(workers[0]), cycle * MILLI));
                }
                let links = workers.iter().flat_map(|&from| workers.iter().map(move |&to| (from, to)));
                let is_dead = |_: &_| self.trial.dead_links > 0 && self.dice.percent(self.trial.dead_links);
                links.filter(is_dead).for_each(|(from, to)| cluster.network.cut(from, to));
                cluster.alarm(0, Alarm::Ask(Request::Submit(self.submission.clone())));
            }
            Alarm::Ask(request) => {
                self.ticket += 1;
                let host = (0..self.trial.core.unwrap_or(nodes))
                    .rfind(|&host| cluster.hosts[host].process.is_some())
                    .unwrap_or(0);
                cluster.ask(host, self.ticket, request.clone());
                self.request = Some(request);
            }
            Alarm::Freeze => {
                cluster.freeze(self.dice.below(nodes), 2 * SECOND);
                cluster.alarm(self.dice.among(0..=2 * self.trial.between_freezes() / nodes as u64), Alarm::Freeze);
            }
            Alarm::Stutter(host, cycle) => {
                cluster.freeze(host, cycle * 9 / 10);
                cluster.alarm(cycle, Alarm::Stutter(host, cycle));
            }
            Alarm::Kill(number) => {
                let leader = (number == 0).then(|| cluster.hosts.iter().position(Host::leads)).flatten();
                let host = leader.unwrap_or_else(|| self.dice.below(nodes));
                cluster.tell(format_args!("n{host} is killed"));
                cluster.kill(host);
                cluster.hosts[host].refuses = self.trial.refusals;
                cluster.hosts[host].retired |= number + 1 == self.trial.kills;
                cluster.alarm(10 * SECOND, Alarm::Start(host));
            }
            Alarm::Massacre => {
                let leader = cluster.hosts.iter().position(Host::leads);
                for host in leader.into_iter().chain((1..self.trial.massacre).map(|_| self.dice.below(nodes))) {
                    cluster.tell(format_args!("n{host} is killed"));
                    cluster.kill(host);
                    cluster.hosts[host].refuses = self.trial.refusals;
                }
            }
            Alarm::LoseWorkers => {
                for _ in 0..self.trial.lost_workers {
                    let is_left =
                        |host: &usize| !cluster.hosts[*host].is_core() && cluster.hosts[*host].process.is_some();
                    let Some(host) = self.dice.pick((0..nodes).filter(is_left)) else { break };
                    cluster.tell(format_args!("n{host} is killed"));
                    cluster.kill(host);
                    cluster.alarm(15 * SECOND, Alarm::Start(host));
                }
            }
            Alarm::Vanish => {
                let is_there = |host: &usize| !cluster.hosts[*host].is_core() && cluster.hosts[*host].process.is_some();
                if let Some(host) = self.dice.pick((0..nodes).filter(is_there)) {
                    cluster.tell(format_args!("n{host} vanishes"));
                    cluster.kill(host);
                    cluster.hosts[host].refuses = false;
                    cluster.alarm(10 * SECOND, Alarm::Start(host));
                }
                cluster.alarm(10 * SECOND, Alarm::Vanish);
            }
            Alarm::User(user) => {
                let core = (0..self.trial.core.unwrap_or(nodes)).filter(|&host| cluster.hosts[host].process.is_some());
                let host = core.cycle().nth(user).unwrap_or(0);
                let (ticket, request) = self.users.next_request(cluster.now(), user);
                cluster.ask(host, ticket, request);
            }
            Alarm::Input { host, is_broken } => cluster.hosts[host].mount.set_broken(is_broken),
            Alarm::Start(host) => cluster.start(host),
            Alarm::Second => {
                require!(cluster.now() - self.news_at < PATIENCE, Progress, "stuck at {:?}", self.progress);
                cluster.alarm(SECOND, Alarm::Second);
                self.count_idle_machines();
            }
        }
        Ok(())
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |time: Micros| time as f64 / SECOND as f64;
        let (time, ideal, silence) = (seconds(self.time), seconds(self.ideal), seconds(self.silence));
        write!(f, "{time:.1} s, {:.2} times the ideal {ideal:.1} s; ", time / ideal)?;
        write!(f, "{}% of the work; longest silence {silence:.1} s; ", self.work_percent)?;
        if let Some(percent) = self.reads_percent {
            write!(f, "{percent}% of the input read; {} expected tiles passed; ", self.passed_tiles)?;
        }
        if let (reads, writes @ 1..) = self.store_requests {
            write!(f, "{reads} reads and {writes} writes in the store; ")?;
        }
        writeln!(f, "{} nodes taken for dead; {:?}", self.burials, self.reached)?;
        self.first_round.iter().try_for_each(|first| writeln!(f, "{first}"))?;
        if let [.., most] = self.small_jobs[..] {
            let count = self.small_jobs.len();
            let [median, p90, p99] = [50, 90, 99].map(|percent| seconds(self.small_jobs[(count - 1) * percent / 100]));
            writeln!(
                f,
                "{count} small jobs: median {median:.2} s, 90% {p90:.2} s, 99% {p99:.2} s, most {:.2} s",
                seconds(most)
            )?;
        }
        for (role, load) in [("leader", self.leader), ("worker", self.worker)] {
            let [packets, control, out, sent, syncs] = [
                load.control_packets,
                load.control_bytes / 1000,
                load.sent_packets,
                load.sent_bytes / 1000,
                load.syncs,
            ]
            .map(|n| n as f64 / time);
            write!(f, "{role}, a second: {packets:.0} control packets in, {control:.0} kB of control, ")?;
            write!(f, "{out:.0} packets and {sent:.0} kB sent, ")?;
            writeln!(f, "{syncs:.1} syncs, {:.1} real ms in the protocol", load.thinking.as_secs_f64() * 1e3 / time)?;
        }
        let [operations, bytes] = [self.etcd_operations, self.etcd_bytes].map(|count| count as f64 / time);
        write!(f, "etcd, a second: {operations:.1} operations, {:.1} kB written", bytes / 1e3)
    }
}
