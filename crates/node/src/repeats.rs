//! Recognises a repeated request whose spec differs from its job's: the model was uploaded only one of the two times, or
//! from another temporary folder, or its files have other change times.

use std::num::NonZeroU64;

use seamline_job::Goal;
use seamline_protocol::JobStatus;

use crate::api::{Error, Input, JobRequest, JobView};
use crate::request_hashes::{Likeness, RequestHashes};
use crate::service::{Intent, Service};
use crate::submission::key_of;

impl Service {
    /// The user's job with this request's key.
    pub(crate) async fn job_for(&self, request: &JobRequest) -> Result<Option<JobStatus>, Error> {
        self.job_with_key(key_of(&self.user.claim(request.priority)?, request)).await
    }

    /// The job that a refused request only repeats, or else the refusal.
    async fn repeated_job(&self, request: &JobRequest, refusal: Error) -> Result<JobStatus, Error> {
        let hashes = RequestHashes::of(request);
        if !matches!(refusal, Error::Invalid(_) | Error::Unreadable(_)) || !hashes.know_model() {
            return Err(refusal);
        }
        self.job_for(request).await?.filter(|job| hashes.compare(job) == Likeness::Same).ok_or(refusal)
    }

    /// A repeat passes the check, so that its client uploads nothing.
    pub async fn check_unless_repeated(&self, request: JobRequest) -> Result<(), Error> {
        match self.prepare(request.clone(), Intent::Check).await {
            Ok(_) => Ok(()),
            Err(refusal) => self.repeated_job(&request, refusal).await.map(drop),
        }
    }

    /// The job of a request's key, if the opened model shows that it is repeated. Its files may have other change times,
    /// and the job may have replaced the weights which it started from.
    async fn repeated_once_opened(&self, request: &JobRequest) -> Result<Option<JobStatus>, Error> {
        let may_be_warm = request.goal == Goal::Learn && request.output.is_some();
        if !may_be_warm && matches!(request.model, Input::Uploaded(_)) {
            return Ok(None);
        }
        let key = key_of(&self.user.claim(request.priority)?, request);
        let Some(job) = self.job_with_key(key).await? else { return Ok(None) };
        let description = match self.prepare(request.clone(), Intent::Check).await {
            // A job outlives its input.
            Err(Error::Invalid(_) | Error::Unreadable(_)) if RequestHashes::of(request).have_the_words_of(&job) => {
                return Ok(Some(job));
            }
            checked => checked?.description,
        };
        let hashes: RequestHashes = serde_json::from_slice(&description).unwrap_or_default();
        match hashes.compare(&job) {
            Likeness::Same => Ok(Some(job)),
            _ if may_be_warm && hashes.start_from_result_of(&job) => Ok(Some(job)),
            // One process alone has compared all that its job has read, by the log in its state folder.
            Likeness::InDoubt if self.peers.is_none() => Ok(Some(job)),
            Likeness::InDoubt => Err(Error::Invalid(format!(
                "that key belongs to job {0}, whose input may have changed: some files have the same size and time but \
                 another change time, and they are too many or too large to compare. If they were only copied, linked or \
                 given other permissions, run `seamline watch {0}` and `seamline fetch {0}`; otherwise give a new key",
                job.job
            ))),
            Likeness::Other => Ok(None),
        }
    }

    /// See [`Service::submit_with_usual_lifetime`].
    pub async fn submit_unless_repeated(
        &self,
        request: JobRequest,
        usual: Option<NonZeroU64>,
    ) -> Result<JobView, Error> {
        let status = match self.submit_with_usual_lifetime(request.clone(), usual).await {
            Ok(job) => return Ok(job),
            Err(refusal) => match self.repeated_job(&request, refusal).await {
                Err(refusal @ (Error::Invalid(_) | Error::Unreadable(_))) => {
                    self.repeated_once_opened(&request).await?.ok_or(refusal)?
                }
                repeated => repeated?,
            },
        };
        self.check_first_share(key_of(&status.claim, &request), &request.share).await?;
        self.conclude_submission(status, &request.share, request.forget_after_seconds).await
    }
}
