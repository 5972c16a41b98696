//! No store is written on a share that does not pass on locks. A mount of `bindfs` stands for the share.

use std::fs;
use std::process::Command;

use crate::RUN;
use crate::harness::{Place, files, skip};
use crate::streams::with_stream;

/// Runs `script` in `place`, while `share` shows its folder `served`, with these `options`. Returns whether the script has
/// succeeded, and what it has said, or `None` if this process cannot have that mount.
fn on_share(place: &Place, options: &str, script: &str) -> Option<(bool, String)> {
    fs::create_dir_all(place.path("share")).unwrap();
    let script = format!(
        "bindfs --multithreaded {options} served share || exit 99; ({script}); code=$?; umount share; exit $code"
    );
    let mut command = Command::new("unshare");
    command.args([
        "--mount",
        "sh",
        "-c",
        &format!("echo; {script}"),
        env!("CARGO_BIN_EXE_larkspur"),
    ]);
    let output = command.current_dir(place.path("")).output().ok()?;
    let has_mounted = !output.stdout.is_empty() && output.status.code() != Some(99);
    has_mounted.then(|| (output.status.success(), String::from_utf8_lossy(&output.stderr).into()))
}

#[test]
fn run_init_and_restore_refuse_a_share_without_locks_before_they_write_and_take_one_with_locks() {
    let (place, stream) = with_stream();
    fs::write(place.path("stream"), stream).unwrap();
    place.write("state.json", &place.output("export --datadir data"));
    fs::create_dir(place.path("served")).unwrap();
    let back_up = "$0 backup --datadir data --to share/backup";
    let Some((has_backed_up, said)) = on_share(&place, "", back_up) else {
        return skip("root and bindfs: a share without locks");
    };
    assert!(has_backed_up, "{said}");

    let before = files(&place.path("served"));
    let restore = "restore --from stream --datadir share/restored";
    for line in [
        &format!("{RUN} --datadir share/backup"),
        &format!("{RUN} --datadir share/new"),
        "init state.json --network network.toml --datadir share/new",
        restore,
    ] {
        let (has_run, said) = on_share(&place, "", &format!("timeout 60 $0 {line}")).unwrap();
        assert!(!has_run && said.contains("passes on no locks"), "{line}: {said}");
        assert!(files(&place.path("served")) == before, "{line}");
        assert_eq!(fs::read_dir(place.path("served")).unwrap().count(), 1, "{line}");
    }
    let (has_restored, said) =
        on_share(&place, "--enable-lock-forwarding", &format!("$0 {restore}")).unwrap();
    assert!(has_restored, "{said}");
}
