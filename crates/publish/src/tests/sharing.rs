//! Generated histories of one person who updates a `.vrt` or a `.zarr`, edits its files in place, and brings versions back.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::bucket::{Habits, Server};
use super::histories::{ANSWERS, seeds};
use super::maps::{self, Calls, Site};
use crate::patching::PACK_PREFIX;
use crate::{Area, Kept};

/// The texts of the pieces at OUT.
fn shown(site: &Site) -> Vec<String> {
    site.views()[0].iter().map(|piece| site.read(piece).unwrap()).collect()
}

/// Gives the number of restores that had to make pieces anew.
fn run(seed: u64) -> usize {
    let mut random = Rng::with_seed(seed);
    let site = match random.bool() {
        true => Site::in_store("map.vrt", Server::new(Habits::default(), random.fork())),
        false => Site::on_disk("map.vrt", Calls::All),
    };
    // What each version that was written with originals showed when it was replaced.
    let (mut last_shown, mut edits, mut rebuilt) = (BTreeMap::<u64, Vec<String>>::new(), Vec::new(), 0);
    site.publish(0);
    for step in 0..24 {
        let (log, before) = (site.log(), shown(&site));
        let current = log.current().unwrap().clone();
        let mut pieces = current.folders.iter().filter(|folder| folder.area == Area::Pieces);
        let has_originals = pieces.all(|folder| current.has_folder(Area::Originals, folder.draft));
        last_shown.insert(current.number, before.clone());
        match random.u8(..8) {
            0 => drop(site.publish(random.u64(..ANSWERS))),
            1..4 => drop(maps::update(&site.claim(), random.usize(..)).unwrap()),
            // A copy that was made without originals shares its pieces with the version that it is a copy of.
            4..6 if has_originals => {
                let (piece, text) = (random.usize(..before.len()), format!("by hand {step}"));
                assert!(site.write(&site.views()[0][piece], &text, true));
                edits.retain(|earlier| *earlier != before[piece]);
                edits.push(text);
            }
            _ => {
                let mut kept = log.versions().unwrap();
                kept.retain(|it| matches!(it.kept, Kept::Previous | Kept::SetAside));
                let Some(kept) = random.choice(&kept) else { continue };
                let version = kept.version.as_ref().unwrap();
                rebuilt += usize::from(!log.salvage(version).unwrap().spoilt.is_empty());
                log.restore(kept).unwrap();
                assert_eq!(shown(&site), last_shown[&version.number], "history {seed}, step {step}");
            }
        }
        let all = site.texts_in(&site.out.parent());
        assert!(edits.iter().all(|edit| all.contains(edit)), "history {seed} has lost an edit in step {step}");
    }
    rebuilt
}

#[test]
fn no_edit_of_a_shared_piece_reaches_another_version_or_is_lost() {
    assert!(seeds(200).map(run).sum::<usize>() > 0);
}

/// A store in which release 0.6.0 has committed a patch, and has been killed before its install.
fn with_a_patch(random: Rng) -> Site {
    let server = Server::new(Habits::default(), random);
    let objects: BTreeMap<String, String> = serde_json::from_str(include_str!("patch-of-0.6.0.json")).unwrap();
    for (key, latin_1) in objects {
        server.lock().unwrap().store(key, latin_1.chars().map(|letter| letter as u8).collect());
    }
    Site::in_store("map.zarr", server)
}

/// Gives the number of restores of the version that the patch has replaced.
fn run_after_a_patch(seed: u64) -> usize {
    let mut random = Rng::with_seed(seed);
    let site = with_a_patch(random.fork());
    let (mut last_shown, mut edits, mut restored) = (BTreeMap::from([(2, shown(&site))]), Vec::new(), 0);
    site.log().finish_install().unwrap();
    assert_eq!([&last_shown[&2], &shown(&site)], [&["a", "b", "c"], &["a", "patched", "c"]]);
    for step in 0..24 {
        let (log, mut texts) = (site.log(), shown(&site));
        last_shown.insert(log.current().unwrap().number, texts.clone());
        let (chunk, parent) = (random.usize(..texts.len()), log.parent().unwrap().unwrap());
        match random.u8(..10) {
            0 => drop(site.publish(2 * random.u64(..2))),
            1..5 if parent.is_as_written().unwrap() => {
                texts[chunk] = format!("step {step}");
                maps::revise(&site.claim(), &parent, &texts, 2 * random.u64(..2)).unwrap();
                assert_eq!(shown(&site), texts);
                let successor = site.log().parent().unwrap().unwrap();
                let others = parent.names(Area::Extras).filter(|name| !name.starts_with(PACK_PREFIX));
                assert!(successor.names(Area::Extras).eq(others), "history {seed}, step {step}");
            }
            5..7 => {
                edits.retain(|earlier| *earlier != texts[chunk]);
                edits.push(format!("by hand {step}"));
                assert!(site.write(&site.views()[0][chunk], edits.last().unwrap(), true));
            }
            _ => {
                let mut kept = log.versions().unwrap();
                kept.retain(|it| matches!(it.kept, Kept::Previous | Kept::SetAside));
                kept.retain(|it| last_shown.contains_key(&it.version.as_ref().unwrap().number));
                let Some(kept) = random.choice(&kept) else { continue };
                restored += usize::from(site.read(&kept.place.join(".zgroup")).is_none());
                log.restore(kept).unwrap();
                assert_eq!(
                    shown(&site),
                    last_shown[&kept.version.as_ref().unwrap().number],
                    "history {seed}, step {step}"
                );
            }
        }
        let all = site.texts_in(&site.out.parent());
        assert!(edits.iter().all(|edit| all.contains(edit)), "history {seed} has lost an edit in step {step}");
    }
    restored
}

#[test]
fn a_patch_of_an_earlier_release_is_installed_and_no_edit_reaches_another_version_or_is_lost() {
    assert!(seeds(100).map(run_after_a_patch).sum::<usize>() > 0);
}
