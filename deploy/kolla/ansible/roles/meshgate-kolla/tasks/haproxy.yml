- name: Read the authority behind the API servers' certificates
  become: true
  ansible.builtin.slurp:
    src: /etc/meshgate/ca.pem
  delegate_to: "{{ groups.meshgate_control[0] }}"
  register: meshgate_authority

# The container gets this whole folder, and HAProxy reads only its *.cfg.
- name: Give it to HAProxy
  become: true
  ansible.builtin.copy:
    dest: "{{ node_config_directory }}/haproxy/services.d/meshgate-ca.pem"
    content: "{{ meshgate_authority.content | b64decode }}"
    mode: "0660"

- name: Serve the API where Kolla would serve Neutron's
  ansible.builtin.include_role:
    name: haproxy-config
  vars:
    project_name: meshgate
    project_services:
      meshgate:
        enabled: true
        group: meshgate_control
        haproxy:
          meshgate_internal: "{{ meshgate_front_end | combine({'port': neutron_server_port}) }}"
          meshgate_public: >-
            {{ meshgate_front_end | combine({'port': neutron_server_public_port, 'external': true, 'external_fqdn': neutron_external_fqdn}) }}
    meshgate_front_end:
      enabled: true
      mode: http
      backend_http_extra:
        - option httpchk GET /healthz
        # Links in answers begin with https:// unless this says otherwise.
        - http-request set-header X-Forwarded-Proto http unless { ssl_fc }
      custom_member_list: "{{ meshgate_servers.strip().splitlines() }}"
    meshgate_servers: |
      {% for it in groups.meshgate_control %}
      server {{ it }} {{ 'api' | kolla_address(it) | put_address_in_context('url') }}:9696 ssl verify required ca-file /etc/haproxy/services.d/meshgate-ca.pem check port 9703
      {% endfor %}

- name: Restart HAProxy if that has changed
  ansible.builtin.include_role:
    name: loadbalancer
    tasks_from: check-containers
    apply:
      tags: meshgate-restarts
  tags: meshgate-restarts
