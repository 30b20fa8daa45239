//! What nodes say to each other. Any message may be lost or come twice.
//!
//! Whatever tells a node of jobs also names the version of the users at that time, since it may overtake a revocation.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{InputError, OwnedTurn, Round, TileId};
use serde::{Deserialize, Serialize};

use super::line::Line;
use crate::api::{
    Address, BlobId, ImportStage, JobId, Profile, Reply, Request, Uploader, Users, UsersVersion, Version,
};
use crate::compute::loan::{Loan, Repayment};
use crate::job::entry::{Border, Entry, Kind, Mark};
use crate::job::ledger::{DecisionBody, Delta};
use crate::job::objects::{Indexed, Span};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::ShardSet;
use crate::job::room::{Purpose, Room};
use crate::job::view::Place;
use crate::job::watermark::Watermark;

/// Each pair of nodes uses two connections, so that heartbeats never queue behind data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// To and from the leader.
    Control,
    /// Borders, log entries, outputs and blobs.
    Bulk,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// A new leader to the nodes that it knows of: look in etcd.
    Hello,
    /// A node without a session, to the leader.
    Join(Join),
    /// The leader offers a session by this ticket. It replaces any other once a report shows the ticket.
    Welcome(Join, u64),
    /// The leader does not know this ticket, or no longer. From a node to the leader: the node has used it already.
    Expired(u64),
    /// The leader gives no session to a node that has less memory than the records of all jobs take: so many bytes.
    RecordsNeed(u64),
    Report(Box<Report>),
    News(Box<News>),
    /// Parts of a ledger that would hold up a heartbeat if they came with the news, and the session's ticket.
    Parcel(u64, Watermark, UsersVersion, Delta),
    /// The users, for a node that has another version, and the session's ticket.
    Users(u64, Watermark, Users),
    /// A node that has started and finds no leader asks a voter for what its mirror has beyond these versions. The
    /// number is the asker's incarnation.
    WantMirror(u64, Vec<(JobId, Version)>),
    /// Some of that, or nothing once the asker has it all.
    Mirror(u64, Vec<Watermark>, UsersVersion, Vec<Delta>),
    /// A client's request that only the leader can answer: the leader's term, a number for the request, and the request.
    Ask(u64, u64, Box<Request>),
    Answer(u64, UsersVersion, Box<Reply>),

    /// The borders that changed on a seam in a round; often none.
    Borders(SeamRound, Vec<Border>),
    /// Asks for those of this round and later ones.
    WantBorders(SeamRound),
    /// A new entry, from its runner to a replica.
    Entry(ShardId, Entry),
    /// New entries that are in the store, from whoever wrote them to the leader.
    Stored(RunId, Vec<Indexed>),
    /// A runner's node asks how far some shards' logs are durable: their replicas, or with a store the leader.
    Offer(u64, RunId, Vec<Offered>),
    /// The answer to the offer with this number.
    Kept(u64, RunId, Vec<(Shard, Reach)>),
    /// Asks the leader where a shard's log is in the store.
    WantListing(ShardId),
    Listing(ShardId, Listing),
    /// The store lacks this entry of a shard, or without a span its result, or has it damaged.
    Damaged(ShardId, Option<Span>),
    /// These borders were asked for, and the log in the store that had them has been folded.
    BordersFolded(SeamRound),
    /// The leader to any node: fold a log that is in the store, up to a round and into an entry of this kind.
    Fold(ShardId, Round, Kind),
    /// The answer to such an order that is repeated: the node is at work on it. With whether the store is too busy.
    Folding(ShardId, bool),
    /// The shard's result is in the store.
    ResultStored(ShardId),
    WantLog(LogRequest),
    Log(LogAnswer),
    /// What a replica has asked for is in a queue already, so it need not ask anybody else.
    LogIsComing(ShardId),
    WantOutputs(OutputsRequest),
    WantReports(ReportsRequest),
    /// The request's number and shard, and the outputs in the order asked, or the reports.
    Outputs(u64, Shard, Result<Vec<Bytes>, Absent>),

    /// Asks the leader who has the results of some shards of an archived job, under a request's number.
    Locate(u64, RunId, Range<Shard>),
    Located(u64, Location),
    /// The leader to a node: get these results from these nodes, and keep them.
    CopyResults(RunId, Vec<(Address, ShardSet)>),
    /// The leader to a node: copy these results of yours into the store.
    StoreResults(RunId, ShardSet),
    /// The same for the logs of a job that has not ended.
    StoreLogs(LogMove, ShardSet),
    /// The leader to a node: read your logs or results of these shards, since other copies are to go.
    CheckCopies(RunId, ShardSet),
    /// The answer for one that has just been read, and is intact.
    SoundCopy(ShardId),
    WantResult(ShardId),
    Result(ShardId, Entry),

    /// For the leader.
    Sums(Sums),
    /// For the sender's parent in the tree.
    Subtotal(Sums),
    WantSums(SumsRequest),
    /// With the leader's place, if it is on its way down the tree.
    Decision(Arc<DecisionBody>, Option<Place>),
    WantDecisions(RunId, Vec<Round>),

    /// A lender that has refused the receiver has work again.
    HasWork(RunId),
    WantLoan(LoanRequest),
    /// `None` if the lender has nothing left to lend.
    Loan(RunId, Option<Loan>),
    /// With the time that it took.
    Repayment(Repayment, Duration),

    /// A paused job kills the sender's processes, in this turn or else when it is opened. Try that, and tell the leader
    /// if it does the same to yours.
    TryInput(RunId, Option<(Shard, Box<OwnedTurn>)>),

    /// Keep this blob, and say so once it is on disk. The number tells this request from any other.
    KeepBlob(BlobId, Bytes, Uploader, u64),
    /// Keep this blob for another hour, and say so if it can be read.
    RenewBlob(BlobId, u64),
    /// The answer to the request with that number. A late one says nothing of what the node has now.
    KeptBlob(BlobId, u64),
    /// The blob that was to be kept or renewed is not here, or cannot be read.
    LacksBlob(BlobId),
    /// It is not kept, since jobs need the disk. Only so many bytes are left for uploads.
    NoRoomForBlob(BlobId, u64),
    /// Which of these blobs do you have?
    WhichBlobs(u64, Vec<BlobId>),
    /// The answer to the question with that number. None of them has been read for it.
    TheseBlobs(u64, Vec<bool>, Room),
    /// You should have these blobs, of these lengths. It takes the place of the sender's earlier offers.
    OfferBlobs(Vec<(BlobId, Uploader, u64, Purpose)>),
    WantBlob(BlobId),
    Blob(BlobId, Option<Bytes>),
    /// There is no room for these blobs that were offered, so another node should have them.
    DeclineBlobs(Vec<BlobId>),
}

