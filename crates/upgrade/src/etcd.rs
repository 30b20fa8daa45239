//! Converts a cluster's keys in etcd.
//!
//! The leader's key is first replaced by a [`Fence`], which no release takes for a leader, and every further
//! transaction is a compare-and-swap on that. The new keys are then written beside the old ones, which have a nonce in
//! their names. Only once all are there are the old ones deleted, and the leader's key is given its new value.
//!
//! The keys of formats 5 to 7 are read as they are, so those need only a [`Renumbering`].

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::stored::{self, Delta, Leadership, tagged};
use seamline_protocol::{ClusterIdentity, DISK_VERSION, IDENTITY_KEY, JobId, LEADER_KEY, Users};
use serde::{Deserialize, Serialize};

use crate::ledgers::{Found, Holder, Ledgers};
use crate::{Error, Format, Seal, by_names, decode_start, format3, format4, random, users};

/// Where the old formats have their records and their reports, and how many keys are read at a time.
const RECORDS: [(&str, usize); 2] = [("large/", 4), ("state/", 64)];
const REPORTS: (&str, usize) = ("reports/", 1000);
const USERS_KEY: &str = "state/users";

/// etcd's limits are 128 changes and 1.5 MiB.
const CHANGES_MAX: usize = 100;
const BYTES_MAX: usize = 256 << 10;

/// A key of the cluster's, without their common prefix.
pub struct Pair {
    /// Its name.
    pub key: String,
    /// Its value as it is stored.
    pub stored: Bytes,
    /// The same without its checksum, if it ends in one that fits.
    pub checked: Option<Bytes>,
}

/// The two things that a conversion asks of etcd.
pub trait Keys: Sync {
    /// Up to `limit` keys that begin with `start` and come after `after`, in order.
    fn page(&self, start: &str, after: &str, limit: usize) -> impl Future<Output = io::Result<Vec<Pair>>> + Send;

    /// If the leader's key is still `expected`, puts some values with their checksums, and deletes some prefixes.
    fn swap(
        &self,
        expected: &Pair,
        put: Vec<(String, Bytes)>,
        delete: Vec<String>,
    ) -> impl Future<Output = io::Result<bool>> + Send;
}

/// The value of the leader's key during a conversion.
#[derive(Serialize, Deserialize)]
struct Fence {
    converting_from: Format,
    /// Drawn anew for each transaction. So only one node gets on at a time, and the others see that it does.
    step: u64,
    has_copied: bool,
    merged_at: Duration,
    /// What the key will have at the end.
    then: Leadership,
}

/// A conversion that is needed, and may have been begun.
pub struct Conversion<'a, K> {
    keys: &'a K,
    leader: Pair,
    fence: Fence,
    is_begun: bool,
}

impl Pair {
    /// Format 3 has no checksums.
    fn content(&self, format: Format) -> Option<&Bytes> {
        self.checked.as_ref().or((format == Format::V3).then_some(&self.stored))
    }
}

async fn leader_of(keys: &impl Keys) -> io::Result<Option<Pair>> {
    Ok(keys.page(LEADER_KEY, "", 1).await?.pop().filter(|it| it.key == LEADER_KEY))
}

/// The leader's key of an etcd whose values name their fields.
pub struct Renumbering {
    leader: Pair,
    leadership: Leadership,
}

impl Renumbering {
    /// `None` unless etcd holds a cluster in such a format.
    pub async fn find(keys: &impl Keys) -> Result<Option<Renumbering>, Error> {
        let read = |leader: Pair| Some(Renumbering { leadership: tagged::decode(leader.checked.as_deref()?)?, leader });
        Ok(leader_of(keys).await?.and_then(read))
    }

    /// Whether the format is an earlier one.
    pub fn is_needed(&self) -> bool {
        self.leadership.format < DISK_VERSION
    }

    /// Gives it today's format, which shuts out the nodes of earlier ones.
    pub async fn run(self, keys: &impl Keys) -> Result<(), Error> {
        let value = tagged::encode(&Leadership { format: DISK_VERSION, ..self.leadership });
        let is_swapped = keys.swap(&self.leader, vec![(LEADER_KEY.into(), value)], Vec::new()).await?;
        if is_swapped { Ok(()) } else { Err(Error::Overtaken) }
    }
}

