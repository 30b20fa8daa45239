//! Where the folders that a [fence](crate::access::Fence) names really are.
//!
//! Every path of every job is compared with them, so one on a mount that hangs, such as a home folder, must not be waited
//! for. Each is therefore looked up on another thread. If that takes long or meets a fault, the last answer stands. Only a
//! folder that has never answered is waited for, since nothing can be allowed without knowing where it is.

use std::collections::BTreeMap;
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::{Condvar, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::PerProcess;
use crate::absence::{look_at_name, unless_absent};

/// How long a lookup is waited for, if there is an earlier answer.
const WAIT_MAX: Duration = Duration::from_secs(1);

static KNOWN: PerProcess<Known> = PerProcess::new(BTreeMap::new);
static ANSWERED: Condvar = Condvar::new();

type Known = BTreeMap<PathBuf, Landmark>;

#[derive(Default)]
struct Landmark {
    /// The last answer.
    real: Option<Option<PathBuf>>,
    /// When the last lookup began, and whether it is still under way.
    asked: Option<Instant>,
    is_pending: bool,
}

impl Landmark {
    /// A lookup that has met a fault has only the best guess, which must not take the place of an answer.
    fn note(&mut self, found: Result<Option<PathBuf>, Option<PathBuf>>) {
        match found {
            Ok(real) => self.real = Some(real),
            Err(guess) => drop(self.real.get_or_insert(guess)),
        }
        self.is_pending = false;
    }
}

/// The last answers, for a process that takes over this one's fence.
#[derive(Serialize, Deserialize)]
pub struct Landmarks(Vec<(PathBuf, Option<PathBuf>)>);

impl Landmarks {
    /// Gives what is known of these folders, and has them looked up again without waiting for that.
    pub(crate) fn of<'a>(folders: impl Iterator<Item = &'a Path>) -> Landmarks {
        let mut known = KNOWN.lock().unwrap();
        let mut answers = Vec::new();
        for folder in folders {
            let real = look_up(&mut known, folder, Duration::ZERO).real.clone();
            // Only text can be sent.
            answers
                .extend(real.filter(|real| real.iter().all(|it| it.to_str().is_some())).map(|it| (folder.into(), it)));
        }
        Landmarks(answers)
    }

    /// Makes them this process's last answers.
    pub fn adopt(self) {
        let mut known = KNOWN.lock().unwrap();
        for (folder, real) in self.0 {
            known.entry(folder).or_default().real.get_or_insert(real);
        }
    }
}

/// A folder's real path, by a lookup that began at most `age_max` ago.
pub(crate) fn real_path(folder: &Path, age_max: Duration) -> Option<PathBuf> {
    let mut known: MutexGuard<Known> = KNOWN.lock().unwrap();
    look_up(&mut known, folder, age_max);
    loop {
        let Landmark { real, asked, is_pending } = &known[folder];
        match real {
            Some(real) if !is_pending || asked.is_some_and(|asked| asked.elapsed() > WAIT_MAX) => return real.clone(),
            _ => known = ANSWERED.wait_timeout(known, WAIT_MAX / 4).unwrap().0,
        }
    }
}

/// Begins a lookup, unless one is recent or under way.
fn look_up<'a>(known: &'a mut Known, folder: &Path, age_max: Duration) -> &'a Landmark {
    let landmark = known.entry(folder.into()).or_default();
    if landmark.is_pending || landmark.asked.is_some_and(|asked| asked.elapsed() < age_max) {
        return landmark;
    }
    let name = folder.to_owned();
    let answer = move || {
        let found = resolve_or_guess(&name);
        KNOWN.lock().unwrap().entry(name).or_default().note(found);
        ANSWERED.notify_all();
    };
    landmark.asked = Some(Instant::now());
    landmark.is_pending = std::thread::Builder::new().name("landmark".into()).spawn(answer).is_ok();
    if !landmark.is_pending {
        landmark.note(resolve_or_guess(folder));
    }
    landmark
}

/// After a fault, the error has the path with only that part resolved which answers.
fn resolve_or_guess(folder: &Path) -> Result<Option<PathBuf>, Option<PathBuf>> {
    let from = |part: &Path| Some(resolve(part).ok()??.join(folder.strip_prefix(part).ok()?));
    resolve(folder).map_err(|_| folder.ancestors().skip(1).find_map(from))
}

/// A path without links or `..`, of which the last parts need not exist. A link that leads nowhere has none. An error is
/// a fault of the storage.
pub(crate) fn resolve(path: &Path) -> io::Result<Option<PathBuf>> {
    let Ok(path) = std::path::absolute(path) else { return Ok(None) };
    for start in path.ancestors() {
        if look_at_name(start)?.is_some() {
            let rest = path.components().skip(start.components().count());
            let is_plain = rest.clone().all(|part| matches!(part, Component::Normal(_)));
            let real = unless_absent(start.canonicalize())?.filter(|_| is_plain);
            return Ok(real.map(|real| real.components().chain(rest).collect()));
        }
    }
    Ok(None)
}
