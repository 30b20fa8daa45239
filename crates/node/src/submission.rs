//! From a client's request to the job that the protocol is given. On a cluster this runs in the node's child.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use bytes::Bytes;
use seamline_io::pulse;
use seamline_job::{Authors, Blobs, FileSurvey, Source, Spec};
use seamline_model::{InputError, Tiling};
use seamline_products::Order;
use seamline_protocol::{BlobId, Claim, Outline, Submission, Voids};
use seamline_publish::{Author, Authorship};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::api::{Description, Error, Input, JobId, JobRequest, JobView};
use crate::overflow;
use crate::request_hashes::RequestHashes;
use crate::unlogged::{Ownership, hashed_name};

const NAME_CHARACTERS_MAX: usize = 80;

/// A longer setting, such as a weight for each class, is cut short, since every list of jobs carries it.
const SETTING_CHARACTERS_MAX: usize = 200;

/// A submission, and those of its blobs that have only now been made: of its manifests, or of its spec.
pub(crate) type Checked = (Submission, Vec<Bytes>);

#[derive(Serialize)]
struct StoredDescription {
    #[serde(flatten)]
    shown: Description,
    #[serde(flatten)]
    hashes: RequestHashes,
}

/// A user who does not see every job, and so may not read every output.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reader {
    /// What the cluster has published before there were logs, by the hashes of the names.
    pub unlogged: BTreeMap<u64, Ownership>,
    /// By the same hashes, the last job that has published under each name, if it is another user's. It counts where the
    /// log knows nothing of a file, as when somebody has removed the log.
    #[serde(default)]
    pub published: BTreeMap<u64, Author>,
}

impl Reader {
    fn authorship(self) -> Authorship {
        Authorship::new(move |output, is_in_place| {
            let name = hashed_name(output);
            let rival = self.unlogged.get(&name).map_or(Ok(None), |known| known.rival(output, is_in_place))?;
            Ok(rival.or_else(|| self.published.get(&name).cloned()))
        })
    }
}

/// Opens the request's model, which finds bad input and tells what the job needs. For a `reader` it also gives the
/// published outputs that it has opened, since even an error may tell what is in them.
pub(crate) fn submission(
    request: JobRequest,
    claim: Claim,
    reader: Option<Reader>,
    blobs: Arc<dyn Blobs>,
) -> Result<(Result<Checked, Error>, Authors), InputError> {
    let open = || open(request, claim, blobs).map_err(Error::unless_busy);
    let Some(reader) = reader else { return Ok((open(), Authors::new())) };
    let (outcome, files) = pulse::noting_files(open);
    let mut survey = FileSurvey::new(Some(reader.authorship()));
    files.iter().try_for_each(|file| survey.add(file))?;
    Ok((outcome, survey.into_authors()))
}

/// Gives the polygons of a square of a map, and for a `reader` the published outputs that they or an error may tell of.
pub(crate) fn outline(
    order: &Order,
    reader: Option<Reader>,
) -> Result<(Result<Bytes, InputError>, Authors), InputError> {
    let Some(reader) = reader else { return Ok((order.carry_out(), Authors::new())) };
    let mut survey = FileSurvey::new(Some(reader.authorship()));
    survey.add_raster(&order.map.raster)?;
    let (outcome, files) = pulse::noting_files(|| order.carry_out());
    files.iter().try_for_each(|file| survey.add(file))?;
    Ok((outcome, survey.into_authors()))
}

/// See [`FileSurvey::add_model`].
pub(crate) fn survey_files(
    spec: &[u8],
    reader: Option<Reader>,
    blobs: Arc<dyn Blobs>,
    reads_manifests: bool,
) -> Result<Authors, InputError> {
    let mut survey = FileSurvey::new(reader.map(Reader::authorship));
    survey.add_model(&Spec::load(spec, &*blobs)?.source, reads_manifests.then_some(blobs))?;
    Ok(survey.into_authors())
}

