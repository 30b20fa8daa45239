//! One key and its value in a file: a marker, a checksum, two lengths, the file's salt, the key, the value.
//!
//! The checksum covers all that follows it. The *salt* is a random number that no client knows. After damage the next
//! frame is searched for byte by byte, and without the salt a user's text inside a value could pass for one.

use bytes::Bytes;

use super::Key;
use crate::codec::tagged::{append, decode};

const MARKER: &[u8; 4] = b"sEaM";
const PREFIX_BYTES: usize = 24;

/// What goes before a value.
pub fn prefix(salt: u64, key: &Key, value: &[u8]) -> Bytes {
    let mut prefix = vec![0; PREFIX_BYTES];
    append(key, &mut prefix);
    let key_bytes = (prefix.len() - PREFIX_BYTES) as u32;
    prefix[..4].copy_from_slice(MARKER);
    prefix[8..12].copy_from_slice(&key_bytes.to_le_bytes());
    prefix[12..16].copy_from_slice(&(value.len() as u32).to_le_bytes());
    prefix[16..24].copy_from_slice(&salt.to_le_bytes());
    let mut sum = crc32fast::Hasher::new();
    sum.update(&prefix[8..]);
    sum.update(value);
    prefix[4..8].copy_from_slice(&sum.finalize().to_le_bytes());
    prefix.into()
}

pub struct Frame {
    pub key: Key,
    pub value: Bytes,
    pub offset: u64,
    pub length: u64,
}

/// The frame that starts at an offset, if it is whole.
pub fn at(salt: u64, file: &Bytes, offset: usize) -> Option<Frame> {
    let bytes = file.get(offset..).filter(|rest| rest.starts_with(MARKER))?;
    if *bytes.get(16..24)? != salt.to_le_bytes() {
        return None;
    }
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let value_start = PREFIX_BYTES + word(8)? as usize;
    let end = value_start + word(12)? as usize;
    if crc32fast::hash(bytes.get(8..end)?) != word(4)? {
        return None;
    }
    let (key, value) = (decode(&bytes[PREFIX_BYTES..value_start])?, file.slice(offset + value_start..offset + end));
    Some(Frame { key, value, offset: offset as u64, length: end as u64 })
}

/// Every whole frame of a file. Damage costs only the frames that it touches.
pub fn all(salt: u64, file: &Bytes) -> Vec<Frame> {
    let (mut frames, mut offset) = (Vec::new(), 0);
    while offset < file.len() {
        let frame = at(salt, file, offset);
        offset += frame.as_ref().map_or(1, |frame| frame.length as usize);
        frames.extend(frame);
    }
    frames
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::JobId;
    use crate::job::ledger::PartName;

    #[test]
    fn a_flipped_bit_or_a_torn_end_costs_only_its_own_frame() {
        let key = |round| Key::Ledger { job: JobId(1), part: PartName::Round(round) };
        // R20: the values contain the marker and a whole frame, to mislead the search for the next one.
        let (salt, guessed_salt) = (7, 0);
        let value = &[b"..sEaM..", &prefix(guessed_salt, &Key::Users(100, 0), b"forged")[..], b"forged.."].concat()[..];
        let frame = |round| [&prefix(salt, &key(round), value)[..], value].concat();
        let frames: Vec<Vec<u8>> = (0..3).map(frame).collect();
        let (file, length) = (frames.concat(), frames[0].len());
        let keys = |file: Vec<u8>| all(salt, &file.into()).into_iter().map(|frame| frame.key).collect::<Vec<_>>();
        for bit in 0..file.len() * 8 {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let others: Vec<Key> = (0..3).filter(|&round| round as usize != bit / 8 / length).map(key).collect();
            assert_eq!(keys(damaged), others, "bit {bit}");
        }
        for end in 0..=file.len() {
            assert_eq!(keys(file[..end].to_vec()), (0..(end / length) as u32).map(key).collect::<Vec<_>>());
        }
    }
}
