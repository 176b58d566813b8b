//! `/metrics` in Prometheus's text format, and `/healthz`.

use meshgate_wire::admin::Counters;

/// The whole response to an HTTP request.
///
/// An agent without a relay is healthy while it forwards on what it holds. `connected` tells.
pub fn serve(request: &str, trouble: Option<&str>, counters: impl FnOnce() -> Counters) -> String {
    let mut words = request.split([' ', '?']);
    let (status, body) = match (words.next(), words.next(), trouble) {
        (Some("GET"), Some("/metrics"), _) => ("200 OK", render(&counters())),
        (Some("GET"), Some("/healthz"), None) => ("200 OK", "ok\n".into()),
        (Some("GET"), Some("/healthz"), Some(why)) => {
            ("503 Service Unavailable", format!("{why}\n"))
        }
        _ => ("404 Not Found", "try GET /metrics or GET /healthz\n".into()),
    };
    format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    )
}

fn render(all: &Counters) -> String {
    let family = |name: &str, kind: &str| {
        let help = name.replace('_', " ");
        format!("# HELP meshgate_agent_{name} {help}\n# TYPE meshgate_agent_{name} {kind}\n")
    };
    let single =
        |name: &str, kind, value| family(name, kind) + &format!("meshgate_agent_{name} {value}\n");
    let totals =
        all.counters.iter().map(|(name, n)| single(&format!("{name}_total"), "counter", n));
    let levels = all.gauges.iter().map(|(name, level)| single(name, "gauge", level));
    let drops = (all.drops.iter()).map(|(reason, count)| {
        format!("meshgate_agent_drops_total{{reason=\"{reason}\"}} {count}\n")
    });
    totals.chain(levels).chain([family("drops_total", "counter")]).chain(drops).collect()
}
