# One process alone, and a node's disk
<!-- The cluster: Why a laptop runs the cluster's code -->

## One path

`seamline label` without a cluster could have been a loop over tiles, and for its first twenty minutes it was one:
`Lockstep`, on one thread, with everything in memory. Threads, spilling and resuming would each have had to be written a
second time. So it runs the cluster's driver and state machines instead, with no peers, a map for a store, and no
socket. The fear was the fixed cost of electing itself and committing rounds. On a busy host:

| Whole process, `hyperfine`, some hundreds of runs | Mean | Least |
|---|---|---|
| `seamline --version` | 2.4 ms | 1.7 ms |
| `seamline label mosaic:8x8 --threads 1` | 7.7 ms | 5.5 ms |
| the same with `--threads 32` | 7.4 ms | 5.9 ms |

A pool starts a thread only when work would otherwise wait, which is why 32 cost no more than one. About 2 ms of the
rest is the allocator's huge pages.

The one path has had a price: the cluster's timers can fire in a process that needs none. About one job in 500 on an
overloaded host died with "the log of shard 7 cannot restore it". A stalled disk was the first guess, and 9 s injected
with `strace` did nothing. The cause was a tick in the same batch as a finished task: the holder asked its own runner for
an entry that was one place ahead in the same queue, and a runner that is alone keeps no copy, so it started again.
Suspending the process repeatedly made 55 of 72 jobs fail, and that is now a test.

## The disk

    DATA/lock     held with flock, so the system releases it however the process ends
    DATA/files/   the protocol's flat folder: append, sync, read, delete
    DATA/etcd/    the store, on a node with a seat
    DATA/job.json with --state: the one job that this folder serves

One thread does the operations in order, which is what the simulator's disk does too. A sync is `fdatasync`, and the
first of each file in each life of the process also syncs the folder. Every failure goes to the protocol as an error
with the file's name, a full disk among them. On 128 local nodes that thread took 7 ms of CPU a second during an
ordinary job, and 20 ms during one of tiny rounds, so nothing cleverer was tried.

Without `--state` the files have no names (`O_TMPFILE`), so that even SIGKILL leaves nothing behind, and are never synced.

Admission is for the worst data. For the 40-gigapixel mosaic alone that was 872 GiB of disk, far more than an ordinary
scene uses. `--disk` lets a user promise space that is not there and take the risk.

## `--memory` is about the process

The protocol counts the bytes in use, and kept to its budget. The process did not. Peak resident memory, for a noisy
1024 x 1024 mosaic in 64-pixel tiles with `--memory 128MiB`:

| mimalloc | Peak | CPU |
|---|---|---|
| as it comes | 132 MiB | 14.4 s |
| without huge pages | 92 MiB | 14.2 s |
| giving freed memory back at once | 80 MiB | 16.2 s |
| both | 74 MiB | 16.2 s |

Huge pages stay, because the allocator asks for them before `main` has read the limit. Under 512 MiB freed memory is given
back at once; and a sixth of what lies beyond 256 MiB is kept from the protocol, for the allocator. Afterwards limits of
128, 256 and 512 MiB gave peaks of 83, 209 and 402 MiB on such scenes.

A sixth was a wrong guess. On pure noise with 180 labels in play and the default tile, six threads reached 639 MiB under a limit of 512, and 1,054
under 1,024. A purge delay of 10 ms still gave 592. Now a thread watches the resident size, and from half the limit on,
freed memory goes back at once: 408 and 702 MiB, for some 40% more time on that scene.

**The least memory that is admitted** was far too much, because a job got 32 shards for each thread, and every shard keeps
its borders in memory. A plan now takes fewer shards until it fits. With 32 threads, trying limits a step of about a
half apart:

| Mosaic, tile | Before | After |
|---|---|---|
| 2048 x 2048, 64 | 384 MiB | 160 MiB |
| 4096 x 4096, 64 | 2 GiB | 320 MiB |
| 4096 x 4096, 256 | 512 MiB | 384 MiB |
| 16384 x 16384, 256 | 2 GiB | 1 GiB |

These are still worst cases. Borders that could be spilled would lower them further.

**Without `--memory`** the limit is three quarters of the machine, and a job in which every tile kept its state took all
that it could: 4.2 GB for 16384 x 16384, or 15.6 bytes a pixel. So by default tiles beyond 512 MiB a thread are spilled
anyway, if the disk has room for all of them.

An ordinary 16384 x 16384 mosaic (seed 7, one thread, default settings, 014f739) ends in round 1 and spills nothing: its
peak is 272 MiB, or 1.06 bytes a pixel.
