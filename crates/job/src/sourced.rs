//! The solver's program, with what it cannot know of where its model comes from.

use seamline_io::memory::Admitted;
use seamline_model::report::Digest;
use seamline_model::{Decision, Grid, InputError, Needs, Order, Program, Round, Step, TileId, Turn, curve};
use seamline_raster::{Visit, cache};
use serde_json::{Map, Value};

use crate::lookahead::Lookahead;
use crate::{About, Goal, Task};

/// One process also writes its result. The workspace is free by then, and half of it is counted on for that.
const WRITING_BYTES: u64 = 20 << 20;

pub(crate) struct Sourced {
    pub program: Box<dyn Program>,
    /// `None` if the solver's are the user's. Reports go back into the user's units before they are saved, so that no
    /// client needs to know.
    pub units: Option<Units>,
    /// See [`About::is_read_as_float32`]. No bound allows for that rounding, so every report names it.
    pub is_read_as_float32: bool,
    /// That of the codes which the result has in the place of its labels, if they differ.
    pub codes_digest: Option<Digest>,
    /// What an update reports as its parent's digest, if that is of an earlier release.
    pub parent_digest: Option<String>,
    /// See [`About::findings`].
    pub findings: Map<String, Value>,
    /// The memory that reading the model takes on each thread.
    pub reading_bytes: u64,
    /// What a node could use besides, for decoded blocks.
    pub cache_bytes: u64,
    /// The requests for a tile that is read by itself.
    pub tile_requests: u64,
    /// See [`Needs::order`].
    pub order: Order,
    /// The memory of its weights, and of a model that is held whole.
    pub held_bytes: u64,
    /// That of the headers and the lists of files which the model keeps.
    pub admitted: Admitted,
    pub lookahead: Lookahead,
}

/// At a cloud's usual prices, a request costs as much as a core does in this time.
const REQUEST_MICROS: u64 = 64_000;

/// How the solver's numbers differ from those of a grid with fractions.
pub(crate) struct Units {
    /// What 1 stands for.
    unit: f64,
    /// What the finest step of the scores does.
    quantum: f64,
    /// See [`About::score_offset`].
    score_offset: f64,
    temperature: f64,
}

impl Units {
    pub fn of(about: &About, grid: &dyn Grid, task: &Task) -> Option<Units> {
        let unit = 1.0 / (1u64 << about.fraction_bits?.min(63)) as f64;
        let fine_bits = if grid.remainders().is_curved { curve::FINE_BITS } else { 0 };
        Some(Units {
            unit,
            quantum: 1.0 / about.steps_in(grid) / f64::from(1 << fine_bits),
            score_offset: about.score_offset,
            temperature: task.temperature(),
        })
    }

    fn restore(&self, event: &mut Value) {
        for key in ["bound", "score", "written_score"] {
            if let Some(units) = event[key].as_f64() {
                event[key] = (units * self.unit + self.score_offset).into();
            }
        }
        if let Some(bound) = event["log_z_bound"].as_f64() {
            let offset = self.score_offset / self.temperature;
            event["log_z_bound"] = (bound + offset + 4.0 * f64::EPSILON * (bound.abs() + offset.abs())).into();
        }
        event["quantum"] = self.quantum.into();
    }
}

/// Where a report says what its digests have for the classes' codes. That of an earlier release has nothing for them.
pub(crate) const CODES_DIGEST: &str = "codes_digest";

impl Sourced {
    /// See [`Sourced::codes_digest`].
    pub fn digest_of_codes(about: &About, task: &Task) -> Option<Digest> {
        let (labels, table) = (about.shape()?.labels, about.map.legend.code_table());
        let codes = || (0..=u8::MAX).take(labels).map(|label| table.code(label));
        let are_shown = (task.goal() == Goal::Label || task.top().is_some()) && codes().ne(0..labels as u16);
        are_shown.then(|| Digest::of(b"codes", &Vec::from_iter(codes().flat_map(u16::to_le_bytes))))
    }

    /// Puts a report in the user's units, and names the engine. A result's provenance is taken from its report.
    fn complete(&self, report: String) -> String {
        let mut event: Value = serde_json::from_str(&report).expect("the controller writes JSON");
        if let Some(units) = &self.units {
            units.restore(&mut event);
        }
        if let Some(of_codes) = self.codes_digest.filter(|_| event["digest"].is_string()) {
            for path in ["/digest", "/written_digest", "/update/parent_digest"] {
                if let Some(value) = event.pointer_mut(path)
                    && let Some(digest) = value.as_str().and_then(Digest::parse)
                {
                    *value = digest.merge(of_codes).to_string().into();
                }
            }
            event[CODES_DIGEST] = of_codes.to_string().into();
        }
        if let Some((value, digest)) = event.pointer_mut("/update/parent_digest").zip(self.parent_digest.as_deref()) {
            *value = digest.into();
        }
        if self.is_read_as_float32 {
            event["read_as"] = "float32".into();
        }
        if event["event"] == "done" {
            self.findings.iter().for_each(|(key, value)| event[key] = value.clone());
        }
        event["engine"] = crate::engine().into();
        event.to_string()
    }
}

impl seamline_model::Wrapper for Sourced {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn expect(&self, tile: TileId, round: Round) {
        // Only the tiles of a model that is cached are announced far ahead.
        match self.cache_bytes {
            0 => self.program.expect(tile, round),
            _ => self.lookahead.announce(&*self.program, tile, round),
        }
    }

    fn withdraw(&self, tile: TileId, round: Round) {
        self.lookahead.withdraw(tile, round);
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let _intent = self.lookahead.begin(&*self.program, turn.tile, turn.round);
        let visit = Visit::begin(self.reading_bytes);
        let step = self.program.advance(turn);
        // A tile keeps a state only if it expects to run again. It may also have told its grid so.
        visit.end(turn.round, matches!(&step, Ok(Some(step)) if !step.state.is_empty()));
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
        let workspace_bytes = needs.workspace_bytes + self.reading_bytes;
        let model_bytes = self.held_bytes + self.admitted.bytes();
        let beside_solver = if seamline_io::access::memory_bytes().is_some() {
            // After a child's death, a node of a cluster may have the model open in two of them.
            2 * model_bytes
        } else {
            model_bytes + WRITING_BYTES.saturating_sub(workspace_bytes / 2)
        };
        let fetch_micros = self.tile_requests.saturating_mul(REQUEST_MICROS);
        let open_bytes = needs.open_bytes.saturating_add(beside_solver);
        let (cache_bytes, order) = (self.cache_bytes, self.order);
        // Only among consecutive numbers are hosts sure to be few.
        let host_border_bytes = if order == Order::ByNumber { needs.host_border_bytes } else { 0 };
        Needs { workspace_bytes, open_bytes, cache_bytes, fetch_micros, order, host_border_bytes, ..needs }
    }
}
