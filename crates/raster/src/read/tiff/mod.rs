//! GeoTIFF and COG. `tiff-reader` parses the file and undoes compressions and predictors.

mod image;
mod lzw;
mod mask;
mod predictor;
mod slices;
mod tables;
mod tags;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_model::InputError;
use seamline_store::{Lookups, Object, Place};
use tiff_reader::source::TiffSource;
use tiff_reader::{Ifd, OpenOptions, ParseBudgets, TiffError, TiffFile};

use super::scratch::BlockStore;
use super::{Source, Version, file};
use image::TiffImage;
pub(super) use mask::Mask;
use tables::Hider;

/// The parser asks for a few bytes at a time, and gets them from one read of this many.
const PAGE_BYTES: u64 = 32 << 10;

/// What the parser and our table of tiles make of a byte of the header, at most.
const BYTES_PER_HEADER_BYTE: u64 = 16;

pub(super) fn open(place: &Place, known: Option<&Version>, block_store: BlockStore) -> Result<Source, InputError> {
    let sidecars = [".aux.xml", ".msk", ".MSK"].map(|suffix| place.with_suffix(suffix));
    let object =
        Arc::new(Lookups::prefetch_during(&sidecars, || place.open())?.ok_or_else(|| Version::missing(place, known))?);
    let tiff = parse_to_decode(&object)?;
    check_is_one_page(&tiff, place)?;
    check_hides_no_planes(&tiff.ifds()[0], &object)?;
    let metadata = {
        let _reservation = memory::reserve(tags::metadata_bytes(&tiff.ifds()[0]), place)?;
        tags::metadata(&tiff.ifds()[0]).map_err(|why| place.invalid(format!("{why}; {}", place.how_to_convert())))?
    };
    let metadata = metadata.with_sidecars(place)?;
    let (image, mask) = (
        TiffImage::new(&object, &tiff, 0, metadata.nodata)?.sliced_for(&block_store),
        Mask::inside(&object, &tiff, &block_store)?,
    );
    if known.is_none() {
        image.check_end()?;
    }
    file::open(&object, image, metadata, mask, known, block_store)
}

/// Its pages may be classes, dates or tiles. Overviews, thumbnails and masks are no pages.
fn check_is_one_page(tiff: &TiffFile, place: &Place) -> Result<(), InputError> {
    const OVERVIEW_OR_MASK: u32 = 0b101;
    let size = |ifd: &Ifd| (ifd.height(), ifd.width());
    let kind = |ifd: &Ifd| ifd.tag(tiff_core::TAG_NEW_SUBFILE_TYPE).and_then(|tag| tag.value.as_u32()).unwrap_or(0);
    let is_page = |ifd: &&Ifd| kind(ifd) & OVERVIEW_OR_MASK == 0 && size(ifd) == size(&tiff.ifds()[0]);
    match tiff.ifds().iter().filter(is_page).count() {
        0 | 1 => Ok(()),
        pages => Err(place.invalid(format!(
            "it has {pages} pages, and only bands are read; if each page is a band, stack them with: \
             gdal_translate -sds {} OUT-page.tif && gdalbuildvrt -separate OUT.vrt OUT-page_*.tif",
            place.for_gdal()
        ))),
    }
}

/// GDAL copies a stack's description to a file that it makes of one plane, which then has no room for the others.
fn check_hides_no_planes(ifd: &Ifd, file: &Object) -> Result<(), InputError> {
    let Some(planes @ 2..) = tags::stated_planes(ifd) else { return Ok(()) };
    let plane_bytes = ifd.strip_byte_counts().map(|strips| strips.into_iter().fold(0, u64::saturating_add));
    if plane_bytes.is_none_or(|bytes| bytes.saturating_mul(planes) > file.size()) || ifd.compression() != 1 {
        return Ok(());
    }
    let fix = "read it with tifffile, and write it again with planarconfig='separate'";
    Err(file.place.invalid(format!("it has {planes} planes, but a directory for only the first; {fix}")))
}

/// Leaves the library the tables of those images at full resolution that it will have to decode, or to measure.
fn parse_to_decode(object: &Arc<Object>) -> Result<Arc<Tiff>, InputError> {
    let tiff = parse(object, Hider::new(|_| false))?;
    let size = |ifd: &Ifd| (ifd.height(), ifd.width());
    let needs_tables = |&number: &usize| {
        let ifd = &tiff.ifds()[number];
        tiff.source.hider.lock().unwrap().has_hidden(number)
            && size(ifd) == size(&tiff.ifds()[0])
            && (!image::is_plain(ifd) || tags::stated_planes(ifd).is_some_and(|planes| planes > 1))
    };
    let shown = Vec::from_iter((0..tiff.ifds().len()).filter(needs_tables));
    if shown.is_empty() { Ok(tiff) } else { parse(object, Hider::new(move |number| shown.contains(&number))) }
}

/// The file has at least one image.
fn parse(object: &Arc<Object>, hider: Hider) -> Result<Arc<Tiff>, InputError> {
    // Each read of the header is paid for instead.
    let parse_budgets = ParseBudgets {
        max_tag_value_bytes: usize::MAX,
        max_metadata_value_bytes: usize::MAX,
        ..ParseBudgets::default()
    };
    let options = OpenOptions { block_cache_bytes: 0, parse_budgets, ..OpenOptions::default() };
    let paged = Arc::new(Paged {
        object: object.clone(),
        page: Mutex::default(),
        header: Mutex::default(),
        is_parsed: false.into(),
        hider: hider.into(),
        lent: Mutex::default(),
    });
    let file =
        TiffFile::from_source_with_options(paged.clone(), options).map_err(|error| explain(&object.place, error))?;
    paged.is_parsed.store(true, Ordering::Relaxed);
    file.ifd(0).map_err(|error| explain(&object.place, error))?;
    Ok(Arc::new(Tiff { file, source: paged }))
}

