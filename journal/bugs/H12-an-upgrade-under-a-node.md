# H12. A node of the wheel took its children from whatever was installed

**How it showed.** The package was replaced while a node ran, as `pip install --upgrade` does in an environment that several machines share. That node could no longer open or run any job.

**The cause.** [A node's child](J2-poison-in-every-tile.md) loaded the compiled module by its path. The program itself was safe, since it starts `/proc/self/exe`.

**The fix.** A node keeps its module open, and its children load that very file.

**The test.** `tests/python/test_upgrade.py`, for the wheel and for the program. **The cost** is one open file.
