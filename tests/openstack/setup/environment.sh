# What every command inside the lab starts with. Nothing outside can reach these passwords.
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY "${!OS_@}" MESHGATE_DIR
export STATE=$MESHGATE_LAB/state LOGS=$MESHGATE_LAB/logs VENV=$MESHGATE_LAB/venv
export PATH=$HERE/bin:$MESHGATE_BIN:$VENV/bin:$PATH:/usr/sbin PYTHONDONTWRITEBYTECODE=1

# The underlay is 10.0.0.0/16. The controller also plays the Internet, as OUTSIDE,
# and a machine on the hypervisors' physical network, as PHYSICAL.
export CONTROLLER=10.0.0.254 OUTSIDE=203.0.113.10 PHYSICAL=192.0.2.1 PUBLIC_RANGE=198.18.0.0/24
export HYPERVISORS="host-0 host-1" PASSWORD=lab

export MESHGATE_API=http://$CONTROLLER:9696 MESHGATE_SECRET=$STATE/meshgate/secret
export MESHGATE_TOKEN=the-operators-token-in-the-lab
export OS_AUTH_URL=http://$CONTROLLER:5000/v3 OS_USERNAME=admin OS_PROJECT_NAME=admin
export OS_PASSWORD=$PASSWORD OS_USER_DOMAIN_NAME=Default OS_PROJECT_DOMAIN_NAME=Default

# Repeats a command until it succeeds, for up to three minutes.
eventually() {
  local deadline=$((SECONDS + 180))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline)) || { "$@"; return; }
    sleep 0.5
  done
}

# render NAME FOLDER: fills the variables into a file of etc/.
render() { mkdir -p "$2" && envsubst <"$HERE/etc/$1" >"$2/$1"; }

address_of() { getent hosts "$1" | cut -d ' ' -f 1; }

export -f eventually render address_of
