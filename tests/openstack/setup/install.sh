# Installs what the lab needs, on Debian 12. Each part is skipped if its inputs have not changed.
set -euo pipefail
mkdir -p "$MESHGATE_LAB"
cd "$MESHGATE_LAB"

packages=(cpio curl dnsmasq-base gcc gettext-base iproute2 iputils-ping libvirt-clients libvirt-daemon
  libvirt-daemon-driver-qemu libvirt-dev mariadb-server memcached mmdebstrap nftables openssh-client pkg-config procps
  python3-dev python3-venv qemu-system-x86 qemu-utils rabbitmq-server rsync tcpdump)

# once NAME INPUT...: runs install_NAME, unless it has succeeded with these same files.
once() {
  local digest
  digest=$(cat "${@:2}" | sha256sum)
  [[ -f $1.installed && $(<"$1.installed") = "$digest" ]] && return
  echo "lab: installing $1; the log is $PWD/install-$1.log"
  "install_$1" &>"install-$1.log"
  echo "$digest" >"$1.installed"
}

install_packages() {
  apt-get update
  DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install --yes \
    --no-install-recommends "${packages[@]}"
  # libvirtd looks this user up, although the lab runs QEMU as root.
  id libvirt-qemu || useradd --system --user-group libvirt-qemu
}

install_openstack() {
  python3 -m venv venv
  venv/bin/pip install --requirement "$HERE/requirements.txt"
}

# The QEMU tests' guest, which boots in seconds without KVM, and the disk that Nova insists on.
install_guest() {
  "$HERE/../qemu/image" guest "$HERE/setup/guest-init"
  qemu-img create -f qcow2 guest/disk.qcow2 16M
}

install_debian() { "$HERE/setup/cloud-image" "$PWD/debian"; }

once packages <(echo "${packages[@]}")
once openstack "$HERE/requirements.txt"
once guest "$HERE"/../qemu/* "$HERE/setup/guest-init"
once debian "$HERE/setup/cloud-image"
