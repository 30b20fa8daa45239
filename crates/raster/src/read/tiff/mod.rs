//! GeoTIFF and COG. `tiff-reader` parses the file and undoes compressions and predictors.

mod image;
mod tags;

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_model::{InputError, Pixels, Rect};
use tiff_reader::source::TiffSource;
use tiff_reader::{OpenOptions, TiffError, TiffFile};

use super::blocks::Blocks;
use super::scratch::Corner;
use super::{Header, Source, Values, Version};
use crate::Nodata;
use crate::place::{Object, Place};
use image::TiffImage;

/// The `NewSubfileType` of a mask at full resolution.
const MASK: u32 = 4;

/// The parser asks for a few bytes at a time, and gets them from one read of this many.
const PAGE_BYTES: u64 = 32 << 10;

struct GeoTiff {
    image: Blocks<TiffImage>,
    /// 0 where a pixel has no data.
    mask: Option<Blocks<TiffImage>>,
}

pub(super) fn open(place: &Place, known: Option<&Version>, corner: Corner) -> Result<Source, InputError> {
    let object = Arc::new(place.open()?.ok_or_else(|| Version::missing(place, known))?);
    let version = Version::confirm(place, object.stamp()?, known)?;
    let options = OpenOptions { block_cache_bytes: 0, ..OpenOptions::default() };
    let paged = Arc::new(Paged { object: object.clone(), page: Mutex::default() });
    let file = Arc::new(TiffFile::from_source_with_options(paged, options).map_err(|error| explain(place, error))?);
    let first = file.ifd(0).map_err(|error| explain(place, error))?;

    let blocks = |index, nodata: Option<f64>, corner| {
        let decoder = TiffImage::new(&object, &file, index)?;
        let nodata = Nodata::declared(nodata, decoder.layout.element.size() == 1);
        Ok(Blocks { place: place.clone(), layout: decoder.layout, nodata, corner, decoder })
    };
    let is_mask = |ifd: &tiff_reader::Ifd| {
        ifd.tag(tiff_core::TAG_NEW_SUBFILE_TYPE).and_then(|tag| tag.value.as_u32()) == Some(MASK)
            && (ifd.height(), ifd.width(), ifd.samples_per_pixel()) == (first.height(), first.width(), 1)
    };
    let mask = file.ifds().iter().position(is_mask).map(|index| blocks(index, None, corner.mask())).transpose()?;
    let image: Blocks<TiffImage> = blocks(0, tags::nodata(first), corner)?;

    let (layout, bands) = (image.layout, tags::bands(first, image.layout.bands));
    let header = Header {
        height: first.height().into(),
        width: first.width().into(),
        bands: layout.bands,
        is_whole: !layout.element.is_float(),
        has_holes: layout.element.is_float() || image.nodata != Nodata::Unset || mask.is_some(),
        georef: tags::georef(first),
        names: bands.names,
    };
    header.check(place)?;
    let reading_bytes =
        mask.iter().fold(image.decoder.reading_bytes, |most, mask| most.max(mask.decoder.reading_bytes));
    Ok(Source { header, scales: bands.scales, version, reading_bytes, values: Box::new(GeoTiff { image, mask }) })
}

impl Values for GeoTiff {
    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.image.read(rect, pixels)?;
        if let Some(mask) = &self.mask {
            let mut shown = vec![0.0; rect.area()];
            mask.read_values(rect, &mut shown)?;
            pixels.valid.iter_mut().zip(shown).for_each(|(valid, shown)| *valid &= shown != 0.0);
        }
        Ok(())
    }
}

/// Tells a file that could not be read from one that is wrong.
fn explain(place: &Place, error: TiffError) -> InputError {
    if let TiffError::Io(cause, _) = &error
        && let Some(ours) = cause.get_ref().and_then(|cause| cause.downcast_ref::<InputError>())
    {
        return ours.clone();
    }
    place.invalid(format!("{error}; write it again, for instance with gdal_translate -of COG"))
}

struct Paged {
    object: Arc<Object>,
    /// The bytes that were read last, and their offset.
    page: Mutex<(u64, Bytes)>,
}

impl TiffSource for Paged {
    fn len(&self) -> u64 {
        self.object.size()
    }

    fn read_exact_at(&self, offset: u64, bytes: usize) -> Result<Vec<u8>, TiffError> {
        let (mut start, mut page) = self.page.lock().unwrap().clone();
        let end = offset.saturating_add(bytes as u64);
        if offset < start || end > start + page.len() as u64 {
            let range = offset..end.max(self.len().min(offset.saturating_add(PAGE_BYTES)));
            let read =
                self.object.read(range).map_err(|error| TiffError::Io(std::io::Error::other(error), String::new()));
            (start, page) = (offset, read?);
            if page.len() as u64 <= PAGE_BYTES {
                *self.page.lock().unwrap() = (start, page.clone());
            }
        }
        Ok(page[(offset - start) as usize..][..bytes].to_vec())
    }
}
