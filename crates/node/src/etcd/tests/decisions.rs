//! Nodes on a made-up clock that greet each other, do their duties and take the keeper's steps. A list of members
//! stands for each store: it has a quorum wherever most of its voters run and can be reached. There are no ledgers, so
//! a node has caught up as soon as it has a lease.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use seamline_protocol::Generation;

use crate::etcd::ages::Ages;
use crate::etcd::charter::{Charter, Host, ROSTER_MAX, Ticket};
use crate::etcd::duty::{Duty, duty, outlives};
use crate::etcd::seats::{Member, Step, next_step};
use crate::etcd::view::{Standing, View};

const TICK: Duration = Duration::from_millis(500);

struct Node {
    view: View,
    on_disk: Option<Ticket>,
    ages: Ages,
    up: bool,
    side: u64,
    /// No member can run there.
    disk_is_full: bool,
}

struct World {
    now: Instant,
    nodes: Vec<Node>,
    stores: BTreeMap<Generation, Vec<Member>>,
    random: u64,
    /// What was done, as "node: deed".
    log: Vec<String>,
}

impl World {
    /// One node for each letter, which names its machine. The first three are the seeds.
    fn new(machines: &str, seed: u64) -> World {
        let mut world =
            World { now: Instant::now(), nodes: Vec::new(), stores: BTreeMap::new(), random: seed, log: Vec::new() };
        let seeds: Vec<String> = (0..machines.chars().count().min(3)).map(|i| format!("n{i}:1")).collect();
        for (i, machine) in machines.chars().enumerate() {
            let host = Host { address: format!("n{i}:1"), machine: machine.into() };
            let me =
                Standing { host, offer: Some(Ticket(world.draw())), sitting: None, leaving: false, caught_up: None };
            world.nodes.push(Node {
                view: View::new(me, seeds.clone(), None, Ages::default(), world.now),
                on_disk: None,
                ages: Ages::default(),
                up: true,
                side: 0,
                disk_is_full: false,
            });
        }
        world.run(20);
        world
    }

    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        self.random >> 24
    }

    fn kill(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&i| self.nodes[i].up = false);
    }

    fn start(&mut self, i: usize, wiped: bool) {
        let offer = Some(Ticket(self.draw()));
        let node = &mut self.nodes[i];
        let caught_up = node.view.me.caught_up.filter(|_| !wiped).map(|_| 0);
        let me = Standing { offer, sitting: None, caught_up, ..node.view.me.clone() };
        node.ages = if wiped { Ages::default() } else { node.ages.clone() };
        let charter = node.view.charter().cloned().filter(|_| !wiped);
        node.view = View::new(me, node.view.seeds.clone(), charter, node.ages.clone(), self.now);
        (node.up, node.on_disk) = (true, node.on_disk.filter(|_| !wiped));
    }

    /// Lets time pass, and holds the nodes to the fence after each thing that any of them does.
    fn run(&mut self, seconds: u64) -> Vec<String> {
        for _ in 0..2 * seconds {
            self.now += TICK;
            for i in 0..self.nodes.len() {
                if self.nodes[i].up {
                    self.greet(i);
                    self.attend(i);
                    self.keep(i);
                    let stores = self.leased();
                    assert!(stores.iter().all(|(_, store)| *store == stores[0].1), "two stores: {:#?}", self.log);
                }
            }
        }
        std::mem::take(&mut self.log)
    }

    fn leased(&self) -> Vec<(usize, Generation)> {
        let leased = self.nodes.iter().enumerate().filter(|(_, it)| it.up && !it.view.lease_left(self.now).is_zero());
        leased.map(|(i, node)| (i, node.view.generation().unwrap())).collect()
    }

    fn reach(&self, from: usize, is_it: impl Fn(&Host) -> bool) -> Option<usize> {
        self.nodes.iter().position(|node| is_it(&node.view.me.host) && node.up && node.side == self.nodes[from].side)
    }

    fn learn(&mut self, i: usize, charter: Option<Charter>) {
        let node = &mut self.nodes[i];
        let Some(charter) = charter.filter(|charter| node.view.is_news(charter)) else { return };
        if node.view.me.sitting.is_none() && node.view.charter().is_some_and(|old| !outlives(old, &charter)) {
            node.on_disk = None;
        }
        node.view.adopt(charter, self.now);
    }

    fn greet(&mut self, i: usize) {
        let (random, now) = (self.draw() as usize, self.now);
        for address in self.nodes[i].view.due(random, now) {
            let Some(j) = self.reach(i, |host| host.address == address) else {
                self.nodes[i].view.unanswered(&address, now);
                continue;
            };
            let greeting = self.nodes[i].view.greeting(now);
            self.learn(j, greeting.charter.clone());
            let answer = self.nodes[j].view.answer(&greeting, now);
            self.learn(i, answer.greeting.charter.clone());
            self.nodes[i].view.answered(&address, now, answer);
        }
    }

    fn attend(&mut self, i: usize) {
        let offer = Some(Ticket(self.draw()));
        let Node { view, on_disk, ages, disk_is_full, .. } = &mut self.nodes[i];
        if !view.lease_left(self.now).is_zero() {
            view.catch_up(None);
            view.catch_up(view.charter().map(|charter| charter.epoch));
        }
        if let Some(next) = view.next_ages(self.now).filter(|_| !*disk_is_full) {
            view.saved_ages(&next);
            *ages = next;
        }
        if *disk_is_full {
            (view.me.sitting, *on_disk) = (None, None);
        }
        let Some(duty) = duty(view, *on_disk, self.now) else { return };
        self.log.push(format!("{i}: {duty}"));
        match duty {
            Duty::Wipe => (view.me.sitting, *on_disk) = (None, None),
            Duty::TakeSeat | Duty::RestartInPlace => {
                let ticket = view.charter().unwrap().seat_of(&view.me.host.address).map(|seat| seat.ticket);
                (view.me.sitting, *on_disk, view.me.offer) = (ticket.filter(|_| !*disk_is_full), ticket, offer);
            }
            Duty::Found(charter) => {
                self.stores
                    .insert(charter.generation, vec![Member { id: 0, peer_url: view.me.host.peer_url(), voter: true }]);
                self.learn(i, Some(charter));
            }
        }
    }

    fn keep(&mut self, i: usize) {
        let Some(mut charter) = self.nodes[i].view.charter().cloned() else { return };
        let mut members = self.stores[&charter.generation].clone();
        let runs = |member: &Member| {
            let view = &self.nodes[self.reach(i, |host| host.peer_url() == member.peer_url)?].view;
            view.me.sitting.filter(|_| view.generation() == Some(charter.generation)).map(|_| view.me.host.clone())
        };
        let voters: Vec<Option<Host>> = members.iter().filter(|member| member.voter).map(runs).collect();
        if !voters.contains(&Some(self.nodes[i].view.me.host.clone()))
            || 2 * voters.iter().flatten().count() <= voters.len()
        {
            return;
        }
        let learner_runs = members.iter().any(|member| !member.voter && runs(member).is_some());
        self.nodes[i].view.saw_quorum(charter.generation, self.now);
        let Some(step) = next_step(&self.nodes[i].view, &members, self.now) else { return };
        let amended = match &step {
            Step::Promote(..) if !learner_runs => return,
            Step::Promote(id, _) => members.iter_mut().find(|it| it.id == *id).map(|it| it.voter = true).and(None),
            Step::Remove(member) => members.iter().position(|it| it == member).map(|at| members.remove(at)).and(None),
            Step::Add(seat) => {
                members.push(Member { id: seat.ticket.0, peer_url: seat.host.peer_url(), voter: false });
                charter.seats.push(seat.clone());
                Some(charter.clone())
            }
            Step::Amend(amended) => Some(amended.clone()),
        };
        self.log.push(format!("{i}: {step}"));
        self.stores.insert(charter.generation, members);
        assert!(amended.as_ref().is_none_or(Charter::is_well_formed));
        self.learn(i, amended.map(|amended| Charter { version: charter.version + 1, ..amended }));
    }

    /// The number of the store in use, and the machines of its voters.
    fn store(&self) -> Option<(u64, String)> {
        let charter = self.nodes[self.leased().first()?.0].view.charter()?;
        let mut machines: Vec<&str> = charter.voters().map(|seat| seat.host.machine.as_str()).collect();
        machines.sort();
        Some((charter.generation.number, machines.concat()))
    }
}

