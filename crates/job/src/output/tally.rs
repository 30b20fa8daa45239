//! How many pixels each class has in some part of a map, and where they lie on average.
//!
//! All of it is sums of integers. So parts add up in any order, and an update subtracts the tiles that it replaces.

use bytes::Bytes;
use seamline_model::{LABELS_MAX, Label, Rect};

/// A class's pixels, and the sums of their rows and of their columns.
type Moments = [u128; 3];

/// The moments of each label.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Tally(Vec<Moments>);

impl Default for Tally {
    fn default() -> Tally {
        Tally(vec![Moments::default(); LABELS_MAX])
    }
}

impl Tally {
    /// An [encoded](Tally::encode) one has no more bytes.
    pub const BYTES_MAX: usize = 2 + LABELS_MAX * (1 + 3 * 19);

    /// That of a tile's labels, without the one that stands for no data.
    pub fn of(tile: Rect, labels: &[Label], hole: Option<Label>) -> Tally {
        let mut local = [[0u64; 3]; LABELS_MAX];
        for (y, row) in (0..).zip(labels.chunks_exact(tile.width)) {
            let mut start = 0;
            while start < row.len() {
                let length = run_length(&row[start..]);
                let (sums, pixels) = (&mut local[usize::from(row[start])], length as u64);
                *sums =
                    [sums[0] + pixels, sums[1] + pixels * y, sums[2] + pixels * (2 * start as u64 + pixels - 1) / 2];
                start += length;
            }
        }
        hole.into_iter().for_each(|hole| local[usize::from(hole)] = [0; 3]);
        let placed = |[pixels, rows, columns]: Moments| {
            [pixels, rows + pixels * u128::from(tile.top), columns + pixels * u128::from(tile.left)]
        };
        Tally(local.iter().map(|sums| placed(sums.map(u128::from))).collect())
    }

    pub fn add(&mut self, other: &Tally) {
        self.combine(other, u128::wrapping_add);
    }

    pub fn subtract(&mut self, other: &Tally) {
        self.combine(other, u128::wrapping_sub);
    }

    fn combine(&mut self, other: &Tally, operation: fn(u128, u128) -> u128) {
        for (own, other) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *own = operation(*own, *other);
        }
    }

    /// Each label that occurs, with its moments.
    pub fn classes(&self) -> impl Iterator<Item = (Label, Moments)> {
        (0..=Label::MAX).zip(self.0.iter().copied()).filter(|(_, [pixels, ..])| *pixels > 0)
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&Vec::from_iter(self.classes())).expect("it is plain data").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Tally> {
        let mut tally = Tally::default();
        for (label, moments) in postcard::from_bytes::<Vec<(Label, Moments)>>(bytes).ok()? {
            tally.0[usize::from(label)] = moments;
        }
        Some(tally)
    }
}

/// How many labels equal the first. It compares eight at a time.
fn run_length(labels: &[Label]) -> usize {
    let (words, rest) = labels.as_chunks::<8>();
    let first = u64::from_le_bytes([labels[0]; 8]);
    for (number, word) in words.iter().enumerate() {
        let differences = u64::from_le_bytes(*word) ^ first;
        if differences != 0 {
            return 8 * number + differences.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + rest.iter().take_while(|&&label| label == labels[0]).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_any_length_give_the_sums_of_their_pixels() {
        for width in 1..40 {
            let tile = Rect { top: 1 << 30, left: 77, height: 9, width };
            let labels = Vec::from_iter((0..tile.area()).map(|i| [3, 255, 0, 200][i * i / 190 % 4]));
            let mut expected = Tally::default();
            for (i, &label) in labels.iter().enumerate().filter(|(_, label)| **label != 255) {
                let (sums, row, column) = (&mut expected.0[usize::from(label)], i / width, i % width);
                *sums = [sums[0] + 1, sums[1] + (row as u128 + (1 << 30)), sums[2] + (column as u128 + 77)];
            }
            assert_eq!(Tally::decode(&Tally::of(tile, &labels, Some(255)).encode()), Some(expected));
        }
    }
}
