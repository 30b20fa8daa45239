# When a version expires
<!-- Data in and out: Why only a writer's own install ends a kept version, and what proves that it may be deleted -->

## The problem

Every install let the version before the last expire. But anybody may finish an install, so a mere listing or a restore deleted maps: [Z1](bugs/Z1-restore-deletes-its-own-version.md) and [P20](bugs/P20-the-last-map-after-a-killed-writer.md). And the deletion trusted a verdict of any age: [P21](bugs/P21-an-edit-after-the-expiry.md).

## The rule

1. An install only adds to the kept versions.
2. A version's time is over once two later writers have each installed their own version.
3. The record that says so lists its files with their tags. A deletion takes only those, and none if it finds any other file of the map.

| Question | Chosen | What lost, on paper |
|---|---|---|
| What a foreign install does with the older version | It stays in a list | To set it aside. Each kill would leave a map for good |
| What counts | Installs by the version's own writer | What the writer had seen when it began. A restore first finishes the install, and so would have seen it |
| The proof for a deletion | Each file's tag | The version's one stamp. A Zarr whose deletion broke off would pass for edited |
| Where that list is | In the one record | In the state, which every record repeats |

[A second look had been tried before](a-log-beside-the-output.md#wrong-guesses), and was dropped because a late installer's copy then stayed. Such an installer now removes what it has copied itself. If it is killed first, or gets no answer, or only its request is late, the copy is listed as set aside. The first happened in 2 of 6,000 histories, 1402 and 4269, whose check of leftovers excepts just those copies. For a time it excused any late copy in a history with a kill or a flaky store, [which hid a bug](bugs/L402-late-copies-that-wait-for-each-other.md).

## What it costs

The log has format 3. The look at the oldest version now follows the install, where it ran beside it, and a second look follows the record. An edit in the instant between that look and the deletion is still lost: no disk deletes a file only if it is unchanged.
