# In a delegated task, ansible_host would be the other machine's.
- name: Work out what this machine is
  ansible.builtin.set_fact:
    meshgate_own_flags: [--name, "{{ meshgate_name }}", --address, "{{ meshgate_address }}"]
    meshgate_is_control: "{{ 'meshgate_control' in group_names }}"
    meshgate_takes_proxies: "{{ 'meshgate_hosts' in group_names and meshgate_proxies | int > 0 }}"
    meshgate_agent_role: >-
      {{ 'gateway' if 'meshgate_gateways' in group_names else 'host' if 'meshgate_hosts' in group_names else '' }}

- name: Install the programs and the settings
  ansible.builtin.import_tasks: install.yml

- name: Start the control plane
  ansible.builtin.import_tasks: control.yml
  when: meshgate_is_control

- name: Join the hosts and gateways
  ansible.builtin.import_tasks: join.yml
  vars:
    meshgate_token_flags: [--role, "{{ meshgate_agent_role }}"]
    meshgate_folders: ["{{ meshgate_agent_role }}"]
  when: meshgate_agent_role != ''

- name: Let hosts take the proxies of web load balancers
  ansible.builtin.import_tasks: web.yml
  when: meshgate_takes_proxies
