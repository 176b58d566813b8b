//! Log lines on standard error, which no packet and no change waits for.

use meshgate_datapath::FirewallEvent;
use meshgate_sys::log::Lines;
use tracing::level_filters::LevelFilter;

use crate::args::LogFormat;

pub fn start(level: LevelFilter, format: LogFormat) {
    let logs = tracing_subscriber::fmt().with_max_level(level).with_ansi(false);
    let logs = logs.with_target(false).with_writer(|| Lines);
    // It fails only if a program that embeds the agent has set up its own logging.
    let _ = match format {
        LogFormat::Text => logs.try_init(),
        LogFormat::Json => logs.json().flatten_event(true).try_init(),
    };
}

pub fn firewall(
    FirewallEvent { port, log, is_accepted, is_egress, packet, skipped }: FirewallEvent,
) {
    tracing::info!(
        event = if is_accepted { "ACCEPT" } else { "DROP" },
        direction = if is_egress { "egress" } else { "ingress" },
        %port,
        %log,
        protocol = packet.protocol,
        source = %packet.source,
        source_port = packet.source_port,
        destination = %packet.destination,
        destination_port = packet.destination_port,
        skipped,
        "firewall"
    );
}
