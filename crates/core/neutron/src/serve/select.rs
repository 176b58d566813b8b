//! The resources that a list must look at, by the [`Catalog`]. They include all that the caller may see and that pass
//! the filters, so a mistake here can hide a row, but can show none: `authorize` and the filters still decide.

use meshgate_model::{Id, ObjectRef};

use super::{
    filter::{Filter, Filters},
    read::Reader,
};
use crate::{
    Tenant,
    catalog::{Catalog, Column, Matches, place_of},
    directory,
    resources::{Collection, rbac},
    state::{EVERYONE, Key, Kind, Policy, implied},
};

/// So many are looked at one by one, in about a millisecond.
pub const FEW: usize = 1_000;

/// A search of a column that finds more is given up. Such a filter passes so many that a page is soon full.
const MAX_SEARCHED: usize = 50_000;

/// What the catalog makes of a list's filters.
pub struct Selection<'a> {
    pub matches: Matches<'a>,
    /// Whether it has served every filter, so that nearly all of `matches` will pass.
    pub is_exact: bool,
}

/// The cloud's catalog, with what a reader sees of the projects that were never written.
pub fn catalog(reader: Reader<'_>, of: &Collection) -> Catalog {
    let (mut catalog, caller) = (reader.cloud.catalog(), &reader.request.caller);
    for project in unwritten_projects(reader, of)
        .filter(|it| caller.is_admin() || of.kind == Kind::DefaultRule || *it == caller.project)
    {
        let stored = reader.cloud.tenant(directory::tenant_id(project));
        if stored.as_ref().is_none_or(|it| it.head().project != project) {
            catalog.update(stored.as_ref(), &reader.project(project));
        }
    }
    catalog
}

/// The projects of which a list shows something even if they were never written.
pub fn unwritten_projects<'a>(
    reader: Reader<'a>,
    of: &Collection,
) -> impl Iterator<Item = &'a str> {
    let own = std::iter::once(&reader.request.caller.project);
    let projects = match of.kind {
        Kind::DefaultRule => vec![directory::CLOUD_PROJECT],
        Kind::Group | Kind::Rule => own.chain(named_projects(reader)).map(String::as_str).collect(),
        _ => Vec::new(),
    };
    projects.into_iter()
}

/// Those that the filters name.
pub fn named_projects(reader: Reader<'_>) -> impl Iterator<Item = &String> {
    let query = &reader.request.query;
    query.all("project_id").iter().chain(query.all("tenant_id"))
}

/// Chooses among the resources of one kind.
#[derive(Clone, Copy)]
pub struct Selector<'a> {
    pub reader: Reader<'a>,
    pub of: &'a Collection,
    pub catalog: &'a Catalog,
}

impl<'a> Selector<'a> {
    /// By look-ups alone.
    pub fn select(self, filters: &Filters<'_>, under: Option<ObjectRef>) -> Selection<'a> {
        let (mut sets, mut is_exact) = (Vec::new(), true);
        for filter in filters.iter() {
            is_exact &= self.look_up(filter, &mut sets);
        }
        sets.extend(under.map(|it| self.naming(it)).into_iter().chain(self.visible()));
        sets.push(self.having(Column::Every, &[]));
        Selection { matches: Matches::All(sets), is_exact }
    }

    /// Narrows them further by the filters that need a search through a column.
    pub fn search(self, filters: &Filters<'_>, mut matches: Matches<'a>) -> Matches<'a> {
        for filter in filters.iter() {
            let (column, first, parts) = match filter {
                Filter::ChangedSince(time) => {
                    (Column::UpdatedAt, u64::try_from(time.as_second()).ok(), vec![""])
                }
                Filter::Addresses(terms) => {
                    (Column::Address, None, values_of(terms, "ip_address_substr").collect())
                }
                _ => continue,
            };
            if parts.is_empty() || matches.few(FEW).is_some() {
                continue;
            }
            let first = first.map(u64::to_be_bytes);
            let runs =
                self.catalog.scan((self.of.kind, column), (first.as_ref().map(|it| &it[..]), None));
            let fitting =
                runs.filter(|(value, _)| parts.iter().any(|it| has_part(value, it.as_bytes())));
            let found = Vec::from_iter(fitting.flat_map(|it| it.1).copied().take(MAX_SEARCHED));
            if found.len() < MAX_SEARCHED {
                matches = matches.and(Matches::listed(found));
            }
        }
        matches
    }

    /// The column of an attribute, if the caller is shown that.
    pub fn column(self, attribute: &str) -> Option<Column> {
        Column::of(self.of.kind, attribute).filter(|it| match it {
            Column::Host => self.reader.request.caller.is_admin(),
            Column::Name => self.of.editable.contains(&"name"),
            _ => true,
        })
    }

