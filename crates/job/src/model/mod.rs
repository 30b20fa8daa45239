//! What a MODEL argument means. Each kind of model that takes more than a line has a module.

mod dates;
mod graph;
mod layers;
mod layout;
mod made;
mod map;
mod min_area;
mod night;
mod origin;
mod outline;
mod packed;
mod pixel_areas;
mod placement;
mod scenes;
mod series;
mod threads;
mod warm_start;
mod weighted;
mod weights_file;
mod window;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::{Directory, Fingerprint, Folder, Mosaic, Purpose, access};
use seamline_model::graph::{Graph, Header};
use seamline_model::{Grid, InputError, Scene, Shape};
use seamline_raster::Inputs;
use serde::{Deserialize, Serialize};

use crate::{Backdrop, Goal, Settings};
pub use dates::{DATE, Repeated, SeriesReading, by_date};
pub use graph::{GraphModel, GraphSurvey, read_graph_weights};
pub(crate) use layers::{FAR_REACH, InputLayer, Role};
pub use made::KeptScores;
use made::Made;
pub use map::{Focus, Map};
use map::{MapModel, MapReading};
pub use outline::Outline;
pub use packed::Packed;
pub use placement::GridChoice;
use scenes::Scenes;
pub use scenes::{SceneSource, Survey};
pub use series::Dates;
use series::SeriesModel;
pub use weighted::{Ground, ImageSource, Weighted};
pub use weights_file::WeightsFile;
pub use window::Window;

/// How a MODEL argument is to be read. These are flags of the program, keys in a request and keywords in Python.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Reading {
    /// For several dates. It comes first, to see all values of the flags of which the next keeps only one.
    #[command(flatten)]
    #[serde(flatten)]
    pub series: SeriesReading,

    /// For rasters.
    #[command(flatten)]
    #[serde(flatten)]
    pub map: MapReading,

    // For `learn` this is a warm start, which is off by default since it needs earlier weights. Turn it on for a nightly
    // run: the map then holds still, and a night takes seconds. See journal/a-night-builds-on-the-last.md.
    /// Weights that `learn` wrote. MODEL then holds features for them to score
    #[arg(long, value_name = "W.json", alias = "warm-start")]
    pub weights: Option<PathBuf>,

    /// Learn from one mosaic, which is given in the place of SCENES, and from these annotations anywhere on it. The
    /// Python package's command also takes a vector file
    #[arg(long, value_name = "RASTER", hide = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub annotations: Option<String>,

    /// Observed labels of a UAI model, in the competitions' format
    #[arg(long, value_name = "FILE")]
    pub evidence: Option<PathBuf>,

    // Off by default, since such values nearly always come from a mistake, which would give a wrong map. It gains
    // only that unusual data is taken. Turn it on once you have checked the input. See journal/refusing-by-look.md.
    /// Take the input as it is, even if its values look like a mistake
    #[arg(long)]
    pub trust_input: bool,

    /// The most memory for a model that has to be read whole. It is the reader's to say, and decides no answer.
    #[arg(skip)]
    #[serde(skip)]
    pub memory_bytes: Option<u64>,

    /// The most threads that may survey scenes, if more than one. The same holds for it.
    #[arg(skip)]
    #[serde(skip)]
    pub threads: usize,

    /// Whether it is to be written as a folder of whole numbers.
    #[arg(skip)]
    #[serde(skip)]
    pub is_for_export: bool,
}

impl Reading {
    fn purpose(&self, temperature: f64) -> Purpose {
        let window = self.map.window.map(|Window(rect)| rect);
        Purpose { temperature, has_pins: self.map.pins.is_some(), is_for_export: self.is_for_export, window }
    }
}

/// All that a machine needs in order to open a model. It is small, and pins the files as they were.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Model {
    /// A window of the built-in mosaic.
    Mosaic(Mosaic),
    /// A folder of `.npy` files.
    Folder(Folder),
    /// A raster of scores, or any grid with a legend or pins.
    Map(Box<MapModel>),
    /// A region graph: a UAI file, a folder of chunks or the built-in map of parcels.
    Graph(Box<GraphModel>),
    /// An image of features, scored by weights.
    Weighted(Weighted),
    /// Annotated scenes.
    Scenes(Scenes),
    /// Several dates, each of which is a map.
    Series(Box<SeriesModel>),
}

