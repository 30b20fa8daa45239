//! What a cluster with a store keeps there of its own history, so that no old disk and no recovery can fork it.
//!
//! One small object, the *arbiter*, has the identity and the watermark of the last change that may have been confirmed.
//! A leader raises it after etcd has committed a change and before anybody hears of that. It may only be raised along
//! one history, or by a later identity. So a leader whose etcd has gone backwards, or whose cluster has been recovered
//! elsewhere, is refused before it confirms anything.
//!
//! It also has the [backup](super::backup) of all that was committed up to there. A later identity takes that over in the
//! same write with which it stops the earlier one, and keeps it until it has imported it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::backup::Backup;
use super::watermark::{Terms, Watermark};
use crate::api::{Address, ClusterIdentity};
use crate::codec::tagged::{decode, encode};
use crate::codec::{DISK_VERSION, hash64};

/// The first lines of disk formats 6 and 7, whose checksums cover only the content. That of format 5 is the bare content.
const EARLIER_MARKS: [&[u8]; 2] = [b"arbiter 2\n", b"arbiter 7\n"];

/// An arbiter's first line, which a checksum of both and the content follow. It names the disk format, so that no earlier
/// release recovers from a backup of which it would drop a part.
fn mark(format: u8) -> Vec<u8> {
    format!("arbiter {format}\n").into()
}

/// The content of an object with this first line, if its checksum fits.
fn unseal<'a>(object: &'a [u8], mark: &[u8]) -> Option<&'a [u8]> {
    let (checksum, content) = object.strip_prefix(mark)?.split_first_chunk()?;
    let expected = if EARLIER_MARKS.contains(&mark) { hash64(&[content]) } else { hash64(&[mark, content]) };
    (*checksum == expected.to_le_bytes()).then_some(content)
}

/// Every transaction of etcd's carries them.
const RESTORED_EPOCHS_MAX: usize = 8;

/// The object that tells a store from any other.
pub const STORE_ID: &str = "id";

/// What is wrong with a store that lacks the cluster's id.
pub(crate) fn other_store(id: Option<u64>) -> String {
    let remedy = id.map(|id| {
        format!(
            ". Check where its URL leads on this machine. Only if the cluster's store was emptied or its id damaged, \
             write {id:016x} into its object seamline-state/{STORE_ID}"
        )
    });
    format!("it no longer has the objects of this cluster{}", remedy.unwrap_or_default())
}

/// The id in that object. An operator may have written it.
pub(crate) fn id_in(object: &[u8]) -> Option<u64> {
    let digits = str::from_utf8(object).ok()?.trim();
    u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16)
}

/// The arbiter's content.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attested {
    pub(crate) cluster: ClusterIdentity,
    pub(crate) watermark: Watermark,
    /// Those of earlier identities that a recovery still needs, oldest first, and then this identity's.
    #[serde(default)]
    pub(crate) backups: Vec<Backup>,
    /// A copy of the store's id, from which that is put back if it is lost.
    #[serde(default)]
    pub(crate) store: Option<u64>,
    /// What a node without a disk knows its cluster by. Earlier releases have left none.
    #[serde(default)]
    pub owner: Option<String>,
    /// A few of the [survivors](ClusterIdentity::survivors) on which this identity was founded.
    #[serde(default)]
    pub founders: Vec<Address>,
}

impl Attested {
    /// The latest identity that has had a leader.
    pub fn cluster(&self) -> &ClusterIdentity {
        &self.cluster
    }

    /// Whether it has all that was confirmed. One that an unfinished recovery has made does not.
    pub fn is_whole(&self) -> bool {
        self.backups.iter().any(|backup| !backup.is_partial)
    }

    /// Whether a later identity has gone on without this backup, as one does that is recovered without the store.
    pub fn is_unread_by(&self, later: &ClusterIdentity) -> bool {
        self.is_whole() && later.succeeds(&self.cluster) && !later.needs_backup && later.store_id.is_none()
    }

    /// Ties the identity of a recovery to this store, and notes what it will get from there.
    pub fn bequeath(&self, identity: &mut ClusterIdentity) {
        identity.store_id = self.store;
        if identity.needs_backup {
            let epochs = self.backups.iter().map(|backup| backup.name.epoch);
            let epochs = BTreeSet::from_iter(epochs.chain(self.cluster.restored_epochs.iter().copied()));
            identity.restored_epochs = epochs.into_iter().rev().take(RESTORED_EPOCHS_MAX).collect();
        }
    }

