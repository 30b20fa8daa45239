# The first release
<!-- Checking and measuring: The wheel, the licences, the dependencies and the OpenAPI file -->

## The wheel
A wheel that is linked on this machine needs its glibc, 2.36. The usual cure is to build in a `manylinux` container, and we have no container engine. Zig, which PyPI has, compiles the
C libraries and links against an older glibc, so `tools/wheel.sh` uses that and needs nothing else.

The wheel is 19 MB, and `auditwheel` agrees that it needs only glibc 2.28. In a new environment with nothing else on its `PATH`, the program and the library both labeled a mosaic, with the same labels.
That was on the system that built it: we have not tried an old distribution, Python 3.10 or ARM. The GitHub workflows pass their schema's check and have never run. `actionlint` could not be installed, since
its package downloads the program from GitHub.

## Licences
The wheel is made of 323 crates. All offer a permissive licence, and a test now keeps it so. Two bundle C sources that mention the GPL: zstd offers it as an alternative to BSD,
and lz4 has it for its command and its tests, of which nothing is compiled. MIT and BSD ask that a binary carry their text, which ours did not. `tools/licences.py` collects the texts into the wheel.
Ten crates ship no text of their own, and are listed with their licence and their repository.

## Dependencies
We counted for each direct dependency the crates that only it brings.

| Dependency | Brings | Decision |
|---|---|---|
| `zarrs` | 50 | Stays. It reads the Zarr of other programs, with their codecs |
| `npyz` | 13, with a parser generator and big integers | **Gone.** It parsed one line, and needed a guard against exponential time and an exception to the overflow checks. Twenty lines do that now, and a test still reads our files with it |
| `object_store` | 12 | Stays |
| `rust-ini` | 8 | Stays, narrowly. It reads the credentials of AWS, where a home-made parser's mistake would be hard to find |
| `postcard` in `region-graphs`, `grid-labeling` in `node` | | Gone, since they were unused |

The fuzzer found a mistake in the new parser at once: a damaged header could put a line break into the message.

## The OpenAPI file
A file that is written by hand can be tested against a node, but nothing tells its author of a new route. With `utoipa`, a handler's attribute is both its route and its description, and the comments on the
types become the file's. That costs about 230 lines. Types of the pure crates cannot derive a schema, so `reading`, `config` and the events appear only as objects, and http-api.md has their keys.

`tests/cluster/test_openapi.py` calls every operation on a real cluster, and allows no key in an answer that the file does not have. It found one: `utoipa` ignores serde's tag on a struct.
One operation, the painting of a piece, is tried only with a request that fails.
