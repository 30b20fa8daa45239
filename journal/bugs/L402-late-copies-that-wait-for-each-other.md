# L402: Late installers left their copies if another's lay beside them

**Who found it.** The generated histories of `publish`, once they excused a late copy only if its own process was killed, or its own answer lost.

**How it showed.** In 3 of 12,000 histories, some files of a later Zarr stayed for good in the folder of an expired version, listed as set aside. Nothing was lost.

**The cause.** A late installer removed its copies only with the rest of the expired version, and so only if every file there was known to be ours. It knows only its own copies. In the third history it did not even know those, since it had noted the size of the object that it had meant to copy.

**The fix.** It first removes its own, which it knows by their tags, whatever else is there. A copy whose maker is dead, or never heard of it, still stays: with random tags nothing tells it from an edit.

**Test.** `a_late_installer_removes_its_copies_though_others_lie_beside_them`.
