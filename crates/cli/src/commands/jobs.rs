//! The commands about what a cluster already has: its jobs and its nodes.

use std::path::PathBuf;
use std::time::Duration;

use seamline_job::{Beginning, Destination};
use seamline_node::Client;
use seamline_node::api::{EVERYBODY, Error, JobId, JobView, ShareRequest, State, Window, printable};
use serde_json::json;

use super::login::{AWAITED, CLUSTER_VARIABLE, Cluster, Login};
use super::results::{Answer, fetch};
use super::run::files::Replacing;
use crate::failure::Failure;
use crate::frontend::Frontend;
use crate::reminder::Reminder;
use crate::report::{Reporter, listing};
use crate::{signals, terminal};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the jobs that you may see, oldest first
    Jobs {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        on: Cluster,
    },
    /// List a cluster's nodes, as its leader sees them
    Nodes(Cluster),
    /// Have a node hand over its work, its copies and its vote, and stop. For operators
    Drain {
        /// The node's name or address, as `seamline nodes` lists it
        node: String,
        #[command(flatten)]
        on: Cluster,
    },
    /// Say where a job stands, and what its settings are
    Status(Job),
    /// Show what the nodes have lately logged about a job: why it waited or paused, and who cancelled it
    Log(Job),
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
        job: SavedJob,
        /// Where it goes. The ending picks the format, as for the job itself
        #[arg(short, long, value_name = "OUT")]
        output: PathBuf,
        /// For a grid, also write a map of how sure the answer is of each pixel. For labels, the model must be unchanged
        #[arg(long, value_name = "MAP.tif")]
        confidence: Option<PathBuf>,
        // Off by default, as for `label`. See journal/a-gate-on-familiar-ground.md.
        /// For labels by learned weights, also write a map of how well those know the ground. The model must be unchanged
        #[arg(long, value_name = "MAP.tif")]
        trust_map: Option<PathBuf>,
        /// For a series, also write when each pixel last changed, and from which class to which
        #[arg(long, value_name = "CHANGE.tif")]
        change: Option<PathBuf>,
        /// Only these pixels
        #[arg(long, value_name = "TOP,LEFT,HxW")]
        window: Option<Window>,
        #[command(flatten)]
        replacing: Replacing,
    },
    /// Let other users see a job and fetch its results
    Share {
        #[command(flatten)]
        job: Job,
        /// Their names, or '*' for all users
        #[arg(value_name = "USER", value_delimiter = ',', required = true)]
        users: Vec<String>,
    },
    /// Stop sharing a job
    Unshare {
        #[command(flatten)]
        job: Job,
        /// The users who are not to see it any longer [default: all]
        #[arg(value_name = "USER", value_delimiter = ',', default_value = EVERYBODY, hide_default_value = true)]
        users: Vec<String>,
    },
    /// Stop a job, or the writing of its output. What it has saved can still be fetched
    Cancel(Job),
    /// Remove jobs that have ended, with their results and their uploaded input
    Forget(Forget),
}

/// Which of a cluster's jobs are meant.
#[derive(clap::Args)]
pub struct Filter {
    /// Only this user's jobs
    #[arg(long, value_name = "NAME")]
    pub user: Option<String>,

    // Off by default, since it only narrows a list; no journal entry covers it.
    /// Only your own jobs
    #[arg(long, conflicts_with = "user")]
    pub mine: bool,

    /// Only jobs in these states: queued, running, paused, publishing, done, cancelled or failed
    #[arg(long, value_name = "STATE,...", value_delimiter = ',', value_parser = state)]
    pub state: Vec<State>,

    /// Only jobs that were submitted longer ago than this, such as 12h or 30d
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    pub older_than: Option<Duration>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").args(["jobs", "state", "older_than"]).multiple(true).required(true))]
pub struct Forget {
    /// Each job's name, its key, or the start of its id
    #[arg(value_name = "JOB", conflicts_with = "Filter")]
    jobs: Vec<String>,

    // Off by default, since it forgets nothing. Turn it on to see what a filter would delete. Its gain was not
    // measured, and no journal entry covers it.
    /// List the jobs, and forget none
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    on: Cluster,

    #[command(flatten, next_help_heading = "Instead of naming them (only your own, unless you give --user)")]
    filter: Filter,
}

#[derive(clap::Args)]
pub struct Job {
    /// The job's name, its key, or the start of its id
    job: String,

    #[command(flatten)]
    on: Cluster,
}

/// A job of a cluster's, or the one in a state folder.
#[derive(clap::Args)]
pub struct SavedJob {
    /// The job's name, its key, or the start of its id
    #[arg(required_unless_present = "state")]
    job: Option<String>,

    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node (or of several, with commas)
    #[arg(long, value_name = "DIR_OR_URL", env = CLUSTER_VARIABLE, required_unless_present = "state")]
    cluster: Option<String>,

