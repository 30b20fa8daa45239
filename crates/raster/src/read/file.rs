//! A raster that is one file and its sidecars: a GeoTIFF or a picture.

use seamline_model::{InputError, Pixels, Rect};

use super::blocks::{Blocks, Decoder};
use super::scratch::Corner;
use super::sidecars::Notes;
use super::tiff::Mask;
use super::{Header, Source, Values, Version};
use crate::Nodata;
use crate::place::{Object, Stamp};

struct Masked<D> {
    image: Blocks<D>,
    mask: Option<Mask>,
}

/// `own_mask` is the one in the file itself.
pub(super) fn open(
    object: &Object,
    decoder: impl Decoder + 'static,
    notes: Notes,
    own_mask: Option<Mask>,
    known: Option<&Version>,
    corner: Corner,
) -> Result<Source, InputError> {
    let (place, layout) = (&object.place, decoder.layout());
    let mask = if own_mask.is_some() { own_mask } else { Mask::beside(place, layout.extent, &corner)? };
    let stamp = Stamp::of(&(object.stamp()?, &notes, mask.as_ref().map(Mask::stamp).transpose()?));
    let version = Version::confirm(place, stamp, known)?;
    let nodata = Nodata::declared(notes.nodata, layout.element.size() == 1);
    let header = Header {
        height: layout.extent.height as u64,
        width: layout.extent.width as u64,
        bands: layout.bands,
        is_whole: !layout.element.is_float(),
        has_holes: layout.element.is_float() || nodata != Nodata::Unset || mask.is_some(),
        georef: notes.georef,
        names: notes.names,
    };
    header.check(place)?;
    let reading_bytes = decoder.reading_bytes().max(mask.as_ref().map_or(0, Mask::reading_bytes));
    let image = Blocks { place: place.clone(), nodata, corner, decoder };
    Ok(Source { header, scales: notes.scales, version, reading_bytes, values: Box::new(Masked { image, mask }) })
}

impl<D: Decoder> Values for Masked<D> {
    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.image.read(rect, pixels)?;
        self.mask.as_ref().map_or(Ok(()), |mask| mask.apply(rect, &mut pixels.valid))
    }
}
