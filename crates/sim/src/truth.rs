//! What a job must produce, from running it in [`Lockstep`] with no cluster at all.

use seamline_model::{Decision, Lockstep, Program, Record, Round, TileId};

/// Every decision and every record of a job.
pub struct Truth {
    decisions: Vec<Decision>,
    /// `[round][tile]`, as of that round.
    records: Vec<Vec<Record>>,
}

impl Truth {
    /// Runs the job to its end.
    pub fn of(program: &dyn Program) -> Truth {
        let (mut job, mut records) = (Lockstep::new(program), Vec::new());
        loop {
            let ended = job.step().expect("simulated models can be read").ending.is_some();
            records.push(job.records().to_vec());
            if ended {
                return Truth { decisions: job.decisions().to_vec(), records };
            }
        }
    }

    /// The round with which the job ends.
    pub fn last_round(&self) -> Round {
        self.decisions.len() as Round - 1
    }

    /// The decision of a round, if the job has such a round.
    pub fn decision(&self, round: Round) -> Option<&Decision> {
        self.decisions.get(round as usize)
    }

    /// A tile's record as of a round, if the job has such a round.
    pub fn record(&self, round: Round, tile: TileId) -> Option<&Record> {
        self.records.get(round as usize)?.get(tile.0 as usize)
    }
}
