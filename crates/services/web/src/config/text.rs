//! The only ways for a tenant's text into HAProxy's file. They rely on no check of the API's.
//!
//! HAProxy reads text up to three times: as words of a line, as the arguments of a fetch, and as a format with `%`.

use std::fmt::Write;

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

const NOT_IN_URLS: &AsciiSet = &CONTROLS.add(b' ');

/// One word of a line, whatever it holds. HAProxy has no empty word and none with a NUL, so those become a byte that no text has.
pub fn word(text: &str) -> String {
    let mut word = String::new();
    for byte in text.bytes().chain(text.is_empty().then_some(0)) {
        match byte {
            b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'/' | b'.' | b'_' | b'-' => {
                word.push(byte.into())
            }
            0 => word.push_str("\\xff"),
            _ => _ = write!(word, "\\x{byte:02x}"),
        }
    }
    word
}

/// The name of a header or a cookie, or a method. `None` unless it is a token, as RFC 9110 defines that.
pub fn token(text: &str) -> Option<String> {
    let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&it);
    (!text.is_empty() && text.bytes().all(is_allowed)).then(|| word(text))
}

/// The same as the argument of a fetch. No token has a `"` or a `\`, which alone mean something within quotes.
pub fn argument(text: &str) -> Option<String> {
    token(text).map(|it| format!("\\\"{it}\\\""))
}

/// A regular expression that matches just that text. It must stand within single quotes.
pub fn pattern(text: &str) -> String {
    text.bytes().map(|it| format!("\\x{it:02x}")).collect()
}

/// A URL or a part of one, where HAProxy takes it as it is.
pub fn url(text: &str) -> String {
    word(&utf8_percent_encode(text, NOT_IN_URLS).to_string())
}

/// The same where HAProxy takes a format.
pub fn url_as_format(text: &str) -> String {
    word(&utf8_percent_encode(text, NOT_IN_URLS).to_string().replace('%', "%%"))
}