/// A model that can be read, a part at a time.
#[derive(Clone)]
pub enum Opened {
    /// A pairwise grid.
    Grid(Arc<dyn Grid>),
    /// A region graph.
    Graph(Arc<dyn Graph>),
    /// Annotated scenes.
    Scenes(Vec<Arc<dyn Scene>>),
    /// The grid of each date.
    Series(Vec<Arc<dyn Grid>>),
}

/// What is known of a model without opening it: enough to write a result when the input is long gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct About {
    /// What the user calls it.
    pub name: String,
    /// Its kind and size.
    pub form: Form,
    /// `Some(k)` if the files hold fractions, which the solver gets as whole multiples of 2^-k.
    pub fraction_bits: Option<u32>,
    /// What has been taken off the score of every labeling, in the user's units.
    #[serde(default)]
    pub score_offset: f64,
    /// Whether its values are read, and its scores computed, as 32-bit floats, whatever type its files have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_read_as_float32: bool,
    /// Where a grid lies, and what its classes are.
    #[serde(default)]
    pub map: Map,
    /// The files that it was made of, which no output may replace.
    #[serde(default, skip_serializing_if = "Inputs::is_empty")]
    pub inputs: Inputs,
    /// How well its weights know it, if it is scored by weights that can tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ground: Option<Ground>,
}

/// A model's kind and size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Form {
    /// A pairwise grid.
    Grid(Shape),
    /// A region graph, with its tiles.
    Graph(Header),
    /// A region graph to learn from.
    AnnotatedGraph(GraphSurvey),
    /// Annotated scenes.
    Scenes(Survey),
}

/// How much of a model is read.
#[derive(Clone, Copy)]
pub(crate) enum Pass {
    Whole,
    OneTile,
}

impl Pass {
    fn requests(self, raster: &seamline_raster::Raster) -> u64 {
        match self {
            Pass::Whole => raster.requests(),
            Pass::OneTile => raster.requests_for_a_tile(),
        }
    }
}

impl Model {
    /// Checks the model that a user named for a job. That may take a pass over its files, so do it once.
    pub fn describe(model: &str, reading: &Reading, goal: Goal, settings: &Settings) -> Result<Model, InputError> {
        if reading.series.is_series() {
            return Ok(Model::Series(SeriesModel::describe(model, reading, goal, settings)?.into()));
        }
        reading.series.check_unused()?;
        let reading = &Reading { map: reading.map.with_guide_in(model), ..reading.clone() };
        reading.map.check()?;
        let drawn = [&reading.annotations, &reading.map.pins, &reading.map.aoi, &reading.map.previous];
        drawn.into_iter().flatten().try_for_each(|name| refuse_vectors(name))?;
        if reading.annotations.is_some() && goal != Goal::Learn {
            return Err(InputError::Invalid(
                "--annotations are to learn from; to keep them in a map, give --pins".into(),
            ));
        }
        let model = Model::describe_any(model, reading, goal, settings)?;
        if !reading.trust_input {
            model.check_look()?;
        }
        Ok(model)
    }

    fn describe_any(model: &str, reading: &Reading, goal: Goal, settings: &Settings) -> Result<Model, InputError> {
        let temperature = goal.temperature(settings);
        let is_raster = seamline_raster::is_raster(model) || seamline_raster::is_catalogue(model);
        if is_raster && goal != Goal::Learn && reading.weights.is_none() {
            return reading.map.scored(model, reading.purpose(temperature), reading.trust_input);
        }
        let mut plain = Model::describe_plain(model, reading, goal, settings)?;
        // Scenes have used the legend, an image with weights the guide, and both the bands and the kind of scores.
        let mut rest = MapReading { focus: None, ..reading.map.clone() };
        match (&mut plain, rest.origins.remove("scenes")) {
            (Model::Scenes(scenes), Some(origin)) => scenes.survey.record["source"] = origin,
            (Model::Graph(graph), Some(origin)) => graph.record_source(origin),
            _ => {}
        }
        if matches!(plain, Model::Scenes(_) | Model::Weighted(_)) {
            rest.bands = None;
        } else if rest.grid().is_made() || rest.asset.is_some() || rest.guide_asset.is_some() {
            let why = "is no raster, so it takes no --like, --crs, --resolution or --asset; leave that out";
            return Err(InputError::Invalid(format!("{model} {why}")));
        }
        if matches!(plain, Model::Scenes(_)) {
            (rest.like, rest.crs, rest.resolution, rest.asset, rest.guide_asset) = Default::default();
        }
        match plain {
            Model::Scenes(_) if reading.annotations.is_some() => {
                (rest.legend, rest.scores, rest.guide) = (None, None, None)
            }
            Model::Scenes(_) => (rest.legend, rest.scores) = (None, None),
            Model::Weighted(_) => (rest.guide, rest.scores) = (None, None),
            _ => {}
        }
        rest.dress(plain, reading.purpose(temperature))
    }

