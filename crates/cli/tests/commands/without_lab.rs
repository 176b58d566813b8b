//! `meshgate` as it is installed on a real machine, with no `meshgate-lab` beside it.

use std::process::Command;

#[test]
fn the_commands_of_the_lab_say_what_to_do_and_the_others_work() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("meshgate");
    std::fs::hard_link(env!("CARGO_BIN_EXE_meshgate"), &program).unwrap();
    for (line, code, words) in [
        ("up --dir cloud", 4, "make build"),
        ("help bench", 4, "meshgate-lab"),
        ("--help", 0, "bench"),
        ("status --help", 0, "--token"),
        ("completion bash", 0, "evacuate"),
    ] {
        let ran = Command::new(&program).args(line.split(' ')).output().unwrap();
        let said = String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap();
        assert!(ran.status.code() == Some(code) && said.contains(words), "{line}: {said}");
    }
}
