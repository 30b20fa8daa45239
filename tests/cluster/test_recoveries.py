"""A recovery leaves nobody out for good. What either side has confirmed is kept when they meet."""
import base64
import contextlib
import functools
import http.client
import json
import shutil
import time

import pytest

import jobs
import rig
import users
from staging import ENDLESS
from vouching import *


def lose_etcd(cluster):
    cluster.kill(*cluster.pids)
    for data in cluster.folder.glob("n*/etcd/*/data"):
        shutil.rmtree(data)
    cluster.start(*cluster.pids)
    for name in cluster.pids:
        trouble(cluster, name, "no quorum")


def session(cluster, name, token):
    return call(cluster, name, "GET", "session", token=token)[0]


def test_a_recovery_on_a_node_that_is_cut_off_loses_nothing_that_the_quorum_confirmed(relayed):
    """A5. The node says "etcd has no quorum ... run `seamline cluster recover`", and the operator does. No disk is lost."""
    cluster = relayed("abcde")
    token = users.add(cluster, "ada")
    cluster.partition("n5")
    job = finish(cluster, "n1", "precious")
    labels = cluster.fetch(job)
    rig.until(lambda: call(cluster, "n1", "DELETE", "users/ada")[0] == 200, "the revocation")
    assert len(cluster.recover(at="n5")["survivors"]) == 1
    later = finish(cluster, "n1", "after the recovery")
    cluster.heal()
    all_serve(cluster, job, later)
    assert len(identities(cluster)) == 1 and cluster.fetch(job).tobytes() == labels.tobytes()
    rig.until(lambda: all(session(cluster, name, token) == 401 for name in cluster.pids), "the revocation to hold everywhere")


def test_a_node_that_has_met_the_other_side_denies_none_of_its_jobs(relayed):
    cluster = relayed("abcde")
    forgotten = finish(cluster, "n1", "forgotten")
    all_serve(cluster, forgotten)
    rig.until(lambda: cluster.has_written("n5", b"forgotten"), "n5's copy")
    cluster.partition("n5")
    rig.until(lambda: call(cluster, "n1", "DELETE", f"jobs/{forgotten}")[0] in (200, 404), "the forgetting")
    job = finish(cluster, "n1", "precious")
    cluster.recover(at="n5")
    all_serve(cluster, forgotten, names=["n5"])
    cluster.heal()
    rig.until(lambda: "has come from another side" in cluster.log_of("n5"), "the sides to meet")

    def has_merged():
        kept, gone = (call(cluster, "n5", "GET", f"jobs/{asked}")[0] for asked in (job, forgotten))
        assert kept != 404 and gone != 200
        assert confirmed_jobs(cluster, "n5") in (None, {job})
        return (kept, gone) == (200, 404)

    rig.until(has_merged, "the import")


def test_a_recovery_beside_a_quorum_reports_its_own_jobs_and_suspension(relayed):
    """The operator reaches both sides, and the other has an earlier recovery to tell of."""
    cluster = relayed("abcde")
    lose_etcd(cluster)
    cluster.recover()
    cluster.voters()
    users.add(cluster, "ada")
    rig.until(lambda: cluster.has_written("n5", b'"ada"'), "n5's copy")
    all_serve(cluster)
    survivor = f"https://{address(cluster, 'n5')}"
    cluster.partition("n5")
    finish(cluster, "n1", "only on the other side")
    operator = "--token-file", cluster.credentials / "operator.token"
    outcome = json.loads(rig.succeed("cluster", "recover", survivor, *operator, "--json"))
    assert (outcome["suspended_users"], outcome["kept"]) == (["ada"], [])

    def asked_for_that_recovery(name):
        headers = {"Authorization": f"Bearer {cluster.token()}", "Seamline-Recovery": etcd(cluster, "n5")["identity"]}
        with contextlib.closing(http.client.HTTPConnection(address(cluster, name), timeout=60)) as connection:
            connection.request("GET", "/v1/recovery", headers=headers)
            return connection.getresponse().status

    rig.until(lambda: call(cluster, "n1", "GET", "recovery")[0] == 200, "the other side's own recovery")
    assert [asked_for_that_recovery(name) for name in ("n1", "n5")] == [503, 200]


