# Needs Rust 1.95 and Go 1.26. `make help` lists the targets.

CARGO ?= cargo
# The Cargo profile of `lint` and `test`.
PROFILE ?= dev
TARGET := $(or $(CARGO_TARGET_DIR),target)

# Thousands of agents share a machine. Linked statically at a fixed address, each has fewer
# private pages; see journal/launcher.md. That needs the static C library.
ifneq ($(wildcard $(shell $(CC) -print-file-name=libc.a)),)
AGENT_FLAGS := -C target-feature=+crt-static -C relocation-model=static
endif

# With this profile, an agent that has slept needs a sixth less CPU; see journal/profile-guided.md.
AGENT_PROFILE := $(CURDIR)/benchmarks/agent.profdata
BUILD_AGENT := $(CARGO) rustc --profile agent -p meshgate-agent --bin meshgate-agent
GUIDED := RUSTFLAGS="$(RUSTFLAGS) -Cprofile-use=$(AGENT_PROFILE) -Cllvm-args=-disable-vp \
	-Cllvm-args=-profile-summary-cutoff-hot=999900"

.PHONY: programs build profile product package image test-packages test-image guest demo test test-steps lint lint-fmt lint-clippy lint-python explore model hooks mutants planted schema formats linearizability contract test-project smoke safety-cases cases earlier upgrade upgrade-bgp clients tempest terraform neutron openstack rehearse clean help

programs: ## Build meshgate, meshgate-lab, meshgate-agent and etcd into bin/
	$(MAKE_COMMAND) --no-print-directory bin/etcd & etcd=$$!; \
		$(CARGO) build --release -p meshgate-cli -p meshgate-lab -p meshgate-agent && wait $$etcd
	install $(addprefix $(TARGET)/release/,meshgate meshgate-lab meshgate-agent) bin/

build: programs ## The same for benchmarks, with the agent optimised as a whole, which takes minutes more
	$(GUIDED) $(BUILD_AGENT) -- $(AGENT_FLAGS)
	install $(TARGET)/agent/meshgate-agent bin/

profile: programs ## Record anew where the agent spends its time, for `build` and `product`; needs root and llvm-profdata
	LLVM_PROFILE_FILE=/dev/null RUSTFLAGS="-Cprofile-generate -Cllvm-args=-disable-vp -Cllvm-args=-runtime-counter-relocation" \
		$(BUILD_AGENT) -- $(AGENT_FLAGS)
	benchmarks/record-profile $(TARGET)/agent/meshgate-agent $(AGENT_PROFILE)

product: bin/etcd ## Build what real machines run into bin/product/, with nothing of the lab
	$(CARGO) build --release -p meshgate-cli
	$(GUIDED) $(BUILD_AGENT) --no-default-features -- $(AGENT_FLAGS)
	install -D -t bin/product $(TARGET)/release/meshgate $(TARGET)/agent/meshgate-agent bin/etcd

package: product ## Build Debian packages of that into bin/packages/; needs dpkg-dev
	deploy/debian/build bin/product bin/packages

image: product ## Write an OCI image of that as bin/meshgate-image.tar; needs mmdebstrap, and no container engine
	deploy/container/build bin/product bin/meshgate-image.tar

