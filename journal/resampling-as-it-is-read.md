# Resampling as it is read
<!-- Data in and out: How do inputs in several CRSs and resolutions become one map, without a copy and with the same bits everywhere? -->

**The problem.** A country's scores lie in several UTM zones, behind a catalogue, and seldom on the image's grid. Seamline refused all of that, and advised a warped copy of everything.

## The design

A resampled raster is a stack of *layers*. Each is an ordinary raster with a *lattice*, which says where the map's pixels lie in it. The files of a list or a catalogue that share a grid are one layer.

| Question | Options | Chosen, and why |
|---|---|---|
| What is resampled? | Each file, as `gdalwarp` does | It clamps at every file's border, and needs a second mosaic with its own manifest, masks and names |
| | **The mosaic of each grid** | Manifests, hints, intents, copies and access rules work as they are. The price is that files of two grids cannot alternate in the order of overlaps |
| When are bands, holes and looks settled? | On the resampled values | An undeclared -9999 and a collar of zeros would be blended before anybody saw them |
| | **For each layer, before** | Five methods of `Raster` pass the question on |
| The lattice | Bilinear on a fixed mesh | By arithmetic, 1/32 of a pixel at 1 m needs a node every 2 km or so: 3 million nodes for the United States |
| | **Bicubic patches that are split until they fit** | The error falls with the fourth power of the side. Poles and the world's edge split only their own patches |
| The date line | Split the patches along the tear | A patch for each pixel of the line |
| | **Unwind x within a patch, and emit it once for each turn that meets the source** | It serves degrees and the cylindrical projections |
| Are resampled blocks cached? | **No** | The scores' cells are cached already, and the layers' blocks too |
| A logit of minus infinity | Blend it | Two neighbours that rule out each other's classes then rule out all |
| | **It stays in its own pixel** | The nearest pixel's best class is always allowed |
