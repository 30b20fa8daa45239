//! What is kept, shared and refused, with one writer at a time.

use std::sync::{Arc, Mutex};

use fastrand::Rng;
use seamline_io::OutputError;

use super::bucket::{Habits, Server};
use super::maps::{self, Calls, Medium, NAMES, Site};
use super::world::World;
use crate::layout::suffixed;
use crate::{AUXILIARY, Area, Contents, Draft, Kept, Part, Terms};

pub fn sites(name: &str) -> [Site; 3] {
    let store = |has_random_tags| {
        Site::in_store(name, Server::new(Habits { has_random_tags, ..Habits::default() }, Rng::with_seed(0)))
    };
    [Site::on_disk(name, Calls::All), store(false), store(true)]
}

fn listing(site: &Site) -> Vec<(u64, Kept)> {
    site.log().versions().unwrap().iter().map(|it| (it.name.parse().unwrap(), it.kept)).collect()
}

fn publish_all(site: &Site, answers: impl IntoIterator<Item = u64>) {
    answers.into_iter().for_each(|answer| drop(site.publish(answer)));
}

#[test]
fn a_version_is_kept_until_the_next_commit_and_can_be_brought_back() {
    for site in NAMES.into_iter().flat_map(sites) {
        publish_all(&site, 1..=3);
        assert_eq!(listing(&site), [(2, Kept::Previous), (3, Kept::Current)]);
        for answer in [2, 3, 2] {
            site.log().restore(&site.log().versions().unwrap()[0]).unwrap();
            assert_eq!(site.answers(), [answer]);
            assert_eq!(listing(&site).len(), 2);
        }
    }
}

#[test]
fn an_edited_version_is_kept_for_good() {
    for site in NAMES.into_iter().flat_map(sites) {
        site.publish(1);
        site.write(&site.views()[0][0], "7", true);
        publish_all(&site, 2..=5);
        assert_eq!(listing(&site), [(1, Kept::SetAside), (4, Kept::Previous), (5, Kept::Current)]);
        site.log().restore(&site.log().versions().unwrap()[0]).unwrap();
        assert_eq!(site.read(&site.views()[0][0]).unwrap(), "7");
    }
}

#[test]
fn a_part_that_is_removed_is_an_edit_and_one_with_another_time_is_not() {
    for (name, kept) in [("map.vrt", 2), ("map.vrt", 3), ("map.zarr", 2), ("map.zarr", 3)] {
        let site = Site::on_disk(name, Calls::All);
        site.publish(1);
        let part = site.views()[0][0].to_string();
        std::fs::File::open(&part).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        if kept == 3 {
            std::fs::remove_file(part).unwrap();
        }
        publish_all(&site, 2..=4);
        assert_eq!(listing(&site).len(), kept);
    }
}

/// A listing of the folder shows the rest of a claim to anybody.
#[test]
fn a_claim_is_open_only_to_whoever_knows_its_secret() {
    for site in sites("map.zarr") {
        let mut draft = site.claim();
        assert!(draft.is_open().unwrap());
        draft.resume(crate::Claim { secret: "guessed".into(), ..draft.ticket().clone() });
        assert!(matches!(draft.is_open(), Err(OutputError::Unseen(_))));
    }
}

#[test]
fn a_draft_that_follows_another_keeps_its_place() {
    for has_later_ended in [false, true] {
        for site in NAMES.into_iter().flat_map(sites) {
            let (first, later) = (site.claim(), site.claim());
            maps::write(&first, 1).unwrap();
            if has_later_ended {
                maps::publish(&later, 3).unwrap();
            }
            let mut second = crate::Draft::new(site.log(), first.terms.clone());
            second.follow(&first);
            assert_eq!(maps::publish(&second, 2).is_err(), has_later_ended);
            assert_eq!(site.answers(), [if has_later_ended { 3 } else { 2 }]);
            maps::publish(&later, 3).unwrap();
            assert_eq!(site.answers(), [3]);
        }
    }
}