impl<'a, K: Keys> Conversion<'a, K> {
    /// `None` unless etcd holds a cluster in an old format.
    pub async fn find(keys: &'a K) -> Result<Option<Conversion<'a, K>>, Error> {
        let Some(leader) = leader_of(keys).await? else { return Ok(None) };
        if let Some(fence) = leader.checked.as_deref().and_then(tagged::decode) {
            return Ok(Some(Conversion { keys, leader, fence, is_begun: true }));
        }
        let (format, value) = leader.checked.as_ref().map_or((Format::V3, &leader.stored), |it| (Format::V4, it));
        let Ok(old) = format.decode::<format3::Leadership, format4::Leadership>(value) else { return Ok(None) };
        let was_merging = old.recovering || old.latecomer.is_some();
        let then = Leadership {
            cluster: by_names(&old.cluster)?,
            serial: old.serial + 1,
            clock: old.clock,
            replicas: old.replicas,
            nodes: old.nodes,
            halted: old.halted.or(was_merging.then(|| "an upgrade has interrupted its recovery".into())),
            ..Leadership::default()
        };
        let fence = Fence { converting_from: format, step: 0, has_copied: false, merged_at: old.merged_at, then };
        Ok(Some(Conversion { keys, leader, fence, is_begun: false }))
    }

    /// The release whose keys these are.
    pub fn release(&self) -> &'static str {
        self.fence.converting_from.release()
    }

    /// Whether some node has begun it, and may still be at it.
    pub fn is_begun(&self) -> bool {
        self.is_begun
    }

    /// Does all that is left of it.
    pub async fn run(mut self, seal: Seal<'_>) -> Result<(), Error> {
        if !self.is_begun {
            self.begin().await?;
        }
        if !self.fence.has_copied {
            let ledgers = self.copy_records(seal).await?;
            self.copy_reports(&ledgers).await?;
            self.fence.has_copied = true;
        }
        self.delete_old_keys().await?;
        self.fence.then.format = DISK_VERSION;
        self.swap(tagged::encode(&self.fence.then), Vec::new(), Vec::new()).await
    }

    /// Sets the fence, and converts the few keys that say which cluster this is.
    async fn begin(&mut self) -> Result<(), Error> {
        let format = self.fence.converting_from;
        let mut identity = self.fence.then.cluster.clone();
        if let Some(old) = self.keys.page(IDENTITY_KEY, "", 1).await?.first().and_then(|it| it.content(format)) {
            let old = format.decode::<format3::ClusterIdentity, format4::ClusterIdentity>(old)?;
            identity = by_names::<ClusterIdentity>(&old)?;
        }
        let mut put = vec![(IDENTITY_KEY.to_owned(), tagged::encode(&identity))];
        for note in self.keys.page(LEADER_KEY, LEADER_KEY, CHANGES_MAX / 2).await? {
            put.extend(note.content(format).map(|value| (note.key.clone(), value.clone())));
        }
        self.commit(put, Vec::new()).await
    }

    /// The users and the tombstones keep their keys, so an earlier attempt may have converted them.
    async fn copy_records(&mut self, seal: Seal<'_>) -> Result<Ledgers, Error> {
        let format = self.fence.converting_from;
        let (mut found, mut old_users) = (Found::new(format), None);
        for section in RECORDS {
            let mut last = String::new();
            while let Some(page) = self.next_page(section, &mut last).await? {
                for (key, value) in self.sound(&page) {
                    if key == USERS_KEY && tagged::decode::<Users>(value).is_none() {
                        old_users = Some(value.clone());
                    } else if old_prefix(key).is_some() || is_old_tombstone(key, value) {
                        // A value is a list of one part.
                        let ((job, nonce, _), part) = decode_start::<(_, _, u8)>(value)?;
                        found.add(job, nonce, part)?;
                    }
                }
            }
        }
        let ledgers = found.assemble();
        let mut users = old_users.as_ref().map_or(Ok(Users::default()), |old| users::of_etcd(format, old, seal))?;
        // An attempt that has converted any of them has left its count in the fence.
        let then = &mut self.fence.then;
        then.watermark = then.watermark.max(ledgers.watermark(&users));
        then.serial = then.serial.max(then.watermark.serial);
        let mut values = Vec::new();
        if let Some(old) = old_users {
            users.extend(users::published(format, &old, &ledgers)?);
            values.push((stored::USERS_KEY.into(), tagged::encode(&users)));
        }
        for Delta { job, parts } in ledgers.convert(Holder::Authority { merged_at: self.fence.merged_at })? {
            let pair = |part| (stored::etcd_key(job, &part), tagged::encode(&Delta { job, parts: vec![part] }));
            values.extend(parts.into_iter().map(pair));
        }
        self.put_all(values).await.map(|()| ledgers)
    }

