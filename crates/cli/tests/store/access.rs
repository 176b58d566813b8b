//! What a relay's certificate is good for.

use std::process::Command;

use meshgate_model::{Outcome, Refusal};
use meshgate_pki::{Authority, Secret};
use meshgate_store::{Feed, Store, StoreArgs};

use crate::members::Members;
use crate::writer::Writer;

#[tokio::test]
async fn a_relay_follows_the_store_but_cannot_write_it_or_command_a_member() {
    let members = Members::started(1).await;
    let reader = members.path("reader");
    Authority::store(&Secret::new("test"))
        .unwrap()
        .issue_store_reader("relay")
        .unwrap()
        .save(&reader)
        .unwrap();
    members.says(0, "access control").await;
    let mut writer = Writer::new(&members).await;
    let args = StoreArgs { store_credentials: Some(reader.clone()), ..members.args() };
    let relay = Store::connect(&args).await.unwrap();
    let mut feed = relay.follow();
    assert!(matches!(feed.recv().await, Some(Feed::Reset(_))));

    let outcome = relay.commit(&writer.next()).await;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Rejected(_))), "{outcome:?}");
    writer.save(1).await;
    while !matches!(feed.recv().await.unwrap(), Feed::Commits(_)) {}

    let (member, own) = (members.address(0), members.path("credentials"));
    for (folder, words) in [(&own, "already running"), (&reader, "cannot reach the supervisor")] {
        let mut force = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        force.args(["force-start", "--member", &member.to_string(), "--credentials"]).arg(folder);
        let said = String::from_utf8(force.output().unwrap().stderr).unwrap();
        assert!(said.contains(words), "{said}");
    }
    if !meshgate_testkit::has_programs(&["curl"]) {
        return;
    }
    for (folder, is_let_in) in [(&own, true), (&reader, false)] {
        let mut curl = Command::new("curl");
        curl.current_dir(folder).args([
            "--noproxy",
            "*",
            "--http1.1",
            "--fail",
            "--cacert",
            "ca.pem",
        ]);
        curl.args(["--cert", "cert.pem", "--key", "key.pem"]);
        let raft = format!("https://{}:{}/members", member.ip(), member.port() + 1);
        let ran = curl.arg(raft).output().unwrap();
        assert_eq!(ran.status.success(), is_let_in, "{ran:?}");
    }
}
