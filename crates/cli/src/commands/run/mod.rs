//! `label`, `marginals` and `learn`: checks all that can be checked, runs the job, and only then touches the outputs.

mod certificate;
pub mod files;
mod graph_validation;
pub mod settings;
mod validation;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Instant;

use seamline_io::Size;
use seamline_job::{Destination, Goal, Model, Reading, Settings, Sink, Task};
use seamline_node::api::{BestView, Input, JobId, JobRequest, Priority};
use seamline_node::{Alone, Client, Order};
use serde::Serialize;
use serde_json::{Value, json};

use super::users::Login;
use super::{describe, heeding, threads_or_all};
use crate::failure::Failure;
use crate::report::{Reporter, listing};
use crate::terminal;
use certificate::Certificate;
use files::Files;
use validation::Validation;

#[derive(clap::Args)]
pub struct Arguments<Named: clap::Args, Answer: clap::Args> {
    #[command(flatten)]
    files: Named,

    #[command(flatten, next_help_heading = "What decides the answer")]
    answer: Answer,

    #[command(flatten, next_help_heading = None)]
    job: Job,
}

#[derive(clap::Args)]
struct Job {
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
    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node. Its nodes have their own threads and memory
    #[arg(long, value_name = "DIR_OR_URL")]
    cluster: Option<String>,

    #[command(flatten)]
    login: Login,

    /// How much the job counts when there is not enough for all: low, normal or high [default: yours]
    #[arg(long, requires = "cluster")]
    priority: Option<Priority>,

    /// Leave once the job is safely submitted. `seamline watch` follows it, and `seamline fetch` writes its result
    #[arg(long, requires = "cluster")]
    detach: bool,

    /// Send the model's files to the cluster [default: only if some node cannot read them]
    #[arg(long, requires = "cluster")]
    upload: bool,

    /// Your commands with the same key are one job, so that a script can safely be run again [default: a new one]
    #[arg(long, requires = "cluster")]
    key: Option<String>,
}

impl Resources {
    fn memory(&self) -> Size {
        self.memory.unwrap_or_else(|| Size(seamline_node::default_memory_bytes()))
    }
}

impl<Named: clap::Args + Into<Files>, Answer: clap::Args + Serialize> Arguments<Named, Answer> {
    pub fn run(self, goal: Goal) -> Result<(), Failure> {
        run(goal, self.files.into(), settings::given(&self.answer), self.job)
    }
}

fn run(goal: Goal, files: Files, settings: Settings, arguments: Job) -> Result<(), Failure> {
    let start = Instant::now();
    let reading = Reading { memory_bytes: Some(arguments.resources.memory().0), ..arguments.reading.clone() };
    let model = describe(&files.model, &reading, goal, &settings)?;
    let task = Task::checked(goal, &settings, &model)?;
    let validation = files.validate.as_ref().map(|scenes| Validation::check(scenes, &model.about())).transpose()?;
    let output = files.output.as_ref().filter(|_| !arguments.on.detach && !arguments.dry_run);
    let outputs =
        match output.map(|output| claim(output, &files, arguments.resources.memory(), &model, &task)).transpose() {
            Err(Failure::BadInput(why)) => return Err(Failure::BadInput(why)),
            outputs => outputs,
        };

    let (client, mut reporter) = start_client(&arguments)?;
    let mut request = JobRequest::new(goal, Input::Described(model.clone().into()), settings);
    request.key = arguments.on.key.clone().unwrap_or(request.key);
    (request.shards, request.rounds_ahead) = (arguments.resources.shards, arguments.resources.rounds_ahead);
    request.priority = arguments.on.priority;
    let order = client.order(request, &model, arguments.on.upload)?;
    order.unreadable.iter().for_each(|why| terminal::note(format_args!("the model has to be uploaded: {why}")));
    if arguments.dry_run {
        return dry_run(&order, arguments.json);
    }
    // A refusal names all that falls short: for the job, and for its output.
    let room = if outputs.is_err() { order.check_room().map_err(Failure::from) } else { Ok(()) };
    let ((), outputs) = Failure::both(room, outputs)?;
    let job = order.submit(|done| reporter.step("uploading", done))?;
    if arguments.on.cluster.is_some() {
        reporter.event(&json!({"event": "submitted", "job": job.to_string()}))?;
    }
    let Some((sinks, certificate)) = outputs else {
        let unwritten =
            |out: &PathBuf| format!("--detach writes nothing; `seamline fetch {job} -o {}` will", out.display());
        files.output.iter().map(unwritten).for_each(terminal::note);
        return reporter.remark(job);
    };

    let mut done = follow(&client, job, &mut reporter)?;
    let removed = || Failure::Failed(format!("the result of job {job} was removed while it was being fetched"));
    let fill = |sink| {
        let mut claimed = Some(sink);
        let only_sink = |_: &BestView| claimed.take().ok_or_else(removed);
        client.read(job, only_sink, |done| reporter.step("writing", done)).map(|(_, sink)| sink)
    };
    let sinks = sinks.into_iter().map(fill).collect::<Result<_, _>>()?;
    // Unless validation needs the client, this frees the job's memory for the certificate.
    let validation = validation.zip(output).zip(Some(client));
    let written = publish(sinks, certificate, &done, &mut reporter)?;
    if let Some(((validation, weights), client)) = validation {
        done["validation"] = validation.run(weights, &client, &mut reporter)?;
    }
    if arguments.on.cluster.is_none() {
        done["stats"]["seconds"] = start.elapsed().as_secs_f64().into();
    }
    reporter.event(&done)?;
    reporter.remark(written)
}

