//! The files of scenes to learn from, and of images for weights to score. Each is a raster or a `.npy` array.
//!
//! ```text
//! SCENES/NAME/features.tif        or        SCENES/images/NAME.tif
//! SCENES/NAME/annotations.tif               SCENES/masks/NAME.tif
//! SCENES/NAME/guide.tif, optional           SCENES/guides/NAME.tif, optional
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_io::{ArrayFile, Codes};
use seamline_model::{Image, InputError, Scene};
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use crate::class_colours::ClassColours;
use crate::class_names::{plain, spellings};
use crate::endings::{OF_IMAGES as ENDINGS, vector_names};
use crate::model::network::{self, Filter, Network};
use crate::read::Scrutiny;
use crate::{BandList, BandOrder, Inputs, Legend, Placing, Raster, ScoreKind, ScoreRecipe, side_by_side};

const SCENES_AT_ONCE: usize = 8;
/// So many levels of folders below the scenes' own are searched for scenes that would be left out.
const LEVELS_SEARCHED: usize = 4;
/// Images that a scene cannot have.
const OTHER_ENDINGS: [&str; 12] =
    ["jp2", "img", "webp", "bmp", "gif", "gtiff", "geotiff", "nc", "h5", "hdf", "sid", "ecw"];
const LAYOUTS: &str = "give a folder of scenes, each a folder with features.tif and annotations.tif, \
                       or with features.npy [H,W,F] and annotations.npy [H,W]; or a folder with images/ and masks/";

/// An image that has been checked, pinned as it was then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ImageFile {
    Array(ArrayFile),
    Raster(Box<Raster>),
}

/// Features, and perhaps the image whose contrast the edges follow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeatureFiles {
    /// The features.
    pub features: ImageFile,
    /// The guide.
    pub guide: Option<ImageFile>,
    /// What the features hold, if they are a network's scores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    scores: Option<ScoreKind>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    filter: Option<Filter>,
}

/// How some features are to be taken.
#[derive(Clone, Copy)]
pub struct FeatureReading<'a> {
    /// The only bands of theirs that are read, if not all are.
    pub bands: Option<&'a BandList>,
    /// As a network's scores, or else as they are.
    pub scores: Option<ScoreRecipe>,
    /// Whether they are taken even if they look like something else.
    pub is_trusted: bool,
    /// How they are found, and the grid that they are read on.
    pub placing: &'a Placing,
}

/// Scenes that have been checked, in the order of their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SceneFiles {
    place: Place,
    scenes: Vec<Annotated>,
    codes: Codes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Annotated {
    name: String,
    image: FeatureFiles,
    annotations: ImageFile,
}

impl ImageFile {
    /// Where it is.
    pub fn name(&self) -> String {
        match self {
            ImageFile::Array(array) => array.name(),
            ImageFile::Raster(raster) => raster.name(),
        }
    }

    /// All the files that it consists of.
    pub fn inputs(&self) -> Inputs {
        self.raster().map_or_else(|| Inputs::named([self.name()]), Raster::inputs)
    }

    /// The size of its files.
    pub fn stored_bytes(&self) -> u64 {
        match self {
            ImageFile::Array(array) => array.file.size,
            ImageFile::Raster(raster) => raster.stored_bytes,
        }
    }

    /// The raster, if it is one.
    pub fn raster(&self) -> Option<&Raster> {
        if let ImageFile::Raster(raster) = self { Some(raster) } else { None }
    }

    /// The names of its bands, if it has any.
    pub fn band_names(&self) -> &[String] {
        self.raster().map_or(&[], |raster| &raster.header.names)
    }

    fn check_band_order(&self, order: &mut BandOrder) -> Result<(), InputError> {
        let name = self.name();
        order.add(&name, self.band_names()).map_err(|why| InputError::Invalid(format!("{name} will not do: {why}")))
    }

    /// Checks the array or the raster at a path or a URL.
    pub fn named(name: &str) -> Result<ImageFile, InputError> {
        ImageFile::describe(&Place::parse(name).map_err(InputError::Invalid)?)
    }

