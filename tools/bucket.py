"""A small S3 on loopback, with one bucket called `bucket`, whose answers a test can replace."""

import hashlib
import http.server
import os
import re
import sys
import threading
import time
import urllib.parse
import uuid
from collections.abc import Callable
from pathlib import Path

Answer = tuple[int, dict[str, str], bytes]


def error(status: int, code: str) -> Answer:
    return status, {}, f"<Error><Code>{code}</Code><Message>Try again.</Message></Error>".encode()


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_: object) -> None:
        pass

    @property
    def is_hedge(self) -> bool:
        """Whether it is the second try of a request that was late, which a test that counts requests must leave out."""
        return "seamline-hedge" in self.headers

    def serve(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        self.key = urllib.parse.unquote(url.path).removeprefix("/bucket").lstrip("/")
        self.query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        self.source = (
            urllib.parse.unquote(self.headers.get("x-amz-copy-source", "")).lstrip("/").removeprefix("bucket/")
        )
        self.body, length = bytearray(), int(self.headers.get("Content-Length", 0))
        while len(self.body) < length:
            if not (part := self.rfile.read(min(1 << 16, length - len(self.body)))):
                raise ConnectionError
            self.body += part
            time.sleep(len(part) / self.server.bytes_a_second)
        status, headers, body = self.server.meddle(self) or self.server.answer(self)
        self.send_response(status)
        has_length = self.command != "HEAD" or self.server.heads_have_lengths
        for name, value in (headers | {"Content-Length": len(body)} if has_length else headers).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def trickle(self, bytes_a_second: int) -> None:
        """Answers so slowly, and closes the connection. It is for `meddle`."""
        status, headers, body = self.server.answer(self)
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body), "Connection": "close"}).items():
            self.send_header(name, str(value))
        self.end_headers()
        for start in range(0, len(body), step := bytes_a_second // 4):
            self.wfile.write(body[start : start + step])
            time.sleep(0.25)
        raise ConnectionError

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


class Bucket(http.server.ThreadingHTTPServer):
    """As much of S3 as Seamline uses, with conditions, multipart uploads and paged listings. `meddle` may answer first."""

    request_queue_size, page, bytes_a_second = 256, 1000, 1e12
    heads_have_lengths = counts_from_the_end = True

    def __init__(self, home: Path) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.objects, self.uploads, self.lock = {}, {}, threading.Lock()
        self.meddle, self.tag = lambda request: None, lambda body: hashlib.md5(body).hexdigest()
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.env = {
            "PATH": os.environ["PATH"],
            "HOME": str(home),
            "AWS_ENDPOINT_URL": self.url,
            "AWS_METADATA_ENDPOINT": self.url,
        }
        self.env |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

    def handle_error(self, *arguments: object) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(*arguments)

    def put(self, key: str, body: bytes) -> str:
        self.objects[key] = bytes(body), f'"{self.tag(body)}"'
        return self.objects[key][1]

    def upload(self, path: Path) -> None:
        for file in filter(Path.is_file, [path, *path.rglob("*")]):
            self.put(str(file.relative_to(path.parent)), file.read_bytes())

    def download(self, folder: Path) -> Path:
        for key, (body, _) in self.objects.items():
            (folder / key).parent.mkdir(parents=True, exist_ok=True)
            (folder / key).write_bytes(body)
        return folder

    def listing(self, query: dict[str, str]) -> Answer:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        shown = lambda key: prefix + "".join(key[len(prefix) :].partition("/")[:2]) if "delimiter" in query else key
        names = sorted(name for name in {shown(key) for key in self.objects if key.startswith(prefix)} if name > after)
        entries = [
            f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>" if name.endswith("/") else
            f"<Contents><Key>{name}</Key><Size>{len(self.objects[name][0])}</Size><ETag>{self.objects[name][1]}</ETag>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for name in names[: self.page]
        ]  # fmt: skip
        more = (
            f"<NextContinuationToken>{names[self.page - 1]}</NextContinuationToken>" if len(names) > self.page else ""
        )
        return 200, {}, f"<ListBucketResult>{''.join(sorted(entries))}{more}</ListBucketResult>".encode()

    def answer(self, request: Request) -> Answer:
        with self.lock:
            method, key, query, upload = request.command, request.key, request.query, request.query.get("uploadId")
            body, tag = self.objects.get(key, (None, None))
            if "list-type" in query:
                return self.listing(query)
            if "delete" in query:
                keys = re.findall("<Key>(.*?)</Key>", request.body.decode())
                for name in keys:
                    self.objects.pop(name, None)
                return (
                    200,
                    {},
                    f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>".encode(),
                )
            if "uploads" in query:
                self.uploads[upload := uuid.uuid4().hex] = {}
                return (
                    200,
                    {},
                    f"<InitiateMultipartUploadResult><UploadId>{upload}</UploadId></InitiateMultipartUploadResult>".encode(),
                )
            if upload and upload not in self.uploads:
                return error(404, "NoSuchUpload")
            if request.headers.get("If-Match", tag) != tag or ("If-None-Match" in request.headers and tag):
                return error(412, "PreconditionFailed") if tag else error(404, "NoSuchKey")
            if method == "DELETE":
                self.uploads.pop(upload) if upload else self.objects.pop(key, None)
                return 204, {}, b""
            if upload and method == "PUT":
                self.uploads[upload][int(query["partNumber"])] = request.body
                return 200, {"ETag": '"part"'}, b""
            if upload:
                tag = self.put(key, b"".join(part for _, part in sorted(self.uploads.pop(upload).items())))
                return (
                    200,
                    {},
                    f"<CompleteMultipartUploadResult><ETag>{tag}</ETag></CompleteMultipartUploadResult>".encode(),
                )
            if request.source in self.objects:
                return (
                    200,
                    {},
                    f"<CopyObjectResult><ETag>{self.put(key, self.objects[request.source][0])}</ETag></CopyObjectResult>".encode(),
                )
            if method == "PUT" and not request.source:
                return 200, {"ETag": self.put(key, request.body)}, b""
            if body is None or request.source:
                return error(404, "NoSuchKey")
            headers = {"ETag": tag, "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
            asked = request.headers.get("Range", "")
            if self.counts_from_the_end and (suffix := re.fullmatch(r"bytes=-(\d+)", asked)):
                asked = f"bytes={max(0, len(body) - int(suffix[1]))}-{len(body)}"
            if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", asked)):
                return 200, headers, body
            if int(wanted[1]) >= len(body):
                return error(416, "InvalidRange")
            first, last = int(wanted[1]), min(int(wanted[2]), len(body) - 1)
            return 206, headers | {"Content-Range": f"bytes {first}-{last}/{len(body)}"}, body[first : last + 1]

    def once(self, is_meant: Callable[[Request], object], answer: Callable[[Request], Answer | None]) -> list[str]:
        """Gives the first such request another answer. The list that it returns then has that request's key."""
        met, turn = [], threading.Lock()

        def meddle(request: Request) -> Answer | None:
            if is_meant(request) and turn.acquire(blocking=False):
                met.append(request.key)
                return answer(request)

        self.meddle = meddle
        return met


def as_minio(request: Request) -> None:
    """For `meddle`: ignores the conditions of copies and deletions."""
    if request.command == "DELETE" or request.source:
        del request.headers["If-Match"], request.headers["If-None-Match"]


def as_seaweedfs(request: Request) -> Answer | None:
    """For `meddle`: calls the copy of an absent object a bad request."""
    return error(400, "InvalidArgument") if request.source and request.source not in request.server.objects else None
