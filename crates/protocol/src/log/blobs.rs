//! Uploaded input: immutable blobs, one to a file, named by their hash.
//!
//! The leader has no part in this. Every node ranks the nodes for a blob alike, by a hash of both names, and the first
//! few machines that are up should have it. Whoever has a blob offers it to those, now and then and whenever a node
//! comes or goes, and a reader tries the nodes in the same order. A node that leaves uploads its blobs again, as a
//! client would, before it lets go of them.
//!
//! Uploads get only a part of the disk that jobs do not need. A blob that a job names is always taken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use crate::api::{Address, BlobId, Refusal, Reply};
use crate::codec::mix;
use crate::runtime::context::{Context, Retry};
use crate::runtime::driver::{DiskOp, DiskReply};
use crate::runtime::world::World;
use crate::transport::message::Message;

const PREFIX: &str = "blob-";
/// A blob that no job names is kept this long, so that an upload can finish.
const UNCLAIMED: Duration = Duration::from_secs(3600);
const STEPS_MAX: usize = 32;
const HANDOVERS_MAX: usize = 4;
/// Blobs are spread evenly, so if more nodes than this have no room for one, the rest are unlikely to.
const FULL_MAX: usize = 8;

struct Held {
    length: u64,
    /// It has been written, or read and checked, and synced in this life.
    sound: bool,
    last_wanted: Duration,
}

enum Step {
    Append(BlobId),
    Sync(BlobId, u64),
    /// For a peer, or else to check it.
    Read(BlobId, Option<Address>),
}

/// A client's request, or with no client the handing over of a blob.
struct Errand {
    client: Option<u64>,
    id: BlobId,
    /// What is to be kept, or `None` if it is to be got.
    content: Option<Bytes>,
    /// The nodes that have said that they have it on disk, or that they do not have it.
    answered: BTreeSet<Address>,
    /// Those that have no room for it, and the bytes that they have left.
    full: BTreeMap<Address, u64>,
    retry: Retry,
    since: Duration,
}

#[derive(Default)]
pub struct Blobs {
    held: BTreeMap<BlobId, Held>,
    /// Blobs being written, their lengths, and who waits to hear of them.
    writing: BTreeMap<BlobId, (u64, Vec<Address>)>,
    steps: BTreeMap<u64, Step>,
    errands: Vec<Errand>,
    /// Blobs that we should have, and who has offered them.
    offered: BTreeMap<BlobId, Address>,
    /// The one of those that has been asked for, and when.
    copying: Option<(BlobId, Duration)>,
    /// When to offer our blobs next.
    pub next_offer: Duration,
    /// The node takes no more blobs, and hands over those that it has.
    pub leaving: bool,
}

fn file_name(id: BlobId) -> String {
    format!("{PREFIX}{id}")
}

/// The nodes that are up, each with its machine, best first. Second nodes of a machine come last.
fn ranking(world: &World, id: BlobId) -> Vec<(&Address, &str)> {
    let seed = u64::from_le_bytes(*id.0.first_chunk().expect("a hash has 32 bytes"));
    let mut nodes: Vec<_> =
        world.view.members.iter().filter(|member| member.up).map(|member| &member.profile).collect();
    nodes.sort_by_cached_key(|node| node.address.bytes().fold(seed, |hash, byte| mix(hash, byte.into())));
    let mut machines = BTreeSet::new();
    let (first, later): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| machines.insert(&node.machine));
    first.into_iter().chain(later).map(|node| (&node.address, &*node.machine)).collect()
}

impl Blobs {
    pub fn start(&mut self, files: &[(String, u64)]) {
        let blobs = files.iter().filter_map(|(name, length)| Some((name.strip_prefix(PREFIX)?.parse().ok()?, *length)));
        self.held =
            blobs.map(|(id, length)| (id, Held { length, sound: false, last_wanted: Duration::ZERO })).collect();
    }

    pub fn len(&self) -> usize {
        self.errands.len()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.writing.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.held.values().map(|held| held.length).sum()
    }