    fn describe(place: &Place) -> Result<ImageFile, InputError> {
        ImageFile::describe_with(place, Raster::describe)
    }

    /// `describe` is for a raster.
    fn describe_with(
        place: &Place,
        describe: impl FnOnce(&str) -> Result<Raster, InputError>,
    ) -> Result<ImageFile, InputError> {
        match place {
            Place::Path(path) if path.extension().is_some_and(|ending| ending == "npy") => {
                ArrayFile::describe(path).map(ImageFile::Array)
            }
            _ => Ok(ImageFile::Raster(describe(&place.to_string())?.into())),
        }
    }

    /// Checks the guide of these features.
    fn describe_guide(&self, name: &str, placing: &Placing, window: crate::Window) -> Result<ImageFile, InputError> {
        ImageFile::describe_with(&Place::parse(name).map_err(InputError::Invalid)?, |name| match self.raster() {
            Some(features) => placing.describe_guide(name, features, window),
            None => Raster::describe_for(name, window),
        })
    }

    /// Refuses an array that would have to be resampled.
    pub fn check_can_be_placed(&self, placing: &Placing) -> Result<(), InputError> {
        if self.raster().is_none() && placing.target.resamples() {
            let why = "has no georeference, so it cannot be resampled; leave out --like, --crs and --resolution";
            return Err(InputError::Invalid(format!("{} {why}", self.name())));
        }
        Ok(())
    }

    /// A raster as `place` leaves it. An array has no georeference, and stays as it is.
    pub fn placed(self, place: impl FnOnce(Raster) -> Result<Raster, InputError>) -> Result<ImageFile, InputError> {
        match self {
            ImageFile::Raster(raster) => Ok(ImageFile::Raster(place(*raster)?.into())),
            array => Ok(array),
        }
    }

    /// The one in a folder that has this name before its ending.
    fn find(folder: &Place, stem: &str) -> Result<Option<ImageFile>, InputError> {
        ImageFile::locate(folder, stem)?.as_ref().map(ImageFile::describe).transpose()
    }

    fn locate(folder: &Place, stem: &str) -> Result<Option<Place>, InputError> {
        for ending in ENDINGS.into_iter().filter(|&ending| ending != "npy" || matches!(folder, Place::Path(_))) {
            let name = format!("{stem}.{ending}");
            let telltales: &[&str] = if ending == "zarr" { &["/zarr.json", "/.zgroup", "/.zarray"] } else { &[""] };
            for telltale in telltales {
                if folder.join(&format!("{name}{telltale}")).open()?.is_some() {
                    return Ok(Some(folder.join(&name)));
                }
            }
        }
        // Only a listing shows a name in capitals, and not every folder can be listed.
        let names = folder.entries().unwrap_or_default();
        let mut images = by_stem(folder, &names).into_iter();
        Ok(images.find(|(found, _)| found.eq_ignore_ascii_case(stem)).map(|(_, place)| place))
    }

    /// Opens it, if it is still what was described.
    pub fn open(&self) -> Result<Arc<dyn Image>, InputError> {
        match self {
            ImageFile::Array(array) => array.open(),
            ImageFile::Raster(raster) => raster.open(),
        }
    }

    /// Refuses another image unless its pixels are this one's.
    pub fn check_same_grid(&self, other: &ImageFile) -> Result<(), InputError> {
        if let Some((own, other)) = self.raster().zip(other.raster()) {
            return own.check_same_grid(other);
        }
        let [wanted, found] = [self, other].map(|file| match file {
            ImageFile::Array(array) => array.size,
            ImageFile::Raster(raster) => [raster.header.height, raster.header.width],
        });
        if found == wanted {
            return Ok(());
        }
        let name = other.name();
        let own = self.name();
        Err(InputError::Invalid(format!(
            "{name} has shape {found:?}, but {own} has [H,W] = {wanted:?}; make them alike"
        )))
    }

    /// These classes on the grid of another image. If both are rasters, they may cover only a part of that.
    pub fn laid_on(self, grid: &ImageFile) -> Result<ImageFile, InputError> {
        match (self, grid.raster()) {
            (ImageFile::Raster(own), Some(grid)) => {
                Ok(ImageFile::Raster(own.laid_on(&grid.header, &grid.name())?.into()))
            }
            (own, _) => grid.check_same_grid(&own).map(|()| own),
        }
    }

