# TL13. Reference points cannot have their map's codes above 254

**Found by** a tester of the clients. It is open. Its test, which is expected to fail, is in `tests/python/test_open_doors.py`.

- **Kind:** other promise. It was a lead of `clients.md`.
- **Promises:** 439 (any program's map), 645 and 646.
- **Steps:** a map of 16 bits has CORINE's codes, and no names. `sample` it, fill in the points' codes, and run `areas --reference`, or `evaluate` with them.
- **Expected:** the estimates. `evaluate` takes the same truth as a raster. **Came:** exit code 2, "has the unknown class 311; give it a code from 0 to 254, or give a legend". A legend is a way round.
- **How often:** every time (4 runs).
- **Cause:** `Features.codes` in `python/seamline/_polygons.py` allows only `range(255)` without a legend.
- **Proposed fix:** beside a map of 16 bits, allow codes up to 65,534, and draw them with the wide blank.
