//! The GeoTIFFs of a list or a catalogue, each opened once. Those that share a grid make one mosaic, or else a [few](stacking).

use std::sync::{Arc, Mutex};

use seamline_io::memory::Reservation;
use seamline_model::{InputError, Rect};
use seamline_store::{Lookups, Place, Stamp};

use super::plan::{Alpha, Bands, Demands, Piece, Plan};
use super::{Needs, alpha_of, checks_at_once, list, look_around, names, open_file, stacking, unquoted, version_of};
use crate::read::placing::RESAMPLING_FLAGS;
use crate::read::scratch::BlockStore;
use crate::read::stated::Stated;
use crate::read::warp::fitting;
use crate::read::{Header, Raster, Source, Window};
use crate::{Georef, Nodata, side_by_side};

/// Each layer takes a kilobyte or two of a job's description, and is looked at for each tile.
const GRIDS_MAX: usize = 4096;

/// A file, and what a catalogue says of it.
#[derive(Clone)]
pub(in crate::read) struct Listed {
    pub place: Place,
    pub stated: Arc<Stated>,
}

/// Files that are alike in all but their grids.
pub(in crate::read) struct Survey {
    /// That of the first.
    model: Header,
    scales: Vec<[f32; 2]>,
    /// Later ones lie on top.
    files: Vec<Checked>,
    _reservation: Reservation,
}

struct Checked {
    place: Place,
    /// Without a transform. Files that say the same share one.
    crs: Arc<Georef>,
    transform: Option<[f64; 6]>,
    extent: Rect,
    is_wide: bool,
    stamp: Stamp,
    change_times: Option<Stamp>,
    nodata: Nodata,
    alpha: Alpha,
    needs: Needs,
    naming: Arc<names::Naming>,
}

/// Some files of one grid, each with the row and the column of its corner in the first.
type Layer<'a> = Vec<(&'a Checked, [i64; 2])>;

impl From<Place> for Listed {
    fn from(place: Place) -> Listed {
        Listed { place, stated: Arc::default() }
    }
}

impl Listed {
    /// Opens it as if it said what its catalogue says, and gives a nodata value that only the catalogue has.
    fn open(&self, block_store: &BlockStore) -> Result<(Source, Nodata), InputError> {
        let mut file = open_file(&self.place, None, None, block_store.clone())?;
        let stated = self.stated.beyond(&file);
        stated.complete(&mut file, None);
        let nodata = stated.nodata_of(&file);
        Ok((file, nodata))
    }
}

impl Checked {
    fn outline(&self) -> Header {
        let georef = Georef { transform: self.transform, ..(*self.crs).clone() };
        Header { height: self.extent.height as u64, width: self.extent.width as u64, georef, ..Header::default() }
    }

    /// The row and the column at which another file begins, or how its pixels differ.
    fn corner_of(&self, other: &Checked) -> Result<[i64; 2], String> {
        let bare = |file: &Checked| Header {
            georef: Georef { transform: file.transform, ..Georef::default() },
            ..file.outline()
        };
        match Arc::ptr_eq(&self.crs, &other.crs) {
            true => bare(self).corner_of(&bare(other)),
            false => self.outline().corner_of(&other.outline()),
        }
    }
}

impl Survey {
    /// That of the files which a pattern matches or a text file lists.
    pub fn of_list(list: &Place) -> Result<Survey, InputError> {
        let survey =
            list::files(list).and_then(|files| Survey::of(list, files.into_iter().map(Listed::from).collect()));
        survey.map_err(|why| unquoted(list, why))
    }

