//! `meshgate issuer`.

use std::path::PathBuf;

use anyhow::Result;
use meshgate_issuer::{Issuer, OwnAddress};

use super::token::Signer;

#[derive(clap::Args)]
pub struct Args {
    /// This machine's address in CONTROL, with brackets if it is IPv6. It listens there on TCP port 9699
    #[arg(long, value_name = "IP")]
    address: OwnAddress,
    /// Where to record the control machines that have joined
    #[arg(long, value_name = "DIR")]
    state_dir: PathBuf,
    #[command(flatten)]
    signer: Signer,
}

pub async fn run(Args { address: OwnAddress(address), state_dir, signer }: Args) -> Result<()> {
    let (secret, api) = (signer.secret()?, signer.connection.client()?);
    let config_dir = signer.folder().path;
    meshgate_issuer::serve(Issuer { address, secret, config_dir, state_dir, api }).await
}