    pub fn having(self, column: Column, value: &[u8]) -> Matches<'a> {
        self.catalog.having(self.of.kind, column, value)
    }

    fn naming(self, named: ObjectRef) -> Matches<'a> {
        self.having(Column::Names, &place_of(named).to_be_bytes())
    }

    fn any_of<'t>(self, column: Column, texts: impl Iterator<Item = &'t str>) -> Matches<'a> {
        let located = |text| directory::locate(self.reader.cloud, text);
        match column {
            Column::Id => Matches::listed(texts.filter_map(located).map(place_of)),
            Column::Names => Matches::any(texts.filter_map(located).map(|it| self.naming(it))),
            _ => Matches::any(
                texts.filter_map(|it| column.parse(it)).map(|it| self.having(column, &it)),
            ),
        }
    }

    /// Adds the sets that a resource must be in to pass. Returns whether they stand for the whole filter.
    fn look_up(self, filter: &Filter<'_>, sets: &mut Vec<Matches<'a>>) -> bool {
        match filter {
            Filter::OneOf(name, values) => {
                let texts = || values.iter().flatten().map(String::as_str);
                let set = match self.column(name).or_else(|| self.wider_column(name)) {
                    _ if values.contains(&None) => None,
                    Some(column) => Some(self.any_of(column, texts())),
                    // A member is shown no host.
                    None if Column::of(self.of.kind, name) == Some(Column::Host) => {
                        Some(Matches::listed([]))
                    }
                    None if texts().any(|it| it != "true") => None,
                    None if *name == "shared" => Some(self.shared()),
                    None if *name == "router:external" => Some(self.external()),
                    None => None,
                };
                set.map(|it| sets.push(it)).is_some()
            }
            Filter::Addresses(terms) => {
                for (key, column) in [("ip_address", Column::Address), ("subnet_id", Column::Names)]
                {
                    let is_given = values_of(terms, key).next().is_some();
                    sets.extend(is_given.then(|| self.any_of(column, values_of(terms, key))));
                }
                values_of(terms, "ip_address_substr").next().is_none()
            }
            Filter::Tags { tags, all, wanted: true } => {
                let each = tags.iter().map(|it| self.having(Column::Tag, it.as_bytes()));
                if *all {
                    sets.extend(each)
                } else {
                    sets.push(Matches::any(each))
                }
                true
            }
            Filter::Tags { .. } | Filter::ChangedSince(_) => false,
        }
    }

    /// A column that has an attribute's values among others.
    fn wider_column(self, attribute: &str) -> Option<Column> {
        match (self.of.kind, attribute) {
            (Kind::FloatingIp, "fixed_ip_address") => Some(Column::FixedAddress),
            (Kind::FloatingIp, "router_id" | "floating_network_id" | "subnet_id")
            | (Kind::Port, "security_groups") => Some(Column::Names),
            _ => (self.of.parent == Some(attribute)).then_some(Column::Names),
        }
    }

    /// What the caller may see, unless that is everything.
    fn visible(self) -> Option<Matches<'a>> {
        let caller = &self.reader.request.caller;
        if caller.is_admin() || self.of.kind == Kind::DefaultRule {
            return None;
        }
        let tenant = directory::tenant_id(&caller.project);
        let [first, last] =
            [Id(0), implied::last_id(self.of.kind)].map(|id| place_of(ObjectRef { tenant, id }));
        let mut sets = vec![Matches::Within(first..=last, self.having(Column::Every, &[]).into())];
        sets.extend(
            self.of
                .may_be_guests()
                .then(|| self.having(Column::Project, caller.project.as_bytes())),
        );
        sets.extend(self.is_shareable().then(|| self.shared()));
        Some(Matches::any(sets))
    }

    fn is_shareable(self) -> bool {
        let whole = self.of.nested.as_ref().map_or(self.of.kind, |it| it.under);
        whole == Kind::Subnet || rbac::SHAREABLE.iter().any(|it| it.kind == whole)
    }

    /// What a policy opens to the caller's project, with its parts.
    fn shared(self) -> Matches<'a> {
        let (cloud, project) = (self.reader.cloud, &self.reader.request.caller.project);
        let targets = [EVERYONE, project].map(directory::tenant_id);
        let owners = cloud.external_tenants().into_iter().chain(tenants_of(self.reader, project));
        self.with_parts(owners, |owner| {
            let policies =
                targets.into_iter().flat_map(|it| owner.find::<Policy>(Key::SharedWith(it)));
            policies.map(|it| it.1.resource).collect()
        })
    }

    fn external(self) -> Matches<'a> {
        let owners = self.reader.cloud.external_tenants().into_iter();
        self.with_parts(owners, |owner| owner.ids(Key::External).collect())
    }

    fn with_parts(
        self,
        owners: impl Iterator<Item = Tenant>,
        wholes: impl Fn(&Tenant) -> Vec<Id>,
    ) -> Matches<'a> {
        let (mut places, has_parts) =
            (Vec::new(), self.of.kind == Kind::Subnet || self.of.nested.is_some());
        for owner in owners {
            for whole in wholes(&owner) {
                let parts = has_parts.then(|| owner.ids(Key::Names(whole, self.of.kind)));
                let ids = parts.into_iter().flatten().chain([whole]);
                places.extend(ids.map(|id| place_of(owner.object_ref(id))));
            }
        }
        Matches::listed(places)
    }
}

/// A project's own tenant, and those that hold something of it or share something with it.
pub fn tenants_of(reader: Reader<'_>, project: &str) -> impl Iterator<Item = Tenant> + use<> {
    let own = directory::tenant_id(project);
    reader.cloud.tenants_concerning(own).into_iter().chain(reader.cloud.tenant(own))
}

fn values_of<'t>(terms: &[(&str, &'t str)], key: &str) -> impl Iterator<Item = &'t str> {
    terms.iter().filter(move |it| it.0 == key).map(|it| it.1)
}

fn has_part(whole: &[u8], part: &[u8]) -> bool {
    let mut starts = 0..(whole.len() + 1).saturating_sub(part.len());
    starts.any(|at| part.iter().zip(&whole[at..]).all(|(a, b)| a == b))
}
