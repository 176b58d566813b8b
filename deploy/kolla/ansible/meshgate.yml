# It must be beside Kolla-Ansible's site.yml, whose variables, filters and roles it uses. See docs/operating/installers.md.
- name: Learn the machines' names and addresses
  ansible.builtin.import_playbook: gather-facts.yml

- name: Install Meshgate
  hosts: meshgate_control:meshgate_gateways:meshgate_hosts
  become: true
  gather_facts: false
  roles: [meshgate-kolla]

- name: Put it behind HAProxy
  hosts: loadbalancer
  gather_facts: false
  tasks:
    - name: Add its front ends
      ansible.builtin.import_role:
        name: meshgate-kolla
        tasks_from: haproxy
      when: enable_haproxy | bool

- name: Put it in the catalog
  hosts: meshgate_control
  gather_facts: false
  tags: meshgate-catalog
  tasks:
    - name: Register its services and its account
      ansible.builtin.import_role:
        name: meshgate-kolla
        tasks_from: catalog
