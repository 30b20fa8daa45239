//! `seamline cluster create` and `seamline cluster recover`: the two commands that give a cluster an identity.

use std::path::PathBuf;

use seamline_node::api::{JobView, RecoverView, RecoveryView};
use seamline_node::etcd::{Creation, order_creation};

use crate::commands::login::Login;
use crate::commands::users::make_credentials;
use crate::failure::Failure;
use crate::report::Reporter;
use crate::report::listing;
use crate::terminal::{note, print};

const NOT_FENCED: &str = "Machines that were only cut off cannot be stopped from here, and may still be serving \
    clients. Each joins this cluster when it meets it, and what it had confirmed is imported.";

const FROM_STORE: &str = "Its store has all that was confirmed. Machines that were only cut off can confirm nothing \
    more, and join this cluster when they meet it.";

const NOT_VOUCHED_FOR: &str = "What only the missing machines knew is lost, unless they come back. That can be a job \
    that was submitted, cancelled or forgotten, or a user who was added or revoked, in the last moments before they \
    went. Check the list of jobs, and `seamline user list`.";

const SUSPENDED: &str = "The survivors may have missed a revocation, so all users' tokens are suspended. Once the \
    recovery is over, revoke those who should have none, and then run `seamline user confirm`.";

#[derive(clap::Args)]
pub struct Create {
    /// The --data folder of this machine's node, which may be running already
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,

    /// Make credentials in this folder too, unless it has some
    #[arg(long, value_name = "FOLDER")]
    credentials: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Recover {
    /// The folder of `seamline cluster up`, or https://HOST:PORT of a survivor (or of several, with commas)
    #[arg(value_name = "DIR_OR_URL")]
    cluster: String,

    #[command(flatten)]
    login: Login,

    // Off by default, since it gives up safety for availability. See journal/bugs/Q21-a-survivor-that-could-not-be-read.md.
    /// Go on without what a survivor cannot read. Until it can, jobs and revocations may be missing
    #[arg(long)]
    skip_unreadable: bool,

    // For scripts. Off by default, since it selects only the form of the output; no journal entry covers it.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Create {
    pub fn run(self) -> Result<(), Failure> {
        if let Some(folder) = &self.credentials {
            make_credentials(folder)?;
        }
        let data = self.data.display();
        match order_creation(&self.data) {
            Ok(Creation::Ordered) => note(format!("The node on {data} creates the cluster once all its seeds answer.")),
            Ok(Creation::Exists(identity)) => note(format!("{data} belongs to the cluster {identity} already.")),
            Err(why) => return Err(Failure::BadInput(format!("{data} cannot hold a node's data: {why}"))),
        }
        Ok(())
    }
}

impl Recover {
    pub fn run(self) -> Result<(), Failure> {
        let client = self.login.connect(Some(&self.cluster), &Reporter::new(false))?;
        let begun = client.recover(self.skip_unreadable)?;
        let &RecoverView { recovered, ref survivors, from_store, suspends_tokens, .. } = &begun;
        if !recovered {
            note("A quorum of etcd answers, so nothing was changed.");
            return if self.json { print(serde_json::json!({"recovered": false})) } else { Ok(()) };
        }
        let (source, notes) = if from_store {
            ("on", &[FROM_STORE][..])
        } else {
            ("from the disks of", &[NOT_FENCED, NOT_VOUCHED_FOR][..])
        };
        note(format!("The cluster goes on under a new identity, {source} {}.", survivors.join(", ")));
        notes.iter().for_each(note);

        let RecoveryView { jobs, users_version, unread, suspended_users } = client.recovery(&begun).map_err(|why| {
            if suspends_tokens {
                note(SUSPENDED);
            }
            Failure::Failed(format!("the cluster has its new etcd, but its jobs cannot be listed yet: {why}"))
        })?;
        if !suspended_users.is_empty() {
            note(format!(
                "The survivors may have missed a revocation, so the tokens of {} are suspended. Revoke those who should \
                 have none, and then run `seamline user confirm`.",
                suspended_users.join(", ")
            ));
        }
        let (uncertain, kept): (Vec<JobView>, Vec<JobView>) =
            jobs.into_iter().partition(|job| job.recovered_at.is_some());
        if self.json {
            return print(serde_json::json!({
                "recovered": true,
                "survivors": survivors,
                "kept": kept,
                "uncertain": uncertain,
                "users_version": users_version,
                "unread": unread,
                "suspended_users": suspended_users,
            }));
        }
        print(format!("Jobs that had ended, and are kept as they were: {}.", kept.len()))?;
        for data in &unread {
            print(format!("The old etcd may have held more, but {data}. That folder is kept."))?;
        }
        for job in &uncertain {
            let round = job.recovered_at.unwrap_or_default();
            let verb = if job.state.has_ended() { "was found at" } else { "goes on from" };
            let doubt = if from_store { "" } else { " Clients may have seen later rounds, or an end." };
            print(format!("Job {} {verb} round {round}.{doubt}", job.job))?;
        }
        print(listing::of_jobs(&[kept, uncertain].concat()))
    }
}
