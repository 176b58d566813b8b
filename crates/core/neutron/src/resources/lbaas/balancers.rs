//! Load balancers themselves.

use meshgate_model::{self as model, FixedIp, Format, Id};
use serde_json::{Map, Value, json};

use super::{
    MAX_PARTS, assign_up, children, create_parts, guests,
    listeners::LISTENERS,
    pools::POOLS,
    public::{self, Front},
    read_address, references, require_unused, status, unsupported, word,
};
use crate::{
    Caller, Edit, Error, Guard, Request, Response, Role,
    http::{Field, Fields, Method, Result},
    resources::{
        Call, Collection, View,
        action::{Action, Arguments, Class, Run},
        networks::NETWORKS,
        ports::PORTS,
        public::is_external,
        qos,
        subnets::SUBNETS,
    },
    state::{Common, Kind, Port, Subnet, lbaas::Balancer},
};

/// Each name, what it means, and whether members see the client's address. The first is the default.
pub const PROVIDERS: [(&str, &str, bool); 4] = [
    ("amphora", "Members see the load balancer's address.", false),
    ("octavia", "Another name for amphora.", false),
    ("ovn", "Members see the client's address.", true),
    ("amphorav2", "Another name for amphora.", false),
];

/// The `device_owner` of a VIP's port.
pub(super) const OWNER: &str = "Octavia";

/// The attributes that ask for a VIP's subnet and address, and the same for an additional VIP or a port.
const FIRST_WISH: [&str; 2] = ["vip_subnet_id", "vip_address"];
const WISH: [&str; 2] = ["subnet_id", "ip_address"];

const NO_APPLIANCE: &str =
    "A load balancer has no machine of its own: every host and gateway carries it";

pub static BALANCERS: Collection = Collection {
    kind: Kind::Balancer,
    path: "lbaas/loadbalancers",
    plural: "loadbalancers",
    singular: "loadbalancer",
    title: "Load Balancer",
    missing: "NotFound",
    fixed: &[
        "vip_address",
        "vip_port_id",
        "vip_subnet_id",
        "vip_network_id",
        "additional_vips",
        "provider",
        "flavor_id",
        "availability_zone",
        "listeners",
        "pools",
    ],
    editable: &["name", "tags", "admin_state_up", "vip_qos_policy_id", "vip_sg_ids"],
    computed: &["provisioning_status", "operating_status"],
    parent: Some("vip_subnet_id"),
    embeds: &[Kind::Listener, Kind::Pool],
    actions: &[
        Action::new(Method::Delete, "", Run::Write(delete_all))
            .if_flagged("cascade")
            .class(Class::FarReaching),
        Action::new(Method::Get, "status", Run::Show(status::tree)),
        Action::new(Method::Get, "statuses", Run::Show(status::tree)),
        status::STATISTICS,
        Action::new(Method::Put, "failover", Run::Write(fail_over))
            .ignoring_body()
            .admin_only("A failover"),
    ],
    extensions: &[],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    require_unused(fields, &["flavor_id", "availability_zone"], NO_APPLIANCE)?;
    let second = read_additional(fields)?;
    let names = PROVIDERS.map(|it| it.0);
    let provider =
        fields.filled("provider").map_or(Ok(names[0].into()), |it| word(it, &names, (&[], "")))?;
    let keeps_source = PROVIDERS.iter().any(|it| it.0 == provider && it.2);

    let given =
        fields.filled("vip_port_id").map(|it| guests::find(edit, &PORTS, call, it)).transpose()?;
    let none = Map::new();
    let (port_id, common, front) = match given {
        Some(port) => (port, guests::inherit(edit, port, common, call)?, None),
        None => match read_network(edit, call)? {
            (network, false) => {
                (create_port(edit, (id, &common), call, network, second)?, common, None)
            }
            (_, true) if !common.project.is_empty() => {
                return Err(Error::bad_request(
                    "Make a load balancer with a public VIP by a request of its own.",
                ));
            }
            (network, true) => {
                let front = Front::create(edit, id, &network, call)?;
                let network = json!(edit.uuid(edit.copy::<Subnet>(front.subnet)?.object.network));
                let admin = Caller::new(edit.head().project.clone(), Role::Admin);
                let call = Call { caller: &admin, fields: Fields::new(&none), under: None };
                let port = create_port(edit, (id, &common), call, network, None)?;
                front.connect(edit, port)?;
                (port, common, Some(front))
            }
        },
    };
    let fields = if front.is_some() { Fields::new(&none) } else { fields };
    let mut port: Port = edit.copy(port_id)?;
    crate::resources::trunks::require_unused(edit, port_id)?;
    if !port.device_id.is_empty()
        || port.has_any_binding()
        || !children(edit, port_id, Kind::Balancer).is_empty()
    {
        return Err(Error::conflict(
            "PortInUse",
            format!("Port {} is in use.", edit.uuid(port_id)),
        ));
    }
    let additional = second.map(|it| choose_address(edit, &port, (it, WISH), None)).transpose()?;
    let FixedIp { subnet, address } =
        choose_address(edit, &port, (fields, FIRST_WISH), additional)?;
    if additional.is_some_and(|it| it.address.is_ipv4() == address.is_ipv4()) {
        return Err(too_many_vips());
    }
    let uuid = common.imported.unwrap_or_else(|| edit.uuid(id));
    (port.device_owner, port.device_id) = (OWNER.into(), format!("lb-{uuid}"));
    edit.put(port_id, port);

    let object = model::Balancer {
        port: port_id,
        address,
        additional: additional.map(|it| it.address),
        up: true,
        keeps_source,
        ..Default::default()
    };
    let object = with_rarest_tag(edit, object);
    edit.put(
        id,
        Balancer {
            common,
            object,
            subnet,
            additional_subnet: additional.map(|it| it.subnet),
            provider,
            owns_port: given.is_none(),
            public_vip: front.map(|it| it.floating_ip),
            ..Default::default()
        },
    );
    update(edit, id, call)?;
    create_parts(edit, &POOLS, id, call)?;
    create_parts(edit, &LISTENERS, id, call)
}

