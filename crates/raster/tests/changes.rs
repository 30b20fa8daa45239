//! A raster that changes under a job. The formats themselves are tested against GDAL and xarray, in tests/maps.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use seamline_model::{InputError, Pixels, Rect};
use seamline_raster::{Attempt, Content, Output, Prepared, Product, Provenance, Raster, stamp_of};

const ALL: Rect = Rect { top: 0, left: 0, height: 3, width: 1500 };

fn write(path: &Path, label: u8) {
    prepare(path, label, None).commit().unwrap();
}

fn prepare(path: &Path, label: u8, job: Option<u32>) -> Prepared {
    let (georef, legend) = Default::default();
    let product = Product { height: 3, width: 1500, content: Content::Labels(9), has_holes: false, georef, legend };
    let mut output = Output::join(path.to_str().unwrap(), product, Attempt::new(job)).unwrap();
    output.announce().unwrap();
    for piece in output.product.pieces() {
        let mut writer = output.piece_writer(piece).unwrap();
        for block in output.encoder(piece).add(ALL, (0, 0), &vec![label; ALL.area()]).unwrap() {
            writer.add(block).unwrap();
        }
        writer.finish().unwrap();
    }
    output.prepare(&Provenance::new()).unwrap()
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

/// S33. The leader's last look at OUT comes between these two steps.
#[test]
fn a_job_replaces_nothing_that_has_come_since_it_was_prepared() {
    for (name, file) in [("a.tif", "a.tif"), ("a.vrt", "a.vrt"), ("a.zarr", "a.zarr/.zattrs")] {
        for is_first_map in [true, false] {
            let [folder, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let [path, mine] = [&folder, &elsewhere].map(|folder| folder.path().join(name));
            write(&mine, 1);
            let file_of_mine = File::options().write(true).open(elsewhere.path().join(file)).unwrap();
            file_of_mine.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            for _ in 0..if is_first_map { 0 } else { 2 } {
                prepare(&path, 2, Some(1)).commit().unwrap();
            }
            let prepared = prepare(&path, 3, Some(1));
            let _ = std::fs::remove_dir_all(&path);
            std::fs::rename(&mine, &path).unwrap();
            assert!(prepared.commit().is_err(), "{name}");
            assert_eq!(folder.path().join(file).metadata().unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
        }
    }
}

fn set_ahead(file: &Path) {
    File::options().write(true).open(file).unwrap().set_modified(SystemTime::now() + Duration::from_secs(5)).unwrap();
}

/// F65. A part that is merely younger may come from a writer that woke late, or from before a step of the clock.
#[test]
fn a_map_gets_another_stamp_only_if_somebody_else_has_written_a_part() {
    for (name, holder) in [("a.vrt", "a.vrt.pieces"), ("a.zarr", "a.zarr/labels")] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(name);
        write(&path, 7);
        let (published, part) = (stamp_of(&path).unwrap(), victim(&folder.path().join(holder)));
        set_ahead(&part);
        assert_eq!(stamp_of(&path).unwrap(), published, "{name}");
        let mut stamps = vec![published];
        for content in ["by hand", "by hand again"] {
            std::fs::write(&part, content).unwrap();
            set_ahead(&part);
            let stamp = stamp_of(&path).unwrap();
            assert!(!stamps.contains(&stamp), "{name}");
            stamps.push(stamp);
        }
    }
}

/// F66.
#[test]
fn so_it_does_if_a_part_is_deleted_or_comes_with_an_old_time() {
    use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
    for (name, holder) in [("a.vrt", "a.vrt.pieces"), ("a.zarr", "a.zarr/labels")] {
        let [folder, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        write(&elsewhere.path().join(name), 1);
        let path = folder.path().join(name);
        write(&path, 7);
        let (published, part) = (stamp_of(&path).unwrap(), victim(&folder.path().join(holder)));

        // To give a part other rights is no edit. It is repeated until the disk's clock has moved on.
        let touch = || {
            std::fs::set_permissions(&part, std::fs::Permissions::from_mode(0o600)).unwrap();
            part.metadata().map(|found| (found.ctime(), found.ctime_nsec())).unwrap()
        };
        let first = touch();
        while touch() <= first {
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(stamp_of(&path).unwrap(), published, "{name}");

        // A part of an earlier map, corrected in place.
        let old = victim(&elsewhere.path().join(holder));
        let file = File::options().write(true).open(&old).unwrap();
        file.write_all_at(b"by hand", file.metadata().unwrap().len() / 2).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        std::fs::rename(&old, &part).unwrap();
        assert_ne!(stamp_of(&path).unwrap(), published, "{name}");

        std::fs::remove_file(&part).unwrap();
        assert_ne!(stamp_of(&path).unwrap(), published, "{name}");
    }
}

/// F65, S39. The Zarr never leaves its name, so a leader that stops at any step cannot lose it.
#[test]
fn a_job_does_not_touch_a_zarr_that_was_corrected_since_it_was_prepared() {
    use std::os::unix::fs::MetadataExt;
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.zarr");
    write(&path, 7);
    let prepared = prepare(&path, 3, Some(1));
    let chunk = victim(&path.join("labels"));
    std::fs::write(&chunk, "by hand").unwrap();
    set_ahead(&chunk);
    let last_rename = || path.metadata().map(|found| (found.ctime(), found.ctime_nsec())).unwrap();
    let before = last_rename();
    assert!(prepared.commit().is_err());
    assert_eq!((std::fs::read(chunk).unwrap(), last_rename()), (b"by hand".into(), before));
}

/// S15. A listing of the folder shows the attempt to anybody.
#[test]
fn a_piece_is_stored_only_for_whoever_knows_the_pass() {
    for name in ["a.vrt", "a.zarr"] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(name);
        let (georef, legend) = Default::default();
        let product = Product { height: 3, width: 1500, content: Content::Labels(9), has_holes: false, georef, legend };
        let mut own = Output::join(path.to_str().unwrap(), product.clone(), Attempt::new(None)).unwrap();
        own.announce().unwrap();
        let mut other = Output::join(path.to_str().unwrap(), product, own.attempt).unwrap();
        assert!(other.piece_writer(ALL).is_err());
        other.pass = own.pass;
        other.piece_writer(ALL).unwrap();
    }
}
