//! What cannot be seen from outside, where reports show only the best bound so far.

use std::sync::Arc;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use seamline_model::{
    Decision, DenseGrid, Grid, InputError, Isa, Label, Lockstep, Patch, Program, Record, Rect, Round, Shape, Side,
    Step, TileId, Turn, inbox,
};

use crate::directive::Directive;
use crate::flats::FlatBlocks;
use crate::labeling::Border;
use crate::penalty::Way;
use crate::policy::PartialSums;
use crate::seam::{End, Seam, Share, Trust};
use crate::seam_messages::{Detail, EXACT_BITS, SeamMessages};
use crate::simd::{LANES, Word};
use crate::subproblem::{Loader, LocalGaps, Seams, Subproblem};
use crate::units::{Units, fits_narrow};
use crate::{LabelConfig, Labeling, codec};

/// Potts or any table; scores that are blank, tied, noisy or at the limits; strengths from none to the contract's most.
fn grids(side_max: u64) -> impl Strategy<Value = DenseGrid> {
    let labels = prop_oneof![3 => 2..8usize, 2 => 15..70usize, 1 => Just(256)];
    let scales = (prop::sample::select(vec![0, 2, 100, 70_000]), prop::sample::select(vec![2u32, 60, 1 << 20]));
    let parts = (1..=side_max, 1..=side_max, labels, scales, prop::sample::select(vec![0u32, 0, 3, 16]));
    parts.prop_perturb(|(height, width, labels, (spread, charge_max), penalty_max), mut rng| {
        let mut score = || rng.random_range(-spread..=spread).clamp(i16::MIN.into(), i16::MAX.into()) as i16;
        let mut scores: Vec<i16> = (0..(height * width) as usize * labels).map(|_| score()).collect();
        // A label that leads in most of each row lets blocks lump the others.
        let lead = [0, 30, 3000][rng.random_range(0..3)];
        for (pixel, scores) in scores.chunks_exact_mut(labels).enumerate() {
            let leader = if rng.random_ratio(1, 20) { rng.random_range(0..labels) } else { pixel / 200 % labels };
            scores[leader] = scores[leader].saturating_add(lead);
        }
        let mut draw = |count: u64, max: u32| (0..count).map(|_| rng.random_range(0..=max)).collect::<Vec<u32>>();
        let strength_max = charge_max.div_ceil(penalty_max.max(1)).min(65_535);
        let (right, down) = (draw(height * (width - 1), strength_max), draw((height - 1) * width, strength_max));
        let penalty = (penalty_max > 0).then(|| draw((labels * labels) as u64, penalty_max));
        DenseGrid { shape: Shape { height, width, labels }, scores, right, down, penalty }
    })
}

/// Each step has a bit for each block that is awake, and one for each that is widened.
fn check_sweeps<W: Word>(grid: &DenseGrid, steps: &[(u16, u16)]) -> Result<(), TestCaseError> {
    let (units, rect) = (Units::<W>::new(grid, Isa::best()), grid.shape.rect());
    let nothing = [const { None }; 4];
    let mut loader = Loader::new(grid, &units, rect, &nothing);
    let mut subproblem = loader.load(&[], None)?;
    let mut labels: Vec<Label> = vec![0; rect.area()];
    subproblem.sweep(Seams::Open);
    subproblem.round(Way::Forward, &mut labels);
    for &(awake, widened) in steps {
        let before = subproblem.bound();
        for index in 0..subproblem.blocks.len() {
            subproblem.blocks[index].is_awake = awake >> index & 1 == 1;
            if (awake & widened) >> index & 1 == 1 && !subproblem.blocks[index].palette.is_whole() {
                loader.widen(&mut subproblem, index, Some(&labels))?;
            }
        }
        subproblem.sweep(Seams::Open);
        prop_assert!(subproblem.bound() >= before, "the bound fell from {before} to {}", subproblem.bound());
    }
    Ok(())
}

fn flat_blocks<W: Word>(subproblem: &Subproblem<'_, W>) -> Vec<bool> {
    FlatBlocks::new(subproblem.rect, subproblem.blocks.iter().map(|block| block.input.is_flat).collect()).near()
}