/// Among the balancers that have one of its VIPs on another network.
fn with_rarest_tag(edit: &Edit<'_>, new: model::Balancer) -> model::Balancer {
    let others = edit.all::<Balancer>().map(|(_, it)| &it.object);
    let twins = others.filter(|it| it.vips().any(|vip| new.vip_like(vip) == Some(vip)));
    let taken = Vec::from_iter(twins.map(model::Balancer::tag));
    let choices =
        (0..model::Balancer::TAGS).map(|tag_shift| model::Balancer { tag_shift, ..new.clone() });
    choices.min_by_key(|it| taken.iter().filter(|&&tag| tag == it.tag()).count()).unwrap_or(new)
}

fn too_many_vips() -> Error {
    unsupported("two VIPs of one IP version", "Make a load balancer for each")
}

fn read_additional(fields: Fields<'_>) -> Result<Option<Fields<'_>>> {
    let list =
        fields.optional("additional_vips", |it| it.list(MAX_PARTS, |it| it.object(&WISH)))?;
    match list.unwrap_or_default()[..] {
        [] => Ok(None),
        [one] => one.require("subnet_id").map(|_| Some(one)),
        _ => Err(too_many_vips()),
    }
}

/// The id of the VIP's network, and whether that is external.
fn read_network(edit: &Edit<'_>, call: Call<'_>) -> Result<(Value, bool)> {
    let value = |name| call.fields.filled(name).map(|it| it.value.clone());
    let network_of = |subnet: Field<'_>| {
        let text = Collection::uuid_text(subnet)?;
        let owner = edit.owner_of(text, |_| Guard::Needless);
        let id = SUBNETS.find_for(call.caller, &owner, text, crate::access::Operation::See)?;
        Ok::<_, Error>(json!(owner.get::<Subnet>(id).map(|it| owner.uuid(it.object.network))))
    };
    let network = value("vip_network_id").or(call
        .fields
        .filled("vip_subnet_id")
        .map(network_of)
        .transpose()?);
    let network = network.ok_or_else(|| {
        Error::bad_request("VIP must contain one of: vip_port_id, vip_network_id, vip_subnet_id.")
    })?;
    let text = network.as_str().unwrap_or_default();
    let owner = edit.owner_of(text, |_| Guard::Needless);
    let is_external = NETWORKS.find(&owner, text).is_ok_and(|it| is_external(&owner, it));
    Ok((network, is_external))
}

fn create_port(
    edit: &mut Edit<'_>,
    (id, common): (Id, &Common),
    call: Call<'_>,
    network: Value,
    second: Option<Fields<'_>>,
) -> Result<Id> {
    let wish = |(fields, names): (Fields<'_>, [&str; 2])| -> Map<_, _> {
        let entry = |(key, name): (&str, _)| Some((key.into(), fields.filled(name)?.value.clone()));
        WISH.into_iter().zip(names).filter_map(entry).collect()
    };
    let wishes = Vec::from_iter(
        [(call.fields, FIRST_WISH)].into_iter().chain(second.zip(Some(WISH))).map(wish),
    );
    if wishes[0].is_empty() && second.is_some() {
        return Err(Error::bad_request("With additional_vips, give a vip_subnet_id too."));
    }
    let name = json!(format!("octavia-lb-{}", edit.uuid(id)));
    let mut body = Map::from_iter([
        ("network_id".into(), network),
        ("name".into(), name),
        (
            "project_id".into(),
            json!(
                Some(&common.project).filter(|it| !it.is_empty()).unwrap_or(&edit.head().project)
            ),
        ),
        ("security_groups".into(), json!([])),
    ]);
    body.extend((!wishes[0].is_empty()).then(|| ("fixed_ips".into(), json!(wishes))));
    Request::create(edit, &PORTS, Call { fields: Fields::new(&body), under: None, ..call })
}

