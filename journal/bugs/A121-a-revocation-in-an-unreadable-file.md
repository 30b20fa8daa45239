# A121. A revocation that only an unreadable file holds

**The report.** After a recovery, a revoked token works if the only surviving record of its revocation is in a file that cannot be read. It stops working once the file can be.

**Why it has no fix.** A confirmed revocation is on a majority of the voters, so this takes the loss of all those disks but one, a read error on that one, and the operator's `cluster recover`. Take two histories that end so, one with the revocation and one without. All bytes that can be read are the same in both. Any rule refuses the token in both or in neither.

| Option | Why not |
|---|---|
| Wait until every file can be read | A bad sector then ends the cluster for good, and `recover` is the last resort |
| Revoke all tokens at such a recovery | The operator can do that with `seamline user`. As a default it locks out thirty people for one bad sector, and is still no guarantee: a machine that is missing altogether has the same effect, and is the reason for every recovery |

So an unreadable file counts as a missing machine. The node names the file, keeps it, tries it every ten seconds, and imports the revocation as soon as it can.
