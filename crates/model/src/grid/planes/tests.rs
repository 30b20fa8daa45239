use super::*;
use crate::{DenseGrid, Shape, power_of_two};

const LABELS: usize = 19;
const WHOLE: Rect = Rect { top: 0, left: 0, height: 41, width: 70 };
const SCORE_SHIFT: u32 = 10;

fn byte(y: u64, x: u64, label: usize) -> u8 {
    let noise = (y * 7919 + x * 104_729 + label as u64 * 1_299_709).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
    if (y / 9 + x / 21 + label as u64).is_multiple_of(5) || label == 3 { noise as u8 | 1 } else { 0 }
}

fn is_hole(y: u64, x: u64) -> bool {
    y + x < 20
}

fn logits() -> [f32; 256] {
    std::array::from_fn(|byte| crate::math::ln_f32((byte as f32).max(0.25)))
}

fn steps() -> Steps {
    Steps::fit(2.0, 0.0, f64::INFINITY)
}

fn sheet<T: Value>(rect: Rect, value: impl Fn(u8) -> T, rest: Option<T>) -> Sheet<T> {
    let mut builder = Builder::new(rect.height, rect.width, 0);
    while let Some(place) = builder.place() {
        let at = |i: usize| (rect.top + place.top + (i / SIDE) as u64, rect.left + place.left + (i % SIDE) as u64);
        for label in 0..LABELS {
            builder.add(label as Label, &std::array::from_fn(|i| value(byte(at(i).0, at(i).1, label))));
        }
        rest.into_iter().for_each(|rest| builder.add(LABELS as Label, &[rest; AREA]));
        let row = |y: usize| (0..SIDE).map(|x| u16::from(is_hole(at(y * SIDE).0, at(x).1)) << x).sum();
        builder.end_block(&std::array::from_fn(row));
    }
    builder.finish()
}

/// The same model in bytes, in floats, and in floats with a rest.
fn each_kind(rect: Rect, isa: Isa) -> [Planes; 3] {
    let table = logits();
    let bytes = Values::Bytes(sheet(rect, |byte| byte, None), ByteLogits::new(table).unwrap().into(), steps());
    let floats = sheet(rect, |byte| table[usize::from(byte)], None);
    let sparse = sheet(rect, |byte| if byte > 0 { table[usize::from(byte)] } else { f32::ABSENT }, Some(table[0]));
    [bytes, Values::Floats(floats, steps()), Values::Floats(sparse, steps())].map(|values| {
        let scores = Scores::new(LABELS, SCORE_SHIFT, values, isa);
        let mut planes = Planes { scores, ..Planes::default() };
        planes.resize_edges(rect);
        planes
    })
}

fn flat_grid() -> DenseGrid {
    let (shape, scores) = (Shape { height: 41, width: 70, labels: LABELS }, vec![0; WHOLE.area() * LABELS]);
    DenseGrid { shape, scores, right: vec![0; 41 * 69], down: vec![0; 40 * 70], penalty: None }
}

/// In units.
fn cost(y: u64, x: u64, label: usize) -> f64 {
    static LOGITS: std::sync::LazyLock<[f32; 256]> = std::sync::LazyLock::new(logits);
    let logit = |label| f64::from(LOGITS[usize::from(byte(y, x, label))]);
    match () {
        _ if y >= WHOLE.bottom() || x >= WHOLE.right() => 0.0,
        _ if is_hole(y, x) => [0.0, f64::INFINITY][usize::from(label > 0)],
        _ => ((0..LABELS).map(logit).fold(f64::MIN, f64::max) - logit(label)) * steps().in_one() * 1024.0,
    }
}

