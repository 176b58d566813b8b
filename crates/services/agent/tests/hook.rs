//! The wrapper that libvirt calls. `make openstack` checks the hook itself, under a real libvirt.

#![cfg(test)]

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
};

const WRAPPER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/libvirt/meshgate");

/// What the wrapper prints as a hook of this kind, if this script stands in for all that it runs.
fn output(kind: &str, script: Option<&str>) -> String {
    let dir = tempfile::tempdir().unwrap();
    for folder in ["qemu.d", "daemon.d"].map(|it| dir.path().join(it)) {
        fs::create_dir(&folder).and_then(|()| symlink(WRAPPER, folder.join("meshgate"))).unwrap();
    }
    if let Some(script) = script {
        let program = dir.path().join("timeout");
        fs::write(&program, format!("#!/bin/sh\n{script}")).unwrap();
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    }
    let mut hook = Command::new(dir.path().join(kind).join("meshgate"));
    let output = hook.args(["guest", "migrate"]).env("PATH", dir.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_wrapper_never_fails_and_passes_on_only_the_output_of_a_success() {
    for script in [None, Some("printf '<dom'; exit 1"), Some("printf '<dom'; kill -9 $$")] {
        assert_eq!(output("qemu.d", script), "", "{script:?}");
        output("daemon.d", script);
    }
    assert_eq!(output("qemu.d", Some("printf '<a b=\"%%s\"/>'")), "<a b=\"%s\"/>");
}

#[test]
fn the_wrapper_finds_the_name_in_any_file_that_starts_the_agent() {
    let dir = tempfile::tempdir().unwrap();
    let wrapper = fs::read_to_string(WRAPPER).unwrap().replace("/etc/meshgate/", "");
    for line in ["NAME=h", "\u{feff}NAME=h\r", " NAME = 'h'", "export NAME=\"h\" # it's new"] {
        fs::write(dir.path().join("meshgate.env"), format!("{line}\nAGENT=echo\n")).unwrap();
        let output = Command::new("sh").current_dir(&dir).args(["-c", &wrapper]).output().unwrap();
        assert!(output.stdout.starts_with(b"hook --name h --runs"), "{line:?}: {output:?}");
    }
}
