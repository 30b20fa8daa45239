//! One lane to one peer: what waits to be sent, what is in flight, and what has half arrived.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::packet::{Ack, Fragment, Packet, Tail};
use super::route::Route;
use super::window::{RoundTrip, Window};
use crate::api::JobId;
use crate::codec::{decode, decode_prefix, encode_part};
use crate::transport::message::{Message, Subject};

pub const FRAGMENT_BYTES: usize = 128 << 10;
const MESSAGE_BYTES_MAX: usize = 1 << 31;

#[derive(Default)]
pub struct Link {
    pub small: VecDeque<(Message, usize)>,
    pub large: VecDeque<(Message, usize)>,
    /// The length of those, and of the one that is unfinished.
    pub large_bytes: usize,
    /// A message that is being sent in fragments. It is encoded a fragment at a time, so that an entry which goes to
    /// several replicas is in memory only once.
    rest: Option<Unfinished>,
    /// Large messages that are queued or in flight.
    pub subjects: BTreeSet<Subject>,
    pub in_flight: VecDeque<SentPacket>,
    pub bytes_in_flight: usize,
    pub window: Window,
    pub round_trip: RoundTrip,
    pub last_sent: Duration,
    /// An empty packet is to ask for an acknowledgement.
    pub probe: bool,
    pub route: Route,

    /// What our next packet will acknowledge, and when that came.
    pub ack: Ack,
    pub heard_at: Duration,
    /// The number of the first. A message that began before it went to an earlier life of this node, and has no use.
    /// It is moved past a message that is [abandoned](Link::abandon).
    pub first_heard: u64,
    /// When a packet last came, or the link last had nothing to wait for.
    pub last_heard: Duration,
    pub last_large: Option<Duration>,
    /// An acknowledgement is to go with the next packet, or at the next tick.
    pub owes_ack: bool,
    /// One is to go at once.
    pub ack_at_once: bool,
    /// The latest few messages of which only some fragments have come.
    pub partial: BTreeMap<u64, Partial>,
}

/// What the next fragments are cut from.
enum Source {
    Message(Message),
    /// All that is kept of a message that has been withdrawn.
    LastByte(Bytes),
}

struct Unfinished {
    source: Source,
    subject: Subject,
    /// That of the packet with its first fragment.
    number: u64,
    length: usize,
    sent: usize,
}

impl Unfinished {
    fn message(&self) -> Option<&Message> {
        match &self.source {
            Source::Message(message) => Some(message),
            Source::LastByte(_) => None,
        }
    }
}

/// A packet with large messages that is not known to have arrived.
pub struct SentPacket {
    pub number: u64,
    pub bytes: usize,
    pub sent: Duration,
    /// The bytes that had been delivered when it was sent.
    pub delivered_by_link: usize,
    pub delivered_by_all: usize,
    pub subjects: Vec<Subject>,
}

#[derive(Default)]
pub struct Partial {
    /// By offset.
    pieces: BTreeMap<usize, Bytes>,
    bytes: usize,
    /// That of the whole message.
    pub length: usize,
    last_heard: Duration,
    /// Its last fragment has come, or a packet that was sent after that. So those that are missing are late or lost.
    is_overtaken: bool,
}

impl Link {
    pub fn is_idle(&self) -> bool {
        self.subjects.is_empty() && self.partial.is_empty()
    }

    pub fn has_large(&self) -> bool {
        self.rest.is_some() || !self.large.is_empty()
    }

    pub fn has_more_fragments(&self) -> bool {
        self.rest.is_some()
    }

    pub fn has_message_of(&self, job: JobId) -> bool {
        let begun = self.rest.iter().filter_map(Unfinished::message);
        begun.chain(self.large.iter().map(|(message, _)| message)).any(|message| message.job() == Some(job))
    }

    /// Takes some large messages out of the queue, and gives their bytes. Of one that has been begun only the last byte
    /// is still sent. To the peer that is a loss of fragments, so it soon drops those that it has.
    pub fn withdraw(&mut self, is_meant: impl Fn(&Message) -> bool) -> usize {
        if let Some(rest) = &mut self.rest
            && let Some(message) = rest.message().filter(|message| is_meant(message))
        {
            rest.source = Source::LastByte(encode_part(message, rest.length - 1..rest.length));
            rest.sent = rest.length - 1;
        }
        let mut withdrawn = 0;
        self.large.retain(|(message, bytes)| {
            let stays = !is_meant(message);
            if !stays {
                self.subjects.remove(&message.subject());
                withdrawn += bytes;
            }
            stays
        });
        self.large_bytes -= withdrawn;
        withdrawn
    }

