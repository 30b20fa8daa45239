"""The requests and the time that a small map takes, from the command's start to its end, in a store with S3's delay.

python benches/publishing_requests.py [PROGRAM ...]
"""

import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))

import jobs  # noqa: E402
import stores  # noqa: E402
from bucket import Bucket, Request  # noqa: E402

DELAY = 0.1
RUNS = 5


def publish(program: str, bucket: Bucket, name: str, seed: int) -> tuple[int, int, float]:
    """Gives the requests, the longest chain of them in which each waits for the one before, and the seconds."""
    arrivals: list[float] = []

    def delay(_: Request) -> None:
        arrivals.append(time.monotonic())
        time.sleep(DELAY)

    bucket.meddle, began = delay, time.monotonic()
    command = [program, "label", f"mosaic:512x512,seed={seed}", "--threads", "2", "-o", f"s3://bucket/{name}"]
    subprocess.run(command, env=bucket.env, check=True, capture_output=True)
    seconds, chain = time.monotonic() - began, [min(arrivals)]
    chain.extend(arrival for arrival in sorted(arrivals) if arrival >= chain[-1] + DELAY)
    return len(arrivals), len(chain), seconds


def main() -> None:
    for program in sys.argv[1:] or [str(jobs.command()[0])]:
        for name in ("map.tif", "map.vrt", "map.zarr"):
            with tempfile.TemporaryDirectory() as home, stores.serving(bucket := Bucket(Path(home))):
                first, _, *later = (publish(program, bucket, name, seed) for seed in range(RUNS))
            usual = [statistics.median(figures) for figures in zip(*later, strict=True)]
            for case, (requests, chain, seconds) in (("new", first), ("replaced", usual)):
                print(f"{program} {name:8} {case:8} {requests:3} requests, {chain:2} in turn, {seconds:.2f} s")


if __name__ == "__main__":
    main()
