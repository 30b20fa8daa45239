//! What cannot be written, and what is not replaced without `--overwrite`. All of it is found before any work.

use std::path::Path;

use seamline_io::{OutputError, Staged, access};
use seamline_model::{InputError, Rect};
use seamline_publish::{Draft, Log, Occupant, Rights};
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use super::{MapDraft, Output, Product, Provenance, zarr};
use crate::read::{tiff_metadata, world_files};
use crate::{Format, Georef, Header, Raster};

/// The item of metadata that every release has given its `.tif` and `.vrt`.
const MADE_BY: &str = "SEAMLINE_MADE_BY";

/// Any other map that has no log is somebody's copy.
const RELEASES_WITHOUT_LOGS: [&str; 3] = ["seamline 0.1.", "seamline 0.2.", RELEASE_WITH_OWNERS];
const RELEASE_WITH_OWNERS: &str = "seamline 0.3.";

/// So much of a file comes with the first request for it.
const HEAD_BYTES: u64 = 64 << 10;

/// The endings of a `.vrt`'s folder, and of the files beside a map that change how it is read.
const COMPANIONS: [&str; 9] = [".vrt.pieces", ".aux", ".aux.xml", ".ovr", ".msk", ".tfw", ".tifw", ".tiffw", ".wld"];

/// The ground that a map covers. Its commit records that.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    height: u64,
    width: u64,
    bands: usize,
    transform: Option<[f64; 6]>,
}

impl Extent {
    /// That of some pixels of a grid, in one band.
    pub fn of_window(grid: &Georef, Rect { top, left, height, width }: Rect) -> Extent {
        Extent { height: height as u64, width: width as u64, bands: 1, transform: grid.window(top, left).transform }
    }

    pub(super) fn of(product: &Product) -> Extent {
        let (height, width) = (product.height as u64, product.width as u64);
        Extent { height, width, bands: product.content.bands(), transform: product.georef.transform }
    }

    /// There is none if it is no raster that we can read.
    fn at(place: &Place) -> Result<Option<Extent>, InputError> {
        let Some(Raster { header: Header { height, width, bands, georef, .. }, .. }) =
            unless_invalid(Raster::describe(&place.to_string()))?
        else {
            return Ok(None);
        };
        Ok(Some(Extent { height, width, bands, transform: georef.transform }))
    }

    /// Whether it lies within another and leaves some of that out. Without a georeference, only a window is known to.
    pub fn is_part_of(&self, whole: &Extent, is_window: bool) -> bool {
        let (height, width) = (self.height as f64, self.width as f64);
        let limits = [whole.height as f64, whole.width as f64];
        let Some([x, a, b, y, d, e]) = self.transform.filter(|_| whole.transform.is_some()) else {
            return is_window && height <= limits[0] && width <= limits[1] && [height, width] != limits;
        };
        let grid = Georef { transform: whole.transform, ..Georef::default() };
        let corners = [(0.0, 0.0), (0.0, width), (height, 0.0), (height, width)]
            .map(|(row, column)| grid.pixel_at(x + column * a + row * b, y + column * d + row * e));
        // What it leaves out on each of the four sides, in the pixels of the whole.
        let margins = [0, 1].map(|axis| {
            let along = || corners.iter().map(|corner| corner.map_or(f64::INFINITY, |it| it[axis]));
            [along().fold(f64::INFINITY, f64::min), limits[axis] - along().fold(f64::NEG_INFINITY, f64::max)]
        });
        margins.as_flattened().iter().all(|&it| it > -0.5) && margins.as_flattened().iter().any(|&it| it > 0.5)
    }
}

impl MapDraft {
    /// Makes sure that the product can be written there. `objection` should include [`MapDraft::check_occupant`].
    pub fn check(&self, objection: &dyn Fn(&Occupant) -> Result<(), OutputError>) -> Result<(), OutputError> {
        let Output { ref place, format, ref product, .. } = self.output;
        let log = &self.draft.log;
        if format != Format::Tiff && product.georef.keys.is_some() && product.georef.to_text().is_none() {
            let fix = "write a .tif, or first wrap the input in a VRT with gdalbuildvrt, which spells the CRS out";
            return Err(log.unusable(format_args!("the input's CRS has no EPSG code, and is of a rare kind; {fix}")));
        }
        if product.height.max(product.width) > i32::MAX as usize {
            return Err(log.unusable("no raster is so large; fetch a window of it"));
        }
        let name = place.file_name();
        if format == Format::Vrt && (name.starts_with(char::is_whitespace) || name.contains('\\')) {
            return Err(log.unusable("GDAL would not find its pieces; leave out the first space, or the backslash"));
        }
        match place {
            // A Zarr store is a folder, so it is enough that a file can be made beside it.
            Place::Path(path) if format == Format::Zarr => {
                drop(Staged::create(&path.with_extension("zarr-new"), 0)?);
            }
            Place::Path(path) => drop(Staged::create(path, 0)?),
            Place::Url(_) => {}
        }
        // A world file is named by the stem of OUT, so it may be another raster's, and is not ours to move.
        if format == Format::Tiff && product.georef.transform.is_none() {
            let files: Vec<_> = std::iter::once(place).chain(log.link()).flat_map(world_files).collect();
            let look = |file: &Place| if let Ok(Some(_)) = file.open_sidecar() { Err(file.clone()) } else { Ok(()) };
            crate::side_by_side(&files, files.len(), look).map_err(|file| {
                log.unusable(format_args!(
                    "the map has no georeference, and {file} would give it one; remove that first"
                ))
            })?;
        }
        self.draft.check(&self.output.metadata(&Provenance::new()), objection)?;
        if format == Format::Zarr { Ok(()) } else { check_no_pyramids(log) }
    }

