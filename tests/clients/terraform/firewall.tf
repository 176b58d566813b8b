terraform {
  required_providers {
    openstack = { source = "terraform-provider-openstack/openstack" }
  }
}

variable "edition" { default = 1 }

resource "openstack_networking_address_group_v2" "offices" {
  name      = "offices"
  addresses = ["192.0.${var.edition}.0/24", "2001:db8::/48"]
}

resource "openstack_networking_secgroup_v2" "dns" {
  name     = "dns"
  stateful = var.edition != 1
}

resource "openstack_networking_secgroup_rule_v2" "offices" {
  security_group_id       = openstack_networking_secgroup_v2.dns.id
  direction               = "ingress"
  ethertype               = "IPv6"
  remote_address_group_id = openstack_networking_address_group_v2.offices.id
}
