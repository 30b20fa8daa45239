"""An object store in the sandbox: the S3 server of tools/stores.py, in a process of its own on the router, behind a proxy that can misbehave."""
import contextlib
import http.client
import random
import re
import subprocess
import sys
from pathlib import Path, PurePosixPath

NAME, ROUTER, PORT = "promises", "10.77.0.1", 9000
URL = f"s3://{NAME}"
# While the store is troubled, this part of all requests is throttled, cut off half way, or never answered.
TROUBLED_PART = 0.2


class Bucket:
    def __init__(self, folder):
        import stores

        self.trouble = folder / "store-trouble"
        self.environment = {"AWS_ENDPOINT_URL": f"http://{ROUTER}:{PORT}", "AWS_ACCESS_KEY_ID": stores.KEY, "AWS_SECRET_ACCESS_KEY": stores.SECRET}

    @contextlib.contextmanager
    def serving(self):
        """The router must have its addresses by now."""
        with subprocess.Popen([sys.executable, "-B", __file__, self.trouble], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as server:
            self.own_port = int(server.stdout.readline())
            yield self

    def request(self, method, key, body=None):
        """Past the proxy. Gives nothing if there is no such object."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.own_port)) as connection:
            connection.request(method, f"/{NAME}/{key}", body, {"Authorization": "any", "Content-Type": "application/octet-stream"})
            response = connection.getresponse()
            return response.read() if response.status == 200 else None

    def upload(self, folder):
        """Gives the URL of the copy."""
        for path in filter(Path.is_file, folder.rglob("*")):
            self.request("PUT", f"models/{path.relative_to(folder.parent)}", path.read_bytes())
        return f"{URL}/models/{folder.name}"

    def keys(self, prefix):
        """The server fails a listing during which an object is deleted."""
        listings = (self.request("GET", f"?list-type=2&max-keys=1000000&prefix={prefix}") for _ in range(10))
        return re.findall("<Key>(.*?)</Key>", next(filter(None, listings)).decode())

    def __truediv__(self, name):
        return Object(self, PurePosixPath(name))


class Object:
    """As much of a `Path` as tools/history/maps.py needs to read a map."""

    def __init__(self, bucket, key):
        self.bucket, self.key, self.suffix = bucket, key, key.suffix

    def __truediv__(self, name):
        return Object(self.bucket, self.key / name)

    @property
    def parent(self):
        return Object(self.bucket, self.key.parent)

    def exists(self):
        return self.bucket.request("HEAD", self.key) is not None

    def read_bytes(self):
        if (content := self.bucket.request("GET", self.key)) is None:
            raise FileNotFoundError(str(self.key))
        return content

    def read_text(self):
        return self.read_bytes().decode()


def serve(trouble):
    """Until standard input is closed."""
    import stores

    def mischief(*_):
        if trouble.exists() and random.random() < TROUBLED_PART:
            return random.choice(["throttle", "throttle", "cut", "cut", "hang"])

    with stores.s3(NAME) as store, stores.serving(stores.Proxy(store.port, mischief, (ROUTER, PORT))):
        print(store.port, flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    sys.path[0] = str(Path(__file__).resolve().parent.parent)
    serve(Path(sys.argv[1]))
