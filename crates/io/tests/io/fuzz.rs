//! Damages valid input at random. The reader must refuse it with a message, or give a model that keeps the contract.
//!
//! For a longer run: `SEAMLINE_FUZZ_SEEDS=0..5000000 cargo test -p seamline-io fuzz`. A failure names its seed.

use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::sync::Arc;

use fastrand::Rng;
use seamline_io::{Blob, Files, Folder, Mosaic};
use seamline_model::{EDGE_COST_MAX, EDGE_UNITS_MAX, Grid, InputError, LABELS_MAX, Rect, Shape};

use crate::support::{files_of, patch, random_model, random_rect, with_header};

const KINDS: &[&str] = &["<i2", "<i2", ">i2", "|u1", "<i4", ">u8", "<f2", "<f4", ">f8"];

#[rustfmt::skip]
const WORDS: &[&str] = &[
    "0", "1", "-1", "257", "1048576", "4294967295", "1099511627776", "18446744073709551615", "18446744073709551616",
    "1e999", "0x10", "1+1", "3j", "True", "False", "None", "''", "b'x'", "'\\N{x}'", "'\\U99999999'", "'\\777'", "é",
    "(", ")", "[", "{", "}", ",", ":", "'", "\n", "\0", "((((((((((((((((((((((((((((((((((((((((", "------------1",
    "f2", "f4", "f8", "f16", "i1", "i8", "b1", "c8", "O", "U9999999999999999999", "V0", "M8[s]", "m8[", "|", ">",
    "descr", "shape", "x", "=", ",seed=", ",noise=", ",top=", ",left=",
];

