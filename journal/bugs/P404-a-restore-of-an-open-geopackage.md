# P404: A restore corrupted a GeoPackage that was open

**Who found it.** A tester of files and outputs.

**How it showed.** `versions --restore` replaced a GeoPackage whose editor had it open, or had crashed. The editor's `-wal` was then applied to the restored file, and the kept one lacked the saved edits.

**The cause.** Only Python's writer looked for a journal.

**The fix.** That look has moved to the commit, which every writer passes. To move the journal along as a sidecar would not stop the editor from writing to it.

**Test.** `test_neither_a_restore_nor_a_run_replaces_a_geopackage_with_a_journal`.