    /// That of some files of a list.
    pub fn of(list: &Place, files: Vec<Listed>) -> Result<Survey, InputError> {
        let mut reservation = Reservation::default();
        files.iter().try_for_each(|file| reservation.grow(file.place.to_string().len() as u64 + 512, list))?;
        let none =
            || list.invalid("it names no files; give a pattern such as 'tiles/*.tif', or a list with one file a line");
        look_around(files.iter().map(|file| &file.place));
        let (first, block_store) = (files.first().ok_or_else(none)?, BlockStore::new());
        let (Source { scales, header: model, .. }, _) = first.open(&block_store)?;
        let all_bands = (0..model.bands).map(|band| (band, band)).collect();
        let (namings, crss) = (names::Namings::default(), Mutex::new(Vec::<Arc<Georef>>::new()));
        let as_in_a_vrt = Demands { uses_mask: true, ..Demands::default() };
        let checked = side_by_side(&files, checks_at_once(Some(&first.place)), |listed| {
            let (place, first) = (&listed.place, &first.place);
            let (file, nodata) = listed.open(&block_store)?;
            let header = &file.header;
            if (header.bands, header.is_byte, header.is_whole, &file.scales)
                != (model.bands, model.is_byte, model.is_whole, &scales)
            {
                let fix = "give only files that are alike";
                return Err(place.invalid(format!("its bands, type or scale differ from those of {first}; {fix}")));
            }
            let has_crs = |it: &Header| it.georef.crs.is_some() || it.georef.keys.is_some();
            if has_crs(header) && !has_crs(&model) {
                return Err(place.invalid(format!("it has a CRS, and {first} has none; give all files the same")));
            }
            let (own, mut crss) = (Georef { transform: None, ..header.georef.clone() }, crss.lock().unwrap());
            let known = crss.iter().position(|crs| **crs == own).unwrap_or_else(|| {
                crss.push(own.into());
                crss.len() - 1
            });
            Ok(Checked {
                place: place.clone(),
                crs: crss[known].clone(),
                transform: header.georef.transform,
                extent: header.extent(),
                is_wide: header.is_wide,
                stamp: file.version.stamp,
                change_times: file.version.change_times.stamp(),
                nodata,
                alpha: alpha_of(&file, &as_in_a_vrt, &all_bands),
                needs: Needs::of(&file, model.bands, model.bands),
                naming: namings.of(header),
            })
        })?;
        Ok(Survey { model, scales, files: checked, _reservation: reservation })
    }

    /// The size and the place of each file.
    pub fn outlines(&self) -> impl Iterator<Item = Header> {
        self.files.iter().map(Checked::outline)
    }

    /// The plan of files that must all be on one grid.
    pub(super) fn only_plan(&self, list: &Place) -> Result<(Plan, Needs), InputError> {
        self.plan(&self.layers(list, None)?[0], list)
    }

    /// A mosaic for each layer, from the lowest up. Unless they are resampled to a `map`, there must be only one.
    pub fn rasters(&self, list: &Place, map: Option<&Header>, window: Window) -> Result<Vec<Raster>, InputError> {
        let raster = |layer: &Layer| {
            let ((plan, needs), lookups) = (self.plan(layer, list)?, Lookups::default());
            let window = window(&plan.header);
            let version = version_of(plan, window, list, &[])?;
            let source = lookups.during(|| Source::open(list, Some(&version), None, BlockStore::new()))?;
            let Needs { reading_bytes, stored_bytes, block_pixels } = needs;
            let raster = Raster::of(list.clone(), Source { reading_bytes, stored_bytes, block_pixels, ..source });
            Ok(Raster { lookups: Some(lookups), ..raster })
        };
        let rasters = self.layers(list, map).and_then(|layers| side_by_side(&layers, 16, raster));
        rasters.map_err(|why| unquoted(list, why))
    }

