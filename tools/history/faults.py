"""What can befall a cluster, as timetables that are drawn from a seed.

A timetable names machines by their place in a line-up, which is made only when the fault is due: the leader first,
then etcd's voters, then the rest. So every machine can draw the same timetable and do its own part.
"""
import contextlib
import itertools
import os
import random
from typing import NamedTuple

# A machine that is silent for this long is taken for dead.
TIMEOUT_SECONDS = 4
# What a lost disk held must have been copied again before the next is lost, or an upload may rightly be gone.
REPAIR_SECONDS = 15


class Step(NamedTuple):
    """`cut` loses all that the machines `who` send to the machines `what`. Any other deed concerns `who` alone."""

    at: float
    deed: str
    who: list
    what: object = None


class Fault(NamedTuple):
    kind: str
    at: float
    steps: list
    first: tuple
    shuffled: list

    def line_up(self, leader, voters):
        """The machines, by number. Those with the offices in `first` come first."""
        rank = lambda machine: [machine not in {"leader": [leader], "voters": voters}[office] for office in self.first]
        return sorted(self.shuffled, key=rank)


def down(who, seconds, at=0, meanwhile=()):
    return [Step(at, "kill", who), *(Step(at, deed, who, what) for deed, what in meanwhile), Step(at + seconds, "start", who)]


def frozen(who, seconds, at=0):
    return [Step(at, "freeze", who), Step(at + seconds, "thaw", who)]


def severed(side, others, at=0):
    return [Step(at, "cut", side, others), Step(at, "cut", others, side)]


def sides(draw, everyone):
    """Mostly the largest minority, since only one with three machines can go on by itself."""
    most = (len(everyone) - 1) // 2
    count = draw.choice([most, most, draw.randint(1, most)])
    return everyone[:count], everyone[count:]


def kill(draw, everyone):
    return down(everyone[: draw.choice([1, 1, 2, len(everyone)])], draw.choice([0, 1, 3, 6]))


def kill_etcd(draw, everyone):
    return [Step(0, "kill_etcd", everyone[: draw.randint(1, 3)])]


def freeze_just_under(draw, everyone):
    return frozen(everyone[:1], TIMEOUT_SECONDS - draw.uniform(0.1, 1.2))


def freeze_just_over(draw, everyone):
    return frozen(everyone[:1], TIMEOUT_SECONDS + draw.uniform(0.1, 1))


def freeze_long(draw, everyone):
    return frozen(sides(draw, everyone)[0], draw.uniform(8, 16))


def partition(draw, everyone):
    return [*severed(*sides(draw, everyone)), Step(draw.choice([5, 12, 16]), "heal", everyone)]


def mute(draw, everyone):
    return [Step(0, "cut", *sides(draw, everyone)), Step(draw.choice([5, 12, 16]), "heal", everyone)]


def deafen(draw, everyone):
    return [Step(0, "cut", *sides(draw, everyone)[::-1]), Step(draw.choice([5, 12, 16]), "heal", everyone)]


