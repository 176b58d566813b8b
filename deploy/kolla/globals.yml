# Install as /etc/kolla/globals.d/meshgate.yml. See docs/operating/installers.md.

# The image of `make image`, in your registry.
meshgate_image: localhost/meshgate:0.6.0
# Every network of the underlay and the control plane. No tenant can reach them.
meshgate_protect: [10.0.0.0/16]
# Your range of public addresses.
meshgate_public_pool: 198.18.0.0/15
# The name servers that answer guests' queries for outside names.
meshgate_dns_forwarders: []
# After a power cut that a store member does not survive, no VM talks until you run `meshgate give-up`. Set this if no
# member's disk is ever put back to a snapshot or a backup, and the members do that themselves. See docs/operating/power-cut.md.
meshgate_auto_give_up: false

# This turns off Open vSwitch and OVN too.
enable_neutron: false
# libvirt's hook, its program, and the machine's name.
nova_libvirt_extra_volumes:
  - /etc/libvirt/hooks:/etc/libvirt/hooks:ro
  - /usr/local/lib/meshgate:/usr/local/lib/meshgate:ro
  - /etc/meshgate:/etc/meshgate:ro
  - /var/lib/meshgate-host:/var/lib/meshgate-host:ro
