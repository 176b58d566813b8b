- name: See how far the founding has come
  ansible.builtin.find:
    paths: /etc/meshgate
    patterns: [founding, secret]
  register: meshgate_founding
  when: inventory_hostname == meshgate_founder

- name: Decide whether to found the cloud
  ansible.builtin.set_fact:
    meshgate_founds: >-
      {{ inventory_hostname == meshgate_founder
         and meshgate_founding.files | map(attribute='path') | list != ['/etc/meshgate/secret'] }}

- name: Look for a cloud on the other control machines
  ansible.builtin.find:
    paths: /etc/meshgate
    file_type: directory
    patterns: [store, relay, api]
  delegate_to: "{{ item }}"
  loop: "{{ groups.meshgate_control }}"
  register: meshgate_others
  when: meshgate_founds and meshgate_founding.matched == 0

- name: Stop if the founder has only lost its disk
  ansible.builtin.fail:
    msg: The cloud exists, and meshgate_founder lacks its secret. See "Replacing a control machine".
  any_errors_fatal: true
  when: meshgate_others.results | selectattr('matched', 'defined') | selectattr('matched') | list != []

- name: Begin to found it
  ansible.builtin.command:
    argv: "{{ meshgate_command + meshgate_found_flags + ['--no-wait'] }}"
  vars:
    meshgate_command:
      - meshgate
      - found
      - --name={{ meshgate_name }}
      - --protect={{ meshgate_protect | join(',') }}
      - --public-pool={{ meshgate_public_pool }}
      - >-
        --control={% for machine in groups.meshgate_control -%}
        {{ hostvars[machine].meshgate_name | default(machine) }}=
        {{- hostvars[machine].meshgate_address | default(hostvars[machine].ansible_host) }}
        {{- '' if loop.last else ',' }}
        {%- endfor %}
  register: meshgate_begun
  changed_when: true
  failed_when: false
  # It prints tokens.
  no_log: true
  when: meshgate_founds

- name: Stop if that has failed
  ansible.builtin.fail:
    msg: "{{ meshgate_begun.stderr }}"
  any_errors_fatal: true
  when: meshgate_founds and meshgate_begun.rc != 0

- name: Start the founder's containers
  ansible.builtin.import_tasks: containers.yml
  when: inventory_hostname == meshgate_founder

- name: Join the other control machines
  ansible.builtin.import_tasks: join.yml
  vars:
    meshgate_token_flags: [--role, control]
    meshgate_folders: [store, relay, api]
  when: inventory_hostname != meshgate_founder

- name: Found the cloud, now that the store can start
  ansible.builtin.command:
    argv: "{{ meshgate_begun.cmd[:-1] }}"
  timeout: 300
  changed_when: true
  no_log: true
  any_errors_fatal: true
  when: meshgate_founds
