# The front door: each target installs the Debian packages that it lacks, and leaves the building to CMake.
PREFIX ?= /usr/local
SEEDS ?= 500
JOBS ?= $(shell scripts/count-jobs)
CORES := $(shell nproc)

RELEASE := build
SANITIZE := build-sanitize
CTEST := ctest --parallel $(CORES) --output-on-failure --no-tests=error

# Real clusters are held to time limits, so they run last, once the disk has taken all that was written before.
define run_tests
$(CTEST) --test-dir $1 --label-exclude cluster
sync --file-system $1
$(CTEST) --test-dir $1 --label-regex cluster
endef

define NEXT_STEPS

To keep a cluster running, and give it a reading:
  $(RELEASE)/bin/tandem up --dir $(RELEASE)/demo --detach
  curl -H "Authorization: Bearer $$(jq -r .token $(RELEASE)/demo/cluster.json)" -H 'Idempotency-Key: first' \
       -d '{"watt_hours": 40}' http://127.0.0.1:7400/v1/processes/meter/17/inputs/Reading
  $(RELEASE)/bin/tandem inspect meter/17 --cluster $(RELEASE)/demo/cluster.json
  $(RELEASE)/bin/tandem down --dir $(RELEASE)/demo
endef
export NEXT_STEPS

.PHONY: all demo simulate test test-release test-sanitize lint install package clean
.NOTPARALLEL:

all:
	scripts/install-packages build
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS) --target product

demo: all
	$(RELEASE)/bin/tandem bench --demo
	@echo "$$NEXT_STEPS"

simulate:
	scripts/install-packages build test
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS) --target tandem-simulate
	$(RELEASE)/bin/tandem-simulate --from 0 --seeds $(SEEDS) --seconds 3600

test: test-release test-sanitize

test-release:
	scripts/install-packages build test
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS)
	$(call run_tests,$(RELEASE))

test-sanitize:
	scripts/install-packages build test
	cmake -G Ninja -B $(SANITIZE) -DTANDEM_SANITIZE=ON
	cmake --build $(SANITIZE) --parallel $(JOBS)
	$(call run_tests,$(SANITIZE))

lint: all
	scripts/install-packages lint
	scripts/lint

install: all
	cmake --install $(RELEASE) --prefix $(abspath $(PREFIX))

package: all
	scripts/install-packages package
	cpack --config $(RELEASE)/CPackConfig.cmake -B dist

clean:
	rm -rf $(RELEASE) $(SANITIZE) build-previous dist