def test_two_recoveries_at_once_leave_one_cluster(up):
    """A6. No partition. The command is given to every survivor at the same time, as by a script that runs on each machine."""
    cluster = up(6)
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    for _ in range(2):
        lose_etcd(cluster)
        rig.side_by_side(lambda name: call(cluster, name, "POST", "recovery", {"nodes": []}, seconds=90), list(cluster.pids))
        all_serve(cluster, job)
        assert len(identities(cluster)) == 1
        cluster.voters()


@pytest.mark.parametrize("restarts, new_users", [(False, ()), (True, ()), (False, ("bob",))], ids=["running", "restarted", "as many users again"])
def test_what_could_not_be_read_during_a_recovery_is_imported_once_it_can(faults, up, restarts, new_users):
    """R25, R35. Etcd is lost, so the nodes' files have the only record of a job and of a user."""
    cluster = up(3)
    token, job = users.add(cluster, "ada"), finish(cluster, "n1", "precious")
    labels = cluster.fetch(job)
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    cluster.kill(*cluster.pids)
    segments = list(cluster.folder.glob("n*/files/*.log"))
    for path in segments:
        faults.add("fail", path)
    lose_etcd(cluster)
    rig.until(lambda: cluster.count_in_logs("until it can be read") >= len(segments), "the files to be set aside")
    cluster.recover(skip_unreadable=True)
    tokens = [token, *(users.add(cluster, name) for name in new_users)]
    later = finish(cluster, "n1", "after the recovery")
    all_serve(cluster, later)
    assert job not in (confirmed_jobs(cluster, "n1") or ()), "the fault has not struck"
    if restarts:
        cluster.kill(*cluster.pids)
    faults.mend()
    if restarts:
        cluster.start(*cluster.pids)
    all_serve(cluster, job, later)
    assert cluster.fetch(job).tobytes() == labels.tobytes()
    rig.until(lambda: "ada" in [it["name"] for it in cluster.ask("user", "list")], "her import")
    assert session(cluster, "n1", token) == 503, "no operator has seen her token yet"
    cluster.ask("user", "confirm")
    rig.until(lambda: all(session(cluster, name, token) == 200 for name in cluster.pids for token in tokens), "the users to be known")


def test_a_recovery_keeps_to_the_memory_however_many_reports_etcd_has(up):
    """A36. To make 100 MiB of reports would take hours, so they are put straight into etcd."""
    crc32c = pytest.importorskip("google_crc32c", reason="it comes with Zarr 3").value
    cluster = up(3)
    job, (voter, *others) = finish(cluster, "n1", "precious"), cluster.voters()
    text = lambda content: base64.b64encode(content).decode()
    (first,) = cluster.call_etcd(voter, "kv/range", {"key": text(b"seamline/"), "range_end": text(b"seamline0"), "limit": 1})["kvs"]
    prefix, report = b"/".join(base64.b64decode(first["key"]).split(b"/")[:2]), bytes(2048)
    for number in range(400):
        keys = [prefix + f"/reports/{number:016x}/{round:010}".encode() for round in range(128)]
        puts = [{"key": text(key), "value": text(report + crc32c(key + report).to_bytes(4, "little"))} for key in keys]
        rig.until(lambda: cluster.call_etcd(voter, "kv/txn", {"success": [{"request_put": put} for put in puts]}).get("succeeded"), "etcd")
    cluster.kill(*others)
    before = users.memory_of(cluster.pids[voter], "VmHWM")
    assert cluster.recover(at=voter)["recovered"] and not cluster.count_in_logs("nothing can be salvaged")
    all_serve(cluster, job, names=[voter])
    assert users.memory_of(cluster.pids[voter], "VmHWM") - before < 75 * users.MIB


def recovered_apart(relayed, **options):
    """Six nodes with two users, of which n1 to n3 and n4 to n6 have each been recovered without the others."""
    cluster = relayed("abcdef", **options)
    tokens = [users.add(cluster, name) for name in ("ada", "bob")]
    finish(cluster, "n1", "before")
    cluster.partition("n1", "n2", "n3")
    lose_etcd(cluster)
    rig.side_by_side(lambda name: cluster.recover(at=name), ["n1", "n4"])
    return cluster, tokens


