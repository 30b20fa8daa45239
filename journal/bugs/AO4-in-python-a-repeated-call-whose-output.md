# AO4. In Python, a repeated call whose output has been replaced raises, or gives a result without content

**Found by** a tester who attacked the fixes of repeats and restores.

- **Kind:** a script that could be repeated now fails. **A regression** (2ef0ad50): the test passes on 0.6.0, which wrote the file again.
- **Promise:** 330, python.md, "A call with `key=` or `state=` can be repeated with equal arrays"; updating.md, "a repeated step leaves it alone". The program exits with 0 here.
- **Steps:** `seamline.learn(A, "w.json", state="s1")`, `seamline.learn(B, "w.json", state="s2")`, and then the script again. Likewise `seamline.label(a, "map.npy", state=...)` and `.labels`.
- **Expected:** the first call returns its weights, and the script goes on. **Came:** `learn` itself raises `Failed: w.json no longer holds this result`, so no later step runs. For a `.npy`, `.labels` and `.save` raise.
- **Cause:** for a Replaced output, `Written::of_raster` gives a void stamp, and `Result._of` reads weights from OUT at once.

**Fix.** A call with a key or a state folder whose weights or `.npy` have been replaced asks its job once more, for a file in its own scratch folder, and loads that. The output stays as it is, and the result's `output` is `None`, since no file holds it.

**Test.** `test_a_repeated_call_gives_its_result`.
