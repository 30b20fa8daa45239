# F32, F33, F34. The order of the writers of a plain file

[F12](F12-a-command-that-froze-early.md) orders these writers by the births of their nameless files. Three holes in that were found by reading.

**F32. A clock that was set back** between the beginnings of two writers swapped them, and the earlier replaced the later's result.
A writer that meets another now reads the file system's clock again, and compares what has passed with a clock that nobody can set. It allows that the other began later by the difference.
It also dates its own file back by as much, so that it stops no later writer.
A step of less than a second is not noticed, and nor is a clock that is set back and then forward again while one writer runs. That is [F48](F46-F48-F49-order-without-the-clock.md).

**F33. Two writers of the same bytes that published at the same instant** both renamed their files. If the earlier came last, OUT seemed older than it was, as in [F28](F28-the-same-answer-let-an-older-one-back-in.md).
Now both choose the same file, that of the later, and remove the other. Whoever is quicker renames it, and both succeed.

**F34. Where a nameless file cannot be given a name,** as on NFS, it is copied, and the copy was born when its writer ended. Where births are not recorded, there was no order at all. Either way, a later writer failed if an earlier one published while it ran.
Such a file now carries its writer's beginning as its time of modification.

**Tests.** Those that name these IDs in `crates/io/src/output/staged.rs`.

**Cost.** On such a file system, if it has [no extended attributes](F46-F48-F49-order-without-the-clock.md) either, an output's time of modification is when its writer began. A file that is copied to OUT with its old time, by `cp -p`, counts as an earlier writer's, as one that is moved there always did.
