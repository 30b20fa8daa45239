//! Finds a job by what a person remembers of it: its name, its key, or the start of its id.

use std::time::Duration;

use super::Client;
use crate::api::{Error, JobId, JobView};

/// A shorter word is too likely to be the start of some id by chance.
const PREFIX_DIGITS_MIN: usize = 4;

/// The same for a command that ends, deletes or shares a job. The word may be the name of a job that is gone, such as a year.
const ENDING_PREFIX_DIGITS_MIN: usize = 8;

/// How many of the jobs that a word could mean are listed.
const CANDIDATES_SHOWN: usize = 5;

impl Client {
    /// The one job that a word means. A whole id is taken as it is, and the cluster is not asked: if it then knows no
    /// such job, see [`Client::find_instead`].
    pub fn find(&self, word: &str) -> Result<JobId, Error> {
        word.parse().or_else(|_| id_of(find_among(&self.confirmed_jobs()?, &self.me()?.name, word)?))
    }

    /// The job that has a key or a name which looks like a whole id, if no job has that id.
    pub fn find_instead(&self, word: &str) -> Result<Option<JobId>, Error> {
        let Ok(id) = word.parse::<JobId>() else { return Ok(None) };
        let jobs = self.confirmed_jobs()?;
        if !is_alias(&jobs, word, id) {
            return Ok(None);
        }
        id_of(find_among(&jobs, &self.me()?.name, word)?).map(Some)
    }

    /// The status of the job that a word means. Without a leader it may be that of an earlier job of that name, and
    /// then says that it is unconfirmed.
    pub fn find_status(&self, word: &str) -> Result<JobView, Error> {
        if let Ok(id) = word.parse() {
            return match self.status(id) {
                Err(error @ Error::NotFound(_)) => self.status(self.find_instead(word)?.ok_or(error)?),
                status => status,
            };
        }
        let jobs = self.jobs()?;
        match find_among(&jobs, &self.me()?.name, word) {
            Err(Error::NotFound(_)) if !jobs.iter().all(|job| job.confirmed) => self.status(self.find(word)?),
            found => found.cloned(),
        }
    }

    /// The jobs that are to be cancelled or forgotten. Another user's job is found only by its id, since a command that is
    /// repeated would otherwise pass from the caller's own job to somebody else's of the same name. For the same
    /// reason a whole id is never taken for a key.
    pub fn find_to_end(&self, words: &[impl AsRef<str>]) -> Result<Vec<JobId>, Error> {
        if let Ok(ids) = words.iter().map(|word| word.as_ref().parse()).collect() {
            return Ok(ids);
        }
        let (jobs, me) = (self.confirmed_jobs()?, self.me()?.name);
        let find = |word: &str| {
            if let Ok(id) = word.parse() {
                return Ok(id);
            }
            id_of(find_to_end_among(&jobs, &me, word)?)
        };
        words.iter().map(|word| find(word.as_ref())).collect()
    }

    /// Why the job that a word has found may not be cancelled or forgotten by that word, if it may not.
    pub fn objection_to_ending(&self, job: &JobView, word: &str) -> Result<Option<Error>, Error> {
        let me = self.me()?.name;
        if word.parse::<JobId>().is_ok() {
            return Ok(check_may_end(job, &me, word).err());
        }
        Ok(match find_to_end_among(&self.jobs()?, &me, word) {
            Ok(found) if found.job == job.job => None,
            Ok(other) => Some(ambiguity(word, &[job, other])),
            Err(objection) => Some(objection),
        })
    }

    /// Every job, as a leader vouches for them. Any other list may lack the job that is meant, and have its namesake.
    pub fn confirmed_jobs(&self) -> Result<Vec<JobView>, Error> {
        self.wait(self.cluster()?.confirmed_jobs(None))
    }

    /// Those since whose submission the cluster has run for so long, by a clock of its own that cannot be set.
    pub fn jobs_older_than(&self, age: Duration) -> Result<Vec<JobView>, Error> {
        self.wait(self.cluster()?.confirmed_jobs(Some(age)))
    }
}

fn check_may_end(job: &JobView, me: &str, word: &str) -> Result<(), Error> {
    if word.parse::<JobId>().is_ok_and(|id| id.to_string() != job.job) {
        let why = format!(
            "there is no job {word}. Job {} has that key, and is cancelled or forgotten only by its id",
            job.job
        );
        return Err(Error::NotFound(why));
    }
    if job.user == me || starts_id(job, word, ENDING_PREFIX_DIGITS_MIN) {
        return Ok(());
    }
    Err(Error::NotFound(format!(
        "you have no job {word:?}. Job {} is called so, but it belongs to {}, and another user's job is shared, cancelled \
         or forgotten only by its id",
        job.job, job.user
    )))
}

fn id_of(job: &JobView) -> Result<JobId, Error> {
    job.job.parse().map_err(Error::Invalid)
}

fn is_called(job: &JobView, word: &str) -> bool {
    job.description.name.as_deref() == Some(word) || job.description.key == word
}

/// Whether a word that reads as this id is only some job's name or key.
fn is_alias(jobs: &[JobView], word: &str, id: JobId) -> bool {
    let id = id.to_string();
    jobs.iter().all(|job| job.job != id) && jobs.iter().any(|job| is_called(job, word))
}

fn starts_id(job: &JobView, word: &str, digits_min: usize) -> bool {
    word.len() >= digits_min && job.job.starts_with(word)
}

/// The caller's own jobs hide the others, so that two people can each have a job called "test".
fn find_among<'a>(jobs: &'a [JobView], me: &str, word: &str) -> Result<&'a JobView, Error> {
    let mut found = candidates(jobs, word, PREFIX_DIGITS_MIN);
    if found.iter().any(|job| job.user == me) {
        found.retain(|job| job.user == me);
    }
    only_one(&found, word, PREFIX_DIGITS_MIN)
}

/// A job that the word could end is never hidden, since a repeat of the command would pass on to it.
fn find_to_end_among<'a>(jobs: &'a [JobView], me: &str, word: &str) -> Result<&'a JobView, Error> {
    let mut found = candidates(jobs, word, ENDING_PREFIX_DIGITS_MIN);
    let may_end = |job: &&JobView| check_may_end(job, me, word).is_ok();
    if found.iter().any(may_end) {
        found.retain(may_end);
    }
    let job = only_one(&found, word, ENDING_PREFIX_DIGITS_MIN)?;
    check_may_end(job, me, word).map(|()| job)
}

fn candidates<'a>(jobs: &'a [JobView], word: &str, digits_min: usize) -> Vec<&'a JobView> {
    jobs.iter().filter(|job| is_called(job, word) || starts_id(job, word, digits_min)).collect()
}

fn only_one<'a>(found: &[&'a JobView], word: &str, digits_min: usize) -> Result<&'a JobView, Error> {
    match found {
        [job] => Ok(job),
        [] => Err(Error::NotFound(format!(
            "there is no job {word:?}; give a name, a key, or at least {digits_min} digits of an id"
        ))),
        _ => Err(ambiguity(word, found)),
    }
}

fn ambiguity(word: &str, found: &[&JobView]) -> Error {
    let newest = found.iter().rev().take(CANDIDATES_SHOWN).map(|job| format!("{} of {}", job.job, job.user));
    let newest = newest.collect::<Vec<_>>().join(", ");
    Error::Invalid(format!("{word:?} could mean {} jobs, so give an id. Newest first: {newest}", found.len()))
}
