- name: Look for credentials, and for a join that was interrupted
  ansible.builtin.find:
    paths: /etc/meshgate
    file_type: any
    patterns: "{{ meshgate_folders + ['joining'] }}"
  register: meshgate_present

- name: Join
  when: meshgate_present.matched == 0 or '/etc/meshgate/joining' in meshgate_present.files | map(attribute='path')
  block:
    # All tokens are made before the first is used, which takes a while in a large fleet.
    - name: Make a token for this machine alone
      ansible.builtin.command:
        argv: "{{ ['meshgate', 'token', meshgate_own_flags[1], '--minutes', '120'] + meshgate_token_flags }}"
      delegate_to: "{{ meshgate_founder }}"
      register: meshgate_token
      changed_when: false
      failed_when: false
      no_log: true
      # sshd takes ten sessions on a connection.
      throttle: 8

    - name: Stop if there is none
      ansible.builtin.fail:
        msg: "{{ meshgate_token.stderr }}"
      when: meshgate_token.rc != 0

    - name: Join with it
      ansible.builtin.command:
        argv: "{{ ['meshgate', 'join', '-'] + meshgate_own_flags }}"
        stdin: "{{ meshgate_token.stdout }}"
      register: meshgate_joined
      changed_when: true
      failed_when: false
      no_log: true

    - name: Stop if that has failed
      ansible.builtin.fail:
        msg: "{{ meshgate_joined.stderr }}"
      when: meshgate_joined.rc != 0

- name: Start its containers
  ansible.builtin.import_tasks: containers.yml