def creeping_cut(draw, everyone, at=0):
    """The largest minority loses the others a few at a time, and perhaps regains them so. The others stay in touch."""
    small, large = everyone[: (len(everyone) - 1) // 2], everyone[(len(everyone) - 1) // 2 :]
    ends = sorted({0, len(large) - 1, len(large), *draw.sample(range(1, len(large)), draw.randrange(len(large) - 1))})
    steps = []
    for first, end in itertools.pairwise(ends):
        steps += severed(small, large[first:end], at)
        at += draw.choice([draw.uniform(0.5, 4), draw.uniform(0.5, 4), draw.uniform(4, 8)])
    at += 13
    return [*steps, Step(at, "heal", large[-1:] + small), Step(at + draw.choice([0, 2, 5]), "heal", everyone)]


def cut_after_a_death(draw, everyone):
    """The dead come back during the cut, on the large side, with the voters that they last knew."""
    dead, lead = everyone[-draw.choice([1, 2]) :], draw.choice([1, 3, 5, 9])
    return down(dead, lead + draw.uniform(1, 8)) + creeping_cut(draw, everyone, lead)


def cut_after_a_join(draw, everyone):
    newcomers = draw.sample(everyone[1:], draw.choice([1, 2]))
    return down(newcomers, 10) + creeping_cut(draw, everyone, 10 + draw.uniform(0.3, 4))


def cut_and_die(draw, everyone):
    """The small side dies before the cut heals, so what only it knew stays unknown."""
    steps = creeping_cut(draw, everyone)
    return steps + down(steps[0].who, 9, at=steps[-2].at - 1)


def flapping(draw, everyone):
    (small, large), steps, at = sides(draw, everyone), [], 0
    for _ in range(4):
        steps += [*severed(small, large, at), Step(at := at + draw.uniform(2, 5), "heal", everyone)]
        at += draw.uniform(0.3, 1.5)
    return steps


def dead_links(draw, everyone):
    """Any third of the links, so that no two machines need agree on who is there."""
    links = [link for link in itertools.permutations(everyone, 2) if draw.random() < 0.18]
    return [*(Step(0, "cut", [sender], [receiver]) for sender, receiver in links), Step(draw.uniform(8, 18), "heal", everyone)]


def empty_disk(draw, everyone):
    return down(everyone[:1], draw.choice([0, 1, 5]), meanwhile=[("wipe", None)])


def old_disk(draw, everyone):
    return down(everyone[:1], draw.choice([0, 1, 5]), meanwhile=[("restore", None)])


def flipped_bits(draw, everyone):
    """Under the running node, or while it is down."""
    return draw.choice([[Step(0, "flip", everyone[:1], "jobs")], down(everyone[:1], 0, meanwhile=[("flip", "jobs")])])


def flipped_bits_in_etcd(draw, everyone):
    return down(everyone[:1], 0, meanwhile=[("flip", "etcd")])


def truncated_files(draw, everyone):
    return down(everyone[:1], 0, meanwhile=[("truncate", draw.choice(["jobs", "etcd"]))])


def damaged_again(draw, everyone):
    """A second disk is damaged, or the same one, while the first is being repaired. Only one voter ever has an old copy."""
    harms = [("wipe", None), ("restore", None), ("flip", "jobs"), ("truncate", "jobs")]
    first, at = draw.choice(harms[:2]), draw.uniform(0.7, 5)
    if draw.random() < 0.4:
        victim, second = everyone[:1], draw.choice(harms)
    else:
        victim, second = everyone[1:2], draw.choice(harms[2:] + harms[:1] * 2 * (first[0] == "wipe"))
    return down(everyone[:1], 0, meanwhile=[first]) + down(victim, 0, at, [second])


def blackout_with_an_old_disk(draw, everyone):
    """All die, perhaps while a voter is being replaced, and one comes back on an old disk."""
    at = draw.choice([0, draw.uniform(0.5, 5)])
    replacement = down(everyone[1:2], 0) if at else []
    return replacement + [Step(at, "kill", everyone), Step(at, "restore", everyone[:1]), Step(at + 1, "start", everyone)]


def quorum_gone_for_good(draw, everyone):
    """Three voters lose etcd's data, one or two of them with all else. The operator waits for longer than a pause may take."""
    whole = draw.choice([1, 2])
    loss = [Step(0, "kill", everyone[:3]), Step(0, "wipe", everyone[:whole]), Step(0, "wipe_etcd", everyone[whole:3])]
    return loss + [Step(2, "start", everyone[:3]), Step(36, "recover", everyone[-1:]), Step(62, "start", everyone)]


def backup(draw, everyone):
    """No fault, but the copies that `restore` goes back to."""
    return [Step(0, "keep_copy", [machine]) for machine in everyone]


def amnesia(draw, everyone):
    """Some fall behind. Then those die who went on without them, and only one comes back at first, with its disk lost."""
    ahead, behind = everyone[: (count := draw.choice([2, 3, (len(everyone) - 1) // 2]))], everyone[count:][: draw.randint(1, 3)]
    at, loss = draw.choice([1, 2.5, 6]), (draw.choice(["wipe", "restore"]), None)
    draw.shuffle(ahead)
    return down(ahead[1:], 17, at) + down(ahead[:1], 0.5, at, [loss]) + frozen(behind, at + 0.2)


def slow_return(draw, everyone):
    """All die at once, and come back one by one. The first has lost its disk, and the other two in office are the last."""
    first, *late = draw.sample(everyone[:3], 3)
    returns = {machine: draw.uniform(8, 20) if machine in late else draw.uniform(0, 3) for machine in everyone if machine != first}
    loss = [Step(0, "kill", everyone), Step(0, draw.choice(["wipe", "restore"]), [first]), Step(0, "start", [first])]
    return loss + [Step(at, "start", [machine]) for machine, at in returns.items()]


def full_disk(draw, everyone):
    who = everyone[: draw.choice([1, 1, 2, len(everyone)])]
    return [Step(0, "fill", who), Step(draw.uniform(6, 14), "free", who)]


def clock_jump(draw, everyone):
    who, hours = everyone[: draw.choice([1, 2, len(everyone)])], draw.choice([-9000, -1, 1, 24, 9000])
    return [Step(0, "clock", who, hours), *down(who[:1], 0, at=1) * draw.randint(0, 1), Step(6, "clock", who, -hours)]


def retire(draw, everyone):
    return [Step(0, "retire", everyone[:1]), *down(everyone[:1], 1, at=draw.choice([1, 8]))]


def lost_quorum(draw, everyone):
    """Three voters go, so that etcd has no quorum, and then they come back."""
    return draw.choice([down, frozen])(everyone[:3], draw.choice([draw.uniform(9, 14), draw.uniform(20, 34), draw.uniform(20, 34)]))


def changing_of_the_guard(draw, everyone):
    """Machines die in turn until three are left. Then those die, and the first come back without them."""
    gone, gap = draw.sample(everyone, len(everyone) - 3), draw.uniform(8, 24) / max(len(everyone) - 3, 1)
    at, left = len(gone) * gap + 4, [machine for machine in everyone if machine not in gone]
    return [*(Step(turn * gap, "kill", [machine]) for turn, machine in enumerate(gone)), *down(left, 16, at), Step(at, "start", gone)]


def shortage(draw, everyone):
    """Two machines are left, for longer than a job may take to pause."""
    return down(draw.sample(everyone, len(everyone) - 2), 40)


def aftershock(draw, everyone):
    """A second fault strikes while the cluster recovers from the first."""
    second, at = draw.choice([down, frozen]), draw.uniform(2, 8)
    return down(everyone[:1], draw.uniform(3, 9)) + second(draw.sample(everyone[1:], 1), draw.uniform(1, 6), at)


CRASHES = (kill, kill_etcd, freeze_just_under, freeze_just_over, freeze_long, retire, lost_quorum, aftershock, changing_of_the_guard, shortage)
CUTS = (partition, mute, deafen, creeping_cut, cut_after_a_death, cut_after_a_join, cut_and_die, flapping, dead_links)
LOST_DISKS = (empty_disk, old_disk, flipped_bits, flipped_bits_in_etcd, amnesia, slow_return)
# These need deeds that only machine.py can do.
HARDER_DISKS = (truncated_files, damaged_again, blackout_with_an_old_disk, quorum_gone_for_good, backup)
MACHINES_OWN = (full_disk, clock_jump)
KINDS = {kind.__name__: kind for kind in CRASHES + CUTS + LOST_DISKS + HARDER_DISKS + MACHINES_OWN}
GROUPS = {"crashes": CRASHES, "cuts": CUTS, "disks": LOST_DISKS, "all": CRASHES + CUTS + LOST_DISKS + MACHINES_OWN}


def kinds_named(names):
    """Kinds and groups of kinds, with commas."""
    return [kind for name in names.split(",") for kind in GROUPS.get(name) or [KINDS[name]]]


def timetable(seed, kinds, machines, seconds):
    """Faults one after another, dealt like cards so that each kind has its turn. Some leave no time to recover."""
    draw, faults, at = random.Random(seed), [], 12
    while True:
        for kind in draw.sample(kinds, len(kinds)):
            steps = sorted(kind(draw, list(range(machines))), key=lambda step: step.at)
            if at + steps[-1].at > seconds:
                return faults
            if kind in (kill_etcd, lost_quorum, flipped_bits_in_etcd):
                first = ("voters",)
            elif kind is quorum_gone_for_good:
                first = draw.choice([("voters", "leader"), ("voters",)])
            else:
                first = draw.choice([("leader", "voters")] * 4 + [("leader",), ("voters",), ()])
            faults.append(Fault(kind.__name__, at, steps, first, draw.sample(range(machines), machines)))
            at += steps[-1].at + (REPAIR_SECONDS if kind in LOST_DISKS else draw.choice([2, 5, 8, 10]))


def flip_bits(disk, where):
    """Flips one bit in each of 40 files of a node's "jobs", or of its "etcd": two of any, and perhaps its log or database. Returns how many."""
    files = [path for path in disk.rglob("*") if ("etcd" in path.relative_to(disk).parts) == (where == "etcd") and path.is_file()]
    some = lambda files, count: random.sample(files, min(len(files), count))
    vital, flipped = [path for path in files if path.suffix == ".wal" or path.name == "db"], 0
    for path in some(files, 40) if where == "jobs" else some(files, 2) + some(vital, random.randint(0, 1)):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            if data := file.read().rstrip(b"\0"):
                at = next(at for at in map(random.randrange, itertools.repeat(len(data))) if data[at])
                file.seek(at)
                flipped += file.write(bytes([data[at] ^ 1 << random.randrange(8)]))
    return flipped


def truncate_files(disk, where):
    """Cuts short 20 files of a node's "jobs", or the log or database of its "etcd". Returns how many."""
    files = [path for path in disk.rglob("*") if ("etcd" in path.relative_to(disk).parts) == (where == "etcd") and path.is_file()]
    if where == "etcd":
        files = [path for path in files if path.suffix == ".wal" or path.name == "db"]
    chosen = random.sample(files, min(len(files), 20 if where == "jobs" else 1))
    for path in chosen:
        os.truncate(path, random.randint(0, len(path.read_bytes().rstrip(b"\0"))))
    return len(chosen)


def long_timetable(seed, machines, seconds):
    """For machine.py: mostly short faults, so that an hour holds 200, with a backup and a lost quorum at regular times."""
    often = (kill, kill_etcd, freeze_just_under, freeze_just_over, damaged_again, aftershock)
    sometimes = (empty_disk, old_disk, flipped_bits, flipped_bits_in_etcd, truncated_files, blackout_with_an_old_disk, retire, partition, mute, deafen)
    seldom = (freeze_long, creeping_cut, creeping_cut, flapping, dead_links, cut_after_a_join, amnesia, slow_return, lost_quorum, shortage)
    draw, everyone, deck = random.Random(seed), list(range(machines)), []
    regular = [(at, backup) for at in range(10, int(seconds), 300)]
    regular += [(at, quorum_gone_for_good) for at in range(min(780, int(seconds) // 2), int(seconds) - 100, 900)]
    faults, at, regular = [], 10, sorted(regular, key=lambda pair: pair[0])
    while True:
        if not deck:
            deck = [*often * 7, *sometimes * 3, *seldom]
            draw.shuffle(deck)
        kind = regular.pop(0)[1] if regular and regular[0][0] <= at else deck.pop()
        steps = sorted(kind(draw, everyone), key=lambda step: step.at)
        if at + steps[-1].at > seconds:
            return faults
        first = draw.choice([("leader", "voters")] * 4 + [("voters",)] * 2 + [()])
        if kind in (kill_etcd, lost_quorum, flipped_bits_in_etcd, quorum_gone_for_good):
            first = draw.choice([("voters", "leader"), ("voters",)])
        faults.append(Fault(kind.__name__, at, steps, first, draw.sample(everyone, machines)))
        forgets = any(step.deed in ("wipe", "restore") or step.what == "etcd" for step in steps)
        at += steps[-1].at + (REPAIR_SECONDS if forgets else draw.choice([3, 5, 7, 9]))


def blink(draw, everyone):
    """A freeze near the shortest silence after which a machine may be given up."""
    return frozen(everyone[:1], draw.uniform(0.8, 2.8))


def dense_timetable(seed, machines, seconds):
    """For machine.py: 200 faults in half an hour. Other faults go on while a damaged disk is being repaired.

    Between two faults that make disks forget, the gaps without any fault still add up to REPAIR_SECONDS."""
    brief = (kill, kill_etcd, blink) * 16 + (freeze_just_under, freeze_just_over) * 5 + (aftershock, retire) * 2 + (partition, mute, deafen)
    disks = (damaged_again,) * 8 + (blackout_with_an_old_disk, flipped_bits, truncated_files) * 2 + (empty_disk, old_disk, flipped_bits_in_etcd)
    draw, everyone, deck = random.Random(seed), list(range(machines)), []
    long = [freeze_long, creeping_cut, flapping, dead_links, amnesia, slow_return, lost_quorum, shortage]
    draw.shuffle(long)
    regular = [(at, backup) for at in range(10, int(seconds), 300)]
    regular += [(at, quorum_gone_for_good) for at in (seconds * 0.35, seconds * 0.7)]
    regular += [(seconds * (turn + 0.4) / len(long), kind) for turn, kind in enumerate(long) if seconds > 600]
    regular.sort(key=lambda pair: pair[0])
    faults, at, quiet = [], 10, REPAIR_SECONDS
    while True:
        if not deck:
            deck = draw.sample(brief + disks, len(brief + disks))
        kind = regular.pop(0)[1] if regular and regular[0][0] <= at else deck.pop()
        steps = sorted(kind(draw, everyone), key=lambda step: step.at)
        if any(step.deed in ("wipe", "restore") or step.what == "etcd" for step in steps):
            at += max(0, REPAIR_SECONDS - quiet)
            quiet = 0
        if at + steps[-1].at > seconds:
            return faults
        first = draw.choice([("leader", "voters")] * 4 + [("voters",)] * 2 + [()])
        if kind in (kill_etcd, lost_quorum, flipped_bits_in_etcd, quorum_gone_for_good):
            first = draw.choice([("voters", "leader"), ("voters",)])
        faults.append(Fault(kind.__name__, at, steps, first, draw.sample(everyone, machines)))
        gap = draw.choice([2, 2, 3, 5])
        at += steps[-1].at + gap
        quiet += gap
