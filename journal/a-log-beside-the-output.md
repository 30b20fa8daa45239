# A log beside the output
<!-- Data in and out: How to order the writers of one output, and lose nothing that they replace -->

## The problem

Publishing had bred 60 of the 441 bug pages. [The old mechanism](fencing-a-late-writer.md) inferred two things afterwards.
Who had begun first followed from birth times, extended attributes, locks, markers and the store's clock. Whether a map had been edited followed from seals,
checksums hidden in chunks, and a parser of what a VRT means. Every inference had a counterexample, and F49, F78, F81, F96 and S33 were still open.
A review then found plainer losses: a copy that S3 failed within a `200 OK` left a chunk out, `-o photograph.tif` destroyed the photograph, `--window` replaced a map by a fragment, and a private map became readable by all.

## The decision

Record both facts once, in a numbered log whose one primitive is create-if-absent, as Delta Lake does, and keep whatever is replaced. `crates/publish/src/lib.rs` has the five steps.
Keeping is what makes the rest simple. A false alarm about an edit used to fail a nightly job, so the old code had to know every way in which GDAL respells a file. Now it costs only room, and a hash will do.

| Question | Chosen | What lost, and why |
|---|---|---|
| What orders two writers | The number that each read first, against the other's claim | The claims alone. A claim can be slow, which is F78. The model check finds that with two writers, and a test keeps it so |
| When to claim | Once the request is valid | At the start. Then two commands that both wait for their input could both publish, as before, but a typing error would leave a hidden folder. Now the second fails, and can be run again |
| What a record holds | The whole state | Only its event. Each writer would read the whole log, at 100 ms a record |
| Trimming the log | Never. A publish adds three small files | A frozen writer could create a trimmed number again, and think that it had won. A listing grows by a page for every 333 publishes |
| Recognising an edit on a disk | A hash of the content, in parallel segments | Sizes and times, which tools put back; and `ctime`, which every backup by hard link changes, so that every version would be kept |
| Replacing on a disk | An exchange, and where there is none a move out and a link in | A link to the kept folder and then a rename. OUT is never absent, but a file that comes between the two is lost, which is S33 |
| A record without hard links or `RENAME_NOREPLACE` | A folder, since no rename replaces a full one | `O_EXCL`, which shows half a record after a kill |
| The old chunks of a Zarr in a store | Copied to the kept folder | Keeping the staged chunks as the version. It saves a request a chunk, but takes the room of three maps, and an edited map must be copied anyway |
| Knowing that a copy was made | The ETag in its answer, or else the bytes | Comparing ETags, which are no digests with SSE-KMS; and a listing afterwards, which would take a user's edit in between for ours |
| Copies in Azure | They pass through the publisher | `Copy Blob`, whose target is empty while it is pending |

Of the losers only the first was built. The others were dropped on paper.

## Wrong guesses

- **To rename an installer's folder would fence it.** It does not: a confined node holds that folder open, and NFS goes by handles. The successor has to take the entries and remove the folder.
- **A condition fences a copy.** Only while the expected state cannot return, and "absent" always can. History 18 of the first run showed a map with another's class names: the put of a staged sidecar arrived again, and then its copy.
  A part that takes a free name is now staged by a multipart upload, which can take effect only once.
- **Nor does a tag never return.** A chunk that a user had written, and `--restore` had brought back, was deleted by a late request (history 3527). Ours are signed. Anybody else's is now first replaced by a signed blank, through an upload that is aborted before the next commit.
- **After finishing an install, the log is at rest.** Another commit may have come, and `--restore` then took a half-kept Zarr for the previous version (history 6413).
- **A number names a version.** Not after `cp -r`: two copies of a log go on with the same numbers, and may be copied over each other. A reviewer got a wrong map and a lost photograph that way, which no history had tried.
  The first cure, 7f039bd5, checked a stamp before each deletion. It failed at history 121, since a late installer's copy in a store was then never removed. Now each folder's name has 32 random bits, and that check is gone.
- **2,000 histories are enough.** All passed, and the next 8,000 found five faults. Two are above, and one was an installer that gave up after a user had got in its way eight times. Two cost only room: a second node staged a file again after it was installed, and a late chunk under an unused name passed for an edit.

## Evidence

`SEAMLINE_HISTORIES=10000 cargo test -p seamline-publish -- --nocapture`

The model check visits all 326,890 states of four writers who read, claim, commit and are cancelled, with maps that are edited or not. A commit is allowed exactly when its writer has seen every version before it.

The histories run the real code, with two to five processes that are overtaken, frozen or killed before any call: commands, nodes that share a job's claim, a canceller and a restorer. A user overwrites files meanwhile.
The disk is real, with all calls, with only links, or with only plain renames. The store is in memory. It may ignore the conditions of copies or deletions, give random tags, lose answers, fail copies silently, and replay any run of earlier requests.

| | Histories | Processes | Killed | Commits | Files by hand, all kept |
|---|---:|---:|---:|---:|---:|
| On a disk | 10,000 | 34,906 | 6,002 | 28,154 | 11,991 |
| In a store | 10,000 | 35,091 | 3,805 | 27,739 | 17,888 |

## What it costs

`benches/publishing_requests.py` labels 512 x 512 pixels into a mock store with 100 ms a request, from the command's start to its end. The machine was busy, so the requests in turn say more than the seconds.

| To replace a | Requests before | In turn | Seconds | Requests now | In turn | Seconds |
|---|---:|---:|---:|---:|---:|---:|
| `.tif` | 40 | 40 | 4.2 | 49 | 20 | 2.3 |
| `.vrt` | 66 | 66 | 6.9 | 53 | 24 | 2.6 |
| `.zarr` | 66 | 66 | 6.9 | 61 | 25 | 2.8 |

That gain comes from making independent requests side by side, and from probes that stay in the store. The log by itself adds about eight requests in turn.

- We had expected to save 1,500 lines of Rust, and saved none. With the [leases](leases-for-outputs.md), about 3,300 went from the other crates, and `publish` has as many, and 1,100 of tests.
- An output takes the room of two. On a disk each version is hashed three times: when it is committed, replaced and deleted. The time of that was not measured.
- A chunk of a Zarr in a store costs four requests, where it cost three, and one process makes the copies. A `.vrt` copies only its index, so that is the format for a terapixel.
- A `.tif` of more than 5 GiB in S3 passes through the publisher twice more, since `object_store` cannot copy in parts.

## What it does not do

- `export` and the `save` of a model write a folder that has no versions. `export` replaces nothing, and uses only the create-if-absent.
- Shared pieces are freed by the folder, when no kept version names any of them. Updates of a map will want that by the piece.
- With only plain renames, a file that takes OUT's name between the last look and the rename is lost. So is one in a store that heeds the condition of a put, but neither that of a copy nor of an upload.
- Nothing has run against S3, Google's store, Azure or NFS themselves: only against moto, nanio, Azurite, our mocks, and system calls that were made to fail.
