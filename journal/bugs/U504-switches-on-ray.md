# U504. No switch of a node can be given on Ray

**Found by** a tester of clients.

**Kind.** Other, and small.

**Promises.** 342, and `ray.start`: "other keywords are flags of `seamline node`".

**How it shows.** `seamline.ray.start(..., log_json=True)` fails with "unexpected value 'True' for '--log-json'". So does `False`. By reading, `etcd_unprotected=` cannot be given either.

**The cause.** `flags` in `python/seamline/ray.py` writes `--name=value` for a boolean too.

**Fix.** `True` gives the bare flag, and `False` none.

**Test.** `test_a_switch_of_a_node_is_a_keyword`.

**Cost.** None.
