# I402. A legend in a store could not name the classes of polygons

**Found by** a tester of the Python package, who followed the tutorial. With vector pins, `--legend s3://...` was "no legend".

**Cause.** Four functions of the package each opened a legend or weights as a local path. Three of them took a failure for no names.

**Fix.** They share one function, which has the engine fetch a URL.

**Test.** `test_a_legend_at_a_url_gives_the_classes_of_polygons`.

**Cost.** Such a legend is fetched a few more times.