#[test]
fn costs_are_the_exact_ones_rounded_down_in_any_type_and_instruction_set() {
    for (isa, shift) in Isa::available().into_iter().flat_map(|isa| [(isa, -3), (isa, 7), (isa, 10)]) {
        for planes in each_kind(WHOLE, isa) {
            let costs = planes.costs(shift, isa);
            for place in blocks_of(WHOLE.height, WHOLE.width) {
                let block = costs.block(place.top as usize / SIDE, place.left as usize / SIDE);
                let wanted = |i: usize, label| {
                    cost(place.top + (i / SIDE) as u64, place.left + (i % SIDE) as u64, label) * power_of_two(-shift)
                };
                let (mut narrow, mut wide, mut best) = ([0; 2 * AREA], [0; AREA], [0; AREA]);
                for label in 0..LABELS {
                    block.write(label as Label, &mut narrow, 2 * SIDE);
                    block.write_wide(label as Label, &mut wide, SIDE);
                    let mut low_bits = [[0; AREA]];
                    block.write_low_bits(&[label as Label], &mut low_bits);
                    assert_eq!(low_bits, [wide.map(|cost| cost as u16)]);
                    assert!((0..AREA).all(|i| narrow[i + i / SIDE * SIDE] == wanted(i, label) as u16));
                    assert!((0..AREA).all(|i| wide[i] == wanted(i, label) as u32));
                }
                for limit in [1, 3000, 40_000] {
                    let mut is_contender = [false; LABELS];
                    block.contenders(&costs.limit(limit), &mut is_contender);
                    let own = || (0..AREA).filter(|i| i / SIDE < place.height && i % SIDE < place.width);
                    assert!((0..LABELS).all(|it| is_contender[it] || own().all(|i| wanted(i, it) >= limit.into())));
                }
                block.write_best(&mut best, SIDE);
                assert!((0..AREA).all(|i| (0..LABELS).find(|&label| wanted(i, label) == 0.0) == Some(best[i].into())));
                for named in [&[3, 4][..], block.labels()] {
                    block.write_rest(named, &mut narrow, SIDE);
                    let rest = || (0..LABELS).filter(|&label| !named.contains(&(label as Label)));
                    assert!((0..AREA).all(|i| narrow[i] == rest().map(|it| wanted(i, it) as u16).min().unwrap_or(!0)));
                }
            }
        }
    }
}

#[test]
fn a_slanted_part_has_those_costs_too_and_so_have_transposed_planes() {
    for (isa, is_transposed) in Isa::available().into_iter().flat_map(|isa| [(isa, false), (isa, true)]) {
        for planes in each_kind(WHOLE, isa) {
            let planes = if is_transposed { planes.transposed() } else { planes };
            let (costs, mut canvas, mut words) = (planes.costs(7, isa), Canvas::default(), [0; SLANT * SLANT]);
            for (top, left) in [(0, 35), (0, -7), (32, 3), (0, 61), (32, 40)] {
                let slanted = Slanted::new(&costs, (top, left), &mut canvas);
                let wanted = |i: usize, label| {
                    let (y, x) =
                        ((top + i / SLANT) as u64, (left + (i % SLANT) as isize - (i / SLANT) as isize) as u64);
                    (if is_transposed { cost(x, y, label) } else { cost(y, x, label) } * power_of_two(-7)) as u16
                };
                for label in [0, 3, 7] {
                    slanted.write(label as Label, &mut canvas, &mut words);
                    assert!(words.into_iter().enumerate().all(|(i, word)| word == wanted(i, label)));
                }
                slanted.write_rest(&[0, 1, 2, 3], &mut canvas, &mut words);
                assert!((0..words.len()).all(|i| Some(words[i]) == (4..LABELS).map(|label| wanted(i, label)).min()));
            }
        }
    }
}

#[test]
fn transposed_edges_join_the_same_pixels() {
    let [mut planes, ..] = each_kind(WHOLE, Isa::best());
    planes.across.iter_mut().chain(&mut planes.along).zip(0..).for_each(|(edge, number)| *edge = number);
    let (turned, Rect { height, width, .. }) = (planes.clone().transposed(), WHOLE);
    for (y, x) in (0..height).flat_map(|y| (0..width).map(move |x| (y, x))) {
        assert_eq!(turned.across[x * (height + 1) + y + 1], planes.along[(y + 1) * width + x]);
        assert_eq!(turned.along[(x + 1) * height + y], planes.across[y * (width + 1) + x + 1]);
    }
    assert_eq!(turned.transposed().hash(), planes.hash());
}

