# OpenStack's control plane, on the controller. To add a service, give it a database, a file in
# etc/ and a line here, and an endpoint in identity.py.
export DATABASE=mysql+pymysql://root@$CONTROLLER
export SERVICE_ACCOUNT="auth_type = password
auth_url = $OS_AUTH_URL
username = nova
password = $PASSWORD
project_name = service
user_domain_name = Default
project_domain_name = Default"
export CHECK_TOKENS="$SERVICE_ACCOUNT
interface = public
www_authenticate_uri = $OS_AUTH_URL
memcached_servers = $CONTROLLER:11211"

render rabbitmq.conf rabbitmq
render keystone.conf keystone
render placement.conf placement
render glance-api.conf glance
render nova.conf nova
cp "$VENV/etc/nova/api-paste.ini" nova/
render heat.conf heat

daemon start memcached memcached --user nobody --listen "127.0.0.1,$CONTROLLER"
queue=$STATE/rabbitmq
daemon start rabbitmq env HOME="$queue" RABBITMQ_{MNESIA,LOG}_BASE="$queue" RABBITMQ_LOGS=- \
  RABBITMQ_CONFIG_FILE="$queue/rabbitmq.conf" RABBITMQ_ENABLED_PLUGINS_FILE="$queue/plugins" \
  RABBITMQ_NODENAME=rabbit@localhost /usr/lib/rabbitmq/bin/rabbitmq-server

database=(--no-defaults --user=root --datadir="$STATE/mariadb")
mariadb-install-db "${database[@]}" --skip-test-db
daemon start mariadb mariadbd "${database[@]}" --socket=/run/lab/mariadb --skip-grant-tables \
  --character-set-server=utf8 --max-connections=500 \
  --innodb-flush-method=nosync --innodb-flush-log-at-trx-commit=0
for name in keystone glance placement nova nova_api nova_cell0 heat; do
  eventually mariadb --socket /run/lab/mariadb --execute "create database $name"
done

# serve NAME PORT MODULE [UWSGI FLAG...]
serve() {
  daemon start "$1" env "OS_${1^^}_CONFIG_DIR=$STATE/$1" pyuwsgi --virtualenv "$VENV" \
    --http-socket "$CONTROLLER:$2" --module "$3:application" --master --lazy-apps --need-app --threads 4 \
    --buffer-size 65535 --add-header 'Connection: close' "${@:4}"
}

start_keystone() {
  local manage=(keystone-manage --config-file keystone/keystone.conf)
  "${manage[@]}" db_sync
  "${manage[@]}" fernet_setup --keystone-user root --keystone-group root
  "${manage[@]}" credential_setup --keystone-user root --keystone-group root
  "${manage[@]}" bootstrap --bootstrap-password "$PASSWORD" --bootstrap-region-id RegionOne \
    --bootstrap-{public,internal,admin}-url="$OS_AUTH_URL"
  serve keystone 5000 keystone.wsgi.api --processes 2
  eventually curl --fail "$OS_AUTH_URL"
  python "$HERE/setup/identity.py"
}

start_glance_and_placement() {
  glance-manage --config-file glance/glance-api.conf db_sync
  serve glance 9292 glance.wsgi.api --http-chunked-input --http-auto-chunked --http-raw-body
  placement-manage --config-file placement/placement.conf db sync
  serve placement 8778 placement.wsgi.api
  eventually curl --fail "http://$CONTROLLER:8778"
}

prepare_nova() {
  local manage=(nova-manage --config-file nova/nova.conf)
  "${manage[@]}" api_db sync
  "${manage[@]}" cell_v2 map_cell0
  "${manage[@]}" cell_v2 create_cell --name cell1
  "${manage[@]}" db sync
}

prepare_heat() { heat-manage --config-file heat/heat.conf db_sync; }

jobs=()
for job in start_keystone start_glance_and_placement prepare_nova prepare_heat; do
  $job &
  jobs+=($!)
done
for job in "${jobs[@]}"; do wait "$job"; done

serve nova 8774 nova.wsgi.osapi_compute
OS_NOVA_CONFIG_DIR=$STATE/nova serve metadata 8775 nova.wsgi.metadata
for name in nova-conductor nova-scheduler; do
  daemon start $name $name --config-file nova/nova.conf
done
serve heat 8004 heat.wsgi.api --pyargv "--config-file $STATE/heat/heat.conf"
daemon start heat-engine heat-engine --config-file heat/heat.conf
