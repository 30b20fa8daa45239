# An etcd that lacked only rounds was believed at an upgrade

**Found by** a tester of the known issues.

**How it showed.** The user's own etcd was put back to round 9 of a job that had reached 160, and the cluster was upgraded from 0.3.0. Nothing halted, and the job was `failed` at round 9. If etcd lacked only a publication, the job published again.

**Cause.** The watermark of converted records counted only submissions, ends, forgettings and users.

**Fix.** It also counts rounds and the steps of publications, in the bits of its term, and that count decides between equal serials. After the recovery, a job that the upgrade has stranded takes the further rounds of a mirror.

**A wrong guess.** The report advised adding the rounds to the serial, since they only grow. They do not: a job that is forgotten takes its rounds along. A larger serial would also halt a cluster that 0.4.0 has converted, as soon as a disk of 0.3.0 comes back.

**Test.** `test_an_etcd_that_lacks_only_rounds_is_not_believed`, and a test each in `job::watermark` and `leader::import`.

**Cost.** None.
