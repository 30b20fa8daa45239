//! Starts etcd as a child of the node: in its process group, and never outliving it.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::process::{Child, Command};

use super::directory::{Listing, client_url, peer_url};
use super::raft_log::entries_between_snapshots;

/// The oldest release that is supported.
const OLDEST_VERSION: [u32; 3] = [3, 4, 22];

/// Settings that every member gets.
const FLAGS: &[&str] = &[
    // A member that wakes from a pause must not depose a working leader.
    "--pre-vote",
    "--heartbeat-interval=100",
    "--election-timeout=700",
    // The check would hold up every new member by 5 s, and we add only learners, which cannot cost the quorum.
    "--strict-reconfig-check=false",
    // Nothing reads old revisions.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10s",
    "--max-wals=2",
    // Both ports serve only those with a certificate of the cluster's.
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--logger=zap",
    // With client certificates etcd 3.4 warns of every call to its gateway, which would fill the disk.
    "--log-level=error",
];

/// An etcd program on this machine.
#[derive(Clone, Debug)]
pub struct Program {
    path: PathBuf,
    version: [u32; 3],
}

/// What a member starts from.
pub enum Start<'a> {
    /// Nothing, as one of the first members of a new etcd. The token sets that etcd apart from all others.
    Bootstrap(&'a [Listing], &'a str),
    /// Nothing, as a learner that has just been added to these members.
    Join(&'a [Listing]),
    /// Its own data.
    Restart,
    /// A copy of its data, as an etcd of its own that can reach no other member.
    Alone,
}

/// Where a member lives.
pub struct Place<'a> {
    /// The address that its node listens on.
    pub listen: &'a str,
    /// The address at which others reach its node.
    pub address: &'a str,
    /// Its data folder.
    pub data: &'a Path,
    /// The file of its key and certificate, and that of the authority's certificate.
    pub certificates: [PathBuf; 2],
    /// Where its messages go.
    pub log: &'a Path,
    /// The memory of its node.
    pub memory_bytes: u64,
}

impl Program {
    /// Finds `name`, on `PATH` unless it has a folder, and asks it for its version.
    pub fn find(name: &Path) -> Result<Program, String> {
        let path = locate(name).ok_or_else(|| format!("{} was not found", name.display()))?;
        let output = command(&path).arg("--version").output();
        let output = output.map_err(|why| format!("{} cannot be run: {why}", path.display()))?;
        match parse_version(&String::from_utf8_lossy(&output.stdout)) {
            Some(version) if version >= OLDEST_VERSION => Ok(Program { path, version }),
            _ => Err(format!("{} is not etcd 3.4.22 or later", path.display())),
        }
    }

    /// Its file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Starts a member. Dropping the child kills it.
    pub(super) fn spawn(&self, place: &Place, start: Start) -> io::Result<Child> {
        let mut command = Command::from(command(&self.path));
        command.args(FLAGS).args(flags_for(self.version));
        command.arg(format!("--snapshot-count={}", entries_between_snapshots(place.memory_bytes)));
        // By default the collector lets the heap grow to twice what is in use.
        command.env("GOGC", "25");
        command.args(["--name", place.address]).arg("--data-dir").arg(place.data);
        command.args(["--listen-client-urls", &client_url(place.listen)]);
        command.args(["--advertise-client-urls", &client_url(place.address)]);
        command.args(["--listen-peer-urls", &peer_url(place.listen)]);
        command.args(["--initial-advertise-peer-urls", &peer_url(place.address)]);

        let [own, authority] = &place.certificates;
        for flag in ["--cert-file", "--key-file", "--peer-cert-file", "--peer-key-file"] {
            command.arg(flag).arg(own);
        }
        command.arg("--trusted-ca-file").arg(authority);
        if !matches!(start, Start::Alone) {
            command.arg("--peer-trusted-ca-file").arg(authority);
        }

        let list = |members: &[Listing]| {
            let entry = |member: &Listing| format!("{}={}", member.address, peer_url(&member.address));
            format!("--initial-cluster={}", members.iter().map(entry).collect::<Vec<_>>().join(","))
        };
        // Only a bootstrap is "new". Should the data have vanished, any other start fails instead of making an etcd.
        match start {
            Start::Bootstrap(members, token) => command.arg(list(members)).args(["--initial-cluster-token", token]),
            Start::Join(members) => command.arg(list(members)).arg("--initial-cluster-state=existing"),
            Start::Restart => command.arg("--initial-cluster-state=existing"),
            Start::Alone => command.args(["--initial-cluster-state=existing", "--force-new-cluster"]),
        };

        let log = File::create(place.log).map_or_else(|_| Stdio::null(), Stdio::from);
        command.stdout(Stdio::null()).stderr(log).kill_on_drop(true);
        // SAFETY: the closure makes one system call and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        command.spawn()
    }
}

/// The flags that differ between releases. Both let a peer call from any address of its machine.
fn flags_for(version: [u32; 3]) -> &'static [&'static str] {
    if version < [3, 6, 0] {
        &["--experimental-peer-skip-client-san-verification"]
    } else {
        &["--peer-skip-client-san-verification"]
    }
}

fn command(path: &Path) -> std::process::Command {
    let mut command = std::process::Command::new(path);
    // etcd would read its settings, and a proxy's address, from our environment.
    command.env_clear().env("GOMAXPROCS", "2").stdin(Stdio::null());
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    command
}

fn locate(name: &Path) -> Option<PathBuf> {
    if name.components().count() > 1 {
        return std::path::absolute(name).ok().filter(|path| path.is_file());
    }
    std::env::split_paths(&std::env::var_os("PATH")?).map(|folder| folder.join(name)).find(|path| path.is_file())
}

fn parse_version(output: &str) -> Option<[u32; 3]> {
    let version = output.lines().find_map(|line| line.strip_prefix("etcd Version: "))?;
    let mut numbers = version.split(['.', '-', '+']).map(|number| number.trim().parse().ok());
    Some([numbers.next()??, numbers.next()??, numbers.next()??])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_that_has_dropped_the_experimental_flags_is_given_none() {
        for (release, has_them) in [("3.4.23", true), ("3.5.21", true), ("3.6.4", false), ("3.7.0-rc.1", false)] {
            let version = parse_version(&format!("etcd Version: {release}\nGit SHA: 0\n")).unwrap();
            let mut flags = FLAGS.iter().chain(flags_for(version));
            assert_eq!(flags.any(|flag| flag.starts_with("--experimental")), has_them, "{release}");
        }
    }
}
