"""docs/openapi.json is what a node serves, and what it says of each operation is true of a running cluster."""
import json
import os
from pathlib import Path

import jsonschema
import numpy as np

import rasters

COPY = Path(__file__).resolve().parents[2] / "docs/openapi.json"


def description(cluster):
    response, body = cluster.call(cluster.addresses()[0], "GET", "/openapi.json")
    assert response.status == 200
    return json.loads(body)


def test_the_copy_is_current(up):
    served = description(up(1))
    # Off by default, since it rewrites what the test compares with. Set it only for a change that is meant. No journal
    # entry covers it.
    if os.environ.get("SEAMLINE_ANNOUNCE"):
        COPY.write_text(json.dumps(served, indent=1) + "\n")
    assert json.loads(COPY.read_text()) == served, "run this test with SEAMLINE_ANNOUNCE=1"


def validate(value, schema, api):
    """Stricter than the file, which allows for later versions: an answer may have no key that is not described."""
    def closed(schema):
        if "items" in schema:
            return schema | {"items": closed(schema["items"])}
        return schema | {"unevaluatedProperties": False} if "$ref" in schema else schema

    jsonschema.Draft202012Validator(closed(schema) | {"components": api["components"]}).validate(value)


def test_every_operation_answers_as_described(up, tmp_path):
    cluster = up(4, "--allow-write", tmp_path)
    served = description(cluster)
    untried = {(method, path) for path, item in served["paths"].items() for method in item if method != "parameters"}
    parts = {"round": 1, "name": "ada"}

    def call(method, path, body=None, query=None, status=200):
        operation = served["paths"][path][method]
        untried.discard((method, path))
        described = {parameter["name"]: parameter for parameter in operation.get("parameters", [])}
        assert {name for name, it in described.items() if it["required"]} <= set(query or {}) <= set(described)
        if body is not None and not isinstance(body, bytes):
            validate(body, operation["requestBody"]["content"]["application/json"]["schema"], served)
        target = path.format(**parts) + "?" + "&".join(f"{key}={value}" for key, value in (query or {}).items())
        response, answer = cluster.call(cluster.addresses()[0], method.upper(), target, body)
        assert response.status == status, answer
        ((kind, content),) = operation["responses"]["200" if status == 200 else "default"]["content"].items()
        assert response.getheader("Content-Type").startswith(kind)
        if kind == "application/json":
            validate(json.loads(answer), content["schema"], served)
            return json.loads(answer)

    scores = str(rasters.write(tmp_path / "scores.tif", np.random.default_rng(1).normal(size=(3, 40, 50)).astype(np.float32)))
    request = {"key": "described", "model": scores, "reading": {"scores": "logits", "guide": scores}, "config": {"max_rounds": 1}}
    call("post", "/v1/check", request)
    call("post", "/v1/estimate", request)
    request["seen"] = call("post", "/v1/outputs/positions", {"path": str(tmp_path / "map.tif")})
    parts["job"] = call("post", "/v1/jobs", request | {"name": "all keys", "output": {"path": str(tmp_path / "map.tif")}})["job"]
    call("get", "/v1/jobs/{job}/events")
    for path in ("", "/best", "/labels", "/log", "/map", "/map.tif", "/progress", "/whereabouts"):
        call("get", "/v1/jobs/{job}" + path)
    corner = {"top": 0, "left": 0, "step": 1}
    call("get", "/v1/jobs/{job}/guide", query=corner)
    call("get", "/v1/jobs/{job}/rounds/{round}/sketch", query=corner | {"layer": "labels"})
    call("post", "/v1/jobs/{job}/rounds/{round}/tiles", [0])
    # Only the program can describe a piece.
    call("post", "/v1/jobs/{job}/rounds/{round}/pieces", {}, status=400)
    call("post", "/v1/jobs/{job}/measures", {}, status=400)
    call("post", "/v1/polygons", {}, status=400)
    call("post", "/v1/blobs/renew", [call("post", "/v1/blobs", b"a piece")])
    call("post", "/v1/users", {"key": "first", "name": "ada"})
    call("post", "/v1/jobs/{job}/share", {"add": ["ada"]})
    call("post", "/v1/recovery", {})
    call("post", "/v1/recovery/users")
    for path in ("jobs", "node", "nodes", "usage", "resources", "etcd", "recovery", "session", "users"):
        call("get", f"/v1/{path}")
    call("get", "/metrics")
    call("post", "/v1/session")
    call("delete", "/v1/session")
    call("get", "/v1/users/{name}")
    call("delete", "/v1/users/{name}")
    call("post", "/v1/jobs/{job}/cancel")
    call("delete", "/v1/jobs/{job}")
    call("get", "/v1/jobs/{job}", status=404)
    call("post", "/v1/node/drain")
    assert not untried
