//! `label`, `marginals` and `learn`: checks all that can be checked, runs the job, and only then touches the outputs.

mod certificate;
pub mod files;
mod outputs;
pub mod settings;
mod validation;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Instant;

use seamline_io::Size;
use seamline_job::{Destination, Goal, Model, Reading, Settings, Task};
use seamline_node::api::{Input, JobId, JobRequest, Priority};
use seamline_node::{Alone, Client, Order};
use serde::Serialize;
use serde_json::{Value, json};

use super::jobs::CLUSTER_VARIABLE;
use super::users::Login;
use super::{describe, heeding, threads_or_all};
use crate::failure::Failure;
use crate::report::{Reporter, listing};
use crate::{signals, terminal};
use files::Files;
use outputs::Outputs;
use validation::Validation;

#[derive(clap::Args)]
pub struct Arguments<Named: clap::Args, Answer: clap::Args> {
    #[command(flatten)]
    files: Named,

    #[command(flatten, next_help_heading = "What decides the answer")]
    answer: Answer,

    #[command(flatten, next_help_heading = None)]
    flags: Flags,
}

#[derive(clap::Args)]
struct Flags {
    /// Print one JSON event a line, and no summary
    #[arg(long)]
    json: bool,

    /// Print the memory, disk and time that the job would need, and start nothing
    #[arg(long)]
    dry_run: bool,

    #[command(flatten, next_help_heading = "How to read the model")]
    reading: Reading,

    #[command(flatten, next_help_heading = "What changes no bit of the answer")]
    resources: Resources,

    #[command(flatten, next_help_heading = "On a cluster, which changes no bit either")]
    on: OnCluster,
}

#[derive(clap::Args)]
struct Resources {
    /// Threads to use [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,

    /// Groups of tiles that are placed and saved together [default: by the job and the machines]
    #[arg(long, value_name = "N")]
    shards: Option<NonZero<u32>>,

    /// The most memory to use, such as 4GiB [default: three quarters of the machine's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,

    /// The most disk space to use. The job fails if it outgrows that [default: what is free]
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
    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node; by itself, the one in SEAMLINE_CLUSTER.
    /// Without this flag the job always runs in this process. The nodes have their own threads and memory
    #[arg(long, value_name = "DIR_OR_URL")]
    cluster: Option<Option<String>>,

    /// What to call the job. `status`, `fetch` and the others find it by this name
    #[arg(long, requires = "cluster")]
    name: Option<String>,

    /// Have the cluster forget the job and its result this long after its last round, such as 12h or 30d. OUT stays
    #[arg(long, value_name = "AGE", requires = "cluster", value_parser = seconds)]
    forget_after: Option<NonZero<u64>>,

    #[command(flatten)]
    login: Login,

    /// How much the job counts when there is not enough for all: low, normal or high [default: yours]
    #[arg(long, requires = "cluster")]
    priority: Option<Priority>,

    /// Leave once the job is safely submitted. The cluster writes OUT by itself; without one, `seamline fetch` does later
    #[arg(long, requires = "cluster")]
    detach: bool,

    /// Send the model's files to the cluster [default: only if some node cannot read them]
    #[arg(long, requires = "cluster")]
    upload: bool,

    /// Your commands with the same key are one job, so that a script can safely be run again [default: a new one]
    #[arg(long, requires = "cluster")]
    key: Option<String>,
}

fn seconds(text: &str) -> Result<NonZero<u64>, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    NonZero::new(duration.as_secs()).ok_or_else(|| "give at least a second".into())
}

impl OnCluster {
    /// The variable alone never sends a job away: the same command must do the same thing in every shell.
    fn address(&self) -> Result<Option<String>, Failure> {
        let usual = std::env::var(CLUSTER_VARIABLE).ok().filter(|address| !address.is_empty());
        match (&self.cluster, usual) {
            (Some(Some(address)), _) => Ok(Some(address.clone())),
            (Some(None), Some(usual)) => Ok(Some(usual)),
            (Some(None), None) => {
                Err(Failure::BadInput(format!("give --cluster an address, or set {CLUSTER_VARIABLE}")))
            }
            (None, Some(_)) => {
                terminal::note(format!("running in this process; add --cluster to use {CLUSTER_VARIABLE}"));
                Ok(None)
            }
            (None, None) => Ok(None),
        }
    }
}

impl Resources {
    fn memory(&self) -> Size {
        self.memory.unwrap_or_else(|| Size(seamline_node::default_memory_bytes()))
    }
}

impl<Named: clap::Args + Into<Files>, Answer: clap::Args + Serialize> Arguments<Named, Answer> {
    pub fn run(self, goal: Goal) -> Result<(), Failure> {
        run(goal, self.files.into(), settings::given(&self.answer), self.flags)
    }
}

