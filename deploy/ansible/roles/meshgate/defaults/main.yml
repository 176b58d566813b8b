# You must set meshgate_protect, a list, and meshgate_public_pool. See `meshgate found --help`.

# The machine's name, which for a host is the one that Nova knows, and its IP address on the underlay.
# Set these in the inventory, where the founder finds those of the other control machines.
meshgate_name: "{{ inventory_hostname }}"
meshgate_address: "{{ ansible_host }}"

# The control machine that founds the cloud, keeps its secret, and makes the tokens.
meshgate_founder: "{{ groups.meshgate_control[0] }}"

# More flags for `meshgate found`, such as [--underlay-mtu, "9000"]. They count only at the founding.
meshgate_found_flags: []

# Lines of meshgate.env, such as {PROXY_FLAGS: --dns-forwarders 192.0.2.53}. A change counts from a service's
# next restart, which the role leaves to you.
meshgate_settings: {}

# After a power cut that a store member does not survive, no VM talks until you run `meshgate give-up`. Set this if no
# member's disk is ever put back to a snapshot or a backup, and the members do that themselves. See docs/operating/power-cut.md.
meshgate_auto_give_up: false

# How many proxies of web load balancers a host takes. Set it for a few hosts in each zone. The role never lowers it to 0.
meshgate_proxies: 0

# The folder with the output of `make package`, on the machine that runs Ansible. If it is empty, the
# packages come from an apt repository that the machines know.
meshgate_package_dir: ""

# To run containers instead of packages: the image of `make image`, such as registry.example/meshgate:0.6.0.
# A machine that lacks it pulls it. The machines need Docker; see docs/operating/containers.md.
meshgate_image: ""
