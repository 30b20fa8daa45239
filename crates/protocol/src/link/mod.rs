//! Messages into packets and back: batching, fragments and flow control.
//!
//! A link never resends. It only knows what is *in flight*: sent, with no later packet known to have arrived. That is
//! enough to limit the bytes in flight, and to ignore a repeated request whose answer is still on its way, so the
//! layers above may ask as often as they like without making a slow link slower. Small messages bypass all this.

mod route;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use route::Route;
use serde::{Deserialize, Serialize};

use crate::codec::{append, decode, encode, encoded_len, hash64};
use crate::message::{Message, Subject};
use crate::{Address, Config, Lane, Output};

const SMALL_BYTES: usize = 1 << 10;
const FRAGMENT_BYTES: usize = 128 << 10;
const WINDOW_BYTES: usize = 2 << 20;
const MESSAGE_BYTES_MAX: usize = 1 << 31;
const VERSION: u8 = 2;

/// A peer's packet, checked and decoded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    cluster: u64,
    pub(crate) from: Address,
    incarnation: u64,
    lane: Lane,
    number: u64,
    /// The receiver's incarnation, and the highest number that has arrived from it.
    heard: (u64, u64),
    wants_answer: bool,
    way: Way,
    /// Whether the receiver's packets have lately come by the direct way.
    hears_directly: bool,
    messages: Vec<Message>,
    fragment: Option<Fragment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Way {
    Direct,
    /// The receiver is to pass it on to this node.
    Onward(Address),
    /// This node has passed it on.
    Through(Address),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Fragment {
    message: u64,
    length: usize,
    offset: usize,
    bytes: Bytes,
}

impl Packet {
    /// No packet is longer.
    pub const BYTES_MAX: usize = 1 << 20;

    /// Checks and decodes what a peer's [`Output::Send`] gave. An error says what is wrong with it.
    pub fn decode(bytes: Bytes) -> Result<Packet, String> {
        if bytes.len() > Packet::BYTES_MAX {
            return Err(format!("a packet of {} bytes is longer than {}", bytes.len(), Packet::BYTES_MAX));
        }
        match bytes.split_last_chunk() {
            Some((body, sum)) if crc32fast::hash(body) == u32::from_le_bytes(*sum) => match body {
                [VERSION, packet @ ..] => decode(packet).ok_or_else(|| "the packet is malformed".into()),
                _ => Err("the packet is from another version of Seamline".into()),
            },
            _ => Err("the packet fails its checksum".into()),
        }
    }

    /// The node for which a relay has been given it.
    pub(crate) fn onward(&self) -> Option<&Address> {
        if let Way::Onward(to) = &self.way { Some(to) } else { None }
    }

    fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(encoded_len(self) + 5);
        bytes.push(VERSION);
        append(self, &mut bytes);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.into()
    }
}

/// All of a node's links.
pub struct Links {
    cluster: u64,
    address: Address,
    incarnation: u64,
    heartbeat: Duration,
    timeout: Duration,
    queue_bytes_max: usize,
    last_number: u64,
    links: BTreeMap<(Address, Lane), Link>,
    /// The links that may have something to send.
    stirred: BTreeSet<(Address, Lane)>,
    /// Those with records that may wait for company, and when such were last sent.
    gathering: (BTreeSet<(Address, Lane)>, Duration),
    queued_bytes: usize,
}

#[derive(Default)]
struct Link {
    small: VecDeque<(Message, usize)>,
    large: VecDeque<(Message, usize)>,
    large_bytes: usize,
    /// The rest of a message that is being sent in fragments.
    rest: Option<(Fragment, Subject)>,
    /// Large messages that are queued or in flight.
    subjects: BTreeSet<Subject>,
    flights: VecDeque<Flight>,
    last_sent: Duration,
    probe: bool,
    route: Route,

    heard: (u64, u64),
    /// When a packet last came, or the link last had nothing to wait for.
    last_heard: Duration,
    last_large: Option<Duration>,
    unanswered_bytes: usize,
    answer: bool,
    /// The fragments that have come of the latest few messages, by message and offset, and when the last did.
    pieces: BTreeMap<u64, (BTreeMap<usize, Bytes>, Duration)>,
}

struct Flight {
    number: u64,
    bytes: usize,
    subjects: Vec<Subject>,
}

impl Links {
    pub fn new(config: &Config) -> Links {
        Links {
            cluster: hash64(&[config.cluster.as_bytes()]),
            address: config.profile.address.clone(),
            incarnation: config.incarnation,
            heartbeat: config.heartbeat,
            timeout: config.failure_timeout,
            queue_bytes_max: crate::plan::queue_bytes(config.profile.memory) as usize,
            last_number: 0,
            links: BTreeMap::new(),
            stirred: BTreeSet::new(),
            gathering: Default::default(),
            queued_bytes: 0,
        }
    }

