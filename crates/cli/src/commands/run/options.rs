//! All that a user can say about a job, as flags or as keywords, and the rules for which options go together.

use std::num::NonZero;
use std::path::PathBuf;

use seamline_io::Size;
use seamline_job::{Goal, Model, Reading, Settings};
use seamline_node::Alone;
use seamline_node::api::{Input, JobRequest, Priority};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value};

use super::files::{self, Files};
use super::settings;
use crate::commands::login::Login;
use crate::commands::{Age, threads_or_all};
use crate::failure::Failure;
use crate::keywords::{Keywords, parsed};

/// A job to label, to find marginals or to learn, with where it runs and where its result goes.
pub struct JobOptions {
    pub(super) goal: Goal,
    pub(super) files: Files,
    pub(super) settings: Settings,
    pub(super) dry_run: bool,
    pub(super) reading: Reading,
    pub(super) resources: Resources,
    pub(super) on: OnCluster,
}

/// The same, as the flags of one command. Each goal has its own files and its own settings.
#[derive(clap::Args)]
pub struct Arguments<GoalFiles: clap::Args, GoalSettings: clap::Args> {
    #[command(flatten)]
    files: GoalFiles,

    #[command(flatten, next_help_heading = "What decides the answer")]
    settings: GoalSettings,

    /// Print one JSON event a line, and no summary
    #[arg(long, help_heading = None)]
    pub json: bool,

    #[command(flatten, next_help_heading = None)]
    trial: Trial,

    #[command(flatten, next_help_heading = "How to read the model")]
    reading: Reading,

    #[command(flatten, next_help_heading = "What changes no bit of the answer")]
    resources: Resources,

    #[command(flatten, next_help_heading = "On a cluster, which changes no bit either")]
    on: OnCluster,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
struct Trial {
    /// Print the memory, disk and time that the job would need, and start nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
pub struct Resources {
    /// Threads to use [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,

    /// Groups of tiles that are placed and saved together [default: by the job and the machines]
    #[arg(long, value_name = "N")]
    shards: Option<NonZero<u32>>,

    /// The most memory to use, such as 4GiB [default: three quarters of the machine's]
    #[arg(long, value_name = "SIZE")]
    #[serde(deserialize_with = "parsed")]
    memory: Option<Size>,

    /// The most disk space to use. The job fails if it outgrows that [default: what is free]
    #[arg(long, value_name = "SIZE")]
    #[serde(deserialize_with = "parsed")]
    disk: Option<Size>,

    /// Save every round in this folder, so that the same command resumes the job if it is interrupted
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,

    /// How far tiles may run beyond the last saved round. 1 is a barrier [default: as far as the solver allows]
    #[arg(long, value_name = "N")]
    rounds_ahead: Option<NonZero<u32>>,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
pub struct OnCluster {
    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node; by itself, the one in SEAMLINE_CLUSTER.
    /// Without this flag the job always runs in this process. The nodes have their own threads and memory
    #[arg(long, value_name = "DIR_OR_URL")]
    #[serde(deserialize_with = "address_or_true")]
    pub cluster: Option<Option<String>>,

    /// What to call the job. `status`, `fetch` and the others find it by this name
    #[arg(long)]
    name: Option<String>,

    /// Have the cluster forget the job and its result this long after the job ends, such as 12h or 30d. OUT stays
    #[arg(long, value_name = "AGE")]
    #[serde(deserialize_with = "parsed")]
    forget_after: Option<Age>,

    #[command(flatten)]
    #[serde(flatten)]
    pub login: Login,

    /// How much the job counts when there is not enough for all: low, normal or high [default: yours]
    #[arg(long)]
    priority: Option<Priority>,

    /// Leave once the job is safely submitted. The cluster writes OUT by itself; without one, `seamline fetch` does later
    #[arg(long)]
    pub detach: bool,

    /// Send the model's files to the cluster [default: only if some node cannot read them]
    #[arg(long)]
    pub upload: bool,

