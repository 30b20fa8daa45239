//! What the files of a VRT call its bands. `gdalbuildvrt` neither compares those names nor always keeps them.

use std::collections::{BTreeSet, HashSet};

use seamline_model::InputError;
use seamline_store::Place;

use super::plan::Piece;
use crate::class_names::ClassNames;
use crate::{BandOrder, Header};

/// Adds what one of a mosaic's files calls its codes to what the others do.
pub(super) fn add_classes(known: &mut ClassNames, file: &Header, place: &Place) -> Result<(), InputError> {
    let joined = if file.bands == 1 { known.join(&file.doubts.classes) } else { Ok(()) };
    joined.map_err(|why| place.invalid(format!("{why}; give only maps that code their classes alike")))
}

pub(super) struct OfFiles {
    classes: ClassNames,
    order: BandOrder,
    /// Up to two of the names that each band has been given.
    names: Vec<BTreeSet<String>>,
}

impl OfFiles {
    pub fn new(bands: usize) -> OfFiles {
        OfFiles { classes: ClassNames::default(), order: BandOrder::default(), names: vec![BTreeSet::new(); bands] }
    }

    /// Notes the names in a piece's file, and refuses one that another file has in another band.
    pub fn add(&mut self, piece: &Piece, file: &Header) -> Result<(), InputError> {
        if self.names.len() == 1 {
            add_classes(&mut self.classes, file, &piece.place)?;
        }
        let mut shown = vec![None; self.names.len()];
        for (from, to) in piece.bands.iter() {
            shown[to] = file.names.get(from).cloned();
            if self.names[to].len() < 2 {
                self.names[to].extend(shown[to].clone());
            }
        }
        let all: Vec<String> = shown.into_iter().collect::<Option<_>>().unwrap_or_default();
        self.order.add(&piece.place.to_string(), &all).map_err(|why| piece.place.invalid(why))
    }

    /// Gives them to a VRT that has none of its own, if the files agree on them and they tell the bands apart.
    pub fn fill_in(self, header: &mut Header) {
        if header.doubts.classes.is_empty() {
            header.doubts.classes = self.classes;
        }
        let own = &mut header.names;
        let distinct: HashSet<_> = self.names.iter().flatten().collect();
        if own.iter().all(String::is_empty) && distinct.len() == own.len() && self.names.iter().all(|it| it.len() == 1)
        {
            *own = self.names.into_iter().flatten().collect();
        }
    }
}
