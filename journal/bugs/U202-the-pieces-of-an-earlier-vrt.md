# U202: sharing one job showed the earlier `.vrt` of its name

**Found by** a tester of clients and access.

**How it showed.** Ada's shared job replaced her private `map.vrt`. Bob gave the earlier pieces as his pins, and got the private map.

**Cause.** Everything in `OUT.pieces` went by the current version.

**Fix.** A piece goes by the latest version that shows it, or else by its draft's claim. [Z24](Z24-kept-and-old-maps-are-not-private.md) has the whole rule.

**Test.** `test_an_earlier_version_stays_private_however_many_shared_ones_follow`.

**Cost.** The log is read once for each draft whose pieces are an input.
