# S7. A client with no token took gigabytes of a node

**How it showed.** 1,500 connections, each with 200 requests over HTTP/2, took a node of 256 MiB to 7,724 MiB.

**Cause.** Connections were counted, but not their streams.

**Fix.** A connection that is not a peer's carries one request at a time, with small windows and buffers. TLS prefers HTTP/1.1, so that browsers open more connections and do not queue.
With all 1,536 connections filled, over either version of HTTP and with or without TLS, the same node peaked at 96 to 149 MiB.

**Test.** `test_a_client_without_a_token_fills_no_node` in `tests/cluster/test_access.py`.

**Cost.** A client that insists on HTTP/2 needs a connection for each request in progress. The program never used it.
