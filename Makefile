# The front door: each target installs the Debian packages that it lacks, and leaves the building to CMake.
PREFIX ?= /usr/local
SEEDS ?= 500
JOBS ?= $(shell scripts/count-jobs)

# TUNED=1 installs or packages a program that took up to a tenth less processor time. It is off because the gate does not
# test that binary, and the build takes about three times as long. Turn it on where cores are short, and try the result
# with `tandem bench --fault kill` (journal/tuned-build.md).
TUNED ?=

RELEASE := build
GATE = scripts/gate/gate.py --jobs $(JOBS) $(if $(LINT),--lint) $(if $(KEEP_GOING),--keep-going)
GATE_PACKAGES = build previous test java $(if $(LINT),lint)

define NEXT_STEPS

To keep a cluster running, and give it a reading:
  $(RELEASE)/bin/tandem up --dir $(RELEASE)/demo --detach
  curl -H "Authorization: Bearer $$(jq -r .token $(RELEASE)/demo/cluster.json)" -H 'Idempotency-Key: first' \
       -d '{"watt_hours": 40}' http://127.0.0.1:7400/v1/processes/meter/17/inputs/Reading
  $(RELEASE)/bin/tandem inspect meter/17 --cluster $(RELEASE)/demo/cluster.json
  $(RELEASE)/bin/tandem down --dir $(RELEASE)/demo
endef
export NEXT_STEPS

.PHONY: all engine librdkafka servers typescript demo simulate quick check test test-all test-release test-sanitize soak lint previous install package clean
.NOTPARALLEL:

all:
	scripts/install-packages build
	$(if $(TUNED),JOBS=$(JOBS) scripts/build-tuned)
	cmake -G Ninja -B $(RELEASE) -DTANDEM_TUNED_PROGRAM=$(if $(TUNED),$(abspath build-tuned/bin/tandem))
	cmake --build $(RELEASE) --parallel $(JOBS) --target product

# What the engine of processes in TypeScript is built from. `all` builds it whenever it finds these.
engine:
	scripts/install-packages typescript
	scripts/fetch-source quickjs

# `all` fetches this too, but goes on without the bridges to Kafka if it cannot.
librdkafka:
	scripts/fetch-source librdkafka

servers:
	scripts/fetch-s3-server
	scripts/fetch-kubernetes
	scripts/install-packages java
	scripts/fetch-kafka-broker
	scripts/fetch-openid-provider

typescript: engine all

demo: all
	$(RELEASE)/bin/tandem bench --demo
	@echo "$$NEXT_STEPS"

simulate:
	scripts/install-packages build test
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS) --target tandem-simulate
	$(RELEASE)/bin/tandem-simulate --from 0 --seeds $(SEEDS) --seconds 3600

quick:
	scripts/install-packages build test java
	scripts/gate/quick.py --jobs $(JOBS)

check: engine librdkafka
	scripts/install-packages $(GATE_PACKAGES)
	$(GATE) plain --no-clusters

test: engine librdkafka servers
	scripts/install-packages $(GATE_PACKAGES)
	$(GATE) plain sanitized

test-all: engine librdkafka servers
	scripts/install-packages $(GATE_PACKAGES)
	$(GATE) plain sanitized --all

test-release: engine librdkafka servers
	scripts/install-packages $(GATE_PACKAGES)
	$(GATE) plain

test-sanitize: librdkafka servers
	scripts/install-packages $(GATE_PACKAGES)
	$(GATE) sanitized --all

soak:
	scripts/install-packages build test
	scripts/fetch-kubernetes
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS) --target faults containment_test node_test schema_test tally
	$(RELEASE)/bin/containment_test --gtest_also_run_disabled_tests --gtest_filter='DISABLED_OnDisk/*'
	$(RELEASE)/bin/node_test --gtest_also_run_disabled_tests --gtest_filter='DISABLED_ByTheClock.*'
	tests/faults/run.py play two_sick --build $(RELEASE) --seed 314 --spares 0
	tests/kubernetes/play --build $(RELEASE) all
	tests/faults/soak.py --build $(RELEASE)
	$(RELEASE)/bin/schema_test --gtest_also_run_disabled_tests --gtest_filter='DISABLED_LargeState.*'

lint:
	scripts/install-packages build lint java
	scripts/lint

# The release before this one, which `tandem migrate` runs. It is built from the project's git history.
previous:
	scripts/install-packages build previous
	JOBS=$(JOBS) tests/upgrade/build-previous --only-program

WITH_PREVIOUS = $(MAKE) previous || echo 'Going on without the previous release, so `tandem migrate` will not work.'

install:
	$(MAKE) engine || echo 'Going on without processes in TypeScript.'
	$(WITH_PREVIOUS)
	$(MAKE) all
	cmake --install $(RELEASE) --prefix $(abspath $(PREFIX))

package: engine librdkafka all
	$(WITH_PREVIOUS)
	scripts/install-packages package
	cpack --config $(RELEASE)/CPackConfig.cmake -B dist

clean:
	rm -rf $(RELEASE) build-sanitize build-previous build-gate build-tuned dist