    fn seal(&self) -> Bytes {
        self.seal_as(DISK_VERSION)
    }

    fn seal_as(&self, format: u8) -> Bytes {
        let (mark, content) = (mark(format), encode(self));
        [&mark[..], &hash64(&[&mark, &content]).to_le_bytes(), &content].concat().into()
    }

    /// `None` if the object is damaged, or [of a later release](Self::has_later_format).
    pub fn open(object: &[u8]) -> Option<Attested> {
        let own = mark(DISK_VERSION);
        let content = EARLIER_MARKS.into_iter().chain([&own[..]]).find_map(|mark| unseal(object, mark));
        decode(content.unwrap_or(object))
    }

    /// Whether the object is a sound arbiter of a later disk format.
    pub fn has_later_format(object: &[u8]) -> bool {
        (DISK_VERSION + 1..=u8::MAX).any(|format| unseal(object, &mark(format)).is_some())
    }
}

/// A leader's request to raise the arbiter to what its etcd has committed.
#[derive(Clone, Debug)]
pub struct Attestation {
    pub(crate) attested: Attested,
    pub(crate) terms: Terms,
    pub(crate) is_recovering: bool,
    /// About what a new backup would take.
    pub backup_bytes: usize,
}

/// The arbiter's answer.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a ruling is never stored, and nearly always the large one")]
pub enum Ruling {
    /// It has the attestation, and this is its content.
    Accepted(Attested),
    /// It has something that the leader's etcd lacks, and this says what.
    Refused(String),
}

/// What a driver does about an attestation, given the arbiter's content.
#[derive(Clone, Debug, PartialEq)]
pub enum ArbiterStep {
    /// It writes this on the condition that the content is still the same, and then gives this answer.
    Write(Bytes, Ruling),
    /// It gives this answer, provided that it has just read the content.
    Answer(Ruling),
    /// The content is not an arbiter's.
    Damaged,
}

impl Attestation {
    /// The identity that makes it.
    pub fn cluster(&self) -> &ClusterIdentity {
        &self.attested.cluster
    }

    /// A missing arbiter may be made only in the cluster's own store. This tells that by its object [`STORE_ID`].
    pub fn check_store(&self, object: Option<&[u8]>) -> Result<(), String> {
        if object.and_then(id_in) == self.attested.store { Ok(()) } else { Err(other_store(self.attested.store)) }
    }

    /// Gives it its [`Attested::owner`].
    pub fn set_owner(&mut self, owner: String) {
        self.attested.owner = Some(owner);
    }

    /// Applies the arbiter's rule to its content, if it has any.
    pub fn step(&self, content: Option<&[u8]>) -> ArbiterStep {
        let Attested { cluster, watermark, owner, .. } = &self.attested;
        let refused = |evidence| ArbiterStep::Answer(Ruling::Refused(evidence));
        let Some(content) = content else { return self.write(Vec::new()) };
        let Some(last) = Attested::open(content) else { return ArbiterStep::Damaged };
        let is_ours = last.cluster.nonce == cluster.nonce;
        if last.cluster.succeeds(cluster) {
            refused(format!("the store says that the cluster has been recovered elsewhere, as {}", last.cluster))
        } else if !self.is_recovering && last.is_unread_by(cluster) {
            refused("the store has a backup that the last recovery went on without".into())
        } else if is_ours && last.watermark == *watermark && !last.backups.is_empty() {
            // A deposed leader gets here too, and the chunks of its own backup may be gone.
            if last.owner == *owner {
                return ArbiterStep::Answer(Ruling::Accepted(last));
            }
            let renamed = Attested { owner: owner.clone(), ..last };
            ArbiterStep::Write(renamed.seal(), Ruling::Accepted(renamed))
        } else if is_ours && !self.terms.include(*watermark, last.watermark) {
            refused(format!("the store has seen it commit transaction {}", last.watermark.serial))
        } else {
            self.write(last.backups)
        }
    }

