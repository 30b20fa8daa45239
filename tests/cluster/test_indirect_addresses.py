"""A URL may lead to a load balancer or a tunnel, and so to other nodes than it did."""

import contextlib
import shutil
import socket
import subprocess
import threading

import pytest

import jobs


def start(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def split(address):
    host, port = address.split(":")
    return host, int(port)


@contextlib.contextmanager
def tunnel(address, target, at_third_request=lambda: None):
    """Leads each new connection to the address that `target` gives then. Yields its URL."""

    def carry(source, sink, is_client):
        requests = -1  # The first long packet is that of TLS.
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                requests += len(data) > 150
                if is_client and requests == 3:
                    at_third_request()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                near = server.accept()[0]
                far = socket.create_connection(split(target()))
                start(carry, near, far, True)
                start(carry, far, near, False)

    with socket.create_server(split(address)) as server:
        start(serve)
        yield f"https://127.0.0.1:{server.getsockname()[1]}"
        server.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def one_address(cluster, first, then):
    """Leads to the node `first`, which freezes at the client's third request. New connections then lead to `then`."""
    frozen, nodes = threading.Event(), cluster.nodes()

    def freeze():
        if not frozen.is_set():
            frozen.set()
            cluster.freeze(first)

    try:
        with tunnel("127.0.0.1:0", lambda: nodes[then if frozen.is_set() else first]["address"], freeze) as url:
            yield url
        assert frozen.is_set()
    finally:
        cluster.thaw(first)


@pytest.mark.parametrize("is_balanced", [pytest.param(False, id="control"), pytest.param(True, id="load balancer")])
def test_a_client_leaves_a_frozen_node_whose_address_leads_to_others_too(up, tmp_path, is_balanced):
    cluster = up(4)
    first, other = cluster.workers()[:2]
    with one_address(cluster, first, other if is_balanced else first) as url:
        login = "--cluster", url, "--token-file", cluster.credentials / "operator.token"
        try:
            jobs.succeed("label", "mosaic:64x64", "-o", tmp_path / "map.npy", *login, timeout=45)
        except subprocess.TimeoutExpired as hang:
            pytest.fail(f"the command still waits for the frozen node: {hang.stderr}")


def test_a_remembered_address_leads_to_no_other_cluster(up, folders):
    """Both have the same credentials, and a port of the first now leads to the second."""
    import seamline

    first, second = up(3), folders()
    shutil.copytree(first.credentials, second.credentials)
    named, taken = first.addresses()[:2]
    client = seamline.Client(f"https://{named}", first.credentials / "operator.token")
    client.submit("mosaic:8x8")
    second.up("--nodes", 1)
    first.down()
    with tunnel(taken, lambda: second.addresses()[0]), pytest.raises(seamline.Error, match="no node"):
        client.submit("mosaic:8x8")
    assert second.jobs() == []