    /// Instead of a cluster's job, the one that was run with this --state folder
    #[arg(long, value_name = "DIR", conflicts_with = "job")]
    state: Option<PathBuf>,

    #[command(flatten)]
    login: Login,

    // For scripts. Off by default, since it selects only the form of the output; no journal entry covers it.
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

impl Command {
    /// What can keep the command waiting, unless it has reminders of its own.
    pub fn waits_for(&self) -> Option<&'static str> {
        match self {
            Command::Watch { .. } | Command::Fetch { .. } => None,
            Command::Drain { .. } => Some(
                "the node to hand over, which takes enough other nodes with working disks, and three that can run etcd",
            ),
            _ => Some(AWAITED),
        }
    }

    pub fn run(self) -> Result<(), Failure> {
        match self {
            Command::Jobs { filter, on } => list(&on, &filter.apply(&on.connect()?)?),
            Command::Nodes(on) => on.connect()?.nodes()?.iter().try_for_each(|node| on.show(node, listing::of_node)),
            Command::Drain { node, on } => drain(&on.connect()?, &node),
            Command::Status(job) => job.on.show(&job.on.connect()?.find_status(&job.job)?, listing::of_job),
            Command::Log(job) => job.log(),
            Command::Share { job, users } => job.share(&ShareRequest { add: users, ..Default::default() }),
            Command::Unshare { job, users } => job.share(&ShareRequest { remove: users, ..Default::default() }),
            Command::Cancel(job) => job.cancel(),
            Command::Forget(forget) => forget.run(),
            Command::Watch { job, from } => job.watch(from),
            Command::Fetch {
                job,
                output,
                confidence,
                trust_map,
                change,
                window,
                replacing: Replacing { overwrite },
            } => job.fetch(
                Destination {
                    path: output,
                    confidence,
                    trust_map,
                    change,
                    window: None,
                    overwrite,
                    ..Destination::default()
                },
                window,
            ),
        }
    }
}

fn list(on: &Cluster, jobs: &[JobView]) -> Result<(), Failure> {
    if on.json {
        return jobs.iter().try_for_each(|job| terminal::print(json!(job)));
    }
    terminal::print(listing::of_jobs(jobs))
}

impl Filter {
    /// Their statuses, oldest first.
    pub fn apply(&self, client: &Client) -> Result<Vec<JobView>, Failure> {
        let jobs = self.among(Client::jobs, client)?;
        // Each job says whether its list is confirmed, which an empty list cannot.
        let is_filtered = self.mine || self.user.is_some() || !self.state.is_empty();
        if jobs.is_empty() && is_filtered { self.among(Client::confirmed_jobs, client) } else { Ok(jobs) }
    }

    fn among(&self, all: fn(&Client) -> Result<Vec<JobView>, Error>, client: &Client) -> Result<Vec<JobView>, Failure> {
        let user = if self.mine { Some(client.me()?.name) } else { self.user.clone() };
        let mut jobs = self.older_than.map_or_else(|| all(client), |age| client.jobs_older_than(age))?;
        jobs.retain(|job| {
            user.as_ref().is_none_or(|user| job.user == *user)
                && (self.state.is_empty() || self.state.contains(&job.state))
        });
        Ok(jobs)
    }
}

fn state(word: &str) -> Result<State, serde_json::Error> {
    serde_json::from_value(word.into())
}

impl Forget {
    /// Every job is found before any is forgotten. After that, one that is refused does not save the rest.
    fn run(self) -> Result<(), Failure> {
        let client = self.on.connect()?;
        let mut ids = if self.jobs.is_empty() {
            let filter = Filter { mine: self.filter.user.is_none(), ..self.filter };
            let ended = filter.among(Client::confirmed_jobs, &client)?.into_iter().filter(|job| job.state.has_ended());
            ended.map(|job| job.job.parse().map_err(Error::Invalid)).collect::<Result<_, _>>()?
        } else {
            client.find_to_end(&self.jobs)?
        };
        ids.sort_unstable();
        ids.dedup();
        if self.dry_run {
            let mut jobs = client.jobs()?;
            jobs.retain(|job| job.job.parse().is_ok_and(|id| ids.contains(&id)));
            return list(&self.on, &jobs);
        }
        let mut refusals = Vec::new();
        for id in ids {
            match client.forget(id) {
                Ok(()) if self.on.json => terminal::print(json!({"event": "forgotten", "job": id.to_string()}))?,
                Ok(()) => terminal::print(format_args!("forgot {id}"))?,
                Err(Error::Invalid(why) | Error::Forbidden(why) | Error::NotFound(why)) => refusals.push(why),
                Err(error) => return Err(error.into()),
            }
        }
        if refusals.is_empty() { Ok(()) } else { Err(Failure::BadInput(refusals.join("\n"))) }
    }
}

fn drain(client: &Client, name: &str) -> Result<(), Failure> {
    let node = client.nodes()?.into_iter().find(|node| node.up && (node.name == name || node.address == name));
    let node = node.ok_or_else(|| Failure::BadInput(format!("no node {name:?} is up; see `seamline nodes`")))?;
    signals::say_if_interrupted(format!("{name} goes on handing over its work, and will then stop"));
    client.drain(&node)?;
    terminal::note(format!(
        "{name} has handed everything over, and has stopped. Its disk is kept, and it joins again if it is started."
    ));
    Ok(())
}

impl Job {
    fn find(&self) -> Result<(Client, JobId), Failure> {
        let client = self.on.connect()?;
        let job = client.find(&self.job)?;
        Ok((client, job))
    }

