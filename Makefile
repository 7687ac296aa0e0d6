# Every target installs what it needs inside the clone: in .venv, .tools and target.
# From the machine it takes Rust, Python 3.11 or newer, and Go and Node.js for the tests' servers.

UV_VERSION := 0.14.0
VERSITYGW_VERSION := v1.8.0
FAKE_GCS_VERSION := v1.56.1
AZURITE_VERSION := 3.37.0
CARGO_BOLERO_VERSION := 0.13.5
CARGO_DENY_VERSION := 0.22.3
CARGO_NEXTEST_VERSION := 0.9.148
SLURM_PACKAGES := iproute2 munge slurm-client slurmctld slurmd
# Waits if another program is installing packages.
APT_INSTALL := apt-get update -qq && DEBIAN_FRONTEND=noninteractive \
	apt-get install -qq --no-install-recommends -o DPkg::Lock::Timeout=600

PYTHON ?= python3
UV := .tools/uv/bin/uv
export UV_SYSTEM_CERTS := true
# Tests read sample data in the environments. A hard link from another environment would change its ctime.
export UV_LINK_MODE := copy
# Where PYTHONDONTWRITEBYTECODE is set, every Python that a test starts would compile xarray again.
export UV_COMPILE_BYTECODE := true

# The machine's cores times $(1), within the limits $(2) and $(3).
share-of-cores = $(shell $(PYTHON) -c 'print(min($(3), max($(2), int($(shell nproc) * $(1)))))')
# For each of two runs of pytest. A test starts up to 17 nodes, but waits for much of its time.
TEST_WORKERS ?= $(call share-of-cores,0.44,2,14)
RUST_WORKERS ?= $(call share-of-cores,0.25,2,16)
# The tests marked `alone` get eight idle cores each.
ALONE_WORKERS ?= $(call share-of-cores,0.125,1,4)
# Makes several targets at once, and prints the output of each when it has ended.
SIDE_BY_SIDE = $(MAKE) --no-print-directory --jobs --output-sync=target --keep-going
# The Python tests, and the build that they wait for, come first. Other builds are long chains and come
# next. The simulation has no deadline in real time and can use any number of cores, so it comes last.
SECOND_PRIORITY := nice -n 5
LAST_PRIORITY := nice -n 19
# The seconds that each step and each test took.
TIMES := target/times
NEXTEST := .tools/bin/cargo-nextest nextest
# OpenBLAS keeps its threads, but they sleep at once. By default each spins after NumPy is imported.
PYTEST = OPENBLAS_THREAD_TIMEOUT=4 $(1)/bin/pytest -q --dist worksteal --times=$(TIMES)/$@.tsv

