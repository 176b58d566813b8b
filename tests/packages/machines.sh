# QEMU guests with Debian and systemd, on a bridge of this network namespace, which is also their border router.

declare -A addresses=(
  [control-0]=10.0.0.1 [control-1]=10.0.0.2 [control-2]=10.0.0.3
  [host-0]=10.0.1.1 [host-1]=10.0.1.2 [gateway-0]=10.0.2.1 [gateway-1]=10.0.2.2
)
control=(control-{0,1,2})
[[ ! -v ONE_CONTROL ]] || { control=(control-0) && unset 'addresses[control-1]' 'addresses[control-2]'; }
router=10.0.0.254 outside=203.0.113.10

on() { ssh -F "$work/ssh_config" "$@"; }

eventually() {
  local end=$((SECONDS + 600))
  while ((SECONDS < end)); do "$@" >/dev/null 2>&1 && return; sleep 0.5; done
  "$@"
}

boot() { # NAME
  local address=${addresses[$1]} key=io.systemd.credential.binary:ssh.authorized_keys.root
  printf 'Host %s\n  HostName %s\n' "$1" "$address" >>ssh_config
  ip tuntap add "$1" mode tap
  ip link set "$1" up master underlay
  # With -icount, a guest's clock goes by its instructions. Otherwise a slow one would do nothing but serve its timers.
  # shellcheck disable=SC2086
  TMPDIR=$work qemu-system-x86_64 -accel ${ACCEL:-tcg,tb-size=256 -icount shift=0} -cpu Westmere -m 768 \
    -nodefaults -display none -serial "file:$1.console" -kernel "$image/vmlinuz" -initrd "$image/initrd" -device virtio-rng \
    -drive "file=$image/disk,format=raw,if=virtio,snapshot=on" -smbios "type=11,value=$key=$(base64 -w0 key.pub)" \
    -nic "tap,ifname=$1,script=no,downscript=no,model=virtio,mac=52:54$(printf ':%02x' ${address//./ })" \
    -append "root=/dev/vda rw console=ttyS0 net.ifnames=0 systemd.hostname=$1 ip=$address::$router:16::eth0:none
      mitigations=off tsc=reliable systemd.wants=systemd-network-generator.service systemd.wants=systemd-networkd.service" &
}

boot_all() {
  ip link set lo up
  ip link add underlay up address 52:54:00:00:00:01 type bridge
  ip address add $router/16 dev underlay
  ip address add $outside/32 dev lo
  ssh-keygen -q -t ed25519 -N '' -f key
  printf '%s\n' 'User root' "IdentityFile $work/key" 'IdentitiesOnly yes' 'BatchMode yes' 'ConnectTimeout 30' \
    'StrictHostKeyChecking no' 'UserKnownHostsFile /dev/null' 'LogLevel error' >ssh_config
  for machine in "${!addresses[@]}"; do boot "$machine"; done
  for machine in "${!addresses[@]}"; do eventually on "$machine" true; done
}

show_logs() {
  for machine in "${!addresses[@]}"; do
    echo "-- $machine"
    on "$machine" "systemctl --failed --no-legend; journalctl -q -o cat -n 12 -u 'meshgate-*'; true" ||
      tail "$machine.console"
  done
}