#[test]
fn what_was_kept_stays_when_the_records_are_removed() {
    for site in NAMES.into_iter().flat_map(sites) {
        publish_all(&site, 1..=2);
        site.log().storage.discard(&site.log().layout.records()).unwrap();
        publish_all(&site, 3..=6);
        let all = site.texts_in(&site.out.parent());
        assert_eq!(["1", "2", "3"].map(|answer| all.contains(&answer.into())), [true, true, false]);
    }
}

#[test]
fn a_viewers_sidecar_outlives_its_map_and_does_not_keep_that() {
    for site in sites("map.tif") {
        site.publish(1);
        site.write(&suffixed(&site.out, AUXILIARY), "statistics", true);
        publish_all(&site, 2..=4);
        assert_eq!(listing(&site), [(1, Kept::OnlySidecars), (3, Kept::Previous), (4, Kept::Current)]);
    }
}

#[test]
fn a_copy_of_an_index_keeps_its_pieces_even_if_it_is_put_back_by_hand() {
    for is_put_back in [false, true] {
        for site in sites("map.vrt") {
            site.publish(1);
            let (index, pieces) = (site.read(&site.out).unwrap(), site.views().concat());
            site.publish(2);
            site.write(
                &if is_put_back { site.out.clone() } else { site.out.parent().join("backup.vrt") },
                &index,
                false,
            );
            publish_all(&site, 3..=5);
            assert!(pieces.iter().all(|piece| site.read(piece).as_deref() == Some("1")));
        }
    }
}