def test_two_separate_recoveries_become_one_cluster_with_the_jobs_and_revocations_of_both(relayed):
    """A7. Each side revokes another user, so the two have made just as many changes."""
    cluster, tokens = recovered_apart(relayed)
    confirmed = []
    for side, user in [("n1", "ada"), ("n4", "bob")]:
        confirmed.append(finish(cluster, side, f"on the side of {side}"))
        rig.until(lambda: call(cluster, side, "DELETE", f"users/{user}")[0] == 200, "the revocation")
    cluster.heal()
    all_serve(cluster, *confirmed)
    assert len(identities(cluster)) == 1
    rig.until(lambda: {session(cluster, name, token) for name in cluster.pids for token in tokens} == {401}, "both revocations")
    rig.until(lambda: submit(cluster, "n1", "one key", "mosaic:16x16"), "a job")
    assert not submit(cluster, "n4", "one key", "mosaic:32x32")


@pytest.mark.known_bug("A19", fails_with="assert not {'job':")
def test_one_key_is_one_job_while_two_sides_of_a_recovery_are_apart(relayed):
    """A19. Neither side can tell the other's absence from its death."""
    cluster, _ = recovered_apart(relayed)
    rig.until(lambda: submit(cluster, "n1", "one key", "mosaic:16x16"), "a job")
    assert not wait(lambda: submit(cluster, "n4", "one key", "mosaic:32x32"), 60)


def status(cluster, name, job):
    return rig.until(lambda: (it := call(cluster, name, "GET", f"jobs/{job}")[1] or {}).get("confirmed") and it, f"a status from {name}")


def cancel(cluster, name, job):
    rig.until(lambda: call(cluster, name, "POST", f"jobs/{job}/cancel")[0] == 200, "the cancel")


def await_archiving(cluster, names, job):
    logs = [cluster.folder / f"logs/{name}.log" for name in names]
    rig.until(lambda: any(f"job {job} is archived" in log.read_text() for log in logs), "the job to be archived")


def await_imports(cluster):
    (identity,) = identities(cluster)
    rig.until(lambda: all(identity in path.name for path in cluster.folder.glob("n*/files/*.log")), "all former files to be imported")


def meet(cluster):
    cluster.heal()
    rig.until(lambda: len(identities(cluster)) == 1, "the sides to meet")


@pytest.mark.parametrize("first", ["the recovered side", "the old quorum"])
@pytest.mark.parametrize("other", ["runs on", "cancels later"])
def test_a_job_that_one_side_of_a_recovery_cancels_keeps_the_results_of_both(relayed, tmp_path, first, other):
    """A22. One side cancels and archives the job, while the other goes on with it."""
    cluster = relayed("abcdef")
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 96, seed=1), "--tile", 16
    quorum = cluster.voters()[:3]
    recovered = [name for name in cluster.pids if name not in quorum]
    job = cluster.ask("label", *model, *ENDLESS, "--detach")[0]["job"]
    rig.until(lambda: status(cluster, recovered[0], job)["saved_round"] > 1, "some rounds")
    cluster.partition(*quorum)
    short, long = (recovered, quorum) if first == "the recovered side" else (quorum, recovered)
    if short is quorum:
        cancel(cluster, short[0], job)
    cluster.recover(at=recovered[0])
    cancel(cluster, short[0], job)
    await_archiving(cluster, short, job)
    end = status(cluster, short[0], job)["saved_round"]
    rig.until(lambda: status(cluster, long[0], job)["saved_round"] > end + rig.BEYOND_THE_WINDOW, "the other side to get further")
    if other == "cancels later":
        cancel(cluster, long[0], job)
        await_archiving(cluster, long, job)
    further = status(cluster, long[0], job)["saved_round"]
    labels_at = functools.cache(lambda last: jobs.label(*model, "--tolerance", 0, "--max-rounds", last, "--patience", 100_000).labels.tobytes())
    if other == "cancels later":
        # Nothing can be recomputed from here on.
        labels_at(end), labels_at(further)
        shutil.rmtree(tmp_path / "model")
    meet(cluster)

    def has_both_ends():
        listed = [call(cluster, name, "GET", "jobs") for name in cluster.pids]
        if not all(code == 200 and all(it["confirmed"] and it["state"] == "cancelled" for it in found) for code, found in listed):
            return None
        ends, *others = [{it["job"]: it["saved_round"] for it in found if job in (it["job"], it.get("twin_of"))} for _, found in listed]
        return all(it == ends for it in others) and end in ends.values() and max(ends.values()) >= further and ends

    await_imports(cluster)
    ends = rig.until(has_both_ends, "every node to have the cancel and the rounds")
    assert all(cluster.fetch(it).tobytes() == labels_at(last) for it, last in ends.items())
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    assert rig.until(has_both_ends, "the same after a power cut") == ends
    assert all(cluster.fetch(it).tobytes() == labels_at(last) for it, last in ends.items())


