//! Disks that fail for long. Each scenario is played twice: it must pass, and must fail once the old bug is planted.

use std::sync::Arc;

use seamline_model::{Round, TileId};
use seamline_protocol::{Bug, Config, Mode, Request, audit};

use super::{FOR_GOOD, config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::cluster::Tamper;
use crate::disk::{Ailment, Disk};
use crate::hardship::Hardship;
use crate::input::Source;
use crate::real::fifty_rounds_of_labeling;
use crate::referee::{Promise, Violation};
use crate::store::Health;
use crate::toy::Toy;
use crate::world::{Alarm, IDLE_MEMORY_BYTES, Remedy, World};

fn catches(bug: Bug, promise: Promise, set_up: impl Fn() -> World, play: fn(&mut World) -> Result<(), Violation>) {
    let outcome = |tamper: Option<Tamper>| {
        let mut world = set_up();
        // A bug is planted when a node starts.
        world.cluster.tamper = tamper;
        (0..world.cluster.hosts.len()).try_for_each(|host| world.kill(host, MILLI).map(drop))?;
        play(&mut world)?;
        world.conclude()
    };
    assert_eq!(outcome(None), Ok(()));
    let planted = outcome(Some(Tamper::WithNodes(Arc::new(move |node| node.plant(bug)))));
    assert!(planted.as_ref().is_err_and(|violation| violation.promise == promise), "{planted:?}");
}

fn four_nodes() -> World {
    World::staged(config(3), 4, vec![job("toy", Toy::in_a_row(8, 6), MILLI)])
}

/// R1.
#[test]
fn an_outage_of_all_disks_destroys_nothing() {
    catches(Bug::DeleteUnreadableFiles, Promise::Durability, four_nodes, |world| {
        world.run_until(|world| world.has_reached("a job is archived"))?;
        world.cluster.hosts.iter_mut().for_each(|host| host.disk.ailment = Some(Ailment::Dead));
        world.run_for(60)?;
        (0..4).for_each(|host| world.apply(Remedy::MendDisk(host)));
        world.run_for(10)
    });
}

/// R2.
#[test]
fn results_on_a_disk_that_stays_dead_are_copied_again() {
    catches(Bug::CountSickReplica, Promise::Repair, four_nodes, |world| {
        world.scenario.hardship = Some(Hardship::DeadDisk);
        world.run_until(|world| world.has_reached("a job is archived"))?;
        world.run_for(5)
    });
}

/// Two nodes with one replica, an archived job of one shard whose input cannot be read, and the host with its result.
fn one_copy_of_a_result() -> Result<(World, usize), Violation> {
    let mut world = World::staged(config(1), 2, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(20)?;
    world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
    let keeper = (0..2).find(|&host| holds_result(&world, host)).unwrap();
    Ok((world, keeper))
}

fn holds_result(world: &World, host: usize) -> bool {
    let process = world.cluster.hosts[host].process.as_ref();
    process.is_some_and(|process| process.node.holds_result(world.scenario.jobs[0].id(), 0))
}

/// R32. A node comes back with a second copy, just as the disk with the first dies under its idle node.
#[test]
fn a_surplus_result_stays_unless_the_other_copy_can_be_read() -> Result<(), Violation> {
    for dead in 0..2 {
        for delay in 0..4 {
            let (mut world, keeper) = one_copy_of_a_result()?;
            (0..2).try_for_each(|host| world.kill(host, FOR_GOOD).map(drop))?;
            world.cluster.hosts[1 - keeper].disk = world.cluster.hosts[keeper].disk.clone();
            world.cluster.start(dead);
            world.run_for(30 + 2 * delay)?;
            world.cluster.hosts[dead].disk.ailment = Some(Ailment::Dead);
            world.cluster.start(1 - dead);
            world.run_for(60)?;
            assert!(holds_result(&world, 1 - dead), "the last copy that could be read was removed");
        }
    }
    Ok(())
}

/// R40. The same in the seconds before the job is archived, while its copies are still logs.
#[test]
fn a_surplus_log_stays_unless_the_other_copy_can_be_read() -> Result<(), Violation> {
    for delay in 0..4 {
        let mut world = World::staged(config(1), 2, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
        world.run_until(|world| world.known[0].ending.is_some())?;
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
        let has_log = |host: &usize| !audit(world.cluster.hosts[*host].disk.durable()).is_empty();
        let keeper = (0..2).find(has_log).unwrap();
        world.kill(1 - keeper, FOR_GOOD)?;
        // Fetches put the archiving off.
        let fetch = Client { job: 0, request: Request::Fetch(world.scenario.jobs[0].id()), role: Role::Visitor };
        for _ in 0..20 + 2 * delay {
            world.cluster.alarm(0, Alarm::Ask(Box::new(fetch.clone())));
            world.run_a_second()?;
        }
        assert!(!holds_result(&world, keeper));
        world.cluster.hosts[1 - keeper].disk = world.cluster.hosts[keeper].disk.clone();
        world.cluster.hosts[keeper].disk.ailment = Some(Ailment::Dead);
        world.cluster.start(1 - keeper);
        world.run_for(120)?;
        assert!(holds_result(&world, 1 - keeper), "the last copy that could be read was removed");
    }
    Ok(())
}

/// R33. The node's files are away when it is asked to leave, and come back the moment that it has left.
#[test]
fn a_node_whose_volume_is_away_does_not_say_that_it_has_handed_over() -> Result<(), Violation> {
    let (mut world, keeper) = one_copy_of_a_result()?;
    let empty = Disk::default();
    let volume = std::mem::replace(&mut world.cluster.hosts[keeper].disk, empty);
    world.cluster.hosts[keeper].disk.identity = volume.identity.clone();
    world.cluster.ask_to_leave(keeper);
    world.run_until(|world| world.cluster.hosts[keeper].process.as_ref().is_none_or(|it| it.node.has_left()))?;
    assert!(!world.cluster.hosts[keeper].retired, "the only copy is scrapped");

    world.cluster.hosts[keeper].disk = volume;
    world.run_until(|world| world.cluster.hosts[keeper].retired)?;
    assert!(holds_result(&world, 1 - keeper));
    Ok(())
}

/// R38. The results seem to be gone, but nothing can be made again while the disk is dead.
#[test]
fn one_process_tells_a_client_that_fetches_of_its_dead_disk() -> Result<(), Violation> {
    let mut world =
        World::staged(Config { mode: Mode::Alone, ..config(1) }, 1, vec![job("toy", Toy::in_a_row(2, 6), MILLI)]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(10)?;
    world.cluster.hosts[0].disk.ailment = Some(Ailment::Dead);
    let request = Request::Outputs(world.scenario.jobs[0].id(), best_round(&world), vec![TileId(0)]);
    world.employ(0, Client { job: 0, request, role: Role::Owner });
    world.run_for(120)?;
    world.conclude()
}

fn best_round(world: &World) -> Round {
    let truth = &world.scenario.jobs[0].truth;
    truth.decision(truth.last_round()).unwrap().best_round
}

/// R39. Many clients fetch from a disk that has just begun to hang, and it never comes back.
#[test]
fn a_disk_that_hangs_keeps_no_memory_for_its_reads() -> Result<(), Violation> {
    let mut world = World::staged(config(1), 1, vec![job("toy", Toy::in_a_row(2, 6), MILLI)]);
    world.run_until(|world| world.has_reached("a job is archived"))?;
    world.run_for(10)?;
    world.cluster.hosts[0].disk.ailment = Some(Ailment::Hung);
    let request = Request::Outputs(world.scenario.jobs[0].id(), best_round(&world), vec![TileId(0), TileId(1)]);
    for number in 0..1000 {
        let client = Client { job: 0, request: request.clone(), role: Role::Visitor };
        world.cluster.alarm(number * 10 * MILLI, Alarm::Ask(Box::new(client)));
    }
    world.run_for(60)?;
    let node = world.cluster.kill(0).unwrap();
    let bytes = world.weigh(0, node)?;
    assert!(bytes <= IDLE_MEMORY_BYTES, "the node holds {bytes} bytes");
    Ok(())
}

/// R14. The input is unreadable for a moment, so shards start again from logs that hold no states.
#[test]
fn one_process_without_states_gives_the_same_bits_after_a_fault() {
    let set_up = || {
        let config = Config { mode: Mode::Scratch, replay_rounds: 1, ..config(1) };
        World::staged(config, 1, vec![job("labeling", fifty_rounds_of_labeling(20, 25, 5), 100 * MILLI)])
    };
    catches(Bug::RestoreWithoutStates, Promise::Progress, set_up, |world| {
        world.run_until(|world| world.known[0].round >= 10)?;
        world.cluster.hosts[0].mount.set_broken(true);
        world.run_for(3)
    });
}

/// H96. All logs are lost. Most have been made again when the input fails, so that their runners start once more.
/// If the new entries were ignored, only a rewind could end the wait.
#[test]
fn one_process_without_states_makes_a_lost_log_a_second_time() -> Result<(), Violation> {
    for delay in (2..40).step_by(3) {
        let mut slow = job("toy", Toy::in_a_row(9, 2), SECOND);
        let cost = Box::new(|tile: TileId, round| if (tile.0, round) == (0, 1) { 8 * SECOND } else { MILLI });
        slow.source = Source::new(Arc::new(Toy::in_a_row(9, 2)), cost);
        let mut config = Config { mode: Mode::Scratch, ..config(1) };
        config.profile.threads = 2;
        let mut world = World::staged(config, 1, vec![slow]);
        world.run_until(|world| world.known[0].ending.is_some())?;
        let disk = &mut world.cluster.hosts[0].disk;
        disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).collect();
        world.run_for(delay)?;
        world.cluster.hosts[0].mount.set_broken(true);
        world.run_for(30)?;
        world.apply(Remedy::MendMount(0));
        world.run_for(60)?;
        assert!(world.has_reached("a job is archived") && !world.has_reached("a job is rewound"), "after {delay} s");
        world.cluster.hosts[0].disk.unreadable.clear();
        world.conclude()?;
    }
    Ok(())
}

/// Two nodes with one replica, a job of one shard that has just ended, and the host with its log. The input is gone.
fn one_copy_of_a_log(toy: Toy) -> Result<(World, usize), Violation> {
    let mut world = World::staged(config(1), 2, vec![job("toy", toy, MILLI)]);
    world.run_until(|world| world.known[0].ending.is_some())?;
    world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
    let keeper = (0..2).find(|&host| !audit(world.cluster.hosts[host].disk.durable()).is_empty()).unwrap();
    Ok((world, keeper))
}

/// R52. A node returns over a long link with a result, at about the time when the replica's log is due to be folded.
#[test]
fn no_job_is_archived_on_a_result_that_is_being_discarded() -> Result<(), Violation> {
    for delay in (1..48).map(|quarters| quarters * 250 * MILLI) {
        let (mut world, keeper) = one_copy_of_a_log(Toy::in_a_row(1, 6))?;
        let with_log = world.cluster.hosts[keeper].disk.clone();
        world.run_for(5)?;
        world.cluster.store.health = Health::Down;
        world.run_until(|world| holds_result(world, keeper))?;
        world.kill(keeper, delay)?;
        world.kill(1 - keeper, MILLI)?;
        world.cluster.hosts[1 - keeper].disk = with_log;
        world.apply(Remedy::MendEtcd);
        world.cluster.network.weather.latency = 300 * MILLI;
        world.run_for(60)?;
        assert!((0..2).any(|host| holds_result(&world, host)), "the result is gone, after {delay}");
    }
    Ok(())
}

/// R53. Beside such large states the log is not worth folding, so it has an entry for each round.
#[test]
fn a_long_log_is_saved_from_a_disk_that_fails_half_of_its_reads() -> Result<(), Violation> {
    let (mut world, keeper) = one_copy_of_a_log(Toy::in_a_row(1, 24).with_states_of(256 << 10))?;
    assert!(!holds_result(&world, keeper));
    world.cluster.hosts[keeper].disk.ailment = Some(Ailment::Flaky);
    world.run_until(|world| (0..2).any(|host| holds_result(world, host)))
}

/// R57. As in R52, but the node is frozen, perhaps with the order to discard waiting for it. Then the replica cannot write
/// its result, and the frozen node gets its place.
#[test]
fn no_job_is_archived_on_a_new_replica_that_may_yet_discard_its_result() -> Result<(), Violation> {
    for (delay, frozen_after) in (40..80).flat_map(|tenths| (6..10).map(move |seconds| (tenths * 100 * MILLI, seconds)))
    {
        let mut world = World::staged(config(1), 3, vec![job("toy", Toy::in_a_row(1, 6), MILLI)]);
        world.run_until(|world| world.known[0].ending.is_some())?;
        world.cluster.hosts.iter().for_each(|host| host.mount.set_broken(true));
        let keeper = (0..3).find(|&host| !audit(world.cluster.hosts[host].disk.durable()).is_empty()).unwrap();
        let (replica, leader) = ((keeper + 1) % 3, (keeper + 2) % 3);
        let with_log = world.cluster.hosts[keeper].disk.clone();
        world.run_for(5)?;
        world.cluster.store.health = Health::Down;
        world.run_until(|world| holds_result(world, keeper))?;
        world.kill(keeper, FOR_GOOD)?;
        world.kill(replica, FOR_GOOD)?;
        world.kill(leader, MILLI)?;
        world.cluster.hosts[replica].disk = with_log;
        world.apply(Remedy::MendEtcd);
        world.run_until(|world| world.cluster.hosts[leader].leads())?;

        world.cluster.network.weather.latency = 200 * MILLI;
        world.cluster.start(replica);
        world.cluster.alarm(delay, Alarm::Remedy(Remedy::Start(keeper)));
        world.run_for(frozen_after)?;
        world.cluster.freeze(keeper, 3 * SECOND);
        world.cluster.hosts[replica].disk.ailment = Some(Ailment::Full);
        world.run_for(10)?;
        world.cluster.hosts[replica].disk.ailment = None;
        world.run_for(30)?;
        assert!((0..3).any(|host| holds_result(&world, host)), "the result is gone, after {delay} and {frozen_after}");
    }
    Ok(())
}

#[test]
fn one_process_takes_back_no_round_when_it_resumes_on_files_that_it_cannot_read() -> Result<(), Violation> {
    let mut world =
        World::staged(Config { mode: Mode::Alone, ..config(1) }, 1, vec![job("toy", Toy::in_a_row(2, 60), SECOND)]);
    world.run_until(|world| world.known[0].round >= 3)?;
    world.kill(0, SECOND)?;
    let disk = &mut world.cluster.hosts[0].disk;
    disk.unreadable = disk.lengths().map(|(name, _)| name.to_owned()).collect();
    let request = Request::Submit(world.scenario.jobs[0].submission.clone());
    world.cluster.alarm(2 * SECOND, Alarm::Ask(Box::new(Client { job: 0, request, role: Role::Visitor })));
    world.run_for(60)?;
    world.cluster.hosts[0].disk.unreadable.clear();
    world.conclude()
}
