//! What this machine has to offer: cores, memory, disk, the time and random numbers.

use std::path::Path;
use std::time::{Duration, SystemTime};

/// Taken where the system will not say.
const MEMORY_BYTES_GUESS: u64 = 4 << 30;

/// The cores that this process may use, within its affinity and its control group's quota.
pub fn default_threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Three quarters of the machine's memory, or of this process's control group's if that is less. The rest is slack:
/// for the system, the page cache and etcd.
pub fn default_memory_bytes() -> u64 {
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    memory_bytes(read).unwrap_or(MEMORY_BYTES_GUESS) / 4 * 3
}

/// The part of a process's memory that is left for the protocol, which counts only the bytes that are in use. The
/// process needs `own_bytes` for itself, and the more it allocates, the more lies idle in the allocator.
pub(crate) fn memory_for_jobs(memory_bytes: u64, own_bytes: u64) -> u64 {
    memory_bytes.saturating_sub(own_bytes) / 6 * 5
}

/// The most memory that this process has held.
pub(crate) fn peak_memory_bytes() -> Option<u64> {
    bytes_in_status("self", "VmHWM:")
}

/// The memory that this process holds now.
pub(crate) fn resident_memory_bytes() -> Option<u64> {
    bytes_in_status("self", "VmRSS:")
}

/// The memory that a process holds now, without files such as the program's code.
pub(crate) fn private_memory_bytes(process: u32) -> Option<u64> {
    bytes_in_status(&process.to_string(), "RssAnon:")
}

/// What a process or a thread does with the processors.
#[derive(Clone, Copy)]
pub(crate) struct Activity {
    pub cpu_time: Duration,
    /// It runs, or waits only for a processor.
    pub is_runnable: bool,
}

/// That of the process or thread which has this folder under /proc. See proc_pid_stat(5).
pub(crate) fn activity(folder: &str) -> Option<Activity> {
    const TICK_MICROS: u64 = 10_000;
    let stat = std::fs::read_to_string(format!("/proc/{folder}/stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let time = |field: usize| Some(TICK_MICROS * fields.get(field)?.parse::<u64>().ok()?);
    Some(Activity { cpu_time: Duration::from_micros(time(11)? + time(12)?), is_runnable: fields[0] == "R" })
}

fn bytes_in_status(process: &str, field: &str) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let amount = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(amount.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// The time that all this process's threads have spent on a processor.
pub(crate) fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// The time for which this thread has had a processor.
pub(crate) fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The time for which this thread has waited for a processor, if the kernel counts that.
pub(crate) fn thread_ready_time() -> Duration {
    thread_local!(static STATISTICS: Option<std::fs::File> = std::fs::File::open("/proc/thread-self/schedstat").ok());
    let mut text = [0; 64];
    let nanos = STATISTICS.with(|file| {
        let length = std::os::unix::fs::FileExt::read_at(file.as_ref()?, &mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
    });
    Duration::from_nanos(nanos.unwrap_or(0))
}

/// The bytes that an ordinary user can still write on the file system that holds `path`.
pub(crate) fn free_disk_bytes(path: &Path) -> std::io::Result<u64> {
    let space = rustix::fs::statvfs(path)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize))
}

/// A number that no other process will draw.
pub(crate) fn random() -> u64 {
    getrandom::u64().expect("the system has random numbers")
}

/// A key for a request, by which a repeat of it is known.
pub(crate) fn random_key() -> String {
    format!("{:016x}{:016x}", random(), random())
}

pub(crate) fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The least of the physical memory and the limits of all enclosing control groups, of version 1 or 2.
fn memory_bytes(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let meminfo = read(Path::new("/proc/meminfo"))?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let mut least = total.split_whitespace().next()?.parse::<u64>().ok()? * 1024;
    for line in read(Path::new("/proc/self/cgroup")).unwrap_or_default().lines() {
        let (root, file, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = read(&Path::new(root).join(group).join(file)).and_then(|text| text.trim().parse().ok());
            least = least.min(limit.unwrap_or(u64::MAX));
        }
    }
    Some(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn memory_with(files: &[(&str, &str)]) -> Option<u64> {
        let files = [&[("/proc/meminfo", "MemTotal:  1000 kB\nMemFree: 1 kB\n")], files].concat();
        memory_bytes(|path| files.iter().find(|(name, _)| Path::new(name) == path).map(|(_, text)| text.to_string()))
    }

    #[test]
    fn the_tightest_limit_counts() {
        assert_eq!(memory_with(&[]), Some(1_024_000));
        let nested = [
            ("/proc/self/cgroup", "0::/jobs/mine\n"),
            ("/sys/fs/cgroup/jobs/mine/memory.max", "max\n"),
            ("/sys/fs/cgroup/jobs/memory.max", "5000\n"),
        ];
        assert_eq!(memory_with(&nested), Some(5000));
        let container =
            [("/proc/self/cgroup", "4:memory:/docker/1\n"), ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "700\n")];
        assert_eq!(memory_with(&container), Some(700));
    }
}
