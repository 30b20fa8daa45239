# N66. `learn` left out a scene that had another scene in its folder

**How it showed.** A tester of the clients kept an earlier version of a scene in its subfolder `old/`. `learn` on the scene's folder learned from `old/` alone, and said nothing.

**The cause.** The layouts were tried in turn, and the first that gave any scene won: `images/` with `masks/`, then subfolders, and then the folder itself.

**The fix.** A folder that holds scenes in more than one of these layouts is refused, and the message names one of each.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** Such a folder must be tidied. In an object store, the check takes a few more requests.