/// A term of the leader and a life of a node: what a session is between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub term: u64,
    pub incarnation: u64,
}

/// One direction of the seam between two shards, in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeamRound {
    pub of: ShardId,
    pub to: Shard,
    pub round: Round,
}

/// The rounds of a shard's log that a node still holds, and that should have arrived by now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offered {
    pub shard: Shard,
    pub first: Round,
    pub end: Round,
}

/// The first round that a copy of a log lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reach {
    pub durable: Round,
    /// With the entries that are being written.
    pub taken: Round,
}

/// Where a shard's log is in the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// The unbroken log.
    pub lines: Vec<Indexed>,
    /// The rounds before this one are known to be those that were saved.
    pub checked: Round,
    /// Its job has failed, and the saved rounds cannot be had.
    pub is_lost: bool,
}

/// Asks for a shard's log from a round on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogRequest {
    pub of: ShardId,
    pub from: Round,
    pub asker: Role,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogAnswer {
    pub request: LogRequest,
    /// The start of what was asked for. The first is a folded entry if the round itself has been folded.
    pub entries: Vec<Entry>,
    /// Whether the sender has further ones.
    pub more: bool,
}

impl LogAnswer {
    /// It takes no further entry once it has this many bytes.
    const BYTES: u64 = 2 << 20;

    /// The first entries of a log, as many as make one answer, and whether there are more.
    pub fn portion<T>(log: impl Iterator<Item = T>, length: impl Fn(&T) -> u64) -> (Vec<T>, bool) {
        let (mut log, mut entries, mut bytes) = (log.peekable(), Vec::new(), 0);
        while let Some(entry) = log.next_if(|_| bytes < LogAnswer::BYTES) {
            bytes += length(&entry);
            entries.push(entry);
        }
        (entries, log.peek().is_some())
    }
}

/// Asks for the outputs of some of a shard's tiles as of a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputsRequest {
    pub id: u64,
    pub of: ShardId,
    pub round: Round,
    pub tiles: Vec<TileId>,
}

/// Asks for the next reports of an archived job after a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportsRequest {
    pub id: u64,
    pub of: ShardId,
    pub after: Round,
}

