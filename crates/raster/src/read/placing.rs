//! Puts a job's inputs on the grid of its map. Nothing is resampled unless the user has stated that grid.

use seamline_model::{InputError, Rect};
use seamline_store::{Lookups, Place};

use super::catalogue::{self, Item};
use super::stated::Stated;
use super::vrt::{self, Survey};
use super::warp::{self, Method, Warp, fitting};
use super::{Header, Raster, Window, without_links};
use crate::{Format, Georef};

/// How to make Seamline resample, as a part of a refusal.
pub(super) const RESAMPLING_FLAGS: &str =
    "give --like RASTER, or --crs and --resolution, to have it resampled as it is read";

/// How a job's rasters are found, and on which grid they are read. By default each is read on its own.
#[derive(Default)]
pub struct Placing {
    /// The grid of the map.
    pub target: Target,
    /// The key of the scores or the features among the assets of STAC items.
    pub asset: Option<String>,
    /// That of the guide.
    pub guide_asset: Option<String>,
    /// Gives the only pixels of the map that are solved, if not all are. A catalogue's files far from them are left out.
    pub solved: Option<Box<Solved>>,
}

type Solved = dyn Fn(&Header) -> Option<Rect> + Sync;

/// The grid that a raster is read on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Target(Choice);

#[derive(Clone, Debug, Default, PartialEq)]
enum Choice {
    #[default]
    Own,
    /// That of another raster. Unless it `resamples`, only the extents may differ.
    Like {
        name: String,
        grid: Box<Header>,
        resamples: bool,
    },
    Crs {
        crs: Georef,
        resolution: f64,
    },
}

/// One raster's way onto a grid.
struct Request<'a> {
    placing: &'a Placing,
    target: &'a Choice,
    method: Method,
    window: Window<'a>,
}

impl Target {
    /// The grid of the raster at a path or a URL.
    pub fn like(name: &str) -> Result<Target, InputError> {
        let raster = Raster::describe_for(name, &|_| Some(Rect { top: 0, left: 0, height: 1, width: 1 }))?;
        if !raster.header.is_placed() {
            return Err(raster.place.invalid("it has no georeference; give --like a raster that has one"));
        }
        Ok(Target::of(&raster.name(), &raster.header, true))
    }

    /// The grid in a CRS that holds the whole raster, with square pixels whose edges are at multiples of their size.
    pub fn in_crs(crs: &str, resolution: f64) -> Result<Target, InputError> {
        if !(resolution.is_normal() && resolution > 0.0) {
            return Err(InputError::Invalid(format!("--resolution is {resolution}; give a pixel's size, above 0")));
        }
        let unknown =
            |why| InputError::Invalid(format!("--crs will not do: {why}; give a code such as EPSG:5070, or WKT"));
        Ok(Target(Choice::Crs { crs: Georef::of_crs(crs).map_err(unknown)?, resolution }))
    }

    /// The grid of a raster that has this name. Unless it `resamples`, a raster must have the same pixels.
    fn of(name: &str, raster: &Header, resamples: bool) -> Target {
        let Header { height, width, .. } = *raster;
        let grid = Header { height, width, georef: raster.georef.clone(), ..Header::default() };
        Target(Choice::Like { name: name.into(), grid: grid.into(), resamples })
    }

    /// The grid that holds all these, which must have the same pixels.
    pub fn around(grids: &[Header]) -> Result<Target, InputError> {
        let too_large = || InputError::Invalid("the inputs lie too far apart for one grid; give --like RASTER".into());
        Ok(Target::of("the map", &Header::around(grids).ok_or_else(too_large)?, true))
    }

    /// Checks codes of classes, which may cover only a part of the grid of a model that has this name.
    pub fn describe_codes(name: &str, model: &str, grid: &Header, resamples: bool) -> Result<Raster, InputError> {
        Target::describe_codes_by(Method::Nearest, name, model, grid, resamples)
    }

    /// The same with a method of resampling.
    pub(crate) fn describe_codes_by(
        method: Method,
        name: &str,
        model: &str,
        grid: &Header,
        resamples: bool,
    ) -> Result<Raster, InputError> {
        if !resamples {
            return Raster::describe(name)?.laid_on(grid, model);
        }
        let (placing, target) = (&Placing::default(), &Target::of(model, grid, true).0);
        Request { placing, target, method, window: &|_| None }.describe(name, None)
    }

