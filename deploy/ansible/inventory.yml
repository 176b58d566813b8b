# An example. roles/meshgate/defaults/main.yml explains the variables.
all:
  vars:
    meshgate_protect: [10.0.0.0/16]
    meshgate_public_pool: 198.18.0.0/15
  children:
    meshgate_control:
      hosts:
        control-0: {ansible_host: 10.0.0.1}
        control-1: {ansible_host: 10.0.0.2}
        control-2: {ansible_host: 10.0.0.3}
    meshgate_gateways:
      hosts:
        gateway-0: {ansible_host: 10.0.2.1}
        gateway-1: {ansible_host: 10.0.2.2}
    meshgate_hosts:
      hosts:
        host-0: {ansible_host: 10.0.1.1}
        host-1: {ansible_host: 10.0.1.2, meshgate_proxies: 50}
