# Needs Go, Node.js 20 or later, Python 3.11 or later, and make.
# Other tools are built into bin/, at the versions that tools/ pins.

GENERATORS := bin/buf bin/protoc-gen-go bin/protoc-gen-go-vtproto

CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
SMALL := $(shell [ $(CORES) -lt 8 ] && echo yes)
# On Linux the race detector needs a C compiler. Under it, the 25 processes of one of e2e's clusters are more than two cores can run.
RACE = $(if $(filter 1 darwin,$(shell go env CGO_ENABLED GOOS)),-race,$(warning no C compiler, so no race detector))
E2E_RACE = $(if $(SMALL),$(warning under 8 cores, so e2e has no race detector),$(RACE))
# The deterministic tests of a few packages can each fill every core, and would starve those that run real processes beside them.
SHARE := $(if $(SMALL),,-parallel $(shell echo $$(($(CORES) / 3))))
FEW := $(if $(SMALL),$(CORES),$(shell echo $$(($(CORES) / 4))))
# This is only for work that does not mind waiting. A test with a clock would time out on a busy machine.
IDLE := nice -n 19
# This only ends a package that hangs. Each test has limits of its own.
TEST := go test -timeout $(if $(SMALL),80m,50m)

.PHONY: build release browser nginx promtool sqlite3 weed typescript python tldraw lint generate check-generated journal check-journal fuzz soak soak-processes soak-simulators
.PHONY: check check-units check-e2e check-sim check-mutants test build-e2e test-units test-store test-allocations test-pure test-e2e test-sim test-mutants test-typescript test-python

build:
	go build -buildvcs=auto -o bin/berth ./cmd/berth

# A release's packages: the command for each of PLATFORMS, the TypeScript SDK's tarball, and Python's wheel. Go fetches its SDK from git.
PLATFORMS ?= $(shell go env GOOS)/$(shell go env GOARCH)
# Berth reaches known flaws in the HTTP and TLS code of earlier versions. Go fetches this one if it is not installed.
# go.mod does not ask for it, so that tests need no download. Keep deploy/Dockerfile in step.
RELEASE_GO ?= go1.26.12
RELEASE = $(shell node -p 'require("./package.json").version')
release: sdk/typescript/node_modules/.package-lock.json python
	rm -rf bin/release sdk/typescript/dist && mkdir -p bin/release
	for p in $(PLATFORMS); do \
		GOTOOLCHAIN=$(RELEASE_GO) CGO_ENABLED=0 GOOS=$${p%/*} GOARCH=$${p#*/} go build -trimpath -buildvcs=auto -o bin/release/berth-$(RELEASE)-$${p%/*}-$${p#*/} ./cmd/berth || exit; \
	done
	npm pack --loglevel=warn --pack-destination bin/release ./sdk/typescript
	cd sdk/python && ../../bin/python/bin/python -m hatchling build --target wheel --directory ../../bin/release

# Each quoted list is a lane, and lanes run side by side.
STAGES = MAKE='$(MAKE)' SERIAL=$(SMALL) tools/stages.sh

# What a branch runs before it is merged. It leaves out the race detector, most of e2e, and the running of the mutants.
check:
	@$(STAGES) typescript python then check-e2e 'test-typescript test-python check-units' 'check-generated lint check-mutants' check-sim

check-units:
	$(TEST) -short $(SHARE) $(SLOWEST) $(UNITS)

check-e2e: typescript python
	$(TEST) ./test/e2e -run '^TestConformance(AfterALossWithNoCopy)?$$'

check-sim:
	$(IDLE) $(TEST) ./test/sim -run '^(TestMixedFeatures|TestSeedsThatOnceFailed|TestASeedReplaysExactly|TestCostsStayUnderTheirCeilings)$$'

check-mutants:
	$(IDLE) $(TEST) -tags mutants ./test/mutants -run '^TestMutantsCompile$$'

