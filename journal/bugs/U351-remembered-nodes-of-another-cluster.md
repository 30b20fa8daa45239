# U351: remembered addresses led to another cluster

**Found by** a fixer, while reading.

**How it showed.** A Python process had used a cluster by its URL. That cluster went down, and another with the same credentials took over one of its ports. The next call started its job there. The addresses that a tunnel's far end reports can mean a local cluster in the same way.

**Cause.** The process remembered the members by the URL alone. No token went astray, since TLS is pinned to the credentials before anything is sent.

**Fix.** It also remembers the credentials and the cluster's id. A token of other credentials inherits nothing, and an inherited address counts only if that same cluster answers there.

While a URL does not answer, nothing can tell that it is meant to lead elsewhere now. The client then goes on with the cluster that last answered there.

**Test.** `test_a_remembered_address_leads_to_no_other_cluster`.

**Cost.** None.
