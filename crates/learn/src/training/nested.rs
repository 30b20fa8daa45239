//! The plain twin of blending: no step is taken until inference has converged.

use bytes::Bytes;
use seamline_model::{Decision, InputError, Needs, Program, Round, Step, Turn, codec};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Runs a learning program, whose lag must be 1, the classical way. It must reach the same optimum.
pub struct Nested<'a> {
    /// The blended program.
    pub program: &'a dyn Program,
    /// The disagreement at which inference has converged.
    pub tolerance: f64,
    /// Whether inference starts from the messages of the last weights, or from nothing.
    pub keeps_messages: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// Those of the rounds in which a step was taken, as many as the program looks at.
    steps: Vec<Bytes>,
    taken: Round,
    weights: Bytes,
}

impl seamline_model::Wrapper for Nested<'_> {
    fn inner(&self) -> &dyn Program {
        self.program
    }

    /// A directive is the weights, and then one byte that says whether they are new.
    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let (&is_new, directive) = turn.directive.split_last().unwrap_or((&0, &[]));
        let afresh = Turn { directive, round: 0, state: &[], inbox: &[], ..turn };
        self.program.advance(if is_new == 1 && !self.keeps_messages { afresh } else { Turn { directive, ..turn } })
    }

    fn decide(&self, _: Round, state: &[u8], total: &[u8]) -> Decision {
        let mut state: State = codec::decode(state);
        let decision = self.program.decide(state.taken + 1, &state.steps.concat(), total);
        let report: Value = serde_json::from_str(decision.report.as_ref().expect("it is not round 0")).expect("JSON");
        let has_converged = report["disagreement"].as_f64() <= Some(self.tolerance);
        if has_converged {
            state.steps.drain(..state.steps.len().saturating_sub(self.program.needs().older_states as usize));
            state.steps.push(decision.controller_state);
            (state.taken, state.weights) = (state.taken + 1, decision.directive);
        }
        Decision {
            directive: [&state.weights[..], &[has_converged.into()]].concat().into(),
            controller_state: codec::encode(&state),
            report: decision.report,
            best_round: 0,
            ending: decision.ending.filter(|_| has_converged),
        }
    }

    fn needs(&self) -> Needs {
        Needs { older_states: 0, ..self.program.needs() }
    }
}
