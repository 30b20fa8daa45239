# R41. A late confirmation of an upload counted for a later request

**How it showed.** By reading. A node's word that it has a blob counted for every open request about that blob. If it was delayed or repeated, it could confirm an upload whose file had since vanished, or let a node that leaves remove the last copy.

**The cause.** The confirmation named only the blob.

**The fix.** Each request has a number, which the confirmation repeats. One with another number makes the node ask its sender again, in a small message. So a blob that takes longer to send than a request lasts is still confirmed in the end.

**Test.** `a_late_confirmation_of_an_earlier_request_removes_no_blob`, in `protocol/src/log/blobs.rs`.

**The cost.** The wire format changes. Two uploads of one blob through one node at the same time may have it read once more.