    pub fn request(&mut self, cx: &mut Context, client: u64, id: BlobId, content: Option<Bytes>) {
        if content.as_ref().is_some_and(|content| content.len() > BlobId::BYTES_MAX) {
            return cx
                .reply(client, Err(Refusal::Invalid(format!("a blob may have at most {} bytes", BlobId::BYTES_MAX))));
        }
        self.errands.push(Errand::new(cx, Some(client), id, content));
    }

    /// `stored` is what the disk holds besides blobs.
    pub fn receive(&mut self, cx: &mut Context, world: &World, stored: u64, from: Address, message: Message) {
        match message {
            Message::KeepBlob(id, content) if BlobId::of(&content) == id => {
                match self.check_room(cx, world, stored, id, &content) {
                    Ok(()) => self.keep(cx, id, content, Some(from)),
                    Err(left) => cx.send(&from, Message::NoRoomForBlob(id, left)),
                }
            }
            Message::NoRoomForBlob(id, left) => {
                for errand in self.errands.iter_mut().filter(|errand| errand.id == id && errand.content.is_some()) {
                    if errand.full.insert(from.clone(), left).is_none() {
                        errand.retry.hurry();
                    }
                }
            }
            Message::KeptBlob(id) => self.answered(id, &from, true),
            Message::OfferBlobs(ids) => {
                let lacking = ids.into_iter().filter(|id| !self.held.contains_key(id));
                self.offered.extend(lacking.map(|id| (id, from.clone())));
            }
            Message::WantBlob(id) if self.held.contains_key(&id) => self.read(cx, id, Some(from)),
            Message::WantBlob(id) => cx.send(&from, Message::Blob(id, None)),
            Message::Blob(id, Some(content)) if BlobId::of(&content) == id => {
                for errand in self.errands.extract_if(.., |errand| errand.id == id && errand.content.is_none()) {
                    errand.client.inspect(|&client| cx.reply(client, Ok(Reply::Blob(content.clone()))));
                }
                let is_copy = self.copying.take_if(|(copying, _)| *copying == id).is_some();
                if is_copy && self.check_room(cx, world, stored, id, &content).is_ok() {
                    self.keep(cx, id, content, None);
                }
            }
            Message::Blob(id, _) => self.answered(id, &from, false),
            _ => {}
        }
    }

    /// Uploads may fill three quarters of what jobs leave, and a sixteenth of the disk in any case: the worst data of a
    /// huge job must not keep out small ones. The error is the number of bytes that are left.
    fn check_room(&self, cx: &Context, world: &World, stored: u64, id: BlobId, content: &[u8]) -> Result<(), u64> {
        let (disk, writing) = (cx.config.profile.disk, self.writing.values().map(|(length, _)| length));
        let allowed = (disk.saturating_sub(stored.max(world.promised_disk())) / 4 * 3).max(disk / 16);
        let left = allowed.saturating_sub(self.bytes() + writing.sum::<u64>());
        let is_here = self.held.contains_key(&id) || self.writing.contains_key(&id);
        let fits = is_here || content.len() as u64 <= left || world.claimed_blobs().any(|claimed| claimed == id);
        fits.then_some(()).ok_or(left)
    }

    fn answered(&mut self, id: BlobId, from: &Address, kept: bool) {
        for errand in self.errands.iter_mut().filter(|errand| errand.id == id && errand.content.is_some() == kept) {
            if errand.answered.insert(from.clone()) && !kept {
                errand.retry.hurry();
            }
        }
    }

    fn keep(&mut self, cx: &mut Context, id: BlobId, content: Bytes, sender: Option<Address>) {
        if self.leaving {
            return;
        }
        if let Some(held) = self.held.get_mut(&id) {
            // One found at the start is not overwritten: it may be a good copy, and is checked in its turn.
            held.last_wanted = cx.now;
            return match sender.filter(|_| held.sound) {
                Some(sender) => cx.send(&sender, Message::KeptBlob(id)),
                None => self.read(cx, id, None),
            };
        }
        if !self.writing.contains_key(&id) && self.steps.len() < STEPS_MAX {
            let length = content.len() as u64;
            self.steps.insert(cx.disk(DiskOp::Delete(file_name(id))), Step::Append(id));
            self.steps.insert(cx.disk(DiskOp::Append(file_name(id), vec![content])), Step::Append(id));
            self.steps.insert(cx.disk(DiskOp::Sync(file_name(id))), Step::Sync(id, length));
            self.writing.insert(id, (length, Vec::new()));
        }
        self.writing.entry(id).and_modify(|(_, waiting)| waiting.extend(sender));
    }

