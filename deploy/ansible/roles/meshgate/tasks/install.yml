- name: Choose the packages
  ansible.builtin.set_fact:
    meshgate_packages: >-
      {{ ['meshgate'] + (['meshgate-control'] if meshgate_is_control else [])
                      + (['meshgate-agent'] if meshgate_agent_role else []) }}

- name: Install them from apt
  ansible.builtin.apt:
    name: "{{ meshgate_packages }}"
    state: latest
  when: meshgate_package_dir == ''

- name: Install them from files
  when: meshgate_package_dir != ''
  block:
    - name: Copy the files
      ansible.builtin.copy:
        src: "{{ query('ansible.builtin.fileglob', meshgate_pattern) | first | default(meshgate_pattern) }}"
        dest: /var/cache/apt/{{ item }}.deb
        mode: "0644"
      vars:
        meshgate_pattern: "{{ meshgate_package_dir }}/{{ item }}_*.deb"
      loop: "{{ meshgate_packages }}"

    # They need each other at one version, and the apt module takes one file at a time.
    - name: Install the files
      ansible.builtin.command: >-
        apt-get install --yes --no-remove -o Dpkg::Options::=--force-confold -o DPkg::Lock::Timeout=60
        {% for name in meshgate_packages %}/var/cache/apt/{{ name }}.deb {% endfor %}
      environment:
        DEBIAN_FRONTEND: noninteractive
        LC_ALL: C
      register: meshgate_installed
      changed_when: "'Setting up' in meshgate_installed.stdout"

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
