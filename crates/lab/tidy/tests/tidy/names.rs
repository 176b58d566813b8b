//! A test's name must be understood alone, in a report of failures.

use crate::tree::{files, root};

/// A name that begins with one of these continues the name above it.
const CONJUNCTIONS: [&str; 8] =
    ["and_", "but_", "even_", "neither_do", "nor_", "not_even_", "or_", "so_"];

/// The names of the tests in a source file.
fn tests(source: &str) -> impl Iterator<Item = &str> {
    let after_marks = source.split("#[test]").skip(1).chain(source.split("#[tokio::test").skip(1));
    after_marks.filter_map(|rest| rest.split_once("fn ")?.1.split('(').next())
}

#[test]
fn no_test_is_named_as_the_next_clause_of_another() {
    let sources = files(&root().join("crates"), ".rs");
    let names = Vec::from_iter(sources.iter().flat_map(|(_, source)| tests(source)));
    assert!(names.len() > 1000);
    let is_clause = |name: &&str| CONJUNCTIONS.iter().any(|it| name.starts_with(it));
    let clauses = Vec::from_iter(names.into_iter().filter(is_clause));
    assert!(clauses.is_empty(), "name the subject and the result: {clauses:#?}");
}
