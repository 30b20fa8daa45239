//! What the files of a VRT call its bands. `gdalbuildvrt` neither compares those names nor always keeps them.

use std::collections::{BTreeSet, HashSet};

use seamline_model::InputError;

use super::plan::Piece;
use crate::BandOrder;

pub(super) struct OfFiles {
    order: BandOrder,
    /// Up to two of the names that each band has been given.
    names: Vec<BTreeSet<String>>,
}

impl OfFiles {
    pub fn new(bands: usize) -> OfFiles {
        OfFiles { order: BandOrder::default(), names: vec![BTreeSet::new(); bands] }
    }

    /// Notes the names in a piece's file, and refuses one that another file has in another band.
    pub fn add(&mut self, piece: &Piece, in_file: &[String]) -> Result<(), InputError> {
        let mut shown = vec![None; self.names.len()];
        for (from, to) in piece.bands.iter() {
            shown[to] = in_file.get(from).cloned();
            if self.names[to].len() < 2 {
                self.names[to].extend(shown[to].clone());
            }
        }
        let all: Vec<String> = shown.into_iter().collect::<Option<_>>().unwrap_or_default();
        self.order.add(&piece.place.to_string(), &all).map_err(|why| piece.place.invalid(why))
    }

    /// Gives them to a VRT that has none of its own, if the files agree on them and they tell the bands apart.
    pub fn fill_in(self, own: &mut Vec<String>) {
        let distinct: HashSet<_> = self.names.iter().flatten().collect();
        if own.iter().all(String::is_empty) && distinct.len() == own.len() && self.names.iter().all(|it| it.len() == 1)
        {
            *own = self.names.into_iter().flatten().collect();
        }
    }
}