    /// Whether rasters with other pixels are resampled to it.
    pub fn resamples(&self) -> bool {
        self.0.resamples()
    }
}

impl Choice {
    fn resamples(&self) -> bool {
        matches!(self, Choice::Like { resamples: true, .. } | Choice::Crs { .. })
    }

    /// The grid for a raster of these parts. `None` if they are to stay on their own.
    fn grid_for(&self, parts: impl Iterator<Item = Header>) -> Result<Option<Header>, String> {
        match self {
            Choice::Own => Ok(None),
            Choice::Like { grid, .. } => Ok(Some((**grid).clone())),
            Choice::Crs { crs, resolution } => fitting::grid_around(parts, crs, *resolution).map(Some),
        }
    }
}

impl Placing {
    /// Whether the raster of this name is described by its name alone.
    pub fn leaves_alone(&self, name: &str) -> bool {
        !self.target.resamples() && self.asset.is_none() && self.guide_asset.is_none() && !catalogue::is_named(name)
    }

    /// Checks the scores or the features at a path or a URL. See [`Raster::describe_for`] for the `window`.
    pub fn describe(&self, name: &str, window: Window) -> Result<Raster, InputError> {
        let request = Request { placing: self, target: &self.target.0, method: Method::Bilinear, window };
        request.describe(name, self.asset.as_deref())
    }

    /// The same for their guide.
    pub fn describe_guide(&self, name: &str, scores: &Raster, window: Window) -> Result<Raster, InputError> {
        let target = &self.target_for_others(&scores.name(), &scores.header).0;
        Request { placing: self, target, method: Method::Bilinear, window }.describe(name, self.guide_asset.as_deref())
    }

    /// Scores or features that have been described on their own grid, on that of the map.
    pub fn place(&self, raster: Raster) -> Result<Raster, InputError> {
        self.place_on(&self.target, raster, Method::Bilinear)
    }

    /// The same for their guide.
    pub fn place_guide(&self, guide: Raster, scores: &Raster) -> Result<Raster, InputError> {
        self.place_on(&self.target_for_others(&scores.name(), &scores.header), guide, Method::Bilinear)
    }

    /// The same for codes of classes. They go onto the grid of a `model`, if there is one.
    pub fn place_codes(&self, codes: Raster, model: Option<&Raster>) -> Result<Raster, InputError> {
        let target = model.filter(|_| self.target.resamples()).map(|it| Target::of(&it.name(), &it.header, true));
        self.place_on(target.as_ref().unwrap_or(&self.target), codes, Method::Nearest)
    }

    fn place_on(&self, target: &Target, raster: Raster, method: Method) -> Result<Raster, InputError> {
        if raster.is_warped() {
            return Ok(raster);
        }
        Request { placing: self, target: &target.0, method, window: &|_| None }.of_one(raster)
    }

    fn target_for_others(&self, name: &str, grid: &Header) -> Target {
        Target::of(name, grid, self.target.resamples())
    }
}

