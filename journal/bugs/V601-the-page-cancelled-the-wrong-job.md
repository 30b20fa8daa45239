# V601. The live page could cancel a job that its user had not chosen

**Steps.** There were three ways. A double click on "Cancel the job" cancelled it, since "Yes" appeared under the pointer. With no id in the address, the page moved on to another job when the shown one ended, Cancel button and all. And a link to a job that was not shared, or with only the list's eight digits, showed another job.

**Cause.** The page chose its job anew at every poll, and fell back on the first of the list whenever it found no other.

**Fix.** The choice is made once, and only the user changes it: by a link, or by a filter that excludes the job. A job that is not there is a message. The question opens on a line of its own, names the job, and gives the keyboard to "No".

**Tests.** `tests/cluster/test_page_cancelling.py`, in Chromium.
