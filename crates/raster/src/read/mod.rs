//! Rasters as [`Image`]s. Each format only says how to get at one block: `blocks` does the rest.

mod blocks;
mod file;
pub(crate) mod lent;
mod picture;
mod scratch;
mod sidecars;
mod tiff;
mod vrt;
mod xml;
mod zarr;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use seamline_io::access;
use seamline_model::{Image, InputError, Pixels, Rect};
use serde::{Deserialize, Serialize};

use crate::place::{Moment, Place, Stamp};
use crate::{Format, Georef};
use scratch::Corner;

/// No raster is higher or wider, in any format, since a GeoTIFF of the result could not be.
const SIDE_MAX: u64 = i32::MAX as u64;
const BANDS_MAX: usize = 4096;

/// What is known of a raster without reading a pixel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// Its rows.
    pub height: u64,
    /// Its columns.
    pub width: u64,
    /// The numbers in a pixel.
    pub bands: usize,
    /// Whether it is of an integer type, with no scale or offset.
    pub is_whole: bool,
    /// Whether any pixel could have no data. In a raster of floats any could be NaN.
    pub has_holes: bool,
    /// Where it lies.
    pub georef: Georef,
    /// What it calls its bands: all of them, or none.
    pub names: Vec<String>,
}

/// A raster that has been checked, pinned as it was then. It holds no secret, and can be sent to other machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Raster {
    place: Place,
    /// What it holds.
    pub header: Header,
    version: Version,
    /// The memory that each reading thread needs, besides the pixels that it asks for.
    pub reading_bytes: u64,
}

/// What tells this raster from a later one at the same place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Version {
    stamp: Stamp,
    /// Those of the files in a mosaic.
    parts: Vec<Stamp>,
    /// No chunk of a Zarr array was written later.
    newest: Option<Moment>,
}

/// An open raster of some format.
struct Source {
    header: Header,
    /// Each band's scale and offset.
    scales: Vec<[f32; 2]>,
    version: Version,
    reading_bytes: u64,
    values: Box<dyn Values>,
}

/// The numbers as they are stored, before any scale.
trait Values: Send + Sync {
    fn expect(&self, _rect: Rect) {}

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError>;
}

impl Raster {
    /// Checks the raster at a path or a URL. For a mosaic this opens every file, so do it once a job.
    pub fn describe(name: &str) -> Result<Raster, InputError> {
        let place = without_links(Place::parse(name).map_err(InputError::Invalid)?);
        let Source { header, version, reading_bytes, .. } = Source::open(&place, None, Corner::new())?;
        Ok(Raster { place, header, version, reading_bytes })
    }

    /// Where it is.
    pub fn name(&self) -> String {
        self.place.to_string()
    }

    /// A short name for the state that it is in, for the record.
    pub fn version(&self) -> String {
        Stamp::of(&self.version).to_string()
    }

    pub(crate) fn without_georef(self) -> Raster {
        Raster { header: Header { georef: Georef::default(), ..self.header }, ..self }
    }

    /// Refuses another raster unless its pixels are this one's.
    pub fn check_same_grid(&self, other: &Raster) -> Result<(), InputError> {
        self.header.check_same_grid(&self.name(), &other.header, &other.name())
    }

    /// Opens it, if it is still what was described.
    pub fn open(&self) -> Result<Arc<dyn Image>, InputError> {
        let source = Source::open(&self.place, Some(&self.version), Corner::new())?;
        let is_placed = self.header.georef != Georef::default();
        let georef = if is_placed { source.header.georef.clone() } else { Georef::default() };
        if (Header { georef, ..source.header.clone() }) != self.header || source.reading_bytes > self.reading_bytes {
            return Err(self.place.changed());
        }
        let is_scaled = source.scales.iter().any(|&scale| scale != [1.0, 0.0]);
        Ok(Arc::new(Opened { name: self.name(), source, is_scaled }))
    }
}

impl Header {
    /// Refuses the raster `name` unless its pixels are those of this one, which is `own_name`.
    pub fn check_same_grid(&self, own_name: &str, other: &Header, name: &str) -> Result<(), InputError> {
        let size = |it: &Header| format!("{} rows and {} columns", it.height, it.width);
        let sizes = (size(self) != size(other)).then(|| format!("it has {}, against {}", size(other), size(self)));
        let Some(why) = sizes.or_else(|| self.georef.differs(&other.georef, self.height, self.width)) else {
            return Ok(());
        };
        let fix = "warp it first, with gdalwarp or rio warp --like";
        Err(InputError::Invalid(format!("{name} is on a different grid from {own_name}: {why}; {fix}")))
    }

