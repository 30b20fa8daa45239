# Resuming a network, and the store that it leaves
<!-- Data in and out: When `predict` may rely on windows that are stored already -->

`predict` checked one stored window, unless a crawler saw that the function's weights or code had changed. The crawler hashed bytecode, closures, tensors and the files that strings named.
It was mended five times, and still missed `np.load(f"{stem}.npy")`, after which a store held two networks' output. What a function computes cannot be inferred from what it refers to.

| Option | Windows made again | Can it keep another network's? |
|---|---|---|
| The crawler, at 38deda38 | 1, or all | Yes |
| Refuse to resume without a version | None | No, but every existing script would fail on its second run |
| **Compare all, unless the same `version=` or ONNX bytes vouch** | All, or 1 | Only if the caller reuses a version, and [a fingerprint](bugs/Q42-another-network-under-one-version.md) misses the change |

The rule is in `_predictions.py`. A run that is not known to be the plan's network writes the file `changed` before its first chunk, and nothing vouches for such a store again.
We wanted a full comparison to let a new version adopt the store. But an earlier writer may still be running, and to fence it takes a record beside every chunk, so that was left.
An ONNX file with external weights vouches for nothing. Nor do a PyTorch module's weights, since its code may differ.

Stores of earlier releases are always compared in full, which also covers the image. So those of 0.2.0, whose digest of an array was another, resume again.

## The store
- **Checksums.** Of 40 flipped bits, 35 to 40 decoded without an error, and 5 or 6 changed the map. With zstd's own checksum, of 4 bytes a chunk, none changes a label.
- **A group with coordinates.** GDAL makes nothing of a `GeoTransform` attribute, and xarray opens only groups. The first attempt had CF's scalar `spatial_ref`.
  GDAL 3.10 lists that as a subdataset which it cannot open, and `rioxarray.open_rasterio` then fails on the whole group. So the CRS is in the attributes `_CRS` and `crs`.
- **The name that is returned is the array's.** Programs give it to `zarr.open` and index the result, which a group's name would break. The price is that `xarray.open_zarr` wants the output's name.
- **Memory.** Windows were objects in lists, each with a future. As numbers in arrays, and with no lookups in a new store, 160,000 windows took 147 bytes each, where they took 1,984.
  Nearly all that is left is the first window's buffers. That window began after 0.03 s and not 10, in one run on a busy machine.

## A network that ends in a softmax
A second softmax put probabilities off by up to 0.59. Logits are now refused if a window's all lie from 0 to 1 and, with several bands, add up to 1. `scores="probabilities"` takes them rightly.
The first window alone will not do, since it is often blank. Nor will every window: among millions, some lake's single logit lies from 0 to 1.
So the check ends with the first window that proves them logits. Several sigmoids [came later](what-an-xarray-forgets.md#several-sigmoids).

A blind test found the first rule wrong both ways. It passed percent, bytes and an argmax's labels, which are now refused. And it refused one logit that was 0.1 to 0.4 on a black first window.
So one band is refused at once only if it spans 0.9, and otherwise at the end, if no window has cleared it. A suspect window is stored only after that, or it would spoil the store for the corrected call.

## What a second reader found
- A blank first window, which proves nothing, was stored under a second softmax. The corrected call was then refused as another network. Such a window now waits too.
- A finished store of an earlier release kept its CRS when the image's had been corrected, since the windows and the transform were the same. The CRS is now compared.
- The array whose name `predict` returns may be moved, as into a scene. It then had no plan beside it, and a lost chunk changed 16% of a small map in silence. It now has a copy.
- A network's masked output was read through its mask, and probabilities that were all 0 became class 0. The first now fails as NaN does, and the second is a hole, as in a file.

`zarr.open(OUTPUT)[:]` no longer works, since one folder cannot be both an array and a group: their chunks have different paths.

## A changed image
An update has to know what each stored window was made of.

| Option | Why, or why not |
|---|---|
| Compare the versions of the image's files | It reads no pixel, but a single GeoTIFF or an array then changes as a whole |
| One index of digests, written when a run ends | It and the chunks can disagree after a crash, and a resumed run does not know its predecessor's digests |
| A small object beside each chunk | Two requests a window, where 1.05 is the bar |
| The digest at the chunk's end, in a frame that zstd skips (ddafb0a6) | It takes no request, and cannot part from its chunk. zarr, GDAL and xarray read such chunks, and all tests passed. But TensorStore refuses any byte after the first frame |
| **A growing set of stamps, each a digest of an input with its chunk's checksum** | Chosen. A stamp is a fact, so none can go out of date, and a lost one costs one window. It takes 8 bytes a window and a request for 1,024. An update reads the whole image, and the end of each chunk |

Our first design overwrote chunks. A stopped update would then leave a whole store, half of each image, which `label` would take in silence. So chunks are still written once: an update removes all stale ones first, and what is left is an ordinary unfinished run.
The removal lies between two entries of a numbered log. With one entry, a second update could find a window fresh which the first was about to replace.

At first `update=True` counted as the caller's word for the network, after one window. A second reader then mixed two networks in one store, with a fine-tuned function that agreed on that window. So the rule for resuming holds here too.
They also let an overtaken update store its window late. The newer call failed, rightly, but its repetition saw a current store and kept that window. Every call on a store that has ever been updated now compares the stamps.

For an area of interest we first thought of storing blank chunks outside it. Each would cost a request to write, and up to 47 MB of zeros to decode. The plan lists the windows that are made instead, so the reader still tells a lost chunk from one that was left out.
