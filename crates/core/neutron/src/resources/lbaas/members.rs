//! Members, one at a time and in a batch.

use std::{collections::BTreeSet, net::IpAddr};

use meshgate_model::{self as model, FixedIp, Format, Id};
use serde_json::{Value, json};

use super::{
    MAX_PARTS, assign_or, assign_up, children, guests, parts, ports, read_address, require_unused,
    status, unsupported,
};
use crate::{
    Caller, Edit, Error, Request, Response, Tenant,
    http::{Field, Fields, Result},
    resources::{
        Call, Collection, Nested, View, action::Arguments, provider::is_bridged, subnets::SUBNETS,
    },
    state::{
        Access, Common, Key, Kind, Port, Subnet,
        lbaas::{Balancer, Member, MemberPool},
    },
};

pub static MEMBERS: Collection = Collection {
    kind: Kind::Member,
    path: "members",
    plural: "members",
    singular: "member",
    title: "Member",
    missing: "NotFound",
    fixed: &["address", "protocol_port", "subnet_id", "request_sriov"],
    editable: &[
        "name",
        "tags",
        "admin_state_up",
        "weight",
        "backup",
        "monitor_address",
        "monitor_port",
    ],
    computed: &["provisioning_status", "operating_status"],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[],
    since: Format::THIRD,
    nested: Some(Nested {
        under: Kind::Pool,
        parent_of: |tenant, id| Some(tenant.get::<Member>(id)?.object.pool),
    }),
    create,
    update: Some(update),
    delete,
    show,
};

fn read_endpoint(fields: Fields<'_>) -> Result<(IpAddr, u16)> {
    Ok((
        read_address(fields.require("address")?)?,
        fields.require("protocol_port")?.integer_in(1..=u16::MAX)?,
    ))
}

fn duplicate((address, port): (IpAddr, u16)) -> Error {
    let message = format!(
        "Duplicate member with ip {address} and protocol_port {port} is already in this pool."
    );
    Error::conflict("DuplicateMemberEntry", message)
}

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    require_unused(call.fields, &["request_sriov"], "Meshgate has no SR-IOV")?;
    let (pool_id, (address, protocol_port)) =
        (call.under.ok_or_else(Error::no_such_path)?, read_endpoint(call.fields)?);
    if edit.ids(Key::MemberIn(pool_id, address, protocol_port)).next().is_some() {
        return Err(duplicate((address, protocol_port)));
    }
    let mut pool: MemberPool = edit.copy(pool_id)?;
    let common = guests::inherit(edit, pool_id, common, call)?;
    let named_subnet = read_subnet(edit, call)?;
    let subnet = find_subnet(edit, pool_id, named_subnet, address)?;

    let sizes = &mut pool.block_sizes;
    let block = sizes.iter().position(|&size| size < model::Member::BLOCK).unwrap_or(sizes.len());
    if block * usize::from(model::Member::BLOCK) >= MAX_PARTS {
        return Err(Error::conflict(
            "OverQuota",
            format!("No pool can have over {MAX_PARTS} members."),
        ));
    }
    sizes.resize(sizes.len().max(block + 1), 0);
    sizes[block] += 1;
    edit.put(pool_id, pool);

    let object = model::Member {
        pool: pool_id,
        address,
        protocol_port,
        block: block as u16,
        ..Default::default()
    };
    edit.put(id, Member { common, object, named_subnet, subnet, ..Default::default() });
    update(edit, id, call)
}

fn read_subnet(edit: &Edit<'_>, call: Call<'_>) -> Result<Option<Id>> {
    call.fields.filled("subnet_id").map(|it| guests::find(edit, &SUBNETS, call, it)).transpose()
}

