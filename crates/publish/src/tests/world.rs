//! Runs threads as processes, one at a time, and from a seed. Before each of its calls to the storage a process may be
//! overtaken, frozen for long, or killed.

use std::io;
use std::sync::{Arc, Condvar, Mutex, OnceLock};

use fastrand::Rng;

/// What happens between two calls: a user's edit, a late request, and the checks.
type Interlude = Box<dyn Fn(&mut Rng) + Send + Sync>;

pub struct World {
    schedule: Mutex<Schedule>,
    turn_has_passed: Condvar,
    pub interlude: OnceLock<Interlude>,
}

struct Schedule {
    random: Rng,
    /// Counts the calls.
    now: u64,
    running: Option<usize>,
    /// When each process may run again, unless it has ended.
    wakes: Vec<Option<u64>>,
    killed: Vec<usize>,
    /// A process is overtaken before one call in so many.
    calm: u32,
    /// One call in so many fails, and its process goes on.
    failures: Option<u32>,
}

#[derive(Clone)]
pub struct Process {
    world: Arc<World>,
    number: usize,
}

impl World {
    pub fn new(mut random: Rng, calm_max: u32) -> Arc<World> {
        let calm = random.u32(2..calm_max);
        let schedule =
            Schedule { random, now: 0, running: None, wakes: Vec::new(), killed: Vec::new(), calm, failures: None };
        Arc::new(World { schedule: schedule.into(), turn_has_passed: Condvar::new(), interlude: OnceLock::new() })
    }

    pub fn without_faults() -> Arc<World> {
        let world = World::new(Rng::with_seed(0), 3);
        world.schedule.lock().unwrap().calm = u32::MAX;
        world
    }

    pub fn fail_one_call_in(&self, calls: Option<u32>) {
        self.schedule.lock().unwrap().failures = calls;
    }

    pub fn kill_all_if(&self, is_time: bool) {
        let mut schedule = self.schedule.lock().unwrap();
        if is_time {
            schedule.killed = (0..schedule.wakes.len()).collect();
        }
    }

    /// Runs some processes to their ends. They begin within so many calls of each other. Gives how many were killed.
    pub fn run(self: &Arc<World>, count: usize, spread: u64, program: impl Fn(usize, &Process) + Sync) -> usize {
        let mut schedule = self.schedule.lock().unwrap();
        schedule.wakes = (0..count).map(|_| Some(schedule.random.u64(..spread))).collect();
        schedule.pass_turn();
        drop(schedule);
        std::thread::scope(|scope| {
            for number in 0..count {
                let (ending, program) = (Ending(Process { world: self.clone(), number }), &program);
                scope.spawn(move || {
                    let ending = ending;
                    ending.0.wait();
                    program(number, &ending.0);
                });
            }
        });
        self.schedule.lock().unwrap().killed.len()
    }
}

impl Schedule {
    /// If all processes are frozen, time passes until one wakes.
    fn pass_turn(&mut self) {
        self.now = self.now.max(self.wakes.iter().flatten().copied().min().unwrap_or(0));
        let awake: Vec<_> =
            (0..self.wakes.len()).filter(|&it| self.wakes[it].is_some_and(|at| at <= self.now)).collect();
        self.running = self.random.choice(awake);
    }
}

impl Process {
    pub fn now(&self) -> u64 {
        self.world.schedule.lock().unwrap().now
    }

    pub fn is_killed(&self) -> bool {
        self.world.schedule.lock().unwrap().killed.contains(&self.number)
    }

    /// None of a killed process's calls reaches the storage.
    pub fn before_call(&self) -> io::Result<()> {
        if self.is_killed() {
            return Err(io::Error::other("killed"));
        }
        let mut schedule = self.world.schedule.lock().unwrap();
        schedule.now += 1;
        let (calm, failures, mut random) = (schedule.calm, schedule.failures, schedule.random.fork());
        if random.u32(..calm) == 0 {
            match random.u32(..1000) * 8 / calm.max(8) {
                0..10 => schedule.killed.push(self.number),
                10..40 => schedule.wakes[self.number] = Some(schedule.now + (1 << random.u32(4..12))),
                _ => {}
            }
            schedule.pass_turn();
            self.world.turn_has_passed.notify_all();
        }
        drop(schedule);
        self.wait();
        self.world.interlude.get().inspect(|interlude| interlude(&mut random));
        if failures.is_some_and(|calls| random.u32(..calls) == 0) {
            return Err(io::Error::other("the storage has failed"));
        }
        if self.is_killed() { Err(io::Error::other("killed")) } else { Ok(()) }
    }

    fn wait(&self) {
        let World { schedule, turn_has_passed, .. } = &*self.world;
        drop(turn_has_passed.wait_while(schedule.lock().unwrap(), |it| it.running != Some(self.number)));
    }
}

/// Passes the turn on, also after a failed check.
struct Ending(Process);

impl Drop for Ending {
    fn drop(&mut self) {
        let mut schedule = self.0.world.schedule.lock().unwrap();
        schedule.wakes[self.0.number] = None;
        schedule.pass_turn();
        self.0.world.turn_has_passed.notify_all();
    }
}
