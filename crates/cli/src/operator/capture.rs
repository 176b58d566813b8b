//! `meshgate capture`.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meshgate_client::{Client, Port};
use meshgate_wire::admin::{Answer, CapturedFrame, Query};
use meshgate_wire::pcap;

use super::output::{count, one_line, unless_reader_left};
use super::{Connection, lookup, parse_seconds};

const EXAMPLES: &str = "\
It runs until Ctrl-C, and follows the port if it moves.

Examples:
  meshgate capture web --write web.pcap --seconds 10
  meshgate capture web | wireshark -k -i -
  meshgate capture web --count 20 | tshark -r -";

const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The port's name or id
    port: String,
    /// The pcap file [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    write: Option<PathBuf>,
    /// Stop after this many frames
    #[arg(short, long, value_name = "N")]
    count: Option<usize>,
    /// Stop after this long
    #[arg(long, value_parser = parse_seconds)]
    seconds: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.client()?;
    let port = lookup::port(&client, &args.port).await?;
    let host = lookup::host_of(&port)?;
    let mut file = Recording::create(args.write, args.count.unwrap_or(usize::MAX))?;
    _ = writeln!(io::stderr(), "Capturing {} on {host}.", one_line(&port.label()));
    tokio::select! {
        ended = follow(&client, port, &mut file) => ended?,
        () = tokio::time::sleep(args.seconds.unwrap_or(Duration::MAX)) => {}
        _ = tokio::signal::ctrl_c() => {}
    }
    _ = writeln!(
        io::stderr(),
        "{} captured, {} missed.",
        count(file.written, "frame"),
        file.missed
    );
    Ok(())
}

async fn follow(client: &Client, mut port: Port, file: &mut Recording) -> Result<()> {
    let mut from = 0;
    loop {
        let (host, query) = (lookup::host_of(&port)?, Query::Capture { port: port.id, from });
        let answer = lookup::ask(client, host, &query).await;
        let mut idle = true;
        if let Ok(Answer::Capture(capture)) = &answer {
            (from, idle) = (capture.next, capture.frames.is_empty());
            file.missed += capture.missed;
            file.write(&capture.frames)?;
        }
        if file.written == file.wanted {
            return Ok(());
        }
        if idle {
            let latest = client.port(port.id).await?;
            if latest.host() != port.host() {
                _ = writeln!(io::stderr(), "It has moved to {}.", lookup::host_of(&latest)?);
                (port, from) = (latest, 0);
                continue;
            }
            let Answer::Capture(_) = answer? else { bail!("{host} did not answer with frames") };
            tokio::time::sleep(POLL).await;
        }
    }
}

struct Recording {
    out: Box<dyn Write>,
    is_stdout: bool,
    wanted: usize,
    written: usize,
    missed: u64,
}

impl Recording {
    fn create(path: Option<PathBuf>, wanted: usize) -> Result<Self> {
        let is_stdout = path.is_none();
        let out: Box<dyn Write> = if let Some(path) = path {
            Box::new(
                File::create(&path).with_context(|| format!("cannot write {}", path.display()))?,
            )
        } else {
            ensure!(
                !io::stdout().is_terminal(),
                "pcap is binary; give --write FILE, or pipe it on"
            );
            Box::new(io::stdout())
        };
        let mut recording = Self { out, is_stdout, wanted, written: 0, missed: 0 };
        recording.put(&pcap::file_header(pcap::LinkType::Ethernet))?;
        Ok(recording)
    }

    fn write(&mut self, frames: &[CapturedFrame]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for frame in frames.iter().take(self.wanted - self.written) {
            bytes.extend(pcap::record_header(frame.unix_us, frame.bytes.len(), frame.length));
            bytes.extend(&frame.bytes);
            self.written += 1;
        }
        self.put(&bytes)
    }

    fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        let written = self.out.write_all(bytes).and_then(|()| self.out.flush());
        if written.is_err() {
            self.wanted = self.written;
        }
        if self.is_stdout { unless_reader_left(written) } else { written }
    }
}
