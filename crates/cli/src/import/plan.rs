//! The writes that make Meshgate's projects like Neutron's.
//!
//! A project that names nothing of another's but its public network is one write. Otherwise it has
//! stages, so that two projects can each have a port on the other's network. All projects pass one before any begins the next.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use meshgate_neutron::import::{self, Attributes, Batch, Held, Standing, Step, without};
use serde_json::Value;

use super::kinds::{
    ADDRESS_GROUPS, FLOATING_IPS, FORWARDINGS, KINDS, L7_POLICIES, POLICIES, PORTS, QOS, ROUTERS,
    RULES, TRUNKS, rank,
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
struct Stages<'a> {
    /// The project is closed before another's steps can look like edits of it. Its floating IPs let go of others' ports and routers.
    opening: Steps<'a>,
    /// Its ports on other projects' networks give up what they no longer have. If one of its public addresses has a new
    /// holder, or a lender's group turns, all else that it gives up goes now too. QoS policies and address groups that others use come now.
    leaving: Steps<'a>,
    /// Its own tenant is written.
    home: Steps<'a>,
    /// Its ports join other projects' networks.
    joining: Steps<'a>,
    /// Whatever names such ports, or others' groups.
    naming: Steps<'a>,
    /// What it no longer has to share is deleted, once every project has let go of it.
    closing: Steps<'a>,
}

struct Waiting<'a> {
    step: Step<'a>,
    /// The highest [`rank`] of what it and the steps before it put.
    rank: usize,
    /// The other projects whose resources it names. Those are all of a lower rank.
    needs: BTreeSet<&'a str>,
}

#[derive(Default)]
struct Plan<'a> {
    /// What is not in a batch yet of each [`home`](Stages::home) stage.
    waiting: BTreeMap<&'a str, VecDeque<Waiting<'a>>>,
    begun: BTreeSet<&'a str>,
    batches: Vec<Batch<'a>>,
    /// Of the last batch.
    bytes: usize,
}

/// What earlier imports have left that concerns other projects' stages.
struct Ties<'a> {
    /// The projects in whose tenants others have resources.
    holders: BTreeSet<&'a str>,
    /// The groups that become stateless or stateful, for which all ports must leave them.
    turning: Vec<Value>,
    /// Whether any project's ports may be in one of those.
    lender_turns: bool,
}

impl<'a> Ties<'a> {
    fn of(source: &Source, inventory: &'a Inventory, projects: &BTreeSet<&str>) -> Self {
        let held =
            || projects.iter().filter_map(|&it| inventory.get(it)).flat_map(|it| &it.resources);
        let groups = held().filter(|it| it.kind == "security_groups");
        let was_stateless: HashMap<_, _> = groups.map(|it| (it.id, it.is_stateless)).collect();
        let turns = |it: &&Resource| {
            was_stateless
                .get(&it.id)
                .is_some_and(|&was| was != (it.attributes.get("stateful") == Some(&false.into())))
        };
        let wanted = projects.iter().flat_map(|&it| &source.projects[it].resources);
        let lenders =
            projects.iter().filter(|&&it| inventory.get(it).is_some_and(|it| it.is_lender));
        Self {
            lender_turns: lenders
                .flat_map(|&it| &source.projects[it].resources)
                .any(|it| turns(&it)),
            holders: held().filter_map(|it| it.holder.as_deref()).collect(),
            turning: wanted.filter(turns).map(|it| it.id.to_string().into()).collect(),
        }
    }

    /// What a port may keep while the groups turn.
    fn kept_of(&self, port: &Attributes) -> Attributes {
        let mut kept = only(port, &PORT_IDENTITY);
        if let Some(Value::Array(groups)) = kept.get_mut("security_groups") {
            groups.retain(|it| !self.turning.contains(it));
        }
        kept
    }
}

pub fn import<'a>(
    source: &'a Source,
    inventory: &'a Inventory,
    projects: &BTreeSet<&'a str>,
    overwrite: bool,
) -> Vec<Batch<'a>> {
    let (mut plan, mut others) = (Plan::default(), <[Vec<_>; 5]>::default());
    let ties = Ties::of(source, inventory, projects);
    for &project in projects {
        let Stages { opening, leaving, home, joining, naming, closing } =
            stages(source, project, inventory.get(project), &ties, overwrite);
        plan.waiting.insert(project, line_up(source, home));
        for (all, stage) in others.iter_mut().zip([opening, leaving, joining, naming, closing]) {
            all.push((project, stage));
        }
    }
    let [opening, leaving, after @ ..] = others;
    // Any other project's first write makes its default group from these rules.
    plan.begin(import::CLOUD_PROJECT);
    opening.into_iter().chain(leaving).for_each(|(project, steps)| plan.add(project, steps));
    projects.iter().for_each(|project| plan.begin(project));
    after.into_iter().flatten().for_each(|(project, steps)| plan.add(project, steps));
    note_outdated(&mut plan.batches, source, inventory, projects);
    plan.batches
}

