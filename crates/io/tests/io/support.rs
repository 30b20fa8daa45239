//! Writes `.npy` files by hand, sharing no code with the crate, and makes random models.

use std::path::Path;
use std::sync::Arc;

use fastrand::Rng;
use seamline_model::{DenseGrid, Grid, InputError, Patch, Rect, Shape};

pub fn patch(grid: &dyn Grid, rect: Rect) -> Patch {
    let mut patch = Patch::default();
    grid.read(rect, &mut patch).unwrap();
    patch
}

pub fn open(folder: impl AsRef<Path>) -> Result<Arc<dyn Grid>, InputError> {
    seamline_io::open(folder.as_ref().to_str().unwrap())
}

/// A model whose values fit any type: from `least` to 100.
pub fn random_model(rng: &mut Rng, shape: Shape, least: i16) -> DenseGrid {
    let (height, width, labels) = (shape.height as usize, shape.width as usize, shape.labels);
    let scores = (0..height * width * labels).map(|_| rng.i16(least..=100)).collect();
    let has_table = rng.bool();
    let mut draw = |count: usize| (0..count).map(|_| rng.u32(0..=100)).collect();
    let (right, down) = (draw(height * (width - 1)), draw((height - 1) * width));
    DenseGrid { shape, scores, right, down, penalty: has_table.then(|| draw(labels * labels)) }
}

pub fn random_rect(rng: &mut Rng, shape: Shape) -> Rect {
    let (top, left) = (rng.u64(..shape.height), rng.u64(..shape.width));
    let (height, width) = (rng.u64(1..=shape.height - top), rng.u64(1..=shape.width - left));
    Rect { top, left, height: height as usize, width: width as usize }
}

/// The files of a model, with NumPy's name for the type, such as `<i2`.
pub fn files_of(model: &DenseGrid, kind: &str, fortran: bool) -> Vec<(&'static str, Vec<u8>)> {
    let (height, width, labels) = (model.shape.height as usize, model.shape.width as usize, model.shape.labels);
    let mut files = vec![
        ("scores.npy", npy(kind, fortran, &[height, width, labels], &model.scores)),
        ("right.npy", npy(kind, fortran, &[height, width - 1], &model.right)),
        ("down.npy", npy(kind, fortran, &[height - 1, width], &model.down)),
    ];
    files.extend(model.penalty.as_ref().map(|table| ("penalty.npy", npy(kind, fortran, &[labels, labels], table))));
    files
}

pub fn folder_of(files: Vec<(&str, Vec<u8>)>) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    files.into_iter().for_each(|(name, bytes)| std::fs::write(folder.path().join(name), bytes).unwrap());
    folder
}

/// `values` are in C order, whatever the file's.
pub fn npy<T: Copy + Into<f64>>(kind: &str, fortran: bool, shape: &[usize], values: &[T]) -> Vec<u8> {
    let lengths: String = shape.iter().map(|length| format!("{length}, ")).collect();
    let order = if fortran { "True" } else { "False" };
    let mut bytes = with_header(&format!("{{'descr': '{kind}', 'fortran_order': {order}, 'shape': ({lengths}), }}\n"));
    for place in 0..values.len() {
        let in_c_order =
            shape.iter().fold((0, place), |(index, rest), length| (index * length + rest % length, rest / length));
        let value: f64 = values[if fortran { in_c_order.0 } else { place }].into();
        let mut encoded = match &kind[1..] {
            "f2" => half::f16::from_f64(value).to_le_bytes().to_vec(),
            "f4" => (value as f32).to_le_bytes().to_vec(),
            "f8" => value.to_le_bytes().to_vec(),
            _ => (value as i64).to_le_bytes()[..kind[2..].parse().unwrap()].to_vec(),
        };
        if kind.starts_with('>') {
            encoded.reverse();
        }
        bytes.extend(encoded);
    }
    bytes
}

pub fn with_header(text: &str) -> Vec<u8> {
    [b"\x93NUMPY\x01\x00", &(text.len() as u16).to_le_bytes()[..], text.as_bytes()].concat()
}