    fn into_raster(self) -> Result<Raster, InputError> {
        match self {
            ImageFile::Raster(raster) => Ok(*raster),
            ImageFile::Array(array) => Raster::of_array(&array),
        }
    }

    /// See [`Raster::into_image`].
    fn into_image(self) -> Result<ImageFile, InputError> {
        self.placed(Raster::into_image)
    }

    /// Thousands of scenes must fit in a job's description, and weights lie nowhere.
    fn without_georef(self) -> ImageFile {
        match self {
            ImageFile::Raster(raster) => ImageFile::Raster(raster.without_georef().into()),
            array => array,
        }
    }
}

impl FeatureFiles {
    /// What a sample of the guide has given.
    pub fn calibration(&self) -> crate::Calibration {
        crate::Calibration::of_filter(self.filter)
    }

    /// Takes that of an earlier state of the files.
    pub fn calibrate(&mut self, calibration: crate::Calibration) {
        if self.guide.is_some() && self.scores.is_some() {
            self.filter = calibration.filter;
        }
    }

    /// Checks a raster of features, or a folder with `features` and perhaps `guide`. A guide that is named comes first.
    /// Of a raster that is named, only the files around the `window` are pinned.
    pub fn describe(
        name: &str,
        guide: Option<&str>,
        reading: FeatureReading,
        window: crate::Window,
    ) -> Result<FeatureFiles, InputError> {
        let parse = |name: &str| Place::parse(name).map_err(InputError::Invalid);
        let place = parse(name)?;
        let guide_of =
            |features: &ImageFile| guide.map(|name| features.describe_guide(name, reading.placing, window)).transpose();
        if crate::is_raster(name) || crate::is_catalogue(name) {
            let features = ImageFile::describe_with(&place, |name| reading.placing.describe(name, window))?;
            let guide = guide_of(&features)?;
            return FeatureFiles::new(features, guide, reading, Scrutiny::Alone);
        }
        let fix = "with --weights, give a raster of features, or a folder with features.npy [H,W,F]";
        let folder = parse(&seamline_io::full_path(name, fix)?)?;
        let missing = || InputError::Invalid(format!("{folder}/features.npy is missing; {fix}"));
        let features = ImageFile::find(&folder, "features")?.ok_or_else(missing)?;
        let features = features.placed(|raster| reading.placing.place(raster))?;
        let mut guide = guide_of(&features)?;
        if guide.is_none() {
            guide = ImageFile::find(&folder, "guide")?;
        }
        FeatureFiles::new(features, guide, reading, Scrutiny::Alone)
    }

    /// All that they consist of.
    pub fn files(&self) -> impl Iterator<Item = &ImageFile> {
        [&self.features].into_iter().chain(&self.guide)
    }

    /// Refuses them if a band has a name that was seen in another place. The features have one order, and the guide the other.
    pub fn check_band_orders(&self, orders: &mut [BandOrder; 2]) -> Result<(), InputError> {
        self.files().zip(orders).try_for_each(|(file, order)| file.check_band_order(order))
    }

    /// Refuses a network's scores in which another class has taken the place of one that weights have `learned` from,
    /// unless their legend has the new name there.
    pub fn check_same_classes(&self, learned: &BandOrder, legend: &Legend) -> Result<(), InputError> {
        let names = if self.scores.is_some() { self.features.band_names() } else { &[] };
        // A single band is that of the second class.
        let class = |band: usize| legend.names().nth(band + usize::from(names.len() == 1));
        let is_new = |&band: &usize| !class(band).is_some_and(|it| spellings(names)[band].contains(&plain(it)));
        let Some(band) = learned.replaced(names).into_iter().find(is_new) else { return Ok(()) };
        Err(InputError::Invalid(format!(
            "band {} of {} is called {:?}, but the weights were learned from another class there; learn again from \
             this network's scores. If only the name is new, give a --legend that has it, or --trust-input",
            band + 1,
            self.features.name(),
            names[band]
        )))
    }

