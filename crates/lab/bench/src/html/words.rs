//! What the page's words mean, for a reader who has not read `workloads/FORMAT.md`.

use maud::{Markup, html};

/// Each word, with the section of figures that uses it.
const WORDS: [(&str, &str, &str); 15] = [
    (
        "Changes",
        "Undisturbed",
        "changes met no fault and no machine whose bare round trips had stalled. The first line counts the others too.",
    ),
    (
        "Changes",
        "Time to effect",
        "runs from the API call until packets behave as the change says. A rule, a route or a group change must also have reached the last connected host. A boot needs the way to the outside too, and a port that is ACTIVE. A move needs that way as well, and is timed from when the VM resumes on its new host.",
    ),
    (
        "Changes",
        "p50 and p99",
        "are the times that half, and 99%, of the cases stay within. No p99 is shown of fewer than 100 samples.",
    ),
    (
        "Changes",
        "Left out",
        "are changes without a time: not sampled (at most 100 per second are, and each then counts for the others), not saved, without a VM that could probe them, or overtaken by a later change.",
    ),
    (
        "Changes",
        "By probes alone",
        "is a kinder figure: what 8 hosts saw that were probed every 2 ms.",
    ),
    (
        "Changes",
        "Apply time",
        "runs from a write's acknowledgement until the last agent has applied it, also for writes that no packet waits for.",
    ),
    (
        "Connections",
        "Completed",
        "is below offered even in a perfect run, because some of the offered connections (5% by default) are forbidden or forged, and must not get through.",
    ),
    (
        "Connections",
        "First try",
        "is the share of allowed connections that needed no retransmission.",
    ),
    (
        "Connections",
        "Excused",
        "connections do not count towards first try or set-up, because the workload itself disturbed them: a VM was deleted or stopped for a move, a fault was on their path, a change to their rules was less than 3 s old, or their server was in TIME_WAIT. A pause or a fault excuses only delay: afterwards they must work. All are still checked for leaks.",
    ),
    (
        "Connections",
        "Set-up",
        "is the time to a connection's first reply. A standing gap is how long a long-lived connection waited for an answer.",
    ),
    (
        "Cost",
        "PSS",
        "divides shared memory, such as the program's code, among the agents of a machine. RSS counts all of it for each, as on a host of its own.",
    ),
    (
        "Cost",
        "The generator",
        "is the benchmark itself, which emulates the VMs and the outside. Its lag is how late it opened connections, and every time here includes that.",
    ),
    (
        "Machines",
        "The bare round trip",
        "is a plain UDP exchange between two machines under this load, without Meshgate.",
    ),
    (
        "Machines",
        "Stolen time",
        "is CPU that a virtual machine wanted, but that its hypervisor gave to others.",
    ),
    (
        "Machines",
        "A machine has a part",
        "in a slow change or a retried connection if one of its ends is there. One that has a part in most of them is the likely cause.",
    ),
];

/// The meanings of one section's words.
pub(super) fn explain(section: &str) -> Markup {
    let words = WORDS.iter().filter(|(used_in, ..)| *used_in == section);
    html! { @for (_, word, meaning) in words { p.meaning { b { (word) } " " (meaning) } } }
}

pub(super) fn violation(kind: &str) -> &'static str {
    match kind {
        "applied_late" => "a connected host lacked a change 3 s after it was acknowledged",
        "broken_connections" => "an established connection had no answer for 3 s",
        "crashed" => "a process ended that no event had killed",
        "damaged" => "a frame arrived with a wrong payload, checksum, TTL or MAC",
        "duplicated" => "a frame was delivered twice",
        "leaked" => "a frame reached another tenant's VM",
        "logs_contradicted" => "probes met the old config after every host had logged the new one",
        "unencrypted" => "a tunnel packet could be read on the wire",
        "looped" => "a packet crossed too many tunnels, or one host twice",
        "lost_writes" => "an acknowledged write was gone or different at the end",
        "mistranslated" => "NAT changed or shared a connection's public address and port",
        "out_of_order" => "a host applied a tenant's changes in the wrong order",
        "refused_but_applied" => "a write that the API refused took effect",
        "never_active" => "a new port never turned ACTIVE",
        "wrong_tables" => "at the end an agent's tables differed from the store",
        "wrongly_allowed" => "a forged or forbidden frame was delivered",
        "wrongly_dropped" => "an allowed connection never completed",
        _ => "",
    }
}
