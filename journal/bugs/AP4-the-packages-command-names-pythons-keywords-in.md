# AP4. The package's command names Python's keywords in some refusals

**Found by** a tester who attacked the fixes of the Python package.

**Kind.** A misleading message only. **A regression** of 4f7e2659.

**Promise.** A refusal says what to do, in the user's own spelling. The package's command does what the program does.

**Steps.** `seamline label 2020.tif 2021.tif --scores logits -o '{date}-map.tif' --pins p.tif --pins 2021=p.tif`

**Expected.** "--pins does not say which file belongs to which date", as from 0.6.0 and from the program.

**Came.** "pins= does not say ...". A night likewise says "bands= names band 4" for `--bands`.

**Cause.** `with_rasters` and the night now call `_native.files_by_date` and `_native.Outline`, whose errors are respelled as keywords. `_commands.run` turns only `name=True` back.

**Fix.** While the package runs a command line, the engine's errors keep their spelling. To keep both spellings on the error would not do, since a night wraps errors in its own.

**Test.** `test_the_packages_command_names_flags_and_its_functions_name_keywords`.