    /// Opens them as one image, if they are still what was described.
    pub fn open(&self) -> Result<Arc<dyn Image>, InputError> {
        self.open_for(false)
    }

    fn open_for(&self, is_for_learning: bool) -> Result<Arc<dyn Image>, InputError> {
        // A description may come over the network.
        self.guide.iter().try_for_each(|guide| self.features.check_same_grid(guide))?;
        let mut features: Arc<dyn Image> = match self.features.raster().zip(self.scores) {
            Some((raster, kind)) => Arc::new(raster.opened_as_scores(kind == ScoreKind::Logits)?),
            None => self.features.open()?,
        };
        let guide = self.guide.as_ref().map(ImageFile::open).transpose()?;
        if let Some(kind) = self.scores {
            let network = Network::new(features, kind, self.features.raster().is_some_and(|it| it.header.is_whole));
            features = match self.filter.zip(guide.clone()) {
                Some((filter, guide)) => Arc::new(filter.open(network, guide)),
                None => Arc::new(network),
            };
        }
        // Beside a network's scores, the guide's bands are features.
        let needs_guide = is_for_learning && self.scores.is_some();
        Ok(guide.into_iter().fold(features, |features, guide| seamline_io::guided(features, guide, needs_guide)))
    }

    /// How features are made of them, if they are a network's scores.
    pub fn score_recipe(&self) -> Option<ScoreRecipe> {
        self.scores.map(|kind| ScoreRecipe { kind, is_filtered: self.filter.is_some() })
    }

    /// The memory that the filter takes on each thread, with so many classes.
    pub fn filter_bytes(&self, labels: usize) -> u64 {
        const USUAL_BANDS: usize = 4;
        let guide_bands = self.guide.as_ref().and_then(ImageFile::raster).map_or(USUAL_BANDS, |it| it.header.bands);
        self.filter.map_or(0, |_| Filter::reading_bytes(labels, guide_bands))
    }

    fn new(
        features: ImageFile,
        guide: Option<ImageFile>,
        reading: FeatureReading,
        scrutiny: Scrutiny,
    ) -> Result<FeatureFiles, InputError> {
        if let ImageFile::Array(array) = &features {
            array.check_has_bands()?;
        }
        features.check_can_be_placed(reading.placing)?;
        let features = features.placed(|raster| reading.placing.place(raster))?;
        let guide = match features.raster() {
            Some(features) => {
                guide.map(|it| it.placed(|guide| reading.placing.place_guide(guide, features))).transpose()?
            }
            None => guide,
        };
        let features = match reading.bands {
            Some(bands) => ImageFile::Raster(features.into_raster()?.with_bands(bands, reading.is_trusted)?.into()),
            None => features,
        };
        guide.iter().try_for_each(|guide| features.check_same_grid(guide))?;
        let rasters = guide.iter().chain([&features]).filter_map(ImageFile::raster);
        rasters
            .filter(|_| !reading.is_trusted)
            .try_for_each(|it| it.check_palette().and_then(|()| it.check_alpha()))?;
        let guide = guide.map(ImageFile::into_image).transpose()?;
        let Some(ScoreRecipe { kind, is_filtered }) = reading.scores else {
            return Ok(FeatureFiles { features: features.into_image()?, guide, scores: None, filter: None });
        };
        let scrutiny = if reading.is_trusted { Scrutiny::Trusted } else { scrutiny };
        let features = ImageFile::Raster(kind.take_with(features.into_raster()?, None, scrutiny)?.into());
        let filter = match &guide {
            Some(guide) if is_filtered && features.open()?.bands() <= network::FEW_LABELS => {
                Filter::describe(&*guide.open()?)?
            }
            _ => None,
        };
        Ok(FeatureFiles { features, guide, scores: Some(kind), filter })
    }
}

