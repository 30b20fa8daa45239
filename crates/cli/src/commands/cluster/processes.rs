//! The processes of one local node, as Linux shows them in `/proc`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, kill_process_group, setsid, test_kill_process_group};

/// The process group that a node was last started in. Its number is the node's pid.
#[derive(Clone, Debug)]
pub struct Group {
    pub pid: u32,
    /// The node's data folder. The node and its etcd both name it, which tells them from later users of the number.
    data: PathBuf,
}

impl Group {
    pub fn new(pid: u32, data: &Path) -> Group {
        Group { pid, data: data.into() }
    }

    /// Starts a command in a process group of its own, which outlives the terminal and the parent.
    ///
    /// Linux shares the cores equally between sessions, whatever the niceness within each. If each of a thousand nodes
    /// had one, their solvers would starve etcd and each other's heartbeats. So a node `in_a_crowd` stays in ours.
    ///
    /// The new process writes its own number into `pid_file` first, so that it is found even if this one ends at once.
    pub fn spawn(mut command: Command, log: File, pid_file: File, in_a_crowd: bool) -> io::Result<()> {
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: the closure makes only system calls and allocates nothing.
        unsafe { command.pre_exec(move || writeln!(&pid_file, "{}", std::process::id())) };
        if in_a_crowd {
            command.process_group(0);
        } else {
            // SAFETY: the closure makes one system call and allocates nothing.
            unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
        }
        command.spawn().map(drop)
    }

    /// Whether the node's own process exists, frozen or not.
    pub fn is_running(&self) -> bool {
        self.holds(self.pid)
    }

    /// Asks the node to hand over its work and exit.
    pub fn ask_to_leave(&self) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running()) {
            let _ = kill_process(pid, Signal::USR1);
        }
    }

    /// Kills the whole group, frozen or not. A node has nothing to put in order first: any stop is a crash to it.
    pub fn kill(&self) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| !self.is_empty()) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }

    /// Waits until no process of the group is left, and says whether that came about within `limit`.
    pub fn ends_within(&self, limit: Duration) -> bool {
        let start = Instant::now();
        while !self.is_empty() {
            if start.elapsed() > limit {
                return false;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        true
    }

    fn is_empty(&self) -> bool {
        // To read all of /proc for each of a thousand nodes would take minutes.
        if Pid::from_raw(self.pid as i32).is_some_and(|pid| test_kill_process_group(pid) == Err(Errno::SRCH)) {
            return true;
        }
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        !self.is_running() && !entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).any(|pid| self.holds(pid))
    }

    fn holds(&self, pid: u32) -> bool {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        let fields: Vec<&str> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
        let (Some(&state), Some(&group), Some(&threads)) = (fields.first(), fields.get(2), fields.get(17)) else {
            return false;
        };
        if group.parse() != Ok(self.pid) || (state == "Z" && matches!(threads, "0" | "1")) {
            return false;
        }
        // A process that is on its way out has no command line any more, but may still hold its ports.
        let Ok(line) = fs::read(format!("/proc/{pid}/cmdline")) else { return false };
        let names = |path: &Path| {
            let path = path.as_os_str().as_encoded_bytes();
            line.windows(path.len()).any(|part| part == path)
        };
        // If the cluster's folder has been moved, the command has its old path, but the working directory has followed.
        let has_moved = || {
            let is_in_cluster = fs::read_link(format!("/proc/{pid}/cwd")).ok().as_deref() == self.data.parent();
            is_in_cluster && names(&Path::new("/").join(self.data.file_name().unwrap_or_default()))
        };
        line.is_empty() || names(&self.data) || has_moved()
    }
}
