//! The commands about what a cluster already has: `nodes`, `jobs`, `status`, `watch`, `cancel`, `forget` and `fetch`.

use std::path::PathBuf;

use seamline_job::Destination;
use seamline_node::Client;
use seamline_node::api::{BestView, JobId, JobView, Window};
use serde_json::json;

use super::publish;
use super::users::Login;
use crate::failure::Failure;
use crate::report::{Reporter, listing};
use crate::{signals, terminal};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a cluster's jobs, oldest first
    Jobs(Cluster),
    /// List a cluster's nodes, as its leader sees them
    Nodes(Cluster),
    /// Say where a job stands
    Status(Job),
    /// Follow a job to its end
    Watch {
        #[command(flatten)]
        job: Job,
        /// The first round to show
        #[arg(long, value_name = "ROUND", default_value_t = 1)]
        from: u32,
    },
    /// Write the best answer that a job has saved so far
    Fetch {
        #[command(flatten)]
        job: Job,
        /// Where it goes. The ending picks the format, as for the job itself
        #[arg(short, long, value_name = "OUT")]
        output: PathBuf,
        /// For a grid, also write a map of how sure the answer is of each pixel. For labels, the model must be unchanged
        #[arg(long, value_name = "MAP.tif")]
        confidence: Option<PathBuf>,
        /// Only these pixels
        #[arg(long, value_name = "TOP,LEFT,HxW")]
        window: Option<Window>,
    },
    /// Stop a job, or the writing of its output. What it has saved can still be fetched
    Cancel(Job),
    /// Remove a job that has ended, with its results and its uploaded input
    Forget(Job),
}

#[derive(clap::Args)]
pub struct Cluster {
    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node (or of several, with commas)
    #[arg(long, value_name = "DIR_OR_URL")]
    cluster: String,

    #[command(flatten)]
    login: Login,

    /// Print one JSON object a line
    #[arg(long)]
    pub json: bool,
}

#[derive(clap::Args)]
pub struct Job {
    /// The job, as its submission and `seamline jobs` name it
    job: JobId,

    #[command(flatten)]
    on: Cluster,
}

impl Command {
    pub fn run(self) -> Result<(), Failure> {
        match self {
            Command::Jobs(on) => on.list(),
            Command::Nodes(on) => on.list_nodes(),
            Command::Status(Job { job, on }) => on.show(&on.connect()?.status(job)?),
            Command::Cancel(Job { job, on }) => on.show(&on.connect()?.cancel(job)?),
            Command::Forget(Job { job, on }) => Ok(on.connect()?.forget(job)?),
            Command::Watch { job, from } => job.watch(from),
            Command::Fetch { job, output, confidence, window } => job.fetch(output, confidence, window),
        }
    }
}

impl Cluster {
    pub fn connect(&self) -> Result<Client, Failure> {
        self.login.connect(&self.cluster)
    }

    fn list(&self) -> Result<(), Failure> {
        let jobs = self.connect()?.jobs()?;
        if self.json {
            jobs.iter().try_for_each(|job| self.show(job))
        } else {
            terminal::print(listing::of_jobs(&jobs))
        }
    }

    fn list_nodes(&self) -> Result<(), Failure> {
        let line = |node| if self.json { json!(node).to_string() } else { listing::of_node(&node) };
        self.connect()?.nodes()?.into_iter().map(line).try_for_each(terminal::print)
    }

    fn show(&self, job: &JobView) -> Result<(), Failure> {
        terminal::print(if self.json { json!(job).to_string() } else { listing::of_job(job) })
    }
}

impl Job {
    fn watch(&self, from: u32) -> Result<(), Failure> {
        let mut reporter = Reporter::new(self.on.json).with_progress_events();
        self.on.connect()?.follow(self.job, from, |event| {
            if event["event"] == "round" {
                reporter.remark(listing::of_round(event))?;
            }
            reporter.event(event)?;
            event["stats"]["published"].as_str().map_or(Ok(()), |files| reporter.remark(format_args!("wrote {files}")))
        })
    }

    fn fetch(&self, output: PathBuf, confidence: Option<PathBuf>, window: Option<Window>) -> Result<(), Failure> {
        let (client, mut reporter) = (self.on.connect()?, Reporter::new(self.on.json));
        let whole = Destination { path: output, confidence, window: None };
        Destination::check_apart(whole.paths(), &[])?;
        let claim = |best: &BestView| {
            let window = window.map(|window| window.within(&best.model)).transpose()?;
            Ok::<_, Failure>(Destination { window, ..whole.clone() }.claim(&best.task, &best.model)?)
        };
        let (best, written) = signals::while_writing(&whole, || {
            let (best, draft) = client.write(self.job, claim, |done| reporter.step("writing", done))?;
            publish(draft, &best.report).map(|written| (best, written))
        })?;
        reporter.event(&best.report)?;
        reporter.remark(format_args!("wrote {written}, from {}", listing::of_round(&best.report)))
    }
}
