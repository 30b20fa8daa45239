//! The one controller of all programs. After each round it decides whether the job ends and with what status, and
//! writes the reports. What counts as progress, and what to ask of the tiles next, it leaves to a [`Policy`].
//!
//! | The job's [`Standing`] | It ends |
//! |---|---|
//! | `Converged` | At once, as `converged` |
//! | `Provisional` | When it runs out of patience or of rounds, as `converged` |
//! | `Open` | When it runs out of patience, as `stalled`; or of rounds, as `round_limit` |
//! | `Unsolved` | When it runs out of either, as a failure |
//! | `Failed` | At once, as a failure |

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{self, Codec};
use crate::report::{Event, Failure, Status};
use crate::{Decision, InputError, Round};

/// What tiles add up.
pub trait Sum: Codec {
    /// Associative and commutative, bit for bit, with the default as zero.
    fn merge(self, other: Self) -> Self;
}

/// What the controller needs to know of an algorithm. It calls the methods from `assess` on in this order.
pub trait Policy {
    /// The total of a round over all tiles.
    type Sums: Sum;
    /// What is remembered from round to round.
    type State: Clone + Default + Serialize + DeserializeOwned;
    /// What every tile is told, [`lag`](Policy::lag) rounds later.
    type Directive: Codec;
    /// The fields of a `round` event.
    type Report: Serialize;
    /// The fields of the last event, `done` or `failed`.
    type Summary: Serialize;

    /// See [`Program::lag`](crate::Program::lag).
    fn lag(&self) -> Round;

    /// The round after which the job must end.
    fn max_rounds(&self) -> Round;

    /// Takes a round into the state. `history` ends with the last round's state, after any
    /// [older ones](crate::Needs::older_states).
    fn assess(&self, round: Round, sums: &Self::Sums, state: &mut Self::State, history: &[Self::State]) -> Assessment;

    /// The next directive. `is_ending` says that the job ends now, or would if it had its outputs.
    fn direct(&self, round: Round, state: &mut Self::State, is_ending: bool) -> Self::Directive;

    /// Reports any round but round 0.
    fn report(&self, sums: &Self::Sums, state: &Self::State) -> Self::Report;

    /// Sums up the job. One that has failed has no status.
    fn summarise(&self, status: Option<Status>, sums: &Self::Sums, state: &Self::State) -> Self::Summary;
}

/// How a job stands after a round. The default is that of one that has only just begun.
#[derive(Default)]
pub struct Assessment {
    /// How good its answer is.
    pub standing: Standing,
    /// The round at which it runs out of patience unless it makes progress first. `None` while it cannot.
    pub stalls_at: Option<Round>,
    /// See [`Decision::best_round`].
    pub best_round: Round,
    /// Whether it cannot end with this round, because the tiles have yet to be asked for their outputs.
    pub lacks_outputs: bool,
}

/// How good a job's answer is. The [module's page](self) says what follows from each.
#[derive(Default)]
pub enum Standing {
    /// It is within the tolerance.
    Converged,
    /// It is, but some work is still owed that may improve it.
    Provisional,
    /// It is not.
    #[default]
    Open,
    /// There is none yet.
    Unsolved(Failure),
    /// There never will be one.
    Failed(Failure),
}

/// Tells whether a round of marginals is far worse than the earlier ones.
///
/// A disagreement alone cannot: it also rises when evidence arrives from afar. But then the bound falls.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Yardstick {
    /// The least disagreement and the least bound so far.
    least: Option<(f64, f64)>,
}

impl Yardstick {
    /// Takes a round's own disagreement and bound, and says whether it is about as good as the earlier ones, or better.
    pub fn admits(&mut self, disagreement: f64, bound: f64) -> bool {
        /// A round that has not lowered the bound is far worse if its disagreement is so many times the least.
        const SETBACK: f64 = 2.0;
        let (least_disagreement, least_bound) = self.least.unwrap_or((disagreement, bound));
        self.least = Some((least_disagreement.min(disagreement), least_bound.min(bound)));
        disagreement <= SETBACK * least_disagreement || bound <= least_bound
    }

    /// Whether a disagreement is so large that no fall of the bound explains it. That may come from another part of the model.
    pub fn is_far_exceeded_by(&self, disagreement: f64) -> bool {
        const SURGE: f64 = 8.0;
        self.least.is_some_and(|(least, _)| disagreement > SURGE * least)
    }
}

/// Checks the two settings that end every job.
pub fn check_limits(tolerance: f64, max_rounds: Round) -> Result<(), InputError> {
    if !(tolerance >= 0.0 && tolerance.is_finite()) {
        let why = format!("the tolerance is {tolerance}; give a number from 0 up, such as 0.001");
        return Err(InputError::Invalid(why));
    }
    if max_rounds == 0 {
        return Err(InputError::Invalid("the round limit must be at least 1".into()));
    }
    Ok(())
}

/// How a job ends, if it does.
fn outcome(standing: Standing, has_stalled: bool, is_last: bool) -> Option<Result<Status, Failure>> {
    match standing {
        Standing::Converged => Some(Ok(Status::Converged)),
        Standing::Failed(failure) => Some(Err(failure)),
        _ if !has_stalled && !is_last => None,
        Standing::Provisional => Some(Ok(Status::Converged)),
        Standing::Open if has_stalled => Some(Ok(Status::Stalled)),
        Standing::Open => Some(Ok(Status::RoundLimit)),
        Standing::Unsolved(failure) => Some(Err(failure)),
    }
}

/// [`Program::decide`](crate::Program::decide) for any policy.
pub(crate) fn decide<P: Policy>(policy: &P, round: Round, states: &[u8], total: &[u8]) -> Decision {
    let history: Vec<P::State> = codec::decode_each(states);
    let mut state = history.last().cloned().unwrap_or_default();
    let sums = P::Sums::from_bytes(total);
    let Assessment { standing, stalls_at, best_round, lacks_outputs } =
        policy.assess(round, &sums, &mut state, &history);

    let has_stalled = stalls_at.is_some_and(|limit| round >= limit);
    let outcome = outcome(standing, has_stalled, round >= policy.max_rounds());
    let directive = policy.direct(round, &mut state, outcome.is_some()).into_bytes();
    let report = (round > 0).then(|| Event::Round { round, fields: policy.report(&sums, &state) }.to_json());
    let ending = outcome.filter(|_| !lacks_outputs).map(|outcome| {
        let fields = policy.summarise(outcome.as_ref().ok().copied(), &sums, &state);
        match outcome {
            Ok(status) => Event::Done { status, round, fields }.to_json(),
            Err(failure) => Event::Failed { failure, round, fields }.to_json(),
        }
    });
    Decision { controller_state: codec::encode(&state), directive, report, best_round, ending }
}