/// Where the leader knows the results of some shards of an archived job to be.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Location {
    pub replicas: Vec<(Address, ShardSet)>,
    /// The leader has given up on the results that those lack: it awaits no node, and they cannot be recomputed.
    pub is_final: bool,
    /// That was found long ago, and a request for outputs is about to cause another attempt.
    pub is_outdated: bool,
    /// Etcd lacks some of the job's reports, and no node that is up has them.
    pub lacks_reports: bool,
}

/// The merged sums of some shards in a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sums {
    pub run: RunId,
    pub round: Round,
    /// In order.
    pub shards: Vec<Shard>,
    /// The sum of the digests in their marks.
    pub digest: u64,
    pub total: Bytes,
}

/// Asks for the total of just these shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumsRequest {
    pub run: RunId,
    pub round: Round,
    pub shards: Vec<Shard>,
}

/// Asks for tiles to work on. Times are those of the asker as a whole, with all its threads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoanRequest {
    pub run: RunId,
    pub threads: u32,
    /// What loans have lately taken it, in percent of their lenders' guesses.
    pub slowness_percent: u32,
    /// The work that it would do first in any case.
    pub busy: Duration,
    /// Its own next work for the run beyond the frontier: the round, and the time.
    pub own_work: Option<(Round, Duration)>,
}

/// What a node does for a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Runner,
    Replica,
    /// It copies its own log into a store that has been added.
    Mover,
}

/// The logs of a run on the disks become those of a new run in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMove {
    pub from: RunId,
    pub to: RunId,
    /// The saved rounds.
    pub rounds: Round,
}

/// Why a replica has no outputs to give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absent {
    NotYet,
    Folded,
    /// They are being read from the store, so nobody else need be asked.
    Coming,
    /// The store does not have them, and they cannot be made again.
    Lost,
}

/// A node to the leader: its heartbeat, and what has changed since the last report that was acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub ticket: u64,
    pub number: u64,
    /// Present until a report of the session is acknowledged. Such a report is complete.
    pub profile: Option<Profile>,
    pub view: Option<u64>,
    pub ledgers: Vec<(JobId, Version)>,
    pub users_version: UsersVersion,
    pub watermarks: Vec<Watermark>,
    pub import: ImportStage,
    /// The number of replicas that the node was started with.
    pub replicas: u32,
    pub copies: Vec<CopyReport>,
    /// All the results that it has of each of these runs, and their mean length.
    pub results: Vec<(RunId, ShardSet, u64)>,
    /// All the rounds whose decisions' bodies it has on disk.
    pub decisions: Vec<(RunId, Range<Round>)>,
    pub loads: Vec<(RunId, Load)>,
    pub appetite: Appetite,
    /// Whether clients have lately asked it anything, so that it wants all news at once.
    pub has_clients: bool,
    pub input_errors: Vec<(JobId, InputError)>,
    /// The jobs whose errors among those are the input's for certain, and not this node's.
    pub proven_errors: Vec<JobId>,
    /// The jobs whose files it takes whatever their versions.
    pub unpinned: Vec<JobId>,
    /// The shards in which it met those errors, as far as it did so in a tile's turn.
    pub failed_shards: Vec<ShardId>,
    pub disk_error: Option<String>,
    /// Commits are late, and the node has found nothing wrong with the store.
    pub store_works: bool,
    pub overflows: Vec<Overflow>,
    /// See [`Room`].
    pub disk_used: u64,
    pub lasting_bytes: u64,
    pub departure: Departure,
    /// How much the node has lately been stopped against its will.
    pub stall_level: Duration,
    /// Jobs that a client is fetching, and the round.
    pub pins: Vec<(JobId, Round)>,
    pub wire_bytes: Vec<(JobId, u64)>,
    /// The time that its threads have spent on each job since the last report.
    pub core_time: Vec<(JobId, Duration)>,
    pub consumption: Vec<(JobId, crate::api::Consumption)>,
}

/// How far a node has come in leaving the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Departure {
    #[default]
    None,
    /// It has been asked to leave. It works on as usual unless the leader [lets it](crate::Member::is_leaving).
    Wanted,
    /// It has handed everything over, and is about to stop.
    Complete,
}

/// A node's disk has no more room for a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overflow {
    pub job: JobId,
    /// It gives the amounts.
    pub reason: String,
    /// Tiles that do not fit in memory are among what fills the disk, or has found no room on it.
    pub has_spills: bool,
    /// If only such tiles have lacked room: how many of the job's shards the node should run at most. It is fit for all else.
    pub shards_max: Option<u64>,
}

