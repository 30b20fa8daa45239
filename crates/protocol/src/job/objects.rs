//! What a job keeps in an object store, and under which names. Only a draft is ever replaced.
//!
//! | Name | Content | Written by |
//! |---|---|---|
//! | `logs/RUN/packs/ROUND-NONCE` | A *pack*: the entries that one node has made since its last, of any shards | Runners |
//! | `logs/RUN/packs/base-SHARD-ROUND` | A log that has been folded | Any node |
//! | `logs/RUN/drafts/SHARD` | A [draft](crate::log::drafts) | Runners |
//! | `logs/RUN/decisions/ROUND` | A [large decision](crate::runtime::stored_decisions) | The leader |
//! | `logs/RUN/index/NUMBER` | A *page* of the index, which says where each entry is | The leader |
//! | `results/JOB/END/SHARD` | A [result](crate::job::result) | Any node |
//! | `uploads/JOB/HASH` | A [piece of its input](crate::log::uploads) | Core nodes |
//!
//! An entry is durable once a page names it. Results need no index, since their names follow from the ledger.

use std::ops::Range;

use bytes::Bytes;
use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::api::{BlobId, JobId};
use crate::codec::{decode, encode, hash64, tagged};
use crate::job::entry::Head;
use crate::job::ledger::Ledger;
use crate::job::plan::{RunId, Shard, ShardId};

pub const LOGS: &str = "logs";
pub const RESULTS: &str = "results";
pub const UPLOADS: &str = "uploads";

/// An object that holds entries. Its name tells when nobody can have a use for it any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pack {
    /// None of them is of a later round.
    Entries {
        last_round: Round,
        nonce: u64,
    },
    Base {
        shard: Shard,
        round: Round,
    },
}

/// Where an entry lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub pack: Pack,
    pub offset: u64,
    pub length: u64,
}

/// One line of the index. A quiet entry is no more than its head, and so has no span.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Indexed {
    pub shard: Shard,
    pub head: Head,
    pub span: Option<Span>,
}

/// Pages are numbered in a row, and each number is taken by whoever writes it first.
#[derive(Clone, Debug, Default)]
pub struct Page {
    /// For these shards it stands for all pages before it too.
    pub whole_for: Range<Shard>,
    pub lines: Vec<Indexed>,
}

/// The lines are many, and so name no fields.
#[derive(Serialize, Deserialize)]
pub struct StoredPage {
    /// Before disk format 8, a page was whole for all shards or for none.
    is_whole: bool,
    #[serde(default)]
    whole_for: Option<(Shard, Shard)>,
    lines: Bytes,
    checksum: u64,
}

impl StoredPage {
    fn checksum(&self) -> u64 {
        match self.whole_for {
            None => hash64(&[&[self.is_whole.into()], &self.lines]),
            Some(shards) => hash64(&[&[self.is_whole.into()], &encode(&shards), &self.lines]),
        }
    }
}

impl Page {
    pub fn encode(&self) -> Bytes {
        let whole_for = (!self.whole_for.is_empty()).then_some((self.whole_for.start, self.whole_for.end));
        let page = StoredPage { is_whole: false, whole_for, lines: encode(&self.lines), checksum: 0 };
        tagged::encode(&StoredPage { checksum: page.checksum(), ..page })
    }

    /// `None` if it is damaged.
    pub fn decode(bytes: &[u8]) -> Option<Page> {
        let page = tagged::decode::<StoredPage>(bytes).filter(|page| page.checksum == page.checksum())?;
        let (first, end) = page.whole_for.unwrap_or((0, if page.is_whole { Shard::MAX } else { 0 }));
        Some(Page { whole_for: first..end, lines: decode(&page.lines)? })
    }
}

impl Pack {
    pub fn name(self) -> String {
        match self {
            Pack::Entries { last_round, nonce } => format!("{last_round}-{nonce:016x}"),
            Pack::Base { shard, round } => format!("base-{shard}-{round}"),
        }
    }

    pub fn named(name: &str) -> Option<Pack> {
        match name.split('-').collect::<Vec<_>>()[..] {
            ["base", shard, round] => Some(Pack::Base { shard: shard.parse().ok()?, round: round.parse().ok()? }),
            [round, nonce] => {
                Some(Pack::Entries { last_round: round.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
            }
            _ => None,
        }
    }

    pub fn path(self, run: RunId) -> String {
        format!("{}/{}", packs_folder(run), self.name())
    }
}

impl Span {
    pub fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length)
    }
}

/// The run that a folder in [`LOGS`] belongs to.
pub fn run_named(folder: &str) -> Option<RunId> {
    let (job, attempt) = folder.split_once('-')?;
    Some(RunId { job: job.parse().ok()?, attempt: attempt.parse().ok()? })
}

pub fn packs_folder(RunId { job, attempt }: RunId) -> String {
    format!("{LOGS}/{job}-{attempt}/packs")
}

pub fn drafts_folder(RunId { job, attempt }: RunId) -> String {
    format!("{LOGS}/{job}-{attempt}/drafts")
}

pub fn draft_path(of: ShardId) -> String {
    format!("{}/{}", drafts_folder(of.run), of.shard)
}

pub fn decisions_folder(RunId { job, attempt }: RunId) -> String {
    format!("{LOGS}/{job}-{attempt}/decisions")
}

pub fn index_folder(RunId { job, attempt }: RunId) -> String {
    format!("{LOGS}/{job}-{attempt}/index")
}

pub fn uploads_folder(job: JobId) -> String {
    format!("{UPLOADS}/{job}")
}

pub fn upload_path(job: JobId, blob: BlobId) -> String {
    format!("{}/{blob}", uploads_folder(job))
}

pub fn page_name(number: u64) -> String {
    format!("{number:010}")
}

/// The job in whose folder a ledger's results are. A twin has those that the other side of a recovery made.
pub fn keeper_of_results(ledger: &Ledger) -> JobId {
    ledger.twin_of().unwrap_or(ledger.job)
}

/// That of an ended job with rounds. Each end that a job can have has another.
pub fn results_folder(ledger: &Ledger) -> Option<String> {
    let digest = ledger.last_round().filter(|_| ledger.has_ended())?.digest;
    Some(format!("{RESULTS}/{}/{}-{digest:016x}", keeper_of_results(ledger), ledger.len()))
}

/// Where a shard's result is, and the name under which it is [sealed](crate::job::result::ShardResult::seal).
pub fn result_path(ledger: &Ledger, shard: Shard) -> Option<(String, ShardId)> {
    let sealed_as = RunId { job: keeper_of_results(ledger), attempt: 0 }.shard(shard);
    Some((format!("{}/{shard}", results_folder(ledger)?), sealed_as))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_page_of_an_earlier_release_is_whole_for_all_shards() {
        #[derive(Serialize)]
        struct Earlier {
            is_whole: bool,
            lines: Bytes,
            checksum: u64,
        }
        for (is_whole, shards) in [(true, 0..Shard::MAX), (false, 0..0)] {
            let lines = encode(&Vec::<Indexed>::new());
            let page = Earlier { is_whole, checksum: hash64(&[&[is_whole.into()], &lines]), lines };
            assert_eq!(Page::decode(&tagged::encode(&page)).map(|page| page.whole_for), Some(shards));
        }
    }
}
