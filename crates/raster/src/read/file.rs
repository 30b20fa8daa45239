//! A raster that is one file and its sidecars: a GeoTIFF or a picture.

use seamline_model::{InputError, Pixels, Rect};

use super::blocks::{Blocks, Decoder};
use super::scratch::Corner;
use super::sidecars::Notes;
use super::tiff::Mask;
use super::{Header, Source, Values, Version, is_true_alpha};
use crate::Nodata;
use crate::place::{Object, Stamp};

struct Masked<D> {
    image: Blocks<D>,
    /// Whether the last of the image's bands is no band of the raster, but a mask too.
    has_alpha: bool,
    mask: Option<Mask>,
    nodata: Nodata,
}

/// `own_mask` is the one in the file itself.
pub(super) fn open(
    object: &Object,
    decoder: impl Decoder + 'static,
    mut notes: Notes,
    own_mask: Option<Mask>,
    known: Option<&Version>,
    corner: Corner,
) -> Result<Source, InputError> {
    let (place, layout) = (&object.place, decoder.layout());
    let mask = if own_mask.is_some() { own_mask } else { Mask::beside(place, layout.extent, &corner)? };
    let stamp = Stamp::of(&(object.stamp()?, &notes, mask.as_ref().map(Mask::stamp).transpose()?));
    let version = Version::confirm(place, stamp, known)?;
    let is_byte = layout.element.size() == 1;
    let (nodata, has_alpha) =
        (Nodata::declared(notes.nodata, is_byte), notes.has_alpha && is_true_alpha(layout.bands, is_byte));
    let bands = layout.bands - usize::from(has_alpha);
    notes.names.truncate(bands);
    notes.scales.truncate(bands);
    let header = Header {
        height: layout.extent.height as u64,
        width: layout.extent.width as u64,
        bands,
        is_whole: !layout.element.is_float(),
        has_holes: layout.element.is_float() || nodata != Nodata::Unset || mask.is_some() || has_alpha,
        georef: notes.georef,
        names: notes.names,
    };
    header.check(place)?;
    let reading_bytes = decoder.reading_bytes().max(mask.as_ref().map_or(0, Mask::reading_bytes));
    let image = Blocks { place: place.clone(), corner, decoder };
    Ok(Source {
        header,
        scales: notes.scales,
        version,
        reading_bytes,
        values: Box::new(Masked { image, has_alpha, mask, nodata }),
    })
}

impl<D: Decoder> Values for Masked<D> {
    fn expect(&self, rect: Rect) {
        self.image.expect(rect);
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.image.read(rect, pixels)?;
        let layout = self.image.decoder.layout();
        let bands = layout.bands - usize::from(self.has_alpha);
        if self.has_alpha {
            for (i, valid) in pixels.valid.iter_mut().enumerate() {
                *valid = pixels.values[i * (bands + 1) + bands] != 0.0;
                pixels.values.copy_within(i * (bands + 1)..i * (bands + 1) + bands, i * bands);
            }
            pixels.values.truncate(rect.area() * bands);
        }
        if layout.element.is_float() || self.nodata != Nodata::Unset {
            self.nodata.mark(pixels, bands);
        }
        self.mask.as_ref().map_or(Ok(()), |mask| mask.apply(rect, &mut pixels.valid))
    }
}
