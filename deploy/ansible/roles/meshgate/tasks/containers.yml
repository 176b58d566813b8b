- name: Start those that do not run
  ansible.builtin.command: meshgate-container start
  register: meshgate_started
  changed_when: meshgate_started.stdout != ''
  when: meshgate_image != ''
