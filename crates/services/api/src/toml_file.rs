//! TOML files that hold secrets.

use serde::de::DeserializeOwned;

/// An error names the line and the cause. toml's own message quotes the line, which may hold a password.
pub fn parse<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = before.filter(|&byte| byte == b'\n').count() + 1;
        anyhow::anyhow!("line {line}: {}", error.message())
    })
}
