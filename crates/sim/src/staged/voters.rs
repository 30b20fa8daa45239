//! The cluster's own etcd, when faults strike in the middle of a change of voters.

use seamline_protocol::voters::Log;

use super::{FOR_GOOD, config, job};
use crate::agenda::SECOND;
use crate::etcd::Registry;
use crate::fault::Fault;
use crate::member::Data;
use crate::referee::Violation;
use crate::scenario::EtcdKind;
use crate::toy::Toy;
use crate::world::Remedy;
use crate::world::World;

/// So many voters, and a job of slow rounds that is under way.
fn with_voters(count: usize) -> Result<World, Violation> {
    let job = job("toy", Toy::in_a_row(3, 30), SECOND);
    let mut world = World::staged_with(EtcdKind::Ours, config(3), count, vec![job]);
    world.run_until(|world| world.known[0].round >= 1)?;
    Ok(world)
}

impl World {
    fn log_of(&self, host: usize) -> Option<Log> {
        self.cluster.hosts[host].disk.member.as_ref().map(Data::log)
    }

    fn members(&mut self) -> &mut Registry {
        self.cluster.store.members.as_mut().expect("the cluster has its own etcd")
    }

    /// The host of etcd's leader, and those of the other members.
    pub(super) fn etcd_roles(&self) -> (usize, Vec<usize>) {
        let hosts = &self.cluster.hosts;
        let leads =
            |host: &usize| hosts[*host].process.as_ref().and_then(|it| it.member.as_ref()).is_some_and(|it| it.leads);
        let (leaders, others): (Vec<usize>, Vec<usize>) = (0..hosts.len()).partition(leads);
        (leaders[0], others)
    }

    /// Lets the members take turns, while no time passes.
    fn tend_until(&mut self, has_happened: impl Fn(&World) -> bool) {
        for _ in 0..100 {
            if has_happened(self) {
                return;
            }
            self.cluster.tend_etcd();
        }
        panic!("the scenario waits in vain");
    }

    /// Cuts the power everywhere, lets a fault take a host's disk, and ends the scenario. Nothing may be lost, and the
    /// operator is needed only after such a fault.
    fn conclude_after_power_cut(&mut self, loss: Option<Fault>, host: usize) -> Result<(), Violation> {
        self.black_out(0, SECOND)?;
        if let Some(loss) = loss {
            assert!(self.damage(loss, host, SECOND)?);
        }
        self.conclude()?;
        assert!(loss.is_some() || !self.has_reached("the cluster is recovered"));
        assert!(!self.has_reached("a recovery loses rounds that were shown"));
        Ok(())
    }
}

/// Seeds 612687, 8000600520, 8000603838 and 8000606743. The power fails when only etcd's leader and a learner know of a
/// change of voters, and the leader may lose its disk.
#[test]
fn a_change_that_only_a_learner_has_heard_of_loses_nothing_in_a_power_cut() -> Result<(), Violation> {
    for (voters, loss) in
        [(3, None), (4, None), (3, Some(Fault::Wipe)), (4, Some(Fault::Wipe)), (4, Some(Fault::Scrap))]
    {
        let mut world = with_voters(voters)?;
        let (leader, _) = world.etcd_roles();
        let learner = voters;
        world.members().first_to_hear = Some(vec![learner]);
        world.add_host();
        world.tend_until(|world| world.log_of(learner).is_some_and(|log| !log.pending.is_empty()));
        world.members().first_to_hear = None;
        world.conclude_after_power_cut(loss, leader)?;
    }
    Ok(())
}

/// Seeds 614578 and 2000601632. While one voter is briefly silent, another is promoted and removed again. Then the power
/// fails and a third loses its disk. The first had missed two changes, so it could not start, and it was needed.
#[test]
fn a_voter_that_is_briefly_silent_misses_no_two_changes() -> Result<(), Violation> {
    [None, Some(Fault::Wipe)].into_iter().try_for_each(with_a_briefly_silent_voter)
}

fn with_a_briefly_silent_voter(loss: Option<Fault>) -> Result<(), Violation> {
    let mut world = with_voters(4)?;
    let (leader, followers) = world.etcd_roles();
    let (silent, wiped, newcomer) = (followers[0], followers[1], 4);
    world.members().first_to_hear = Some(vec![newcomer]);
    world.add_host();
    world.tend_until(|world| world.log_of(leader).is_some_and(|log| !log.pending.is_empty()));
    world.members().first_to_hear = None;
    world.kill(silent, FOR_GOOD)?;
    world.tend_until(|world| world.log_of(leader).is_some_and(|log| log.voters.len() == 5));

    world.kill(newcomer, FOR_GOOD)?;
    world.apply(Remedy::Start(newcomer));
    world.cluster.hosts[newcomer].leaving = true;
    world.run_for(2)?;
    world.cluster.hosts[newcomer].leaving = false;
    let horizon = world.log_of(leader).map(|log| log.horizon);
    assert!(world.log_of(silent).map(|log| (log.position.last_term, log.position.last_index)) >= horizon);
    world.conclude_after_power_cut(loss, wiped)
}

/// Seeds 7701478 and 8007155237. The power fails when only etcd's leader knows that a removal is committed, and the
/// removed voter may lose its disk.
#[test]
fn a_power_cut_just_after_a_removal_loses_nothing() -> Result<(), Violation> {
    for loss in [None, Some(Fault::Wipe), Some(Fault::Scrap)] {
        let mut world = with_voters(4)?;
        let (leader, followers) = world.etcd_roles();
        world.kill(followers[0], FOR_GOOD)?;
        world.cluster.hosts[followers[0]].refuses = true;
        world.tend_until(|world| world.log_of(leader).is_some_and(|log| log.voters.len() == 3));
        world.apply(Remedy::Start(followers[0]));
        world.conclude_after_power_cut(loss, followers[0])?;
    }
    Ok(())
}