    fn read(&mut self, cx: &mut Context, id: BlobId, reader: Option<Address>) {
        let repeated =
            self.steps.values().any(|step| matches!(step, Step::Read(other, to) if (*other, to) == (id, &reader)));
        if let Some(held) = self.held.get(&id).filter(|_| !repeated && self.steps.len() < STEPS_MAX) {
            let op = cx.disk(DiskOp::Read { file: file_name(id), offset: 0, length: held.length });
            self.steps.insert(op, Step::Read(id, reader));
        }
    }

    pub fn disk_done(&mut self, cx: &mut Context, op: u64, outcome: &Result<DiskReply, String>) {
        match (self.steps.remove(&op), outcome) {
            (Some(Step::Append(id) | Step::Sync(id, _)), Err(_)) => {
                self.steps.retain(|_, step| !matches!(step, Step::Sync(other, _) if *other == id));
                // One that was found at the start may be the only good copy. It is read and synced again.
                if self.writing.remove(&id).is_some() {
                    self.remove(cx, id);
                }
            }
            (Some(Step::Sync(id, length)), Ok(_)) => {
                self.held.insert(id, Held { length, sound: true, last_wanted: cx.now });
                self.writing
                    .remove(&id)
                    .into_iter()
                    .flat_map(|(_, waiting)| waiting)
                    .for_each(|sender| cx.send(&sender, Message::KeptBlob(id)));
                self.next_offer = self.next_offer.min(cx.now + cx.config.failure_timeout);
            }
            (Some(Step::Read(id, reader)), Ok(DiskReply::Data(content))) => {
                let is_intact = BlobId::of(content) == id;
                if !is_intact && self.held.contains_key(&id) {
                    cx.log(format!("{} is damaged", file_name(id)));
                    self.remove(cx, id);
                } else if self.leaving && reader.is_none() && !self.is_handing_over(id) {
                    self.errands.push(Errand::new(cx, None, id, Some(content.clone())));
                } else if self.held.get(&id).is_some_and(|held| !held.sound) {
                    self.steps.insert(cx.disk(DiskOp::Sync(file_name(id))), Step::Sync(id, content.len() as u64));
                }
                reader.inspect(|reader| cx.send(reader, Message::Blob(id, is_intact.then(|| content.clone()))));
            }
            _ => {}
        }
    }

    fn is_handing_over(&self, id: BlobId) -> bool {
        self.errands.iter().any(|errand| errand.id == id && errand.client.is_none())
    }

    fn remove(&mut self, cx: &mut Context, id: BlobId) {
        self.held.remove(&id);
        cx.disk(DiskOp::Delete(file_name(id)));
    }

    pub fn flush(&mut self, cx: &mut Context, world: &World) {
        for mut errand in std::mem::take(&mut self.errands) {
            match (errand.pursue(cx, world, self.held.contains_key(&errand.id)), errand.client) {
                (None, _) => self.errands.push(errand),
                (Some(outcome), Some(client)) => cx.reply(client, outcome),
                (Some(Ok(_)), None) => self.remove(cx, errand.id),
                (Some(Err(_)), None) => {}
            }
        }
        if self.steps.is_empty()
            && let Some((&id, _)) = self.held.iter().find(|(_, held)| !held.sound && held.last_wanted <= cx.now)
        {
            self.held.entry(id).and_modify(|held| held.last_wanted = cx.now + cx.config.heartbeat);
            self.read(cx, id, None);
        }
        self.copying.take_if(|(_, asked)| cx.since(*asked) > 3 * cx.config.failure_timeout);
        if self.copying.is_none()
            && self.steps.len() < STEPS_MAX / 2
            && let Some((id, source)) = self.offered.pop_first()
        {
            self.copying = Some((id, cx.now));
            cx.send(&source, Message::WantBlob(id));
        }
    }

