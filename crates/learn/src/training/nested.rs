//! The plain twin of blending: no step is taken until inference has converged.

use bytes::Bytes;
use seamline_model::{InputError, Needs, Program, Round, Step, Turn, Verdict, codec};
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
struct Memo {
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

    fn judge(&self, _: Round, memo: &[u8], tally: &[u8]) -> Verdict {
        let mut memo = if memo.is_empty() { Memo::default() } else { codec::decode(memo) };
        let verdict = self.program.judge(memo.taken + 1, &memo.steps.concat(), tally);
        let report: Value = serde_json::from_str(verdict.report.as_ref().expect("it is not round 0")).expect("JSON");
        let has_converged = report["disagreement"].as_f64() <= Some(self.tolerance);
        if has_converged {
            memo.steps.drain(..memo.steps.len().saturating_sub(self.program.needs().older_memos as usize));
            memo.steps.push(verdict.memo);
            (memo.taken, memo.weights) = (memo.taken + 1, verdict.directive);
        }
        Verdict {
            directive: [&memo.weights[..], &[has_converged.into()]].concat().into(),
            memo: codec::encode(&memo),
            report: verdict.report,
            best_round: 0,
            ending: verdict.ending.filter(|_| has_converged),
        }
    }

    fn needs(&self) -> Needs {
        Needs { older_memos: 0, ..self.program.needs() }
    }
}