# The clusters of e2e have the machine to themselves. Beside the simulators they took as much longer as those take alone, and met stalls of seconds.
# The other tests that have clocks come first.
test:
	@$(STAGES) 'typescript tldraw' python browser 'nginx promtool sqlite3 weed' build-e2e \
		then test-units 'test-typescript test-allocations' test-python 'check-generated check-journal lint test-pure' \
		then test-store test-sim test-mutants \
		then test-e2e

# Go starts packages in the order given. These take longest, and would otherwise start last and finish alone.
SLOWEST := ./internal/store ./audit/promises
UNITS = $$(go list ./... | grep -v -e /test/sim$$ -e /test/e2e$$)

test-units:
	$(TEST) $(RACE) $(SHARE) $(filter-out ./internal/store,$(SLOWEST)) $$(echo "$(UNITS)" | grep -v -e /internal/shard -e '/internal/store$$')

# Nearly all of its time is its simulator's. Its few tests of real disks get ahead of the other simulator.
test-store:
	nice -n 10 $(TEST) $(RACE) $(SHARE) ./internal/store

# Under the race detector pools drop what they are given, so allocations are counted without it.
test-allocations:
	$(TEST) -run Allocat $$(grep -rl --include='*_test.go' AllocsPerRun ./actor ./client ./internal | xargs -n1 dirname | sort -u)

# These start no goroutine, as test/layers checks, so the race detector would only slow them.
test-pure:
	$(IDLE) $(TEST) $(SHARE) ./internal/shard/...

test-mutants:
	$(TEST) -parallel $(FEW) -tags mutants ./test/mutants -run '^TestMutantsAreCaught$$'

# This only fills Go's cache, while the other programs that e2e needs are installed.
build-e2e:
	go build ./cmd/berth ./test/e2e/probe & go test -c -o /dev/null $(E2E_RACE) ./test/e2e && go build $(E2E_RACE) ./cmd/berth ./test/e2e/probe && wait $$!

# CLUSTERS=8 would about halve e2e's time on 32 cores. It is not the default until three whole runs have passed so (journal/ci-in-lanes.md).
test-e2e:
	@mkdir -p bin/stages
	$(TEST) $(E2E_RACE) ./test/e2e $(CLUSTERS:%=-clusters %) -times $(CURDIR)/bin/stages/clusters.txt

# The simulator runs each seed on one goroutine, so the race detector would only slow it tenfold.
test-sim:
	$(IDLE) $(TEST) ./test/sim

# Building is also the check of its types. The tests in test/e2e/ run what this builds.
typescript: sdk/typescript/node_modules/.package-lock.json
	npm --prefix sdk/typescript run build

