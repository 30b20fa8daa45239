//! Brings what a node held before a recovery into the recovered cluster.
//!
//! A recovery begins a new history, which every node joins empty. Its *importer* is a client of that node:
//!
//! 1. It reads the node's former segments, and offers the leader the users and the jobs of each source in turn.
//! 2. Once the node's own disk has those again, it gives the node the copies of shards in each segment.
//! 3. It deletes a segment when all that is in it has been imported, and none while any cannot be read.
//!
//! It keeps nothing but the files that it has yet to delete, so it can be stopped at any point and simply run again.
//! All that it does to the world goes through a [`Host`], so the simulator runs this same code.

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::{
    DiskOp, DiskReply, Epoch, FormerCopy, FormerFiles, ImportReply, ImportRequest, ImportStage, JobId, Receipt,
    Records, Reply, Request, Source, UsersVersion, epoch_of,
};

/// The pause before a request is repeated, or a file is read again.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A recovery waits for so many tries at a file, and then goes on without it if it [may](Host::may_go_on_without).
const READ_TRIES: usize = 20;
/// The pause before another look at what could not be imported.
const RESUME_AFTER: Duration = Duration::from_secs(10);

/// A request takes no further offer, or no further copy, once it has so many bytes. Offers travel with the heartbeats.
const OFFERS_BYTES: usize = 64 << 10;
const COPIES_BYTES: usize = 2 << 20;

/// The node whose data is imported.
#[allow(async_fn_in_trait, reason = "every caller knows the type of its host")]
pub trait Host {
    /// Gives the node a request.
    async fn ask(&mut self, request: Request) -> Reply;

    /// Does an operation on the node's folder, after all that the node has begun. One that hangs must give an error.
    async fn disk(&mut self, op: DiskOp) -> Result<DiskReply, String>;

    /// Waits.
    async fn sleep(&mut self, time: Duration);

    /// Tells the operator of something that holds up the import.
    fn warn(&mut self, line: String);

    /// Whether the import may begin without some files, or with `None` without the whole folder.
    async fn may_go_on_without(&mut self, files: Option<&[String]>) -> bool;

    /// Whether the node has logs of former etcds that it may yet be able to read.
    fn has_unread_logs(&self) -> bool;

    /// The records of those that it can read by now.
    async fn read_more_logs(&mut self) -> Vec<Records>;

    /// The next few [reports](Records::reports_among) in the node's logs of former etcds, or `None` after the last.
    async fn next_reports(&mut self) -> Option<Vec<FormerCopy>>;

    /// Deletes those logs, since all that they hold has been imported.
    async fn remove_logs(&mut self);
}

/// Imports these `records`, and every segment that is not of the node's present `epoch`. It returns once nothing is left
/// of them, or the node has another epoch.
pub async fn import(host: impl Host, epoch: Epoch, records: Vec<Records>) {
    let importer = Importer { host, epoch, users: UsersVersion::default(), receipts: Vec::new(), reports: Vec::new() };
    let _: Result<(), Obstacle> = importer.run(records).await;
}

enum Obstacle {
    /// The disk fails, or is full.
    Disk,
    /// There has been another recovery.
    Overtaken,
}

/// The former segments, as they were found.
#[derive(Default)]
struct Survey {
    content: FormerFiles,
    /// Those that have been read and not deleted.
    files: BTreeMap<String, File>,
    /// Those that could not be read, or `None` if not even the folder could.
    unread: Option<Vec<String>>,
}

impl Survey {
    fn is_complete(&self) -> bool {
        self.unread.as_ref().is_some_and(Vec::is_empty)
    }
}

struct File {
    /// The jobs whose copies in it may still be needed.
    jobs: BTreeSet<JobId>,
    /// The node has been given them, but some had no job to go to.
    is_left_over: bool,
}

