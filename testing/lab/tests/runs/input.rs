//! Bad input gets one message that names what is wrong, exit code 2, and no change on the disk.

use std::fs;

use crate::lab::lab;

const GOOD: &str = "state = { accounts = 10 }\npeers = [{ name = 'good' }]\n";

#[test]
fn bad_input_is_named_before_anything_starts() {
    let fleet = "--dir d --report r --start 1 --hosts 127.0.0.1:1,127.0.0.1:2";
    let cases = [
        ("run", "sead = 1", "", "sead"),
        ("run", "joiners = [{ downlink = 'fast' }]", "", "downlink"),
        ("run", "faults = [{ at = '1s', target = 'nobody', do = 'kill' }]", "", "target"),
        ("run", "joiners = [{ program = 'nowhere' }]", "", "joiners[0].program"),
        ("run", "joiners = [{ program = 'scenario.toml' }]", "", "joiners[0].program"),
        ("run", "joiners = [{ args = ['--faster'] }]", "", "joiners[0].args"),
        ("run", "joiners = [{ args = ['--memory', 'lots'] }]", "", "joiners[0].args"),
        ("run", "[state", "", "line 3"),
        ("run", "", "--scale -1", "scale"),
        ("run", "", "--larkspur nowhere", "nowhere"),
        ("run", "", "--report .", "--report"),
        ("run", "", "--dir scenario.toml", "--dir"),
        ("run", "", "--dir .", "network.toml"),
        ("run", "", "--index 0", "--hosts"),
        ("run", "", &format!("{fleet} --index 2"), "--index"),
        ("simulate", "faults = [{ at = '1s', target = 'good', do = 'bit-rot' }]", "", "faults[0]"),
        ("simulate", "joiners = [{ args = ['--faster'] }]", "", "--faster"),
        ("simulate", "joiners = [{ loss = 0.01 }]", "", "joiners[0].loss"),
        ("simulate", "", "--shrink 0", "--shrink"),
        ("simulate", "", "--follow nobody", "--follow"),
        ("simulate", "", "--seeds 1", "--seeds"),
        ("up", "", "", "--dir"),
        ("merge", "", "", "no part"),
    ];
    for (command, mistake, flags, named) in cases {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("scenario.toml"), format!("{GOOD}{mistake}")).unwrap();
        fs::write(folder.path().join("network.toml"), "somebody's own").unwrap();
        let output = lab(folder.path(), command, "scenario.toml", flags).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{mistake}{flags}: {said}");
        assert!(said.contains(named), "{mistake}{flags}: {said}");
        assert_eq!(folder.path().read_dir().unwrap().count(), 2, "{mistake}{flags}");
    }
}
