//! Deals the pieces of a result to all the threads of all the nodes, and stores the blocks that they send back.
//!
//! A piece comes out the same whoever paints it, so it does no harm to [ask twice](backlog). The piece of a node that has died or
//! frozen goes to another, as does one of which nothing is heard. A node that cannot read the model is left out
//! [for a while](roster). If none can, a patient client waits for that to change, as the job's rounds would.
//!
//! A firewall may hide all nodes but the one in use. So that gets the first piece, and once any node has failed, pieces
//! go only to those that answer.

mod backlog;
mod roster;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use futures_util::future::{FutureExt, LocalBoxFuture, join_all};
use futures_util::stream::{self, FuturesUnordered, Stream, StreamExt, TryStreamExt};
use reqwest::Method;
use seamline_io::OutputError;
use seamline_io::pulse::{self, Pulse};
use seamline_job::{Draft, Piece};
use seamline_model::Round;
use seamline_protocol::Whereabouts;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::backlog::Backlog;
use self::roster::{Roster, Worker};
use super::Place;
use super::nodes::{broken, send};
use super::pace::LOOK_EVERY;
use super::remote::{EXPLAIN_AFTER, RETRY_AFTER_MAX, Remote};
use crate::api::{BestView, Error, JobId};
use crate::painting::Painted;
use crate::{machine, release};

/// How often the dealer asks which nodes are up.
const RENEW_EVERY: Duration = Duration::from_secs(3);

/// The most pieces whose blocks are sent to this process. Each may have one of 4 MiB on its way.
const SENDERS_MAX: usize = 256;

/// A node that says nothing of its piece for this long may have a disk that hangs. The time doubles whenever all nodes
/// have been tried, so that a piece which is merely slow is finished in the end.
const SILENCE_MAX: Duration = Duration::from_secs(20);

/// A piece that a worker has been asked for.
struct Assignment {
    worker: Worker,
    /// Its number.
    piece: usize,
    /// Whether the worker was to store it.
    stores: bool,
    asked: Instant,
}

/// How a painter has ended, short of an error.
enum Outcome {
    Finished { is_stored: bool },
    OutOfReach(String),
}

/// What a node has said that cannot paint the result.
struct Complaint {
    why: String,
    may_pass: bool,
}

/// Why a piece, or a whole result, was not written.
pub(super) enum Failure {
    Cluster(Error),
    /// This process could not store it.
    Storage(OutputError),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Cluster(error)
    }
}

enum News {
    /// A worker is back with its piece.
    Returned(Assignment, Result<Outcome, Failure>),
    /// Nothing has been heard of a piece for too long.
    Silent(Assignment),
    /// A worker whose node was in trouble may be tried again.
    Rested(Worker),
    /// The idle workers' nodes have been asked if they are alive.
    RollCall { present: Vec<Worker>, absent: Vec<Worker> },
    /// The nodes that are up, each with its places for pieces.
    Places(Vec<(String, usize)>),
    /// It is time to look for pieces that are overdue.
    Look,
}

pub(super) struct Dealer<'a> {
    place: &'a Place,
    draft: &'a Draft,
    storing: &'a Storing,
    job: JobId,
    round: Round,
    pieces: Vec<Piece>,
    backlog: Backlog,
    /// The job's cap on its cores. A piece takes one.
    at_work_max: usize,
    /// The nodes that cannot paint this result, and what each has said.
    unable: BTreeMap<String, Complaint>,
    roster: Roster,
    last_progress: Instant,
    silence_max: Duration,
}