    /// Queues a message, unless it is on its way already or the queues are full. Gives the bytes queued.
    pub fn send(&mut self, now: Duration, to: &Address, message: Message) -> usize {
        let (key, bytes) = ((to.clone(), message.lane()), encoded_len(&message));
        let may_wait = matches!(message, Message::Entry(..) | Message::Borders(..)) && bytes < FRAGMENT_BYTES;
        let link = self.links.entry(key.clone()).or_default();
        if link.is_idle() {
            link.last_heard = now;
        }
        if bytes <= SMALL_BYTES {
            link.small.push_back((message, bytes));
        } else {
            // One stuck peer may take half of the room, and an empty link always takes a message.
            let full = self.queued_bytes + link.large_bytes + bytes > self.queue_bytes_max && !link.large.is_empty();
            if full || !link.subjects.insert(message.subject()) {
                return 0;
            }
            link.large.push_back((message, bytes));
            link.large_bytes += bytes;
            self.queued_bytes += bytes;
        }
        if may_wait { &mut self.gathering.0 } else { &mut self.stirred }.insert(key);
        bytes
    }

    /// Whether large messages have lately been coming from a peer.
    pub fn is_busy(&self, now: Duration, from: &Address) -> bool {
        let last = self.links.get(&(from.clone(), Lane::Bulk)).and_then(|link| link.last_large);
        last.is_some_and(|last| now < last + 2 * self.heartbeat)
    }

    /// Passes on a packet between two nodes that cannot reach each other.
    pub fn relay(&self, mut packet: Packet) -> Option<Output> {
        let to = packet.onward().filter(|&to| *to != self.address && packet.cluster == self.cluster)?.clone();
        packet.way = Way::Through(self.address.clone());
        let (lane, packet) = (packet.lane, packet.encode());
        (packet.len() <= Packet::BYTES_MAX).then_some(Output::Send { to, lane, packet })
    }

    /// Whether a large message is queued for a peer or in flight, so that another on its subject would be dropped.
    pub fn is_sending(&self, to: &Address, lane: Lane, subject: Subject) -> bool {
        self.links.get(&(to.clone(), lane)).is_some_and(|link| link.subjects.contains(&subject))
    }

    /// The messages that a packet holds or completes.
    pub fn receive(&mut self, now: Duration, packet: Packet) -> Vec<Message> {
        if packet.cluster != self.cluster || packet.from == self.address {
            return Vec::new();
        }
        let key = (packet.from, packet.lane);
        let link = self.links.entry(key.clone()).or_default();
        if link.heard.0 != packet.incarnation {
            link.heard = (packet.incarnation, 0);
            link.pieces.clear();
        }
        link.heard.1 = link.heard.1.max(packet.number);
        link.last_heard = now;
        if packet.heard.0 == self.incarnation {
            link.land(packet.heard.1);
            link.route.arrived(packet.heard.1);
        }
        let relay = if let Way::Through(relay) = packet.way { Some(relay) } else { None };
        link.route.heard(now, relay.filter(|relay| ![&key.0, &self.address].contains(&relay)), packet.hears_directly);
        if packet.wants_answer {
            let bytes = encoded_len(&(&packet.messages, &packet.fragment));
            link.unanswered_bytes += bytes;
            link.answer |= link.unanswered_bytes >= WINDOW_BYTES / 8;
            link.last_large = if bytes > SMALL_BYTES { Some(now) } else { link.last_large };
        }
        let mut messages = packet.messages;
        messages.extend(packet.fragment.and_then(|fragment| link.assemble(now, fragment)));
        self.stirred.insert(key);
        messages
    }

    /// Answers what is unanswered, probes where an answer is overdue, and forgets silent peers. `relay` draws a node
    /// through which a peer might be reached.
    pub fn tick(&mut self, now: Duration, mut relay: impl FnMut(&Address) -> Option<Address>) {
        self.links.retain(|key, link| {
            if now > link.last_heard + 2 * self.timeout {
                self.queued_bytes -= link.large_bytes;
                return false;
            }
            link.pieces.retain(|_, (_, last)| now <= *last + 2 * self.timeout);
            link.answer |= link.unanswered_bytes > 0;
            link.route.review(now, self.timeout, || relay(&key.0));
            let is_waiting = !link.flights.is_empty() || link.route.is_in_doubt();
            // Ever more seldom: a peer that is behind would only fall further behind.
            let pause = link.last_sent.saturating_sub(link.last_heard).clamp(self.heartbeat / 2, self.timeout / 2);
            link.probe |= is_waiting && now >= link.last_sent + pause;
            if link.answer || link.probe {
                self.stirred.insert(key.clone());
            }
            true
        });
    }

    /// When the records that are gathering are to be sent.
    pub fn due(&self, linger: Duration) -> Option<Duration> {
        (!self.gathering.0.is_empty()).then(|| self.gathering.1 + linger)
    }

