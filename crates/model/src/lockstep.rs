//! The plain twin of the whole runtime: one thread, everything in memory, a barrier after each round.

use bytes::Bytes;

use crate::{InputError, Program, Record, Round, TileId, Turn, Verdict};

/// Runs a [`Program`] in the simplest way there is. Any other way must give the same records and verdicts.
pub struct Lockstep<'a> {
    program: &'a dyn Program,
    records: Vec<Record>,
    states: Vec<Bytes>,
    tallies: Vec<Bytes>,
    verdicts: Vec<Verdict>,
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
            tallies: nothing.clone(),
            verdicts: Vec::new(),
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
    pub fn step(&mut self) -> Result<&Verdict, InputError> {
        let (program, round) = (self.program, self.verdicts.len() as Round);
        let tiles = || (0..program.tiles()).map(|tile| (tile as usize, TileId(tile)));
        let directive = round.checked_sub(program.lag()).map_or(&[][..], |r| &self.verdicts[r as usize].directive);

        let (mut records, mut sums) = (self.records.clone(), Bytes::new());
        for (i, tile) in tiles() {
            let inbox = if round == 0 { Vec::new() } else { self.inbox(tile) };
            let (record, state, tally) = (&self.records[i], &self.states[i], &self.tallies[i]);
            if let Some(step) = program.advance(Turn { tile, round, directive, record, state, inbox: &inbox, tally })? {
                (records[i], self.states[i]) = (step.record, step.state);
                sums = if step.sums.is_empty() { sums } else { program.merge(&sums, &step.sums) };
            }
        }
        self.records = records;

        self.tallies = tiles().map(|(i, tile)| program.tally(tile, &self.records[i], &self.inbox(tile))).collect();
        let tallies = self.tallies.iter().fold(Bytes::new(), |sum, tally| program.merge(&sum, tally));
        let total = program.merge(&tallies, &sums);
        let recalled = &self.verdicts[program.needs().memos(round).start as usize..];
        let memos: Vec<u8> = recalled.iter().flat_map(|verdict| &verdict.memo).copied().collect();
        let verdict = program.judge(round, &memos, &total);
        if verdict.best_round == round {
            self.best = self.records.iter().map(|record| record.output.clone()).collect();
        }
        self.verdicts.push(verdict);
        Ok(&self.verdicts[round as usize])
    }

    /// The verdict of every round so far, from round 0.
    pub fn verdicts(&self) -> &[Verdict] {
        &self.verdicts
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
