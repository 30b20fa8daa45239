//! How a command finds its cluster, and says who is asking.

use std::env;
use std::path::PathBuf;

use seamline_node::Client;
use seamline_node::trust::Token;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::frontend::Frontend;
use crate::report::Reporter;
use crate::terminal;

/// The variable that stands in for `--cluster`.
pub const CLUSTER_VARIABLE: &str = "SEAMLINE_CLUSTER";

/// What can keep a question to a cluster waiting.
pub const AWAITED: &str = "the cluster, or for the disk of its folder or of the token";

/// How every command that talks to a cluster is told who is asking.
#[derive(clap::Args, Clone, Default, Deserialize)]
pub struct Login {
    /// A file with your token [default: SEAMLINE_TOKEN_FILE, the token in SEAMLINE_TOKEN, or the operator's in the
    /// cluster's folder]
    // No flag takes the token itself, since anybody can read a command line.
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
}

impl Login {
    /// A client of the cluster at this address, or else of the one in the environment.
    pub fn connect(&self, address: Option<&str>, frontend: &impl Frontend) -> Result<Client, Failure> {
        let address = address.map(str::to_owned).or_else(usual_cluster);
        let address = address
            .ok_or_else(|| Failure::BadInput(format!("give --cluster an address, or set {CLUSTER_VARIABLE}")))?;
        let token = self.token_file.as_deref().map(Token::read).transpose().map_err(Failure::BadInput)?;
        let note = frontend.notes();
        let explain = move |why: &str| note(&format!("waiting for the cluster: {why}"));
        Ok(Client::connect(&address, token)?.explaining(explain).heeding(frontend.interrupt()))
    }
}

/// The address in the environment.
pub fn usual_cluster() -> Option<String> {
    env::var(CLUSTER_VARIABLE).ok().filter(|address| !address.is_empty())
}

/// The flags of every command that asks a cluster something.
#[derive(clap::Args)]
pub struct Cluster {
    /// The folder of `seamline cluster up`, or https://HOST:PORT of any node (or of several, with commas)
    #[arg(long, value_name = "DIR_OR_URL", env = CLUSTER_VARIABLE)]
    pub(super) cluster: String,

    #[command(flatten)]
    pub(super) login: Login,

    // For scripts. Off by default, since it selects only the form of the output; no journal entry covers it.
    /// Print one JSON object a line
    #[arg(long)]
    pub json: bool,
}

impl Cluster {
    pub fn connect(&self) -> Result<Client, Failure> {
        self.login.connect(Some(&self.cluster), &Reporter::new(self.json))
    }

    /// Prints a line of JSON if that was asked for, and otherwise the words.
    pub fn show<T: Serialize>(&self, item: &T, in_words: fn(&T) -> String) -> Result<(), Failure> {
        terminal::print(if self.json { serde_json::json!(item).to_string() } else { in_words(item) })
    }
}
