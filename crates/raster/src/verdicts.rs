//! What this process has found by reading published files to their ends. A job looks at its output several times.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use seamline_store::{Moment, Stamp};

const REMEMBERED_MAX: usize = 1024;

/// No file system's clock moves in longer steps.
const CLOCK_STEP_MAX: Duration = Duration::from_secs(3);

static VERDICTS: Mutex<VecDeque<(Stamp, u64)>> = Mutex::new(VecDeque::new());

/// What `read` gives, or has given for the same question. That must cover the status of every file that is read, of which
/// the latest was `touched` at some moment. If that was just now, a further write might not change it.
pub(crate) fn remembered<E>(question: Stamp, touched: Moment, read: impl FnOnce() -> Result<u64, E>) -> Result<u64, E> {
    if let Some(&(_, verdict)) = VERDICTS.lock().unwrap().iter().find(|(asked, _)| *asked == question) {
        return Ok(verdict);
    }
    let touched = SystemTime::UNIX_EPOCH + Duration::from_nanos(touched.max(0) as u64);
    let is_at_rest = touched.elapsed().is_ok_and(|age| age > CLOCK_STEP_MAX);
    let verdict = read()?;
    if is_at_rest {
        let mut verdicts = VERDICTS.lock().unwrap();
        verdicts.truncate(REMEMBERED_MAX - 1);
        verdicts.push_front((question, verdict));
    }
    Ok(verdict)
}