impl SceneFiles {
    /// Checks the scenes in a folder, or the one that it is itself. `codes` says what their annotations stand for.
    pub fn describe(name: &str, codes: Codes, reading: FeatureReading) -> Result<SceneFiles, InputError> {
        let mut place = Place::parse(name).map_err(InputError::Invalid)?;
        if let Place::Path(_) = place {
            let path = seamline_io::full_path(name, LAYOUTS)?;
            seamline_io::access::check_all_in_sight(path.as_ref())?;
            place = Place::Path(path.into());
        }
        let folders = place.folders().map_err(|why| place.unreadable(why))?;
        let has = |name: &str| folders.iter().any(|folder| folder == name);
        let mut scenes = if has("images") && has("masks") {
            folders.iter().try_for_each(|name| check_is_no_scene(&place.join(name), "the scenes in images/"))?;
            check_no_scenes_below(&place, LEVELS_SEARCHED)?;
            paired_by_name(&place, has("guides"), reading)?
        } else {
            in_folders(&place, folders, reading)?
        };
        if let Some(first) = scenes.first() {
            check_is_no_scene(&place, &first.name)?;
        }
        if scenes.is_empty() {
            scenes.extend(Annotated::in_folder(&place, reading)?);
        }
        if scenes.is_empty() && place.is_on_the_web() {
            scenes = in_folders(&place, place.linked_folders()?, reading)?;
        }
        if scenes.is_empty() {
            return Err(InputError::Invalid(format!("{place} holds no scenes; {LAYOUTS}")));
        }
        let mut orders = Default::default();
        scenes.iter().try_for_each(|scene| scene.image.check_band_orders(&mut orders))?;
        SceneFiles { place, scenes, codes }.with_one_scale(reading)
    }

    /// A scene may lack the class whose high bytes show the scale of its probabilities.
    fn with_one_scale(self, reading: FeatureReading) -> Result<SceneFiles, InputError> {
        if !reading.is_trusted && reading.scores.is_some_and(|it| it.kind == ScoreKind::Probabilities) {
            Raster::check_shared_scale(self.images().filter_map(|it| it.features.raster()))?;
        }
        Ok(self)
    }

    /// Checks the one scene that a mosaic, its guide and annotations anywhere on it make.
    pub fn of_mosaic(
        [mosaic, annotations]: [&str; 2],
        guide: Option<&str>,
        codes: Codes,
        reading: FeatureReading,
    ) -> Result<SceneFiles, InputError> {
        let place = Place::parse(mosaic).map_err(InputError::Invalid)?;
        let features = ImageFile::describe_with(&place, |name| reading.placing.describe(name, &|_| None))?;
        let guide = guide.map(|name| features.describe_guide(name, reading.placing, &|_| None)).transpose()?;
        let scene = Annotated::new(&place, features, guide, ImageFile::named(annotations)?, reading)?;
        SceneFiles { place, scenes: vec![scene], codes }.with_one_scale(reading)
    }

    /// Refuses annotations that give a class another code than a legend does, or than other annotations. A class is known
    /// by its name, or in annotations without names by the colour in their palette.
    pub fn check_codes(&self, legend: &Legend) -> Result<(), InputError> {
        let (mut names, mut colours) = (legend.class_names(), legend.given_colours());
        let codes = Vec::from_iter(names.iter().map(|&(code, _)| code));
        let rasters: Vec<_> = self.scenes.iter().filter_map(|scene| scene.annotations.raster()).collect();
        let meanings = side_by_side(&rasters, SCENES_AT_ONCE, |raster| {
            let (names, palette) = raster.class_names_or_palette()?;
            let colours = ClassColours::of_palette(&palette, |code| codes.is_empty() || codes.contains(&code));
            Ok::<_, InputError>((!names.is_empty(), colours))
        })?;
        for (raster, (is_named, own)) in rasters.iter().zip(meanings) {
            if is_named {
                raster.check_codes(&mut names)?;
            }
            let fix =
                "recode it so that each colour has one code, or if its codes are right, save it without a palette";
            colours.join(&own).map_err(|why| InputError::Invalid(format!("{}: {why}; {fix}", raster.name())))?;
        }
        Ok(())
    }

    /// The same, with a network's scores left as they are.
    pub fn unfiltered(mut self) -> SceneFiles {
        self.scenes.iter_mut().for_each(|scene| scene.image.filter = None);
        self
    }

