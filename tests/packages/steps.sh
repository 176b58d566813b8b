# What the tests of the packages and of the image are written with.

step() { echo; echo "== $* (at $SECONDS s)"; }
says() { # TEXT COMMAND...: whatever its exit code
  local said
  said=$("${@:2}" 2>&1 || true)
  [[ $said = *"$1"* ]] || { echo "no '$1' in: $said" >&2; false; }
}

eventually() {
  local end=$((SECONDS + 300))
  while ((SECONDS < end)); do "$@" >/dev/null 2>&1 && return 0; sleep 0.5; done
  "$@"
}

page() { # NAME HEADING [STEP]: the commands there
  sed -n "/^#* $2$/,/^#/p" "$project/docs/operating/$1.md" |
    awk -v step="${3:+$3.}" '/^[0-9]+\. / { at = $1 } /```/ { code = !code; next } at "" == step && code' | grep . || echo false
}
