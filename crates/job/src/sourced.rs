//! The solver's program, with what it cannot know of where its model comes from.

use seamline_io::memory::Admitted;
use seamline_model::{Decision, InputError, Needs, Program, Round, Step, Turn};
use seamline_raster::cache::{self, Visit};
use serde_json::Value;

pub(crate) struct Sourced {
    pub program: Box<dyn Program>,
    /// `Some(k)` if the model has fractions, and the solver sees it multiplied by 2^k. Reports go back into the user's
    /// units before they are saved, so that no client needs to know.
    pub fraction_bits: Option<u32>,
    /// The memory that reading the model takes on each thread.
    pub reading_bytes: u64,
    /// What a node could use besides, for decoded blocks.
    pub cache_bytes: u64,
    /// The memory of a model that is held whole.
    pub held_bytes: u64,
    /// That of the headers and the lists of files which the model keeps.
    pub admitted: Admitted,
}

impl Sourced {
    /// Puts a report in the user's units, and names the engine. A result's provenance is taken from its report.
    fn complete(&self, report: String) -> String {
        let mut event: Value = serde_json::from_str(&report).expect("the controller writes JSON");
        if let Some(bits) = self.fraction_bits {
            let quantum = 1.0 / (1u64 << bits.min(63)) as f64;
            for key in ["bound", "score"] {
                if let Some(value) = event[key].as_f64() {
                    event[key] = (value * quantum).into();
                    event["quantum"] = quantum.into();
                }
            }
        }
        event["engine"] = crate::engine().into();
        event.to_string()
    }
}

impl seamline_model::Wrapper for Sourced {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let visit = Visit::begin(self.reading_bytes);
        let step = self.program.advance(turn);
        // A tile keeps a state only if it expects to run again.
        visit.end(matches!(&step, Ok(Some(step)) if !step.state.is_empty()));
        seamline_learn::forget_blocks();
        step
    }

    fn allow_cache(&self, bytes: u64) {
        cache::grant(bytes);
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        let decision = self.program.decide(round, states, total);
        let complete = |report| self.complete(report);
        Decision { report: decision.report.map(complete), ending: decision.ending.map(complete), ..decision }
    }

    fn needs(&self) -> Needs {
        let needs = self.program.needs();
        // A node of a cluster opens the model itself, and again in the child that runs its tiles.
        let processes = if seamline_io::access::memory_bytes().is_some() { 2 } else { 1 };
        let open_bytes = needs.open_bytes.saturating_add((self.held_bytes + self.admitted.bytes()) * processes);
        Needs {
            workspace_bytes: needs.workspace_bytes + self.reading_bytes,
            open_bytes,
            cache_bytes: self.cache_bytes,
            ..needs
        }
    }
}
