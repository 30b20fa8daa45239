"""The faults that tools/history/faults.py lacks, in its form. A line-up begins with the leader or the voters."""
from history import faults
from history.faults import Step, down, frozen, severed

from . import bucket, fleet, strains, turnover

# Longer than a job may wait without a reason.
LONG = 42
# For how long the two sides of a recovery are cut off.
APART_SECONDS = 50


def dark(who, seconds, at=0, meanwhile=()):
    return [Step(at, "power_cut", who), *(Step(at, deed, who, what) for deed, what in meanwhile), Step(at + seconds, "start", who)]


def one_or_two(draw, everyone):
    """So few that the others must go on."""
    return draw.sample(everyone[: draw.choice([2, len(everyone)])], draw.choice([1, 1, 2]) if len(everyone) >= 5 else 1)


def power_cut_of_one(draw, everyone):
    return dark(everyone[:1], draw.choice([0, 1, 6]))


def power_cut_of_all(draw, everyone):
    return dark(everyone, draw.choice([0, 1, 3]))


def power_cut_twice(draw, everyone):
    """The second comes while the cluster starts again."""
    return dark(everyone, 1) + dark(everyone, 1, at=draw.uniform(2.2, 6))


def power_cut_in_a_change_of_voters(draw, everyone):
    """One or two voters restart or retire, and the power fails while they are being replaced."""
    who, at = draw.sample(everyone[:5], draw.choice([1, 1, 2])), draw.choice([draw.uniform(0.1, 1.2), draw.uniform(0.5, 4)])
    cause = draw.choice([down(who, 0), [Step(0, "kill", who)], [Step(0, "retire", who[:1])]])
    return cause + dark(everyone, 1, at)


def rolling_power_cut(draw, everyone):
    """Machines fail within a few seconds, as their batteries run out, and come back in another order."""
    span = draw.choice([0.5, 2, 5, 10])
    cuts = [Step(draw.uniform(0, span), "power_cut", [machine]) for machine in everyone]
    return cuts + [Step(span + 1 + draw.uniform(0, 4), "start", [machine]) for machine in everyone]


def rolling_restart(draw, everyone):
    """An impatient operator restarts one node after another."""
    gap = draw.choice([0.1, 0.3, 0.7, 1.5])
    return [step for turn, machine in enumerate(draw.sample(everyone, len(everyone))) for step in down([machine], draw.uniform(0, 1), turn * gap)]


