# CL4. The products dropped the code 255 of a map that names other classes

**Found by** a tester of the clients.

**How it showed.** A map of 16 bits had the nodata value 65,535, the codes 253 to 256, and a name for one of them. Its pixels of 255 were in no area, polygon or sheet, and the exit code was 0.

**Cause.** `Map` took 255 for no data whenever the map had names and none for 255. `diff` had a copy of that rule.

**Fix.** One rule, `Map.has_room_for_255`, serves all products. 255 stands for no data only in a map of bytes that has no mark of its own for that, and whose named classes all lie below it. Otherwise it is listed by its number, like any code without a name.

**Test.** `test_an_unnamed_255_is_a_class_of_a_map_that_does_not_need_it_for_holes`.

**Cost.** A VRT, a mosaic or a raster of a wider type has room for another mark. If such a map uses 255 for them without declaring it, those pixels now show as a class "255". Every map that Seamline writes declares its holes.
