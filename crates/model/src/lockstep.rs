//! The plain twin of the whole runtime: one thread, everything in memory, a barrier after each round.

use bytes::Bytes;

use crate::{Decision, InputError, Program, Record, Round, TileId, Turn};

/// Runs a [`Program`] in the simplest way there is. Any other way must give the same records and decisions.
///
/// It asks every tile in every round, and panics if one wakes that the runtime would have let sleep.
pub struct Lockstep<'a> {
    program: &'a dyn Program,
    records: Vec<Record>,
    states: Vec<Bytes>,
    partial_sums: Vec<Bytes>,
    decisions: Vec<Decision>,
    best: Vec<Bytes>,
    /// For each tile that slept in the last round, its directive and its inbox then.
    slept_on: Vec<Option<(Vec<u8>, Vec<Bytes>)>>,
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
            slept_on: vec![None; tiles],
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
        let round = self.decisions.len() as Round;
        let mut total = self.advance(round)?;
        for (i, record) in self.records.iter().enumerate() {
            let tile = TileId(i as u32);
            self.partial_sums[i] = self.program.partial_sums(tile, record, &self.inbox(tile));
            total = self.program.merge(&total, &self.partial_sums[i]);
        }
        let recalled = &self.decisions[self.program.needs().controller_states(round).start as usize..];
        let states: Vec<u8> = recalled.iter().flat_map(|decision| &decision.controller_state).copied().collect();
        let decision = self.program.decide(round, &states, &total);
        if decision.best_round == round {
            self.best = self.records.iter().map(|record| record.output.clone()).collect();
        }
        self.decisions.push(decision);
        Ok(&self.decisions[round as usize])
    }

    /// Advances every tile from the records of the round before, and gives the total of their transient sums.
    fn advance(&mut self, round: Round) -> Result<Bytes, InputError> {
        let directed = round.checked_sub(self.program.lag());
        let directive = directed.map_or(&[][..], |directed| &self.decisions[directed as usize].directive);
        let mut records = self.records.clone();
        let mut total = Bytes::new();
        for (i, record) in self.records.iter().enumerate() {
            let tile = TileId(i as u32);
            let inbox = &if round == 0 { Vec::new() } else { self.inbox(tile) };
            let (state, partial_sums) = (&self.states[i], &self.partial_sums[i]);
            let turn = Turn { tile, round, directive, record, state, inbox, partial_sums };
            let Some(step) = self.program.advance(turn)? else {
                self.slept_on[i] = Some((directive.to_vec(), inbox.clone()));
                continue;
            };
            let has_news = self.slept_on[i].take().is_none_or(|(told, heard)| told != directive || heard != *inbox);
            assert!(has_news, "{tile:?} woke in round {round}, though nothing had changed for it");
            records[i] = step.record;
            self.states[i] = step.state;
            total = self.program.merge(&total, &step.transient_sums);
        }
        self.records = records;
        Ok(total)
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
