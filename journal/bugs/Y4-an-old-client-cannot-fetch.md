# Y4: the first client of 0.4.0 cannot fetch a new result

**Open. Found by** a tester of the fixes.

With the program of dbc47c72, `fetch` of `mosaic:128x128 --tile 32` from an upgraded cluster exits with 1: "makes no sense; is the cluster this version?". `jobs`, `nodes`, `status`, `watch` and `log` work. A window of 8 x 8 exits with 0, and its pixels were not compared.

The cause has not been traced, and no fix has been tried. The encoding of a tile's output seems to have changed when maps began to keep their proofs. There is no test yet, since it needs the old program.
