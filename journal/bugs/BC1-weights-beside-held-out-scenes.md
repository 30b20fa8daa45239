# BC1. Weights cannot be written into the folder of the held-out scenes

**Who found it.** A tester who attacked the later fixes of the cluster and of outputs.

It was a regression from 41c643d4: 0.6.0 does not have it.

**How it shows.** `learn train --validate held -o held/weights.json` is refused with "held/weights.json is part of the model, or another output", by the package's command and by `seamline.learn`. The program without the package writes the weights, and so does the package of 0.6.0. Nothing is lost.

**The cause.** `begin` in `crates/cli/src/commands/run/start.rs`, and `run` in `python/seamline/_jobs.py`, guard whatever `--validate` names as an input. That was meant for vector files, but a folder of scenes is then guarded with all that lies under it. The program guards only the scenes' files.

**Fix.** Only vector files are guarded there, since the program guards what it reads itself. It costs nothing that can be measured.

**Test.** `test_weights_can_be_written_into_the_folder_of_the_held_out_scenes`. It passes with an output beside the folder.
