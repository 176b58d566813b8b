# libvirtd and nova-compute on each hypervisor, with private copies of their usual folders.
for HOST in $HYPERVISORS; do
  ADDRESS=$(address_of "$HOST") HOST_UUID=$(</proc/sys/kernel/random/uuid)
  export HOST ADDRESS HOST_UUID
  for folder in /etc/{libvirt,meshgate} /run/libvirt /var/{cache,lib,log}/libvirt /var/lib/nova; do
    mkdir -p "$folder" "$HOST$folder"
    on "$HOST" mount --bind "$STATE/$HOST$folder" "$folder"
  done
  mkdir "$HOST/var/lib/nova/instances"
  render libvirtd.conf "$HOST/etc/libvirt"
  render qemu.conf "$HOST/etc/libvirt"
  render nova-compute.conf "$HOST"
  render meshgate.env "$HOST/etc/meshgate"
  for hook in daemon qemu; do
    install -D "$HERE/../../deploy/libvirt/meshgate" "$HOST/etc/libvirt/hooks/$hook.d/meshgate"
  done

  daemon start "$HOST.libvirtd" on "$HOST" libvirtd --listen --pid-file /run/libvirt/libvirtd.pid
  eventually on "$HOST" virsh version
  daemon start "$HOST.nova-compute" on "$HOST" nova-compute \
    --config-file "$STATE/nova/nova.conf" --config-file "$STATE/$HOST/nova-compute.conf"
done

all_are_known() {
  nova-manage --config-file nova/nova.conf cell_v2 discover_hosts
  [[ $(openstack hypervisor list --format value | wc -l) = $(wc -w <<<"$HYPERVISORS") ]]
}
eventually all_are_known
