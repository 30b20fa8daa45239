//! All that a user can say about a job, as flags or as keywords, and the rules for which options go together.

use std::num::NonZero;
use std::path::PathBuf;

use seamline_io::Size;
use seamline_job::{Goal, Model, Positions, Reading, Repeated, Settings};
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

    #[command(flatten)]
    replacing: files::Replacing,

    #[command(flatten, next_help_heading = "What decides the answer")]
    settings: GoalSettings,

    // For scripts. Off by default, since it selects only the form of the output; no journal entry covers it.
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
    // Off by default, since it runs no job. Turn it on before a large one, to learn whether it fits and how long it
    // would take. There is no gain to measure, and no journal entry covers the flag itself.
    /// Print the memory, disk and time that the job would need, and start nothing
    #[arg(long)]
    dry_run: bool,

    // Off by default, since a job that stalls just above its tolerance usually has a good map. It gains no time. Turn it
    // on where nobody looks at the summary before OUT is used. See journal/a-result-by-its-address.md.
    /// Unless the job converges, leave OUT as it is and exit with 1
    #[arg(long)]
    require_converged: bool,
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

    // Off by default, since it needs a folder that outlasts the job, and syncs to it; without it nothing is synced or
    // left behind. With it an interrupted job loses only its unsaved rounds. Neither that gain nor the cost was
    // measured. Turn it on for a job that takes hours in one process. See journal/one-process-and-its-disk.md.
    /// Save every round in this folder, so that the same command resumes the job if it is interrupted
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,

    // A barrier is off by default, and no gain from one was measured. With freezes on 64 machines it made a job take
    // 3.0 times its undisturbed time, against 1.24. Turn it on only to repeat that comparison. See
    // journal/the-first-figures.md and journal/stragglers.md.
    /// How far tiles may run beyond the last saved round. 1 is a barrier [default: as far as the solver allows]
    #[arg(long, value_name = "N")]
    rounds_ahead: Option<NonZero<u32>>,
}

#[derive(clap::Args, Default, Deserialize)]
#[serde(default)]
pub struct OnCluster {
    // Off by default, since one process needs no other software. The 40-gigapixel mosaic took 140 s on 96 machines, and
    // 843 s in one process of 20 threads. Turn it on when one machine is too slow, or when a job must outlast a
    // machine's failure. See journal/the-first-figures.md.
    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node; by itself, the one in SEAMLINE_CLUSTER.
    /// Without this flag the job always runs in this process. The nodes have their own threads and memory
    #[arg(long, value_name = "DIR_OR_URL")]
    #[serde(deserialize_with = "address_or_true")]
    pub cluster: Option<Option<String>>,

    /// What to call the job. `status`, `fetch` and the others find it by this name
    #[arg(long)]
    name: Option<String>,

    // Off by default, since a result may be confidential. It gains no time. Turn it on for a job that colleagues are to
    // follow or fetch. See journal/private-results.md.
    /// Let these users see the job and fetch its results, or with '*' all users
    #[arg(long, value_name = "USER,...", value_delimiter = ',')]
    #[serde(deserialize_with = "one_or_several")]
    share: Vec<String>,

    // Off by default, since it deletes a result that may be the only copy. It frees the job's disk, and its place among
    // the 10,000 ended jobs that a cluster keeps; 2,000 of them took 78 MiB of the leader's memory. Turn it on for jobs
    // that recur and whose OUT is kept. See journal/what-ended-jobs-cost.md.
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

    // Off by default, since a job then takes longer. It bounds what an autoscaler rents for the job, so turn it on for a
    // large job on a cluster that grows by itself. See journal/capping-the-bill.md.
    /// The most cores that may solve the job at a time, on all nodes together [default: all]
    #[arg(long, value_name = "N")]
    max_cores: Option<NonZero<u32>>,

    // Off by default, since nobody then sees the job fail, and the nodes must be allowed to write OUT. It frees the
    // client, which is no gain that was measured. Turn it on for a job that will outlast your session. See
    // journal/publishing-without-a-client.md.
    /// Leave once the job is safely submitted. The cluster writes OUT by itself; without one, `seamline fetch` does later
    #[arg(long)]
    pub detach: bool,

    // Off by default, since a model that the nodes cannot read is uploaded anyway, and an upload takes time and the
    // nodes' disks. It makes the job independent of the files; no gain in time was measured. Turn it on if they may
    // change or vanish while the job runs. journal/the-locked-door.md covers the fallback, and no entry this flag.
    /// Send the model's files to the cluster [default: only if some node cannot read them]
    #[arg(long)]
    pub upload: bool,

    // Off by default, since only the caller knows which commands are the same job. It saves a second run of that job,
    // which was not measured. Turn it on in a script that may be run again. No journal entry covers the choice;
    // journal/bugs/A23-two-jobs-under-one-key.md covers a fault.
    /// Your commands with the same key are one job, so that a script can safely be run again [default: a new one]
    #[arg(long)]
    pub(super) key: Option<String>,

    /// What the caller has read of the output's logs, before some slow work of its own.
    #[arg(skip)]
    #[serde(skip)]
    pub seen: Option<Positions>,
}

