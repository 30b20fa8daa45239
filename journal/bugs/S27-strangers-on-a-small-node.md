# S27. A client with no token took half of a small node

**How it showed.** After the fix for S7, 1,536 connections still took up to 130 MiB, also of a node with `--memory 256MiB`.

**Cause.** The number of connections without a user's request was fixed.

**Fix.** A node keeps one for each 512 KiB of `--memory`, from 128 to 1,536.

**Test.** `test_a_client_without_a_token_fills_no_node` in `tests/cluster/test_access.py` now allows them 64 MiB of such a node, where it allowed the whole.

**Cost.** A node under 768 MiB closes idle connections sooner. Admission sets nothing aside for them.
