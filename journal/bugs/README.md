# Single bugs
<!-- Written by tools/journal_index.py. -->

Each page tells how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.

- [A1, A2. A disk from the time of a single voter](A1-A2-a-lone-voters-disk.md)
- [A3, A4. Old disks undid a commit](A3-A4-every-voters-log.md)
- [A5, A6, A7. A recovery stopped, or ignored, the other side](A5-A6-A7-nobody-is-left-out.md)
- [A8. A flipped bit in etcd's database was served as the truth](A8-a-flipped-bit-in-etcd.md)
- [A9. A user's etcd that was restored from a snapshot showed an earlier state](A9-a-restored-snapshot.md)
- [A11. A node deleted a stranger's folders](A11-a-strangers-folders.md)
- [A12. Swapped disks cost a voter its data](A12-swapped-disks.md)
- [A13. A cluster that was killed as it was created needed `recover`](A13-killed-while-created.md)
- [A14, H1. Restarts during a change of voters paused the cluster for good](A14-H1-restarts-in-a-change.md)
- [A15. A suspended machine acted on stale reports](A15-stale-reports.md)
- [A17. A node answered from an old disk](A17-an-old-disk-answers.md)
- [A18. A majority of voters goes back in time together (open without a store)](A18-a-majority-goes-back.md)
- [A19. Both sides of a recovery confirm until they meet (open without a store)](A19-two-sides-of-a-recovery.md)
- [A20. Merging the owners of files could halt the cluster](A20-merged-owners.md)
- [A21. The log of a member without a vote could not be salvaged](A21-a-log-without-a-vote.md)
- [A22. A job that one side of a recovery cancelled lost the other side's rounds](A22-cancelled-on-one-side.md)
- [A23. Of two jobs under one key, a merge dropped one](A23-two-jobs-under-one-key.md)
- [A24. A merge could end a job's lifetime early](A24-lifetimes-after-a-merge.md)
- [A25. A voter whose database had lost a key went its own way](A25-a-voter-that-lost-a-key.md)
- [A26. Voters started on logs that had lost their ends](A26-logs-that-lost-their-ends.md)
- [A27. A map that both sides of a recovery had replaced could lose its owner](A27-a-map-that-both-sides-replaced.md)
- [A28. After a merge, nodes could run a job on its rival's model](A28-the-rivals-program.md)
- [A29. A round that was never committed lengthened a cancelled job](A29-a-round-that-was-never-committed.md)
- [A30. A fetch went on with the shards of a job that a rival had replaced](A30-a-rival-during-a-fetch.md)
- [A31. After a recovery, a stopped job did not say that it may have been further](A31-a-stopped-job-that-had-been-further.md)
- [A32. A stopped job gained rounds whose outputs no machine had, and lost its result](A32-a-longer-ledger-without-its-outputs.md)
- [A33. The mark of a forgotten job took its rival's result with it](A33-a-forgotten-rival.md)
- [A34. An old disk brought back a job that both sides of a recovery had forgotten](A34-forgotten-on-both-sides.md)
- [A35. A node that left dropped results whose ledger it could not read](A35-a-rival-without-its-ledger.md)
- [A36. A recovery read all jobs' reports into memory at once](A36-all-reports-at-once.md)
- [A37. A submission that only a log had took a confirmed job out of the mirror](A37-a-rival-that-only-a-log-has.md)
- [A38 to A40. An id that two jobs have had still misled their clients](A38-A40-an-id-that-two-jobs-have-had.md)
- [A41. A salvage that was cut off after two seconds was not tried again](A41-a-salvage-that-is-cut-off.md)
- [A42. A stopped job that is not archived yet can lose its result in a merge](A42-a-stopped-job-that-is-not-archived.md)
- [A52. A round that was never committed lengthened a cancelled job, when no newer log was left](A52-a-round-that-only-the-last-log-has.md)
- [A53. A round that was never committed lengthened a job whose cancel only other nodes remembered](A53-a-cancel-in-another-mirror.md)
- [A54. The copy of a log for a spare took a node beyond its `--disk`](A54-a-copy-that-did-not-ask-for-room.md)
- [A55. A recovery lost a cancel, when a node's log of etcd had a second submission of the job](A55-a-cancel-lost-to-a-second-submission.md)
- [A56. A longer ledger in a node's own log took a stopped job's result away](A56-a-longer-ledger-in-a-log.md)
- [A57. A recovery lost a cancel that only a losing rival in a log had](A57-a-losing-rival-in-a-log.md)
- [A58. A recovery dropped a job that only a log had, if other work had its key](A58-other-work-in-a-log.md)
- [A59. A log could be folded or replaced before its spare had a copy](A59-a-folded-log-before-the-spare.md)
- [A60. A job that had been displaced stayed, though it had been forgotten](A60-a-mark-that-comes-late.md)
- [A61. A displaced job stayed if its mark came in a page](A61-a-late-mark-in-a-page.md)
- [A62. A job that has filled the disks during a partition stays paused afterwards](A62-a-pause-for-disk-that-outlasts-a-partition.md)
- [A63. A repeated submission was refused for its output, once two jobs had had its key](A63-a-repeat-with-an-edited-output.md)
- [A70. A node that a recovery has missed never finishes leaving](A70-a-latecomer-that-never-leaves.md)
- [A71. A fetch was told for good that outputs are out of reach](A71-outputs-that-stay-out-of-reach.md)
- [A74. The simulator demanded a pause after a recovery that no disk remembered](A74-a-recovery-that-no-disk-remembers.md)
- [A75. The simulator's check of lost reports counted a disk that cannot be read](A75-a-check-that-counts-a-dead-disk.md)
- [A76. The simulator's check of a recovery overlooked an end that only a survivor's log of etcd has](A76-a-check-that-reads-only-mirrors.md)
- [A77. The simulator's check demanded an old disk's cancel, though a survivor's log of etcd has the job as done](A77-an-old-cancel-beside-a-log-that-has-the-job-done.md)
- [A78. A round that was never committed lengthened a cancelled job, if a cancel was logged with it](A78-a-round-and-a-cancel-in-one-transaction.md)
- [A87. A voter said that it had handed everything over, and left with its vote](A87-a-voter-that-left-with-its-vote.md)
- [A88, A89. `cluster recover` did nothing about a damaged value in your own etcd](A88-A89-damage-in-your-own-etcd.md)
- [A95. A cluster with other credentials took over another's keys in your own etcd](A95-two-clusters-in-your-own-etcd.md)
- [A100. A round that a recovery has lost can return after its copies were deleted](A100-a-round-that-returns-without-its-copies.md)
- [A101. The simulator's check took the bytes of a discarded result for a copy](A101-the-bytes-of-a-discarded-result.md)
- [A104, A105. What turned up on a disk after a recovery halted a sound etcd](A104-A105-what-turns-up-after-a-check.md)
- [A106. The simulator put back a majority of the voters](A106-a-fault-beyond-the-limit.md)
- [A109. `cluster recover` took a member's stale copy for a sound one](A109-a-stale-copy-taken-for-sound.md)
- [A110. The simulator gave a result the round of another run](A110-a-result-with-the-round-of-another-run.md)
- [A120. A recovery during an upgrade could fail a job that was done](A120-a-recovery-during-an-upgrade.md)
- [A121. A revocation that only an unreadable file holds](A121-a-revocation-in-an-unreadable-file.md)
- [A recovery on a nearly full disk set a survivor's log aside for good](B1-a-log-set-aside-for-good.md)
- [B2: results stayed piled up after an outage](B2-results-that-stayed-piled-up.md)
- [B3: spare copies of uploads stayed](B3-spare-copies-of-uploads.md)
- [A second power cut during an automatic recovery stopped the cluster](B4-a-member-that-never-had-a-log.md)
- [B5. A disk that took writes and failed every read went on counting](B5-a-disk-that-fails-every-read.md)
- [B6: a job was admitted to more disk than it got](B6-admitted-to-more-disk-than-it-got.md)
- [B8: uploads took the room of an import](B8-uploads-took-an-imports-room.md)
- [C1. A restarted node answered before it had caught up](C1-a-status-before-catching-up.md)
- [C4: a key's job was not found once its model went another way](C4-a-key-and-the-way-of-its-model.md)
- [C5: a repeated upload was refused for its size](C5-a-repeated-upload-that-would-not-fit.md)
- [C6: a refused submission has shared its job](C6-a-refusal-that-has-shared.md)
- [C7: a share that a node has missed](C7-a-share-that-a-node-has-missed.md)
- [C8: a share whose end a node has missed](C8-a-share-that-a-node-has-not-seen-end.md)
- [C201: a revocation after a recovery is undone when the missing machines return](C201-a-revocation-after-a-recovery.md)
- [C202: a twin stays shared after its job's withdrawal has been imported](C202-a-twin-that-stays-shared.md)
- [C203: An open reader of a Zarr on a disk got a corner of the new map](C203-an-open-zarr-and-another-grid.md)
- [C204: an import turned a job that had failed into one that was done](C204-an-import-changed-a-jobs-end.md)
- [C205: after etcd was restored, results in the store were taken for lost](C205-stored-results-taken-for-lost.md)
- [C401, C402: small jobs keep a large one queued](C401-a-paused-job-held-up-all-long-ones.md)
- [C403: a user gets a share of time for each priority](C403-a-share-for-each-priority.md)
- [C404: a small worker has a huge job refused](C404-a-small-worker-and-a-huge-job.md)
- [C405. A read error passed for another program's folder](C405-a-read-error-as-another-format.md)
- [An array that was edited through a memory map got the answer for its old values](D1-an-edit-through-a-memory-map.md)
- [A file on a server without ETags and dates was known by its size alone](D2-a-server-that-names-no-version.md)
- [D3. One node's own trouble failed a job for good](D3-one-nodes-trouble-ended-a-job.md)
- [D4, C2. Jobs with low ids took every transaction](D4-low-ids-took-every-transaction.md)
- [D5. One failed read passed for an empty disk](D5-an-error-passed-for-an-empty-disk.md)
- [D6. A fetch from a damaged state folder never ended](D6-a-fetch-that-never-ended.md)
- [D7. A learner that needed over 30 s was killed again and again](D7-a-learner-behind-a-thin-link.md)
- [D8. One 404 failed a job as changed](D8-one-404.md)
- [D9: a large submission deposed each leader in turn](D9-a-large-submission-over-a-thin-link.md)
- [An etcd that refused the client's certificate gave the reason "400"](D10-a-refusal-in-plain-text.md)
- [D11. Every confirmed status was a write to etcd](D11-every-status-was-a-write.md)
- [D12. A refused job took its state folder](D12-a-refused-job-took-its-folder.md)
- [Nobody was told that a full etcd needs its root user](D13-a-full-etcd-that-only-root-can-mend.md)
- [E1. One fetch at a bad moment made a lost result lost for good](E1-a-failed-attempt-was-final.md)
- [F1, F2. A Zarr input was not pinned](F1-F2-a-zarr-that-changes.md)
- [F3, K4, N1, F19. An output replaced an input](F3-K4-N1-F19-an-output-that-is-an-input.md)
- [F4. Replacing a `.zarr` deleted the user's arrays](F4-the-users-arrays-in-our-zarr.md)
- [F5, F22. VRTs that were misread](F5-F22-what-a-vrt-says.md)
- [F6, N16, F21. A map got another CRS, or none](F6-N16-F21-the-crs-of-a-map.md)
- [F7, F16. A new map was shown with the old one's sidecars](F7-F16-the-old-maps-sidecars.md)
- [F8, F9, F10, F11, F13. Late requests to a store](F8-F9-F10-F11-F13-late-requests.md)
- [F12. A command that froze early replaced a later map](F12-a-command-that-froze-early.md)
- [F14. A renamed VRT lost its pieces](F14-a-renamed-vrt.md)
- [F15. OUT as a symbolic link](F15-out-is-a-link.md)
- [F17, F18. Replacing a `.zarr` in a store could leave a mixture, or nothing](F17-F18-replacing-a-zarr-in-a-store.md)
- [F20. Folders that were not synced](F20-folders-that-were-not-synced.md)
- [F23, F24. Places, nodata and scales that were misread](F23-F24-places-nodata-and-scales.md)
- [F25. A slow detached job replaced the map of a later one](F25-a-slow-detached-job.md)
- [F26. A detached job replaced the map of a later command](F26-a-detached-job-and-a-later-command.md)
- [F27, F31. Late requests, in a store without conditional copies](F27-stores-without-conditional-copies.md)
- [F28. A late writer with the latest answer let an older one back in](F28-the-same-answer-let-an-older-one-back-in.md)
- [F29. A fetch replaced a chunk of its own graph](F29-a-fetch-onto-a-chunk.md)
- [F30. A detached job stopped a later command](F30-a-detached-job-and-a-running-command.md)
- [F32, F33, F34. The order of the writers of a plain file](F32-F33-F34-the-order-of-plain-files.md)
- [F35. A marker that arrived again revived a writer](F35-a-marker-that-arrived-again.md)
- [F36, F37. Late deletions of sidecars](F36-F37-late-deletions-of-sidecars.md)
- [F38. Two exports into one folder](F38-two-exports-into-one-folder.md)
- [F39. The index of a killed writer was renamed, and lost its pieces](F39-a-killed-writers-index-renamed.md)
- [F40, F42, F43. More files that an output took with it](F40-F42-F43-more-files-that-an-output-took.md)
- [F41. A job replaced a later command's map that had the old bytes](F41-a-later-map-with-the-old-bytes.md)
- [F44. A late writer moved a later Zarr aside](F44-a-later-zarr-moved-aside.md)
- [F45. A marker that arrived again within its second](F45-a-marker-in-the-same-second.md)
- [F46, F48, F49. The order of plain files, without the clock](F46-F48-F49-order-without-the-clock.md)
- [F47. A late writer moved a later Zarr aside on NFS](F47-a-late-zarr-on-nfs.md)
- [F50. A piece that landed after its attempt was cleared away](F50-a-piece-that-landed-late.md)
- [F51. Two jobs that spelt one output differently](F51-one-output-spelt-in-two-ways.md)
- [F52, F53, F54, F55. More of a user's files that a writer destroyed](F52-F53-F54-F55-more-files-that-were-lost.md)
- [F56, F57, F58. More dialects that were misread](F56-F57-F58-more-dialects.md)
- [F59. A `.zarr` that was protected against writing was replaced](F59-a-protected-zarr.md)
- [F60. A `.vrt` of an odd name could not be read](F60-a-vrt-of-an-odd-name.md)
- [F61, F62, F63. A mounted file, an edited sidecar, and links that fan out](F61-F62-F63-mounts-sidecars-and-links.md)
- [F64. The output was looked at once for every URL of a mosaic](F64-a-look-at-the-output-for-every-url.md)
- [F65. A job replaced a `.zarr` or a `.vrt` whose pixels had been corrected by hand](F65-a-map-corrected-by-hand.md)
- [F66. A job replaced a map from which a part had been deleted, or into which one had been moved](F66-a-part-deleted-or-moved-there.md)
- [F67. A node whose memory for opening files was taken refused a job for good](F67-a-busy-node-refused-a-nightly-job.md)
- [F68, F81. A user's job could not replace a `.vrt` whose statistics GDAL had computed](F68-statistics-in-a-vrt.md)
- [F69. Some edits of a map were not seen, so the user's next job replaced it](F69-edits-that-look-like-our-own-work.md)
- [F78. A command that had to wait before its claim replaced a later command's map](F78-a-command-that-waited-before-its-claim.md)
- [F79. A node whose memory for opening files was taken gave up a job's output](F79-a-busy-node-gave-up-an-output.md)
- [F80. A busy node still refused a job for good, if it became free in one instant](F80-a-refusal-in-one-instant.md)
- [F85. Python kept a bucket's first endpoint and keys](F85-the-first-store-for-ever.md)
- [F86. The least float64 as nodata counted only if it was in every band](F86-the-least-double.md)
- [F87. A pattern took files whose bands were in different orders](F87-bands-in-another-order.md)
- [F88. A fetched map did not say how its job had ended](F88-a-fetched-map-without-its-status.md)
- [F93. A refused command deleted a whole `.zarr` in a store](F93-a-refused-command-deleted-a-zarr.md)
- [F94, F95. Two more ways to wait before the claim, and replace a later map](F94-F95-more-waits-before-the-claim.md)
- [F96. A submission that had to wait replaces a later command's map](F96-a-submission-that-waited.md)
- [F100. A mosaic was refused if each file had names of its own for its bands](F100-bands-named-after-their-files.md)
- [F101. A call from Python moved a running job to another store](F101-a-call-moved-another-jobs-store.md)
- [F102. The least float64 counted only in every band, if only a VRT declared it](F102-a-vrts-least-float64.md)
- [F104. A lost answer failed a command whose map was the same as before](F104-the-same-map-and-a-lost-answer.md)
- [F105. A certificate in a folder that was made late replaced a later one](F105-a-certificate-in-a-late-folder.md)
- [F106, F107, F108. Three faults that the log beside the output left open](F106-F107-F108-what-the-log-left-open.md)
- [G1. Jobs that waited for disk kept the leader busy](G1-jobs-that-wait-for-disk.md)
- [G3: a token quoted from a list](G3-a-token-quoted-from-a-list.md)
- [G4: a name taken for the start of an id](G4-a-name-taken-for-the-start-of-an-id.md)
- [G5: two users kept a third from uploading](G5-two-users-kept-a-third-from-uploading.md)
- [G7: a repeated submission shares its job again](G7-a-repeat-that-shares-again.md)
- [A name that was once a user's gave a right to another's map](G8-a-name-that-was-once-ones-own.md)
- [G9: a withdrawal from nobody](G9-a-withdrawal-from-nobody.md)
- [An empty window panicked on every node](G10-an-empty-window.md)
- [G11. Watchers of an ended job filled a node](G11-a-crowd-of-watchers.md)
- [G12: records took the memory of a queued job](G12-records-took-a-queued-jobs-memory.md)
- [H2, R3. A disk that hangs was never taken for failed](H2-a-disk-that-hangs.md)
- [H3. A job failed because the holders of its upload were down while it published](H3-an-upload-out-of-reach.md)
- [H4. A poison tile in the pass that makes a confidence killed nodes for ever](H4-poison-in-the-confidence.md)
- [H5, R4. Input or output that hung stopped jobs in silence](H5-input-or-output-that-hangs.md)
- [H6. A stream was silent for longer than a second](H6-a-silent-stream.md)
- [H8. A job waited a minute for lost copies](H8-a-minute-for-lost-copies.md)
- [H9. A poison tile that killed the leader was not quarantined](H9-poison-on-the-leader.md)
- [H10. One machine that killed its processes failed a good job](H10-one-sick-machine.md)
- [H11. A client stayed with a node that could only say `waiting`](H11-a-stream-that-only-waits.md)
- [H12. A node of the wheel took its children from whatever was installed](H12-an-upgrade-under-a-node.md)
- [H13. An output that hung for the leader alone was never published](H13-an-output-that-hangs-for-the-leader.md)
- [H14. One root that hung kept jobs from reading under the others](H14-a-root-that-hangs.md)
- [H20. Two waits for one token](H20-two-waits-for-one-token.md)
- [H21. The check had several users publish to one OUT](H21-one-out-for-several-users.md)
- [H22. The check took a cut-off node's word that a job stood still](H22-the-word-of-a-cut-off-node.md)
- [H23. A job that was resumed in vain had no reason](H23-resumed-in-vain.md)
- [H24. A node opened each job's input itself](H24-a-node-opened-its-input.md)
- [H25. A sick node refused a good submission](H25-a-sick-node-refused-good-input.md)
- [H26. Stalled calls held memory outside the budget](H26-the-memory-of-stalled-calls.md)
- [H27. One output that hung took a node's painters for good](H27-a-piece-that-hangs.md)
- [H28. Two sick machines failed a good job](H28-two-sick-machines.md)
- [H29. A node waited for ever for its child to start](H29-a-child-that-cannot-start.md)
- [H30. A home folder that hung kept jobs from opening any file](H30-a-home-folder-that-hangs.md)
- [H31. Most commands could wait in silence](H31-commands-that-waited-in-silence.md)
- [H32. A job waited for one node to replay all of a dead one's shards](H32-the-stall-of-the-full-survey.md)
- [H35. A request's token was looked at twice, and each look could wait](H35-two-looks-at-one-token.md)
- [H36. After a majority of the voters stopped and one lost its disk, the cluster waited for the operator](H36-a-pause-with-every-machine-back.md)
- [H37. Both sides of a recovery published one job, and its user's next job failed](H37-a-map-published-by-both-sides.md)
- [H38. A folder that gave errors was taken for a file, or left out](H38-an-error-taken-for-a-file.md)
- [H39. When the leader's input hung, new jobs waited for over 30 s](H39-a-slow-way-out-of-a-hung-input.md)
- [H40. After a handover, the next leader waited another 20 s for the old one](H40-pieces-for-a-node-that-hangs.md)
- [H41. A stream's first line waited for the node's state machine](H41-no-margin-for-the-first-line.md)
- [H42. While two sides of a recovery met, a confirmed job was unknown for a moment](H42-a-job-denied-during-a-merge.md)
- [H43. Jobs whose input hung took a worker's threads one after another](H43-a-worker-that-keeps-its-work.md)
- [H50. A scene behind a link that could not be followed was left out](H50-a-scene-out-of-sight.md)
- [H51. More I/O errors were taken for absence](H51-more-errors-taken-for-absence.md)
- [H52. A home folder that gave errors opened the keys behind its link](H52-a-home-folder-that-gives-errors.md)
- [H53. A cluster's own files were taken for absent when they gave errors](H53-own-files-taken-for-absent.md)
- [H54. An output that hung kept all later jobs from ending, on any disk](H54-another-jobs-disk.md)
- [H55. The lead went round for ever once an output had hung on every node](H55-endless-handovers.md)
- [H60. A new leader's first line came 14 ms late](H60-a-late-line-from-a-new-leader.md)
- [H61. An output replaced its input through a link that gave errors](H61-a-link-that-gave-errors.md)
- [H62. Each new leader waited 20 s again before it said why an output stood still](H62-a-reason-that-began-again.md)
- [H63. No confidence could be made of input that was merely slow](H63-a-confidence-of-slow-input.md)
- [H64. One slow step sent the lead round for ever](H64-a-slow-step-and-endless-handovers.md)
- [H65. A publisher that woke too early left its hidden folder](H65-a-hidden-folder-left-behind.md)
- [H66. A submission that came back to a node whose input hung stayed there for ever](H66-a-check-that-came-back.md)
- [H67. A finished job's output waited for its input](H67-an-output-that-waited-for-its-input.md)
- [H68. No node would take over an output while its input gave errors](H68-no-heir-while-the-input-gave-errors.md)
- [H69. A painter kept a hung read for as long as anybody asked](H69-a-hung-read-that-was-kept-for-ever.md)
- [H70, H71. Forgetting a job twice](H70-H71-forgetting-twice.md)
- [H72. A grid with fractions refused the highest temperatures](H72-the-highest-temperature.md)
- [H73. A false alarm at the end of a recovery](H73-a-false-alarm-after-a-recovery.md)
- [H74, H75. Two more false alarms](H74-H75-two-more-false-alarms.md)
- [H76. A repeated forget got 200 from a node that had been cut off](H76-a-repeated-forget-after-a-cut.md)
- [H77. A new leader counted a job's standstill afresh](H77-a-new-leader-counts-afresh.md)
- [H78. One node's failing input kept uploads from replacing their maps](H78-one-node-refused-for-all.md)
- [H85. A client that is very far away took every node for silent](H85-a-client-that-is-far-away.md)
- [H86, H88, H89. Three faults of the check](H86-H88-H89-three-faults-of-the-check.md)
- [H87. A job that starts again from round 0 did not say so](H87-a-rewound-job-gives-no-reason.md)
- [H93. A client that was far away never learned of the other nodes](H93-a-far-client-knew-one-node.md)
- [H94. A new leader miscounted the tiles of a round (with H95)](H94-H95-tiles-across-a-change-of-leader.md)
- [H96. One process never finished recomputing a result](H96-one-process-recomputes-for-ever.md)
- [H97. A submission whose input hung was refused for good](H97-a-stall-that-had-ended.md)
- [H98. Tiles that are made again put off the reason for a standstill (with H104, H105)](H98-tiles-that-put-off-a-reason.md)
- [H99. A stream's first line waited behind a thawed node's backlog](H99-a-first-line-behind-a-backlog.md)
- [H108. One node that lost its mount failed a job on a Zarr](H108-a-zarr-out-of-sight.md)
- [H109. Watching from a round that was yet to come showed a false pause](H109-watching-from-a-round-to-come.md)
- [H110. `fetch` gave up after 72 s, and not after a minute](H110-a-minute-of-72-seconds.md)
- [H113. A job that was publishing a confidence failed for good in an upgrade](H113-a-confidence-in-an-upgrade.md)
- [A fourth class was dropped because it was called alpha](I1-a-class-that-is-called-alpha.md)
- [A Zarr of reordered bands got the wrong class names](I2-stale-names-of-selected-bands.md)
- [Joined files got the first one's names twice](I3-joined-files-had-the-first-ones-names.md)
- [Of a Zarr group's rasters, the one with most dimensions was read](I4-a-groups-raster-by-its-rank.md)
- [A file for each class was read as a mosaic](I5-a-file-for-each-class-as-a-mosaic.md)
- [A scene's .npy lacked the rules for a network's scores](I6-arrays-without-the-rules-for-scores.md)
- [In seven forms, a legend in another order than the bands was taken](I7-a-legend-in-another-order.md)
- [An RGB PNG's transparent colour and a JPEG's mask were ignored](I8-holes-of-pictures.md)
- [Two kinds of Zarr gave a map in the wrong place](I9-zarrs-in-the-wrong-place.md)
- [A zarr.Array lost its place](I10-a-zarr-array-lost-its-place.md)
- [Two stars in a pattern, and a # in a list, left tiles out](I11-tiles-left-out-of-patterns-and-lists.md)
- [A polygon's number meant the next class](I13-a-number-with-two-meanings.md)
- [A GeoPackage with its style was refused](I14-styles-as-a-layer.md)
- [NumPy's integers in a legend raised a bare TypeError](I15-numpys-integers-in-a-legend.md)
- [Masked integers were read by the rules for floats](I16-masked-integers-became-floats.md)
- [One band was refused beside its own coordinates, or in memory](I17-one-band-beside-its-coordinates.md)
- [An RGBA image lost its holes in rioxarray](I18-rgba-through-rioxarray.md)
- [A lazy array was cast to the type that it claimed](I19-a-lazy-array-cast-to-its-claim.md)
- [Where files of four byte classes overlapped, the earlier one won](I20-the-earlier-file-won-with-its-fourth-class.md)
- [I301. `areas` counted the holes of a `.png` as a class](I301-the-holes-of-a-png.md)
- [I302. A `class` coordinate of 1, 2, 3 took a legend with the values 3, 1, 2](I302-a-coordinate-that-counts-from-one.md)
- [I303. A guide's alpha of 65,280 was refused](I303-an-alpha-of-65280.md)
- [I401. Python could not update a map after its polygons were edited](I401-edited-polygons-in-an-update.md)
- [I402. A legend in a store could not name the classes of polygons](I402-a-legend-at-a-url.md)
- [I403. A stopped update of `predict` opened as a whole array](I403-a-stopped-update-of-predict.md)
- [I404. A result that was given as an argument lost its place and its classes](I404-a-result-as-an-argument.md)
- [I405. A map that rasterio had opened lost its class names](I405-class-names-through-rasterio.md)
- [I406. A tile or a scene whose name is not UTF-8 was left out](I406-a-name-in-latin-1.md)
- [I407. A world file in other capitals was ignored](I407-a-world-file-in-other-capitals.md)
- [I408. In a scene, an old GeoJSON hid a corrected GeoPackage](I408-two-vector-files-in-a-scene.md)
- [J1. Seams left a trace in the labels](J1-a-trace-along-the-seams.md)
- [J2. A job whose tiles were all poison killed every node](J2-poison-in-every-tile.md)
- [J3. A false `resumed`](J3-a-false-resumed.md)
- [K1: a mistyped store was the cluster's for good](K1-a-mistyped-store-was-for-good.md)
- [K1. Ended jobs made a takeover impossible](K1-a-takeover-of-any-length.md)
- [K2, A16, R21, S3. Records of jobs filled the nodes and etcd](K2-A16-R21-S3-one-budget-for-records.md)
- [K2, R1: an upload that was confirmed before it was in the store](K2-R1-an-upload-confirmed-before-it-was-stored.md)
- [K3: earlier jobs and a store that is added](K3-earlier-jobs-and-an-added-store.md)
- [K3. `cluster leave` deleted a disk that was not handed over](K3-leave-without-a-handover.md)
- [A recovery by a node without `--store` gave up the cluster's store](K4-a-recovery-gave-up-the-store.md)
- [K5. A damaged `--state` of an ended job never recovered](K5-a-damaged-state.md)
- [K5: a cluster with a store could not be recovered without a disk](K5-no-recovery-without-a-disk.md)
- [K6: an outage of the store was blamed on the machines](K6-an-outage-of-the-store-blamed-the-machines.md)
- [K6. `learn --validate --state` always failed](K6-validating-with-a-state.md)
- [K7: a lost id disowned every result](K7-a-lost-id-disowned-every-result.md)
- [K8, R3: a full store could not be freed](K8-R3-a-full-store-cannot-be-freed.md)
- [K8. `cluster up` counted one disk once for each node](K8-one-disk-for-many-nodes.md)
- [K9, R18. One job's lack of disk stopped everybody](K9-R18-a-job-runs-out-alone.md)
- [K9: workers used up an output's tries](K9-workers-used-up-an-outputs-tries.md)
- [K10, R19. Uploads took a node past `--disk`](K10-R19-uploads-count-against-the-disk.md)
- [K11: a recovery passed over a damaged backup](K11-a-recovery-passed-over-a-damaged-backup.md)
- [K11. One process waited for ever as `queued`](K11-one-process-that-queued.md)
- [K12: an arbiter without a checksum](K12-an-arbiter-without-a-checksum.md)
- [K12. One process went past the least `--memory` that it admitted](K12-what-one-process-needs.md)
- [K13: a leader with another store](K13-a-leader-with-another-store.md)
- [K13. A node's children were not counted in its memory](K13-children-and-memory.md)
- [K14. `--state` emptied a file named `lock`, and `cluster down` stopped nothing in a moved folder](K14-a-lock-and-a-moved-folder.md)
- [K15. The marks of forgotten jobs filled the room for records](K15-marks-of-forgotten-jobs.md)
- [K16, K17. Two fixes went past limits that were promised](K16-K17-two-limits-as-promised.md)
- [K18. etcd's own log was outside the budget](K18-etcds-own-log.md)
- [K19. A node that was too small for the records went past its memory](K19-a-node-too-small-for-the-records.md)
- [K20, K21. Two kinds of input expanded beyond what was counted](K20-K21-input-that-expands.md)
- [K22. A restart gave a user a second share of the room for uploads](K22-a-second-share-of-uploads.md)
- [K23. A page of marks forgot another job under the same key](K23-a-page-and-a-rival.md)
- [K24. Each new leader made more room in etcd's memory](K24-a-new-leader-and-etcds-log.md)
- [K25. The room of a forgotten job came back late](K25-room-that-comes-back-late.md)
- [K26. The rounds of a running job ended a small node](K26-rounds-that-ended-a-small-node.md)
- [K27. Each restart gave a user another sixteenth of the disk for uploads](K27-a-sixteenth-for-each-restart.md)
- [K28. The weights of an open job were counted nowhere](K28-the-weights-of-an-open-job.md)
- [K35. A mirror made a mark for a job that nobody had forgotten](K35-a-mirror-made-a-mark-for-a-job-that-nobody-forgot.md)
- [K36. A leader that stepped down dropped a job from its own mirror](K36-a-leader-that-stepped-down-dropped-a-rival.md)
- [K37. A data folder stayed locked after its user had let go of it](K37-a-lock-that-a-child-kept.md)
- [K38. A forked worker kept a killed program's state folder locked](K38-a-lock-that-a-worker-kept.md)
- [K41. Blobs that were read at once took a node past its memory](K41-many-blobs-read-at-once.md)
- [K42. Each request that waited for a picture held its job's description](K42-a-description-for-each-waiting-request.md)
- [K43. JSON that grew when it was parsed took a node past its memory](K43-json-that-grew-when-it-was-parsed.md)
- [K47. A long list of inputs passed for a hang, and a busy node refused it for good](K47-a-long-list-of-inputs.md)
- [K60. A node wrote into the folder that had taken the place of its own](K60-a-folder-that-was-replaced.md)
- [K61. `drain` took a node's silence for its handover](K61-drain-took-silence-for-a-handover.md)
- [K62. An operator's repeated `forget` took another user's job](K62-a-repeated-forget.md)
- [K63. A longer lifetime under an old key was accepted and ignored](K63-a-longer-lifetime-under-an-old-key.md)
- [K64. Commands for a copy of a cluster's folder went to the original](K64-a-copy-of-a-clusters-folder.md)
- [K65. An interrupted `cluster up` left a node that no command knew of](K65-a-node-that-nobody-knew-of.md)
- [K66. A job was not found by a key of 16 hexadecimal digits](K66-a-key-like-an-id.md)
- [K67. A name could mean an earlier job while there was no leader](K67-a-name-in-a-list-that-is-behind.md)
- [K69. `cluster leave` deleted the disk of a node that `cluster up` had just started](K69-leave-beside-up.md)
- [K301: the simulator took a slow remaking for a hang](K301-a-slow-remaking-taken-for-a-hang.md)
- [K401. A test took a result's move for recorded](K401-a-move-that-was-not-yet-recorded.md)
- [K402. A test of memory counted the engine's code](K402-a-peak-that-counted-the-engines-code.md)
- [K406: many clients of lost results never got the final refusal](K406-no-final-refusal-for-a-crowd.md)
- [On a sparse mosaic, an empty sample passed for a sound one](L1-an-empty-sample.md)
- [Weights took a gap in their guide for black ground](L2-gaps-in-a-guide.md)
- [Filtered marginals of byte probabilities were wrong with many classes](L4-filtered-beliefs-of-bytes.md)
- [Under a window, `unfamiliar` was the share of the whole image](L8-the-unfamiliar-share-of-a-window.md)
- [Different maps, and different weights, had one digest](L9-one-digest-for-two-answers.md)
- [After one band was dropped and another added, every night failed](L10-a-band-that-was-replaced.md)
- [The nightly script published an old class under a new name](L12-a-class-that-was-replaced.md)
- [`Job.fetch()` said `converged` beside a gap above the tolerance](L13-a-fetched-status.md)
- [A single row with dozens of classes stalled](L14-a-row-that-stalled.md)
- [L201. With one layer of truth, each map got another's](L201-one-layer-of-truth-for-several-maps.md)
- [L202. A legend in other capitals swapped the classes of weights](L202-a-legend-in-capitals-swaps-the-classes.md)
- [L203. Learning dropped the names of a network's bands](L203-learning-drops-the-names-of-the-bands.md)
- [L204. No data counted in the patches](L204-patches-count-pixels-without-data.md)
- [L205: Tiles sleep through their turns, so one crash fails `learn` or changes its weights](L205-tiles-sleep-through-their-turns.md)
- [Weights gave pixels a class that was ruled out](L206-weights-give-a-class-that-is-ruled-out.md)
- [A reference point that named a group counted as a mistake](L207-a-reference-point-with-a-group.md)
- [A guide with a palette was read as its indices](L209-a-guide-with-a-palette.md)
- [The manual said that predict applies no scale](L210-predict-scales-the-image.md)
- [Under an earlier map, the confidence was high where that had overruled the network](L211-confidence-under-an-earlier-map.md)
- [The nightly script gave the network the legend's biases](L212-the-nightly-network-has-the-legends-bias.md)
- [A class that was never annotated vanished from a graph](L213-a-class-vanishes-from-a-graph.md)
- [A few parcels of -9999 made a graph's weights useless](L214-one-parcel-of-minus-9999.md)
- [The filter reached further than an update looked](L215-the-filter-reaches-beyond-an-update.md)
- [One undeclared -9999 wiped out a guide's contrast](L221-one-pixel-of-minus-9999-in-a-guide.md)
- [A scene's raster of annotations hid its polygons](L222-a-raster-hides-later-polygons.md)
- [Evaluate dropped a class of 255 that the map named](L223-a-truths-255-that-the-map-names.md)
- [Learning took scenes in mixed units](L224-scenes-in-mixed-units.md)
- [Maps with different codes had one digest](L225-one-digest-for-two-sets-of-codes.md)
- [Weights took a network in which one class was replaced](L226-a-band-renamed-to-another-class.md)
- [L401: An error for another key made the store's client panic](L401-a-batch-blames-another-key.md)
- [L402: Late installers left their copies if another's lay beside them](L402-late-copies-that-wait-for-each-other.md)
- [M1, M2. The gap and the bound of a float grid were those of another model](M1-M2-rounding-a-float-grid.md)
- [M3. A graph with many labels forgot its messages](M3-forgotten-messages.md)
- [M4. The marginals of a small robust region were not exact](M4-small-robust-regions.md)
- [M5. A raster's scale ignored the temperature](M5-a-rasters-temperature.md)
- [M6. Sums along hard constraints were clamped](M6-sums-along-hard-constraints.md)
- [M7, M11. Hard constraints across tiles and districts](M7-M11-hard-constraints-across-districts.md)
- [M8. A region graph's score fell](M8-a-score-that-fell.md)
- [M9. A certificate did not prove the bound](M9-padding-in-a-certificate.md)
- [M10. A large robust region was another model](M10-large-robust-regions.md)
- [M12. A grid that is proven in one tile can stall in several](M12-a-proof-that-tiles-cost.md)
- [M13. Padding that is ignored was refused](M13-padding.md)
- [M14. A tree in tiles converged too early](M14-converged-too-early.md)
- [M15. The bound and the gap of a raster were those of another model](M15-the-gap-of-a-raster.md)
- [M16, M33. Exact marginals of large robust regions](M16-M33-exact-robust-regions.md)
- [M17. A graph with hard constraints that is searched in parts](M17-a-hard-graph-in-parts.md)
- [M18. A raster was refused at a low temperature](M18-a-raster-at-a-low-temperature.md)
- [M19, M20. Large scores in a graph](M19-M20-large-scores-in-a-graph.md)
- [M21. Learned penalties made edges too weak](M21-learned-penalties.md)
- [M22, M24. At a high temperature, the lowest score ruled nothing out](M22-M24-high-temperatures.md)
- [M23. A pin on a class without a chance shifted the score and the bound](M23-a-pin-without-a-chance.md)
- [M25. Confidence was too low for a folder of floats with weak edges](M25-confidence-under-weak-edges.md)
- [M26. The bound on log Z of probabilities was false at a very low temperature](M26-the-error-of-a-logarithm.md)
- [M27. Rounding took the whole tolerance of an ordinary raster](M27-rounding-took-the-whole-tolerance.md)
- [M28. Rasters that had fitted were refused for memory](M28-rasters-refused-for-memory.md)
- [M29. The cheap borders of a learned table can take the whole tolerance (open)](M29-cheap-borders-of-a-learned-table.md)
- [M34. A graph's gap and beliefs ignored rounding at a fine unit](M34-rounding-at-any-unit.md)
- [M35. Rounding adds up in a flat area of a grid](M35-rounding-in-a-flat-area.md)
- [M36. A graph with fractions was refused at a high temperature](M36-a-graph-at-a-high-temperature.md)
- [M37. The README's large graph needed 6.6 TiB of disk](M37-the-large-graphs-disk.md)
- [M38. Marginals were refused if -1e9 stood for "forbidden"](M38-a-huge-number-for-forbidden.md)
- [M39. A large hard lattice with evidence got no marginals](M39-dead-ends-in-two-dimensions.md)
- [M40. Marginals of a hard graph needed half as much memory again](M40-the-memory-of-the-search.md)
- [M41. Rounding added up over the branches of a tree](M41-rounding-in-a-tree.md)
- [M50. The marginals of learned weights took more memory than they were allowed](M50-features-of-a-whole-tile.md)
- [M51. Rounding took the whole tolerance of an ordinary folder of floats](M51-float-folders-that-stalled.md)
- [M52. Marginals were refused if huge entries had several sizes](M52-huge-entries-of-several-sizes.md)
- [M53. A large penalty multiplied the rounding of a strength](M53-a-penalty-times-a-rounding.md)
- [M54. An error-correcting code got no marginals](M54-a-code-without-marginals.md)
- [M55. A pin beside a near tie scored a quantum too much](M55-a-pin-beside-a-near-tie.md)
- [M56. Steep tables were refused, or still spoiled a belief](M56-a-costly-pair-that-is-likely.md)
- [M57. A graph with -1e9 for "forbidden" stalled](M57-a-labeling-beside-a-huge-number.md)
- [M58. The checker rejected a folder of tiny scores](M58-tiny-scores-in-a-folder.md)
- [M59. No report said that a raster is read as float32](M59-a-raster-is-read-as-float32.md)
- [M60. An export turned -1e9 into -7](M60-an-export-of-a-lifted-graph.md)
- [M61. A fractional strength within the contract's limit was refused](M61-a-fractional-strength-at-the-limit.md)
- [M62. With weights, a graph's huge entries were clamped](M62-huge-entries-under-weights.md)
- [M63. With weights, one huge entry hid a graph's gap](M63-the-gap-of-a-weighted-graph.md)
- [M64. The checker rejected a right certificate for its own rounding](M64-the-checkers-own-rounding.md)
- [M65. With weights, a graph whose tables have masks was refused](M65-masks-under-learned-strengths.md)
- [M66. With weights, marginals refused a graph that has both `-inf` in a region and a huge mask](M66-a-mask-beside-a-forbidden-pair.md)
- [M70. Without weights, marginals refused a large graph with both kinds of mask](M70-masks-in-a-large-hard-graph.md)
- [M71. Learned evidence along hard constraints could give wrong beliefs](M71-learned-evidence-along-hard-constraints.md)
- [M72. Huge entries coarsened a graph's fractions before the weights read them](M72-a-coarse-unit-before-the-weights.md)
- [M73. Without weights, `label` stalls on a large graph with both kinds of mask](M73-a-large-hard-graph-stalls.md)
- [M501. A mask spoils the marginals of a graph of whole numbers at a low temperature (open)](M501-a-mask-at-a-low-temperature.md)
- [M502. `--state` replaces a `job.json` that is not Seamline's (open)](M502-a-users-job-json.md)
- [M503. A penalty table with fractions is refused (open)](M503-fractions-in-a-penalty.md)
- [N2. A failed `save` destroyed the earlier file](N2-a-save-that-fails.md)
- [N3, N5. A warm start changed what was learned](N3-N5-a-warm-start-only-starts.md)
- [N4, N19. Longer training spoilt the weights, and the documents claimed too much](N4-N19-training-keeps-its-regularisation.md)
- [N6. `converged` with worse weights than an earlier round had](N6-converged-after-a-rise.md)
- [N7, N25. `predict` kept another network's or image's output](N7-N25-another-networks-output.md)
- [N8, N9, N12, N20. An array did not give its file's answer](N8-N9-N12-N20-arrays-as-their-files.md)
- [N10. A legend gave classes each other's names](N10-a-legend-that-swaps-names.md)
- [N11, N22. No data spoilt the scores](N11-N22-no-data-in-the-scores.md)
- [N13, N23. A result read another job's file](N13-N23-a-result-and-its-file.md)
- [N14. `Grid.save` left an earlier `penalty.npy` in force](N14-a-stale-penalty.md)
- [N15. Infinite values made learning lose a band](N15-infinite-features.md)
- [N17. A forked worker hung on any URL](N17-a-forked-worker.md)
- [N18, N24. The nightly run could not get past last night's weights](N18-N24-a-night-after-a-change.md)
- [N21. `rasterize` took the last of two classes of one name](N21-two-classes-of-one-name.md)
- [N26. An xarray was scaled twice, or not at all](N26-scaled-twice-or-not-at-all.md)
- [N27. A warm start ignored a small correction to large scenes](N27-a-small-correction.md)
- [N28. `predict` checked the network on a window without data](N28-a-blank-probe.md)
- [N29. `converged` while a job only recovered from a bad step](N29-converged-after-a-bad-step.md)
- [N30. A warm start ignored a correction to under 1% of the annotations](N30-a-smaller-correction.md)
- [N31. `predict` crashed, or filled the memory, on what a network refers to](N31-what-a-network-refers-to.md)
- [N32. `predict` checked the network on a blank window that had holes](N32-a-blank-probe-with-holes.md)
- [N34. An xarray whose scaled values look like stored ones was scaled twice](N34-values-that-look-stored.md)
- [N35. A mask was lost on the way to NumPy](N35-masks-on-the-way-to-numpy.md)
- [N36. Only an array's first value for no data counted](N36-every-value-for-no-data.md)
- [N37. A failed `Graph.save` destroyed the earlier graph, and a graph hid a later model](N37-saving-a-graph.md)
- [N38. A result lost its coordinates as an argument](N38-a-result-as-an-argument.md)
- [N39. `predict` did not know an ONNX model by the weights beside it](N39-weights-beside-a-model.md)
- [N40. A little more training every night still spoilt the weights](N40-a-little-more-training-every-night.md)
- [N41. Weights were kept as converged although the objective had changed](N41-converged-for-another-objective.md)
- [N42. `learn` set the given weights aside in silence](N42-set-aside-in-silence.md)
- [N43. Fetched weights never said that they had converged](N43-fetched-weights-never-converged.md)
- [N44. A mask on each band made holes that the file does not have](N44-a-mask-on-each-band.md)
- [N45. A network's output lost its holes when GDAL opened it](N45-a-networks-output-through-gdal.md)
- [N46. A legend swapped the classes of weights that had none](N46-a-legend-for-weights-without-one.md)
- [N47. Every night failed once the last published one had been removed](N47-a-night-that-was-removed.md)
- [N48. An undeclared code for missing data made learning lose its bands](N48-a-code-that-was-not-declared.md)
- [N49. Values under a mask were read as data](N49-values-under-a-mask.md)
- [N50. Ordinary images were refused once they had been masked](N50-ordinary-masked-images.md)
- [N51. A store whose `nodata` was no number could not be read through GDAL](N51-a-nodata-that-is-no-number.md)
- [N52. Through GDAL, a store's `nodata` can be missed if it is a list with a null](N52-a-list-of-nodata-with-a-null.md)
- [N54. With weights, marginals were named after the input's bands](N54-classes-named-after-features.md)
- [N55. A Dataset's variables were stacked in an arbitrary order](N55-the-order-of-a-dataset.md)
- [N56. A call with arrays could not be repeated under its key or its state folder](N56-repeating-a-call-with-arrays.md)
- [N57. A conditional write or a deletion that got no answer was not repeated](N57-a-write-without-an-answer.md)
- [N58. A forked worker was given the saved result of another array](N58-forked-workers-named-arrays-alike.md)
- [N59. Forked workers labeled each other's pixels](N59-forked-workers-shared-scratch-files.md)
- [N62. An xarray with uneven coordinates got a misplaced map](N62-uneven-coordinates.md)
- [N63. An xarray lost a CRS that was among its attributes](N63-a-crs-among-the-attributes.md)
- [N64. An xarray's class names did not reach its map](N64-an-xarrays-class-names.md)
- [N65. A lazy xarray of two dimensions ended in a ValueError](N65-a-lazy-xarray-of-one-band.md)
- [N66. `learn` left out a scene that had another scene in its folder](N66-a-scene-with-a-scene-in-it.md)
- [N68. `learn` and its weights ignored the names of bands](N68-weights-and-the-order-of-bands.md)
- [N69. An xarray's attributes were refused, or believed too readily](N69-attributes-that-were-believed.md)
- [N70. `learn` refused scenes beside a folder that it could not read](N70-an-unreadable-folder-beside-the-scenes.md)
- [N73, N74. An xarray's bands were read in another order than the one meant](N73-N74-two-orders-of-the-bands.md)
- [N80. A pin on a class of probability 0 gets a finite score (open)](N80-a-pin-on-probability-0.md)
- [N81, N82. Two limits of learning (open)](N81-N82-limits-of-learning.md)
- [A new node with an empty disk split a healthy cluster of 0.3.0](O1-an-empty-node-split-an-old-cluster.md)
- [A job that was publishing at an upgrade replaced a later map](O2-an-old-job-replaced-a-later-map.md)
- [After an upgrade, a map went to whoever once had its name](O3-a-map-went-to-whoever-once-had-its-name.md)
- [A cluster whose keys were copied into a younger etcd could not be recovered](O4-keys-copied-into-a-younger-etcd.md)
- [A paused job held up a drain](O5-a-paused-job-held-up-a-drain.md)
- [The pieces of a publication that an upgrade cut short were never removed](O6-pieces-from-before-an-upgrade.md)
- [The user's own etcd was never converted if every disk was new](O8-an-etcd-that-nobody-converted.md)
- [Nodes kept a token that a restored etcd never answered](O10-a-token-from-before-a-restore.md)
- [A node led while etcd's keys were being restored](O11-a-leader-in-the-middle-of-a-restore.md)
- [O12: single keys of etcd were deleted or put back, unnoticed](O12-single-keys-of-etcd.md)
- [O401: nodes on empty disks counted as having every revocation](O401-empty-nodes-vouched-for-revocations.md)
- [O402: a stale machine that returned late brought a revoked user](O402-a-late-machine-brought-a-revoked-user.md)
- [O403: a recovery without the store led to the loss of its backup](O403-an-unread-backup-was-overwritten.md)
- [O404: one machine from an abandoned recovery halted a working cluster](O404-a-returning-machine-halted-a-cluster.md)
- [O405. Logs stayed on core nodes that had come back as workers](O405-logs-on-nodes-that-became-workers.md)
- [O406: a recovery waited for a backup that had never existed](O406-a-backup-that-never-existed.md)
- [O407: a repeated recovery trusted logs that had imported nothing](O407-a-repeated-recovery-trusted-empty-logs.md)
- [A HEAD without a length](P1-a-head-without-a-length.md)
- [A restored correction was deleted](P2-a-restored-correction.md)
- [A new Zarr in a store had the old one's mask](P3-a-stored-zarrs-mask.md)
- [An open reader of a Zarr in a store got nodata](P4-an-open-reader-got-nodata.md)
- [A restore made a private map public](P5-a-restore-made-a-map-public.md)
- [A restored Zarr had emptied chunks](P6-emptied-chunks-in-a-restored-zarr.md)
- [A killed writer left one Zarr's labels under another's names](P7-labels-under-other-names.md)
- [A copy of nothing stopped all writers on SeaweedFS](P8-a-copy-of-nothing.md)
- [The pieces of a renamed index were listed for removal](P9-pieces-of-a-renamed-index.md)
- [An error was taken for an empty listing](P10-an-error-for-a-listing.md)
- [A mask beside a piece was deleted](P11-a-mask-beside-a-piece.md)
- [An edit after a killed writer's commit lost its pieces](P12-an-edit-after-the-commit.md)
- [A HEAD or a DELETE did not wait for new keys](P13-expired-keys-at-a-head.md)
- [A slow request was never repeated](P14-a-slow-request.md)
- [A map with large overviews could not be restored](P15-large-overviews.md)
- [A colleague's sidecar stopped all writers](P16-a-colleagues-sidecar.md)
- [Azure could not delete safely](P17-deleting-in-azure.md)
- [A connection string with a signature was refused](P18-a-signature-without-an-account.md)
- [A Zarr that xarray had saved again was "on another grid"](P19-a-zarr-saved-again.md)
- [P20: The run after a killed writer deleted the last map that anybody had seen](P20-the-last-map-after-a-killed-writer.md)
- [P21: Whatever lay in an expired version's folder was deleted](P21-an-edit-after-the-expiry.md)
- [P22: An update kept overviews that another program had rewritten](P22-rewritten-overviews.md)
- [P301: A deletion that failed within a batch was not repeated](P301-a-failure-within-a-batch.md)
- [P302: One lost write costs the publisher its lease](P302-a-lost-write-costs-the-lease.md)
- [P303: A notebook showed a later map as a result's picture](P303-the-picture-of-a-later-map.md)
- [P402: `export` to a store wrote a local folder](P402-a-url-as-a-folder.md)
- [P403: A failed write of burnt polygons dropped every pin](P403-a-failed-write-of-polygons.md)
- [P404: A restore corrupted a GeoPackage that was open](P404-a-restore-of-an-open-geopackage.md)
- [P405: A rebuilt VRT was another grid for a Zarr in a store](P405-a-rebuilt-vrt-is-another-grid.md)
- [P406: A folder's marker stopped the restore of a Zarr](P406-a-folders-marker.md)
- [P407: A link that was pointed elsewhere kept the old class names](P407-a-moved-link.md)
- [P408: A new map was shown with the old one's Erdas pyramids](P408-erdas-pyramids.md)
- [P409: A link to a map that was not there yet](P409-a-link-to-nothing.md)
- [Low percent and small maps of codes were read as a rare class](Q1-bytes-that-may-be-percent-or-codes.md)
- [A mosaic compared its files' classes in the order in which they opened](Q9-a-mosaics-names-by-the-pace-of-threads.md)
- [Q14: small nodes refuse a small graph](Q14-a-small-graph-on-small-nodes.md)
- [A recovery went on past a survivor that it could not read](Q21-a-survivor-that-could-not-be-read.md)
- [A job that an upgrade had stranded was archived before its true end came back](Q23-a-stranded-job-was-archived.md)
- [An etcd that lacked only rounds was believed at an upgrade](Q24-an-etcd-that-lacked-only-rounds.md)
- [Q25. A lost result was not made again from the same bytes](Q25-the-same-bytes-under-a-new-time.md)
- [Q26: a rejected log was not replaced](Q26-a-rejected-log-was-not-replaced.md)
- [Q27: a failed job that has lost copies keeps its logs](Q27-a-failed-job-keeps-its-logs.md)
- [Q30: a dry run that lacked memory took no sample](Q30-a-dry-run-without-its-sample.md)
- [Q33: a revoked token on a node that is cut off](Q33-a-revoked-token-on-a-node-apart.md)
- [Q34: another's map as an input](Q34-anothers-map-as-an-input.md)
- [Q35: others' jobs in a reason](Q35-others-jobs-in-a-reason.md)
- [Q36 and Q37: what the page on security admitted](Q37-hard-links-nodes-and-disks.md)
- [A file that took OUT's name at the last moment was lost](Q38-a-file-that-takes-the-name.md)
- [A killed writer left a new confidence beside the old map](Q39-a-map-and-its-confidence.md)
- [Q40: A copy of a `.vrt` in another folder loses its pieces](Q40-a-copy-of-an-index-elsewhere.md)
- [Two hurried runs deleted the last converged map](Q41-the-last-converged-map.md)
- [`predict` kept another network's windows under the same version](Q42-another-network-under-one-version.md)
- [A class without annotations vanished in silence](Q43-a-class-that-vanished.md)
- [R1, A10. A passing outage destroyed intact files](R1-A10-files-that-could-not-be-read.md)
- [R2, K10: slow transfers were given up for ever](R2-K10-slow-transfers-given-up-for-ever.md)
- [R2. A dead disk counted as a replica for ever](R2-a-dead-disk-counted.md)
- [R4: old disks were shown despite the store](R4-old-disks-shown-despite-the-store.md)
- [R5. A leader that could not read the input never recomputed a lost result](R5-a-blind-leader.md)
- [R6. One node's `--replicas` ruled the cluster](R6-one-nodes-replicas.md)
- [R7 and K7. With one replica, a node could never leave](R7-a-single-replica-that-leaves.md)
- [R8. Nodes confirmed an upload that they did not have](R8-an-upload-confirmed-from-memory.md)
- [R9. A rewound job was out of reach although its copies were back](R9-a-needless-rewind.md)
- [R10. Outputs that were lost before archiving never got the final refusal](R10-no-final-refusal.md)
- [R11. A long way to the leader](R11-a-long-way-to-the-leader.md)
- [R12, H7. A wrong time of day deleted results](R12-H7-the-time-of-day.md)
- [R13. One process whose disk fails from the start](R13-one-process-and-a-failing-disk.md)
- [R14. One process went on without its tiles' states](R14-a-shard-without-its-states.md)
- [R15. A slow upload lost its beginning](R15-a-slow-upload.md)
- [R16. A refused request took effect later](R16-a-refusal-that-did-not-last.md)
- [R17. A small node was a replica of shards sized for a large one](R17-shards-for-the-smallest-node.md)
- [R20. A user's text became a record](R20-forged-records.md)
- [R22. Two drains at once](R22-two-drains-at-once.md)
- [R23. A link's queue kept the room of its largest burst](R23-a-links-queue.md)
- [R24. A node with the remains of a failed job never left](R24-the-remains-of-a-failed-job.md)
- [R25. A recovery lost what was in files that it could not read](R25-files-that-a-recovery-could-not-read.md)
- [R26, R27. An append to a file that had vanished, and a handover that outlasted its departure](R26-R27-appends-and-handovers.md)
- [R28, R36. A listing's lengths were taken for the truth](R28-a-file-without-a-size.md)
- [R29. The simulator took the bytes of a removed result for a copy](R29-the-bytes-of-a-surplus-result.md)
- [R30, R31. A link that crawls, with a message of a forgotten job](R30-R31-a-link-that-crawls.md)
- [R32. A surplus result was the last that could be read](R32-a-surplus-copy-was-the-last.md)
- [R33. A node whose files were away said that it had handed over](R33-a-volume-that-is-away.md)
- [R34. A refused request could take effect after 4,096 other refusals](R34-more-refusals-than-are-remembered.md)
- [R35. Users in a file that came back were dropped if there were as many again](R35-two-sets-of-users-of-one-length.md)
- [R37. A node with the results of a rival submission could never leave](R37-the-results-of-a-rival.md)
- [R38. One process kept a fetch waiting in silence while its disk was dead](R38-a-silent-wait-on-a-dead-disk.md)
- [R39. A disk that hung kept the memory of its reads](R39-reads-that-never-end.md)
- [R40. A surplus log was the last that could be read](R40-a-surplus-log-was-the-last.md)
- [R41. A late confirmation of an upload counted for a later request](R41-a-late-confirmation.md)
- [R42, R43. The results of a rival submission were kept too long, or not long enough](R42-R43-the-results-of-rivals.md)
- [R44. A node held the most of a message whose last fragment was lost](R44-memory-without-a-job.md)
- [R45 to R48. Four more ways to lose a displaced job's results or input](R45-R48-more-of-a-displaced-job.md)
- [R49. A node deleted the upload of a job that was in a file it could not read](R49-the-upload-of-an-unreadable-job.md)
- [R50. A displaced job lost its logs, and with its input gone, its result](R50-the-logs-of-a-displaced-job.md)
- [R51. One unreadable file kept the results of every forgotten job](R51-results-beside-an-unreadable-file.md)
- [R52. A job was archived on results that were being discarded](R52-archived-on-discarded-results.md)
- [R53. A log on a disk that fails now and then could never be read](R53-a-log-on-a-flaky-disk.md)
- [R55. A read that had hung brought back entries that were never synced](R55-a-hung-read-brought-back-unsynced-entries.md)
- [R56. Entries that a disk had failed to write passed for saved](R56-a-second-sync-that-succeeds.md)
- [R57. A job was archived on a new replica that had yet to obey an order to discard](R57-a-new-replica-with-an-old-order.md)
- [R58, R59. Records of a job were dropped if they were read apart from its header](R58-R59-records-apart-from-their-header.md)
- [R60, R61. A job that failed at a hole in its records lost what lay beyond the hole](R60-R61-a-job-that-fails-at-a-hole.md)
- [R62. A job that fails at a hole is archived there, if the disk with the hole is also full](R62-a-hole-on-a-full-disk.md)
- [R63. A rewind with no round to reach dropped the only logs at once](R63-a-rewind-with-nothing-to-reach.md)
- [R64. One process that could not list its disk answered nobody](R64-one-process-on-a-dead-disk.md)
- [R65. A result was lost if an unreadable segment returned just as its node left](R65-a-segment-that-returns-as-its-node-leaves.md)
- [R72. A node kept its part of a message of a job that it had forgotten](R72-a-forgotten-message-that-had-half-arrived.md)
- [R76. A node began two sessions with one ticket, and the leader never read its second report](R76-a-ticket-that-began-two-sessions.md)
- [R77. A job that was paused or cancelled at a hole lost what lay beyond the hole](R77-a-job-that-pauses-at-a-hole.md)
- [R80. Lost copies of an upload were not made again if a node had no room](R80-an-upload-and-a-node-without-room.md)
- [R81. Changing `--replicas` stopped the jobs from before](R81-another-number-of-replicas.md)
- [R82. Over a thin link, lost copies of an upload were never made again](R82-an-upload-over-a-thin-link.md)
- [R83. Lost copies of a result were not made again if several nodes had no room](R83-a-result-and-nodes-without-room.md)
- [R90. After a rise of `--replicas`, an older job was archived on too few machines](R90-archived-on-the-old-number.md)
- [S1. A long reason for failing stopped the cluster](S1-long-reasons.md)
- [S2. One request of 6 KB aborted a node](S2-a-pattern-that-overflowed-the-stack.md)
- [S4, S18. A token that was checked once and used later](S4-S18-a-token-that-was-checked-once.md)
- [S5. A revoked operator could recover from a node that was cut off](S5-a-revoked-operator.md)
- [S6. An upload that named one blob many times took any memory](S6-one-blob-many-times.md)
- [S7. A client with no token took gigabytes of a node](S7-a-strangers-streams.md)
- [S8. A cancelled job kept every thread](S8-a-cancelled-job-kept-its-threads.md)
- [S9, S17. What open jobs held was counted nowhere, or against everybody](S9-S17-what-open-jobs-hold.md)
- [S10. The survey of a wide scene took any memory](S10-wide-surveys.md)
- [S11. A text output was allocated before admission](S11-text-outputs.md)
- [S12. A viewer filled the leader by listing jobs](S12-lists-of-jobs.md)
- [S13. Checks went on after their clients had gone](S13-checks-without-clients.md)
- [S14. A few jobs whose server hung kept all others from starting](S14-two-openers.md)
- [S15. Any user's job replaced any file under a write root](S15-any-job-replaced-any-file.md)
- [S16. One user filled the room for uploads for all](S16-owners-of-blobs.md)
- [S19, S20. The path that was checked was not the one that was used](S19-S20-the-path-that-was-checked.md)
- [S21. A user read the first operator's token](S21-the-operators-token-as-an-input.md)
- [S22, S23. One user's text in another's terminal or map](S22-S23-one-users-text-in-anothers-terminal-or-map.md)
- [S24. A job removed somebody else's sidecar](S24-a-sidecar-without-its-map.md)
- [S25. A job replaced any file whose name is not UTF-8](S25-a-name-that-is-not-utf-8.md)
- [S26. A leader that died between a commit and its record](S26-a-commit-without-its-record.md)
- [S27. A client with no token took half of a small node](S27-strangers-on-a-small-node.md)
- [S28. A hard link under a root](S28-hard-links.md)
- [S29, S30. A file that came while the leader waited](S29-S30-a-file-that-came-while-the-leader-waited.md)
- [S31. A publisher that woke when its node led again](S31-a-publisher-that-woke-on-a-leader.md)
- [S32, S33. A file that came after the last look](S32-S33-after-the-last-look.md)
- [S34. A backup by hard link stopped a nightly job](S34-a-backup-by-hard-link.md)
- [S36. Connections that were slow to close](S36-connections-that-were-slow-to-close.md)
- [S37. Two users could keep the operator from revoking them](S37-two-users-kept-the-operator-out.md)
- [S38. A user's file was cleared away with a stopped writer's leftovers](S38-a-file-under-a-hidden-name.md)
- [S39, S40. A changed `.zarr` was still cleared away with a stopped writer's leftovers](S39-S40-a-zarr-under-a-hidden-name.md)
- [S41. Two users' long checks kept everybody else from submitting](S41-long-checks-kept-quick-ones-out.md)
- [S42. A user named `.` or `..` could not be revoked](S42-a-user-who-could-not-be-revoked.md)
- [S44. A burst of dry runs deposed the leader](S44-dry-runs-that-deposed-the-leader.md)
- [S45. One user's renewals kept everybody's requests out](S45-renewals-that-kept-everybody-out.md)
- [S48. Two users could hold up everybody's uploads, downloads and slow checks](S48-two-users-held-up-the-others.md)
- [S49. Dry runs through many nodes still came to the leader all at once](S49-dry-runs-through-many-nodes.md)
- [S51. `cluster up` could not withdraw the last root of a kind](S51-a-root-that-could-not-be-withdrawn.md)
- [S55. A revocation that arrived late took the name's next token](S55-a-late-revocation.md)
- [S56. Quick users starved one on a slow link](S56-quick-users-starved-a-slow-one.md)
- [S57. Large requests with long checks cut each other off for ever](S57-long-checks-cut-each-other-off.md)
- [U1. A Python result held another job's labels or weights](U1-a-result-found-by-name.md)
- [U2. A second `ray.start` stopped a sound cluster](U2-a-second-start-on-ray.md)
- [U3: a mosaic judged by its first file](U3-a-mosaic-judged-by-its-first-file.md)
- [U4. The page showed a failed job as `converged`](U4-a-failed-job-shown-as-converged.md)
- [U5. A Python client did not outlast the node in its URL](U5-the-node-in-the-url.md)
- [U6. On Ray, a node whose folder was removed never came back](U6-a-keeper-without-its-folder.md)
- [U7. `SIGTERM` was a segmentation fault while a graph was cut](U7-metis-and-sigterm.md)
- [U8. Publishing stood at 99% for 34 s, and gave no reason](U8-a-clock-that-nobody-saw.md)
- [U8. A process that was forked during another thread's call could hang](U8-a-fork-during-a-call.md)
- [U9. Ctrl-C during a validation left the weights replaced](U9-published-before-validation.md)
- [U10: a token that was dropped](U10-a-token-that-was-dropped.md)
- [U11. A second `ray.start` ignored other options](U11-other-options-on-ray.md)
- [U12: a query that was ignored](U12-a-query-that-was-ignored.md)
- [U13. The page drew the last of 256 classes as no data](U13-the-last-class-on-the-page.md)
- [U14. Through a tunnel no raster could be written](U14-a-raster-through-a-tunnel.md)
- [U15. A legend in a dict had a shared raster uploaded](U15-a-legend-in-a-dict.md)
- [U16. Equal calls of `learn` wrote different bytes](U16-a-temporary-folder-in-the-weights.md)
- [U17: an age by two clocks](U17-an-age-by-two-clocks.md)
- [U18: a Python call could not be repeated while the first still waited](U18-a-repeat-beside-its-first-call.md)
- [U201: an error described another user's map](U201-an-error-described-anothers-map.md)
- [U202: sharing one job showed the earlier `.vrt` of its name](U202-the-pieces-of-an-earlier-vrt.md)
- [U203: a late `share` undid an `unshare`](U203-a-late-share.md)
- [U204: a client waited for a frozen node behind a load balancer](U204-a-frozen-node-behind-a-shared-address.md)
- [U205: a revoked operator's detached job failed at its end](U205-a-revoked-operators-job.md)
- [U206: `weights=result` labelled with another job's weights](U206-weights-passed-by-name.md)
- [U207. The page showed an update as an empty map](U207-an-update-on-the-page.md)
- [U208. With six tabs, the page said that a sound node does not answer](U208-six-tabs.md)
- [U209. A warm start in place cannot be repeated under its key](U209-a-warm-start-under-its-key.md)
- [U210. Behind a slow `progress` function, Ctrl-C came too late](U210-ctrl-c-behind-slow-progress.md)
- [U211. On Ray, a `data` folder that could not be made was never recovered from](U211-a-keeper-that-never-began.md)
- [U212. A client that reached only one node of many often got no raster](U212-one-node-through-a-firewall.md)
- [U213. A new login on the page showed the last user's jobs](U213-the-last-users-jobs-on-the-page.md)
- [U301. A forked worker hung on a JPEG or a Zarr](U301-a-forked-worker-without-its-pool.md)
- [U302. `SEAMLINE_TOKEN_FILE` shut a user out of their own cluster's folder](U302-another-clusters-token-file.md)
- [U303. A login at a second port breaks the first tab's cancel](U303-a-login-at-another-port.md)
- [U351: remembered addresses led to another cluster](U351-remembered-nodes-of-another-cluster.md)
- [U352: a revocation cut a submission in two](U352-a-submission-cut-in-two.md)
- [U353: `fetch` gave up while its result was being made again](U353-a-fetch-that-gave-up-too-soon.md)
- [U354: a job with a changed input paused for ever beside a small node](U354-a-node-too-small-to-judge.md)
- [U501. On Ray a drained node is back in seconds, so retiring its machine loses uploads](U501-a-drained-node-returns-on-ray.md)
- [U502. A script with keys, run again, takes the corrections out of its map and fails](U502-a-script-with-keys-cannot-be-run-again.md)
- [U503. On Ray, a failed `start` stops the nodes that a recovery needs](U503-no-recovery-on-ray.md)
- [U504. No switch of a node can be given on Ray](U504-switches-on-ray.md)
- [U505. `result()` of a submitted update raises, though the update is done](U505-the-result-of-a-submitted-update.md)
- [V1. An update ignored the pins of a Zarr whose chunks had one size and time](V1-pins-with-one-time.md)
- [V2. An edit of an updated Zarr also changed its kept parent](V2-an-edit-through-a-link.md)
- [V3. A road narrower than a pixel became scattered dashes](V3-a-road-in-dashes.md)
- [V4. A trial with a small `--aoi` replaced the map of a large one](V4-a-field-for-a-county.md)
- [V5. Among 256 classes, a pin with the code 255 was dropped](V5-a-pin-of-255.md)
- [V6. `--aoi-margin` was ignored if the area was a raster](V6-a-margin-around-a-raster.md)
- [V7. An update blanked a Zarr that xarray had saved again](V7-a-zarr-saved-again.md)
- [V8. An update missed a new scale of byte logits](V8-bytes-with-a-new-scale.md)
- [V9: An update that had published could not be repeated](V9-a-repeated-update.md)
- [V10. A second `--pins` dropped the first](V10-pins-given-twice.md)
- [V11. In `--min-area`, a group overruled its only class](V11-a-group-of-one-class.md)
- [V12. Longitudes and latitudes were read as columns and rows](V12-degrees-as-pixels.md)
- [V13. A rule on a legend's group was ignored](V13-a-rule-on-a-group.md)
- [V14. An update kept a confidence from before the last run](V14-a-stale-confidence.md)
- [W7. An old result has no confidence after an upgrade](W7-no-confidence-for-an-old-result.md)
- [W9: a result was refused as lost while its copies were only out of reach](W9-lost-or-only-out-of-reach.md)
- [W13. Seams leave a trace in small tiles at a tight tolerance](W13-a-trace-in-small-tiles.md)
- [W14. Ties across districts leave a poorer labeling](W14-ties-across-districts.md)
- [W15. Logits near a billion lost their differences](W15-logits-near-a-billion.md)
- [W31: GDAL cannot place a rotated Zarr, and a vertical CRS is dropped](W31-rotated-zarrs-and-heights.md)
- [W33. An edit under the old size and time gets the old map](W33-an-edit-under-the-old-time.md)
- [W34. A VRT that overruled a file's nodata value was misread](W34-a-vrt-that-overrules-nodata.md)
- [W51: a small local cluster kept its few copies](W51-a-small-cluster-that-grew.md)
- [W59. A map without its log is anybody's input](W59-a-map-without-its-log.md)
- [X201: An update of a saved raster kept labels where there was no data](X201-an-update-of-a-saved-raster.md)
- [X202: A killed run cost a version of the confidence](X202-a-killed-run-costs-a-confidence.md)
- [X203: A window's map gave way to a small part of itself](X203-a-part-of-a-window.md)
- [X204: counts of recoveries do not order a revocation and a token](X204-counts-of-recoveries-are-no-order.md)
- [X206: a node that missed the upgrade can still recover the cluster](X206-an-old-node-recovers-an-upgraded-cluster.md)
- [X221: a result that has moved to the store is lost by a restore of your own etcd](X221-a-moved-result-after-a-restore.md)
- [X222: one node's wrong `--store` still binds or halts a cluster that is recovered](X222-a-wrong-store-flag-in-a-recovery.md)
- [X223: a recovery without disks takes over another's living cluster of an earlier release](X223-a-recovery-takes-anothers-cluster.md)
- [X224: no automatic recovery from a disk that has missed the last one](X224-a-disk-that-missed-a-recovery.md)
- [X225: one voter's lost key halts the cluster if another voter is away for 40 s](X225-one-damaged-voter-halts-etcd.md)
- [X241: A restored Zarr with a NaN attribute could not be read](X241-a-restored-zarr-with-nan.md)
- [X242: A repeated update succeeded without its certificate](X242-a-repeat-without-its-certificate.md)
- [X243. The bands' names went to the wrong classes of learned weights](X243-bands-misnamed-learned-classes.md)
- [X244: A failed run deleted the kept map's confidence](X244-a-failed-run-and-its-confidence.md)
- [X245. An earlier map under weights could not be updated](X245-an-earlier-map-under-weights.md)
- [X246: Some published updates cannot be repeated](X246-updates-that-cannot-be-repeated.md)
- [X247: an update of an earlier map mixes two models, and two kinds of confidence](X247-an-update-inherits-the-earlier-model.md)
- [X401. A folder in Latin-1 blinded the guard against scenes that lie too deep](X401-a-latin-1-folder-blinded-a-guard.md)
- [X402. A recoded xarray was told to be recoded](X402-a-recoded-xarray.md)
- [X403. The fingerprint of a network raised on odd objects](X403-a-fingerprint-that-raised.md)
- [X404. A refused first try made a store doubt every network](X404-a-refused-first-try.md)
- [X405. An unchanged script got another fingerprint](X405-an-unchanged-script-with-another-fingerprint.md)
- [X406. The fingerprint missed edits of the user's own code](X406-edits-that-the-fingerprint-missed.md)
- [X421. An uneven result is moved again and again](X421-uneven-results-never-rest.md)
- [X441. A job is done although its link has led into an unmounted share](X441-a-link-into-an-unmounted-share.md)
- [X442. An undone confidence costs the last converged map its own](X442-an-undone-confidence-counts-as-converged.md)
- [X443. A link to another output that is not there yet makes the program panic](X443-a-link-to-another-output.md)
- [X444. In a store like MinIO, a failed run leaves its first confidence, or an empty file](X444-an-undo-in-a-store-like-minio.md)
- [X445. The confidence of a map that is in place is undone](X445-an-undo-beside-the-new-map.md)
- [X446. The same window of the same area is refused](X446-the-same-window-of-an-area-is-refused.md)
- [X461. A stale machine of a missed recovery lifts a suspension, and a revoked token works](X461-a-missed-recovery-lifts-a-suspension.md)
- [X462. A machine that hears of a recovery under 0.5.0 does not take part after its upgrade](X462-an-old-node-strips-the-identity.md)
- [X463. A machine of an abandoned recovery still halts the cluster if it returns in a restart](X463-a-returning-machine-halts-a-restart.md)
- [X481. Sound bands lose their names, and a legend in another order passes](X481-sound-bands-lose-their-names.md)
- [X482. A standardised image is taken for logits](X482-a-standardised-image-is-taken-for-logits.md)
- [X483. Weights for water2023 refuse water2024](X483-one-band-of-another-year-is-refused.md)
- [X484. Stale names of bands still pass after ordinary steps](X484-stale-names-pass-after-ordinary-steps.md)
- [X485. A scene of a lake is taken for bytes](X485-a-lake-is-taken-for-bytes.md)
- [X486. The sure pixels of a rare class are taken for stray bytes](X486-a-rare-class-is-taken-for-stray-bytes.md)
- [X487. A polygon's hairline spike takes its neighbour's pixels](X487-a-hairline-spike-takes-pixels.md)
- [X488. An added alpha over a file with a mask and a nodata value is refused](X488-an-added-alpha-over-a-mask-and-nodata.md)
- [A window on a field was refused as being in other units](Y1-a-window-of-low-ground.md)
- [Y2. One error in a file of hints ended a voter](Y2-an-error-in-a-file-of-hints.md)
- [Y3: a node of format 5 could lead an upgraded cluster](Y3-a-node-of-format-5-can-lead.md)
- [Y4: the first client of 0.4.0 cannot fetch a new result](Y4-an-old-client-cannot-fetch.md)
- [Y5: a small window waits for a search of the whole frame](Y5-a-search-through-a-whole-frame.md)
- [Z1: After a killed run, `--restore` deletes the version that it was asked for](Z1-restore-deletes-its-own-version.md)
- [Z2: `versions` puts a killed run's map beside the old confidence](Z2-new-map-beside-old-confidence.md)
- [Z3: A small `--aoi` replaces the map of a window, or a map without its log](Z3-small-aoi-replaces-a-window.md)
- [Z4: `result.save("map.npy")` replaces a whole map by a part, and deletes the last converged one](Z4-saved-npy-skips-the-guards.md)
- [Z5: A killed writer's Zarr stays unreadable once its draft is gone](Z5-zarr-stays-unreadable.md)
- [Z6: In a store that heeds only the conditions of puts, a late request gives a new map the old class names](Z6-late-put-gives-old-class-names.md)
- [Z11: A swapped legend is taken again for bands such as `prob_water`](Z11-swapped-legend-under-a-prefix.md)
- [Z12: Float probabilities of 0 and 1 are read as bytes, if their xarray once held bytes](Z12-floats-read-as-their-files-bytes.md)
- [Z13: `concat([1 - p, p])` refuses the right legend and takes the wrong one](Z13-complement-takes-the-bands-name.md)
- [Z14: Sound bytes of a rare class are refused as "below 101", though they reach 230](Z14-rare-class-refused-as-percent.md)
- [Z15: A Zarr group with two rasters is read as one, if the other's name ends in `_bounds`](Z15-raster-called-bounds-is-dropped.md)
- [Z16: A `zarr.Array` of a coarser level takes the transform of the pyramid's root](Z16-pyramid-level-takes-the-roots-transform.md)
- [Z17: A flat area of 180 classes stalls, on wrong classes, where the last release converged](Z17-180-tied-classes-stall-where-the-release-converged.md)
- [Z18: An earlier build's map with holes passes for edited once it has statistics](Z18-update-of-an-earlier-map-with-holes.md)
- [Z21: `forget --older-than` forgets every ended job on a cluster of an earlier release](Z21-older-than-forgets-everything-on-older-nodes.md)
- [Z22: an automatic recovery binds the cluster to the wrong store, and shuts it out of its own](Z22-automatic-recovery-binds-another-store.md)
- [Z23: another user's published weights are still anybody's input](Z23-anothers-weights-as-an-input.md)
- [Z24: a kept version, and a map of 0.3.0, are still another user's input](Z24-kept-and-old-maps-are-not-private.md)
- [A damaged scratch file](a-damaged-scratch-file.md)
- [A temporary file that was taken for a copy](a-file-taken-for-a-copy.md)
- [A format that changed under its number](a-format-that-changed-under-its-number.md)
- [A recovery brought back a revoked user](a-recovery-brought-back-a-revoked-user.md)
- [A process that resumed on unreadable files reported round 0](a-resumption-on-unreadable-files.md)
- [A store that took 4.5 s for each answer stopped the cluster](a-slow-store-stopped-the-cluster.md)
- [A stack with one directory was read as its first plane](a-stack-with-one-directory.md)
- [One node with a stray `--store` bound the cluster to it](a-stray-store-bound-the-cluster.md)
- [A file's mask made holes in a VRT that ignores it](a-vrt-that-ignores-a-mask.md)
- [An automatic recovery passed over a damaged backup](an-automatic-recovery-passed-over-a-damaged-backup.md)
- [A wish for an earlier round held up the remaking of a result](an-earlier-round-held-up-a-lost-result.md)
- [An image in other tones was labeled without a word](an-image-in-other-tones.md)
- [An output with `SlowDown` in its name hung](an-output-named-slowdown.md)
- [A withdrawal that was never confirmed undid a later share](an-unconfirmed-withdrawal-undid-a-share.md)
- [A missing bucket, and keys that may not list, were not refused](an-unfit-store-was-not-refused.md)
- [Booleans were read as rounded bytes](booleans-as-bytes.md)
- [Centres that began at the transform's corner were taken for corners](corners-or-centres.md)
- [Damage to the backup lasted until a recovery met it](damage-to-the-backup-lasted.md)
- [`drain` counted workers as machines](drain-counted-workers.md)
- [Evidence of two samples was read as one](evidence-of-two-samples.md)
- [News of jobs overtook a revocation](news-overtook-a-revocation.md)
- [Weights for water took a band of buildings](one-band-of-another-class.md)
- [Percent, small maps of labels, and collars of zeros](percent-labels-and-collars.md)
- [One stray byte made percent pass for bytes](percent-with-a-stray-byte.md)
- [In the tests, Ray's head sent requests beyond the machine](ray-in-the-tests-reached-out.md)
- [Which of N55, Q4, Q5 and V12 leave a trace](traces-that-were-left.md)
- [The second of two hard classes became a mask](two-hard-classes-and-alpha.md)
- [A wild value set the scale of a guide or a feature](wild-values.md)
