//! `seamline credentials` and `seamline user`: who may use a cluster.

use std::env;
use std::path::{Path, PathBuf};

use seamline_node::Client;
use seamline_node::api::Priority;
use seamline_node::trust::{Credentials, Role, Token};
use serde::Deserialize;

use crate::failure::Failure;
use crate::frontend::Frontend;
use crate::terminal::{note, print};

/// The variable that stands in for `--cluster`.
pub const CLUSTER_VARIABLE: &str = "SEAMLINE_CLUSTER";
const TOKEN_FILE_VARIABLE: &str = "SEAMLINE_TOKEN_FILE";

/// How every command that talks to a cluster is told who is asking.
#[derive(clap::Args, Clone, Default, Deserialize)]
pub struct Login {
    /// A file with your token [default: the token in SEAMLINE_TOKEN, or the operator's in the cluster's folder]
    // No flag takes the token itself, since anybody can read a command line.
    #[arg(long, value_name = "FILE", env = TOKEN_FILE_VARIABLE)]
    pub token_file: Option<PathBuf>,
}

impl Login {
    /// A client of the cluster at this address, or else of the one in the environment.
    pub fn connect(&self, address: Option<&str>, frontend: &impl Frontend) -> Result<Client, Failure> {
        let address = address.map(str::to_owned).or_else(usual_cluster);
        let address = address
            .ok_or_else(|| Failure::BadInput(format!("give --cluster an address, or set {CLUSTER_VARIABLE}")))?;
        let token_file = self.token_file.clone().or_else(|| env::var_os(TOKEN_FILE_VARIABLE).map(PathBuf::from));
        let token = token_file.as_deref().map(Token::read).transpose().map_err(Failure::BadInput)?;
        let note = frontend.notes();
        let explain = move |why: &str| note(&format!("waiting for the cluster: {why}"));
        Ok(Client::connect(&address, token)?.explaining(explain).heeding(frontend.interrupt()))
    }
}

/// The address in the environment.
pub fn usual_cluster() -> Option<String> {
    env::var(CLUSTER_VARIABLE).ok().filter(|address| !address.is_empty())
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a user, and print the token. It is not stored, and cannot be shown again
    Add {
        /// What to call the user
        name: String,
        /// A viewer only looks; a user runs jobs; an operator may also stop anybody's, and manage users
        #[arg(long, default_value_t)]
        role: Role,
        /// That of the user's jobs, and the most that they may ask for: low, normal or high
        #[arg(long, default_value_t)]
        priority: Priority,
        #[command(flatten)]
        on: super::jobs::Cluster,
    },
    /// List the users
    List(super::jobs::Cluster),
    /// Take back a user's token. The user's jobs go on, and `add` gives the same name a new token
    Revoke {
        name: String,
        #[command(flatten)]
        on: super::jobs::Cluster,
    },
}

pub fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Add { name, role, priority, on } => {
            let token = on.connect()?.add_user(&name, role, priority)?.reveal();
            print(if on.json { serde_json::json!({"name": name, "token": token}).to_string() } else { token })
        }
        Command::Revoke { name, on } => Ok(on.connect()?.revoke_user(&name)?),
        Command::List(on) => on.connect()?.users()?.iter().try_for_each(|user| {
            let state = if user.revoked { "revoked".into() } else { format!("{} priority", user.priority) };
            let line = format!("{:<20} {:<9} {state}", user.name, user.role);
            print(if on.json { serde_json::json!(user).to_string() } else { line })
        }),
    }
}

/// Makes a cluster's key and its operator's token in a folder, unless it has them already.
pub fn create_credentials(folder: &Path) -> Result<(), Failure> {
    let unusable = |why| format!("{} cannot hold credentials: {why}; name a new folder", folder.display());
    Credentials::create(folder).map(drop).map_err(|why| Failure::BadInput(unusable(why)))
}

pub fn make_credentials(folder: &Path) -> Result<(), Failure> {
    create_credentials(folder)?;
    let name = folder.display();
    let token = folder.join(Credentials::TOKEN_FILE);
    note(format!("Give every node `--credentials {name}`, and your own commands `--token-file {}`.", token.display()));
    Ok(())
}
