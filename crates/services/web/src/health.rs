//! What a proxy's checks have found, as HAProxy's `show servers state` tells it.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{
    Id,
    proxy::{Check, Proxy, Server},
};

use crate::config::member_of;

pub const COMMAND: &str = "show servers state";

/// The columns of its format 1 that matter here, and their values.
const SERVER: usize = 3;
const STATE: usize = 5;
const CHECK_STATUS: usize = 10;
const STOPPED: &str = "0";
const NO_RESULT_YET: [&str; 3] = ["0", "1", "2"];

/// Whether each member passes, if it has been checked.
#[derive(Default)]
pub struct Verdicts(BTreeMap<Id, bool>);

struct Row<'a> {
    line: &'a str,
    member: Id,
    passes: Option<bool>,
}

/// A pool has a backend for each listener that uses it, so a member may have several rows.
fn rows(answer: &str) -> impl Iterator<Item = Row<'_>> {
    answer.lines().filter_map(|line| {
        let columns = Vec::from_iter(line.split(' '));
        let passes = match *columns.get(STATE)? == STOPPED {
            true => Some(false),
            false => (!NO_RESULT_YET.contains(columns.get(CHECK_STATUS)?)).then_some(true),
        };
        Some(Row { line, member: member_of(columns[SERVER])?, passes })
    })
}

fn checked(proxy: &Proxy) -> BTreeMap<Id, (&Server, &Check)> {
    let pools = proxy.backends.iter().filter_map(|it| Some((&it.servers, it.check.as_ref()?)));
    pools.flat_map(|(all, check)| all.iter().map(move |it| (it.member, (it, check)))).collect()
}

impl Verdicts {
    /// A member keeps its verdict until a new process has checked it.
    pub fn update(&mut self, answer: &str, proxy: &Proxy) {
        let (checked, mut failing) = (checked(proxy), BTreeSet::new());
        for Row { member, passes, .. } in rows(answer) {
            failing.extend((passes == Some(false)).then_some(member));
            self.0.extend(passes.map(|_| (member, !failing.contains(&member))));
        }
        self.0.retain(|member, _| checked.contains_key(member));
    }

    /// The members that fail, and those that have no verdict.
    pub fn exceptions(&self, proxy: &Proxy) -> (Vec<Id>, Vec<Id>) {
        let checked = checked(proxy);
        let with = |verdict| checked.keys().filter(move |it| self.0.get(it) == verdict).copied();
        (with(Some(&false)).collect(), with(None).collect())
    }
}

/// The file that keeps failing members out from a new process's first request. HAProxy would take a member's port
/// and weight from it too, so it names none that the edit has changed.
pub fn state_file(answer: &str, old: &Proxy, new: &Proxy) -> String {
    let (old, new) = (checked(old), checked(new));
    let is_unchanged = |it: &Id| old.get(it).is_some_and(|old| new.get(it) == Some(old));
    let failing = rows(answer).filter(|it| it.passes == Some(false) && is_unchanged(&it.member));
    ["1"].into_iter().chain(failing.map(|it| it.line)).flat_map(|it| [it, "\n"]).collect()
}
