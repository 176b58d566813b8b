//! What the documents point at is there.

use crate::tree::{files, root};

/// A span of code that starts with one of these is a path in this repository.
const FOLDERS: [&str; 7] =
    ["benchmarks/", "crates/", "deploy/", "docs/", "journal/", "tests/", "workloads/"];

/// The file that CONTRIBUTING.md's recipe has its reader create.
const EXAMPLE: &str = "neutron/resources/deny_lists.rs";

#[test]
fn links_lead_somewhere() {
    for (path, text) in files(&root(), ".md") {
        let targets = text.split("](").skip(1).filter_map(|rest| rest.split([')', '#']).next());
        for target in targets.filter(|target| !target.contains("://")) {
            let is_there = path.with_file_name(target).exists();
            assert!(is_there, "{} links to {target}", path.display());
        }
    }
}

fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.replace(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter), "")
}

#[test]
fn every_expected_failure_is_a_known_issue_and_every_test_there_exists() {
    let page = std::fs::read_to_string(root().join("docs/known-issues.md")).unwrap();
    // A limit that no design can lift has its heading on the page that it concerns.
    let pages = files(&root().join("docs"), ".md");
    let lines = pages.iter().flat_map(|it| it.1.lines());
    let issues = Vec::from_iter(lines.filter(|it| it.starts_with("### ")).map(anchor));
    let sources = files(&root().join("crates"), ".rs").into_iter();
    let code: String =
        sources.filter(|(path, _)| !path.ends_with("known_bugs.rs")).map(|it| it.1).collect();
    for call in code.split(concat!("expect_failure", "(")).skip(1) {
        let Some(name) = call.trim_start().strip_prefix('"') else { continue };
        let name = name.split('"').next().unwrap();
        assert!(issues.iter().any(|it| it == name), "docs/known-issues.md lacks {name}");
    }
    let open = std::fs::read_to_string(root().join("tests/cases/open.txt")).unwrap();
    for (case, name) in open.lines().filter_map(|it| it.split_once(' ')).filter(|it| it.0 != "#") {
        assert!(
            issues.iter().any(|it| it == name),
            "docs/known-issues.md lacks {name}, for {case}"
        );
    }
    let limits = pages.iter().flat_map(|it| it.1.lines()).filter(|it| it.starts_with("- **Test"));
    let spans = page.lines().chain(limits).flat_map(|line| line.split('`').skip(1).step_by(2));
    for name in spans.filter(|span| span.matches('_').count() > 3) {
        let is_there = code.contains(&format!("fn {name}(")) || open.contains(&format!("{name} "));
        assert!(is_there, "a known issue or limit names `{name}`");
    }
}

#[test]
fn links_to_a_heading_find_it() {
    for (path, text) in files(&root(), ".md") {
        let targets = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        let targets = targets.filter(|target| !target.contains("://"));
        for (file, wanted) in targets.filter_map(|target| target.split_once('#')) {
            let page = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let page = std::fs::read_to_string(page).unwrap();
            let is_there = page.lines().any(|line| line.starts_with('#') && anchor(line) == wanted);
            assert!(is_there, "{} links to {file}#{wanted}", path.display());
        }
    }
}

/// They name a source file by the end of its path, without `src`.
#[test]
fn the_walks_and_the_recipe_name_real_files() {
    let sources = files(&root().join("crates"), ".rs").into_iter();
    let sources = Vec::from_iter(sources.map(|(it, _)| it.display().to_string()));
    for page in ["CONTRIBUTING.md", "docs/internals/code-paths.md", "docs/internals/rules.md"] {
        let text = std::fs::read_to_string(root().join(page)).unwrap();
        let spans = text.lines().flat_map(|line| line.split('`').skip(1).step_by(2));
        for span in spans.filter(|span| span.ends_with(".rs") && *span != EXAMPLE) {
            let end = format!("/{span}").replace("/src/", "/");
            let is_there = sources.iter().any(|path| path.replace("/src/", "/").ends_with(&end));
            assert!(is_there, "{page} names `{span}`");
        }
    }
}

/// The journal is history, and may name what has since been removed.
#[test]
fn paths_and_make_targets_exist() {
    let makefile = std::fs::read_to_string(root().join("Makefile")).unwrap();
    let current = files(&root(), ".md").into_iter();
    for (path, text) in current.filter(|(path, _)| !path.starts_with(root().join("journal"))) {
        for span in text.lines().flat_map(|line| line.split('`').skip(1).step_by(2)) {
            let is_there = match span.split(' ').collect::<Vec<_>>()[..] {
                ["make", target, ..] => makefile.contains(&format!("\n{target}:")),
                [word, ..] if FOLDERS.iter().any(|folder| word.starts_with(folder)) => {
                    word.contains(['*', '{', '<']) || root().join(word).exists()
                }
                _ => true,
            };
            assert!(is_there, "{} names `{span}`", path.display());
        }
    }
}

#[test]
fn every_limit_names_a_test_that_exists() {
    let code: String = files(&root().join("crates"), ".rs").into_iter().map(|(_, it)| it).collect();
    let page = std::fs::read_to_string(root().join("docs/operating/fair-shares.md")).unwrap();
    let last_cells = page.lines().filter_map(|row| row.strip_suffix('|')?.rsplit('|').next());
    let spans = last_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    // Other spans are paths and commands.
    for name in spans.filter(|span| !span.contains([' ', '/', '.', ':'])) {
        assert!(
            code.contains(&format!("fn {name}(")),
            "docs/operating/fair-shares.md names `{name}`"
        );
    }
}
