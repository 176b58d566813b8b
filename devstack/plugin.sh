# Puts Meshgate in Neutron's place, on one machine. DevStack sources this file at each of its phases.
# No machine can be both a host and a gateway, so the gateway gets a network namespace, with this machine as its border router.

MESHGATE_SOURCE=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
MESHGATE_CONTROL_ROLES="store relay api issuer"
MESHGATE_NAMESPACE=meshgate-gateway
MESHGATE_GATEWAY_CONFIG=/etc/meshgate-gateway
# The two links into that namespace. This machine has .1 on each, and the gateway .2.
MESHGATE_UNDERLAY=198.19.255
MESHGATE_UPLINK=198.19.254

function meshgate_install {
    local programs=${MESHGATE_PROGRAMS:-$MESHGATE_SOURCE/bin/product}
    install_package nftables
    [[ -n $MESHGATE_PROGRAMS ]] || make -C "$MESHGATE_SOURCE" product
    sudo install -t /usr/local/bin "$programs"/{meshgate,meshgate-agent,etcd}
    sudo systemd-sysusers "$MESHGATE_SOURCE/deploy/debian/sysusers"
}

function meshgate_register {
    local url=http://$HOST_IP:9696
    create_service_user meshgate admin
    get_or_create_service meshgate network "Meshgate's networks"
    get_or_create_endpoint network "$REGION_NAME" "$url"
    get_or_create_service meshgate-load-balancer load-balancer "Meshgate's load balancers"
    get_or_create_endpoint load-balancer "$REGION_NAME" "$url/load-balancer"
    # DevStack gives Nova its account for the network service even without Neutron, in the background.
    async_wait configure_neutron_nova
    iniset "$NOVA_CONF" neutron service_metadata_proxy True
    iniset "$NOVA_CONF" neutron metadata_proxy_shared_secret "$SERVICE_PASSWORD"
}

function meshgate_write { # NAME MODE
    sudo install -D -o meshgate -m "$2" /dev/null "/etc/meshgate/$1"
    sudo tee "/etc/meshgate/$1" >/dev/null
}

function meshgate_found {
    sudo meshgate found --no-units --control "$(hostname)=$HOST_IP" --public-pool "$FLOATING_RANGE" \
        --protect "$HOST_IP/32,$MESHGATE_UNDERLAY.0/30" "$@"
}

function meshgate_start_control_plane {
    local role
    meshgate_write metadata-secret 600 <<<"$SERVICE_PASSWORD"
    meshgate_write nova.toml 600 <<END
auth_url = "$KEYSTONE_SERVICE_URI/v3"
name = "meshgate"
password = '$SERVICE_PASSWORD'
project = "$SERVICE_PROJECT_NAME"
domain = "$SERVICE_DOMAIN_NAME"
END
    meshgate_write meshgate.env 644 <<END
API_FLAGS="--no-tls --keystone-url $KEYSTONE_SERVICE_URI/v3 \\
  --nova-url $NOVA_SERVICE_PROTOCOL://$NOVA_SERVICE_HOST/compute/v2.1 --nova-auth /etc/meshgate/nova.toml \\
  --metadata-listen $HOST_IP:9698 --nova-metadata-url http://$HOST_IP:$METADATA_SERVICE_PORT \\
  --nova-metadata-secret /etc/meshgate/metadata-secret"
PROXY_FLAGS="--metadata-servers $HOST_IP:9698${MESHGATE_DNS_FORWARDERS:+ --dns-forwarders $MESHGATE_DNS_FORWARDERS}"
END
    meshgate_found --no-wait
    # DevStack's clients would not know the cloud's authority.
    sudo sed -i 's#https://#http://#' /etc/meshgate/cluster.json
    for role in $MESHGATE_CONTROL_ROLES; do
        run_process "meshgate-$role" "/usr/local/bin/meshgate run $role" root root
    done
    meshgate_found
}

function meshgate_link { # DEVICE NETWORK
    sudo ip link add "$1" up type veth peer "$1" netns $MESHGATE_NAMESPACE
    sudo ip address add "$2.1/30" dev "$1"
    sudo ip -n $MESHGATE_NAMESPACE address add "$2.2/30" dev "$1"
    sudo ip -n $MESHGATE_NAMESPACE link set "$1" up
}

