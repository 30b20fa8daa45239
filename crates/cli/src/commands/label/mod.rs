//! `seamline label`: checks all that can be checked, runs the job, and only then touches the outputs.

mod outputs;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Instant;

use seamline_io::Size;
use seamline_model::{Lockstep, Program};
use seamline_solve::{LabelConfig, Labeling, decode_labels};
use serde_json::Value;

use super::describe;
use crate::failure::Failure;
use crate::report::Reporter;
use outputs::Outputs;

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder with scores.npy, right.npy, down.npy and perhaps penalty.npy; or mosaic:HxW,seed=S[,noise=N]
    model: String,

    /// Where the labels go: .npy for the array, .png for a picture
    #[arg(short, long, value_name = "OUT")]
    output: PathBuf,

    /// Also write multipliers that prove the bound to tools/check.py. They must fit in memory
    #[arg(long, value_name = "CERT.npz")]
    certificate: Option<PathBuf>,

    /// Print one JSON event a line, and no summary
    #[arg(long)]
    json: bool,

    #[command(flatten, next_help_heading = "What decides the answer")]
    answer: Answer,

    #[command(flatten, next_help_heading = "What changes no bit of it")]
    resources: Resources,
}

#[derive(clap::Args)]
struct Answer {
    /// The gap to prove
    #[arg(long, value_name = "T", default_value_t = LabelConfig::default().tolerance, value_parser = tolerance)]
    tolerance: f64,

    /// Stop after this many rounds at the latest
    #[arg(long, value_name = "N", default_value_t = LabelConfig::default().max_rounds)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_rounds: u32,

    /// The height and width of a tile. One larger than the model gives the unsplit solver
    #[arg(long, value_name = "PIXELS", default_value_t = LabelConfig::default().tile)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    tile: u64,

    /// Leave the tiles unconnected, to show what the seams are worth
    #[arg(long, hide = true)]
    no_multipliers: bool,
}

#[derive(clap::Args)]
struct Resources {
    /// Threads to use [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,

    /// Groups of tiles that are placed and saved together
    #[arg(long, value_name = "N")]
    shards: Option<NonZero<u32>>,

    /// The most memory to use, such as 4GiB [default: three quarters of the machine's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
}

fn tolerance(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|gap| (0.0..f64::INFINITY).contains(gap)).ok_or("give a number from 0 up, such as 0.001")
}

impl Answer {
    #[allow(clippy::needless_update, reason = "the solver may have settings that the command line does not offer")]
    fn config(&self) -> LabelConfig {
        let Answer { tolerance, max_rounds, tile, no_multipliers } = *self;
        LabelConfig { tolerance, max_rounds, tile, multipliers: !no_multipliers, ..LabelConfig::default() }
    }
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let start = Instant::now();
    let memory = arguments.resources.memory.unwrap_or_else(|| Size(seamline_node::default_memory_bytes()));
    let model = describe(&arguments.model)?;
    let labeling = Labeling::new(model.open()?, arguments.answer.config())?.with_isa(seamline_io::chosen_isa()?);
    let mut outputs = Outputs::claim(&arguments, &model, &labeling, memory)?;
    let needed = Size(labeling.needs().workspace_bytes);
    if needed > memory {
        let (needed, memory) = (needed.exactly(), memory.exactly());
        return Err(Failure::Refused(format!("memory: the job needs {needed}, and {memory} are available")));
    }

    let mut reporter = Reporter::new(arguments.json, model.fraction_bits());
    let mut job = Lockstep::new(&labeling);
    let mut ending = loop {
        reporter.progress(job.verdicts().len() as u32, 0.0);
        let verdict = job.step()?;
        verdict.report.iter().try_for_each(|report| reporter.event(&event_of(report)))?;
        if let Some(ending) = &verdict.ending {
            break event_of(ending);
        }
    };

    let tiling = labeling.tiling();
    for tile in tiling.covering(tiling.shape().rect()) {
        let labels = decode_labels(&job.best_outputs()[tile.0 as usize], tiling.rect(tile));
        outputs.labels.write(tiling.rect(tile), &labels.expect("an output of this job"))?;
    }
    let written = outputs.publish(&labeling, &mut reporter)?;

    ending["stats"]["seconds"] = start.elapsed().as_secs_f64().into();
    reporter.event(&ending)?;
    reporter.remark(written)
}

fn event_of(line: &str) -> Value {
    serde_json::from_str(line).expect("the judge writes JSON")
}
