//! A shard's log: one entry a round, holding every record that the shard wrote or read in it.
//!
//! An entry is a pure function of the job, the shard and the round, down to the choice of when it carries the tiles'
//! states. So it does not matter who made it, or how often, and a log may be put together from any copies.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{Record, Round, TileId};
use serde::{Deserialize, Serialize};

use crate::codec::{append, decode, decode_prefix, encode, encoded_len, hash64};

/// All that the leader needs of a shard's round. It stays the same while the shard sleeps undisturbed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Covers every entry so far.
    pub digest: u64,
    /// The hashes of all borders told to other shards, less those of all heard from them. Over a whole job this sums
    /// to zero, unless a neighbour has used a record other than the one that was saved.
    pub balance: u64,
    /// The sum of the tiles' partial sums.
    pub partial_sums: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Some states can only be had by replay.
    Plain,
    /// With this entry the log has every tile's state, so it can be folded here.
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
    pub round: Round,
    pub kind: Kind,
    /// The digest of the log before this entry. It keeps a log from being pieced together from two that differ.
    pub parent: u64,
    pub mark: Mark,
}

/// What one tile told another across the edge of a shard.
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

/// The round of a tile that was awake.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TileUpdate {
    pub tile: TileId,
    pub record: Record,
    pub has_state: bool,
    /// The borders that changed and go to another shard: their place in the record, and the tile that reads them.
    pub told: Vec<(u32, TileId)>,
}

impl TileUpdate {
    pub fn told(&self) -> impl Iterator<Item = Border> {
        self.told.iter().filter_map(|&(side, to)| {
            Some(Border { from: self.tile, to, bytes: self.record.borders.get(side as usize)?.clone() })
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Body {
    pub written: Vec<TileUpdate>,
    /// The borders from other shards that changed.
    pub heard: Vec<Border>,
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

/// The digest of a log after one more entry.
pub fn chain_digest(digest: u64, round: Round, body: &Body) -> u64 {
    if body.written.is_empty() && body.heard.is_empty() {
        return digest;
    }
    hash64(&[&digest.to_le_bytes(), &round.to_le_bytes(), &encode(&(&body.written, &body.heard))])
}

/// Whether an entry is the one to follow a log that has the rounds before `next`.
pub fn follows(head: &Head, next: Round) -> bool {
    head.round == next || (head.kind.is_folded() && head.round > next)
}

/// Each tile's output as of `round`, from an unbroken log that reaches it. `None` if it has been folded away.
pub fn outputs(log: &[Entry], round: Round) -> Option<BTreeMap<TileId, Bytes>> {
    let mut outputs = BTreeMap::new();
    for entry in log.iter().filter(|entry| entry.head.round <= round || entry.head.kind.is_folded()) {
        let body = entry.body()?;
        outputs.extend(body.written.into_iter().map(|written| (written.tile, written.record.output)));
        if entry.head.round > round {
            if body.best_round != round {
                return None;
            }
            outputs.extend(body.best_outputs);
        }
    }
    Some(outputs)
}

/// One base that stands for an unbroken log. `best` is the best round as of its last.
pub fn fold(log: &[Entry], best: Round) -> Option<Entry> {
    let mut best_outputs = outputs(log, best)?;
    let (mut written, mut heard, mut states) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for entry in log {
        let body = entry.body()?;
        for step in body.written {
            states.remove(&step.tile);
            written.insert(step.tile, TileUpdate { told: Vec::new(), ..step });
        }
        heard.extend(body.heard.into_iter().map(|border| ((border.from, border.to), border)));
        states.extend(body.states);
    }
    best_outputs.retain(|tile, output| written.get(tile).is_none_or(|last| last.record.output != *output));
    let body = Body {
        written: written.into_values().collect(),
        heard: heard.into_values().collect(),
        states: states.into_iter().collect(),
        best_round: best,
        best_outputs: best_outputs.into_iter().collect(),
    };
    Some(Entry::new(Head { kind: Kind::Base, ..log.last()?.head.clone() }, &body))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log of two tiles. Each round lists those that were awake; output and state name the round.
    fn log(rounds: &[&[u32]]) -> Vec<Entry> {
        let entry = |(round, awake): (Round, &&[u32])| {
            let name = Bytes::from(vec![round as u8]);
            let record = Record { output: name.clone(), ..Record::default() };
            let step = |&tile| TileUpdate { tile: TileId(tile), record: record.clone(), has_state: true, told: vec![] };
            let states = awake.iter().map(|&tile| (TileId(tile), name.clone())).collect();
            let body = Body { written: awake.iter().map(step).collect(), states, ..Body::default() };
            Entry::new(Head { round, kind: Kind::Snapshot, parent: 0, mark: Mark::default() }, &body)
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