/// Keeps what fits in `bytes` a pixel, and loads that. The blocks that then wake are swept twice.
///
/// Under good labels, a block whose term of the bound claimed too much would have a local gap below 0.
fn check_unread<W: Word>(grid: &DenseGrid, bytes: usize, woken: u32) -> Result<(), TestCaseError> {
    let (units, rect, nothing) = (Units::<W>::new(grid, Isa::best()), grid.shape.rect(), [const { None }; 4]);
    let mut first = Loader::new(grid, &units, rect, &nothing).load(&[], None)?;
    let (mut labels, blocks) = (vec![0; rect.area()], first.blocks.len());
    (0..8).for_each(|_| first.sweep(Seams::Open));
    first.round(Way::Forward, &mut labels);
    let [mut before, mut after] = [LocalGaps::new(blocks), LocalGaps::new(blocks)];
    first.measure(&labels, &mut before);
    let state = first.keep(&labels, &flat_blocks(&first), &before, bytes * rect.area()).join();

    let mut loader = Loader::new(grid, &units, rect, &nothing);
    let mut subproblem = loader.load(&state, Some(&labels))?;
    (0..blocks).for_each(|index| subproblem.blocks[index].is_awake |= woken >> index & 1 == 1);
    loader.read_awake(&mut subproblem)?;
    (0..2).for_each(|_| subproblem.sweep(Seams::Open));
    subproblem.measure(&labels, &mut after);
    let sums = |subproblem: &Subproblem<'_, W>, local_gap: &LocalGaps| {
        (subproblem.input_hash(), subproblem.ceiling(), local_gap.energy())
    };
    prop_assert_eq!(sums(&first, &before), sums(&subproblem, &after));
    prop_assert!(after.blocks.iter().all(|&local_gap| local_gap >= 0), "{:?}", after.blocks);
    prop_assert!(subproblem.blocks.iter().all(|block| block.is_awake == block.unread.is_none()));
    for block in subproblem.blocks.iter().filter(|block| block.unread.is_some()) {
        let left = (0..block.height).filter(|_| block.left > 0).map(|y| (block.top + y, block.left - 1));
        let above = (0..block.width).filter(|_| block.top > 0).map(|x| (block.top - 1, block.left + x));
        let sent = |subproblem: &Subproblem<'_, W>| {
            [subproblem.messages(left.clone(), Side::Right), subproblem.messages(above.clone(), Side::Bottom)]
        };
        prop_assert!(sent(&first) == sent(&subproblem), "a sleeper's term rests on messages that are gone");
    }
    prop_assert!(bytes < ROOMY || subproblem.bound() >= first.bound());
    Ok(())
}

/// Bytes a pixel that hold any messages.
const ROOMY: usize = 10_000;