# The newest xarray and zarr need Python 3.12 or newer, so the tests that compare with them get an
# environment of their own. uv takes such a Python from the PATH or from pyenv, or downloads one.
RECENT := .tools/recent
# SciPy, numba, xclim and xsdba 0.8 or later, for users' functions. Numba holds NumPy back, and xclim brings packages that change xarray's results.
SCIENCE := .tools/science
DIFFERENTIAL_TESTS := tests/api tests/formats tests/results
# These run in both environments, since the Python package supports the older xarray and zarr too.
COMPATIBILITY_TESTS := tests/api/test_python_api.py tests/results/test_labels.py tests/formats/test_masks.py
OTHER_TESTS := $(filter-out $(DIFFERENTIAL_TESTS),$(sort $(patsubst %/,%,$(dir $(wildcard tests/*/test_*.py)))))
SERVERS := .tools/bin/versitygw .tools/bin/fake-gcs-server .tools/bin/azurite-blob
# Only these files are collected for the tests that run alone, since some others need the newer environment.
ALONE_TESTS := $(shell grep -l mark.alone tests/*/test_*.py)
PYENV_PATH = $(shell printf ':%s' "$$(pyenv root 2>/dev/null)"/versions/3.*/bin)

.PHONY: build dev check check-rust check-recent check-oldest search build-both demo docs wheel test-wheel test-aarch64
.PHONY: test test-shared lint lint-rust lint-python build-rust-tests list-rust-tests test-rust test-crates test-simulation test-doc-comments
.PHONY: test-python python-needs python-tools pytest-oldest pytest-recent pytest-alone slow-tests simulate mutants fuzz fuzz-xarray
.PHONY: bench bench-day bench-stores bench-scenarios bench-shapes bench-sweep probes tools system-packages slurm chromium cdo strace clang clean

build: .venv/.synced
	$(call install-gridshift,.venv)

# As `build`, in Cargo's incremental profile, which shares its crates with the Rust tests. It is too
# slow for benchmarks. The binary is replaced and not rewritten, since a node may still run it.
dev: .venv/.installed $(RECENT)/.installed
	cargo build --locked --workspace --bin gridshift
	for env in .venv $(RECENT); do install --strip target/debug/gridshift $$env/bin/gridshift; done

# The lints and tests that concern the uncommitted work, or else the last commit. For a whole branch:
# make check BASE=main. The script chooses among the targets below, and sets their variables.
check:
	+$(PYTHON) .ci/check.py --base=$(BASE) -- $(SIDE_BY_SIDE)

# The fuzzers, the long queue and the simulation's tests would take most of the time (journal 2041).
check-rust: list-rust-tests .tools/bin/versitygw
	$(NEXTEST) run $(BUILT_TESTS) --no-tests=pass \
		-E '($(CRATES)) - package(gridshift-sim) - test(fuzz::) - test(two_thousand_jobs)'
	cargo build --locked --workspace --bin gridshift-sim
	target/debug/gridshift-sim 0..60

# Runs the tests marked $(2) of the files $(3) in the environment $(1). Status 5 means that none is left.
check-files = $(if $(3),$(call PYTEST,$(1)) -n $(TEST_WORKERS) -m '$(2)' $(3) \
	$(addprefix --quick-in=,$(filter $(3),$(QUICK_TESTS))) || [ $$? = 5 ])
IN_RECENT := $(addsuffix /%,$(DIFFERENTIAL_TESTS))

check-recent: dev python-tools
	$(call check-files,$(RECENT),not alone,$(filter $(IN_RECENT),$(WHOLE_TESTS) $(QUICK_TESTS)))

check-oldest: dev python-tools
	$(call check-files,.venv,not recent and not alone,$(filter-out $(IN_RECENT),$(WHOLE_TESTS) $(QUICK_TESTS)))

# An sdist, a wheel that is built from it, and that wheel without its binary, for remote clients.
# Zig links the binary against glibc 2.17.
ARCH ?= $(shell uname -m)
WHEEL = dist/*_$(ARCH).whl
wheel: .tools/wheel/.synced
	rm -f $(WHEEL) dist/*-any.whl dist/*.tar.gz
	PATH="$(abspath .tools/wheel/bin):$$PATH" CARGO_TARGET_DIR=$(abspath $(or $(CARGO_TARGET_DIR),target)) \
		maturin build --sdist --release --locked --zig --compatibility manylinux2014 \
		--target $(ARCH)-unknown-linux-gnu --out dist
	.tools/wheel/bin/auditwheel show $(WHEEL) | grep manylinux_2_17_$(ARCH)
	.tools/wheel/bin/python .ci/client_wheel.py $(WHEEL)

# Installs the wheel in an environment of its own, and checks that it gives the recorded bytes.
test-wheel: | $(UV)
	rm -rf .tools/installed
	PATH="$$PATH$(PYENV_PATH)" $(call sync,.tools/installed) --group test --python '>=3.12'
	$(UV) pip install --quiet --python .tools/installed --python-platform $(ARCH)-manylinux2014 --no-deps $(WHEEL)
	$(EMULATE) .tools/installed/bin/pytest -n $(TEST_WORKERS) tests/results/test_recorded_results.py tests/api/test_user_functions.py

test-aarch64:
	CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc tests/support/with_qemu.sh \
		cargo test --locked --target aarch64-unknown-linux-gnu -p gridshift-reduce --lib --tests
	$(MAKE) wheel test-wheel ARCH=aarch64 EMULATE=tests/support/with_qemu.sh

demo: build
	.venv/bin/python examples/demo.py

docs: build .venv/.tested
	.venv/bin/python -m sphinx --quiet --jobs auto --conf-dir docs . site
	@echo "Open site/index.html"

# Each step starts as soon as what it needs is there, and a failure stops no other (journal 3940).
# Incremental compilation and line tables would cost time and disk, and a passing run needs neither.
test: export CARGO_INCREMENTAL := 0
test: export CARGO_PROFILE_DEV_DEBUG := false
test:
	rm -rf $(TIMES) && mkdir -p $(TIMES)
	$(TIMED) test-shared; shared=$$?; \
	$(TIMED) pytest-alone --assume-old=python-needs; alone=$$?; \
	$(PYTHON) .ci/times.py summary; exit $$((shared || alone))

TIMED = $(SIDE_BY_SIDE) IS_TIMED=true
ifdef IS_TIMED
%: SHELL := .ci/step
%: .SHELLFLAGS = $(TIMES)/steps.tsv $@ -c
# These three would keep the Rust tests waiting for Cargo's lock.
lint-rust mutants test-doc-comments: list-rust-tests
endif

test-shared: pytest-recent pytest-oldest test-rust mutants lint

lint: lint-rust lint-python

lint-rust: .tools/bin/cargo-deny
	cargo fmt --all --check
	$(SECOND_PRIORITY) cargo clippy --locked --workspace --all-targets -- -D warnings
	.tools/bin/cargo-deny --locked check licenses

lint-python: .venv/.tested
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	.venv/bin/mypy
	.venv/bin/python crates/sim/mutants.py --check

test-rust: test-crates test-simulation test-doc-comments

build-rust-tests:
	$(SECOND_PRIORITY) cargo test --locked --workspace --no-run

# Cargo builds one thing at a time in a profile. With these lists, nextest does not wait for its turn.
BUILT_TESTS := --binaries-metadata target/rust-tests.json --cargo-metadata target/rust-crates.json
list-rust-tests: build-rust-tests .tools/bin/cargo-nextest
	$(NEXTEST) list --locked --workspace --list-type binaries-only --message-format json >target/rust-tests.json
	cargo metadata --locked --all-features --format-version 1 >target/rust-crates.json

# Some of these tests have deadlines in real time, so they keep their priority.
test-crates: list-rust-tests .tools/bin/versitygw
	$(NEXTEST) run $(BUILT_TESTS) --test-threads $(RUST_WORKERS) -E 'not package(gridshift-sim)'

test-simulation: list-rust-tests
	$(LAST_PRIORITY) $(NEXTEST) run $(BUILT_TESTS) --profile simulation \
		--test-threads $(RUST_WORKERS) -E 'package(gridshift-sim)'

test-doc-comments: build-rust-tests
	$(SECOND_PRIORITY) cargo test --locked --workspace --doc --no-fail-fast

test-python:
	$(SIDE_BY_SIDE) pytest-oldest pytest-recent
	$(MAKE) --no-print-directory pytest-alone --assume-old=python-needs

python-needs: build-both python-tools system-packages

python-tools: .venv/.tested $(RECENT)/.synced $(SCIENCE)/.synced $(SERVERS)
	.venv/bin/python -m compileall -q python tests/support tests/promises
	$(RECENT)/bin/python -m compileall -q python tests/support tests/promises

# The Python tests that may share the machine. They wait more than they compute (journal 107).
pytest-oldest: python-needs
	$(call PYTEST,.venv) -n $(TEST_WORKERS) -m 'not recent and not alone' $(OTHER_TESTS) $(COMPATIBILITY_TESTS)

pytest-recent: python-needs
	$(call PYTEST,$(RECENT)) -n $(TEST_WORKERS) -m 'not alone' $(DIFFERENTIAL_TESTS)

pytest-alone: python-needs
	$(call PYTEST,.venv) -n $(ALONE_WORKERS) -m alone $(ALONE_TESTS)

# Renews tests/slow.tsv from the last `make test`.
slow-tests:
	$(PYTHON) .ci/times.py slow >tests/slow.tsv

build-both: build $(RECENT)/.synced
	$(call install-gridshift,$(RECENT))

# A long run of the simulation. One seed alone replays, with its log: make simulate SEEDS=17
# For users who read one source: make simulate SEEDS='7159 --draw=shared-source'
# Every fault at every request that changes DEST: make simulate SEEDS=dest, or SEEDS='dest --help'
SEEDS ?= 1000..100000
simulate:
	cargo run --locked --quiet -p gridshift-sim -- $(SEEDS)

# Plants bugs in the engine, which the simulation must catch. Some alone: make mutants MUTANTS=no-seal
mutants:
	$(SECOND_PRIORITY) $(PYTHON) crates/sim/mutants.py $(MUTANTS)

# The property tests with cases that are new each time. In `make test` they always draw the same.
search: build-both $(SERVERS)
	PROPTEST_RNG_SEED=$$(date +%s | tee /dev/stderr) cargo test --locked --workspace --exclude gridshift-sim --no-fail-fast
	$(RECENT)/bin/pytest -n $(TEST_WORKERS) --dist worksteal -m hypothesis --new-cases $(DIFFERENTIAL_TESTS)

# Random programs beside xarray, 25 for each seed. `make test` runs a few.
PROGRAM_SEEDS ?= 1000:1400
fuzz-xarray: build-both
	GRIDSHIFT_SEEDS=$(PROGRAM_SEEDS) GRIDSHIFT_EXAMPLES=25 $(RECENT)/bin/pytest -n $(TEST_WORKERS) -rP tests/api/test_random_programs.py

# Coverage-guided, each target for FUZZ_TIME. One alone: make fuzz FUZZ_TARGETS=formats/zarr::read::chunks::fuzz::blosc
# Rust and the C libraries (Blosc, zstd, ...) are built with coverage and AddressSanitizer.
FUZZ_TIME ?= 5m
FUZZ_DIR ?= $(abspath target/fuzz)
FUZZ_CFLAGS := -fsanitize=address,fuzzer-no-link
# For libFuzzer. Its entropic schedule, its leak checks and its look-ups of function names are slow (journal 175).
FUZZ_FLAGS ?= -entropic=0 -detect_leaks=0 -print_funcs=0 -print_final_stats=1
FUZZ_TARGETS := $(addprefix formats/zarr::read::chunks::fuzz::,blosc block_tables chunks shard_indexes codec_chains) \
	formats/codec::grib::fuzz::fields formats/virtual_zarr::fuzz::tables \
	$(addprefix formats/fuzz::planning::,netcdf_classic netcdf_hdf5 grib kerchunk_json kerchunk_parquet icechunk_repository zipped globs plans expressions times) \
	formats/references::fuzz::chunk_indexes formats/zarr::read::fuzz::metadata formats/zarr::write::fuzz::records \
	formats/zarr::write::fuzz::revisions formats/repository::fuzz::records shuffle/owner::tile_call::fuzz::responses \
	$(addprefix shuffle/wire::fuzz::,frames acknowledgements spill control_messages) \
	$(addprefix shuffle/checkpoint::fuzz::,indexes pieces) \
	$(addprefix reduce/exchange::fuzz::,compressed_blocks blocks) \
	$(addprefix cluster/protocol::fuzz::,requests options control_messages manifests) cluster/https::fuzz::calls
fuzz: .tools/bin/cargo-bolero clang
	for target in $(FUZZ_TARGETS); do \
		name=$$(echo $$target | tr -s /: -); \
		CC=clang CFLAGS='$(FUZZ_CFLAGS)' GRIDSHIFT_FUZZ_CORPUS=$(FUZZ_DIR)/corpus/$$name \
		.tools/bin/cargo-bolero test -p gridshift-$${target%/*} $${target#*/} \
			--sanitizer address --rustc-bootstrap --target-dir $(FUZZ_DIR)/build \
			--corpus-dir $(FUZZ_DIR)/corpus/$$name --crashes-dir $(FUZZ_DIR)/crashes/$$name \
			--max-input-length 32768 -T $(FUZZ_TIME) $(addprefix --engine-args=,$(FUZZ_FLAGS)) || exit; \
	done

# Options go in BENCH: make bench BENCH='--jobs p90 --no-dask'
bench: build probes .venv/.tested
	.venv/bin/python -m bench.speed.one_machine $(BENCH)

bench-day: build probes
	.venv/bin/python -m bench.sharing.day $(BENCH)

bench-stores: build probes .venv/.tested .tools/bin/versitygw
	.venv/bin/python -m bench.stores.distant_store $(BENCH)

bench-scenarios: build
	.venv/bin/python -m bench.speed.scenarios $(BENCH)

bench-shapes: build .venv/.tested
	.venv/bin/python -m bench.speed.shapes $(BENCH)

# xclim and flox change how xarray computes, so the peers have an environment of their own.
SWEEP_FOLDER ?= .tools/sweep
bench-sweep: build cdo .tools/bin/versitygw $(RECENT)/.installed
	$(UV) venv --quiet --allow-existing --python $(RECENT)/bin/python .tools/peers
	$(UV) pip install --quiet --python .tools/peers -r pyproject.toml \
		bottleneck distributed flox h5py netCDF4 obstore pytest scipy xclim zarrs
	ln -sf ../../../.venv/bin/gridshift .tools/peers/bin/gridshift
	PYTHONPATH=$(CURDIR)/python .tools/peers/bin/python -m bench.sweep $(SWEEP_FOLDER) $(BENCH)

probes:
	cargo build --locked --release -p gridshift-probes

tools: python-tools .tools/bin/cargo-deny .tools/bin/cargo-nextest

# One after another, since apt takes a lock.
system-packages:
	for package in slurm chromium cdo strace; do $(MAKE) --no-print-directory $$package || exit; done

# Five things cannot go in the clone. Only root can run Slurm's daemons, so for anybody
# else, and where there is no apt, nothing is installed and the Slurm tests say why they skip.
slurm:
	@if [ "$$(id -u)" = 0 ] && command -v apt-get >/dev/null \
		&& ! dpkg-query -s $(SLURM_PACKAGES) >/dev/null 2>&1; then \
		$(APT_INSTALL) $(SLURM_PACKAGES); fi

# Installs the packages $(2), unless the program $(1) is there.
apt-install = @if [ "$$(id -u)" = 0 ] && command -v apt-get >/dev/null && ! command -v $(1) >/dev/null; then \
	$(APT_INSTALL) $(2); fi

# The status page's tests take the browser from the PATH or from CHROMIUM, or say why they skip.
chromium:
	$(call apt-install,"$${CHROMIUM:-chromium}",chromium fonts-inter)

# Tests compare with CDO, and read NetCDF results with it and with ncdump.
cdo:
	$(call apt-install,cdo,cdo)
	$(call apt-install,ncdump,netcdf-bin)

# The tests of overwriting kill a command at each of its system calls.
strace:
	$(call apt-install,strace,strace)

# Only `make fuzz` needs it: GCC cannot instrument C for libFuzzer.
clang:
	$(call apt-install,clang,clang libclang-rt-dev llvm)

clean:
	rm -rf .venv .tools target demo dist site

sync = UV_PROJECT_ENVIRONMENT=$(1) $(UV) sync --quiet --locked --inexact --no-install-project \
	--all-extras --group build
install-gridshift = VIRTUAL_ENV=$(abspath $(1)) PATH="$(abspath $(dir $(UV))):$$PATH" \
	$(1)/bin/maturin develop --profile $(or $(2),release) --locked --uv && touch $(1)/.installed

# The package is installed as a link to python/, so an edit there needs no build.
.venv/.installed $(RECENT)/.installed: %/.installed: %/.synced
	$(call install-gridshift,$*,dev)

$(UV):
	$(PYTHON) -m venv .tools/uv
	.tools/uv/bin/pip install --quiet uv==$(UV_VERSION)

.venv/.synced: pyproject.toml uv.lock | $(UV)
	$(call sync,.venv) --python "$$($(PYTHON) -c 'import sys; print(sys.executable)')"
	touch $@

.venv/.tested: .venv/.synced
	$(call sync,.venv) --group test
	touch $@

$(RECENT)/.synced: pyproject.toml uv.lock | $(UV)
	PATH="$$PATH$(PYENV_PATH)" $(call sync,$(RECENT)) --group test --python '>=3.12'
	touch $@

# To renew the list: uv pip compile pyproject.toml - --universal --no-header --no-annotate, with those four on stdin.
$(SCIENCE)/.synced: tests/functions/science.txt .venv/.synced
	$(UV) venv --quiet --clear --python .venv/bin/python $(SCIENCE)
	$(UV) pip install --quiet --python $(SCIENCE)/bin/python --requirement $<
	touch $@

.tools/wheel/.synced: pyproject.toml uv.lock | $(UV)
	UV_PROJECT_ENVIRONMENT=.tools/wheel $(UV) sync --quiet --locked --only-group wheel
	touch $@

.tools/bin/versitygw:
	GOBIN=$(abspath .tools/bin) CGO_ENABLED=0 \
		go install github.com/versity/versitygw/cmd/versitygw@$(VERSITYGW_VERSION)

.tools/bin/fake-gcs-server:
	GOBIN=$(abspath .tools/bin) CGO_ENABLED=0 \
		go install github.com/fsouza/fake-gcs-server@$(FAKE_GCS_VERSION)

.tools/bin/azurite-blob:
	npm install --silent --global --ignore-scripts --prefix $(abspath .tools) azurite@$(AZURITE_VERSION)

# Unoptimised, since it builds in a fraction of the time and then runs for a second.
.tools/bin/cargo-deny:
	$(SECOND_PRIORITY) cargo install --quiet --locked --debug --root .tools cargo-deny@$(CARGO_DENY_VERSION)

.tools/bin/cargo-nextest:
	$(SECOND_PRIORITY) cargo install --quiet --locked --debug --root .tools --no-default-features \
		--features default-no-update cargo-nextest@$(CARGO_NEXTEST_VERSION)

.tools/bin/cargo-bolero:
	cargo install --quiet --debug --root .tools cargo-bolero@$(CARGO_BOLERO_VERSION)
