//! The datapath's modules import each other in one direction, as CONTRIBUTING.md draws them.

use std::collections::BTreeMap;

use crate::tree::{files, root};

/// From the bottom up. A module imports only from the rows before its own.
const DATAPATH: &[&str] = &[
    "time drops memory changes",
    "timeouts counters slab floor fragments pending services",
    "overload",
    "tables",
    "conntrack",
    "pipeline",
    "tunnel burst cache balancer claim_file provisional recovery shaper witness",
    "shared_limit ports",
    "gateway host",
];

/// The same within `host`: its tables, what a stage reads and returns, the features, the stages, and who calls those.
const HOST: &[&str] = &[
    "tenants",
    "clock config gateways hints meters queue reach",
    "sink view commit ahead",
    "apply review",
    "output discovery broadcast trunks firewall_log",
    "burst verdict source_guard",
    "absence",
    "gate",
    "contact context floor addresses bridge metering neighbours qos renewal",
    "local sightings",
    "balancer",
    "cuts resets stage",
    "recovery segment",
    "egress control tunnel wire",
    "ingress repeat",
    "executor",
    "api",
];

type Path = Vec<String>;

/// Each module's path and code, without comments and tests.
fn modules() -> Vec<(Path, String)> {
    let folder = root().join("crates/core/datapath/src");
    let module = |(file, text): (std::path::PathBuf, String)| {
        let name = file.strip_prefix(&folder).unwrap().with_extension("").display().to_string();
        let path = name.split('/').filter(|it| !["mod", "lib"].contains(it)).map(String::from);
        let code = text.split("mod tests {").next().unwrap().lines();
        let code = Vec::from_iter(code.filter_map(|line| line.split("//").next())).join("\n");
        (!name.contains("tests") && !name.ends_with("fixture")).then(|| (path.collect(), code))
    };
    files(&folder, ".rs").into_iter().filter_map(module).collect()
}

/// The paths in a tree such as `a::{b, c::d}` at the start of `code`, and what follows it.
fn read_tree(code: &str) -> (Vec<Path>, &str) {
    let code = code.trim_start();
    if let Some(mut rest) = code.strip_prefix('{') {
        let mut all = Vec::new();
        loop {
            let (paths, after) = read_tree(rest);
            all.extend(paths);
            let (at, mark) = after.match_indices([',', '}']).next().unwrap();
            rest = &after[at + 1..];
            if mark == "}" {
                return (all, rest);
            }
        }
    }
    let end = code.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap_or(code.len());
    let (word, rest) = code.split_at(end);
    let (tails, rest) = rest.strip_prefix("::").map_or((vec![Vec::new()], rest), read_tree);
    let paths = tails.into_iter().map(|tail| [vec![word.to_owned()], tail].concat());
    (paths.filter(|_| !word.is_empty()).collect(), rest)
}

/// Every path of the crate that a module names by `crate::` or `super::`.
fn imports(module: &Path, code: &str) -> Vec<Path> {
    let starts = code.match_indices("crate::").chain(code.match_indices("super::"));
    let starts = starts.filter(|(at, _)| !code[..*at].ends_with("::"));
    let resolve = |path: Path| {
        let up = path.iter().take_while(|it| *it == "super").count();
        let from = if up == 0 { 0 } else { module.len() - up };
        [&module[..from], &path[up.max(1)..]].concat()
    };
    starts.flat_map(|(at, _)| read_tree(&code[at..]).0).map(resolve).collect()
}

/// What is wrong with the imports among the children of `parent`.
fn upward_imports(modules: &[(Path, String)], parent: &[&str], rows: &[&str]) -> Vec<String> {
    let mut exported = BTreeMap::new();
    for (module, code) in modules.iter().filter(|it| it.0.is_empty() || it.0 == ["host"]) {
        for path in code.split("pub use ").skip(1).flat_map(|it| read_tree(it).0) {
            let name = [&module[..], &path[path.len() - 1..]].concat();
            exported.insert(name, [&module[..], &path].concat());
        }
    }
    let origin = |path| std::iter::successors(Some(path), |it| exported.get(it).cloned()).last();
    let child =
        |path: &Path| path.get(parent.len()).filter(|_| path[..parent.len()] == *parent).cloned();
    let row = |name: &str| rows.iter().position(|row| row.split(' ').any(|it| it == name));
    let mut found = Vec::new();
    for (module, code) in modules {
        let Some(own) = child(module) else { continue };
        let Some(own_row) = row(&own) else {
            found.push(format!("{own} is in no row"));
            continue;
        };
        for path in imports(module, code).into_iter().filter_map(origin) {
            // What the parent itself defines is above all but the last row.
            let row_of = |name: &str| row(name).unwrap_or(rows.len() - 2);
            if child(&path).is_some_and(|other| other != own && row_of(&other) >= own_row) {
                found.push(format!("{} imports {}", module.join("::"), path.join("::")));
            }
        }
    }
    found
}

#[test]
fn no_module_of_the_datapath_imports_from_above() {
    let modules = modules();
    let found =
        [upward_imports(&modules, &[], DATAPATH), upward_imports(&modules, &["host"], HOST)];
    let advice = "move what is shared down, or pass it as an argument";
    assert!(found.concat().is_empty(), "{advice}: {:#?}", found.concat());
}

#[test]
fn an_import_from_above_is_noticed_however_it_is_written() {
    let module = |path: &str, code: &str| {
        (path.split_terminator('/').map(String::from).collect(), code.to_owned())
    };
    for (code, count) in [
        ("use crate::{low::A, time::{B, C}};", 0),
        ("use crate::{time::{B, C}, high::D};", 1),
        ("use super::super::high::{self, D};", 2),
        ("fn f(_: &crate::Exported) {}", 1),
    ] {
        let modules = [module("", "pub use high::{Exported};"), module("low/file", code)];
        assert_eq!(upward_imports(&modules, &[], &["time", "low", "high"]).len(), count, "{code}");
    }
}

/// A feature owns its state, and returns effects.
#[test]
fn only_its_own_folder_extends_the_executor() {
    for (module, _) in modules().into_iter().filter(|it| it.1.contains("impl Executor")) {
        assert!(module.starts_with(&["host".into(), "executor".into()]), "{module:?}");
    }
}
