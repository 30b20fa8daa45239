//! The plain twin of the whole runtime: one thread, everything in memory, a barrier after each round.

use bytes::Bytes;

use crate::{Decision, InputError, Program, Record, Round, TileId, Turn};

/// Runs a [`Program`] in the simplest way there is. Any other way must give the same records and decisions.
pub struct Lockstep<'a> {
    program: &'a dyn Program,
    records: Vec<Record>,
    states: Vec<Bytes>,
    partial_sums: Vec<Bytes>,
    decisions: Vec<Decision>,
    best: Vec<Bytes>,
}

impl<'a> Lockstep<'a> {
    /// A job that has run no round yet.
    pub fn new(program: &'a dyn Program) -> Self {
        let tiles = program.tiles() as usize;
        let nothing = vec![Bytes::new(); tiles];
        Lockstep {
            program,
            records: vec![Record::default(); tiles],
            states: nothing.clone(),
            partial_sums: nothing.clone(),
            decisions: Vec::new(),
            best: nothing,
        }
    }

    /// Runs a job to its end.
    pub fn run(program: &'a dyn Program) -> Result<Self, InputError> {
        let mut job = Lockstep::new(program);
        while job.step()?.ending.is_none() {}
        Ok(job)
    }

    /// Runs the next round.
    pub fn step(&mut self) -> Result<&Decision, InputError> {
        let (program, round) = (self.program, self.decisions.len() as Round);
        let tiles = || (0..program.tiles()).map(|tile| (tile as usize, TileId(tile)));
        let directive = round.checked_sub(program.lag()).map_or(&[][..], |r| &self.decisions[r as usize].directive);

        let (mut records, mut sums) = (self.records.clone(), Bytes::new());
        for (i, tile) in tiles() {
            let inbox = if round == 0 { Vec::new() } else { self.inbox(tile) };
            let (record, state, partial_sums) = (&self.records[i], &self.states[i], &self.partial_sums[i]);
            if let Some(step) =
                program.advance(Turn { tile, round, directive, record, state, inbox: &inbox, partial_sums })?
            {
                (records[i], self.states[i]) = (step.record, step.state);
                sums = if step.transient_sums.is_empty() { sums } else { program.merge(&sums, &step.transient_sums) };
            }
        }
        self.records = records;

        self.partial_sums =
            tiles().map(|(i, tile)| program.partial_sums(tile, &self.records[i], &self.inbox(tile))).collect();
        let partial_sums =
            self.partial_sums.iter().fold(Bytes::new(), |sum, partial_sums| program.merge(&sum, partial_sums));
        let total = program.merge(&partial_sums, &sums);
        let recalled = &self.decisions[program.needs().controller_states(round).start as usize..];
        let controller_states: Vec<u8> =
            recalled.iter().flat_map(|decision| &decision.controller_state).copied().collect();
        let decision = program.decide(round, &controller_states, &total);
        if decision.best_round == round {
            self.best = self.records.iter().map(|record| record.output.clone()).collect();
        }
        self.decisions.push(decision);
        Ok(&self.decisions[round as usize])
    }

    /// The decision of every round so far, from round 0.
    pub fn decisions(&self) -> &[Decision] {
        &self.decisions
    }

    /// Each tile's record as of the last round.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// The state that came with each of those records.
    pub fn states(&self) -> &[Bytes] {
        &self.states
    }

    /// Each tile's output as of the best round.
    pub fn best_outputs(&self) -> &[Bytes] {
        &self.best
    }

    fn inbox(&self, tile: TileId) -> Vec<Bytes> {
        inbox(self.program, tile, |other| &self.records[other.0 as usize])
    }
}

/// Each neighbour's border towards a tile, given the neighbours' records.
pub fn inbox<'a>(program: &dyn Program, tile: TileId, record_of: impl Fn(TileId) -> &'a Record) -> Vec<Bytes> {
    let border_from = |other: TileId| {
        let place = program.neighbours(other).iter().position(|&back| back == tile);
        record_of(other).borders[place.expect("neighbours are mutual")].clone()
    };
    program.neighbours(tile).into_iter().map(border_from).collect()
}
