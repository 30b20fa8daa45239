//! A shard's log: an entry for each round in which the shard wrote or read anything, holding what changed.
//!
//! An entry also stands for the empty rounds before it, so a shard that sleeps adds nothing to its log. Only the end of
//! its sleep so far has to be on disk, as a [quiet](Kind::Quiet) entry, which the next entry replaces.
//!
//! An entry is a pure function of the job, the shard and the round, down to the choice of when it carries the tiles'
//! states. So it does not matter who made it, or how often, and a log may be put together from any copies.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{Record, Round, Step, TileId};
use serde::{Deserialize, Serialize};

use crate::codec::{append, decode, decode_prefix, encode, encoded_len, hash64};
use crate::job::patch::Patch;

/// All that the leader needs of a shard's round. It stays the same while the shard sleeps undisturbed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// A hash chain over the records and the received borders of every entry so far.
    pub digest: u64,
    /// The sum of the hashes of all borders sent to other shards, less that of all received from them. Over all shards
    /// of a job this sums to zero in every round, unless a neighbour has used a record other than the one that was
    /// saved.
    pub balance: u64,
    /// The sum of the tiles' partial sums.
    pub partial_sums: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Nothing has happened since the entry before.
    Quiet,
    /// An ordinary entry. It has records and no states, so some tiles' states can only be had by replaying rounds.
    Plain,
    /// With this entry the log has every tile's state, so it can be *folded* here: compacted into one entry.
    Snapshot,
    /// The log up to a snapshot, folded into one entry.
    Base,
    /// The log of an ended job, folded down to its [result](crate::job::result). It has no [`Body`].
    Results,
}

impl Kind {
    pub fn is_folded(self) -> bool {
        matches!(self, Kind::Base | Kind::Results)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The first round that the entry stands for. Nothing happened from then until its own round.
    pub since: Round,
    pub round: Round,
    pub kind: Kind,
    /// The digest of the log before this entry. It keeps a log from being pieced together from two that differ.
    pub parent: u64,
    pub mark: Mark,
}

impl Head {
    /// Whether the entry stands for a round, and so is the one to follow a log that has all rounds before that.
    pub fn covers(&self, round: Round) -> bool {
        (self.since..=self.round).contains(&round)
    }
}

/// What one tile sent another across the edge of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Border {
    pub from: TileId,
    pub to: TileId,
    pub bytes: Bytes,
}

impl Border {
    pub fn hash(&self) -> u64 {
        hash64(&[&self.from.0.to_le_bytes(), &self.to.0.to_le_bytes(), &self.bytes])
    }
}

/// A border from another shard, as a change to the last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BorderUpdate {
    pub from: TileId,
    pub to: TileId,
    pub patch: Patch,
}

/// The record of a tile that was awake, as a change to its last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TileUpdate {
    pub tile: TileId,
    pub borders: Vec<Patch>,
    pub note: Bytes,
    pub output: Patch,
    pub has_state: bool,
    /// The borders that changed and go to another shard: their place in the record, and the tile that reads them.
    pub sent: Vec<(u32, TileId)>,
}

impl TileUpdate {
    /// The new record, given the last.
    pub fn apply(&self, last: &Record) -> Option<Record> {
        let output = self.output.apply(&last.output)?;
        let border = |(side, patch): (usize, &Patch)| {
            patch.apply_to_border(last.borders.get(side).map_or(&[], |old| old), &output)
        };
        let borders = self.borders.iter().enumerate().map(border).collect::<Option<_>>()?;
        Some(Record { borders, note: self.note.clone(), output })
    }

    /// The borders that other shards were sent, given the new record.
    pub fn sent<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = Border> + 'a {
        let border =
            |&(side, to)| Some(Border { from: self.tile, to, bytes: record.borders.get(side as usize)?.clone() });
        self.sent.iter().filter_map(border)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Body {
    pub written: Vec<TileUpdate>,
    /// The borders from other shards that changed.
    pub received: Vec<BorderUpdate>,
    /// In a snapshot, the states that have changed since the last one and are not empty.
    pub states: Vec<(TileId, Bytes)>,
    /// In a folded entry, the best round as of it, and that round's outputs where `written` has others.
    pub best_round: Round,
    pub best_outputs: Vec<(TileId, Bytes)>,
}

/// An encoded entry, as it is sent and stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub struct Entry {
    pub head: Head,
    pub bytes: Bytes,
}

impl Entry {
    pub fn new(head: Head, body: &impl Serialize) -> Entry {
        let mut bytes = Vec::with_capacity(encoded_len(&(&head, body)));
        append(&(&head, body), &mut bytes);
        Entry { head, bytes: bytes.into() }
    }

    /// The entry that says that nothing has happened from the `last` one until a round.
    pub fn quiet(last: &Head, round: Round) -> Entry {
        let since = if last.kind == Kind::Quiet { last.since } else { last.round + 1 };
        let head = Head { since, round, kind: Kind::Quiet, parent: last.mark.digest, mark: last.mark.clone() };
        Entry::new(head, &Body::default())
    }

    pub fn body(&self) -> Option<Body> {
        let (_, body) = decode_prefix::<Head>(&self.bytes).filter(|(head, _)| head.kind != Kind::Results)?;
        decode(body)
    }
}

impl From<Entry> for Bytes {
    fn from(sealed: Entry) -> Bytes {
        sealed.bytes
    }
}

impl TryFrom<Bytes> for Entry {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Entry, Self::Error> {
        Ok(Entry { head: decode_prefix(&bytes).ok_or("not an entry")?.0, bytes })
    }
}

/// What a shard's tiles gave in a round that has not been sealed.
#[derive(Serialize, Deserialize)]
pub struct Draft {
    pub round: Round,
    /// The digest of the log that it follows.
    pub parent: u64,
    /// Of the tiles that were awake, by their places in the shard, in order.
    pub steps: Vec<(u32, Step)>,
}