/// The subnet that has a member's address. One that is set aside for documentation needs none: no provider reaches it.
pub(super) fn find_subnet(
    tenant: &Tenant,
    pool: Id,
    named: Option<Id>,
    address: IpAddr,
) -> Result<Option<Id>> {
    let balancer = balancer_of(tenant, pool).ok_or_else(Error::no_such_path)?;
    let has_it =
        |id: &Id| tenant.get::<Subnet>(*id).is_some_and(|it| it.object.cidr.contains(&address));
    let own = || vip_subnets(balancer);
    let starts = || named.into_iter().chain(own());
    let mut routers = starts().flat_map(|it| tenant.routers_on(it));
    let found = starts()
        .find(has_it)
        .or_else(|| routers.find_map(|it| Some(tenant.connected_subnet(it.0, address.into())?.0)));
    let project = tenant.project_of(balancer.object.port);
    let owner = found.and_then(|subnet| ports::owner(tenant, project, FixedIp { subnet, address }));
    // A guest learns nothing of the owner's other subnets.
    let is_known = |&(id, subnet): &(Id, &model::Subnet)| {
        project == tenant.head().project
            || owner.is_some()
            || own().any(|it| it == id)
            || tenant.grants(subnet.network, Access::Shared, project)
    };
    let Some((id, subnet)) =
        found.and_then(|id| Some((id, &tenant.get::<Subnet>(id)?.object))).filter(is_known)
    else {
        let why = "A member must be a port's fixed IP, on its subnet_id, on the VIP's subnet, or on another subnet of their routers";
        return if is_for_documents(address) {
            Ok(None)
        } else {
            Err(unsupported(format_args!("the member {address}"), why))
        };
    };
    let vip = balancer.object.vip_like(address);
    let why = match () {
        () if vip.is_none() => "The load balancer has no VIP of its IP version",
        () if owner.is_none() && tenant.ids(Key::Address(id, address)).next().is_some() => {
            "It is the address of another project's port"
        }
        () if owner.is_some_and(|port| !children(tenant, port, Kind::Balancer).is_empty()) => {
            "It is a load balancer's VIP"
        }
        () if owner.and_then(|port| tenant.get::<Port>(port)?.object.proxy()).is_some() => {
            "It is a load balancer's proxy"
        }
        () if own().any(|it| it == id) => return Ok(Some(id)),
        () if is_bridged(tenant, subnet.network) => "It is on a provider network",
        () if vip.is_some_and(|it| subnet.cidr.contains(&it)) => "Its subnet overlaps the VIP's",
        () if subnet.gateway.is_none() && subnet.host_routes.is_empty() => {
            "Its subnet has no route back to the VIP"
        }
        () => return Ok(Some(id)),
    };
    Err(unsupported(format_args!("the member {address}"), why))
}

/// Whether a member's subnet is the one that it names, or a VIP's, or joined to those by a router.
pub(super) fn is_in_reach(tenant: &Tenant, member: &Member) -> bool {
    let model::Member { pool, address, .. } = member.object;
    let Some((subnet, balancer)) = member.subnet.zip(balancer_of(tenant, pool)) else {
        return false;
    };
    let starts = || member.named_subnet.into_iter().chain(vip_subnets(balancer));
    let leads_there =
        |router| tenant.connected_subnet(router, address.into()).is_some_and(|it| it.0 == subnet);
    let mut routers = starts().flat_map(|it| tenant.routers_on(it));
    starts().any(|it| it == subnet) || routers.any(|(id, _)| leads_there(id))
}

fn balancer_of(tenant: &Tenant, pool: Id) -> Option<&Balancer> {
    tenant.get(tenant.get::<MemberPool>(pool)?.object.balancer)
}

fn vip_subnets(balancer: &Balancer) -> impl Iterator<Item = Id> {
    [balancer.subnet].into_iter().chain(balancer.additional_subnet)
}

/// RFC 5737 and RFC 3849.
fn is_for_documents(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => address.is_documentation(),
        IpAddr::V6(address) => address.segments()[..2] == [0x2001, 0xdb8],
    }
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let (fields, mut member) = (call.fields, edit.copy::<Member>(id)?);
    let port = ports::port_of(edit, id, &member).and_then(|port| edit.get::<Port>(port));
    let object = &mut member.object;
    assign_up(fields, &mut object.up)?;
    assign_or(fields, "weight", (&mut object.weight, 1), |it| it.integer_in(0..=256))?;
    assign_or(fields, "backup", (&mut object.is_backup, false), Field::boolean)?;
    assign_or(fields, "monitor_port", (&mut object.monitor_port, None), |it| {
        it.integer_in(1..=u16::MAX).map(Some)
    })?;
    assign_or(fields, "monitor_address", (&mut object.monitor_address, None), |field| {
        let address = read_address(field)?;
        match address.is_ipv4() == object.address.is_ipv4()
            && port.is_none_or(|it| it.object.fixed_ips.iter().any(|ip| ip.address == address))
        {
            true => Ok(Some(address)),
            false => Err(unsupported(
                format_args!("the monitor_address {address}"),
                "It must be a fixed IP of the member's own port, and of the member's IP version",
            )),
        }
    })?;
    for name in ["address", "monitor_address"].into_iter().filter(|it| fields.get(it).is_some()) {
        let is_unusual = |text: &&str| text.parse().is_ok_and(|it: IpAddr| it.to_string() != *text);
        let text = fields.optional(name, Field::str)?.filter(is_unusual);
        member.spellings.retain(|it| it.0 != name);
        member.spellings.extend(text.map(|it| (name.to_owned(), it.to_owned())));
    }
    edit.put(id, member);
    Ok(())
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    let Member { object, .. } = edit.copy(id)?;
    let mut pool: MemberPool = edit.copy(object.pool)?;
    if let Some(size) = pool.block_sizes.get_mut(usize::from(object.block)) {
        *size = size.saturating_sub(1);
    }
    edit.put(object.pool, pool);
    edit.remove(id);
    Ok(())
}