/// One cut edge, with any two seam messages. The pixels' gains and the edge's new term must add up to its old term or
/// more.
fn check_seam_update<W: Word>(grid: &DenseGrid, words: &[u32], first_takes: bool) -> Result<(), TestCaseError> {
    let (units, labels) = (Units::<W>::new(grid, Isa::best()), grid.shape.labels);
    let strength = units.strength(grid.strength_max());
    let cap = units.penalty.cap(strength);
    let seam_messages = [0, 1].map(|end| {
        let mut outgoing = vec![[cap; LANES]; units.vectors()];
        let words = words[end * labels..][..labels].iter().map(|word| W::of(word % (cap.get() + 1)));
        outgoing.as_flattened_mut().iter_mut().zip(words).for_each(|(lane, word)| *lane = word);
        outgoing
    });
    let borders = seam_messages.each_ref().map(|outgoing| {
        let (strengths, detail) = (vec![strength.get()], Detail { bits: EXACT_BITS, lows: &[] });
        let seam_messages = SeamMessages::new(&units, outgoing, &strengths, detail);
        End { strengths, messages: seam_messages, labels: vec![0], ..End::default() }
    });
    let seams = [
        Seam::new(&units, Side::Right, &borders[0], &borders[1]),
        Seam::new(&units, Side::Left, &borders[1], &borders[0]),
    ];
    let term = crate::seam::SeamSums::between(&units, borders.each_ref()).bound;
    let [first, second] = seams;
    let shares = if first_takes { [Share::All, Share::Nothing] } else { [Share::Nothing, Share::All] };
    let multipliers =
        [first.update(shares[0], Trust::FULL, 0).multipliers, second.update(shares[1], Trust::FULL, 0).multipliers];

    let [a, b, m, n] =
        [&seam_messages[0], &seam_messages[1], &multipliers[0], &multipliers[1]].map(|lanes| lanes.as_flattened());
    let least = |term: &dyn Fn(usize, usize) -> i64| {
        let charge = |x, y| units.penalty.charge(strength, x as Label, y as Label);
        (0..labels).flat_map(|x| (0..labels).map(move |y| charge(x, y) + term(x, y))).min().expect("two labels")
    };
    let gain = |outgoing: &[W], multiplier: &[W]| (0..labels).map(|x| outgoing[x].wide() + multiplier[x].wide()).min();
    let before = least(&|x, y| a[x].wide() + b[y].wide());
    let after = least(&|x, y| -m[x].wide() - n[y].wide()) + [gain(a, m), gain(b, n)].iter().flatten().sum::<i64>();
    prop_assert_eq!(term, before);
    prop_assert!(after >= before, "the bound fell from {before} to {after}");
    Ok(())
}

/// Noise around a blank, so that lifts run through blocks of different palettes, and across seams.
fn blanks() -> impl Strategy<Value = (DenseGrid, LabelConfig)> {
    let parts = (prop::sample::select(vec![2, 5, 40]), prop::sample::select(vec![9u32, 400, 1 << 20]), 17..50u64);
    parts.prop_perturb(|(labels, strength, tile), mut rng| {
        let (side, shore, noise) = (70, rng.random_range(1..20), rng.random_range(0..2));
        let score = |i: usize| match (i / labels / side, i / labels % side, i % labels) {
            (y, x, label) if y < shore || x + shore >= side => {
                rng.random_range(0..50) + if label == (y / 30 + x / 25) % labels { 5000 } else { 0 }
            }
            (_, _, label) => rng.random_range(0..=noise) + i16::from(label == 1 && rng.random()),
        };
        let scores = (0..side * side * labels).map(score).collect();
        // Potts, truncated steps, or a table that is neither symmetric nor a metric, nor 0 on its diagonal.
        let kind = rng.random_range(0..4usize).saturating_sub(1);
        let entry = |i: usize| match (kind, (i / labels).abs_diff(i % labels) as u32) {
            (1, steps) => steps.min(4),
            (_, 0) => rng.random_range(0..=1),
            _ => rng.random_range(1..=4),
        };
        let penalty: Option<Vec<u32>> = (kind > 0).then(|| (0..labels * labels).map(entry).collect());
        let strength = if kind > 0 { strength / 4 } else { strength };
        let mut draw = || (0..side * (side - 1)).map(|_| rng.random_range(strength / 2..=strength)).collect();
        let shape = Shape { height: side as u64, width: side as u64, labels };
        let grid = DenseGrid { shape, scores, right: draw(), down: draw(), penalty };
        (grid, LabelConfig { tile, tolerance: 0.0, ..Default::default() })
    })
}

/// What went into a tile's round, and what came of it.
struct Trace {
    inbox: Vec<Bytes>,
    /// Whether it started from the kept messages of its pixels, which a lift does not.
    had_state: bool,
    step: Option<Step>,
}