    /// Where they are.
    pub fn name(&self) -> String {
        self.place.to_string()
    }

    /// All that they consist of.
    pub fn files(&self) -> impl Iterator<Item = &ImageFile> {
        self.scenes.iter().flat_map(|scene| scene.image.files().chain([&scene.annotations]))
    }

    /// Each one's features and guide.
    pub fn images(&self) -> impl Iterator<Item = &FeatureFiles> {
        self.scenes.iter().map(|scene| &scene.image)
    }

    /// Each one's annotations.
    pub fn annotations(&self) -> impl Iterator<Item = &ImageFile> {
        self.scenes.iter().map(|scene| &scene.annotations)
    }

    /// The features and the annotations in a scene's folder, if it has those only as a vector file.
    pub fn to_draw(folder: &str) -> Result<Option<[String; 2]>, InputError> {
        let folder = &Place::parse(folder).map_err(InputError::Invalid)?;
        let Some(polygons) = polygons_in(folder)? else { return Ok(None) };
        if ImageFile::locate(folder, "annotations")?.is_some() {
            return Ok(None);
        }
        let missing = || polygons.invalid("it has no features.tif, .vrt or .zarr to draw it on");
        let features = ImageFile::locate(folder, "features")?.ok_or_else(missing)?;
        Ok(Some([features.to_string(), polygons.to_string()]))
    }

    /// The features of the scene that has this number.
    pub fn features(&self, scene: usize) -> Option<&ImageFile> {
        self.scenes.get(scene).map(|scene| &scene.image.features)
    }

    /// Opens them, if they are still what was described. Nothing is learned from a gap in a guide whose bands are features.
    pub fn open(&self, is_for_learning: bool) -> Result<Vec<Arc<dyn Scene>>, InputError> {
        side_by_side(&self.scenes, SCENES_AT_ONCE, |scene| {
            // A description may come over the network.
            scene.image.features.check_same_grid(&scene.annotations)?;
            seamline_io::annotated(
                &scene.name,
                scene.image.open_for(is_for_learning)?,
                scene.annotations.open()?,
                &self.codes,
            )
        })
    }
}

impl Annotated {
    fn new(
        place: &Place,
        features: ImageFile,
        guide: Option<ImageFile>,
        annotations: ImageFile,
        reading: FeatureReading,
    ) -> Result<Annotated, InputError> {
        let FeatureFiles { features, guide, scores, filter } =
            FeatureFiles::new(features, guide, reading, Scrutiny::AmongScenes)?;
        let annotations = annotations.placed(|codes| reading.placing.place_codes(codes, features.raster()))?;
        let annotations = annotations.laid_on(&features)?;
        let image = FeatureFiles {
            features: features.without_georef(),
            guide: guide.map(ImageFile::without_georef),
            scores,
            filter,
        };
        Ok(Annotated { name: place.to_string(), image, annotations: annotations.without_georef() })
    }

    fn in_folder(folder: &Place, reading: FeatureReading) -> Result<Option<Annotated>, InputError> {
        let missing = |what: &str| folder.invalid(format!("it has no {what}.npy, .tif, .vrt or .zarr; {LAYOUTS}"));
        match (ImageFile::find(folder, "features")?, ImageFile::find(folder, "annotations")?) {
            (None, None) => check_has_no_mask(folder).map(|()| None),
            (None, Some(_)) => Err(missing("features")),
            (Some(_), None) => {
                if let Some(polygons) = polygons_in(folder)? {
                    let fix = "use the Python package's command, or make annotations.tif of them with its `seamline \
                               rasterize`, and move them away (see docs/polygons.md)";
                    return Err(polygons.invalid(format!("these are polygons; {fix}")));
                }
                Err(missing("annotations"))
            }
            (Some(features), Some(annotations)) => {
                if !reading.is_trusted {
                    check_has_no_polygons(folder, &annotations)?;
                }
                Annotated::new(folder, features, ImageFile::find(folder, "guide")?, annotations, reading).map(Some)
            }
        }
    }
}

