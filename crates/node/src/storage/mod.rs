//! All that a node has its child do with the storage of a job's output. Any of it may hang.

mod probe;
mod reservation;

use std::path::PathBuf;
use std::sync::Arc;

use seamline_io::OutputError;
use seamline_job::{Blobs, Claims, Destination, Positions, Standing};
use seamline_protocol::JobId;
use seamline_publish::Log;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub(crate) use reservation::{Applicant, Order, Reservation};

use crate::api::Error;
use crate::unlogged::{Predecessors, remove_pieces};

/// Each says what it gives.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Call {
    /// [`Positions`].
    Positions(Destination),
    /// The same as of so many milliseconds after 1970.
    PositionsAt(Destination, u64),
    /// Nothing, if the output could be claimed.
    Check(Box<Order>),
    /// A [`Reservation`].
    Claim { order: Box<Order>, seen: Positions, is_shared: bool },
    /// The same for a job whose claims are gone, if its folders are still on these mounts.
    ClaimAgain { order: Box<Order>, is_shared: bool, mount_points: Vec<PathBuf> },
    /// Nothing, if a job of a release without logs would replace no later map. What it has left is then removed.
    TakeOverOldJob(Box<Order>, JobId, Predecessors),
    /// A [`Standing`].
    Standing(Destination, Claims),
    /// Whether any of the files is committed, and not yet in place.
    AwaitsInstall(Destination, Claims),
    /// The names of the files, once they are in place.
    Write(Box<Writing>),
    /// The same if they had been committed, and otherwise nothing.
    Withdraw(Destination, Claims),
    /// The same for those that were [made again](Call::ClaimAgain), which only the logs know.
    WithdrawRenewed(Destination, JobId),
    /// Nothing. It removes the parts of claims that have ended.
    Sweep(Destination, Claims),
    /// Nothing.
    MakeProbe(Destination, u64),
    /// Whether it is there.
    SeeProbe(Destination, u64),
    /// Nothing.
    RemoveProbe(Destination, u64),
}

/// What it takes to write a job's output, as a client of the node's own cluster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Writing {
    pub order: Order,
    pub claims: Claims,
    pub job: JobId,
    pub spec: String,
    /// The job's `done` event.
    pub report: Value,
    pub nodes: Vec<String>,
    pub token: String,
}

/// What a child says while it [writes](Call::Write).
#[derive(Serialize, Deserialize)]
pub(crate) enum Note {
    /// So many percent.
    Written(u8),
    Waits(String),
}

impl Note {
    /// Where the painting ends, and where the install does.
    const PERCENTS: [f32; 2] = [94.0, 99.0];

    pub fn painted(share: f32) -> Note {
        Note::Written((share * Note::PERCENTS[0]) as u8)
    }

    pub fn installed(share: f32) -> Note {
        let [start, end] = Note::PERCENTS;
        Note::Written((start + share * (end - start)) as u8)
    }
}

pub(crate) type Notes = Arc<dyn Fn(Note) + Send + Sync>;

/// Carries out a [`Call::Write`].
pub(crate) type Write = fn(&Writing, Notes, Arc<dyn Blobs>) -> Result<String, Fault>;

/// Why a call has not been carried out.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Fault {
    #[error("its storage does not answer")]
    Silent,
    #[error("its folder is not the one that the job was given, or that other machines see; is its share mounted?")]
    Unseen,
    /// Another node or a later try may do better.
    #[error(transparent)]
    Failed(#[from] Error),
    /// None can.
    #[error("{0}")]
    Final(String),
}

impl Fault {
    /// The answer to a request that names this output.
    pub fn for_client(self, to: &Destination) -> Error {
        let path = to.path.display();
        match self {
            Fault::Silent => Error::Unavailable(format!("the storage of {path} does not answer")),
            Fault::Unseen => Error::Unreadable(format!(
                "no two machines see the same folder at {path}; mount its share on them, or leave out --detach"
            )),
            Fault::Failed(error) => error,
            Fault::Final(why) => Error::Stopped(why),
        }
    }
}

impl From<OutputError> for Fault {
    fn from(error: OutputError) -> Fault {
        let why = error.to_string();
        match error {
            OutputError::Unseen(_) => Fault::Unseen,
            OutputError::Overtaken { .. } => Fault::Final(why),
            OutputError::NoRoom { .. } | OutputError::NoMemory(_) => Error::Refused(why).into(),
            OutputError::MayBeInput(_) => Error::Unavailable(why).into(),
            _ => Error::Unreadable(why).unless_busy().into(),
        }
    }
}

impl Call {
    pub fn carry_out(self, write: Write, notes: Notes, blobs: Arc<dyn Blobs>) -> Result<Value, Fault> {
        Ok(match self {
            Call::Positions(to) => json!(to.positions()?),
            Call::PositionsAt(to, time) => json!(to.positions_at(time)?),
            Call::Check(order) => json!(order.to.check(&order.writer()?, &order.task, &order.model)?),
            Call::Claim { order, seen, is_shared } => json!(order.claim(&seen, is_shared)?),
            Call::ClaimAgain { order, is_shared, mount_points } => json!(order.claim_again(is_shared, &mount_points)?),
            Call::TakeOverOldJob(order, job, seen) => {
                order.check_not_overtaken(&seen)?;
                for log in order.to.paths().flat_map(Log::read).filter(|log| log.current().is_none()) {
                    // What is left costs only room.
                    let _ = remove_pieces(log.place(), job);
                }
                Value::Null
            }
            Call::Standing(to, claims) => json!(to.standing(&claims)?),
            Call::AwaitsInstall(to, claims) => json!(to.awaits_install(&claims)?),
            Call::Write(writing) => match writing.order.to.finish(&writing.claims)? {
                Some(files) => json!(files),
                None => json!(write(&writing, notes, blobs)?),
            },
            Call::Withdraw(to, claims) => match to.withdraw(&claims)? {
                Standing::Unseen => return Err(Fault::Unseen),
                Standing::Published => json!(to.finish(&claims)?),
                _ => Value::Null,
            },
            Call::WithdrawRenewed(to, job) => {
                let mut is_published = true;
                for path in to.paths() {
                    is_published &= Log::unread(path)?.withdraw_claims_of(&job.to_string())?;
                }
                json!(is_published.then(|| to.path.display().to_string()))
            }
            Call::Sweep(to, claims) => json!(match to.standing(&claims)? {
                Standing::Published => drop(to.finish(&claims)?),
                Standing::Withdrawn | Standing::Overtaken(_) => drop(to.withdraw(&claims)?),
                _ => {}
            }),
            Call::MakeProbe(to, nonce) => json!(probe::make(&to, nonce)?),
            Call::SeeProbe(to, nonce) => json!(probe::is_there(&to, nonce)?),
            Call::RemoveProbe(to, nonce) => json!(probe::remove(&to, nonce)?),
        })
    }
}
