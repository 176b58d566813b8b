# Two ways to follow docs/operating/upgrade.md from the release that is built in the tree MESHGATE_EARLIER. `upgrade` installs
# that by hand, and ends with packages and an issuer. `apt` installs its packages, upgrades, rolls back and upgrades again.
# A guest keeps one TCP connection through NAT all the while.

api_servers=10.0.0.1:9696,10.0.0.2:9696,10.0.0.3:9696
token=the-operators-token-of-this-test

install_earlier() {
  for machine in "${!addresses[@]}"; do
    tar -cC "$MESHGATE_EARLIER" bin/product deploy | on "$machine" "set -e; tar -xm
      install bin/product/* /usr/local/bin/
      install -m 644 deploy/systemd/*.service /etc/systemd/system/
      install -D -m 644 -t /etc/meshgate deploy/meshgate.env deploy/taps.nft
      sed -i 's/^NAME=.*/NAME=$machine/; s/^ADDRESS=.*/ADDRESS=${addresses[$machine]}/' /etc/meshgate/meshgate.env
      useradd --system meshgate
      useradd --system meshgate-relay
      rm -r bin deploy"
  done
  on control-0 'cat >/etc/meshgate/openrc' <<END
export MESHGATE_SECRET=/root/secret MESHGATE_TOKEN=$token MESHGATE_API=https://${api_servers//,/,https://}
export {MESHGATE,OS}_CACERT=/root/control-0/api/credentials/ca.pem OS_AUTH_URL=https://10.0.0.1:9696/identity/v3
export OS_{USERNAME,PROJECT_NAME}=admin OS_PASSWORD=$token OS_{USER,PROJECT}_DOMAIN_NAME=Default
END
  on control-0 'umask 077; head -c 32 /dev/urandom | base64 >secret; cat >users.toml' <<END
token_secret = "$(openssl rand -hex 32)"
[[user]]
name = "admin"
password_hash = '$(echo $token | on control-0 meshgate hash-password)'
project = "admin"
roles = ["operator"]
token = "$token"
END
  for machine in "${control[@]}"; do
    for role in store relay api; do
      operator meshgate enrol "$machine" --role $role --address "${addresses[$machine]}" --out "$machine/$role"
    done
    on control-0 tar -c users.toml -C "$machine" store relay api | on "$machine" "set -e; cd /etc/meshgate; tar -xm
      chown -R meshgate . && chown -R meshgate-relay relay
      systemctl -q enable --now meshgate-{store,relay,api}"
  done
  eventually operator meshgate init
  for machine in host-{0,1} gateway-{0,1}; do
    role=${machine%-*}
    eventually operator meshgate enrol $machine --role "$role" --tunnel "${addresses[$machine]}:6081" --out "$machine/$role"
    on control-0 tar -cC $machine "$role" |
      on $machine "cd /etc/meshgate && tar -xm && chown -R meshgate $role && systemctl -q enable --now meshgate-$role"
  done
  eventually operator meshgate status
  operator "openstack network create public --external; $(guide 8)" >/dev/null
  eval "$(guide 9)"
}

connect_through_nat() {
  operator "openstack network create old
    openstack subnet create old --network old --subnet-range 192.168.0.0/24
    openstack router create old --external-gateway public
    openstack router add subnet old old" >/dev/null
  namespace_guest old
  coproc server { python3 -c 'import socket, sys
connection, _ = socket.create_server((sys.argv[1], 7)).accept()
for line in sys.stdin.buffer:
    connection.sendall(line)
    print(connection.recv(len(line), socket.MSG_WAITALL).decode(), end="", flush=True)' $outside; }
  eventually on host-1 ip netns exec old ping -c1 -W1 $outside
  on -n host-1 "ip netns exec old bash -c 'exec cat <>/dev/tcp/$outside/7 >&0'" || true &
}

still_connected() { echo hello >&"${server[1]}" && read -rt 60 <&"${server[0]}" && [[ $REPLY = hello ]]; }

restart() { # UNIT@MACHINE...
  for process; do
    on "${process#*@}" systemctl restart "meshgate-${process%@*}"
    eventually operator meshgate status
    still_connected
  done
}

restart_in_order() { restart {store,relay,api}@control-{0,1,2} "$@" {gateway,announce}@gateway-{0,1} host@host-{0,1}; }

# A process that nobody has restarted runs a program that its package has replaced.
none_is_left_behind() {
  for machine in "${!addresses[@]}"; do
    on "$machine" '! ls -l /proc/[0-9]*/exe 2>/dev/null | grep "meshgate.*(deleted)"'
  done
}

upgrade_packages() {
  install_packages "$(guide 1)"
  restart_in_order issuer@control-0
  restart proxy@host-{0,1}
  none_is_left_behind
  [[ $(operator meshgate status) != *UPGRADING* ]]
}

install_by_apt() {
  "$MESHGATE_EARLIER/deploy/debian/build" "$MESHGATE_EARLIER/bin/product" earlier >/dev/null
  packages=$work/earlier install_by_guide
  connect_through_nat
  still_connected

  step "The upgrade"
  upgrade_packages

  step "The rollback"
  operator "$(page restore 'Backup and restore'; page upgrade 'Rolling back' 1)"
  packages=$work/earlier install_packages "$(page upgrade 'Rolling back' 2)"
  restart {proxy,host}@host-{0,1} {announce,gateway}@gateway-{0,1} issuer@control-0 {api,relay,store}@control-{0,1,2}
  none_is_left_behind

  step "The upgrade, again"
  upgrade_packages
}

install_by_upgrade() {
  install_earlier
  connect_through_nat
  still_connected
  operator "$(page restore 'Backup and restore'; page restore 'Taking a backup' 1)"
  for package in "$packages"/*.deb; do dpkg-deb --extract "$package" unpacked; done
  install -D -t bin/product unpacked/usr/{bin,lib/meshgate}/*
  for machine in "${!addresses[@]}"; do
    tar -c bin -C "$project" deploy | on "$machine" "set -e; tar -xm; $(page upgrade 'The upgrade' 3)"
  done
  for machine in host-{0,1}; do
    on $machine "set -e; $(page hypervisors 'Installing the hook' 1); systemctl restart libvirtd"
  done
  restart_in_order
  [[ $(operator meshgate status) != *UPGRADING* ]]

  step "The change to packages, and to an issuer"
  install_packages "$(page upgrade 'Changing to packages' 1)"
  restart_in_order
  for machine in "${!addresses[@]}"; do
    grep -E '^(CONTROL|API_SERVERS)=' "$project/deploy/meshgate.env" | on "$machine" 'cat >>/etc/meshgate/meshgate.env'
  done
  for machine in "${control[@]}"; do
    on "$machine" install -m 600 /dev/stdin /etc/meshgate/cluster.json <<END
{"api": ["https://${api_servers//,/\", \"https://}"], "ca_file": "api/credentials/ca.pem", "tokens": {"admin": "$token"}}
END
    on "$machine" "set -e; $(page install-by-hand 'Renewing certificates' 3)"
  done
  on control-0 'install -m 600 secret /etc/meshgate/ && systemctl -q enable --now meshgate-issuer'
  for machine in "${!addresses[@]}"; do
    eventually on "$machine" 'meshgate renew && systemctl -q enable --now meshgate-renew.timer'
  done
  still_connected
}
