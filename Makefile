# Each target installs what it needs on Debian or Ubuntu, given Rust and Python. System packages need root or sudo.
#
#   make          builds target/release/seamline, and installs etcd for its clusters
#   make demo     installs Seamline into .venv, labels a satellite image, and shows the map
#   make test     formatting, lints, Rust tests with the doc examples, the Python tests from outside, and the site
#   make check    the lints and the quick tests, for use between merges
#   make docs     serves the documents as a site, at http://127.0.0.1:8000
#   make wheel    installs the Python package into .venv, as `pip install .` would anywhere
#   make dist     builds a wheel for other machines into out/dist, and tries it without Rust
#   make bench    the benchmarks that need one machine; BENCHES=one_thread picks some
#   make promises checks every promise on a cluster under faults, in about 15 minutes; FAULT_SECONDS=1800 makes it longer

BENCHES := one_thread pixel_cost smooth_logits full_table peak_memory border_bytes hard_scenes cold_files rasters_in rasters_out local_cluster failover
FAULT_SECONDS := 700
NEED := bash tools/need.sh
# The Rust tests run tools/mosaic.py with this too.
export PYTHON := $(CURDIR)/.venv/bin/python
RUST_TESTS := cargo test --workspace --locked
PYTEST := "$(PYTHON)" -m pytest -n auto --maxprocesses 16 --dist worksteal -rsfE
PYTHON_TESTS := $(PYTEST) tests
QUICK_TESTS := $(addprefix tests/,test_repository.py test_golden.py test_same_bits.py test_bad_input.py test_site.py \
	maps/test_reading.py maps/test_writing.py python/test_arrays.py cluster/test_commands.py cluster/test_openapi.py)

.PHONY: all build demo test check lint build-tests test-rust test-python docs wheel dist bench promises clean
# Only `make test` builds side by side, once it has installed what is needed. Cargo must not take its four jobs for the cores.
ifeq ($(MAKELEVEL),0)
.NOTPARALLEL:
endif
export CARGO_MAKEFLAGS :=

all: build
	@$(NEED) etcd

build:
	@$(NEED) compiler
	cargo build --release --locked -p seamline-cli

demo:
	@$(NEED) compiler venv
	python3 -m venv .venv
	"$(PYTHON)" -m pip install --disable-pip-version-check . rasterio pillow
	. .venv/bin/activate && bash examples/demo.sh
	@[ -z "$$DISPLAY$$WAYLAND_DISPLAY" ] || xdg-open out/demo.png >/dev/null 2>&1 &

# Each build has long stretches on one or two cores, so they overlap well. The tests then have the machine to themselves.
test:
	@$(NEED) compiler linters venv etcd curl chromium faults s3 azure gdal promtool
	@$(MAKE) --no-print-directory --jobs=4 --output-sync=line lint build-tests build wheel
	"$(PYTHON)" tools/rust_tests.py
	$(PYTHON_TESTS)

check:
	@$(NEED) compiler linters venv etcd
	@$(MAKE) --no-print-directory --jobs=4 --output-sync=line lint build-tests build wheel
	$(RUST_TESTS) --lib -- --skip staged::
	$(PYTEST) $(QUICK_TESTS)

lint: .venv/requirements.txt
	@$(NEED) compiler linters
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	"$(PYTHON)" -m ruff format --check
	"$(PYTHON)" -m ruff check
	"$(PYTHON)" -m mypy

build-tests:
	@$(NEED) compiler
	$(RUST_TESTS) --no-run

test-rust: .venv/requirements.txt
	@$(NEED) compiler etcd
	$(RUST_TESTS)

test-python: all wheel
	@$(NEED) curl chromium faults s3 azure gdal promtool
	$(PYTHON_TESTS)

docs: .venv/requirements.txt
	"$(PYTHON)" -m mkdocs serve

wheel: .venv/requirements.txt
	@$(NEED) compiler
	"$(PYTHON)" -m pip install --quiet --disable-pip-version-check --force-reinstall --no-deps .

dist:
	@$(NEED) compiler venv
	bash tools/wheel.sh

bench: all .venv/requirements.txt
	"$(PYTHON)" -m pip install --quiet --disable-pip-version-check -r benches/requirements.txt
	@missed=; for name in $(BENCHES); do printf '\n## %s\n\n' $$name; "$(PYTHON)" benches/$$name.py || missed="$$missed $$name"; done; \
	[ -z "$$missed" ] || { echo "missed a bar or failed:$$missed"; exit 1; }

# Namespaces and loop devices need root.
promises: all .venv/requirements.txt
	@$(NEED) curl faults s3
	$$([ "$$(id -u)" = 0 ] || echo sudo --preserve-env=SEAMLINE_BIN) "$(PYTHON)" -B tools/promise_check out/promises/$$(date +%Y%m%d-%H%M%S) --seconds $(FAULT_SECONDS)

.venv/requirements.txt: tests/requirements.txt
	@$(NEED) venv
	python3 -m venv .venv
	"$(PYTHON)" -m pip install --quiet --disable-pip-version-check -r $<
	cp $< $@

clean:
	rm -rf target out .venv
