# Replacing a Zarr
<!-- Data in and out: How a Zarr stays readable while it is replaced, and what no writer can do for a reader that stays open -->

## The problem

A Zarr's readers go by four files of metadata, and then by the paths of chunks. To stop mixtures, [we had made the map unreadable](bugs/P7-labels-under-other-names.md) while those files changed. A kill left it so ([Q39](bugs/Q39-a-map-and-its-confidence.md)), and without the draft for good ([Z5](bugs/Z5-zarr-stays-unreadable.md)).

## In a store: every step leaves a true map

The attributes that differ are first withheld: they move under the one attribute `being_replaced`. Then the array and the consolidated metadata change over, each in one write, and the new attributes come last. A reader may lack the provenance or the class names, as that of a `.tif` may lack its sidecar, but gets nothing of the other version. From night to night only the provenance differs.

We had dropped this on paper, since the names would be missing silently. The marker answers that. The other option was to keep the notices and let them carry the new metadata, so that `versions` could finish without a log. That is a second installer, and the map stays unreadable until somebody runs it.

An install that is never finished can leave the array and the consolidated metadata with different separators. Then no name is free, and the next writer closes the consolidated metadata by a notice before its first chunk.

## On a disk: other names for another meaning

If the classes, the type or the grid change, the chunks get the other separator, and tombstones take the old names. We did not do that for every replacement, since the same job would then leave other files on odd and even nights.

## What stays open

A reader that stays open has only the metadata, and asks for paths. To stop it for good, each version's chunks would need names or an encoding that no earlier metadata fits.

| Candidate | Why not |
|---|---|
| The separator | There are two |
| The codec | GDAL and zarr share a handful, and only gzip has room for our signature |
| A checksum with a seed for each version | GDAL cannot read it |
| The shape of the chunks | It must divide a piece, so there are few |
| The array's name | Users open `labels` |
| Refusing | Only refusing every replacement would do, and the contract has `--update` write to OUT |

We tried the codecs and the shapes on zarr and GDAL 3.10, with one version's metadata over another's chunks. Of seven codecs, both read five, and GDAL takes gzip and zlib for each other. That leaves four that stop each other's readers, and eight kinds with the separators. Chunks with one more row stop both readers too, and they are the only family without an end. But they would grow with each night, and an update could keep no chunk.

So no full fix is possible. An old reader and a new one with the same `.zarray` make the same requests, and any bounded choice of those comes round.

## An attempt that is not merged

`patches/other-names-for-other-pixels.patch`, in this folder, has a disk change the names whenever the chunks differ, by size and then by hash. The same job then still leaves the same files. Its test passes: a reader of GDAL or xarray gets an error after one ordinary run, an update or a restore, where today it gets a mixture.

But it moves the fault. A reader from before a change of classes is stopped today for as long as those stay. With the patch it gets pixels under the wrong names one night later. With two sets of names, no version can stop both that reader and last night's. Every replaced map also has twice the files. And two tests fail with it: `test_only_the_pieces_with_new_pins_are_written` reads the chunks by their dotted names, and `test_a_killed_writer_loses_no_zarr_where_names_cannot_be_exchanged` counts the renames of a run with the same map. We think that the patch stops the likelier case, but there was no time to give that fault test a checked successor.

## On a real server

`test_a_writer_that_is_killed_on_a_real_server_leaves_one_whole_version` sweeps kills over all three formats in MinIO. Before, only a tester had done that, with an earlier program.