/// Only a project that an earlier import has given a policy can end a share.
fn note_outdated(
    batches: &mut [Batch<'_>],
    source: &Source,
    inventory: &Inventory,
    projects: &BTreeSet<&str>,
) {
    let is_outdated = |(id, held): &(&String, &import::Project)| {
        !projects.contains(id.as_str())
            && (!matches!(held.standing, Standing::Whole | Standing::WithLosses)
                || source.projects.get(*id).is_none_or(|it| it.digest() != held.digest))
    };
    let outdated = Vec::from_iter(inventory.iter().filter(is_outdated).map(|it| it.0.clone()));
    let sharers = inventory.iter().filter(|it| it.1.resources.iter().any(|it| it.kind == POLICIES));
    let sharers = BTreeSet::from_iter(sharers.map(|it| it.0));
    for batch in batches.iter_mut().filter(|it| sharers.contains(&it.holder)) {
        batch.outdated.clone_from(&outdated);
    }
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
    ties: &Ties<'_>,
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
        stage.push((project, Step::Unlink(it.id)));
    }
    let is_lent = |kind: &str| wanted.lends && (QOS.contains(&kind) || kind == ADDRESS_GROUPS);
    let mut goes_first = ties.lender_turns;
    for Held { kind, id, holder, public, .. } in earlier {
        let is_kept = |prefix| by_id.get(id).is_some_and(|it| it.public.contains(prefix));
        let has_passed_on = public.iter().any(|it| !is_kept(it) && source.has_passed_on(*id, *it));
        goes_first |= has_passed_on;
        let step = match by_id.get(id) {
            None => Step::Delete(*id),
            Some(port) if kind == PORTS => Step::Vacate(ties.kept_of(&port.attributes)),
            Some(_) if kind == ROUTERS && has_passed_on => Step::ClearGateway(*id),
            // It would hold on to ports that must go.
            Some(_) if kind == TRUNKS => Step::Delete(*id),
            Some(_) => continue,
        };
        match holder {
            Some(holder) => all.leaving.push((holder, step)),
            None if DELETED_LAST.contains(&&**kind) => last.push(step),
            None if is_lent(kind) => all.leaving.push((project, step)),
            None => all.home.push((project, step)),
        }
    }
    if goes_first {
        all.leaving.append(&mut all.home);
    }

    all.home.extend(wanted.lends.then_some((project, Step::Lend)));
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
        stage.extend(public.iter().map(|&it| (holder, Step::Inherit(it))));
        let put = |attributes| Step::Put { kind: Cow::Borrowed(kind), attributes };
        // A route needs its router's interfaces, which need the router.
        if *kind == ROUTERS {
            stage.push((holder, put(Cow::Owned(without(attributes, "routes")))));
            last.insert(0, put(Cow::Owned(only(attributes, &["id", "name", "routes"]))));
        } else if attributes.get(L7_POLICIES) == Some(&Value::Array(Vec::new())) {
            // A listener's policies are steps of their own, and an earlier import may have brought them.
            stage.push((holder, put(Cow::Owned(without(attributes, L7_POLICIES)))));
        } else {
            stage.push((holder, put(Cow::Borrowed(attributes))));
        }
    }
    for stage in [&mut all.joining, &mut all.naming] {
        stage.sort_by_key(|&(holder, _)| (holder == project, holder));
    }
    if held.is_some() || !wanted.quotas.is_empty() {
        last.push(Step::Quotas(Cow::Borrowed(&wanted.quotas)));
    }
    last.push(Step::Finish { digest: wanted.digest(), is_whole: true });

    let shares = held.unwrap_or_default().iter().any(|it| it.kind == POLICIES);
    let waits = (shares || before.is_some_and(|it| it.is_lender))
        && last.iter().any(|it| matches!(it, Step::Delete(_)));
    let is_staged = waits
        || ties.holders.contains(project)
        || [&all.opening, &all.leaving, &all.joining, &all.naming].iter().any(|it| !it.is_empty());
    let first = if is_staged { &mut all.opening } else { &mut all.home };
    first.insert(0, (project, Step::Begin { overwrite }));
    let end = if is_staged { &mut all.closing } else { &mut all.home };
    end.extend(last.into_iter().map(|step| (project, step)));
    all
}

fn line_up<'a>(source: &'a Source, home: Steps<'a>) -> VecDeque<Waiting<'a>> {
    let mut highest = 0;
    let describe = |(project, step)| {
        let mut needs = BTreeSet::new();
        if let Step::Put { kind, attributes } = &step {
            highest = rank(kind).max(highest);
            attributes.iter().for_each(|(name, value)| find_needs(source, name, value, &mut needs));
            needs.remove(&project);
        }
        Waiting { step, rank: highest, needs }
    };
    home.into_iter().map(describe).collect()
}

fn find_needs<'a>(source: &'a Source, name: &str, value: &Value, needs: &mut BTreeSet<&'a str>) {
    match value {
        Value::Array(all) => all.iter().for_each(|it| find_needs(source, name, it, needs)),
        Value::Object(all) => all.iter().for_each(|it| find_needs(source, it.0, it.1, needs)),
        _ if name.ends_with("_id") || name == "security_groups" => {
            needs.extend(source.place(value).map(|it| it.project.as_str()));
        }
        _ => {}
    }
}

fn only(attributes: &Attributes, names: &[&str]) -> Attributes {
    names.iter().filter_map(|&it| Some((it.to_owned(), attributes.get(it)?.clone()))).collect()
}

impl<'a> Plan<'a> {
    /// Writes a project's own tenant, after all of those that it needs. Only projects that need each other take turns.
    fn begin(&mut self, project: &'a str) {
        if self.begun.insert(project) {
            let steps = self.waiting.get(project).into_iter().flatten();
            for other in BTreeSet::from_iter(steps.flat_map(|it| &it.needs).copied()) {
                self.begin(other);
            }
            self.advance(project, usize::MAX);
        }
    }

    /// Writes a project's own tenant up to its first resource of this rank or a higher one.
    fn advance(&mut self, project: &'a str, end: usize) {
        while let Some(Waiting { step, rank, needs }) =
            self.waiting.get_mut(project).and_then(|it| it.pop_front_if(|it| it.rank < end))
        {
            needs.into_iter().for_each(|other| self.advance(other, rank));
            self.add(project, vec![(project, step)]);
        }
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
                    self.batches.push(Batch {
                        project,
                        holder,
                        steps: vec![step],
                        outdated: Vec::new(),
                    });
                    self.bytes = bytes;
                }
            }
        }
    }
}