#[test]
fn a_labeling_is_scored_on_the_values_and_patches_never_cost_more() {
    let pixels = || (0..WHOLE.bottom()).flat_map(|y| (0..WHOLE.right()).map(move |x| (y, x)));
    let labels: Vec<_> = pixels().map(|(y, x)| if is_hole(y, x) { 0 } else { (y + x / 40) as u8 % 19 }).collect();
    let exact: u64 = pixels().zip(&labels).map(|((y, x), &label)| cost(y, x, label.into()).ceil() as u64).sum();
    for planes in Isa::available().into_iter().flat_map(|isa| each_kind(WHOLE, isa)) {
        assert_eq!(planes.cost_of(&labels, WHOLE.width), exact);
        assert!(planes.scores.holes().into_iter().eq(pixels().map(|(y, x)| is_hole(y, x))));
        let (mut patch, table) = (Patch::default(), logits());
        planes.into_patch(&mut patch);
        for ((y, x), scores) in pixels().zip(patch.scores.chunks(LABELS)).filter(|&((y, x), _)| !is_hole(y, x)) {
            let mut wanted = [0; LABELS];
            steps().round(&std::array::from_fn::<_, LABELS, _>(|it| table[usize::from(byte(y, x, it))]), &mut wanted);
            assert_eq!(scores, wanted);
        }
        assert_eq!(patch.scores[..3], [TOP, i16::MIN, i16::MIN]);
    }
}

#[test]
fn planes_are_the_same_however_they_were_cut_or_stored() {
    let grid = flat_grid();
    let cuts = [(0, 0, 23, 37), (0, 37, 23, 33), (23, 0, 18, 70)].map(|(top, left, height, width)| Rect {
        top,
        left,
        height,
        width,
    });
    let parts = cuts.map(|rect| each_kind(rect, Isa::best()));
    for (rect, kind) in
        [WHOLE, Rect { top: 5, left: 16, height: 35, width: 33 }].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
    {
        let (mut gathered, mut bytes) = (Planes::default(), Vec::new());
        gathered.gather(rect, &[0, 1, 2].map(|i| (cuts[i], &parts[i][kind]))).unwrap();
        assert_eq!(gathered.hash(), each_kind(rect, Isa::best())[kind].hash());
        gathered.encode(&mut bytes);
        assert_eq!(Planes::decode(&mut &bytes[..], &grid, rect, Isa::best()).unwrap().hash(), gathered.hash());
        assert!(Planes::decode(&mut &bytes[..bytes.len() - 1], &grid, rect, Isa::best()).is_none());
    }
}

/// The earlier class of a pixel, and what it pays for another.
fn earlier(y: u64, x: u64) -> (Label, f32) {
    let is_known = !is_hole(y, x) && (x < 45 || y.is_multiple_of(7));
    (((y / 5 + x / 11) % LABELS as u64) as Label, if is_known { [0.4, 30.0][x as usize % 2] } else { 0.0 })
}

fn with_terms(rect: Rect, isa: Isa, biases: &[f32]) -> [Planes; 3] {
    let pixels = (rect.top..rect.bottom()).flat_map(|y| (rect.left..rect.right()).map(move |x| earlier(y, x)));
    let (classes, amounts): (Vec<_>, Vec<_>) = pixels.unzip();
    each_kind(rect, isa).map(|mut planes| {
        let preferences = Sheet::of_preferences(rect, &classes, &amounts);
        planes.scores.add_terms(Biases::new(biases.to_vec()).unwrap().into(), Some(preferences)).unwrap();
        planes
    })
}

