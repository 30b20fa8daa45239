//! `seamline label`: checks all that can be checked, runs the job, and only then touches the outputs.

mod outputs;
mod request;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Instant;

use seamline_io::Size;
use seamline_node::api::{JobId, Window};
use seamline_node::{Alone, Client};
use seamline_solve::{LabelConfig, Labeling};
use serde_json::{Value, json};

use super::jobs::copy_labels;
use super::{describe, threads_or_all};
use crate::failure::Failure;
use crate::report::{Reporter, listing};
use crate::terminal;
use outputs::Outputs;
use request::Request;

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder with scores.npy, right.npy, down.npy and perhaps penalty.npy; or mosaic:HxW,seed=S[,noise=N]
    model: String,

    /// Where the labels go: .npy for the array, .png for a picture
    #[arg(short, long, value_name = "OUT", required_unless_present_any = ["detach", "dry_run"])]
    output: Option<PathBuf>,

    /// Also write multipliers that prove the bound to tools/check.py. They must fit in memory
    #[arg(long, value_name = "CERT.npz")]
    certificate: Option<PathBuf>,

    /// Print one JSON event a line, and no summary
    #[arg(long)]
    json: bool,

    /// Print the memory, disk and time that the job would need, and start nothing
    #[arg(long)]
    dry_run: bool,

    #[command(flatten, next_help_heading = "What decides the answer")]
    answer: Answer,

    #[command(flatten, next_help_heading = "What changes no bit of it")]
    resources: Resources,

    #[command(flatten, next_help_heading = "On a cluster, which changes no bit either")]
    on: OnCluster,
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

    /// Give up after this many rounds in which the gap has hardly closed [default: a few dozen]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    patience: Option<u32>,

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

    /// The disk space to count on. The job fails if it needs more than is really free [default: what is free]
    #[arg(long, value_name = "SIZE", conflicts_with = "cluster")]
    disk: Option<Size>,

    /// Save every round in this folder, so that the same command resumes the job if it is interrupted
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    state: Option<PathBuf>,

    /// How far tiles may run beyond the last saved round. 1 is a barrier [default: as far as the solver allows]
    #[arg(long, value_name = "N")]
    rounds_ahead: Option<NonZero<u32>>,
}

#[derive(clap::Args)]
struct OnCluster {
    /// The folder of `seamline cluster up`, or http://HOST:PORT of any node. Its nodes have their own threads and memory
    #[arg(long, value_name = "DIR_OR_URL")]
    cluster: Option<String>,

    /// Leave once the job is safely submitted. `seamline watch` follows it, and `seamline fetch` writes its labels
    #[arg(long, requires = "cluster", conflicts_with = "certificate")]
    detach: bool,

    /// Send the model's files to the cluster [default: only if some node cannot read them]
    #[arg(long, requires = "cluster")]
    upload: bool,

    /// Commands with the same key are one job, so that a script can safely be run again [default: a new one]
    #[arg(long, requires = "cluster")]
    key: Option<String>,
}

fn tolerance(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|gap| (0.0..f64::INFINITY).contains(gap)).ok_or("give a number from 0 up, such as 0.001")
}

impl Answer {
    #[allow(clippy::needless_update, reason = "the solver may have settings that the command line does not offer")]
    fn config(&self) -> LabelConfig {
        let Answer { tolerance, max_rounds, patience, tile, no_multipliers } = *self;
        LabelConfig { tolerance, max_rounds, patience, tile, multipliers: !no_multipliers, ..LabelConfig::default() }
    }
}

impl Resources {
    fn memory(&self) -> Size {
        self.memory.unwrap_or_else(|| Size(seamline_node::default_memory_bytes()))
    }
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let start = Instant::now();
    let model = describe(&arguments.model)?;
    let labeling = Labeling::new(model.open()?, arguments.answer.config())?.with_isa(seamline_io::chosen_isa()?);
    let output = arguments.output.as_ref().filter(|_| !arguments.on.detach && !arguments.dry_run);
    let outputs = match output.map(|output| Outputs::claim(output, &arguments, &model, &labeling)).transpose() {
        Err(Failure::BadInput(why)) => return Err(Failure::BadInput(why)),
        outputs => outputs,
    };

    let (client, mut reporter) = start_client(&arguments)?;
    let request = Request::new(&client, &arguments, &model)?;
    if arguments.dry_run {
        return dry_run(&request, arguments.json);
    }
    // A refusal names all that falls short: for the job, and for its output.
    let room = if outputs.is_err() { request.check_room() } else { Ok(()) };
    let ((), outputs) = Failure::both(room, outputs)?;
    let job = request.submit(&mut reporter)?;
    if arguments.on.cluster.is_some() {
        reporter.event(&json!({"event": "submitted", "job": job.to_string()}))?;
    }
    let Some(mut outputs) = outputs else { return reporter.remark(job) };

    let mut done = follow(&client, job, &mut reporter)?;
    let (best, whole) = (client.best(job)?, Window(model.shape().rect()));
    if !copy_labels(&client, job, &best, whole, &mut outputs.labels, &mut reporter)? {
        return Err(Failure::Failed(format!("the result of job {job} was removed while it was being fetched")));
    }
    // Frees the job's memory for the certificate.
    drop(client);
    let written = outputs.publish(&labeling, &done, &mut reporter)?;
    if arguments.on.cluster.is_none() {
        done["stats"]["seconds"] = start.elapsed().as_secs_f64().into();
    }
    reporter.event(&done)?;
    reporter.remark(written)
}

fn start_client(arguments: &Arguments) -> Result<(Client, Reporter), Failure> {
    let (resources, reporter) = (&arguments.resources, Reporter::new(arguments.json));
    let Some(cluster) = &arguments.on.cluster else {
        crate::allocator::keep_within(resources.memory().0);
        let state = resources.state.clone().filter(|_| !arguments.dry_run);
        let alone = Alone {
            threads: threads_or_all(resources.threads),
            memory_bytes: resources.memory.map(|size| size.0),
            disk_bytes: resources.disk.map(|size| size.0),
            state,
        };
        return Ok((Client::alone(alone)?, reporter));
    };
    let client = Client::connect(cluster)?;
    Ok((if arguments.dry_run { client } else { client.patient() }, reporter.with_progress_events()))
}

fn dry_run(request: &Request, json: bool) -> Result<(), Failure> {
    let estimate = request.estimate()?;
    terminal::print(if json { json!(estimate).to_string() } else { listing::of_estimate(&estimate) })?;
    estimate.refusal.map_or(Ok(()), |why| Err(Failure::Refused(why)))
}

/// Reports a job up to its `done` event, which is returned: it is shown only once the output is in place.
fn follow(client: &Client, job: JobId, reporter: &mut Reporter) -> Result<Value, Failure> {
    let mut done = Value::Null;
    client.follow(job, 1, |event| {
        if event["event"] != "done" {
            return reporter.event(event);
        }
        done = event.clone();
        Ok(())
    })?;
    Ok(done)
}