fn store(number: u64, machines: &str) -> Option<(u64, String)> {
    Some((number, machines.into()))
}

#[test]
fn seats_go_to_three_machines_or_to_one() {
    assert_eq!(World::new("a", 1).store(), store(1, "a"));
    assert_eq!(World::new("ab", 1).store(), store(1, "a"));
    assert_eq!(World::new("aaabb", 1).store(), store(1, "a"));
    assert_eq!(World::new("aaabbcc", 1).store(), store(1, "abc"));
    assert_eq!(World::new("abcde", 1).run(60), [""; 0], "a settled cluster does nothing");
}

#[test]
fn a_member_that_returns_to_a_quorum_rejoins_as_a_learner_whatever_its_disk() {
    for wiped in [false, true] {
        let mut world = World::new("abc", 1);
        world.kill(&[1]);
        assert_eq!(world.run(30), [""; 0], "with nobody to take the seat, it is kept");
        world.start(1, wiped);
        let mut deeds = world.run(10);
        deeds.retain(|deed| !deed.contains("record"));
        let rejoining = [
            "0: remove the member at https://n1:3",
            "0: add a learner on b",
            "1: take a seat",
            "0: promote the learner on b",
        ];
        assert_eq!(deeds, rejoining);
        assert_eq!(world.store(), store(1, "abc"));
    }
}

