# globals.yml has the variables that you must set, and the role `meshgate` has more.

# More flags for each API server, host, proxy and gateway, such as "--physical-network physnet1=eth1" for hosts.
meshgate_api_flags: ""
meshgate_host_flags: ""
meshgate_proxy_flags: ""
meshgate_gateway_flags: ""

# More lines of meshgate.env, such as {RELAYS: "10.0.0.1:9697,10.0.0.4:9697"}. Do not set meshgate_settings.
meshgate_more_settings: {}

# If Keystone's or Nova's certificate is not from a public authority: a PEM file on the machine that runs Ansible.
meshgate_authorities: ""

meshgate_dns_forwarders: []
