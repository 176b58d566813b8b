# Meshgate, as in docs/operating/install-by-hand.md and docs/operating/openstack.md, with one of each control process.
render users.toml meshgate
render nova-auth.toml meshgate
cd meshgate
(umask 077 && head -c 32 /dev/urandom | base64 >"$MESHGATE_SECRET")
echo "$PASSWORD" >metadata-secret

store=$CONTROLLER:2379 relay=$CONTROLLER:9697
for role in store relay api; do
  meshgate enrol controller --role $role --address "$CONTROLLER" --out $role
done
daemon start meshgate-store meshgate store --name controller --members "controller=$store" \
  --dir "$PWD/store-data" --runtime-dir /run/meshgate-store --credentials store/credentials
daemon start meshgate-relay meshgate relay --listen "$relay" --store "$store" \
  --credentials relay/credentials --store-credentials relay/store-credentials
daemon start meshgate-api meshgate api --listen "$CONTROLLER:9696" --no-tls --store "$store" \
  --relays "$relay" --credentials api/credentials --store-credentials api/store-credentials \
  --users users.toml --metrics-listen "$CONTROLLER:9703" --keystone-url "$OS_AUTH_URL" \
  --nova-url "http://$CONTROLLER:8774/v2.1" --nova-auth nova-auth.toml \
  --metadata-listen "$CONTROLLER:9698" --nova-metadata-url "http://$CONTROLLER:8775" \
  --nova-metadata-secret metadata-secret
eventually meshgate init

# agent MACHINE ROLE FLAG...
agent() {
  local address
  address=$(address_of "$1")
  meshgate enrol "$1" --role "$2" --tunnel "$address:6081" --out "$1"
  daemon start "$1.agent" on "$1" meshgate-agent --name "$1" --role "$2" --tunnel "$address:6081" \
    --relays "$relay" --credentials "$1/credentials" --metrics-listen "$address:9704" \
    --dir "/run/$1/data" --runtime-dir "/run/$1/runtime" "${@:3}"
}

# The operator's name server. It knows one name, and asks nobody else.
daemon start dnsmasq dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --no-hosts --bind-interfaces \
  --listen-address "$CONTROLLER" --address '/#/' --host-record "outside.example,$OUTSIDE"

for host in $HYPERVISORS; do
  on "$host" nft --file "$HERE/../../deploy/taps.nft"
  agent "$host" host --taps=link --runs "/run/$host/runs" --proxy-socket "/run/$host/proxy.sock" \
    --physical-network physnet1=eth1
  daemon start "$host.proxy" on "$host" meshgate proxy --agent-socket "/run/$host/proxy.sock" \
    --credentials "$host/credentials" --metadata-servers "$CONTROLLER:9698" --dns-forwarders "$CONTROLLER"
done

on gateway-0 sysctl net.ipv4.ip_forward=1
on gateway-0 ip -batch - <<END
tuntap add meshgate0 mode tun
link set meshgate0 up
route add $PUBLIC_RANGE dev meshgate0
END
agent gateway-0 gateway --outside-tun meshgate0 --protect 10.0.0.0/16
eventually meshgate status
