terraform {
  required_providers {
    openstack = { source = "terraform-provider-openstack/openstack" }
  }
}

variable "edition" { default = 1 }

data "openstack_networking_network_v2" "public" {
  external = true
}

resource "openstack_networking_network_v2" "web" {}

resource "openstack_networking_subnet_v2" "web" {
  network_id = openstack_networking_network_v2.web.id
  cidr       = "10.0.0.0/24"
}

resource "openstack_lb_loadbalancer_v2" "site" {
  vip_network_id = data.openstack_networking_network_v2.public.id
}

resource "openstack_lb_listener_v2" "http" {
  loadbalancer_id = openstack_lb_loadbalancer_v2.site.id
  protocol        = "HTTP"
  protocol_port   = 80
  insert_headers  = { X-Forwarded-For = "true", X-Forwarded-Port = var.edition == 1 ? "true" : "false" }
}

resource "openstack_lb_pool_v2" "pages" {
  listener_id = openstack_lb_listener_v2.http.id
  protocol    = "HTTP"
  lb_method   = "LEAST_CONNECTIONS"
  persistence {
    type        = "APP_COOKIE"
    cookie_name = "session${var.edition}"
  }
}

resource "openstack_lb_pool_v2" "api" {
  loadbalancer_id = openstack_lb_loadbalancer_v2.site.id
  protocol        = "PROXYV2"
  lb_method       = "ROUND_ROBIN"
  tls_enabled     = true
}

resource "openstack_lb_member_v2" "api" {
  pool_id       = openstack_lb_pool_v2.api.id
  subnet_id     = openstack_networking_subnet_v2.web.id
  address       = "10.0.0.20"
  protocol_port = 8443
}

resource "openstack_lb_monitor_v2" "api" {
  pool_id     = openstack_lb_pool_v2.api.id
  type        = "HTTPS"
  url_path    = "/health/${var.edition}"
  delay       = 5
  timeout     = 3
  max_retries = 1
}

resource "openstack_lb_l7policy_v2" "api" {
  listener_id      = openstack_lb_listener_v2.http.id
  action           = "REDIRECT_TO_POOL"
  redirect_pool_id = openstack_lb_pool_v2.api.id
}

resource "openstack_lb_l7rule_v2" "api" {
  l7policy_id  = openstack_lb_l7policy_v2.api.id
  type         = "PATH"
  compare_type = "REGEX"
  value        = "^/api/v${var.edition}/"
}

resource "openstack_lb_l7policy_v2" "moved" {
  listener_id        = openstack_lb_listener_v2.http.id
  action             = "REDIRECT_PREFIX"
  redirect_prefix    = "https://shop${var.edition}.example"
  redirect_http_code = 301
}
