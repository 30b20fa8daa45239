//! Solving a few tiles of a job, to learn how much disk and time its own data will take.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use seamline_model::{Effort, InputError, Needs, Program, Record, Step, TileId, Turn, inbox};
use seamline_protocol::{Outline, Sample};

/// In a smaller job, the program's own guess at the disk can be far off and still fit.
const TILES_MIN: u32 = 4096;

/// Tiles are solved in runs of so many. A tile alone would decode all the blocks around it, which in a job it shares
/// with its neighbours. So only the last of a run is timed.
const RUN: u64 = 4;

/// As many runs with data are solved as the program expects to take this long, within these limits. The clock has no
/// say, so that a submission gets the same estimate of its disk as its dry run did.
const PLANNED_MICROS: u64 = 2_500_000;
const RUNS_MIN: u64 = 3;
const RUNS_MAX: u64 = 24;
const TILES_PER_RUN_MIN: u64 = 64;

/// Runs without data cost next to nothing, so this many times as many may be tried.
const TRIES_PER_RUN: u64 = 16;

/// The input of so many runs is fetched ahead, and may take so much memory.
const RUNS_AHEAD: u64 = 4;
const CACHE_BYTES_MAX: u64 = 256 << 20;

/// A tile that keeps a state after round 1 is a hard one. It is taken to log so many more records like that round's,
/// and its state to double.
const HARD_ROUNDS: u64 = 32;

/// Those of a grid's tile in two rounds, and of its four neighbours.
const RECORDS_HELD: u64 = 6;

/// A job's time over that of its first round, which is all that is sampled. It is from 1.0 to 1.5 in real jobs.
pub(crate) const JOB_OVER_FIRST_ROUND: f64 = 1.4;

/// Whether a job's first two rounds say anything about the whole.
pub(crate) fn tells_time(outline: &Outline) -> bool {
    outline.needs.usual_record_bytes > 0 && outline.lag > 1 && u64::from(outline.tiles) > RUNS_MIN * RUN
}

/// Whether the job is also large enough for its disk to matter.
pub(crate) fn tells_disk(outline: &Outline) -> bool {
    tells_time(outline) && outline.tiles >= TILES_MIN
}

/// Whether a process has room for a sample, beside its other work, though the whole job may not fit. A sample holds one
/// tile at a time, with the records of its neighbours.
pub(crate) fn fits(outline: &Outline, memory_bytes: u64) -> bool {
    let Needs { workspace_bytes, open_bytes, state_bytes, border_bytes, output_bytes, .. } = outline.needs;
    let records = border_bytes.saturating_add(output_bytes).saturating_mul(RECORDS_HELD);
    [workspace_bytes, open_bytes, state_bytes, records].into_iter().fold(0, u64::saturating_add) <= memory_bytes / 2
}

/// Puts what a sample tells in the place of the program's guesses.
pub(crate) fn amend(outline: &mut Outline, program: &dyn Program) -> Result<(), InputError> {
    let sample = take(program)?;
    if tells_disk(outline) {
        outline.sample = Some(sample);
    } else {
        outline.needs.tile_micros = sample.tile_micros;
    }
    Ok(())
}

/// The means over tiles that are spread evenly through the model, each run for its first two rounds.
fn take(program: &dyn Program) -> Result<Sample, InputError> {
    let tiles = u64::from(program.tiles());
    let cache_bytes = program.needs().cache_bytes.min(CACHE_BYTES_MAX).min(seamline_io::memory::allowance() / 4);
    let _cache = seamline_job::CacheReader::new(cache_bytes);
    let planned = PLANNED_MICROS / RUN / program.needs().tile_micros.max(1);
    let wanted = planned.min(tiles / TILES_PER_RUN_MIN).clamp(RUNS_MIN, RUNS_MAX);
    let order = program.needs().order;
    // Tiles in one row take the same requests, so the runs then share a few rows.
    let rows = order.whole_rows().map(u64::from).filter(|rows| tiles / rows >= RUN).unwrap_or(1);
    let run = |number: u64| {
        let (row, row_tiles) = (spread(number.div_ceil(wanted.div_ceil(RUNS_MIN)), rows), tiles / rows);
        let first = row * row_tiles + spread(number, row_tiles / RUN) * RUN;
        (first..first + RUN).map(|position| order.tile(position as u32))
    };
    let expect = |number: u64| run(number).for_each(|tile| program.expect(tile, 1));
    (1..=RUNS_AHEAD.min(wanted)).for_each(expect);
    let (mut sum, mut tried, mut with_data) = (Sample::default(), 0, 0);
    while with_data < wanted && tried < (wanted * TRIES_PER_RUN).min(tiles / RUN) {
        tried += 1;
        expect(tried + RUNS_AHEAD.min(wanted - with_data - 1));
        let samples = run(tried).map(|tile| solve(program, tile)).collect::<Result<Vec<_>, _>>()?;
        with_data += u64::from(samples.iter().any(|&(_, has_data)| has_data));
        sum.state_bytes += samples.iter().map(|(sample, _)| sample.state_bytes).sum::<u64>();
        sum.log_bytes += samples.iter().map(|(sample, _)| sample.log_bytes).sum::<u64>();
        sum.tile_micros += samples.last().map_or(0, |(sample, _)| sample.tile_micros);
    }
    Ok(Sample {
        state_bytes: sum.state_bytes / (tried * RUN),
        log_bytes: sum.log_bytes / (tried * RUN),
        tile_micros: sum.tile_micros / tried,
    })
}

/// One of so many places. Multiples of the golden ratio leave no large gap, wherever they are cut off.
fn spread(number: u64, places: u64) -> u64 {
    ((number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * places) >> 32
}

/// What a tile takes, and whether it has data.
fn solve(program: &dyn Program, tile: TileId) -> Result<(Sample, bool), InputError> {
    let began = Instant::now();
    let Step { record, state, .. } = open(program, tile)?;
    let opening = began.elapsed();

    let mut records = BTreeMap::new();
    for neighbour in program.neighbours(tile) {
        records.insert(neighbour, open(program, neighbour)?.record);
    }
    let inbox = inbox(program, tile, |neighbour| &records[&neighbour]);

    let began = Instant::now();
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
    let has_data = matches!(program.effort(turn), Effort::Unknown | Effort::Awake { reads: true, .. });
    let solved = program.advance(turn)?.unwrap_or_default();
    let tile_micros = (opening + began.elapsed()).as_micros() as u64;

    let later_rounds = if solved.state.is_empty() { 0 } else { HARD_ROUNDS };
    // The result is written before the log is dropped.
    let result = solved.record.output.len() as u64;
    let log_bytes = logged_bytes(&record) + (1 + later_rounds) * logged_bytes(&solved.record) + result;
    Ok((Sample { state_bytes: 2 * solved.state.len() as u64, log_bytes, tile_micros }, has_data))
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
