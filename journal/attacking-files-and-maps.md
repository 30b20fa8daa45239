# Attacking the fixes for files and maps
<!-- Many bugs at once -->

Somebody who did not write the fixes of F1 to F25 tried to break them.

**Dialects.** `tools/dialect_sweep.py` makes 522 rasters with `gdalbuildvrt`, `gdal_translate`, rio-cogeo and xarray, among them overlapping and nested mosaics with masks, alpha and mixed nodata.
None was misread. 409 gave the map of what GDAL or xarray reads, with holes in the gaps between files. In 100 more, a VRT overrules its files' nodata or masks, and the maps differ only at those files' own holes.
That is [intended](reading-what-gdal-reads.md), and `docs/rasters.md` now says so. 13 were refused: twelve VRTs of VRTs to which `-addalpha` has added a band, and RGBA compressed with LERC.

**What broke.** [F26](bugs/F26-a-detached-job-and-a-later-command.md) is mended, and so is [F30](bugs/F30-a-detached-job-and-a-running-command.md). [F28](bugs/F28-the-same-answer-let-an-older-one-back-in.md) and [F29](bugs/F29-a-fetch-onto-a-chunk.md) are new, and mended.

**Found by reading,** and since mended as [F32, F33](bugs/F32-F33-F34-the-order-of-plain-files.md) and [F39](bugs/F39-a-killed-writers-index-renamed.md).
- If the file system's clock is set back between the beginnings of two overlapping writers of a plain file, they swap their order. Without birth times, the one that publishes second fails.
- A writer of a `.vrt` that is killed just after it has moved its index leaves its marker. If the user then renames that index, the next writer removes its pieces.
- F28 remains if the two writers of the same bytes publish at the same moment.

**No regressions.** A command that is killed while it solves leaves a hidden folder, and a `fetch` into the OUT of a running command makes that fail. The contract asks only that OUT be whole or absent, and `docs/rasters.md` promises both behaviours.

**Changed tests.** Each is as strict as before.

| Test | Verdict |
|---|---|
| The proxy of `test_publishing.py` | It holds the request that makes a `.tif` appear, as it did before, and each test asserts that it struck |
| The rewrite of a Zarr in a store | It still makes four failing rewrites. The change of grid is now a refusal that must touch nothing |
| `test_no_hidden_folder_outlives_the_next_writer` | The folder now exists before the solving, so only a chunk shows that the writing has begun |
| The two tests of late writers | They have only gained a `.tif` |
| `tools/stores.py` | It adds two refusals that S3 makes and moto does not. Stores without conditions are still tested |

`test_mosaics[avx512]` failed on a processor with AVX-512 but without `xsaves`, which the kernels' detection also wants. `tools/jobs.py` now asks for that flag too.

## The second attack

Somebody else then attacked F27, F30 to F44 and H37, together with [the handover of an output](bugs/H13-an-output-that-hangs-for-the-leader.md).

**What held.** One user replaced their maps on three nights, by command and by job, in each format, with a confidence, on a disk and in buckets with and without conditions, after `forget` and after a leader's death.

**What broke.** [F45](bugs/F45-a-marker-in-the-same-second.md), [F46 and F48](bugs/F46-F48-F49-order-without-the-clock.md), [F47](bugs/F47-a-late-zarr-on-nfs.md), [S31](bugs/S31-a-publisher-that-woke-on-a-leader.md) and [S32](bugs/S32-S33-after-the-last-look.md) are mended. F49 and S33 are open. [F50](bugs/F50-a-piece-that-landed-late.md) made an existing test fail by chance.

**Costs that stay.** A job loses its raster to a later command that was killed. It says so, its answer can be fetched, and the next job publishes.
A map with an `.ovr` or a `.msk` is refused in Google's store and in Azure. That comes before any work and names the way round, and our `.tif` has its overviews inside.

| Changed test | Verdict |
|---|---|
| F27's | Stricter. It repeats every request and not just two, for three formats, and looks after each |
| F30's | Stricter, with four formats and a look at the result. Its timer only ends a command that the test itself keeps frozen while the job runs, so it limits nothing of the system's |
| `tools/writers.py` | The defaults are as they were. The recorder drops two headers that describe a connection, and no answer |

`test_no_late_request_to_a_store_harms_a_later_map` is slow because it runs two commands for each request. It has no time limit but each command's 900 s.

## The third attack

This one was on S31, S32, S34, F45 to F48 and F50, and on variants of the first bugs.

**What held.**
- Those fixes, by reading. The tests of F32 to F34, F46 and F48 each fail once their fix is taken out. That of F31 needs Azure's emulator, and was not run.
- A user without privileges replaced a map of each format, and a copy of it: without extended attributes, in a sticky folder, and in one that could not be listed.
- Of 137 further dialects, 101 were right and 11 were refused. Of the other 25, [20 are read or refused now](bugs/F56-F57-F58-more-dialects.md), and five are named below. The sweep of dialects gives the same counts as before, and one of every 61st EPSG code misplaces nothing.
- Thousands of levels in a VRT of VRTs, a CRS, a legend, weights, a pattern or the header of a `.npy` overflowed no stack.

**What broke.** [F51](bugs/F51-one-output-spelt-in-two-ways.md), [F52 to F55](bugs/F52-F53-F54-F55-more-files-that-were-lost.md), [F59](bugs/F59-a-protected-zarr.md) and [F60](bugs/F60-a-vrt-of-an-odd-name.md) are mended.

**Seen and left** to the fourth attack.
- Our JPEG decoder rounds YCbCr a little differently from GDAL's. A file keeps its own holes under a VRT that drops their nodata value, as is intended.
- An `.aux.xml` was misread that had been edited to have an empty `SRS`, or a nodata value whose digits contradict its hexadecimal form.
- Links that lead many times into each other make a pattern, or the listing of a Zarr, take exponential time.

## The fourth attack

This one was on S33, F49 and F51 to F60.

**What held.** The new refusals hit nothing common. Of 267 files from `gdal_translate`, `gdalbuildvrt`, `gdalwarp`, rasterio and rioxarray, each gave the same map or the same refusal as before them.
S33's test in `changes.rs`, and that of a killed job's hidden names, fail once their fix is taken out.

**What broke.** [S38](bugs/S38-a-file-under-a-hidden-name.md) and [F61 to F63](bugs/F61-F62-F63-mounts-sidecars-and-links.md) are mended.

**JPEG in YCbCr is no bug.** The standard leaves open how the halved colours are brought to full size. On sharp random colours we are within 3 of libjpeg-turbo.
libjpeg 9, which rasterio's wheels bring, differs from both by up to 147, so GDAL's own values depend on its build.

**S33 stays open on NFS.** To rename the old file aside and then link the new one in would break the promise that an earlier result stays until the new one appears.

| Changed test | Verdict |
|---|---|
| S33's | Stricter. The old case must now pass, and asserts that its fault struck. The case of a `.vrt` passes without the fix too, since that copy had its condition already |
| `tools/stores.py` | It refuses more, as S3 does. A store without conditions is the expected failure |
| F48's and F49's | As strict. Without the lock, F48's tests the attribute alone, and F49's stands for two machines |

## An attack on N49 to N51

| Fix | Verdict |
|---|---|
| N49, N50 | They hold. Masked arrays gave the answer of NaN, whatever lay under the mask and whatever the fill value was, in memory, in Dask and in xarray |
| N51 | It holds for numbers, texts and lists in four types of array, but not for [a list with a null](bugs/N52-a-list-of-nodata-with-a-null.md) |
