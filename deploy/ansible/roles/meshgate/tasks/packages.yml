- name: Choose the packages
  ansible.builtin.set_fact:
    meshgate_packages: >-
      {{ ['meshgate'] + (['meshgate-control'] if meshgate_is_control else [])
                      + (['meshgate-agent'] if meshgate_agent_role else [])
                      + (['meshgate-web'] if meshgate_takes_proxies else []) }}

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