    fn check(&self, place: &Place) -> Result<(), InputError> {
        let &Header { height, width, bands, .. } = self;
        if [height, width].iter().all(|side| (1..=SIDE_MAX).contains(side)) && (1..=BANDS_MAX).contains(&bands) {
            return Ok(());
        }
        let limits = format!("give from 1 to {SIDE_MAX} rows and columns, and at most {BANDS_MAX} bands");
        Err(place.invalid(format!("it has {height} rows, {width} columns and {bands} bands; {limits}")))
    }

    /// The memory that it takes to read so many pixels as floats.
    pub(crate) fn pixels_bytes(&self, pixels: usize) -> u64 {
        (pixels * self.bands * size_of::<f32>()) as u64
    }

    pub(crate) fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.height as usize, width: self.width as usize }
    }
}

impl Source {
    /// Opens it for the first time, or again as it was at `version`.
    fn open(place: &Place, version: Option<&Version>, corner: Corner) -> Result<Source, InputError> {
        let source = guarded(place, || match Format::of(&place.to_string()) {
            _ if lent::is_lent(place) => lent::open(place, version),
            Some(Format::Vrt) => vrt::open(place, version, corner),
            Some(Format::Zarr) => zarr::open(place, version, corner),
            None if picture::is_picture(place) => picture::open(place, version, corner),
            Some(Format::Tiff) | None => tiff::open(place, version, corner),
        });
        let mut source = match source {
            Err(InputError::Invalid(_)) if version.is_some() => return Err(place.changed()),
            // It was opened once, so what stops it now is this machine's trouble.
            Err(InputError::TooLarge(why)) if version.is_some() => return Err(InputError::Unreadable(why)),
            source => source?,
        };
        source.header.is_whole &= source.scales.iter().all(|&scale| scale == [1.0, 0.0]);
        if !source.scales.as_flattened().iter().all(|value| value.is_finite()) {
            return Err(place.invalid("a band's scale or offset is not a number"));
        }
        if source.header.names.len() != source.header.bands || source.header.names.iter().any(String::is_empty) {
            source.header.names.clear();
        }
        Ok(source)
    }
}

impl Version {
    /// That of a raster which has this stamp now, and must be `known` if anything is.
    fn confirm(place: &Place, stamp: Stamp, known: Option<&Version>) -> Result<Version, InputError> {
        match known {
            Some(known) if known.stamp != stamp => Err(place.changed()),
            _ => Ok(known.cloned().unwrap_or(Version { stamp, parts: Vec::new(), newest: None })),
        }
    }

    /// The error for a raster that is not there: the user's mistake at first, and later this machine's lack.
    fn missing(place: &Place, known: Option<&Version>) -> InputError {
        match known {
            None => place.invalid("there is no such raster; check the name"),
            Some(_) => place.unreadable("it is not there; every machine must see it, or else it must be uploaded"),
        }
    }
}

/// Other machines may not have a link, and a mosaic's files lie beside the real one. But a link that has sidecars stays.
fn without_links(place: Place) -> Place {
    let Place::Path(path) = &place else { return place };
    let real = |path: &Path| access::to_read(path).and_then(std::fs::canonicalize).ok();
    let in_real_folder = || Some(real(path.parent()?)?.join(path.file_name()?));
    let is_one_file = matches!(Format::of(&place.to_string()), None | Some(Format::Tiff));
    let path = if is_one_file && path.is_symlink() && sidecars::exist(&place) { in_real_folder() } else { real(path) };
    path.map_or(place, Place::Path)
}

/// Whether a last band that is called alpha is taken for a mask. GDAL calls the fourth of any four bytes so, scores too.
fn is_true_alpha(bands: usize, is_byte: bool) -> bool {
    bands > 1 && !(bands == 4 && is_byte)
}

/// The decoders are other people's, and a node must outlive any file that it is given.
fn guarded<T>(place: &Place, decode: impl FnOnce() -> Result<T, InputError>) -> Result<T, InputError> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| Err(place.invalid("it is damaged; write it again")))
}

struct Opened {
    name: String,
    source: Source,
    is_scaled: bool,
}

impl Image for Opened {
    fn name(&self) -> &str {
        &self.name
    }

    fn extent(&self) -> Rect {
        self.source.header.extent()
    }

    fn bands(&self) -> usize {
        self.source.header.bands
    }

    fn expect(&self, rect: Rect) {
        self.source.values.expect(rect);
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.source.values.read(rect, pixels)?;
        if self.is_scaled {
            for pixel in pixels.values.chunks_exact_mut(self.bands()) {
                for (value, [scale, offset]) in pixel.iter_mut().zip(&self.source.scales) {
                    *value = value.clamp(f32::MIN, f32::MAX) * scale + offset;
                }
            }
        }
        // An image's values are finite.
        if !self.source.header.is_whole {
            pixels.values.iter_mut().for_each(|value| *value = value.clamp(f32::MIN, f32::MAX));
        }
        Ok(())
    }
}
