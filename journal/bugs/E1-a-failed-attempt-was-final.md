# E1. One fetch at a bad moment made a lost result lost for good

**Who found it.** A tester who reproduced the known bugs.

**How it showed.** Another file had the input's name while a lost result was fetched. With the right file back, every later fetch was still refused.

**The cause.** The failed attempt set `unrepeatable`, and nothing cleared that.

**The fix.** The leader clears it once it has stood for 16 s and a client has asked again. By then all who waited for the attempt have had their refusal. That also frees results which earlier releases gave up, unless they called the input invalid.

**The test.** `a_lost_result_is_made_again_after_an_attempt_has_failed`, in the simulator.

**The cost.** A later fetch of a result that is truly lost waits for another attempt before it is refused.
