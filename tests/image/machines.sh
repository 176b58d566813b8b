# Machines that are namespaces, on a bridge of this network namespace, which is also their border router.
# Each sees this machine's programs, with its own /etc, /usr/local, /run and /var, and stand-ins for docker and ssh.

declare -A addresses=(
  [control-0]=10.0.0.1 [control-1]=10.0.0.2 [control-2]=10.0.0.3
  [host-0]=10.0.1.1 [host-1]=10.0.1.2 [gateway-0]=10.0.2.1 [gateway-1]=10.0.2.2
)
router=10.0.0.254 outside=203.0.113.10
export MACHINES=$work UNPACKED_IMAGES=$work/images

on() { "$here/ssh" "$1" "set -e; ${*:2}"; }

boot() { # NAME
  mkdir -p "$1"/{etc,local}/{upper,work} "$1/home"
  unshare --net --mount --uts sh -ec "hostname $1
    mount -t overlay -o lowerdir=/etc,upperdir=$1/etc/upper,workdir=$1/etc/work none /etc
    mount -t overlay -o lowerdir=/usr/local,upperdir=$1/local/upper,workdir=$1/local/work none /usr/local
    for folder in /run /var/lib /var/log; do mount -t tmpfs -o mode=755 none \$folder; done
    rm -rf /etc/meshgate /etc/libvirt/hooks
    install $here/docker $here/ssh /usr/local/bin
    echo \$\$ >$1/pid; exec sleep infinity" &
  eventually test -s "$1/pid"
  ip link add "$1" up master underlay type veth peer eth0 netns "$(<"$1/pid")"
  on "$1" "ip link set lo up; ip link set eth0 up; ip address add ${addresses[$1]}/16 dev eth0; ip route add default via $router"
  ln -s "$archive" "$1/home/meshgate-image.tar"
}

boot_all() {
  mkdir -p images/scratch
  ip link set lo up
  ip link add underlay up address 52:54:00:00:00:01 type bridge
  ip address add $router/16 dev underlay
  ip address add $outside/32 dev lo
  for machine in "${!addresses[@]}"; do boot "$machine"; done
}

show_logs() {
  for machine in "${!addresses[@]}"; do
    echo "-- $machine"
    on "$machine" 'tail -v -n 4 /var/lib/docker/containers/*/log' || true
  done
}
