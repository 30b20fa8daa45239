"""What a team needs in order to share a cluster: names, filters, forgetting, Ctrl-C and draining."""
import signal
import subprocess
import time

import numpy as np
import pytest

import jobs
import rasters
import rig


@pytest.fixture(scope="module")
def users(calm):
    """For each user, an environment that has their token and the cluster's address."""
    def environment(name):
        token = rig.succeed("user", "add", name, "--cluster", calm.folder).strip()
        return {"SEAMLINE_TOKEN": token, "SEAMLINE_CLUSTER": str(calm.folder)}

    return {name: environment(name) for name in ("ada", "ben", "cai", "dev")}


def ask(user, *words):
    return jobs.events_of(jobs.succeed(*words, "--json", env=user))


def finish(user, *options):
    job = ask(user, "label", "mosaic:64x64", "--detach", *options, "--cluster")[0]["job"]
    ask(user, "watch", job)
    return job


def test_a_job_is_found_by_its_name_its_key_or_the_start_of_its_id(users):
    ada, ben = users["ada"], users["ben"]
    hers = finish(ada, "--name", "north field", "--key", "monday", "--tolerance", 0.01)
    ask(ada, "share", hers, "ben")
    assert {ask(ben, "status", word)[0]["job"] for word in ("north field", "monday", hers[:8])} == {hers}
    assert ask(ben, "status", hers)[0]["settings"]["tolerance"] == 0.01
    assert "tolerance=0.01" in jobs.succeed("status", "monday", env=ben)
    assert f"{hers}  north field  ada" in jobs.succeed("jobs", env=ben)

    his = finish(ben, "--name", "north field")
    assert [ask(user, "status", "north field")[0]["job"] for user in (ada, ben)] == [hers, his]
    again = finish(ben, "--name", "north field")
    refused = jobs.run("forget", "north field", env=ben)
    assert refused.returncode == 2 and his in refused.stderr and again in refused.stderr
    assert ask(ada, "jobs", "--user", "ben") == []
    for job in (his, again):
        ask(ben, "share", job, "ada")
    assert [job["job"] for job in ask(ada, "jobs", "--user", "ben")] == [his, again]
    for word in ("south field", hers[:3], ""):
        assert jobs.run("status", word, env=ben).returncode == 2
    for name in ("\x1b[2J", "x" * 81, hers):
        assert jobs.run("label", "mosaic:64x64", "--detach", "--name", name, "--cluster", env=ben).returncode == 2


def test_many_jobs_are_forgotten_at_once_but_only_ones_own_that_have_ended(users, endless):
    cai, dev = users["cai"], users["dev"]
    first, second, third = (finish(cai) for _ in range(3))
    other = finish(dev)
    running = ask(cai, "label", *endless, "--max-rounds", 10**6, "--patience", 10**6, "--detach", "--cluster")[0]["job"]

    def left():
        return [job["job"] for job in ask(cai, "jobs", "--mine")]

    assert [job["job"] for job in ask(cai, "jobs", "--mine", "--state", "queued,running")] == [running]
    assert jobs.run("forget", env=cai).returncode == jobs.run("forget", first, "nonesuch", env=cai).returncode == 2
    assert ask(cai, "forget", "--older-than", "1h") == []
    assert [job["job"] for job in ask(cai, "forget", "--older-than", "0s", "--dry-run")] == [first, second, third]
    assert left() == [first, second, third, running]
    refused = jobs.run("forget", first[:8], other, env=cai)
    assert refused.returncode == 2 and "belongs to dev" in refused.stderr and left() == [second, third, running]
    assert {event["job"] for event in ask(cai, "forget", "--older-than", "0s")} == {second, third}
    assert left() == [running] and ask(dev, "status", other)[0]["state"] == "done"
    ask(cai, "cancel", running)