/// The first rounds of a job, from round 0, with no directive: each tile's trace, and the bound of that very round.
fn trace(job: &Labeling, rounds: Round) -> Vec<(Vec<Trace>, i128)> {
    let tiles = || (0..job.tiles()).map(TileId);
    let mut last = vec![(Step::default(), Vec::new(), Bytes::new()); tiles().len()];
    let mut run = |round| {
        let advance = |(tile, (Step { record, state, .. }, inbox, sums)): (TileId, &(Step, Vec<Bytes>, Bytes))| {
            let step = job
                .advance(Turn { tile, round, directive: &[], record, state, inbox, partial_sums: sums })
                .expect("a valid model");
            let history = step.as_ref().and_then(|step| crate::output::history(&step.record.output));
            let is_lift = history.is_some_and(|history| history.advice(round).is_some());
            Trace { inbox: inbox.clone(), had_state: !state.is_empty() && !is_lift, step }
        };
        let traces: Vec<Trace> = tiles().zip(&last).map(advance).collect();
        for (last, step) in last.iter_mut().zip(&traces).filter_map(|(last, trace)| Some((last, trace.step.clone()?))) {
            last.0 = step;
        }
        for tile in tiles() {
            let inbox = inbox(job, tile, |other| &last[other.0 as usize].0.record);
            let own = &mut last[tile.0 as usize];
            (own.2, own.1) = (job.partial_sums(tile, &own.0.record, &inbox), inbox);
        }
        (traces, last.iter().map(|(_, _, sums)| codec::decode::<PartialSums>(sums).bound).sum())
    };
    (0..=rounds).map(&mut run).collect()
}

fn jobs() -> impl Strategy<Value = (DenseGrid, LabelConfig)> {
    let config = (prop_oneof![Just(1), 2..8u64, 17..36u64], prop_oneof![Just(0.0), Just(0.01)]);
    config.prop_flat_map(|(tile, tolerance)| {
        (grids((4 * tile).min(40)), Just(LabelConfig { tile, tolerance, ..Default::default() }))
    })
}

proptest! {
    #[test]
    fn no_sweep_lowers_the_bound(grid in grids(50), steps in vec((any::<u16>(), any::<u16>()), 8)) {
        if fits_narrow(&grid) { check_sweeps::<u16>(&grid, &steps)? } else { check_sweeps::<u32>(&grid, &steps)? }
    }

    #[test]
    fn blocks_that_are_not_read_keep_the_bound_true(
        grid in prop_oneof![grids(50), blanks().prop_map(|(grid, _)| grid)],
        bytes in prop_oneof![Just(ROOMY), 2..40usize],
        woken in any::<[u32; 2]>().prop_map(|[a, b]| a & b),
    ) {
        if fits_narrow(&grid) { check_unread::<u16>(&grid, bytes, woken)? } else { check_unread::<u32>(&grid, bytes, woken)? }
    }

    #[test]
    fn no_seam_update_lowers_the_bound(grid in grids(3), words in vec(any::<u32>(), 512), first_takes: bool) {
        if fits_narrow(&grid) {
            check_seam_update::<u16>(&grid, &words, first_takes)?;
        } else {
            check_seam_update::<u32>(&grid, &words, first_takes)?;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 4))]

    #[test]
    fn no_round_from_kept_state_lowers_the_bound((grid, config) in prop_oneof![jobs(), blanks()]) {
        let rounds = trace(&Labeling::new(Arc::new(grid), config)?, 40);
        for ((_, before), (traces, after)) in rounds[1..].iter().zip(&rounds[2..]) {
            let is_from_state = traces.iter().all(|trace| trace.had_state || trace.step.is_none());
            prop_assert!(after >= before || !is_from_state, "the bound fell from {before} to {after}");
        }
    }

    #[test]
    fn a_job_keeps_to_its_needs_and_a_tile_sleeps_until_its_inbox_changes((grid, config) in prop_oneof![3 => jobs(), 1 => blanks()]) {
        let job = Labeling::new(Arc::new(grid), config)?;
        let (needs, rounds) = (job.needs(), trace(&job, 40));
        for Step { record, state, .. } in rounds.iter().flat_map(|(traces, _)| traces).flat_map(|trace| &trace.step) {
            prop_assert!(state.len() as u64 <= needs.state_bytes);
            prop_assert!(record.borders.iter().map(|border| border.len() as u64).sum::<u64>() <= needs.border_bytes);
            prop_assert!((record.note.len() + record.output.len()) as u64 <= needs.output_bytes);
        }
        for (before, now) in rounds.iter().zip(&rounds[1..]).flat_map(|(before, now)| before.0.iter().zip(&now.0)) {
            prop_assert!(before.step.is_some() || before.inbox != now.inbox || now.step.is_none());
        }
    }
}

