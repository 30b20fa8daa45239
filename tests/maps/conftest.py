"""The tools that write these tests' input and read their output need Python 3.11."""
import sys

collect_ignore_glob = ["test_*.py"] if sys.version_info < (3, 11) else []
