//! Results appear whole or not at all.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::Path;

use fastrand::Rng;
use seamline_io::{CodeTable, LabelFile, OutputError};
use seamline_model::{Label, Rect, Shape, Tiling};

fn label(y: u64, x: u64) -> Label {
    (y * 31 + x * 7 + y * x) as Label
}

fn labels(rect: Rect, step: usize) -> Vec<Label> {
    let row = |y| (rect.left..rect.right()).step_by(step).map(move |x| label(y, x));
    (rect.top..rect.bottom()).step_by(step).flat_map(row).collect()
}

/// Writes a window from whole tiles, and returns the file's step.
fn write(path: &Path, window: Rect, edge: u64, shuffled: bool) -> usize {
    let tiling =
        Tiling::new(Shape { height: window.bottom() + 3, width: window.right() + 3, labels: 256 }, edge).unwrap();
    let mut tiles: Vec<Rect> = tiling.covering(window).map(|tile| tiling.rect(tile)).collect();
    if shuffled {
        Rng::with_seed(1).shuffle(&mut tiles);
    }
    let _ = fs::remove_file(path);
    let mut file = LabelFile::create(path, window, CodeTable::new(&[])).unwrap();
    tiles.into_iter().for_each(|tile| file.write(tile, &labels(tile, 1)).unwrap());
    let step = file.step();
    file.finish().unwrap().publish_in_new_folder().unwrap();
    step
}

fn names_in(folder: impl AsRef<Path>) -> Vec<String> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn tiles_in_any_order_give_the_window_as_an_array() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("labels.npy");
    for (top, left, height, width, edge) in [(0, 0, 1, 1, 9), (5, 18, 61, 47, 8), (0, 0, 300, 20_000, 256)] {
        for shuffled in [false, true] {
            let window = Rect { top, left, height, width };
            write(&path, window, edge, shuffled);
            let array = npyz::NpyFile::new(BufReader::new(File::open(&path).unwrap())).unwrap();
            assert_eq!(array.shape(), [height as u64, width as u64]);
            assert!(array.into_vec::<u8>().unwrap() == labels(window, 1), "{window:?}");
        }
    }
    assert_eq!(names_in(&folder), ["labels.npy"]);
}

#[test]
fn a_picture_holds_the_labels_and_is_thinned_out_if_huge() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("labels.png");
    for (height, width, step) in [(61, 47, 1), (10, 70_001, 3), (4099, 4100, 2)] {
        let window = Rect { top: 5, left: 18, height, width };
        assert_eq!(write(&path, window, 37, true), step);
        let mut picture = png::Decoder::new(BufReader::new(File::open(&path).unwrap())).read_info().unwrap();
        let mut pixels = vec![0; picture.output_buffer_size().unwrap()];
        assert_eq!(picture.next_frame(&mut pixels).unwrap().width as usize, width.div_ceil(step));
        assert!(pixels == labels(window, step), "{window:?}");
    }
}

#[test]
fn nothing_shows_until_a_file_is_published() {
    let folder = tempfile::tempdir().unwrap();
    let (path, window) = (folder.path().join("labels.npy"), Rect { top: 0, left: 0, height: 9, width: 9 });
    fs::write(&path, "old").unwrap();
    let mut file = LabelFile::create(&path, window, CodeTable::new(&[])).unwrap();
    file.write(window, &labels(window, 1)).unwrap();
    let finished = file.finish().unwrap();
    assert_eq!(names_in(&folder), ["labels.npy"]);
    drop(finished);
    assert_eq!(fs::read(&path).unwrap(), b"old");
}

#[test]
fn an_output_larger_than_its_disk_is_refused_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let window = Rect { top: 0, left: 0, height: 1 << 30, width: 1 << 30 };
    let refusal = LabelFile::create(&folder.path().join("labels.npy"), window, CodeTable::new(&[])).err();
    assert!(matches!(refusal, Some(OutputError::NoRoom { needed, .. }) if needed.0 > 1 << 60));
}
