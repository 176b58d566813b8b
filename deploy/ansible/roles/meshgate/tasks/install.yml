- name: Choose the packages
  ansible.builtin.set_fact:
    meshgate_packages: >-
      {{ ['meshgate'] + (['meshgate-control'] if meshgate_is_control else [])
                      + (['meshgate-agent'] if meshgate_agent_role else []) }}

- name: Install them from apt
  ansible.builtin.apt:
    name: "{{ meshgate_packages }}"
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

    - name: Install the files
      ansible.builtin.apt:
        deb: /var/cache/apt/{{ item }}.deb
      loop: "{{ meshgate_packages }}"

- name: Make the folder
  ansible.builtin.file:
    path: /etc/meshgate
    state: directory
    mode: "0755"

- name: Write the settings
  ansible.builtin.lineinfile:
    path: /etc/meshgate/meshgate.env
    create: true
    mode: "0644"
    regexp: ^{{ item.key }}=
    line: '{{ item.key }}="{{ item.value }}"'
  loop: "{{ meshgate_settings | dict2items }}"
