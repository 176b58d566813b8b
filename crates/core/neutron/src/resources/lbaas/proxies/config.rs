//! Turns Octavia's resources into what a proxy is sent.

use std::{collections::BTreeSet, net::SocketAddr};

use meshgate_model::{
    Id,
    proxy::{
        Action, Algorithm, Backend, Check, Condition, Frontend, Hsts, Persistence, Policy, Proxy,
        Server, Subject, Termination, Timeouts,
    },
};

use super::parts::Parts;
use crate::{
    Edit, Tenant,
    http::Result,
    resources::lbaas::{content::TERMINATED, from_word, listeners, policies, rules},
    state::{
        Port,
        lbaas::{Balancer, Content, L7Rule, Listener, Member, MemberPool, Monitor},
    },
};

/// HAProxy counts milliseconds in 31 bits.
const MAX_SECONDS: u32 = i32::MAX as u32 / 1_000;

/// It lacks its version. Each member gets its way from `parts`.
pub fn compile(
    edit: &Edit<'_>,
    (id, balancer): (Id, &Balancer),
    listeners: &[Id],
    parts: &mut Parts,
) -> Result<Proxy> {
    let listeners = listeners.iter().filter_map(|&id| Some((id, edit.get::<Listener>(id)?)));
    let up = listeners.filter(|it| it.1.object.up && balancer.object.up);
    let frontends = Vec::from_iter(up.map(|(id, it)| frontend(edit, id, it)));
    let redirected =
        frontends.iter().flat_map(|it| &it.policies).filter_map(|it| match it.action {
            Action::Pool(pool) => Some(pool),
            _ => None,
        });
    let pools =
        BTreeSet::from_iter(frontends.iter().filter_map(|it| it.default_pool).chain(redirected));
    let backends = pools.into_iter().filter_map(|id| Some(backend(edit, id, edit.get(id)?, parts)));
    Ok(Proxy {
        balancer: id,
        version: Default::default(),
        vips: balancer.object.vips().collect(),
        next_hop: edit.copy::<Port>(balancer.object.port)?.object.mac,
        backends: backends.collect(),
        frontends,
    })
}

fn frontend(tenant: &Tenant, id: Id, listener: &Listener) -> Frontend {
    let content = listener.content.as_deref();
    let [client_data, member_connect, member_data, tcp_inspect] = listeners::timeouts(listener);
    let pool = listener.pool().and_then(|it| tenant.get::<MemberPool>(it));
    let policies =
        policies::in_order(tenant, id).filter(|it| it.1.up).filter_map(|(id, policy)| {
            let rules = tenant.naming::<L7Rule>(id).filter(|it| it.1.up);
            let conditions = Vec::from_iter(rules.map(|it| condition(&it.1.condition)));
            // As in Octavia, one without rules matches nothing.
            (!conditions.is_empty()).then(|| Policy { conditions, action: policy.action.clone() })
        });
    Frontend {
        listener: id,
        port: listener.object.protocol_port,
        is_http: listener.reads_http() || pool.is_some_and(MemberPool::reads_cookies),
        tls: content.filter(|_| listener.protocol == TERMINATED).map(termination),
        default_pool: listener.pool(),
        policies: policies.collect(),
        headers: content.into_iter().flat_map(Content::inserted).collect(),
        timeouts: Timeouts { client_data, member_connect, member_data, tcp_inspect },
    }
}

fn condition(given: &Condition) -> Condition {
    let mut condition = given.clone();
    if !rules::has_key(condition.subject) {
        condition.key.clear();
    }
    if condition.subject == Subject::HasCertificate {
        condition.value = "True".into();
    }
    condition
}

fn termination(content: &Content) -> Termination {
    let mut tls = content.tls.compile();
    if content.client_authentication.is_none() {
        (tls.authorities, tls.revocations) = (None, None);
    }
    let (include_subdomains, preload) = (content.hsts_include_subdomains, content.hsts_preload);
    Termination {
        tls,
        requires_certificate: content.client_authentication.as_deref() == Some("MANDATORY"),
        hsts: content.hsts_max_age.map(|max_age| Hsts { max_age, include_subdomains, preload }),
    }
}

fn backend(tenant: &Tenant, id: Id, pool: &MemberPool, parts: &mut Parts) -> Backend {
    let monitor = tenant.naming::<Monitor>(id).map(|it| it.1).find(|it| it.is_up());
    let mut check = monitor.map(|Monitor { object, is_tls, .. }| Check {
        is_tls: *is_tls,
        http: object.http.as_deref().cloned(),
        delay_s: object.delay_s.clamp(1, MAX_SECONDS),
        timeout_s: object.timeout_s.clamp(1, MAX_SECONDS),
        rise: object.rise,
        fall: object.fall,
    });
    let members = tenant.naming::<Member>(id).filter(|it| it.1.object.up && pool.object.up);
    let servers = members.filter_map(|(id, Member { object: member, .. })| {
        let (port, served) = (member.port?, SocketAddr::new(member.address, member.protocol_port));
        let checked = SocketAddr::new(
            member.monitor_address.unwrap_or(member.address),
            member.monitor_port.unwrap_or(member.protocol_port),
        );
        let check_port = match check.is_some() && checked != served {
            true => Some(parts.way_to(tenant, port, checked)?.port()),
            false => None,
        };
        Some(Server {
            member: id,
            via: parts.way_to(tenant, port, served)?,
            check_port,
            address: member.address,
            weight: member.weight,
            is_backup: member.is_backup,
        })
    });
    let servers = Vec::from_iter(servers);
    // A supervisor of release 0.5.0 goes by this alone.
    if let Some(check) = check.as_mut().filter(|it| pool.has_tls && it.http.is_some()) {
        check.is_tls |= servers.iter().all(|it| it.check_port.is_none());
    }
    Backend {
        pool: id,
        servers,
        algorithm: from_word(&pool.algorithm).unwrap_or(Algorithm::RoundRobin),
        persistence: pool.cookie.clone().or(pool.is_persistent.then_some(Persistence::SourceIp)),
        preamble: from_word(&pool.protocol),
        tls: pool.has_tls.then(|| pool.tls.clone().unwrap_or_default().compile()),
        check,
    }
}
