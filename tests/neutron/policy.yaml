# Meshgate allows these to a member or an admin, so that their values can be compared too.
"create_port:binding:profile": "role:admin"
"update_port:binding:profile": "role:admin"
"update_port:mac_address": "role:member"
"create_router:external_gateway_info:enable_snat": "role:member"
"update_router:external_gateway_info:enable_snat": "role:member"
"create_router:external_gateway_info:external_fixed_ips": "role:member"
"update_router:external_gateway_info:external_fixed_ips": "role:member"
"create_floatingip:floating_ip_address": "role:member"
