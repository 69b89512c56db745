export CGO_ENABLED := 0
export GOEXPERIMENT := simd

NODE_MODULES := sdk/typescript/node_modules/.package-lock.json
NPM := npm --prefix sdk/typescript
TOOLS := $(CURDIR)/.tools
export PATH := $(PATH):$(TOOLS)

.PHONY: build demo test test-go generate tools

build:
	go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/tuvalo demo

test: test-go test-typescript

# These packages hold real processes to the 3 s release deadline, and each can fill two cores.
# They run before the others, and on a small machine one at a time.
DEADLINE_PACKAGES := ./deploy/operationstest ./client ./cmd/tuvalo-bench
DEADLINE_JOB_COUNT ?= $(shell echo $$(( ($$(nproc 2>/dev/null || echo 1) + 3) / 4 )))
# Many of the other packages start several devnets at once, whose gateways shed bids when they get too little CPU.
PACKAGE_JOB_COUNT ?= $(shell echo $$(( $(DEADLINE_JOB_COUNT) / 2 + 2 )))
PARALLEL_TEST_COUNT ?= $(shell echo $$(( $(DEADLINE_JOB_COUNT) + 1 )))
# On two cores a package can exceed the default of 10 minutes.
PACKAGE_TIMEOUT ?= 30m

test-go:
	go test -timeout $(PACKAGE_TIMEOUT) -p $(DEADLINE_JOB_COUNT) $(DEADLINE_PACKAGES)
	go test -timeout $(PACKAGE_TIMEOUT) -p $(PACKAGE_JOB_COUNT) -parallel $(PARALLEL_TEST_COUNT) $$(go list -e ./... | grep -vxF "$$(go list $(DEADLINE_PACKAGES))")
	go -C benchmarks/peers test ./...

.PHONY: lint
lint: lint-typescript $(TOOLS)/golangci-lint
	go vet ./...
	go -C benchmarks/peers vet ./...
	$(TOOLS)/golangci-lint run
	GOEXPERIMENT= $(TOOLS)/golangci-lint run ./internal/crypto/pairing/...
	cd benchmarks/peers && $(TOOLS)/golangci-lint run
	cd deploy/image && go vet ./... && $(TOOLS)/golangci-lint run

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) GOEXPERIMENT= go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# Static archives and an OCI image for linux/amd64 and linux/arm64, in dist/.
.PHONY: dist check-alerts check-units
dist:
	deploy/build-archives.sh

