//! The demo's web load balancer.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use meshgate_launcher::{Cluster, WebSupervisors};
use serde_json::json;
use tokio::time::timeout;

use super::{CLIENT, Shop, TIMEOUT, WEB, say, took};

const VIP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 1, 100), 80);

pub async fn balance(cluster: &Cluster, blue: &Shop<'_>) -> Result<()> {
    println!("\n6. blue puts a web load balancer in front of its server");
    let _supervisors = WebSupervisors::start(cluster).await?;
    blue.tenant.open(blue.web_group, WEB.port()).await?;
    let members = json!([{"address": WEB.ip(), "protocol_port": WEB.port()}]);
    let rules = json!([{"type": "PATH", "compare_type": "STARTS_WITH", "value": "/admin"}]);
    let listener = json!({
        "protocol": "HTTP", "protocol_port": VIP.port(), "insert_headers": {"X-Forwarded-For": "true"},
        "default_pool": {"protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "members": members},
        "l7policies": [{"action": "REJECT", "rules": rules}],
    });
    let tree =
        json!({"vip_network_id": blue.network, "vip_address": VIP.ip(), "listeners": [listener]});
    let began = Instant::now();
    timeout(TIMEOUT, blue.tenant.balancer(tree)).await.context("it has not become ACTIVE")??;
    took("HAProxy serves it on several hosts, and no VM has booted", began);

    let get = async |path| {
        let answer = async { blue.client.guest.connect(VIP).await?.get(path).await };
        timeout(TIMEOUT, answer).await.with_context(|| format!("{VIP} does not answer"))?
    };
    let answer = get("/").await?;
    let is_right = answer.contains("blue's web") && answer.contains(&format!("for: {CLIENT}\n"));
    ensure!(is_right, "the load balancer answers {answer}");
    say(&format!("GET / reaches blue's web, which is told that {CLIENT} has asked"));
    let answer = get("/admin").await?;
    ensure!(answer.contains(" 403 "), "the load balancer answers {answer}");
    say("GET /admin gets 403, by an L7 policy");
    Ok(())
}