function meshgate_start_gateway {
    local inside
    inside="$(command -v nsenter) --net=/run/netns/$MESHGATE_NAMESPACE /usr/local/bin/meshgate"
    sudo ip netns add $MESHGATE_NAMESPACE
    sudo ip -n $MESHGATE_NAMESPACE link set lo up
    meshgate_link mg-underlay $MESHGATE_UNDERLAY
    meshgate_link mg-uplink $MESHGATE_UPLINK
    sudo ip -n $MESHGATE_NAMESPACE route add "$HOST_IP" via $MESHGATE_UNDERLAY.1
    sudo ip -n $MESHGATE_NAMESPACE route add default via $MESHGATE_UPLINK.1
    sudo ip route add "$FLOATING_RANGE" via $MESHGATE_UPLINK.2
    sudo sysctl -qw net.ipv4.ip_forward=1
    sudo nft "table ip meshgate_devstack { chain out { type nat hook postrouting priority 100; ip saddr $FLOATING_RANGE oifname != mg-uplink masquerade; }; }"
    # shellcheck disable=SC2086
    sudo meshgate token gateway-0 --role gateway | sudo $inside join - --no-units --config-dir $MESHGATE_GATEWAY_CONFIG
    run_process meshgate-gateway "$inside run gateway --config-dir $MESHGATE_GATEWAY_CONFIG" root root
}

function meshgate_start_host {
    local hook
    sudo meshgate token "$(hostname)" | sudo meshgate join - --no-units
    run_process meshgate-host "/usr/local/bin/meshgate run host" root root
    run_process meshgate-proxy "/usr/local/bin/meshgate run proxy" root root
    for hook in qemu daemon; do
        sudo install -D "$MESHGATE_SOURCE/deploy/libvirt/meshgate" "/etc/libvirt/hooks/$hook.d/meshgate"
    done
    test_with_retry "sudo test -d /run/meshgate-host/runs" "Meshgate's agent has not started" 120
    restart_service libvirtd
    test_with_retry "sudo meshgate status" "Meshgate is not well" 120
}

function meshgate_create_networks {
    local admin="openstack --os-cloud devstack-admin" demo="openstack --os-cloud devstack"
    $admin network create "${PUBLIC_NETWORK_NAME:-public}" --external --default
    $admin subnet create public-subnet --network "${PUBLIC_NETWORK_NAME:-public}" --subnet-range "$FLOATING_RANGE" --no-dhcp
    $demo network create "${PRIVATE_NETWORK_NAME:-private}"
    $demo subnet create private-subnet --network "${PRIVATE_NETWORK_NAME:-private}" --subnet-range "$FIXED_RANGE"
    $demo router create router1 --external-gateway "${PUBLIC_NETWORK_NAME:-public}"
    $demo router add subnet router1 private-subnet
}

# DevStack tells Tempest of the network service only if that is Neutron.
function meshgate_configure_tempest {
    iniset "$TEMPEST_CONFIG" service_available neutron True
    iniset "$TEMPEST_CONFIG" network public_network_id \
        "$(openstack --os-cloud devstack-admin network show "${PUBLIC_NETWORK_NAME:-public}" -f value -c id)"
}

# As with Neutron's database, each stack begins with an empty cloud.
function meshgate_remove {
    local role
    for role in host proxy gateway issuer api relay store; do stop_process "meshgate-$role"; done
    sudo ip link delete mg-underlay || true
    sudo ip link delete mg-uplink || true
    sudo ip netns delete $MESHGATE_NAMESPACE || true
    sudo nft delete table ip meshgate_devstack || true
    sudo rm -rf /etc/meshgate $MESHGATE_GATEWAY_CONFIG /{run,var/lib}/meshgate-* /etc/libvirt/hooks/*.d/meshgate
}

if is_service_enabled meshgate-api; then
    case "$1 ${2-}" in
        "stack install") meshgate_install ;;
        "stack post-config")
            meshgate_register
            meshgate_start_control_plane
            meshgate_start_gateway
            meshgate_start_host
            ;;
        "stack extra") meshgate_create_networks ;;
        "stack test-config") ! is_service_enabled tempest || meshgate_configure_tempest ;;
        unstack* | clean*) meshgate_remove ;;
    esac
fi
