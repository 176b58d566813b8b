//! The operator's text: flags, lists and files as people type and save them.
//!
//! A byte order mark, CRLF, and spaces around a value mean nothing. Anything else that is wrong is
//! refused at once. A list of servers with one bad entry would otherwise work until the good one stops.

use std::{fmt::Display, fs, io, net::SocketAddr, path::Path, str::FromStr};

use rustls::pki_types::ServerName;

/// What some editors put before UTF-8 text.
pub const BYTE_ORDER_MARK: char = '\u{feff}';

/// Reads a UTF-8 file, as [`clean`] text.
pub fn read_text(path: &Path) -> io::Result<String> {
    fs::read_to_string(path).map(|text| clean(&text))
}

/// Without a byte order mark, and with LF for CRLF.
pub fn clean(text: &str) -> String {
    text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text).replace("\r\n", "\n")
}

/// A `value_parser` for a flag, or for each entry of a list.
pub fn value<T: FromStr<Err: Display>>(text: &str) -> Result<T, String> {
    match clean(text).trim() {
        "" => Err("it is empty, or its list has a comma too many".into()),
        text => text.parse().map_err(|error| format!("{error}")),
    }
}

/// A `value_parser` for the IP address or DNS name in a certificate.
pub fn host(text: &str) -> Result<String, String> {
    let text: String = value(text)?;
    let is_good = ServerName::try_from(text.strip_prefix("*.").unwrap_or(&text)).is_ok();
    is_good.then_some(text).ok_or_else(|| advice("an IP address or a DNS name, without a port"))
}

/// A `value_parser` for `HOST:PORT`.
pub fn host_and_port(text: &str) -> Result<String, String> {
    let text: String = value(text)?;
    let is_named = |(host, port): (&str, &str)| {
        matches!(ServerName::try_from(host), Ok(ServerName::DnsName(_)))
            && port.parse::<u16>().is_ok()
    };
    let is_good = text.parse::<SocketAddr>().is_ok() || text.rsplit_once(':').is_some_and(is_named);
    is_good.then_some(text).ok_or_else(|| advice("HOST:PORT, such as 10.0.0.1:2379"))
}

/// A `value_parser` for the URL of a server.
pub fn url(text: &str) -> Result<String, String> {
    let text: String = value(text)?;
    let is_web = |url: http::Uri| matches!(url.scheme_str(), Some("http" | "https"));
    let is_good = text.parse().is_ok_and(is_web) && text.matches("://").count() == 1;
    is_good.then_some(text).ok_or_else(|| advice("a URL, such as https://10.0.0.1:9696"))
}

fn advice(form: &str) -> String {
    format!("give {form}; in a list, put commas between them")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_a_mark_and_a_line_end_around_a_value_mean_nothing() {
        for around in [" {}", "{}\t", "\u{a0}{} ", "\u{feff}{}\r\n", "{}\r"] {
            let wrap = |text| around.replace("{}", text);
            assert_eq!(value(&wrap("80")), Ok(80));
            for good in ["10.0.0.1", "fd00::1", "net.example.com", "*.example.com"] {
                assert_eq!(host(&wrap(good)).unwrap(), good);
            }
            for good in ["10.0.0.1:2379", "[fd00::1]:2379", "store_0.example.com:2379"] {
                assert_eq!(host_and_port(&wrap(good)).unwrap(), good);
            }
            assert_eq!(url(&wrap("https://a:9696/net")).unwrap(), "https://a:9696/net");
        }
    }

    #[test]
    fn an_entry_that_names_no_one_server_is_refused() {
        for bad in
            ["", " ", "a", "a:b", "a:1 b:2", "a:1;b:2", "10.0.0.256:1", "https://a:1", "\"a:1"]
        {
            assert!(host_and_port(bad).is_err(), "{bad}");
        }
        for bad in ["", "a b", "10.0.0.1:9696", "https://a"] {
            assert!(host(bad).is_err(), "{bad}");
        }
        for bad in ["", "10.0.0.1:9696", "https://a:1 https://b:1", "https://a:1;https://b:1"] {
            assert!(url(bad).is_err(), "{bad}");
        }
    }
}