/// The vector file with a scene's annotations. Where a folder cannot be listed, only names in lower case are found.
fn polygons_in(folder: &Place) -> Result<Option<Place>, InputError> {
    let mut names = Vec::from(vector_names("annotations"));
    if let Ok(listed) = folder.entries() {
        names = listed.into_iter().filter(|name| names.contains(&name.to_ascii_lowercase())).collect();
        names.sort();
    } else {
        let are_there = side_by_side(&names, SCENES_AT_ONCE, |name| folder.join(name).open().map(|it| it.is_some()))?;
        names = names.into_iter().zip(are_there).filter_map(|(name, is_there)| is_there.then_some(name)).collect();
    }
    match &names[..] {
        [first, second, ..] => {
            Err(folder.invalid(format!("it has both {first} and {second}; rename the one that does not count")))
        }
        names => Ok(names.first().map(|name| folder.join(name))),
    }
}

/// Refuses a scene with polygons beside its raster of annotations, since nothing tells which of the two is up to date.
fn check_has_no_polygons(folder: &Place, annotations: &ImageFile) -> Result<(), InputError> {
    let Some(polygons) = polygons_in(folder)? else { return Ok(()) };
    Err(polygons.invalid(format!(
        "{} holds this scene's annotations too; where both hold annotations, move the one that does not count away. \
         The Python package's command reads polygons as they are",
        annotations.name()
    )))
}

/// Refuses a scene that would be left out in favour of others. A folder that cannot be looked into is not known to be one.
fn check_is_no_scene(folder: &Place, others: &str) -> Result<(), InputError> {
    if ["annotations", "features"].iter().all(|stem| matches!(ImageFile::locate(folder, stem), Ok(Some(_)))) {
        let fix = "give each scene that is meant a folder of its own, side by side, and move the rest away";
        return Err(folder.invalid(format!("it is a scene, and cannot be read along with {others}; {fix}")));
    }
    Ok(())
}

/// Refuses scenes that lie deeper than they are looked for. To read them could mix held-out scenes with the others.
fn check_no_scenes_below(folder: &Place, levels: usize) -> Result<(), InputError> {
    for inner in plain_folders(folder)? {
        let names = inner.entries().unwrap_or_default();
        let stems = by_stem(&inner, &names);
        let has = |wanted: &str| stems.keys().chain(&names).any(|name| name.eq_ignore_ascii_case(wanted));
        if (has("features") && has("annotations")) || (has("images") && has("masks")) {
            let fix = "put all the scenes that are meant side by side, and move the rest away";
            return Err(inner.invalid(format!("it lies too deep to be read as a scene, and would be left out; {fix}")));
        }
        if levels > 1 {
            check_no_scenes_below(&inner, levels - 1)?;
        }
    }
    Ok(())
}

/// The folders in one, as far as it can be listed, that are neither hidden nor Zarr stores.
fn plain_folders(parent: &Place) -> Result<Vec<Place>, InputError> {
    let mut names = match parent.folders() {
        Err(why) if why.kind() == std::io::ErrorKind::InvalidFilename => return Err(parent.unreadable(why)),
        listed => listed.unwrap_or_default(),
    };
    names.retain(|name| !name.starts_with('.') && crate::Format::of(name).is_none());
    names.sort();
    Ok(names.iter().map(|name| parent.join(name)).collect())
}

fn in_folders(parent: &Place, mut names: Vec<String>, reading: FeatureReading) -> Result<Vec<Annotated>, InputError> {
    // The top of a volume has this, and only root may read it.
    names.retain(|name| name != "lost+found");
    names.sort();
    names.dedup();
    let found = side_by_side(&names, SCENES_AT_ONCE, |name| {
        let folder = parent.join(name);
        if !name.starts_with('.') && crate::Format::of(name).is_none() {
            check_holds_no_pairs(&folder)?;
            check_no_scenes_below(&folder, LEVELS_SEARCHED)?;
        }
        Annotated::in_folder(&folder, reading)
    })?;
    Ok(found.into_iter().flatten().collect())
}

