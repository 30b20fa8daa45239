# R38. One process kept a fetch waiting in silence while its disk was dead

**How it showed.** In the simulator, once long outages also struck one process: a request for an ended job's results had no answer for over a minute.

**The cause.** Since [K5](K5-a-damaged-state.md), one process waits for as long as lost outputs are being made again. It did so too when its disk took no writes, and nothing could be made.

**The fix.** That wait ends after 12 s of a failing disk, and the client is told the disk's error.

**Test.** `one_process_tells_a_client_that_fetches_of_its_dead_disk`, in the simulator.

**The cost.** None.
