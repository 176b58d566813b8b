"""Keystone's projects, users and catalog."""

import os

import openstack

USERS = {  # name: project, roles
    "nova": ("service", ["admin", "service"]),
    "meshgate": ("service", ["admin", "service"]),
    "demo": ("demo", ["member"]),
}
ENDPOINTS = {
    "compute": "8774/v2.1",
    "image": "9292",
    "load-balancer": "9696/load-balancer",
    "network": "9696",
    "orchestration": "8004/v1/%(project_id)s",
    "placement": "8778",
}

identity = openstack.connect().identity
for name, (project, roles) in USERS.items():
    project = identity.find_project(project) or identity.create_project(name=project)
    user = identity.create_user(name=name, password=os.environ["PASSWORD"])
    for role in roles:
        identity.assign_project_role_to_user(project, user, identity.find_role(role))

for kind, place in ENDPOINTS.items():
    service = identity.create_service(type=kind, name=kind)
    url = f"http://{os.environ['CONTROLLER']}:{place}"
    for interface in ("public", "internal"):
        identity.create_endpoint(
            service_id=service.id, interface=interface, url=url, region_id="RegionOne"
        )