/// Refuses a folder that is no scene, but has an image beside another that is named like annotations.
fn check_has_no_mask(folder: &Place) -> Result<(), InputError> {
    let images = by_stem(folder, &folder.entries().unwrap_or_default());
    let is_mask = |stem: &String| ["mask", "annot", "truth"].iter().any(|word| stem.to_lowercase().contains(word));
    if images.len() > 1 && images.keys().any(is_mask) {
        return Err(folder.invalid(format!("its files are not named as a scene's, and would be left out; {LAYOUTS}")));
    }
    Ok(())
}

/// Refuses a folder with `images/` and `masks/` that lies where a single scene is expected.
fn check_holds_no_pairs(folder: &Place) -> Result<(), InputError> {
    let inner = plain_folders(folder)?;
    if ["images", "masks"].iter().all(|name| inner.contains(&folder.join(name))) {
        let fix = "name this folder itself, with all the scenes that are meant in it, or move it away";
        return Err(folder.invalid(format!("it has images/ and masks/ of its own, which would be left out; {fix}")));
    }
    Ok(())
}

/// The scenes whose files have one name, apart from their endings, in `images/`, `masks/` and `guides/`.
fn paired_by_name(parent: &Place, has_guides: bool, reading: FeatureReading) -> Result<Vec<Annotated>, InputError> {
    let images: Vec<_> = images_in(&parent.join("images"))?.into_iter().collect();
    let masks = images_in(&parent.join("masks"))?;
    let has_image = |stem: &String| images.binary_search_by(|(other, _)| other.cmp(stem)).is_ok();
    if let Some((stem, mask)) = masks.iter().find(|(stem, _)| !has_image(stem)) {
        return Err(mask.invalid(format!("images/ has no image called {stem}; add one, or move this away")));
    }
    let guides = has_guides.then(|| images_in(&parent.join("guides"))).transpose()?;
    side_by_side(&images, SCENES_AT_ONCE, |(stem, image)| {
        let partner = |files: &BTreeMap<String, Place>, folder: &str| {
            let missing = || image.invalid(format!("{folder}/ has no image called {stem}; add one, or move this away"));
            ImageFile::describe(files.get(stem).ok_or_else(missing)?)
        };
        let guide = guides.as_ref().map(|guides| partner(guides, "guides")).transpose()?;
        Annotated::new(image, ImageFile::describe(image)?, guide, partner(&masks, "masks")?, reading)
    })
}

/// The images in a folder, by their names without the ending. None may lie in a folder within it.
fn images_in(folder: &Place) -> Result<BTreeMap<String, Place>, InputError> {
    let names = folder.entries().map_err(|why| folder.unreadable(why))?;
    let mut inner = vec![folder.clone()];
    for _ in 0..LEVELS_SEARCHED {
        inner = inner.iter().map(plain_folders).collect::<Result<Vec<_>, _>>()?.concat();
        if let Some(found) = inner.iter().find(|it| !by_stem(it, &it.entries().unwrap_or_default()).is_empty()) {
            return Err(found.invalid(format!("its images would be left out; move them up into {folder}, or away")));
        }
    }
    let images = by_stem(folder, &names);
    let is_unread =
        |(stem, ending): (&str, &str)| OTHER_ENDINGS.contains(&&*ending.to_lowercase()) && !images.contains_key(stem);
    match names.iter().find(|name| !name.starts_with('.') && name.rsplit_once('.').is_some_and(is_unread)) {
        Some(name) => Err(folder.join(name).invalid("it would be left out; convert it to a .tif, or move it away")),
        None => Ok(images),
    }
}

/// Those of a folder's entries that are images, by their names without the ending.
fn by_stem(folder: &Place, names: &[String]) -> BTreeMap<String, Place> {
    let mut images = BTreeMap::new();
    for wanted in ENDINGS {
        for name in names.iter().filter(|name| !name.starts_with('.')) {
            if let Some((stem, _)) = name.rsplit_once('.').filter(|(_, ending)| ending.eq_ignore_ascii_case(wanted)) {
                images.entry(stem.to_owned()).or_insert_with(|| folder.join(name));
            }
        }
    }
    images
}
