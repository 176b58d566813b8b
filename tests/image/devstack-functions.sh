# Stand-ins for what the plug-in uses of DevStack. There is no Keystone, Nova, libvirt or systemd.
# shellcheck disable=SC2034
set -u
HOST_IP=10.0.0.1 FLOATING_RANGE=172.24.4.0/24 REGION_NAME=RegionOne
SERVICE_PASSWORD=shared-with-nova SERVICE_PROJECT_NAME=service SERVICE_DOMAIN_NAME=Default
KEYSTONE_SERVICE_URI=http://$HOST_IP/identity NOVA_SERVICE_PROTOCOL=http NOVA_SERVICE_HOST=$HOST_IP
METADATA_SERVICE_PORT=8775 NOVA_CONF=/etc/nova/nova.conf

for name in {enable,disable,restart}_service is_service_enabled install_package async_wait iniset create_service_user get_or_create_{service,endpoint}; do
  eval "$name() { :; }"
done
sudo() { "$@"; }
run_process() { $2 >>"/var/log/$1.log" 2>&1 </dev/null & echo $! >"/run/$1.pid"; }
stop_process() { kill "$(<"/run/$1.pid")"; while [[ $(ps -o stat= -p "$(<"/run/$1.pid")") = [^Z]* ]]; do sleep 0.1; done; }
test_with_retry() { for _ in {1..240}; do $1 >/dev/null 2>&1 && return; sleep 0.5; done; $1; }
