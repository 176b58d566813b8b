# The Ansible role on one control machine, in a container. It needs what tests/packages/run needs, the output of
# `make package` in MG_PACKAGES, and that of tests/packages/image in MG_IMAGE.
#   newer:    the role runs again with newer packages. The control installs those with one call of apt first.
#   settings: it runs again with API_FLAGS in meshgate_settings, on an underlay of 1,400 bytes. The control sets RELAY_FLAGS.
#   first:    its first run has API_FLAGS in meshgate_settings. The control sets RELAY_FLAGS.
set -Eeuo pipefail
[[ $$ = 1 && -z $(ip route) ]]
what=$1 is_control=${2:-} project=$PWD work=$(mktemp -d)
packages=$(realpath "${MG_PACKAGES:-bin/packages}") image=$(realpath "${MG_IMAGE:-bin/debian.tar}")
cd "$work"
. "$project/tests/packages/machines.sh"
addresses=([control-0]=10.0.0.1)
trap remove_all EXIT
boot_all
printf '%s\n' '[meshgate_control]' 'control-0 ansible_host=10.0.0.1' '[meshgate_hosts]' '[meshgate_gateways]' >inventory

play() { # VARIABLES
  ANSIBLE_HOME=$work ANSIBLE_PIPELINING=1 ANSIBLE_PYTHON_INTERPRETER=auto_silent ansible-playbook -i inventory \
    --ssh-common-args "-F $work/ssh_config" "$project/deploy/ansible/site.yml" \
    -e "{meshgate_protect: [10.0.0.0/16], meshgate_public_pool: 198.18.0.0/15, ansible_become: false}" \
    -e "meshgate_package_dir=$packages" -e "{${1:-}}" </dev/null >play.log 2>&1
}
failure() { grep -m1 -E '^(fatal|failed)' play.log | cut -c1-400; }
holds() { echo "holds: $*"; exit 0; }
broken() { echo "BROKEN: $*"; exit 1; }
mtu() { on control-0 ". /etc/meshgate/openrc; openstack network create test -f value -c mtu"; }
setting='API_FLAGS: --usage-interval-s 60'
[[ ! $is_control ]] || setting='RELAY_FLAGS: ""'

case $what in
newer)
  play
  mkdir newer
  for package in "$packages"/meshgate{,-control}_*.deb; do
    version=$(dpkg-deb --field "$package" Version)
    rm -rf unpacked && dpkg-deb --raw-extract "$package" unpacked
    sed -i "s/$version/$version.1/" unpacked/DEBIAN/control
    dpkg-deb --root-owner-group -Znone --build unpacked newer >/dev/null
  done
  [[ ! $is_control ]] || tar -cC newer . | on control-0 'cd /srv && tar -xm && apt-get install -y ./*.deb' >/dev/null
  play "meshgate_package_dir: $work/newer" || broken "the role fails: $(failure)"
  holds "the role ends well, with $(on control-0 "dpkg-query -W 'meshgate*'" | xargs)"
  ;;
settings)
  flags='meshgate_found_flags: [--underlay-mtu, "1400"]'
  play "$flags"
  before=$(mtu)
  play "$flags, meshgate_settings: {$setting}"
  on control-0 systemctl restart meshgate-api
  eventually mtu
  after=$(mtu)
  [[ $after = "$before" ]] || broken "new networks had an MTU of $before, and now have $after"
  holds "new networks still have an MTU of $after"
  ;;
first)
  play "meshgate_settings: {$setting}" || broken "the role fails: $(failure)"
  holds "the role founds the cloud"
  ;;
esac
