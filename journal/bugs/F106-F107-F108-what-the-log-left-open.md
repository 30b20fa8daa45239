# F106, F107, F108. Three faults that the log beside the output left open

## F106. A job was `failed`, and its map came later

**How it showed.** A store denied the copies of an install. Every node tried, the job went on to withdraw its claim, found it committed, failed at the install again, and was recorded as failed. The next writer finished the install. A cancel ended in the same way.

**Cause.** The ledger's end was inferred from a count of failures, while the fact is in the log: anybody may install a commit, at any time.

| Option | |
|---|---|
| Take the commit back by a further record | The store that has just failed would have to take it, and half an install would have to be undone |
| Call the job `done` at its commit | OUT would not show its map |
| **Stay `publishing`, with the reason, and try again** | Chosen. A job fails or is cancelled only once the log has its withdrawal. If the confidence is committed, the map is not given up either |

By itself that rule would hold a job for ever whose keys or roots were gone before it wrote anything. So a holder now records 1% in the ledger before it writes, and a publication at 0% ends at once, without its storage.

**Test.** `test_a_job_whose_store_fails_after_its_commit_ends_only_when_its_map_is_in_place`. **Cost.** One commit to etcd for each attempt. A job whose storage fails for good in the middle stays until that is mended, or its log is removed.

## F107. `chmod 600 OUT` left the kept version readable

**Cause.** A kept folder was closed to those who could not *read* the map at the time of the commit, and nothing of ours runs at a `chmod`.

**Fix.** The hidden folders are closed from the start to all who may not *write* the map. With the usual modes that leaves only its owner.

**What cannot be fixed.** A map of mode 660 has several writers. Each must read the kept version, to restore it and to know that it may be deleted. `chmod 600 OUT` changes one inode, and the kernel does not consult that inode when the kept file is opened.
So the kept file is as readable after the `chmod` as before it, and the two states need different answers. It is closed at the next commit.

**Test.** `test_a_map_that_is_made_private_leaves_no_kept_version_for_others_to_read`.

## F108. A file that comes in the last instant (no fix)

Take two histories. In both we look at OUT, find it as expected, and make our last call. In the second, another program puts a file there in between. We have seen the same in both, so we make the same call, and only the storage can tell them apart.
More looks only move the instant. So there is a fix exactly if the storage has a call that makes a whole file appear, is refused in the second history, and harms no later map.

| Storage | Call | Why it will not do |
|---|---|---|
| Only plain renames | `rename` of a file | It replaces whatever is there. (That of a folder does not, so a `.zarr` is safe) |
| | `open` with `O_EXCL`, then write | It is refused rightly, but a reader or a kill finds half a map |
| | `O_EXCL` for a placeholder, then `rename` | The other program replaces or fills the placeholder, and the rename loses that |
| | `mkdir`, locks | The other program does not heed them, and a file cannot be renamed onto a folder |
| A store that heeds only the condition of a plain `PUT` | A copy, or the end of an upload | It is not refused |
| | A conditional `PUT` | It is refused rightly, but nothing can revoke it. If it arrives late, when OUT has the old bytes and so the old tag again, it replaces a later, confirmed map: [F27](F27-stores-without-conditional-copies.md). That trades one loss for another |

Such storage offers no such call, not even for a new name, so the only other course is never to write there. A store that ignores the conditions of copies but heeds those of uploads loses nothing, and the generated histories cover it. The limit is in `docs/limits.md`.
