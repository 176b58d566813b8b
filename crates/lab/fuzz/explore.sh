#!/usr/bin/env bash
# Coverage-guided fuzzing on stable Rust: explore.sh [SECONDS] [PROCESSES]
# An input that fails lands in crashes/. Fix the bug, name the file for it, and commit it:
# `cargo test` replays that folder.
set -euo pipefail
cd "$(dirname "$0")"

host=$(rustc -vV | sed -n 's/^host: //p')
work=${CARGO_TARGET_DIR:-../../../target}/fuzz
coverage="-Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4"
for kind in inline-8bit-counters pc-table trace-compares; do
  coverage+=" -Cllvm-args=-sanitizer-coverage-$kind"
done
# Naming the target keeps the instrumentation out of build scripts.
RUSTFLAGS="$coverage -Cdebug-assertions -Coverflow-checks" \
  cargo build --release --features explore --bin explore --target "$host" --target-dir "$work"

mkdir -p "$work/corpus"
SEED_FOLDER="$work/corpus" exec "$work/$host/release/explore" "$work/corpus" -artifact_prefix=crashes/ \
  -max_total_time="${1:-300}" -fork="${2:-4}" -max_len=4096 -timeout=10 -ignore_timeouts=0 -ignore_ooms=0
