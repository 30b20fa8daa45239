//! Starts etcd as a child of the node: in its process group, and never outliving it.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::process::{Child, Command};

use super::charter::{Charter, Host, Seat};
use super::folder::Folder;

/// Settings that every member gets.
const TUNING: &[&str] = &[
    // A member that wakes from a pause must not depose a working leader.
    "--pre-vote",
    "--heartbeat-interval=100",
    "--election-timeout=700",
    // The check would hold up every new member by 5 s, and we add only learners, which cannot cost the quorum.
    "--strict-reconfig-check=false",
    // Nothing reads old revisions.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10s",
    "--snapshot-count=10000",
    "--max-snapshots=2",
    "--max-wals=2",
    // Both ports serve only those with a certificate of the cluster's, from whichever of a machine's addresses.
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--experimental-peer-skip-client-san-verification",
    "--logger=zap",
    // With client certificates etcd 3.4 warns of every call to its gateway, which would fill the disk.
    "--log-level=error",
];

/// Where a program is: `name` itself if it has a folder, or else its place on `PATH`.
pub fn find_program(name: &Path) -> Option<PathBuf> {
    if name.components().count() > 1 {
        return std::path::absolute(name).ok().filter(|path| path.is_file());
    }
    std::env::split_paths(&std::env::var_os("PATH")?).map(|folder| folder.join(name)).find(|path| path.is_file())
}

/// Starts the member of `seat`. If it has data, etcd goes by that and ignores the list of members given here.
pub fn spawn(program: &Path, folder: &Folder, listen: SocketAddr, charter: &Charter, seat: &Seat) -> io::Result<Child> {
    let name = |seat: &Seat| format!("{:016x}", seat.ticket.0);
    let members: Vec<String> =
        charter.seats.iter().map(|seat| format!("{}={}", name(seat), seat.host.peer_url())).collect();
    let is_founding = charter.version == 0 && folder.seat().is_none();
    let listening = Host::unmet(&listen.to_string());
    let log = File::create(folder.member_log()).map_or_else(|_| Stdio::null(), Stdio::from);
    let (mut command, [own, authority]) = (Command::new(program), folder.identity());
    for (option, file) in [("cert-file", &own), ("key-file", &own), ("trusted-ca-file", &authority)] {
        command.arg(format!("--{option}")).arg(file).arg(format!("--peer-{option}")).arg(file);
    }
    command
        .args(TUNING)
        .args(["--name", &name(seat)])
        .arg("--data-dir")
        .arg(folder.member_data(seat.ticket))
        .args(["--listen-client-urls", &listening.client_url(), "--advertise-client-urls", &seat.host.client_url()])
        .args(["--listen-peer-urls", &listening.peer_url(), "--initial-advertise-peer-urls", &seat.host.peer_url()])
        .args(["--initial-cluster", &members.join(",")])
        .args(["--initial-cluster-token", &format!("{:016x}", charter.generation.founder)])
        .args(["--initial-cluster-state", if is_founding { "new" } else { "existing" }])
        // etcd would read its settings, and a proxy's address, from our environment.
        .env_clear()
        .env("ETCD_UNSUPPORTED_ARCH", if cfg!(target_arch = "aarch64") { "arm64" } else { "" })
        .env("GOMAXPROCS", "2")
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(log)
        .kill_on_drop(true);
    // SAFETY: the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.spawn()
}
