//! Tables for people, JSON for scripts.

use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use comfy_table::{Table, presets};
use serde::Serialize;

#[derive(clap::Args)]
pub struct Output {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Output {
    pub fn print<T: Serialize>(&self, value: &T, as_text: impl FnOnce(&T) -> String) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { as_text(value) };
        // JSON's own escapes keep the value as it is.
        let harmless = |c: char| match commands_terminal(c) && c != '\n' {
            true if self.json => format!("\\u{:04x}", u32::from(c)),
            true => "?".to_owned(),
            false => c.to_string(),
        };
        let text: String = text.trim_end().chars().map(harmless).collect();
        Ok(unless_reader_left(writeln!(io::stdout(), "{text}"))?)
    }
}

/// For a write to standard output. If its reader, such as `head`, has all that it wanted, the
/// command still ends as it would have.
pub fn unless_reader_left(written: io::Result<()>) -> io::Result<()> {
    written.or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// A tenant's text, so that it can neither command the operator's terminal nor forge a line.
pub fn one_line(text: &str) -> String {
    text.replace(commands_terminal, "?")
}

/// A control character, or one that breaks a line or turns its direction.
fn commands_terminal(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Aligned columns with no borders, which `grep` and `awk` can work on.
pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| one_line(&cell)));
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}

/// "1 port", "2 ports".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The name of an IP protocol.
pub fn protocol(number: u8) -> String {
    match number {
        1 => "icmp".to_owned(),
        6 => "tcp".to_owned(),
        17 => "udp".to_owned(),
        58 => "icmpv6".to_owned(),
        _ => format!("protocol {number}"),
    }
}
