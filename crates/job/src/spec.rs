//! A job's spec: all that any node needs in order to make the same program. The protocol carries it unread.

use std::sync::Arc;

use bytes::Bytes;
use seamline_io::memory::{self, Admitted};
use seamline_io::{ContentGuard, Contents};
use seamline_model::{InputError, Order, Program, Wrapped};
use seamline_raster::{Inputs, Manifest};
use serde::{Deserialize, Serialize};

use crate::contained::{Contained, attempt};
use crate::guarded::{Guarded, contents_of, names_of};
use crate::masked::Masked;
use crate::merging::{MergedParent, Merging};
use crate::model::Pass;
use crate::sourced::{Sourced, Units};
use crate::update::{FetchBlob, Members};
use crate::{
    About, Backdrop, Blobs, Form, Goal, Likeness, Model, NoBlobs, Opened, Overflow, Reading, Settings, Task, Upload,
    engine,
};

/// What [`Spec::open`] gives, and the memory that the model keeps.
type Opening = ((Opened, u64), Admitted);

/// It precedes a spec that is [unpinned](Spec::unpinned).
const UNPINNED: &[u8] = b"unpinned ";

/// Only a spec with this text, which describes a raster's layout in a store, can have tiles in an order of their own.
const STORED_IN_ROWS: &[u8] = br#""row":{"width":"#;

/// A model and a task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spec {
    /// The fingerprint of the only [engine](crate::engine) that may run the job.
    pub engine: String,
    /// Where the model is.
    pub source: Source,
    /// What is to be done with it.
    pub task: Task,
    /// The bytes that its files had when it was submitted, as far as those are known.
    #[serde(default, skip_serializing_if = "Contents::is_empty")]
    pub contents: Contents,
}

/// About what one pass over a model's files takes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Traffic {
    /// As they are stored.
    pub bytes: u64,
    /// To stores and web servers.
    pub requests: u64,
}

/// Where a job's model is.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// A formula, or files that every node can read.
    Shared(Box<Model>),
    /// Kept by the cluster.
    Uploaded(Box<Upload>),
    /// Another engine has described it. This much is enough to write the job's result, and to show it.
    #[serde(skip)]
    Foreign(Box<About>, Option<Box<Backdrop>>),
}

/// The part of a stored spec that every later engine has to read. How the model is described may change freely.
#[derive(Deserialize)]
struct Lasting {
    engine: String,
    task: Task,
    about: Option<About>,
    source: LastingSource,
}

#[derive(Deserialize)]
struct LastingSource {
    uploaded: Option<LastingUpload>,
}

#[derive(Deserialize)]
struct LastingUpload {
    about: About,
}

impl Source {
    /// What is known of the model.
    pub fn about(&self) -> About {
        match self {
            Source::Shared(model) => model.about(),
            Source::Uploaded(upload) => upload.about().clone(),
            Source::Foreign(about, _) => About::clone(about),
        }
    }

    /// The image that its edges follow. An uploaded model has none: only the strengths of its edges were sent.
    pub fn backdrop(&self) -> Option<Backdrop> {
        match self {
            Source::Shared(model) => model.backdrop(),
            Source::Uploaded(_) => None,
            Source::Foreign(_, backdrop) => backdrop.as_deref().cloned(),
        }
    }

    /// The same, or that of the date at this place in a series.
    pub fn backdrop_on(&self, date: Option<usize>) -> Option<Backdrop> {
        date.map_or_else(|| self.backdrop(), |date| self.shared()?.backdrop_on(date))
    }

    /// About how many bytes one pass over the model reads from its files, if the nodes read those. This looks at each.
    pub fn traffic(&self) -> Option<Traffic> {
        self.shared().map(|model| Traffic { bytes: model.stored_bytes(), requests: model.requests(Pass::Whole) })
    }

    pub(crate) fn shared(&self) -> Option<&Model> {
        if let Source::Shared(model) = self { Some(model) } else { None }
    }

    /// The names of the blobs that the cluster must keep for it.
    pub fn blobs(&self) -> Vec<String> {
        match self {
            Source::Shared(model) => {
                model.about().inputs.manifests().iter().flat_map(Manifest::blobs).map(String::from).collect()
            }
            Source::Uploaded(upload) => upload.blobs().map(String::from).collect(),
            Source::Foreign(..) => Vec::new(),
        }
    }

    /// Has the parts of its manifests read from these blobs.
    pub fn fetch_manifests_from(&self, blobs: &Arc<dyn Blobs>) {
        for manifest in self.shared().map(|model| model.about().inputs).iter().flat_map(Inputs::manifests) {
            let blobs = blobs.clone();
            manifest.fetch_with(Arc::new(move |name| blobs.get(name)));
        }
    }
}

