"""A result that cannot be made again gets its final refusal."""

import rig
import users
from test_keeping import lose_all_results


def fetch(cluster, address, job):
    return users.ask(address, cluster.token(), "GET", f"jobs/{job}/labels")


def test_many_clients_of_lost_results_all_get_the_final_refusal(up, tmp_path):
    cluster = up(3)
    (model := tmp_path / "model").mkdir()
    rig.write_frustrated(model, 12, 1)
    lost = [users.submit(cluster, cluster.token(), {"key": str(key), "model": str(model)}) for key in range(20)]
    rig.until(lambda: all(cluster.count_in_logs(f"{job} is archived") for job in lost), "all to be archived")
    rig.write_frustrated(model, 12, 2)
    lose_all_results(cluster)
    address = cluster.addresses()[0]

    def poll(job):
        rig.until(lambda: fetch(cluster, address, job)[0] == 409, "the final refusal")

    rig.side_by_side(poll, lost * 2)