fn one_or_several<'de, D: Deserializer<'de>>(given: D) -> Result<Vec<String>, D::Error> {
    match Value::deserialize(given)? {
        Value::String(names) => Ok(names.split(',').map(str::to_owned).collect()),
        names => serde_json::from_value(names).map_err(serde::de::Error::custom),
    }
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
    pub fn into_options(self, goal: Goal) -> Result<JobOptions, Failure> {
        let options = JobOptions {
            goal,
            files: Files {
                overwrite: self.replacing.overwrite,
                require_converged: self.trial.require_converged,
                ..self.files.into()
            },
            settings: settings::given(&self.settings),
            dry_run: self.trial.dry_run,
            reading: self.reading,
            resources: self.resources,
            on: self.on,
        };
        options.with_dates()
    }

    fn read(goal: Goal, mut keywords: Keywords) -> Result<JobOptions, Failure>
    where
        GoalFiles: DeserializeOwned,
        GoalSettings: DeserializeOwned,
    {
        let repeated = Repeated { guides: keywords.take_repeats("guide")?, pins: keywords.take_repeats("pins")? };
        let mut arguments = Self {
            files: keywords.take()?,
            replacing: keywords.take()?,
            settings: keywords.take()?,
            json: false,
            trial: keywords.take()?,
            reading: keywords.take()?,
            resources: keywords.take()?,
            on: keywords.take()?,
        };
        keywords.finish()?;
        arguments.reading.series.repeated = repeated;
        arguments.into_options(goal)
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

    /// For a detached job whose caller has [read](seamline_node::Client::read_positions) its output's logs already.
    pub fn having_seen(mut self, seen: Option<Positions>) -> JobOptions {
        self.on.seen = seen;
        self
    }

    /// Says what a map is to record of its temporary inputs, by the keys of its provenance.
    pub fn with_origins(mut self, origins: impl IntoIterator<Item = (String, String)>) -> JobOptions {
        self.reading.map.origins = origins.into_iter().map(|(key, origin)| (key, origin.into())).collect();
        self
    }

    /// Tells the reading of a series' inputs and of its maps, and the files of its dates.
    fn with_dates(mut self) -> Result<JobOptions, Failure> {
        let (files, series) = (&mut self.files, &mut self.reading.series);
        series.later.clone_from(&files.later);
        series.held_maps = series.hold.as_ref().and(files.output.as_ref()).map(|path| path.to_string_lossy().into());
        files.dates = series.written(&files.model)?;
        Ok(self)
    }

    /// Refuses an option that would have no effect.
    pub(super) fn check(&self) -> Result<(), Failure> {
        let JobOptions { files, resources, on, .. } = self;
        let needs_a_cluster = [
            ("name", on.name.is_some()),
            ("share", !on.share.is_empty()),
            ("forget-after", on.forget_after.is_some()),
            ("priority", on.priority.is_some()),
            ("max-cores", on.max_cores.is_some()),
            ("detach", on.detach),
            ("upload", on.upload),
            ("key", on.key.is_some()),
        ];
        resources.state.as_deref().map_or(Ok(()), crate::commands::check_is_no_url)?;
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
        refuse_any(&[("changed", !files.changed.is_empty() && !files.update)], "is for an update; give --update too")?;
        if self.reading.series.is_series() {
            let needs_one_date = [
                ("confidence", files.confidence.is_some()),
                ("trust-map", files.trust_map.is_some()),
                ("changed", !files.changed.is_empty()),
            ];
            refuse_any(&needs_one_date, "is for a single date, and not for a series; leave it out")?;
        } else {
            refuse_any(&[("change", files.change.is_some())], "is for a series; give an input for each date")?;
        }
        if files.output.is_none() {
            refuse_any(&[("update", files.update)], "starts from the map at OUT; give --output too")?;
            refuse_any(
                &[("require-converged", files.require_converged && !self.dry_run)],
                "guards OUT; give --output too",
            )?;
            refuse_any(
                &[
                    ("confidence", files.confidence.is_some()),
                    ("trust-map", files.trust_map.is_some()),
                    ("change", files.change.is_some()),
                ],
                "is written with the result; give --output too",
            )?;
        }
        Ok(())
    }

    pub(super) fn threads(&self) -> usize {
        threads_or_all(self.resources.threads)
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

    pub(super) fn request(&self, model: &Model, settings: &Settings) -> JobRequest {
        let JobOptions { resources, on, .. } = self;
        let usual = JobRequest::new(self.goal, Input::Described(model.clone().into()), settings.clone());
        JobRequest {
            // A dry run is of a new job.
            key: on.key.clone().filter(|_| !self.dry_run).unwrap_or(usual.key),
            name: on.name.clone(),
            share: on.share.clone(),
            forget_after_seconds: on.forget_after.map(|age| age.seconds),
            reading: self.reading.clone(),
            shards: resources.shards,
            rounds_ahead: resources.rounds_ahead,
            priority: on.priority,
            max_cores: on.max_cores,
            output: self.files.destination().filter(|_| on.detach).map(|to| to.absolute()),
            ..usual
        }
    }
}