def test_of_two_jobs_under_one_key_none_is_lost_when_the_sides_of_a_recovery_meet(relayed, tmp_path):
    """A23. Under one key the sides finish different jobs, whose input is then removed.

    Under another key they take the same job, and one side cancels it sooner."""
    cluster, _ = recovered_apart(relayed)
    sides, labels, ids = SIDES, set(), {}
    for rounds, side in enumerate(sides, 2):
        (tmp_path / side).mkdir()
        model = rig.write_frustrated(tmp_path / side, 48, seed=rounds)
        labels.add(jobs.label(model, "--tile", 16, "--max-rounds", rounds).labels.tobytes())
        request = {"key": "one key", "model": str(model), "config": {"tile": 16, "max_rounds": rounds}}
        ids[side] = rig.until(lambda: (call(cluster, side, "POST", "jobs", request)[1] or {}).get("job"), "a job")
    for side, names in sides.items():
        await_archiving(cluster, names, ids[side])
        shutil.rmtree(tmp_path / side)
    config = {"tile": 16, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}
    endless = {"key": "another key", "model": str(rig.write_frustrated(tmp_path, 96, seed=1)), "config": config}
    same = {side: rig.until(lambda: (call(cluster, side, "POST", "jobs", endless)[1] or {}).get("job"), "the same job") for side in sides}
    cancel(cluster, "n1", same["n1"])
    end = status(cluster, "n1", same["n1"])["saved_round"]
    further = rig.until(lambda: (last := status(cluster, "n4", same["n4"])["saved_round"]) > end and last, "the other side to get further")
    meet(cluster)

    for restarts in (False, True):
        if restarts:
            cluster.kill(*cluster.pids)
            cluster.start(*cluster.pids)
        rig.until(lambda: all(len(confirmed_jobs(cluster, name) or ()) == 5 for name in cluster.pids), "all five jobs")
        twins = [it for it in cluster.get("jobs") if it["key"] == "one key"]
        assert {it["job"] for it in twins} == set(ids.values())
        assert {cluster.fetch(it["job"]).tobytes() for it in twins} == labels
        assert (it := status(cluster, "n4", same["n1"]))["state"] == "cancelled" and it["saved_round"] == end
        assert status(cluster, "n1", same["n4"])["saved_round"] >= further


@pytest.mark.parametrize("forgetful, other", [("n1", "n4"), ("n4", "n1")])
def test_a_page_of_marks_forgets_no_other_job_that_had_the_same_key(relayed, forgetful, other):
    """K23. Each side has a job under one key. One side forgets its own, and so many more that their marks are packed."""
    cluster, _ = recovered_apart(relayed)

    def submit(side, key, model):
        request = {"key": key, "name": side, "model": model}
        return rig.until(lambda: (call(cluster, side, "POST", "jobs", request)[1] or {}).get("job"), "a job")

    def submit_and_forget(key):
        job = submit(forgetful, key, "mosaic:4x4")
        cancel(cluster, forgetful, job)
        rig.until(lambda: call(cluster, forgetful, "DELETE", f"jobs/{job}")[0] in (200, 404), "the job to be forgotten")

    job = submit(other, "one key", "mosaic:16x16")
    rig.until(lambda: status(cluster, other, job)["state"] == "done", "the job to end")
    submit_and_forget("one key")
    rig.side_by_side(submit_and_forget, [f"key {number}" for number in range(40)])
    # Nothing shows the packing, which takes a heartbeat or two. If it is late, the test is only easier to pass.
    time.sleep(4)
    meet(cluster)

    rig.until(lambda: all(len(confirmed_jobs(cluster, name) or ()) == 2 for name in cluster.pids), "the two jobs that were not forgotten")
    (kept,) = (it for it in cluster.get("jobs") if it["key"] == "one key")
    assert kept["name"] == other
    assert cluster.fetch(kept["job"]).tobytes() == jobs.label("mosaic:16x16").labels.tobytes()


