# A test's server lost its port

**Found by** a whole run of the tests at a load of 480.

**How it showed.** `tools/store.py` seemed to answer a bad request with 500. It has no such answer on that path. Five tests of stored clusters also failed, most with "Address already in use".

**Cause,** of the first by elimination. `stores.free_port` bound a port and let it go. Under load the program that is to use it takes seconds to start. Meanwhile the kernel can give that port to another test's server, which then passes for ours. The stored clusters have fixed addresses, and their lock lay under `TMPDIR`. Other runs on the same machine had another, and were using the same clusters.

**Fix.** The port is left in `TIME_WAIT`, in which the kernel gives it only to a server that names it. The lock is in `/tmp`.
