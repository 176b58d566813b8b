- name: Look for the image, and for the one in use
  ansible.builtin.command:
    argv: [docker, image, inspect, --format, "{{ '{{.Id}}' }}", "{{ item }}"]
  loop: ["{{ meshgate_image }}", "localhost/meshgate:current"]
  register: meshgate_images
  changed_when: false
  failed_when: false
  check_mode: false

- name: Pull it
  ansible.builtin.command:
    argv: [docker, pull, "{{ meshgate_image }}"]
  changed_when: true
  when: meshgate_images.results[0].rc != 0

# The tag comes last, so that a run that was interrupted does both again.
- name: Install its scripts, and choose it for new containers
  ansible.builtin.command: docker {{ item }}
  loop:
    - >-
      run --rm --network none --volume /usr/local:/mnt --entrypoint cp {{ meshgate_image | quote }}
      -r --remove-destination /usr/share/meshgate/machine/. /mnt
    - tag {{ meshgate_image | quote }} localhost/meshgate:current
  changed_when: true
  when: meshgate_images.results[0].rc != 0 or meshgate_images.results[0].stdout != meshgate_images.results[1].stdout
