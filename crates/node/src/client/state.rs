//! Which job a `--state` folder holds. It serves one only, whose spec is in its `job.json`.

use std::path::Path;
use std::{fs, io};

use seamline_io::ReadLog;
use seamline_job::{Source, Task, engine};
use seamline_model::InputError;
use seamline_publish::Step;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Alone, Client, Place};
use crate::api::{Error, JobId, JobRequest, JobView, State, UNKEYED};
use crate::disk::replace_file;
use crate::machine::random_key;
use crate::request_hashes::{hash_of, without_change_times};
use crate::service::Service;

const JOB_FILE: &str = "job.json";
const READS_FILE: &str = "reads.jsonl";

/// The key of a folder's job begins so, from 0.7.0 on.
const FOLDER_KEY: &str = "state-";

impl Client {
    /// Opens a state folder so that what its job has saved can be fetched. The job does not go on.
    pub fn of_state(folder: &Path) -> Result<(Client, JobId), Error> {
        let no_job =
            || Error::Invalid(format!("{} holds no job; name the folder that --state was given", folder.display()));
        if folder.is_file() || matches!(folder.join(JOB_FILE).try_exists(), Ok(false)) {
            return Err(no_job());
        }
        let settings = Alone {
            threads: crate::default_threads(),
            memory_bytes: None,
            disk_bytes: None,
            state: Some(folder.into()),
        };
        let client = Client::of_driver(settings.start()?, settings)?;
        let job = client.held_job()?.ok_or_else(no_job)?;
        Ok((client, job.job.parse().map_err(Error::Invalid)?))
    }

    /// The job that a request with this key would repeat: that of the state folder, or the caller's own in a cluster.
    pub fn earlier_job(&self, key: Option<&str>) -> Result<Option<JobView>, Error> {
        let Some(key) = key.filter(|_| !matches!(self.place, Place::Alone(..))) else { return self.held_job() };
        let me = self.me()?.name;
        Ok(self.confirmed_jobs()?.into_iter().find(|job| job.user == me && job.description.key == key))
    }

    /// What stays the same when the command of a job is repeated.
    pub fn step_of(&self, job: &JobView) -> Step {
        let key = &job.description.key;
        let name = hash_of(&(&job.user, key))[..16].into();
        match &self.place {
            _ if key.starts_with(UNKEYED) => Step::Once,
            Place::Alone(Alone { state: Some(_), .. }, _) if !key.starts_with(FOLDER_KEY) => Step::Inherited(name),
            _ => Step::Named(name),
        }
    }

    /// Whether a state folder may hold a job. This makes no folder.
    pub fn may_hold_a_job(folder: &Path) -> bool {
        folder.join(JOB_FILE).exists()
    }

    fn held_job(&self) -> Result<Option<JobView>, Error> {
        let Place::Alone(_, service) = &self.place else { return Ok(None) };
        Ok(self.wait(service.jobs(|job| job))?.pop())
    }

    /// Submits a job to this process. One that is refused leaves the state folder as it was.
    pub(super) fn submit_here(
        &self,
        settings: &Alone,
        service: &Service,
        request: &JobRequest,
    ) -> Result<JobView, Error> {
        let mut request = request.clone();
        if let Some(finished) = self.claim_state(settings, &mut request)? {
            return Ok(finished);
        }
        let outcome = self.wait(service.submit_unless_repeated(request, None));
        match (&outcome, &settings.state) {
            (Ok(_), _) => service.driver.resume(),
            // If the file stays, the next job replaces it.
            (Err(Error::Refused(_) | Error::Invalid(_)), Some(folder)) if matches!(self.held_job(), Ok(None)) => {
                _ = [JOB_FILE, READS_FILE].map(|name| fs::remove_file(folder.join(name)))
            }
            (Err(_), _) => {}
        }
        outcome
    }

