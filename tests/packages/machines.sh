# Containers with Debian and systemd, on a bridge of this network namespace, which is also their border router.
# Their root is an unprivileged user of this machine.

declare -A addresses=(
  [control-0]=10.0.0.1 [control-1]=10.0.0.2 [control-2]=10.0.0.3
  [host-0]=10.0.1.1 [host-1]=10.0.1.2 [gateway-0]=10.0.2.1 [gateway-1]=10.0.2.2
)
control=(control-{0,1,2})
router=10.0.0.254 outside=203.0.113.10
cgroup=/sys/fs/cgroup/meshgate-${work##*.}
# The exit code of systemd-nspawn when its container asks for a reboot.
rebooting=133

on() { ssh -F "$work/ssh_config" "$@"; }

container() ( # FOLDER FLAG...
  mkdir "$cgroup/$BASHPID"
  echo 0 >"$cgroup/$BASHPID/cgroup.procs"
  exec systemd-nspawn --quiet --register=no --keep-unit --private-users=$((0x6d670000)) --private-network \
    --resolv-conf=off --timezone=off --link-journal=no --console=read-only --directory "$@"
)

boot() { # NAME
  mkdir "$1" "$1".{upper,work}
  chown --reference image "$1.upper"
  mount -t overlay -o "lowerdir=image,upperdir=$1.upper,workdir=$1.work" overlay "$1"
  printf '%s\n' '[Match]' Name=host0 '[Network]' "Address=${addresses[$1]}/16" Gateway=$router \
    >"$1/etc/systemd/network/10-underlay.network"
  until container "$1" --boot --network-bridge underlay systemd.wants=systemd-networkd.service; do
    (($? == rebooting)) || break
  done >"$1.console" 2>&1 &
}

boot_all() {
  mount -t tmpfs tmpfs /run
  mount -t sysfs sysfs /sys
  mount -t cgroup2 cgroup2 /sys/fs/cgroup
  mkdir "$cgroup" image
  ip link set lo up
  ip link add underlay up address 52:54:00:00:00:01 type bridge
  ip address add $router/16 dev underlay
  ip address add $outside/32 dev lo
  ssh-keygen -q -t ed25519 -N '' -f key
  printf '%s\n' 'User root' "IdentityFile $work/key" 'IdentitiesOnly yes' 'BatchMode yes' 'ConnectTimeout 30' \
    'StrictHostKeyChecking no' 'UserKnownHostsFile /dev/null' 'LogLevel error' >ssh_config
  tar -xf "$image" -C image --exclude './dev/*' --exclude ./etc/hostname --exclude ./etc/resolv.conf
  install -D -m 600 key.pub image/root/.ssh/authorized_keys
  # As udev would.
  echo 'z /dev/net/tun 0666' >image/etc/tmpfiles.d/tun.conf
  # libvirt cannot make devices, raise limits or label files in a container.
  printf '%s\n' 'namespaces = []' 'cgroup_controllers = []' 'max_core = 0' 'remember_owner = 0' >>image/etc/libvirt/qemu.conf
  container image --private-users-ownership=chown truncate --size 0 /etc/machine-id
  for machine in "${!addresses[@]}"; do
    printf 'Host %s\n  HostName %s\n' "$machine" "${addresses[$machine]}" >>ssh_config
    boot "$machine"
  done
  for machine in "${!addresses[@]}"; do eventually on "$machine" true; done
}

remove_all() {
  if [[ -d $cgroup ]]; then
    echo 1 >"$cgroup/cgroup.kill"
    eventually find "$cgroup" -depth -type d -delete
  fi
  umount --quiet "${!addresses[@]}" || true
  rm -rf --one-file-system "$work"
}

show_logs() {
  for machine in "${!addresses[@]}"; do
    echo "-- $machine"
    on "$machine" "systemctl list-units --failed --no-legend; journalctl -q -o cat -n 12 -u 'meshgate-*'; true" ||
      tail "$machine.console"
  done
}