    fn describe_plain(model: &str, reading: &Reading, goal: Goal, settings: &Settings) -> Result<Model, InputError> {
        if reading.annotations.is_none() && GraphModel::is_named(model, reading, goal)? {
            return Ok(Model::Graph(GraphModel::describe(model, reading, goal, settings)?.into()));
        }
        if goal == Goal::Learn {
            return Scenes::describe(model, reading, settings).map(Model::Scenes);
        }
        let purpose = reading.purpose(goal.temperature(settings));
        if let Some(weights) = &reading.weights {
            return Weighted::describe(model, reading, weights, purpose).map(Model::Weighted);
        }
        if model.starts_with("mosaic:") {
            return model.parse().map(Model::Mosaic);
        }
        Folder::find(model, purpose).map(Model::Folder)
    }

    /// What is known of it.
    pub fn about(&self) -> About {
        match self {
            Model::Mosaic(mosaic) => About::new(mosaic.to_string(), Form::Grid(mosaic.shape())),
            Model::Folder(folder) => About {
                fraction_bits: folder.scale.map(|scale| scale.fraction_bits),
                score_offset: folder.scale.map_or(0.0, |scale| scale.offset),
                inputs: Inputs::named(self.files()),
                ..About::new(folder.path.clone(), Form::Grid(folder.shape))
            },
            Model::Map(map) => map.about(),
            Model::Graph(graph) => graph.about(),
            Model::Weighted(weighted) => weighted.about(),
            Model::Scenes(scenes) => scenes.about(),
            Model::Series(series) => series.about(),
        }
    }

    /// Refuses a map whose features, guide or pins have lost their place, or have data that would be taken for holes.
    fn check_look(&self) -> Result<(), InputError> {
        match self {
            Model::Map(map) => map.check_look(),
            Model::Weighted(weighted) => weighted.check_look(),
            _ => Ok(()),
        }
    }

    /// Whether it is to be learned from, and not from earlier weights.
    pub fn starts_afresh(&self) -> bool {
        match self.about().form {
            Form::Scenes(survey) => !survey.plan().is_warm(),
            Form::AnnotatedGraph(survey) => !survey.plan().is_warm(),
            _ => false,
        }
    }

    /// The image that its edges follow, if that is a raster.
    pub fn backdrop(&self) -> Option<Backdrop> {
        match self {
            Model::Map(map) => map.backdrop(),
            Model::Series(series) => series.maps().last()?.backdrop(),
            Model::Weighted(weighted) => weighted.backdrop(),
            _ => None,
        }
    }

    /// The same for the date at this place in a series.
    pub(crate) fn backdrop_on(&self, date: usize) -> Option<Backdrop> {
        let Model::Series(series) = self else { return None };
        series.maps().get(date)?.backdrop()
    }

    /// The files that it consists of: none for a formula.
    pub fn files(&self) -> Vec<PathBuf> {
        match self {
            Model::Mosaic(_) => Vec::new(),
            Model::Folder(folder) => paths(&folder.path, &folder.files),
            Model::Map(map) => map.files(),
            Model::Series(series) => series.maps().iter().flat_map(MapModel::files).collect(),
            Model::Graph(graph) => graph.source.files(),
            Model::Weighted(weighted) => weighted.files(),
            Model::Scenes(scenes) => scenes.source.files(),
        }
    }

    /// About how many bytes one pass over the model reads from its files.
    pub fn stored_bytes(&self) -> u64 {
        match self {
            Model::Map(map) => map.stored_bytes(),
            Model::Series(series) => series.sum(MapModel::stored_bytes),
            Model::Weighted(weighted) => weighted.stored_bytes(),
            Model::Scenes(scenes) => scenes.source.stored_bytes(),
            Model::Mosaic(_) | Model::Folder(_) | Model::Graph(_) => {
                let size = |path: &PathBuf| Some(access::open(path).ok()?.metadata().ok()?.len());
                self.files().iter().filter_map(size).sum()
            }
        }
    }

