//! `seamline credentials` and `seamline user`: who may use a cluster.

use std::path::Path;

use seamline_node::api::Priority;
use seamline_node::trust::{Credentials, Role, User};

use super::login::Cluster;
use crate::failure::Failure;
use crate::terminal::{note, print};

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
        on: Cluster,
    },
    /// List the users
    List(Cluster),
    /// After a recovery, let the suspended tokens work again. First revoke any user who has come back
    Confirm(Cluster),
    /// Take back a user's token. The user's jobs go on, and `add` gives the same name a new token
    Revoke {
        name: String,
        #[command(flatten)]
        on: Cluster,
    },
}

pub fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Add { name, role, priority, on } => {
            let token = on.connect()?.add_user(&name, role, priority)?.reveal();
            print(if on.json { serde_json::json!({"name": name, "token": token}).to_string() } else { token })
        }
        Command::Revoke { name, on } => Ok(on.connect()?.revoke_user(&name)?),
        Command::Confirm(on) => Ok(on.connect()?.confirm_users()?),
        Command::List(on) => on.connect()?.users()?.iter().try_for_each(|user| on.show(user, in_words)),
    }
}

fn in_words(user: &User) -> String {
    let state = if user.revoked { "revoked".into() } else { format!("{} priority", user.priority) };
    format!("{:<20} {:<9} {state}", user.name, user.role)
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