    /// Refuses to replace a raster that we did not write, or a map by a part of itself, unless that is overruled.
    pub fn check_occupant(&self, occupant: &Occupant, is_window: bool) -> Result<(), OutputError> {
        let Draft { log, terms, .. } = &self.draft;
        if terms.overwrite && terms.writer.rights == Rights::Any {
            return Ok(());
        }
        if terms.writer.rights != Rights::Any
            && occupant.version.is_none()
            && !access::inspect_output(|| {
                has_in_its_provenance(&RELEASES_WITHOUT_LOGS, log.place(), self.output.format)
            })
            .map_err(|why| log.failed(std::io::Error::other(why)))?
        {
            let fix = "name another output, remove the file, or ask an operator to run the job";
            return Err(log.unusable(format_args!("it is there already, and the cluster has not published it; {fix}")));
        }
        self.draft.check_owner(occupant, |digests| {
            let found = access::inspect_output(|| has_in_its_provenance(digests, log.place(), self.output.format));
            found.map_err(|why| log.failed(std::io::Error::other(why)))
        })?;
        match access::inspect_output(|| self.own_map(occupant)).map_err(|why| log.failed(std::io::Error::other(why)))? {
            None => Err(foreign(log, terms.writer.rights)),
            Some(old) if !terms.overwrite && Extent::of(&self.output.product).is_part_of(&old, is_window) => {
                let Product { height, width, .. } = self.output.product;
                Err(log.unusable(format_args!(
                    "it holds a map of {}x{} pixels, of which the new one is only a part, of {height}x{width}; \
                     name another output, or give --overwrite",
                    old.height, old.width
                )))
            }
            Some(_) => Ok(()),
        }
    }

    /// The extent of the map at OUT, if that is ours, edited or not.
    fn own_map(&self, occupant: &Occupant) -> Result<Option<Extent>, InputError> {
        let Output { place, format, product, .. } = &self.output;
        let recorded = occupant.version.and_then(|version| Extent::deserialize(&version.about).ok());
        if occupant.is_pending || has_provenance(place, *format)? {
            let known = if recorded.is_some() { recorded } else { Extent::at(place)? };
            return Ok(known.or(Some(Extent::of(product))));
        }
        // Some tools drop the metadata when they save a correction.
        let size = |it: &Extent| (it.height, it.width, it.bands);
        let Some(recorded) = recorded else { return Ok(None) };
        Ok(Extent::at(place)?.filter(|found| size(found) == size(&recorded)).map(|_| recorded))
    }
}

/// The same refusal for the rasters that are written as plain files: a picture of labels, and annotations of one band.
pub fn check_plain_occupant(draft @ Draft { log, terms, .. }: &Draft, occupant: &Occupant) -> Result<(), OutputError> {
    draft.check_owner(occupant, |_| Ok(false))?;
    let name = log.place().file_name().to_ascii_lowercase();
    let is_ours = || match Format::of(&name) {
        _ if occupant.is_pending || (terms.overwrite && terms.writer.rights == Rights::Any) => Ok(true),
        Some(_) => Ok(Extent::at(log.place())?.is_some_and(|found| found.bands == 1)),
        // No other picture has our palette.
        None if name.ends_with(".png") => {
            has_in_its_head(log.place(), &(0..16).flat_map(seamline_io::colour).collect::<Vec<_>>())
        }
        None => Ok(true),
    };
    let is_ours = access::inspect_output(is_ours).map_err(|why| log.failed(std::io::Error::other(why)))?;
    if is_ours { Ok(()) } else { Err(foreign(log, terms.writer.rights)) }
}