    fn write(&self, mut backups: Vec<Backup>) -> ArbiterStep {
        backups.retain(|backup| self.is_recovering && backup.name.epoch != self.cluster().epoch());
        let mut attested = self.attested.clone();
        attested.backups.splice(..0, backups);
        ArbiterStep::Write(attested.seal(), Ruling::Accepted(attested))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::backup::BackupName;

    fn at(term: u64, serial: u64) -> Watermark {
        Watermark { serial, term }
    }

    fn attest(cluster: &ClusterIdentity, earlier: Option<Watermark>, watermark: Watermark) -> Attestation {
        let (mut terms, serial) = (Terms::default(), watermark.serial);
        earlier.into_iter().for_each(|last| terms.push(last));
        let backups = vec![Backup {
            name: BackupName { epoch: cluster.epoch(), serial },
            serial,
            chunks: Vec::new(),
            is_partial: false,
        }];
        let attested = Attested {
            cluster: cluster.clone(),
            watermark,
            backups,
            store: Some(7),
            owner: None,
            founders: Vec::new(),
        };
        Attestation { attested, terms, is_recovering: true, backup_bytes: 0 }
    }

    #[test]
    fn the_arbiter_moves_along_one_history_or_to_a_later_identity() {
        let first = ClusterIdentity::new(9);
        let second = first.successor(3, Vec::new());
        let is_refused = |step| matches!(step, ArbiterStep::Answer(Ruling::Refused(_)));
        let ArbiterStep::Write(content, ruling) = attest(&first, None, at(7, 10)).step(None) else { panic!() };
        let step = |attestation: Attestation| attestation.step(Some(&content));

        assert_eq!(step(attest(&first, None, at(7, 10))), ArbiterStep::Answer(ruling));
        assert!(matches!(step(attest(&first, Some(at(7, 10)), at(8, 12))), ArbiterStep::Write(..)));
        assert!(is_refused(step(attest(&first, None, at(7, 9)))));
        assert!(is_refused(step(attest(&first, Some(at(7, 9)), at(8, 50)))));

        let ArbiterStep::Write(recovered, _) = step(attest(&second, None, at(0, 0))) else { panic!("it is later") };
        assert!(is_refused(attest(&first, None, at(7, 11)).step(Some(&recovered))));
        assert_eq!(attest(&first, None, at(7, 11)).step(Some(b"other")), ArbiterStep::Damaged);
    }

    #[test]
    fn any_flipped_bit_or_lost_end_is_damage_and_the_first_format_still_opens() {
        let attestation = attest(&ClusterIdentity::new(9), None, at(7, 10));
        let sealed = attestation.attested.seal();
        for bit in 0..8 * sealed.len() {
            let mut flipped = sealed.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(attestation.step(Some(&flipped)), ArbiterStep::Damaged);
            assert_eq!(attestation.step(Some(&sealed[..bit / 8])), ArbiterStep::Damaged);
        }
        assert_eq!(Attested::open(&encode(&attestation.attested)), Some(attestation.attested));
    }

    #[test]
    fn an_arbiter_names_its_disk_format_and_only_earlier_ones_open() {
        let attested = attest(&ClusterIdentity::new(9), None, at(7, 10)).attested;
        let content = encode(&attested);
        for mark in EARLIER_MARKS {
            assert!(!attested.seal().starts_with(mark), "an earlier release would recover from it");
            let earlier = [mark, &hash64(&[&content]).to_le_bytes(), &content].concat();
            assert_eq!(Attested::open(&earlier).as_ref(), Some(&attested));
        }
        let later = attested.seal_as(DISK_VERSION + 1);
        assert!(Attested::open(&later).is_none() && Attested::has_later_format(&later));
        let misnamed = [&mark(DISK_VERSION + 1), &attested.seal()[mark(DISK_VERSION).len()..]].concat();
        assert!(!Attested::has_later_format(&misnamed) && !Attested::has_later_format(&attested.seal()));
    }

    #[test]
    fn a_backup_outlasts_unfinished_recoveries_and_goes_after_a_finished_one() {
        let first = ClusterIdentity::new(9);
        let second = first.successor(3, Vec::new());
        let third = second.successor(1, Vec::new());
        let mut content = None;
        for (cluster, serial, is_recovering, kept) in [
            (&first, 10, false, vec![10]),
            (&second, 0, true, vec![10, 0]),
            (&second, 4, true, vec![10, 4]),
            (&third, 1, true, vec![10, 4, 1]),
            (&third, 2, false, vec![2]),
        ] {
            let step = Attestation { is_recovering, ..attest(cluster, None, at(7, serial)) }.step(content.as_deref());
            let ArbiterStep::Write(written, Ruling::Accepted(attested)) = step else { panic!("{step:?}") };
            assert_eq!(attested.backups.iter().map(|backup| backup.serial).collect::<Vec<_>>(), kept);
            content = Some(written);
        }
    }
}
