//! What a tile sends to its seams.

use seamline_model::{Label, Side};

use super::Tile;
use crate::cell::{Cell, Message};

impl Tile<'_> {
    /// The sum of the seam messages at these labels.
    pub fn sent(&self, labels: &[Label]) -> i64 {
        let mut sum = 0;
        for Cell { palette, rim, .. } in self.cells.iter().filter(|cell| !cell.rim.stubs.is_empty()) {
            for (stub, sent) in rim.stubs.iter().zip(rim.sent.chunks_exact(palette.len())) {
                let (y, x) = self.layout.along(stub.side, stub.edge);
                sum += i64::from(sent[palette.plane(labels[y * self.layout.width + x])]);
            }
        }
        sum
    }

    /// Gives `take` each edge of a seam, with the message that the last [proof](Tile::prove) sent to it. Or it gives the
    /// `least` message that loses nothing against the edge's multipliers.
    pub fn seam_messages(&self, side: Side, least: bool, take: &mut dyn FnMut(usize, Message<'_>)) {
        let mut lows = Vec::new();
        for Cell { palette, rim, .. } in self.cells.iter().filter(|cell| !cell.rim.stubs.is_empty()) {
            let words = rim.sent.chunks_exact(palette.len()).zip(rim.multipliers.chunks_exact(palette.len()));
            for (stub, (sent, multipliers)) in rim.stubs.iter().zip(words).filter(|(stub, _)| stub.side == side) {
                if least {
                    let beliefs =
                        || sent.iter().zip(multipliers).map(|(&a, &m)| a + (i32::from(m) << self.scale.shift));
                    let lowest = beliefs().min().unwrap_or(0);
                    lows.clear();
                    lows.extend(sent.iter().zip(beliefs()).map(|(&word, belief)| (word + lowest - belief).max(0)));
                }
                take(stub.edge, Message { palette, words: if least { &lows } else { sent } });
            }
        }
    }
}
