# ansible-playbook -i inventory.yml site.yml
# To log in as root on machines without sudo, add -e ansible_become=false.
- name: Install Meshgate
  hosts: meshgate_control:meshgate_gateways:meshgate_hosts
  become: true
  gather_facts: false
  roles: [meshgate]
