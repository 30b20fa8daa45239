# Keeping the link full
<!-- Data in and out: Why did a node's link idle while its threads waited for input? -->

## The problem
In round 1 of [a terapixel](the-main-job-on-a-thousand-cores.md) the links ran at 69% of what `curl` got, and the threads waited for input 43% of their time. On eight machines whose links were three times as fast as needed, they still waited 15%.

## What we measured
We put one node of four threads behind a copy of `tools/store.py` with a link of 100 MB/s, which is about what its solvers can use. Each digit is one second, in tenths of the link's rate:

```text
000697893023839949791002306100531920499924206999300000351912300998002096660002991008980690996999
```

**The link was full or idle by turns.** A tile became due two seconds before its turn, and its block then brought a run along a row of its stored shard. So the first tiles of a shard asked for nearly all of its 470 MB at once, and waited. The other tiles found their blocks in memory, and asked for nothing. The eight rented machines showed the same rhythm, between 0 and 400 MB/s.

## The scout
Whenever no due block waits to be begun, one thread now goes through the announced tiles in their order, and begins their blocks and runs. So memory limits how far a node reads ahead, and time no longer does.

| Question | Options | Chosen, and why |
|---|---|---|
| Who reads further ahead? | A longer lead in `job::lookahead` | Not built. It would open the files of a mosaic early, which would be closed again before their turn. The list of blocks that waiting threads decode would point at the far end too |
| | **The planner, from its intents** | It knows its room, and needs no tile to begin in order to go on |
| Whose room does it take? | Half of the room for early blocks | Built first. Runs keep that half filled with blocks of far later tiles, so the scout seldom went out, and the link still idled |
| | **Three quarters of the room for due blocks** | Two seconds of due blocks had used only a small part of it |
| When? | Always | A node with a fast link would hold a gigabyte for nothing |
| | **32 bytes for each byte that came late** | With 8, the room grew too slowly in the first half minute |
| How far? | **A quarter of what is announced** | A run reaches up to a half, since the rest may go to another node |

It fetches only from rasters that are one file or one Zarr, and not from strips.