impl Draft {
    pub fn bytes(&self) -> u64 {
        encoded_len(self) as u64
    }

    /// With a checksum at its end.
    pub fn seal(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(encoded_len(self) + size_of::<u32>());
        append(self, &mut bytes);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.into()
    }

    pub fn open(bytes: &[u8]) -> Option<Draft> {
        let (content, checksum) = bytes.split_last_chunk()?;
        if crc32fast::hash(content).to_le_bytes() == *checksum { decode(content) } else { None }
    }
}

/// The digest of a log after one more entry.
pub fn chain_digest(digest: u64, round: Round, body: &Body) -> u64 {
    if body.written.is_empty() && body.received.is_empty() {
        return digest;
    }
    hash64(&[&digest.to_le_bytes(), &round.to_le_bytes(), &encode(&(&body.written, &body.received))])
}

/// Each tile's output as of `round`, from an unbroken log that reaches it. `None` if it has been folded away.
pub fn outputs(log: &[Entry], round: Round) -> Option<BTreeMap<TileId, Bytes>> {
    let mut outputs = BTreeMap::new();
    for entry in log.iter().filter(|entry| entry.head.round <= round || entry.head.kind.is_folded()) {
        let body = entry.body()?;
        for update in body.written {
            let output: &mut Bytes = outputs.entry(update.tile).or_default();
            *output = update.output.apply(output)?;
        }
        if entry.head.round > round {
            if body.best_round != round {
                return None;
            }
            outputs.extend(body.best_outputs);
        }
    }
    Some(outputs)
}

/// What a shard sent to others in each round of an unbroken log, but for the rounds that are empty or folded.
pub fn sent_borders(log: &[Entry]) -> Option<BTreeMap<Round, Vec<Border>>> {
    let mut records: BTreeMap<TileId, Record> = BTreeMap::new();
    let mut sent: BTreeMap<Round, Vec<Border>> = BTreeMap::new();
    for entry in log {
        for update in entry.body()?.written {
            let record = records.entry(update.tile).or_default();
            *record = update.apply(record)?;
            sent.entry(entry.head.round).or_default().extend(update.sent(record));
        }
    }
    Some(sent)
}

/// One base that stands for an unbroken log. `best` is the best round as of its last.
pub fn fold(log: &[Entry], best: Round) -> Option<Entry> {
    let mut records: BTreeMap<TileId, Record> = BTreeMap::new();
    let mut inboxes: BTreeMap<(TileId, TileId), Bytes> = BTreeMap::new();
    let mut states = BTreeMap::new();
    for entry in log {
        let body = entry.body()?;
        for update in body.written {
            let record = records.entry(update.tile).or_default();
            *record = update.apply(record)?;
            states.remove(&update.tile);
        }
        for BorderUpdate { from, to, patch } in body.received {
            let border = inboxes.entry((from, to)).or_default();
            *border = patch.apply(border)?;
        }
        states.extend(body.states);
    }
    let mut best_outputs = outputs(log, best)?;
    best_outputs.retain(|tile, output| records.get(tile).is_none_or(|last| last.output != *output));

    let whole_record = |(&tile, record): (&TileId, &Record)| TileUpdate {
        tile,
        borders: record.borders.iter().map(|it| Patch::whole(it).or_quoting(it, &record.output)).collect(),
        note: record.note.clone(),
        output: Patch::whole(&record.output),
        has_state: states.contains_key(&tile),
        sent: Vec::new(),
    };
    let whole_border = |(&(from, to), border)| BorderUpdate { from, to, patch: Patch::whole(border) };
    let body = Body {
        written: records.iter().map(whole_record).collect(),
        received: inboxes.iter().map(whole_border).collect(),
        states: states.into_iter().collect(),
        best_round: best,
        best_outputs: best_outputs.into_iter().collect(),
    };
    Some(Entry::new(Head { since: 0, kind: Kind::Base, ..log.last()?.head.clone() }, &body))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log of two tiles. Each round lists those that were awake; output and state name the round.
    fn log(rounds: &[&[u32]]) -> Vec<Entry> {
        let entry = |(round, awake): (Round, &&[u32])| {
            let name = Bytes::from(vec![round as u8]);
            let step = |&tile| TileUpdate {
                tile: TileId(tile),
                borders: vec![],
                note: Bytes::new(),
                output: Patch::whole(&name),
                has_state: true,
                sent: vec![],
            };
            let states = awake.iter().map(|&tile| (TileId(tile), name.clone())).collect();
            let body = Body { written: awake.iter().map(step).collect(), states, ..Body::default() };
            Entry::new(Head { since: round, round, kind: Kind::Snapshot, parent: 0, mark: Mark::default() }, &body)
        };
        (0..).zip(rounds).map(entry).collect()
    }

    fn answer(log: &[Entry], round: Round) -> Option<Vec<u8>> {
        Some(outputs(log, round)?.values().map(|output| output[0]).collect())
    }

    #[test]
    fn folding_keeps_the_best_outputs_and_refuses_other_old_ones() {
        let log = log(&[&[0, 1], &[0], &[1], &[0], &[1]]);
        assert_eq!(answer(&log, 1), Some(vec![1, 0]));
        let folded = [fold(&log[..4], 1).unwrap(), log[4].clone()];
        assert_eq!([1, 2, 4].map(|round| answer(&folded, round)), [Some(vec![1, 0]), None, Some(vec![3, 4])]);
        let states = folded[0].body().unwrap().states;
        assert_eq!(states, [(TileId(0), Bytes::from(vec![3])), (TileId(1), Bytes::from(vec![2]))]);
    }
}