    /// From the lowest up. Files may lie on several grids only if they are resampled to that of a `map`.
    fn layers(&self, list: &Place, map: Option<&Header>) -> Result<Vec<Layer<'_>>, InputError> {
        let too_many = |what: &str| {
            let fix = "label it in parts, or write its files on fewer grids, as with gdalwarp -tap";
            list.invalid(format!("its files lie {what}; {fix}"))
        };
        // The number of each grid and its first file, with the grid that was met last at the end.
        let (mut grids, mut files) = (Vec::<(usize, &Checked)>::new(), Vec::new());
        for file in &self.files {
            let fits = |(at, (_, first)): (usize, &(usize, &Checked))| Some((at, first.corner_of(file).ok()?));
            let (grid, [top, left]) = match grids.iter().enumerate().rev().find_map(fits) {
                Some((at, corner)) => (grids.remove(at), corner),
                None => {
                    self.check_new_grid(list, file, map.is_some() || grids.is_empty())?;
                    ((grids.len(), file), [0; 2])
                }
            };
            grids.push(grid);
            if grids.len() > GRIDS_MAX {
                return Err(too_many(&format!("on more than {GRIDS_MAX} different grids")));
            }
            let span = [[top, left], [top + file.extent.height as i64, left + file.extent.width as i64]];
            files.push(stacking::File { grid: grid.0, span, footprint: Vec::new() });
        }
        // If each grid's files follow one another, it does not matter which of them overlap.
        if let Some(map) = map.filter(|_| !files.is_sorted_by_key(|file| file.grid)) {
            let footprints = fitting::footprints(self.outlines(), map);
            files.iter_mut().zip(footprints).for_each(|(file, footprint)| file.footprint = footprint);
        }
        let layers = stacking::layers(&files, GRIDS_MAX);
        let layers =
            layers.ok_or_else(|| too_many(&format!("in more than {GRIDS_MAX} layers of alternating grids")))?;
        let layer = |places: Vec<usize>| {
            let corner = |place: usize| [0, 1].map(|axis| files[place].span[0][axis] - files[places[0]].span[0][axis]);
            places.iter().map(|&place| (&self.files[place], corner(place))).collect()
        };
        Ok(layers.into_iter().map(layer).collect())
    }

    /// Refuses a file whose grid no earlier one has, unless that `is_allowed` and the file says where it lies.
    fn check_new_grid(&self, list: &Place, file: &Checked, is_allowed: bool) -> Result<(), InputError> {
        let (first, is_placed) = (&self.files[0], file.transform.and(self.files[0].transform).is_some());
        let lacks_crs = *file.crs == Georef::default() && *first.crs != Georef::default();
        if is_allowed && is_placed && !lacks_crs {
            return Ok(());
        }
        let why = first.corner_of(file).err().unwrap_or_default();
        let fix = match Raster::describe(&file.place.to_string()) {
            _ if !is_placed || lacks_crs => "give each file a georeference".into(),
            Ok(raster) if list::is_list(list)? => {
                format!("{RESAMPLING_FLAGS}, or warp them into one{}", raster.how_to_warp(&list::as_arguments(list)))
            }
            _ => RESAMPLING_FLAGS.into(),
        };
        Err(file.place.invalid(format!("it is on a different grid from {}: {why}; {fix}", first.place)))
    }

    fn plan(&self, layer: &Layer, list: &Place) -> Result<(Plan, Needs), InputError> {
        let origin = [0, 1].map(|axis| layer.iter().map(|(_, corner)| corner[axis]).min().expect("there is a file"));
        let (georef, is_wide) = (layer[0].0.outline().georef.moved(origin), layer.iter().any(|(it, _)| it.is_wide));
        let mut header = Header { height: 0, width: 0, is_wide, has_holes: true, georef, ..self.model.clone() };
        (header.names, header.doubts.classes, header.doubts.other_names) = Default::default();
        let (scales, all_bands) = (self.scales.clone(), Bands::from_iter((0..header.bands).map(|band| (band, band))));
        let mut plan =
            Plan { header, scales, nodata: Nodata::Unset, pieces: Vec::new(), reservation: Reservation::default() };
        let (mut needs, mut named) = (Needs::default(), Vec::new());
        for (file, corner) in layer {
            let [top, left] = [0, 1].map(|axis| corner[axis] - origin[axis]);
            let rect = Rect { top: top as u64, left: left as u64, ..file.extent };
            plan.header.height = plan.header.height.max(rect.bottom());
            plan.header.width = plan.header.width.max(rect.right());
            let piece = Piece {
                place: file.place.clone(),
                stamp: Some(file.stamp),
                rect,
                shift: [-top, -left],
                nodata: file.nodata,
                bands: all_bands.clone(),
                alpha: file.alpha,
                demands: Demands::default(),
                number: 0,
                selection: None,
                change_times: file.change_times,
            };
            named.push((plan.pieces.len(), file.naming.clone()));
            plan.push(piece, list)?;
            needs = needs.join(file.needs);
        }
        names::settle(&mut plan, &named)?;
        plan.header.check(list)?;
        Ok((plan, needs))
    }
}
