//! Solving a few tiles of a large job, to learn how much disk and time its own data will take.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use seamline_model::{InputError, Program, Record, Step, TileId, Turn, inbox};
use seamline_protocol::{Outline, Sample};

/// A smaller job is not worth sampling: the program's own guess can be far off and still fit.
const TILES_MIN: u32 = 4096;

/// As many tiles are solved as the program expects to take this long, within these limits. The clock has no say, so
/// that a submission gets the same estimate of its disk as its dry run did.
const PLANNED_MICROS: u64 = 2_500_000;
const SAMPLES_MIN: u64 = 4;
const SAMPLES_MAX: u64 = 64;

/// A tile that keeps a state after round 1 is a hard one. It is taken to log so many more records like that round's,
/// and its state to double.
const HARD_ROUNDS: u64 = 32;

/// Whether the job's size depends on its data at all, and is large enough for that to matter.
pub(crate) fn is_worthwhile(outline: &Outline) -> bool {
    outline.needs.usual_record_bytes > 0 && outline.tiles >= TILES_MIN && outline.lag > 1
}

/// The means over tiles that are spread evenly through the model, each run for its first two rounds.
pub(crate) fn take(program: &dyn Program) -> Result<Sample, InputError> {
    // The first call may have to start a process.
    open(program, TileId(0))?;
    let count = (PLANNED_MICROS / program.needs().tile_micros.max(1)).clamp(SAMPLES_MIN, SAMPLES_MAX);
    let mut sum = Sample::default();
    for number in 1..=count {
        // Multiples of the golden ratio leave no large gap, wherever they are cut off.
        let fraction = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let sample = solve(program, TileId(((fraction * u64::from(program.tiles())) >> 32) as u32))?;
        sum.state_bytes += sample.state_bytes;
        sum.log_bytes += sample.log_bytes;
        sum.tile_micros += sample.tile_micros;
    }
    Ok(Sample {
        state_bytes: sum.state_bytes / count,
        log_bytes: sum.log_bytes / count,
        tile_micros: sum.tile_micros / count,
    })
}

fn solve(program: &dyn Program, tile: TileId) -> Result<Sample, InputError> {
    let mut records = BTreeMap::new();
    for neighbour in program.neighbours(tile) {
        records.insert(neighbour, open(program, neighbour)?.record);
    }
    let inbox = inbox(program, tile, |neighbour| &records[&neighbour]);

    let began = Instant::now();
    let Step { record, state, .. } = open(program, tile)?;
    let partial_sums = program.partial_sums(tile, &record, &inbox);
    let turn = Turn {
        tile,
        round: 1,
        directive: &[],
        record: &record,
        state: &state,
        inbox: &inbox,
        partial_sums: &partial_sums,
    };
    let solved = program.advance(turn)?.unwrap_or_default();
    let tile_micros = began.elapsed().as_micros() as u64;

    let later_rounds = if solved.state.is_empty() { 0 } else { HARD_ROUNDS };
    // The result is written before the log is dropped.
    let result = solved.record.output.len() as u64;
    let log_bytes = logged_bytes(&record) + (1 + later_rounds) * logged_bytes(&solved.record) + result;
    Ok(Sample { state_bytes: 2 * solved.state.len() as u64, log_bytes, tile_micros })
}

fn open(program: &dyn Program, tile: TileId) -> Result<Step, InputError> {
    let record = &Record::default();
    let step =
        program.advance(Turn { tile, round: 0, directive: &[], record, state: &[], inbox: &[], partial_sums: &[] })?;
    Ok(step.expect("no tile sleeps in round 0"))
}

/// About half of all borders cross the edge of a shard, and are logged at both ends.
fn logged_bytes(record: &Record) -> u64 {
    let borders: usize = record.borders.iter().map(Bytes::len).sum();
    (borders + borders / 2 + record.note.len() + record.output.len()) as u64
}
