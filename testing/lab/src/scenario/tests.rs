use super::*;

const SMALL: &str = r#"
[state]
accounts = 100
contracts = 10
slots = 1_000
giants = [500]
codes = 5
[chain]
[[peers]]
name = "good"
[[joiners]]
name = "new"
[[faults]]
at = "60%"
target = "new"
do = "power-loss"
"#;

/// [`SMALL`] with one more line after `header`, in place of any that sets the same key.
fn with(header: &str, line: &str) -> Result<Scenario, Error> {
    let (head, tail) = SMALL.split_at(SMALL.find(header).unwrap() + header.len());
    let key = format!("\n{} = ", line.split(' ').next().unwrap());
    Scenario::parse(&format!("{head}\n{line}{}", tail.replacen(&key, "\n# ", 1)), 1.0)
}

#[test]
fn every_scenario_that_we_ship_loads_at_any_scale_and_is_written_back() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios");
    let files = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    for path in files.filter(|path| path.extension().is_some_and(|end| end == "toml")) {
        for scale in [1e-9, 1e-6, 0.000_033, 0.01, 1.0, 2.5] {
            let loaded =
                Scenario::load(&path, scale).unwrap_or_else(|error| panic!("{path:?}: {error}"));
            assert_eq!(Scenario::parse(&loaded.to_toml(), 1.0).unwrap(), loaded);
        }
    }
}

#[test]
fn scale_multiplies_the_five_sizes_and_nothing_else() {
    let mut expected = Scenario::parse(SMALL, 1.0).unwrap();
    let State { accounts, contracts, slots, giants, codes, .. } = &mut expected.state;
    (*accounts, *contracts, *slots, *giants, *codes) = (200, 20, 2_000, vec![1_000], 10);
    assert_eq!(Scenario::parse(SMALL, 2.0).unwrap(), expected);
    assert!(Scenario::parse(SMALL, 0.0).unwrap_err().to_string().starts_with("--scale"));
}

#[test]
fn quantities_are_read_in_their_units() {
    let rate = |text: &str| text.parse::<Rate>().unwrap().bytes_per_second();
    assert_eq!(
        [rate("100Mbit"), rate("2.5Gbit"), rate("20MB")],
        [12_500_000, 312_500_000, 20_000_000]
    );
    assert_eq!(with("", "linger = '250ms'").unwrap().linger, Duration::from_millis(250));
    assert_eq!(with("", "timeout = '1.5m'").unwrap().timeout, Duration::from_secs(90));
    let scenario = with("[[joiners]]", "checkpoint_bytes = '4MiB'").unwrap();
    assert_eq!(scenario.joiners[0].checkpoint_bytes, Some(4 << 20));
    assert_eq!(scenario.faults[0].at, Moment::Progress(0.6));
    assert_eq!(scenario.faults[0].action.to_string(), "power-loss");
}

#[test]
fn a_faults_share_is_rounded_up_but_not_by_float_error() {
    let fault = &with("[[faults]]", "share = 0.07").unwrap().faults[0];
    assert_eq!([0, 1, 100, 101].map(|count| fault.victims(count)), [0, 1, 7, 8]);
}

#[test]
fn joiners_start_evenly_over_the_spread() {
    let second = Duration::from_secs(1);
    let group = Joiners { count: 3, start: second, spread: 4 * second, ..Joiners::default() };
    assert_eq!([0, 1, 2].map(|index| group.start_of(index).as_secs()), [1, 3, 5]);
}