# Needs promtool.
check-alerts:
	promtool check rules --lint-fatal deploy/prometheus/alerts.yml
	promtool test rules deploy/prometheus/*_test.yml

# Needs systemd-analyze.
check-units: build
	deploy/check-units.sh

# Regenerates the protobuf code. Run `make tools` first.
generate: $(NODE_MODULES)
	buf generate
	$(NPM) run generate

tools:
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go connectrpc.com/connect/cmd/protoc-gen-connect-go
	GOBIN=$(TOOLS) go install github.com/bufbuild/buf/cmd/buf@v1.75.0

# Times opening or sealing against drand/kyber, or a round against drand, on one core. The last line is JSON.
.PHONY: bench-open bench-seal bench-release
bench-open bench-seal bench-release:
	@go -C benchmarks/peers run . $(@:bench-%=%)

$(NODE_MODULES): sdk/typescript/package-lock.json
	$(NPM) ci --ignore-scripts --no-audit --no-fund

.PHONY: test-typescript test-browser lint-typescript bench-typescript
test-typescript: build $(NODE_MODULES)
	$(NPM) test

# Tests the SDK and the live page in Chromium, which must be on PATH or named by $CHROMIUM.
test-browser: build $(NODE_MODULES)
	$(NPM) run test:browser

# Tests the CLI and both SDKs behind a forward proxy and nginx, which must be on PATH.
.PHONY: test-proxies
test-proxies: $(NODE_MODULES)
	$(NPM) run build
	go test ./deploy/operationstest -count 1 -run Proxies -proxies

# Runs the expected failures that need whole networks and wait for timeouts. One fails once its bug is fixed.
.PHONY: test-known-bugs
test-known-bugs:
	go test ./deploy/operationstest -count 1 -timeout $(PACKAGE_TIMEOUT) -parallel $(PARALLEL_TEST_COUNT) -run 'KnownBug|AuctionKey' -known-bugs

# Tests the archive against SeaweedFS's S3 server. conda-forge has it as "seaweedfs".
WEED ?= $(TOOLS)/seaweedfs/bin/weed
.PHONY: test-s3
test-s3:
	go test ./internal/cli -count 1 -run ArchiveInS3 -weed $(WEED)

lint-typescript: $(NODE_MODULES)
	$(NPM) run lint

# Times the SDK in Node and in Chromium against a 64-keyper devnet.
bench-typescript: build $(NODE_MODULES)
	$(NPM) run bench

# Runs SEEDS seeds of the simulation, or checks that it finds each mutation. See docs/design/testing.md.
SEEDS ?= 10000
.PHONY: simulate simulate-mutations
simulate:
	go test ./internal/testing/simulation -timeout 0 -run TestSeeds -v -seed-count $(SEEDS)

simulate-mutations:
	go test ./internal/testing/simulation ./internal/protocol/auction -timeout 0 -run TestMutationsAreFound -v -mutations

# Runs SEEDS seeds of the node simulation on all cores. SEED=N replays one, and LOG=FILE saves its nodes' logs. PLAN=NAME selects a fixed plan.
FIRST_SEED ?= 1
.PHONY: simulate-nodes test-node-simulation
simulate-nodes:
	@go run ./internal/testing/nodesim/simulate -plan "$(PLAN)" $(if $(SEED),-replay -first-seed $(SEED) -log "$(LOG)",-first-seed $(FIRST_SEED) -seed-count $(SEEDS))

# Undoes fixes of journal/bugs, and counts the seeds that find each bug. MUTATIONS is a regular expression for their names.
.PHONY: simulate-nodes-mutations check-nodes-mutations
NODE_MUTATION_TEST := go test ./internal/testing/nodesim/mutations -tags nodesimtest -count 1 -v -mutations
simulate-nodes-mutations: SEEDS = 100
simulate-nodes-mutations:
	$(NODE_MUTATION_TEST) -timeout 0 -parallel 3 -run 'TestSeedsFindMutations/($(MUTATIONS))' -first-seed $(FIRST_SEED) -seed-count $(SEEDS)

# Requires that each of those mutations fails the regression test of its fix.
check-nodes-mutations:
	$(NODE_MUTATION_TEST) -timeout 0 -run 'TestRegressionTestsFindMutations/($(MUTATIONS))'

# Checks that the node simulation is deterministic, and runs its failovers and a sample of its seeds.
test-node-simulation:
	go test ./internal/testing/nodesim/runner -count 1 -tags nodesimtest
	$(MAKE) simulate-nodes SEEDS=12
	$(MAKE) simulate-nodes FIRST_SEED=1000000 SEEDS=2

# Runs every fuzz target of FUZZ_PACKAGES for FUZZ_TIME, one after another, and fails if any of them does.
FUZZ_TIME ?= 30s
FUZZ_PACKAGES ?= ./...
.PHONY: fuzz
fuzz:
	@status=0; for package in $$(go list $(FUZZ_PACKAGES)); do \
		targets=$$(go test -list '^Fuzz' $$package) || status=1; \
		for target in $$(echo "$$targets" | grep '^Fuzz'); do \
			echo "=== $$package $$target"; \
			go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 10x $$package || status=1; \
		done; \
	done; exit $$status

# Checks that tuvalo-bench finds each mutation. See docs/reference/scenarios.md.
.PHONY: scenario-mutations
scenario-mutations:
	go test ./cmd/tuvalo-bench -timeout 0 -parallel 4 -run TestMutationsAreFound -v -mutations

# Builds a sample of the mutations, and requires that the simulation, the history test and tuvalo-bench find them.
.PHONY: test-mutants
test-mutants:
	go test ./internal/testing/simulation ./internal/testing/recoverytest ./internal/replication ./cmd/tuvalo-bench -run TestMutationsAreFound -v -mutations -mutation-sample
	$(NODE_MUTATION_TEST) -run TestSeedsFindMutations -mutation-sample

# Runs the race detector, which needs a C compiler. The recovery tests run whole nodes under it.
# It can crash in tests that use testing/synctest, and the curve arithmetic would be too slow with it.
CURVE := github.com/consensys/gnark-crypto/ecc/bls12-381
RACE_EXEMPT := $(CURVE) $(CURVE)/fp $(CURVE)/internal/fptower github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel
RACE_TEST := CGO_ENABLED=1 GORACE=halt_on_error=1 go test -race -count 1 -parallel 2 $(RACE_EXEMPT:%=-gcflags=%=-race=false)
.PHONY: test-race
test-race:
	$(RACE_TEST) $(addprefix ./internal/,gateway/anchoring gateway/bidtree keyper/epochkeys node/founding opener \
		replication/raftlog replication/relay replication/replicaadmin storage/keystore)
	$(RACE_TEST) ./internal/testing/recoverytest -run '^TestSeeds$$|OutageOfARegion' -seed-count 1

# Recovers a market under load. It holds real processes to the 3 s deadlines.
.PHONY: test-recovery-scenario
test-recovery-scenario: build
	bin/tuvalo-bench run scenarios/smoke-recovery.toml

# Records real processes under load and random faults, and checks the record against the promises. Needs root. See docs/design/testing.md.
KEYPERS ?= 7
GATEWAYS ?= 5
DURATION ?= 120
FAULTS ?= all
FAULT_CHECK := python3 -B internal/testing/faultcheck
.PHONY: build-recorder fault-check test-fault-check
build-recorder: build
	go build -trimpath -o bin/ ./internal/testing/faultcheck/recorder

fault-check: build-recorder
	$(FAULT_CHECK)/run.py --keypers $(KEYPERS) --gateways $(GATEWAYS) --seconds $(DURATION) --seed $(or $(SEED),1) --faults '$(FAULTS)' $(FAULT_CHECK_FLAGS)

# Shows that each rule of its checker can fail, and checks a short run in which only minorities are killed and paused.
test-fault-check: build-recorder
	$(FAULT_CHECK)/test_rules.py
	$(FAULT_CHECK)/run.py --keypers 4 --gateways 3 --seconds 30 --epoch-seconds 10 --retention-rounds 12 --load 0.15 \
		--faults kill,terminate,pause --max-fault-seconds 3 --ignore-deadlines

# The pairing kernel uses an experimental package, whose API differs between Go releases.
.PHONY: test-next-go
test-next-go:
	GOTOOLCHAIN=go1.27.3 go build ./...
	GOTOOLCHAIN=go1.27.3 go test ./internal/crypto/pairing/... ./bid

# Upgrades running networks of format 5, runs their clients against this one, and upgrades
# stopped networks of formats 1 to 4, also with damaged data. Needs the git history.
FIRST := $(TOOLS)/version-a70d850
SECOND := $(TOOLS)/version-c75aba3
THIRD := $(TOOLS)/version-a8101f2
FOURTH := $(TOOLS)/version-c8ecc101
PREVIOUS := $(TOOLS)/version-a511500d
.PHONY: test-upgrade test-upgrade-networks test-upgrade-damage
test-upgrade:
	$(MAKE) -j $(DEADLINE_JOB_COUNT) test-upgrade-networks test-upgrade-damage

# Two of these tests hold a network to the 3 s deadlines, which it misses on one core.
test-upgrade-networks: build $(addsuffix /bin/tuvalo,$(FIRST) $(SECOND) $(THIRD) $(FOURTH) $(PREVIOUS)) $(PREVIOUS)/sdk/dist/index.js
	go test ./internal/testing/upgradetest -count 1 -timeout $(PACKAGE_TIMEOUT) -parallel $(DEADLINE_JOB_COUNT) \
		-first-directory $(FIRST)/bin -second-directory $(SECOND)/bin \
		-third-directory $(THIRD)/bin -fourth-directory $(FOURTH)/bin -previous-directory $(PREVIOUS)/bin -previous-sdk $(PREVIOUS)/sdk/dist/index.js \
		-current-directory $(CURDIR)/bin $(UPGRADE_FLAGS)

test-upgrade-damage: $(FIRST)/bin/tuvalo $(PREVIOUS)/bin/tuvalo
	go test ./internal/testing/damagetest -count 1 -run Upgrade -first-binary $(FIRST)/bin/tuvalo -previous-binary $(PREVIOUS)/bin/tuvalo

$(TOOLS)/version-%/sdk/dist/index.js:
	mkdir -p $(TOOLS)/version-$*/sdk
	git archive $*:sdk/typescript | tar -x -C $(TOOLS)/version-$*/sdk
	npm --prefix $(TOOLS)/version-$*/sdk ci --ignore-scripts --no-audit --no-fund
	npm --prefix $(TOOLS)/version-$*/sdk run build

$(TOOLS)/version-%/bin/tuvalo:
	mkdir -p $(TOOLS)/version-$*/source
	git archive --output $(TOOLS)/version-$*/source.tar $*
	tar -xf $(TOOLS)/version-$*/source.tar -C $(TOOLS)/version-$*/source
	go -C $(TOOLS)/version-$*/source build -trimpath -buildvcs=false -o ../bin/ ./cmd/...
	rm -r $(TOOLS)/version-$*/source $(TOOLS)/version-$*/source.tar