/// The messages of a blank with many labels in play may be far more than a tile can keep.
#[test]
fn a_sketch_keeps_the_flow_of_a_blank() -> Result<(), InputError> {
    // Label 7 holds the shore. Label 9 gains 1 a pixel inside it, 8,836 in all, and would lose 9,024 along the shore.
    let (side, labels, strength) = (96, 40, 24);
    let is_shore = |pixel: usize| [pixel / side, pixel % side].iter().any(|&at| at == 0 || at == side - 1);
    let score = |i: usize| match (is_shore(i / labels), i % labels) {
        (true, 7) => 1000,
        (true, label) => (label + i / labels) as i16 % 50,
        (false, label) => i16::from(label == 9),
    };
    let (shape, strengths) =
        (Shape { height: side as u64, width: side as u64, labels }, vec![strength; side * (side - 1)]);
    let scores = (0..side * side * labels).map(score).collect();
    let grid = DenseGrid { shape, scores, right: strengths.clone(), down: strengths, penalty: None };
    let (units, nothing) = (Units::<u16>::new(&grid, Isa::best()), [const { None }; 4]);
    let gap_after = |state: &[u8], sweeps| {
        let mut loader = Loader::new(&grid, &units, shape.rect(), &nothing);
        let mut subproblem = loader.load(state, None)?;
        subproblem.blocks.iter_mut().for_each(|block| block.is_awake = true);
        loader.read_awake(&mut subproblem)?;
        (0..sweeps).for_each(|_| subproblem.sweep(Seams::Open));
        let keep = |bytes| {
            subproblem
                .keep(
                    &vec![7; side * side],
                    &flat_blocks(&subproblem),
                    &LocalGaps::new(subproblem.blocks.len()),
                    bytes * side * side,
                )
                .join()
        };
        assert!(keep(12).len() <= 12 * side * side && keep(1000).len() > 12 * side * side);
        Ok::<_, InputError>((8836 - (subproblem.bound() >> units.shift), keep(12)))
    };
    let ((kept, state), (cold, _)) = (gap_after(&[], 100)?, gap_after(&[], 5)?);
    let (warm, _) = gap_after(&state, 5)?;
    assert!(10 * (warm - kept) < cold - kept, "a gap of {kept} is {warm} from its sketch, and {cold} from nothing");
    Ok(())
}

/// A blank with a shore of label 1 down its left side, in the top left corner of a grid that has nothing else to decide.
/// Label 2 gains 1 a pixel in the blank's right half, and would pay `strength` a row.
struct Bay {
    shape: Shape,
    strength: u32,
}

impl Bay {
    const HEIGHT: u64 = 64;
    const WIDTH: u64 = 200;

    fn labeling(side: u64, strength: u32) -> Result<Labeling, InputError> {
        let shape = Shape { height: side.max(Self::HEIGHT), width: side.max(Self::WIDTH), labels: 3 };
        Labeling::new(Arc::new(Bay { shape, strength }), LabelConfig { tile: 40, ..Default::default() })
    }
}

impl Grid for Bay {
    fn name(&self) -> &str {
        "a bay"
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        None
    }

    fn strength_max(&self) -> u32 {
        self.strength
    }

    fn can_change(&self) -> bool {
        false
    }

    fn planes(&self, rect: Rect, planes: &mut seamline_model::Planes) -> Result<(), InputError> {
        planes.read_from(self, rect)
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let places = |rows: usize, columns: usize| {
            (rect.top..).take(rows).flat_map(move |y| (rect.left..).take(columns).map(move |x| (y, x)))
        };
        let is_inside = |y, x| y < Self::HEIGHT && x < Self::WIDTH;
        let scores = |(y, x)| match x {
            _ if !is_inside(y, x) => [9, 0, 0],
            0 => [0, 2000, 0],
            _ => [0, 0, i16::from(x >= Self::WIDTH / 2)],
        };
        let strength = |is_edge: bool| if is_edge { self.strength } else { 0 };
        patch.scores = places(rect.height, rect.width).flat_map(scores).collect();
        patch.across = places(rect.height, rect.width + 1).map(|(y, x)| strength(x > 0 && is_inside(y, x))).collect();
        patch.along = places(rect.height + 1, rect.width).map(|(y, x)| strength(y > 0 && is_inside(y, x))).collect();
        Ok(())
    }
}

