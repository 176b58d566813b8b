# ansible-playbook -i inventory.yml site.yml
- name: Install Meshgate
  hosts: meshgate_control:meshgate_gateways:meshgate_hosts
  become: true
  gather_facts: false
  roles: [meshgate]
