# Kolla has Nova log in as Neutron's user, whether or not Neutron is enabled. Meshgate calls Nova as that user too.
- name: Register with Keystone
  ansible.builtin.import_role:
    name: service-ks-register
  vars:
    project_name: meshgate
    service_ks_register_auth: "{{ openstack_auth }}"
    service_ks_register_users:
      - {user: "{{ neutron_keystone_user }}", password: "{{ neutron_keystone_password }}", project: service, role: admin}
    service_ks_register_user_roles:
      - {user: "{{ neutron_keystone_user }}", project: service, role: service}
    service_ks_register_services:
      - name: meshgate
        type: network
        description: Meshgate's networks
        endpoints:
          - {interface: public, url: "{{ neutron_public_endpoint }}"}
          - {interface: internal, url: "{{ neutron_internal_endpoint }}"}
      # An endpoint finds its service by name, so the names differ.
      - name: meshgate-load-balancer
        type: load-balancer
        description: Meshgate's load balancers
        enabled: "{{ not enable_octavia | bool }}"
        endpoints:
          - {interface: public, url: "{{ neutron_public_endpoint }}/load-balancer"}
          - {interface: internal, url: "{{ neutron_internal_endpoint }}/load-balancer"}
