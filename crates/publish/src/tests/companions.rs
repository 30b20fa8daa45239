//! Companions whose maps never come.

use super::maps::{self, Calls, NAMES, Site};
use super::versions::sites;
use crate::{Contents, Draft, Kept};

/// Commits a companion, and gives it with the draft of its map.
fn run(site: &Site, map: &Site, answer: u64) -> [Draft; 2] {
    let (map, mut companion) = (map.claim(), site.claim());
    companion.is_companion = true;
    let contents = Contents { companion_of: Some(map.reference()), ..maps::write(&companion, answer).unwrap() };
    companion.commit(&contents, &|_| Ok(())).unwrap();
    [companion, map]
}

fn fail([companion, map]: &[Draft; 2]) {
    map.withdraw().unwrap();
    companion.undo_without(map).unwrap();
}

fn pairs() -> impl Iterator<Item = (Site, Site)> {
    NAMES.into_iter().flat_map(sites).map(|site| (site, Site::on_disk("map.tif", Calls::All)))
}

#[test]
fn an_undo_overtakes_no_writer_and_costs_no_version() {
    for (site, map) in pairs() {
        site.publish(1);
        site.publish(2);
        let (failing, later) = (run(&site, &map, 4), site.claim());
        fail(&failing);
        fail(&failing);
        assert_eq!((site.answers(), site.log().versions().unwrap().len()), (vec![2], 4));
        maps::publish(&later, 5).unwrap();
        assert_eq!(site.answers(), [5]);
        site.publish(6);
        let kept = Vec::from_iter(site.log().versions().unwrap().iter().map(|it| it.kept));
        assert_eq!(kept, [Kept::Previous, Kept::Current]);
    }
}

#[test]
fn two_failed_runs_leave_what_the_first_has_found_in_either_order() {
    for (before, order) in [None, Some(1)].into_iter().flat_map(|it| [(it, [0, 1]), (it, [1, 0])]) {
        for (site, map) in pairs() {
            before.into_iter().for_each(|answer| drop(site.publish(answer)));
            let runs = [2, 4].map(|answer| run(&site, &map, answer));
            order.into_iter().for_each(|number| fail(&runs[number]));
            assert_eq!(site.answers(), Vec::from_iter(before));
            site.publish(5);
            assert_eq!(site.answers(), [5]);
        }
    }
}

#[test]
fn a_companion_stays_while_its_map_may_come_and_once_that_has_or_it_was_edited() {
    for (site, map) in pairs() {
        let drafts @ [companion, its_map] = &run(&site, &map, 2);
        companion.undo_without(its_map).unwrap();
        maps::publish(its_map, 2).unwrap();
        fail(drafts);
        assert_eq!(site.answers(), [2]);
        let edited = run(&site, &map, 4);
        site.write(&site.views()[0][0], "by hand", true);
        fail(&edited);
        assert_eq!(site.read(&site.views()[0][0]).unwrap(), "by hand");
    }
}

#[test]
fn only_its_own_run_undoes_a_companion_whose_map_was_overtaken() {
    for (site, map) in pairs() {
        site.publish(1);
        let overtaken = run(&site, &map, 2);
        map.publish(2);
        site.log().undo_orphans(&map.log(), None).unwrap();
        assert_eq!(site.answers(), [2]);
        fail(&overtaken);
        assert_eq!(site.answers(), [1]);
    }
}

#[test]
fn a_companion_stays_if_its_map_is_edited_before_the_install_is_recorded() {
    for (is_first, is_edited) in [(true, true), (false, true), (true, false), (false, false)] {
        let [site, map] = ["sure.tif", "map.tif"].map(|name| Site::on_disk(name, Calls::All));
        let before = Vec::from_iter((!is_first).then_some(1));
        before.iter().for_each(|&answer| drop((site.publish(answer), map.publish(answer))));
        let [companion, its_map] = &run(&site, &map, 2);
        maps::publish(its_map, 2).unwrap();
        let log = map.log();
        std::fs::remove_file(log.layout.record(log.position().number).to_string()).unwrap();
        if is_edited {
            map.write(&map.out, "by hand", true);
        } else {
            std::fs::remove_file(map.out.to_string()).unwrap();
        }
        map.log().finish_install().unwrap();
        companion.undo_without(its_map).unwrap();
        assert_eq!(site.answers(), if is_edited { vec![2] } else { before });
    }
}