    /// Your commands with the same key are one job, so that a script can safely be run again [default: a new one]
    #[arg(long)]
    key: Option<String>,
}

/// `cluster=True` is the flag by itself.
fn address_or_true<'de, D: Deserializer<'de>>(given: D) -> Result<Option<Option<String>>, D::Error> {
    match Value::deserialize(given)? {
        Value::String(address) => Ok(Some(Some(address))),
        Value::Bool(is_wanted) => Ok(is_wanted.then_some(None)),
        _ => Err(serde::de::Error::custom("give a folder, a URL or True")),
    }
}

impl<GoalFiles: clap::Args + Into<Files>, GoalSettings: clap::Args + Serialize> Arguments<GoalFiles, GoalSettings> {
    pub fn into_options(self, goal: Goal) -> JobOptions {
        JobOptions {
            goal,
            files: self.files.into(),
            settings: settings::given(&self.settings),
            dry_run: self.trial.dry_run,
            reading: self.reading,
            resources: self.resources,
            on: self.on,
        }
    }

    fn read(goal: Goal, mut keywords: Keywords) -> Result<JobOptions, Failure>
    where
        GoalFiles: DeserializeOwned,
        GoalSettings: DeserializeOwned,
    {
        let arguments = Self {
            files: keywords.take()?,
            settings: keywords.take()?,
            json: false,
            trial: keywords.take()?,
            reading: keywords.take()?,
            resources: keywords.take()?,
            on: keywords.take()?,
        };
        keywords.finish()?;
        Ok(arguments.into_options(goal))
    }
}

impl JobOptions {
    /// Reads a value for each option that is given, by the name of its flag. MODEL is `model`.
    pub fn from_keywords(goal: Goal, keywords: Map<String, Value>) -> Result<JobOptions, Failure> {
        let keywords = Keywords::new(keywords);
        match goal {
            Goal::Label => Arguments::<files::Label, settings::Label>::read(goal, keywords),
            Goal::Marginals => Arguments::<files::Marginals, settings::Marginals>::read(goal, keywords),
            Goal::Learn => Arguments::<files::Learn, settings::Learn>::read(goal, keywords),
        }
    }

    /// Refuses an option that would have no effect.
    pub(super) fn check(&self) -> Result<(), Failure> {
        let JobOptions { files, resources, on, .. } = self;
        let needs_a_cluster = [
            ("name", on.name.is_some()),
            ("forget-after", on.forget_after.is_some()),
            ("priority", on.priority.is_some()),
            ("detach", on.detach),
            ("upload", on.upload),
            ("key", on.key.is_some()),
        ];
        let needs_this_process = [("disk", resources.disk.is_some()), ("state", resources.state.is_some())];
        let needs_the_client = [("certificate", files.certificate.is_some()), ("validate", files.validate.is_some())];
        let refuse_any = |options: &[(&str, bool)], why: &str| match options.iter().find(|(_, is_given)| *is_given) {
            Some((flag, _)) => Err(Failure::BadInput(format!("--{flag} {why}"))),
            None => Ok(()),
        };
        if on.cluster.is_some() {
            refuse_any(&needs_this_process, "cannot be used with --cluster; leave it out")?;
        } else {
            refuse_any(&needs_a_cluster, "is for a job on a cluster; give --cluster too, or leave it out")?;
        }
        if on.detach {
            refuse_any(&needs_the_client, "cannot be used with --detach; leave it out")?;
        }
        if files.output.is_none() {
            refuse_any(&[("confidence", files.confidence.is_some())], "is written with the result; give --output too")?;
        }
        Ok(())
    }

    pub(super) fn memory(&self) -> Size {
        self.resources.memory.unwrap_or_else(|| Size(seamline_node::default_memory_bytes()))
    }

    /// What the job has if it runs in this process.
    pub(super) fn alone(&self) -> Alone {
        let resources = &self.resources;
        Alone {
            threads: threads_or_all(resources.threads),
            memory_bytes: resources.memory.map(|size| size.0),
            disk_bytes: resources.disk.map(|size| size.0),
            state: resources.state.clone().filter(|_| !self.dry_run),
        }
    }

    pub(super) fn request(&self, model: &Model) -> JobRequest {
        let JobOptions { resources, on, .. } = self;
        let usual = JobRequest::new(self.goal, Input::Described(model.clone().into()), self.settings.clone());
        JobRequest {
            key: on.key.clone().unwrap_or(usual.key),
            name: on.name.clone(),
            forget_after_seconds: on.forget_after.map(|age| age.seconds),
            reading: self.reading.clone(),
            shards: resources.shards,
            rounds_ahead: resources.rounds_ahead,
            priority: on.priority,
            output: self.files.destination().filter(|_| on.detach).map(|to| to.absolute()),
            ..usual
        }
    }
}