bin/etcd: etcd/go.mod etcd/go.sum $(wildcard etcd/*.go)
	cd etcd && CGO_ENABLED=0 go build -buildvcs=false -o ../bin/etcd .
	@touch $@

guest: bin/guest/initrd ## Build the small Linux that the QEMU tests boot, from Debian's packages

bin/guest/initrd: $(wildcard tests/qemu/*)
	tests/qemu/image $(@D)

demo: programs ## Show a small cluster at work, without root. As root and with HAProxy, it has a web load balancer too
	@bin/meshgate demo $$([ "$$(id -u)" = 0 ] && [ -x /usr/sbin/haproxy ] && echo --web)

lint: lint-fmt lint-clippy lint-python ## Check formatting and lints

lint-fmt:
	$(CARGO) fmt --all --check

lint-clippy:
	$(CARGO) clippy --profile $(PROFILE) --workspace --all-targets -- -D warnings
	@# Again for the agent without its `lab` feature.
	$(CARGO) clippy --profile $(PROFILE) --workspace --all-targets --no-default-features -- -D warnings

lint-python:
	tests/lint/run

test: ## Run the lints and all tests, and count those that this machine cannot run
	@tests/tally $(MAKE) --no-print-directory test-steps

# The steps of a stage run side by side, and each prints its output and its time when it has ended.
STAGE := --no-print-directory --jobs --output-sync --keep-going
test-steps:
	@status=0; for steps in 'build fmt clippy python hooks guest etcd' rust packaged; do \
		$(MAKE) $(STAGE) $$(printf 'timed-step-%s ' $$steps) || status=1; \
	done; exit $$status

timed-step-%:
	@began=$$(date +%s); $(MAKE_COMMAND) --no-print-directory step-$*; status=$$?; \
		echo "The step '$*' took $$(($$(date +%s) - began)) s."; exit $$status

step-build:
	$(CARGO) build --profile $(PROFILE) --workspace --all-targets

# Cargo locks a target folder while it builds, so the lints have their own.
step-fmt step-clippy: step-%:
	@if $(CARGO) $* --version >/dev/null 2>&1; then CARGO_TARGET_DIR=$(TARGET)/lint nice $(MAKE) --no-print-directory lint-$*; \
	else echo "SKIPPED cargo-$*: it needs Rust's component for \`cargo $*\`"; fi

step-python:
	@if command -v ruff >/dev/null && command -v mypy >/dev/null; then $(MAKE) --no-print-directory lint-python; \
	else echo "SKIPPED make-lint-python: it needs the programs in tests/lint/requirements.txt"; fi

step-hooks:
	@if python3 -c 'import tomllib' 2>/dev/null; then $(MAKE) --no-print-directory hooks; \
	else echo "SKIPPED make-hooks: it needs Python 3.11"; fi

# Without its guest, a test that needs one says that it was skipped.
step-guest:
	-@! command -v qemu-system-x86_64 >/dev/null || $(MAKE) --no-print-directory guest

step-etcd: bin/etcd
	cd etcd && CGO_ENABLED=0 go test -buildvcs=false -vet=off .

# Alone, because some of these tests start real clusters, whose timers suffer on full cores.
step-rust:
	$(CARGO) test --profile $(PROFILE) --workspace --no-fail-fast

step-packaged:
	$(CARGO) test --profile $(PROFILE) --workspace --no-default-features --lib --quiet the_packaged_agent

explore: ## Run the simulator on 2,500 seeds of each of its kinds; ARGS='--help' for options
	$(CARGO) run --profile explore -p meshgate-sim -- $(ARGS)

model: ## Search a model of the rules for connection state, with all rules and without each
	$(CARGO) run --release -p meshgate-modelcheck -- clauses
	$(CARGO) run --release -p meshgate-modelcheck -- safety
	$(CARGO) run --release -p meshgate-modelcheck -- replays
	$(CARGO) run --release -p meshgate-modelcheck -- power

hooks: ## Check that every mutant and planted bug still finds its place in the code
	python3 -B tests/mutants/run.py --fit
	python3 -B tests/mutants/planted.py --fit

mutants: bin/etcd $(if $(ARGS),,planted) ## Break each rule on purpose, and see which check notices; ARGS='NAME...' for some
	python3 tests/mutants/run.py $(ARGS)

planted: bin/etcd ## The part of `mutants` that tests the benchmark; ARGS='NAME...' for some bugs
	python3 tests/mutants/planted.py $(ARGS)

schema: ## Write docs/schema.proto again, after adding a field or a kind
	MESHGATE_WRITE_SCHEMA=1 $(CARGO) test --profile $(PROFILE) -p meshgate-tidy the_schema_only_grows

RELEASES := tests/formats/releases.txt
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
TEST := $(CARGO) test --profile $(PROFILE) --workspace
formats: bin/etcd ## Write this version's fixtures, unless it is released; needs root and HAProxy
	@! grep -q '^$(VERSION) ' $(RELEASES) || { echo "$(VERSION) is released; raise the version first"; exit 1; }
	rm -rf tests/formats/$(VERSION)
	$(CARGO) build --profile $(PROFILE) --workspace --all-targets
	MESHGATE_WRITE_FIXTURES=1 $(TEST) --test commands the_backup_of_every_release
	$(TEST) --test commands the_store_of_every_release
	MESHGATE_WRITE_SCHEMA=1 MESHGATE_WRITE_FIXTURES=1 $(TEST) --test tidy -- the_schema_only _of_every_release

SEEDS ?= 1 2 3
linearizability: programs ## Record API histories under faults, and check them with Porcupine
	$(CARGO) build --release -p meshgate-histories
	rm -rf out/histories
	for seed in $(SEEDS); do \
		$(TARGET)/release/meshgate-histories --seed $$seed --store-replicas $$((5 - seed % 2 * 2)) \
			--out out/histories/$$seed $(ARGS) || exit; \
	done
	cd tests/linearizability && go test . && go run . ../../out/histories/*/history.jsonl

contract: programs ## Check the promises of tests/contract/PROMISES.md from outside, under faults; needs root
	rm -rf out/contract
	status=0; for seed in $(SEEDS); do \
		python3 tests/contract/check.py out/contract/$$seed --seed $$seed $(ARGS) || status=1; \
	done; exit $$status

# A project's folder with the tests' own build as its programs, so that CI builds only once.
test-project: bin/etcd
	$(CARGO) build --profile $(PROFILE) --workspace --all-targets
	rm -rf out/test-project && mkdir -p out/test-project/bin
	ln -s $(abspath deploy tests) out/test-project
	install bin/etcd $(addprefix $(TARGET)/$(PROFILE:dev=debug)/,meshgate meshgate-lab meshgate-agent) out/test-project/bin

smoke: test-project ## The same briefly, with the tests' own build: wrong answers count, and no deadline does; needs root
	python3 -B tests/judge_test.py
	rm -rf out/smoke
	python3 tests/contract/check.py out/smoke/records --smoke --project out/test-project --jobs $$(($$(nproc) / 3 + 1)) $(ARGS)

safety-cases: test-project ## Play a case for each kind of leak or lost data, with the tests' own build; needs root
	MG_PROJECT=out/test-project tests/cases/run --names-from tests/cases/ci.txt --jobs $$(($$(nproc) / 5 + 1))

cases: programs ## Play each bug's case and its control on real processes; ARGS='NAME...' for some; needs root
	tests/cases/run $(ARGS)
	tests/cases/run --controls $(ARGS)

FROM ?= $(lastword $(shell grep -v '^$(VERSION) ' $(RELEASES)))
earlier:
	rm -rf out/earlier && mkdir -p out/earlier
	git archive $(FROM) | tar -xmC out/earlier
	CARGO_TARGET_DIR=$(abspath $(TARGET))/earlier $(MAKE) -C out/earlier product

upgrade: programs earlier ## Upgrade a loaded cluster from another build and roll back; FROM=REVISION, by default the release before this version; needs root
	rm -rf out/upgrade
	MG_PREVIOUS=$(abspath out/earlier/bin/product) python3 tests/contract/check.py out/upgrade \
		$(addprefix --episode=,rolling_upgrade moves_during_upgrade upgrade_without_gaps upgrade_after_restore faults_during_upgrade backup_of_previous_release)

upgrade-bgp: bin/etcd earlier ## Count what that upgrade loses with FRR as the border router; needs root, BIRD and FRR
	$(CARGO) build --profile $(PROFILE) --workspace --bins --test linux
	CARGO_TARGET_DIR=$(abspath $(TARGET))/earlier $(MAKE) -C out/earlier build
	MG_PREVIOUS=$(abspath out/earlier/bin) $(TEST) --test linux -- --ignored --nocapture bgp::upgrade

PYTEST := .venv/bin/pytest -q -s -p no:cacheprovider -W ignore --tb=short
PROVIDER := github.com/terraform-provider-openstack/terraform-provider-openstack/v3@v3.4.0

clients: programs .venv/installed bin/terraform-provider-openstack ## Test with real clients (Python 3.11)
	$(PYTEST) tests/clients

tempest: programs .venv/installed ## Run OpenStack's own API tests
	$(PYTEST) tests/clients/test_tempest.py

terraform: programs .venv/installed bin/terraform-provider-openstack ## Test with Terraform's provider
	$(PYTEST) tests/clients/test_terraform.py

neutron: programs .venv/neutron/installed bin/terraform-provider-openstack ## Compare with a real Neutron behind a real Keystone, and run both API suites; ARGS for pytest
	$(PYTEST:.venv/%=.venv/neutron/%) tests/neutron $(ARGS)

.venv/neutron/installed: tests/neutron/requirements.txt tests/clients/requirements.txt
	python3 -m venv $(@D) && $(@D)/bin/pip install --quiet --requirement $<
	@touch $@

.venv/installed: tests/clients/requirements.txt
	python3 -m venv .venv && .venv/bin/pip install --quiet --requirement $<
	@touch $@

bin/terraform-provider-openstack:
	GOBIN=$(CURDIR)/bin go install $(PROVIDER)

openstack: programs ## Run real Nova, Heat, libvirt and QEMU around Meshgate; needs root, and installs packages
	tests/openstack/lab run $(ARGS)

rehearse: product ## Go through docs/operating/install-by-hand.md in network namespaces; needs root and `openstack`
	deploy/rehearse

test-packages: guest earlier bin/debian.tar .venv/ansible/installed ## Package a clone of the last commit, and install it in containers with systemd; needs root
	rm -rf out/clone && git clone --quiet file://$(CURDIR) out/clone
	CARGO_TARGET_DIR=$(abspath $(TARGET))/clone $(MAKE) -C out/clone package
	for way in guide ansible upgrade apt; do \
		MESHGATE_EARLIER=$(abspath out/earlier) PATH=$(CURDIR)/.venv/ansible/bin:$$PATH tests/packages/run $$way out/clone/bin/packages bin/debian.tar || exit; \
	done

test-image: image .venv/kolla/installed ## Run clouds from the image's files, by its guide, Kolla-Ansible and DevStack's plug-in; needs root
	for way in guide kolla devstack; do KOLLA=$(CURDIR)/.venv/kolla tests/image/run $$way bin/meshgate-image.tar || exit; done

.venv/kolla/installed:
	python3 -m venv $(@D) && $(@D)/bin/pip install --quiet 'kolla-ansible==22.2.0' 'ansible==12.*'
	@touch $@

bin/debian.tar: tests/packages/image
	tests/packages/image $@

.venv/ansible/installed:
	python3 -m venv $(@D) && $(@D)/bin/pip install --quiet 'ansible-core==2.19.*'
	@touch $@

clean: ## Remove all that was built
	$(CARGO) clean
	rm -rf bin .venv

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-17s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)