/// Refuses a name for which Erdas's pyramids have been built. They go by its stem, so they are not ours to move either.
fn check_no_pyramids(log: &Log) -> Result<(), OutputError> {
    let of_map = |map: &Place| {
        let name = map.file_name();
        let stem = name.rsplit_once('.').map_or(&*name, |it| it.0);
        [stem, &name].map(|start| (map.parent().join(&format!("{start}.aux")), name.clone()))
    };
    let files = Vec::from_iter(std::iter::once(log.place()).chain(log.link()).flat_map(of_map));
    let look = |(file, map): &(Place, String)| {
        let text = access::inspect_output(|| file.open_sidecar()?.map(|_| head(file)).transpose());
        let text = text.map_err(|why| log.failed(std::io::Error::other(why)))?.unwrap_or_default();
        if text.starts_with(b"EHFA_HEADER_TAG") && String::from_utf8_lossy(&text).contains(map) {
            let why = format_args!("GDAL would show the old map's pyramids in {file}; remove that first");
            return Err(log.unusable(why));
        }
        Ok(())
    };
    crate::side_by_side(&files, files.len(), look).map(drop)
}

fn foreign(log: &Log, rights: Rights) -> OutputError {
    let fix = if rights == Rights::Any { "give --overwrite to have it set aside" } else { "remove the file" };
    log.unusable(format_args!("it is there already, and is no result of ours; name another output, or {fix}"))
}

fn has_provenance(place: &Place, format: Format) -> Result<bool, InputError> {
    match format {
        Format::Zarr => zarr::is_a_result(place),
        _ if has_in_its_head(place, MADE_BY.as_bytes())? => Ok(true),
        Format::Tiff => Ok(unless_invalid(tiff_metadata(place))?.is_some_and(|text| text.contains(MADE_BY))),
        Format::Vrt => Ok(false),
    }
}

/// Whether this is a map of the release whose clusters recorded the owners themselves.
pub fn may_have_a_recorded_owner(place: &Place) -> bool {
    let Some(format) = Format::of(&place.file_name().to_ascii_lowercase()) else { return false };
    let found = access::inspect_output(|| has_in_its_provenance(&[RELEASE_WITH_OWNERS], place, format));
    !matches!(found, Ok(false) | Err(InputError::Changed(_)))
}

fn has_in_its_provenance(texts: &[&str], place: &Place, format: Format) -> Result<bool, InputError> {
    let metadata = match format {
        Format::Tiff => unless_invalid(tiff_metadata(place))?.unwrap_or_default(),
        Format::Vrt => String::from_utf8_lossy(&head(place)?).into(),
        Format::Zarr => {
            String::from_utf8_lossy(&[head(&place.join(".zattrs"))?, head(&place.join(".zmetadata"))?].concat()).into()
        }
    };
    Ok(texts.iter().any(|text| metadata.contains(text)))
}

fn head(place: &Place) -> Result<Vec<u8>, InputError> {
    let Some(file) = place.open()? else { return Ok(Vec::new()) };
    Ok(file.read(0..file.size().min(HEAD_BYTES))?.to_vec())
}

/// Whether these bytes are somewhere in the head of a file.
fn has_in_its_head(place: &Place, wanted: &[u8]) -> Result<bool, InputError> {
    Ok(head(place)?.windows(wanted.len()).any(|bytes| bytes == wanted))
}

/// Tells a file that makes no sense from storage that fails.
pub(super) fn unless_invalid<T>(outcome: Result<T, InputError>) -> Result<Option<T>, InputError> {
    match outcome {
        Err(fault @ (InputError::Unreadable(_) | InputError::Changed(_))) => Err(fault),
        found => Ok(found.ok()),
    }
}

/// Refuses a name among the logs and kept versions. For a writer that may replace only its own files, it also refuses
/// one that would belong to a map of another name. A folder is no map merely for ending in `.zarr`.
pub fn check_outside_other_maps(real_name: &Path, rights: Rights) -> Result<(), OutputError> {
    let has_ending = |path: &Path, endings: &[&str]| {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
        endings.iter().any(|ending| name.ends_with(ending))
    };
    let is_a_zarr = |folder: &Path| {
        let name = folder.to_string_lossy();
        let is_allowed = || access::to_read(folder).is_ok() || access::url_to_read(&name).is_ok();
        let has = |file| {
            Place::parse(&name).is_ok_and(|it| !matches!(access::inspect_output(|| it.join(file).open()), Ok(None)))
        };
        has_ending(folder, &[".zarr"]) && is_allowed() && [".zmetadata", ".zattrs"].into_iter().any(has)
    };
    let is_in_a_map = || {
        real_name.ancestors().any(|path| has_ending(path, &COMPANIONS)) || real_name.ancestors().skip(1).any(is_a_zarr)
    };
    if Log::holds(real_name) || (rights != Rights::Any && is_in_a_map()) {
        return Err(OutputError::Unusable(format!(
            "{} would be part of a map; name another output",
            real_name.display()
        )));
    }
    Ok(())
}
