// Makes the calls with which Kubernetes' cloud controller keeps one Service of type LoadBalancer, by the same library.
//
//	controller ensure SUBNET PUBLIC_NETWORK NODE_ADDRESS...   prints the Service's address
//	controller delete
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/gophercloud/gophercloud/v2"
	"github.com/gophercloud/gophercloud/v2/openstack"
	"github.com/gophercloud/gophercloud/v2/openstack/config"
	"github.com/gophercloud/gophercloud/v2/openstack/config/clouds"
	"github.com/gophercloud/gophercloud/v2/openstack/loadbalancer/v2/apiversions"
	"github.com/gophercloud/gophercloud/v2/openstack/loadbalancer/v2/listeners"
	"github.com/gophercloud/gophercloud/v2/openstack/loadbalancer/v2/loadbalancers"
	"github.com/gophercloud/gophercloud/v2/openstack/loadbalancer/v2/monitors"
	"github.com/gophercloud/gophercloud/v2/openstack/loadbalancer/v2/pools"
	"github.com/gophercloud/gophercloud/v2/openstack/networking/v2/extensions/layer3/floatingips"
	"github.com/gophercloud/gophercloud/v2/pagination"
)

const name = "kube_service_kubernetes_default_web"

var (
	ctx              = context.Background()
	octavia, neutron *gophercloud.ServiceClient
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func all[T any](pager pagination.Pager, extract func(pagination.Page) ([]T, error)) []T {
	return must(extract(must(pager.AllPages(ctx))))
}

func main() {
	auth, endpoint, tls, err := clouds.Parse()
	check(err)
	provider := must(config.NewProviderClient(ctx, auth, config.WithTLSConfig(tls)))
	octavia = must(openstack.NewLoadBalancerV2(provider, endpoint))
	neutron = must(openstack.NewNetworkV2(provider, endpoint))

	versions, minor := all(apiversions.List(octavia), apiversions.ExtractAPIVersions), 0
	must(fmt.Sscanf(versions[len(versions)-1].ID, "v2.%d", &minor))
	if minor < 12 {
		log.Fatal("below v2.12 the controller ignores loadBalancerSourceRanges")
	}
	found := all(loadbalancers.List(octavia, loadbalancers.ListOpts{Name: name}), loadbalancers.ExtractLoadBalancers)
	if os.Args[1] == "delete" {
		check(floatingips.Delete(ctx, neutron, floatingIPs(found[0])[0].ID).Err)
		check(loadbalancers.Delete(ctx, octavia, found[0].ID, loadbalancers.DeleteOpts{Cascade: true}).Err)
		return
	}
	if len(found) == 0 {
		found = append(found, *createTree(os.Args[2], os.Args[4:]))
	}
	fmt.Println(ensure(found[0], os.Args[3], os.Args[4:]))
}

func createTree(subnet string, nodes []string) *loadbalancers.LoadBalancer {
	pool := pools.CreateOpts{
		Name: "pool_0_" + name, Protocol: pools.ProtocolTCP, LBMethod: pools.LBMethodRoundRobin,
		Monitor: monitors.CreateOpts{Type: "TCP", Delay: 5, Timeout: 3, MaxRetries: 1, MaxRetriesDown: 3},
	}
	for _, node := range nodes {
		pool.Members = append(pool.Members, pools.CreateMemberOpts{Address: node, ProtocolPort: 30080, SubnetID: subnet})
	}
	listener := listeners.CreateOpts{
		Name: "listener_0_" + name, Protocol: listeners.ProtocolTCP, ProtocolPort: 80, Tags: []string{name},
		ConnLimit: new(-1), AllowedCIDRs: []string{"0.0.0.0/0"}, DefaultPool: &pool,
		TimeoutClientData: new(50000), TimeoutMemberData: new(50000), TimeoutMemberConnect: new(5000), TimeoutTCPInspect: new(0),
	}
	tree := loadbalancers.CreateOpts{
		Name: name, Provider: "amphora", VipSubnetID: subnet, Tags: []string{name}, Listeners: []listeners.CreateOpts{listener},
	}
	return must(loadbalancers.Create(ctx, octavia, tree).Extract())
}

func ensure(balancer loadbalancers.LoadBalancer, public string, nodes []string) string {
	if status := must(loadbalancers.Get(ctx, octavia, balancer.ID).Extract()).ProvisioningStatus; status != "ACTIVE" {
		log.Fatal("the load balancer is ", status)
	}
	listener := all(listeners.List(octavia, listeners.ListOpts{LoadbalancerID: balancer.ID}), listeners.ExtractListeners)[0]
	pool := all(pools.List(octavia, pools.ListOpts{LoadbalancerID: balancer.ID}), pools.ExtractPools)[0]
	monitor := must(monitors.Get(ctx, octavia, pool.MonitorID).Extract())
	if pool.Listeners[0].ID != listener.ID || listener.ConnLimit != -1 || listener.TimeoutClientData != 50000 ||
		listener.Tags[0] != name || listener.AllowedCIDRs[0] != "0.0.0.0/0" || monitor.MaxRetriesDown != 3 {
		log.Fatalf("the controller would rewrite these at every sync: %+v %+v %+v", listener, pool, monitor)
	}
	all(pools.ListMembers(octavia, pool.ID, pools.ListMembersOpts{}), pools.ExtractMembers)
	var members []pools.BatchUpdateMemberOpts
	for _, node := range nodes {
		members = append(members, pools.BatchUpdateMemberOpts{Name: &node, Address: node, ProtocolPort: 30080, SubnetID: &balancer.VipSubnetID})
	}
	check(pools.BatchUpdateMembers(ctx, octavia, pool.ID, members).Err)
	if found := floatingIPs(balancer); len(found) > 0 {
		return found[0].FloatingIP
	}
	wish := floatingips.CreateOpts{FloatingNetworkID: public, PortID: balancer.VipPortID}
	return must(floatingips.Create(ctx, neutron, wish).Extract()).FloatingIP
}

func floatingIPs(balancer loadbalancers.LoadBalancer) []floatingips.FloatingIP {
	return all(floatingips.List(neutron, floatingips.ListOpts{PortID: balancer.VipPortID}), floatingips.ExtractFloatingIPs)
}
