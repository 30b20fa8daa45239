# H28. Two sick machines failed a good job

**How it showed.** Two machines of five killed the processes that read the input, and the job failed, though it would have outlived their deaths. The two did not even have to be sick at the same time.

**The cause.** [H10's fix](H10-one-sick-machine.md) took two machines for proof, and a node never took its report back.

**The fix.** A job fails only if three machines report such deaths, or if it cannot run without those that do. A node tries the same tile again after 16 s, and takes its report back if that succeeds.

**The test.** `test_poison.py::test_two_sick_machines_of_five_fail_no_job_nor_do_those_that_have_recovered`.

**The cost.** A poison tile kills children on three machines before its job fails. A sick machine loses a few children every 16 s.