impl<'a> Dealer<'a> {
    pub async fn new(
        place: &'a Place,
        draft: &'a Draft,
        storing: &'a Storing,
        job: JobId,
        best: &BestView,
    ) -> Result<Dealer<'a>, Error> {
        let pieces = draft.pieces();
        let whereabouts: Whereabouts = match place {
            Place::Cluster(remote) if pieces.len() > 1 => {
                remote.call(Method::GET, &format!("jobs/{job}/whereabouts")).await?
            }
            _ => Whereabouts::default(),
        };
        let tiling = best.task.tiling(&best.model);
        let home = |piece: &Piece| whereabouts.node_of(piece.middle_tile(tiling.filter(|_| piece.store_if_possible)?)?);
        let mut homes = Vec::from_iter(pieces.iter().map(home).enumerate());
        let homeless = homes.iter().filter(|&&(piece, home)| home.is_none() && pieces[piece].store_if_possible);
        if matches!(place, Place::Cluster(_)) && homeless.count() > SENDERS_MAX {
            // A node has the outputs of neighbouring pieces. In their own order, a few nodes would serve all painters at a time.
            homes.sort_by_key(|(piece, _)| piece.reverse_bits());
        }
        Ok(Dealer {
            place,
            draft,
            storing,
            job,
            round: best.round,
            backlog: Backlog::new(homes.into_iter()),
            pieces,
            at_work_max: whereabouts.cores_max.map_or(usize::MAX, |cores| cores.get() as usize),
            unable: BTreeMap::new(),
            roster: Roster::default(),
            last_progress: Instant::now(),
            silence_max: SILENCE_MAX,
        })
    }

    /// Has every piece written, and tells `progress` which part of them is. Gives the number that nodes have stored.
    pub async fn run(mut self, mut progress: impl FnMut(f32)) -> Result<usize, Failure> {
        seamline_io::allow_many_files();
        let total = self.draft.piece_count();
        let is_cluster = matches!(self.place, Place::Cluster(_));
        let mut written = total - self.pieces.len();
        let mut stored_by_nodes = 0;
        let per_thread = self.pieces.iter().map(Piece::per_thread).min().unwrap_or(1);
        while !self.backlog.is_finished() {
            let mut places = self.place.places(per_thread).await?;
            places.retain(|(node, _)| !self.unable.contains_key(node));
            let workers = self.roster.begin(&places);
            if workers.is_empty() {
                let complaint = self.take_complaint();
                self.put_up_with(complaint)?;
            }
            let mut count = |is_stored: bool| {
                stored_by_nodes += usize::from(is_stored && is_cluster);
                written += 1;
                progress(written as f32 / total as f32);
            };
            self.employ(workers.into(), per_thread, &mut count).await?;
            if !self.backlog.is_finished() {
                sleep(RETRY_AFTER_MAX).await;
            }
        }
        Ok(stored_by_nodes)
    }

    /// Keeps these workers busy until all pieces are finished, or none of them is fit to work.
    async fn employ(
        &mut self,
        mut idle: VecDeque<Worker>,
        per_thread: usize,
        count: &mut impl FnMut(bool),
    ) -> Result<(), Failure> {
        let mut expected: FuturesUnordered<LocalBoxFuture<'a, News>> = FuturesUnordered::new();
        if let Place::Cluster(_) = self.place {
            expected.push(self.place.next_places(per_thread).boxed_local());
            expected.push(next_look());
        }
        let (mut at_work, mut senders) = (0, 0);
        let mut was_any_silent = false;
        let (mut has_called_roll, mut is_calling_roll) = (false, false);
        loop {
            while at_work < self.at_work_max
                && let Some(assignment) = self.next_assignment(&mut idle, senders < SENDERS_MAX)
            {
                at_work += 1;
                senders += usize::from(!assignment.stores);
                expected.push(self.assign(assignment));
            }
            if self.backlog.is_finished() || (at_work == 0 && !is_calling_roll) {
                if was_any_silent {
                    self.silence_max *= 2;
                }
                return Ok(());
            }
            let news = expected.next().await.expect("some are at work");
            let now = Instant::now();
            if let News::Returned(assignment, _) | News::Silent(assignment) = &news {
                at_work -= 1;
                senders -= usize::from(!assignment.stores);
            }
            let (Assignment { worker, piece, stores, asked }, outcome) = match news {
                News::Returned(assignment, outcome) => (assignment, outcome),
                News::Silent(Assignment { worker, piece, asked, .. }) => {
                    self.explain(format!("{} has said nothing of its piece for a long time", worker.node));
                    let (mut dismissed, others): (VecDeque<_>, _) =
                        idle.into_iter().partition(|other| other.node == worker.node);
                    idle = others;
                    dismissed.push_back(worker);
                    dismissed.into_iter().for_each(|worker| self.roster.dismiss(worker, asked, now));
                    self.backlog.give_back(piece);
                    was_any_silent = true;
                    continue;
                }
                News::Look => {
                    for assignment in self.second_tries(&mut idle, self.at_work_max - at_work) {
                        at_work += 1;
                        expected.push(self.assign(assignment));
                    }
                    expected.push(next_look());
                    continue;
                }
                News::Places(places) => {
                    // Near the end, a node that has failed before could only make the last pieces late.
                    if self.backlog.waiting() > idle.len() {
                        for worker in self.roster.renew(&places, self.last_progress, now) {
                            self.unable.remove(&worker.node);
                            idle.push_back(worker);
                        }
                    }
                    expected.push(self.place.next_places(per_thread).boxed_local());
                    continue;
                }
                // Its read has gone on meanwhile, and may be merely slow. If it still hangs, the node says so at once.
                News::Rested(worker) if worker.stalls == 1 => {
                    idle.push_front(Worker { stalls: 2, ..worker });
                    continue;
                }
                News::Rested(worker) => {
                    idle.push_back(worker);
                    continue;
                }
                News::RollCall { present, absent } => {
                    is_calling_roll = false;
                    idle.extend(present);
                    expected.extend(
                        absent.into_iter().map(|worker| self.place.rest(worker).map(News::Rested).boxed_local()),
                    );
                    continue;
                }
            };
            match outcome {
                Ok(Outcome::Finished { is_stored }) => {
                    self.last_progress = now;
                    if self.backlog.finish(piece, now - asked) {
                        count(is_stored);
                    }
                    if stores {
                        self.roster.note_storing(&worker.node, is_stored, asked, now);
                    }
                    idle.push_back(worker);
                }
                Ok(Outcome::OutOfReach(why)) => {
                    self.backlog.give_back(piece);
                    self.unable.insert(worker.node.clone(), Complaint { why, may_pass: true });
                    self.roster.dismiss(worker, asked, now);
                }
                Err(Failure::Cluster(Error::Unreadable(why))) => {
                    self.backlog.give_back(piece);
                    self.unable.insert(worker.node.clone(), Complaint { why, may_pass: false });
                    self.roster.dismiss(worker, asked, now);
                }
                Err(Failure::Cluster(error)) => {
                    let worker = Worker { stalls: worker.stalls + 1, ..worker };
                    self.put_up_with(error)?;
                    self.backlog.give_back(piece);
                    expected.push(self.place.rest(worker).map(News::Rested).boxed_local());
                    if let Place::Cluster(remote) = self.place
                        && !has_called_roll
                    {
                        (has_called_roll, is_calling_roll) = (true, true);
                        expected.push(remote.call_roll(std::mem::take(&mut idle)).boxed_local());
                    }
                }
                Err(failure) => return Err(failure),
            }
        }
    }

    /// Gives a waiting piece to the first idle worker that may have one.
    fn next_assignment(&mut self, idle: &mut VecDeque<Worker>, may_send: bool) -> Option<Assignment> {
        let asked = Instant::now();
        let place = idle.iter().position(|worker| may_send || self.roster.stores(&worker.node, asked))?;
        let piece = self.backlog.take(&idle[place].node)?;
        let stores = self.pieces[piece].store_if_possible && self.roster.stores(&idle[place].node, asked);
        if !stores && !may_send {
            self.backlog.give_back(piece);
            return None;
        }
        let worker = idle.remove(place)?;
        if stores {
            self.backlog.allow_second_try(piece, &worker.node, asked);
        }
        Some(Assignment { stores, worker, piece, asked })
    }

    /// Gives up to so many overdue pieces to the idle workers that have been the last to finish one, on other nodes.
    fn second_tries(&mut self, idle: &mut VecDeque<Worker>, count_max: usize) -> Vec<Assignment> {
        let asked = Instant::now();
        let overdue = if self.pieces.len() > SENDERS_MAX { self.backlog.overdue(asked) } else { Vec::new() };
        let assign = |(piece, slow_node): (usize, String)| {
            let is_fit = |worker: &Worker| worker.node != slow_node && self.roster.stores(&worker.node, asked);
            let worker = idle.remove(idle.iter().rposition(is_fit)?)?;
            self.backlog.try_again(piece);
            Some(Assignment { stores: true, worker, piece, asked })
        };
        overdue.into_iter().filter_map(assign).take(count_max).collect()
    }

    /// Why no node can paint. All are asked again after this, since one may have got the job's engine or its input back.
    fn take_complaint(&mut self) -> Error {
        let is_patient = matches!(self.place, Place::Cluster(remote) if remote.is_patient);
        match std::mem::take(&mut self.unable).into_values().min_by_key(|complaint| complaint.may_pass) {
            Some(Complaint { why, may_pass: true }) if is_patient => Error::Unavailable(why),
            Some(Complaint { why, .. }) => Error::Unreadable(why),
            None => Error::Unavailable("no node is up".into()),
        }
    }

    /// Gives the error back, unless it may pass and this client is still willing to wait for that.
    fn put_up_with(&self, error: Error) -> Result<(), Failure> {
        let is_patient = match self.place {
            Place::Alone(..) => false,
            Place::Cluster(remote) => remote.is_patient || !remote.patience_left(self.last_progress).is_zero(),
        };
        match error {
            Error::Unavailable(why) if is_patient => self.explain(why),
            error => return Err(Failure::Cluster(error)),
        }
        Ok(())
    }

    /// Tells the user why no piece is coming, if none has for a while.
    fn explain(&self, why: String) {
        if let Place::Cluster(remote) = self.place
            && self.last_progress.elapsed() > EXPLAIN_AFTER
        {
            remote.explain_once(why);
        }
    }

    fn assign(&self, assignment: Assignment) -> LocalBoxFuture<'a, News> {
        let Dealer { place, draft, storing, job, round, silence_max, .. } = *self;
        let piece = self.pieces[assignment.piece].clone();
        Box::pin(async move {
            let (Assignment { worker, stores, .. }, piece) = (&assignment, &piece);
            let mut asked = piece.clone();
            asked.store_if_possible = *stores;
            let outcome = match place {
                Place::Alone(_, service) => match service.paint(job, round, asked).await {
                    Ok((words, _turn)) => receive(draft, storing, piece, words.map(Ok)).await,
                    Err(error) => Err(Failure::Cluster(error)),
                },
                Place::Cluster(remote) => {
                    let words = stream::once(remote.paint(&worker.node, job, round, asked)).try_flatten();
                    let is_silent = Cell::new(false);
                    let outcome = receive(draft, storing, piece, until_silent(words, silence_max, &is_silent)).await;
                    if is_silent.get() {
                        return News::Silent(assignment);
                    }
                    outcome
                }
            };
            News::Returned(assignment, outcome)
        })
    }
}

