# R38. One process kept a fetch waiting in silence while its disk was dead

**How it showed.** In the simulator, once long faults also struck one process: a request for a job's outputs had no answer for over a minute.

**The cause.** Since [K5](K5-a-damaged-state.md), one process held such a request for as long as lost outputs were being made again, though every request is to be answered within seconds. It did so too when its disk took no writes, and nothing could be made.

**The fix.** The protocol refuses after 12 s, as on a cluster. The driver asks again if the outputs are being made again and the disk works. Otherwise the client is told the disk's error.

**Tests.** `one_process_tells_a_client_that_fetches_of_its_dead_disk`, in the simulator, and its seed 2000000038.

**The cost.** None.