#[test]
fn a_short_silence_moves_nothing_and_a_long_one_moves_the_seat() {
    let mut world = World::new("abcd", 1);
    world.nodes[0].up = false;
    world.run(2);
    world.nodes[0].up = true;
    assert_eq!(world.run(10), [""; 0]);
    world.kill(&[0]);
    world.run(10);
    assert_eq!(world.store(), store(1, "bcd"));
}

#[test]
fn a_cluster_can_lose_all_but_three_machines_one_by_one_and_restart_without_its_seeds() {
    let mut world = World::new("abcdefgh", 1);
    for i in 0..5 {
        world.kill(&[i]);
        world.run(10);
    }
    (5..8).for_each(|i| world.start(i, false));
    let deeds = world.run(10);
    assert!(deeds.iter().filter(|deed| deed.contains("in place")).count() >= 2, "{deeds:?}");
    assert_eq!(world.store(), store(1, "fgh"));
}

#[test]
fn a_lost_quorum_is_replaced_only_by_a_majority_of_the_machines() {
    let mut world = World::new("abcde", 1);
    world.kill(&[0, 1, 4]);
    assert_eq!((world.run(100), world.store()), (vec![], None));
    assert!(world.nodes[2].view.excuse().starts_with("2 of the 5 machines"));
    world.start(4, false);
    world.run(25);
    assert_eq!(world.store(), store(2, "cde"));
}

#[test]
fn a_wiped_node_makes_no_majority_until_everybody_is_up() {
    let mut world = World::new("abcde", 1);
    world.kill(&[0, 1, 4]);
    world.run(5);
    world.start(4, true);
    assert_eq!((world.run(100), world.store()), (vec![], None));
    assert!(world.nodes[2].view.excuse().ends_with("only once all are up: e"));
    (0..2).for_each(|i| world.start(i, true));
    world.run(25);
    assert_eq!((world.leased().len(), world.store().unwrap().0), (5, 2));
}

#[test]
fn nor_does_a_node_on_an_old_disk_however_long_it_waits() {
    let mut world = World::new("abcde", 1);
    let old = world.nodes[4].ages.clone();
    world.run(2);
    world.kill(&[0, 1, 4]);
    world.run(5);
    world.nodes[4].ages = old;
    for side in [1, 0] {
        world.nodes[4].side = side;
        world.start(4, false);
        assert_eq!((world.run(100), world.store()), (vec![], None));
    }
    world.start(0, false);
    world.run(25);
    assert_eq!(world.leased().len(), 4);
}

#[test]
fn a_member_on_an_old_disk_does_not_roll_its_store_back() {
    let mut world = World::new("abcde", 1);
    let old = world.nodes[1].ages.clone();
    world.run(2);
    world.kill(&[0, 1]);
    world.nodes[1].ages = old;
    world.run(5);
    world.start(1, false);
    let deeds = world.run(25);
    assert!(deeds.iter().all(|deed| !deed.contains("in place")), "{deeds:?}");
    assert_eq!(world.store().unwrap().0, 2);
}