    async fn copy_reports(&mut self, ledgers: &Ledgers) -> Result<(), Error> {
        let new_key = |key: &str| {
            let [_, job, nonce, round] = key.split('/').collect::<Vec<_>>()[..] else { return None };
            let job = ledgers.new_id(u64::from_str_radix(job, 16).ok()?, u32::from_str_radix(nonce, 16).ok()?)?;
            Some(stored::report_key(JobId(job), round.parse().ok()?))
        };
        let mut last = String::new();
        while let Some(page) = self.next_page(REPORTS, &mut last).await? {
            let reports = self.sound(&page).into_iter().filter_map(|(key, it)| Some((new_key(key)?, it.clone())));
            self.put_all(reports.collect()).await?;
        }
        Ok(())
    }

    async fn delete_old_keys(&mut self) -> Result<(), Error> {
        for section in RECORDS.into_iter().chain([REPORTS]) {
            let mut last = String::new();
            while let Some(page) = self.next_page(section, &mut last).await? {
                let prefixes: BTreeSet<String> = page.iter().filter_map(|it| old_prefix(&it.key)).collect();
                for batch in Vec::from_iter(prefixes).chunks(CHANGES_MAX) {
                    self.commit(Vec::new(), batch.into()).await?;
                }
            }
        }
        Ok(())
    }

    /// Reading renews the fence too, so that nobody takes this node for dead.
    async fn next_page(
        &mut self,
        (start, limit): (&str, usize),
        last: &mut String,
    ) -> Result<Option<Vec<Pair>>, Error> {
        self.commit(Vec::new(), Vec::new()).await?;
        let page = self.keys.page(start, last, limit).await?;
        Ok(page.last().map(|it| last.clone_from(&it.key)).map(|()| page))
    }

    /// A damaged value leaves etcd halted, so that a recovery takes what is missing from the nodes' disks.
    fn sound<'p>(&mut self, page: &'p [Pair]) -> Vec<(&'p str, &'p Bytes)> {
        let format = self.fence.converting_from;
        let sound: Vec<_> = page.iter().filter_map(|it| Some((it.key.as_str(), it.content(format)?))).collect();
        if sound.len() < page.len() {
            self.fence.then.halted.get_or_insert_with(|| "it had a damaged value".into());
        }
        sound
    }

    async fn put_all(&mut self, values: Vec<(String, Bytes)>) -> Result<(), Error> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for (key, value) in values {
            if batch.len() == CHANGES_MAX || bytes + value.len() > BYTES_MAX {
                self.commit(std::mem::take(&mut batch), Vec::new()).await?;
                bytes = 0;
            }
            bytes += value.len();
            batch.push((key, value));
        }
        self.commit(batch, Vec::new()).await
    }

    async fn commit(&mut self, put: Vec<(String, Bytes)>, delete: Vec<String>) -> Result<(), Error> {
        self.fence.step = random();
        self.swap(tagged::encode(&self.fence), put, delete).await
    }

    async fn swap(&mut self, leader: Bytes, mut put: Vec<(String, Bytes)>, delete: Vec<String>) -> Result<(), Error> {
        put.push((LEADER_KEY.into(), leader.clone()));
        if !self.keys.swap(&self.leader, put, delete).await? {
            return Err(Error::Overtaken);
        }
        self.leader.checked = Some(leader);
        Ok(())
    }
}

/// If a key is an old one of a job's, its part up to the nonce. No other key has eight hexadecimal digits as a part.
fn old_prefix(key: &str) -> Option<String> {
    let parts: Vec<&str> = key.split('/').collect();
    let nonce = parts.iter().position(|it| it.len() == 8 && it.bytes().all(|byte| byte.is_ascii_hexdigit()))?;
    Some(parts[..=nonce].join("/") + if nonce + 1 < parts.len() { "/" } else { "" })
}

fn is_old_tombstone(key: &str, value: &[u8]) -> bool {
    let is_converted = tagged::decode::<Delta>(value).is_some_and(|delta| tagged::encode(&delta) == value);
    key.starts_with("state/job-forgotten/") && !is_converted
}