def finish_rivals(cluster, tmp_path, sides):
    """Each side finishes another job under one key, and its input is removed. Gives each side's id and labels."""
    labels, ids = {}, {}
    for seed, (side, names) in enumerate(sides.items()):
        (tmp_path / side).mkdir()
        model = rig.write_frustrated(tmp_path / side, 48, seed=seed)
        labels[side] = jobs.label(model, "--tile", 16, "--max-rounds", 2).labels.tobytes()
        request = {"key": "one key", "name": side, "model": str(model), "config": {"tile": 16, "max_rounds": 2}}
        ids[side] = rig.until(lambda: (call(cluster, side, "POST", "jobs", request)[1] or {}).get("job"), "a job")
    for side, names in sides.items():
        await_archiving(cluster, names, ids[side])
        shutil.rmtree(tmp_path / side)
    return ids, labels


def rivals(cluster, count):
    """The ids of the jobs under the key, by their names, once every node lists so many beside the one from before."""
    rig.until(lambda: all(len(confirmed_jobs(cluster, name) or ()) == count + 1 for name in cluster.pids), f"{count} rivals")
    _, listed = rig.until(lambda: (it := call(cluster, "n1", "GET", "jobs"))[0] == 200 and it, "the list of jobs")
    return {it["name"]: it["job"] for it in listed if it["key"] == "one key"}


def forget(cluster, name, job):
    rig.until(lambda: call(cluster, name, "DELETE", f"jobs/{job}")[0] in (200, 404), "the job to be forgotten")


SIDES = {"n1": ["n1", "n2", "n3"], "n4": ["n4", "n5", "n6"]}


def test_no_id_means_two_jobs_though_both_sides_have_used_its_key(relayed, tmp_path):
    cluster, _ = recovered_apart(relayed)
    ids, labels = finish_rivals(cluster, tmp_path, SIDES)
    meet(cluster)
    assert rivals(cluster, 2) == ids and len(set(ids.values())) == 2
    for side, its_id in ids.items():
        assert {status(cluster, name, its_id)["name"] for name in cluster.pids} == {side}
        assert cluster.fetch(its_id).tobytes() == labels[side]
        assert cluster.ask("watch", its_id)[-1]["event"] == "done"
    for its_id in ids.values():
        forget(cluster, "n1", its_id)
    assert not rivals(cluster, 0)


def test_the_clients_of_two_jobs_under_one_key_each_find_their_own_again(relayed):
    """A39, A40. They repeat their submissions, also once the other job has been forgotten."""
    cluster, _ = recovered_apart(relayed)
    models = {"n1": "mosaic:16x16", "n4": "mosaic:32x32"}

    def submit(side, key, model):
        request = {"key": key, "name": side, "model": model}
        return rig.until(lambda: (it := call(cluster, side, "POST", "jobs", request))[0] in (200, 400) and it, "an answer")[1].get("job")

    ids = {side: submit(side, "one key", model) for side, model in models.items()}
    same = [submit(side, "the same work", "mosaic:16x16") for side in models]
    single = submit("n4", "one side's", "mosaic:16x16")
    meet(cluster)
    assert rivals(cluster, 5) == ids == {side: submit(side, "one key", model) for side, model in models.items()}
    assert [status(cluster, "n1", job)["job"] for job in (*same, single)] == [*same, single]
    assert {submit(side, "the same work", "mosaic:16x16") for side in models} == {same[0]}

    cancel(cluster, "n1", ids["n1"])
    forget(cluster, "n1", ids["n1"])
    assert {side: submit(side, "one key", model) for side, model in models.items()} == {"n1": None, "n4": ids["n4"]}
    rig.until(lambda: call(cluster, "n4", "GET", f"jobs/{ids['n1']}")[0] == 404, "the id to be unknown")


def test_a_repeated_submission_finds_its_rival_job_although_the_output_has_been_edited(relayed, tmp_path):
    """A63. A new job would set such an output aside, but a repeat writes nothing."""
    (out := tmp_path / "results").mkdir()
    cluster, (token, _) = recovered_apart(relayed, **{"allow-write": out})
    models = {"n1": "mosaic:16x16", "n4": "mosaic:32x32"}

    def submit(side, key="one key"):
        request = {"key": key, "name": side, "model": models[side], "output": {"path": str(out / f"{side}.npy")}}
        return rig.until(lambda: (it := call(cluster, side, "POST", "jobs", request, token))[0] in (200, 422) and it, "an answer")[1]

    for side in models:
        job = submit(side)["job"]
        rig.until(lambda: status(cluster, side, job)["state"] == "done", "the output")
    meet(cluster)
    ids = rivals(cluster, 2)
    for side in models:
        (out / f"{side}.npy").write_bytes(b"edited")
        assert submit(side).get("job") == ids[side] and (out / f"{side}.npy").read_bytes() == b"edited"


