# An etcd that refused the client's certificate gave the reason "400"

**Found by** a reviewer of the code.

**How it showed.** With client certificates and authentication, the cluster was never created.

**Cause.** etcd's gateway refuses a certificate with a common name once authentication is on. It says so in plain text, and we read only JSON.

**Fix.** Any refusal's text is passed on. This one, and a missing right, get their remedy. etcd's issues 21466 and 21663 show that some releases of 3.5 and 3.6 keep `maintenance/status` for root, so that refusal is named too.

**Test.** `test_a_refusal_of_etcds_is_passed_on_with_its_remedy`.

**Cost.** None.
