terraform {
  required_providers {
    openstack = { source = "terraform-provider-openstack/openstack" }
  }
}

variable "edition" { default = 1 }

resource "openstack_networking_network_v2" "web" {}

resource "openstack_networking_subnet_v2" "web" {
  network_id = openstack_networking_network_v2.web.id
  cidr       = "10.0.0.0/24"
}

resource "openstack_lb_loadbalancer_v2" "site" {
  name          = "site-${var.edition}"
  vip_subnet_id = openstack_networking_subnet_v2.web.id
  tags          = ["edition-${var.edition}"]
}

resource "openstack_lb_listener_v2" "http" {
  loadbalancer_id     = openstack_lb_loadbalancer_v2.site.id
  protocol            = "HTTP"
  protocol_port       = 80
  allowed_cidrs       = ["10.${var.edition}.0.0/16"]
  timeout_client_data = 60000 * var.edition
}

resource "openstack_lb_pool_v2" "web" {
  listener_id = openstack_lb_listener_v2.http.id
  protocol    = "HTTP"
  lb_method   = var.edition == 1 ? "ROUND_ROBIN" : "SOURCE_IP"
  persistence { type = "SOURCE_IP" }
}

resource "openstack_lb_member_v2" "web" {
  pool_id       = openstack_lb_pool_v2.web.id
  address       = "10.0.0.20"
  protocol_port = 8080
  weight        = var.edition
}

resource "openstack_lb_monitor_v2" "web" {
  pool_id     = openstack_lb_pool_v2.web.id
  type        = "HTTP"
  url_path    = "/health/${var.edition}"
  delay       = 5
  timeout     = 3
  max_retries = 1
}

resource "openstack_lb_pool_v2" "dns" {
  loadbalancer_id = openstack_lb_loadbalancer_v2.site.id
  protocol        = "UDP"
  lb_method       = var.edition == 1 ? "SOURCE_IP_PORT" : "LEAST_CONNECTIONS"
}

resource "openstack_lb_members_v2" "dns" {
  pool_id = openstack_lb_pool_v2.dns.id
  member {
    address       = "10.0.0.3${var.edition}"
    protocol_port = 53
  }
}
