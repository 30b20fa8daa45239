# Advice that keeps a map
<!-- Data in and out: What to tell somebody whose raster is on another grid -->

Pins that covered a corner of a mosaic were refused with a `gdalwarp` command. That filled the rest with 0, which is a class, and the map became 99.95% buildings. No test had ever run our own advice.

Most such rasters need no warping, so an aligned one is now laid on the grid, with no data where it does not reach. For the others, the tests take the command out of the message and run it. That showed two more faults:

| Command | What it does |
|---|---|
| `gdalwarp -of COG`, the old advice | Fills with 0 |
| With `-dstalpha` | Leaves holes. But the COG driver resamples cubically by default: the codes 3 and 255 gave 254, and in 16 bits 271 |
| With `-r near` too | Right for pins, with or without a palette, and for six of seven kinds of scores. Three bytes are widened, since with an alpha they would be four |
| With `-nosrcalpha` too, for four classes in bytes (a34ffce0) | Passed with a guide in GDAL 3.10. In 3.13 it lost a band of a mosaic, and 52% of the map was right |
| **For those, first `gdal_translate -colorinterp`** | Chosen. It takes two steps, but no option that depends on the version |

We did not try `-dstnodata 255`, since 255 may be a class, and no value suits guides and scores as well.

Three other pieces of advice are gone. `gdal_translate -outsize` stretched a part over the whole. `gdalbuildvrt -separate` would have stacked a mosaic's tiles. And to "remove" a damaged sidecar would have lost its nodata value.
