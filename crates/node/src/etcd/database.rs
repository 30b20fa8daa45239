//! Reads from a stopped member's database how much of the log it has applied.
//!
//! etcd skips that many entries, whatever they are. So if all logs have lost their ends, a member must not start: it
//! would skip the new entries that take their place. The file is bbolt's, a B+ tree of buckets which are B+ trees too.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

const MAGIC: u64 = 0xED0C_DAED;
/// The length of a page's header, of each of its elements, and of a bucket's header.
const HEADER: usize = 16;
const BRANCH: u64 = 1;
const DEPTH_MAX: usize = 8;
/// The buckets that are read here are small, so anything longer is damage.
const PAGE_BYTES_MAX: u64 = 1 << 20;

/// The index of the last entry that the database in etcd's data folder has applied, unless it cannot be read.
pub fn applied_index(data: &Path) -> Option<u64> {
    let file = File::open(data.join("member/snap/db")).ok()?;
    let page_bytes = number(&read(&file, 0, 80)?, 24, 4)?;
    // Of the two first pages, the one with the later transaction names the root.
    let root_of = |offset| {
        let meta = read(&file, offset, 80).filter(|meta| number(meta, 16, 4) == Some(MAGIC))?;
        Some((number(&meta, 64, 8)?, number(&meta, 32, 8)?))
    };
    let (_, root) = root_of(0).max(root_of(page_bytes))?;
    let tree = Tree { file, page_bytes };
    let bucket = tree.find(tree.page(root)?, b"meta")?;
    let page = match number(&bucket, 0, 8)? {
        0 => bucket.get(HEADER..)?.to_vec(),
        root => tree.page(root)?,
    };
    Some(u64::from_be_bytes(tree.find(page, b"consistent_index")?.try_into().ok()?))
}

struct Tree {
    file: File,
    page_bytes: u64,
}

impl Tree {
    /// A page with those that it overflows into.
    fn page(&self, id: u64) -> Option<Vec<u8>> {
        let offset = id.checked_mul(self.page_bytes)?;
        let overflow = number(&read(&self.file, offset, HEADER as u64)?, 12, 4)?;
        read(&self.file, offset, (overflow + 1).checked_mul(self.page_bytes)?)
    }

    /// The value of a key in the tree under a page.
    fn find(&self, mut page: Vec<u8>, wanted: &[u8]) -> Option<Vec<u8>> {
        for _ in 0..DEPTH_MAX {
            let is_branch = number(&page, 8, 2)? == BRANCH;
            // An element has the offset and the length of its key. Those of a leaf come after four bytes of flags.
            let key_of = |element: usize| {
                let fields = if is_branch { element } else { element + 4 };
                let start = element + number(&page, fields, 4)? as usize;
                let end = start + number(&page, fields + 4, 4)? as usize;
                Some((page.get(start..end)?, element, end))
            };
            let elements = (1..=number(&page, 10, 2)? as usize).map_while(|place| key_of(place * HEADER));
            let (key, element, end) = elements.take_while(|&(key, ..)| key <= wanted).last()?;
            if !is_branch {
                let value = page.get(end..end + number(&page, element + 12, 4)? as usize)?;
                return (key == wanted).then(|| value.to_vec());
            }
            page = self.page(number(&page, element + 8, 8)?)?;
        }
        None
    }
}

fn read(file: &File, offset: u64, length: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length.min(PAGE_BYTES_MAX) as usize];
    file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
}

/// The little-endian number of so many bytes at an offset.
fn number(bytes: &[u8], offset: usize, length: usize) -> Option<u64> {
    Some(bytes.get(offset..offset + length)?.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}