/// Seed 2000600135. The leader is frozen while etcd loses its quorum. When it wakes the nodes join it again, and they
/// took that for a sign that all was well, although it could commit nothing.
#[test]
fn a_leader_that_wakes_to_find_etcd_gone_does_not_put_off_the_pause() -> Result<(), Violation> {
    for frozen_seconds in [5, 10, 15, 25] {
        let job = job("toy", Toy::in_a_row(3, 30), 5 * SECOND);
        let mut world = World::staged_with(EtcdKind::Ours, config(3), 7, vec![job]);
        world.run_until(|world| world.known[0].round >= 1)?;
        let leader = world.leader();
        world.cluster.freeze(leader, frozen_seconds * SECOND);
        for voter in (0..5).filter(|&host| host != leader).take(3) {
            world.kill(voter, FOR_GOOD)?;
        }
        world.run_for(60)?;
    }
    Ok(())
}

/// Seed 8002005949. Of three voters, one has stopped and is removed, one is wiped and removed, and the third returns on
/// a disk from before all that. Cut off from the present voters, they passed for three of which one had an empty disk.
#[test]
fn a_removed_voter_makes_no_quorum_with_an_old_disk_and_an_empty_one() -> Result<(), Violation> {
    let mut world = with_voters(3)?;
    let (restored, followers) = world.etcd_roles();
    let (removed, wiped) = (followers[0], followers[1]);
    world.tend_until(|world| {
        world.log_of(removed).map(|log| log.position) == world.log_of(restored).map(|log| log.position)
    });
    world.kill(removed, FOR_GOOD)?;
    let old_disk = world.cluster.hosts[restored].disk.clone();
    world.cluster.start(removed);
    // Nodes that are leaving get no new member.
    world.cluster.hosts[removed].leaving = true;
    world.cluster.hosts[wiped].leaving = true;
    for _ in 0..3 {
        world.add_host();
    }
    let votes =
        |world: &World, member| world.log_of(3).is_none_or(|log| log.voters.len() != 4 || log.voters.contains(&member));
    world.run_until(|world| !votes(world, removed as u64) && !votes(world, wiped as u64))?;
    world.run_for(2)?;

    for host in 0..3 {
        world.cluster.network.cross(host);
    }
    assert!(world.damage(Fault::Wipe, wiped, SECOND)?);
    world.replace_disk(Fault::OldDisk, restored, old_disk, SECOND)?;
    world.run_for(10)?;
    assert_eq!(world.log_of(restored).map(|log| log.voters.len()), Some(3));
    Ok(())
}

/// A74, and seed 20280233046. The only survivor of a recovery goes back to a disk from before it, so no node can know
/// of that recovery. The job owes a pause while the earlier etcd has no quorum, and runs once it has one.
#[test]
fn a_job_runs_again_when_no_disk_remembers_the_last_recovery() -> Result<(), Violation> {
    let job = job("toy", Toy::in_a_row(3, 200), SECOND);
    let mut world = World::staged_with(EtcdKind::Ours, config(3), 3, vec![job]);
    world.run_until(|world| world.known[0].round >= 1)?;
    world.black_out(0, FOR_GOOD)?;
    let old_disk = world.cluster.hosts[0].disk.clone();
    world.apply(Remedy::Start(0));
    world.storming = false;
    assert!(world.recover());
    world.replace_disk(Fault::OldDisk, 0, old_disk, SECOND)?;
    assert!(world.cluster.hosts.iter().all(|host| host.disk.identity != world.cluster.identity));

    let last_usable = world.operator.last_usable;
    world.run_for(3)?;
    assert_eq!(world.operator.last_usable, last_usable);

    world.apply(Remedy::Start(1));
    world.apply(Remedy::Start(2));
    world.pester(35)?;
    assert!(world.cluster.hosts.iter().any(|host| host.leads() && host.disk.identity != world.cluster.identity));
    world.conclude()
}

/// A106, and seed 20290186914. Two disks are copied among four voters, and put back when only three are left. They are
/// then a majority, which is beyond the limit of A18, so no fault may do that. If one does, the check still says so.
#[test]
fn no_fault_puts_back_a_majority_of_voters_that_only_another_log_knows() -> Result<(), Violation> {
    for is_forced in [false, true] {
        let mut world = with_voters(4)?;
        let (first, followers) = world.etcd_roles();
        let (second, lagging, removed) = (followers[0], followers[1], followers[2]);
        let [first_copy, second_copy] = [first, second].map(|host| world.cluster.hosts[host].disk.clone());
        world.kill(removed, FOR_GOOD)?;
        world.run_until(|world| world.log_of(lagging).is_some_and(|it| it.voters.len() == 3 && it.former.is_none()))?;
        world.kill(lagging, FOR_GOOD)?;
        let end_of = |world: &World, host| world.log_of(host).map(|log| log.position);
        world.run_until(|world| end_of(world, first) > end_of(world, lagging))?;

        world.plots.old_disk = Some((first, first_copy));
        assert!(world.damage(Fault::OldDisk, first, SECOND)?);
        if is_forced {
            world.replace_disk(Fault::OldDisk, second, second_copy, SECOND)?;
            world.apply(Remedy::Start(lagging));
            assert!(world.run_for(10).is_err_and(|violation| violation.how.contains("lacks a commit")));
        } else {
            world.plots.old_disk = Some((second, second_copy));
            assert!(!world.damage(Fault::OldDisk, second, SECOND)?);
            world.conclude()?;
        }
    }
    Ok(())
}
