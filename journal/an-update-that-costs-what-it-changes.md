# An update that costs what it changes
<!-- Data in and out: How a correction of one tile avoids reading, copying and listing the rest of a country's map -->

## The problem

An update [solved only a few tiles](a-map-that-keeps-its-proof.md), but everything around that grew with the map. With N pieces, which are 617 at 41 gigapixels and 120,000 at 8 terapixels, it cost:

| Share | Requests | What removes it |
|---|---|---|
| The head of every section of the proof | N | A tree |
| A copy of every piece of a `.vrt` | N | Shared pieces, with originals |
| The listing of the input | A request for each 1,000 chunks: 65,000 for a country | `--changed` |
| The samples of the input | Some hundreds | The same |
| Each chunk of a `.zarr`: read, written, kept, and replaced by a tombstone | About five for each | **Nothing yet.** See below |

A first publication also read the head of every section back, and wrote a record that named every file.

## The tree

A leaf is a section, with each class's pixels in front. A node has the sums of up to 32 x 32 files, and the hash of each. The top node lies in the index, whose hash the commit records. So a map of up to 68 gigapixels has no more files than before, and a country has 216 more.

The code holds only a *frontier*: the leaves and the unopened nodes, which together cover the map once. To write a tree is to fold the frontier upwards. That one function makes a new tree, rewrites one branch, and converts the flat proof of 0.5.0, whose frontier is all its heads.

- **Painters send their leaves' heads with their receipts,** so the publisher reads back only what a killed predecessor has stored.
- **Hectares are not stored.** They need the CRS's formulas, which only the Python package has. A class has its count and the sums of its rows and columns instead. Those are integers, so an update subtracts the old tiles exactly, and the area of a pixel at the centroid is right to the second order.
- **A foreign leaf is still refused** even if the update would not read it. The listing's tags show that without a request, and only if they differ are all heads read.
- **The input's versions stay in the index,** as one object of at most a few megabytes. In nodes they would save bytes, but no request.

## Shared pieces

Versions shared their pieces until [an edit of one reached both](bugs/V2-an-edit-through-a-link.md). Any program may rewrite a piece in place, so a second copy must exist before the first update, or that update must make it.

| Option | Verdict |
|---|---|
| Share, and refuse to restore what has been edited | The parent is lost, which is the bug |
| Make the spare copies with the first update | That update costs N, and it is the one that people try |
| Two sets of pieces that versions use in turn | No two neighbours share a file. But a version shares with its grandparent, which stays if it was edited, copied or the last to converge, or if a writer was killed |
| The spare inside the leaf | No further write, but the store cannot copy it out by itself, and every reader of a leaf needs ranges |
| **An *original* of each piece beside the log, written with it** | Chosen |

Only the last was built. That page had turned it down, since a restore would have to guess which version an edit was meant for. It need not: a version takes over a folder of originals only while the pieces are as written. So if a later version has that folder, the edit came afterwards.

It costs a third write for each piece, which makes 45 a gigapixel, and the room of a second map from the start. After any update the old design took that room too. Maps of up to 64 pieces keep copying, and so does a confidence, which has about 70 times the bytes.

What it does not give: a copy of an old index that somebody has put beside OUT shows the shared files, edits and all. An edit of a piece that only the replaced version shows is never deleted, but `--restore` passes over it.

## Naming the change

The model is described with a *focus*, as `audit` does, so only the files near the change are pinned. If pins, a flat area or the parent's debt lead further, it is described again with a wider one.

The new index keeps the parent's versions of the files, and lists the tiles that named updates have solved. So the next plain update finds both what the user left out and a file that was put back with its old tag.

**A wrong guess:** that the focus alone would do. The first run made 34,353 requests to the input and took 258 s. The check of the input's look searches the whole raster for data, and without a listing each absent chunk of a sparse input is a request. The parent's job has made that check, and has measured the guide, so a named update now takes no sample.

## One pin among 100,000

A drawn raster now keeps a digest of the shapes in each block. The next drawing of that file copies the raster and paints the blocks that differ. The digests are of the shapes as they are placed, so nothing depends on how the layer was projected or ordered. A shape that is hidden in those blocks has its other blocks painted too, so the refusals are those of a fresh drawing.