struct Memory(Vec<(&'static str, Vec<u8>)>);

struct MemoryBlob(&'static str, Vec<u8>);

impl Files for Memory {
    fn open(&self, name: &str) -> Result<Option<Arc<dyn Blob>>, InputError> {
        let file = self.0.iter().find(|file| file.0 == name);
        Ok(file.map(|(name, bytes)| Arc::new(MemoryBlob(name, bytes.clone())) as _))
    }
}

impl Blob for MemoryBlob {
    fn name(&self) -> &str {
        self.0
    }

    fn size(&self) -> u64 {
        self.1.len() as u64
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), InputError> {
        into.copy_from_slice(&self.1[offset as usize..][..into.len()]);
        Ok(())
    }
}

/// Swaps a run of letters and digits for one of the words, or inserts one.
fn reword(rng: &mut Rng, text: &mut Vec<u8>) {
    let start = rng.usize(..=text.len());
    let run = if rng.u8(..4) == 0 { 0 } else { text[start..].iter().take_while(|b| b.is_ascii_alphanumeric()).count() };
    text.splice(start..start + run, rng.choice(WORDS).unwrap().bytes());
}

/// Swaps a number for one near a power of two. Unlike most damage, this gets past the parsers.
fn renumber(rng: &mut Rng, text: &mut Vec<u8>) {
    let digits: Vec<usize> = (0..text.len()).filter(|&place| text[place].is_ascii_digit()).collect();
    let Some(start) = rng.choice(digits) else { return };
    let run = text[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    text.splice(start..start + run, ((1u128 << rng.u8(..66)) + rng.u128(..3) - 1).to_string().bytes());
}

fn edit(rng: &mut Rng, text: &mut Vec<u8>) {
    if rng.bool() { reword(rng, text) } else { renumber(rng, text) }
}

fn damage(rng: &mut Rng, file: &mut Vec<u8>) {
    let text_end = file.iter().skip(10).position(|&byte| byte == b'\n').map(|length| 10 + length + 1);
    let place = rng.usize(..=file.len());
    match (rng.u8(..10), text_end) {
        (0, _) => file.truncate(place),
        (1, _) => file.insert(place, rng.u8(..)),
        (2, _) => file.iter_mut().skip(rng.usize(..12)).take(1).for_each(|byte| *byte = rng.u8(..4)),
        (3..6, Some(end)) => {
            let mut text = file[10..end].to_vec();
            edit(rng, &mut text);
            file.splice(..end, with_header(&String::from_utf8_lossy(&text)));
        }
        (6..9, Some(end)) => file.iter_mut().skip(end.max(place)).take(2).for_each(|byte| *byte = rng.u8(..)),
        _ => file.iter_mut().skip(place).take(rng.usize(1..4)).for_each(|byte| *byte = rng.u8(..)),
    }
}

fn assert_keeps_the_contract(grid: &dyn Grid, rect: Rect) {
    let (shape, patch) = (grid.shape(), patch(grid, rect));
    assert!(shape.pixels() > 0 && (2..=LABELS_MAX).contains(&shape.labels));
    assert_eq!(patch.scores.len(), rect.area() * shape.labels);
    assert!(patch.across.iter().chain(&patch.along).all(|&strength| strength <= grid.strength_max()));
    let penalty_max = grid.penalty().map_or(1, |table| *table.iter().max().unwrap());
    let cost_max = if grid.score_shift() > 0 { EDGE_UNITS_MAX } else { EDGE_COST_MAX };
    assert!(u64::from(grid.strength_max()) * u64::from(penalty_max) <= u64::from(cost_max));
}

/// Runs a case for each seed. It says whether its input was accepted, and both outcomes must be common.
fn fuzz(case: impl Fn(&mut Rng) -> bool + RefUnwindSafe) {
    let seeds = std::env::var("SEAMLINE_FUZZ_SEEDS").unwrap_or("0..20000".to_owned());
    let seeds: Range<u64> = seeds.split_once("..").map(|(a, b)| a.parse().unwrap()..b.parse().unwrap()).unwrap();
    let run = |&seed: &u64| catch_unwind(|| case(&mut Rng::with_seed(seed))).unwrap_or_else(|_| panic!("seed {seed}"));
    let (accepted, all) = (seeds.clone().filter(run).count(), seeds.count());
    eprintln!("{accepted} of {all} accepted");
    assert!(all < 1000 || (all / 50..all - all / 50).contains(&accepted));
}

#[test]
fn damaged_folders() {
    fuzz(|rng| {
        let shape = Shape { height: rng.u64(1..7), width: rng.u64(1..7), labels: rng.usize(2..6) };
        let mut files = files_of(&random_model(rng, shape, 0), rng.choice(KINDS).unwrap(), rng.bool());
        let victim = rng.usize(..files.len());
        (0..rng.u8(1..4)).for_each(|_| damage(rng, &mut files[victim].1));
        let files = Memory(files);
        match Folder::describe("model", &files, Default::default()) {
            Ok(folder) => {
                let grid = folder.open(&files).unwrap();
                assert_keeps_the_contract(&*grid, folder.shape.rect());
                assert_keeps_the_contract(&*grid, random_rect(rng, folder.shape));
                true
            }
            Err(InputError::Invalid(message)) => {
                assert!(message.contains(".npy") && message.contains("; ") && !message.contains('\n'), "{message}");
                false
            }
            Err(other) => panic!("{other:?}"),
        }
    });
}

#[test]
fn damaged_names_of_mosaics() {
    fuzz(|rng| {
        let mut name = b"mosaic:40x30,seed=7,noise=14,top=5,left=6".to_vec();
        (0..rng.u8(1..3)).for_each(|_| edit(rng, &mut name));
        let Ok(mosaic) = String::from_utf8_lossy(&name).parse::<Mosaic>() else { return false };
        assert_eq!(mosaic.to_string().parse(), Ok(mosaic));
        let last_pixel = Rect { top: mosaic.height - 1, left: mosaic.width - 1, height: 1, width: 1 };
        assert_keeps_the_contract(&*mosaic.open().unwrap(), last_pixel);
        true
    });
}