def voters_stumble(draw, everyone):
    """A majority of the voters each crash or freeze for a moment, at about the same time. No disk is touched."""
    voters, most = everyone[:5], draw.choice([0.3, 4])
    who = draw.sample(voters, len(voters) // 2 + draw.choice([1, 1, 2]))
    return [step for machine in who for step in draw.choice([down, down, frozen])([machine], draw.uniform(0, most), draw.uniform(0, most / 2))]


def holders_die(draw, everyone):
    """Three machines go, and with them every copy of some uploads. The voters keep their quorum. All come back on their own disks."""
    who = everyone[-2:] + [draw.choice(everyone[:-2])]
    return draw.choice([down, down, dark, frozen])(who, draw.choice([8, 20, LONG]))


def holders_restart(draw, everyone):
    """The same, but they come back at once, or one by one."""
    who = everyone[-2:] + [draw.choice(everyone[:-2])]
    return [Step(0, "kill", who), *(Step(draw.choice([0, 0, 2, 6]), "start", [machine]) for machine in who)]


def hung_disk(draw, everyone):
    who = one_or_two(draw, everyone)
    return [Step(0, "hang_disk", who), Step(LONG, "mend_disk", who)]


def dead_disk(draw, everyone):
    """Every read and write fails, and the node runs on. Later the machine is restarted, and its disk works again."""
    who = one_or_two(draw, everyone)
    return [Step(0, "fail_disk", who), *dark(who, 1, LONG)]


def hung_disk_and_power_cut(draw, everyone):
    """What was on its way to the disk never arrives."""
    at = draw.uniform(1, 6)
    return [Step(0, "hang_disk", everyone[:1]), *dark(draw.choice([everyone[:1], everyone]), 1, at)]


def slow_disk(draw, everyone):
    who = draw.choice([one_or_two(draw, everyone), everyone])
    return [Step(0, "slow_disk", who, draw.choice([0.1, 0.5, 2]) if len(who) < 3 else 0.1), Step(15, "mend_disk", who)]


def long_full_disk(draw, everyone):
    who = one_or_two(draw, everyone)
    return [Step(0, "fill", who), *down(who, 0, at=3) * draw.randint(0, 1), Step(LONG, "free", who)]


def long_absence(draw, everyone):
    return draw.choice([down, dark, frozen])(one_or_two(draw, everyone), LONG)


def long_cut(draw, everyone):
    who = one_or_two(draw, everyone)
    others = [machine for machine in everyone if machine not in who]
    return [*draw.choice([severed(who, others), [Step(0, "cut", who, others)], [Step(0, "cut", others, who)]]), Step(LONG, "heal", everyone)]


def half_frozen(draw, everyone):
    """The node and not its etcd, or the reverse."""
    return [Step(0, draw.choice(["freeze_node", "freeze_etcd"]), everyone[:1]), Step(LONG, "thaw", everyone[:1])]


def firewall(draw, everyone):
    """One machine's connections are barred in one direction or in both, to the nodes' port, to etcd's, or to all."""
    who, ports = [draw.choice(everyone[:2])], draw.choice(["all", "node", "etcd"])
    others = [machine for machine in everyone if machine not in who]
    ways = [Step(0, "bar", who, (others, ports)), Step(0, "bar", others, (who, ports))]
    return [*draw.sample(ways, draw.choice([1, 2])), Step(LONG, "heal", everyone)]


def long_dead_links(draw, everyone):
    """One or two pairs cannot talk, and all other links are well."""
    pairs = [draw.sample(everyone[: draw.choice([3, len(everyone)])], 2) for _ in range(draw.choice([1, 2]))]
    return [*(step for a, b in pairs for step in severed([a], [b])), Step(LONG, "heal", everyone)]


def packet_loss(draw, everyone):
    who, percent = draw.choice([everyone[:1], everyone[:2], everyone]), draw.choice([5, 15, 30])
    return [Step(0, "lose", who, (everyone, percent)), Step(0, "lose", everyone[len(who) :], (who, percent)), Step(15, "heal", everyone)]


def thin_link(draw, everyone):
    return [Step(0, "thin", everyone[:1], draw.choice(["500kbit", "2mbit"])), Step(15, "widen", everyone[:1])]


def old_and_empty(draw, everyone):
    """Two voters fall behind. Then all lose power. Of the three who went on, one comes back old, one empty or old, and one late."""
    (old, other, late), behind, at = draw.sample(everyone[:3], 3), everyone[3:], draw.choice([0, 1, 2.5])
    early = [machine for machine in everyone if machine != late]
    harm = [Step(at, "restore", [old]), Step(at, draw.choice(["wipe", "wipe", "restore"]), [other])]
    lag = [Step(0, "keep_copy", everyone), Step(1.5, "freeze", behind[: draw.choice([2, len(behind)])])]
    steps = [Step(at, "power_cut", everyone), *harm, Step(at + 1, "start", early), Step(at + 16, "start", [late])]
    return lag + [step._replace(at=step.at + 1.6) for step in steps]


def disk_outage(draw, everyone):
    """Most disks, or all, are full or hang for longer than any retry lasts. Jobs must pause, say why, and go on afterwards."""
    who = draw.choice([everyone, everyone[: len(everyone) // 2 + 1]])
    harm, repair = draw.choice([("fill", "free"), ("hang_disk", "mend_disk")])
    return [Step(0, harm, who), Step(2 * LONG, repair, who)]


def unreadable_files(draw, everyone):
    """On some machines or all, the node's own files cannot be opened or read for a while, and perhaps it is restarted meanwhile. Nothing is gone."""
    who = draw.choice([one_or_two(draw, everyone), everyone[: len(everyone) // 2 + 1], everyone])
    restart = down(draw.choice([who[:1], who]), 1, at=draw.uniform(2, 30)) * draw.randint(0, 1)
    return [Step(0, "fail_own_files", who), *restart, Step(LONG, "mend_input", who)]


def hung_input(draw, everyone):
    """The shared folder of models hangs on one or two machines. The others can read it."""
    who = one_or_two(draw, everyone)
    return [Step(0, "hang_input", who), Step(LONG, "mend_input", who)]


def hung_output(draw, everyone):
    """No write returns on the file system to which jobs publish their maps."""
    return [Step(0, "hang_output", []), Step(LONG, "mend_output", [])]


def failing_input(draw, everyone):
    """On one or two machines, every read from the shared folder of models gives an error."""
    who = one_or_two(draw, everyone)
    return [Step(0, "fail_input", who), Step(LONG, "mend_input", who)]


def hung_output_of_one(draw, everyone):
    """The folder to which jobs publish hangs on one machine, which is mostly the leader's."""
    return [Step(0, "hang_own_output", everyone[:1]), Step(LONG, "mend_input", everyone[:1])]


def missing_mount(draw, everyone):
    """Up to half of the machines restart without the share for outputs. Then the others restart, so that one of those leads."""
    bare, others = everyone[1 : (len(everyone) + 1) // 2], everyone[:1] + everyone[(len(everyone) + 1) // 2 :]
    steps = [step for turn, machine in enumerate(bare) for step in down([machine], 0, 3 * turn, [("unmount_outputs", None)])]
    steps += [step for turn, machine in enumerate(others, len(bare)) for step in down([machine], 0, 3 * turn)]
    end = 3 * len(everyone) + LONG
    return steps + [step for turn, machine in enumerate(bare) for step in down([machine], 0, end + 3 * turn, [("mount_outputs", None)])]


def store_out_of_reach(draw, everyone):
    """The object store never answers one machine, which is mostly the leader's."""
    return [Step(0, "bar_router", everyone[:1], bucket.PORT), Step(LONG, "heal", everyone[:1])]


def troubled_store(draw, everyone):
    """The object store throttles, cuts off and drops requests. Meanwhile the leader may die or freeze."""
    trouble = draw.choice([down, frozen])(everyone[:1], 6, draw.uniform(1, 8)) * draw.randint(0, 1)
    return [Step(0, "trouble_store", []), *trouble, Step(20, "mend_store", [])]


def power_cut_with_the_outputs(draw, everyone):
    """The disk to which jobs publish loses its power together with all machines."""
    return [Step(0, "power_cut", everyone), Step(0, "cut_output_power", []), Step(1, "start", everyone)]


def death_between_two_dates(draw, everyone):
    """All machines crash or lose their power when one map of a detached series has been replaced, and mostly not the others."""
    return [Step(0, "ambush", everyone), *draw.choice([down, dark])(everyone, draw.choice([0, 2]))]


def full_etcd(draw, everyone):
    """Old revisions fill etcd until it refuses every write. Then the leader may die, or all machines, so that an election is needed too."""
    return [Step(0, "fill_etcd", []), *down(draw.choice([[], everyone[:1], everyone]), 1, at=0.1), Step(20, "start", everyone)]


def recovery_beside_a_quorum(draw, everyone):
    """The operator is cut off with a minority, takes the others for dead, recovers, and goes on working. The clients stay with the quorum."""
    most = (len(everyone) - 1) // 2
    count = draw.choice([most, most, 1])
    # At most two of them are among the first five, who are the voters.
    small = draw.sample(everyone[:5], min(count, draw.choice([1, 2, 2])))
    small += everyone[5:][: count - len(small)]
    large = [machine for machine in everyone if machine not in small]
    apart = [Step(0, "hide", small), *severed(small, large), Step(draw.choice([1, 6]), "recover_apart", small)]
    return [*apart, Step(APART_SECONDS, "heal", everyone), Step(APART_SECONDS + 15, "reveal", small), Step(APART_SECONDS + 15, "claim", [])]


def troubled_merge(draw, everyone):
    """The same, but while the sides merge, one machine or all crash or lose their power."""
    *steps, reveal, claim = recovery_beside_a_quorum(draw, everyone)
    trouble = draw.choice([down, dark])(draw.choice([draw.sample(everyone, 1), reveal.who, everyone]), 1, steps[-1].at + draw.uniform(0.5, 8))
    return [*steps, *trouble, *(step._replace(at=step.at + LONG) for step in (reveal, claim))]


def swapped_disks(draw, everyone):
    """Two machines, or all, are stopped, and two of them start on each other's disks."""
    pair = draw.sample(everyone, 2)
    who = draw.choice([pair, everyone])
    return [Step(0, "kill", who), Step(0, "swap_disks", pair), Step(draw.choice([0, 6]), "start", who)]


def flood(draw, everyone):
    """One user opens more requests and connections at one node than it may hold."""
    return [Step(0, "flood", everyone[:1]), Step(20, "ebb", everyone[:1])]


def full_room(draw, everyone):
    """One user takes all of their room for records. Then the leader dies, or all machines."""
    return [Step(0, "hoard", []), *draw.choice([down, dark])(draw.choice([everyone[:1], everyone]), 1, at=0.1), Step(15, "release", [])]


def troubled_drain(draw, everyone):
    """While one or two nodes hand over their work, their copies and their votes, one of them or another node crashes or freezes."""
    leaving, victim = draw.sample(everyone[:3], draw.choice([1, 2])), draw.sample(everyone[:4], 1)
    trouble = draw.choice([down, dark, frozen])(victim, draw.uniform(0, 6), draw.uniform(0, 1.5))
    return [Step(0, "retire", leaving), *trouble, *down(leaving, 0, at=12)]


def needless_recovery(draw, everyone):
    """The operator runs `cluster recover` although the quorum lives, perhaps with the leader just gone. It must change nothing."""
    return [*down(everyone[:1], 8) * draw.randint(0, 1), Step(0.5, "recover", everyone[-1:]), Step(15, "start", everyone)]


def poison(draw, everyone):
    """A job has a tile that kills its process, from some round on. A service manager may start the dead nodes at once."""
    return [Step(0, "poison", [], {"first_round": draw.choice([0, 2]), "restarts": draw.random() < 0.5})]


POWER = (power_cut_of_one, power_cut_of_all, power_cut_twice, hung_disk_and_power_cut)
VOTERS = (power_cut_in_a_change_of_voters, rolling_power_cut, rolling_restart, voters_stumble)
UPLOADS = (holders_die, holders_restart)
# While one of these lasts, so many machines are well that jobs must go on.
MINORITY = (hung_disk, dead_disk, long_full_disk, long_absence, long_cut, half_frozen, firewall, long_dead_links, hung_input)
# The same holds while storage fails for one or two machines only.
STORAGE = (failing_input, hung_output_of_one, store_out_of_reach, missing_mount)
# These strike only a cluster that is whole.
AFTER_A_CALM = (*MINORITY, *STORAGE, *strains.KINDS, *turnover.KINDS, *fleet.OF_WORKERS, *fleet.OF_THE_STORE, fleet.rolling_upgrade, death_between_two_dates, poison, needless_recovery, flood, full_room, full_etcd, recovery_beside_a_quorum, troubled_merge, swapped_disks, unreadable_files)
SLOW = (slow_disk, packet_loss, thin_link)
GROUPS = faults.GROUPS | {"power": POWER, "voters": VOTERS, "uploads": UPLOADS, "minority": MINORITY, "slow": SLOW}
GROUPS |= {"outages": (disk_outage, hung_output, unreadable_files), "operators": (troubled_drain, needless_recovery)}
GROUPS |= {"storage": (*STORAGE, troubled_store, power_cut_with_the_outputs, death_between_two_dates), "authority": (full_etcd, recovery_beside_a_quorum)}
GROUPS |= {"greed": (flood, full_room), "merges": (recovery_beside_a_quorum, troubled_merge, swapped_disks)}
GROUPS |= {"harder_disks": (*faults.HARDER_DISKS[:3], old_and_empty), "machines": faults.MACHINES_OWN, "turnover": turnover.KINDS}
GROUPS |= {"workers": fleet.OF_WORKERS, "fleet": fleet.OF_BOTH_ROLES, "store": fleet.OF_THE_STORE, "strains": strains.KINDS}
GROUPS["all"] = (*dict.fromkeys(kind for group in GROUPS.values() for kind in group), poison, faults.quorum_gone_for_good)
KINDS = {kind.__name__: kind for kind in GROUPS["all"]}


def kinds_named(names):
    return [kind for name in names.split(",") for kind in GROUPS.get(name) or [KINDS[name]]]


def line_up(fault, leader, voters):
    """Some faults count on the first five being the voters, whoever leads."""
    if KINDS[fault.kind] in (recovery_beside_a_quorum, troubled_merge, *turnover.KINDS):
        fault = fault._replace(first=("voters", *fault.first))
    return fault.line_up(leader, voters)


def forgets(fault):
    """Whether it makes a core node's disk lose something that it had synced."""
    harms = ("wipe", "wipe_etcd", "replace", "restore", "flip", "truncate", "lose_rounds")
    return any(step.deed in harms and not set(step.who) <= set(fleet.EVERY_WORKER) for step in fault.steps)


# Side by side, these have every kind of fault: each run's name, its number of core nodes, its faults, and its flags.
USUAL_RUNS = {
    "crashes": (7, "voters,uploads,crashes,cuts"),
    "minorities": (5, "minority,slow,outages,hung_disk_and_power_cut"),
    "disks": (7, "disks,harder_disks,machines,operators,quorum_gone_for_good,poison,poison,poison"),
    "storage": (7, "storage,authority"),
    "power": (5, "power_cut_of_one,power_cut_of_all,power_cut_twice"),
    # `full_room` stays apart from `full_etcd`, whose small quota leaves the other users too little beside the hoard.
    "merges": (7, "merges,greed"),
    "turnover": (7, "turnover,empty_disk"),
    "workers": (3, "workers,fleet,power_cut_of_one,kill,freeze_just_over,partition,empty_disk", "--workers"),
    "store": (3, "workers,fleet,store,troubled_store,store_out_of_reach,long_absence,kill,empty_disk,old_disk", "--workers", "--store"),
    "fence": (5, "store,recovery_beside_a_quorum,old_and_empty,amnesia,quorum_gone_for_good,partition", "--store"),
    "strains": (5, "strains,long_cut"),
}
