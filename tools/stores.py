"""Stores on loopback: three S3 servers, Azure's emulator, a web server with TLS, and a proxy that misbehaves in front of either."""
import asyncio
import collections
import contextlib
import datetime
import functools
import http.client
import http.server
import io
import ipaddress
import logging
import os
import socket
import ssl
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

import boto3
import flask
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from moto.server import create_backend_app
from werkzeug.serving import make_server
from werkzeug.wsgi import get_input_stream

logging.getLogger("werkzeug").setLevel(logging.ERROR)

KEY, SECRET = "AKIAHUSHHUSHHUSHHUSH", "hush-this-is-the-secret"


@contextlib.contextmanager
def serving(server):
    threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
    try:
        yield server.server_address[1]
    finally:
        server.shutdown()
        server.server_close()


class S3:
    """One bucket."""

    def __init__(self, port, bucket):
        self.port, self.bucket, self.url = port, bucket, f"s3://{bucket}"
        keys = {"aws_access_key_id": KEY, "aws_secret_access_key": SECRET}
        self.client = boto3.client("s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{port}", **keys)
        self.client.create_bucket(Bucket=bucket)
        self.contents = {}

    def env(self, port=None):
        endpoint = f"http://127.0.0.1:{port or self.port}"
        return {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}

    def tags(self, prefix=""):
        """Each object's ETag, which these servers derive from its content, by its key."""
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=self.bucket, Prefix=prefix)
        return {entry["Key"]: entry["ETag"] for page in pages for entry in page.get("Contents", [])}

    def keys(self, prefix=""):
        return list(self.tags(prefix))

    def upload(self, folder):
        for path in (path for path in Path(folder).rglob("*") if path.is_file()):
            self.client.put_object(Bucket=self.bucket, Key=str(path.relative_to(folder)), Body=path.read_bytes())

    def download(self, folder, prefix=""):
        """Copies every object. One that is deleted meanwhile is missing from the copy, as it is from the store.

        Some tests do so after each of a hundred steps, so an object is fetched again only if it has changed."""
        for key, tag in self.tags(prefix).items():
            if (content := self.contents.get((key, tag))) is None:
                try:
                    answer = self.client.get_object(Bucket=self.bucket, Key=key)
                except self.client.exceptions.NoSuchKey:
                    continue
                content = self.contents[key, answer["ETag"]] = answer["Body"].read()
            Path(folder, key).parent.mkdir(parents=True, exist_ok=True)
            Path(folder, key).write_bytes(content)
        return Path(folder)


@contextlib.contextmanager
def s3(bucket, heeds_conditions=True):
    """moto's server. It ignores the conditions of a copy, and some of an upload's last request, so they are checked here as S3 checks them.

    `heeds_conditions` may also be False, "of puts and uploads" for a server that ignores those of copies and deletions as MinIO does, or "of puts"."""
    moto = create_backend_app("s3")
    generations = collections.Counter()

    def has_generation(request):
        """Google's store counts the versions of an object, and one that does not exist has generation 0."""
        exists = moto.test_client().head(request["RAW_URI"].split("?")[0], headers={"Authorization": "any"}).status_code == 200
        return int(request["HTTP_X_GOOG_IF_GENERATION_MATCH"]) == exists * generations[request["PATH_INFO"]]

    def with_generation(request, respond):
        def respond_so(status, headers):
            is_write = request["REQUEST_METHOD"] == ("POST" if "uploadId" in request["QUERY_STRING"] else "PUT")
            generations[request["PATH_INFO"]] += is_write and status.startswith("200")
            return respond(status, [*headers, ("x-goog-generation", str(generations[request["PATH_INFO"]]))])

        return respond_so

    def may_replace(request):
        old = moto.test_client().head(request["RAW_URI"].split("?")[0], headers={"Authorization": "any"}).headers.get("ETag")
        wanted = request.get("HTTP_IF_MATCH", old)
        return (wanted or "").strip('"') == (old or "").strip('"') and not ("HTTP_IF_NONE_MATCH" in request and old)

    def is_for_an_ended_upload(request):
        """moto answers such a request with an internal error, which a client repeats for half a minute."""
        upload = urllib.parse.parse_qs(request["QUERY_STRING"]).get("uploadId")
        parts = lambda: moto.test_client().get(request["RAW_URI"].split("?")[0], query_string={"uploadId": upload[0]}, headers={"Authorization": "any"})
        return upload and request["REQUEST_METHOD"] in ("PUT", "POST") and parts().status_code == 404

    def refuse(respond, status, code):
        body = f"<Error><Code>{code}</Code></Error>".encode()
        respond(status, [("Content-Length", str(len(body)))])
        return [body]

    def app(request, respond):
        # Google's XML API is that of S3, but for the name of this header.
        if source := request.get("HTTP_X_GOOG_COPY_SOURCE"):
            request["HTTP_X_AMZ_COPY_SOURCE"] = source
        is_a_put = request["REQUEST_METHOD"] == "PUT" and "HTTP_X_AMZ_COPY_SOURCE" not in request
        is_heeded = {"of puts": is_a_put, "of puts and uploads": is_a_put or request["REQUEST_METHOD"] == "POST"}
        if not is_heeded.get(heeds_conditions, heeds_conditions):
            request.pop("HTTP_IF_MATCH", None), request.pop("HTTP_IF_NONE_MATCH", None)
        elif ("HTTP_X_AMZ_COPY_SOURCE" in request or request["REQUEST_METHOD"] == "POST" and "HTTP_IF_MATCH" in request) and not may_replace(request):
            return refuse(respond, "412 Precondition Failed", "PreconditionFailed")
        elif "HTTP_X_GOOG_IF_GENERATION_MATCH" in request and not has_generation(request):
            return refuse(respond, "412 Precondition Failed", "PreconditionFailed")
        if is_for_an_ended_upload(request):
            return refuse(respond, "404 Not Found", "NoSuchUpload")
        return moto(request, with_generation(request, respond))

    turns = collections.defaultdict(threading.Lock)

    def in_turn(request, respond):
        """moto checks a condition and then writes, so two requests side by side could both create one object."""
        if request["REQUEST_METHOD"] in ("GET", "HEAD") or not {"HTTP_IF_MATCH", "HTTP_IF_NONE_MATCH", "HTTP_X_GOOG_IF_GENERATION_MATCH"} & request.keys():
            return app(request, respond)
        # A client that stops in the middle of its request must hold up no other.
        request["wsgi.input"] = io.BytesIO(get_input_stream(request).read())
        with turns[request["PATH_INFO"]]:
            return app(request, respond)

    with serving(make_server("127.0.0.1", 0, in_turn, threaded=True)) as port:
        yield S3(port, bucket)