/// A batch that deletes the members which it does not list.
pub(super) fn replace_all(edit: &mut Edit<'_>, pool: Id, given: Arguments<'_>) -> Result<Response> {
    let listed: BTreeSet<_> =
        read_batch(edit, pool, given)?.into_iter().filter_map(|it| it.0).collect();
    for id in children(edit, pool, Kind::Member).into_iter().filter(|id| !listed.contains(id)) {
        delete(edit, id, given.caller)?;
    }
    add_all(edit, pool, given)
}

/// A batch that only adds and changes. A member that is there already keeps its id, and so its connections.
pub(super) fn add_all(edit: &mut Edit<'_>, pool: Id, given: Arguments<'_>) -> Result<Response> {
    for (known, call) in read_batch(edit, pool, given)? {
        let Some(id) = known else {
            Request::create(edit, &MEMBERS, call)?;
            continue;
        };
        call.fields
            .only(&[MEMBERS.fixed, MEMBERS.editable, &["project_id", "tenant_id"]].concat())?;
        let member: Member = edit.copy(id)?;
        if let named_subnet @ Some(_) = read_subnet(edit, call)?
            && named_subnet != member.named_subnet
        {
            let subnet = find_subnet(edit, pool, named_subnet, member.object.address)?;
            edit.put(id, Member { named_subnet, subnet, ..member });
        }
        // As in Octavia, what the batch leaves out goes back to its default, but for the name and the tags.
        let value = |name: &str| {
            call.fields
                .get(name)
                .map(|it| it.value.clone())
                .or((!["name", "tags"].contains(&name)).then_some(Value::Null))
        };
        let changes = MEMBERS
            .editable
            .iter()
            .filter_map(|&name| Some((name.to_owned(), value(name)?)))
            .collect();
        Request::update(edit, &MEMBERS, id, Call { fields: Fields::new(&changes), ..call })?;
    }
    Ok(Response::empty(202))
}

/// Each entry, with the member that it stands for if there is one.
fn read_batch<'a>(
    tenant: &Tenant,
    pool: Id,
    given: Arguments<'a>,
) -> Result<Vec<(Option<Id>, Call<'a>)>> {
    given.body.only(&["members"])?.require("members")?;
    let mut seen = BTreeSet::new();
    let read = |call: Call<'a>| {
        let endpoint @ (address, port) = read_endpoint(call.fields)?;
        let known = tenant.ids(Key::MemberIn(pool, address, port)).next();
        if seen.insert(endpoint) { Ok((known, call)) } else { Err(duplicate(endpoint)) }
    };
    parts(Call { caller: given.caller, fields: given.body, under: None }, pool, "members")?
        .into_iter()
        .map(read)
        .collect()
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let Member { object, named_subnet, spellings, .. } = view.tenant.get(id)?;
    let mut shown = json!({
        "address": object.address,
        "admin_state_up": object.up,
        "backup": object.is_backup,
        "monitor_address": object.monitor_address,
        "monitor_port": object.monitor_port,
        "operating_status": status::of_member(view, id, object),
        "protocol_port": object.protocol_port,
        "provisioning_status": status::provisioning(view, id),
        "subnet_id": named_subnet.map(|subnet| view.tenant.uuid(subnet)),
        "weight": object.weight,
    });
    spellings.iter().for_each(|(name, text)| shown[name] = text.as_str().into());
    Some(shown)
}