    /// Sends all that may be sent, but records no more often than they are to `linger`.
    pub fn flush(&mut self, now: Duration, linger: Duration, outputs: &mut VecDeque<Output>) {
        if self.due(linger).is_some_and(|due| due <= now) {
            self.stirred.append(&mut self.gathering.0);
            self.gathering.1 = now;
        }
        for key in std::mem::take(&mut self.stirred) {
            let Some(link) = self.links.get_mut(&key) else { continue };
            self.queued_bytes -= link.large_bytes;
            while link.answer || link.probe || !link.small.is_empty() || link.may_send_large() {
                self.last_number += 1;
                let mut packet = Packet {
                    cluster: self.cluster,
                    from: self.address.clone(),
                    incarnation: self.incarnation,
                    lane: key.1,
                    number: self.last_number,
                    heard: link.heard,
                    wants_answer: link.probe,
                    way: Way::Direct,
                    hears_directly: link.route.hears_directly(now, self.heartbeat),
                    messages: Vec::new(),
                    fragment: None,
                };
                if link.route.tries_directly(now, self.heartbeat) {
                    // With no number, since it must not pass for the arrival of those before it.
                    let trial = Packet { number: 0, ..packet.clone() };
                    outputs.push_back(Output::Send { to: key.0.clone(), lane: key.1, packet: trial.encode() });
                }
                link.fill(&mut packet);
                if packet.messages.iter().any(Message::is_request) {
                    link.route.asked(now, packet.number);
                }
                link.last_sent = if packet.wants_answer { now } else { link.last_sent };
                (link.answer, link.probe, link.unanswered_bytes) = (false, false, 0);
                packet.way = link.route.relay.as_ref().map_or(Way::Direct, |_| Way::Onward(key.0.clone()));
                let to = link.route.relay.as_ref().unwrap_or(&key.0).clone();
                outputs.push_back(Output::Send { to, lane: key.1, packet: packet.encode() });
            }
            self.queued_bytes += link.large_bytes;
        }
    }
}

impl Link {
    fn is_idle(&self) -> bool {
        self.subjects.is_empty() && self.pieces.is_empty()
    }

    fn may_send_large(&self) -> bool {
        (self.rest.is_some() || !self.large.is_empty())
            && self.flights.iter().map(|flight| flight.bytes).sum::<usize>() < WINDOW_BYTES
    }

    fn fill(&mut self, packet: &mut Packet) {
        let mut small_bytes = 0;
        while small_bytes < FRAGMENT_BYTES
            && let Some((message, bytes)) = self.small.pop_front()
        {
            packet.messages.push(message);
            small_bytes += bytes;
        }
        if !self.may_send_large() {
            return;
        }
        let mut flight = Flight { number: packet.number, bytes: 0, subjects: Vec::new() };
        while flight.bytes < FRAGMENT_BYTES
            && self.rest.is_none()
            && let Some((message, bytes)) = self.large.pop_front()
        {
            self.large_bytes -= bytes;
            if bytes <= FRAGMENT_BYTES {
                flight.bytes += bytes;
                flight.subjects.push(message.subject());
                packet.messages.push(message);
            } else {
                let whole = Fragment { message: packet.number, length: bytes, offset: 0, bytes: encode(&message) };
                self.rest = Some((whole, message.subject()));
            }
        }
        if let Some((mut rest, subject)) = self.rest.take() {
            let bytes = rest.bytes.split_to(rest.bytes.len().min(FRAGMENT_BYTES));
            let offset = rest.offset;
            rest.offset += bytes.len();
            flight.bytes += bytes.len();
            packet.fragment = Some(Fragment { bytes, offset, ..rest });
            if rest.bytes.is_empty() {
                flight.subjects.push(subject);
            } else {
                self.rest = Some((rest, subject));
            }
        }
        packet.wants_answer = true;
        self.flights.push_back(flight);
    }

    /// The packet with this number has arrived, so all before it have arrived too, or never will.
    fn land(&mut self, number: u64) {
        let landed = self.flights.iter().take_while(|flight| flight.number <= number).count();
        for subject in self.flights.drain(..landed).flat_map(|flight| flight.subjects) {
            self.subjects.remove(&subject);
        }
    }

    fn assemble(&mut self, now: Duration, fragment: Fragment) -> Option<Message> {
        if fragment.length > MESSAGE_BYTES_MAX || fragment.offset >= fragment.length {
            return None;
        }
        let (pieces, last) = self.pieces.entry(fragment.message).or_default();
        *last = now;
        pieces.insert(fragment.offset, fragment.bytes);
        if pieces.len() >= fragment.length.div_ceil(FRAGMENT_BYTES) {
            let pieces: Vec<Bytes> = self.pieces.remove(&fragment.message)?.0.into_values().collect();
            return decode(&pieces.concat());
        }
        if self.pieces.len() > 2 {
            self.pieces.pop_first();
        }
        None
    }
}
