# The machines are namespaces on one bridge: this controller, two hypervisors and a gateway.
mount -t tmpfs none /run
mount -t tmpfs none /dev/shm
mkdir /run/{lab,lock}
hostname controller
render hosts /run/lab
mount --bind /run/lab/hosts /etc/hosts

ip link set lo up
ip link add underlay up type bridge
ip address add "$CONTROLLER/16" dev underlay

for machine in $HYPERVISORS gateway-0; do
  # With a /sys of its own, Nova sees the devices of its own machine.
  daemon start "$machine.machine" unshare --net --mount --uts \
    sh -c "hostname $machine && mount -t sysfs none /sys && touch /run/lab/$machine.up && exec sleep infinity"
  eventually test -f "/run/lab/$machine.up"
  ip link add "$machine" up master underlay type veth peer eth0 netns "$(<"/run/lab/$machine.machine.pid")"
  on "$machine" ip -batch - <<END
link set lo up
link set eth0 up
address add $(address_of "$machine")/16 dev eth0
route add default via $CONTROLLER
END
done

ip link add physical up type bridge
ip address add "$PHYSICAL/24" dev physical
for host in $HYPERVISORS; do
  ip link add "$host-eth1" up master physical type veth peer eth1 netns "$(<"/run/lab/$host.machine.pid")"
  on "$host" ip link set eth1 addrgenmode none up
done

ip address add "$OUTSIDE/32" dev lo
ip route add "$PUBLIC_RANGE" via "$(address_of gateway-0)" src "$OUTSIDE"
