# U502. A script with keys, run again, takes the corrections out of its map and fails

**Found by** a tester of clients.

**Kind.** Other, in plain use: OUT is left as the uncorrected map, and the script stops with exit 2.

**Promises.** 21 ("every request is safe to repeat"), and the help of `--key`: "so that a script can safely be run again".

**How it shows.** Run this twice, with no input changed:

    seamline label s.tif --scores logits -o map.tif --key a --cluster
    seamline label s.tif --scores logits -o map.tif --update --pins p.tif --key b --cluster

The second time, the first line writes the uncorrected map over the corrected one. The second line is then refused: "that key belongs to job ..., which has another model, settings, engine or output, or has been forgotten". OUT stays without its pins.

Two more scripts get that refusal on their second run, though their maps stay right:

- With `--detach`, a map and two updates. The first update is refused once the second is in place.
- One step's output is the next one's input, such as `-o y1.tif --key a` and then `--previous y1.tif --key b`, under a root. Outside the roots it passes, since an upload is known by its content.

**The cause,** by reading. A repeat without `--detach` publishes its answer as a new version with a new time, even if OUT holds those very bytes, or an update of them. The next step's model then has another stamp, or its plan another parent. `repeat_update` in `cli/src/commands/run/update.rs` recognises a repeat only while that update's own map is at OUT. V9 and X246 tried only one command at a time.

**Open.** No fix has been tried. A repeat could leave OUT alone if it holds that job's map or an update that descends from it, as a detached repeat does. `test_a_map_and_its_corrections` and `test_one_steps_map_is_the_next_ones_input` are expected to fail.
