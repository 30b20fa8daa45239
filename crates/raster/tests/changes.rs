//! A raster that changes under a job. The formats themselves are tested against GDAL and xarray, in tests/maps.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use seamline_model::{InputError, Pixels, Rect};
use seamline_publish::{Draft, Log, Terms};
use seamline_raster::{Content, MapDraft, Output, Product, Provenance, Raster};

const ALL: Rect = Rect { top: 0, left: 0, height: 3, width: 1500 };

fn write(path: &Path, label: u8) {
    let (georef, legend) = Default::default();
    let product = Product { height: 3, width: 1500, content: Content::Labels(9), has_holes: false, georef, legend };
    let mut draft = Draft::new(Log::read(path).unwrap(), Terms::default());
    draft.claim(draft.log.position()).unwrap();
    let mut map = MapDraft::new(Output::named(path.to_str().unwrap(), product).unwrap(), draft).unwrap();
    map.begin().unwrap();
    map.write_whole(&vec![label; ALL.area()]).unwrap();
    map.draft.commit(&map.prepare(&Provenance::new()).unwrap(), &|_| Ok(())).unwrap();
}

/// The last file under `path` that holds pixels.
fn victim(path: &Path) -> std::path::PathBuf {
    let Ok(entries) = path.read_dir() else { return path.into() };
    victim(&entries.map(|entry| entry.unwrap().path()).max().unwrap())
}

#[test]
fn a_file_that_is_written_to_is_noticed_before_its_values_are_used() {
    for (name, holder) in [("a.tif", "a.tif"), ("a.vrt", "a.vrt.pieces"), ("a.zarr", "a.zarr")] {
        let folder = tempfile::tempdir().unwrap();
        write(&folder.path().join(name), 7);
        let raster = Raster::describe(folder.path().join(name).to_str().unwrap()).unwrap();
        let (early, late, mut pixels) = (raster.open().unwrap(), raster.open().unwrap(), Pixels::default());
        early.read(ALL, &mut pixels).unwrap();
        assert!(pixels.values.iter().all(|&value| value == 7.0));

        let file = File::options().write(true).open(victim(&folder.path().join(holder))).unwrap();
        file.set_modified(SystemTime::now() + Duration::from_secs(5)).unwrap();
        assert!(matches!(late.read(ALL, &mut pixels), Err(InputError::Changed(_))), "{name}");
        let again = raster.open().and_then(|image| image.read(ALL, &mut pixels));
        assert!(matches!(again, Err(InputError::Changed(_))), "{name}");
    }
}

/// H108. One machine's mount is gone, and later back. Other machines can go on meanwhile, unless the input has changed.
#[test]
fn a_raster_that_is_out_of_sight_has_not_changed() {
    for name in ["a.tif", "a.vrt", "a.zarr"] {
        let folder = tempfile::tempdir().unwrap();
        let [mount, aside] = ["mount", "aside"].map(|name| folder.path().join(name));
        std::fs::create_dir(&mount).unwrap();
        write(&mount.join(name), 7);
        let raster = Raster::describe(mount.join(name).to_str().unwrap()).unwrap();
        let (image, mut pixels) = (raster.open().unwrap(), Pixels::default());

        std::fs::rename(&mount, &aside).unwrap();
        std::fs::create_dir(&mount).unwrap();
        let reopened = raster.open().and_then(|image| image.read(ALL, &mut pixels));
        assert!(matches!(reopened, Err(InputError::Unreadable(_))), "{name}: {reopened:?}");
        let read = image.read(ALL, &mut pixels);
        assert!(matches!(read, Ok(()) | Err(InputError::Unreadable(_))), "{name}: {read:?}");

        std::fs::rename(&aside, &mount).unwrap();
        image.read(ALL, &mut pixels).unwrap();
        assert!(pixels.values.iter().all(|&value| value == 7.0));
    }
}

/// F1.
#[test]
fn a_zarr_that_has_lost_only_a_chunk_has_changed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.zarr");
    write(&path, 7);
    let image = Raster::describe(path.to_str().unwrap()).unwrap().open().unwrap();
    std::fs::remove_file(victim(&path.join("labels"))).unwrap();
    assert!(matches!(image.read(ALL, &mut Pixels::default()), Err(InputError::Changed(_))));
}

/// A description that has been sent somewhere without its blobs.
#[test]
fn a_manifest_that_is_lost_is_made_again_and_differs_only_where_the_raster_does() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.zarr");
    let array = serde_json::json!({"zarr_format": 2, "shape": [16, 256], "chunks": [1, 1], "dtype": "|u1",
        "fill_value": 0, "order": "C", "compressor": null, "filters": null});
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join(".zarray"), array.to_string()).unwrap();
    let write = |chunk: u64, seconds: u64| {
        let mut file = File::create(path.join(format!("{}.{}", chunk / 256, chunk % 256))).unwrap();
        std::io::Write::write_all(&mut file, &[7]).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
    };
    (0..4096).for_each(|chunk| write(chunk, chunk));
    let describe = || Raster::describe(path.to_str().unwrap()).unwrap();
    let blobs = |raster: &Raster| Vec::from_iter(raster.inputs().manifests()[0].blobs().map(String::from));
    let sent: Raster = serde_json::from_str(&serde_json::to_string(&describe()).unwrap()).unwrap();

    write(255, 9999);
    let (before, after) = (blobs(&sent), blobs(&describe()));
    assert!(before.len() == 2 && before[0] == after[0] && before[1] != after[1]);
    let (image, mut pixels) = (sent.open().unwrap(), Pixels::default());
    image.read(Rect { top: 0, left: 0, height: 16, width: 128 }, &mut pixels).unwrap();
    assert!(pixels.values.iter().all(|&value| value == 7.0));
    assert!(image.read(Rect { top: 0, left: 255, height: 1, width: 1 }, &mut pixels).is_err());
}
