//! Whatever reads or computes on a user's input runs in a child of the node's process.
//!
//! A round of a tile is a pure function. If it aborts, or takes so much memory that it is killed, it does the same to
//! every node that tries it. And a thread can be neither stopped nor taken out of a read that hangs, but a process can.
//!
//! All jobs share one child, so that they share its memory too. When it dies, each call that was under way is repeated
//! in a child that only its own job uses, and then alone there. A call is *poison* only if it kills several children in
//! a row, each of which ran nothing else, while their parent lives. So bad luck never fails a job. Nor does
//! one sick machine, since the leader then has another try the same work.
//!
//! One process alone has nobody to protect, and may hold its model in its own memory. It starts no child.
//!
//! | Module | What it is |
//! |---|---|
//! | `subject` | One job or request: its calls, and what is done when one dies, stalls or is no longer wanted |
//! | `output` | Other children, which use the storage of outputs |
//! | `child` | The node's end of a child, and the watch on the memory of all of them |
//! | `serve` | The child's end |
//! | `messages` | What passes between the two |

mod child;
mod messages;
mod output;
mod serve;
mod subject;

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bytes::Bytes;
use seamline_job::{Authors, Conditionals, Confidence, Measure, Spec};
use seamline_model::{InputError, Label, Needs, Program, Rect, Round, Step, TileId, Turn, Wrapped};
use seamline_products::Order;
use seamline_protocol::{Claim, Hint, Hints};

pub use child::allow_quarantine;
use child::children_memory_bytes;
pub(crate) use child::{children_cpu_time, peak_memory_bytes};
use messages::{Answer, Json, Request};
pub(crate) use output::{OutputChild, SILENCE_MAX, has_lately_been_silent};
pub(crate) use serve::serve;
use subject::Setback;
pub(crate) use subject::{NodeBlobs, Subject, stalled_bytes};

use crate::api::{Error, JobRequest};
use crate::submission::{Checked, Reader, submission, survey_files};

/// The memory that a node holds together with its children. A child leaves the other children out.
pub fn node_memory_bytes() -> Option<u64> {
    let others = serve::parent_memory_bytes().unwrap_or_else(children_memory_bytes);
    Some(crate::machine::resident_memory_bytes()? + others)
}

impl Subject {
    /// Opens the job afresh, and gives a program whose tiles advance in a child.
    ///
    /// The node adds up sums and decides rounds by itself, since it must never wait for another process. For that it needs
    /// only the model's [likeness](seamline_job::Likeness), and opens no input.
    pub fn program(self: &Arc<Self>) -> Result<Arc<dyn Program>, InputError> {
        if !child::is_allowed() {
            return Spec::load(&self.spec, &*self.blobs)?.program(self.blobs.clone());
        }
        let Answer::Opened(likeness, needs) =
            self.call(|| Request::Open).map_err(|setback| setback.of("opening the input"))?
        else {
            unreachable!("each request has one kind of answer")
        };
        let program = Spec::load(&self.spec, &*self.blobs)?.program_without_data(*likeness)?;
        self.workspace_bytes.store(needs.workspace_bytes, Ordering::Relaxed);
        self.programs.fetch_add(1, Ordering::Relaxed);
        let (hints, cache_bytes) = Default::default();
        Ok(Arc::new(Wrapped(Isolated { program, needs, subject: self.clone(), hints, cache_bytes })))
    }

    /// Opens a request's model, and makes a submission of it. The subject needs no spec for this.
    pub fn check(
        &self,
        request: JobRequest,
        claim: Claim,
        reader: Option<Reader>,
    ) -> Result<(Result<Checked, Error>, Authors), InputError> {
        if !child::is_allowed() {
            return submission(request, claim, reader, self.blobs.clone());
        }
        match self.call(|| Request::Check(Json(Box::new(request.clone())), claim.clone(), reader.clone())) {
            Ok(Answer::Checked(outcome, authors)) => Ok((outcome.map(|it| *it).map_err(|Json(error)| error), authors)),
            Ok(_) => unreachable!("each request has one kind of answer"),
            Err(setback) => Err(setback.of("opening the input")),
        }
    }

    /// See [`Source::traffic`](seamline_job::Source::traffic).
    pub fn traffic(&self) -> Result<Option<seamline_job::Traffic>, InputError> {
        if !child::is_allowed() {
            return Ok(Spec::load(&self.spec, &*self.blobs)?.source.traffic());
        }
        match self.call(|| Request::Traffic).map_err(|setback| setback.of("looking at the input"))? {
            Answer::Traffic(traffic) => Ok(traffic),
            _ => unreachable!("each request has one kind of answer"),
        }
    }

    /// See [`survey_files`].
    pub fn survey_files(&self, reader: Option<Reader>, reads_manifests: bool) -> Result<Authors, InputError> {
        if !child::is_allowed() {
            return survey_files(&self.spec, reader, self.blobs.clone(), reads_manifests);
        }
        match self
            .call(|| Request::SurveyFiles { reader: reader.clone(), reads_manifests })
            .map_err(|setback| setback.of("looking at the input"))?
        {
            Answer::Authors(authors) => Ok(authors),
            _ => unreachable!("each request has one kind of answer"),
        }
    }

    /// See [`outline`](crate::submission::outline). Only a node of a cluster is asked for that.
    pub fn outline(
        &self,
        order: Order,
        reader: Option<Reader>,
    ) -> Result<(Result<Bytes, InputError>, Authors), InputError> {
        let request = || Request::Outline(Json(order.clone().into()), reader.clone());
        match self.call(request).map_err(|setback| setback.of("outlining the map"))? {
            Answer::Outlined(outcome, authors) => Ok((outcome, authors)),
            _ => unreachable!("each request has one kind of answer"),
        }
    }

