//! The writes that make Meshgate's projects like Neutron's.
//!
//! A project that names nothing of another's but its public network is one write. Otherwise it has
//! stages, so that two projects can each have a port on the other's network. All projects pass one before any begins the next.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use meshgate_neutron::import::{self, Attributes, Batch, Held, Step, without};
use serde_json::Value;

use super::kinds::{
    ADDRESS_GROUPS, FLOATING_IPS, FORWARDINGS, KINDS, POLICIES, PORTS, QOS, ROUTERS, RULES, TRUNKS,
    rank,
};
use super::source::{Resource, Source};

/// A batch takes a tenth of a second, and is far from the API's limit on a body.
const MAX_STEPS: usize = 2000;
const MAX_BYTES: usize = 3 << 20;

/// These can be deleted only once nothing uses them, so they go last.
const DELETED_LAST: &[&str] =
    &[QOS[0], ADDRESS_GROUPS, POLICIES, "security_groups", "subnetpools", "address_scopes"];

/// What names another project's resource by one of these waits until all ports are there.
const LATE_NAMES: &[&str] = &["target_id", "port_id", "internal_port_id", "remote_group_id"];

const PORT_IDENTITY: [&str; 6] =
    ["id", "security_groups", "mac_address", "fixed_ips", "device_owner", "device_id"];

pub type Inventory = BTreeMap<String, import::Project>;

/// Each step with the project in whose tenant it is.
type Steps<'a> = Vec<(&'a str, Step<'a>)>;

#[derive(Default)]
struct Stage<'a> {
    steps: Steps<'a>,
    /// The projects whose own tenants must be written first.
    needs: BTreeSet<&'a str>,
}

#[derive(Default)]
struct Stages<'a> {
    /// The project is closed before another's steps can look like edits of it. Its floating IPs let go of others' ports and routers.
    opening: Stage<'a>,
    /// Its ports on other projects' networks give up what they no longer have. If one of its public addresses has a new
    /// holder, all else that it gives up goes now too. QoS policies and address groups that others use come now.
    leaving: Stage<'a>,
    /// Its own tenant is written.
    home: Stage<'a>,
    /// Its ports join other projects' networks.
    joining: Stage<'a>,
    /// Whatever names such ports, or others' groups.
    naming: Stage<'a>,
    /// What it no longer has to share is deleted, once every project has let go of it.
    closing: Stage<'a>,
}

#[derive(Default)]
struct Plan<'a> {
    /// The [`home`](Stages::home) stages that are not in a batch yet.
    waiting: BTreeMap<&'a str, Stage<'a>>,
    batches: Vec<Batch<'a>>,
    /// Of the last batch.
    bytes: usize,
}

pub fn import<'a>(
    source: &'a Source,
    inventory: &'a Inventory,
    projects: &BTreeSet<&'a str>,
    overwrite: bool,
) -> Vec<Batch<'a>> {
    let (mut plan, mut others) = (Plan::default(), <[Vec<_>; 5]>::default());
    for &project in projects {
        let Stages { opening, leaving, home, joining, naming, closing } =
            stages(source, project, inventory.get(project), overwrite);
        plan.waiting.insert(project, home);
        for (all, stage) in others.iter_mut().zip([opening, leaving, joining, naming, closing]) {
            all.push((project, stage.steps));
        }
    }
    let [opening, leaving, after @ ..] = others;
    // Any other project's first write makes its default group from these rules.
    plan.begin(import::CLOUD_PROJECT);
    opening.into_iter().chain(leaving).for_each(|(project, steps)| plan.add(project, steps));
    projects.iter().for_each(|project| plan.begin(project));
    after.into_iter().flatten().for_each(|(project, steps)| plan.add(project, steps));
    plan.batches
}

