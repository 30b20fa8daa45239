//! What each job reads and writes. Each has its own arguments, so that its help shows only what applies to it.

use std::path::PathBuf;

use clap::Arg;
use seamline_job::{Change, Destination};
use serde::Deserialize;

/// What any of them comes to.
#[derive(Default)]
pub struct Files {
    pub model: String,
    /// The inputs of a series' later dates.
    pub later: Vec<String>,
    /// The number and the name of each date that is to be written.
    pub dates: Vec<(usize, String)>,
    pub change: Option<PathBuf>,
    pub output: Option<PathBuf>,
    pub certificate: Option<PathBuf>,
    pub confidence: Option<PathBuf>,
    pub trust_map: Option<PathBuf>,
    pub validate: Option<String>,
    pub overwrite: bool,
    pub require_converged: bool,
    pub update: bool,
    pub changed: Vec<Change>,
}

impl Files {
    /// Where the result goes, if anywhere.
    pub fn destination(&self) -> Option<Destination> {
        let to = Destination {
            path: self.output.clone()?,
            change: self.change.clone(),
            confidence: self.confidence.clone(),
            trust_map: self.trust_map.clone(),
            overwrite: self.overwrite,
            require_converged: self.require_converged,
            ..Destination::default()
        };
        Some(to.for_dates(&self.dates))
    }
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
pub struct Replacing {
    // Off by default, since either is most often a slip of the hand. Turn it on when you mean it: what it replaces is
    // kept all the same. There is no gain to measure. See journal/a-log-beside-the-output.md.
    /// Replace a raster that Seamline did not write, or a map by a part of itself. `seamline versions` brings it back
    #[arg(long)]
    pub overwrite: bool,
}

/// The flags with which a job writes nothing.
const NO_OUTPUT: [&str; 2] = ["detach", "dry_run"];

pub const MODELS: &str = "\
MODEL is one of:
  NAME.tif, .vrt, .zarr  A raster, at a path, https://, s3://, gs:// or az://. Its
                         bands are classes, with --scores, or features, with --weights
  'DIR/*.tif', LIST.txt  The same, as a mosaic of these GeoTIFFs
  ITEMS.json             The same, from STAC items (with --asset) or a tile index
  a folder               A grid: scores.npy, right.npy, down.npy and perhaps
                         penalty.npy; or features.npy, with --weights
  a folder of chunks     A region graph: graph.json and its chunks
  NAME.uai               A region graph in the UAI competitions' format
  mosaic:HxW,seed=S      A made-up grid of 180 classes, of any size
  regions:N,seed=S       A made-up region graph of N parcels";

pub const SCENES: &str = "\
SCENES is one of:
  a folder, or s3://...  A folder in it for each scene, with features.tif and
                         annotations.tif, and perhaps guide.tif (or .vrt, .zarr,
                         .png, .jpg, or on disk .npy). Or the three kinds of
                         file in images/, masks/ and guides/
  a raster               One mosaic, with --annotations
  a folder of chunks     An annotated region graph, or a folder of those
  scenes:NxHxW,seed=S    N made-up scenes, of 180 classes or ,labels=L
  regions:N,seed=S       A made-up region graph of N parcels, likewise";

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
#[group(skip)]
pub struct Label {
    /// What to label: see below
    model: String,

    /// For a series, the rasters of the later dates, oldest first. OUT then has {date} in its name
    later: Vec<String>,

    /// Where the labels go. The ending picks the format: .tif for a COG, .vrt or .zarr for a huge map (all three also on
    /// s3://), .npy, .png, or .MAP for a region graph
    #[arg(short, long, value_name = "OUT", required_unless_present_any = NO_OUTPUT)]
    output: Option<PathBuf>,

    // Off by default, since it is one more file. Turn it on if the change is what you deliver. Neither its gain nor its cost
    // was measured. See journal/a-series-is-a-list-of-maps.md.
    /// For a series, also write when each pixel last changed, and from which class to which
    #[arg(long, value_name = "CHANGE.tif")]
    change: Option<PathBuf>,

    // Off by default, since its answer depends on the map that is there, and not on the inputs alone. A correction of
    // 512 x 512 pixels then costs under 1% of a gigapixel's job. Turn it on after any edit of the inputs or the pins. See
    // journal/a-map-that-keeps-its-proof.md.
    /// Start from the map at OUT, which the same command has made, and solve only where the inputs have changed since
    #[arg(long)]
    update: bool,

    // Off by default, since the update then takes your word, and misses any other change until one runs without it. It saves
    // listing the model and the guide, which at 8 terapixels takes 65,000 requests. Turn it on for a huge input in a store. See
    // journal/an-update-that-costs-what-it-changes.md.
    /// With --update, look at the model and the guide only here: TOP,LEFT,HxW of the map, LEFT,BOTTOM,RIGHT,TOP, or a
    /// mosaic's file. It may be repeated. Give the word pins if neither has changed
    #[arg(long, value_name = "WHERE", allow_hyphen_values = true)]
    changed: Vec<Change>,