/// What a node has on disk of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyReport {
    pub of: ShardId,
    /// The rounds before this one are folded into a base.
    pub folded: Round,
    /// Every round before this one is durable.
    pub next: Round,
    /// The length of its entries.
    pub bytes: u64,
    /// The marks are those of the rounds from this one on: the first, unless it was reported before, and each change.
    pub from: Round,
    pub marks: Vec<(Round, Mark)>,
    /// Round `next` is on disk too, but follows other records than those before it.
    pub forked: bool,
}

/// How a node is getting on with a job. Times are those of the node as a whole, with all its threads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The first round not saved, as far as the node knows.
    pub frontier: Round,
    /// The tiles that have done that round.
    pub tiles_done: u32,
    /// Their [work](crate::job::ledger::Header::work_in).
    pub work_done: u64,
    /// The time for the tiles that it could lend, and whether they are of a later round.
    pub backlog: Duration,
    pub is_ahead: bool,
    /// One thread's time for all its tiles that wait.
    pub work: Duration,
    /// What is left of the frontier round.
    pub line: Line,
    /// The time that it has spent on rounds that its shards have not sealed. Another runner might spend that again.
    pub unsaved_work: Duration,
    /// The time that a whole round has lately taken.
    pub pace: Duration,
    /// The time for one tile that is awake, if known.
    pub tile_time: Option<Duration>,
    /// For how long its oldest task has been running. A replay does not count, since that may be long.
    pub task_age: Duration,
    /// It has shards whose pace it does not know yet.
    pub is_settling: bool,
    /// A few shards that it could do without, those last that are dear to run and cheap to move.
    pub spare: Vec<Spare>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spare {
    pub shard: Shard,
    /// Its part of the pace.
    pub pace: Duration,
    /// The time spent since its last snapshot, which a new runner would spend again.
    pub replay: Duration,
}

/// How much a node wants to help another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Appetite {
    /// It has work of a frontier round, its own or borrowed.
    #[default]
    None,
    /// It has only work that is ahead.
    Ahead,
    /// It has nothing to do, or soon will.
    Idle,
}

/// The leader to a node: its heartbeat, and all that the node has not reported knowing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pub ticket: u64,
    /// The last report that the leader has taken in.
    pub report: u64,
    /// That of the last transaction that the leader knows to be committed.
    pub serial: u64,
    pub watermark: Watermark,
    /// Whether the leader still takes what survivors hold, or the records of a node that the recovery has missed.
    pub is_recovering: bool,
    /// Why it confirms nothing, if the store is the reason.
    pub store_error: Option<String>,
    pub users_version: UsersVersion,
    /// See [`Leadership::replicas`](crate::control::leadership::Leadership::replicas).
    pub replicas: Option<u32>,
    pub ledgers: Vec<Delta>,
    /// Whether the node has reported the submission of every job that the leader has.
    pub knows_every_job: bool,
    /// With `ledgers`, the node has all that was committed before its session began.
    pub ends_arrears: bool,
    pub view: Option<ViewNews>,
    /// How many nodes share the leader's time: the core nodes, and the workers that have lately had news for it.
    pub crowd: u32,
    /// A node that could use help.
    pub lender: Option<(RunId, Place)>,
    /// Copies that are no longer needed.
    pub discard: Vec<ShardId>,
    /// Copies in that last report which contradict what an ended job has committed.
    pub rejected: Vec<ShardId>,
    /// Results that enough other machines have. The order is void if the node has sent a later report.
    pub surplus: Vec<(RunId, ShardSet)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewNews {
    /// Whether the changes start from an empty view. Otherwise each of them makes one version.
    pub whole: bool,
    /// A list of [`Change`](crate::job::view::Change)s, encoded once for all the nodes that need it.
    pub changes: Bytes,
    /// The version after the changes.
    pub version: u64,
}

impl ViewNews {
    /// Whether it is worth a report of its own to say that it has come.
    pub fn is_large(&self) -> bool {
        self.changes.len() > 8 << 10
    }
}

/// Two large messages to one peer with the same subject say the same, or the later one can wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Report,
    News,
    Parcel(JobId),
    Users,
    WantMirror,
    Mirror,
    Sums(RunId, Round, Option<Shard>),
    Subtotal(RunId, Round),
    Decision(RunId, Round),
    Request(u64, Shard),
    Reply(u64, Shard),
    Borders(SeamRound),
    Log(LogRequest),
    Loan(ShardId, Round, u32),
    TryInput(RunId),
    CopyResults(RunId),
    Result(ShardId),
    KeepBlob(BlobId),
    Blob(BlobId),
    DeclineBlobs,
    WhichBlobs,
    TheseBlobs,
    Stored(RunId, Option<(Shard, Round)>),
    Offer(RunId),
    Kept(RunId),
    Listing(ShardId),
    Other,
}