    /// Opens the model for the confidence in its labeling.
    pub fn confidence(self: &Arc<Self>) -> Result<Box<dyn Confidence>, InputError> {
        if !child::is_allowed() {
            return Ok(Box::new(Conditionals::open(&Spec::load(&self.spec, &*self.blobs)?, self.blobs.clone())?));
        }
        match self.call(|| Request::OpenConfidence).map_err(|setback| setback.of("opening the input"))? {
            Answer::ReadingBytes(reading_bytes) => {
                Ok(Box::new(IsolatedConfidence { subject: self.clone(), reading_bytes }))
            }
            _ => unreachable!("each request has one kind of answer"),
        }
    }

    /// Paints a [picture](seamline_job::Backdrop::paint) of the job's guide. Only a node of a cluster is asked for one.
    pub fn backdrop(&self, corner: [u64; 2], step: u32, date: Option<usize>) -> Result<Vec<u8>, InputError> {
        match self.call(|| Request::Backdrop(corner, step, date)).map_err(|setback| setback.of("reading the guide"))? {
            Answer::Picture(dots) => Ok(dots.into()),
            _ => unreachable!("each request has one kind of answer"),
        }
    }

    /// Does some work with the subject on a thread that may block. To drop the future closes the subject, as when a
    /// client hangs up.
    pub async fn attend<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Subject>) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        struct Closing<'a>(&'a Subject);
        impl Drop for Closing<'_> {
            fn drop(&mut self) {
                self.0.close();
            }
        }
        let (_closing, subject) = (Closing(self), self.clone());
        let outcome = tokio::task::spawn_blocking(move || {
            let explain = subject.explainer();
            work(&subject).map_err(explain)
        })
        .await;
        outcome.unwrap_or_else(|_| Err(Error::Invalid("the job's description makes no sense".into())))
    }

    /// What a client is to make of an error of work that begins now. If the input hangs meanwhile, no child can be started,
    /// or the child's memory is taken, the client should try another node, or later.
    pub fn explainer(&self) -> impl Fn(Error) -> Error {
        let delays = self.delays.load(Ordering::Relaxed);
        let may_pass = move || self.delays.load(Ordering::Relaxed) > delays || self.is_stalled() || self.lacks_child();
        move |error| match error {
            Error::Unreadable(why) if may_pass() => Error::Unavailable(why),
            error => error,
        }
    }
}

struct Isolated {
    /// It has no data.
    program: Arc<dyn Program>,
    needs: Needs,
    subject: Arc<Subject>,
    /// They go to the child with the next turn.
    hints: Hints,
    cache_bytes: AtomicU64,
}

impl Drop for Isolated {
    fn drop(&mut self) {
        if self.subject.programs.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.subject.leave_shared_child();
        }
    }
}

impl seamline_model::Wrapper for Isolated {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn needs(&self) -> Needs {
        self.needs
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let hints = self.hints.take();
        let cache_bytes = self.cache_bytes.load(Ordering::Relaxed);
        let began = Instant::now();
        match self.subject.call(|| Request::Advance { turn: turn.into(), hints: hints.clone(), cache_bytes }) {
            Ok(Answer::Advanced(step, consumption, times)) => {
                times.note(began.elapsed());
                self.subject.note_consumption(consumption);
                Ok(step)
            }
            Ok(_) => unreachable!("each request has one kind of answer"),
            Err(Setback::Panic(message)) => resume_unwind(Box::new(message)),
            Err(setback) => Err(setback.of(&format!("in round {}, tile {}", turn.round, turn.tile.0))),
        }
    }

    fn advance_some(&self, turns: &[Turn<'_>]) -> Vec<Option<Step>> {
        match self.subject.try_call(|| Request::AdvanceSome(turns.iter().map(|&turn| turn.into()).collect())) {
            Some(Answer::AdvancedSome(steps)) => steps,
            _ => Vec::new(),
        }
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.hints.add([Hint::Expect(tile, round)]);
    }

    fn withdraw(&self, tile: TileId, round: Round) {
        self.hints.add([Hint::Withdraw(tile, round)]);
    }

    fn allow_cache(&self, bytes: u64) {
        self.cache_bytes.store(bytes, Ordering::Relaxed);
    }
}

struct IsolatedConfidence {
    subject: Arc<Subject>,
    reading_bytes: u64,
}

impl Confidence for IsolatedConfidence {
    fn reading_bytes(&self) -> u64 {
        self.reading_bytes
    }

    fn of_labels(&self, measure: Measure, rect: Rect, labels: &[Label]) -> Result<Vec<f32>, InputError> {
        match self.subject.call(|| Request::Confidence { measure, rect, labels: Bytes::copy_from_slice(labels) }) {
            Ok(Answer::Confidence(values)) => Ok(values),
            Ok(_) => unreachable!("each request has one kind of answer"),
            Err(setback) => Err(setback.of(&format!("the confidence from row {}, column {}", rect.top, rect.left))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use seamline_job::NoBlobs;

    impl NodeBlobs for NoBlobs {}

    /// H97.
    #[test]
    fn a_stall_is_no_final_refusal_even_if_its_call_has_ended_since() {
        let subject = Subject::new(Bytes::new(), Arc::new(NoBlobs));
        let explain = |setback: Setback| {
            let (explain, outcome) = (subject.explainer(), Err(setback));
            subject.note(&outcome);
            explain(outcome.err().unwrap().of("opening the input").into())
        };
        assert!(matches!(explain(Setback::Stall), Error::Unavailable(_)));
        assert!(matches!(explain(Setback::Input(InputError::Unreadable("no file".into()))), Error::Unreadable(_)));
    }
}