impl Request<'_> {
    fn describe(&self, name: &str, asset: Option<&str>) -> Result<Raster, InputError> {
        let place = without_links(Place::parse(name).map_err(InputError::Invalid)?)?;
        if asset.is_some() || catalogue::is_named(name) {
            return self.of_catalogue(&place, catalogue::read(&place, asset)?);
        }
        if self.target.resamples() && vrt::is_list(&place)? {
            return self.of_survey(&place, &Lookups::default().during(|| Survey::of_list(&place))?, None);
        }
        self.of_place(place, &Stated::default())
    }

    fn of_place(&self, place: Place, stated: &Stated) -> Result<Raster, InputError> {
        let pinned = |own: &Header| self.pinned(own, self.target.grid_for([own.clone()].into_iter()).ok()?.as_ref());
        self.of_one(Raster::on_its_own_grid(place, &pinned)?.with_stated(stated)?)
    }

    fn of_one(&self, raster: Raster) -> Result<Raster, InputError> {
        let place = raster.place.clone();
        let grid = self.target.grid_for([raster.header.clone()].into_iter()).map_err(|why| place.invalid(why))?;
        self.stack(&place, vec![raster], grid.as_ref())
    }

    /// The grid is that of all the items, but if it is known without them, only those near the window are opened.
    fn of_catalogue(&self, place: &Place, mut items: Vec<Item>) -> Result<Raster, InputError> {
        if let [only] = &items[..]
            && matches!(Format::of(&only.file.place.to_string()), Some(Format::Vrt | Format::Zarr))
        {
            return self.of_place(without_links(only.file.place.clone())?, &only.file.stated);
        }
        let survey = |items: &[Item]| {
            let files = Vec::from_iter(items.iter().map(|item| item.file.clone()));
            Lookups::default().during(|| Survey::of(place, files))
        };
        let is_like = matches!(self.target, Choice::Like { .. });
        let stated = items.iter().map(|item| item.grid.as_deref().cloned()).collect::<Option<Vec<_>>>();
        let grid = match (self.target, stated) {
            (Choice::Like { .. }, _) => self.target.grid_for([].into_iter()).ok().flatten(),
            _ if self.placing.solved.is_none() => None,
            (Choice::Own, Some(stated)) => Header::around(&stated),
            (_, stated) => stated.and_then(|stated| self.target.grid_for(stated.into_iter()).ok()?),
        };
        let Some(grid) = grid else { return self.of_survey(place, &survey(&items)?, None) };
        let all = items.clone();
        let solved = self.placing.solved.as_ref().and_then(|solved| solved(&grid));
        catalogue::keep_near(&mut items, &grid, solved.unwrap_or(grid.extent()));
        // Footprints that all miss the map may just be placeholders.
        if items.is_empty() {
            items.clone_from(&all);
        }
        let near = survey(&items)?;
        let is_as_stated =
            |(item, own): (&Item, Header)| item.grid.as_ref().is_some_and(|it| it.differs(&own).is_none());
        match is_like || items.iter().zip(near.outlines()).all(is_as_stated) {
            true => self.of_survey(place, &near, Some(grid)),
            false => self.of_survey(place, &survey(&all)?, None),
        }
    }

    fn of_survey(&self, place: &Place, survey: &Survey, grid: Option<Header>) -> Result<Raster, InputError> {
        let grid = match grid {
            None => self.target.grid_for(survey.outlines()).map_err(|why| place.invalid(why))?,
            known => known,
        };
        let map = grid.as_ref().filter(|_| self.target.resamples());
        let layers = survey.rasters(place, map, &|own| self.pinned(own, grid.as_ref()))?;
        self.stack(place, layers, grid.as_ref())
    }

    /// The only part of a raster whose files must be pinned, if that is not all of it.
    fn pinned(&self, own: &Header, grid: Option<&Header>) -> Option<Rect> {
        match grid.filter(|grid| grid.differs(own).is_some() && self.can_move(own, grid)) {
            Some(grid) => {
                let solved = (self.window)(grid).and_then(|window| window.intersection(grid.extent()));
                let read = solved.map_or(grid.extent(), |rect| rect.grown(crate::manifest::REACH, grid.extent()));
                warp::window_in(own, grid, read)
            }
            None => (self.window)(own),
        }
    }

    fn can_move(&self, own: &Header, grid: &Header) -> bool {
        let is_own_grid = || matches!(self.target, Choice::Own) && grid.corner_of(own).is_ok();
        own.is_placed()
            && grid.is_placed()
            && (self.target.resamples() || is_own_grid() || grid.shares_ground_with(own))
    }

    /// These layers on a grid. A guide that may not be moved there stays where it is, and is refused by its scores.
    fn stack(&self, place: &Place, mut layers: Vec<Raster>, grid: Option<&Header>) -> Result<Raster, InputError> {
        let is_there = |grid: &&Header| matches!(&layers[..], [only] if grid.differs(&only.header).is_none());
        let Some(grid) = grid.filter(|grid| !is_there(grid)) else { return Ok(layers.swap_remove(0)) };
        let name = if let Choice::Like { name, .. } = self.target { name } else { "the map" };
        if let Some(stuck) = layers.iter().position(|layer| !self.can_move(&layer.header, grid)) {
            let why = format!("it cannot be resampled to the grid of {name}; give both a georeference");
            return if self.target.resamples() { Err(place.invalid(why)) } else { Ok(layers.swap_remove(stuck)) };
        }
        let outside = || place.invalid(format!("it lies wholly outside {name}; check that the two belong together"));
        Warp::raster(place, layers, grid, self.method)?.ok_or_else(outside)
    }
}
