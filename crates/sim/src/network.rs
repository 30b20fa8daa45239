//! The wires between machines: slow, lossy, repeating, and cut in one direction or both.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_protocol::Lane;

use crate::agenda::{MILLI, Micros, SECOND};
use crate::dice::Dice;

/// What all links are like for a while.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// The least time that a message takes.
    pub latency: Micros,
    /// The most that chance adds to that.
    pub jitter: Micros,
    /// What a machine can send in a second on each lane, to all others together.
    pub bytes_per_second: u64,
    /// Messages that never arrive.
    pub loss_percent: u64,
    /// Messages that arrive twice, the second time up to seconds later.
    pub repeat_percent: u64,
    /// Messages that arrive with a bit flipped, or cut short.
    pub garble_percent: u64,
    /// Whether a message may overtake another on the same link.
    pub reorders: bool,
}

impl Weather {
    /// A data centre on a good day.
    pub const FAIR: Weather = Weather {
        latency: 200,
        jitter: 300,
        bytes_per_second: 100_000_000,
        loss_percent: 0,
        repeat_percent: 0,
        garble_percent: 0,
        reorders: false,
    };

    /// Some mixture of ills.
    pub fn foul(dice: &mut Dice) -> Weather {
        Weather {
            latency: dice.scale(100..=100 * MILLI),
            jitter: dice.scale(100..=2 * SECOND),
            bytes_per_second: dice.scale(20_000..=100_000_000),
            loss_percent: dice.one_of(&[0, 1, 10, 40]),
            repeat_percent: dice.one_of(&[0, 5, 30]),
            garble_percent: dice.one_of(&[0, 0, 5]),
            reorders: dice.percent(70),
        }
    }
}

/// All links. Machines are known by their numbers.
pub struct Network {
    /// The state of every link that is not cut.
    pub weather: Weather,
    /// When the last message that is repeated arrives again.
    pub last_echo: Micros,
    /// Whether a cut refuses connections, as a firewall may, so that a living node seems to have died.
    pub cuts_refuse: bool,
    dice: Dice,
    cut: BTreeSet<(usize, usize)>,
    /// The machines on the far side of a cut that goes both ways.
    afar: BTreeSet<usize>,
    sending_until: BTreeMap<(usize, Lane), Micros>,
    last_arrival: BTreeMap<(usize, usize, Lane), Micros>,
}

impl Network {
    /// A whole network in fair weather.
    pub fn new(dice: Dice) -> Network {
        let (cut, afar, sending_until, last_arrival) = Default::default();
        Network {
            weather: Weather::FAIR,
            last_echo: 0,
            cuts_refuse: false,
            dice,
            cut,
            afar,
            sending_until,
            last_arrival,
        }
    }

    /// Loses all that `from` sends to `to`, and nothing that goes the other way.
    pub fn cut(&mut self, from: usize, to: usize) {
        self.cut.insert((from, to));
    }

    /// Moves a machine to the other of two sides, which do not hear each other.
    pub fn cross(&mut self, machine: usize) {
        if !self.afar.remove(&machine) {
            self.afar.insert(machine);
        }
    }

    /// Keeps a machine's bulk lane busy with other traffic until some time.
    pub fn jam(&mut self, machine: usize, until: Micros) {
        self.sending_until.insert((machine, Lane::Bulk), until);
    }

    /// Mends every cut.
    pub fn heal(&mut self) {
        self.cut.clear();
        self.afar.clear();
    }

    /// Whether `to` hears `from`.
    pub fn carries(&self, from: usize, to: usize) -> bool {
        !self.cut.contains(&(from, to)) && self.afar.contains(&from) == self.afar.contains(&to)
    }

    /// Sends a message, and gives the times at which it arrives first and again, if it does.
    pub fn send(&mut self, now: Micros, from: usize, to: usize, lane: Lane, bytes: u64) -> [Option<Micros>; 2] {
        let weather = self.weather;
        let sent = self.sending_until.entry((from, lane)).or_default();
        *sent = now.max(*sent) + bytes * SECOND / weather.bytes_per_second;
        let mut arrival = *sent + weather.latency + self.dice.scale(0..=weather.jitter);
        if (!self.carries(from, to) && !self.cuts_refuse) || self.dice.percent(weather.loss_percent) {
            return [None, None];
        }
        if !weather.reorders {
            let last = self.last_arrival.entry((from, to, lane)).or_default();
            arrival = arrival.max(*last);
            *last = arrival;
        }
        let again = self.dice.percent(weather.repeat_percent).then(|| arrival + self.dice.scale(1..=20 * SECOND));
        self.last_echo = self.last_echo.max(again.unwrap_or(0));
        [Some(arrival), again]
    }

    /// What arrives instead of a packet, if it is garbled.
    pub fn garble(&mut self, packet: &[u8]) -> Option<Bytes> {
        self.dice.percent(self.weather.garble_percent).then(|| {
            let (mut packet, at) = (packet.to_vec(), self.dice.below(packet.len()));
            if self.dice.percent(50) {
                packet.truncate(at);
            } else {
                packet[at] ^= 1 << self.dice.below(8);
            }
            packet.into()
        })
    }
}
