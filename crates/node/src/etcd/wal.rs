//! Reads a member's Raft log from etcd's write-ahead log (WAL), since etcd answers nobody while it has no quorum.
//!
//! The format is the same from etcd 3.4 on. A file is a series of frames: a length of 8 bytes, a protobuf `Record`, and
//! padding to a multiple of 8. Each record has the CRC-32C of all the data so far.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use prost::Message;
use seamline_protocol::voters::{Log, MemberId, Position, Voters};

use crate::machine::random;

/// Far more than etcd lets a request have. A greater length is damage.
const RECORD_BYTES_MAX: u64 = 16 << 20;

/// What the WAL of one member holds, up to the first record that is torn or damaged.
#[derive(Default)]
pub struct Wal {
    folder: PathBuf,
    member: MemberId,
    state: HardState,
    snapshots: Vec<Snapshot>,
    /// Without their data, except for changes of membership.
    entries: Vec<Entry>,
    /// The file and the offset at which the sound records end, and the checksum so far.
    end: (PathBuf, u64),
    checksum: u32,
}

impl Wal {
    /// Reads the WAL in etcd's data folder.
    pub fn read(data: &Path) -> io::Result<Wal> {
        let mut wal = Wal { folder: data.join("member"), ..Wal::default() };
        for path in wal.files()? {
            if !wal.read_file(&path)? {
                break;
            }
        }
        if wal.member == 0 {
            return Err(io::Error::other("the log does not say whose it is"));
        }
        Ok(wal)
    }

    /// What the member would know if it started now.
    pub fn log(&self) -> io::Result<Log> {
        let snapshot = self.snapshot();
        let mut members = self.members_at(&snapshot)?;
        let mut log = Log {
            member: self.member,
            position: self.position(),
            voters: members.voters(),
            former: None,
            pending: Vec::new(),
            horizon: self.horizon(),
        };
        for entry in self.entries.iter().filter(|entry| entry.index > snapshot.index && entry.kind == CONF_CHANGE) {
            let before = members.voters();
            members.apply(entry)?;
            if members.voters() == before {
                continue;
            }
            // The first members are in entries of term 1, which count as committed from the start.
            if entry.term == 1 || entry.index <= self.state.commit {
                log.former = (entry.term > 1 && entry.index == self.state.commit).then_some(before);
                log.voters = members.voters();
            } else {
                log.pending.push(members.voters());
            }
        }
        Ok(log)
    }

    /// The last committed change of voters but one. If the files hold none, it lies before their first entry.
    fn horizon(&self) -> (u64, u64) {
        let may_change_voters = |entry: &&Entry| {
            let change = ConfChange::decode(&entry.data[..]).unwrap_or_default();
            entry.kind == CONF_CHANGE && entry.index <= self.state.commit && change.kind != ADD_LEARNER
        };
        let snapshot = self.snapshot();
        match self.entries.iter().rev().filter(may_change_voters).nth(1).or(self.entries.first()) {
            Some(entry) if self.entries.last().is_some_and(|last| last.index >= snapshot.index) => {
                (entry.term, entry.index)
            }
            _ => (snapshot.term, snapshot.index),
        }
    }

    /// Changes a copy of a member's data so that `--force-new-cluster` serves every entry of its log.
    pub fn prepare_to_run_alone(self) -> io::Result<()> {
        self.commit_all()?;
        let has_no_vote = |log: Log| log.memberships().last().is_some_and(|voters| !voters.contains(&log.member));
        if self.log().is_ok_and(has_no_vote) { self.give_to_stranger() } else { Ok(()) }
    }

    /// Marks every entry as committed, for `--force-new-cluster` drops the others, and clients may have seen them.
    fn commit_all(&self) -> io::Result<()> {
        let (path, offset) = &self.end;
        for later in self.files()?.iter().filter(|other| *other > path) {
            fs::remove_file(later)?;
        }
        let position = self.position();
        let data = HardState { term: position.term, commit: position.last_index, ..self.state }.encode_to_vec();
        let record = Record { kind: STATE, checksum: crc32c::crc32c_append(self.checksum, &data), data };
        let file = OpenOptions::new().write(true).open(path)?;
        file.set_len(*offset)?;
        file.write_all_at(&record.frame(), *offset)
    }

    /// Makes it the log of a member that no entry names, which `--force-new-cluster` adds as the only voter. A learner
    /// would stay one, and a removed member would stop at its removal.
    fn give_to_stranger(&self) -> io::Result<()> {
        let stranger = Metadata { member: random() | 1 }.encode_to_vec();
        let mut checksum = 0;
        for path in self.files()? {
            let mut old = BufReader::new(File::open(&path)?);
            fs::remove_file(&path)?;
            let mut new = BufWriter::new(File::create(&path)?);
            while let Frame::Whole { record, .. } = Frame::read(&mut old)? {
                let Record { kind, mut data, .. } = Record::decode(&record[..])?;
                if kind == METADATA {
                    // Of two values for one field, protobuf takes the later.
                    data.extend(&stranger);
                }
                checksum = crc32c::crc32c_append(checksum, &data);
                new.write_all(&Record { kind, checksum, data }.frame())?;
            }
            new.flush()?;
        }
        Ok(())
    }

    fn files(&self) -> io::Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(self.folder.join("wal"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "wal") {
                files.push(path);
            }
        }
        files.sort();
        Ok(files)
    }

    /// Takes in the records of one file, and says whether all were sound.
    fn read_file(&mut self, path: &Path) -> io::Result<bool> {
        let mut file = BufReader::new(File::open(path)?);
        let mut offset = 0;
        loop {
            match Frame::read(&mut file)? {
                Frame::Whole { record, bytes } if self.take(&record).is_some() => offset += bytes,
                Frame::End => return Ok(true),
                _ => return Ok(false),
            }
            self.end = (path.into(), offset);
        }
    }

    /// Takes in one record, unless it is damaged.
    fn take(&mut self, bytes: &[u8]) -> Option<()> {
        let Record { kind, checksum, data } = Record::decode(bytes).ok()?;
        let is_first = self.member == 0 && kind == CHECKSUM;
        if !is_first && checksum != crc32c::crc32c_append(self.checksum, &data) {
            return None;
        }
        match kind {
            METADATA => self.member = Metadata::decode(&data[..]).ok()?.member,
            STATE => self.state = HardState::decode(&data[..]).ok()?,
            SNAPSHOT => self.snapshots.push(Snapshot::decode(&data[..]).ok()?),
            ENTRY => {
                let mut entry = Entry::decode(&data[..]).ok()?;
                if entry.kind != CONF_CHANGE {
                    entry.data = Vec::new();
                }
                // A new leader overwrites what was not committed, and a snapshot from a leader leaves a gap.
                self.entries.truncate(self.entries.partition_point(|earlier| earlier.index < entry.index));
                if self.entries.last().is_some_and(|last| last.index + 1 < entry.index) {
                    self.entries.clear();
                }
                self.entries.push(entry);
            }
            _ => {}
        }
        self.checksum = checksum;
        Some(())
    }

    /// The snapshot that etcd would start from. It skips one that is ahead of the commit index.
    fn snapshot(&self) -> Snapshot {
        self.snapshots.iter().rfind(|snapshot| snapshot.index <= self.state.commit).cloned().unwrap_or_default()
    }

    fn position(&self) -> Position {
        let snapshot = self.snapshot();
        let (last_term, last_index) = match self.entries.last() {
            Some(entry) if entry.index > snapshot.index => (entry.term, entry.index),
            _ => (snapshot.term, snapshot.index),
        };
        Position { term: self.state.term.max(last_term), last_term, last_index }
    }

    fn members_at(&self, snapshot: &Snapshot) -> io::Result<ConfState> {
        if snapshot.members.is_some() || snapshot.index == 0 {
            return Ok(snapshot.members.clone().unwrap_or_default());
        }
        // etcd 3.4 has them only in the snapshot's own file.
        let path = self.folder.join(format!("snap/{:016x}-{:016x}.snap", snapshot.term, snapshot.index));
        let file = SnapshotFile::decode(&fs::read(path)?[..])?;
        let members = file.snapshot.and_then(|snapshot| snapshot.metadata?.members);
        members.ok_or_else(|| io::Error::other("the snapshot names no members"))
    }
}

/// What comes next in a file.
enum Frame {
    /// An encoded record, and how many bytes of the file it took.
    Whole {
        record: Vec<u8>,
        bytes: u64,
    },
    Torn,
    End,
}

impl Frame {
    fn read(file: &mut impl Read) -> io::Result<Frame> {
        let mut can_fill = |buffer: &mut [u8]| match file.read_exact(buffer) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            outcome => outcome.map(|()| true),
        };
        let mut header = [0; 8];
        if !can_fill(&mut header)? || header == [0; 8] {
            return Ok(Frame::End);
        }
        let length = u64::from_le_bytes(header) & (u64::MAX >> 8);
        let padding = if header[7] >= 0x80 { u64::from(header[7] & 7) } else { 0 };
        if length > RECORD_BYTES_MAX {
            return Ok(Frame::Torn);
        }
        let mut record = vec![0; (length + padding) as usize];
        if !can_fill(&mut record)? {
            return Ok(Frame::Torn);
        }
        record.truncate(length as usize);
        Ok(Frame::Whole { record, bytes: 8 + length + padding })
    }
}

impl Record {
    /// The record as a file has it.
    fn frame(&self) -> Vec<u8> {
        let mut record = self.encode_to_vec();
        let length = record.len() as u64;
        let padding = length.next_multiple_of(8) - length;
        let header = if padding == 0 { length } else { length | (0x80 | padding) << 56 };
        record.resize((length + padding) as usize, 0);
        [&header.to_le_bytes()[..], &record].concat()
    }
}

impl ConfState {
    fn voters(&self) -> Voters {
        self.voters.iter().copied().collect()
    }

    /// Applies a change as etcd does, which ignores the promotion of a member that is no learner by then.
    fn apply(&mut self, entry: &Entry) -> io::Result<()> {
        let ConfChange { kind, member } = ConfChange::decode(&entry.data[..])?;
        match kind {
            ADD_VOTER if entry.term == 1 || self.learners.contains(&member) => {
                self.learners.retain(|&other| other != member);
                self.voters.push(member);
            }
            ADD_LEARNER => self.learners.push(member),
            REMOVE => {
                self.learners.retain(|&other| other != member);
                self.voters.retain(|&other| other != member);
            }
            _ => {}
        }
        Ok(())
    }
}

// What follows is the part that we need of etcd's `walpb`, `snappb` and `raftpb`.

// The kinds of record.
const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

// The kind of entry that changes the membership, and the kinds of change.
const CONF_CHANGE: i32 = 1;
const ADD_VOTER: i32 = 0;
const REMOVE: i32 = 1;
const ADD_LEARNER: i32 = 3;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member: u64,
}

#[derive(Clone, Copy, Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes, tag = "4")]
    data: Vec<u8>,
}

#[derive(Message)]
struct ConfChange {
    #[prost(int32, tag = "2")]
    kind: i32,
    #[prost(uint64, tag = "3")]
    member: u64,
}

#[derive(Clone, Message)]
struct ConfState {
    #[prost(uint64, repeated, tag = "1")]
    voters: Vec<u64>,
    #[prost(uint64, repeated, tag = "2")]
    learners: Vec<u64>,
}

#[derive(Clone, Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(message, tag = "3")]
    members: Option<ConfState>,
}

#[derive(Message)]
struct SnapshotFile {
    #[prost(message, tag = "2")]
    snapshot: Option<RaftSnapshot>,
}

#[derive(Message)]
struct RaftSnapshot {
    #[prost(message, tag = "2")]
    metadata: Option<SnapshotMetadata>,
}

#[derive(Message)]
struct SnapshotMetadata {
    #[prost(message, tag = "1")]
    members: Option<ConfState>,
}
