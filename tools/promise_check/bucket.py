"""An object store in the sandbox: the S3 server of tools/stores.py, in a process of its own on the router, behind a proxy that can misbehave.

For a cluster that keeps its own state there it is the real server, and else moto's, which heeds more conditions."""
import asyncio
import contextlib
import http.client
import json
import random
import re
import subprocess
import sys
from pathlib import Path, PurePosixPath

NAME, ROUTER, PORT = "promises", "10.88.0.1", 9000
URL = f"s3://{NAME}"
# While the store is troubled, this part of all requests is throttled, cut off half way, or never answered.
TROUBLED_PART = 0.2


class Bucket:
    def __init__(self, folder):
        import stores

        self.trouble = folder / "store-trouble"
        self.environment = {"AWS_ENDPOINT_URL": f"http://{ROUTER}:{PORT}", "AWS_ACCESS_KEY_ID": stores.KEY, "AWS_SECRET_ACCESS_KEY": stores.SECRET}

    @contextlib.contextmanager
    def serving(self, folder=None):
        """The router must have its addresses by now. With a folder for the objects, the server is the real one."""
        self.folder = folder
        with subprocess.Popen([sys.executable, "-B", __file__, self.trouble, *filter(None, [folder])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as server:
            self.own_port = int(server.stdout.readline())
            yield self

    def request(self, method, key, body=None):
        """Past the proxy. Gives nothing if there is no such object."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.own_port)) as connection:
            connection.request(method, f"/{NAME}/{key}", body, {"Content-Type": "application/octet-stream"} | ({} if self.folder else {"Authorization": "any"}))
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


async def relay(port, mischief):
    """Misbehaves as `stores.Proxy` does, but keeps connections and parses nothing. A cluster's own requests would choke that one."""
    throttled = b"<Error><Code>SlowDown</Code></Error>"

    async def converse(requests, client):
        answers, server = await asyncio.open_connection("127.0.0.1", port)
        fate = None

        async def pass_requests():
            nonlocal fate
            while data := await requests.read(1 << 18):
                fate = mischief() if fate is None and re.match(rb"(GET|HEAD|PUT|POST|DELETE) /", data) else fate
                if fate == "throttle":
                    return client.write(b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%b" % (len(throttled), throttled))
                server.write(data * (fate != "hang"))

        async def pass_answers():
            while data := await answers.read(1 << 18):
                if fate == "cut":
                    return client.write(data[: len(data) // 2])
                client.write(data)

        tasks = [asyncio.create_task(each()) for each in (pass_requests, pass_answers)]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task, writer in zip(tasks, (client, server)):
            task.cancel()
            writer.close()
        await asyncio.gather(*tasks, return_exceptions=True)

    async with await asyncio.start_server(converse, ROUTER, PORT, backlog=4096):
        print(port, flush=True)
        await asyncio.to_thread(sys.stdin.read)
        # Connections that are still open would hold up the server's end, and each would then report that it was cancelled.
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()


def serve(trouble, folder=None):
    """Until standard input is closed."""
    import stores

    def mischief(*_):
        if trouble.exists() and random.random() < TROUBLED_PART:
            return random.choice(["throttle", "throttle", "cut", "cut", "hang"])

    if folder:
        with stores.real_s3(NAME, folder) as store:
            # The clients read maps and write models without signing.
            anybody = {"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": ["s3:*"], "Resource": [f"arn:aws:s3:::{NAME}", f"arn:aws:s3:::{NAME}/*"]}
            store.client.put_bucket_policy(Bucket=NAME, Policy=json.dumps({"Version": "2012-10-17", "Statement": [anybody]}))
            return asyncio.run(relay(store.port, mischief))
    with stores.s3(NAME) as store, stores.serving(stores.Proxy(store.port, mischief, (ROUTER, PORT))):
        print(store.port, flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    sys.path[0] = str(Path(__file__).resolve().parent.parent)
    serve(*map(Path, sys.argv[1:]))