/// Deletes all that was imported. All projects let go of one level before any deletes the level below.
pub fn undo<'a>(
    inventory: &'a Inventory,
    projects: &BTreeSet<&'a str>,
    overwrite: bool,
) -> Vec<Batch<'a>> {
    let levels = [
        rank(FLOATING_IPS)..KINDS.len(),
        rank(RULES)..rank(FLOATING_IPS),
        rank("subnets")..rank(RULES),
        rank("subnetpools")..rank("subnets"),
        0..rank("subnetpools"),
    ];
    let mut plan = Plan::default();
    for level in &levels {
        for &project in projects {
            if level.end == KINDS.len() {
                let routers = inventory[project].resources.iter().filter(|it| it.kind == ROUTERS);
                plan.add(project, vec![(project, Step::Begin { overwrite })]);
                plan.add(project, routers.map(|it| (project, Step::Unlink(it.id))).collect());
            }
            let held = users_first(&inventory[project].resources).into_iter();
            let held = held.filter(|it| level.contains(&rank(&it.kind)) && it.kind != POLICIES);
            let delete =
                |it: &'a Held| (it.holder.as_deref().unwrap_or(project), Step::Delete(it.id));
            plan.add(project, held.map(delete).collect());
            if level.start == 0 {
                let last = [Step::Quotas(Cow::default()), Step::Forget];
                plan.add(project, last.map(|step| (project, step)).into());
            }
        }
    }
    plan.batches
}

fn users_first(held: &[Held]) -> Vec<&Held> {
    let mut held = Vec::from_iter(held);
    held.sort_by_key(|it| (Reverse(rank(&it.kind)), it.holder.as_ref()));
    held
}

/// `before` is what an earlier import has left, if there was one.
fn stages<'a>(
    source: &'a Source,
    project: &'a str,
    before: Option<&'a import::Project>,
    overwrite: bool,
) -> Stages<'a> {
    let (wanted, held) = (&source.projects[project], before.map(|it| &it.resources[..]));
    let by_id: HashMap<_, _> = wanted.resources.iter().map(|it| (it.id, it)).collect();
    let (mut all, mut last) = (Stages::default(), Vec::new());

    let earlier = users_first(held.unwrap_or_default());
    let linked =
        earlier.iter().filter(|it| [FORWARDINGS, FLOATING_IPS, ROUTERS].contains(&&*it.kind));
    for it in linked {
        let stage = if it.leads_abroad { &mut all.opening } else { &mut all.home };
        stage.steps.push((project, Step::Unlink(it.id)));
    }
    let is_lent = |kind: &str| wanted.lends && (QOS.contains(&kind) || kind == ADDRESS_GROUPS);
    let mut goes_first = false;
    for Held { kind, id, holder, public, .. } in earlier {
        let is_kept = |prefix| by_id.get(id).is_some_and(|it| it.public.contains(prefix));
        let has_passed_on = public.iter().any(|it| !is_kept(it) && source.has_passed_on(*id, *it));
        goes_first |= has_passed_on;
        let step = match by_id.get(id) {
            None => Step::Delete(*id),
            Some(port) if kind == PORTS => Step::Vacate(only(&port.attributes, &PORT_IDENTITY)),
            Some(_) if kind == ROUTERS && has_passed_on => Step::ClearGateway(*id),
            // It would hold on to ports that must go.
            Some(_) if kind == TRUNKS => Step::Delete(*id),
            Some(_) => continue,
        };
        match holder {
            Some(holder) => all.leaving.steps.push((holder, step)),
            None if DELETED_LAST.contains(&&**kind) => last.push(step),
            None if is_lent(kind) => all.leaving.steps.push((project, step)),
            None => all.home.steps.push((project, step)),
        }
    }
    if goes_first {
        all.leaving.steps.append(&mut all.home.steps);
    }

    all.home.steps.extend(wanted.lends.then_some((project, Step::Lend)));
    for resource in &wanted.resources {
        let Resource { kind, id, attributes, public } = resource;
        let holder = source.places[id].holder.as_str();
        let is_abroad = |name| {
            let named = attributes.get(name).and_then(|it| source.place(it));
            named.is_some_and(|it| it.holder != project || it.project != project)
        };
        let is_late = holder != project || LATE_NAMES.iter().copied().any(is_abroad);
        let stage = if is_late && *kind == PORTS {
            &mut all.joining
        } else if is_late {
            &mut all.naming
        } else if is_lent(kind) {
            &mut all.leaving
        } else {
            &mut all.home
        };
        attributes.iter().for_each(|(name, value)| find_needs(source, name, value, stage));

        stage.steps.extend(public.iter().map(|&it| (holder, Step::Inherit(it))));
        let put = |attributes| Step::Put { kind: Cow::Borrowed(kind), attributes };
        // A route needs its router's interfaces, which need the router.
        if *kind == ROUTERS {
            stage.steps.push((holder, put(Cow::Owned(without(attributes, "routes")))));
            last.insert(0, put(Cow::Owned(only(attributes, &["id", "name", "routes"]))));
        } else {
            stage.steps.push((holder, put(Cow::Borrowed(attributes))));
        }
    }
    for stage in [&mut all.joining, &mut all.naming] {
        stage.steps.sort_by_key(|&(holder, _)| (holder == project, holder));
    }
    if held.is_some() || !wanted.quotas.is_empty() {
        last.push(Step::Quotas(Cow::Borrowed(&wanted.quotas)));
    }
    last.push(Step::Finish { digest: wanted.digest(), is_whole: true });

    let shares = held.unwrap_or_default().iter().any(|it| it.kind == POLICIES);
    let waits = (shares || before.is_some_and(|it| it.is_lender))
        && last.iter().any(|it| matches!(it, Step::Delete(_)));
    let is_staged = waits
        || [&all.opening, &all.leaving, &all.joining, &all.naming]
            .iter()
            .any(|it| !it.steps.is_empty());
    let first = if is_staged { &mut all.opening } else { &mut all.home };
    first.steps.insert(0, (project, Step::Begin { overwrite }));
    let end = if is_staged { &mut all.closing } else { &mut all.home };
    end.steps.extend(last.into_iter().map(|step| (project, step)));
    all
}

