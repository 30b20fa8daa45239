//! The files that a mosaic's manifest names, without opening any.

use std::path::Path;

use seamline_model::InputError;
use seamline_store::Place;

use super::plan::{Head, Piece, Square};
use crate::Manifest;
use crate::manifest::Parts;

impl Manifest {
    /// Visits each file that a reader of the mosaic may open, some more than once. A Zarr's manifest has none.
    pub fn for_each_mosaic_file(
        &self,
        mut visit: impl FnMut(&Path) -> Result<(), InputError>,
    ) -> Result<(), InputError> {
        let place = Place::Path("a mosaic".into());
        let head: Head = match self.head(&place) {
            Err(InputError::Invalid(_)) => return Ok(()),
            head => head?,
        };
        let mut visit = |(_, piece): &(usize, Piece)| visit(piece.place.to_string().as_ref());
        head.first.iter().try_for_each(&mut visit)?;
        let parts =
            Parts::<Square>::new(self, &place, |place, _| Err(place.unreadable("its manifest is out of reach")))?;
        for [top, left] in parts.corners() {
            parts.get(top, left, |_| true)?.iter().flat_map(|square| &square.pieces).try_for_each(&mut visit)?;
        }
        Ok(())
    }
}
