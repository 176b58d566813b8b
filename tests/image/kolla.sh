# Installs by the playbook for Kolla-Ansible, whose virtual environment is KOLLA. Nothing of OpenStack runs, so the
# tasks that need Keystone or Kolla's containers are left out.

install_by_kolla() {
  local venv=${KOLLA:?give KOLLA} machine
  for machine in "${!addresses[@]}"; do on "$machine" 'docker load --input meshgate-image.tar; mkdir -p /etc/kolla/haproxy/services.d'; done
  # What the guide changes on the machine that deploys is changed in this namespace alone.
  mkdir -p {etc,venv}/{upper,work}
  mount -t overlay -o lowerdir=/etc,upperdir=etc/upper,workdir=etc/work none /etc
  mount -t overlay -o "lowerdir=$venv,upperdir=venv/upper,workdir=venv/work" none "$venv"
  rm -rf /etc/kolla && mkdir /etc/kolla
  printf '%s\n' 'network_interface: eth0' "kolla_internal_vip_address: $router" "ansible_python_interpreter: $venv/bin/python" >/etc/kolla/globals.yml
  printf '%s\n' 'metadata_secret: shared-with-nova' "neutron_keystone_password: 'a\"b'" >/etc/kolla/passwords.yml
  awk '/^\[/ { group = $0; print; next } group ~ /:children/' "$venv/share/kolla-ansible/ansible/inventory/multinode" |
    sed 's/^\[control\]/&\ncontrol-[0:2]/; s/^\[network\]/&\ngateway-[0:1]/; s/^\[compute\]/&\nhost-[0:1]/' >inventory
  deployer() (
    cd "$project"
    export VIRTUAL_ENV=$venv PATH=$venv/bin:$PATH INVENTORY=$work/inventory ANSIBLE_HOME=$work/ansible ANSIBLE_FORKS=7
    export ANSIBLE_SSH_EXECUTABLE=$here/ssh ANSIBLE_PIPELINING=1 ANSIBLE_SSH_TRANSFER_METHOD=piped
    export ANSIBLE_BECOME_METHOD=su
    bash -ec "$1" </dev/null >"$work/play.log" 2>&1 || { tail -n 40 "$work/play.log"; false; }
    sed -n '/PLAY RECAP/,$p' "$work/play.log"
  )
  deployer "$(page installers Kolla-Ansible 2)"
  sed -i "s/^meshgate_dns_forwarders: .*/meshgate_dns_forwarders: [$router]/" /etc/kolla/globals.d/meshgate.yml
  deploy() { deployer "$(page installers Kolla-Ansible 5) --skip-tags meshgate-catalog,meshgate-restarts"; }
  deploy
  [[ $(deploy | grep -c 'changed=0') = 7 ]]

  step "HAProxy serves the API from the playbook's configuration"
  mkdir -p /etc/haproxy
  on gateway-0 tar -cC /etc/kolla/haproxy services.d | tar -xC /etc/haproxy
  printf '%s\n' defaults 'timeout connect 1m' 'timeout client 1m' 'timeout server 1m' >haproxy.cfg
  haproxy -f haproxy.cfg -f /etc/haproxy/services.d &
  eventually says "\"http://$router:9696/v2.0/\"" curl -s "http://$router:9696/"
}
