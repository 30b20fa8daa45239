//! A tile that knows the edges which leave it reads only its own files.

use std::fs;

use seamline_io::Purpose;
use seamline_model::planes::Rim;
use seamline_model::{Isa, Planes, Rect};
use seamline_raster::{Guide, Legend, Raster, ScoreKind, Scored};

#[test]
fn planes_with_a_known_rim_are_the_same_and_need_no_neighbours_chunk() {
    let folder = tempfile::tempdir().unwrap();
    let [scores, guide] = ["scores.zarr", "guide.zarr"].map(|name| folder.path().join(name).display().to_string());
    let chunk = |array: &str, number: u32| format!("{array}/0.{}.{}", number / 3, number % 3);
    for array in [&scores, &guide] {
        let metadata = r#"{"zarr_format": 2, "shape": [2, 432, 480], "chunks": [2, 144, 160], "dtype": "|u1",
            "order": "C", "compressor": null, "filters": null, "fill_value": 0}"#;
        fs::create_dir(array).unwrap();
        fs::write(format!("{array}/.zarray"), metadata).unwrap();
        fs::write(format!("{array}/.zattrs"), r#"{"_ARRAY_DIMENSIONS": ["band", "y", "x"]}"#).unwrap();
        for number in 0..9 {
            // One pixel in sixteen is a hole.
            let value =
                |i: u32| blake3::hash(format!("{} {i}", array.len() as u32 + number).as_bytes()).as_bytes()[0] & 0xc0;
            fs::write(chunk(array, number), Vec::from_iter((0..2 * 144 * 160).map(value))).unwrap();
        }
    }
    let open = || {
        let raster = ScoreKind::Probabilities.take(Raster::describe(&scores)?, None, true)?;
        let guide = Guide::describe(Raster::describe(&guide)?, 1.0)?;
        let scored = Scored::describe(raster, ScoreKind::Probabilities, 2.0, Legend::default(), Some(guide))?;
        scored.scaled_for(Purpose::default())?.open(Isa::best())
    };
    let (tile, grid) = (Rect { top: 144, left: 160, height: 144, width: 160 }, open().unwrap());
    let whole = Planes::of(&*open().unwrap(), tile, Rim::Unknown).unwrap();
    for number in (0..9).filter(|&number| number != 4) {
        [&scores, &guide].into_iter().for_each(|array| fs::remove_file(chunk(array, number)).unwrap());
    }
    let column = |x: usize| whole.across[x..].iter().step_by(161).copied().collect();
    let rim = [column(0), whole.along[..160].into(), column(160), whole.along[144 * 160..].into()];
    assert_eq!(Planes::of(&*grid, tile, Rim::Known(rim.into())).unwrap().hash(), whole.hash());
    assert!(Planes::of(&*grid, tile, Rim::Unwanted).is_ok() && Planes::of(&*grid, tile, Rim::Unknown).is_err());
}