def test_a_job_that_waits_for_disk_names_what_could_be_forgotten(up, tmp_path):
    cluster, model = up(3, "--disk", "1GiB"), "mosaic:1000x1000"
    needed = jobs.events_of(jobs.run("label", model, "--dry-run", "--json", "--cluster", cluster.folder).stdout)[0]["disk_needed_bytes"]
    # It takes a fifth of each disk, which is more than the estimate leaves free.
    rasters.write(tmp_path / "large.tif", np.random.default_rng(1).normal(size=(4, needed // 15 // 4096, 256)).astype("f4"))
    small, large = ["mosaic:64x64"], [tmp_path / "large.tif", "--scores", "logits", "--upload", "--max-rounds", 2]
    ended = [cluster.ask("label", *it, "--detach")[0]["job"] for it in (small, large)]
    for job in ended:
        cluster.ask("watch", job)
    cluster.up("--disk", needed // 3 + 1, "--nodes", 3)
    job = cluster.ask("label", model, "--detach")[0]["job"]
    reason = rig.until(lambda: cluster.status(job)["reason"], "the job to wait")
    assert f"the largest that have ended are {ended[1]} of operator, {ended[0]} of operator" in reason
    cluster.ask("forget", *ended)
    assert cluster.ask("watch", job)[-1]["event"] == "done"


def test_only_a_job_that_has_ended_and_outlived_its_lifetime_is_forgotten_even_by_a_new_leader(up, endless):
    cluster = up(4)

    def submit(*words):
        return cluster.ask("label", *words, "--detach")[0]["job"]

    kept = [submit("mosaic:64x64"), submit("mosaic:64x64", "--forget-after", "1h")]
    kept.append(submit(*endless, "--max-rounds", 10**6, "--patience", 10**6, "--forget-after", "1s"))
    brief = submit("mosaic:64x64", "--forget-after", "1s")
    cluster.kill(cluster.leader())
    rig.until(lambda: brief not in [job["job"] for job in cluster.jobs()], "the job to be forgotten")
    assert [job["job"] for job in cluster.jobs()] == kept


def test_the_operators_lifetime_is_for_new_jobs_without_one_of_their_own(up):
    cluster = up(3)

    def finish(*words):
        job = cluster.ask("label", "mosaic:64x64", *words, "--detach")[0]["job"]
        cluster.ask("watch", job)
        return job

    earlier = finish()
    cluster.up("--forget-after", "1s")
    longer = finish("--forget-after", "1h")
    brief = cluster.ask("label", "mosaic:64x64", "--detach")[0]["job"]
    rig.until(lambda: brief not in [job["job"] for job in cluster.jobs()], "the job to be forgotten")
    assert {job["job"]: job["forget_after_seconds"] for job in cluster.jobs()} == {earlier: None, longer: 3600}


def test_a_jobs_log_has_the_lines_of_every_node_about_it_and_no_others(up, endless):
    cluster = up(3)
    other = cluster.ask("label", "mosaic:64x64", "--detach")[0]["job"]
    job = cluster.ask("label", *endless, "--max-rounds", 10**6, "--patience", 10**6, "--detach", "--name", "logged")[0]["job"]
    for address in cluster.addresses():
        rig.until(lambda: cluster.call(address, "POST", f"jobs/{job}/cancel")[0].status == 200, "the job to be cancelled")

    def nodes_that_were_asked():
        return {line["node"] for line in cluster.ask("log", "logged") if "asked to cancel" in line["text"]}

    rig.until(lambda: nodes_that_were_asked() == set(cluster.pids), "every node's line")
    log = rig.succeed("log", job, "--cluster", cluster.folder)
    assert log.index("submitted") < log.index("asked to cancel") and other not in log


def test_the_variable_alone_sends_no_job_to_the_cluster(users, tmp_path):
    words = ("label", "mosaic:64x64", "-o", tmp_path / "x.npy", "--json")
    alone = jobs.run(*words, env=users["dev"])
    assert jobs.events_of(alone.stdout)[0]["event"] == "round" and "add --cluster" in alone.stderr
    assert jobs.run(*words, "--cluster", env={"SEAMLINE_CLUSTER": ""}).returncode == 2


@pytest.mark.parametrize("handling", [signal.SIG_DFL, signal.SIG_IGN])
def test_ctrl_c_says_that_the_job_goes_on(calm, endless, tmp_path, handling):
    command = jobs.command("label", *endless, "--max-rounds", 10**6, "--patience", 10**6, "-o", tmp_path / "x.npy", "--json", "--cluster", calm.folder)
    pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    process = subprocess.Popen(command, preexec_fn=lambda: signal.signal(signal.SIGINT, handling), **pipes)
    job = jobs.events_of(process.stdout.readline())[0]["job"]
    process.send_signal(signal.SIGINT)
    if handling == signal.SIG_IGN:
        assert all(process.stdout.readline() for _ in range(3))
        process.terminate()
    _, said = process.communicate()
    assert process.returncode == (-signal.SIGINT if handling == signal.SIG_DFL else -signal.SIGTERM)
    assert f"job {job} goes on" in said and f"seamline fetch {job} -o {tmp_path}/x.npy" in said
    assert calm.status(job)["state"] == "running"
    rig.succeed("cancel", job, "--cluster", calm.folder)


def test_a_drained_leader_stops_and_the_job_ends_with_the_same_bits(up, long_work):
    cluster = up(4)
    client = cluster.follow(*long_work.arguments)
    client.advance()
    leader, (other, *_) = cluster.leader(), cluster.workers()
    cluster.last_fault = time.time()
    rig.succeed("drain", leader, "--cluster", cluster.folder)
    assert not cluster.nodes()[leader]["up"]
    refused = jobs.run("drain", other, "--cluster", cluster.folder)
    assert refused.returncode == 1 and "add one first" in refused.stderr and cluster.nodes()[other]["up"]
    cluster.finish(client, long_work.expected)
    assert not client.seen("recomputed")


def test_a_shell_completes_commands_and_flags():
    def completed(*words):
        script = f"COMP_WORDS=({' '.join(words)}); COMP_CWORD={len(words) - 1}; _seamline seamline {words[-1]} {words[-2]}"
        script = jobs.succeed("completions", "bash") + script + '; echo "${COMPREPLY[@]}"'
        return subprocess.run(["bash"], input=script, capture_output=True, text=True, check=True).stdout.split()

    assert completed("seamline", "marg") == ["marginals"]
    assert completed("seamline", "forget", "--old") == ["--older-than"]


def test_an_operator_who_repeats_forget_takes_no_other_users_job(calm, users):
    """K62."""
    operator = {"SEAMLINE_TOKEN": calm.token(), "SEAMLINE_CLUSTER": str(calm.folder)}
    theirs, own = (finish(user, "--name", "twice", "--key", "twice-key") for user in (users["ben"], operator))
    assert [event["job"] for event in ask(operator, "forget", "twice")] == [own]
    for command, word in (("forget", "twice"), ("forget", "twice-key"), ("cancel", "twice")):
        again = jobs.run(command, word, env=operator)
        assert again.returncode == 2 and theirs in again.stderr and "belongs to ben" in again.stderr
    assert ask(operator, "status", "twice")[0]["job"] == theirs
    assert [event["job"] for event in ask(operator, "forget", theirs[:8])] == [theirs]


def test_a_key_does_not_pass_off_a_short_lived_job_for_one_that_is_kept_longer(users):
    """K63."""
    ben = users["ben"]
    job = finish(ben, "--key", "lifetime", "--forget-after", "1d")
    longer = jobs.run("label", "mosaic:64x64", "--detach", "--key", "lifetime", "--forget-after", "1y", "--cluster", env=ben)
    assert longer.returncode == 2 and job in longer.stderr and "lifetime cannot be changed" in longer.stderr
    for same in (["--forget-after", "1d"], ["--forget-after", "1h"], []):
        assert finish(ben, "--key", "lifetime", *same) == job
    ask(ben, "forget", job)


def test_a_revocation_that_arrives_late_takes_no_later_token(calm):
    """S55."""
    add = lambda: rig.succeed("user", "add", "eve", "--cluster", calm.folder).strip()
    add()
    late = f"users/eve?tokens={calm.get('users/eve')['tokens']}"
    rig.succeed("user", "revoke", "eve", "--cluster", calm.folder)
    eve = {"SEAMLINE_TOKEN": add(), "SEAMLINE_CLUSTER": str(calm.folder)}
    response, said = calm.call(calm.addresses()[0], "DELETE", late)
    assert response.status == 400 and b"nothing was revoked" in said
    assert ask(eve, "jobs", "--mine") == []
