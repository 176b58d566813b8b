- name: Check that nothing is in the way
  ansible.builtin.assert:
    that: item.holds
    fail_msg: "{{ item.advice }}"
    quiet: true
  any_errors_fatal: true
  loop_control:
    label: "{{ item.advice }}"
  loop:
    - holds: "{{ kolla_action in ['deploy', 'reconfigure', 'upgrade'] }}"
      advice: Run this playbook with `kolla-ansible deploy`.
    - holds: "{{ kolla_container_engine == 'docker' }}"
      advice: This role needs Docker.
    - holds: "{{ not enable_neutron | bool }}"
      advice: Set enable_neutron to false.
    - holds: "{{ not (enable_etcd | bool and 'etcd' in group_names and 'meshgate_control' in group_names) }}"
      advice: Kolla's etcd has the ports of Meshgate's store. Give them different machines.
    - holds: "{{ not ('meshgate_gateways' in group_names and 'meshgate_hosts' in group_names) }}"
      advice: No machine can be in both meshgate_gateways and meshgate_hosts.
    - holds: "{{ groups.meshgate_gateways | length > 0 }}"
      advice: List the gateways in the group meshgate_gateways.
    - holds: "{{ not ('meshgate_gateways' in group_names and 'loadbalancer' in group_names and kolla_external_vip_address != kolla_internal_vip_address) }}"
      advice: A gateway drops guests' calls to its own addresses, and so to the external VIP. Take it out of the group loadbalancer.
    - holds: "{{ nova_libvirt_extra_volumes | default([]) | select('match', '/etc/libvirt/hooks:') | list != [] }}"
      advice: Without libvirt's hook no VM boots. Give nova_libvirt_extra_volumes the volumes in deploy/kolla/globals.yml.

# The founder reads these of the other control machines, which --limit may have left out.
- name: Give the machines Nova's names for them, and the addresses of Kolla's API network
  ansible.builtin.set_fact:
    meshgate_name: "{{ hostvars[item].ansible_facts.nodename }}"
    meshgate_address: "{{ 'api' | kolla_address(item) }}"
  delegate_to: "{{ item }}"
  delegate_facts: true
  loop: "{{ groups.meshgate_control | union(ansible_play_hosts) }}"
  run_once: true

- name: Give the API servers what they need for Keystone and Nova
  when: "'meshgate_control' in group_names"
  block:
    - name: Make the folder
      ansible.builtin.file:
        path: /etc/meshgate
        state: directory
        mode: "0755"

    - name: Write the files
      ansible.builtin.copy:
        dest: /etc/meshgate/{{ item.key }}
        content: "{{ item.value }}"
        # The image's user `meshgate`.
        owner: "42690"
        mode: "0600"
      no_log: true
      loop: "{{ meshgate_files | dict2items | selectattr('value') | list }}"
      vars:
        meshgate_files:
          metadata-secret: "{{ metadata_secret }}"
          authorities.pem: "{{ lookup('ansible.builtin.file', meshgate_authorities) if meshgate_authorities else '' }}"
          nova.toml: |
            auth_url = "{{ keystone_internal_url }}/v3"
            name = {{ neutron_keystone_user | to_json }}
            password = {{ neutron_keystone_password | to_json }}
            project = "service"

- name: Look for libvirt's hook
  ansible.builtin.stat:
    path: /etc/libvirt/hooks/qemu.d/meshgate
  register: meshgate_hook

- name: Found the cloud, and join the machines
  ansible.builtin.include_role:
    name: meshgate
  vars:
    meshgate_settings: >-
      {{ (meshgate_control_settings if 'meshgate_control' in group_names else {}) | combine(meshgate_agent_settings)
         | dict2items | selectattr('value') | items2dict | combine(meshgate_more_settings) }}
    meshgate_one_address: "{{ '/128' if ':' in meshgate_address else '/32' }}"
    meshgate_control_settings:
      SSL_CERT_FILE: "{{ '/etc/meshgate/authorities.pem' if meshgate_authorities else '' }}"
      API_FLAGS: >-
        --keystone-url {{ keystone_internal_url }}/v3
        --nova-url {{ nova_internal_base_endpoint }}/v2.1 --nova-auth /etc/meshgate/nova.toml
        --metadata-listen {{ meshgate_address | put_address_in_context('url') }}:9698
        --nova-metadata-url {{ nova_internal_fqdn | kolla_url(internal_protocol, nova_metadata_port) }}
        --nova-metadata-secret /etc/meshgate/metadata-secret
        --trusted-proxies {{ kolla_internal_vip_address }}{{ meshgate_one_address }}
        {%- for it in groups.loadbalancer %},{{ 'api' | kolla_address(it) }}{{ meshgate_one_address }}{% endfor %}
        {{ meshgate_api_flags }}
    meshgate_agent_settings:
      HOST_FLAGS: "{{ meshgate_host_flags }}"
      GATEWAY_FLAGS: "{{ meshgate_gateway_flags }}"
      PROXY_FLAGS: >-
        --metadata-servers {% for it in groups.meshgate_control -%}
        {{ hostvars[it].meshgate_address | put_address_in_context('url') }}:9698{{ '' if loop.last else ',' }}
        {%- endfor %}
        {{ '--dns-forwarders ' + meshgate_dns_forwarders | join(',') if meshgate_dns_forwarders else '' }}
        {{ meshgate_proxy_flags }}

# Its guests are in the machine's PID namespace, and go on running.
- name: Restart libvirt, so that it finds the hook
  kolla_container:
    common_options: "{{ docker_common_options }}"
    name: nova_libvirt
    action: restart_container
  tags: meshgate-restarts
  when: "'meshgate_hosts' in group_names and not meshgate_hook.stat.exists"
