# R28. One file whose size cannot be read keeps a node from starting (open)

**How it shows.** The node logs `cannot list the disk` until the error passes. Nothing is deleted.

**The cause.** The listing gives every file's length, and fails as a whole.

**Why it is open.** To leave the file out would let `cluster leave` delete it, and to give it the length 0 would make it look empty. The listing has to say that a length is unknown, and the segment be set aside until it is known.

**The test.** `test_keeping.py::test_a_node_starts_though_the_size_of_one_file_cannot_be_read`, which is expected to fail.