struct Importer<H> {
    host: H,
    epoch: Epoch,
    /// For the records that the leader has, and the node's disk may still lack.
    users: UsersVersion,
    receipts: Vec<Receipt>,
    /// Reports that the node has yet to take.
    reports: Vec<FormerCopy>,
}

impl<H: Host> Importer<H> {
    async fn run(mut self, mut records: Vec<Records>) -> Result<(), Obstacle> {
        loop {
            let mut survey = self.survey().await;
            records.append(&mut survey.content.take_records());
            records.sort_by_key(|records| records.source);
            while let Some(newest) = records.pop() {
                self.offer(&newest).await?;
            }
            let cancels = survey.content.stray_cancels();
            if !cancels.is_empty() && survey.is_complete() {
                self.ask(ImportRequest::Announce(ImportStage::Records(Source::default()))).await?;
                if let ImportReply::Receipts(receipts) = self.ask(ImportRequest::Cancels(cancels)).await? {
                    self.receipts.extend(receipts);
                }
            }
            self.ask(ImportRequest::Announce(ImportStage::Copies)).await?;
            loop {
                let stage = match self.move_copies(&mut survey).await {
                    Err(Obstacle::Overtaken) => return Err(Obstacle::Overtaken),
                    _ if !survey.is_complete() || self.host.has_unread_logs() => ImportStage::Unreadable,
                    Err(Obstacle::Disk) => ImportStage::Unwritable,
                    Ok(()) if survey.files.is_empty() => ImportStage::Done,
                    Ok(()) => ImportStage::Leftovers,
                };
                self.ask(ImportRequest::Announce(stage)).await?;
                if stage == ImportStage::Done {
                    return Ok(());
                }
                self.host.sleep(RESUME_AFTER).await;
                records = self.host.read_more_logs().await;
                if !records.is_empty() || self.can_read_more(&survey).await {
                    break;
                }
            }
        }
    }

    async fn survey(&mut self) -> Survey {
        let mut survey = Survey::default();
        for tries in 1.. {
            if survey.unread.is_none() {
                survey.unread = self.list().await;
            }
            for name in survey.unread.as_mut().map(std::mem::take).unwrap_or_default() {
                match self.read(&name).await {
                    Ok(content) => {
                        let jobs = survey.content.survey(&name, &content);
                        survey.files.insert(name, File { jobs, is_left_over: false });
                    }
                    Err(_) => survey.unread.get_or_insert_default().push(name),
                }
            }
            if (survey.is_complete() || tries % READ_TRIES == 0)
                && self.host.may_go_on_without(survey.unread.as_deref()).await
            {
                break;
            }
            self.host.sleep(RETRY_AFTER).await;
        }
        for name in survey.unread.iter().flatten() {
            self.host.warn(format!("{name} cannot be read, so all files from before the recovery are kept"));
        }
        survey
    }

    async fn can_read_more(&mut self, survey: &Survey) -> bool {
        let Some(unread) = &survey.unread else { return self.list().await.is_some() };
        for name in unread {
            if self.read(name).await.is_ok() {
                return true;
            }
        }
        false
    }

