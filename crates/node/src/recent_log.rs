//! The latest lines of this process's log, from which a job's owner can be shown those about the job.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;

use crate::api::{JobId, LogLine};
use crate::machine;

/// With the limit on a line, this holds the memory to 4 MB at the very most.
const LINES_KEPT: usize = 8000;
const LINE_BYTES_MAX: usize = 500;

/// Each with its time, in seconds since 1970.
static LINES: Mutex<VecDeque<(f64, String)>> = Mutex::new(VecDeque::new());

/// A writer for the log, which takes each write as one line.
pub struct RecentLog;

impl io::Write for RecentLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(&line[..line.len().min(LINE_BYTES_MAX)]).trim().to_owned();
        let mut lines = LINES.lock().unwrap();
        if lines.len() == LINES_KEPT {
            lines.pop_front();
        }
        lines.push_back((machine::since_1970().as_secs_f64(), text));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The lines that name a job, as those of the node with this name.
pub(crate) fn about(job: JobId, node: &str) -> Vec<LogLine> {
    let id = job.to_string();
    let lines = LINES.lock().unwrap();
    let naming = lines.iter().filter(|(_, text)| text.contains(&id));
    naming.map(|(time, text)| LogLine { time: *time, node: node.to_owned(), text: text.clone() }).collect()
}
