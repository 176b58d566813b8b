# What an operator does to a running cloud, beside a Prometheus with the shipped configuration.

three_relays=10.0.0.1:9697,10.0.0.2:9697,10.0.0.3:9697
fourth_relay=10.0.0.4:9697

setting() { # MACHINE NAME VALUE: as somebody might who is used to shells, and to Windows
  printf 'export %s="%s" # edited\r\n' "$2" "$3" | on "$1" 'cat >>/etc/meshgate/meshgate.env'
}
replace_in_turn() { for machine in control-{0,1,2}; do on $machine meshgate-container replace "$1"; await_health; done; }

start_prometheus() {
  cp -r "$project/deploy/prometheus" .
  sed -i 's/15s/2s/; s/^\( *\)- url: .*/&\n\1  refresh_interval: 2s/' prometheus/prometheus.yml
  prometheus --config.file prometheus/prometheus.yml --storage.tsdb.path prometheus/data \
    --web.listen-address 127.0.0.1:9090 2>prometheus/log &
  eventually scrapes 'api=3 gateway=2 host=2 proxy=2 relay=3 store=3'
}
query() { promtool query instant http://127.0.0.1:9090 "$1"; }
scrapes() { # How many of each job there are, all of which must be up
  local up
  up=$(query 'sum by (job) (up)' | sed -E 's/.*"meshgate-(.*)"} => ([0-9]+).*/\1=\2/' | sort | xargs)
  [[ $up = "$1" && -z $(query 'up == 0') ]] || { echo "Prometheus scrapes $up" >&2; false; }
}

add_relay() {
  on control-0 "echo RELAY_FLAGS=--zone=east >>/etc/meshgate/meshgate.env; meshgate zone west host-0 gateway-0"
  addresses[control-3]=${fourth_relay%:*}
  boot control-3
  on control-3 "$(guide 1); mkdir /etc/meshgate"
  setting control-3 RELAY_FLAGS '--zone west'
  setting control-0 CONTROL control-0=10.0.0.1,control-1=10.0.0.2,control-2=10.0.0.3,control-3=10.0.0.4
  setting control-0 RELAYS $three_relays,$fourth_relay
  on control-0 "$(page machines 'Replacing a control machine' 3 | sed "s/control-0/control-3/g; s/meshgate join -/'&'/")"
  on control-3 meshgate-container replace
  for machine in control-{1,2}; do setting $machine RELAYS $three_relays,$fourth_relay; done
  replace_in_turn api
  for machine in {host,gateway}-{0,1}; do setting $machine RELAYS $three_relays,$fourth_relay; done
  for agent in {host,gateway}-0; do eventually follows $agent $fourth_relay; done
  eventually scrapes 'api=3 gateway=2 host=2 proxy=2 relay=4 store=3'
  still_connected
}
follows() { on control-0 meshgate status --json | python3 -c '
import json, sys
status = json.load(sys.stdin)
sys.exit(not any([it["name"], it["relay"]] == sys.argv[1:] for it in status["hosts"] + status["gateways"]))' "$@"; }

carry_a_host() {
  on host-1 "nft 'table inet cut { chain out { type filter hook output priority 0; th dport 9697 drop; }; }'"
  eventually says '=> 1 ' query 'meshgate_agent_carried{machine="host-1"}'
  still_connected
  on host-1 nft delete table inet cut
  eventually says '=> 0 ' query 'meshgate_agent_carried{machine="host-1"}'
}

remove_relay() {
  is_unused() { [[ $(relays_in_use) != *$fourth_relay* ]]; }
  for machine in {host,gateway}-{0,1}; do setting $machine RELAYS $three_relays; done
  eventually is_unused
  for machine in control-{0,1,2}; do setting $machine RELAYS $three_relays; done
  replace_in_turn api
  on control-3 'meshgate-container remove relay renew; rm -r /etc/meshgate/relay'
  unset 'addresses[control-3]'
  setting control-0 CONTROL control-0=10.0.0.1,control-1=10.0.0.2,control-2=10.0.0.3
  replace_in_turn relay
  eventually scrapes 'api=3 gateway=2 host=2 proxy=2 relay=3 store=3'
  still_connected
}

# The store is down meanwhile, so the host also shows that no relay still counts the one that was removed.
reboot_host() {
  for machine in control-{0,1,2}; do on $machine meshgate-container remove store; done
  on host-1 'meshgate-container remove; rm -r /run/meshgate-host'
  on host-1 '/etc/libvirt/hooks/daemon.d/meshgate - start; ls /run/meshgate-host/runs; meshgate-container start proxy host renew'
  eventually curl -sf http://10.0.1.2:9704/healthz
  [[ $(on host-1 stat -c %u /run/meshgate-host/runs) = 42690 ]]
  eventually vm ping -c1 -W2 peer.openstacklocal
  for machine in control-{0,1,2}; do on $machine meshgate-container start; done
  await_health
}