impl Spec {
    /// Completes the settings with their defaults.
    pub fn new(source: Source, goal: Goal, settings: &Settings) -> Result<Spec, InputError> {
        let task = Task::new(goal, settings, &source.about())?;
        Ok(Spec { engine: engine().into(), task, source, contents: Contents::default() })
    }

    /// Holds the job to the bytes that its files have now, if it reads them from a disk.
    pub fn with_contents(self, reading: &Reading) -> Result<Spec, InputError> {
        let contents = self.source.shared().map(|model| contents_of(model, reading)).transpose()?;
        Ok(Spec { contents: contents.unwrap_or_default(), ..self })
    }

    /// Notices an edit of the files that this process opens from now on.
    pub(crate) fn guard(&self) -> Arc<ContentGuard> {
        self.contents.guard(|| names_of(self.source.shared()))
    }

    /// The same spec always gives the same bytes.
    pub fn encode(&self) -> Bytes {
        #[derive(Serialize)]
        struct Recorded<'a> {
            #[serde(flatten)]
            spec: &'a Spec,
            about: About,
        }
        let text = match self.source.shared() {
            Some(model) => serde_json::to_vec(&Recorded { spec: self, about: model.about() }),
            None => serde_json::to_vec(self),
        };
        text.expect("a spec is JSON").into()
    }

    /// Makes an encoded spec [take its files as it finds them](seamline_io::unpinned). The result is never stored.
    pub fn unpinned(spec: &[u8]) -> Bytes {
        [UNPINNED, spec].concat().into()
    }

    /// Reads a submission's spec, which may be [in blobs](Overflow).
    pub fn load(spec: &[u8], blobs: &dyn Blobs) -> Result<Spec, InputError> {
        if let Some(spec) = spec.strip_prefix(UNPINNED) {
            let spec = seamline_io::unpinned::decoding(|| Spec::load(spec, blobs))?;
            return Ok(Spec { contents: Contents::default(), ..spec });
        }
        let Some(overflow) = Overflow::of(spec) else { return Spec::decode(spec) };
        let (text, _room) = overflow.fetch(blobs)?;
        Spec::decode(&text)
    }

    /// Reads what [`Spec::encode`] wrote, in this engine or in another.
    pub fn decode(spec: &[u8]) -> Result<Spec, InputError> {
        let senseless = |error| {
            InputError::Unreadable(format!("a job's spec makes no sense here ({error}); run one version on all nodes"))
        };
        let whole = match serde_json::from_slice::<Spec>(spec) {
            Ok(own) if own.engine == engine() => return Ok(own),
            foreign => foreign.map(|spec| spec.source).map_err(senseless),
        };
        let Lasting { engine, task, about, source } = serde_json::from_slice(spec).map_err(senseless)?;
        let source = match about.or(source.uploaded.map(|upload| upload.about)) {
            Some(about) => Source::Foreign(about.into(), whole.ok().and_then(|it| it.backdrop()).map(Box::new)),
            None => whole?,
        };
        Ok(Spec { engine, source, task, contents: Contents::default() })
    }

    /// The order in which a job from before disk format 8 has stored its `tiles`. Its plan may have lost that.
    pub fn stored_order(spec: &[u8], tiles: u32, blobs: &dyn Blobs) -> Result<Order, InputError> {
        let whole = Overflow::of(spec).map(|overflow| overflow.fetch(blobs)).transpose()?;
        let text = whole.as_ref().map_or(spec, |(text, _room)| text);
        if !text.windows(STORED_IN_ROWS.len()).any(|window| window == STORED_IN_ROWS) {
            return Ok(Order::ByNumber);
        }
        let spec: Spec = serde_json::from_slice(text).map_err(|error| {
            InputError::Invalid(format!(
                "Seamline 0.5.0 has dropped the order of this job's tiles from its record, and its description no \
                 longer tells it ({error}); run the job again"
            ))
        })?;
        Ok(spec.order(&spec.source.about(), tiles))
    }

    fn order(&self, about: &About, tiles: u32) -> Order {
        // The members of an update may be no whole grid.
        let tiling = self.task.tiling(about).filter(|tiling| tiling.tiles() == tiles);
        self.source.shared().zip(tiling).map(|(model, tiling)| model.order(tiling)).unwrap_or_default()
    }

    /// The names of the blobs that the cluster must keep for it.
    pub fn blobs(&self) -> Vec<String> {
        let mut names = self.source.blobs();
        match &self.task {
            Task::UpdateGrid(update) => names.extend(update.blobs()),
            Task::UpdateSeries(update) => names.extend(update.blobs()),
            _ => {}
        }
        names
    }

    /// Opens the model, from `blobs` if it was uploaded, and makes the program.
    pub fn program(&self, blobs: Arc<dyn Blobs>) -> Result<Arc<dyn Program>, InputError> {
        self.contained(blobs.clone(), || Admitted::open(|| self.open(blobs)))
    }

    /// The same, with what another process needs for a [program without data](Spec::program_without_data).
    pub fn program_and_likeness(&self, blobs: Arc<dyn Blobs>) -> Result<(Arc<dyn Program>, Likeness), InputError> {
        let mut likeness = None;
        let program = self.contained(blobs.clone(), || {
            let ((opened, reading_bytes), admitted) = Admitted::open(|| self.open(blobs))?;
            likeness = Some(Likeness::of(&opened, self.source.shared()));
            Ok(((opened, reading_bytes), admitted))
        })?;
        Ok((program, likeness.expect("the model has been opened")))
    }

    /// Opens nothing. The program can do all but advance a tile and state its needs.
    pub fn program_without_data(&self, likeness: Likeness) -> Result<Arc<dyn Program>, InputError> {
        self.contained(Arc::new(NoBlobs), || Admitted::open(|| Ok((likeness.open(self.source.shared())?, 0))))
    }

    fn contained(
        &self,
        blobs: Arc<dyn Blobs>,
        open: impl FnOnce() -> Result<Opening, InputError>,
    ) -> Result<Arc<dyn Program>, InputError> {
        // The runtime asks these on a thread whose panic would end the node, so they are tried here first.
        let outline = |program: &Arc<dyn Program>| _ = (program.tiles(), program.lag(), program.needs());
        let guard = self.guard();
        let program = attempt(|| self.assemble(open()?, blobs).inspect(outline)).map_err(InputError::Invalid)?;
        guard.check()?;
        Ok(Arc::new(Wrapped(Guarded { program: program?, guard })))
    }

    /// The model, and the memory that reading it takes on each thread.
    ///
    /// Another engine's job is as unreadable here as a file that is missing, so the cluster gives it to other nodes.
    pub(crate) fn open(&self, blobs: Arc<dyn Blobs>) -> Result<(Opened, u64), InputError> {
        self.source.fetch_manifests_from(&blobs);
        let (opened, reading_bytes): (Opened, u64) = match (&self.source, self.engine == engine()) {
            (Source::Shared(model), true) => (model.open()?, model.reading_bytes()),
            (Source::Uploaded(upload), true) => upload.open(blobs)?,
            _ => {
                return Err(InputError::Unreadable(format!(
                    "the job was started by engine {}, and this node has engine {}; \
                     start nodes of the job's build again if that has their disk format, or else submit the job anew",
                    self.engine,
                    engine()
                )));
            }
        };
        let about = self.source.about();
        // Results are cut up by what the description says, and that may come over the network.
        if opened.grid().is_some_and(|grid| Some(grid.shape()) != about.shape()) {
            return Err(InputError::Invalid(format!("{} is not of the size that its description says", about.name)));
        }
        Ok(match opened {
            // A grid that needs no memory to be read is a formula, or a folder that is read where it lies.
            Opened::Grid(grid) if reading_bytes > 0 => (Opened::Grid(seamline_raster::kept(grid)), reading_bytes),
            Opened::Series(grids) => {
                (Opened::Series(grids.into_iter().map(seamline_raster::kept).collect()), reading_bytes)
            }
            other => (other, reading_bytes),
        })
    }

    fn assemble(
        &self,
        ((opened, reading_bytes), admitted): Opening,
        blobs: Arc<dyn Blobs>,
    ) -> Result<Arc<dyn Program>, InputError> {
        let graph_bytes =
            opened.graph().map_or(0, |it| it.header().piece_bytes().saturating_mul(it.header().tiles.into()));
        let is_held = matches!(&self.source, Source::Shared(model) if model.is_held());
        // No admission has seen it yet: its pieces, the joined one, and as much again for what is made of them.
        let is_fetched_now = matches!(self.source, Source::Uploaded(_)) && opened.is_read_at_once();
        let _room =
            memory::reserve(if is_fetched_now { graph_bytes.saturating_mul(3) } else { 0 }, "the uploaded graph")?;
        let cache_bytes = if let Source::Shared(model) = &self.source { model.cache_bytes() } else { 0 };
        let about = self.source.about();
        let weights_bytes = match &about.form {
            Form::Scenes(survey) => survey.plan.held_bytes(),
            Form::AnnotatedGraph(survey) => survey.plan.held_bytes(),
            _ => self.source.shared().map_or(0, Model::weights_bytes),
        };
        let held_bytes = weights_bytes.saturating_add(if is_held { graph_bytes } else { 0 });
        let holed = opened.grids().first().cloned().filter(|_| about.map.has_holes);
        let merged =
            Some(opened.grids().to_vec()).filter(|grids| !grids.is_empty() && !about.map.min_pixels.is_empty());
        let units = opened.grids().first().and_then(|grid| Units::of(&about, &**grid, &self.task));
        let fetch = |blobs: Arc<dyn Blobs>| -> FetchBlob { Box::new(move |name| blobs.get(name)) };
        let update = if let Task::UpdateGrid(update) = &self.task { Some(update) } else { None };
        let mut program = self.task.program(opened, &about, fetch(blobs.clone()))?;
        if let Some((grid, tiling)) = holed.zip(self.task.tiling(&about)) {
            let add_to_digest = match self.task {
                Task::UpdateGrid(_) => seamline_grid_labeling::update::add_to_digest,
                Task::UpdateSeries(_) => seamline_series::update::add_to_digest,
                Task::GridMarginals(_) => seamline_grid_marginals::add_to_digest,
                _ => seamline_grid_labeling::add_to_digest,
            };
            program = Box::new(Wrapped(Masked { program, grid, tiling, add_to_digest }));
        }
        if let Some((grids, tiling)) = merged.zip(self.task.tiling(&about)) {
            let parent = update.map(|update| MergedParent::new(update, fetch(blobs)));
            program =
                Box::new(Wrapped(Merging::new(program, (grids, about.changes()?), tiling, about.map.clone(), parent)));
        }
        if let Some(update) = update {
            program = Box::new(Members { program, members: update.members().clone() });
        }
        let order = self.order(&about, program.tiles());
        let is_read_as_float32 = about.is_read_as_float32;
        let program = Wrapped(Sourced {
            program,
            units,
            is_read_as_float32,
            codes_digest: Sourced::digest_of_codes(&about, &self.task),
            parent_digest: update.and_then(|it| it.parent_digest.clone()),
            findings: about.findings(),
            reading_bytes,
            cache_bytes,
            tile_requests: self.source.shared().map_or(0, |model| model.requests(Pass::OneTile)),
            order,
            held_bytes,
            admitted,
            lookahead: Default::default(),
        });
        Ok(Arc::new(Wrapped(Contained(program))))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::time::{Duration, UNIX_EPOCH};

    use seamline_model::Lockstep;

    use super::*;

    #[test]
    fn a_running_job_tells_an_edit_under_the_old_time_from_a_copy() {
        let folder = tempfile::tempdir().unwrap();
        let array = folder.path().join("scores.zarr");
        fs::create_dir(&array).unwrap();
        let metadata = r#"{"zarr_format": 2, "shape": [2, 32, 32], "chunks": [2, 32, 32], "dtype": "<f4", "order": "C",
            "compressor": null, "filters": null, "fill_value": 0}"#;
        fs::write(array.join(".zarray"), metadata).unwrap();
        let write = |score: f32| {
            // Change times move only with the ticks of the kernel's clock.
            std::thread::sleep(Duration::from_millis(20));
            let scores = (0..2048).flat_map(|i| if i < 1024 { score } else { -1.0 }.to_le_bytes());
            fs::write(array.join("0.0.0"), Vec::from_iter(scores)).unwrap();
            File::open(array.join("0.0.0")).unwrap().set_modified(UNIX_EPOCH).unwrap();
        };
        write(2.0);
        let reading: Reading = serde_json::from_str(r#"{"scores": "logits", "trust_input": true}"#).unwrap();
        let model = Model::describe(array.to_str().unwrap(), &reading, Goal::Label, &Settings::default()).unwrap();
        let spec = Spec::new(Source::Shared(model.into()), Goal::Label, &Settings::default()).unwrap();
        let spec = spec.with_contents(&reading).unwrap().encode();
        let run_after_writing = |score| {
            let program = Spec::decode(&spec).unwrap().program(Arc::new(NoBlobs)).unwrap();
            write(score);
            Lockstep::run(&*program).map(drop)
        };
        assert!(run_after_writing(2.0).is_ok());
        assert!(matches!(run_after_writing(-2.0), Err(InputError::Changed(why)) if why.contains("0.0.0")));
    }
}
