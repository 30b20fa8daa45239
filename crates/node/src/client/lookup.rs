//! Finds a job by what a person remembers of it: its name, its key, or the start of its id.

use super::Client;
use crate::api::{Error, JobId, JobView};

/// A shorter word is too likely to be the start of some id by chance.
const PREFIX_DIGITS_MIN: usize = 4;

/// How many of the jobs that a word could mean are listed.
const CANDIDATES_SHOWN: usize = 5;

impl Client {
    /// The one job that a word means. A whole id is taken as it is, and the cluster is not asked.
    pub fn find(&self, word: &str) -> Result<JobId, Error> {
        Ok(self.find_all(&[word])?[0])
    }

    /// The same for several words, with one look at the list of jobs.
    pub fn find_all(&self, words: &[impl AsRef<str>]) -> Result<Vec<JobId>, Error> {
        self.look_up(words, |_, _, _| Ok(()))
    }

    /// The same for jobs that are to be forgotten. Another user's job is found only by its id, since a command that is
    /// repeated would otherwise pass from the caller's own job to somebody else's of the same name.
    pub fn find_to_forget(&self, words: &[impl AsRef<str>]) -> Result<Vec<JobId>, Error> {
        self.look_up(words, |job, me, word| {
            if job.user == me || starts_id(job, word) {
                return Ok(());
            }
            Err(Error::NotFound(format!(
                "you have no job {word:?}. Job {} is called so, but it belongs to {}, and another user's job is forgotten \
                 only by its id",
                job.job, job.user
            )))
        })
    }

    fn look_up(
        &self,
        words: &[impl AsRef<str>],
        check: impl Fn(&JobView, &str, &str) -> Result<(), Error>,
    ) -> Result<Vec<JobId>, Error> {
        if let Ok(ids) = words.iter().map(|word| word.as_ref().parse()).collect() {
            return Ok(ids);
        }
        let (jobs, me) = (self.jobs()?, self.me()?.name);
        let find = |word: &str| {
            let job = find_among(&jobs, &me, word)?;
            check(job, &me, word)?;
            job.job.parse().map_err(Error::Invalid)
        };
        words.iter().map(|word| find(word.as_ref())).collect()
    }
}

fn starts_id(job: &JobView, word: &str) -> bool {
    word.len() >= PREFIX_DIGITS_MIN && job.job.starts_with(word)
}

/// The caller's own jobs hide the others, so that two people can each have a job called "test". Beyond that nothing
/// is guessed, since the job may be about to be cancelled or forgotten.
fn find_among<'a>(jobs: &'a [JobView], me: &str, word: &str) -> Result<&'a JobView, Error> {
    let is_meant = |job: &&JobView| {
        job.description.name.as_deref() == Some(word) || job.description.key == word || starts_id(job, word)
    };
    let mut found: Vec<&JobView> = jobs.iter().filter(is_meant).collect();
    if found.iter().any(|job| job.user == me) {
        found.retain(|job| job.user == me);
    }
    match found[..] {
        [job] => Ok(job),
        [] => Err(Error::NotFound(format!(
            "there is no job {word:?}; give a name, a key, or at least {PREFIX_DIGITS_MIN} digits of an id"
        ))),
        _ => {
            let newest = found.iter().rev().take(CANDIDATES_SHOWN).map(|job| format!("{} of {}", job.job, job.user));
            let newest = newest.collect::<Vec<_>>().join(", ");
            Err(Error::Invalid(format!(
                "{word:?} could mean {} jobs, so give an id. Newest first: {newest}",
                found.len()
            )))
        }
    }
}
