//! The syntax of `meshgate.env`. Every line is understood or refused, because one that is skipped could be a `--protect`.

use anyhow::{Context, Result, bail, ensure};
use meshgate_input::BYTE_ORDER_MARK;

/// A value that has one of these has swallowed another setting.
const NEVER_WITHIN: [&str; 3] = ["_FLAGS=", "PROTECT=", "RELAYS="];

/// An assignment with all its lines, a comment, or an empty line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// As it was written.
    pub text: String,
    pub assignment: Option<Assignment>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub name: String,
    /// As a process would get it, without its outer quotes and their escapes.
    pub value: String,
}

impl Entry {
    pub fn new(name: &str, value: &str) -> Self {
        let text = match value.contains(|it: char| it.is_whitespace() || "\"'\\".contains(it)) {
            true => format!("{name}=\"{}\"", value.replace('\\', "\\\\").replace('"', "\\\"")),
            false => format!("{name}={value}"),
        };
        Self { text, assignment: Some(Assignment { name: name.into(), value: value.into() }) }
    }
}

pub fn entries(text: &str) -> Result<Vec<Entry>> {
    let mut lines = text.lines().map(|it| it.trim_end_matches('\r')).zip(1..);
    let mut entries = Vec::new();
    while let Some((first, number)) = lines.next() {
        let entry = entry(first, &mut lines.by_ref().map(|it| it.0));
        entries.push(entry.with_context(|| format!("line {number} is wrong"))?);
    }
    Ok(entries)
}

/// Takes as many of the `later` lines as belong to it. A comment ends with its own line.
fn entry<'a>(first: &str, later: &mut impl Iterator<Item = &'a str>) -> Result<Entry> {
    ensure!(!first.contains('\r'), "it has a CR within it; save the file with LF or CRLF");
    let mut text = first.to_owned();
    // A file that a shell reads too may export its names apart, which every setting here is anyway.
    let only_exports =
        trim(first) == "set -a" || trim(first).starts_with("export ") && !first.contains('=');
    if only_exports || matches!(trim(first).chars().next(), None | Some('#' | ';')) {
        return Ok(Entry { text, assignment: None });
    }
    let (name, written) = name_in(first).context("write it as NAME=value, or begin it with #")?;
    let mut written = written.to_owned();
    let is_quoted = |written: &str| written.trim_start().starts_with(['"', '\'']);
    loop {
        if let Some(at) = comment_in(&written) {
            written.truncate(at);
            break;
        }
        if written.chars().rev().take_while(|&it| it == '\\').count() % 2 == 1 {
            written.pop();
        } else if is_quoted(&written) && shlex::split(&written).is_none() {
            written.push('\n');
        } else {
            break;
        }
        let next = later.next().with_context(|| format!("the value of {name} has no end"))?;
        written += next;
        text = format!("{text}\n{next}");
    }
    if let Some(other) = NEVER_WITHIN.iter().find(|it| written.contains(**it)) {
        bail!(
            "the value of {name} runs on into {other}; look for a stray \\, an open quote or a missing line end"
        );
    }
    let value = match is_quoted(&written) {
        true => words(name, &written)?.join(" "),
        false => written.trim().to_owned(),
    };
    ensure!(!value.contains([char::REPLACEMENT_CHARACTER, '\0']), "save the file as UTF-8");
    Ok(Entry { text, assignment: Some(Assignment { name: name.into(), value }) })
}

/// Files that were joined have a byte order mark where each began.
fn trim(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || it == BYTE_ORDER_MARK)
}

/// The name that a line assigns, and all that follows its `=`.
fn name_in(line: &str) -> Option<(&str, &str)> {
    let (name, rest) = line.split_once('=')?;
    let name = match trim(name).split_once(char::is_whitespace) {
        Some(("export", name)) => trim(name),
        _ => trim(name),
    };
    let is_name = name.starts_with(|it: char| !it.is_ascii_digit())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    is_name.then_some((name, rest))
}

/// A comment begins a word, outside of quotes.
fn comment_in(text: &str) -> Option<usize> {
    let mut marks = text.match_indices('#').map(|it| it.0);
    marks.find(|&at| text[..at].ends_with([' ', '\t', '\n']) && shlex::split(&text[..at]).is_some())
}

/// The words of the setting `name`, as a shell would split them. There a `#` would hide all that follows it.
pub fn words(name: &str, value: &str) -> Result<Vec<String>> {
    ensure!(
        comment_in(&format!(" {value}")).is_none(),
        "{name} has a # within it, where no comment can be; delete that part, or move it to a line before {name}"
    );
    shlex::split(value).with_context(|| format!("a quote in {name} has no end"))
}