#[test]
fn a_record_that_requires_an_unknown_feature_is_refused() {
    for site in sites("map.tif") {
        site.publish(1);
        let last = site.log().layout.record(3);
        site.write(&last, &site.read(&last).unwrap().replacen('{', r#"{"requires":["something new"],"#, 1), false);
        assert!(site.log_for(None).reread().err().unwrap().to_string().contains("of a later release"));
    }
}

#[test]
fn a_part_that_lands_in_a_store_after_its_version_is_published_is_removed_by_its_writer() {
    for site in zarr_in_stores() {
        let mut painter = crate::Draft::new(site.log(), Default::default());
        let publisher = site.claim();
        painter.resume(publisher.ticket().clone());
        maps::publish(&publisher, 3).unwrap();
        maps::write(&painter, 3).unwrap();
        assert_eq!((site.answers(), site.texts_in(&painter.log.layout.drafts())), (vec![3], vec![]));
    }
}

#[test]
fn nothing_is_committed_with_a_part_missing() {
    for site in sites("map.zarr") {
        site.publish(1);
        let draft = site.claim();
        let mut contents = maps::write(&draft, 2).unwrap();
        contents.parts.push(Part::Inner("labels/0.9".into()));
        assert!(matches!(draft.commit(&contents, &|_| Ok(())), Err(OutputError::Failed { .. })));
        assert_eq!((site.answers(), listing(&site)), (vec![1], vec![(1, Kept::Current)]));
    }
}

/// A new index over the pieces of the current version, with a part that only we read.
fn update(site: &Site, multipliers: &str) -> impl FnOnce() -> Result<(), OutputError> + use<> {
    let (draft, index) = (site.claim(), site.read(&site.out).unwrap());
    let parent = draft.log.current().unwrap().clone();
    let parts = vec![Part::File, Part::InPlace(Area::Extras, "multipliers".into())];
    for (part, text) in parts.iter().zip([&index, multipliers]) {
        draft.make_room_for(part).unwrap();
        draft.put(part, &mut text.as_bytes(), text.len() as u64).unwrap();
    }
    let shared = parent.folders.into_iter().filter(|folder| folder.area == Area::Pieces).collect();
    move || {
        draft
            .commit(&Contents { parts, shared, parent: Some(parent.number), ..Contents::default() }, &|_| Ok(()))
            .map(drop)
    }
}

#[test]
fn shared_pieces_and_extra_parts_last_as_long_as_their_versions() {
    for site in sites("map.vrt") {
        let texts_in = |area| {
            let mut texts = site.texts_in(&site.log().layout.area(area));
            texts.sort();
            texts.concat()
        };
        site.publish(1);
        ["a", "b", "c"].into_iter().for_each(|multipliers| update(&site, multipliers)().unwrap());
        assert_eq!((site.answers(), texts_in(Area::Extras)), (vec![1], "bc".into()));
        publish_all(&site, 2..=3);
        assert_eq!([Area::Pieces, Area::Extras].map(texts_in), ["2233", ""]);
    }
}

#[test]
fn an_update_replaces_only_the_version_that_it_was_made_from() {
    for site in sites("map.vrt") {
        site.publish(1);
        let (earlier, later) = (update(&site, "a"), update(&site, "b"));
        earlier().unwrap();
        assert!(matches!(later(), Err(OutputError::Overtaken { .. })));
    }
}

#[test]
fn a_store_that_ignores_conditions_takes_only_new_names() {
    for name in NAMES {
        let site = Site::in_store(
            name,
            Server::new(Habits { ignores_conditions_of_puts: true, ..Habits::default() }, Rng::with_seed(0)),
        );
        site.publish(1);
        assert!(matches!(maps::publish(&site.claim(), 2), Err(OutputError::Unusable(_))));
        assert_eq!(site.answers(), [1]);
    }
}

#[test]
fn a_late_chunk_cannot_land_where_a_later_version_has_left_one_out() {
    let server = Server::new(Habits::default(), Rng::with_seed(0));
    let site = Site::in_store("map.zarr", server.clone());
    let publish = |columns: &[usize]| {
        let (draft, mut contents) = (site.claim(), Contents::default());
        for path in columns.iter().map(|column| format!("labels/0.{column}")) {
            draft.put_chunk(path.clone(), "{}".into()).unwrap();
            contents.parts.push(Part::Inner(path));
        }
        let array =
            r#"{"shape": [1, 3], "chunks": [1, 1], "dtype": "|u1", "fill_value": 255, "compressor": {"id": "gzip"}}"#;
        contents.metadata.extend([("/labels/.zarray".into(), array.into()), ("/.zgroup".into(), "{}".into())]);
        draft.commit(&contents, &|_| Ok(())).unwrap();
    };
    [&[0, 1][..], &[0], &[0]].into_iter().for_each(publish);
    (0..2000).for_each(|_| server.lock().unwrap().replay());
    let chunks =
        [0, 1, 2].map(|column| site.read(&site.out.join(&format!("labels/0.{column}"))).map(|it| it.starts_with("{}")));
    assert_eq!(chunks, [Some(true), Some(false), None]);
}

fn zarr_in_stores() -> [Site; 2] {
    let habits = [false, true].map(|it| Habits { ignores_conditions_of_deletions: it, ..Habits::default() });
    habits.map(|habits| Site::in_store("map.zarr", Server::new(habits, Rng::with_seed(0))))
}

#[test]
fn placed_chunks_show_only_once_they_are_committed_and_go_if_they_never_are() {
    for site in zarr_in_stores() {
        let is_at_out = |answer: u64| site.texts_in(&site.out).contains(&answer.to_string());
        let mut shown = Vec::new();
        for answer in 4..10 {
            let draft = maps::placing(&site.claim()).unwrap();
            let contents = maps::write(&draft, answer).unwrap();
            assert!(is_at_out(answer) && site.texts_in(&draft.log.layout.drafts()).is_empty());
            assert_eq!(site.answers(), shown);
            assert!(site.log().parent().unwrap().is_none_or(|it| it.is_as_written().unwrap()));
            if answer % 2 == 0 {
                draft.withdraw().unwrap();
                assert!(!is_at_out(answer));
            } else {
                draft
                    .commit(&contents, &|it| it.version.map(drop).ok_or_else(|| draft.log.unusable("it is foreign")))
                    .unwrap();
                shown = vec![answer];
            }
        }
        assert_eq!((site.answers(), listing(&site)), (vec![9], vec![(2, Kept::Previous), (3, Kept::Current)]));
    }
}

#[test]
fn a_successor_reads_no_part_whose_receipt_was_saved() {
    for site in zarr_in_stores() {
        let Medium::Store(server) = &site.medium else { unreachable!() };
        let publisher = maps::placing(&site.claim()).unwrap();
        let [painter, successor] = [(); 2].map(|()| {
            let mut draft = Draft::new(site.log(), Terms::default());
            draft.resume(publisher.ticket().clone());
            draft
        });
        let (mut contents, leaf) = (maps::write(&painter, 0).unwrap(), Part::InPlace(Area::Extras, "leaf".into()));
        painter.note_head(&leaf, b"head");
        painter.put(&leaf, &mut &b"head and body"[..], 13).unwrap();
        contents.parts.push(leaf.clone());
        for part in contents.parts.chunks(1) {
            publisher.note(painter.receipts_for(part)).iter().for_each(|page| publisher.save(page).unwrap());
        }
        // Only their receipts tell these from a stranger's files.
        for (key, (content, _)) in &mut server.lock().unwrap().objects {
            if key.contains("/labels/0") || key.ends_with("/leaf") {
                *content = vec![b'?'; content.len()].into();
            }
        }
        assert_eq!(successor.stored(&contents.parts).unwrap(), [true; 4]);
        assert_eq!(successor.heads(&[leaf], 4).unwrap(), [&b"head"[..]]);
        successor.commit(&contents, &|_| Ok(())).unwrap();
        assert!(site.texts_in(&successor.log.layout.drafts()).is_empty());
    }
}

#[test]
fn a_file_that_has_taken_the_place_of_a_placed_chunk_is_neither_published_nor_lost() {
    for site in zarr_in_stores() {
        site.publish(1);
        let draft = maps::placing(&site.claim()).unwrap();
        let contents = maps::write(&draft, 2).unwrap();
        site.write(&site.out.join("labels/0/1"), "by hand", true);
        assert_eq!(draft.stored(&contents.parts).unwrap(), [true, false, true]);
        assert!(draft.commit(&contents, &|_| Ok(())).is_err());
        assert!(maps::publish(&draft, 2).unwrap().set_aside.is_some());
        assert_eq!(site.read(&site.views()[0][1]).unwrap(), "2");
        publish_all(&site, 4..=6);
        assert!(site.texts_in(&site.out.parent()).contains(&"by hand".into()));
    }
}

#[test]
fn a_sidecar_that_is_saved_twice_during_one_install_is_kept_twice() {
    let site = Arc::new(Site::in_store("map.tif", Server::new(Habits::default(), Rng::with_seed(0))));
    site.publish(1);
    let (world, watched) = (World::new(Rng::with_seed(0), u32::MAX), site.clone());
    let unsaved = Mutex::new(vec!["second", "first"]);
    let save = move |_: &mut Rng| {
        let (sidecar, mut unsaved) = (suffixed(&watched.out, AUXILIARY), unsaved.lock().unwrap());
        let is_due = watched.log().tail.is_pending && (unsaved.len() == 2 || watched.read(&sidecar).is_none());
        if let Some(text) = unsaved.pop_if(|_| is_due) {
            watched.write(&sidecar, text, true);
        }
    };
    world.interlude.get_or_init(|| Box::new(save));
    world.run(1, 1, |_, process| {
        let mut draft = crate::Draft::new(site.log_for(Some(process)), Default::default());
        draft.resume(site.claim().ticket().clone());
        maps::publish(&draft, 2).unwrap();
    });
    let all = site.texts_in(&site.out.parent());
    assert_eq!(["first", "second"].map(|text| all.contains(&text.into())), [true; 2]);
}
