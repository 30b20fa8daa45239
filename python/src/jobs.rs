//! Jobs and clusters.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use pythonize::depythonize;
use seamline_cli::{Failure, Filter, Frontend, JobOptions, Login, Outcome};
use seamline_job::{Beginning, Destination, Window};
use seamline_node::Client;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::call::{Call, Caller};
use crate::{BadInput, raise};

/// The places of a call's outputs in the order of writers, from its beginning until a job or a fetch carries them on.
#[pyclass(frozen)]
#[derive(Default)]
pub struct Places(Arc<Mutex<Option<seamline_cli::Places>>>);

impl Places {
    fn hand_over(&self) -> Option<seamline_cli::Places> {
        self.0.lock().unwrap().take()
    }
}

#[pymethods]
impl Places {
    #[new]
    fn new() -> Places {
        Places::default()
    }

    /// Refuses outputs that are among these files, which the package reads in the program's stead.
    #[staticmethod]
    fn check_apart(inputs: Vec<PathBuf>, outputs: Vec<PathBuf>) -> PyResult<()> {
        seamline_job::Inputs::named(inputs).check_apart(outputs.iter().map(PathBuf::as_path)).map_err(raise)
    }

    fn take(
        &self,
        path: PathBuf,
        confidence: Option<PathBuf>,
        trust_map: Option<PathBuf>,
        certificate: Option<PathBuf>,
        change: Option<PathBuf>,
        dates: Vec<(usize, String)>,
    ) -> PyResult<Call> {
        let held = self.0.clone();
        Call::start(move |_| {
            let to = Destination { path, confidence, trust_map, change, ..Destination::default() }.for_dates(&dates);
            *held.lock().unwrap() = Some(seamline_cli::Places::take(&to, certificate.as_deref()));
            Ok(())
        })
    }
}

/// The number and the name of each date of a series that is not held.
#[pyfunction]
pub fn written_dates(inputs: Vec<String>, dates: Vec<String>, hold: Option<String>) -> PyResult<Vec<(usize, String)>> {
    let Some((first, later)) = inputs.split_first() else { return Ok(Vec::new()) };
    seamline_job::SeriesReading { later: later.into(), dates, hold, ..Default::default() }.written(first).map_err(raise)
}

/// Runs a job with these keywords. A dry run fails if the job would be refused.
#[pyfunction]
#[pyo3(signature = (goal, keywords, places = None, origins = BTreeMap::new(), seen = None))]
pub fn run(
    goal: &Bound<'_, PyAny>,
    keywords: &Bound<'_, PyAny>,
    places: Option<&Places>,
    origins: BTreeMap<String, String>,
    seen: Option<&Bound<'_, PyAny>>,
) -> PyResult<Call> {
    let options = JobOptions::from_keywords(read(goal, "goal")?, read(keywords, "a keyword")?).map_err(raise)?;
    let options = options.with_origins(origins).having_seen(seen.map(|seen| read(seen, "seen")).transpose()?);
    let places = places.and_then(Places::hand_over);
    Call::start(move |caller| match options.run_hosted(places, caller)? {
        Outcome::Estimated(estimate) if estimate.refusal.is_some() => {
            Err(Failure::Refused(estimate.refusal.unwrap_or_default()))
        }
        outcome => Ok(outcome),
    })
}

/// Makes a cluster's credentials in a folder, unless it has some.
#[pyfunction]
pub fn create_credentials(folder: PathBuf) -> PyResult<()> {
    seamline_cli::create_credentials(&folder).map_err(raise)
}

pub fn read<T: DeserializeOwned>(value: &Bound<'_, PyAny>, name: &str) -> PyResult<T> {
    depythonize(value).map_err(|why| BadInput::new_err(format!("{name} will not do: {why}")))
}

/// Where a cluster is, and who is asking. Each call has a connection of its own, so any thread may make one.
#[pyclass(frozen)]
pub struct Cluster {
    address: Option<String>,
    login: Login,
}

