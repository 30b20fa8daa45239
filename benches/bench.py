"""What the benchmarks share: fresh seeds, a process timed from outside, and tables in Markdown."""
import argparse
import random
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parent.parent / folder) for folder in ("tools", "tests/cluster")]

import check  # noqa: E402
import jobs  # noqa: E402

# A child's peak memory starts from its parent's, so the parent must be small: this one has about 8 MB.
LAUNCHER = """
import os, resource, sys, time
resource.setrlimit(resource.RLIMIT_CPU, [int(sys.argv.pop(1))] * 2)
bytes_read = lambda: int(open("/proc/self/io").read().split()[1])
before, started = bytes_read(), time.perf_counter()
_, status, usage = os.wait4(os.posix_spawn(sys.argv[1], sys.argv[1:], os.environ), 0)
print(time.perf_counter() - started, usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024, bytes_read() - before, file=sys.stderr)
sys.exit(os.waitstatus_to_exitcode(status))
"""


@dataclass
class Cost:
    seconds: float
    cpu_seconds: float
    peak_bytes: float
    bytes_read: float


def parser(description, runs=3):
    cli = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("--runs", type=int, default=runs)
    cli.add_argument("--seed", type=int, default=random.randrange(1 << 20), help="of the first run; fresh unless given")
    return cli


def seeds(arguments):
    print(f"To repeat: --seed {arguments.seed} --runs {arguments.runs}\n", flush=True)
    return range(arguments.seed, arguments.seed + arguments.runs)


def scratch():
    return tempfile.TemporaryDirectory(prefix="seamline-bench-")


def measure(*command, cpu_limit=86400):
    """Runs a whole process, for at most `cpu_limit` seconds. Returns it, and what it cost."""
    launcher = [sys.executable, "-S", "-I", "-c", LAUNCHER, str(cpu_limit)]
    process = subprocess.run(launcher + [str(word) for word in command], capture_output=True, text=True)
    process.args = process.args[len(launcher) :]
    cost = Cost(*map(float, process.stderr.split()[-4:]))
    last_report = process.stdout.splitlines()[-1:]
    check.require(process.returncode == 0 or cost.cpu_seconds < 0.95 * cpu_limit, f"out of time after {''.join(last_report)[:130]}")
    return process, cost


def solve(goal, model, *options, suffix=".npy", binary=None, **limits):
    """Like jobs.solve, with the cost as well."""
    with scratch() as folder:
        output = Path(folder, "answer" + suffix)
        process, cost = measure(binary or jobs.binary(), goal, model, "-o", output, "--json", *options, **limits)
        return jobs.Job.read(process, output), cost


def label(model, *options, **how):
    """Like jobs.label, with the cost as well."""
    job, cost = solve("label", model, *options, **how)
    return job.check(model) if Path(model).is_dir() else job, cost


def header(*names):
    row(*names)
    row(*["---"] * len(names))


def row(*cells):
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def percent(gap):
    return "none" if gap is None else f"{100 * gap:.4f}%"


def verdict(what, values, at_least=None, at_most=None):
    """Prints the median and the worst of the runs. The bar is met only if the worst meets it."""
    worst = max(values) if at_least is None else min(values)
    met, bar = (worst <= at_most, f"at most {at_most}") if at_least is None else (worst >= at_least, f"at least {at_least}")
    print(f"\n{what}: median {statistics.median(values):.2f}, worst {worst:.2f}. The bar is {bar}: {'met' if met else 'MISSED'}.")
    return met
