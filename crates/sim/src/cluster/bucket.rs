//! The object store. It is slow and unordered, and a write that has failed may take effect long after.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_protocol::{Holding, Input, JobId, StoreOp, StoreReply, audit_store};

use super::{Cluster, Event, Local, Notice};
use crate::agenda::{MILLI, Micros, SECOND};
use crate::dice::Dice;

/// What is wrong with the store for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Every request fails, some only after a long silence.
    Down,
    /// So do those of one host.
    CutOff(usize),
    /// Those of the hosts from this one on are refused at once, as when their keys have expired.
    #[cfg(test)]
    DeniedFrom(usize),
    /// A third of all requests fail, before or after they take effect, or are very late.
    Flaky,
    /// The bucket is away, so that every object seems to be missing.
    Away,
}

/// The store.
#[derive(Default)]
pub struct Bucket {
    pub objects: BTreeMap<String, Bytes>,
    /// The longest that a request usually takes, each way.
    pub latency: Micros,
    pub outage: Option<Outage>,
    pub ignores_conditions: bool,
    /// It refuses the requests beyond so many a second, which their drivers repeat after a while.
    pub rate_max: Option<u64>,
    /// The time up to which that rate has been used, and how many requests it has refused.
    used_until: Micros,
    pub refusals: u64,
    /// How many requests have read, and how many have written.
    pub reads: u64,
    pub writes: u64,
    pub reads_of_entries: u64,
    /// The objects that a fault has destroyed, as they were. The nodes cannot know better until they read them.
    originals: BTreeMap<String, Bytes>,
    /// What it would hold with those. Once it has been damaged, all that it has ever been seen to hold.
    holdings: BTreeSet<Holding>,
    is_audited: bool,
    is_damaged: bool,
    /// Whether a fault has destroyed a part of the backup of the jobs and the users.
    pub has_damaged_backup: bool,
}

impl Bucket {
    fn apply(&mut self, op: StoreOp) -> Result<StoreReply, String> {
        let is_write = matches!(op, StoreOp::Put(..) | StoreOp::Create(..) | StoreOp::Delete(..));
        // Once damage has been found, a page may drop an entry that was there, and no fault need come in between.
        if self.is_damaged && matches!(op, StoreOp::Create(..)) {
            self.audit();
        }
        *(if is_write { &mut self.writes } else { &mut self.reads }) += 1;
        self.reads_of_entries += u64::from(matches!(op, StoreOp::Get(_, Some(_))));
        self.is_audited &= !is_write;
        let under = |folder: &str| {
            let prefix = format!("{folder}/");
            self.objects.keys().filter_map(|name| name.strip_prefix(&prefix)).collect::<Vec<_>>()
        };
        Ok(match op {
            StoreOp::Get(..) if self.outage == Some(Outage::Away) => StoreReply::Missing,
            _ if self.outage == Some(Outage::Away) => return Err("NoSuchBucket".into()),
            StoreOp::Get(name, range) => {
                let part = |object: &Bytes| match range {
                    Some(range) if range.end > object.len() as u64 => None,
                    Some(range) => Some(Bytes::copy_from_slice(&object[range.start as usize..range.end as usize])),
                    None => Some(Bytes::copy_from_slice(object)),
                };
                self.objects.get(&name).and_then(part).map_or(StoreReply::Missing, StoreReply::Data)
            }
            StoreOp::List(folder) => StoreReply::Names(under(&folder).into_iter().map(String::from).collect()),
            StoreOp::Folders(folder) => {
                let folders = under(&folder).into_iter().filter_map(|name| Some(name.split_once('/')?.0));
                StoreReply::Names(folders.collect::<BTreeSet<_>>().into_iter().map(String::from).collect())
            }
            StoreOp::Create(name, _) if self.objects.contains_key(&name) && !self.ignores_conditions => {
                StoreReply::Exists
            }
            StoreOp::Create(name, content) => self.write(name, &[content]),
            StoreOp::Put(name, pieces) => self.write(name, &pieces),
            StoreOp::Delete(folder, names) => {
                names.iter().for_each(|name| _ = self.objects.remove(&format!("{folder}/{name}")));
                StoreReply::Done
            }
        })
    }

    fn write(&mut self, name: String, pieces: &[Bytes]) -> StoreReply {
        self.originals.remove(&name);
        self.objects.insert(name, pieces.concat().into());
        StoreReply::Done
    }

    /// Removes an object of some job, or flips a bit of it. Says which.
    pub fn damage(&mut self, dice: &mut Dice, is_meant: impl Fn(&str) -> bool) -> Option<String> {
        let name = dice.pick(self.objects.keys().filter(|name| name.contains('/') && is_meant(name)))?.clone();
        self.audit();
        self.is_damaged = true;
        self.has_damaged_backup |= name.starts_with("backups/");
        let mut content = self.objects.remove(&name)?.to_vec();
        self.originals.entry(name.clone()).or_insert(content.clone().into());
        if dice.percent(50) {
            let at = dice.below(content.len());
            content[at] ^= 1 << dice.below(8);
            self.objects.insert(name.clone(), content.into());
        }
        Some(name)
    }