@contextlib.contextmanager
def strict_s3(bucket, folder):
    """Unlike moto's, nanio's server checks the signature and the digest of each request. It needs Python 3.11.

    It ignores the conditions of a write, so they are checked here."""
    import uvicorn
    from nanio.app import build_app
    from nanio.auth.credentials import StaticCredentialResolver
    from nanio.config import Settings

    nanio = build_app(Settings(data_dir=folder, credentials=StaticCredentialResolver({KEY: SECRET})))

    def tag_of(path):
        with contextlib.suppress(store.client.exceptions.ClientError):
            return store.client.head_object(Bucket=bucket, Key=path.removeprefix(f"/{bucket}/"))["ETag"].encode()

    async def app(scope, receive, send):
        headers = dict(scope.get("headers", []))
        is_conditional = scope.get("method") in ("PUT", "POST", "DELETE") and {b"if-match", b"if-none-match"} & headers.keys()
        if not is_conditional or await asyncio.to_thread(tag_of, scope["path"]) == headers.get(b"if-match"):
            return await nanio(scope, receive, send)
        await send({"type": "http.response.start", "status": 412, "headers": [(b"content-length", b"0")]})
        await send({"type": "http.response.body"})

    server, listener = uvicorn.Server(uvicorn.Config(app, log_level="error")), socket.create_server(("127.0.0.1", 0))
    thread = threading.Thread(target=server.run, args=([listener],), daemon=True)
    thread.start()
    try:
        yield (store := S3(listener.getsockname()[1], bucket))
    finally:
        server.should_exit = True
        thread.join()


@contextlib.contextmanager
def real_s3(bucket: str, folder: Path) -> Iterator[S3]:
    """MinIO, which `tools/need.sh s3` installs. It checks signatures, and of several racing conditional PUTs exactly one wins.

    Unlike S3 it ignores the conditions of a copy and of a deletion, and takes a PUT with If-Match for a key that does not exist."""
    port = free_port()
    command = ["minio", "server", folder / "objects", "--address", f"127.0.0.1:{port}", "--certs-dir", folder / "certificates"]
    settings = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    with emulator(command, port, os.environ | settings):
        deadline = time.monotonic() + 60
        while status_of(port, "/minio/health/cluster") != 200:
            assert time.monotonic() < deadline, "minio does not start"
            time.sleep(0.05)
        yield S3(port, bucket)


def status_of(port: int, path: str) -> int:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", path)
        return connection.getresponse().status