fn run(goal: Goal, files: Files, settings: Settings, flags: Flags) -> Result<(), Failure> {
    let (start, memory) = (Instant::now(), flags.resources.memory());
    let _limit = seamline_io::memory::Limit::new(memory.0);
    let reading = Reading { memory_bytes: Some(memory.0), ..flags.reading.clone() };
    let model = describe(&files.model, &reading, goal, &settings)?;
    let task = Task::checked(goal, &settings, &model)?;
    if let Some(warning) = model.warning() {
        terminal::note(format!("warning: {warning}"));
    }
    let validation = files.validate.as_ref().map(|scenes| Validation::check(scenes, &model.about())).transpose()?;
    let output = files.output.as_ref().filter(|_| !flags.on.detach && !flags.dry_run);
    let destination = files.destination();
    let claimed_here = destination.as_ref().filter(|_| output.is_some());
    let outputs = claimed_here.map(|to| Outputs::claim(to, &files, memory, &model, &task)).transpose();
    // A refusal waits, to be told together with whatever falls short for the job itself.
    if let Err(failure @ Failure::BadInput(_)) = outputs {
        return Err(failure);
    }

    let (client, mut reporter) = start_client(&flags)?;
    let owned_by_the_job = destination.as_ref().filter(|_| flags.on.detach).map(Destination::absolute);
    let request = JobRequest { output: owned_by_the_job, ..request(goal, &model, settings, &flags) };
    let order = client.order(request, &model, flags.on.upload)?;
    if let Some(why) = &order.unreadable {
        // The advice at its end is for somebody whose job has failed, and this one will run.
        let cause = why.rsplit_once("; ").map_or(why.as_str(), |(cause, _)| cause);
        terminal::note(format!("the model has to be uploaded: {cause}"));
    }
    if flags.dry_run {
        return dry_run(&order, flags.json);
    }
    let room = if outputs.is_err() { order.check_room().map_err(Failure::from) } else { Ok(()) };
    let ((), outputs) = Failure::both(room, outputs)?;
    if flags.on.cluster.is_some() {
        signals::say_if_interrupted("the cluster had not confirmed the job; `seamline jobs` shows whether it has it");
    }
    let job = order.submit(|done| reporter.step("uploading", done))?;
    if flags.on.cluster.is_some() {
        signals::say_if_interrupted(what_becomes_of(job, output));
        reporter.event(&json!({"event": "submitted", "job": job.to_string()}))?;
    }
    let Some((outputs, to)) = outputs.zip(claimed_here) else {
        return reporter.remark(job);
    };

    let mut done = follow(&client, job, &mut reporter)?;
    let (written, validation) = signals::while_writing(to, || {
        let outputs = outputs.fill(&client, job, &mut reporter)?;
        // Unless validation needs the client, it ends here, which frees the job's memory for the certificate.
        let validation = validation.zip(output).zip(Some(client));
        outputs.publish(&done, &mut reporter).map(|written| (written, validation))
    })?;
    if let Some(((validation, weights), client)) = validation {
        done["validation"] = validation.run(weights, &client, &mut reporter)?;
    }
    if flags.on.cluster.is_none() {
        done["stats"]["seconds"] = start.elapsed().as_secs_f64().into();
    }
    reporter.event(&done)?;
    reporter.remark(written)
}

fn what_becomes_of(job: JobId, output: Option<&PathBuf>) -> String {
    let Some(output) = output.map(|path| path.display()) else { return format!("job {job} goes on in the cluster") };
    format!(
        "job {job} goes on in the cluster, but it will not write {output}\n  \
         to follow it:       seamline watch {job}\n  \
         to get its answer:  seamline fetch {job} -o {output}\n  \
         to stop it:         seamline cancel {job}"
    )
}

fn request(goal: Goal, model: &Model, settings: Settings, Flags { reading, resources, on, .. }: &Flags) -> JobRequest {
    let usual = JobRequest::new(goal, Input::Described(model.clone().into()), settings);
    let key = on.key.clone().unwrap_or(usual.key);
    JobRequest {
        key,
        name: on.name.clone(),
        forget_after_seconds: on.forget_after,
        reading: reading.clone(),
        shards: resources.shards,
        rounds_ahead: resources.rounds_ahead,
        priority: on.priority,
        ..usual
    }
}

fn start_client(flags: &Flags) -> Result<(Client, Reporter), Failure> {
    let (resources, reporter) = (&flags.resources, Reporter::new(flags.json));
    let Some(cluster) = flags.on.address()? else {
        // A host's memory is its own affair.
        if terminal::host().is_none() {
            crate::allocator::keep_within(resources.memory().0);
        }
        let state = resources.state.clone().filter(|_| !flags.dry_run);
        let alone = Alone {
            threads: threads_or_all(resources.threads),
            memory_bytes: resources.memory.map(|size| size.0),
            disk_bytes: resources.disk.map(|size| size.0),
            state,
        };
        return Ok((heeding(Client::alone(alone)?), reporter));
    };
    let client = flags.on.login.connect(&cluster)?;
    Ok((if flags.dry_run { client } else { client.patient() }, reporter.with_prompt_progress()))
}

fn dry_run(order: &Order, json: bool) -> Result<(), Failure> {
    let estimate = order.estimate()?;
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
