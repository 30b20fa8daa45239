# N70. `learn` refused scenes beside a folder that it could not read

**How it showed.** A tester of the fix for [N66](N66-a-scene-with-a-scene-in-it.md) kept `images/` and `masks/` at the top of a volume, beside `lost+found`. An ordinary user's `learn` was refused.

**The cause.** That fix looks into the other folders for scenes that would be left out, and passed on every error.

**The fix.** Only a folder that is seen to be a scene is a reason to refuse. Where each scene has a folder, `lost+found` is skipped, and any other that cannot be read is still refused.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** An unreadable scene beside `images/` and `masks/` is left out without a word.
