//! One process alone: the same driver as in a cluster, with no peers and no etcd.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use seamline_io::Size;
use seamline_job::Spec;
use seamline_protocol::{Address, ClusterIdentity, Config, EtcdOp, Input, JobId, Lane, Mode, Profile, Resource};

use crate::api::Error;
use crate::disk::{Disk, Neighbours};
use crate::driver::{Driver, Surroundings};
use crate::error::Remedies;
use crate::machine;

/// What the process needs besides its job: its code, and for each thread a stack and a part of the allocator.
const OWN_MEMORY_BYTES: u64 = 28 << 20;
const THREAD_MEMORY_BYTES: u64 = 256 << 10;

/// The least that is left idle beside those. Linux may keep 10 MiB more of the code resident, by how it has cached the
/// program, and the [allocator's share](machine::memory_for_jobs) of a small memory would not cover that.
const SLACK_BYTES_MIN: u64 = 18 << 20;

/// Beyond this, the [allocator's share](machine::memory_for_jobs) of a large memory is enough.
const FRAGMENTATION_BYTES_MAX: u64 = 512 << 20;

/// What is kept of tiles in memory for each thread, unless the user names an amount. To spill a tile costs far less than
/// to solve it, but one thread does the spilling for all the solvers.
const RESIDENT_BYTES_PER_THREAD: u64 = 512 << 20;

/// How one process runs a job. None of it changes a bit of the answer.
#[derive(Clone, Debug)]
pub struct Alone {
    /// Threads for the solver.
    pub threads: usize,
    /// The memory that the process may use. What does not fit goes to disk. By default it may use
    /// [most of the machine's](crate::default_memory_bytes), but takes no more than helps.
    pub memory_bytes: Option<u64>,
    /// The disk space to count on, if not what is free. If the disk does fill, the job fails.
    pub disk_bytes: Option<u64>,
    /// A folder in which to save every round, so that the job can be resumed. Without one, the disk that the job uses
    /// is in the system's temporary folder and goes with the process.
    pub state: Option<PathBuf>,
}

impl Alone {
    pub(super) fn memory_bytes(&self) -> u64 {
        self.memory_bytes.unwrap_or_else(machine::default_memory_bytes)
    }

    pub(super) fn start(&self) -> Result<Driver, Error> {
        seamline_io::allow_many_files();
        let (disk, mode) = match &self.state {
            Some(folder) => (Disk::durable(folder, None).map_err(|error| self.unusable(&error))?, Mode::Alone),
            None => (Disk::scratch(), Mode::Scratch),
        };
        let threads = self.threads.clamp(1, 4096) as u32;
        let own_bytes = OWN_MEMORY_BYTES + u64::from(threads) * THREAD_MEMORY_BYTES;
        let profile = Profile {
            name: "this process".into(),
            machine: "this machine".into(),
            address: "alone".into(),
            role: seamline_protocol::Role::Core,
            engine: seamline_job::engine().into(),
            threads,
            memory: machine::memory_for_jobs(self.memory_bytes(), own_bytes)
                .min(self.memory_bytes().saturating_sub(own_bytes + SLACK_BYTES_MIN)),
            disk: self
                .disk_bytes
                .map_or_else(|| disk.capacity_bytes(Neighbours::NONE), Ok)
                .map_err(|error| self.unusable(&error))?,
        };
        let mut config = Config::new(profile, mode, machine::random());
        config.fragmentation_bytes = (config.profile.memory / 5 * 2).min(FRAGMENTATION_BYTES_MAX);
        if self.memory_bytes.is_none() {
            config.resident_bytes = RESIDENT_BYTES_PER_THREAD * u64::from(config.profile.threads);
        }
        Driver::start(config, disk, Solitude, 0)
            .map_err(|error| Error::Unavailable(format!("cannot start a thread: {error}")))
    }

    pub(super) fn remedies(&self) -> Remedies {
        let allowed = Size(self.memory_bytes()).exactly();
        let for_memory = format!(
            "Of the {allowed} allowed, the process itself takes the rest; allow more with --memory, or use a smaller --tile"
        );
        let for_disk = format!(
            "That disk space is under {}; free some, or name another folder with --state or TMPDIR",
            self.state.clone().unwrap_or_else(std::env::temp_dir).display()
        );
        Remedies(vec![(Resource::Memory, for_memory), (Resource::Disk, for_disk)])
    }

    pub(super) fn unusable(&self, error: &io::Error) -> Error {
        let (folder, fix) = match &self.state {
            Some(folder) => (folder.clone(), "name another with --state"),
            None => (std::env::temp_dir(), "name another in TMPDIR"),
        };
        Error::Invalid(format!("the folder {} cannot hold the job's state: {error}; {fix}", folder.display()))
    }
}

struct Solitude;

impl Surroundings for Solitude {
    fn send(&mut self, to: Address, _: Lane, _: Bytes) {
        unreachable!("a process alone has no peer {to}");
    }

    fn etcd(&mut self, _: u64, _: EtcdOp, _: Driver) {
        unreachable!("a process alone commits to its own disk");
    }

    /// A job that is not opened waits, and so stays as its own engine has left it.
    fn opening(&mut self, job: JobId, spec: Bytes, driver: Driver) -> Box<dyn FnOnce() + Send> {
        Box::new(move || {
            let spec = Spec::load(&spec, &driver);
            if !spec.as_ref().is_ok_and(|spec| spec.engine != seamline_job::engine()) {
                driver.input(Input::Opened(job, spec.and_then(|spec| spec.program(Arc::new(driver.clone())))));
            }
        })
    }

    fn met(&mut self, _: ClusterIdentity) {}
}