    /// Offers our blobs to the nodes that should have them, checks one, and removes those that nobody needs.
    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        if self.leaving {
            let first = self.held.keys().copied().take(HANDOVERS_MAX).filter(|&id| !self.is_handing_over(id));
            return first.collect::<Vec<_>>().into_iter().for_each(|id| self.read(cx, id, None));
        }
        if cx.now < self.next_offer || self.held.is_empty() {
            return;
        }
        self.next_offer = cx.now + 4 * cx.config.failure_timeout;
        let claimed: BTreeSet<BlobId> = world.claimed_blobs().collect();
        let mut offers: BTreeMap<&Address, Vec<BlobId>> = BTreeMap::new();
        for (id, last_wanted) in self.held.iter().map(|(&id, held)| (id, held.last_wanted)).collect::<Vec<_>>() {
            if claimed.contains(&id) || cx.since(last_wanted) < UNCLAIMED / 2 {
                let keepers = ranking(world, id).into_iter().take(cx.config.replicas());
                keepers.for_each(|(address, _)| offers.entry(address).or_default().push(id));
            } else if cx.since(last_wanted) > UNCLAIMED {
                self.remove(cx, id);
            }
        }
        offers.into_iter().for_each(|(to, ids)| cx.send(to, Message::OfferBlobs(ids)));
        let turn = cx.new_nonce() as usize % self.held.len().max(1);
        self.held.keys().nth(turn).copied().inspect(|&id| self.read(cx, id, None));
    }
}

impl Errand {
    fn new(cx: &Context, client: Option<u64>, id: BlobId, content: Option<Bytes>) -> Errand {
        Errand {
            client,
            id,
            content,
            answered: BTreeSet::new(),
            full: BTreeMap::new(),
            retry: Retry::default(),
            since: cx.now,
        }
    }

    fn pursue(&mut self, cx: &mut Context, world: &World, is_here: bool) -> Option<Result<Reply, Refusal>> {
        if cx.since(self.since) > 6 * cx.config.failure_timeout {
            return Some(Err(Refusal::Unavailable(format!("the nodes for blob {} do not answer", self.id))));
        }
        if !self.retry.is_due(cx) && (self.content.is_none() || self.answered.len() < cx.config.quorum()) {
            return None;
        }
        let (ranking, me) = (ranking(world, self.id), cx.address().clone());
        let mut silent: Vec<&Address> =
            ranking.iter().map(|node| node.0).filter(|&node| !self.answered.contains(node)).collect();
        silent.retain(|&node| (self.client.is_some() || *node != me) && !self.full.contains_key(node));
        let Some(content) = &self.content else {
            if is_here {
                silent.insert(0, &me);
            } else if silent.is_empty() && !ranking.is_empty() {
                return Some(Err(Refusal::Unavailable(format!("no node that is up has blob {}", self.id))));
            }
            let source = self.retry.source(cx, &silent)?;
            cx.send(&source, Message::WantBlob(self.id));
            return None;
        };
        let keepers = ranking.iter().filter(|(address, _)| self.answered.contains(*address));
        if keepers.map(|(_, machine)| machine).collect::<BTreeSet<_>>().len() >= cx.config.quorum() {
            return Some(Ok(Reply::Stored(self.id)));
        }
        let is_hopeless = silent.len() + self.answered.len() < cx.config.quorum() || self.full.len() > FULL_MAX;
        if let Some(&left) = self.full.values().max().filter(|_| is_hopeless) {
            let needed = content.len();
            return Some(Err(Refusal::TooLarge(format!(
                "the upload needs {needed} more bytes of disk on a node, and {left} are available; forget old jobs, or \
                 put the model where the nodes can read it"
            ))));
        }
        if self.retry.is_due(cx) && self.retry.source(cx, &silent).is_some() {
            // The longer it takes, the further down the ranking it goes: a disk may be full.
            let extra = cx.since(self.since).div_duration_f32(cx.config.failure_timeout) as usize;
            for keeper in silent.into_iter().take((cx.config.replicas() + extra).saturating_sub(self.answered.len())) {
                cx.send(keeper, Message::KeepBlob(self.id, content.clone()));
            }
        }
        None
    }
}
