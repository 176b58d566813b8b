# One of each resource. The provider finds the cloud through OS_CLOUD and clouds.yaml.
terraform {
  required_providers {
    openstack = { source = "terraform-provider-openstack/openstack" }
  }
}

variable "edition" {
  description = "Changing it edits most resources in place."
  type        = number
  default     = 1
}

data "openstack_networking_network_v2" "public" {
  name     = "public"
  external = true
}

resource "openstack_networking_network_v2" "web" {
  name = "web-${var.edition}"
  tags = ["edition-${var.edition}"]
}

resource "openstack_networking_subnet_v2" "web" {
  network_id      = openstack_networking_network_v2.web.id
  cidr            = "10.0.0.0/24"
  dns_nameservers = ["9.9.9.${var.edition}"]

  allocation_pool {
    start = "10.0.0.100"
    end   = "10.0.0.20${var.edition}"
  }
}

resource "openstack_networking_subnet_route_v2" "office" {
  subnet_id        = openstack_networking_subnet_v2.web.id
  destination_cidr = "10.8.0.0/16"
  next_hop         = "10.0.0.9"
}

resource "openstack_networking_router_v2" "edge" {
  name                = "edge-${var.edition}"
  external_network_id = data.openstack_networking_network_v2.public.id
  enable_snat         = var.edition == 1
}

resource "openstack_networking_router_interface_v2" "web" {
  router_id = openstack_networking_router_v2.edge.id
  subnet_id = openstack_networking_subnet_v2.web.id
}

resource "openstack_networking_router_route_v2" "office" {
  router_id        = openstack_networking_router_interface_v2.web.router_id
  destination_cidr = "10.9.0.0/16"
  next_hop         = "10.0.0.1${var.edition}"
}

resource "openstack_networking_secgroup_v2" "web" {
  name                 = "web-${var.edition}"
  delete_default_rules = true
}

resource "openstack_networking_secgroup_rule_v2" "https" {
  security_group_id = openstack_networking_secgroup_v2.web.id
  direction         = "ingress"
  ethertype         = "IPv4"
  protocol          = "tcp"
  port_range_min    = 443
  port_range_max    = 443
  remote_ip_prefix  = "0.0.0.0/0"
}

resource "openstack_networking_secgroup_rule_v2" "peers" {
  security_group_id = openstack_networking_secgroup_v2.web.id
  direction         = "egress"
  ethertype         = "IPv4"
  remote_group_id   = openstack_networking_secgroup_v2.web.id
}

resource "openstack_networking_port_v2" "vm" {
  count              = 2
  name               = "vm-${count.index}"
  network_id         = openstack_networking_network_v2.web.id
  security_group_ids = [openstack_networking_secgroup_v2.web.id]
  depends_on         = [openstack_networking_router_interface_v2.web]

  fixed_ip {
    subnet_id = openstack_networking_subnet_v2.web.id
  }
  allowed_address_pairs {
    ip_address = "10.0.0.5${var.edition}"
  }
  extra_dhcp_option {
    name  = "bootfile-name"
    value = "boot-${var.edition}"
  }
}

resource "openstack_networking_floatingip_v2" "own" {
  pool = "public"
}

resource "openstack_networking_floatingip_associate_v2" "own" {
  floating_ip = openstack_networking_floatingip_v2.own.address
  port_id     = openstack_networking_port_v2.vm[0].id
}

resource "openstack_networking_floatingip_v2" "forwarded" {
  pool        = "public"
  description = "edition ${var.edition}"
}

resource "openstack_networking_portforwarding_v2" "ssh" {
  floatingip_id       = openstack_networking_floatingip_v2.forwarded.id
  protocol            = "tcp"
  external_port       = 2220 + var.edition
  internal_port       = 22
  internal_port_id    = openstack_networking_port_v2.vm[1].id
  internal_ip_address = openstack_networking_port_v2.vm[1].all_fixed_ips[0]
}

data "openstack_networking_port_v2" "found" {
  fixed_ip = openstack_networking_port_v2.vm[0].all_fixed_ips[0]
}

data "openstack_networking_subnet_v2" "found" {
  network_id = openstack_networking_subnet_v2.web.network_id
}

data "openstack_networking_router_v2" "found" {
  name = openstack_networking_router_v2.edge.name
}

data "openstack_networking_secgroup_v2" "default" {
  name = "default"
}