impl Cluster {
    fn call<T: Serialize>(
        &self,
        work: impl FnOnce(&Client, &mut Caller) -> Result<T, Failure> + Send + 'static,
    ) -> PyResult<Call> {
        let address = self.address.clone();
        let login = self.login.clone();
        Call::start(move |caller| work(&login.connect(address.as_deref(), caller)?, caller))
    }
}

/// A `job` is a name, a key, or the start of an id.
#[pymethods]
impl Cluster {
    #[new]
    fn new(address: Option<String>, token_file: Option<PathBuf>) -> Cluster {
        Cluster { address, login: Login { token_file } }
    }

    fn nodes(&self) -> PyResult<Call> {
        self.call(|client, _| Ok(client.nodes()?))
    }

    fn jobs(&self, user: Option<String>, mine: bool, states: &Bound<'_, PyAny>) -> PyResult<Call> {
        let filter = Filter { user, mine, state: read(states, "state=")?, older_than: None };
        self.call(move |client, _| filter.apply(client))
    }

    /// Its id, and why this word may not end it, if it may not. The other methods take a whole id for nothing else, so that a job which is gone is never mistaken.
    fn find(&self, job: String) -> PyResult<Call> {
        self.call(move |client, _| {
            let status = if job.parse::<seamline_node::api::JobId>().is_ok() {
                client.find_status(&job)
            } else {
                client.status(client.find(&job)?)
            };
            let status = status?;
            let objection = client.objection_to_ending(&status, &job)?.map(|why| why.to_string());
            Ok((status.job, objection))
        })
    }

    fn positions(
        &self,
        path: PathBuf,
        confidence: Option<PathBuf>,
        trust_map: Option<PathBuf>,
        change: Option<PathBuf>,
        dates: Vec<(usize, String)>,
    ) -> PyResult<Call> {
        let to =
            Destination { path, confidence, trust_map, change, ..Destination::default() }.for_dates(&dates).absolute();
        let (address, login) = (self.address.clone(), self.login.clone());
        Call::start(move |caller| Ok(login.connect(address.as_deref(), caller)?.patient().read_positions(&to)?))
    }

    fn status(&self, job: String) -> PyResult<Call> {
        self.call(move |client, _| Ok(client.status(client.find(&job)?)?))
    }

    fn log(&self, job: String) -> PyResult<Call> {
        self.call(move |client, _| Ok(client.log(client.find(&job)?)?))
    }

    fn cancel(&self, job: String) -> PyResult<Call> {
        self.call(move |client, _| Ok(client.cancel(client.find(&job)?)?))
    }

    fn share(&self, job: String, add: Vec<String>, remove: Vec<String>) -> PyResult<Call> {
        let change = seamline_node::api::ShareRequest { add, remove, revision: None };
        self.call(move |client, _| Ok(client.share(client.find(&job)?, &change)?))
    }

    fn forget(&self, job: String) -> PyResult<Call> {
        self.call(move |client, _| Ok(client.forget(client.find_to_end(&[&job])?[0])?))
    }

    fn watch(&self, job: String, first_round: u32) -> PyResult<Call> {
        self.call(move |client, caller| client.follow(client.find(&job)?, first_round, |event| caller.event(event)))
    }

    #[expect(clippy::too_many_arguments, reason = "they are the keywords of one call in Python")]
    fn fetch(
        &self,
        job: String,
        path: PathBuf,
        confidence: Option<PathBuf>,
        trust_map: Option<PathBuf>,
        change: Option<PathBuf>,
        window: Option<&str>,
        places: &Places,
        overwrite: bool,
    ) -> PyResult<Call> {
        let window = window.map(str::parse::<Window>).transpose().map_err(raise)?;
        let to = Destination { path, confidence, trust_map, change, overwrite, ..Destination::default() };
        let places = places.hand_over();
        self.call(move |client, caller| {
            let beginning = places.map_or_else(|| Beginning::now(&to), |places| places.beginning);
            seamline_cli::fetch(&mut Some(beginning), client, client.find(&job)?, to, window, caller)
        })
    }
}
