# A copy of nothing stopped all writers on SeaweedFS

**Who found it.** A tester of publishing.

**How it showed.** After one killed writer, every later command failed with `400 InvalidArgument`.

**The cause.** An installer copies each old object again, and this server answers 400 if that is gone.

**The fix.** After any failure of a copy, the installer asks whether the source is still there.

**Tests.** `test_the_next_writer_goes_on_where_the_copy_of_nothing_is_a_bad_request`.

**The cost.** One request after a failed copy.
