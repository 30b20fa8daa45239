# V5. Among 256 classes, a pin with the code 255 was dropped

**Found by** a tester of updates and vector files.

**How it showed.** A polygon that named that class left its pixels free.

**The cause.** With 256 classes 255 always meant free, though the raster that was burnt of the polygons had 65,535 for that.

**The fix.** It is free only if the pins do not declare 65,535 as their nodata value. In an earlier map it is a class whenever the legend has it.

**Test.** `test_the_code_255_holds_among_256_classes_if_the_raster_has_another_for_no_data`.

**Cost.** None.