    // Off by default, since it reads the input again: on the synthetic survey it costs 1.4 to 1.6 times the job's CPU
    // time. It finds wrong pixels with an area under the ROC curve of 0.8. Turn it on to choose what to check or
    // annotate next. See journal/a-confidence-that-finds-mistakes.md.
    /// For a grid, also write a map of how sure each label is, from 0 to 1
    #[arg(long, value_name = "MAP.tif")]
    confidence: Option<PathBuf>,

    // Off by default, since it is one more file and reads the image again. Turn it on to see where to annotate next: on
    // Dubai the trust is 0 on about a fifth of an annotated place, and on nine tenths of another. See
    // journal/a-gate-on-familiar-ground.md.
    /// With --weights, also write a map of how well they know the ground, from 0 to 1
    #[arg(long, value_name = "MAP.tif")]
    trust_map: Option<PathBuf>,

    // Off by default, for its size: that of the 40-gigapixel mosaic would take 115 TB. It changes no bit of the answer,
    // and lets a program that trusts nothing else check the bound. Turn it on for a small grid; for a large one there
    // is `seamline audit`. See journal/auditing-a-huge-answer.md.
    /// For a grid that fits in memory, also write the multipliers that prove the bound to tools/check.py
    #[arg(long, value_name = "CERT.npz")]
    certificate: Option<PathBuf>,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
#[group(skip)]
pub struct Marginals {
    /// Whose marginals to find: see below
    model: String,

    /// Where the probabilities go. The ending picks the format: .tif for a COG, .vrt or .zarr for a huge map (all three
    /// also on s3://), .npy, or .MAR for a region graph
    #[arg(short, long, value_name = "OUT", required_unless_present_any = NO_OUTPUT)]
    output: Option<PathBuf>,

    // Off by default, since it is one more file. Turn it on for one band to look at, in place of one for each class.
    // Neither its gain nor its cost was measured; journal/publishing-without-a-client.md covers that of labels.
    /// For a grid, also write a map of each pixel's greatest probability
    #[arg(long, value_name = "MAP.tif")]
    confidence: Option<PathBuf>,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
#[group(skip)]
pub struct Learn {
    /// What to learn from: see below
    #[arg(value_name = "SCENES")]
    model: String,

    /// Where the weights go, for `label --weights` and `marginals --weights`
    #[arg(short, long, value_name = "W.json", required_unless_present_any = NO_OUTPUT)]
    output: Option<PathBuf>,

    // Off by default, since it needs held-out scenes and labels each. It changes no weight, and shows whether they
    // generalise. Turn it on whenever there are such scenes. Its gain was not measured, and no journal entry covers it.
    /// Then label these held-out scenes, and report recall and IoU by class. With --annotations it may be other
    /// annotations of the same mosaic
    #[arg(long, value_name = "SCENES")]
    validate: Option<String>,
}

/// Fits the help on how to read a model to `learn`, which has a use for only some of those flags.
pub fn for_scenes(flag: Arg) -> Arg {
    match flag.get_id().as_str() {
        "weights" => flag.help("Build on these weights, and train only where the annotations have changed"),
        "legend" => flag.help("The classes and their codes, instead of --labels. Annotations may also name its groups"),
        "scores" => flag.help("The features are a network's logits or probabilities, one band for each class, and the guide is its image. The weights then correct the network, but only on ground like the annotated"),
        "annotations" => flag.hide(false),
        "guide" => flag.help("With --annotations, the image whose contrast the edges follow"),
        "filter" | "smoothing" | "sharpness" | "pins" | "window" | "bbox" | "evidence" => flag.hide(true),
        "aoi" | "previous" | "change_cost" | "min_area" => flag.hide(true),
        _ => flag,
    }
}

/// Shows the flags of a series, which only `label` takes.
pub fn for_label(flag: Arg) -> Arg {
    if ["dates", "hold"].contains(&flag.get_id().as_str()) { flag.hide(false) } else { flag }
}

/// Fits the help to `marginals`.
pub fn for_marginals(flag: Arg) -> Arg {
    if flag.get_id() == "min_area" { flag.hide(true) } else { flag }
}

impl From<Label> for Files {
    fn from(
        Label { model, later, output, change, update, changed, confidence, trust_map, certificate }: Label,
    ) -> Files {
        Files { model, later, output, change, update, changed, confidence, trust_map, certificate, ..Files::default() }
    }
}

impl From<Marginals> for Files {
    fn from(Marginals { model, output, confidence }: Marginals) -> Files {
        Files { model, output, confidence, ..Files::default() }
    }
}

impl From<Learn> for Files {
    fn from(Learn { model, output, validate }: Learn) -> Files {
        Files { model, output, validate, ..Files::default() }
    }
}
