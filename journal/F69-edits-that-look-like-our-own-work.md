# F69. Some edits of a `.zarr` or a `.vrt` are not seen, so the user's next job replaces the map

**This is open.** It can lose an edit that was made by hand.

**How it showed.** [F66's page](F66-a-part-deleted-or-moved-there.md) admits the first two of these, and an attack on that fix found the third. After each, the same user's next detached job replaced the map.

| Edit | Why it is not seen |
|---|---|
| A chunk or a piece is copied over another of the same map, or a piece is renamed | A chunk's signature and a piece's checksum do not say where it belongs |
| A piece is corrected by a tool that keeps its time of modification | A piece whose time lies within the map's writing is not read |
| A `.zattrs` is changed and `.zmetadata` is not, as by a text editor or by `zarr` without consolidated metadata | Only `.zmetadata` and the chunks are looked at |

**What is left to try.** Sign each part with its name too. Read a piece whenever its status has changed, which makes a backup by hard link costly. Compare each `.zattrs` with its copy in `.zmetadata`, allowing for a commit that was broken off in a store.

**Test.** `test_nor_is_one_whose_edit_looks_like_our_own_work` in `tests/cluster/test_owners.py`, which is expected to fail.