/// The same model with its terms added into a plane of floats for every label.
fn summed_plainly(biases: &[f32]) -> Planes {
    let (mut builder, table) = (Builder::new(WHOLE.height, WHOLE.width, 0), logits());
    while let Some(place) = builder.place() {
        let at = |i: usize| (place.top + (i / SIDE) as u64, place.left + (i % SIDE) as u64);
        for (label, bias) in biases.iter().enumerate() {
            let sum = |(y, x)| {
                let (class, cost) = earlier(y, x);
                table[usize::from(byte(y, x, label))] + bias - if usize::from(class) == label { 0.0 } else { cost }
            };
            builder.add(label as Label, &std::array::from_fn(|i| sum(at(i))));
        }
        let row = |y: usize| (0..SIDE).map(|x| u16::from(is_hole(at(y * SIDE).0, at(x).1)) << x).sum();
        builder.end_block(&std::array::from_fn(row));
    }
    let mut planes = each_kind(WHOLE, Isa::best())[1].clone();
    planes.scores.values = Values::Floats(builder.finish(), steps());
    planes
}

/// All that a reader can learn of some planes, but for the contenders, which are checked here.
fn all_forms(planes: Planes, isa: Isa) -> impl PartialEq {
    let (costs, mut words, mut bests) = (planes.costs(SCORE_SHIFT as i32, isa), Vec::new(), Vec::new());
    for place in blocks_of(WHOLE.height, WHOLE.width) {
        let block = costs.block(place.top as usize / SIDE, place.left as usize / SIDE);
        let (mut own, mut rest, mut best, mut is_contender) = ([0; AREA], [0; AREA], [0; AREA], [false; LABELS]);
        block.contenders(&costs.limit(3000), &mut is_contender);
        block.write_rest(block.labels(), &mut rest, SIDE);
        for label in 0..LABELS as Label {
            block.write(label, &mut own, SIDE);
            let is_far = |i: usize| own[i] >= 3000 || i / SIDE >= place.height || i % SIDE >= place.width;
            assert!(is_contender[usize::from(label)] || (0..AREA).all(is_far));
            assert!(block.labels().contains(&label) || own == rest);
            words.push(own);
            block.write_rest(&Vec::from_iter(label / 2..=label), &mut own, SIDE);
            words.push(own);
        }
        block.write_best(&mut best, SIDE);
        bests.push(best);
    }
    let labels =
        Vec::from_iter((0..WHOLE.area()).map(|i| if i < 20 * WHOLE.width { 0 } else { (i / 23 % LABELS) as Label }));
    let runs = Vec::from_iter((0..LABELS as Label).map(|label| planes.scores.cost_of_run(30, 3..69, label, 9000.0)));
    let (cost, mut patch) = (planes.cost_of(&labels, WHOLE.width), Patch::default());
    planes.clone().into_patch(&mut patch);
    (words, bests, runs, cost, patch)
}

#[test]
fn terms_beside_the_values_give_the_bits_of_their_sums_however_they_were_cut_or_stored() {
    let few: [f32; LABELS] = std::array::from_fn(|label| [0.0, 0.7, 0.0, 0.0, -2.0, 0.0, 9.0][label % 7]);
    let all: [f32; LABELS] = std::array::from_fn(|label| (label * 7 % LABELS) as f32 * 0.37 - 3.0);
    let cuts = [Rect { height: 23, ..WHOLE }, Rect { top: 23, height: 18, ..WHOLE }];
    for (isa, biases) in Isa::available().into_iter().flat_map(|isa| [[0.0; LABELS], few, all].map(|it| (isa, it))) {
        let (parts, pins) = (cuts.map(|rect| with_terms(rect, isa, &biases)), [(25 * WHOLE.width + 18, 7)]);
        for (kind, whole) in with_terms(WHOLE, isa, &biases).into_iter().enumerate() {
            let (mut gathered, mut bytes, mut plain) = (Planes::default(), Vec::new(), summed_plainly(&biases));
            gathered.gather(WHOLE, &[0, 1].map(|i| (cuts[i], &parts[i][kind]))).unwrap();
            gathered.encode(&mut bytes);
            let mut decoded = Planes::decode(&mut &bytes[..], &flat_grid(), WHOLE, isa).unwrap();
            assert_eq!(decoded.hash(), whole.hash());
            decoded.scores.score_shift = SCORE_SHIFT;
            assert!(all_forms(whole, isa) == all_forms(plain.clone(), isa));
            decoded.scores.rise();
            [&mut decoded, &mut plain].into_iter().for_each(|planes| planes.scores.pin(&pins));
            assert!(all_forms(decoded, isa) == all_forms(plain, isa));
        }
    }
}