    /// About how many requests it takes to read its files, if they are in a store.
    pub(crate) fn requests(&self, pass: Pass) -> u64 {
        match self {
            Model::Map(map) => map.requests(pass),
            Model::Series(series) => series.maps().iter().map(|map| map.requests(pass)).fold(0, u64::saturating_add),
            Model::Weighted(weighted) => weighted.raster().map_or(0, |raster| pass.requests(raster)),
            _ => 0,
        }
    }

    /// The blobs that nodes need in order to read its files, if this process has described it.
    pub fn manifest_blobs(&self) -> Vec<bytes::Bytes> {
        self.about().inputs.manifests().iter().flat_map(seamline_raster::Manifest::made_blobs).collect()
    }

    /// Whether to open it is to hold all of it, so that nodes should get it in pieces even if they can read its files.
    pub fn is_held(&self) -> bool {
        matches!(self, Model::Graph(graph) if graph.source.is_held())
    }

    /// The memory of the weights that score it, of which it has a copy while it is open.
    pub(crate) fn weights_bytes(&self) -> u64 {
        match self {
            Model::Graph(graph) => graph.weights_bytes(),
            Model::Weighted(weighted) => weighted.weights_bytes(),
            Model::Map(map) => map.weights_bytes(),
            Model::Series(series) => series.sum(MapModel::weights_bytes),
            Model::Mosaic(_) | Model::Folder(_) | Model::Scenes(_) => 0,
        }
    }

    /// Opens the model where it was described. Its files must be as they were then.
    pub fn open(&self) -> Result<Opened, InputError> {
        match self {
            Model::Mosaic(mosaic) => mosaic.open().map(Opened::Grid),
            Model::Folder(folder) => folder.open(&Directory::new(&folder.path)).map(Opened::Grid),
            Model::Map(map) => map.open(),
            Model::Series(series) => series.open(),
            Model::Graph(graph) => graph.open().map(Opened::Graph),
            Model::Weighted(weighted) => weighted.open(),
            Model::Scenes(scenes) => scenes.source.open_for_learning().map(Opened::Scenes),
        }
    }

    /// The memory that reading it takes on each thread.
    pub(crate) fn reading_bytes(&self) -> u64 {
        match self {
            Model::Weighted(weighted) => weighted.reading_bytes(),
            Model::Graph(graph) => graph.reading_bytes(),
            Model::Map(map) => map.reading_bytes(),
            Model::Series(series) => series.sum(MapModel::reading_bytes),
            Model::Scenes(scenes) => scenes.reading_bytes(),
            Model::Mosaic(_) | Model::Folder(_) => 0,
        }
    }

    /// Keeps the scores that this process makes of it, if those are dear, for a confidence that is written after the job.
    pub fn keep_scores(&self) -> Option<KeptScores> {
        self.made().as_ref().map(Made::keep)
    }

    fn made(&self) -> Option<Made<'_>> {
        match self {
            Model::Weighted(weighted) => weighted.made(),
            Model::Map(map) => map.made(),
            Model::Mosaic(_) | Model::Folder(_) | Model::Graph(_) | Model::Scenes(_) | Model::Series(_) => None,
        }
    }

    /// The memory that a node could use besides, to decode its blocks and to make their scores less often.
    pub(crate) fn cache_bytes(&self) -> u64 {
        let is_merged = matches!(self, Model::Map(map) if map.is_merged());
        self.made().map_or(0, |made| made.cache_bytes(is_merged)).max(self.input_cache_bytes())
    }

    fn input_cache_bytes(&self) -> u64 {
        /// Scenes are read again in every round, so any amount helps.
        const SCENES_BYTES: u64 = 2 << 30;
        match self {
            Model::Weighted(weighted) => {
                weighted.raster().map_or(0, |raster| raster.cache_bytes()) + 8 * weighted.filter_bytes()
            }
            Model::Map(map) => map.cache_bytes(),
            Model::Series(series) => series.sum(|map| Model::Map(map.clone().into()).cache_bytes()),
            Model::Scenes(scenes) if scenes.reading_bytes() > 0 => SCENES_BYTES,
            Model::Mosaic(_) | Model::Folder(_) | Model::Graph(_) | Model::Scenes(_) => 0,
        }
    }
}

impl Opened {
    /// The grid, for what only grids can do.
    pub fn grid(&self) -> Option<&Arc<dyn Grid>> {
        if let Opened::Grid(grid) = self { Some(grid) } else { None }
    }