    pub fn pack_small(&mut self, packet: &mut Packet) {
        let mut packed = 0;
        while packed < FRAGMENT_BYTES
            && let Some((message, bytes)) = self.small.pop_front()
        {
            packet.messages.push(message);
            packed += bytes;
        }
    }

    /// Adds up to `room` bytes of large messages. Gives how many, and the subjects of those that the packet completes.
    pub fn pack_large(&mut self, packet: &mut Packet, room: usize) -> (usize, Vec<Subject>) {
        let mut packed = 0;
        let mut subjects = Vec::new();
        while self.rest.is_none()
            && self.large.front().is_some_and(|(_, bytes)| packed == 0 || packed + bytes <= room)
            && let Some((message, bytes)) = self.large.pop_front()
        {
            if bytes <= room {
                self.large_bytes -= bytes;
                packed += bytes;
                subjects.push(message.subject());
                packet.messages.push(message);
            } else {
                let (subject, source) = (message.subject(), Source::Message(message));
                self.rest = Some(Unfinished { source, subject, number: packet.number, length: bytes, sent: 0 });
            }
        }
        if let Some(rest) = &mut self.rest {
            let bytes = match &rest.source {
                Source::Message(message) => encode_part(message, rest.sent..rest.length.min(rest.sent + room)),
                Source::LastByte(byte) => byte.slice(..room.min(1)),
            };
            let offset = rest.sent;
            rest.sent += bytes.len();
            packed += bytes.len();
            packet.tail = Tail::Fragment(Fragment { message: rest.number, length: rest.length, offset, bytes });
        }
        if let Some(finished) = self.rest.take_if(|rest| rest.sent == rest.length) {
            self.large_bytes -= finished.length;
            subjects.push(finished.subject);
        }
        (packed, subjects)
    }

    /// The next packet that is no longer in flight, if that with this number has arrived: all before it have arrived
    /// too, or never will.
    pub fn acknowledge(&mut self, number: u64) -> Option<SentPacket> {
        if self.in_flight.front()?.number > number {
            return None;
        }
        let sent = self.in_flight.pop_front()?;
        for subject in &sent.subjects {
            self.subjects.remove(subject);
        }
        self.bytes_in_flight -= sent.bytes;
        self.window.delivered += sent.bytes;
        Some(sent)
    }

    /// Drops the messages that will never be whole. A fragment may be `late` by so much, and a sender `silent` so long.
    pub fn drop_lost_messages(&mut self, now: Duration, late: Duration, silent: Duration) {
        self.partial.retain(|_, partial| {
            let patience = if partial.is_overtaken { late } else { silent };
            now <= partial.last_heard + patience
        });
    }

    /// Drops what has come of a job's borders, entries, logs and results, and ignores the rest of those messages.
    ///
    /// Each begins with its kind and its job. Another message that began alike by chance would be lost like any other.
    pub fn abandon(&mut self, job: JobId) {
        let is_meant = |_: &u64, partial: &mut Partial| {
            let start = partial.pieces.get(&0).and_then(|first| decode_prefix::<(u32, JobId)>(first));
            start.is_some_and(|((_kind, of), _)| of == job)
        };
        for (number, _) in self.partial.extract_if(.., is_meant) {
            self.first_heard = self.first_heard.max(number.saturating_add(1));
        }
    }

    /// The peer has sent all that it will of the messages that it began before the packet with this number.
    pub fn overtake(&mut self, number: u64) {
        for (_, earlier) in self.partial.range_mut(..number) {
            earlier.is_overtaken = true;
        }
    }

    /// The message that a fragment completes.
    pub fn assemble(&mut self, now: Duration, fragment: Fragment) -> Option<Message> {
        if fragment.length > MESSAGE_BYTES_MAX
            || fragment.offset >= fragment.length
            || fragment.message < self.first_heard
        {
            return None;
        }
        self.overtake(fragment.message);
        let partial = self.partial.entry(fragment.message).or_default();
        partial.is_overtaken |= fragment.offset + fragment.bytes.len() >= fragment.length;
        partial.last_heard = now;
        partial.length = fragment.length;
        partial.bytes += fragment.bytes.len();
        partial.bytes -= partial.pieces.insert(fragment.offset, fragment.bytes).map_or(0, |repeated| repeated.len());
        if partial.bytes >= fragment.length {
            let pieces: Vec<Bytes> = self.partial.remove(&fragment.message)?.pieces.into_values().collect();
            return decode(&pieces.concat());
        }
        if self.partial.len() > 2 {
            self.partial.pop_first();
        }
        None
    }
}
