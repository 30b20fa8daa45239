# Each target installs what it needs on Debian or Ubuntu, given Rust and Python. System packages need root or sudo.
#
#   make          builds target/release/seamline, and installs etcd for its clusters
#   make demo     installs Seamline into .venv, labels a satellite image, and shows the map
#   make test     formatting, lints, Rust tests with the doc examples, the Python tests from outside, and the site
#   make check    the lints and the quick tests, for use between merges
#   make try      an incremental build, and then the tests in TESTS, such as TESTS='tests/test_golden.py -k graph'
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
PYTEST := "$(PYTHON)" -m pytest -n auto --dist worksteal -rsfE --durations 40
PHASE := bash tools/phase.sh
QUICK_TESTS := $(addprefix tests/,test_repository.py test_golden.py test_same_bits.py test_bad_input.py test_site.py \
	maps/test_reading.py maps/test_writing.py python/test_arrays.py cluster/test_commands.py cluster/test_openapi.py)

TESTS := $(QUICK_TESTS)

.PHONY: all build demo test check try lint lint-rust lint-python tools build-tests test-rust test-python docs build-wheel wheel dist bench promises clean
# Only `make test` and `make check` work side by side, in a make of their own. Cargo must not take its jobs for the cores.
ifeq ($(MAKELEVEL),0)
.NOTPARALLEL:
endif
export CARGO_MAKEFLAGS :=

# Makes the targets $(1) side by side, as far as it can, and then lists when each phase began and ended.
define side_by_side
@mkdir -p target && export PHASES="$(CURDIR)/target/phases.txt" BEGAN=$$(date +%s) && : > "$$PHASES"; \
$(MAKE) --no-print-directory --silent --jobs=8 --keep-going $(1); status=$$?; echo; cat "$$PHASES"; exit $$status
endef

all: build
	@$(NEED) etcd

build:
	@$(NEED) compiler
	$(PHASE) build cargo build --release --locked -p seamline-cli

demo:
	@$(NEED) compiler venv
	python3 -m venv .venv
	"$(PYTHON)" -m pip install --disable-pip-version-check . rasterio pillow
	. .venv/bin/activate && bash examples/demo.sh
	@[ -z "$$DISPLAY$$WAYLAND_DISPLAY" ] || xdg-open out/demo.png >/dev/null 2>&1 &

# Every phase starts once it has what it needs. See journal/all-tests-in-fifteen-minutes.md.
test:
	@$(NEED) compiler linters venv
	$(call side_by_side,lint test-rust test-python)

check:
	@$(NEED) compiler linters venv etcd
	$(call side_by_side,lint build-tests build wheel)
	$(RUST_TESTS) --lib -- --skip staged::
	$(PYTEST) $(QUICK_TESTS)

# The package is made of links to its sources, so the wheel in .venv stays as it is.
try: .venv/requirements.txt
	@$(NEED) compiler etcd
	cargo build --profile quick --locked -p seamline-cli -p seamline-python
	@rm -rf target/quick/package && mkdir target/quick/package && cp -rs "$(CURDIR)/python/seamline" target/quick/package
	@ln -sf ../../lib_native.so target/quick/package/seamline/_native.abi3.so
	SEAMLINE_BIN="$(CURDIR)/target/quick/seamline" PYTHONPATH="$(CURDIR)/target/quick/package" "$(PYTHON)" -m pytest $(TESTS)

lint: lint-rust lint-python

# Clippy has a folder of its own, or it would lock the Rust tests out of theirs.
lint-rust:
	@$(NEED) compiler linters
	$(PHASE) rustfmt cargo fmt --all --check
	$(PHASE) clippy cargo clippy --workspace --all-targets --locked --target-dir target/lint -- -D warnings

lint-python: .venv/requirements.txt
	$(PHASE) ruff-format "$(PYTHON)" -m ruff format --check
	$(PHASE) ruff "$(PYTHON)" -m ruff check
	$(PHASE) mypy "$(PYTHON)" -m mypy

tools:
	@$(PHASE) tools $(NEED) etcd curl chromium faults s3 azure gdal promtool

build-tests:
	@$(NEED) compiler
	$(PHASE) build-tests $(RUST_TESTS) --no-run

test-rust: build-tests tools .venv/requirements.txt
	$(PHASE) rust "$(PYTHON)" tools/rust_tests.py

test-python: wheel build tools
	$(PHASE) python $(PYTEST) tests

ifdef PHASES
# The wheel's build leaves only the linking of the program to do. The other way round, one would wait for the other.
build: build-wheel
# On a small machine, the tests of faults need all of its cores.
ifeq ($(shell test $$(nproc) -lt 16 && echo small),small)
test-rust: lint wheel build
test-python: test-rust
endif
endif

docs: .venv/requirements.txt
	"$(PYTHON)" -m mkdocs serve

build-wheel: | .venv/bin/pip
	@$(NEED) compiler
	@rm -rf target/wheel
	$(PHASE) build-wheel "$(PYTHON)" -m pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir target/wheel .

wheel: build-wheel .venv/requirements.txt
	$(PHASE) wheel "$(PYTHON)" -m pip install --quiet --disable-pip-version-check --force-reinstall --no-deps target/wheel/*.whl

dist:
	@$(NEED) compiler venv
	bash tools/wheel.sh

bench: all .venv/requirements.txt
	"$(PYTHON)" -m pip install --quiet --disable-pip-version-check -r benches/requirements.txt
	@missed=; for name in $(BENCHES); do printf '\n## %s\n\n' $$name; "$(PYTHON)" benches/$$name.py || missed="$$missed $$name"; done; \
	[ -z "$$missed" ] || { echo "missed a bar or failed:$$missed"; exit 1; }

# Namespaces and loop devices need root.
promises: all wheel
	@$(NEED) curl faults s3
	$$([ "$$(id -u)" = 0 ] || echo sudo --preserve-env=SEAMLINE_BIN) "$(PYTHON)" -B tools/promise_check out/promises/$$(date +%Y%m%d-%H%M%S) --seconds $(FAULT_SECONDS)

.venv/bin/pip:
	@$(NEED) venv
	python3 -m venv .venv

.venv/requirements.txt: tests/requirements.txt | .venv/bin/pip
	$(PHASE) packages "$(PYTHON)" -m pip install --quiet --disable-pip-version-check -r $<
	cp $< $@

clean:
	rm -rf target out .venv
