//! An input that changes under a job is named, whether it was open at the time or not.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use seamline_io::{Directory, Folder};
use seamline_model::{InputError, Patch, Shape};
use tempfile::TempDir;

use crate::support::{files_of, folder_of, npy, patch, random_model};

const NAMES: [&str; 4] = ["scores.npy", "right.npy", "down.npy", "penalty.npy"];
const WRITTEN: Duration = Duration::from_secs(1_700_000_000);

fn writable(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

fn set_time_back(path: &Path) {
    writable(path).set_modified(SystemTime::UNIX_EPOCH + WRITTEN).unwrap();
}

fn folder(seed: u64) -> TempDir {
    let mut model = random_model(&mut Rng::with_seed(seed), Shape { height: 60, width: 70, labels: 40 }, 0);
    model.penalty = Some(vec![1; 40 * 40]);
    let folder = folder_of(files_of(&model, "<i2", false));
    NAMES.iter().for_each(|name| set_time_back(&folder.path().join(name)));
    // Many kernels stamp files by a clock that ticks every few milliseconds.
    std::thread::sleep(Duration::from_millis(20));
    folder
}

fn describe(folder: &TempDir) -> Folder {
    Folder::find(folder.path().to_str().unwrap(), Default::default()).unwrap()
}

/// One byte, between the pages that a fingerprint samples.
fn poke(path: &Path) {
    writable(path).write_all_at(&[101], path.metadata().unwrap().len() / 30).unwrap();
}

fn truncate(path: &Path) {
    writable(path).set_len(200).unwrap();
}

fn replace(path: &Path) {
    fs::copy(path, path.with_extension("new")).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

fn poke_unseen(path: &Path) {
    poke(path);
    set_time_back(path);
}

fn assert_names<T>(result: Result<T, InputError>, name: &str) {
    match result.err() {
        Some(InputError::Changed(message)) => assert!(message.contains(name), "{message}"),
        other => panic!("{name} changed, and the result is {other:?}"),
    }
}

#[test]
fn a_change_to_an_open_file_fails_the_next_read() {
    for (name, change) in NAMES.into_iter().flat_map(|name| [poke, truncate, replace, poke_unseen].map(|f| (name, f))) {
        let folder = folder(1);
        let grid = describe(&folder).open(&Directory::new(folder.path())).unwrap();
        patch(&*grid, grid.shape().rect());
        change(&folder.path().join(name));
        assert_names(grid.read(grid.shape().rect(), &mut Patch::default()), name);
    }
}

fn forbid_others(path: &Path) {
    fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
}

fn link(path: &Path) {
    fs::hard_link(path, path.with_extension("link")).unwrap();
}

#[test]
fn new_permissions_and_links_are_no_change_and_hide_none() {
    for (harmless, change) in
        [forbid_others, link].into_iter().flat_map(|f| [poke, replace, poke_unseen].map(|g| (f, g)))
    {
        let folder = folder(1);
        let (model, path) = (describe(&folder), folder.path().join("scores.npy"));
        let grid = model.open(&Directory::new(folder.path())).unwrap();
        harmless(&path);
        patch(&*grid, grid.shape().rect());
        model.open(&Directory::new(folder.path())).unwrap();
        if cfg!(target_os = "linux") {
            change(&path);
            assert_names(grid.read(grid.shape().rect(), &mut Patch::default()), "scores.npy");
        }
    }
}

#[test]
fn a_change_since_the_description_fails_the_opening() {
    for (name, change) in NAMES.into_iter().flat_map(|name| [poke, truncate, replace].map(|f| (name, f))) {
        let folder = folder(1);
        let model = describe(&folder);
        change(&folder.path().join(name));
        assert_names(model.open(&Directory::new(&model.path)), name);
    }
}

#[test]
fn a_description_travels_and_opens_a_true_copy_but_no_other() {
    let sent = serde_json::to_string(&describe(&folder(1))).unwrap();
    let model: Folder = serde_json::from_str(&sent).unwrap();
    assert!(matches!(model.open(&Directory::new(&model.path)), Err(InputError::Unreadable(_))), "the original is gone");
    assert!(model.open(&Directory::new(folder(1).path())).is_ok());
    assert_names(model.open(&Directory::new(folder(2).path())), "scores.npy");
}

#[test]
fn a_table_that_appears_later_is_no_part_of_the_model() {
    let folder = folder(1);
    let table = folder.path().join("penalty.npy");
    fs::remove_file(&table).unwrap();
    let model = describe(&folder);
    fs::write(table, npy("<i2", false, &[40, 40], &[3; 1600])).unwrap();
    assert_eq!(model.open(&Directory::new(&model.path)).unwrap().penalty(), None);
}
