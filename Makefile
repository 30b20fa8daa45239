# Each target installs what it needs on Debian or Ubuntu, given Rust and Python. System packages need root or sudo.
#
#   make          builds target/release/seamline, and installs etcd for its clusters
#   make demo     labels a mosaic, leaves a picture in out/, and prints the proven gap
#   make test     formatting, lints, Rust tests with the doc examples, and the Python tests from outside
#   make bench    the benchmarks that need one machine

SEAMLINE := target/release/seamline
NEED := bash tools/need.sh
# The Rust tests run tools/mosaic.py with this too.
export PYTHON := $(CURDIR)/.venv/bin/python

.PHONY: all build demo test lint test-rust test-python bench clean
.NOTPARALLEL:

all: build
	@$(NEED) etcd

build:
	@$(NEED) compiler
	cargo build --release --locked

demo: build
	@mkdir -p out
	$(SEAMLINE) label mosaic:2048x2048,seed=1 -o out/demo.png

test: lint test-rust test-python

lint:
	@$(NEED) compiler linters
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

test-rust: .venv/requirements.txt
	@$(NEED) compiler etcd
	cargo test --workspace --locked

test-python: all .venv/requirements.txt
	"$(PYTHON)" -m pytest -n auto --maxprocesses 8 --dist worksteal -rs tests

bench: all .venv/requirements.txt
	"$(PYTHON)" -m pip install --quiet --disable-pip-version-check -r benches/requirements.txt
	"$(PYTHON)" benches/one_thread.py
	"$(PYTHON)" benches/full_table.py
	"$(PYTHON)" benches/peak_memory.py
	"$(PYTHON)" benches/border_bytes.py
	"$(PYTHON)" benches/hard_scenes.py

.venv/requirements.txt: tests/requirements.txt
	@$(NEED) venv
	python3 -m venv .venv
	"$(PYTHON)" -m pip install --quiet --disable-pip-version-check -r $<
	cp $< $@

clean:
	rm -rf target out .venv