    /// Gives the request the key under which the state folder knows it. If another engine has finished that very job
    /// there, this gives that job, and nothing is to be submitted.
    fn claim_state(&self, settings: &Alone, request: &mut JobRequest) -> Result<Option<JobView>, Error> {
        let Some(folder) = &settings.state else { return Ok(None) };
        let spec = request.spec()?;
        let text = serde_json::to_vec_pretty(&without_change_times(&spec)).expect("a spec is JSON");
        // Each folder is a step of its own, though another hold the same job.
        let new_key = || format!("{FOLDER_KEY}{}", random_key());
        request.key = self.held_job()?.map_or_else(new_key, |job| job.description.key);
        let path = folder.join(JOB_FILE);
        let claim = || replace_file(&path, &text).map(|()| text.clone());
        let saved = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => claim(),
            Ok(other) if !is_spec(&other) => Err(io::Error::other(format!("`{JOB_FILE}` in it is not Seamline's"))),
            // The job that it describes was never admitted.
            Ok(other) if other != text && self.held_job()?.is_none() => claim(),
            saved => saved,
        };
        let saved = saved.map_err(|error| settings.unusable(&error))?;
        let reads = folder.join(READS_FILE);
        if saved == text {
            match self.held_job()? {
                Some(_) => check_reads(&reads)?,
                None => replace_file(&reads, "").map_err(|error| settings.unusable(&error))?,
            }
            _ = self.reads.set(ReadLog::open(&reads).map_err(|error| settings.unusable(&error))?);
            return Ok(None);
        }

        let [saved, wanted]: [Value; 2] = [saved, text].map(|text| serde_json::from_slice(&text).unwrap_or_default());
        let (folder, path) = (folder.display(), path.display());
        let Some(other) = saved["engine"].as_str().filter(|&other| other != engine()) else {
            return Err(Error::Invalid(format!(
                "{folder} holds a job with other settings, or whose input has changed since (see {path}); \
                 repeat that job's command, or name an empty folder"
            )));
        };
        let why = match self.held_job()?.filter(|job| job.state == State::Done) {
            None => "No other engine can go on with it",
            Some(job)
                if Task::deserialize(&saved["task"]).is_ok_and(|task| task == spec.task)
                    && is_same_model(&wanted["source"], &saved["source"])
                    && is_read_alike(request, &job) =>
            {
                check_reads(&reads)?;
                return Ok(Some(job));
            }
            Some(_) => "Its settings or its input may differ from this command's",
        };
        Err(Error::Invalid(format!(
            "{folder} holds a job of another engine, {other}. {why}. `seamline fetch --state {folder} -o OUT` writes \
             what it has saved; to run the job again, name an empty folder"
        )))
    }
}

/// An input that has changed is the command's mistake, whichever way that shows.
fn check_reads(log: &Path) -> Result<(), Error> {
    ReadLog::check(log).map_err(|why| match why {
        InputError::Changed(why) => Error::Invalid(why),
        other => other.into(),
    })
}

/// Whether some release has written this as a job's spec.
fn is_spec(text: &[u8]) -> bool {
    let spec: Value = serde_json::from_slice(text).unwrap_or_default();
    spec["engine"].is_string() && spec["source"].is_object() && spec["task"].is_object()
}

/// Whether this engine's description of a model is another engine's. A field at its default may be left out of either, so
/// the other's is first put into today's words.
fn is_same_model(ours: &Value, theirs: &Value) -> bool {
    let as_of_today = Source::deserialize(theirs).map(|source| without_change_times(&source));
    // Before 0.4.0 a raster had no view, which follows from its file and from options that are compared apart.
    let unknown = if theirs.to_string().contains(r#""view":"#) { &[][..] } else { &["view"] };
    confirms(ours, theirs, &[]) && as_of_today.is_ok_and(|theirs| confirms(&theirs, ours, unknown))
}

/// Whether one description of a model says all that another does, but for `unknown` fields. Engines may budget memory differently, and list a
/// raster's files differently, for which its stamp stands.
fn confirms(ours: &Value, theirs: &Value, unknown: &[&str]) -> bool {
    let is_incidental = |key: &str| key.ends_with("_bytes") || ["mosaic", "manifest", "members", "gaps"].contains(&key);
    match (ours, theirs) {
        (Value::Object(_), Value::Object(fields)) => fields.iter().all(|(key, value)| {
            is_incidental(key) || unknown.contains(&&**key) || confirms(&ours[key], value, unknown)
        }),
        (Value::Array(ours), Value::Array(theirs)) => {
            ours.len() == theirs.len() && ours.iter().zip(theirs).all(|(ours, theirs)| confirms(ours, theirs, unknown))
        }
        _ => ours == theirs,
    }
}

/// Whether the job was given every option of reading that the request has. Its engine may not have known some.
fn is_read_alike(request: &JobRequest, job: &JobView) -> bool {
    let reading = json!(request.reading);
    let mut given = reading.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null() && **value != false);
    given.all(|(key, value)| job.description.settings.get(key) == Some(value))
}