    /// Whether a fault has destroyed anything.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// The shards of a job that it could resume from a round, or could until a fault struck.
    pub fn saved(&mut self, job: JobId, round: u32) -> BTreeSet<u32> {
        self.audit();
        self.holdings.iter().filter(|held| held.job == job && held.through >= round).map(|held| held.shard).collect()
    }

    fn audit(&mut self) {
        if !std::mem::replace(&mut self.is_audited, true) {
            self.holdings.retain(|_| self.is_damaged);
            let mut undamaged = self.objects.clone();
            let (pages, others): (Vec<_>, Vec<_>) =
                self.originals.clone().into_iter().partition(|(name, _)| name.contains("/index/"));
            undamaged.extend(others);
            // A destroyed page may have been the only record that a pack was destroyed. A later leader goes on without it.
            if !pages.is_empty() {
                self.holdings.extend(audit_store(&undamaged));
            }
            undamaged.extend(pages);
            self.holdings.extend(audit_store(&undamaged));
        }
    }
}

impl<A> Cluster<A> {
    pub(super) fn use_bucket(&mut self, host: usize, number: u64, op: StoreOp) {
        let (life, delay) = (self.process(host).life, self.dice.among(0..=self.bucket.latency) + 10);
        let waiting = Some((life, number));
        let (may_take_effect, silence) = match self.bucket.outage {
            Some(Outage::Down) => (false, self.dice.scale(MILLI..=30 * SECOND)),
            Some(Outage::CutOff(cut)) if cut == host => (false, self.dice.scale(MILLI..=30 * SECOND)),
            #[cfg(test)]
            Some(Outage::DeniedFrom(first)) if host >= first => (false, delay),
            Some(Outage::Flaky) if self.dice.percent(10) => {
                let late = self.dice.scale(SECOND..=30 * SECOND);
                return self.agenda.after(late, Event::StoreEffect { op, host, waiting });
            }
            Some(Outage::Flaky) if self.dice.percent(25) => (self.dice.percent(50), delay),
            _ => return self.agenda.after(delay, Event::StoreEffect { op, host, waiting }),
        };
        self.chronicle.reach("a request to the store fails");
        let error = Input::Store(number, Err("the store is out of reach".into()));
        self.schedule(host, self.now() + silence, Local::Input(error));
        if may_take_effect {
            let late = self.dice.scale(10..=20 * SECOND);
            self.agenda.after(late, Event::StoreEffect { op, host, waiting: None });
        }
    }

    /// If the store is too busy for a request, tells its node so, and gives the time until the driver repeats it.
    pub(super) fn refuse_if_busy(&mut self, host: usize, waiting: Option<(u64, u64)>) -> Option<Micros> {
        let used_until =
            self.bucket.used_until.max(self.now().saturating_sub(SECOND)) + SECOND / self.bucket.rate_max?;
        let (life, _) = waiting?;
        if used_until <= self.now() || self.hosts[host].process.as_ref().is_none_or(|process| process.life != life) {
            self.bucket.used_until = used_until.min(self.now());
            return None;
        }
        self.bucket.refusals += 1;
        let pause = self.dice.scale(50 * MILLI..=3 * SECOND);
        self.agenda.after(pause, Event::Local { host, life, what: Local::Input(Input::StoreBusy) });
        Some(pause)
    }

    pub(super) fn affect_bucket(&mut self, op: StoreOp, host: usize, waiting: Option<(u64, u64)>) {
        if let Some(pause) = self.refuse_if_busy(host, waiting) {
            return self.agenda.after(pause, Event::StoreEffect { op, host, waiting });
        }
        self.trace(format_args!("n{host} has the store {op:?}"));
        if matches!(op, StoreOp::Delete(..)) {
            self.notices.push_back(Notice::DeletedInStore);
        }
        if matches!(&op, StoreOp::Get(name, _) if name.starts_with("uploads/") && self.bucket.objects.contains_key(name))
        {
            self.chronicle.reach("an upload is read from the store");
        }
        let outcome = self.bucket.apply(op);
        if outcome == Ok(StoreReply::Exists) && self.bucket.outage.is_some() {
            self.chronicle.reach("a name in the store is taken");
        }
        if let Some((life, number)) = waiting {
            let what = Local::Input(Input::Store(number, outcome));
            self.agenda.after(self.dice.among(0..=self.bucket.latency) + 10, Event::Local { host, life, what });
        }
    }
}
