# AP2. A mosaic's grid and bands were forced on held-out scenes

**Found by** a tester of the fix for US4, which caused it. It was never released.

**How it showed.** A night that learned on its mosaic with `--like` or `--bands` refused held-out scenes that lay elsewhere, or had only the chosen bands. 0.6.0 published.

**Cause.** The scenes were read with the flags of `learn`, even where those described the mosaic.

**Fix.** In such a night, scenes keep their own grids. A scene takes `--bands` only if it has as many bands as the mosaic.

**Test.** `test_the_mosaics_own_flags_leave_held_out_scenes_alone` in `tests/test_night_flags.py`.

**Cost.** With `--bands`, the mosaic and each scene are opened once more. Scenes are tried at their own resolution, as in 0.6.0, even if the mosaic is resampled.