    /// Has the leader take all that it lacks of one source.
    async fn offer(&mut self, records: &Records) -> Result<(), Obstacle> {
        self.ask(ImportRequest::Announce(ImportStage::Records(records.source))).await?;
        if let ImportReply::Users(version) = self.ask(ImportRequest::Users(records.users.clone())).await? {
            self.users = version;
        }
        let mut due: Vec<(JobId, Option<Receipt>)> = records.jobs().map(|job| (job, None)).collect();
        while !due.is_empty() {
            let (mut jobs, mut offers, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some((job, receipt)) = due.pop_if(|_| bytes < OFFERS_BYTES) {
                let offer = records.offer(job, receipt);
                bytes += offer.bytes();
                jobs.push(job);
                offers.push(offer);
            }
            let ImportReply::Receipts(receipts) = self.ask(ImportRequest::Jobs(records.source, offers)).await? else {
                unreachable!("offers get receipts")
            };
            let unfinished = jobs.into_iter().zip(&receipts).filter(|(_, receipt)| receipt.wants_more);
            due.extend(unfinished.map(|(job, &receipt)| (job, Some(receipt))));
            self.receipts.extend(receipts.iter().filter(|receipt| !receipt.wants_more));
        }
        self.reports.append(&mut records.reports());
        Ok(())
    }

    /// Gives the node what it can use of the former copies, and deletes what is no longer needed.
    async fn move_copies(&mut self, survey: &mut Survey) -> Result<(), Obstacle> {
        let check = ImportRequest::Check(self.users, self.receipts.clone(), survey.content.extents());
        let ImportReply::Unclaimed(unclaimed) = self.ask(check).await? else { unreachable!("a check names jobs") };
        let unclaimed = BTreeSet::from_iter(unclaimed);
        self.receipts = Vec::new();
        self.move_reports().await?;

        // A file that cannot be read may hold the rest of a ledger, which would have a use for any of the copies.
        let may_delete = survey.is_complete() && !self.host.has_unread_logs();
        for name in survey.files.keys().cloned().collect::<Vec<_>>() {
            let file = survey.files.get_mut(&name).expect("it was there just now");
            let due = if file.is_left_over { &file.jobs - &unclaimed } else { file.jobs.clone() };
            if !due.is_empty() {
                let mut copies = survey.content.copies(&name, &self.read(&name).await?);
                copies.retain(|copy| due.contains(&copy.job));
                self.restore(&copies).await?;
            }
            *file = File { jobs: &file.jobs & &unclaimed, is_left_over: true };
            if file.jobs.is_empty() && may_delete {
                self.host.disk(DiskOp::Delete(name.clone())).await.map_err(|_| Obstacle::Disk)?;
                survey.files.remove(&name);
            }
        }
        Ok(())
    }

    async fn move_reports(&mut self) -> Result<(), Obstacle> {
        loop {
            self.restore(&self.reports.clone()).await?;
            self.reports = Vec::new();
            match self.host.next_reports().await {
                Some(next) => self.reports = next,
                None => break,
            }
        }
        self.host.remove_logs().await;
        Ok(())
    }

    async fn restore(&mut self, copies: &[FormerCopy]) -> Result<(), Obstacle> {
        let mut copies = copies.iter().peekable();
        while copies.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some(copy) = copies.next_if(|_| bytes < COPIES_BYTES) {
                bytes += copy.bytes();
                batch.push(copy.clone());
            }
            self.ask(ImportRequest::Copies(batch)).await?;
        }
        Ok(())
    }

    /// Repeats a request until it is met.
    async fn ask(&mut self, request: ImportRequest) -> Result<ImportReply, Obstacle> {
        loop {
            match self.host.ask(Request::Import(self.epoch, request.clone())).await {
                Reply::Import(ImportReply::Overtaken) => return Err(Obstacle::Overtaken),
                Reply::Import(ImportReply::Unwritable) => return Err(Obstacle::Disk),
                Reply::Import(reply) => return Ok(reply),
                _ => self.host.sleep(RETRY_AFTER).await,
            }
        }
    }

    async fn list(&mut self) -> Option<Vec<String>> {
        let Ok(DiskReply::Files(files)) = self.host.disk(DiskOp::List).await else { return None };
        let names = files.into_iter().map(|(name, _)| name);
        Some(names.filter(|name| epoch_of(name).is_some_and(|epoch| epoch != self.epoch)).collect())
    }

    /// A file that the operator has removed is empty.
    async fn read(&mut self, name: &str) -> Result<Bytes, Obstacle> {
        match self.host.disk(DiskOp::Read { file: name.into(), offset: 0, length: u64::MAX }).await {
            Ok(DiskReply::Data(content)) => Ok(content),
            Ok(DiskReply::Missing) => Ok(Bytes::new()),
            _ => Err(Obstacle::Disk),
        }
    }
}