/// As in Octavia, a port that has both families gives its IPv4 address, unless that is `taken`.
fn choose_address(
    edit: &Edit<'_>,
    port: &Port,
    (fields, [subnet, address]): (Fields<'_>, [&str; 2]),
    taken: Option<FixedIp>,
) -> Result<FixedIp> {
    crate::resources::provider::require_overlay(edit, port.object.network, "loadbalancer")?;
    if is_external(edit, port.object.network) {
        return Err(unsupported(
            "a vip_port_id on an external network",
            "Give its vip_subnet_id instead",
        ));
    }
    let address = fields.filled(address).map(read_address).transpose()?;
    let subnet = fields.filled(subnet).map(|it| SUBNETS.named_by(edit, it)).transpose()?;
    let fits = |ip: &&FixedIp| {
        address.is_none_or(|it| it == ip.address)
            && subnet.is_none_or(|it| it == ip.subnet)
            && Some(**ip) != taken
    };
    match port.object.fixed_ips.iter().filter(fits).min_by_key(|ip| ip.address.is_ipv6()) {
        Some(&ip) => Ok(ip),
        None => Err(Error::senseless(
            "loadbalancer",
            "The VIP's port has no such address. Its network needs a subnet",
        )),
    }
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    require_unused(call.fields, &["vip_sg_ids"], "Use the listeners' allowed_cidrs")?;
    let mut balancer: Balancer = edit.copy(id)?;
    match balancer.public_vip {
        Some(floating_ip) => public::assign_qos(edit, floating_ip, call)?,
        None => {
            let why =
                "Only a VIP on an external network takes one. Give it to the VIP's floating IP";
            require_unused(call.fields, &["vip_qos_policy_id"], why)?;
        }
    }
    assign_up(call.fields, &mut balancer.object.up)?;
    edit.put(id, balancer);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    if [Kind::Listener, Kind::Pool].iter().any(|&kind| !children(edit, id, kind).is_empty()) {
        let message = format!(
            "Cannot delete Load Balancer {} with children. Delete them first, or use cascade.",
            edit.uuid(id)
        );
        return Err(Error::bad_request(message));
    }
    let balancer @ Balancer { object, owns_port, .. } = &edit.copy(id)?;
    children(edit, id, Kind::Port).into_iter().chain([id]).for_each(|it| edit.remove(it));
    // Release 0.3.0 let a router take the port, and delete it.
    let Ok(port) = edit.copy::<Port>(object.port) else { return Ok(()) };
    if port.object.router.is_some() {
        return Ok(());
    }
    if *owns_port {
        (PORTS.delete)(edit, object.port, caller)?;
        return public::remove(edit, balancer, caller);
    }
    edit.put(object.port, Port { device_id: String::new(), device_owner: String::new(), ..port });
    Ok(())
}

/// Has all its proxies made anew. Nothing else of it is on any one machine.
fn fail_over(edit: &mut Edit<'_>, id: Id, _: Arguments<'_>) -> Result<Response> {
    children(edit, id, Kind::Port).into_iter().for_each(|it| edit.remove(it));
    Ok(Response::empty(202))
}

fn delete_all(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<Response> {
    delete_with_parts(edit, id, given.caller).map(|()| Response::empty(204))
}

pub(super) fn delete_with_parts(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    for of in [&LISTENERS, &POOLS] {
        children(edit, id, of.kind).into_iter().try_for_each(|it| (of.delete)(edit, it, caller))?;
    }
    delete(edit, id, caller)
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let tenant = view.tenant;
    let balancer @ Balancer { object, subnet, additional_subnet, provider, .. } = tenant.get(id)?;
    let network = (tenant.get(object.port).map(|it: &Port| it.object.network))
        .or_else(|| Some(tenant.get::<Subnet>(*subnet)?.object.network));
    let (address, network, subnet) = match public::address_of(tenant, balancer) {
        Some(it) => (it.address.into(), Some(view.uuid(it.network)), view.uuid(it.subnet)),
        None => (object.address, network.map(|it| tenant.uuid(it)), tenant.uuid(*subnet)),
    };
    let show_vip =
        |(address, subnet)| json!({"ip_address": address, "subnet_id": tenant.uuid(subnet)});
    Some(json!({
        "additional_vips": Value::from_iter(object.additional.zip(*additional_subnet).map(show_vip)),
        "admin_state_up": object.up,
        "availability_zone": null,
        "flavor_id": null,
        "listeners": references(view, children(tenant, id, Kind::Listener)),
        "operating_status": status::of_balancer(view, id),
        "pools": references(view, children(tenant, id, Kind::Pool)),
        "provider": provider,
        "provisioning_status": status::provisioning(view, id),
        "vip_address": address,
        "vip_network_id": network,
        "vip_port_id": tenant.uuid(object.port),
        "vip_qos_policy_id": qos::show_id(view, public::qos_of(tenant, balancer)),
        "vip_sg_ids": [],
        "vip_subnet_id": subnet,
    }))
}
