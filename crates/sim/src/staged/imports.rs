//! Every pair of things that the two sides of a recovery can do with a job, and every way for one side to return.
//!
//! The job's input is gone before they meet, so whatever can be fetched afterwards has been imported.

use std::collections::BTreeSet;

use seamline_model::Round;
use seamline_protocol::{JobState, Request, audit_etcd};

use super::sources::under_way;
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::disk::{Ailment, Disk};
use crate::referee::{Known, Violation, users};
use crate::scenario::EtcdKind;
use crate::store::pairs;
use crate::world::{Alarm, World};

const LAST_ROUND: Round = 6;

/// What one side has done with the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Unknown,
    Unfinished(Round),
    Cancelled(Round),
    Done,
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    Together,
    OneByOne,
    WithPowerCuts,
    WithUnreadableFiles,
    OnFullDisks,
    OnlyToLeave,
    /// The same old disks come once more when all is over.
    Twice,
}

/// What the job must be once they have met, and its twin if it must have one.
fn expected(ours: Side, theirs: Side) -> (Side, Option<Side>) {
    use Side::*;
    match (ours, theirs) {
        (Forgotten, _) | (_, Forgotten) => (Forgotten, None),
        (Unknown, _) | (Unfinished(_), Done) => (theirs, None),
        (Unfinished(here), Unfinished(there) | Cancelled(there)) if here <= there => (theirs, None),
        (Unfinished(here), Cancelled(_)) => (Cancelled(here), Some(theirs)),
        (Cancelled(here), Unfinished(there)) if here < there => (ours, Some(Cancelled(there))),
        (_, Unknown | Unfinished(_)) => (ours, None),
        (Cancelled(_) | Done, _) => (ours, (ours != theirs).then_some(theirs)),
    }
}

impl World {
    fn order(&mut self, request: Request) {
        self.employ(0, Client { job: 0, request, role: Role::Owner });
    }

    fn remove_the_input(&mut self, is_gone: bool) {
        self.cluster.hosts.iter().for_each(|host| host.mount.set_broken(is_gone));
    }

    /// Given time, an ended job is archived, and a forgotten one's tombstone is packed. Gives what has
    /// come of it, since a round that is under way may still be saved.
    fn play(&mut self, side: Side, has_time: bool) -> Result<Side, Violation> {
        let round = match side {
            Side::Unknown => return Ok(side),
            Side::Unfinished(round) | Side::Cancelled(round) => round,
            Side::Done | Side::Forgotten => LAST_ROUND,
        };
        self.employ(0, Client::owner(0, &self.scenario.jobs[0]));
        self.run_until(|world| world.known[0].round == round)?;
        match side {
            Side::Unfinished(_) => {
                self.remove_the_input(true);
                return self.run_for(200).map(|()| Side::Unfinished(self.known[0].round));
            }
            Side::Cancelled(_) => self.cancel_the_job()?,
            Side::Forgotten => self.order(Request::Forget(self.scenario.jobs[0].id())),
            Side::Unknown | Side::Done => {}
        }
        self.run_for(if has_time { 60 } else { 2 }).map(|()| side)
    }

    fn bring_back(&mut self, disks: &[Disk], how: Return) -> Result<(), Violation> {
        let first = self.cluster.hosts.len();
        for (host, disk) in (first..).zip(disks) {
            self.add_host();
            self.cluster.kill(host);
            let mut disk = disk.clone();
            if how == Return::WithUnreadableFiles {
                disk.unreadable =
                    disk.lengths().map(|(name, _)| name.into()).filter(|_| self.dice.percent(30)).collect();
            }
            disk.ailment = (how == Return::OnFullDisks).then_some(Ailment::Full);
            self.cluster.hosts[host].disk = disk;
            self.cluster.hosts[host].leaving = how == Return::OnlyToLeave;
            self.copies.touch(host);
        }
        self.remove_the_input(true);
        for host in first..self.cluster.hosts.len() {
            self.cluster.start(host);
            self.run_for(if how == Return::OneByOne { 40 } else { 0 })?;
        }
        self.storming = how == Return::WithPowerCuts;
        for _ in 0..8 {
            let host = self.dice.below(self.cluster.hosts.len());
            self.cluster.alarm(self.dice.scale(10 * MILLI..=3 * SECOND), Alarm::Ambush(host));
        }
        self.run_for(40)?;
        self.storming = false;
        for host in &mut self.cluster.hosts {
            host.disk.ailment = None;
            host.disk.unreadable.clear();
        }
        self.run_for(90)
    }
}

