- name: Install the packages
  ansible.builtin.import_tasks: packages.yml
  when: meshgate_image == ''

- name: Install the image
  ansible.builtin.import_tasks: image.yml
  when: meshgate_image != ''

- name: Make the folder
  ansible.builtin.file:
    path: /etc/meshgate
    state: directory
    mode: "0755"

- name: Read the settings
  ansible.builtin.command:
    cmd: cat /etc/meshgate/meshgate.env
    removes: /etc/meshgate/meshgate.env
  register: meshgate_before
  changed_when: false
  check_mode: false

- name: Give the store's members the word in advance
  ansible.builtin.lineinfile:
    path: /etc/meshgate/meshgate.env
    create: true
    mode: "0644"
    regexp: ^MESHGATE_AUTO_GIVE_UP=
    line: MESHGATE_AUTO_GIVE_UP=yes
    state: "{{ 'present' if meshgate_auto_give_up | bool else 'absent' }}"
  when: "'meshgate_control' in group_names"

# What `found` has put among a role's flags stays, unless the new value has that flag too.
- name: Write the settings
  ansible.builtin.lineinfile:
    path: /etc/meshgate/meshgate.env
    create: true
    mode: "0644"
    regexp: ^{{ item.key }}=
    line: '{{ item.key }}="{{ item.value }}{{ meshgate_kept }}"'
  vars:
    meshgate_old: "{{ meshgate_before.stdout_lines | select('match', item.key + '=') | join(' ') }}"
    meshgate_kept: >-
      {% for flag, value in meshgate_old | regex_findall('(--underlay-mtu|--dns-forwarders)[ =]([][0-9A-Za-z.:,]+)')
      if flag not in item.value | string %} {{ flag }} {{ value }}{% endfor %}
  loop: "{{ meshgate_settings | dict2items }}"
