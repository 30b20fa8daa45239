"""One process whose own disk fails or is damaged loses only time."""
import os
import re
import signal
import struct

import jobs
import rig
from file_faults import Faults


def test_a_failed_read_of_a_spill_changes_no_bit(tmp_path, monkeypatch):
    """R14. Without --state no states are logged, and the logs are folded after round 8. The job is admitted with 1 MiB to spare."""
    for name in "model", "disk":
        (tmp_path / name).mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "disk"))
    faults = Faults(tmp_path / "faults", monkeypatch)
    model = rig.write_frustrated(tmp_path / "model", 256, seed=1)
    arguments = (model, "--tile", 32, "--memory", "71MiB", "--threads", 1, "--max-rounds", 17, "--tolerance", 0, "--temperature", 5)
    expected = jobs.marginals(*arguments).done
    client = rig.Client(tmp_path / "beliefs.npy", *arguments, goal="marginals")
    client.wait_for("round", 9)
    os.kill(client.process.pid, signal.SIGSTOP)
    faults.add("once", tmp_path / "disk")
    os.kill(client.process.pid, signal.SIGCONT)
    code, message = client.end()
    assert faults.has_struck_once() and code == 0, message
    done = client.seen("done")[0]
    assert (done["digest"], done["log_z_bound"]) == (expected["digest"], expected["log_z_bound"])


def entries_in(data):
    """Each log entry's shard, whether it is folded, and the middle of its value. Keys are in MessagePack."""
    for start in [found.start() for found in re.finditer(b"sEaM", data)]:
        key_bytes, value_bytes = struct.unpack_from("<II", data, start + 8)
        key = data[start + 24 : start + 24 + key_bytes]
        if key.startswith(b"\x81\xa5Entry"):
            yield key.partition(b"\xa5round")[0], key.endswith(b"Base"), start + 24 + key_bytes + value_bytes // 2


def damage_a_folded_log(files):
    """Flips a bit in every entry of one shard. Logs are folded in the background, so a process may end before all are."""
    segments = {path: bytearray(path.read_bytes()) for path in sorted(files.glob("*.log"))}
    folded = [shard for data in segments.values() for shard, is_folded, _ in entries_in(data) if is_folded]
    assert folded, "no log has been folded"
    for path, data in segments.items():
        for shard, _, middle in entries_in(data):
            if shard == folded[0]:
                data[middle] ^= 1
        path.write_bytes(data)


def test_a_damaged_state_of_a_job_that_has_ended_costs_only_time(tmp_path):
    """K5."""
    arguments = ("mosaic:96x96", "--tile", 32, "--tolerance", 0, "--max-rounds", 40, "--state", tmp_path / "state")
    expected = jobs.marginals(*arguments, timeout=rig.HANG_SECONDS)
    damage_a_folded_log(files := tmp_path / "state/files")
    damaged = set(files.iterdir())
    assert jobs.marginals(*arguments, timeout=rig.HANG_SECONDS).answer == expected.answer
    assert sum(path.stat().st_size for path in set(files.iterdir()) - damaged) > 1 << 20, "nothing had to be made again"


def test_a_state_folder_keeps_the_files_that_it_had(tmp_path):
    """K14."""
    (lock := tmp_path / "lock").write_text("the user's own")
    jobs.succeed("label", "mosaic:32x32", "-o", tmp_path / "x.npy", "--state", tmp_path)
    assert lock.read_text() == "the user's own"
