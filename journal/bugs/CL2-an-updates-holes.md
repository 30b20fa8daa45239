# CL2. An update of `predict` did not declare its new holes

**Found by** a tester of the clients.

**How it showed.** Wrong answer. The image had gained a nodata value. Under weights, the hole of the updated store got a class.

**Cause.** An update left the array's attributes in place, to remember where the store lies, and no file is written twice.

**Fix.** The log's entries now keep the place, and attributes that lack `nodata` are replaced. Any call on a store that 0.6.0 has left so mends it. It costs one read.

**Test.** `test_an_update_declares_the_holes_of_its_image`.