/// The XML in which GDAL keeps a file's items of metadata.
pub(crate) fn tiff_metadata(place: &Place) -> Result<String, InputError> {
    let tiff = parse(&Arc::new(place.open()?.ok_or_else(|| place.changed())?), Hider::new(|_| false))?;
    Ok(tiff.ifds()[0].tag(crate::tags::GDAL_METADATA).and_then(|tag| tag.value.as_str()).unwrap_or_default().into())
}

/// A file, and where each block of each of its levels lies.
type Levels = (Arc<Object>, Vec<Vec<std::ops::Range<u64>>>);

/// Those of a file whose levels have these extents, unless it is not deflated in squares of this side with this predictor.
pub(crate) fn deflated_blocks(
    place: &Place,
    extents: &[seamline_model::Rect],
    side: usize,
    predictor: u16,
) -> Result<Option<Levels>, InputError> {
    let object = Arc::new(place.open()?.ok_or_else(|| place.changed())?);
    let tiff = parse(&object, Hider::new(|_| true))?;
    let level = |(number, extent): (usize, &seamline_model::Rect)| {
        let ifd = tiff.ifds().get(number)?;
        let sizes = [ifd.height(), ifd.width(), ifd.tile_height()?, ifd.tile_width()?].map(|it| it as usize);
        let blocks = ifd.tile_offsets()?.into_iter().zip(ifd.tile_byte_counts()?);
        let blocks = Vec::from_iter(blocks.map(|(start, size)| start..start.saturating_add(size)));
        let is_such = sizes == [extent.height, extent.width, side, side]
            && ifd.compression() == tiff_core::Compression::Deflate.to_code()
            && ifd.raster_layout().ok()?.predictor == predictor
            && blocks.iter().filter(|it| !it.is_empty()).count()
                == extent.height.div_ceil(side) * extent.width.div_ceil(side);
        is_such.then_some(blocks)
    };
    Ok(extents.iter().enumerate().map(level).collect::<Option<_>>().map(|levels| (object, levels)))
}

/// Tells a file that could not be read from one that is wrong.
fn explain(place: &Place, error: TiffError) -> InputError {
    if let TiffError::Io(cause, _) = &error
        && let Some(ours) = cause.get_ref().and_then(|cause| cause.downcast_ref::<InputError>())
    {
        return ours.clone();
    }
    place.invalid(format!("{error}; if GDAL can read it, {}", place.how_to_convert()))
}

/// A parsed file.
pub(super) struct Tiff {
    file: TiffFile,
    source: Arc<Paged>,
}

impl Deref for Tiff {
    type Target = TiffFile;

    fn deref(&self) -> &TiffFile {
        &self.file
    }
}

struct Paged {
    object: Arc<Object>,
    /// The bytes that were read last, and their offset.
    page: Mutex<(u64, Bytes)>,
    /// The parser holds nothing but what it has read, so each read is paid for. Tags may all point at the same bytes.
    header: Mutex<Reservation>,
    is_parsed: AtomicBool,
    hider: Mutex<Hider>,
    /// The chunks of the blocks that the library is decoding, by their offsets.
    lent: Mutex<Vec<Weak<BTreeMap<u64, Bytes>>>>,
}

impl Paged {
    /// Has the library find these chunks without a read, until what this gives is dropped.
    fn lend(&self, chunks: impl Iterator<Item = (u64, Bytes)>) -> impl Sized {
        let (chunks, mut lent) = (Arc::new(BTreeMap::from_iter(chunks)), self.lent.lock().unwrap());
        lent.retain(|chunks| chunks.strong_count() > 0);
        lent.push(Arc::downgrade(&chunks));
        chunks
    }

    fn lent_at(&self, offset: u64, bytes: usize) -> Option<Bytes> {
        let find = |chunks: Arc<BTreeMap<u64, Bytes>>| chunks.get(&offset).filter(|it| it.len() >= bytes).cloned();
        self.lent.lock().unwrap().iter().filter_map(Weak::upgrade).find_map(find)
    }
}

impl TiffSource for Paged {
    fn len(&self) -> u64 {
        self.object.size()
    }

    fn read_exact_at(&self, offset: u64, bytes: usize) -> Result<Vec<u8>, TiffError> {
        if let Some(chunk) = self.lent_at(offset, bytes) {
            return Ok(chunk[..bytes].to_vec());
        }
        let ours = |error| TiffError::Io(std::io::Error::other(error), String::new());
        if !self.is_parsed.load(Ordering::Relaxed) {
            let parsed_bytes = (bytes as u64).min(self.len()) * BYTES_PER_HEADER_BYTE;
            self.header.lock().unwrap().grow(parsed_bytes, &self.object.place).map_err(ours)?;
        }
        let (mut start, mut page) = self.page.lock().unwrap().clone();
        let end = offset.saturating_add(bytes as u64);
        if offset < start || end > start + page.len() as u64 {
            let range = offset..end.max(self.len().min(offset.saturating_add(PAGE_BYTES)));
            (start, page) = (offset, self.object.read(range).map_err(ours)?);
            if page.len() as u64 <= PAGE_BYTES {
                *self.page.lock().unwrap() = (start, page.clone());
            }
        }
        let mut read = page[(offset - start) as usize..][..bytes].to_vec();
        if !self.is_parsed.load(Ordering::Relaxed) {
            self.hider.lock().unwrap().amend(offset, &mut read);
        }
        Ok(read)
    }
}