#[test]
fn a_node_that_is_wiped_and_changes_sides_does_not_revive_the_roster_that_it_helped_to_replace() {
    let mut world = World::new("abcde", 1);
    (3..5).for_each(|i| world.nodes[i].side = 1);
    world.run(20);
    world.nodes[2].side = 1;
    world.start(2, true);
    world.run(60);
    assert_eq!(world.leased().iter().map(|(i, _)| *i).collect::<Vec<_>>(), [0, 1]);
}

#[test]
fn a_founding_that_failed_on_a_full_disk_is_soon_repeated_by_another_machine() {
    for seconds in 12..35 {
        let mut world = World::new("abcde", 1);
        world.nodes.iter_mut().for_each(|node| node.disk_is_full = true);
        world.run(seconds);
        world.nodes[1..].iter_mut().for_each(|node| node.disk_is_full = false);
        let log = world.run(13);
        assert!(world.store().is_some(), "no store 13 s after {seconds} s of full disks: {log:#?}");
    }
}

#[test]
fn a_quorum_on_the_small_side_of_a_partition_is_fenced_off() {
    let mut world = World::new("abcdefg", 1);
    (0..3).for_each(|i| world.nodes[i].side = 1);
    world.run(30);
    assert_eq!(world.leased().iter().map(|(i, _)| *i).collect::<Vec<_>>(), [3, 4, 5, 6]);
    (0..3).for_each(|i| world.nodes[i].side = 0);
    world.run(10);
    assert_eq!((world.leased().len(), world.store()), (7, store(2, "def")));
}

#[test]
fn a_lone_seed_that_was_wiped_is_found_before_it_founds_anything() {
    let mut world = World::new("abcd", 1);
    world.nodes.iter_mut().for_each(|node| node.view.seeds.truncate(1));
    world.kill(&[0]);
    world.run(20);
    world.start(0, true);
    world.run(20);
    assert_eq!((world.stores.len(), world.leased().len()), (1, 4));
}

#[test]
fn a_leaving_node_hands_over_its_seat() {
    let mut world = World::new("abcd", 1);
    world.nodes[0].view.me.leaving = true;
    world.run(10);
    assert_eq!(world.store(), store(1, "bcd"));
    assert!(world.nodes[0].view.charter().unwrap().hosts().all(|host| host.machine != "a"));
}

#[test]
fn a_large_cluster_has_a_small_roster_and_outlasts_any_ten_machines() {
    let mut world = World::new(&('Ā'..).take(100).collect::<String>(), 1);
    let roster = |world: &World| world.nodes[world.leased()[0].0].view.charter().unwrap().roster.clone();
    let first_ten: Vec<usize> =
        roster(&world)[..10].iter().map(|it| world.reach(0, |host| host == it).unwrap()).collect();
    assert_eq!((roster(&world).len(), world.leased().len()), (ROSTER_MAX, 100));
    world.kill(&first_ten);
    world.run(40);
    assert_eq!((roster(&world).len(), world.leased().len(), world.store().unwrap().0), (ROSTER_MAX, 90, 2));
}

#[test]
fn through_random_faults_two_stores_are_never_in_use_and_in_the_end_one_is() {
    let mut replaced = 0;
    for seed in 0..300 {
        let size = 3 + seed as usize % 6;
        let mut world = World::new(&"abcdefgh"[..size], seed);
        for _ in 0..25 {
            let i = world.draw() as usize % size;
            match world.draw() % 8 {
                0 | 1 => world.kill(&[i]),
                2 | 3 => world.start(i, false),
                // A node that forgets the roster relies on the others to remember it.
                4 if world.leased().len() == size => world.start(i, true),
                5 | 6 => (0..size).for_each(|i| world.nodes[i].side = world.draw() % 2),
                _ => world.nodes.iter_mut().for_each(|node| node.side = 0),
            }
            let seconds = world.draw() % 16;
            world.run(seconds);
        }
        for i in 0..size {
            world.nodes[i].side = 0;
            if !world.nodes[i].up {
                world.start(i, false);
            }
        }
        world.run(60);
        let (number, voters) = world.store().unwrap_or_else(|| panic!("seed {seed} has no store"));
        assert_eq!((world.leased().len(), voters.len()), (size, 3), "seed {seed}");
        replaced += number - 1;
    }
    assert!(replaced > 100, "only {replaced} stores were replaced, which tests little");
}