type Outputs = (Vec<Box<dyn Sink>>, Option<Certificate>);

fn claim(output: &Path, files: &Files, memory: Size, model: &Model, task: &Task) -> Result<Outputs, Failure> {
    let real = |path: &Path| path.canonicalize().unwrap_or(path.into());
    let mut taken: Vec<_> = model.files().iter().map(|input| real(input)).collect();
    for output in std::iter::once(output).chain(files.confidence.as_deref()) {
        if taken.iter().any(|other| other.starts_with(real(output))) {
            let why = "is part of the model, or another output";
            return Err(Failure::BadInput(format!("{} {why}; name another output", output.display())));
        }
        taken.push(real(output));
    }
    let confidence = files.confidence.iter().map(|path| Destination::whole(path).claim_confidence(task, model));
    let sinks = std::iter::once(Destination::whole(output).claim(task, &model.about())).chain(confidence);
    let sinks = sinks.collect::<Result<_, _>>().map_err(Failure::from);
    let certify = |path: &PathBuf| Certificate::claim(path, model, task, memory);
    Failure::both(sinks, files.certificate.as_ref().map(certify).transpose())
}

/// Puts the files in place, and returns lines that say so.
fn publish(
    sinks: Vec<Box<dyn Sink>>,
    certificate: Option<Certificate>,
    done: &Value,
    reporter: &mut Reporter,
) -> Result<String, Failure> {
    let publish_all = || sinks.into_iter().map(|sink| sink.publish(done)).collect::<Result<Vec<_>, _>>();
    let Some(certificate) = certificate else { return Ok(publish_all()?.join("\n")) };
    reporter.step("certifying", 0.0);
    let (path, proof) = (certificate.path.clone(), certificate.finish(done)?);
    let written = publish_all()?.join("\n");
    proof.publish()?;
    Ok(format!("{written} and {}", path.display()))
}

fn start_client(arguments: &Job) -> Result<(Client, Reporter), Failure> {
    let (resources, reporter) = (&arguments.resources, Reporter::new(arguments.json));
    let Some(cluster) = &arguments.on.cluster else {
        // A host's memory is its own affair.
        if terminal::host().is_none() {
            crate::allocator::keep_within(resources.memory().0);
        }
        let state = resources.state.clone().filter(|_| !arguments.dry_run);
        let alone = Alone {
            threads: threads_or_all(resources.threads),
            memory_bytes: resources.memory.map(|size| size.0),
            disk_bytes: resources.disk.map(|size| size.0),
            state,
        };
        return Ok((heeding(Client::alone(alone)?), reporter));
    };
    let client = arguments.on.login.connect(cluster)?;
    Ok((if arguments.dry_run { client } else { client.patient() }, reporter.with_progress_events()))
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