fn next_look<'a>() -> LocalBoxFuture<'a, News> {
    sleep(LOOK_EVERY).map(|()| News::Look).boxed_local()
}

/// A stream that ends early, and says so in `is_silent`, if it has to wait too long for an item.
fn until_silent<T>(items: impl Stream<Item = T>, limit: Duration, is_silent: &Cell<bool>) -> impl Stream<Item = T> {
    stream::unfold(Box::pin(items), move |mut items| async move {
        let next = timeout(limit, items.next()).await;
        is_silent.set(next.is_err());
        Some((next.ok()??, items))
    })
}

/// Listens to a painter, and stores what it sends.
async fn receive(
    draft: &Draft,
    storing: &Storing,
    piece: &Piece,
    words: impl Stream<Item = Result<Painted, Error>>,
) -> Result<Outcome, Failure> {
    let mut words = std::pin::pin!(words);
    let mut writer = None;
    while let Some(word) = words.try_next().await? {
        match word {
            Painted::Stored => {}
            Painted::Receipts(receipts) => {
                if let Some(save) = draft.note(piece, receipts) {
                    // A page that is lost costs only a successor's time.
                    let _ = storing.run(save).await;
                }
            }
            Painted::Block(block) => {
                let begun = writer.take();
                let begin = draft.piece_writer(piece);
                let store = move || {
                    let mut writer = begun.map_or_else(begin, Ok)?;
                    writer.add(block).map(|()| writer)
                };
                writer = Some(storing.run(store).await?);
            }
            Painted::Finished { is_stored } => {
                if let Some(writer) = writer {
                    storing.run(move || writer.finish()).await?;
                }
                return Ok(Outcome::Finished { is_stored });
            }
            Painted::OutOfReach(why) => return Ok(Outcome::OutOfReach(why)),
            Painted::Failed(error) => {
                return Err(Failure::Cluster(serde_json::from_str(&error).unwrap_or(Error::Unreadable(error))));
            }
        }
    }
    Err(Failure::Cluster(Error::Unavailable("a node broke off in the middle of a piece".into())))
}

