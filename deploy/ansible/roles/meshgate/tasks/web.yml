- name: Start the supervisor's unit
  ansible.builtin.systemd:
    name: meshgate-web
    enabled: true
    state: started
  when: meshgate_image == ''

- name: Start the supervisor's container
  ansible.builtin.command: meshgate-container start web
  register: meshgate_started
  changed_when: meshgate_started.stdout != ''
  when: meshgate_image != ''

- name: Mark the host
  ansible.builtin.command:
    argv: [meshgate, proxies, "{{ meshgate_proxies }}", "{{ meshgate_own_flags[1] }}"]
  delegate_to: "{{ meshgate_founder }}"
  changed_when: false
  throttle: 8
