//! Where pieces come from: one map, or two on the same grid.

use seamline_model::{InputError, Rect};
use seamline_raster::ClassMap;

use crate::runs::{Key, NOTHING, Runs};

/// A grid of keys.
pub trait Source: Sync {
    /// The rectangle of all its pixels.
    fn extent(&self) -> Rect;

    /// Whether a pixel of this rectangle may have a key. It is quick at any size.
    fn may_have_data(&self, rect: Rect) -> bool;

    /// Says that a piece will be read soon.
    fn expect(&self, piece: Rect);

    /// A piece, unless it is known without a read that no pixel of it has a key.
    fn read(&self, piece: Rect) -> Result<Option<Runs>, InputError>;
}

impl Source for ClassMap {
    fn extent(&self) -> Rect {
        ClassMap::extent(self)
    }

    fn may_have_data(&self, rect: Rect) -> bool {
        ClassMap::may_have_data(self, rect)
    }

    fn expect(&self, piece: Rect) {
        ClassMap::expect(self, piece);
    }

    fn read(&self, piece: Rect) -> Result<Option<Runs>, InputError> {
        if self.is_void(piece)? {
            return Ok(None);
        }
        let mut runs = Runs::new(piece);
        self.read_rows(piece, |codes| runs.push_row(codes))?;
        Ok(Some(runs))
    }
}

/// Two maps of one size. A key has both codes, of which one may be [`ClassMap::NO_DATA`].
pub struct Pair {
    /// The earlier and the later.
    pub maps: [ClassMap; 2],
    /// Whether only those pixels have keys which have a class in both maps, and not the same.
    pub has_only_changes: bool,
}

impl Source for Pair {
    fn extent(&self) -> Rect {
        assert_eq!(self.maps[0].extent(), self.maps[1].extent());
        self.maps[0].extent()
    }

    fn may_have_data(&self, rect: Rect) -> bool {
        self.maps.iter().any(|map| map.may_have_data(rect))
    }

    fn expect(&self, piece: Rect) {
        self.maps.iter().for_each(|map| map.expect(piece));
    }

    fn read(&self, piece: Rect) -> Result<Option<Runs>, InputError> {
        let pieces = [self.maps[0].read(piece)?, self.maps[1].read(piece)?];
        if pieces.iter().all(Option::is_none) {
            return Ok(None);
        }
        let [earlier, later] = pieces.map(|runs| runs.unwrap_or_else(|| Runs::void(piece)));
        let key_of = |from: Key, to: Key| {
            let is_change = from != to && from != NOTHING && to != NOTHING;
            if is_change || !self.has_only_changes { from << 16 | to & 0xffff } else { NOTHING }
        };
        Ok(Some(earlier.overlay(&later, key_of)))
    }
}
