# Everyday commands. None installs anything; .ci/run does, and runs every check.

SEED     ?= 1
SEEDS    ?= 1-1000
SCENARIO ?= TestRandom
AGAINST  ?= HEAD
DRILL    ?= disks
FUZZ     ?= Fuzz
FUZZTIME ?= 10s

.PHONY: help build archive quick test journal replay seeds traces mutants fuzz hostile drill mixed

help: ## list these targets
	@awk -F ':.*## ' '/^[a-z]+:.*## / { printf "make %-8s %s\n", $$1, $$2 }' Makefile

build: ## build bin/muster
	go build -o bin/muster ./cmd/muster

archive: ## build the last commit's release, as out/muster-RELEASE-linux-ARCH.tar.gz
	tools/archive.sh out

quick: ## gofmt, vet, and the quick tests
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet -tags full ./...
	go test ./...

test: ## the fleets and the whole simulator too; a test that needs root or an outside program skips without it
	go test -tags full -p 1 -timeout 90m ./...

journal: ## write the journal's index
	go run ./tools/journal

replay: ## narrate one simulated run: SEED=1234 [SCENARIO=TestRandom]
	go test -tags full ./internal/lab/sim -run '^$(SCENARIO)$$' -seeds $(SEED) -narrate -v -count 1

seeds: ## search many simulated runs for a violation: SEEDS=1-1000 [SCENARIO=TestRandom]
	go test -tags full ./internal/lab/sim -run '^$(SCENARIO)$$' -seeds $(SEEDS) -timeout 0

traces: ## show that the voters behave exactly as at a commit: AGAINST=HEAD SEEDS=1-1000
	go run ./tools/traces -seeds $(SEEDS) -against $(AGAINST)

mutants: ## break the protocol in many ways, and see each caught
	go run ./tools/mutants

fuzz: ## fuzz each parser in turn: [FUZZ=FuzzHello] FUZZTIME=10s
	@set -e; grep -rE --include='*_test.go' -o '^func $(FUZZ)\w*' . | while IFS=': ' read -r file _ name; do \
		echo "$$name"; go test -tags full "$$(dirname "$$file")" -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZTIME); \
	done

hostile: ## attack a real group with costly commands, and time a bystander: SEED=1
	go test -tags full ./test/hostile -run '^$$' -bench . -benchtime 1x -timeout 1h -seed $(SEED)

drill: build ## put a real fleet through faults under load: DRILL=disks [ARGS='--only copy']
	bin/muster drill $(DRILL) $(ARGS)

mixed: ## run this tree's voters beside a commit's, under load: AGAINST=HEAD
	go test -tags full ./test -run TestMixedBuilds -count 1 -against $(AGAINST)
