# S42. A user named `.` or `..` could not be revoked

**How it showed.** `seamline user add ..` gave a token. `seamline user revoke ..` failed with "there is no such path", and the token stayed good.

**Cause.** The name is the last part of the revocation's URL, where those two mean a folder.

**Fix.** Such a name is refused.

**Test.** The one that names this ID in `crates/node/src/trust/users.rs`.

**Cost.** None.
