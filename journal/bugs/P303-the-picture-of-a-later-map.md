# P303: A notebook showed a later map as a result's picture

**Who found it.** A tester of clients, by reading the code.

**How it showed.** A result had been written to a store. After the next run its picture was that run's map.

**The cause.** Only files on a disk had a stamp.

**The fix.** After reading the sample, the result asks the log whether its own commit is still the last. If not, it has no picture. An edit by another program still shows.

**Test.** `test_a_notebook_shows_no_later_map_of_a_store_as_a_results_picture`.

**The cost.** Three requests for a picture.
