//! Hashing and remembering what is made of one repeated byte, so that a tile without data takes no time for each pixel.

use std::cell::RefCell;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use blake3::{CHUNK_LEN, Hash, Hasher};

/// A tiling has four sizes of tile, and a thread may work for several jobs.
const VALUES_KEPT: usize = 32;

/// The last few values of a pure function. Each thread has its own.
pub struct Memo<K, V>(RefCell<Vec<(K, V)>>);

impl<K: PartialEq, V: Clone> Memo<K, V> {
    /// One that remembers nothing yet.
    pub const fn empty() -> Self {
        Memo(RefCell::new(Vec::new()))
    }

    /// The value for a key, which `make` gives if it is not remembered.
    pub fn get(&self, key: K, make: impl FnOnce() -> V) -> V {
        if let Some((_, value)) = self.0.borrow().iter().rfind(|(known, _)| *known == key) {
            return value.clone();
        }
        let value = make();
        let mut known = self.0.borrow_mut();
        if known.len() == VALUES_KEPT {
            known.remove(0);
        }
        known.push((key, value.clone()));
        value
    }
}

/// The BLAKE3 hash of a `prefix` that is followed by `count` times one byte.
///
/// BLAKE3 is a tree over chunks of the input. A short prefix changes only the first chunk and the nodes above it, so their
/// siblings are remembered.
pub fn hash(prefix: &[u8], byte: u8, count: usize) -> Hash {
    thread_local!(static SIBLINGS: Memo<(u8, usize), Vec<ChainingValue>> = const { Memo::empty() });
    let length = prefix.len() + count;
    let mut hasher = Hasher::new();
    hasher.update(prefix);
    if length <= CHUNK_LEN || prefix.len() > CHUNK_LEN {
        return hasher.update(&vec![byte; count]).finalize();
    }
    let first = hasher.update(&[byte; CHUNK_LEN][prefix.len()..]).finalize_non_root();
    let siblings = SIBLINGS.with(|memo| memo.get((byte, length), || siblings(byte, length)));
    let (highest, lower) = siblings.split_last().expect("there is a second chunk");
    let left = lower.iter().fold(first, |left, right| hazmat::merge_subtrees_non_root(&left, right, Mode::Hash));
    hazmat::merge_subtrees_root(&left, highest, Mode::Hash)
}

/// The subtrees to the right of the first chunk and of each node above it, from the lowest up.
fn siblings(byte: u8, length: usize) -> Vec<ChainingValue> {
    let starts = std::iter::successors(Some(CHUNK_LEN), |start| Some(2 * start)).take_while(|&start| start < length);
    let subtree = |start: usize| {
        let content = vec![byte; start.min(length - start)];
        Hasher::new().set_input_offset(start as u64).update(&content).finalize_non_root()
    };
    starts.map(subtree).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_byte_has_the_hash_of_the_bytes_written_out() {
        let near_powers = (9..19).flat_map(|power| (1 << power) - 20..(1 << power) + 3).step_by(3);
        for count in near_powers.chain([0, 1, 3000, 5 * 1024 - 7, 511 * 77]) {
            for (prefix, byte) in [(&b""[..], 0), (b"a place", 0), (b"another", 0), (b"a place", 255), (&[7; 1500], 1)]
            {
                assert_eq!(hash(prefix, byte, count), blake3::hash(&[prefix, &vec![byte; count]].concat()));
            }
        }
    }
}
