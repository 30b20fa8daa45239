"""An etcd that is far away takes fewer rounds than the jobs decide. Every job and request still gets its turn."""

import network
import rig
import users

ENDLESS = {"tile": 16, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}


def test_thirty_busy_jobs_advance_and_no_request_fails(folders, tmp_path):
    cluster = folders(network.DistantVoters).up("abc")
    cluster.delay = 0.05
    token, model = users.add(cluster, "ada"), str(rig.write_frustrated(tmp_path, 32, seed=1))

    def submit(key):
        return users.submit(cluster, token, {"key": str(key), "model": model, "config": ENDLESS}, node=key % 3)

    def rounds():
        return {job["job"]: job["saved_round"] for job in cluster.get("jobs")}

    def await_rounds():
        before = rounds()
        rig.until(lambda: all(now > before[job] for job, now in rounds().items() if job in busy), "all to advance")

    busy = [submit(key) for key in range(30)]
    await_rounds()
    for job in (submit(30), max(busy)):
        assert users.ask(cluster.addresses()[0], token, "POST", f"jobs/{job}/cancel")[0] == 200
        assert cluster.status(job)["state"] == "cancelled"
    busy.remove(max(busy))
    assert users.ask(cluster.addresses()[0], cluster.token(), "DELETE", "users/ada")[0] in (200, 204)
    await_rounds()
