# Runs DevStack's plug-in on one machine, with the image's programs and stand-ins for DevStack's own functions.

phase() { # MODE PHASE
  on control-0 ". $here/devstack-functions.sh; MESHGATE_PROGRAMS=$(echo "$UNPACKED_IMAGES"/sha256-*/rootfs/usr/local/bin)
    . $project/devstack/settings; . $project/devstack/plugin.sh $*"
}

install_by_devstack() {
  on control-0 docker load --input meshgate-image.tar
  on control-0 python3 "$project/tests/packages/nova.py" 10.0.0.1 shared-with-nova &
  local public network port group floating
  for _ in 1 2; do
    phase stack install
    phase stack post-config
    await_health
    public=$(create network '{"router:external": true}' | field id)
    create subnet "{\"network_id\": \"$public\", \"cidr\": \"172.24.4.0/24\", \"ip_version\": 4, \"enable_dhcp\": false}" >/dev/null
    network=$(tenant "$public")
    guest control-0 "$network" vm 192.168.0.10
    read -r port group < <(field id security_groups <vm.port)
    create security-group-rule "{\"security_group_id\": \"${group:2:36}\", \"direction\": \"ingress\"}" >/dev/null
    floating=$(create floatingip "{\"floating_network_id\": \"$public\", \"port_id\": \"$port\"}" | field floating_ip_address)
    eventually on control-0 ping -c1 -W2 "$floating"
    eventually on control-0 ip netns exec vm ping -c1 -W2 $outside
    eventually says $server on control-0 ip netns exec vm curl -sm5 http://169.254.169.254/latest/meta-data/instance-id
    on control-0 "ip link delete tap${port:0:11}; ip netns delete vm"
    phase unstack
    [[ -z $(pgrep meshgate || true) ]]
  done
  step "DevStack's plug-in works"
}