fn meet(ours: Side, theirs: Side, how: Return, has_time: [bool; 2]) -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    for host in 0..5 {
        let config = &mut world.cluster.hosts[host].config;
        (config.segment_bytes, config.loose_marks_max) = (200, if has_time[1] { 1 } else { 32 });
        world.kill(host, SECOND)?;
    }
    let (id, early) = (world.scenario.jobs[0].id(), world.disks());
    world.order(Request::SetUsers(users(2)));
    let theirs = world.play(theirs, has_time[1])?;
    let their_disks = world.disks();
    world.dismiss_clients();
    world.remove_the_input(ours == Side::Unfinished(2));
    world.recover_with(if ours == Side::Unknown { vec![Disk::default(); 5] } else { early })?;
    let ours = world.play(ours, has_time[0])?;
    world.dismiss_clients();
    for _ in 0..if how == Return::Twice { 2 } else { 1 } {
        world.bring_back(&their_disks, how)?;
    }

    let (job, twin) = expected(ours, theirs);
    let mut wanted = BTreeSet::from_iter(twin.map(|twin| (Some(id), twin)));
    wanted.extend((job != Side::Forgotten).then_some((None, job)));
    let mut found = BTreeSet::new();
    for status in audit_etcd(&pairs(&world.cluster.store.content)) {
        assert!(status.job == id || status.twin_of == Some(id));
        let side = match status.state {
            JobState::Done(_) => Side::Done,
            JobState::Cancelled => Side::Cancelled(status.saved_round),
            _ => Side::Unfinished(status.saved_round),
        };
        found.insert((status.twin_of, side));
        if wanted.contains(&(status.twin_of, side)) {
            world.scenario.jobs[0].id = status.job;
            world.known[0] = Known { cancelling: true, users_version: 2, ..Known::default() };
            world.order(Request::Fetch(status.job));
            world.order(Request::Users);
            world.run_until(|world| !world.has_clients())?;
            assert!(world.fewest_copies(status.job, status.saved_round) >= 3);
        }
    }
    // Half of a ledger is a job that is not so far yet. It may get a twin of its own.
    if how == Return::WithUnreadableFiles {
        found.retain(|it| it.0.is_none() || wanted.contains(it));
    }
    assert_eq!(found, wanted);
    for host in &world.cluster.hosts {
        assert!(!host.disk.lengths().any(|(name, _)| host.disk.is_former(name)) && host.retired == host.leaving);
    }
    world.clean_up()
}

fn meet_in_every_state(how: Return) {
    use Side::*;
    let mut case = how as usize;
    for ours in [Unknown, Unfinished(2), Unfinished(4), Cancelled(2), Cancelled(3), Done, Forgotten] {
        for theirs in [Unfinished(3), Cancelled(3), Done, Forgotten] {
            for they_have_time in [false, true] {
                case += 1;
                let has_time = [case.is_multiple_of(3), they_have_time];
                println!("ours {ours:?}, theirs {theirs:?}, with time: {has_time:?}");
                meet(ours, theirs, how, has_time).unwrap();
            }
        }
    }
}

#[test]
fn no_end_and_no_result_of_either_side_is_lost_when_they_meet() {
    meet_in_every_state(Return::Together);
}

#[test]
fn machines_that_return_one_by_one_make_a_whole_result() {
    meet_in_every_state(Return::OneByOne);
}

#[test]
fn power_cuts_during_an_import_lose_nothing() {
    meet_in_every_state(Return::WithPowerCuts);
}

#[test]
fn files_that_cannot_be_read_at_first_are_imported_later() {
    meet_in_every_state(Return::WithUnreadableFiles);
}

#[test]
fn an_import_waits_for_room_on_a_full_disk() {
    meet_in_every_state(Return::OnFullDisks);
}

#[test]
fn a_machine_that_returns_only_to_leave_hands_over_its_former_data() {
    meet_in_every_state(Return::OnlyToLeave);
}

#[test]
fn importing_the_same_disks_again_changes_nothing() {
    meet_in_every_state(Return::Twice);
}