    /// The grid, or that of each date. All have the same holes.
    pub fn grids(&self) -> &[Arc<dyn Grid>] {
        match self {
            Opened::Grid(grid) => std::slice::from_ref(grid),
            Opened::Series(grids) => grids,
            Opened::Graph(_) | Opened::Scenes(_) => &[],
        }
    }

    /// The region graph, for what only they can do.
    pub fn graph(&self) -> Option<&Arc<dyn Graph>> {
        if let Opened::Graph(graph) = self { Some(graph) } else { None }
    }

    /// Whether a program reads it as soon as it is made, so that not even an estimate can do without it.
    pub fn is_read_at_once(&self) -> bool {
        self.graph().is_some_and(|graph| graph.has_data() && seamline_region_graphs::is_read_at_once(graph.header()))
    }
}

impl About {
    /// A model of whole numbers, of which nothing more is known.
    pub(crate) fn new(name: String, form: Form) -> About {
        About {
            name,
            form,
            fraction_bits: None,
            score_offset: 0.0,
            is_read_as_float32: false,
            map: Map::default(),
            inputs: Inputs::default(),
            ground: None,
        }
    }

    /// What a job's last report says of it: how many scenes were read and which classes their weights will never give, how
    /// much of it is unfamiliar to its weights, the contrast of its guide, or its dates.
    pub(crate) fn findings(&self) -> serde_json::Map<String, serde_json::Value> {
        let scenes = self.survey().ok().map(|survey| ("scenes".into(), survey.plan().scene_pixels.len().into()));
        let unfamiliar = self.ground.map(|ground| ("unfamiliar".into(), ground.unfamiliar.into()));
        let contrast =
            self.map.reading.get(map::GUIDE_MEAN_SQUARE).map(|it| (map::GUIDE_MEAN_SQUARE.into(), it.clone()));
        let absent = self.survey().ok().filter(|survey| survey.scores.is_none()).map(|survey| {
            let codes = survey.legend.code_table();
            Vec::from_iter(survey.plan().absent_classes().map(|class| codes.code(class).into()))
        });
        let absent: Option<Vec<u32>> = match &self.form {
            Form::AnnotatedGraph(survey) => {
                let labels = (0..).zip(&survey.plan().class_variables);
                Some(labels.filter(|(_, variables)| **variables == 0).map(|(label, _)| label).collect())
            }
            _ => absent,
        };
        let absent = absent.filter(|codes| !codes.is_empty()).map(|codes| ("never_predicted".into(), codes.into()));
        let dates = self.map.dates.as_ref().map(|dates| ("dates".into(), dates.names.clone().into()));
        [scenes, absent, unfamiliar, contrast, dates].into_iter().flatten().collect()
    }

    /// Refuses a temperature at which the rounding of the model's `grid` would show in its beliefs.
    pub(crate) fn check_temperature(&self, grid: &dyn Grid, temperature: f64) -> Result<(), InputError> {
        /// With so many steps in the temperature, rounding moves a belief by less than about 0.01.
        const STEPS_MIN: f64 = 32.0;
        let steps = self.steps_in(grid);
        if grid.remainders().is_exact() || temperature * steps >= STEPS_MIN {
            return Ok(());
        }
        Err(InputError::Invalid(format!(
            "{} cannot be rounded more finely than to 1/{steps}, which is too coarse for a temperature of \
             {temperature}; give one of {} or more, or a model of whole numbers",
            self.name,
            STEPS_MIN / steps
        )))
    }

    /// How many steps of its `grid`'s scores make 1.
    pub(crate) fn steps_in(&self, grid: &dyn Grid) -> f64 {
        seamline_model::power_of_two(self.fraction_bits.unwrap_or(0).min(63) as i32 - grid.score_shift() as i32)
    }

    /// The size of the grid, if the model is one.
    pub fn shape(&self) -> Option<Shape> {
        if let Form::Grid(shape) = self.form { Some(shape) } else { None }
    }
}

/// The Python package makes rasters of vector files before the engine is given them.
pub(crate) fn refuse_vectors(name: &str) -> Result<(), InputError> {
    if name.contains("://") || !seamline_raster::is_vector(name) {
        return Ok(());
    }
    let fix = "the `seamline` command of the Python package takes those: run `pip install 'seamline[polygons]'`";
    Err(InputError::Invalid(format!("{name} is a vector file; {fix}")))
}

fn paths(folder: &str, files: &[Fingerprint]) -> Vec<PathBuf> {
    files.iter().map(|file| Path::new(folder).join(&file.name)).collect()
}
