# U13. The page drew the last of 256 classes as no data

**Found by** a tester of clients.

**How it showed.** A map that was all class 255 was blank.

**The cause.** A sketch has one byte for each dot, and the page took 255 for nothing.

**The fix.** Among 256 classes every byte is one, and the page leaves out the dots beyond the grid by their places.

**Test.** `test_the_page_draws_the_last_of_256_classes`.

**Cost.** None.