/// Counts the calls to the storage that are under way on other threads.
#[derive(Default)]
pub(super) struct Storing(Cell<usize>);

impl Storing {
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, OutputError> + Send + 'static,
    ) -> Result<T, Failure> {
        let pulse = Pulse::current();
        self.0.update(|calls| calls + 1);
        let outcome = spawn_blocking(move || pulse.during(work)).await.expect("storing does not panic");
        self.0.update(|calls| calls - 1);
        pulse::beat();
        outcome.map_err(Failure::Storage)
    }

    /// Gives signs of life while this thread waits only for the cluster, so that the storage is not blamed for that.
    pub async fn excuse_other_waits(&self) -> ! {
        loop {
            sleep(RETRY_AFTER_MAX).await;
            if self.0.get() == 0 {
                pulse::beat();
            }
        }
    }
}

impl Place {
    /// The nodes that are up, each with the number of pieces that it should have under way.
    async fn places(&self, per_thread: usize) -> Result<Vec<(String, usize)>, Error> {
        let nodes: Vec<(String, usize)> = match self {
            Place::Alone(settings, _) => vec![(String::new(), settings.threads)],
            Place::Cluster(remote) => remote.painters().await?,
        };
        Ok(nodes.into_iter().map(|(node, threads)| (node, threads * per_thread)).collect())
    }