#[test]
fn a_blank_gets_the_label_that_wins_by_a_fifth() -> Result<(), InputError> {
    for (strength, winner) in [(83, 2), (125, 1)] {
        let labeling = Bay::labeling(0, strength)?;
        let labels = labeling.assemble(Lockstep::run(&labeling)?.best_outputs());
        let far_half = labels.chunks(Bay::WIDTH as usize).flat_map(|row| &row[110..]);
        assert!(far_half.into_iter().all(|&label| label == winner), "at a strength of {strength}");
    }
    Ok(())
}

/// The larger grid has 1,600 tiles, and its tree one more level.
#[test]
fn an_area_is_solved_alike_in_a_grid_of_any_size() -> Result<(), InputError> {
    let corner = |side| {
        let labeling = Bay::labeling(side, 83)?;
        let job = Lockstep::run(&labeling)?;
        let record = job.records()[labeling.tiling().at(1, 3).0 as usize].clone();
        Ok::<_, InputError>((job.decisions().len(), record))
    };
    assert!(corner(320)? == corner(1600)?);
    Ok(())
}

#[test]
fn the_level_of_compression_changes_no_answer() -> Result<(), InputError> {
    let answer_at = |level| {
        codec::set_compression_level(level);
        let labeling = Bay::labeling(0, 83)?;
        let job = Lockstep::run(&labeling)?;
        let reports: Vec<_> = job.decisions().iter().map(|decision| decision.report.clone()).collect();
        let borders = job.records().iter().flat_map(|record| &record.borders);
        let ends: Vec<_> =
            borders.map(|border| codec::decompress(&codec::decode::<Border>(border).seam.pixels)).collect();
        Ok::<_, InputError>((reports, ends))
    };
    assert!(answer_at(-1000)? == answer_at(19)?);
    Ok(())
}

#[test]
fn an_output_that_does_not_decode_is_an_error() -> Result<(), InputError> {
    let job = Bay::labeling(0, 83)?;
    let tile = job.tiling().at(0, 0);
    let rounds = trace(&job, 40);
    let step = |round: usize| rounds[round].0[tile.0 as usize].step.as_ref();
    let output = |round| step(round).map(|step| &step.record.output);
    let lift = (2..rounds.len()).find(|&round| output(round).is_some_and(|now| Some(now) != output(1)));
    let lift = lift.expect("the bay is lifted");

    let Step { record, state, .. } = (1..lift).rev().find_map(step).expect("it has had a visit");
    let inbox = &rounds[lift].0[tile.0 as usize].inbox;
    let partial_sums = &job.partial_sums(tile, record, inbox);
    let record = &Record { output: record.output.iter().map(|byte| !byte).collect(), ..record.clone() };
    let turn = Turn { tile, round: lift as Round, directive: &[], record, state, inbox, partial_sums };
    assert!(matches!(job.advance(turn), Err(InputError::Changed(_))));
    Ok(())
}

/// An audit relies on this.
#[test]
fn a_late_directive_tells_all_the_earlier_ones() -> Result<(), InputError> {
    // The same sums in every round are those of tiles that all sleep with the gap open.
    let sums = PartialSums { energy: 2 << 30, bound: 1 << 30, ..PartialSums::default() };
    let job = Bay::labeling(0, 83)?;
    let mut decision = Decision::default();
    let mut told = vec![Directive::default(); job.lag() as usize];
    for round in 0..100 {
        decision = job.decide(round, &decision.controller_state, &codec::encode(&sums));
        told.push(codec::decode(&decision.directive));
    }
    let last = &told[told.len() - 1];
    assert!(last.halvings.len() == 3);
    for (round, directive) in (0..).zip(&told) {
        assert_eq!(&last.as_of(round), directive, "in round {round}");
    }
    Ok(())
}
