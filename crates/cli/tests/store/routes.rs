//! Which members a client reads from and writes to.

use std::net::SocketAddr;
use std::time::Duration;

use meshgate_store::testing::{read_by_quorum, uses_leader};
use meshgate_store::{Feed, Store};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::members::{Members, eventually};
use crate::writer::Writer;

/// Another address of a member. What that sends through it comes so much later.
async fn delayed(member: SocketAddr, delay: watch::Receiver<Duration>) -> SocketAddr {
    let listener = TcpListener::bind((member.ip(), 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    let carry = move |client: TcpStream, delay: watch::Receiver<Duration>| async move {
        let (mut from_member, mut to_member) = TcpStream::connect(member).await?.into_split();
        let (mut from_client, mut to_client) = client.into_split();
        let (leaving, mut on_the_way) = mpsc::unbounded_channel();
        let read = async {
            let mut bytes = Vec::with_capacity(1 << 16);
            while let Ok(1..) = from_member.read_buf(&mut bytes).await {
                _ = leaving.send((Instant::now() + *delay.borrow(), bytes.split_off(0)));
            }
        };
        let write = async {
            while let Some((due, bytes)) = on_the_way.recv().await {
                sleep_until(due).await;
                _ = to_client.write_all(&bytes).await;
            }
        };
        let ask = tokio::io::copy(&mut from_client, &mut to_member);
        tokio::select! { () = read => {}, () = write => {}, _ = ask => {} }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(carry(client, delay.clone()));
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_goes_round_its_slow_way_to_the_leader_and_comes_back() {
    let members = Members::started(3).await;
    let mut args = members.args();
    let delays = Vec::from_iter(members.all().map(|_| watch::Sender::new(Duration::ZERO)));
    for member in members.all() {
        let address = delayed(members.address(member), delays[member].subscribe()).await;
        args.store[member] = address.to_string();
    }
    let store = Store::connect(&args).await.unwrap();
    let mut writer = Writer { store: store.clone(), ..Writer::new(&members).await };
    let mut feed = store.follow();
    for (ms, expected) in [(0, true), (200, false), (0, true)] {
        eventually("it takes the quick way", async || {
            let leader = members.leader().await;
            for (member, delay) in delays.iter().enumerate() {
                delay.send_replace(Duration::from_millis(if member == leader { ms } else { 0 }));
            }
            writer.save(1).await;
            while feed.try_recv().is_ok() {}
            uses_leader(&store) == Some(expected)
        })
        .await;
        writer.save(1).await;
        let saved = writer.saved;
        eventually("its feed goes on", async || match feed.recv().await.unwrap() {
            Feed::Commits(commits) => commits
                .iter()
                .flat_map(|it| &it.changes)
                .any(|it| it.head.version.number() == saved),
            Feed::Reset(all) => all.tenants.iter().any(|it| it.head.version.number() == saved),
            Feed::Fresh { .. } => false,
        })
        .await;
    }
    writer.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_one_round_trip_needs_a_majority_and_shows_every_saved_write() {
    let members = Members::started(3).await;
    let (mut writer, reader) = (Writer::new(&members).await, members.client().await);
    let mut last = 0;
    let mut write_and_read = async || {
        writer.save(1).await;
        let mut read = None;
        eventually("a majority upholds a read", async || {
            read = read_by_quorum(&reader).await;
            read.is_some()
        })
        .await;
        assert!(std::mem::replace(&mut last, read.unwrap()) < last);
    };
    for _ in 0..3 {
        for _ in 0..20 {
            write_and_read().await;
        }
        let frozen = members.leader().await;
        members.signal(frozen, Signal::STOP);
        write_and_read().await;
        members.signal(frozen, Signal::CONT);
        write_and_read().await;
        members.serving(&[0, 1, 2]).await;
    }
    let leader = members.leader().await;
    members.all().filter(|&it| it != leader).for_each(|it| members.signal(it, Signal::STOP));
    assert_eq!(read_by_quorum(&reader).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_far_from_every_member_saves_its_writes() {
    let members = Members::started(3).await;
    let (mut args, delay) = (members.args(), watch::Sender::new(Duration::from_millis(420)));
    for member in members.all() {
        args.store[member] = delayed(members.address(member), delay.subscribe()).await.to_string();
    }
    let store = Store::connect(&args).await.unwrap();
    let mut writer = Writer { store: store.clone(), ..Writer::new(&members).await };
    eventually("a read", async || store.revision().await.is_ok()).await;
    let mut feed = store.follow();
    tokio::spawn(async move { while feed.recv().await.is_some() {} });
    writer.save(2).await;
    Writer { store: members.client().await, ..writer }.check().await;
}
