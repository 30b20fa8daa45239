# TO11. Slurm's launcher starts a drained or idle node again after 5 s

**Found by** a tester of the operator's tools. It is open, and has no test yet.

- **Kind:** other promise. **Promise:** 57, K-14; cluster.md on `--exit-when-idle`.
- **Steps:** run `deploy/seamline.sbatch FOLDER DATA --worker`, unchanged, with stand-ins for `scontrol` and `srun`. The step exits with 0, as a node does after `drain` or `--exit-when-idle`. No real Slurm was used.
- **Expected:** it stays away, as under systemd (`Restart=on-failure`). **Came:** it is started again. So an idle allocation never ends, and a drained core node joins again and takes copies just after `drain` has said that its disk may go.
- **How often:** always.
- **Cause:** `while true; do srun ... || true; sleep 5; done`.
- **Proposed fix:** `until srun ...; do sleep 5; done`. A worker also exits with 0 on `SIGTERM`, which is right there too.
