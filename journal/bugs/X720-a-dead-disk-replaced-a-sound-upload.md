# X720: disks that had been dead replaced their sound copies of an upload

**Fixed. Found by** the simulator, with the seed 32900000390.

All disks failed every operation for 36 s. A node replaces a blob's file that has given errors for 20 s, once its disk works, and it does so by deleting the file and writing it again. When the disks came back, one node read its copy and offered it, and two others replaced theirs before they had tried them again. For a moment the upload was on one machine, so a power cut just then would have left it there alone.

The time in which the whole disk fails no longer counts against a file. The seed is among those that must pass.
