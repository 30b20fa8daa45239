# Fencing the writers of `predict`
<!-- Data in and out: What a run may rely on when an overtaken one can still write -->

**The problem.** Three bugs had one cause: a run that an update had overtaken went on writing. It [packed a shard of the old image](bugs/CL15-a-late-shard.md), [finished a store that the other was emptying](bugs/CL3-a-store-that-opens-too-soon.md), or [marked the store as spoilt](bugs/CL6-two-updates-at-once.md). The log of updates ordered the removals, but nobody looked at it again.

## Options
Only the last was built. The others fell to argument.

| Option | Why not |
|---|---|
| Put the log's number into every name, as the finder proposed | It works for staged windows and marks. But Zarr fixes the names of chunks, shards and metadata, and those are what did the harm |
| Give each update an array of its own | Users hold the array's name, and every kept chunk would be copied |
| Remove a chunk only if it has the version that was surveyed | A later run may keep that very chunk, or make the same bytes again, so the version tells nothing. Each chunk would need a nonce, and disks have no such removal |
| A lease | A paused holder's request arrives after any lease has ended |
| **Let late writes happen, and rely on none** | |

## The design
Every write is "create if absent" or a removal, so a late one can only fill a vacant name or vacate one.

- **A run looks at the log** whenever it saves stamps, before it packs, and before and after it finishes. If there is a later entry than its own, it ends.
- **A name that was filled late** is found by the rightful run, whose own write then fails. It compares the values. If a stamp shows that the other chunk was made of the same input, two networks are at work, and the store is refused as before. Otherwise the run surveys again, and replaces that chunk.
- **A shard** may be packed by anybody. So after packing, an updated store's new shards are surveyed, and each window must have a stamp of this image.
- **Metadata that was written late** is withdrawn by its writer, unless the store is whole.
- **A late removal** is the dangerous one, since a third run's late write may fill the gap, and nobody would look there again. I first had the remover withdraw the metadata only if a chunk was missing, which misses exactly that. Now a run that finds itself overtaken after a removal appends an entry of its own, which overtakes the others in turn, and closes the store.

## What it costs
A look at the log is one listing. An update of a sharded store reads the image under its new shards once more, and each of their windows' last bytes. An update saves its stamps every five seconds, or sooner while it has made few, and not every 1,024 windows. A first run makes three listings more, and one for every 1,024 windows.

## What is left
A removal, or the last file of the metadata, can arrive after its sender has died. Nobody then closes the store. `label` refuses it for its missing chunks, but xarray shows no data there until the next update. If yet another overtaken run then fills such a gap, that window is of its image until the next call. Closing this takes a condition on one object for a write to another, which no store offers. The expected failure is `test_a_removal_that_arrives_after_its_senders_death_leaves_no_open_store_with_gaps`.

The seeded test's first form let each run make a random number of writes, and found none of the three bugs in sixty histories of the old code: the writes that matter are a few among many. It now pauses runs at chosen kinds of write.
