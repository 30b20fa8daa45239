"""The user's own etcd may want a password, and is not reached unprotected over a network."""

import subprocess

import jobs


def test_nodes_log_in_and_do_so_again_when_etcd_has_forgotten_them(their_etcd, up, monkeypatch):
    their_etcd.revision()
    for step in (
        "user add root:top",
        "user add maps:hush:hush",
        "role add maps",
        "role grant-permission maps --prefix readwrite seamline/",
        "user grant-role maps maps",
        "auth enable",
    ):
        subprocess.run(
            ["etcdctl", "--endpoints", their_etcd.urls[0], "--command-timeout=60s", *step.split()], check=True
        )
    monkeypatch.setenv("SEAMLINE_ETCD_USER", "maps:hush:hush")
    cluster, model = up(3, "--etcd", ",".join(their_etcd.urls)), "mosaic:64x64,seed=1"
    assert cluster.follow(model).job().answer == jobs.label(model).answer
    their_etcd.kill(0, 1, 2)
    their_etcd.start(0, 1, 2)
    assert cluster.follow(model).job().answer == jobs.label(model).answer
    assert not cluster.count_in_logs("hush")


def test_plain_http_to_another_machine_is_refused(up, tmp_path):
    """The node has a network of its own with nothing in it, so that it could reach no such machine anyway."""
    flags = ("--data", tmp_path / "node", "--credentials", up(1).credentials, "--etcd", "http://etcd.invalid:2379")
    command = ["unshare", "--map-root-user", "--net", *jobs.command("node", *flags)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert process.returncode == 2 and "--etcd-unprotected" in process.stderr, process.stderr
