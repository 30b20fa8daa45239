//! A value, written as a change to the one before it.
//!
//! From one round to the next a tile often changes only one end of a border or an output: the labels stay while their
//! receipt changes, or the pixels' messages stay while the coarse ones change. So the log leaves out the bytes with which
//! both values begin and end. A general delta coder saves no more, since the parts that do change are compressed.
//!
//! An output may also repeat its record's borders, as that of a labeling does. A border then *quotes* the output instead.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How many bytes two values share at their start, and of the others at their end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Overlap {
    prefix: usize,
    suffix: usize,
}

/// No suffix is so long. In a quotation it is this plus the place in the output, and the prefix is the length.
const QUOTATION: usize = 1 << 34;

/// A quotation follows so many bytes of the border, and has at least so many.
const QUOTED_FROM: usize = 3;
const QUOTED_MIN: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Patch {
    overlap: Overlap,
    middle: Bytes,
}

impl Overlap {
    pub fn of(old: &[u8], new: &[u8]) -> Overlap {
        let is_same = |(old, new): &(&u8, &u8)| old == new;
        let prefix = old.iter().zip(new).take_while(is_same).count();
        let suffix = old[prefix..].iter().rev().zip(new[prefix..].iter().rev()).take_while(is_same).count();
        Overlap { prefix, suffix }
    }

    /// The patch that leads to `new`, which has this overlap with the old value.
    pub fn patch(self, new: &Bytes) -> Patch {
        Patch { overlap: self, middle: new.slice(self.prefix..new.len() - self.suffix) }
    }
}

impl Patch {
    /// A patch that needs no old value.
    pub fn whole(value: &Bytes) -> Patch {
        Overlap::default().patch(value)
    }

    /// This patch of a `border`, or one that quotes the `output` if that is shorter.
    pub fn or_quoting(self, border: &[u8], output: &[u8]) -> Patch {
        let words = border.get(QUOTED_FROM..QUOTED_FROM + QUOTED_MIN).filter(|_| self.middle.len() > QUOTED_MIN);
        let Some(start) = words.and_then(|words| memchr::memmem::find(output, words)) else { return self };
        let length = border[QUOTED_FROM..].iter().zip(&output[start..]).take_while(|(own, other)| own == other).count();
        let middle = [&border[..QUOTED_FROM], &border[QUOTED_FROM + length..]].concat();
        let overlap = Overlap { prefix: length, suffix: QUOTATION + start };
        if middle.len() < self.middle.len() { Patch { overlap, middle: middle.into() } } else { self }
    }

    /// [`Patch::apply`] for a border, whose record has this new `output`.
    pub fn apply_to_border(&self, old: &[u8], output: &[u8]) -> Option<Bytes> {
        let Some(start) = self.overlap.suffix.checked_sub(QUOTATION) else { return self.apply(old) };
        let (before, after) = self.middle.split_at_checked(QUOTED_FROM)?;
        Some([before, output.get(start..)?.get(..self.overlap.prefix)?, after].concat().into())
    }

    /// The new value, unless the old one is too short to be the one that the patch was made for.
    pub fn apply(&self, old: &[u8]) -> Option<Bytes> {
        let (prefix, rest) = old.split_at_checked(self.overlap.prefix)?;
        let suffix = &rest[rest.len().checked_sub(self.overlap.suffix)?..];
        if prefix.is_empty() && suffix.is_empty() {
            return Some(self.middle.clone());
        }
        Some([prefix, &self.middle, suffix].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_border_that_the_output_repeats_is_logged_once() {
        let end = Vec::from_iter(0..200);
        let (border, output) = (Bytes::from([b"ab", &end[..], b"cd"].concat()), [b"labels", &end[..]].concat());
        let patch = Patch::whole(&border).or_quoting(&border, &output);
        assert_eq!((patch.middle.len(), patch.apply_to_border(b"old", &output)), (5, Some(border)));
        assert_eq!(patch.apply_to_border(b"old", b"labels"), None);
    }

    #[test]
    fn a_patch_has_only_what_lies_between_the_shared_ends() {
        let cases = [
            ("", "new", "new"),
            ("same", "same", ""),
            ("1:labels", "12:labels", "2"),
            ("pixels+coarse", "pixels", ""),
            ("aaa", "aaaaa", "aa"),
            ("old", "", ""),
        ];
        for (old, new, middle) in cases {
            let patch = Overlap::of(old.as_bytes(), new.as_bytes()).patch(&Bytes::from(new));
            assert_eq!((patch.apply(old.as_bytes()), patch.middle), (Some(new.into()), middle.into()));
        }
        assert_eq!(Overlap::of(b"same", b"same").patch(&Bytes::from("same")).apply(b"sam"), None);
    }
}
