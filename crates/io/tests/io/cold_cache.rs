//! A machine that needs a few tiles of a huge file must not pull in its neighbours' too.

use std::fs::{self, File};

use rustix::fs::{Advice, fadvise};
use seamline_model::Rect;

use crate::support::{open, patch};

/// What this thread has made the kernel fetch from storage.
fn bytes_fetched() -> Option<u64> {
    let counters = fs::read_to_string("/proc/thread-self/io").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
}

#[test]
fn a_tile_read_in_narrow_patches_costs_little_more_than_its_own_bytes() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mosaic = seamline_io::open("mosaic:256x1024").unwrap();
    seamline_io::export::<Box<dyn std::error::Error + Send + Sync>>(&*mosaic, folder.path(), 1, &|_| ()).unwrap();
    let grid = open(&folder).unwrap();

    for (height, width) in [(16, 256), (256, 16), (16, 16)] {
        fadvise(File::open(folder.path().join("scores.npy")).unwrap(), 0, None, Advice::DontNeed).unwrap();
        let before = bytes_fetched().unwrap_or(0);
        for top in (0..256).step_by(height) {
            for left in (256..512).step_by(width) {
                let rect = Rect { top, left, height, width };
                assert!(patch(&*grid, rect).scores == patch(&*mosaic, rect).scores);
            }
        }
        let ratio = (bytes_fetched().unwrap_or(0) - before) as f64 / f64::from(256 * 256 * 360);
        if ratio == 0.0 {
            return eprintln!("skipped: this file system does not count what it fetches");
        }
        eprintln!("{height} x {width}: {ratio:.3} times");
        assert!(ratio <= 1.2, "patches of {height} x {width} fetched {ratio} times their bytes");
    }
}
