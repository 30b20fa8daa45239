"""The watershed, which is the data of the largest benchmarks, and the store that serves it."""

import json
import subprocess
import sys

import jobs
import stores


def test_the_store_serves_the_survey_that_is_on_the_disk(test_data, tmp_path):
    size, port = ("--size", "1536x1024"), stores.free_port()
    subprocess.run([sys.executable, jobs.ROOT / "tools/watershed.py", tmp_path, "--classes", "5", *size], check=True)
    about = json.loads((tmp_path / "about.json").read_text())
    near = jobs.label(*about["arguments"], "--max-rounds", 2)
    with stores.emulator([sys.executable, jobs.ROOT / "tools/store.py", tmp_path, *size, "--port", port], port):
        env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
        }
        arguments = [word.replace(str(tmp_path.resolve()), "s3://survey") for word in about["arguments"]]
        far = jobs.label(*arguments, "--max-rounds", 2, env=env)
    assert far.answer == near.answer and (near.labels < 5).sum() == about["pixels_with_data"] > 0
