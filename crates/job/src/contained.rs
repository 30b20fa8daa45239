//! Ends the job, rather than the node, when its program panics while it is opened, added up or decided. A panic in a
//! tile is caught by the runtime, which names the tile.
//!
//! A program is a pure function of its job. So a panic that ended one node would end whichever took over, then the
//! next, and again each time that they were started: one bad job would take the cluster from everybody.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use seamline_model::report::{Event, Failure};
use seamline_model::{Decision, Program, Round, TileId};

/// Stands for a sum that could not be made, and for any that it is part of.
const SPOILT: &[u8] = b"\xff\xffa spoilt sum";

pub(crate) struct Contained<P>(pub P);

/// What `work` gives, or the reason for the user.
pub(crate) fn attempt<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        reason(why.unwrap_or("it panicked"))
    })
}

fn reason(why: &str) -> String {
    let fix = "unless its description was written by hand, that is a bug in Seamline: please report it";
    format!("the solver could not go on with this job ({why:.200}); {fix}")
}

impl<P: Program> seamline_model::Wrapper for Contained<P> {
    fn inner(&self) -> &dyn Program {
        &self.0
    }

    fn expect(&self, tile: TileId, round: Round) {
        let _ = attempt(|| self.0.expect(tile, round));
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        let is_sound = ![left, right].contains(&SPOILT);
        is_sound.then(|| attempt(|| self.0.merge(left, right)).ok()).flatten().unwrap_or(SPOILT.into())
    }

    fn decide(&self, round: Round, states: &[u8], total: &[u8]) -> Decision {
        let decision = match total {
            SPOILT => Err(reason("a round could not be added up")),
            _ => attempt(|| self.0.decide(round, states, total)),
        };
        decision.unwrap_or_else(|reason| Decision {
            report: (round > 0).then(|| Event::Round { round, fields: () }.to_json()),
            ending: Some(Event::Failed { failure: Failure { status: "broken", reason }, round, fields: () }.to_json()),
            ..Decision::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use seamline_grid_labeling::{LabelConfig, Labeling};

    use super::*;

    #[test]
    fn nonsense_fails_the_job_when_it_is_added_up_or_decided() {
        let grid = "mosaic:9x9".parse::<seamline_io::Mosaic>().unwrap().open().unwrap();
        let program = seamline_model::Wrapped(Contained(Labeling::new(grid, LabelConfig::default()).unwrap()));
        assert_eq!([program.merge(b"\xff", b"\xff"), program.merge(b"", SPOILT)], [SPOILT; 2]);
        for total in [SPOILT, b"\xff"] {
            assert!(program.decide(3, b"", total).ending.unwrap().starts_with(r#"{"event":"failed""#));
        }
    }
}
