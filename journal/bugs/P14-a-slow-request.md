# A slow request was never repeated

**Who found it.** A tester of publishing.

**How it showed.** A part that took 190 s and then got a 503 failed the command.

**The cause.** `object_store` counts its three minutes from the start of the first try.

**The fix.** The transport itself repeats a try that has failed after more than 45 s, for three minutes from then. It keeps the request's signature, so this does not help once the store finds that too old.

**Tests.** `a_slow_request_is_repeated_for_three_minutes_from_its_failure`.

**The cost.** None.