impl Message {
    pub fn lane(&self) -> Lane {
        use Message::*;
        match self {
            Hello | Join(_) | Welcome(..) | Expired(_) | Report(_) | News(_) | Ask(..) | Answer(..) => Lane::Control,
            Locate(..) | Located(..) | CopyResults(..) | StoreResults(..) | StoreLogs(..) | CheckCopies(..)
            | SoundCopy(_) => Lane::Control,
            RecordsNeed(_) => Lane::Control,
            _ => Lane::Bulk,
        }
    }

    /// Whether its sender waits for the receiver, on the bulk lane.
    pub fn is_request(&self) -> bool {
        use Message::*;
        matches!(
            self,
            WantBorders(_)
                | WantLog(_)
                | Offer(..)
                | WantListing(_)
                | WantOutputs(_)
                | WantReports(_)
                | WantResult(_)
                | WantSums(_)
                | WantDecisions(..)
                | WantBlob(_)
                | KeepBlob(..)
                | RenewBlob(..)
        )
    }

    pub fn subject(&self) -> Subject {
        match self {
            Message::Report(_) => Subject::Report,
            Message::News(_) => Subject::News,
            Message::Parcel(.., delta) => Subject::Parcel(delta.job),
            Message::Users(..) => Subject::Users,
            Message::WantMirror(..) => Subject::WantMirror,
            Message::Mirror(..) => Subject::Mirror,
            Message::Sums(sums) => Subject::Sums(sums.run, sums.round, sums.shards.first().copied()),
            Message::Subtotal(sums) => Subject::Subtotal(sums.run, sums.round),
            Message::Decision(body, _) => Subject::Decision(body.run, body.round),
            Message::Ask(_, id, _) => Subject::Request(*id, 0),
            Message::Answer(id, ..) | Message::Located(id, _) => Subject::Reply(*id, 0),
            Message::WantOutputs(request) => Subject::Request(request.id, request.of.shard),
            Message::Outputs(id, shard, _) => Subject::Reply(*id, *shard),
            Message::Borders(seam, _) => Subject::Borders(*seam),
            Message::Entry(of, entry) => {
                Subject::Log(LogRequest { of: *of, from: entry.head.round, asker: Role::Replica })
            }
            Message::Log(answer) => Subject::Log(answer.request),
            Message::Loan(_, Some(loan)) => Subject::Loan(loan.of, loan.round, loan.first_tile()),
            Message::Repayment(paid, _) => Subject::Loan(paid.of, paid.round, paid.first_tile()),
            Message::TryInput(run, _) => Subject::TryInput(*run),
            Message::CopyResults(run, _) => Subject::CopyResults(*run),
            Message::Result(of, _) => Subject::Result(*of),
            Message::KeepBlob(id, ..) => Subject::KeepBlob(*id),
            Message::Blob(id, _) => Subject::Blob(*id),
            Message::WhichBlobs(..) => Subject::WhichBlobs,
            Message::TheseBlobs(..) => Subject::TheseBlobs,
            Message::DeclineBlobs(_) => Subject::DeclineBlobs,
            Message::Stored(run, lines) => Subject::Stored(*run, lines.first().map(|it| (it.shard, it.head.round))),
            Message::Offer(_, run, _) => Subject::Offer(*run),
            Message::Kept(_, run, _) => Subject::Kept(*run),
            Message::Listing(of, _) => Subject::Listing(*of),
            _ => Subject::Other,
        }
    }

    /// The job whose traffic this is.
    pub fn job(&self) -> Option<JobId> {
        let of = match self {
            Message::Borders(seam, _) | Message::WantBorders(seam) => seam.of,
            Message::Entry(of, _) | Message::Result(of, _) => *of,
            Message::WantLog(request) | Message::Log(LogAnswer { request, .. }) => request.of,
            Message::Loan(_, Some(Loan { of, .. })) | Message::Repayment(Repayment { of, .. }, _) => *of,
            Message::Sums(Sums { run, .. }) | Message::WantSums(SumsRequest { run, .. }) => return Some(run.job),
            Message::TryInput(run, _) => return Some(run.job),
            Message::Subtotal(sums) => return Some(sums.run.job),
            Message::Decision(body, _) => return Some(body.run.job),
            Message::Parcel(.., delta) => return Some(delta.job),
            _ => return None,
        };
        Some(of.run.job)
    }
}
