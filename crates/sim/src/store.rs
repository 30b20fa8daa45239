//! Etcd as a node finds it: its swaps are linearizable, but it is slow, mute or gone at times, and reads may be stale.

use bytes::Bytes;
use seamline_protocol::{EtcdOp, EtcdReply, MemoryEtcd};

use crate::agenda::{MILLI, Micros, SECOND};
use crate::dice::Dice;
use crate::etcd::Registry;

/// How long a node's client waits before it says that etcd is unavailable.
const PATIENCE: Micros = 3 * SECOND;

/// etcd's default limits on one transaction.
const CHANGES_MAX: usize = 128;
const BYTES_MAX: usize = 1 << 20;

/// Etcd.
#[derive(Default)]
pub struct Store {
    /// The content of the user's own etcd. A fault may empty it, or put an old copy in its place.
    pub content: MemoryEtcd,
    /// The members, if the nodes run them. Then the content is in their logs.
    pub members: Option<Registry>,
    /// Whether it answers.
    pub health: Health,
    /// How far away it is, there and back.
    pub distance: Micros,
    /// What its link carries, if that is a limit.
    pub bytes_per_second: Option<u64>,
    /// An earlier content, from which some reads are served.
    pub stale: Option<MemoryEtcd>,
    /// Operations asked of it so far.
    pub operations: u64,
    /// Bytes that it was asked to write so far.
    pub written_bytes: u64,
}

/// Whether etcd answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// Within milliseconds.
    #[default]
    Sound,
    /// Slowly or not at all, and an operation that was given up may take effect long after.
    Flaky,
    /// Never, and nothing takes effect.
    Down,
}

/// What becomes of one operation, in times from its start.
pub struct Fate {
    /// When it takes effect, if it does.
    pub effect: Option<Micros>,
    /// When the node gets an error, if it does not get the outcome.
    pub error: Option<Micros>,
}

impl Store {
    /// Decides the fate of an operation of a node that etcd may not hear, or that may not hear etcd.
    pub fn fate(&self, op: &EtcdOp, heard: bool, hears: bool, dice: &mut Dice) -> Fate {
        let transfer = self.bytes_per_second.map_or(0, |rate| bytes_put_by(op) as u64 * SECOND / rate);
        let usual = self.distance + transfer + dice.among(2 * MILLI..=5 * MILLI);
        let error = Some(dice.scale(MILLI..=PATIENCE));
        match self.health {
            _ if !heard => Fate { effect: None, error },
            Health::Down => Fate { effect: None, error },
            _ if !hears => Fate { effect: Some(usual), error },
            Health::Sound => Fate { effect: Some(usual), error: None },
            Health::Flaky => match dice.below(4) {
                0 => Fate { effect: None, error },
                1 => Fate { effect: Some(dice.scale(MILLI..=5 * PATIENCE)), error },
                _ => Fate { effect: Some(dice.scale(MILLI..=PATIENCE)), error: None },
            },
        }
    }

    /// Counts an operation, and checks that etcd would accept it.
    pub fn admit(&mut self, op: &EtcdOp) -> Result<(), String> {
        self.operations += 1;
        let EtcdOp::Swap { expect, put, delete, .. } = op else { return Ok(()) };
        let bytes = bytes_put_by(op);
        self.written_bytes += bytes as u64;
        if put.len() + delete.len() > CHANGES_MAX || bytes + expect.as_ref().map_or(0, |old| old.len()) > BYTES_MAX {
            return Err(format!("a transaction of {} changes and {bytes} bytes", put.len() + delete.len()));
        }
        let repeated = |(place, (key, _)): &(usize, &(String, _))| {
            put[..*place].iter().any(|(other, _)| other == key) || delete.iter().any(|prefix| key.starts_with(prefix))
        };
        match put.iter().enumerate().find(repeated) {
            Some((_, (key, _))) => Err(format!("a transaction that changes {key} twice")),
            None => Ok(()),
        }
    }
}

fn bytes_put_by(op: &EtcdOp) -> usize {
    let EtcdOp::Swap { put, .. } = op else { return 0 };
    put.iter().map(|(key, value)| key.len() + value.len()).sum()
}

/// Every key and its value.
pub fn pairs(content: &MemoryEtcd) -> Vec<(String, Bytes)> {
    let EtcdReply::Values(values) = content.read(EtcdOp::Read(String::new())) else { unreachable!("a read") };
    values
}

/// The value of one key.
pub fn value_of(content: &MemoryEtcd, wanted: &str) -> Option<Bytes> {
    let EtcdReply::Values(values) = content.read(EtcdOp::Read(wanted.into())) else { unreachable!("a read") };
    values.into_iter().find(|(key, _)| key == wanted).map(|(_, value)| value)
}
