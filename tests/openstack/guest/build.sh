# build.sh DIR: makes a guest that boots in seconds without KVM. It is Debian's cloud kernel, an
# initramfs of BusyBox, and an empty disk, which Nova insists on.
set -euo pipefail
source=$(dirname "$(realpath "$0")")
rm -rf "$1"
mkdir -p "$1"/{unpacked,root/{bin,dev,etc,modules,proc,sys}}
cd "$1"

kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
apt-get download busybox-static "$kernel"
for package in *.deb; do dpkg --extract "$package" unpacked; done

cp unpacked/boot/vmlinuz-* kernel
cp unpacked/bin/busybox root/bin/
install "$source"/{init,dhcp-event} root/
# The numbers give the order in which they load.
number=10
for module in virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover \
  net_failover virtio_net; do
  cp "$(find unpacked -name $module.ko)" "root/modules/$((number++))-$module.ko"
done
(cd root && find . | cpio --quiet --create --format newc) >initramfs
qemu-img create -f qcow2 disk.qcow2 16M
rm -r unpacked root ./*.deb