@contextlib.contextmanager
def emulator(command, port, env=None):
    """Runs a store's own program until it is no longer needed."""
    with subprocess.Popen([str(word) for word in command], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            while not is_listening(port):
                assert process.poll() is None, f"{command[0]} has ended"
                time.sleep(0.05)
            yield
        finally:
            process.kill()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def free_port():
    """It is left in TIME_WAIT, so for a minute the kernel gives it only to a server that asks for it by number."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()):
        listener.accept()[0].close()
        return listener.getsockname()[1]


@contextlib.contextmanager
def azure(program, container, folder):
    """Microsoft's emulator Azurite, which checks signatures, with a folder's files in a container. Gives the environment."""
    from azure.storage.blob import BlobServiceClient

    # The account and its key are Azurite's own, and public.
    port, key = free_port(), "Eby8vdM02xNOcqFlqUwJPLlmEtlCDXJ1OUzFT50uSRZ6IFsuFq2UVErCz4I6tq/K1SZFPTOtr/KBHBeksoGMGw=="
    connection = f"AccountName=devstoreaccount1;AccountKey={key};BlobEndpoint=http://127.0.0.1:{port}/devstoreaccount1"
    with emulator([program, "--blobPort", port, "--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck"], port):
        client = BlobServiceClient.from_connection_string(connection).create_container(container)
        for path in (path for path in Path(folder).rglob("*") if path.is_file()):
            client.upload_blob(str(path.relative_to(folder)), path.read_bytes())
        yield {"AZURE_STORAGE_CONNECTION_STRING": connection}


class Container:
    """One of Azurite's, with as much of the interface of a bucket as a test of late requests needs."""

    def __init__(self, env, name):
        from azure.storage.blob import ContainerClient

        [(self.variable, self.connection)] = env.items()
        self.url, self.port = f"az://{name}", int(self.connection.rsplit(":", 1)[1].split("/")[0])
        self.client = ContainerClient.from_connection_string(self.connection, name)

    def env(self, port=None):
        return {self.variable: self.connection.replace(f":{self.port}/", f":{port or self.port}/")}

    def download(self, folder):
        for key in self.client.list_blob_names():
            Path(folder, key).parent.mkdir(parents=True, exist_ok=True)
            Path(folder, key).write_bytes(self.client.download_blob(key).readall())
        return Path(folder)


def certify(folder):
    """Writes a certificate for 127.0.0.1 that vouches for itself, and its key."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=loopback")
    now, day = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(days=1)
    draft = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    draft = draft.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False)
    pem, paths = serialization.Encoding.PEM, (Path(folder, "certificate.pem"), Path(folder, "key.pem"))
    paths[0].write_bytes(draft.sign(key, hashes.SHA256()).public_bytes(pem))
    paths[1].write_bytes(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    return paths


@contextlib.contextmanager
def web(folder, certificate=None):
    """Serves a folder, with byte ranges and without listings. /to/PORT/NAME redirects to that port."""
    app = flask.Flask("web", static_folder=folder, static_url_path="")
    app.add_url_rule("/to/<int:port>/<name>", "to", lambda port, name: flask.redirect(f"http://127.0.0.1:{port}/{name}"))
    context = certificate and ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    if context:
        context.load_cert_chain(*certificate)
    with serving(make_server("127.0.0.1", 0, app, threaded=True, ssl_context=context)) as port:
        yield port


def plain_web(folder):
    """Serves a folder with listings, and without byte ranges."""
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=folder)
    return serving(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))


class Proxy(http.server.ThreadingHTTPServer):
    """Passes requests on, unless `mischief(method, path)` says "throttle", "hang", "cut" (half way) or "deny".

    It may also give an event. The request is then passed on once that is set, even if its sender is gone by then.
    """

    request_queue_size = 128
    host = "127.0.0.1"

    def __init__(self, port, mischief, address=("127.0.0.1", 0)):
        super().__init__(address, Relay)
        self.port, self.mischief, self.done, self.lock = port, mischief, collections.Counter(), threading.Lock()
        self.passed = collections.Counter()

    def release(self, event):
        """Lets the requests that wait for an event go on, and returns when the store has answered them all."""
        event.set()
        while self.passed[event] < self.done[event]:
            time.sleep(0.01)

    def handle_error(self, request, client_address):
        """Clients hang up, and are killed."""


class Relay(http.server.BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with self.server.lock:
            mischief = self.server.mischief(self.command, self.path)
            self.server.done[mischief] += 1
        if mischief == "hang":
            return self.rfile.read(1)
        if isinstance(mischief, threading.Event):
            mischief.wait()
        if mischief in ("throttle", "deny"):
            status, code = (503, "SlowDown") if mischief == "throttle" else (403, "InvalidAccessKeyId")
            content = f"<Error><Code>{code}</Code><AWSAccessKeyId>{KEY}</AWSAccessKeyId></Error>".encode()
            headers = [("Content-Length", len(content))]
        else:
            with contextlib.closing(http.client.HTTPConnection(self.server.host, self.server.port)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, headers, content = response.status, response.getheaders(), response.read()
            with self.server.lock:
                self.server.passed[mischief] += 1
        self.send_response_only(status)
        for header in headers:
            if header[0] != "Transfer-Encoding":
                self.send_header(*header)
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if mischief == "cut" else content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass
