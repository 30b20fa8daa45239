//! Writes a node's segments again. Uploads lie in files of their own, which stay as they are.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use seamline_protocol::stored::{self, SegmentId, tagged};
use seamline_protocol::{Epoch, RESCUED_SHARD, Users, UsersVersion};

use crate::format4::{Head, Key, RunId, ShardId, ShardResult};
use crate::ledgers::{Found, Holder, Ledgers};
use crate::{Error, Format, Seal, by_names, decode, decode_start, hash64, random, users};

/// A node reads a segment whole, so the records are spread over files of about this size.
const RECORDS_FILE_BYTES: usize = 4 << 20;

/// The shard under which both old formats kept rescued reports.
const OLD_RESCUED_SHARD: u32 = 1 << 20;

/// The old segments in a folder, oldest first.
pub fn list(files: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = match fs::read_dir(files) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|ending| ending == "log"));
    paths.sort();
    Ok(paths)
}

/// Writes all that the `old` segments hold into a folder, and syncs the files. `identity` is the disk's latest epoch.
pub fn convert(
    format: Format,
    old: &[PathBuf],
    to: &Path,
    identity: Epoch,
    holder: Holder,
    seal: Seal,
) -> Result<(), Error> {
    let (mut found, mut users, mut epoch) = (Found::new(format), Users::default(), Epoch::default());
    for path in old {
        for (key, value) in frames(format, path, identity)? {
            match key {
                Key::Ledger { job, nonce } => found.add(job, nonce, &value)?,
                Key::Users => _ = users.merge(&users::of_mirror(format, &value, seal)?),
                // What no leader of the latest epoch has checked stays in an earlier one, and so gets imported.
                Key::Checked(recoveries, nonce) => epoch = epoch.max(Epoch { recoveries, nonce }),
                _ => {}
            }
        }
    }
    let ledgers = found.assemble();
    let mut writer = Writer { folder: to, epoch, number: 0, values: Vec::new() };
    if let Holder::Mirror = holder {
        writer.values.push((stored::Key::Watermark(ledgers.watermark(&users)), Bytes::new()));
    }
    if users.rows().len() > 0 {
        let UsersVersion { rows, digest } = users.version();
        writer.values.push((stored::Key::Users(rows, digest), tagged::encode(&users)));
    }
    let mut bytes = 0;
    for stored::Delta { job, parts } in ledgers.convert(holder)? {
        for part in parts {
            let value = tagged::encode(&part);
            bytes += value.len();
            writer.values.push((stored::Key::Ledger { job, part: part.name() }, value));
            if bytes > RECORDS_FILE_BYTES {
                bytes = 0;
                writer.finish_segment()?;
            }
        }
    }
    writer.finish_segment()?;
    for path in old {
        for (key, value) in frames(format, path, identity)? {
            writer.add_copy(&ledgers, key, value)?;
        }
        writer.finish_segment()?;
    }
    Ok(())
}

/// Every whole frame of an old segment. Damage costs only the frames that it touches.
fn frames(format: Format, path: &Path, identity: Epoch) -> Result<Vec<(Key, Bytes)>, Error> {
    let salt = path.file_stem().and_then(|stem| u64::from_str_radix(stem.to_str()?.split_once('-')?.1, 16).ok());
    let salt = salt.map_or(Vec::new(), |salt| salt.to_le_bytes().into());
    let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
    let file = Bytes::from(fs::read(path).map_err(named)?);
    let (mut frames, mut rest) = (Vec::new(), &file[..]);
    while !rest.is_empty() {
        let Some((key, value, after)) = frame(rest, &salt) else {
            rest = &rest[1..];
            continue;
        };
        let key = match (format, key) {
            // Format 3 noted only the number of recoveries.
            (Format::V3, [3, recoveries @ ..]) => {
                let recoveries = decode(recoveries)?;
                Key::Checked(recoveries, if recoveries == identity.recoveries { identity.nonce } else { 0 })
            }
            _ => decode_start(key)?.0,
        };
        frames.push((key, file.slice_ref(value)));
        rest = after;
    }
    Ok(frames)
}

/// The key and the value of the frame that begins here, and what follows it. Format 3 has an empty salt.
fn frame<'a>(bytes: &'a [u8], salt: &[u8]) -> Option<(&'a [u8], &'a [u8], &'a [u8])> {
    let word = |bytes: &'a [u8]| bytes.split_first_chunk().map(|(word, rest)| (u32::from_le_bytes(*word), rest));
    let (checksum, checked) = word(bytes.strip_prefix(b"sEaM")?)?;
    let (key_bytes, rest) = word(checked)?;
    let (value_bytes, rest) = word(rest)?;
    let (key, rest) = rest.strip_prefix(salt)?.split_at_checked(key_bytes as usize)?;
    let (value, rest) = rest.split_at_checked(value_bytes as usize)?;
    (crc32fast::hash(&checked[..checked.len() - rest.len()]) == checksum).then_some((key, value, rest))
}

struct Writer<'a> {
    folder: &'a Path,
    epoch: Epoch,
    number: u64,
    values: Vec<(stored::Key, Bytes)>,
}

impl Writer<'_> {
    /// Decisions are left out, since only the job's own engine could use them.
    fn add_copy(&mut self, ledgers: &Ledgers, key: Key, value: Bytes) -> Result<(), Error> {
        match key {
            Key::Entry { of, round, form } => {
                for job in ledgers.owners(of.run, None) {
                    let of = by_names(&ShardId { run: RunId { job, ..of.run }, ..of })?;
                    self.values.push((stored::Key::Entry { of, round, form: by_names(&form)? }, value.clone()));
                }
            }
            Key::Result(of) => self.add_result(ledgers, of, &value)?,
            Key::Uploader(blob) => {
                self.values.push((stored::Key::Uploader(by_names(&blob)?), tagged::encode(&decode::<u64>(&value)?)));
            }
            Key::Ledger { .. } | Key::Users | Key::Checked(..) | Key::Decision => {}
        }
        Ok(())
    }

    fn add_result(&mut self, ledgers: &Ledgers, of: ShardId, value: &[u8]) -> Result<(), Error> {
        let (head, checksum, content): (Head, u64, Bytes) = decode(value)?;
        let name = postcard::to_stdvec(&of).expect("numbers can be encoded");
        if hash64(&[&name[..], &content].concat()) != checksum {
            return Ok(());
        }
        let result: stored::ShardResult = by_names(&decode::<ShardResult>(&content)?)?;
        let (attempt, shard, rounds) = match of.shard {
            OLD_RESCUED_SHARD => (u32::MAX, RESCUED_SHARD, None),
            shard => (of.run.attempt, shard, Some(head.round + 1)),
        };
        for job in ledgers.owners(of.run, rounds) {
            let of = by_names(&ShardId { run: RunId { job, attempt }, shard })?;
            self.values.push((stored::Key::Result(of), result.seal(of, by_names(&head)?).bytes));
        }
        Ok(())
    }

    fn finish_segment(&mut self) -> io::Result<()> {
        if self.values.is_empty() {
            return Ok(());
        }
        self.number += 1;
        let id = SegmentId { number: self.number, salt: random() };
        let mut file = BufWriter::new(File::create_new(self.folder.join(stored::file_name(self.epoch, id)))?);
        for (key, value) in self.values.drain(..) {
            file.write_all(&stored::frame_prefix(id.salt, &key, &value))?;
            file.write_all(&value)?;
        }
        file.into_inner()?.sync_all()
    }
}