#[test]
fn a_pinned_pixel_allows_only_its_label() {
    for mut planes in each_kind(WHOLE, Isa::best()) {
        planes.scores.pin(&[(17 * WHOLE.width + 18, 7)]);
        let (costs, mut words) = (planes.costs(10, Isa::best()), [0; AREA]);
        for label in 0..LABELS {
            costs.block(1, 1).write(label as Label, &mut words, SIDE);
            assert_eq!(
                words[SIDE + 2..][..2],
                [if label == 7 { 0 } else { !0 }, (cost(17, 19, label) / 1024.0) as u16]
            );
        }
    }
}

#[test]
fn dense_scores_pass_through_planes_unchanged() {
    let mut grid = flat_grid();
    grid.scores.iter_mut().zip(0u32..).for_each(|(score, i)| *score = (i.wrapping_mul(2_654_435_761) >> 16) as i16);
    grid.right.iter_mut().chain(&mut grid.down).zip(0..).for_each(|(strength, i)| *strength = i % 100);
    let rect = Rect { top: 3, left: 1, height: 38, width: 69 };
    let (mut planes, mut wanted, mut found, mut words) =
        (Planes::default(), Patch::default(), Patch::default(), [0; AREA]);
    grid.read(rect, &mut wanted).unwrap();
    grid.planes(rect, &mut planes).unwrap();
    let bests = || wanted.scores.chunks(LABELS).map(|scores| i64::from(*scores.iter().max().unwrap()));
    let costs = || bests().zip(wanted.scores.chunks(LABELS)).map(|(best, scores)| (best - i64::from(scores[5])) as u64);
    assert_eq!(planes.ceiling(), bests().sum::<i64>());
    assert_eq!(planes.cost_of(&vec![5; rect.area()], rect.width), costs().sum::<u64>());
    planes.costs(-1, Isa::best()).block(0, 0).write(5, &mut words, SIDE);
    assert!(costs().zip(&words[..SIDE]).all(|(cost, &word)| (2 * cost).min(65535) == u64::from(word)));
    planes.into_patch(&mut found);
    assert!(found == wanted);
}

#[test]
fn rounded_scores_keep_their_costs_beyond_the_knee() {
    for steps in [0.0, 0.01].map(|temperature| Steps::fit(0.05, temperature, f64::INFINITY)) {
        let (values, mut scores, mut builder) = ([0.0, -0.1, -3.0, -20.0], [0; 4], Builder::new(1, 1, 4));
        steps.round(&values, &mut scores);
        builder.add_row(&scores, (1, 1), None);
        let words = Values::Words(builder.finish(), steps.remainders(false));
        let scores = Scores::new(4, SCORE_SHIFT, words, Isa::best());
        let (planes, mut wide) = (Planes { scores, ..Planes::default() }, [0; AREA]);
        for (label, value) in values.into_iter().enumerate() {
            planes.costs(SCORE_SHIFT as i32, Isa::best()).block(0, 0).write_wide(label as Label, &mut wide, SIDE);
            assert!((0.0..0.004).contains(&(-f64::from(value) - f64::from(wide[0]) / steps.in_one())));
        }
    }
}