fn open(request: JobRequest, claim: Claim, blobs: Arc<dyn Blobs>) -> Result<Checked, Error> {
    let spec = request.spec()?.with_contents(&request.reading)?;
    let title = seamline_protocol::shortened(&spec.source.about().name);
    let outline = Outline::of(&*spec.program(blobs)?);
    let names = spec.blobs();
    let mut blobs = names.iter().map(|name| name.parse()).collect::<Result<Vec<_>, _>>().map_err(Error::Invalid)?;
    let (encoded, mut made) = overflow::of_spec(spec.encode(), blobs.len());
    blobs.extend(made.iter().map(|blob| BlobId::of(blob)));
    let (shards, window) = (request.shards.map(u32::from), request.rounds_ahead.map(u32::from));
    let output = request.output.as_ref().map(|to| serde_json::to_vec(to).expect("it came as JSON").into());
    let hashes = RequestHashes::of(&request).with_spec(&spec);
    let stored = StoredDescription { shown: Description::new(&request, &spec)?, hashes };
    let description = serde_json::to_vec(&stored).expect("it is JSON").into();
    if let (Input::Named(_), Source::Shared(model)) = (&request.model, &spec.source) {
        made.extend(model.manifest_blobs());
    }
    let submission = Submission {
        key: key_of(&claim, &request),
        claim,
        title,
        description,
        spec: encoded,
        outline,
        blobs,
        shards,
        window,
        output,
        voids: voids(&spec, outline),
        readers: request.share.iter().cloned().collect(),
        cores_max: request.max_cores,
    };
    Ok((submission, made))
}

fn voids(spec: &Spec, Outline { tiles, needs, .. }: Outline) -> Voids {
    let about = spec.source.about();
    let tiling = spec.task.tiling(&about).filter(|tiling| tiling.tiles() == tiles && !about.map.coverage.is_full());
    let is_void = |tiling: Tiling, position| about.map.coverage.share(tiling.rect(needs.order.tile(position))) == 0.0;
    tiling.map(|it| Voids::sample(tiles, |position| is_void(it, position.0))).unwrap_or_default()
}

/// Hashed, so that nobody can work out a key of their own that would name another user's job.
pub(crate) fn key_of(claim: &Claim, request: &JobRequest) -> String {
    blake3::hash(format!("{}/{}", claim.user, request.key).as_bytes()).to_string()
}

/// A key may have found an earlier job, which is forgotten sooner than the request says.
pub(crate) fn check_lifetime(job: &JobView, wanted: Option<NonZeroU64>) -> Result<(), Error> {
    match (wanted, job.description.forget_after_seconds) {
        (Some(wanted), Some(lifetime)) if lifetime < wanted => Err(Error::Invalid(format!(
            "that key belongs to job {}, which is forgotten {lifetime} s after it has ended, and not {wanted} s. A job's \
             lifetime cannot be changed: fetch its result, or submit it with another key",
            job.job
        ))),
        _ => Ok(()),
    }
}

impl Description {
    fn new(request: &JobRequest, spec: &Spec) -> Result<Description, Error> {
        if let Some(name) = &request.name {
            check_name(name)?;
        }
        // A task is written as {"label_grid": {its settings}}.
        let task = json!(spec.task);
        let config = task.as_object().and_then(|kinds| kinds.values().next());
        let reading = json!(request.reading);
        let all = [Some(&reading), config].into_iter().flatten().filter_map(Value::as_object).flatten();
        let settings = all.filter(|(_, value)| !value.is_null()).map(|(key, value)| (key.clone(), shortened(value)));
        Ok(Description {
            name: request.name.clone(),
            key: request.key.clone(),
            forget_after_seconds: request.forget_after_seconds,
            goal: request.goal,
            settings: settings.collect(),
            grid: spec.task.tiling(&spec.source.about()),
        })
    }
}

fn check_name(name: &str) -> Result<(), Error> {
    if !(1..=NAME_CHARACTERS_MAX).contains(&name.chars().count()) || name.chars().any(char::is_control) {
        return Err(Error::Invalid(format!("a job's name must have 1 to {NAME_CHARACTERS_MAX} printable characters")));
    }
    if name.parse::<JobId>().is_ok() {
        return Err(Error::Invalid(format!("the name {name} would be taken for a job's id; choose another")));
    }
    Ok(())
}

fn shortened(value: &Value) -> Value {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    match text.char_indices().nth(SETTING_CHARACTERS_MAX) {
        Some((end, _)) => format!("{}...", &text[..end]).into(),
        None => value.clone(),
    }
}
