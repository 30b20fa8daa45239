//! Carries out a node's [duties](super::duty) towards its own member.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::process::Child;
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use super::charter::Ticket;
use super::duty::{Duty, duty};
use super::steward::Steward;
use super::{keeper, process};
use crate::machine::random;
use crate::trust::Identity;

/// After its member has failed, a node offers no other for so long. The seat may then go to a healthier machine.
const REST: Duration = Duration::from_secs(3);

/// A running member. Dropping it kills the process.
struct Running {
    child: Child,
    /// Ends if the member hangs.
    keeper: JoinSet<()>,
}

/// Runs the node's member whenever it should have one.
pub struct Supervisor {
    steward: Arc<Steward>,
    program: PathBuf,
    identity: Identity,
    running: Option<Running>,
    on_disk: Option<Ticket>,
}

impl Supervisor {
    /// One that runs etcd from `program`.
    pub fn new(steward: Arc<Steward>, program: PathBuf, identity: Identity) -> Supervisor {
        Supervisor { on_disk: steward.folder.seat(), steward, program, identity, running: None }
    }

    /// Supervises for ever.
    pub async fn run(mut self) {
        let mut changed = self.steward.changed.subscribe();
        loop {
            // Only duties of the roster come with time alone, and a thousand nodes on one host should sleep.
            let patience = Duration::from_millis(if self.steward.view().is_insider() { 100 } else { 2000 });
            let outcome = tokio::select! {
                _ = timeout(patience, changed.changed()) => Ok(()),
                error = failure(&mut self.running) => Err(error),
            };
            let outcome = if outcome.is_ok() { self.attend().await } else { outcome };
            if let Err(error) = outcome {
                let log = self.steward.folder.member_log();
                tracing::warn!(%error, log = %log.display(), "this node's etcd has stopped");
                let rested = Instant::now() + REST;
                self.steward.view().me.offer = None;
                self.stop().await;
                sleep_until(rested.into()).await;
                self.steward.view().me.offer = Some(Ticket(random()));
            }
        }
    }

    async fn attend(&mut self) -> io::Result<()> {
        let steward = self.steward.clone();
        let disk = steward.disk.lock().await;
        if self.running.is_none() && self.on_disk.is_some() {
            self.on_disk = steward.folder.seat();
        }
        let Some(duty) = duty(&steward.view(), self.on_disk, Instant::now()) else { return Ok(()) };
        tracing::info!("etcd: {duty}");
        match duty {
            Duty::Wipe => {
                self.stop().await;
                self.on_disk = None;
                let folder = steward.folder.clone();
                tokio::task::spawn_blocking(move || folder.wipe()).await?
            }
            Duty::TakeSeat | Duty::RestartInPlace => self.start(),
            Duty::Found(charter) => {
                drop(disk);
                steward.learn(Some(&charter)).await;
                Ok(())
            }
        }
    }

    /// Starts the member of this node's seat. The charter cannot change meanwhile, since the caller holds the disk.
    fn start(&mut self) -> io::Result<()> {
        let steward = &self.steward;
        let greeting = steward.view().greeting(Instant::now());
        let charter = greeting.charter.expect("a duty to start comes from a charter");
        let seat = charter.seat_of(&greeting.standing.host.address).expect("a duty to start comes from a seat");
        steward.folder.save_identity(&self.identity)?;
        let child = process::spawn(&self.program, &steward.folder, steward.listen, &charter, seat)?;
        let mut keeper = JoinSet::new();
        keeper.spawn(keeper::keep(steward.clone(), charter.generation));
        (self.running, self.on_disk) = (Some(Running { child, keeper }), Some(seat.ticket));
        let me = &mut steward.view().me;
        (me.sitting, me.offer) = (Some(seat.ticket), Some(Ticket(random())));
        Ok(())
    }

    async fn stop(&mut self) {
        if let Some(mut running) = self.running.take() {
            let _ = running.child.kill().await;
        }
        self.steward.view().me.sitting = None;
    }
}

/// Waits until the member has exited or hangs.
async fn failure(running: &mut Option<Running>) -> io::Error {
    let Some(Running { child, keeper }) = running else { return std::future::pending().await };
    tokio::select! {
        status = child.wait() => match status {
            Ok(status) if status.success() => io::Error::other("it was removed from the store, or told to stop"),
            other => other.map_or_else(|error| error, |status| io::Error::other(status.to_string())),
        },
        _ = keeper.join_next() => io::Error::other("it does not answer"),
    }
}