def test_a_result_outlasts_its_input_though_the_other_side_has_forgotten_its_rival(relayed, tmp_path):
    """A33. The mark of the forgotten job must not take the other's result with it."""
    cluster, _ = recovered_apart(relayed)
    ids, labels = finish_rivals(cluster, tmp_path, SIDES)
    forget(cluster, "n1", ids["n1"])
    meet(cluster)
    assert cluster.fetch(rivals(cluster, 1)["n4"]).tobytes() == labels["n4"]


def test_an_old_disk_brings_back_no_job_that_both_sides_of_a_recovery_forgot(relayed):
    """A34. One node of each side is down while its side forgets its job under the key."""
    cluster, _ = recovered_apart(relayed)
    for side, late, model in [("n1", "n3", "mosaic:16x16"), ("n4", "n6", "mosaic:32x32")]:
        job = rig.until(lambda: (it := submit(cluster, side, "one key", model)) and it["done"] and it["job"], "a job")
        await_archiving(cluster, SIDES[side], job)
        rig.until(lambda: len(etcd(cluster, side).get("voters", ())) == 3, "three voters")
        cluster.kill(late)
        forget(cluster, side, job)
    cluster.heal()
    rig.until(lambda: len({etcd(cluster, name).get("identity") for name in ("n1", "n2", "n4", "n5")}) == 1, "the sides to meet")
    later = finish(cluster, "n1", "later")
    cluster.start("n3", "n6")
    all_serve(cluster, later)
    assert [it["key"] for it in cluster.jobs()] == ["before", "later"]


def test_a_result_stays_though_the_other_side_tells_of_later_rounds_whose_outputs_are_gone(relayed, tmp_path):
    """A32. Only a node without any outputs tells of the later rounds, and the input is gone."""
    cluster = relayed("abcdef")
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 32, seed=1), "--tile", 16
    job = cluster.ask("label", *model, *ENDLESS, "--shards", 1, "--detach")[0]["job"]
    rig.until(lambda: status(cluster, "n1", job)["saved_round"] > 1, "some rounds")
    cluster.partition(*SIDES["n1"])
    lose_etcd(cluster)
    rig.side_by_side(lambda name: cluster.recover(at=name), list(SIDES))
    cancel(cluster, "n1", job)
    end = status(cluster, "n1", job)["saved_round"]
    rig.until(lambda: status(cluster, "n4", job)["saved_round"] > end + rig.BEYOND_THE_WINDOW, "the other side to get further")
    await_archiving(cluster, SIDES["n1"], job)
    labels = jobs.label(*model, "--tolerance", 0, "--max-rounds", end, "--patience", 100_000).labels.tobytes()
    cluster.kill(*SIDES["n4"])
    shutil.rmtree(tmp_path / "model")
    # What they know of the job is now only in their members of etcd.
    for name in SIDES["n4"]:
        for segment in (cluster.folder / name).glob("files/*.log"):
            segment.unlink()
    cluster.heal()
    cluster.start(*SIDES["n4"])
    meet(cluster)
    await_imports(cluster)
    stopped = [it for it in cluster.jobs() if job in (it["job"], it.get("twin_of")) and it["saved_round"] == end]
    assert [it["state"] for it in stopped] == ["cancelled"] and cluster.fetch(stopped[0]["job"]).tobytes() == labels