#[test]
fn an_unknown_key_or_an_impossible_value_is_an_error_that_names_the_key() {
    for (header, line, key) in [
        ("", "sede = 1", "sede"),
        ("", "timeout = '5'", "timeout"),
        ("", "expect = 'done'", "expect"),
        ("[state]", "acounts = 1", "acounts"),
        ("[state]", "accounts = -1", "state.accounts"),
        ("[state]", "contracts = 101", "state.contracts"),
        ("[state]", "contracts = 1", "state.slots"),
        ("[state]", "giants = [1_000]", "giants"),
        ("[state]", "min_slots = 100", "min_slots"),
        ("[state]", "codes = 0", "state.codes"),
        ("[state]", "code_bytes = 24_577", "state.code_bytes"),
        ("[state]", "twins = 1.1", "state.twins"),
        ("[state]", "storage_skew = nan", "state.storage_skew"),
        ("[chain]", "root_interval = '0s'", "chain.root_interval"),
        ("[chain]", "validators = 257", "chain.validators"),
        ("[chain]", "handover_every = 0", "chain.handover_every"),
        ("[chain]", "retained_roots = 0", "chain.retained_roots"),
        ("[chain]", "inserts = 0.96", "inserts"),
        ("[[peers]]", "strategy = { dialling = 50 }", "peers[0].strategy"),
        ("[[peers]]", "behaviour = 'nice'", "peers[0].behaviour"),
        ("[[peers]]", "uplink = '0Mbit'", "peers[0].uplink"),
        ("[[peers]]", "rtt = '-1ms'", "peers[0].rtt"),
        ("[[peers]]", "addresses = 0", "peers[0].addresses"),
        ("[[peers]]", "count = 70_000", "count"),
        ("[[peers]]", "name = 'chain'", "peers[0].name"),
        ("[[joiners]]", "name = 'good'", "joiners[0].name"),
        ("", "sites = [{ name = 'a' }, { name = 'a' }]", "sites[1].name"),
        ("", "sites = [{ name = 'a', uplink = 'fast' }]", "sites[0].uplink"),
        ("", "sites = [{ name = 'a', rtt = '1s' }]", "rtt"),
        ("[chain]", "burst = { every = '0s', for = '0s', factor = 2 }", "chain.burst.every"),
        ("[chain]", "burst = { every = '1s', for = '2s', factor = 2 }", "chain.burst.for"),
        ("[chain]", "burst = { every = '2s', for = '1s', factor = -1 }", "chain.burst.factor"),
        ("[chain]", "burst = { every = '2s', for = '1s' }", "factor"),
        ("[[peers]]", "site = 'nowhere'", "peers[0].site"),
        ("[[peers]]", "downlink = '0Mbit'", "peers[0].downlink"),
        ("[[peers]]", "reachable = false", "peers[0].reachable"),
        ("[[peers]]", "behaviour = 'boaster'", "peers[0].behaviour"),
        ("[[peers]]", "behaviour = 'sly'\nprogram = 'old'", "peers[0].program"),
        ("[[joiners]]", "site = 'nowhere'", "joiners[0].site"),
        ("[[joiners]]", "behaviour = 'sly'", "joiners[0].behaviour"),
        ("[[joiners]]", "behaviour = 'boaster'\nprogram = 'old'", "joiners[0].program"),
        ("[[joiners]]", "stays = 'no'", "joiners[0].stays"),
        ("[[joiners]]", "count = 255\nsite = 'new'\n[[sites]]", "sites[0]"),
        ("[[joiners]]", "cores = 0", "joiners[0].cores"),
        ("[[peers]]", "cores = 0", "peers[0].cores"),
        ("[[peers]]", "disk = { iops = 0 }", "peers[0].disk.iops"),
        ("[[peers]]", "disk = { rate = '0MB' }", "peers[0].disk.rate"),
        ("[[peers]]", "disk = { latency = '1h' }", "peers[0].disk.latency"),
        ("[[peers]]", "disk = { size = '1GB' }", "peers[0].disk.size"),
        ("[[peers]]", "memory = '1MiB'", "peers[0].memory"),
        ("[[peers]]", "behaviour = 'sly'\nmemory = '1GiB'", "peers[0].memory"),
        ("[[peers]]", "behaviour = 'sly'\ncores = 1", "peers[0].cores"),
        ("[[peers]]", "loss = 1", "peers[0].loss"),
        ("[[joiners]]", "loss = nan", "joiners[0].loss"),
        ("[[joiners]]", "behaviour = 'boaster'\ndisk = {}", "joiners[0].disk"),
        ("[[joiners]]", "missed_changes = 10", "joiners[0].missed_changes"),
        ("[state]", "aged_by = -1", "state.aged_by"),
        ("", "congestion_control = 'reno'", "congestion_control"),
        ("[[faults]]", "at = 'soon'", "faults[0].at"),
        ("[[faults]]", "target = 'old'", "faults[0].target"),
        ("[[faults]]", "do = 'melt'", "faults[0].do"),
        ("[[faults]]", "share = 2", "faults[0].share"),
        ("[[faults]]", "every = '0s'", "faults[0].every"),
    ] {
        let error = with(header, line).expect_err(line).to_string();
        assert!(error.contains(key), "{line}: {error}");
    }
}

#[test]
fn odd_but_possible_scenarios_are_accepted() {
    for text in [
        "",
        "[state]\naccounts = 5\ncontracts = 0\nslots = 0\ncodes = 0\ncode_bytes = 0",
        "[state]\naccounts = 1\ncontracts = 1\nslots = 7\ngiants = [7]\ntwins = 1",
        "[chain]\nchanges_per_root = 0\ninserts = 0.7\ndeletes = 0.3\nwipes_per_root = 3",
    ] {
        Scenario::parse(text, 0.3).unwrap_or_else(|error| panic!("{text}: {error}"));
    }
}