With 100,000 octagons on 164 megapixels, the first drawing took 17 CPU seconds. One more pin then took 6 under a profiler, of which 2.3 looked up each feature's class. That is now done once for each distinct value. The rest is reading, placing and hashing the whole layer, which only a format with a log of its edits could avoid.

## Blocks without data

A blank block or chunk is compressed once in a process, and its overview is not computed. Its tiles' outputs are still fetched and decoded.

## Measured

`benches/corrections.py`, with 100 ms a request, a profile of `quick`, and a load of over 100 on 32 cores. So the counts are firm and the times are not. The input has one chunk of three classes in each piece, and no guide. A guide doubles the requests to the input.

| Frame, and pieces | Program | Update | Input | Listings | Reads | Writes | All | Seconds |
|---|---|---|---:|---:|---:|---:|---:|---:|
| 6.7 Gpx, 100, `.vrt` | Before | Plain | 390 | 19 | 153 | 116 | 678 | 39 |
| | The tree and shared pieces | Plain | 390 | 19 | 47 | 18 | 474 | 35 |
| | The same | Named | 90 | 19 | 47 | 18 | 174 | 5.3 |
| 6.7 Gpx, 100, `.zarr` | Before | Plain | 390 | 19 | 508 | 329 | 1,246 | 41 |
| | The tree | Plain | 390 | 18 | 399 | 329 | 1,136 | 39 |
| 41 Gpx, 601, `.vrt` | Now, first update | Named | 90 | 19 | 79 | 17 | 205 | 5.2 |
| | Now, third update | Named | 90 | 35 | 84 | 20 | 229 | 5.6 |

So the tree saves a read for each piece, sharing a write for each, and the name most of the time, which went into the search for samples in so sparse an input. The whole job at 41 gigapixels made 1,823 writes, or 44 a gigapixel. The listings grow with the first updates, each of which adds folders, until a whole area is listed at once. Most reads at 41 gigapixels were single blocks of the map, which now share requests.

The frame of 8 terapixels was not run. A first job on 65,536 x 4,599,808 pixels, nearly all without data, did not end within seven minutes on three threads of the loaded machine.

## Evidence

- The histories of killed and frozen writers now also run with updates that share pieces: `with_shared_pieces_out_is_always_a_whole_version_and_nothing_is_lost`.
- `no_edit_of_a_shared_piece_reaches_another_version_or_is_lost` holds each restore to what that version last showed.
- `tests/publishing/test_large_updates.py` holds a tree of two levels to a fresh count and the map's own score. `SEAMLINE_TEST_EDITS=100` makes that many edits, and passed once for the `.vrt`. That frame is too large for a certificate, which `tests/test_updates.py` checks after 100 edits of a small map.

## What is left

1. **A `.zarr` copies every chunk,** unless [only one differs](one-chunk-where-it-lies.md). A store changes one name at a time, so several chunks can change together only by the switch of the separator, and that needs all chunks under the other names. The design that fits keeps both sets of names alive, with the parent in the set that is not shown. An update then writes its own chunks and those of the update before it, and switches. But the first publication must write every chunk twice, which is within 100 writes a gigapixel only with chunks of 8,192. The kept version would lie inside OUT, so the installer, the tombstones, placing and restores all change. To overwrite chunks in place instead would let readers see a mixture.
2. **The map's own files are still listed,** pieces five times and leaves three times. That is 8 requests at 41 gigapixels, but about 1,000 for a country that has data everywhere. One listing of the pieces must stay, since an update refuses a map that was edited anywhere. The tree could name each file's folder, and the plan could hand its listing to the revision.
3. **A country's `.vrt` is one index of 48 MB,** which every update writes and copies. Nested indexes could follow the tree.
4. **One process still deals all pieces and holds all heads,** which are up to 3 kB each with 180 classes. Painters could be dealt whole nodes.
5. A focus of up to 256 chunks is pinned by a request for each, which is half of a named update's requests. A listing for each row would take nine.
6. `--changed` takes no chunk's file name, and with weights or a confidence it still lists the input.
7. An input that hangs while its map is written still leaves the map without its versions after 10 s. The writer now says so.