fn find_needs<'a>(source: &'a Source, name: &str, value: &Value, stage: &mut Stage<'a>) {
    match value {
        Value::Array(all) => all.iter().for_each(|it| find_needs(source, name, it, stage)),
        Value::Object(all) => all.iter().for_each(|it| find_needs(source, it.0, it.1, stage)),
        _ if name.ends_with("_id") || name == "security_groups" => {
            stage.needs.extend(source.place(value).map(|it| it.project.as_str()));
        }
        _ => {}
    }
}

fn only(attributes: &Attributes, names: &[&str]) -> Attributes {
    names.iter().filter_map(|&it| Some((it.to_owned(), attributes.get(it)?.clone()))).collect()
}

impl<'a> Plan<'a> {
    fn begin(&mut self, project: &'a str) {
        let Some(home) = self.waiting.remove(project) else { return };
        home.needs.iter().for_each(|other| self.begin(other));
        self.add(project, home.steps);
    }

    fn add(&mut self, project: &str, steps: Steps<'a>) {
        for (holder, step) in steps {
            let bytes = serde_json::to_vec(&step).map_or(0, |it| it.len());
            self.bytes += bytes;
            match self.batches.last_mut() {
                Some(last)
                    if (&*last.project, &*last.holder) == (project, holder)
                        && last.steps.len() < MAX_STEPS
                        && self.bytes <= MAX_BYTES =>
                {
                    last.steps.push(step);
                }
                _ => {
                    let (project, holder) = (project.to_owned(), holder.to_owned());
                    self.batches.push(Batch { project, holder, steps: vec![step] });
                    self.bytes = bytes;
                }
            }
        }
    }
}
