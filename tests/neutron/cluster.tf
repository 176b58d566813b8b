# The networking of a Kubernetes cluster, as installers make it, and values that must read back as written.

terraform {
  required_providers {
    openstack = { source = "terraform-provider-openstack/openstack" }
  }
}

data "openstack_networking_network_v2" "public" {
  name = "public"
}

resource "openstack_networking_network_v2" "nodes" {
  name                  = "nodes"
  port_security_enabled = true
  tags                  = ["a,b", "É"]
}

resource "openstack_networking_subnet_v2" "nodes" {
  network_id      = openstack_networking_network_v2.nodes.id
  cidr            = "10.0.0.0/24"
  dns_nameservers = []
}

resource "openstack_networking_router_v2" "edge" {
  external_network_id = data.openstack_networking_network_v2.public.id
}

resource "openstack_networking_router_interface_v2" "nodes" {
  router_id = openstack_networking_router_v2.edge.id
  subnet_id = openstack_networking_subnet_v2.nodes.id
}

resource "openstack_networking_secgroup_v2" "nodes" {
  name                 = "nodes"
  delete_default_rules = true
}

resource "openstack_networking_secgroup_v2" "open" {
  name = "open"
}

locals {
  anywhere = { IPv4 = "0.0.0.0/0", IPv6 = "::/0" }
  rules = merge([for family, all in local.anywhere : {
    "api ${family}"        = { ethertype = family, protocol = "tcp", ports = [6443, 6443], prefix = all }
    "node ports ${family}" = { ethertype = family, protocol = "6", ports = [30000, 32767], prefix = all }
    "ping ${family}"       = { ethertype = family, protocol = family == "IPv4" ? "icmp" : "ipv6-icmp", prefix = all }
    "peers ${family}"      = { ethertype = family, group = true }
    "egress ${family}"     = { ethertype = family, direction = "egress", prefix = all }
  }]...)
  odd_rules = {
    "zero beside the default" = { ethertype = "IPv4", direction = "egress", protocol = "0" }
    "host bits"               = { ethertype = "IPv4", protocol = "udplite", prefix = "10.1.2.3/8" }
    "capitals"                = { ethertype = "IPv6", protocol = "58", ports = [128, 0], prefix = "FD00::/8" }
  }
}

resource "openstack_networking_secgroup_rule_v2" "all" {
  for_each          = merge(local.rules, local.odd_rules)
  security_group_id = can(local.rules[each.key]) ? openstack_networking_secgroup_v2.nodes.id : openstack_networking_secgroup_v2.open.id
  direction         = try(each.value.direction, "ingress")
  ethertype         = each.value.ethertype
  protocol          = try(each.value.protocol, null)
  port_range_min    = try(each.value.ports[0], null)
  port_range_max    = try(each.value.ports[1], null)
  remote_ip_prefix  = try(each.value.prefix, null)
  remote_group_id   = can(each.value.group) ? openstack_networking_secgroup_v2.nodes.id : null
}

resource "openstack_networking_port_v2" "node" {
  count                 = 2
  network_id            = openstack_networking_network_v2.nodes.id
  port_security_enabled = true
  security_group_ids    = [openstack_networking_secgroup_v2.nodes.id, openstack_networking_secgroup_v2.open.id]
  fixed_ip {
    subnet_id  = openstack_networking_router_interface_v2.nodes.subnet_id
    ip_address = "10.0.0.${10 + count.index}"
  }
  allowed_address_pairs {
    ip_address  = "10.233.${count.index}.1/24"
    mac_address = "FA:16:3E:AB:CD:EF"
  }
}

resource "openstack_networking_floatingip_v2" "api" {
  pool = "public"
}

resource "openstack_networking_floatingip_associate_v2" "api" {
  floating_ip = openstack_networking_floatingip_v2.api.address
  port_id     = openstack_networking_port_v2.node[0].id
}

resource "openstack_networking_router_routes_v2" "pods" {
  router_id = openstack_networking_router_interface_v2.nodes.router_id
  dynamic "routes" {
    for_each = openstack_networking_port_v2.node
    content {
      destination_cidr = "10.233.0.0/16"
      next_hop         = routes.value.all_fixed_ips[0]
    }
  }
}

# A second network, which is cut from a pool, and joins the router by a port with a firewall of its own.

resource "openstack_networking_subnetpool_v2" "storage" {
  name              = "storage"
  prefixes          = ["10.8.0.0/16"]
  default_prefixlen = 24
  default_quota     = 1024
}

resource "openstack_networking_network_v2" "storage" {
  mtu = 500
}

resource "openstack_networking_subnet_v2" "storage" {
  network_id      = openstack_networking_network_v2.storage.id
  subnetpool_id   = openstack_networking_subnetpool_v2.storage.id
  dns_nameservers = ["192.0.2.9", "192.0.2.1"]
}

resource "openstack_networking_port_v2" "interface" {
  network_id            = openstack_networking_network_v2.storage.id
  port_security_enabled = true
  security_group_ids    = [openstack_networking_secgroup_v2.open.id]
  fixed_ip {
    subnet_id = openstack_networking_subnet_v2.storage.id
  }
  extra_dhcp_option {
    name  = "mtu"
    value = "500"
  }
}

resource "openstack_networking_router_interface_v2" "storage" {
  router_id = openstack_networking_router_v2.edge.id
  port_id   = openstack_networking_port_v2.interface.id
}