    /// Does something with the job that was found, or if there is none of that id, with the one that is called so.
    fn or_namesake(
        &self,
        (client, job): (Client, JobId),
        mut act: impl FnMut(&Client, JobId) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        match act(&client, job) {
            Err(failure @ Failure::BadInput(_)) => act(&client, client.find_instead(&self.job)?.ok_or(failure)?),
            outcome => outcome,
        }
    }

    fn cancel(&self) -> Result<(), Failure> {
        let client = self.on.connect()?;
        self.on.show(&client.cancel(client.find_to_end(&[&self.job])?[0])?, listing::of_job)
    }

    fn share(&self, change: &ShareRequest) -> Result<(), Failure> {
        let client = self.on.connect()?;
        self.on.show(&client.share(client.find_to_end(&[&self.job])?[0], change)?, listing::of_job)
    }

    /// A log is most wanted while there is no leader, so an unconfirmed name will do.
    fn log(&self) -> Result<(), Failure> {
        let client = self.on.connect()?;
        let find = || client.find_status(&self.job)?.job.parse().map_err(Error::Invalid);
        let job = self.job.parse().or_else(|_| find())?;
        let mut lines = client.log(job)?;
        // An id that is no job's has an empty log, and may be a key.
        if lines.is_empty()
            && let Some(namesake) = find().ok().filter(|&found| found != job)
        {
            lines = client.log(namesake)?;
        }
        lines.iter().try_for_each(|line| self.on.show(line, listing::of_log_line))
    }

    fn find_aloud(&self) -> Result<(Client, JobId), Failure> {
        let _reminder = Reminder::on_terminal(format!("waiting for {AWAITED}"));
        self.find()
    }

    fn watch(&self, from: u32) -> Result<(), Failure> {
        self.or_namesake(self.find_aloud()?, |client, job| self.follow(client, job, from))
    }

    fn follow(&self, client: &Client, job: JobId, from: u32) -> Result<(), Failure> {
        let mut reporter = Reporter::new(self.on.json).with_prompt_progress();
        signals::say_if_interrupted(format!("job {job} goes on in the cluster; `seamline cancel {job}` stops it"));
        client.follow(job, from, |event| {
            if event["event"] == "round" {
                reporter.remark(listing::of_round(event))?;
            }
            reporter.event(event)?;
            let published = event["stats"]["published"].as_str().map(printable);
            published.map_or(Ok(()), |files| reporter.remark(format_args!("wrote {files}")))
        })
    }
}

impl SavedJob {
    fn with(self, mut act: impl FnMut(&Client, JobId) -> Result<(), Failure>) -> Result<(), Failure> {
        let SavedJob { job, cluster, state, login, json } = self;
        if let Some(folder) = state {
            let (client, job) = Client::of_state(&folder)?;
            return act(&client.heeding(Reporter::new(json).interrupt()), job);
        }
        let (job, cluster) = job.zip(cluster).expect("both are required without --state");
        let named = Job { job, on: Cluster { cluster, login, json } };
        named.or_namesake(named.find_aloud()?, act)
    }

    fn fetch(self, to: Destination, window: Option<Window>) -> Result<(), Failure> {
        let mut reporter = Reporter::new(self.json);
        let reminder = Reminder::new(reporter.notes(), format!("looking at {}", to.path.display()));
        let mut beginning = Some(Beginning::now(&to));
        drop(reminder);
        self.with(|client, job| {
            let Answer { files, best, .. } = fetch(&mut beginning, client, job, to.clone(), window, &mut reporter)?;
            reporter.event(&best.report)?;
            reporter.remark(format_args!("wrote {files}, from {}", listing::of_round(&best.report)))
        })
    }
}