def test_a_job_that_the_cut_off_quorum_has_finished_stays_done_under_its_id(relayed, tmp_path):
    """The recovered side has too few machines to go on with it, and the input is gone when they meet."""
    cluster = relayed("abcde")
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 96, seed=1), "--tile", 16
    settings = "--tolerance", 0, "--max-rounds", 300, "--patience", 100_000
    labels = jobs.label(*model, *settings).labels.tobytes()
    leader, alone = cluster.leader(), cluster.workers()[-1]
    job = cluster.ask("label", *model, *settings, "--rounds-ahead", 1, "--detach")[0]["job"]
    rig.until(lambda: status(cluster, alone, job)["saved_round"] > 1, "some rounds")
    cluster.partition(alone)
    assert [it["job"] for it in cluster.recover(at=alone)["uncertain"]] == [job]
    done = rig.until(lambda: status(cluster, leader, job)["done"], "the quorum to finish the job")
    shutil.rmtree(tmp_path / "model")
    meet(cluster)
    assert status(cluster, leader, job)["done"] == done
    await_imports(cluster)
    assert [it["job"] for it in cluster.jobs()] == [job] and cluster.fetch(job).tobytes() == labels


def test_two_jobs_that_run_under_one_key_each_keep_their_own_model_when_the_sides_meet(relayed, tmp_path):
    """A28. The models have one shape, and each side's nodes have theirs open under the one id."""
    cluster, _ = recovered_apart(relayed)
    config = {"tile": 16, "tolerance": 0, "max_rounds": 100_000, "patience": 100_000}
    for seed, side in enumerate(["n1", "n4"]):
        (tmp_path / side).mkdir()
        request = {"key": "one key", "name": side, "model": str(rig.write_frustrated(tmp_path / side, 96, seed)), "config": config}
        job = rig.until(lambda: (call(cluster, side, "POST", "jobs", request)[1] or {}).get("job"), "a job")
        rig.until(lambda: status(cluster, side, job)["saved_round"] > 1, "some rounds")
    meet(cluster)
    rig.until(lambda: all(len(confirmed_jobs(cluster, name) or ()) == 3 for name in cluster.pids), "all three jobs")
    for twin in [it for it in cluster.jobs() if it["key"] == "one key"]:
        job, wanted = twin["job"], twin["saved_round"] + 2 * rig.BEYOND_THE_WINDOW
        rig.until(lambda: (it := status(cluster, "n1", job))["saved_round"] > wanted or it["state"] == "failed", "more rounds")
        cancel(cluster, "n1", job)
        end = status(cluster, "n1", job)
        assert end["state"] == "cancelled"
        expected = jobs.label(tmp_path / twin["name"], "--tile", 16, "--tolerance", 0, "--max-rounds", end["saved_round"], "--patience", 100_000)
        assert cluster.fetch(job).tobytes() == expected.labels.tobytes() and end["report"]["digest"] == expected.rounds[-1]["digest"]


def test_a_revoked_operator_can_only_look_on_a_node_that_is_cut_off(relayed):
    """S5. The node has not heard of the revocation."""
    cluster = relayed("abcde")
    deputy, before = users.add(cluster, "deputy", "--role", "operator"), identities(cluster)
    leader, alone = cluster.leader(), cluster.workers()[-1]
    rig.until(lambda: session(cluster, alone, deputy) == 200, "the token to be known")
    cluster.partition(alone)
    rig.until(lambda: call(cluster, leader, "DELETE", "users/deputy")[0] == 200, "the revocation")
    job = finish(cluster, leader, "precious")

    status, body = call(cluster, alone, "POST", "recovery", {}, deputy, seconds=90)
    assert status == 403 and "operator.token" in str(body)
    for path, body in [("node/drain", {}), ("check", {"key": "k", "model": "mosaic:16x16"})]:
        assert call(cluster, alone, "POST", path, body, deputy, seconds=30)[0] == 503

    def is_refused():
        status, body = call(cluster, alone, "GET", "jobs", token=deputy, seconds=30)
        assert job not in str(body), "the token is shown a job from after its revocation"
        return status == 401

    def heal():
        cluster.heal()
        all_serve(cluster, job)
        assert identities(cluster) == before and session(cluster, alone, deputy) == 401

    # Some of the token's requests are let in before the node hears from the leader, and answered afterwards.
    rig.side_by_side(lambda step: step(), [heal] + 2 * [lambda: rig.until(is_refused, "the revocation to arrive")])


def test_the_quorums_nodes_deny_no_job_of_theirs_while_the_sides_of_a_recovery_meet(relayed):
    """H42."""
    cluster = relayed("abcde")
    cluster.voters()
    cluster.partition("n5")
    cluster.recover(at="n5")
    job = finish(cluster, "n1", "precious")
    cluster.heal()
    assert not denial(cluster, ["n1", "n2", "n3", "n4"], job, 12)
