# BC1. Weights cannot be written into the folder of the held-out scenes

**Who found it.** A tester who attacked the later fixes of the cluster and of outputs.

**State.** Open. It is a regression from 41c643d4: 0.6.0 does not have it.

**How it shows.** `learn train --validate held -o held/weights.json` is refused with "held/weights.json is part of the model, or another output", by the package's command and by `seamline.learn`. The program without the package writes the weights, and so does the package of 0.6.0. Nothing is lost.

**The cause.** `begin` in `crates/cli/src/commands/run/start.rs`, and `run` in `python/seamline/_jobs.py`, guard whatever `--validate` names as an input. That was meant for vector files, but a folder of scenes is then guarded with all that lies under it. The program guards only the scenes' files.

**A proposed fix.** Guard only the names that the package reads in the program's stead, which are those that `is_polygons` accepts.

**Test.** `test_weights_can_be_written_into_the_folder_of_the_held_out_scenes`. It passes with an output beside the folder.