test-typescript: typescript
	npm --prefix sdk/typescript run lint
	npm --prefix sdk/typescript test
	sdk/typescript/node_modules/.bin/biome ci --config-path sdk/typescript examples/agent/*.ts examples/yjs/*.ts test/tldraw/*.ts

# The tests in test/e2e/ and the audit run this Python, which imports the package from this checkout.
python: bin/python/.installed
bin/python/.installed: sdk/python/requirements-dev.txt tools/install-python.sh
	tools/install-python.sh $(CURDIR)/bin/python
	@touch $@

# The test kit needs the command. It has a build of its own, since another lane may be running bin/berth.
test-python: python
	bin/python/bin/ruff check --no-cache
	bin/python/bin/ruff format --no-cache --check
	cd sdk/python && ../../bin/python/bin/mypy --cache-dir ../../bin/python/mypy berth tests/typed.py e2e/probe.py \
		$(addprefix ../../examples/python/,agent.py chat.py counter.py)
	go build -o bin/python/berth ./cmd/berth
	BERTH_COMMAND=$(CURDIR)/bin/python/berth bin/python/bin/pytest -q -p no:cacheprovider -c sdk/python/pyproject.toml sdk/python/tests examples/python

tldraw: typescript test/tldraw/node_modules
	npm --prefix test/tldraw run build

test/tldraw/node_modules: test/tldraw/package-lock.json
	npm --prefix test/tldraw ci --no-audit --no-fund

sdk/typescript/node_modules/.package-lock.json: sdk/typescript/package-lock.json
	npm --prefix sdk/typescript ci

# What e2e needs to test pages in a real browser. Without it, those tests are skipped.
browser: test/e2e/browser/node_modules
	@test/e2e/browser/install-chromium.sh

nginx: bin/nginx
bin/nginx:
	@test/e2e/install-program.sh nginx

sqlite3: bin/sqlite3
bin/sqlite3:
	@test/e2e/install-program.sh sqlite3 sqlite3 libsqlite3-0

promtool: bin/promtool
bin/promtool:
	@test/e2e/install-program.sh promtool prometheus

weed: bin/weed
bin/weed:
	@test/e2e/install-seaweedfs.sh

test/e2e/browser/node_modules: test/e2e/browser/package-lock.json
	npm --prefix test/e2e/browser ci --no-audit --no-fund
	@touch $@

# BERTH_SOAK runs many more seeds, and the slow tests of real processes. It is off by default because the simulators alone need about
# 35 core-hours. Turn it on before a release: of about 62,000 fresh mixed seeds, six have led to fixes (journal/soak.md).
# The simulators fill every core for hours. At the usual priority they would starve the real processes beside them.
SIMULATORS := test/sim internal/store internal/shard/consensus internal/shard internal/ops/check
SOAK := go test -count=1 -timeout=0 -p 2
soak: python browser nginx promtool sqlite3 weed tldraw
	@$(STAGES) soak-processes soak-simulators

soak-processes:
	BERTH_SOAK=1 $(SOAK) $$(go list ./... | grep -v $(SIMULATORS:%=-e /%$$))

soak-simulators:
	BERTH_SOAK=1 $(IDLE) $(SOAK) $(SHARE) $(SIMULATORS:%=./%)

# Go fuzzes one target at a time. Those that run whole clusters get a twentieth of the inputs.
FUZZ_INPUTS ?= 600000
fuzz: typescript
	@grep -r --include='*_test.go' '^func Fuzz' actor client internal test | sed -E 's|/[^/]*:func ([A-Za-z]+).*| \1|' | while read -r dir target; do \
		case $$dir in */hostile | */node) inputs=$$(($(FUZZ_INPUTS) / 20)) ;; *) inputs=$(FUZZ_INPUTS) ;; esac; \
		echo "$$dir $$target"; \
		go test ./$$dir -run '^$$' -fuzz "^$$target$$" -fuzztime $${inputs}x -fuzzminimizetime 100x || exit; \
	done
	BERTH_FUZZ_INPUTS=$(FUZZ_INPUTS) node --test sdk/typescript/dist/test/random.test.js

# golangci-lint also runs gofmt and go vet.
lint: bin/golangci-lint test/e2e/browser/node_modules
	cd console && ../test/e2e/browser/node_modules/.bin/biome ci . ../test/e2e/browser/*.js ../examples/whiteboard/web
	$(IDLE) bin/golangci-lint run
	GOOS=darwin $(IDLE) go vet ./cmd/berth

generate: $(GENERATORS)
	rm -f internal/wire/*.pb.go
	bin/buf generate

# Whoever merges a branch writes the journal's indexes. If branches did, most merges would conflict there.
journal:
	go run ./test/journal

check-journal:
	go run ./test/journal -check

# Generates afresh beside a copy of what is checked in, so that a left-over file shows too. Go passes over a folder whose name has a dot first.
check-generated: $(GENERATORS)
	@rm -rf bin/.generated && mkdir -p bin/.generated/old
	@cp internal/wire/*.pb.go bin/.generated/old
	bin/buf generate --output bin/.generated/new
	@diff -rq bin/.generated/old bin/.generated/new/internal/wire; status=$$?; rm -rf bin/.generated; \
		[ $$status = 0 ] || { echo "The generated code is out of date: run 'make generate'." >&2; exit 1; }

$(GENERATORS): tools/go.mod tools/go.sum
	$(IDLE) go -C tools build -o ../bin/ tool
	@touch $(GENERATORS)

# In a module of its own, so that its hundreds of dependencies do not move the generators'.
bin/golangci-lint: tools/lint/go.mod tools/lint/go.sum
	$(IDLE) go -C tools/lint build -o ../../bin/ tool
	@touch $@
