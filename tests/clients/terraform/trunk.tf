# A trunk. The second edition gives its VLAN to another port, and adds one.

terraform {
  required_providers {
    openstack = { source = "terraform-provider-openstack/openstack" }
  }
}

variable "edition" { default = 1 }

resource "openstack_networking_network_v2" "main" {}

resource "openstack_networking_port_v2" "ports" {
  count      = 3
  network_id = openstack_networking_network_v2.main.id
}

resource "openstack_networking_trunk_v2" "nic" {
  name           = "nic-${var.edition}"
  admin_state_up = true
  port_id        = openstack_networking_port_v2.ports[0].id
  tags           = ["edition-${var.edition}"]

  dynamic "sub_port" {
    for_each = range(var.edition)
    content {
      port_id           = openstack_networking_port_v2.ports[var.edition - sub_port.value].id
      segmentation_type = "vlan"
      segmentation_id   = 100 + sub_port.value
    }
  }
}
