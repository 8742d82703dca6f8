# The front door. CMake does the building; see README.md for what each target is for.
PREFIX ?= /usr/local
JOBS ?= $(shell scripts/count-jobs)
CORES := $(shell nproc)

RELEASE := build
SANITIZE := build-sanitize
CTEST := ctest --parallel $(CORES) --output-on-failure --no-tests=error --test-dir

.PHONY: all demo test test-release test-sanitize lint install package clean
.NOTPARALLEL:

all:
	scripts/install-packages build
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS) --target product

demo: all
	$(RELEASE)/bin/tandem bench --demo

test: test-release test-sanitize

test-release:
	scripts/install-packages build test
	cmake -G Ninja -B $(RELEASE)
	cmake --build $(RELEASE) --parallel $(JOBS)
	$(CTEST) $(RELEASE)

test-sanitize:
	scripts/install-packages build test
	cmake -G Ninja -B $(SANITIZE) -DTANDEM_SANITIZE=ON
	cmake --build $(SANITIZE) --parallel $(JOBS)
	$(CTEST) $(SANITIZE)

lint: all
	scripts/install-packages lint
	scripts/lint

install: all
	cmake --install $(RELEASE) --prefix $(abspath $(PREFIX))

package: all
	scripts/install-packages package
	cpack --config $(RELEASE)/CPackConfig.cmake -B dist

clean:
	rm -rf $(RELEASE) $(SANITIZE) dist