    /// The same a little later. If the cluster cannot say, the workers that there are go on.
    async fn next_places(&self, per_thread: usize) -> News {
        sleep(RENEW_EVERY).await;
        News::Places(self.places(per_thread).await.unwrap_or_default())
    }

    /// Gives a worker back once its node answers again.
    async fn rest(&self, worker: Worker) -> Worker {
        sleep(RETRY_AFTER_MAX).await;
        while let Place::Cluster(remote) = self
            && remote.nodes.ping(&worker.node).await.is_none()
        {
            sleep(RETRY_AFTER_MAX).await;
        }
        worker
    }
}

impl Remote {
    /// The address and the threads of each node that is up: the one in use, and the others in random order. A client
    /// that comes through a tunnel may reach none by its own address, and then has the tunnel stand for them.
    pub(super) async fn painters(&self) -> Result<Vec<(String, usize)>, Error> {
        let (asked, members) =
            self.persist(async |node| Ok((node.to_owned(), self.nodes.members(node).await?))).await?;
        let mut up = Vec::from_iter(members.into_iter().filter(|it| it.up).map(|it| (it.address, it.threads as usize)));
        up.sort_by_cached_key(|(node, _)| (*node != asked, machine::random()));
        let is_direct = up.iter().any(|(node, _)| *node == asked);
        let pings = FuturesUnordered::from_iter(up.iter().map(|(node, _)| self.nodes.ping(node)));
        if is_direct || pings.any(async |answer| answer.is_some()).await {
            return Ok(up.clone());
        }
        Ok(Vec::from_iter(up.iter().map(|&(_, threads)| threads).min().map(|threads| (asked, threads))))
    }

    async fn call_roll(&self, workers: VecDeque<Worker>) -> News {
        let nodes = BTreeSet::from_iter(workers.iter().map(|worker| worker.node.clone()));
        let answers = join_all(nodes.into_iter().map(async |node| self.nodes.ping(&node).await.map(|_| node))).await;
        let alive = BTreeSet::from_iter(answers.into_iter().flatten());
        let (present, absent) = workers.into_iter().partition(|worker| alive.contains(&worker.node));
        News::RollCall { present, absent }
    }

    /// What a node says while it paints a piece, for as long as that node is alive.
    async fn paint<'a>(
        &'a self,
        node: &'a str,
        job: JobId,
        round: Round,
        piece: Piece,
    ) -> Result<impl Stream<Item = Result<Painted, Error>>, Error> {
        let request = self.nodes.request(node, Method::POST, &format!("jobs/{job}/rounds/{round}/pieces")).json(&piece);
        let response = self.nodes.while_alive(node, send(request)).await?;
        Ok(stream::try_unfold((response, Vec::new()), async move |(mut response, mut buffer)| {
            loop {
                let with_releases = |error| match error {
                    Error::Unreadable(why) => Error::Unreadable(why + &release::note_on_node(response.headers())),
                    error => error,
                };
                if let Some(word) = Painted::take_frame(&mut buffer).map_err(with_releases)? {
                    return Ok(Some((word, (response, buffer))));
                }
                match self.nodes.while_alive(node, async { response.chunk().await.map_err(broken) }).await? {
                    Some(chunk) => buffer.extend_from_slice(&chunk),
                    None => return Ok(None),
                }
            }
        }))
    }
}
